//! Upstreams that forge their responses, and clients that complain of sound ones.

use crate::hedging::NODE;
use crate::rig::Rig;
use crate::{NORTH, SOUTH, leads};
use tallyguard_protocol::activation;
use tallyguard_protocol::envelope::Kind::{Busy, Hello, Probe, Redirect, Reply, Request, Welcome};
use tallyguard_protocol::envelope::{COMPLAINT, Envelope, Kind};
use tallyguard_protocol::ids::Route;
use tallyguard_relay::relay::{ClientId, LinkId, UpstreamRole};

fn relay(role: UpstreamRole, upstreams: usize) -> Rig {
    Rig::new(&vec![(role, &[(NORTH, leads(0))][..]); upstreams])
}

fn holder(rig: &Rig) -> LinkId {
    rig.held().iter().position(|&held| held > 0).expect("some upstream holds one")
}

/// Has a request answered, and returns the link that did so.
fn exchange(rig: &mut Rig, client: ClientId, tag: u64) -> LinkId {
    rig.wait(1);
    rig.send(client, Request, NORTH, tag);
    let link = holder(rig);
    rig.relay.release(link, rig.now);
    rig.respond(link, |_| Reply);
    assert_eq!(rig.delivered(), [(client, Reply, tag)]);
    link
}

/// The links that take a client's next ten requests.
fn links_used(rig: &mut Rig, client: ClientId) -> Vec<LinkId> {
    let mut links = Vec::from_iter((100..110).map(|tag| exchange(rig, client, tag)));
    links.sort_unstable();
    links.dedup();
    links
}

fn complain(rig: &mut Rig, client: ClientId, tag: u64) {
    rig.send(client, Probe, COMPLAINT, tag);
}

#[test]
fn a_complaint_turns_a_gateway_from_a_node_for_that_host_alone_and_for_a_while() {
    let mut rig = relay(NODE, 3);
    let forger = exchange(&mut rig, 0, 1);
    exchange(&mut rig, 0, 2);
    complain(&mut rig, 0, 1);
    assert_eq!(links_used(&mut rig, 0), Vec::from_iter((0..3).filter(|&link| link != forger)));
    assert_eq!(links_used(&mut rig, 1), [0, 1, 2]);
    rig.wait(5000);
    assert_eq!(links_used(&mut rig, 0), [0, 1, 2]);
}

#[test]
fn a_host_that_complains_of_everything_is_still_served_and_moves_nobody_else() {
    let mut rig = relay(NODE, 5);
    for tag in 0..100 {
        exchange(&mut rig, 0, tag);
        complain(&mut rig, 0, tag);
        complain(&mut rig, 0, tag);
        exchange(&mut rig, 1, 1000 + tag);
        complain(&mut rig, 0, 1000 + tag);
    }
    assert_eq!(links_used(&mut rig, 1), [0, 1, 2, 3, 4]);
    let counts = rig.relay.counts();
    assert_eq!((counts.complaints, counts.ejections, counts.hedged, counts.resent), (100, 0, 0, 0));
    rig.leave(0);
    assert_eq!(links_used(&mut rig, 0), [0, 1, 2, 3, 4], "its number's next holder starts afresh");
}

#[test]
fn an_agent_passes_complaints_on_and_leaves_a_gateway_that_does_not_mend() {
    let mut rig = relay(UpstreamRole::Gateway, 3);
    for tag in 0..3 {
        assert_eq!(exchange(&mut rig, 0, tag), 0);
        let probes = rig.far(0).probes;
        complain(&mut rig, 0, tag);
        assert_eq!(rig.far(0).probes, probes + 1);
    }
    assert_eq!(links_used(&mut rig, 1), [1]);
}

#[test]
fn a_node_that_is_avoided_cannot_answer_in_the_place_of_another() {
    let mut rig = relay(NODE, 3);
    let forger = exchange(&mut rig, 0, 1);
    complain(&mut rig, 0, 1);
    rig.send(0, Request, NORTH, 2);
    let link = holder(&rig);
    let request = rig.far(link).inbox[0].clone();
    rig.upstream_sends(forger, Envelope { kind: Reply, ..request.envelope() });
    rig.upstream_sends(link, Envelope { kind: Welcome, ..request.envelope() });
    assert_eq!(rig.delivered(), []);
    rig.respond(link, |_| Reply);
    assert_eq!(rig.delivered(), [(0, Reply, 2)]);
}

#[test]
fn a_minority_that_turns_requests_away_is_gone_round_and_then_avoided() {
    for refusal in [Busy, Redirect] {
        let mut rig = relay(NODE, 5);
        rig.send(0, Request, NORTH, 1);
        let refusers = [(); 2].map(|()| {
            let link = holder(&rig);
            rig.respond(link, |_| refusal);
            link
        });
        rig.respond(holder(&rig), |_| Reply);
        assert_eq!(rig.delivered(), [(0, Reply, 1)]);
        assert!(links_used(&mut rig, 0).iter().all(|link| !refusers.contains(link)));
        rig.wait(30);
        assert_eq!(links_used(&mut rig, 1), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn a_majority_that_is_busy_is_believed_and_not_asked_thrice_for_each_request() {
    let mut rig = relay(NODE, 5);
    for tag in 0..50 {
        rig.send(0, Request, NORTH, tag);
        while rig.held() != [0; 5] {
            rig.respond(holder(&rig), |_| Busy);
        }
        assert_eq!(rig.delivered(), [(0, Busy, tag)]);
    }
    assert_eq!(rig.relay.counts().resent, 2);
    assert_eq!(links_used(&mut rig, 0), [0, 1, 2, 3, 4]);
}

#[test]
fn a_minority_that_names_a_later_term_is_not_believed() {
    let mut rig = relay(NODE, 5);
    rig.world.announced.clear();
    (0..2).for_each(|link| rig.turn_into(link, NORTH, leads(u64::MAX)));
    assert_eq!(links_used(&mut rig, 0), [0, 1, 2, 3, 4]);
    assert_eq!(rig.world.announced, []);
}

#[test]
fn a_node_cannot_invent_many_cells() {
    let mut rig = relay(NODE, 3);
    (10..=255).for_each(|byte| rig.turn_into(0, Route([byte; 8]), leads(0)));
    assert_eq!(rig.relay.hints().count(), 8);
}

#[test]
fn a_cells_addresses_can_pass_to_new_cells_many_times() {
    let mut rig = relay(NODE, 3);
    for byte in 10..30 {
        (0..3).for_each(|link| rig.turn_into(link, Route([byte; 8]), leads(0)));
    }
    rig.wait(1);
    assert!(rig.relay.hints().any(|(route, hint)| route == Route([29; 8]) && hint.serves));
}

/// Two upstreams, of which the first is avoided as a forger and the second is quick.
fn beside_a_forger(role: UpstreamRole) -> (Rig, LinkId, LinkId) {
    let mut rig = relay(role, 2);
    let forger = exchange(&mut rig, 0, 0);
    complain(&mut rig, 0, 0);
    for tag in 1..200 {
        if exchange(&mut rig, 0, tag) == forger {
            complain(&mut rig, 0, tag);
        }
    }
    (rig, forger, 1 - forger)
}

#[test]
fn late_requests_do_not_go_to_a_known_forger() {
    for role in [NODE, UpstreamRole::Gateway] {
        let (mut rig, forger, honest) = beside_a_forger(role);
        rig.far(honest).frozen = true;
        for tag in 1000..1005 {
            rig.send(0, Request, NORTH, tag);
            rig.wait(10);
        }
        assert_eq!((rig.held()[forger], rig.held()[honest]), (0, 5), "{role:?}");
    }
}

#[test]
fn a_link_that_was_wrongly_blamed_takes_over_from_one_that_is_silent_or_answers_only_probes() {
    for role in [NODE, UpstreamRole::Gateway] {
        for is_silent in [true, false] {
            let (mut rig, blamed, other) = beside_a_forger(role);
            rig.far(other).frozen = is_silent;
            rig.send(0, Request, NORTH, 1000);
            rig.wait(if is_silent { 150 } else { 600 });
            rig.respond(blamed, |_| Reply);
            assert_eq!(rig.delivered(), [(0, Reply, 1000)], "{role:?} {is_silent}");
        }
    }
}

#[test]
fn a_refusal_hides_no_forgery() {
    let mut rig = relay(NODE, 3);
    rig.send(0, Request, NORTH, 1);
    let forger = holder(&rig);
    let held = rig.far(forger).inbox.remove(0);
    rig.wait(1);
    rig.send(0, Request, NORTH, 2);
    rig.respond(forger, |_| Busy);
    rig.respond(holder(&rig), |_| Reply);
    rig.upstream_sends(forger, Envelope { kind: Reply, ..held.envelope() });
    assert_eq!(rig.delivered(), [(0, Reply, 2), (0, Reply, 1)]);
    complain(&mut rig, 0, 1);
    rig.wait(1000);
    assert!(!links_used(&mut rig, 0).contains(&forger));
}

/// How often a program that waits 100 ms after each "busy" must try, if only `honest` answers.
fn tries(rig: &mut Rig, kind: Kind, honest: LinkId) -> Option<u64> {
    let answer = if kind == Request { Reply } else { Welcome };
    (1..10).find(|&tag| {
        rig.send(0, kind, NORTH, tag);
        for link in (0..rig.held().len()).cycle().take(100) {
            rig.respond(link, |_| if link == honest { answer } else { Busy });
            // It answers no request, and must not pass for a sign of use.
            rig.upstream_sends(link, Envelope { kind: Reply, route: NORTH, tag: 0, body: &[] });
            rig.wait(1);
        }
        rig.delivered().iter().any(|it| it.1 == answer)
    })
}

#[test]
fn one_honest_link_is_found_however_many_say_busy() {
    let (liar, honest) = (&[(NORTH, leads(9))][..], &[(NORTH, leads(0))][..]);
    let (of_another_cell, gateway) = (UpstreamRole::Node { cell: 1 }, UpstreamRole::Gateway);
    for upstreams in [
        vec![(NODE, liar), (NODE, liar), (NODE, honest)],
        [vec![(of_another_cell, liar); 2], vec![(NODE, liar); 4], vec![(NODE, honest)]].concat(),
        vec![(gateway, liar), (gateway, liar), (gateway, honest)],
    ] {
        for kind in [Request, Hello] {
            let mut rig = Rig::new(&upstreams);
            for _ in 0..20 {
                let tries = tries(&mut rig, kind, upstreams.len() - 1);
                assert!(tries.is_some_and(|it| it <= 4), "{tries:?} of {kind:?}: {upstreams:?}");
            }
        }
    }
}

#[test]
fn one_cells_being_busy_is_not_believed_of_another() {
    let (north, south) = (&[(NORTH, leads(0))][..], &[(SOUTH, leads(0))][..]);
    let south = (UpstreamRole::Node { cell: 1 }, south);
    let mut rig = Rig::new(&[(NODE, north), south, south, south]);
    for (tag, route) in [(1, NORTH), (2, SOUTH)] {
        rig.send(0, Request, route, tag);
        rig.respond(holder(&rig), |_| Busy);
    }
    assert_eq!(rig.delivered(), [(0, Busy, 1)]);
}

#[test]
fn late_requests_are_not_copied_again_and_again_to_a_link_that_turns_them_away() {
    for refusal in [Busy, Redirect] {
        let (mut rig, mut copies) = (relay(UpstreamRole::Gateway, 2), 0);
        for tag in 0..400 {
            rig.send(0, Request, NORTH, tag);
            for _ in 0..if tag % 10 == 9 { 30 } else { 1 } {
                rig.wait(1);
                copies += rig.held()[1];
                rig.respond(1, |_| refusal);
            }
            rig.respond(0, |_| Reply);
            rig.wait(10);
        }
        assert!((1..10).contains(&copies), "{copies} met with {refusal:?}");
    }
}

#[test]
fn a_cell_that_awaits_its_activation_is_counted_as_no_forger() {
    for (body, counted) in [(activation::encode_answer(None), 0), (activation::QUERY.into(), 1)] {
        let mut rig = relay(NODE, 3);
        rig.send(0, Hello, NORTH, 1);
        let link = holder(&rig);
        let hello = rig.far(link).inbox.pop().unwrap();
        rig.upstream_sends(link, Envelope { kind: Welcome, body: &body, ..hello.envelope() });
        assert_eq!(rig.delivered(), [(0, Welcome, 1)]);
        complain(&mut rig, 0, 1);
        assert_eq!(rig.relay.counts().complaints, counted);
        assert!(!links_used(&mut rig, 0).contains(&link));
    }
}
