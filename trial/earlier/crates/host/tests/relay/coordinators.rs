//! A relay keeps to as few coordinators as the nodes' duties ask for, while those do well.

use crate::hedging::{GATEWAY_RATE, NEAR, NODE};
use crate::network::{Network, Upstream, ms};
use tallyguard_protocol::duty::Duty;

/// The links, in the order of their nodes' places.
const ORDER: [usize; 5] = [3, 1, 4, 0, 2];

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

#[test]
fn no_place_draws_requests_out_of_their_zone() {
    let mut network = Network::new(NODE, &[NEAR, ms(20), NEAR, ms(20), ms(20)], ms(22), 10_000);
    tell_loads(&mut network, [400, 400, 0, 400, 0]);
    assert_eq!(shares_by_place(&mut network), [0, 0, 0, 100, 0]);
}

#[test]
fn no_write_waits_long_when_the_first_coordinators_fail_and_they_get_their_places_back() {
    let faults: [fn(&mut Upstream); 4] = [
        |upstream| upstream.frozen = true,
        |upstream| upstream.service += ms(4),
        |upstream| upstream.service += ms(15),
        |upstream| upstream.service += ms(500),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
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
