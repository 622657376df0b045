//! Keepers that stall while batons are handed over.

use super::{
    all_can_park, assert_kept, await_logged, load, pids, three_that_stay_down, wait_for_a_disk,
};
use crate::support::{Local, Signal, freeze, signal};
use std::time::Duration;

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
    resumes_after_a_stall(|_| std::thread::sleep(LONG_STALL));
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
