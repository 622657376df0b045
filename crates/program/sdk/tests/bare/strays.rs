//! A boot lists no file below the head that was never acked.

use crate::{Site, files, save, stage};
use std::fs;
use std::path::PathBuf;
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::Code;
use tallyguard_sdk::bare::Owner;

fn labels_at_boot(site: &Site) -> Vec<String> {
    let head = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().head().unwrap();
    head.files().into_iter().map(|(_, label)| label).collect()
}

/// As a crash would leave it.
fn leave_a_file(owner: &Owner) {
    let mut draft = owner.draft().unwrap();
    draft.create("stray").unwrap();
    std::mem::forget(draft);
}

#[test]
fn a_fenced_instances_file_is_hidden_and_removed_however_late_it_comes() {
    for (has_written, launches) in [(false, 1), (true, 1), (true, 3)] {
        let site = Site::new();
        let (old, _) = site.open("disk").unwrap();
        if has_written {
            save(&old, "old").unwrap();
        }
        for _ in 0..launches {
            save(&site.open("disk").unwrap().0, "new").unwrap();
        }
        leave_a_file(&old);
        assert_eq!(labels_at_boot(&site), ["note"]);
        let (last, _) = site.open("disk").unwrap();
        assert_eq!((last.files().len(), files(&site.dir("disk")).len()), (1, 2));
        last.destroy().unwrap();
        assert!(files(&site.dir("disk")).is_empty());
    }
}

#[test]
fn a_draft_that_is_passed_over_leaves_no_file_though_it_is_never_dropped() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    leave_a_file(&owner);
    let mut passed_over = owner.draft().unwrap();
    let synced = stage(&owner, "acked").unwrap();
    assert_eq!(passed_over.create("late").unwrap_err().code(), Code::BadRequest);
    synced.advance().unwrap();
    assert_eq!(labels_at_boot(&site), ["note"]);
}

#[test]
fn a_damaged_record_of_the_gaps_hides_no_acked_file() {
    let site = Site::new();
    for _ in 0..2 {
        save(&site.open("disk").unwrap().0, "kept").unwrap();
    }
    let record = files(&site.dir("disk")).pop().unwrap();
    assert_eq!(record.extension().unwrap(), "gaps");
    let whole = fs::read(&record).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 0x80;
        for damaged in [&flipped, &whole[..at]] {
            fs::write(&record, damaged).unwrap();
            assert_eq!(labels_at_boot(&site), ["note"]);
        }
    }
    assert_eq!(site.open("disk").unwrap_err().code(), Code::Corrupt);
    fs::write(&record, whole).unwrap();
    assert_eq!(site.open("disk").unwrap().1, "kept");
}

fn record(site: &Site) -> (PathBuf, Vec<u8>) {
    let record = files(&site.dir("disk")).pop().unwrap();
    assert_eq!(record.extension().unwrap(), "gaps");
    (record.clone(), fs::read(record).unwrap())
}

fn labels_after_a_claim(site: &Site) -> Result<Vec<String>, Code> {
    let (owner, _) = site.open("disk").map_err(|error| error.code())?;
    Ok(owner.files().into_iter().map(|(_, label)| label).collect())
}

#[test]
fn a_host_that_withholds_the_latest_record_of_the_gaps_gets_no_stray_listed() {
    for is_fenced in [true, false] {
        let site = Site::new();
        site.open("disk").unwrap();
        let (old, _) = site.open("disk").unwrap();
        save(&old, "old").unwrap();
        let earlier = record(&site);
        let owner = if is_fenced { site.open("disk").unwrap().0 } else { old.clone() };
        leave_a_file(&old);
        let stray = files(&site.dir("disk")).remove(1);
        save(&owner, "new").unwrap();
        fs::write(stray, "").unwrap();

        let latest = record(&site);
        fs::remove_file(&latest.0).unwrap();
        assert_eq!(labels_after_a_claim(&site), Err(Code::Corrupt));
        fs::write(earlier.0, earlier.1).unwrap();
        assert_eq!(labels_after_a_claim(&site), Err(Code::Corrupt));
        assert_eq!(save(&owner, "unbootable").unwrap_err().code(), Code::Io);
        fs::write(latest.0, latest.1).unwrap();
        assert_eq!(labels_after_a_claim(&site).unwrap(), ["note"]);
    }
}

#[test]
fn a_state_with_no_files_needs_no_record_and_its_loader_ends_on_no_stray() {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    let (owner, _) = site.open("disk").unwrap();
    owner.draft().unwrap().assume_durable(b"elsewhere").unwrap().advance().unwrap();
    leave_a_file(&old);
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (owner, listed) = boot
        .open(|head| {
            let listed = head.files();
            Ok((head.verify(b"elsewhere")?, listed))
        })
        .unwrap();
    assert_eq!((listed, owner.files()), (vec![], vec![]));
    save(&owner, "here").unwrap();
    assert_eq!(labels_after_a_claim(&site).unwrap(), ["note"]);
}

/// As that release would have left the head `state`: with no record, and a digest that covers no gap.
pub fn pass_for_release_0_3(site: &Site, counter: u64, state: &[u8]) {
    fs::remove_file(record(site).0).unwrap();
    let sealing_key = site.mesh.launch("notes").sealing_key;
    let key = sealing_key.derive("tallyguard bare digest", &counter.to_le_bytes());
    let mut cell = site.mesh.cell();
    let Some(VolumeState::Live(head)) = cell.volumes.values_mut().next() else { panic!() };
    head.digest.0[8..].copy_from_slice(&blake3::keyed_hash(key.expose(), state).as_bytes()[8..]);
}

fn fenced_by_release_0_3(site: &Site) -> Owner {
    let (old, _) = site.open("disk").unwrap();
    pass_for_release_0_3(site, save(&site.open("disk").unwrap().0, "new").unwrap(), b"new");
    old
}

#[test]
fn a_state_of_an_earlier_release_needs_no_record() {
    let site = Site::new();
    fenced_by_release_0_3(&site);
    assert_eq!(site.open("disk").unwrap().1, "new");
}

/// This is a limit: no record has that gap, so nothing tells the file from an acked one.
#[test]
fn a_stray_stays_if_its_gap_was_never_recorded() {
    let site = Site::new();
    leave_a_file(&fenced_by_release_0_3(&site));
    assert_eq!(labels_after_a_claim(&site).unwrap(), ["stray", "note"]);
    assert_eq!(site.open("disk").unwrap().1, "new");
}
