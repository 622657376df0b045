//! Cells that need both voters of a seat whose vote is passing on.

use super::{all_can_park, assert_kept, await_logged, load};
use crate::support::{Local, Signal, TIMEOUT, eventually, freeze, signal};
use std::time::Duration;
use tallyguard_adversary::test_node;
use tallyguard_dev::LocalNode;

/// Long enough for a change of voters to be seen while it is open.
const SLOW_SYNC: Duration = Duration::from_millis(100);

fn has_a_swap_open(node: &LocalNode) -> bool {
    node.status(TIMEOUT).is_ok_and(|it| it.view.is_some_and(|view| view.swap_is_open))
}

fn has_logged(node: &LocalNode, words: &str) -> bool {
    std::fs::read_to_string(&node.log).unwrap().contains(words)
}

/// Restarts seat 0, and pauses seat 2 in the change of voters. Says whether seat 0 then needed a
/// second launch, which it does not if the pause came late.
fn pause_a_voter_in_a_swap(mesh: &Local) -> bool {
    let nodes = mesh.local.nodes();
    let old = all_can_park(mesh)["nodes"][0]["member"].clone();
    for node in &nodes[1..] {
        test_node::delay_syncs(&node.process().unwrap(), SLOW_SYNC).unwrap();
    }
    nodes[0].stop().unwrap();
    nodes[0].start().unwrap();
    let is_over = || {
        let view = nodes[1].status(TIMEOUT).ok().and_then(|it| it.view);
        let has_resumed = nodes[0].status(TIMEOUT).is_ok_and(|it| old == it.member.to_string());
        has_resumed || view.is_some_and(|it| it.healthy)
    };
    eventually("the vote passes on", || (has_a_swap_open(&nodes[0]) || is_over()).then_some(()));
    freeze(nodes[2].pid().unwrap());
    eventually("the change ends, or needs the old voter", || {
        let is_needed = has_logged(&nodes[0], "a second launch starts");
        (is_needed || !has_a_swap_open(&nodes[0])).then_some(is_needed)
    })
}

fn lose_a_voter_in_a_swap(then: impl Fn(&[LocalNode])) {
    let mesh = Local::with_slowable_disks(3);
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    while !pause_a_voter_in_a_swap(&mesh) {
        signal(nodes[2].pid().unwrap(), Signal::CONT);
    }
    nodes[2].kill();
    then(nodes);
    load.progress(20);
    nodes[2].start().unwrap();
    all_can_park(&mesh);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_cell_of_three_outlives_a_killed_voter_while_another_seats_vote_passes_on() {
    lose_a_voter_in_a_swap(|_| {});
}

#[test]
fn both_voters_of_a_seat_park_when_its_node_is_stopped() {
    lose_a_voter_in_a_swap(|nodes| {
        await_logged(&nodes[0], "resuming the parked member");
        nodes[..2].iter().for_each(|node| node.stop().unwrap());
        nodes[..2].iter().for_each(|node| node.start().unwrap());
    });
}
