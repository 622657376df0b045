//! A relay keeps to as few coordinators as the nodes' duties ask for, while those do well.

use crate::hedging::{GATEWAY_RATE, NEAR, NODE};
use crate::network::{Network, Upstream, ms};
use tallyguard_protocol::duty::Duty;

/// The links, in the order of their nodes' places.
const ORDER: [usize; 5] = [3, 1, 4, 0, 2];
const FAULTS: [fn(&mut Upstream); 4] = [
    |upstream| upstream.frozen = true,
    |upstream| upstream.service += ms(4),
    |upstream| upstream.service += ms(15),
    |upstream| upstream.service += ms(500),
];

fn tell_loads(network: &mut Network, loads: [u16; 5]) {
    for (place, (link, load)) in (0..).zip(ORDER.into_iter().zip(loads)) {
        network.tell_duty(link, Duty { place, load });
    }
}

fn light_cell(writes_per_s: u64) -> Network {
    let mut network = Network::new(NODE, &[NEAR; 5], ms(2), writes_per_s);
    tell_loads(&mut network, [0; 5]);
    network
}

fn shares_by_place(network: &mut Network) -> [u64; 5] {
    network.forget();
    network.run(ms(1000));
    ORDER.map(|link| network.shares()[link])
}

#[test]
fn the_sum_of_the_loads_decides_how_many_voters_coordinate() {
    let mut network = light_cell(GATEWAY_RATE);
    for (loads, shares) in [
        ([450, 0, 0, 0, 0], [100, 0, 0, 0, 0]),
        ([800, 0, 0, 0, 0], [50, 50, 0, 0, 0]),
        ([400, 400, 0, 0, 0], [50, 50, 0, 0, 0]),
        ([900, 900, 900, 0, 0], [20; 5]),
        ([50; 5], [100, 0, 0, 0, 0]),
    ] {
        tell_loads(&mut network, loads);
        assert_eq!(shares_by_place(&mut network), shares, "{loads:?}");
    }
    assert_eq!(network.relay.counts().hedged, 0);
}

#[test]
fn every_voter_coordinates_while_one_is_of_an_older_release() {
    let mut network = light_cell(GATEWAY_RATE);
    network.tell_duty(ORDER[2], Duty::UNKNOWN);
    assert_eq!(shares_by_place(&mut network), [20; 5]);
}

fn cell_on_a_slow_network(writes_per_s: u64) -> Network {
    let mut network = Network::new(NODE, &[ms(2); 5], ms(3), writes_per_s);
    tell_loads(&mut network, [0; 5]);
    network.ends.upstreams[ORDER[3]].service = ms(2);
    network.run(ms(2000));
    network
}

#[test]
fn on_a_slow_network_the_quickest_voter_coordinates_whatever_its_place() {
    let mut network = cell_on_a_slow_network(GATEWAY_RATE);
    assert_eq!(shares_by_place(&mut network), [0, 0, 0, 100, 0]);
    assert_eq!(network.relay.counts().hedged, 0);
    network.ends.upstreams[ORDER[4]].service = ms(1);
    network.run(ms(1100));
    assert_eq!(shares_by_place(&mut network), [0, 0, 0, 0, 100]);
}

#[test]
fn on_a_slow_network_no_write_waits_long_when_the_quickest_voter_fails() {
    for (number, fault) in FAULTS.into_iter().enumerate() {
        for rate in [1000, GATEWAY_RATE] {
            let (mut network, case) = (cell_on_a_slow_network(rate), (number, rate));
            fault(&mut network.ends.upstreams[ORDER[3]]);
            network.run(ms(300));
            assert!(network.wait_at(1.0) <= ms(30), "{case:?}: {:?}", network.wait_at(1.0));

            // Its share is the trials, which no write waits for. The others take up to 6 ms, and a beat.
            assert!(shares_by_place(&mut network)[3] <= 5, "{case:?}");
            assert!(network.wait_at(0.99) <= ms(7), "{case:?}: {:?}", network.wait_at(0.99));

            let upstream = &mut network.ends.upstreams[ORDER[3]];
            (upstream.frozen, upstream.service) = (false, ms(2));
            network.run(ms(3000));
            assert!(shares_by_place(&mut network)[3] >= 99, "{case:?}: {:?}", network.shares());
        }
    }
}

#[test]
fn no_place_draws_requests_out_of_their_zone() {
    let mut network = Network::new(NODE, &[NEAR, ms(20), NEAR, ms(20), ms(20)], ms(22), 10_000);
    tell_loads(&mut network, [400, 400, 0, 400, 0]);
    assert_eq!(shares_by_place(&mut network), [0, 0, 0, 100, 0]);
}

#[test]
fn no_write_waits_long_when_the_first_coordinators_fail_and_they_get_their_places_back() {
    for (number, fault) in FAULTS.into_iter().enumerate() {
        for (victims, rate) in [(1, 1000), (2, 1000), (1, GATEWAY_RATE), (2, GATEWAY_RATE)] {
            let (mut network, case) = (light_cell(rate), (number, victims, rate));
            network.run(ms(1000));
            let steady = network.wait_at(0.99);
            ORDER[..victims].iter().for_each(|&link| fault(&mut network.ends.upstreams[link]));
            network.run(ms(300));
            assert!(network.wait_at(1.0) <= ms(30), "{case:?}: {:?}", network.wait_at(1.0));

            assert!(shares_by_place(&mut network)[victims] >= 95, "{case:?}");
            assert!(network.wait_at(0.99) <= steady * 5 / 4, "{case:?}");

            for upstream in &mut network.ends.upstreams {
                (upstream.frozen, upstream.service) = (false, ms(2));
            }
            network.run(ms(2000));
            assert!(shares_by_place(&mut network)[0] >= 99, "{case:?}: {:?}", network.shares());
        }
    }
}

#[test]
fn a_first_coordinator_that_has_always_been_slow_is_passed_over() {
    let mut network = light_cell(0);
    network.ends.upstreams[ORDER[0]].service = ms(7);
    network.writes_per_s = GATEWAY_RATE;
    network.run(ms(100));
    assert_eq!(shares_by_place(&mut network), [0, 100, 0, 0, 0]);
}

#[test]
fn a_first_coordinator_that_drops_some_requests_is_passed_over_until_it_mends() {
    for percent in [2, 10, 20, 35] {
        for rate in [2500, GATEWAY_RATE] {
            let mut network = light_cell(rate);
            network.ends.upstreams[ORDER[0]].dropped_percent = percent;
            network.run(ms(8000));
            let longest = network.wait_at(1.0);
            assert!(longest <= ms(30), "{percent}% of {rate} a second: {longest:?}");

            network.ends.upstreams[ORDER[0]].dropped_percent = 0;
            network.run(ms(3000));
            assert_eq!(shares_by_place(&mut network), [100, 0, 0, 0, 0]);
        }
    }
}

#[test]
fn a_coordinator_keeps_its_place_though_an_idle_node_was_timed_at_a_lucky_moment() {
    let mut network = light_cell(2000);
    for service in [1, 4, 4, 4].repeat(300) {
        network.ends.upstreams.iter_mut().for_each(|upstream| upstream.service = ms(service));
        network.run(ms(6));
    }
    assert_eq!(network.shares()[ORDER[0]], 100);
}

#[test]
fn a_coordinator_whose_probes_queue_is_near_for_a_minute() {
    let mut network = light_cell(500);
    network.ends.upstreams[ORDER[0]].round_trip += ms(1) / 2;
    let shares = [40_000, 30_000].map(|time| {
        network.run(ms(time));
        shares_by_place(&mut network)[0]
    });
    assert_eq!(shares, [99, 0]);
}
