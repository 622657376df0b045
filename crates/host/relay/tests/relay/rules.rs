//! One rule a test. The times are the made-up clock's.

use crate::rig::Rig;
use crate::{FOLLOWS, NORTH, SOUTH, leads};
use std::time::Duration;
use tallyguard_protocol::envelope::Kind::{Busy, Hello, Redirect, Reply, Request, Welcome};
use tallyguard_protocol::envelope::{Envelope, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_relay::relay::{CELL_ROOM, CLIENT_ROOM, LIFETIME, Relay, RelayKind, UpstreamRole};

const NODE: UpstreamRole = UpstreamRole::Node { cell: 0 };
const SOUTH_NODE: UpstreamRole = UpstreamRole::Node { cell: 1 };
const ELSEWHERE: Route = Route([9; 8]);

/// Three nodes, the first leading.
fn cell() -> Rig {
    let follower = (NODE, &[(NORTH, FOLLOWS)][..]);
    Rig::new(&[(NODE, &[(NORTH, leads(1))]), follower, follower])
}

/// Three nodes that all serve.
fn voters() -> Rig {
    Rig::new(&[(NODE, &[(NORTH, leads(0))][..]); 3])
}

fn two_cells() -> Rig {
    Rig::unlinked(&[(NODE, &[(NORTH, leads(1))]), (SOUTH_NODE, &[(SOUTH, leads(1))])])
}

fn gateways() -> Rig {
    Rig::new(&[(UpstreamRole::Gateway, &[(NORTH, leads(1))][..]); 4])
}

fn linked(rig: &Rig) -> Vec<bool> {
    rig.world.far.iter().map(|far| far.linked).collect()
}

#[test]
fn clients_with_the_same_tag_each_get_their_own_reply_once() {
    let mut rig = cell();
    rig.send(0, Request, NORTH, 5);
    rig.send(1, Request, NORTH, 5);
    let first = rig.far(0).inbox[0].clone();
    rig.respond(0, |_| Reply);
    assert_eq!(rig.delivered(), [(0, Reply, 5), (1, Reply, 5)]);

    rig.send(2, Request, NORTH, 6);
    rig.send(3, Request, NORTH, 7);
    rig.upstream_sends(0, Envelope { kind: Reply, ..first.envelope() });
    assert_eq!(rig.delivered(), [], "a late duplicate must not answer its slot's next envelope");
}

#[test]
fn a_new_leader_gets_the_backlog_at_once_and_in_order() {
    for killed in [true, false] {
        let mut rig = cell();
        (0..3).for_each(|tag| rig.send(0, Request, NORTH, tag));
        rig.far(0).dead = killed;
        rig.far(0).frozen = !killed;
        rig.wait(20);
        (3..6).for_each(|tag| rig.send(0, Request, NORTH, tag));
        rig.turn_into(2, NORTH, leads(2));
        rig.wait(0);
        rig.respond(2, |_| Reply);
        assert_eq!(rig.delivered(), Vec::from_iter((0..6).map(|tag| (0, Reply, tag))));
    }
}

#[test]
fn a_reset_link_gets_its_envelopes_again() {
    let mut rig = cell();
    rig.send(0, Request, NORTH, 1);
    rig.reset(0);
    rig.wait(15);
    assert_eq!(rig.held(), [1, 0, 0]);
}

#[test]
fn a_redirect_from_the_supposed_leader_does_not_spin() {
    let mut rig = cell();
    rig.send(0, Request, NORTH, 1);
    rig.respond(0, |_| Redirect);
    rig.wait(1);
    assert_eq!(rig.held(), [0, 0, 0]);
    rig.wait(15);
    assert_eq!(rig.held(), [1, 0, 0]);
}

#[test]
fn a_slow_leader_that_answers_probes_is_not_left_or_swamped() {
    let mut rig = cell();
    let announced = rig.world.announced.len();
    (0..2000).for_each(|tag| rig.send(0, Request, NORTH, tag));
    rig.wait(400);
    (0..2000).for_each(|tag| rig.send(0, Request, NORTH, tag));
    assert_eq!(rig.held(), [2000, 0, 0], "a client's resends are merged");
    rig.wait(600);
    assert!((2001..2500).contains(&rig.held()[0]), "{:?}", rig.held());
    assert_eq!(rig.world.announced.len(), announced);
}

#[test]
fn busy_goes_to_the_client_and_so_does_old_age() {
    let mut rig = cell();
    rig.send(0, Request, NORTH, 1);
    rig.respond(0, |_| Busy);
    rig.send(0, Request, NORTH, 2);
    rig.wait(LIFETIME.as_millis() as u64 + 100);
    assert_eq!(rig.delivered(), [(0, Busy, 1), (0, Busy, 2)]);
    assert_eq!(rig.relay.unanswered(), 0);
}

#[test]
fn hellos_are_spread_and_leave_a_frozen_node() {
    let mut rig = cell();
    rig.turn_into(0, NORTH, RoutingHint::default());
    (0..10).for_each(|tag| rig.send(0, Hello, NORTH, tag));
    assert_eq!(rig.held(), [0, 5, 5]);
    rig.far(1).frozen = true;
    rig.wait(150);
    rig.respond(2, |_| Welcome);
    assert_eq!(rig.delivered().len(), 10);
}

#[test]
fn a_hello_for_another_mesh_gets_a_welcome_only_if_no_cell_is_unheard() {
    let mut rig = two_cells();
    rig.far(1).dead = true;
    rig.wait(200);
    rig.send(0, Hello, SOUTH, 1);
    rig.send(0, Hello, ELSEWHERE, 2);
    rig.wait(1000);
    assert_eq!(rig.held(), [0, 0], "either may be for the cell that is down");

    rig.far(1).dead = false;
    rig.wait(600);
    assert_eq!((rig.far(0).inbox[0].route, rig.far(0).inbox[0].body[0]), (NORTH, 2));
    assert_eq!((rig.far(1).inbox[0].route, rig.far(1).inbox[0].body[0]), (SOUTH, 1));
    rig.respond(0, |_| Welcome);
    assert_eq!(rig.world.delivered[0].1.route, ELSEWHERE);

    rig.far(1).dead = true;
    rig.wait(1000);
    assert_eq!(rig.held(), [0, 0], "a cell that is down is not another mesh");
}

#[test]
fn a_dead_cell_fills_only_its_own_room() {
    let mut rig = two_cells();
    rig.wait(10);
    rig.far(1).dead = true;
    rig.wait(10);
    for client in 0..200 {
        (0..CLIENT_ROOM as u64).for_each(|tag| rig.send(client, Request, SOUTH, tag));
    }
    assert!((CELL_ROOM * 9 / 10..=CELL_ROOM).contains(&rig.relay.unanswered()));
    rig.delivered();
    rig.send(0, Request, NORTH, 1);
    rig.respond(0, |_| Reply);
    assert_eq!(rig.delivered(), [(0, Reply, 1)]);
}

#[test]
fn greedy_clients_leave_room_for_a_modest_one() {
    let mut rig = cell();
    for tag in 0..2 * CLIENT_ROOM as u64 {
        (1..=100).for_each(|client| rig.send(client, Request, NORTH, tag));
    }
    assert!(rig.delivered().iter().all(|&(_, kind, _)| kind == Busy));
    (0..100).for_each(|tag| rig.send(0, Request, NORTH, tag));
    assert_eq!(rig.delivered(), []);
    (1..=100).for_each(|client| rig.leave(client));
    assert_eq!(rig.relay.unanswered(), 100);
}

#[test]
fn an_agent_leaves_a_frozen_gateway_and_returns_when_it_wakes() {
    let mut rig = gateways();
    assert_eq!(linked(&rig), [true, true, true, false]);
    rig.far(0).frozen = true;
    rig.send(0, Request, NORTH, 1);
    rig.wait(150);
    assert_eq!(rig.held(), [1, 1, 0, 0]);
    assert_eq!(linked(&rig), [true, true, true, true]);
    rig.respond(1, |_| Reply);

    rig.far(0).frozen = false;
    rig.wait(10);
    rig.send(0, Request, NORTH, 2);
    assert_eq!(rig.held(), [2, 0, 0, 0]);
    assert_eq!(linked(&rig), [true, true, true, false]);
}

#[test]
fn a_request_that_was_overtaken_just_before_its_gateway_froze_is_hedged_too() {
    let mut rig = gateways();
    for tag in [1, 2] {
        rig.send(0, Request, NORTH, tag);
        rig.wait(1);
    }
    let overtaken = rig.far(0).inbox.remove(0);
    rig.respond(0, |_| Reply);
    rig.far(0).frozen = true;
    rig.wait(15);
    assert_eq!(rig.held()[..2], [0, 1]);
    assert_eq!(rig.far(1).inbox[0].body, overtaken.body);
}

#[test]
fn an_agent_leaves_two_gateways_that_are_cut_off_together() {
    let mut rig = gateways();
    rig.far(0).frozen = true;
    rig.far(1).frozen = true;
    rig.send(0, Request, NORTH, 1);
    rig.wait(160);
    assert_eq!(rig.held()[2], 1);
}

#[test]
fn an_agent_leaves_gateways_that_have_lost_the_cell() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 1);
    rig.turn_into(0, NORTH, FOLLOWS);
    rig.wait(0);
    assert_eq!(rig.held(), [1, 1, 0, 0]);
    rig.turn_into(1, NORTH, FOLLOWS);
    rig.turn_into(2, NORTH, FOLLOWS);
    rig.wait(400);
    assert_eq!(rig.held()[3], 1);
}

#[test]
fn an_agent_leaves_gateways_that_answer_nothing_but_probes() {
    for useless in 1..=3 {
        let mut rig = gateways();
        (0..3).for_each(|tag| rig.send(0, Request, NORTH, tag));
        for _ in 0..useless * 450 {
            rig.wait(1);
            rig.respond(useless, |_| Reply);
        }
        assert_eq!(rig.delivered().len(), 3);
        rig.send(0, Request, NORTH, 3);
        rig.respond(useless, |_| Reply);
        assert_eq!(rig.delivered(), [(0, Reply, 3)], "{useless} were useless");
    }
}

#[test]
fn a_short_outage_behind_the_gateways_doubles_no_envelope() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 1);
    (0..3).rev().for_each(|gateway| rig.turn_into(gateway, NORTH, FOLLOWS));
    rig.wait(30);
    rig.turn_into(1, NORTH, leads(2));
    rig.wait(3);
    rig.turn_into(0, NORTH, leads(2));
    rig.wait(60);
    assert_eq!(rig.held(), [1, 0, 0, 0]);
    rig.respond(0, |_| Reply);
    rig.wait(1000);
    assert_eq!((rig.held(), rig.delivered()), (vec![0; 4], vec![(0, Reply, 1)]));
}

#[test]
fn a_short_outage_behind_the_gateways_neither_hastens_a_hedge_nor_adds_one() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 1);
    (0..3).rev().for_each(|gateway| rig.turn_into(gateway, NORTH, FOLLOWS));
    rig.wait(30);
    rig.turn_into(1, NORTH, leads(2));
    rig.wait(3);
    rig.turn_into(0, NORTH, leads(2));
    rig.wait(66);
    assert_eq!(rig.held(), [1, 0, 0, 0]);
    rig.wait(34);
    assert_eq!(rig.held(), [1, 1, 0, 0]);
}

#[test]
fn a_redirected_request_goes_to_another_voter_at_once_but_does_not_spin() {
    let mut rig = voters();
    rig.send(0, Request, NORTH, 1);
    for _ in 0..3 {
        let holder = rig.held().iter().position(|&held| held == 1).expect("it was sent on");
        rig.respond(holder, |_| Redirect);
    }
    assert_eq!(rig.held(), [0, 0, 0]);
    rig.wait(15);
    assert_eq!(rig.held().iter().sum::<usize>(), 1);
}

#[test]
fn a_hedge_that_is_shed_does_not_fail_its_request() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 1);
    rig.wait(101);
    assert_eq!(rig.held(), [1, 1, 0, 0]);
    rig.respond(1, |_| Busy);
    assert_eq!(rig.delivered(), []);
    rig.respond(0, |_| Reply);
    assert_eq!(rig.delivered(), [(0, Reply, 1)]);
}

#[test]
fn a_pause_of_the_relay_itself_is_no_alarm() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 1);
    rig.stall(300);
    rig.wait(50);
    assert_eq!(rig.held(), [1, 0, 0, 0]);
}

#[test]
fn a_dead_node_is_redialled_ever_more_slowly() {
    let mut rig = cell();
    rig.far(1).dead = true;
    rig.wait(10_000);
    assert!((15..30).contains(&rig.far(1).dials), "{}", rig.far(1).dials);
}

#[test]
fn an_agent_whose_gateway_freezes_dials_one_more_and_not_all() {
    let mut rig = Rig::new(&[(UpstreamRole::Gateway, &[(NORTH, leads(1))][..]); 12]);
    let dials = |rig: &Rig| rig.world.far.iter().map(|far| far.dials).sum::<u32>();
    rig.wait(200);
    let before = dials(&rig);
    rig.far(0).frozen = true;
    rig.send(0, Request, NORTH, 1);
    rig.wait(200);
    assert_eq!(dials(&rig), before + 1);
}

#[test]
fn a_removed_link_hands_its_requests_over_and_its_cell_goes_with_the_last() {
    let mut rig = Rig::new(&[(NODE, &[(NORTH, leads(0))][..]); 2]);
    rig.send(0, Request, NORTH, 1);
    let holder = rig.held().iter().position(|&held| held == 1).unwrap();
    rig.relay.remove_link(holder, rig.now, &mut rig.world);
    rig.wait(0);
    assert_eq!(rig.held()[1 - holder], 1);

    rig.relay.remove_link(1 - holder, rig.now, &mut rig.world);
    rig.wait(1000);
    assert_eq!((linked(&rig), rig.relay.hints().count()), (vec![false; 2], 0));
    assert_eq!(rig.world.announced.last(), Some(&(NORTH, RoutingHint::default())));

    rig.relay.add_link(holder, SOUTH_NODE, rig.now);
    rig.wait(2);
    rig.respond(holder, |_| Reply);
    assert_eq!(rig.delivered(), [(0, Reply, 1)]);
}

#[test]
fn a_copy_is_still_hedged_once_its_first_link_has_given_the_request_up() {
    let mut rig = gateways();
    rig.send(0, Request, NORTH, 0);
    rig.respond(0, |_| Reply);
    rig.wait(1);
    rig.send(0, Request, NORTH, 1);
    rig.wait(9);
    rig.send(0, Request, NORTH, 2);
    rig.wait(1);
    // That ejects the first gateway, so the other request is copied before it is late.
    rig.respond(1, |_| Reply);
    rig.wait(0);
    assert_eq!(rig.held(), [2, 1, 0, 0]);
    rig.respond(0, |_| Redirect);
    rig.wait(15);
    assert_eq!(rig.held()[2], 1);
}

#[test]
fn agents_that_start_together_do_not_go_on_probing_together() {
    let mut probes_by_tenth = [0; 20];
    for seed in 0..40 {
        let mut rig = Rig::unlinked(&[(UpstreamRole::Gateway, &[(NORTH, leads(0))])]);
        rig.relay = Relay::new(RelayKind::Agent, &[UpstreamRole::Gateway], seed, rig.now);
        rig.wait(15_000);
        for probes in &mut probes_by_tenth {
            rig.far(0).probes = 0;
            rig.wait(100);
            *probes += rig.far(0).probes;
        }
    }
    assert!(probes_by_tenth.iter().sum::<u32>() >= 40, "{probes_by_tenth:?}");
    assert!(probes_by_tenth.iter().all(|&probes| probes <= 8), "{probes_by_tenth:?}");
}

fn two_cells_of_one_node() -> Rig {
    Rig::new(&[
        (UpstreamRole::Node { cell: 0 }, &[(NORTH, leads(1))]),
        (UpstreamRole::Node { cell: 1 }, &[(SOUTH, leads(1))]),
    ])
}

/// Sends a request 20 µs after the last, and returns whether it leaves at once.
fn leaves_at_once(rig: &mut Rig, cell: usize, number: usize) -> bool {
    rig.now += Duration::from_micros(20);
    rig.send(number, Request, [NORTH, SOUTH][cell], 1);
    rig.relay.release(cell, rig.now)
}

#[test]
fn a_flood_to_one_cell_puts_no_other_on_the_beat() {
    let (mut rig, mut held) = (two_cells_of_one_node(), 0);
    for number in 1..=1000 {
        if number % 50 != 0 {
            held += usize::from(!leaves_at_once(&mut rig, 0, number));
            continue;
        }
        assert!(leaves_at_once(&mut rig, 1, number) || number < 100, "request {number} waits");
        let asleep = rig.relay.next_packet_at().map(|until| until - rig.now);
        assert!(asleep <= Some(Duration::from_micros(100)) || number < 100, "{asleep:?}");
        (0..2).for_each(|link| rig.respond(link, |_| Reply));
    }
    assert!(held > 500, "only {held} of the flood's requests shared a packet");
}

#[test]
fn what_a_frozen_cell_owes_puts_no_other_on_the_beat() {
    let mut rig = two_cells_of_one_node();
    rig.far(0).frozen = true;
    (0..10).for_each(|client| rig.send(client, Request, NORTH, 1));
    rig.wait(500);
    assert!(rig.relay.release(0, rig.now));
    for number in 10..200 {
        assert!(leaves_at_once(&mut rig, 1, number), "request {number} waits");
        rig.respond(1, |_| Reply);
    }
}
