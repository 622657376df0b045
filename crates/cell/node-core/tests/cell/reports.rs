//! What nodes tell an operator must be safe to act on at once.

use crate::growth::large_cell;
use crate::harness::Cell;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::record::Command;
use tallyguard_protocol::status::{Condition, NodeStatus, SeatState};

fn confirmed(cell: &mut Cell, member: MemberId) -> NodeStatus {
    let roll_call = cell.node(member).node.call_roll();
    loop {
        match cell.node(member).node.confirmed_status(roll_call) {
            Some(status) => return status,
            None => cell.run(1),
        }
    }
}

fn statuses(cell: &Cell) -> Vec<NodeStatus> {
    cell.nodes.values().map(|running| running.node.status()).collect()
}

fn tolerated(status: &NodeStatus) -> u8 {
    status.view.as_ref().map_or(0, |view| view.failures_tolerated)
}

/// Restarts `step` seats, and the next ones in the first millisecond in which `gate` passes.
fn roll_out(voters: u8, step: u8, gate: impl Fn(&[NodeStatus], &[MemberId]) -> bool) {
    let mut cell = Cell::found(voters, 0);
    let (caller, record) = cell.written_volume("a");
    let mut seats = (0..u16::from(voters)).cycle();
    for round in 0..20 {
        let batch: Vec<u16> = seats.by_ref().take(step.into()).collect();
        batch.iter().for_each(|&seat| _ = cell.kill(cell.on_seat(seat)));
        let joiners: Vec<MemberId> = batch.iter().map(|&seat| cell.join(seat, 1)).collect();
        let passed = (0..3000).any(|_| {
            cell.run(1);
            gate(&statuses(&cell), &joiners)
        });
        assert!(passed, "round {round} of {voters} voters: {:#?}", statuses(&cell));
    }
    assert_eq!(cell.record(caller, Command::Head), record);
}

#[test]
fn a_rollout_may_go_on_as_soon_as_the_restarted_nodes_are_ready_or_say_that_they_vote() {
    let signs: [fn(&NodeStatus) -> bool; 2] =
        [|status| status.readiness().is_ok(), |status| status.state == SeatState::Voter];
    for (voters, step) in [(3, 1), (5, 2), (7, 3)] {
        for sign in signs {
            roll_out(voters, step, |nodes, joiners| {
                nodes.iter().filter(|node| joiners.contains(&node.member)).all(sign)
            });
        }
    }
}

#[test]
fn a_rollout_may_trust_the_most_hopeful_node() {
    for (voters, step) in [(3, 1), (5, 1), (5, 2), (7, 2)] {
        roll_out(voters, step, |nodes, _| nodes.iter().any(|node| tolerated(node) >= step));
    }
    roll_out(5, 2, |nodes, _| nodes.iter().flat_map(|node| &node.view).any(|view| view.healthy));
}

#[test]
fn a_voter_that_fell_silent_before_the_question_is_not_counted() {
    for is_deaf in [false, true] {
        let mut cell = Cell::found(3, 0);
        let (asked, lost) = (cell.leader().unwrap(), cell.followers()[0]);
        assert_eq!(confirmed(&mut cell, asked).readiness(), Ok(()));
        cell.node(lost).deaf = is_deaf;
        cell.node(lost).paused = !is_deaf;
        assert_eq!(tolerated(&cell.node(asked).node.status()), 1, "what it last heard is stale");
        let status = confirmed(&mut cell, asked);
        assert!(status.readiness().unwrap_err().contains("cannot lose another voter"));
        assert!(!status.view.unwrap().healthy);
    }
}

/// Kills a second voter at each moment of the first one's swap. Either the cell lives or it says
/// that it never will.
#[test]
fn a_cell_that_closes_in_the_middle_of_a_swap_says_so() {
    let mut closed = 0;
    for moment in 0..200 {
        let mut cell = Cell::found(3, 0);
        let (leader, first) = (cell.leader().unwrap(), cell.followers()[0]);
        let seat = cell.kill(first);
        cell.join(seat, 1);
        cell.run(moment);
        let seat = cell.kill(leader);
        cell.join(seat, 1);
        cell.run(3000);
        if cell.leader().is_none() {
            closed += 1;
            let says_so = |node: &NodeStatus| node.condition == Condition::MajorityRestarted;
            assert!(statuses(&cell).iter().any(says_so), "{moment} ms: {:#?}", statuses(&cell));
        }
    }
    assert!((1..200).contains(&closed), "the moments span the swap: {closed} closed the cell");
}

#[test]
fn restarted_nodes_know_that_the_cell_is_closed_though_the_charter_names_other_machines() {
    let mut cell = Cell::found(3, 0);
    cell.members().into_iter().for_each(|member| _ = cell.kill(member));
    let first = cell.join(7, 1);
    cell.run(100);
    assert_eq!(confirmed(&mut cell, first).condition, Condition::NoMajority);
    cell.join(8, 1);
    cell.run(100);
    assert_eq!(confirmed(&mut cell, first).condition, Condition::MajorityRestarted);
}

/// The logs are slow to arrive, then the snapshots, and then every disk is slow to sync them.
#[test]
fn no_node_of_a_large_cell_that_is_being_recovered_calls_it_closed() {
    let mut cell = large_cell(5);
    cell.written_volume("a");
    let ways = (0..5).flat_map(|from| (0..5).map(move |to| (from, to)));
    cell.held.extend(ways.map(|way| (way, Default::default())));
    cell.time_to_open = 0;
    cell.recover_inactive(&[0, 1, 2, 3, 4]).unwrap();
    let stays_opening = |cell: &mut Cell, millis: u64| {
        for _ in 0..millis / 10 {
            cell.run(10);
            assert!(cell.nodes.values().all(|it| it.node.has_a_vote()), "no probe may fail");
            for status in statuses(cell) {
                let is_opening = status.condition == Condition::AwaitingActivation;
                let has_no_say = status.view.is_none() && status.condition == Condition::Open;
                assert!(is_opening || has_no_say, "at {:?}: {status:?}", cell.now);
                assert!(status.readiness().is_err());
            }
        }
    };
    stays_opening(&mut cell, 1000);
    assert!(statuses(&cell).iter().all(|status| status.view.is_none()));

    cell.held.clear();
    for running in cell.nodes.values_mut() {
        running.time_per_part = Duration::from_millis(100);
        running.disk_stalled = true;
    }
    stays_opening(&mut cell, 8000);
    cell.nodes.values_mut().for_each(|running| running.disk_stalled = false);
    stays_opening(&mut cell, 4000);
    cell.activate().unwrap();
    assert!(statuses(&cell).iter().all(|status| status.condition == Condition::Open));
}

#[test]
fn a_new_voter_counts_as_needed_before_its_change_of_voters_is_complete() {
    let mut cell = Cell::found(3, 0);
    let seat = cell.kill(cell.followers()[0]);
    let joiner = cell.join(seat, 1);
    let mut stages = Vec::new();
    for _ in 0..500 {
        let node = &cell.node(joiner).node;
        stages.push((node.status().state, node.has_a_vote()));
        cell.run(1);
    }
    stages.dedup();
    use SeatState::{Joining, Voter};
    assert_eq!(stages, [(Joining, false), (Joining, true), (Voter, true)]);
}
