//! Boots that find the marker of a launch whose sync never ended.

use crate::{Site, files, load, save};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use tallyguard_sdk::Code;
use tallyguard_sdk::bare::Owner;

/// An owner, beside the marker of a launch that was killed during its boot.
fn owner_beside_a_marker(site: &Site) -> Owner {
    save(&site.open("disk").unwrap().0, "first").unwrap();
    let (owner, _) = site.open("disk").unwrap();
    save(&owner, "second").unwrap();
    // The name of the record of gaps ends with the volume's tag, as a marker's does.
    File::create(files(&site.dir("disk")).pop().unwrap().with_extension("syncing")).unwrap();
    owner
}

#[test]
fn a_predecessors_append_over_zeros_stops_no_successor_but_lost_data_does() {
    for (at, byte, outcome) in [(20_001, 1, Ok(())), (20_000, 0, Err(Code::Io))] {
        let site = Site::new();
        let old = owner_beside_a_marker(&site);
        let mut draft = old.draft().unwrap();
        let log = draft.create("log").unwrap();
        log.write_all_at(&[0; 50_000], 0).unwrap();
        [0, 20_000].into_iter().for_each(|at| log.write_all_at(b"x", at).unwrap());
        draft.sync(b"").unwrap().advance().unwrap();

        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        let opened = boot.open(|head| Ok((head.verify(b"")?, log.write_all_at(&[byte], at)?)));
        assert_eq!(save(&opened.unwrap().0, "new").map(drop).map_err(|it| it.code()), outcome);
    }
}

#[test]
#[should_panic(expected = "acked on lost bytes")]
fn known_issue_bytes_that_a_copy_adds_during_the_boot_are_repaired_unchecked() {
    let site = Site::new();
    owner_beside_a_marker(&site).close().unwrap();
    let note = files(&site.dir("disk")).remove(0);
    let whole = fs::read(&note).unwrap();
    fs::write(&note, &whole[..10]).unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let opened = boot.open(|head| {
        fs::write(&note, &whole)?;
        let loaded = load(head)?;
        // The cache drops new bytes that never reached the disk, before the 16 that a sync compares.
        fs::write(&note, [&whole[..10], &[0; 2], &whole[12..]].concat())?;
        Ok(loaded)
    });
    let mut draft = opened.unwrap().0.draft().unwrap();
    draft.create("other").unwrap();
    assert!(draft.sync(b"").and_then(|it| it.advance()).is_err(), "acked on lost bytes");
}
