//! Boots, alone and in a storm. The times are the made-up clock's.

use crate::hedging::NODE;
use crate::rig::Rig;
use crate::{NORTH, leads};
use tallyguard_protocol::envelope::Kind::{Busy, Hello, Reply, Request, Welcome};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_relay::relay::{CLIENT_HELLOS, ClientId, UpstreamRole};

fn agent() -> Rig {
    Rig::new(&[(UpstreamRole::Gateway, &[(NORTH, leads(0))][..]); 3])
}

fn gateway() -> Rig {
    Rig::new(&[(NODE, &[(NORTH, leads(0))][..]); 3])
}

fn hello(rig: &mut Rig, program: ClientId) {
    rig.send(program, Hello, NORTH, program as u64);
}

fn holder(rig: &Rig) -> usize {
    rig.held().iter().position(|&held| held > 0).expect("some upstream holds one")
}

/// Whichever upstream holds a hello gives its oldest this response.
fn respond_to_one(rig: &mut Rig, kind: Kind) {
    let link = holder(rig);
    let hello = rig.far(link).inbox.remove(0);
    rig.upstream_sends(link, Envelope { kind, body: &[], ..hello.envelope() });
}

#[test]
fn a_welcome_is_passed_on_although_a_copy_of_its_hello_was_shed() {
    for mut rig in [agent(), gateway()] {
        hello(&mut rig, 0);
        let first = holder(&rig);
        let slow = rig.far(first).inbox.remove(0);
        let mut copies = 0;
        for _ in 0..2000 {
            rig.wait(1);
            copies += rig.held().iter().sum::<usize>();
            (0..3).for_each(|link| rig.respond(link, |_| Busy));
        }
        assert!(copies > 0);
        rig.upstream_sends(first, Envelope { kind: Welcome, ..slow.envelope() });
        assert_eq!(rig.delivered(), [(0, Welcome, 0)]);
    }
}

#[test]
fn an_agent_holds_a_storm_in_order_and_sends_each_hello_once() {
    let mut rig = agent();
    rig.wait(5000);
    rig.world.far.iter_mut().for_each(|far| far.probes = 0);
    (0..30).for_each(|program| hello(&mut rig, program));
    for round in 0..30 {
        assert!(rig.held().iter().sum::<usize>() <= 2);
        rig.wait(300);
        // Programs repeat their hellos while they wait, which is for longer than a relay keeps one.
        (round..30).for_each(|program| hello(&mut rig, program));
        respond_to_one(&mut rig, Welcome);
    }
    assert_eq!(rig.delivered(), Vec::from_iter((0..30).map(|at| (at, Welcome, at as u64))));
    assert_eq!(rig.relay.counts().resent, 0);
    let probes: u32 = rig.world.far.iter().map(|far| far.probes).sum();
    assert!(probes < 40, "{probes}");
}

#[test]
fn an_agent_sends_more_hellos_at_once_while_welcomes_are_prompt() {
    let mut rig = agent();
    (0..100).for_each(|program| hello(&mut rig, program));
    for window in [2, 4, 8, 16, 16] {
        assert_eq!(rig.held(), [window, 0, 0]);
        rig.wait(1);
        rig.respond(0, |_| Welcome);
    }
}

#[test]
fn a_host_that_waits_for_slow_welcomes_keeps_its_gateway_and_hardly_probes() {
    for writes in [false, true] {
        let mut rig = agent();
        rig.wait(5000);
        rig.world.far.iter_mut().for_each(|far| far.probes = 0);
        (0..6).for_each(|program| hello(&mut rig, program));
        let gateway = holder(&rig);
        for step in 1..=50 {
            if writes {
                rig.send(9, Request, NORTH, step);
                rig.wait(2);
                let write = rig.far(gateway).inbox.pop().unwrap();
                rig.upstream_sends(gateway, Envelope { kind: Reply, ..write.envelope() });
            }
            rig.wait(60);
            if step % 10 == 0 {
                respond_to_one(&mut rig, Welcome);
            }
            assert_eq!(rig.held().iter().sum::<usize>(), rig.held()[gateway]);
        }
        let probes: u32 = rig.world.far.iter().map(|far| far.probes).sum();
        assert!(probes < 25, "{probes}");
    }
}

#[test]
fn a_hello_that_is_shed_keeps_its_place() {
    let mut rig = agent();
    (0..10).for_each(|program| hello(&mut rig, program));
    (0..2).for_each(|gateway| rig.respond(gateway, |_| Busy));
    rig.wait(10);
    assert_eq!((rig.held(), rig.delivered()), (vec![0; 3], vec![]));
    rig.wait(50);
    rig.respond(2, |_| Welcome);
    assert_eq!(rig.delivered(), [(0, Welcome, 0)]);
}

#[test]
fn launches_that_come_three_times_too_fast_for_ever_still_boot_at_full_capacity() {
    const PATIENCE: usize = 100;
    let (mut rig, mut booted) = (agent(), 0);
    // One step is 20 ms. A launch gives up after 2 s, and needs 100 ms after its welcome.
    for step in 0..1500_usize {
        hello(&mut rig, step);
        step.checked_sub(PATIENCE).into_iter().for_each(|program| rig.leave(program));
        rig.wait(20);
        if step % 3 == 0 {
            respond_to_one(&mut rig, Welcome);
        }
        booted += rig.delivered().iter().filter(|it| step + 5 < it.0 + PATIENCE).count();
    }
    assert!(booted >= 475, "{booted} of 500");
}

#[test]
fn one_host_cannot_fill_a_gateway_with_hellos() {
    let mut rig = gateway();
    (0..1000).for_each(|tag| rig.send(0, Hello, NORTH, tag));
    hello(&mut rig, 1);
    assert_eq!(rig.held().iter().sum::<usize>(), CLIENT_HELLOS + 1);
    assert!(rig.delivered().iter().all(|&(client, kind, _)| (client, kind) == (0, Busy)));
}

#[test]
fn a_boot_gets_round_a_node_that_acks_writes_and_finishes_nothing_else() {
    for (kind, answer) in [(Hello, Welcome), (Request, Reply)] {
        let mut rig = gateway();
        rig.send(0, kind, NORTH, 0);
        let broken = holder(&rig);
        rig.far(broken).inbox.clear();
        for tag in 1..=220 {
            rig.send(1, Request, NORTH, tag);
            for link in 0..3 {
                let is_the_boot = |body: &[u8]| body == [0; 8];
                rig.respond(link, |held| if is_the_boot(&held.body) { answer } else { Reply });
                rig.relay.release(link, rig.now);
            }
            rig.wait(1);
        }
        assert!(rig.delivered().contains(&(0, answer, 0)));
    }
}

#[test]
fn an_agent_spends_no_hedge_on_a_boot_but_does_on_the_writes_after_it() {
    let mut rig = agent();
    hello(&mut rig, 0);
    respond_to_one(&mut rig, Welcome);
    for (tag, held) in [(1, 1), (2, 1), (3, 3)] {
        rig.send(0, Request, NORTH, tag);
        rig.wait(250);
        assert_eq!(rig.held().iter().sum::<usize>(), held);
        (0..3).for_each(|link| rig.respond(link, |_| Reply));
    }
}

#[test]
fn a_boot_that_every_node_is_slow_with_does_not_keep_a_write_from_being_hedged() {
    let mut rig = gateway();
    rig.send(0, Request, NORTH, 0);
    rig.respond(holder(&rig), |_| Reply);
    for (client, wait) in [(1, 20), (2, 20)] {
        rig.send(client, Request, NORTH, client as u64);
        rig.wait(wait);
    }
    assert_eq!(rig.held(), [2; 3]);
}

/// How many of 30 hellos each node gets.
fn shares_of_hellos(rig: &mut Rig) -> Vec<usize> {
    let mut shares = vec![0; rig.held().len()];
    for program in 0..30 {
        hello(rig, program);
        shares[holder(rig)] += 1;
        respond_to_one(rig, Welcome);
    }
    shares
}

#[test]
fn nodes_that_have_outlived_a_recovery_get_no_hello_while_the_successor_serves() {
    let (new, old) = ([(NORTH, leads(1))], [(NORTH, RoutingHint { serves: false, ..leads(0) })]);
    let mut rig = Rig::new(&[&new, &old, &new, &old, &new].map(|hints| (NODE, &hints[..])));
    assert_eq!(shares_of_hellos(&mut rig), [10, 0, 10, 0, 10]);
}

#[test]
fn a_host_that_invents_a_recovery_cannot_keep_hellos_from_the_other_nodes() {
    let (honest, liar) = ([(NORTH, leads(0))], [(NORTH, leads(1))]);
    let mut rig = Rig::new(&[&honest, &liar, &honest].map(|hints| (NODE, &hints[..])));
    assert_eq!(shares_of_hellos(&mut rig), [10; 3]);

    // If only one other node is in reach, the liar is believed until a program complains.
    let mut rig = Rig::new(&[&honest, &liar].map(|hints| (NODE, &hints[..])));
    hello(&mut rig, 0);
    rig.respond(1, |_| Welcome);
    rig.relay.client_sent(0, Envelope::complaint(0), rig.now, &mut rig.world).unwrap();
    hello(&mut rig, 0);
    assert_eq!(rig.held(), [1, 0]);
}
