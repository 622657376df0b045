//! `run --standby`, `volume promote`, and stops.

use crate::support::{
    BINARY, Dev, Load, Mesh, Process, Program, Signal, SmallDisk, copy_files, descendants,
    eventually, freeze, full_pipe, is_alive, run, signal,
};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::process::{Command, Stdio};

fn command(mesh: &Mesh, disk: &str) -> Command {
    let mut command = mesh.run_command("kv", "hot", &mesh.scratch(disk));
    command.args(["--standby", "--timeout=60"]);
    command
}

fn standby(mesh: &Mesh, disk: &str) -> Process {
    let mut standby = Process::spawn(&mut command(mesh, disk));
    standby.await_error_line("standby: ready");
    standby.await_error_line("volume promote");
    standby
}

fn promote(mesh: &Mesh, disk: &str, flags: &[&str]) -> Command {
    let mut command = mesh.command(&["volume", "promote", "hot"]);
    command.arg("--disk").arg(mesh.scratch(disk)).args(flags);
    command
}

#[test]
fn a_standby_takes_over_from_a_killed_primary_with_every_acked_write() {
    let mesh = Dev::start(&["--nodes=3"]);
    let promotions = || promotions_in(mesh.scratch("disk"));
    for _ in 0..3 {
        // From the second round on, this one finds that the last owner has ended.
        let primary = Load::start([command(&mesh, "disk")]);
        let standby = standby(&mesh, "disk");
        assert_eq!(promotions(), 2, "it may die at any moment after its claim");
        primary.progress(100);
        let written = primary.kill().remove(0);
        assert_ne!(written.failure.clone().unwrap_or_default()["error"], "fenced");
        written.survives_in(Program::of(standby)).put("key", "value");
        assert_eq!(promotions(), 1);
    }
}

#[test]
fn a_standby_does_not_wait_for_the_lock_of_a_killed_primary() {
    let mesh = Dev::start(&["--nodes=3"]);
    let mut primary = Program::start(&mut command(&mesh, "disk")).booted();
    primary.put("key", "last");
    let mut files = mesh.scratch("disk").read_dir().unwrap().map(|file| file.unwrap().path());
    let promotion = files.find(|it| it.extension() == Some("promotion".as_ref())).unwrap();
    signal(primary.pid(), Signal::KILL);
    primary.finish();
    // As a program does until its memory has been freed.
    let kept = std::fs::File::open(promotion).unwrap();
    kept.lock().unwrap();
    let mut successor = Program::start(&mut command(&mesh, "disk")).booted();
    assert_eq!(successor.get("key").unwrap(), "last");
}

fn promotions_in(dir: impl AsRef<Path>) -> usize {
    let files = std::fs::read_dir(dir).unwrap().flatten();
    files.filter(|file| file.path().extension() == Some("promotion".as_ref())).count()
}

#[test]
fn a_standby_takes_over_from_a_launch_that_began_on_a_full_disk() {
    for gets_room in [false, true] {
        let mesh = Dev::start(&["--nodes=3"]);
        let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 16) else { return };
        let dir = &format!("{}/hot", small.path.display());
        let mut first = Program::start(&mut command(&mesh, dir)).booted();
        first.put("key", "value");
        small.fill();
        let second = standby(&mesh, dir);
        if gets_room {
            small.make_room();
            eventually("each has its file", || (promotions_in(dir) == 2).then_some(()));
        }
        first.finish();
        let second = Program::of(second).booted();
        assert_eq!(promotions_in(dir), 1, "its first write may end it");
        let third = standby(&mesh, dir);
        signal(second.pid(), Signal::KILL);
        assert_eq!(Program::of(third).booted().get("key").unwrap(), "value");
    }
}

#[test]
fn a_waiting_standby_takes_over_from_an_owner_that_never_had_room() {
    let mesh = Dev::start(&["--nodes=3"]);
    std::fs::DirBuilder::new().mode(0o555).create(mesh.scratch("disk")).unwrap();
    let mut owner = Program::start(&mut command(&mesh, "disk")).booted();
    for is_killed in [false, true] {
        let next = standby(&mesh, "disk");
        assert_eq!(owner.get("key"), None, "it is deposed only once it has ended");
        if is_killed {
            signal(owner.pid(), Signal::KILL);
        }
        owner.finish();
        owner = Program::of(next).booted();
    }
    assert_eq!(promotions_in(mesh.scratch("disk")), 0);
}

/// So no standby that starts after its end takes over, until `volume promote`.
#[test]
#[should_panic = "it left no promotion"]
fn known_issue_an_owner_that_never_had_room_promotes_a_standby() {
    let mesh = Dev::start(&["--nodes=3"]);
    // It fails as a full disk does, and needs no mount, so this test is never skipped.
    std::fs::DirBuilder::new().mode(0o555).create(mesh.scratch("disk")).unwrap();
    Program::start(&mut command(&mesh, "disk")).booted().finish();
    assert_eq!(promotions_in(mesh.scratch("disk")), 1, "it left no promotion");
}

#[test]
fn a_promotion_fences_a_busy_primary_and_never_its_successor() {
    let mesh = Dev::start(&["--nodes=3"]);
    let primary = Load::start([mesh.run_command("kv", "hot", &mesh.scratch("disk"))]);
    let first = standby(&mesh, "disk");
    let report = run(&mut promote(&mesh, "disk", &["--json", "--timeout=60"])).ok().json();
    primary.progress(1000);
    let written = primary.stop().remove(0);
    assert_eq!(written.failure.as_ref().unwrap()["error"], "fenced");
    let mut successor = written.survives_in(Program::of(first));
    assert_eq!(successor.boot["counter"], report["epoch"]);

    let restarted = standby(&mesh, "disk");
    let again = format!("--epoch={}", report["from_epoch"]);
    assert_eq!(run(&mut promote(&mesh, "disk", &["--json", &again])).ok().json(), report);
    successor.put("key", "value");
    freeze(successor.pid());
    run(&mut promote(&mesh, "disk", &["--timeout=60"])).ok();
    assert_eq!(Program::of(restarted).booted().get("key").unwrap(), "value");
}

#[test]
fn a_standby_on_a_copy_is_not_promoted_by_the_copied_file_and_is_refused_once_it_lags() {
    let mesh = Dev::start(&["--nodes=3"]);
    let mut primary = Program::start(&mut command(&mesh, "disk")).booted();
    primary.put("key", "old");
    copy_files(&mesh.scratch("disk"), &mesh.scratch("copy"));
    let on_copy = standby(&mesh, "copy");
    primary.put("key", "new");
    Program::of(on_copy).refused("stale", 5);
    primary.put("key", "newer");
}

#[test]
fn a_standbys_write_outlasts_a_power_cut_though_its_files_were_copied_again() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(replica) = SmallDisk::with_a_cache(&mesh.scratch("replica")) else { return };
    let mut primary = mesh.kv("hot", &mesh.scratch("disk")).booted();
    primary.put("key", "old");
    primary.finish();
    let dir = replica.path.join("hot");
    copy_files(&mesh.scratch("disk"), &dir);
    let standby = standby(&mesh, dir.to_str().unwrap());
    let enclave = holder_of_a_promotion_in(&dir);
    freeze(enclave);
    copy_files(&mesh.scratch("disk"), &dir);
    signal(enclave, Signal::CONT);
    run(&mut promote(&mesh, dir.to_str().unwrap(), &["--timeout=60"])).ok();
    let mut successor = Program::of(standby).booted();
    successor.put("key", "acked");

    let left = SmallDisk::after_a_power_cut(&mesh.scratch("replica"), &mesh.scratch("left"));
    assert_eq!(mesh.kv("hot", &left.path.join("hot")).booted().get("key").unwrap(), "acked");
}

/// A standby has not printed its process yet.
fn holder_of_a_promotion_in(dir: &Path) -> u32 {
    let mut names =
        dir.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let name = names.find(|it| it.ends_with(".promotion")).unwrap();
    let maps = |pid: &u32| std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    descendants(std::process::id()).into_iter().find(|pid| maps(pid).contains(&name)).unwrap()
}

#[test]
fn a_promotion_that_cannot_apply_says_why_and_one_with_no_standby_waits_for_the_next() {
    let mesh = Dev::start(&["--nodes=3"]);
    run(&mut promote(&mesh, "disk", &[])).fails(2, "cannot read the directory");
    std::fs::create_dir(mesh.scratch("disk")).unwrap();
    run(&mut promote(&mesh, "disk", &[])).fails(2, "no live volume");
    mesh.kv("hot", &mesh.scratch("disk")).booted().put("key", "value");
    run(&mut promote(&mesh, "disk", &["--epoch=99999999"])).fails(2, "no owner has had");
    // So short a timeout can also pass before the mesh has answered.
    eventually("it leaves the promotion", || {
        let outcome = run(&mut promote(&mesh, "disk", &["--timeout=1"])).fails(3, "");
        outcome.stderr.contains("no standby has taken over").then_some(())
    });
    assert_eq!(Program::start(&mut command(&mesh, "disk")).booted().get("key").unwrap(), "value");
}

#[test]
fn a_program_that_does_not_heed_a_stop_is_killed_after_its_time() {
    let mesh = Dev::start(&["--nodes=3"]);
    let mut heedless = Program::start(command(&mesh, "disk").arg("--stop-timeout=0.2")).booted();
    freeze(heedless.pid());
    signal(heedless.process.pid(), Signal::TERM);
    heedless.process.await_error_line("did not stop within 200ms");
    assert_eq!(heedless.finish(), Some(1));
    assert!(!is_alive(heedless.pid()));
}

#[test]
fn a_promotion_can_be_read_by_the_standbys_user_whatever_the_umask() {
    let mesh = Dev::start(&["--nodes=3"]);
    mesh.kv("hot", &mesh.scratch("disk")).booted();
    let script = r#"umask 077; exec "$0" volume promote hot --timeout=1 --disk "$1" --mesh "$2""#;
    let file = eventually("it leaves the promotion", || {
        run(Command::new("sh")
            .args(["-c", script, BINARY])
            .args([&mesh.scratch("disk"), &mesh.dir]));
        mesh.scratch("disk").read_dir().unwrap().next()
    });
    assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o777, 0o644);
}

#[test]
fn a_standby_takes_over_though_nobody_reads_its_log() {
    let mesh = Dev::start(&["--nodes=3"]);
    let _primary = mesh.kv("hot", &mesh.scratch("disk")).booted();
    let (_unread, log) = full_pipe();
    let mut standby = command(&mesh, "disk");
    let mut standby =
        standby.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap();
    // Time to say that it is ready, which nothing can show.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let promoted = run(&mut promote(&mesh, "disk", &["--timeout=60"]));
    standby.kill().and_then(|()| standby.wait()).unwrap();
    promoted.ok();
}
