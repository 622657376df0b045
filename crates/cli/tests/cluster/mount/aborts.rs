//! A mount that the kernel has aborted.

use super::{can_mount_with, child_beside, parent_of, shell_on};
use crate::support::{Dev, Program, run};
use std::process::Command;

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
    let first = child_beside(parent_of(launch.pid()), launch.pid());
    let mounts = std::fs::read_to_string(format!("/proc/{first}/mountinfo")).unwrap();
    let mount = mounts.lines().find(|line| line.contains(" /data ")).unwrap();
    let connection = mount.split([' ', ':']).nth(3).unwrap();

    let abort = format!("mount -t fusectl none /mnt && echo 1 > /mnt/{connection}/abort");
    run(Command::new("unshare").args(["--mount", "sh", "-c", &abort])).ok();
    assert_eq!(launch.receive().unwrap()["error"], "io");
    assert_eq!(launch.finish(), Some(1));
}
