//! A mounted volume on a full disk.

use super::{can_mount_with, shell_on};
use crate::support::{Dev, Outcome, SmallDisk, run};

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
        shell("rm -f large").ok();
    });
}

#[test]
fn launches_that_only_print_leave_the_room_for_removals() {
    writes_again_after(24, |small, shell| {
        shell("head -c 6M /dev/urandom > large && head -c 40000 /dev/zero").ok();
        small.fill();
        let reserve = || small.path.join("disk/reserve").metadata().unwrap().len();
        let before = reserve();
        (0..10).for_each(|_| _ = shell("ls").ok());
        assert!(before - reserve() < 100 << 10, "{before} fell to {}", reserve());
        shell("rm large").ok();
        small.make_room();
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
