//! Keepers that stall while batons are handed over.

use super::{
    all_can_park, assert_kept, await_logged, load, pids, three_that_stay_down, wait_for_a_disk,
};
use crate::support::{Local, Signal, eventually, freeze, signal};
use std::thread;
use std::time::Duration;
use tallyguard_dev::LocalNode;
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

/// Longer than it takes to fill a socket with a question every 50 ms.
const LONG_STALL: Duration = Duration::from_secs(6);

/// Both voters' keepers are paused from before the first node has its log until `meanwhile` is over.
fn resumes_after_a_stall(meanwhile: impl Fn(&Local)) {
    let mesh = three_that_stay_down();
    let (load, keepers) = (load(&mesh), pids(&mesh.status(), "keeper_pid"));
    let (node, disk) = (&mesh.local.nodes()[0], wait_for_a_disk(&mesh));
    keepers.iter().copied().for_each(freeze);
    std::fs::rename(disk, &node.data_dir).unwrap();
    await_logged(node, "holds just what the parked member left");
    meanwhile(&mesh);
    keepers.iter().for_each(|&keeper| signal(keeper, Signal::CONT));
    all_can_park(&mesh);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_keeper_that_stalls_as_its_node_wants_the_baton_loses_nothing() {
    resumes_after_a_stall(|_| thread::sleep(LONG_STALL));
}

#[test]
fn nor_does_it_if_the_nodes_are_restarted_meanwhile() {
    resumes_after_a_stall(|mesh| {
        for node in mesh.local.nodes().iter().cycle().take(9) {
            node.stop().unwrap();
            node.start().unwrap();
        }
    });
}

/// The node stops at the latest in `meanwhile`, while a recovery node is starting on its seat.
fn assert_ends_for_a_recovery(mesh: &Local, node: &LocalNode, meanwhile: impl FnOnce()) {
    let old = FirstLaunch::Recover(Box::new(mesh.local.charters()[0].clone()));
    let start = || Supervisor::start(node.job(), old.clone(), Policy::default()).ok();
    thread::scope(|scope| {
        scope.spawn(|| drop(eventually("a recovery node starts", start)));
        thread::sleep(Duration::from_millis(700));
        meanwhile();
    });
    let mut files = std::fs::read_dir(&node.data_dir).unwrap().map(|file| file.unwrap().path());
    let has_parked = std::fs::read_to_string(&node.log).unwrap().contains("has parked");
    assert!(!has_parked || files.any(|path| path.extension().unwrap() == "end"), "its baton stays");
}

#[test]
fn a_recovery_node_ends_a_member_whose_baton_a_stalled_keeper_has_yet_to_read() {
    let mesh = three_that_stay_down();
    for (node, keeper) in mesh.local.nodes().iter().zip(pids(&mesh.status(), "keeper_pid")) {
        freeze(keeper);
        node.stop().unwrap();
        assert_ends_for_a_recovery(&mesh, node, || signal(keeper, Signal::CONT));
    }
}

#[test]
fn a_recovery_node_ends_a_member_that_parks_while_it_starts() {
    let mesh = three_that_stay_down();
    let node = &mesh.local.nodes()[0];
    assert_ends_for_a_recovery(&mesh, node, || node.stop().unwrap());
}
