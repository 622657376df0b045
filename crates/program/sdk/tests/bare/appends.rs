//! What a program can do with a writer.

use crate::{Site, append, bytes_read, files, save, stage, stage_append, start_log};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tallyguard_sdk::Code;

fn content(site: &Site, label: &str) -> String {
    std::io::read_to_string(site.hosts_file("disk", label)).unwrap()
}

#[test]
fn short_records_may_follow_a_long_one_that_was_taken_back() {
    for was_synced in [false, true] {
        let site = Site::new();
        let (owner, _) = site.open("disk").unwrap();
        let (_, mut log) = start_log(&owner, b"kept");
        log.write_all(&[b'x'; 40]).unwrap();
        if was_synced {
            drop(stage_append(&owner, &log, b"").unwrap());
        }
        log.take_back().unwrap();
        assert_eq!(log.length(), 4);
        save(&owner, "goes on").unwrap();
        (0..10).for_each(|_| _ = append(&owner, &log, b"short").unwrap());
        assert_eq!(content(&site, "log"), "kept".to_owned() + &"short".repeat(10));
    }
}

#[test]
fn a_busy_log_proves_each_ack_but_the_last() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (mut acked, log) = start_log(&owner, b"first");
    for _ in 0..3 {
        let next = stage_append(&owner, &log, b"next").unwrap();
        let (proofs, _) = crate::site::proofs_and_files(&site.dir("disk"));
        assert_eq!(proofs.len(), 1);
        assert!(proofs[0].to_str().unwrap().contains(&format!("acked-{acked:016x}")));
        acked = next.advance().unwrap();
    }
}

#[test]
fn nothing_that_an_advance_covers_is_taken_back_even_before_its_ack() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (_, mut log) = start_log(&owner, b"acked");
    let synced = stage_append(&owner, &log, b", in doubt").unwrap();
    log.write_all(b", after the sync").unwrap();
    let silent_mesh = site.mesh.cell();
    let in_flight = synced.start_advance();
    log.take_back().unwrap();
    drop(silent_mesh);
    in_flight.wait().unwrap();
    assert_eq!(content(&site, "log"), "acked, in doubt");
}

#[test]
fn no_state_is_advanced_to_once_its_bytes_are_taken_back() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let logs = [(); 2].map(|()| start_log(&owner, b"acked").1);
    let head = site.mesh.cell().volumes.clone();
    let mut draft = owner.draft().unwrap();
    for mut log in [&logs[0], &logs[1], &logs[0]] {
        log.write_all(b"first").unwrap();
        draft.include(log).unwrap();
    }
    let synced = draft.sync(b"").unwrap();
    logs[1].take_back().and((&logs[1]).write_all(b"other")).unwrap();
    assert_eq!(synced.advance().unwrap_err().code(), Code::BadRequest);
    assert_eq!(site.mesh.cell().volumes, head);
    logs[0].take_back().unwrap();
    assert_eq!(logs[0].length(), 5);
    append(&owner, &logs[1], b"goes on").unwrap();
}

#[test]
fn a_draft_may_read_a_file_that_it_has_not_finished_and_start_it_again() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut draft = owner.draft().unwrap();
    let mut file = draft.create("index").unwrap();
    file.write_all(b"first try").unwrap();
    let mut read = String::new();
    owner.open(draft.counter(), "index").unwrap().read_to_string(&mut read).unwrap();
    file.take_back().and(file.write_all(b"other")).unwrap();
    draft.sync(b"").unwrap().advance().unwrap();
    save(&owner, "goes on").unwrap();
    assert_eq!([read, content(&site, "index")], ["first try", "other"]);
}

#[test]
fn the_sync_of_a_draft_that_has_lost_its_files_to_a_later_one_ends_nothing() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let mut superseded = owner.draft().unwrap();
    superseded.create("note").unwrap().write_all(b"late").unwrap();
    save(&owner, "kept").unwrap();
    let refused = superseded.sync(b"late").and_then(|it| it.advance());
    assert_eq!(refused.unwrap_err().code(), Code::BadRequest);
    save(&owner, "goes on").unwrap();
}

#[test]
fn another_thread_may_append_and_take_back_during_syncs() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let ((_, log), is_over) = (start_log(&owner, b""), AtomicBool::new(false));
    let outcomes: Vec<_> = std::thread::scope(|threads| {
        threads.spawn(|| {
            for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
                if round % 50 == 0 { log.take_back() } else { (&log).write_all(b"ab") }.unwrap();
                std::thread::sleep(std::time::Duration::from_micros(50));
            }
        });
        let outcomes = (0..200).map(|_| append(&owner, &log, b"ab").err().map(|it| it.code()));
        (outcomes.collect(), is_over.store(true, Relaxed)).0
    });
    assert!(outcomes.iter().all(|it| matches!(it, None | Some(Code::BadRequest))), "{outcomes:?}");
    append(&owner, &log, b"ab").unwrap();
    assert_eq!(content(&site, "log"), "ab".repeat(log.length() as usize / 2));
}

#[test]
fn reserved_room_is_no_part_of_a_file_is_never_read_and_outlasts_a_take_back() {
    const ROOM: u64 = 16 << 20;
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (_, mut log) = start_log(&owner, b"first");
    log.reserve(ROOM).unwrap();
    log.reserve(u64::MAX).unwrap_err();
    log.write_all(b"taken back").and(log.take_back()).unwrap();
    let before = bytes_read();
    append(&owner, &log, b", second").unwrap();
    assert!(bytes_read() - before < ROOM / 4);
    assert!(files(&site.dir("disk"))[0].metadata().unwrap().blocks() * 512 >= ROOM);
    assert_eq!(content(&site, "log"), "first, second");
}

#[test]
fn an_append_does_not_read_its_whole_log() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (_, log) = start_log(&owner, &vec![1; 8 << 20]);
    let before = bytes_read();
    (0..20).for_each(|_| _ = append(&owner, &log, b"record").unwrap());
    assert!(bytes_read() - before < 1 << 20);
}

#[test]
fn no_state_is_acked_on_damaged_bytes_of_a_log_that_its_draft_did_not_include() {
    for is_dropped in [false, true] {
        let site = Site::new();
        let (owner, _) = site.open("disk").unwrap();
        let (_, mut log) = start_log(&owner, b"acked");
        save(&owner, "old").unwrap();
        log.write_all(b", forgotten").unwrap();
        let _log = Some(log).filter(|_| !is_dropped);
        site.hosts_file("disk", "log").write_all_at(b"x", 10).unwrap();
        assert_eq!(save(&owner, "needs them").unwrap_err().code(), Code::Io);
        assert_eq!(site.open("disk").unwrap().1, "old");
    }
}

#[test]
fn nothing_is_taken_back_that_a_state_may_need_though_its_draft_did_not_include_it() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (_, mut log) = start_log(&owner, b"acked");
    log.write_all(b", forgotten").unwrap();
    save(&owner, "needs them").unwrap();
    assert_eq!(log.take_back().unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(content(&site, "log"), "acked, forgotten");

    append(&owner, &log, b", included").unwrap();
    log.write_all(b", given up").and(log.take_back()).unwrap();
    assert_eq!(content(&site, "log"), "acked, forgotten, included");

    log.write_all(b", forgotten").unwrap();
    let synced = stage(&owner, "needs them").unwrap();
    log.take_back().unwrap();
    assert_eq!(synced.advance().unwrap_err().code(), Code::BadRequest);
}

#[test]
fn a_log_whose_writer_is_dropped_stays_open_only_until_its_bytes_are_covered() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let is_open = || site.hosts_file("disk", "log").try_lock_shared().is_err();
    let mut draft = owner.draft().unwrap();
    let mut log = draft.create("log").unwrap();
    let synced = draft.sync(b"").unwrap();
    log.write_all(b"as a buffer writes when it is dropped").unwrap();
    drop(log);
    synced.advance().unwrap();
    assert!(is_open());
    save(&owner, "covers them").unwrap();
    assert!(!is_open());
}

#[test]
fn the_new_bytes_of_a_log_that_is_retired_do_not_matter() {
    let site = Site::new();
    let (owner, _) = site.open("disk").unwrap();
    let (_, mut log) = start_log(&owner, b"acked");
    log.write_all(b", given up").unwrap();
    let mut draft = owner.draft().unwrap();
    draft.replace("log").unwrap();
    let synced = draft.sync(b"").unwrap();
    log.take_back().unwrap();
    synced.advance().unwrap();
    log.write_all(b", too late").unwrap();
    save(&owner, "goes on").unwrap();
}
