//! A mounted volume whose disk has been filled by others.

use super::{can_mount_with, shell_on};
use crate::support::{Dev, SmallDisk, run};

fn removes_a_file_and_writes_again(mebibytes: u32) {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 4 * mebibytes) else { return };
    let disk = small.path.join("disk");
    let shell = |script: &str| run(&mut shell_on(&mesh, &disk, &["cat", "head", "ls", "rm"], script));
    shell(&format!("head -c {mebibytes}M /dev/urandom > large; echo kept > small")).ok();
    small.fill();

    assert!(shell("ls").ok().stderr.contains("large\nsmall\n"));
    shell("rm large").ok();
    let write = format!("head -c {}M /dev/urandom > new && echo left: * $(cat small)", mebibytes / 8);
    assert!(shell(&write).ok().stderr.contains("left: new small kept\n"));
}

#[test]
fn a_small_volume_removes_a_file_and_writes_again() {
    removes_a_file_and_writes_again(16);
}

#[test]
fn a_volume_that_has_spilled_removes_a_file_and_writes_again() {
    removes_a_file_and_writes_again(160);
}
