//! A boot lists no file below the head that was never acked.

use crate::{Site, files, save, stage};
use std::fs;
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
    assert_eq!(site.open("disk").unwrap().1, "kept");
}

#[test]
#[should_panic(expected = "a stray is listed")]
fn known_issue_a_stray_stays_if_its_gap_was_never_recorded() {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    save(&site.open("disk").unwrap().0, "new").unwrap();
    // Release 0.3 wrote no record of its claim's gap.
    let record = files(&site.dir("disk")).pop().unwrap();
    assert_eq!(record.extension().unwrap(), "gaps");
    fs::remove_file(record).unwrap();
    leave_a_file(&old);
    assert_eq!(labels_at_boot(&site), ["note"], "a stray is listed");
}
