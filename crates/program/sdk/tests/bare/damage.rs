//! Damage to bytes that a state already covers. The cheap checks find most of it, and a boot all of it.

use crate::{Site, append, bytes_read, files, load, save, stage_append, start_log};
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_sdk::bare::Head;
use tallyguard_sdk::{Code, Error};

/// Before Linux 6.13, writes within one tick leave the same time.
fn let_the_clock_tick() {
    std::thread::sleep(Duration::from_millis(30));
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Next {
    Append,
    OtherFile,
    /// The writer's own change comes after the damage, and its file is then closed.
    TakeBack,
    Closed,
    Successor,
    SuccessorOfClosed,
}

/// `damage` comes to a log that had a backup at half its length. Returns how the next write fails.
fn write_after(next: Next, damage: impl Fn(&Site)) -> Option<Code> {
    let site = Site::new();
    let (mut owner, _) = site.open("disk").unwrap();
    let (born, log) = start_log(&owner, &[1; 50_000]);
    site.copy("disk", "backup");
    append(&owner, &log, &[1; 50_000]).unwrap();
    let mut log = Some(log).filter(|_| !matches!(next, Next::Closed | Next::SuccessorOfClosed));
    if matches!(next, Next::Successor | Next::SuccessorOfClosed) {
        owner = site.open_on(born, "log");
    }
    let_the_clock_tick();
    damage(&site);
    if let Some(mut log) = log.take_if(|_| next == Next::TakeBack) {
        log.write_all(b"x").and(log.take_back()).unwrap();
    }
    let head = site.mesh.cell().volumes.clone();
    let written = match log.as_ref().filter(|_| next == Next::Append) {
        Some(log) => append(&owner, log, b"x"),
        None => save(&owner, "next"),
    };
    assert_eq!(site.mesh.cell().volumes == head, written.is_err());
    written.err().map(|it| it.code())
}

#[test]
fn the_next_write_fails_after_damage_that_shows_but_not_after_a_write_that_changed_nothing() {
    use Next::*;
    let put = |byte| {
        move |site: &Site| {
            let log = site.hosts_file("disk", "log");
            // `cp -a` puts the time back.
            let modified = log.metadata().unwrap().modified().unwrap();
            log.write_all_at(&[byte], 70_000).and(log.set_modified(modified)).unwrap();
        }
    };
    let restore = |site: &Site| site.copy("backup", "disk");
    let restore_and_pad = |site: &Site| {
        restore(site);
        site.hosts_file("disk", "log").set_len(100_000).unwrap();
    };
    for next in [Append, OtherFile, TakeBack, Closed, Successor, SuccessorOfClosed] {
        assert_eq!(write_after(next, put(1)), None, "{next:?}");
        assert_eq!(write_after(next, put(0)), Some(Code::Io), "{next:?}");
        assert_eq!(write_after(next, restore), Some(Code::Io), "{next:?}");
        assert_eq!(write_after(next, restore_and_pad), Some(Code::Io), "{next:?}");
    }
}

#[test]
fn nobody_may_cut_the_zeros_off_a_file() {
    for (is_open, has_successor) in [(true, false), (false, false), (true, true), (false, true)] {
        let site = Site::new();
        let (mut owner, _) = site.open("disk").unwrap();
        let (born, log) = start_log(&owner, &[[1; 32], [0; 32]].concat());
        let _log = is_open.then_some(log);
        if has_successor {
            owner = site.open_on(born, "log");
        }
        site.hosts_file("disk", "log").set_len(32).unwrap();
        assert_eq!(save(&owner, "lost").unwrap_err().code(), Code::Io);
    }
}

/// Between a file's first sync and its advance, an append of the writer's own moves its time.
#[test]
fn a_file_is_checked_from_its_sync_on() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    let mut log = draft.create("log").unwrap();
    log.write_all(&[1; 50_000]).unwrap();
    let synced = draft.sync(b"").unwrap();
    let_the_clock_tick();
    site.hosts_file("disk", "log").write_all_at(&[0], 30_000).unwrap();
    log.write_all(b"later").unwrap();
    synced.advance().unwrap();
    assert_eq!(save(&owner, "lost").unwrap_err().code(), Code::Io);
}

/// This is a limit. The damage comes after the last check, and takes the volume whatever is acked.
#[test]
fn a_boot_refuses_a_log_whose_synced_bytes_were_damaged_before_their_ack() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (born, log) = start_log(&owner, b"");
    append(&owner, &log, &[1; 50_000]).unwrap();
    drop(stage_append(&owner, &log, b"last").unwrap());
    let mut draft = owner.draft().unwrap();
    draft.include(&log).unwrap();
    let synced = draft.sync(&fs::read(&files(&site.dir("disk"))[0]).unwrap()).unwrap();
    site.copy("disk", "sound");
    site.hosts_file("disk", "log").write_all_at(&[0], 45_000).unwrap();
    synced.advance().unwrap();
    let load = |head: &Head| {
        let mut state = Vec::new();
        head.open(born, "log")?.read_to_end(&mut state)?;
        Ok::<_, Error>((head.verify(&state)?, ()))
    };
    let boot = |dir| site.mesh.boot_bare("notes", &site.dir(dir)).unwrap().open(load).map(drop);
    assert_eq!(boot("disk").unwrap_err().code(), Code::Corrupt);
    boot("sound").unwrap();
}

#[test]
fn no_hole_is_read_by_a_boot_or_the_write_after_a_backup_by_hard_links() {
    let site = Site::new();
    let (born, _) = start_log(&site.open("disk").unwrap().0, b"");
    // A program of release 0.6 could leave such a file.
    site.hosts_file("disk", "log").write_all_at(b"end", 1 << 30).unwrap();
    let before = bytes_read();
    let owner = site.open_on(born, "log");
    let_the_clock_tick();
    fs::hard_link(&files(&site.dir("disk"))[0], site.dir("backup").join("log")).unwrap();
    save(&owner, "next").unwrap();
    assert!(bytes_read() - before < 256 << 20);

    let log = site.hosts_file("disk", "log");
    let_the_clock_tick();
    log.write_all_at(b"x", 50).and(log.set_modified(UNIX_EPOCH)).unwrap();
    assert_eq!(save(&owner, "lost").unwrap_err().code(), Code::Io);
}

#[test]
fn no_successor_acks_once_a_backup_has_overwritten_a_log_that_no_draft_included() {
    let site = Site::new();
    let (old, _) = site.open("disk").unwrap();
    let (born, mut log) = start_log(&old, b"the first record");
    site.copy("disk", "backup");
    log.write_all(b"a second record").unwrap();
    save(&old, "an index of both").unwrap();

    let boot = site.mesh.boot_bare("notes", &site.dir("disk")).unwrap();
    let (new, _) = boot.open(|head| head.open(born, "log").and_then(|_| load(head))).unwrap();
    site.copy("backup", "disk");
    assert_eq!(save(&new, "new").map_err(|it| it.code()), Err(Code::Io));
}
