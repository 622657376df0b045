//! Logs whose members sealed their ends as they stopped.

use super::{assert_kept, load};
use crate::support::{BINARY, Load, Local, Signal, Written, eventually, freeze, signal};
use tallyguard_adversary::test_node::{self, Crash};
use tallyguard_dev::CellPlan;

const PROVEN: &str = "prove that no acked write is missing";

fn three_that_stay_down() -> Local {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0)];
        options.node = test_node::image(BINARY);
        options.restart = false;
    });
    for node in mesh.nodes() {
        eventually("it can vouch for its log", || {
            std::fs::read_to_string(&node.log).unwrap().contains("can seal its log").then_some(())
        });
    }
    mesh
}

fn await_exits(mesh: &Local, load: Load) -> Vec<Written> {
    eventually("all have exited", || {
        mesh.nodes().iter().all(|it| it.pid().is_none()).then_some(())
    });
    load.kill()
}

#[test]
fn after_a_signal_a_panic_or_a_failed_allocation_signers_vouch_for_no_disk() {
    let mesh = three_that_stay_down();
    let load = load(&mesh);
    let [first, second, third] = [0, 1, 2].map(|seat| mesh.nodes()[seat].process().unwrap());
    test_node::crash(&first, Crash::Panic).unwrap();
    test_node::crash(&second, Crash::FailedAllocation).unwrap();
    third.enclave.terminate().unwrap();
    let written = await_exits(&mesh, load);

    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert_eq!(shown.matches(", ended").count(), 3, "{shown}");
    mesh.sign_plan(3).ok();
    assert_eq!(mesh.apply().code, Some(6));
    for shown in [shown, mesh.confirm(1).ok().stderr, mesh.confirm(3).ok().stderr] {
        assert!(shown.contains(PROVEN) && !shown.contains("intact"), "{shown}");
    }
    mesh.apply().ok();
    assert_kept(&mesh, &written);
}

/// No other log can show these up, since all are from one moment.
#[test]
fn old_copies_are_damaged_beside_their_end_files_and_prove_nothing_without_them() {
    let mesh = three_that_stay_down();
    let load = load(&mesh);
    let pids = [0, 1, 2].map(|seat| mesh.nodes()[seat].pid().unwrap());
    pids.into_iter().for_each(freeze);
    let old = mesh.copy_disks();
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    for lagging in pids {
        freeze(lagging);
        load.progress(20);
        signal(lagging, Signal::CONT);
    }
    pids.into_iter().for_each(|pid| signal(pid, Signal::INT));
    let written = await_exits(&mesh, load);
    let latest = mesh.copy_disks();
    let ends = [0, 1, 2].map(|seat| {
        let mut files = std::fs::read_dir(mesh.disk(seat)).unwrap().map(|it| it.unwrap().path());
        let path = files.find(|it| it.extension().unwrap() == "end").unwrap();
        (std::fs::read(&path).unwrap(), path)
    });

    mesh.restore_disks(&old, 0..3);
    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(!shown.contains(PROVEN) && !shown.contains(", ended"), "{shown}");
    mesh.cut_power();
    ends.iter().for_each(|(sealed, path)| std::fs::write(path, sealed).unwrap());
    mesh.plan().fails(1, "the logs on seats [0, 1, 2] are damaged or old copies");

    mesh.cut_power();
    mesh.restore_disks(&latest, 0..2);
    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains(PROVEN) && shown.matches("is DAMAGED").count() == 1, "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
