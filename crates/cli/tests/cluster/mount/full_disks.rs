//! A mounted volume on a full disk.

use super::{can_mount_with, shell_on};
use crate::support::{Dev, Outcome, SmallDisk, run};

/// `fill` must leave a file named `large`.
fn removes_a_file_and_writes_again(
    disk_mebibytes: u32,
    fill: impl FnOnce(&SmallDisk, &dyn Fn(&str) -> Outcome),
) {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), disk_mebibytes) else { return };
    let (disk, tools) = (small.path.join("disk"), ["cat", "head", "ls", "rm"]);
    let shell = |script: &str| run(&mut shell_on(&mesh, &disk, &tools, script));
    shell("echo kept > small").ok();
    fill(&small, &shell);

    assert!(shell("ls").ok().stderr.contains("large\nsmall\n"));
    shell("rm large").ok();
    let said = shell("head -c 2M /dev/urandom > new && echo left: * $(cat small)").ok().stderr;
    assert!(said.contains("left: new small kept\n"), "{said}");
}

#[test]
fn a_small_volume_that_has_filled_its_disk_removes_a_file_and_writes_again() {
    removes_a_file_and_writes_again(24, |_, shell| {
        assert_eq!(shell("cat /dev/urandom > large").code, Some(1));
    });
}

#[test]
fn a_large_volume_whose_disk_others_have_filled_removes_a_file_and_writes_again() {
    removes_a_file_and_writes_again(640, |small, shell| {
        shell("head -c 160M /dev/urandom > large").ok();
        small.fill();
    });
}
