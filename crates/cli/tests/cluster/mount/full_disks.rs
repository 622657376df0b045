//! A mounted volume on a full disk.

use super::{can_mount_with, shell_on};
use crate::support::{Dev, Outcome, SmallDisk, eventually, run};

/// `fill_and_remove` gets a shell on the volume, and must leave no file of its own.
fn writes_again_after(
    disk_mebibytes: u32,
    fill_and_remove: impl FnOnce(&SmallDisk, &dyn Fn(&str) -> Outcome),
) {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), disk_mebibytes) else { return };
    let (disk, tools) = (small.path.join("disk"), ["cat", "head", "ls", "rm"]);
    let shell = |script: &str| run(&mut shell_on(&mesh, &disk, &tools, script));
    shell("echo kept > small").ok();
    fill_and_remove(&small, &shell);
    let said = shell("head -c 2M /dev/urandom > new && echo left: * $(cat small)").ok().stderr;
    assert!(said.contains("left: new small kept\n"), "{said}");
}

#[test]
fn a_small_volume_that_has_filled_its_disk_removes_a_file_and_writes_again() {
    writes_again_after(24, |_, shell| {
        assert_eq!(shell("cat /dev/urandom > large").code, Some(1));
        // Such a volume may end after a deletion's ack, until a checkpoint of the rest fits.
        eventually("the file is removed", || (shell("rm -f large").code == Some(0)).then_some(()));
    });
}

#[test]
fn a_large_volume_whose_disk_others_have_filled_removes_a_file_and_writes_again() {
    writes_again_after(640, |small, shell| {
        shell("head -c 160M /dev/urandom > large").ok();
        small.fill();
        assert!(shell("ls").ok().stderr.contains("large\nsmall\n"));
        shell("rm large").ok();
    });
}
