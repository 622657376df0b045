//! No state is acked that a boot would refuse for the number of its files.

use crate::{load, save};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use tallyguard_sdk::bare::Owner;
use tallyguard_sdk::limits::{MAX_DIRECTORY, MAX_FILES};
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{Code, Error};

/// In memory, to spare a sync of each file.
fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn open(mesh: &MemoryMesh, dir: &Path) -> (Owner, String) {
    mesh.boot_bare("objects", dir).unwrap().open(load).unwrap()
}

/// Saves a state that adds the objects `added` and retires the files `retired`.
fn change(owner: &Owner, added: Range<usize>, retired: &[(u64, String)]) -> Result<u64, Error> {
    let (mut draft, note) = (owner.draft()?, added.end.to_string());
    for number in added {
        draft.create(&format!("object-{number}"))?;
    }
    retired.iter().for_each(|(counter, label)| draft.retire(*counter, label));
    draft.replace("note")?.write_all(&owner.key("note")?.seal(note.as_bytes()))?;
    draft.sync(note.as_bytes())?.advance()
}

#[test]
fn a_state_with_the_most_files_boots_and_can_change_and_shrink_but_not_grow() {
    let (mesh, dir, most) = (MemoryMesh::new(0), scratch(), MAX_FILES - 1);
    let (owner, _) = open(&mesh, dir.path());
    // A draft holds each of its files open.
    for first in (0..most).step_by(800) {
        change(&owner, first..most.min(first + 800), &[]).unwrap();
    }
    let refusal = change(&owner, most..most + 11, &[]).unwrap_err();
    assert_eq!((refusal.code(), refusal.is_fatal()), (Code::TooLarge, false));
    owner.close().unwrap();

    let (owner, note) = open(&mesh, dir.path());
    let files = owner.files();
    assert_eq!((note, files.len()), (most.to_string(), MAX_FILES));
    let twice = [files[0].clone(), files[0].clone(), (1, "absent".into())];
    assert_eq!(change(&owner, most..most + 2, &twice).unwrap_err().code(), Code::TooLarge);
    change(&owner, most..most + 2, &files[..2]).unwrap();
    change(&owner, 0..0, &files[2..4]).unwrap();
    assert_eq!(owner.files().len(), MAX_FILES - 2);
}

#[test]
fn states_that_wait_for_the_mesh_cannot_fill_the_directory_past_what_a_boot_lists() {
    let (mesh, dir) = (MemoryMesh::new(0), scratch());
    for number in 0..MAX_DIRECTORY - 3 {
        File::create(dir.path().join(number.to_string())).unwrap();
    }
    let (owner, _) = open(&mesh, dir.path());
    let silent_mesh = mesh.cell();
    let start = || crate::stage(&owner, "waiting").map(|synced| synced.start_advance());
    let waiting = [start(), start(), start()].map(Result::unwrap);
    assert_eq!(start().map(drop).unwrap_err().code(), Code::TooLarge);
    drop(silent_mesh);
    assert!(waiting.into_iter().all(|advance| advance.wait().is_ok()));
    save(&owner, "room again").unwrap();
    assert_eq!(open(&mesh, dir.path()).1, "room again");
}
