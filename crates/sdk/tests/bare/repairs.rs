//! Boots that find the marker of a launch whose sync never ended, or a copy that is still being made.

use crate::{Site, files, load, save};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use tallyguard_sdk::bare::{Head, Owner, Verified};
use tallyguard_sdk::{Code, Error, Stall};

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

type Change = fn(&File) -> std::io::Result<()>;

#[test]
fn a_predecessor_may_take_back_what_the_head_lacks() {
    change_a_log_under_a_successor(
        [|log| log.set_len(10), |log| log.write_all_at(b"other", 10)],
        Ok(()),
    );
}

#[test]
fn a_successor_acks_nothing_once_its_log_has_lost_what_the_head_has() {
    change_a_log_under_a_successor(
        [|log| log.set_len(9), |log| log.write_all_at(b"x", 9)],
        Err(Code::Io),
    );
}

/// The head covers 10 of the log's 15 bytes. `outcome` is that of the successor's next write.
fn change_a_log_under_a_successor(changes: [Change; 2], outcome: Result<(), Code>) {
    for (case, change) in (0..8).flat_map(|case| changes.map(|it| (case, it))) {
        let [has_marker, changes_in_the_boot, has_advanced] = [1, 2, 4].map(|bit| case & bit != 0);
        let site = Site::new();
        let old =
            if has_marker { owner_beside_a_marker(&site) } else { site.open("disk").unwrap().0 };
        let mut draft = old.draft().unwrap();
        let mut log = draft.create("log").unwrap();
        log.write_all(b"first").unwrap();
        let born = draft.sync(b"").unwrap().advance().unwrap();
        let mut append = |record| {
            let mut draft = old.draft().unwrap();
            log.write_all(record).unwrap();
            draft.include(&log).unwrap();
            draft.sync(b"").unwrap()
        };
        append(b"acked").advance().unwrap();
        let acked = site.mesh.cell().volumes.clone();
        let unacked = append(b"never");
        if has_advanced {
            // As if the advance were still on its way, and lost to the claim.
            unacked.advance().unwrap();
            site.mesh.cell().volumes = acked;
        }

        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        let opened = boot.open(|head| {
            head.open(born, "log")?;
            Ok((head.verify(b"")?, changes_in_the_boot.then(|| change(&log)).transpose()?))
        });
        let (new, _) = opened.unwrap();
        change(&log).unwrap();
        // A boot beside a marker has replaced the log, which the predecessor then cannot reach.
        let outcome = if has_marker && !changes_in_the_boot { Ok(()) } else { outcome };
        assert_eq!(save(&new, "new").map(drop).map_err(|it| it.code()), outcome, "case {case}");
    }
}

/// Boots while a copy brings the rest of the note, which the loader reads. If `is_lost`, the cache then
/// drops some of the new bytes, before the 16 that a sync compares. Returns how the first write ends.
fn write_on_a_growing_copy(site: &Site, is_sized: bool, is_lost: bool) -> Result<u64, Error> {
    let path = files(&site.dir("disk")).remove(0);
    let whole = fs::read(&path).unwrap();
    let note = File::create(path).unwrap();
    note.write_all_at(&whole[..10], 0).unwrap();
    note.set_len(if is_sized { whole.len() as u64 } else { 10 }).unwrap();
    let mut rest = Some(&whole[10..]);
    let (owner, _) = site.mesh.boot_bare("notes", &site.dir("disk"))?.open(|head| {
        let Some(rest) = rest.take() else { return load(head) };
        note.write_all_at(rest, 10)?;
        let loaded = load(head).unwrap();
        if is_lost {
            note.write_all_at(&[!rest[0]], 10)?;
        }
        Ok(loaded)
    })?;
    let mut draft = owner.draft()?;
    draft.create("other")?;
    draft.sync(b"")?.advance()
}

#[test]
fn no_write_rests_on_bytes_that_a_copy_added_during_the_boot_and_the_cache_lost() {
    for case in 0..8 {
        let [has_marker, is_sized, is_lost] = [1, 2, 4].map(|bit| case & bit != 0);
        let site = Site::new();
        owner_beside_a_marker(&site).close().unwrap();
        if !has_marker {
            fs::remove_file(files(&site.dir("disk")).pop().unwrap()).unwrap();
        }
        site.copy("disk", "original");
        let written = write_on_a_growing_copy(&site, is_sized, is_lost);
        if is_lost {
            assert_eq!(written.map_err(|it| it.code()), Err(Code::Corrupt), "case {case}");
            assert_eq!(site.open("original").unwrap().1, "second");
        } else {
            written.unwrap();
        }
    }
}

#[test]
fn a_copy_that_never_stops_claims_nothing_but_an_owners_appends_keep_no_successor_out() {
    for is_a_copy in [false, true] {
        let site = Site::new();
        let old = owner_beside_a_marker(&site);
        let mut draft = old.draft().unwrap();
        let own_log = draft.create("log").unwrap();
        draft.sync(b"").unwrap().advance().unwrap();
        site.copy("disk", "copy");
        let copied = File::create(&files(&site.dir("copy"))[1]).unwrap();
        let (dir, log) = if is_a_copy { ("copy", copied) } else { ("disk", own_log) };
        let mut look = 0;

        let boot = site.mesh.boot_bare("notes", &site.dir(dir)).unwrap();
        let opened = boot.open(|head| {
            look += 1;
            // The copy fills the log in from its end.
            let at = if is_a_copy { 100 - look } else { look };
            Ok((head.verify(b"")?, log.write_all_at(b"x", at)?))
        });
        if is_a_copy {
            assert_eq!(opened.unwrap_err(), Error::Unavailable(Stall::Contested));
            old.confirm().unwrap();
        } else {
            save(&opened.unwrap().0, "new").unwrap();
        }
    }
}

/// An owner whose state is a log of one record. With no lock, that looks like a mirror's copy.
fn owner_with_an_unlocked_log(site: &Site) -> (Owner, File) {
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    let mut log = draft.create("log").unwrap();
    log.write_all(b"record").unwrap();
    draft.sync(b"record").unwrap().advance().unwrap();
    log.unlock().unwrap();
    (owner, log)
}

fn load_log(head: &Head) -> Result<(Verified, ()), Error> {
    let log = std::io::read_to_string(head.open(head.counter().unwrap(), "log")?)?;
    Ok((head.verify(log.get(..6).unwrap_or_default().as_bytes())?, ()))
}

#[test]
fn a_copy_that_is_appended_to_under_every_load_claims_nothing() {
    for zeros in [6, 1000] {
        let site = Site::new();
        let (old, _) = owner_with_an_unlocked_log(&site);
        site.copy("disk", "copy");
        let mut log = File::options().write(true).open(&files(&site.dir("copy"))[0]).unwrap();
        log.write_all(b"record").unwrap();
        log.set_len(zeros).unwrap();
        let boot = site.mesh.boot_bare("notes", &site.dir("copy")).unwrap();
        let opened = boot.open(|head| log.write_all(b"more").map(|()| load_log(head))?);
        assert_eq!(opened.unwrap_err(), Error::Unavailable(Stall::Contested));
        old.confirm().unwrap();
        assert_eq!(files(&site.dir("copy")).len(), 1);
    }
}

#[test]
fn appends_to_a_log_that_has_no_lock_keep_no_successor_out() {
    let site = Site::new();
    let (old, mut log) = owner_with_an_unlocked_log(&site);
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let opened = boot.open(|head| log.write_all(b"more").map(|()| load_log(head))?);
    save(&opened.expect("no successor boots").0, "new").unwrap();
    assert_eq!(old.confirm(), Err(Error::Fenced));
}

#[test]
fn no_claim_rests_on_bytes_that_came_or_went_after_a_changing_file_was_synced() {
    // Whether the copy has the end of the record before each load, and after it.
    for steps in [[(true, false), (true, false)], [(true, true), (true, false)]] {
        let site = Site::new();
        let (old, log) = owner_with_an_unlocked_log(&site);
        let set = |is_whole| if is_whole { log.write_all_at(b"ord", 3) } else { log.set_len(3) };
        let mut steps = steps.into_iter();
        let opened = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(|head| {
            let (before, after) = steps.next().unwrap_or_default();
            set(before)?;
            let loaded = load_log(head);
            set(after)?;
            loaded
        });
        assert_eq!(opened.unwrap_err().code(), Code::Corrupt);
        old.confirm().unwrap();
        assert_eq!(files(&site.dir("disk")).len(), 1);
    }
}

#[test]
fn nor_do_they_if_the_log_has_reserved_room_or_its_maker_is_fenced_already() {
    let site = Site::new();
    let (old, mut log) = owner_with_an_unlocked_log(&site);
    log.set_len(1000).unwrap();
    for state in ["record", "new"] {
        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        let opened =
            boot.open(|head| Ok((head.verify(state.as_bytes())?, log.write_all(b"more")?)));
        save(&opened.expect("no successor boots").0, "new").unwrap();
    }
    assert_eq!(old.confirm(), Err(Error::Fenced));
}

#[test]
fn a_predecessor_may_take_back_an_append_though_other_launches_have_written_since() {
    for (length, outcome) in [(6, Ok(())), (5, Err(Code::Io))] {
        let site = Site::new();
        let (old, mut log) = owner_with_an_unlocked_log(&site);
        log.lock().and_then(|()| log.write_all(b"never acked")).unwrap();
        let launch = |state: &str| {
            let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
            let load =
                |it: &Head| Ok((it.verify(state.as_bytes())?, it.open(old.epoch() + 1, "log")?));
            boot.open(load).unwrap().0
        };
        ["record", "new"].iter().for_each(|state| _ = save(&launch(state), "new").unwrap());
        let last = launch("new");
        log.set_len(length).unwrap();
        assert_eq!(save(&last, "last").map(drop).map_err(|it| it.code()), outcome);
    }
}

/// Expected to fail: with no notice, the log is like a copy that is still being made.
#[test]
#[should_panic = "no successor boots: Unavailable(Contested)"]
fn known_issue_an_unlocked_log_whose_owner_has_closed_keeps_no_successor_out() {
    let site = Site::new();
    let (old, mut log) = owner_with_an_unlocked_log(&site);
    old.close().unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    boot.open(|head| log.write_all(b"more").map(|()| load_log(head))?).expect("no successor boots");
}

/// Expected to fail: with no notice, a successor must take all of a log for part of its state.
#[test]
#[should_panic = "has been cut short"]
fn known_issue_a_predecessor_that_has_closed_may_take_back_an_append() {
    let site = Site::new();
    let (old, mut log) = owner_with_an_unlocked_log(&site);
    log.write_all(b"never acked").unwrap();
    old.close().unwrap();
    let (new, ()) =
        site.mesh.boot_bare("notes", &site.dir("disk")).unwrap().open(load_log).unwrap();
    log.set_len(6).unwrap();
    save(&new, "new").unwrap();
}
