//! Homes on file systems that take a device number afresh at each mount.

use crate::support::SmallDisk;
use rustix::fs::{major, minor};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tallyguard_control::home::{self, HomeFile};
use tallyguard_enclave::Dir;

const NAME: &str = "member.home";

fn claim(disk: &SmallDisk) {
    home::claim(&Dir::at(&disk.path).unwrap(), NAME).unwrap();
}

fn find(disk: &SmallDisk) -> HomeFile {
    home::find(&Dir::at(&disk.path).unwrap(), NAME).unwrap()
}

/// Other mounts on this machine decide which number a new one gets, so this stands in for their luck.
fn as_if_the_mount_had_kept_its_number(disk: &SmallDisk, old: &str) {
    let stored = fs::read_to_string(disk.path.join(NAME)).unwrap();
    fs::write(disk.path.join(NAME), stored.replace(old, &number_of(&disk.path))).unwrap();
}

fn number_of(path: &Path) -> String {
    let number = path.metadata().unwrap().dev();
    format!("device {}:{} ", major(number), minor(number))
}

#[test]
fn a_home_on_btrfs_outlasts_a_new_mount_of_the_same_device() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let Some(disk) = SmallDisk::btrfs(&at) else { return };
    claim(&disk);
    disk.mount_again(&at);
    assert_eq!(find(&disk), HomeFile::Here);
}

#[test]
fn a_clone_of_a_btrfs_is_no_home_though_its_mount_has_the_same_number() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let Some(disk) = SmallDisk::btrfs(&at) else { return };
    claim(&disk);
    let old = number_of(&disk.path);
    disk.swap_for_a_clone(&at);
    as_if_the_mount_had_kept_its_number(&disk, &old);
    assert_eq!(find(&disk), HomeFile::Renumbered);
}

#[test]
fn a_home_that_0_7_named_on_btrfs_counts_and_the_next_claim_names_its_device() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let Some(disk) = SmallDisk::btrfs(&at) else { return };
    claim(&disk);
    let stored = fs::read_to_string(disk.path.join(NAME)).unwrap();
    let of_0_7 = number_of(&disk.path) + &stored[stored.find("filesystem").unwrap()..];
    fs::write(disk.path.join(NAME), of_0_7).unwrap();
    assert_eq!(find(&disk), HomeFile::Here);
    claim(&disk);
    disk.mount_again(&at);
    assert_eq!(find(&disk), HomeFile::Here);
}

#[test]
fn a_failed_claim_leaves_a_file_that_a_recovery_would_take() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(&scratch.path().join("disk"), 1) else { return };
    claim(&disk);
    let stored = fs::read_to_string(disk.path.join(NAME)).unwrap();
    fs::write(disk.path.join(NAME), stored.replace("device ", "device 1")).unwrap();
    // So that deleting the file frees nothing.
    fs::hard_link(disk.path.join(NAME), disk.path.join("link")).unwrap();
    disk.fill();
    home::claim(&Dir::at(&disk.path).unwrap(), NAME).unwrap_err();
    assert_eq!(find(&disk), HomeFile::Renumbered);
}

#[test]
#[should_panic = "the home was not found"]
fn known_issue_a_home_on_overlayfs_outlasts_a_new_mount() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let disk = SmallDisk::overlay(&at).expect("the home was not found, since the test was skipped");
    claim(&disk);
    assert_eq!(find(&disk), HomeFile::Here);
    disk.overlay_again(&at);
    assert_eq!(find(&disk), HomeFile::Here, "the home was not found");
}
