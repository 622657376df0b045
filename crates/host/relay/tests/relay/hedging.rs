//! Choosing, spreading and hedging under load. The times are the made-up clock's.

use crate::network::{Network, Upstream, ms};
use std::time::Duration;
use tallyguard_relay::relay::UpstreamRole;

pub const NODE: UpstreamRole = UpstreamRole::Node { cell: 0 };
pub const NEAR: Duration = Duration::from_micros(200);
const FAR: Duration = ms(20);
pub const GATEWAY_RATE: u64 = 70_000;

/// A gateway, a typical agent and the hottest one. An agent's first choices are links 0 and 1.
pub fn relays() -> [Network; 3] {
    let agent = |rate| Network::new(UpstreamRole::Gateway, &[NEAR; 6], ms(3), rate);
    [Network::new(NODE, &[NEAR; 5], ms(2), GATEWAY_RATE), agent(200), agent(10_000)]
}

#[test]
fn equally_near_voters_share_the_load_in_full_packets() {
    for (rate, least_per_packet) in [(100, 0), (GATEWAY_RATE, 25)] {
        let mut network = Network::new(NODE, &[NEAR; 5], ms(2), rate);
        network.run(ms(2000));
        assert!(network.shares().iter().all(|it| (18..=22).contains(it)), "{:?}", network.shares());
        assert!(
            network.ends.upstreams.iter().all(|it| it.requests >= it.packets * least_per_packet)
        );
        assert_eq!(network.relay.counts().hedged, 0);
        // Only a busy relay may sleep through the arrival of a request.
        assert_eq!(network.relay.next_packet_at().is_some(), rate == GATEWAY_RATE);
    }
}

#[test]
fn requests_stay_in_the_zone_with_no_hedges_until_its_voters_fail() {
    let mut network = Network::new(NODE, &[FAR, NEAR, FAR, FAR, NEAR], ms(22), GATEWAY_RATE);
    let hedged = network.relay.counts().hedged;
    network.run(ms(2000));
    assert_eq!((network.shares(), network.relay.counts().hedged), (vec![0, 50, 0, 0, 50], hedged));

    for frozen in [true, false] {
        [1, 4].into_iter().for_each(|link| network.ends.upstreams[link].frozen = frozen);
        network.run(ms(1000));
        assert!(network.wait_at(1.0) < ms(200), "{:?}", network.wait_at(1.0));
        network.forget();
        network.run(ms(1000));
        assert_eq!(network.shares(), if frozen { [33, 0, 33, 33, 0] } else { [0, 50, 0, 0, 50] });
    }
}

#[test]
fn between_far_zones_a_frozen_voters_requests_do_not_each_wait_until_they_are_late() {
    let mut network = Network::new(NODE, &[FAR, NEAR, FAR, FAR, NEAR], ms(22), GATEWAY_RATE);
    network.run(ms(2000));
    network.freeze([1, 4], true);
    network.run(ms(300));
    // Late after 36 ms, and then 42 ms to a far voter and back.
    let slow = network.ends.waits.iter().filter(|&&wait| wait >= ms(75)).count() as u64;
    // The relief leaves 19 thousandths of a second's writes slow, and without it there are 52.
    assert!(slow < GATEWAY_RATE * 25 / 1000, "{slow} writes, of up to {:?}", network.wait_at(1.0));
}

#[test]
fn an_agent_finds_the_gateways_of_its_zone_and_holds_few_others() {
    let mut round_trips = [FAR; 12];
    round_trips[7] = NEAR;
    round_trips[10] = NEAR;
    let mut network = Network::new(UpstreamRole::Gateway, &round_trips, ms(22), 200);
    network.run(ms(2000));
    assert_eq!(network.shares()[7], 100);
    let linked = (0..12).filter(|&link| network.ends.upstreams[link].linked);
    assert_eq!(Vec::from_iter(linked), [0, 7, 10]);
}

#[test]
fn no_write_waits_long_when_one_or_two_upstreams_freeze_or_slow_down() {
    let faults: [fn(&mut Upstream); 4] = [
        |upstream| upstream.frozen = true,
        |upstream| upstream.service += ms(4),
        |upstream| upstream.service += ms(15),
        |upstream| upstream.service += ms(500),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        for (victims, mut network) in [1, 2].into_iter().flat_map(|n| relays().map(|it| (n, it))) {
            let case = format!("fault {number} of {victims} at {}/s", network.writes_per_s);
            network.run(ms(1000));
            let (steady, shares) = (network.wait_at(0.99), network.shares());
            let service = network.ends.upstreams[0].service;
            network.ends.upstreams[..victims].iter_mut().for_each(fault);
            network.run(ms(300));
            assert!(network.wait_at(1.0) <= ms(30), "{case}: {:?}", network.wait_at(1.0));

            network.forget();
            network.run(ms(2000));
            let p99 = network.wait_at(0.99);
            assert!(p99 <= steady * 5 / 4, "{case}: {p99:?} after {steady:?}");

            network
                .ends
                .upstreams
                .iter_mut()
                .for_each(|it| (it.frozen, it.service) = (false, service));
            network.run(ms(2000));
            network.forget();
            network.run(ms(1000));
            let is_back = |(now, then): (&u64, &u64)| now.abs_diff(*then) <= 2;
            assert!(
                network.shares().iter().zip(&shares).all(is_back),
                "{case}: {:?}",
                network.shares()
            );
            assert_eq!(network.ends.shed, 0);
        }
    }
}

#[test]
fn a_jittery_cell_leaves_an_agent_the_budget_to_get_round_a_frozen_gateway() {
    let [_, mut agent, _] = relays();
    for _ in 0..100 {
        for (frozen, lasts) in [(true, ms(30)), (false, ms(125))] {
            agent.ends.upstreams.iter_mut().for_each(|upstream| upstream.frozen = frozen);
            agent.run(lasts);
        }
    }
    agent.forget();
    agent.ends.upstreams[0].frozen = true;
    agent.run(ms(300));
    assert!(agent.wait_at(1.0) <= ms(60), "{:?}", agent.wait_at(1.0));
}

#[test]
fn overloaded_gateways_that_answer_in_bursts_are_not_taken_for_dead_again_and_again() {
    let mut agent = Network::new(UpstreamRole::Gateway, &[NEAR; 2], ms(3), 1000);
    for turn in 0..100 {
        agent.ends.upstreams.iter_mut().for_each(|upstream| upstream.frozen = true);
        agent.run(ms(100));
        agent.ends.upstreams[turn % 2].frozen = false;
        agent.run(ms(1));
    }
    let counts = agent.relay.counts();
    assert!(counts.resent + counts.hedged <= counts.answered / 10, "{counts:?}");
}

#[test]
fn slow_boots_condemn_nobody() {
    for mut network in relays() {
        for rate in [network.writes_per_s, 0] {
            network.writes_per_s = rate;
            for _ in 0..100 {
                network.boot();
                network.run(ms(20));
            }
        }
        assert_eq!(network.relay.counts().ejections, 0);
    }
}

#[test]
fn a_stall_of_the_whole_cell_draws_few_hedges() {
    let [mut gateway, ..] = relays();
    for frozen in [true, false] {
        gateway.ends.upstreams.iter_mut().for_each(|upstream| upstream.frozen = frozen);
        gateway.run(ms(80));
    }
    assert!(gateway.relay.counts().hedged < 100, "{:?}", gateway.relay.counts());
}

#[test]
fn hedges_add_little_to_an_overload() {
    for (role, capacity) in [(NODE, 20_000), (UpstreamRole::Gateway, 1000)] {
        let mut network = Network::new(role, &[NEAR; 5], ms(2), capacity / 2);
        let in_use = if role == NODE { 5 } else { 1 };
        // Upstreams of unequal speed tempt a relay most.
        for (link, upstream) in (0..).zip(&mut network.ends.upstreams) {
            upstream.work = ms(1000) * in_use * (8 + link) / 10 / capacity as u32;
        }
        network.writes_per_s = 2 * capacity;
        network.run(ms(3000));
        let counts = network.relay.counts();
        assert!(counts.hedged <= counts.answered / 20 + 20, "{counts:?}");
        assert!(counts.resent <= counts.answered / 100 + 30, "{counts:?}");
        assert!(network.ends.waits.len() as u64 >= 3 * capacity * 85 / 100, "{counts:?}");
    }
}

/// A packet costs a gateway as much as a write does, so many more would make the hiccup last.
#[test]
fn a_hiccup_of_all_gateways_draws_few_extra_packets() {
    for (delay, lasts) in [(15, 20), (20, 100), (40, 300)] {
        let [_, mut agent, _] = relays();
        let mut packets = 0;
        for _ in 0..10 {
            agent.run(ms(5000));
            agent.forget();
            for (link, gateway) in (0..).zip(&mut agent.ends.upstreams) {
                gateway.round_trip = ms(delay) - ms(delay) * link / 8;
            }
            agent.run(ms(lasts));
            agent.ends.upstreams.iter_mut().for_each(|gateway| gateway.round_trip = NEAR);
            packets += agent.ends.upstreams.iter().map(|it| it.packets).sum::<u64>();
        }
        let (writes, counts) = (10 * agent.writes_per_s * lasts / 1000, agent.relay.counts());
        assert!(packets - writes <= 10 * 6, "{packets} for {writes}: {counts:?}");
    }
}
