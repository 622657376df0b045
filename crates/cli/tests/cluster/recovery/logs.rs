//! What hosts can do to the logs before they are read.

use super::{assert_kept, load, missing_seats};
use crate::support::{Local, Signal, clone_node_disk, copy_files, signal};
use std::fs::{self, File};
use std::path::Path;
use tallyguard_adversary::disk::Snapshot;

fn replace_files(from: &Path, to: &Path) {
    fs::remove_dir_all(to).unwrap();
    clone_node_disk(from, to);
}

/// A segment's last block is sealed before any frame is written.
const LAST_EDGE: usize = 4096;

/// Cuts each segment in the middle of what was written, which may be followed by zeros.
fn cut_in_half(dir: &Path) {
    for path in fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "log") {
            let bytes = fs::read(&path).unwrap();
            let frames = &bytes[..bytes.len().saturating_sub(LAST_EDGE)];
            let written = frames.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            File::options().write(true).open(path).unwrap().set_len(written as u64 / 2).unwrap();
        }
    }
}

#[test]
fn an_old_log_and_a_cut_one_are_outreached_by_the_honest() {
    let mesh = Local::start(|_| {});
    let (load, old) = (load(&mesh), mesh.scratch("old"));
    signal(mesh.node_pid(0), Signal::STOP);
    copy_files(&mesh.disk(0), &old);
    signal(mesh.node_pid(0), Signal::CONT);
    load.progress(200);
    // Writes add no entry to the Raft log, but a claim does.
    let _claimant = mesh.kv("late", &mesh.scratch("late")).booted();
    let written = mesh.cut_power_under(load);
    replace_files(&old, &mesh.disk(0));
    cut_in_half(&mesh.disk(1));

    let plan = mesh.plan().ok().json();
    let chosen = plan["plan"]["chosen"]["last_index"].as_u64().unwrap();
    for seat in [0, 1] {
        let log = plan["logs"].as_array().unwrap().iter().find(|log| log["on_seat"] == seat);
        assert!(log.unwrap()["last_index"].as_u64().unwrap() < chosen, "{plan:#}");
    }
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn missing_logs_are_listed_and_a_copy_is_not_a_second_vote() {
    let mesh = Local::start(|_| {});
    let written = mesh.cut_power_under(load(&mesh));
    copy_files(&mesh.disk(2), &mesh.scratch("rescued"));
    for seat in 0..3 {
        replace_files(&mesh.disk(4), &mesh.disk(seat));
    }
    mesh.plan().fails(1, "seats [0, 1, 2] are missing");
    assert!(!mesh.cell().proposal_path().exists());

    copy_files(&mesh.scratch("rescued"), &mesh.disk(0));
    assert_eq!(missing_seats(&mesh.plan().ok()), [0, 1]);
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("MISSING") && shown.contains("can lose acked writes"), "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_copy_that_stands_in_for_a_silenced_machine_is_shown_to_the_signers() {
    let mesh = Local::start(|_| {});
    mesh.cut_power();
    copy_files(&mesh.disk(4), &mesh.disk(0));
    mesh.read_logs_on(0..4);
    let planned = mesh.plan_without(&[4]).ok();
    assert!(missing_seats(&planned).is_empty());
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("a COPY") && shown.contains("can lose acked writes"), "{shown}");
}

#[test]
fn the_logs_of_a_second_founding_count_for_nothing() {
    let mesh = Local::start(|_| {});
    let twin = mesh.local.found_twin(&mesh.scratch("twin")).unwrap();
    let foreign: Vec<_> = twin.nodes().iter().map(|node| node.data_dir.clone()).collect();
    drop(twin);
    let written = mesh.cut_power_under(load(&mesh));

    copy_files(&mesh.disk(2), &mesh.scratch("true"));
    let label = |dir: &Path| {
        let name = fs::read_dir(dir).unwrap().next().unwrap().unwrap().file_name();
        name.to_str().unwrap().rsplit_once('-').unwrap().0.to_owned()
    };
    for (seat, foreign) in foreign.iter().enumerate().take(3) {
        // They take the true files' names, so that only their seals can give them away.
        let (disk, theirs, ours) = (mesh.disk(seat), label(foreign), label(&mesh.disk(seat)));
        replace_files(foreign, &disk);
        for name in fs::read_dir(foreign).unwrap().map(|file| file.unwrap().file_name()) {
            let disguised = name.to_str().unwrap().replace(&theirs, &ours);
            fs::rename(disk.join(name), disk.join(disguised)).unwrap();
        }
    }
    mesh.plan().fails(1, "too few logs");

    replace_files(&mesh.scratch("true"), &mesh.disk(2));
    assert_eq!(missing_seats(&mesh.plan().ok()), [0, 1]);
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_cell_is_recovered_without_a_zone_whose_machines_then_rejoin() {
    let mesh = Local::start(|_| {});
    let written = mesh.cut_power_under(load(&mesh));
    mesh.read_logs_on(0..3);
    let planned = mesh.plan_without(&[3, 4]).ok();
    assert_eq!(missing_seats(&planned), [3, 4]);
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);

    mesh.local.nodes()[3..].iter().for_each(|node| node.start().unwrap());
    assert_eq!(mesh.healthy()["failures_tolerated"], 2);
}

/// Writes add no entry, so an old log can reach as far as the honest ones, and be chosen.
#[test]
fn an_old_log_on_any_seat_loses_no_write_that_the_others_hold() {
    for old in 0..3 {
        let mesh = super::three_nodes();
        let load = load(&mesh);
        signal(mesh.node_pid(old), Signal::STOP);
        let copy = Snapshot::of_dir(&mesh.disk(old)).unwrap();
        signal(mesh.node_pid(old), Signal::CONT);
        load.progress(200);
        let written = mesh.cut_power_under(load);
        copy.restore(&mesh.disk(old)).unwrap();
        mesh.plan().ok();
        mesh.sign_and_apply();
        assert_kept(&mesh, &written);
    }
}

#[test]
fn a_disk_can_be_lost_while_an_earlier_recovery_has_left_seats_vacant() {
    let mesh = Local::start(|_| {});
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.plan_without(&[3, 4]).ok();
    mesh.sign_and_apply();
    let written = mesh.cut_power_under(load(&mesh));
    fs::remove_dir_all(mesh.disk(2)).unwrap();

    assert_eq!(missing_seats(&mesh.plan().ok()), [2, 3, 4]);
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("vacant") && shown.contains("can lose acked writes"), "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
