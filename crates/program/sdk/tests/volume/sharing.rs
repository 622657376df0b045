//! A volume removes only files that its key opens, and shares its directory with no other volume.

use crate::rig::{Rig, content};
use tallyguard_protocol::keys::Secret;
use tallyguard_sdk::testbed::{Files, MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, FileKind, FileName};

fn another_volumes_files() -> Files {
    let mut other = Rig::new(0);
    other.sealing_key = Secret::from_bytes([2; 32]);
    let program = other.boot(0).unwrap();
    other.put(program, "key", "precious").unwrap();
    other.files(0)
}

#[test]
fn a_directory_with_another_volumes_file_is_refused_whether_or_not_this_one_has_written() {
    for writes in 0..2 {
        let mut rig = Rig::new(0);
        rig.boot(0).unwrap();
        let program = rig.boot(0).unwrap();
        (0..writes).for_each(|_| assert!(rig.put(program, "key", "own").is_ok()));
        let mut files = rig.files(0);
        files.0.extend(another_volumes_files().0);
        assert_eq!(rig.boot_on(files), Err(Code::Corrupt));
    }
}

#[test]
fn a_removed_file_that_returns_with_anothers_bytes_stops_no_boot_and_is_left_alone() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1;
    let program = rig.boot(0).unwrap();
    rig.put(program, "key", "first").unwrap();
    let removed = rig.files(0).0.into_keys().next().unwrap();
    while rig.files(0).0.contains_key(&removed) {
        rig.put(program, "key", "last").unwrap();
        rig.settle();
    }
    let mut files = rig.files(0);
    files.0.insert(removed, another_volumes_files().0.into_values().next().unwrap());
    let disk = rig.add_disk(files);
    let program = rig.boot(disk).unwrap();
    assert_eq!(rig.content(program), Ok(content(&[("key", "last")])));
    rig.put(program, "key", "later").unwrap();
    assert!(rig.files(disk).0.contains_key(&removed));
}

#[test]
fn of_two_volumes_that_booted_in_one_empty_directory_only_the_first_to_write_is_acked() {
    // With as many launches behind them, the two want the same name for their logs.
    for (earlier_launches, refusal) in [(0, Code::Io), (1, Code::Corrupt)] {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        (0..earlier_launches).for_each(|_| drop(mesh.open("b", &disk).unwrap()));
        let [a, b] = ["a", "b"].map(|name| mesh.open(name, &disk).unwrap());
        a.put("key", "precious").unwrap();
        let files = disk.files().clone();
        assert_eq!(b.put("key", "stray").unwrap_err().code(), refusal);
        assert_eq!(*disk.files(), files);
        assert_eq!(mesh.open("a", &disk).unwrap().get("key").unwrap().unwrap(), b"precious");
    }
}

#[test]
fn files_that_it_cannot_prove_its_own_outlive_checkpoints_and_its_destruction() {
    let mut rig = Rig::new(0);
    let junk = [(1, FileKind::Log, vec![0]), (2, FileKind::Checkpoint, vec![0xa5; 500])];
    let mut strays = Files(junk.map(|(counter, kind, it)| (FileName { counter, kind }, it)).into());
    rig.boot(0).unwrap();
    rig.disks[0].visible = strays.clone();
    let first = rig.boot(0).unwrap();
    rig.put(first, "key", "first").unwrap();
    let second = rig.boot(0).unwrap();
    assert_eq!(rig.content(second).unwrap(), content(&[("key", "first")]));

    strays.0.extend(another_volumes_files().0);
    rig.disks[0].visible.0.extend(strays.0.clone());
    (0..20).for_each(|_| assert!(rig.put(second, "key", &"x".repeat(100)).is_ok()));
    let destroy = rig.instance(second).destroy().unwrap();
    rig.wait(second, destroy).unwrap();
    assert_eq!(rig.files(0), strays);
}
