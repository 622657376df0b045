//! Recoveries after the nodes' disks have failed them, or have filled with old logs.

use super::cut_off::Step;
use super::{assert_kept, load};
use crate::support::{Local, copy_files, eventually, freeze, run, tallyguard};
use serde_json::Value;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_enclave::Dir;
use tallyguard_node::log::LogFileKind::{self, Checkpoint, Segment};
use tallyguard_node::log::LogFileName;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_supervisor::supervisor::FirstLaunch;

fn three_nodes() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

fn set_mode(dir: &Path, mode: u32) {
    fs::set_permissions(dir, Permissions::from_mode(mode)).unwrap();
}

fn logs_on(seat: usize, plan: &Value) -> Vec<&Value> {
    plan["logs"].as_array().unwrap().iter().filter(|log| log["on_seat"] == seat).collect()
}

#[test]
fn writes_acked_after_every_log_was_deleted_survive_a_power_cut() {
    let mesh = three_nodes();
    let load = load(&mesh);
    for seat in 0..3 {
        let files: Vec<_> = fs::read_dir(mesh.disk(seat)).unwrap().flatten().collect();
        files.iter().for_each(|file| drop(fs::remove_file(file.path())));
    }
    load.progress(50);
    let written = mesh.cut_power_under(load);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_halt_says_whose_memory_is_not_on_a_disk_and_finishes_once_there_is_one() {
    let mesh = three_nodes();
    let (nodes, written) = (mesh.local.nodes(), load(&mesh).stop_unharmed());
    for (seat, node) in nodes.iter().enumerate() {
        let unwritable = mesh.scratch(&format!("unwritable-{seat}"));
        fs::create_dir(&unwritable).unwrap();
        set_mode(&unwritable, 0o555);
        fs::rename(mesh.disk(seat), mesh.scratch(&format!("lost-{seat}"))).unwrap();
        std::os::unix::fs::symlink(unwritable, mesh.disk(seat)).unwrap();
        let fault = || node.status(Duration::from_secs(1)).ok()?.disk;
        eventually("its disk fails", || fault().filter(|&it| it == DiskFault::Failing));
    }

    run(&mut mesh.command(&["recover", "draft-halt", "halt.json"])).ok();
    for root in [1, 2] {
        let key = mesh.local.keys().dir.join(format!("root-{root}.key"));
        let mut sign = tallyguard();
        run(sign.args(["root", "sign", "--yes", "--key"]).arg(key).arg(mesh.scratch("halt.json")))
            .ok();
    }
    let halt = run(&mut mesh.command(&["recover", "halt", "halt.json"]));
    let said = halt.fails(3, "seats [0, 1, 2]").stdout;
    assert_eq!(said.matches("its disk refuses writes").count(), 3, "{said}");
    assert!(said.contains("Leave it running") && !said.contains("make sure it is off"), "{said}");

    for (seat, node) in nodes.iter().enumerate() {
        assert!(node.pid().is_some());
        set_mode(&mesh.disk(seat), 0o755);
        eventually("it exits", || node.pid().is_none().then_some(()));
        assert_eq!(node.crashes(), 0);
    }
    let plan = mesh.plan().ok().json();
    assert!((0..3).all(|seat| logs_on(seat, &plan)[0]["halted"] == true), "{plan:#}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn the_voters_log_is_found_in_a_pile_on_a_disk_that_is_read_only() {
    const LAUNCHES: usize = 70;
    let mesh = three_nodes();
    let (node, load, pile) = (&mesh.local.nodes()[0], load(&mesh), mesh.scratch("pile"));
    for _ in 0..LAUNCHES {
        // Its checkpoint is enough to make a log.
        freeze(node.pid().unwrap());
        copy_files(&mesh.disk(0), &pile);
        let paths = fs::read_dir(&pile).unwrap().map(|file| file.unwrap().path());
        paths
            .filter(|it| it.extension().unwrap() == "log")
            .for_each(|it| fs::remove_file(it).unwrap());
        node.start().unwrap();
        let member = node.status(Duration::from_secs(60)).unwrap().member.to_string();
        mesh.status_when("the new member votes", |status| {
            status["healthy"] == true && status["nodes"][0]["member"] == member
        });
    }
    let voter = mesh.status()["nodes"][0]["member"].clone();
    load.progress(20);
    let written = mesh.cut_power_under(load);
    copy_files(&mesh.disk(0), &pile);
    copy_files(&pile, &mesh.disk(0));

    set_mode(&mesh.disk(0), 0o555);
    let plan = mesh.plan().ok().json();
    set_mode(&mesh.disk(0), 0o755);
    let offered = logs_on(0, &plan);
    assert!(offered.len() == 16 && offered.iter().any(|log| log["member"] == voter), "{plan:#}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
    eventually("the pile is gone", || (fs::read_dir(mesh.disk(0)).ok()?.count() < 7).then_some(()));
}

#[test]
fn a_log_that_a_node_has_moved_from_is_void_when_its_directory_comes_back() {
    let mesh = three_nodes();
    let (load, scratch) = (load(&mesh), |name: &str, seat| mesh.scratch(&format!("{name}-{seat}")));
    for seat in 0..3 {
        let old = scratch("old", seat);
        fs::rename(mesh.disk(seat), &old).unwrap();
        fs::create_dir(mesh.disk(seat)).unwrap();
        let is_checkpoint = |file: fs::DirEntry| file.path().extension().unwrap() == "checkpoint";
        eventually("the old log is void", || {
            (!fs::read_dir(&old).unwrap().flatten().any(is_checkpoint)).then_some(())
        });
    }
    load.progress(20);
    let written = mesh.cut_power_under(load);

    for seat in 0..3 {
        fs::rename(mesh.disk(seat), scratch("new", seat)).unwrap();
        copy_files(&scratch("old", seat), &mesh.disk(seat));
    }
    mesh.plan().fails(1, "no machine holds a readable log");
    mesh.cut_power();
    for seat in 0..3 {
        fs::remove_dir_all(mesh.disk(seat)).unwrap();
        fs::rename(scratch("new", seat), mesh.disk(seat)).unwrap();
    }
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// Whether `dir` has such a file of the node's present launch.
fn has_file(node: &LocalNode, dir: &Path, kind: LogFileKind) -> bool {
    let member = eventually("it answers", || node.status(Duration::from_secs(1)).ok()).member;
    let files = LogFileName::list(&Dir::at(dir).unwrap()).unwrap();
    files.iter().any(|file| (file.member, file.kind) == (member, kind))
}

fn fault_of(node: &LocalNode) -> Option<Option<DiskFault>> {
    Some(node.status(Duration::from_secs(1)).ok()?.disk)
}

/// Moves the node away from a log that cannot be deleted, and returns both places.
fn leave_a_lasting_log(mesh: &Local, seat: usize) -> [PathBuf; 2] {
    let node = &mesh.nodes()[seat];
    let [old, new] = ["old", "new"].map(|name| mesh.scratch(&format!("{name}-{seat}")));
    eventually("it has a log", || has_file(node, &node.data_dir, Segment).then_some(()));
    fs::rename(&node.data_dir, &old).unwrap();
    set_mode(&old, 0o555);
    eventually("it misses its directory", || fault_of(node)?.filter(|&it| it != DiskFault::Hung));
    fs::create_dir(&new).unwrap();
    std::os::unix::fs::symlink(&new, &node.data_dir).unwrap();
    eventually("it has written its state there", || has_file(node, &new, Checkpoint).then_some(()));
    [old, new]
}

/// Returns the old log's place, once the node waits for that log to go.
fn move_from_a_lasting_log(mesh: &Local, seat: usize) -> PathBuf {
    let (node, [old, new]) = (&mesh.nodes()[seat], leave_a_lasting_log(mesh, seat));
    eventually("it takes no write", || {
        assert!(!has_file(node, &new, Segment), "it goes on, and the old log can pass for its own");
        fault_of(node)?.filter(|&it| it == DiskFault::OldLog)
    });
    old
}

fn assert_waits_for_its_old_log_to_go(mesh: &Local) {
    let (node, old) = (&mesh.nodes()[0], move_from_a_lasting_log(mesh, 0));
    set_mode(&old, 0o755);
    eventually("it takes writes again", || fault_of(node)?.is_none().then_some(()));
    assert!(!has_file(node, &old, Checkpoint));
}

#[test]
fn a_node_that_cannot_delete_its_old_log_takes_no_write_behind_a_link() {
    assert_waits_for_its_old_log_to_go(&three_nodes());
}

#[test]
fn a_successor_that_moves_before_its_activation_takes_no_write_beside_its_old_log() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.open_inactive();
    assert_waits_for_its_old_log_to_go(&mesh);
    mesh.finish([1, 2]);
    assert_kept(&mesh, &written);
}

fn proposed_cell() -> Local {
    let mesh = three_nodes();
    mesh.healthy();
    mesh.define_anew();
    mesh
}

#[test]
fn a_founder_that_moves_before_its_activation_takes_no_write_beside_its_old_log() {
    let mesh = proposed_cell();
    mesh.open_inactive();
    assert_waits_for_its_old_log_to_go(&mesh);
    mesh.finish([1, 2]);
    mesh.healthy();
}

/// No member holds its seat before the activation, so the joiner cannot get there first.
#[test]
fn a_node_that_moves_while_it_joins_takes_no_write_beside_its_old_log() {
    let mesh = proposed_cell();
    let (charter, node) = (mesh.install_until(Step::MadeCurrent), &mesh.nodes()[0]);
    for founder in mesh.nodes() {
        eventually("it has a log", || has_file(founder, &founder.data_dir, Segment).then_some(()));
    }
    node.start().unwrap();
    let member = eventually("it answers", || node.status(Duration::from_secs(1)).ok()).member;
    assert!(charter.body.founders.iter().all(|founder| founder.member != member));
    assert_waits_for_its_old_log_to_go(&mesh);
    mesh.finish([1, 2]);
    mesh.healthy();
}

#[test]
fn the_advice_on_an_old_log_needs_no_margin_that_the_fault_itself_has_taken() {
    let mesh = three_nodes();
    let old = move_from_a_lasting_log(&mesh, 0);
    let names_it = |it: &str| it.contains("old data directory");
    let status = mesh.status_when("it names the cause", |status| {
        status["nodes"][0]["note"].as_str().is_some_and(names_it)
    });
    set_mode(&old, 0o755);
    let advice = status["nodes"][0]["note"].as_str().unwrap();
    assert!(advice.contains("restart the node once the other voters are healthy"), "{advice}");
}

#[test]
fn nodes_that_wait_for_their_old_logs_to_go_halt_and_are_recovered() {
    let mesh = three_nodes();
    let written = load(&mesh).stop_unharmed();
    let old = [0, 1].map(|seat| move_from_a_lasting_log(&mesh, seat));
    mesh.status_when("it names the cause", |status| {
        status["nodes"][0]["note"].as_str().is_some_and(|it| it.contains("old data directory"))
    });
    mesh.operator("recover draft-halt halt.json").ok();
    [1, 2].into_iter().for_each(|root| drop(mesh.sign(root, &mesh.scratch("halt.json")).ok()));
    let halt = mesh.operator("recover halt halt.json --timeout 60");
    // A busy machine may make a disk slow, and its node then ends later.
    assert!(halt.code == Some(0) || halt.stdout.contains("hung or slow"), "{}", halt.stdout);
    for node in mesh.nodes() {
        eventually("it exits", || node.pid().is_none().then_some(()));
    }

    let plan = mesh.plan().ok().json();
    assert!((0..3).all(|seat| logs_on(seat, &plan)[0]["halted"] == true), "{plan:#}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
    old.iter().for_each(|dir| set_mode(dir, 0o755));
}

/// A restarted node is a new member, and the old logs themselves show that it was admitted.
#[test]
fn disks_that_nodes_left_by_a_restart_make_no_plan() {
    let mesh = three_nodes();
    let scratch = |name: &str, seat| mesh.scratch(&format!("{name}-{seat}"));
    for (seat, node) in mesh.nodes().iter().enumerate() {
        node.kill();
        fs::rename(&node.data_dir, scratch("old", seat)).unwrap();
        node.start().unwrap();
        let member = node.status(Duration::from_secs(60)).unwrap().member.to_string();
        mesh.status_when("the new member votes", |status| {
            status["healthy"] == true && status["nodes"][seat]["member"] == member
        });
    }
    let written = mesh.cut_power_under(load(&mesh));
    let swap = |seat, goes, comes| {
        fs::rename(mesh.disk(seat), scratch(goes, seat)).unwrap();
        fs::rename(scratch(comes, seat), mesh.disk(seat)).unwrap();
    };
    (0..3).for_each(|seat| swap(seat, "new", "old"));
    mesh.plan().fails(1, "too few logs");
    mesh.cut_power();
    (0..3).for_each(|seat| swap(seat, "old", "new"));
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_log_with_a_file_that_cannot_be_read_is_not_offered_in_part() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    let (node, charter) = (&mesh.nodes()[0], Box::new(mesh.cell().charter().unwrap()));
    for suffix in ["log", "checkpoint"] {
        let files = fs::read_dir(mesh.disk(0)).unwrap().map(|file| file.unwrap().path());
        let files: Vec<_> = files.filter(|file| file.extension().unwrap() == suffix).collect();
        files.iter().for_each(|file| set_mode(file, 0o000));
        node.start_to(FirstLaunch::Recover(charter.clone())).unwrap_err();
        files.iter().for_each(|file| set_mode(file, 0o644));
    }
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// Every node has a sound disk again, and its whole state there.
#[test]
#[should_panic(expected = "still wait for their old disks")]
fn known_issue_a_majority_goes_on_with_new_disks_though_the_old_ones_stay_read_only() {
    let mesh = three_nodes();
    let old = [0, 1].map(|seat| leave_a_lasting_log(&mesh, seat)).map(|[old, _]| old);
    // Only the cell's majority can commit an order.
    let order = mesh.operator("order cancel-permit --timeout 10");
    old.iter().for_each(|dir| set_mode(dir, 0o755));
    assert_eq!(order.code, Some(0), "both still wait for their old disks: {}", order.stderr);
}
