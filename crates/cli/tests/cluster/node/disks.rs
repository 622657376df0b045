//! Data directories that are full, slow, shared, unwritable or gone.

use super::{http_get, metric};
use crate::support::{
    Load, Local, Process, Program, Signal, SmallDisk, copy_files, delay_syncs, eventually, freeze,
    run, signal,
};
use serde_json::json;
use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_enclave::Dir;
use tallyguard_node::log::{LogFileKind, LogFileName};
use tallyguard_platform::tied_command;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::MemberId;

fn three_nodes() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

fn member(node: &LocalNode) -> MemberId {
    eventually("the node answers", || node.status(Duration::from_secs(1)).ok()).member
}

fn fault(node: &LocalNode) -> Option<DiskFault> {
    eventually("the node answers", || node.status(Duration::from_secs(1)).ok()).disk
}

/// The node runs, and may add a file while its directory is being emptied.
fn delete_directory(node: &LocalNode) {
    eventually("its directory is gone", || fs::remove_dir_all(&node.data_dir).ok());
}

fn log_files(dir: &Path) -> Vec<LogFileName> {
    LogFileName::list(&Dir::at(dir).unwrap()).unwrap()
}

fn members_in(dir: &Path) -> BTreeSet<MemberId> {
    log_files(dir).iter().map(|file| file.member).collect()
}

fn logged(node: &LocalNode, words: &str) -> usize {
    fs::read_to_string(&node.log).unwrap().matches(words).count()
}

/// Waits until the probe, the metric, `status` and the log all name the fault.
#[track_caller]
fn assert_named(mesh: &Local, node: &LocalNode, expected: DiskFault) {
    let (address, words) = (node.addresses.metrics, expected.to_string());
    eventually("the probe says why", || {
        let (code, why) = http_get(address, "/readyz");
        (code == 503 && why.contains(&words)).then_some(())
    });
    assert_eq!(metric(address, &format!("disk_fault{{fault=\"{}\"}}", expected.as_str())), 1);
    assert_eq!(http_get(address, "/livez").0, 200);
    mesh.status_when("status names the seat", |status| {
        let note = status["nodes"][usize::from(node.seat)]["note"].as_str();
        status["healthy"] == false && note.is_some_and(|note| note.contains(&words))
    });
    eventually("the log says why", || (logged(node, &words) > 0).then_some(()));
}

#[track_caller]
fn assert_stalls(kv: &mut Program) {
    let answer = kv.call(json!({"op": "put", "key": "key", "value": "in doubt"}));
    assert_eq!(answer["error"], "unavailable", "{answer}");
}

fn impatient_kv(mesh: &Local) -> Program {
    let mut command = mesh.run_command("kv", "probe", &mesh.scratch("probe"));
    Program::start(command.args(["--timeout", "3"])).booted()
}

fn patient_load(mesh: &Local) -> Load {
    Load::start(["a", "b"].map(|name| {
        let mut command = mesh.run_command("kv", name, &mesh.scratch(name));
        command.args(["--timeout", "120"]);
        command
    }))
}

/// `tallyguard node` for a seat of a local mesh, on another directory.
fn node_command(mesh: &Local, node: &LocalNode, data_dir: &Path) -> Command {
    let (job, cell) = (node.job(), mesh.local.dir().cell(None).unwrap());
    let machine = cell.seat(node.seat).unwrap().machine.to_string();
    let mut command = mesh.command(&["node", "--machine", &machine]);
    command.arg("--manifest").arg(job.manifest).arg("--data-dir").arg(data_dir);
    command
}

#[test]
fn when_every_disk_fills_the_cell_stalls_says_why_and_resumes_with_the_same_members() {
    let mesh = three_nodes();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 96) else { return };
    let (nodes, load, mut kv) = (mesh.local.nodes(), patient_load(&mesh), impatient_kv(&mesh));
    let members: Vec<_> = nodes.iter().map(member).collect();
    for node in nodes {
        let dir = disk.path.join(node.seat.to_string());
        fs::create_dir(&dir).unwrap();
        fs::rename(&node.data_dir, node.data_dir.with_extension("old")).unwrap();
        symlink(&dir, &node.data_dir).unwrap();
        eventually("the log has moved", || (log_files(&dir).len() > 3).then_some(()));
    }

    // A node makes room by summing up its own log, so the filler must take that too.
    let full = || nodes.iter().filter(|node| fault(node) == Some(DiskFault::Full));
    eventually("the writes stall", || {
        disk.fill();
        let put = || kv.call(json!({"op": "put", "key": "key", "value": "in doubt"}));
        (full().count() >= 2).then(put).filter(|answer| answer["error"] == "unavailable")
    });
    assert!(full().count() >= 2);
    for node in full() {
        assert_named(&mesh, node, DiskFault::Full);
        let size = |name: &str| metric(node.addresses.metrics, &format!("disk_{name}_bytes"));
        assert!(size("free") + size("used") < size("needed"), "the alert's condition holds");
        assert!(log_files(&node.data_dir).len() < 10, "failed attempts leave nothing");
    }

    disk.make_room();
    mesh.healthy();
    kv.put("key", "value");
    let written = load.stop_unharmed();
    assert_eq!(nodes.iter().map(member).collect::<Vec<_>>(), members);
    written[0].survives_in(mesh.kv("a", &mesh.scratch("a")));
}

#[test]
fn a_node_started_on_a_full_disk_launches_nothing_until_there_is_room() {
    let mesh = three_nodes();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 32) else { return };
    let (node, dir) = (&mesh.local.nodes()[0], disk.path.join("data"));
    node.kill();
    disk.fill();
    let log = mesh.scratch("log");
    let mut command = node_command(&mesh, node, &dir);
    let mut supervisor = command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    eventually("it says why", || fs::read_to_string(&log).unwrap().find("its disk is full"));
    assert!(log_files(&dir).is_empty() && mesh.status()["nodes"][0]["state"] == "down");

    disk.make_room();
    mesh.healthy();
    assert_eq!(members_in(&dir), [member(node)].into());
    supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
}

#[test]
fn a_node_that_exits_on_a_full_disk_is_launched_again_once_there_is_room() {
    let mesh = three_nodes();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 32) else { return };
    let (node, log) = (&mesh.local.nodes()[0], mesh.scratch("log"));
    node.kill();
    disk.fill();
    fs::remove_file(mesh.local.dir().cells()[0].charter_path()).unwrap();
    let mut command = node_command(&mesh, node, &disk.path);
    command.arg("--start=found").stderr(fs::File::create(&log).unwrap());
    let mut supervisor = command.spawn().unwrap();
    let await_words = |words| eventually(words, || fs::read_to_string(&log).unwrap().find(words));
    await_words("stopped before it opened its ports");
    disk.make_room();
    await_words("listening");
    supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
}

#[test]
fn nodes_whose_directories_are_deleted_or_moved_ack_nothing_until_they_have_one_again() {
    let mesh = three_nodes();
    let nodes @ [deleted, moved, _] = mesh.local.nodes() else { unreachable!() };
    let (load, mut kv) = (patient_load(&mesh), impatient_kv(&mesh));
    let members: Vec<_> = nodes.iter().map(member).collect();
    delete_directory(deleted);
    assert_named(&mesh, deleted, DiskFault::Lost);
    assert!(logged(deleted, deleted.data_dir.to_str().unwrap()) > 0);
    load.progress(10);

    let elsewhere = mesh.scratch("elsewhere");
    fs::rename(&moved.data_dir, &elsewhere).unwrap();
    assert_stalls(&mut kv);
    assert_named(&mesh, moved, DiskFault::Lost);

    fs::create_dir(&deleted.data_dir).unwrap();
    load.progress(10);
    fs::rename(&elsewhere, &moved.data_dir).unwrap();
    mesh.healthy();
    load.stop_unharmed();
    for (node, member_before) in nodes.iter().zip(members) {
        assert_eq!(member(node), member_before);
        assert_eq!(members_in(&node.data_dir), [member_before].into());
    }
}

#[test]
fn a_node_says_when_it_may_ack_on_a_new_directory_and_never_denies_it() {
    let mesh = three_nodes();
    let node = &mesh.local.nodes()[0];
    let has_segment = || log_files(&node.data_dir).iter().any(|it| it.kind == LogFileKind::Segment);
    eventually("it has a log", || has_segment().then_some(()));
    fs::rename(&node.data_dir, mesh.scratch("old")).unwrap();
    eventually("it says why", || (logged(node, &DiskFault::Lost.to_string()) > 0).then_some(()));
    assert_eq!(logged(node, "may ack on its new directory"), 0);
    assert_eq!(logged(node, "acks nothing"), 0);
    fs::create_dir_all(&node.data_dir).unwrap();
    eventually("it says so", || (logged(node, "may ack on its new directory") > 0).then_some(()));
}

#[test]
fn a_hung_disk_is_named_and_costs_the_cell_no_write() {
    let mesh = Local::with_slowable_disks(3);
    let (node, load) = (&mesh.local.nodes()[mesh.leader()], patient_load(&mesh));
    delay_syncs(node, 3_600_000);
    assert_named(&mesh, node, DiskFault::Hung);
    load.stop_unharmed();
    assert_eq!(node.crashes(), 0);
}

#[test]
fn a_directory_in_use_is_refused_and_another_machines_logs_are_never_deleted() {
    let mesh = three_nodes();
    let [owner, guest, _] = mesh.local.nodes() else { unreachable!() };
    guest.kill();
    let refused = run(&mut node_command(&mesh, guest, &owner.data_dir)).fails(1, "another process");
    assert_eq!(refused.stdout, "");

    // As when a directory has served one machine after another, or a log is copied in.
    let (predecessor, stranger) = (members_in(&guest.data_dir), member(owner));
    freeze(owner.pid().unwrap());
    copy_files(&owner.data_dir, &guest.data_dir);
    signal(owner.pid().unwrap(), Signal::CONT);
    let strangers = || log_files(&guest.data_dir).into_iter().filter(|it| it.member == stranger);
    let copied: Vec<_> = strangers().collect();
    guest.start().unwrap();
    eventually("it says what it kept", || (logged(guest, "kept old log files") > 0).then_some(()));
    assert!(members_in(&guest.data_dir).is_disjoint(&predecessor));
    assert_eq!(strangers().collect::<Vec<_>>(), copied);
}

#[test]
fn no_node_is_launched_on_a_directory_that_it_cannot_write() {
    let mesh = three_nodes();
    let node = &mesh.local.nodes()[0];
    let set_mode =
        |mode| fs::set_permissions(&node.data_dir, Permissions::from_mode(mode)).unwrap();
    node.kill();
    set_mode(0o555);
    let refused = run(&mut node_command(&mesh, node, &node.data_dir));
    assert_eq!(refused.fails(1, node.data_dir.to_str().unwrap()).stdout, "");

    set_mode(0o755);
    node.start().unwrap();
    mesh.healthy();
    let launches = logged(node, "\"listening\"");
    set_mode(0o555);
    signal(node.pid().unwrap(), Signal::KILL);
    // Time for its supervisor to try several times.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!((logged(node, "\"listening\""), node.pid()), (launches, None));
    set_mode(0o755);
    eventually("it is launched", || node.pid());
    mesh.healthy();
    assert_eq!(node.crashes(), 1);
}

#[test]
fn launches_that_die_before_their_swap_do_not_pile_up() {
    let mesh = Local::with_slowable_disks(3);
    let (node, load) = (&mesh.local.nodes()[0], patient_load(&mesh));
    let voter = member(node);
    for _ in 0..8 {
        // With the others frozen it is not admitted before its disk is slowed. Its first sync then
        // never counts, so it writes a log but cannot take the seat.
        let others = || mesh.local.nodes()[1..].iter().map(|other| other.pid().unwrap());
        node.kill();
        others().for_each(freeze);
        node.start().unwrap();
        let turned = logged(node, "has set a delay");
        delay_syncs(node, 3_600_000);
        eventually("its disk is slow", || (logged(node, "has set a delay") > turned).then_some(()));
        others().for_each(|pid| signal(pid, Signal::CONT));
        let expected = [voter, member(node)].into();
        eventually("two logs are left", || (members_in(&node.data_dir) == expected).then_some(()));
    }
    node.start().unwrap();
    mesh.healthy();
    load.stop_unharmed();
}

#[test]
fn a_disk_mounted_over_a_log_that_cannot_be_deleted_takes_no_write() {
    let mesh = three_nodes();
    if SmallDisk::mount(&mesh.scratch("probe"), 1).is_none() {
        return;
    }
    let (node, old, new) = (&mesh.local.nodes()[0], mesh.scratch("old"), mesh.scratch("new"));
    for dir in [&old, &new] {
        fs::create_dir(dir).unwrap();
    }
    node.kill();
    let supervisor = node_command(&mesh, node, &old);
    let script =
        r#"new=$0 old=$1; shift; exec 3<&0; (read _ <&3; mount --bind "$new" "$old") & exec "$@""#;
    let mut command = tied_command("unshare");
    command.args(["-Urm", "sh", "-c", script]).args([&new, &old]).arg(supervisor.get_program());
    command.args(supervisor.get_args());
    command.envs(supervisor.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut supervisor = Process::spawn(&mut command).expect_ready();
    let checkpoints =
        |dir| log_files(dir).iter().filter(|it| it.kind == LogFileKind::Checkpoint).count();

    fs::set_permissions(&old, Permissions::from_mode(0o555)).unwrap();
    assert!(supervisor.write_line("mount it"));
    eventually("it has written its state there", || (checkpoints(&new) > 0).then_some(()));
    eventually("it takes no write", || fault(node).filter(|&it| it == DiskFault::OldLog));
    assert!(log_files(&new).iter().all(|file| file.kind != LogFileKind::Segment));

    fs::set_permissions(&old, Permissions::from_mode(0o755)).unwrap();
    eventually("it takes writes again", || fault(node).is_none().then_some(()));
    assert_eq!(checkpoints(&old), 0);
}

#[test]
fn commands_that_time_out_on_stalled_disks_do_not_keep_the_leader_from_answering() {
    use tallyguard_protocol::admin::AdminRequest;
    let mesh = three_nodes();
    let leader = &mesh.local.nodes()[mesh.leader()];
    mesh.local.nodes().iter().for_each(delete_directory);
    mesh.status_when("the disks stall", |it| it["cells"][0]["condition"] == "disks_stalled");
    for _ in 0..60 {
        let (address, nonce) = (leader.addresses.client, tallyguard_protocol::ids::Hash::random());
        let (review, patience) = (AdminRequest::Review { nonce }, Duration::from_millis(20));
        tallyguard_control::admin_client::ask_at(&[address], &review, patience).ok();
    }
    assert!(fault(leader).is_some());
}

#[test]
fn a_disk_that_hangs_in_an_idle_cell_is_named_before_another_voter_is_stopped() {
    let mesh = Local::with_slowable_disks(3);
    mesh.healthy();
    // The founding's last writes are over by then.
    std::thread::sleep(Duration::from_secs(2));
    let (leader, nodes) = (mesh.leader(), mesh.local.nodes());
    let node = &nodes[(leader + 1) % 3];
    delay_syncs(node, 3_600_000);
    assert_named(&mesh, node, DiskFault::Hung);
    assert_eq!(http_get(nodes[leader].addresses.metrics, "/readyz").0, 503);
}

#[test]
fn a_program_boots_after_the_leader_dies_among_syncs_of_two_seconds() {
    for slow in [1, 3] {
        let mesh = Local::with_slowable_disks(3);
        mesh.healthy();
        let mut writer = mesh.run_command("kv", "a", &mesh.scratch("a"));
        writer.args(["--timeout", "60"]);
        let load = Load::start([writer]);
        drop(mesh.kv("b", &mesh.scratch("b")).booted());
        let followers_first = mesh.local.nodes().iter().cycle().skip(mesh.leader() + 1);
        followers_first.take(slow).for_each(|node| delay_syncs(node, 2000));
        load.progress(4);

        mesh.local.nodes()[mesh.leader()].kill();
        let killed = std::time::Instant::now();
        mesh.kv("b", &mesh.scratch("b")).booted();
        println!("with {slow} slow disks, the boot took {:?}", killed.elapsed());
        let running = mesh.local.nodes().iter().filter(|node| node.pid().is_some());
        running.for_each(|node| delay_syncs(node, 0));
        load.stop_unharmed();
    }
}
