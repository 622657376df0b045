//! The note of a log, and reading just what it names.

use super::record_files::jobs_of;
use super::*;
use std::time::Duration;
use tallyguard_control::data_dir::store_end;
use tallyguard_protocol::disk::SyncedLog;

impl Written {
    fn noted(&self) -> SyncedLog {
        self.log.note().close().synced.as_ref().unwrap().0
    }

    fn read_as(&self, noted: SyncedLog) -> Result<Vec<u64>, NotAsNoted> {
        read_vouched::<Loggable, _>(&self.dir, &self.keys, noted, |all| {
            all.map(|it| it.0).collect()
        })
    }
}

#[test]
fn a_note_names_every_synced_record_and_no_later_one() {
    let mut log = Written::honest();
    log.append(2, 10);
    log.append(10, 1 << 20);
    let noted = log.noted();
    log.append(3, 10);
    assert_eq!(log.read_as(noted).unwrap(), numbers(0..=12));
    log.replace();
    assert!(matches!(log.read_as(noted), Err(NotAsNoted::Checkpoint(_))));
    assert_eq!(log.read_as(log.noted()).unwrap(), [15]);
}

#[test]
fn an_old_copy_or_a_log_forged_with_the_sealing_key_does_not_pass() {
    let [mut log, mut old, mut forged] = [(); 3].map(|()| Written::honest());
    log.append(3, 10);
    old.append(2, 10);
    forged.append(1, 11);
    forged.append(2, 10);
    assert!(matches!(old.read_as(log.noted()), Err(NotAsNoted::Short(1))));
    assert!(matches!(forged.read_as(log.noted()), Err(NotAsNoted::Altered)));
    let unread = read_vouched::<Loggable, _>(&forged.dir, &forged.keys, log.noted(), |_| ());
    assert!(matches!(unread, Err(NotAsNoted::Altered)), "a replay may stop early");
}

#[test]
fn nor_does_a_forged_file_of_records() {
    let (log, forged) = (Written::with_records(120), Written::with_records(121));
    assert_eq!(log.read_as(log.noted()).unwrap().last(), Some(&120));
    fs::copy(forged.path(LogFileKind::Records, 1), log.path(LogFileKind::Records, 1)).unwrap();
    assert_eq!(log.read().last(), Some(&120));
    assert!(matches!(log.read_as(log.noted()), Err(NotAsNoted::Checkpoint(_))));
}

#[test]
fn a_checkpoint_at_hand_is_used_only_if_it_is_the_noted_one() {
    let (log, other) = (Written::with_records(120), Written::with_records(121));
    let open = |it: &Written| open_checkpoint(&it.dir, &it.keys, it.noted().checkpoint).unwrap();
    let last = |at_hand| {
        let last = |all: &mut dyn Iterator<Item = Loggable>| all.last().unwrap().0;
        read_vouched_with(&log.dir, &log.keys, log.noted(), at_hand, last)
    };
    assert_eq!(last(open(&other)).unwrap(), 120);
    let noted = open(&log);
    fs::remove_file(log.path(LogFileKind::Records, 1)).unwrap();
    assert_eq!(last(noted).unwrap(), 120);
    assert!(matches!(last(open(&other)), Err(NotAsNoted::Checkpoint(_))));
}

#[test]
fn whenever_the_gate_closes_the_disk_keeps_what_the_note_names() {
    let log = Written::with_records(100);
    for turn in 101..200 {
        log.log.submit(jobs_of(turn));
        std::thread::sleep(Duration::from_micros(turn % 10 * 200));
        let closed = log.log.note().close();
        std::thread::sleep(Duration::from_millis(turn % 3 * 5));
        let last = *log.read_as(closed.synced.as_ref().unwrap().0).unwrap().last().unwrap();
        let told = log.told.try_recv().ok();
        assert!(last == turn || (last == turn - 1 && told.is_none()), "{last} in turn {turn}");
        drop(closed);
        assert_eq!(told.unwrap_or_else(|| log.told.recv().unwrap()), Told::Synced(turn));
    }
}

#[test]
fn a_log_below_level_5_has_no_note() {
    let mut log = Written::with_trailers();
    log.append(2, 10);
    log.log.use_blocks();
    log.append(2, 10);
    assert!(log.log.note().is_blank());
    log.replace();
    log.append(1, 10);
    assert_eq!(log.read_as(log.noted()).unwrap(), [4, 5]);
}

#[test]
fn an_end_file_opens_only_whole_and_for_its_member() {
    let log = Written::honest();
    let mut longest = log.noted();
    (longest.checkpoint, longest.start.frames, longest.end.frames) = (!0, !0, !0);
    let other = keys(1, &certificate(1, 0, 1), MemberId([8; 8]));
    let (sealer, others) = (EndSealer::new(&log.keys), EndSealer::new(&other));
    let sealed = sealer.seal(longest);
    for name in [&sealer.name, &others.name] {
        store_end(&log.dir, name, &sealed).unwrap();
    }
    assert_eq!(read_end(&log.dir, &log.keys).unwrap(), Some(longest));
    assert_eq!(read_end(&log.dir, &other).unwrap(), None);
    log.edit(LogFileKind::End, 0).set_len(100).unwrap();
    assert_eq!(read_end(&log.dir, &log.keys).unwrap(), None);
}

#[test]
fn an_end_that_a_full_disk_has_left_in_the_marker_is_found() {
    let log = Written::honest();
    let sealer = EndSealer::new(&log.keys.clone().at_hop(3));
    let stored = [&sealer.seal(log.noted()), sealer.name.as_bytes()].concat();
    assert_eq!(read_end(&log.dir, &log.keys).unwrap(), None);
    fs::write(log.path(LogFileKind::Owner, 0), stored).unwrap();
    assert_eq!(read_end(&log.dir, &log.keys).unwrap(), Some(log.noted()));
}

/// A launch that has resumed a member with only a checkpoint, and has yet to write.
fn resumed() -> Written {
    let (parked, scratch) = (Written::honest(), tempfile::tempdir().unwrap());
    let (dir, keys) = (Dir::at(scratch.path()).unwrap(), parked.keys.clone().at_hop(1));
    let (report, told) = channel();
    let tell = move |event: LogEvent<Loggable>| _ = report.send(Told::of(event));
    let log = LogHandle::start(dir.clone(), keys.clone(), marker(1), tell).unwrap();
    log.note().inherit(parked.noted(), dir.clone());
    let log = Written { scratch, dir, keys, log, told, last: 7 };
    let [from, to] = [&parked, &log].map(|it| it.path(LogFileKind::Checkpoint, 0));
    fs::copy(from, to).unwrap();
    log
}

fn replace_in_vain(log: &Written) {
    log.log.submit(vec![LogJob::Replace { sequence_number: 0, record: (0, String::new()) }]);
    assert!(matches!(log.told.recv().unwrap(), Told::Failed(_)));
    log.hears([Told::WantsCheckpoint]);
}

#[test]
fn an_inherited_log_is_broken_by_the_loss_of_its_directory_but_not_by_a_failed_write() {
    let log = resumed();
    fs::create_dir(log.path(LogFileKind::Checkpoint, log.keys.first_number())).unwrap();
    replace_in_vain(&log);
    assert!(!log.log.note().is_broken());
    assert_eq!(log.read_as(log.noted()).unwrap(), [0]);

    let elsewhere = tempfile::tempdir().unwrap();
    fs::rename(log.scratch.path(), elsewhere.path()).unwrap();
    replace_in_vain(&log);
    assert!(log.log.note().is_broken());
}

/// The log that it replayed may not show level 5 as committed.
#[test]
fn a_resumed_launch_notes_its_first_checkpoint_without_being_told_the_level() {
    let log = resumed();
    log.replace();
    log.hears([Told::Working]);
    assert_eq!(log.read_as(log.noted()).unwrap(), [7]);

    fs::create_dir(log.path(LogFileKind::Checkpoint, log.keys.first_number() + 1)).unwrap();
    replace_in_vain(&log);
    assert!(log.log.note().is_broken());
}

#[test]
fn a_check_finds_deleted_segments_whether_or_not_the_disk_has_failed() {
    for has_failed in [false, true] {
        let mut log = Written::honest();
        log.append(2, 10);
        if has_failed {
            fs::create_dir(log.path(LogFileKind::Checkpoint, 1)).unwrap();
            replace_in_vain(&log);
        }
        let is_resumable = || {
            log.log.checker()(Duration::MAX);
            log.log.note().is_resumable()
        };
        assert!(is_resumable());
        fs::remove_file(log.path(LogFileKind::Segment, 0)).unwrap();
        assert!(!is_resumable());
    }
}
