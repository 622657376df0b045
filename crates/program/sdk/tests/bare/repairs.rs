//! Boots that find the marker of a launch whose sync never ended, or a copy that is still being made.

use crate::{Site, append, files, load, save, stage_append, start_log};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use tallyguard_sdk::bare::{FileWriter, Head, Owner, Verified};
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
fn a_predecessors_append_stops_no_successor_but_lost_data_does() {
    for is_lost in [false, true] {
        let site = Site::new();
        let (_, log) = start_log(&owner_beside_a_marker(&site), &[1; 20_000]);
        let hosts = site.hosts_file("disk", "log");
        let change =
            || if is_lost { hosts.write_all_at(&[2], 19_999) } else { (&log).write_all(b"x") };
        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        let opened = boot.open(|head| Ok((head.verify(b"")?, change()?)));
        assert_eq!(
            save(&opened.unwrap().0, "new").err().map(|it| it.code()),
            is_lost.then_some(Code::Io)
        );
    }
}

/// It gets the predecessor's writer, and the host's way to the same file.
type Change = fn(&FileWriter, &File) -> std::io::Result<()>;

#[test]
fn a_predecessor_may_take_back_what_the_head_lacks() {
    change_a_log_under_a_successor(
        [|log, _| log.take_back(), |mut log, _| log.take_back().and(log.write_all(b"other"))],
        Ok(()),
    );
}

#[test]
fn a_successor_acks_nothing_once_its_log_has_lost_what_the_head_has() {
    change_a_log_under_a_successor(
        [|_, log| log.set_len(9), |_, log| log.write_all_at(b"x", 9)],
        Err(Code::Io),
    );
}

/// The head covers 10 of the log's 15 bytes. `outcome` is that of the successor's next write.
fn change_a_log_under_a_successor(changes: [Change; 2], outcome: Result<(), Code>) {
    let play = |case: u8, change: Change| {
        let [has_marker, changes_in_the_boot, has_advanced, has_closed] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let site = Site::new();
        let old =
            if has_marker { owner_beside_a_marker(&site) } else { site.open("disk").unwrap().0 };
        let (born, log) = start_log(&old, b"first");
        append(&old, &log, b"acked").unwrap();
        let acked = site.mesh.cell().volumes.clone();
        let mut unacked = Some(stage_append(&old, &log, b"never").unwrap());
        let advanced = unacked.take_if(|_| has_advanced).map(|it| it.advance().unwrap());
        if has_closed {
            old.close().unwrap();
        }
        if let Some(counter) = advanced {
            // As if the advance were still on its way, and lost to the claim.
            fs::remove_file(crate::site::await_proof(&site.dir("disk"), counter)).unwrap();
            site.mesh.cell().volumes = acked;
        }

        let hosts = site.hosts_file("disk", "log");
        let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
        let opened = boot.open(|head| {
            head.open(born, "log")?;
            Ok((head.verify(b"")?, changes_in_the_boot.then(|| change(&log, &hosts)).transpose()?))
        });
        let (new, _) = opened.unwrap();
        change(&log, &hosts).unwrap();
        // A boot beside a marker has replaced the log, which neither of them can then reach.
        let outcome = if has_marker && !changes_in_the_boot { Ok(()) } else { outcome };
        assert_eq!(save(&new, "new").map(drop).map_err(|it| it.code()), outcome, "case {case}");
    };
    // Some cases wait for their owner to idle.
    std::thread::scope(|scope| {
        for (case, change) in (0..16).flat_map(|case| changes.map(|it| (case, it))) {
            scope.spawn(move || play(case, change));
        }
    });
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
        let (_, mut own_log) = start_log(&old, b"");
        site.copy("disk", "copy");
        let copied = File::create(&files(&site.dir("copy"))[1]).unwrap();
        let dir = if is_a_copy { "copy" } else { "disk" };
        let mut look = 0;

        let boot = site.mesh.boot_bare("notes", &site.dir(dir)).unwrap();
        let opened = boot.open(|head| {
            look += 1;
            // The copy fills the log in from its end.
            let written = if is_a_copy {
                copied.write_all_at(b"x", 100 - look)
            } else {
                own_log.write_all(b"x")
            };
            Ok((head.verify(b"")?, written?))
        });
        if is_a_copy {
            assert_eq!(opened.unwrap_err(), Error::Unavailable(Stall::Contested));
            old.confirm().unwrap();
        } else {
            save(&opened.unwrap().0, "new").unwrap();
        }
    }
}

/// An owner whose state is a log of one record.
fn owner_with_a_log(site: &Site) -> (Owner, FileWriter) {
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    let mut log = draft.create("log").unwrap();
    log.write_all(b"record").unwrap();
    draft.sync(b"record").unwrap().advance().unwrap();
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
        let (old, _) = owner_with_a_log(&site);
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
fn appends_keep_no_successor_out_though_their_owner_is_closed_or_fenced() {
    for has_closed in [false, true] {
        let site = Site::new();
        let (old, mut log) = owner_with_a_log(&site);
        log.reserve(1000).unwrap();
        if has_closed {
            old.close().unwrap();
        }
        for state in ["record", "new"] {
            let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
            let opened =
                boot.open(|head| Ok((head.verify(state.as_bytes())?, log.write_all(b"more")?)));
            save(&opened.expect("no successor boots").0, "new").unwrap();
        }
    }
}

#[test]
fn no_claim_rests_on_bytes_that_came_or_went_after_a_changing_file_was_synced() {
    // Whether the copy has the end of the record before each load, and after it.
    for steps in [[(true, false), (true, false)], [(true, true), (true, false)]] {
        let site = Site::new();
        let (old, _) = owner_with_a_log(&site);
        let log = site.hosts_file("disk", "log");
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
fn a_predecessor_may_take_back_an_append_though_other_launches_have_written_since() {
    for (is_cut, outcome) in [(false, Ok(())), (true, Err(Code::Io))] {
        let site = Site::new();
        let (old, mut log) = owner_with_a_log(&site);
        log.write_all(b"never acked").unwrap();
        let launch = |state: &str| {
            let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
            let load =
                |it: &Head| Ok((it.verify(state.as_bytes())?, it.open(old.epoch() + 1, "log")?));
            boot.open(load).unwrap().0
        };
        ["record", "new"].iter().for_each(|state| _ = save(&launch(state), "new").unwrap());
        let last = launch("new");
        if is_cut { site.hosts_file("disk", "log").set_len(5) } else { log.take_back() }.unwrap();
        assert_eq!(save(&last, "last").map(drop).map_err(|it| it.code()), outcome);
    }
}

/// Such a program has the file itself, and may have filled it with zeros.
#[test]
fn a_predecessor_of_release_0_6_may_append_over_its_zeros_and_cut_them_off() {
    let site = Site::new();
    let (born, _) = start_log(&owner_beside_a_marker(&site), &[[1; 32], [0; 32]].concat());
    let log = site.hosts_file("disk", "log");
    log.lock().unwrap();
    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let opened = boot.open(|head| {
        head.open(born, "log")?;
        log.write_all_at(b"x", 32).and(log.set_len(33))?;
        Ok((head.verify(b"")?, ()))
    });
    save(&opened.unwrap().0, "new").unwrap();
}

/// It holds the `flock`, and does not say how much of its log is fixed.
#[test]
fn a_predecessor_of_release_0_6_may_take_back_an_append() {
    let site = Site::new();
    let (born, _) = start_log(&site.open("disk").unwrap().0, b"acked");
    let log = site.hosts_file("disk", "log");
    log.lock().and(log.write_all_at(b", never acked", 5)).unwrap();
    let new = site.open_on(born, "log");
    log.set_len(5).unwrap();
    save(&new, "new").unwrap();
    fs::remove_file(&files(&site.dir("disk"))[0]).unwrap();
    assert_eq!(save(&new, "lost").unwrap_err().code(), Code::Io);
}
