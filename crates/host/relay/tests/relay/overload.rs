//! More requests than the far end can answer. Its capacity is fixed, and the times are the made-up
//! clock's.

use crate::hedging::NODE;
use crate::rig::{Owned, Rig};
use crate::{NORTH, SOUTH, leads};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::envelope::Kind::{Busy, Redirect, Reply, Request};
use tallyguard_relay::relay::{CLIENT_ROOM, LIFETIME, UpstreamRole};

const GATEWAY: UpstreamRole = UpstreamRole::Gateway;
/// Each link answers one request in a step, so 100 a second.
const STEP_MS: u64 = 10;
const PROGRAMS: usize = 120;
/// Each program writes this often, so they need a fifth of one link.
const STEPS_BETWEEN_WRITES: u64 = 600;
/// They never back off, like those of release 0.3.
const STEPS_BETWEEN_RESENDS: u64 = 30;

fn relay(role: UpstreamRole, links: usize) -> Rig {
    Rig::new(&vec![(role, &[(NORTH, leads(0))][..]); links])
}

fn reply(rig: &mut Rig, link: usize, request: &Owned) {
    rig.upstream_sends(link, Envelope { kind: Reply, ..request.envelope() });
}

struct Fleet {
    rig: Rig,
    step: u64,
    /// When each program's unanswered write began. A request's tag is its step.
    waiting_since: [Option<u64>; PROGRAMS],
}

impl Fleet {
    /// Returns how many writes were acked within a second.
    fn run(&mut self, seconds: u64, is_answered: bool) -> u64 {
        let mut prompt = 0;
        for _ in 0..seconds * 1000 / STEP_MS {
            self.step += 1;
            for (program, since) in self.waiting_since.iter_mut().enumerate() {
                if self.step % STEPS_BETWEEN_WRITES == 5 * program as u64 {
                    since.get_or_insert(self.step);
                }
                if since.is_some_and(|it| (self.step - it).is_multiple_of(STEPS_BETWEEN_RESENDS)) {
                    self.rig.send(program, Request, NORTH, self.step);
                }
            }
            self.rig.wait(STEP_MS);
            for link in 0..self.rig.held().len() {
                if is_answered && self.rig.held()[link] > 0 {
                    let oldest = self.rig.far(link).inbox.remove(0);
                    reply(&mut self.rig, link, &oldest);
                }
            }
            for (program, kind, tag) in self.rig.delivered() {
                let acked = self.waiting_since[program].take_if(|it| kind == Reply && tag >= *it);
                prompt += u64::from(acked.is_some_and(|it| (self.step - it) * STEP_MS < 1000));
            }
        }
        prompt
    }
}

#[test]
fn writes_are_acked_again_after_an_outage_or_a_stall_at_a_narrow_capacity() {
    for (role, links) in [(GATEWAY, 1), (GATEWAY, 2), (NODE, 1), (NODE, 2)] {
        for is_cut_off in [true, false] {
            let mut fleet =
                Fleet { rig: relay(role, links), step: 0, waiting_since: [None; PROGRAMS] };
            assert!(fleet.run(6, true) >= 119);
            fleet.rig.world.far.iter_mut().for_each(|far| far.dead = is_cut_off);
            fleet.run(20, false);
            fleet.rig.world.far.iter_mut().for_each(|far| far.dead = false);
            fleet.run(24, true);
            let prompt = fleet.run(6, true);
            assert!(prompt >= 119, "{prompt} with {links} of {role:?}, cut off: {is_cut_off}");
        }
    }
}

/// How many of half a minute's requests are answered, by a node that `takes` this long for each.
fn replies_of_a_slow_node(takes: Duration, requests: u64) -> usize {
    let (mut rig, mut under_way) = (relay(NODE, 1), VecDeque::<(Instant, Owned)>::new());
    for tag in 0..requests {
        rig.send(0, Request, NORTH, tag);
        rig.wait(30_000 / requests);
        let due = rig.now + takes;
        under_way.extend(rig.far(0).inbox.drain(..).map(|it| (due, it)));
        while let Some((_, request)) = under_way.pop_front_if(|it| it.0 <= rig.now) {
            reply(&mut rig, 0, &request);
        }
    }
    rig.delivered().iter().filter(|it| it.1 == Reply).count()
}

#[test]
fn replies_that_all_come_after_a_requests_lifetime_are_not_wasted() {
    let replies = replies_of_a_slow_node(LIFETIME + Duration::from_secs(1), 30);
    assert!(replies >= 15, "{replies}");
}

#[test]
fn a_slow_cell_that_is_not_overloaded_gets_a_wide_window() {
    let replies = replies_of_a_slow_node(Duration::from_millis(1200), 6000);
    assert!(replies >= 4000, "{replies}");
}

#[test]
fn an_agent_sends_a_stalled_or_busy_cell_too_little_to_be_muted() {
    for says_busy in [false, true] {
        let mut rig = Rig::new(&[(GATEWAY, &[(NORTH, leads(0)), (SOUTH, leads(0))])]);
        let mut in_vain = 0;
        for tag in 0..10_000 {
            (0..2).for_each(|n| rig.send((2 * tag as usize + n) % 1000, Request, NORTH, tag));
            in_vain += rig.held()[0] as u64;
            if says_busy {
                rig.respond(0, |_| Busy);
            }
            // Reads need no disk, so a cell may answer some of what it is sent.
            if let Some(last) = rig.far(0).inbox.pop().filter(|_| tag % 100 == 0) {
                reply(&mut rig, 0, &last);
            }
            rig.far(0).inbox.clear();
            assert!(in_vain < 1024 + tag / 2, "{in_vain} in {tag} ms");
            rig.wait(1);
        }
        rig.far(0).inbox.clear();
        rig.delivered();
        rig.send(0, Request, SOUTH, 1);
        rig.respond(0, |_| Reply);
        assert_eq!(rig.delivered(), [(0, Reply, 1)]);
    }
}

#[test]
fn an_agent_of_very_many_programs_sends_a_stalled_cell_too_little_to_be_muted() {
    for programs in [500, 2000] {
        let mut rig = relay(GATEWAY, 1);
        // Too few replies a second for the gateway to allow more than its 1,024 in vain.
        for program in 0..programs {
            rig.send(program, Request, NORTH, 0);
            rig.respond(0, |_| Reply);
            rig.wait(3);
        }
        assert_eq!(rig.delivered().len(), programs);
        (0..programs).for_each(|program| rig.send(program, Request, NORTH, 1));
        let in_vain = rig.held()[0];
        assert!(in_vain <= 1024, "the host of {programs} programs would be muted: {in_vain}");
        for tenths in 1..=30 {
            rig.wait(100);
            assert!(rig.held()[0] <= 1024 + 50 * tenths);
        }
        while rig.held()[0] > 0 {
            rig.respond(0, |_| Reply);
        }
        assert_eq!(rig.delivered().iter().filter(|it| it.1 == Reply).count(), programs);
    }
}

/// Programs 1 to 300 keep asking, and are ignored or told "busy". Program 0 writes ten times a second.
/// Returns how many of its last 50 writes were acked at once.
fn prompt_writes_beside_unanswered_programs(role: UpstreamRole, says_busy: bool) -> usize {
    // A relay that lists a gateway is an agent.
    let mut rig = Rig::new(&[(role, &[(NORTH, leads(0))]), (GATEWAY, &[(SOUTH, leads(0))])]);
    let mut prompt = 0;
    for step in 1..=1500 {
        (0..10).for_each(|n| rig.send(1 + (10 * step as usize + n) % 300, Request, NORTH, step));
        if step >= 600 && step % 10 == 0 {
            rig.send(0, Request, NORTH, 0);
        }
        for request in std::mem::take(&mut rig.far(0).inbox) {
            if request.body == [0; 8] {
                reply(&mut rig, 0, &request);
            } else if says_busy {
                rig.upstream_sends(0, Envelope { kind: Busy, body: &[], ..request.envelope() });
            }
        }
        let is_acked = rig.delivered().contains(&(0, Reply, 0));
        prompt += usize::from(is_acked && step > 1000 && step % 10 == 0);
        rig.wait(STEP_MS);
    }
    prompt
}

#[test]
fn programs_that_no_node_answers_hold_up_no_other_of_their_host() {
    for role in [GATEWAY, NODE] {
        assert_eq!(prompt_writes_beside_unanswered_programs(role, false), 50, "{role:?}");
    }
}

#[test]
fn programs_that_are_told_busy_hold_up_no_other_of_their_host() {
    for role in [GATEWAY, NODE] {
        assert_eq!(prompt_writes_beside_unanswered_programs(role, true), 50, "{role:?}");
    }
}

#[test]
fn a_program_writes_on_while_its_host_pays_for_what_others_sent_in_vain() {
    let mut rig = relay(GATEWAY, 1);
    // Replies raise what may be sent in vain, but only for two seconds.
    for tag in 0..3000 {
        rig.send(0, Request, NORTH, tag);
        (1..4).for_each(|program| rig.send(program, Request, NORTH, tag));
        let first = std::cell::Cell::new(true);
        rig.respond(0, |_| if first.take() { Reply } else { Busy });
        rig.wait(1);
    }
    (0..4).for_each(|program| rig.leave(program));
    rig.wait(2000);
    rig.delivered();
    for tag in 0..10 {
        rig.send(4, Request, NORTH, tag);
        rig.respond(0, |_| Reply);
        assert_eq!(rig.delivered(), [(4, Reply, tag)]);
    }
}

#[test]
fn a_program_whose_request_was_lost_beside_unanswered_ones_gets_another_through() {
    let mut rig = relay(GATEWAY, 1);
    let mut arrivals = 0;
    for step in 1..=1500 {
        (0..3).for_each(|n| rig.send(1 + (3 * step as usize + n) % 50, Request, NORTH, step));
        if step >= 1000 && step % 40 == 0 {
            rig.send(0, Request, NORTH, step << 32);
        }
        arrivals += rig.far(0).inbox.drain(..).filter(|it| it.body[..4] == [0; 4]).count();
        rig.wait(STEP_MS);
    }
    assert!(arrivals >= 3, "{arrivals}");
}

#[test]
fn junk_that_fills_a_gateways_window_holds_up_no_other_host() {
    let mut rig = relay(NODE, 1);
    for tag in 0..6000 {
        rig.send(1, Request, NORTH, tag);
        rig.wait(1);
    }
    rig.far(0).inbox.clear();
    rig.delivered();
    (0..10).for_each(|tag| rig.send(0, Request, NORTH, tag));
    for _ in 0..2 {
        let sent = std::mem::take(&mut rig.far(0).inbox);
        sent.iter().filter(|it| it.body[1] == 0).for_each(|it| reply(&mut rig, 0, it));
    }
    assert_eq!(rig.delivered().iter().filter(|it| (it.0, it.1) == (0, Reply)).count(), 10);
}

/// A node says "busy" to a frame that it cannot check. So no pass is needed: a gateway cannot tell
/// one host's programs apart, and an agent's may have been spent on a link that then closed.
#[test]
fn a_request_does_not_wait_behind_its_own_clients_refused_ones() {
    for role in [NODE, GATEWAY] {
        let (mut rig, mut has_arrived) = (relay(role, 1), false);
        for tag in 1..=400 {
            rig.send(0, Request, NORTH, if tag == 305 { 0 } else { tag });
            has_arrived |= tag == 305 && rig.far(0).inbox.iter().any(|it| it.body == [0; 8]);
            rig.respond(0, |_| Busy);
            rig.wait(STEP_MS);
        }
        assert!(has_arrived, "held before a {role:?}");
    }
}

/// How many of 100 new requests are sent to a link that has been given 8 and their resends, and
/// that has then refused those that `is_refused` picks.
fn room_after_refusals(is_refused: impl Fn(usize) -> bool) -> usize {
    let mut rig = relay(NODE, 1);
    (0..8).for_each(|tag| rig.send(0, Request, NORTH, tag));
    rig.wait(1400);
    let held = std::mem::take(&mut rig.far(0).inbox);
    assert_eq!(held.len(), 16, "each was resent");
    for (_, request) in held.iter().enumerate().filter(|it| is_refused(it.0)) {
        rig.upstream_sends(0, Envelope { kind: Busy, body: &[], ..request.envelope() });
    }
    (100..200).for_each(|tag| rig.send(0, Request, NORTH, tag));
    rig.held()[0]
}

#[test]
fn a_refusal_makes_room_for_its_own_copy_and_no_other() {
    assert_eq!(room_after_refusals(|_| true), 100);
    assert_eq!(room_after_refusals(|at| at >= 8), 8);
}

/// Both links fall behind. Then the first redirects all that it gets, though its hint stands.
#[test]
fn a_redirected_request_does_not_spin_while_the_other_link_is_full() {
    let mut rig = relay(NODE, 2);
    for step in 0..250 {
        (0..4).for_each(|program| rig.send(program, Request, NORTH, step));
        let redirects = step >= 110;
        for link in usize::from(redirects)..2 {
            if !rig.far(link).inbox.is_empty() {
                let oldest = rig.far(link).inbox.remove(0);
                reply(&mut rig, link, &oldest);
            }
        }
        let mut copies = BTreeMap::<u64, usize>::new();
        for _ in (0..50).filter(|_| redirects) {
            rig.far(0).inbox.iter().for_each(|it| *copies.entry(it.tag).or_default() += 1);
            rig.respond(0, |_| Redirect);
        }
        let most = copies.into_values().max().unwrap_or(0);
        assert!(most <= 5, "one was sent {most} times in an instant, at step {step}");
        rig.wait(STEP_MS);
    }
}

/// An agent that has sent 20,000 requests a second for a while, of which every `refused`th was told "busy".
fn busy_agent(refused: u64) -> Rig {
    let mut rig = relay(GATEWAY, 1);
    for tag in 1..=40_000 {
        rig.send(0, Request, NORTH, tag);
        rig.respond(0, |_| if tag % refused == 0 { Busy } else { Reply });
        rig.wait(u64::from(tag % 20 == 0));
    }
    rig.delivered();
    rig
}

#[test]
fn a_busy_agent_queues_no_more_at_a_gateway_than_that_has_room_for() {
    let mut rig = busy_agent(u64::MAX);
    (0..2 * CLIENT_ROOM).for_each(|tag| rig.send(tag % 4, Request, NORTH, tag as u64));
    assert!((CLIENT_ROOM / 2..CLIENT_ROOM).contains(&rig.held()[0]), "{:?}", rig.held());
    (0..3).for_each(|_| rig.respond(0, |_| Reply));
    assert_eq!(rig.delivered().iter().filter(|it| it.1 == Reply).count(), 2 * CLIENT_ROOM);
}

#[test]
fn refusals_that_replies_have_paid_for_do_not_hold_an_agent_back_later() {
    let mut rig = busy_agent(4);
    rig.wait(2000);
    (0..100).for_each(|tag| rig.send(0, Request, NORTH, tag));
    assert_eq!(rig.held(), [100]);
}
