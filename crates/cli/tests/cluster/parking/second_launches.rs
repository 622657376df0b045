//! Cells that need both voters of a seat whose vote is passing on.

use super::copies::adopt_copy;
use super::{all_can_park, assert_kept, await_logged, load, pids, three_that_stay_down};
use crate::support::{Local, Signal, TIMEOUT, eventually, freeze, run, signal};
use std::fs;
use std::time::Duration;
use tallyguard_adversary::test_node;
use tallyguard_control::settings::StartMode;
use tallyguard_dev::LocalNode;
use tallyguard_supervisor::node::{NodeJob, Ports};
use tallyguard_supervisor::supervisor::FirstLaunch;

/// Long enough for a change of voters to be seen while it is open.
const SLOW_SYNC: Duration = Duration::from_millis(100);

fn has_a_swap_open(node: &LocalNode) -> bool {
    node.status(TIMEOUT).is_ok_and(|it| it.view.is_some_and(|view| view.swap_is_open))
}

fn has_logged(node: &LocalNode, words: &str) -> bool {
    fs::read_to_string(&node.log).unwrap().contains(words)
}

/// Restarts seat 0, and pauses seat 2 in the change of voters. Says whether seat 0 then needed a
/// second launch, which it does not if the pause came late.
fn pause_a_voter_in_a_swap(mesh: &Local, while_stopped: impl Fn(&LocalNode)) -> bool {
    let nodes = mesh.local.nodes();
    let old = all_can_park(mesh)["nodes"][0]["member"].clone();
    for node in &nodes[1..] {
        test_node::delay_syncs(&node.process().unwrap(), SLOW_SYNC).unwrap();
    }
    nodes[0].stop().unwrap();
    while_stopped(&nodes[0]);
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

/// `then` says whether it found the state that it is for. On a crowded machine it may take another cell.
fn lose_a_voter_in_a_swap(
    while_stopped: impl Fn(&LocalNode),
    then: impl Fn(&Local, &[LocalNode]) -> bool,
) {
    let play = |_| {
        let mesh = Local::with_slowable_disks(3);
        let (load, nodes) = (load(&mesh), mesh.local.nodes());
        while !pause_a_voter_in_a_swap(&mesh, &while_stopped) {
            signal(nodes[2].pid().unwrap(), Signal::CONT);
        }
        nodes[2].kill();
        let was_reached = then(&mesh, nodes);
        load.progress(20);
        // The other seats have restarted with quick disks, so this one would count as unhealthy.
        test_node::delay_syncs(&nodes[1].process().unwrap(), Duration::ZERO).unwrap();
        nodes[2].start().unwrap();
        all_can_park(&mesh);
        assert_kept(&mesh, &load.stop_unharmed());
        was_reached
    };
    assert!((0..5).any(play), "no change of voters needed a second launch");
}

/// False if the change of voters ends first.
fn in_the_swap(node: &LocalNode, happens: impl Fn() -> bool) -> bool {
    eventually("it happens, or the change ends", || {
        let (is_over, has_happened) = (!has_a_swap_open(node), happens());
        (is_over || has_happened).then_some(has_happened)
    })
}

fn runs_both(node: &LocalNode) -> bool {
    in_the_swap(node, || has_logged(node, "resuming the parked member"))
}

#[test]
fn a_cell_of_three_outlives_a_killed_voter_while_another_seats_vote_passes_on() {
    lose_a_voter_in_a_swap(|_| {}, |_, nodes| runs_both(&nodes[0]));
}

#[test]
fn both_voters_of_a_seat_park_when_its_node_is_stopped() {
    let restart_the_rest = |_: &Local, nodes: &[LocalNode]| {
        let both_ran = runs_both(&nodes[0]);
        let parkings = || fs::read_to_string(&nodes[0].log).unwrap().matches("has parked").count();
        let before = parkings();
        nodes[..2].iter().for_each(|node| node.stop().unwrap());
        let both_parked = parkings() == before + 2;
        nodes[..2].iter().for_each(|node| node.start().unwrap());
        both_ran && both_parked
    };
    lose_a_voter_in_a_swap(|_| {}, restart_the_rest);
}

#[test]
fn status_says_what_a_seat_lacks_that_was_restarted_on_an_empty_disk() {
    let old = |node: &LocalNode| node.data_dir.with_extension("old");
    let take_the_disk = |node: &LocalNode| {
        fs::remove_dir_all(old(node)).ok();
        fs::rename(&node.data_dir, old(node)).unwrap();
    };
    lose_a_voter_in_a_swap(take_the_disk, |mesh, nodes| {
        let status = || run(&mut mesh.command(&["status", "--timeout=2"])).stdout;
        let has_said = in_the_swap(&nodes[0], || status().contains("copy the old files in"));
        for file in fs::read_dir(old(&nodes[0])).unwrap().map(Result::unwrap) {
            fs::rename(file.path(), nodes[0].data_dir.join(file.file_name())).unwrap();
        }
        run(adopt_copy(mesh, 0).arg("--yes")).ok();
        has_said
    });
}

/// It could park after the keeper has given up its members.
#[test]
fn no_recovery_node_starts_beside_a_second_launch_that_has_outlived_the_first() {
    let mesh = three_that_stay_down();
    let (node, keeper) = (&mesh.local.nodes()[0], pids(&mesh.status(), "keeper_pid")[0]);
    let charter = Box::new(mesh.local.charters()[0].clone());
    // Or it would learn that it is not needed.
    freeze(keeper);
    let job = NodeJob { ports: Ports::Free, ..node.job() };
    let second = job.launch(|_| Ok(StartMode::Second(charter.clone()))).unwrap();
    freeze(second.enclave.pid());
    signal(keeper, Signal::CONT);
    node.start_to(FirstLaunch::Recover(charter.clone())).unwrap_err();
    await_logged(node, "another process is using the directory");
    drop(second);
    eventually("it starts", || node.start_to(FirstLaunch::Recover(charter.clone())).ok());
}
