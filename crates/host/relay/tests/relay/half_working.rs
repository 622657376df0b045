//! Upstreams that stutter, slow down or fail together, and clients that send junk. The times are the
//! made-up clock's.

use crate::hedging::{GATEWAY_RATE, NEAR, NODE, relays};
use crate::network::{Network, ms};
use tallyguard_relay::relay::UpstreamRole;

/// Every link stalls again and again, which draws hedges that win nothing.
fn use_up_the_budget(network: &mut Network) {
    for _ in 0..30 {
        network.ends.upstreams.iter_mut().for_each(|upstream| upstream.service += ms(40));
        network.run(ms(40));
        network.ends.upstreams.iter_mut().for_each(|upstream| upstream.service -= ms(40));
        network.run(ms(100));
    }
    network.forget();
}

#[test]
fn an_upstream_that_stutters_costs_no_long_wait_and_is_soon_left_alone() {
    for (frozen_ms, awake_ms) in [(300, 300), (30, 30), (100, 900), (900, 100)] {
        let quiet = Network::new(UpstreamRole::Gateway, &[NEAR; 6], ms(3), 20);
        for mut network in relays().into_iter().chain([quiet]) {
            let case = format!("{frozen_ms} ms frozen at {}/s", network.writes_per_s);
            network.run(ms(1000));
            let steady = network.wait_at(0.99);
            use_up_the_budget(&mut network);
            for _ in 0..8000 / (frozen_ms + awake_ms) {
                for (frozen, lasts) in [(true, frozen_ms), (false, awake_ms)] {
                    network.freeze([0], frozen);
                    network.run(ms(lasts));
                }
            }
            assert!(network.wait_at(1.0) <= ms(30), "{case}: {:?}", network.wait_at(1.0));
            // An agent sends everything to one gateway, but most agents of a fleet use others.
            let quantile = if network.writes_per_s == GATEWAY_RATE { 0.99 } else { 0.95 };
            let wait = network.wait_at(quantile);
            assert!(wait <= steady * 5 / 4, "{case}: {wait:?} after {steady:?}");
        }
    }
}

#[test]
fn a_hiccup_of_every_link_does_not_make_a_relay_slow_to_leave_one_that_then_freezes() {
    for mut network in relays() {
        let all = 0..network.ends.upstreams.len();
        for (frozen, lasts) in [(true, 150), (false, 500)] {
            network.freeze(all.clone(), frozen);
            network.run(ms(lasts));
        }
        use_up_the_budget(&mut network);
        network.freeze([0], true);
        network.run(ms(300));
        let (rate, wait) = (network.writes_per_s, network.wait_at(1.0));
        assert!(wait <= ms(30), "at {rate}/s: {wait:?}");
    }
}

#[test]
fn nodes_that_answer_probes_but_only_now_and_then_a_request_do_not_drain_a_quiet_relay() {
    let mut network = Network::new(NODE, &[NEAR; 5], ms(2), 200);
    for turn in 0..60 {
        for (link, period) in [(0, 2), (1, 7)] {
            network.ends.upstreams[link].service = ms(if turn % period == 0 { 2 } else { 500 });
        }
        network.run(ms(170));
    }
    assert!(network.wait_at(1.0) <= ms(30), "{:?}", network.wait_at(1.0));
}

#[test]
fn a_link_that_slows_down_gradually_or_is_throttled_is_left() {
    for is_throttled in [false, true] {
        for mut network in relays() {
            let case = format!("{is_throttled} at {}/s", network.writes_per_s);
            network.run(ms(1000));
            let steady = network.wait_at(0.99);
            for _ in 0..1000 {
                let upstream = &mut network.ends.upstreams[0];
                match is_throttled {
                    true => upstream.work = ms(10_000) / network.writes_per_s as u32,
                    false => upstream.round_trip += ms(1) / 2,
                }
                network.run(ms(10));
            }
            assert!(network.wait_at(1.0) <= ms(30), "{case}: {:?}", network.wait_at(1.0));
            let wait = network.wait_at(0.98);
            assert!(wait <= steady * 5 / 4, "{case}: {wait:?} after {steady:?}");
        }
    }
}

#[test]
fn both_near_nodes_freezing_costs_one_wait_and_one_trip_to_the_next_zone() {
    for rate in [GATEWAY_RATE, 200] {
        let far = ms(10);
        let mut network = Network::new(NODE, &[NEAR, far, far, NEAR, far], ms(11), rate);
        network.run(ms(1000));
        network.freeze([0, 3], true);
        network.run(ms(1000));
        assert!(network.wait_at(1.0) <= ms(50), "at {rate}/s: {:?}", network.wait_at(1.0));
    }
}

#[test]
fn junk_draws_few_hedges_and_leaves_the_budget_for_a_failure() {
    let mut gateway = Network::new(NODE, &[NEAR; 5], ms(2), 2000);
    let flood = |gateway: &mut Network, lasts_ms: u64| {
        for _ in 0..lasts_ms / 2 {
            (0..4).for_each(|flooder| gateway.send_junk(flooder));
            gateway.run(ms(2));
        }
    };
    flood(&mut gateway, 4000);
    assert!(gateway.ends.junk <= 8000 + 400, "{}", gateway.ends.junk);
    // It still answers probes, so only races can show that it is slow.
    gateway.ends.upstreams[0].service += ms(500);
    flood(&mut gateway, 1000);
    assert!(gateway.wait_at(1.0) <= ms(20), "{:?}", gateway.wait_at(1.0));
}

#[test]
fn junk_from_many_clients_slows_neither_a_failover_nor_a_return() {
    let mut gateway = Network::new(NODE, &[NEAR; 5], ms(2), 20_000);
    let flood = |gateway: &mut Network, lasts_ms: u64| {
        gateway.forget();
        for _ in 0..lasts_ms {
            (0..5).for_each(|_| gateway.send_junk_among_writes());
            gateway.run(ms(1));
        }
    };
    gateway.run(ms(1000));
    let steady = gateway.wait_at(0.99);
    flood(&mut gateway, 3000);
    assert!(gateway.wait_at(0.99) <= steady * 5 / 4, "{:?}", gateway.wait_at(0.99));
    gateway.ends.upstreams[0].service += ms(500);
    flood(&mut gateway, 1000);
    assert!(gateway.wait_at(1.0) <= ms(20), "{:?}", gateway.wait_at(1.0));
    assert!(gateway.shares()[1..].iter().all(|&share| share >= 20), "{:?}", gateway.shares());
    gateway.ends.upstreams[0].service -= ms(500);
    flood(&mut gateway, 1000);
    flood(&mut gateway, 500);
    assert!(gateway.shares()[0] >= 15, "{:?}", gateway.shares());
}

#[test]
fn an_agent_is_back_at_its_near_gateway_as_soon_as_a_hiccup_ends() {
    let mut agent = Network::new(UpstreamRole::Gateway, &[NEAR, ms(3), ms(3)], ms(6), 5000);
    for _ in 0..20 {
        for (frozen, lasts) in [(true, 20), (false, 480)] {
            agent.freeze([0], frozen);
            agent.run(ms(lasts));
        }
    }
    assert!(agent.shares()[0] >= 92, "{:?}", agent.shares());
}

#[test]
fn a_node_that_flaps_is_not_used_again_between_its_lapses() {
    let mut gateway = Network::new(NODE, &[NEAR; 5], ms(2), 20_000);
    for lapse in 0..5 {
        for frozen in [true, false] {
            gateway.freeze([0], frozen);
            gateway.run(ms(300));
        }
        if lapse == 0 {
            gateway.forget();
        }
    }
    assert_eq!(gateway.shares()[0], 0);
    gateway.run(ms(1000));
    gateway.forget();
    gateway.run(ms(500));
    assert_eq!(gateway.shares()[0], 20);
}

#[test]
fn a_hiccup_of_the_standbys_during_one_freeze_does_not_lengthen_the_next() {
    let far = ms(2);
    let mut agent = Network::new(UpstreamRole::Gateway, &[NEAR, far, far, far, far], ms(5), 2000);
    agent.run(ms(4000));
    use_up_the_budget(&mut agent);
    agent.freeze([0], true);
    agent.run(ms(110));
    for standby in 1..5 {
        agent.ends.upstreams[standby].round_trip += ms(70);
        agent.run(ms(20));
    }
    agent.run(ms(60));
    agent.ends.upstreams[1..].iter_mut().for_each(|standby| standby.round_trip = far);
    agent.run(ms(50));
    agent.freeze([0], false);
    agent.run(ms(300));
    agent.forget();
    agent.freeze([0], true);
    agent.run(ms(300));
    assert!(agent.wait_at(1.0) <= ms(30), "{:?}", agent.wait_at(1.0));
}
