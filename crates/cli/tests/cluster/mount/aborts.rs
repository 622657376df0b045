//! A mount that the kernel has aborted.

use super::{can_mount_with, child_beside, parent_of, shell_on};
use crate::support::{Dev, Program, run};
use std::os::unix::fs::FileExt;
use std::process::Command;

fn abort(mut launch: Program) {
    let first = child_beside(parent_of(launch.pid()), launch.pid());
    let mounts = std::fs::read_to_string(format!("/proc/{first}/mountinfo")).unwrap();
    let mount = mounts.lines().find(|line| line.contains(" /data ")).unwrap();
    let connection = mount.split([' ', ':']).nth(3).unwrap();

    let abort = format!("mount -t fusectl none /mnt && echo 1 > /mnt/{connection}/abort");
    run(Command::new("unshare").args(["--mount", "sh", "-c", &abort])).ok();
    assert_eq!(launch.receive().unwrap()["error"], "io");
    assert_eq!(launch.finish(), Some(1));
}

#[test]
fn a_launch_ends_once_its_mount_is_aborted() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let script = "echo up; sleep 1000";
    let mut launch =
        Program::start(&mut shell_on(&mesh, &mesh.scratch("disk"), &["sleep"], script)).booted();
    launch.process.await_error_line("up");
    abort(launch);
}

#[test]
fn a_launch_that_fails_heals_its_volume_before_it_exits() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let disk = mesh.scratch("disk");
    let launch = |script| Program::start(&mut shell_on(&mesh, &disk, &["sleep"], script)).booted();
    let mut first = launch("echo kept > file; echo up; sleep 1000");
    first.process.await_error_line("up");
    // Its proof of the last ack would notice the damage too.
    std::thread::sleep(std::time::Duration::from_secs(3));
    for entry in disk.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "log") {
            let log = std::fs::File::options().write(true).open(path).unwrap();
            log.write_all_at(b"damage", 110).unwrap();
        }
    }
    abort(first);
    launch("read line < file; echo found $line").process.await_error_line("found kept");
}
