mod damage;
pub mod failed_syncs;
mod lost_segments;
mod model;
mod power_cuts;
mod record_files;
pub mod repairs;
mod vouching;

use super::blocks::BLOCK;
use super::checkpoints::PIECE_SIZE;
use super::format::Layout;
use super::opening::Opening;
use super::segments::{LogSizes, MAX_SPENT, SEGMENT_SIZE};
use super::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::{Hash, Lineage, MemberId, PublicKey};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::wire::NODE_LOG;

/// A number, and padding. A checkpoint has the number of the last record that it sums up.
type Loggable = (u64, String);

impl super::Loggable for Loggable {
    fn take_records(&mut self) -> Option<Box<dyn RecordSource<Self>>> {
        let snapshot = record_files::Turn { turn: self.0, is_whole: true };
        (self.1 == record_files::WHOLE).then(|| Box::new(snapshot) as _)
    }

    fn is_final(&self) -> bool {
        self.1 == HALTED
    }
}

impl super::Loggable for Vec<String> {}

/// The text of a halted checkpoint.
const HALTED: &str = "halted";
const MEMBER: MemberId = MemberId([7; 8]);

fn certificate(lineage: u8, generation: u16, key: u8) -> CellCertificate {
    let (lineage, key) = (Lineage([lineage; 32]), PublicKey([key; 32]));
    CellCertificate { lineage, key, generation, body_hash: Hash([0; 32]) }
}

fn keys(sealing_key: u8, cell: &CellCertificate, member: MemberId) -> LogKeys {
    LogKeys::new(&Secret::from_bytes([sealing_key; 32]), cell, member)
}

fn marker(machine: u8) -> SeatMarker {
    SeatMarker::new(&Secret::from_bytes([1; 32]), PublicKey([machine; 32]))
}

#[derive(Debug, PartialEq)]
enum Told {
    Synced(u64),
    Failed(ErrorKind),
    WantsCheckpoint,
    Working,
}

impl Told {
    fn of(event: LogEvent<Loggable>) -> Self {
        match event {
            LogEvent::Synced { sequence_number, .. } => Self::Synced(sequence_number),
            LogEvent::Failed(error) => Self::Failed(error.kind()),
            LogEvent::WantsCheckpoint => Self::WantsCheckpoint,
            LogEvent::Working => Self::Working,
        }
    }
}

struct Written {
    scratch: tempfile::TempDir,
    dir: Dir,
    keys: LogKeys,
    log: LogHandle<Loggable>,
    told: Receiver<Told>,
    last: u64,
}

impl Written {
    /// A log that holds checkpoint 0.
    fn new(layout: Layout) -> Self {
        let (scratch, (report, told)) = (tempfile::tempdir().unwrap(), channel());
        let (dir, keys) =
            (Dir::at(scratch.path()).unwrap(), keys(1, &certificate(1, 0, 1), MEMBER));
        let tell = move |event: LogEvent<Loggable>| _ = report.send(Told::of(event));
        let log = LogHandle::start(dir.clone(), keys.clone(), marker(1), tell).unwrap();
        if layout == Layout::Blocks {
            log.use_blocks();
        }
        let written = Self { scratch, dir, keys, log, told, last: 0 };
        written.replace();
        written.hears([Told::Working]);
        written
    }

    fn honest() -> Self {
        Self::new(Layout::Blocks)
    }

    fn with_trailers() -> Self {
        Self::new(Layout::Trailers)
    }

    fn commit(&self, jobs: Vec<LogJob<Loggable>>) {
        self.log.submit(jobs);
        self.hears([Told::Synced(self.last)]);
    }

    #[track_caller]
    fn hears(&self, expected: impl IntoIterator<Item = Told>) {
        expected.into_iter().for_each(|told| assert_eq!(self.told.recv().unwrap(), told));
    }

    /// Submits a record that must never be reported as synced.
    fn append_in_vain(&mut self) {
        self.last += 1;
        self.log.submit(vec![LogJob::Append {
            sequence_number: self.last,
            record: (self.last, String::new()),
        }]);
    }

    fn append(&mut self, count: u64, size: usize) {
        for _ in 0..count {
            self.last += 1;
            let record = (self.last, "x".repeat(size));
            self.commit(vec![LogJob::Append { sequence_number: self.last, record }]);
        }
    }

    fn replace(&self) {
        self.commit(vec![LogJob::Replace {
            sequence_number: self.last,
            record: (self.last, String::new()),
        }]);
    }

    fn path(&self, kind: LogFileKind, number: u64) -> PathBuf {
        self.scratch.path().join(self.keys.name(kind, number).to_string())
    }

    fn edit(&self, kind: LogFileKind, number: u64) -> File {
        File::options().read(true).write(true).open(self.path(kind, number)).unwrap()
    }

    fn read_with(&self, keys: &LogKeys) -> Vec<u64> {
        let (records, cut_short) = self.read_to_end(keys);
        assert!(cut_short.is_none(), "{cut_short:?}");
        records
    }

    fn read_to_end(&self, keys: &LogKeys) -> (Vec<u64>, Option<CutShort>) {
        let (checkpoints, mut cut_short) = ((0..100).collect(), None);
        let records = read::<Loggable>(&self.dir, keys, &checkpoints, NODE_LOG);
        let records = records.filter_map(|it| it.map_err(|why| cut_short = Some(why)).ok());
        (records.map(|record| record.0).collect(), cut_short)
    }

    #[track_caller]
    fn read_damaged(&self) -> Vec<u64> {
        let (records, cut_short) = self.read_to_end(&self.keys);
        assert!(matches!(cut_short, Some(CutShort::Damaged(_))), "{cut_short:?}");
        records
    }

    /// Of a log with no hole.
    fn ending(&self) -> LogEnding {
        let mut log = read::<Loggable>(&self.dir, &self.keys, &(0..100).collect(), NODE_LOG);
        log.by_ref().for_each(|record| _ = record.unwrap());
        log.ending()
    }

    fn read(&self) -> Vec<u64> {
        self.read_with(&self.keys)
    }
}

fn numbers(range: std::ops::RangeInclusive<u64>) -> Vec<u64> {
    range.collect()
}

#[test]
fn every_synced_record_is_read_back_across_segments() {
    let mut log = Written::honest();
    log.append(3, 10);
    log.append(10, 1 << 20);
    log.append(1, 2 * SEGMENT_SIZE as usize);
    log.append(2, 10);
    assert_eq!(log.read(), numbers(0..=16));
    assert_eq!(members(&log.dir, &certificate(1, 0, 1)).unwrap(), [(MEMBER, [0].into())].into());
    assert!(members(&log.dir, &certificate(1, 0, 2)).unwrap().is_empty());
}

#[test]
fn checkpoints_bound_the_disk_and_reused_segments_bring_nothing_back() {
    let mut log = Written::honest();
    for _ in 0..12 {
        log.append(8, 1 << 20);
        log.replace();
        log.append(1, 10);
        assert_eq!(log.read(), [log.last - 1, log.last]);
    }
    assert!(
        LogFileName::list(&log.dir).unwrap().len() <= 7,
        "a marker, a checkpoint and five segments"
    );
}

#[test]
fn a_long_log_keeps_few_files_open_and_a_checkpoint_clears_them_all() {
    let mut log = Written::honest();
    log.append(MAX_SPENT as u64 + 8, SEGMENT_SIZE as usize / 2);
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let open = open.filter_map(|file| fs::read_link(file.path()).ok());
    let open = open.filter(|path| path.parent() == Some(log.scratch.path())).count();
    assert!((1..=MAX_SPENT + 2).contains(&open), "{open} files are open");
    assert_eq!(log.read(), numbers(0..=log.last));
    log.replace();
    assert!(LogFileName::list(&log.dir).unwrap().len() <= MAX_SPENT + 4);
}

#[test]
fn a_background_checkpoint_keeps_the_records_that_shared_its_group() {
    let mut log = Written::honest();
    let append = |sequence_number| LogJob::Append {
        sequence_number,
        record: (sequence_number, String::new()),
    };
    log.last = 2;
    log.commit(vec![append(1), LogJob::Compact((1, String::new())), append(2)]);
    while log.path(LogFileKind::Checkpoint, 0).exists() {
        std::thread::yield_now();
    }
    assert_eq!(log.read(), [1, 2]);
}

#[test]
fn a_checkpoint_of_many_frames_counts_only_when_it_is_whole_and_in_order() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, keys) = (Dir::at(scratch.path()).unwrap(), keys(1, &certificate(1, 0, 1), MEMBER));
    let state = vec!["x".repeat(PIECE_SIZE); 3];
    Opening::write(
        &dir,
        &keys,
        &mut Default::default(),
        Layout::Blocks,
        state.clone(),
        &LogNote::default(),
    )
    .unwrap();
    let path = scratch.path().join(keys.name(LogFileKind::Checkpoint, 0).to_string());
    let (whole, frame) = (fs::read(&path).unwrap(), PIECE_SIZE + BLOCK);
    let frames: Vec<_> = whole.chunks(frame).collect();
    assert_eq!(frames.len(), 3);
    for order in [&[0, 1, 2][..], &[0], &[0, 1], &[0, 2], &[1, 0, 2], &[2]] {
        fs::write(&path, order.iter().map(|&at| frames[at]).collect::<Vec<_>>().concat()).unwrap();
        let held = read::<Vec<String>>(&dir, &keys, &[0].into(), NODE_LOG).next();
        assert!(held.map(Result::unwrap).as_ref() == (order == [0, 1, 2]).then_some(&state));
    }
}

#[test]
fn a_cut_or_missing_segment_ends_the_log_though_later_ones_are_whole() {
    let mut log = Written::honest();
    log.append(16, 1 << 20);
    fs::remove_file(log.path(LogFileKind::Segment, 1)).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=7));
    fs::rename(log.path(LogFileKind::Segment, 2), log.path(LogFileKind::Segment, 1)).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=7));

    let mut log = Written::honest();
    log.append(16, 1 << 20);
    log.edit(LogFileKind::Segment, 0).set_len(3 << 20).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=2));
}

#[test]
fn an_old_checkpoint_does_not_run_on_into_a_log_that_was_started_afresh() {
    let mut log = Written::honest();
    log.append(2, 10);
    let old = fs::read(log.path(LogFileKind::Checkpoint, 0)).unwrap();
    log.last = 50;
    log.replace();
    log.append(2, 10);
    fs::write(log.path(LogFileKind::Checkpoint, 0), old).unwrap();
    assert_eq!(log.read(), numbers(50..=52));
    log.edit(LogFileKind::Checkpoint, 1).set_len(40).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=2));
}

#[test]
fn files_of_another_lineage_cell_or_member_do_not_open_under_this_name() {
    let mut log = Written::honest();
    log.append(1, 10);
    for foreign in [
        keys(2, &certificate(1, 0, 1), MEMBER),
        keys(1, &certificate(1, 0, 2), MEMBER),
        keys(1, &certificate(1, 0, 1), MemberId([8; 8])),
    ] {
        for kind in [LogFileKind::Checkpoint, LogFileKind::Segment] {
            let renamed = log.scratch.path().join(foreign.name(kind, 0).to_string());
            if !renamed.exists() {
                fs::hard_link(log.path(kind, 0), renamed).unwrap();
            }
        }
        assert!(log.read_with(&foreign).is_empty());
    }
}

#[test]
fn a_huge_file_or_a_directory_in_a_checkpoints_place_is_passed_over() {
    let mut log = Written::honest();
    log.append(1, 10);
    let huge = File::create(log.path(LogFileKind::Checkpoint, 1)).unwrap();
    huge.write_all_at(&[1, 255, 255, 255, 255, 255, 255, 255, 127], 0).unwrap();
    huge.set_len(1 << 40).unwrap();
    fs::create_dir(log.path(LogFileKind::Checkpoint, 2)).unwrap();
    assert_eq!(log.read(), [0, 1]);
}

#[test]
fn a_cell_continues_only_itself_and_its_earlier_generations() {
    let ours = CellLabel::new(&certificate(1, 1, 1));
    let continues = |other| ours.continues(CellLabel::new(&other));
    assert!(continues(certificate(1, 1, 1)) && continues(certificate(1, 0, 2)));
    assert!(
        !continues(certificate(1, 1, 2))
            && !continues(certificate(1, 2, 2))
            && !continues(certificate(2, 0, 2))
    );
}

#[test]
fn whatever_is_overwritten_or_moved_the_result_is_a_prefix() {
    const BLOCKS: usize = 8;
    for (layout, blocks_a_record) in [(Layout::Trailers, 1), (Layout::Blocks, 4)] {
        let mut log = Written::new(layout);
        log.append(BLOCKS as u64, BLOCK - 100);
        let (file, mut whole) = (log.edit(LogFileKind::Segment, 0), vec![0; BLOCKS * BLOCK]);
        file.read_exact_at(&mut whole, 0).unwrap();

        let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() };
        proptest!(config, |(from in 0..BLOCKS, to in 0..BLOCKS, at in 0..BLOCKS * BLOCK, junk: Vec<u8>)| {
            let mut bytes = whole.clone();
            bytes.copy_within(from * BLOCK..(from + 1) * BLOCK, to * BLOCK);
            bytes[at..].iter_mut().zip(junk).for_each(|(byte, junk)| *byte = junk);
            file.write_all_at(&bytes, 0)?;
            let intact = bytes.chunks(BLOCK).zip(whole.chunks(BLOCK)).take_while(|(a, b)| a == b);
            let (read, cut_short) = log.read_to_end(&log.keys);
            prop_assert!(read.len() > BLOCKS || matches!(cut_short, Some(CutShort::Damaged(_))));
            prop_assert_eq!(&read, &numbers(0..=read.len() as u64 - 1));
            prop_assert!(read.len() > intact.count() / blocks_a_record);
        });
    }
}

#[test]
fn no_sync_is_reported_while_a_file_of_the_log_is_gone_and_a_checkpoint_mends_it() {
    for (kind, number) in [(LogFileKind::Segment, 1), (LogFileKind::Checkpoint, 0)] {
        let mut log = Written::honest();
        log.append(9, 1 << 20);
        fs::remove_file(log.path(kind, number)).unwrap();
        log.append_in_vain();
        log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
        log.append_in_vain();
        log.replace();
        log.hears([Told::Working]);
        log.append(2, 10);
        assert_eq!(log.read(), numbers(11..=13));
        assert!(!log.path(LogFileKind::Segment, 0).exists());
    }
}

#[test]
fn an_idle_log_hints_that_an_earlier_segment_is_gone() {
    let mut log = Written::honest();
    log.append(9, 1 << 20);
    fs::remove_file(log.path(LogFileKind::Segment, 0)).unwrap();
    log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
}

#[test]
fn a_failed_checkpoint_keeps_what_was_synced_and_no_name_is_used_twice() {
    let mut log = Written::honest();
    log.append(2, 10);
    let before = fs::read(log.path(LogFileKind::Checkpoint, 0)).unwrap();
    for number in 1..=3 {
        fs::create_dir(log.path(LogFileKind::Checkpoint, number)).unwrap();
        log.log.submit(vec![LogJob::Replace { sequence_number: 50, record: (50, String::new()) }]);
        log.hears([Told::Failed(ErrorKind::AlreadyExists), Told::WantsCheckpoint]);
        assert_eq!(log.read(), numbers(0..=2));
        fs::remove_dir(log.path(LogFileKind::Checkpoint, number)).unwrap();
    }
    let segment = fs::read(log.path(LogFileKind::Segment, 0)).unwrap();
    log.last = 50;
    log.replace();
    log.hears([Told::Working]);
    log.append(1, 10);
    assert_eq!(log.read(), [50, 51]);
    assert!(
        !log.path(LogFileKind::Segment, 0).exists() && !log.path(LogFileKind::Segment, 1).exists()
    );

    // A host that kept the first run cannot join it to the second, even by renaming a segment.
    fs::remove_file(log.path(LogFileKind::Checkpoint, 4)).unwrap();
    fs::write(log.path(LogFileKind::Checkpoint, 0), before).unwrap();
    fs::write(log.path(LogFileKind::Segment, 0), segment).unwrap();
    fs::copy(log.path(LogFileKind::Segment, 3), log.path(LogFileKind::Segment, 1)).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=2));
}

#[test]
fn a_checkpoint_whose_run_never_started_does_not_run_on_into_the_next() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, keys) = (Dir::at(scratch.path()).unwrap(), keys(1, &certificate(1, 0, 1), MEMBER));
    let (mut unused, record) = (Default::default(), |number| (number, String::new()));
    let first = scratch.path().join(keys.name(LogFileKind::Checkpoint, 0).to_string());
    Opening::write(&dir, &keys, &mut unused, Layout::Blocks, record(1), &LogNote::default())
        .unwrap();
    let kept = fs::read(&first).unwrap();
    let opening =
        Opening::write(&dir, &keys, &mut unused, Layout::Blocks, record(5), &LogNote::default())
            .unwrap();
    let mut run = writer::LogWriter::start(
        &dir,
        &keys,
        LogSizes::default(),
        opening,
        &mut unused,
        &LogNote::default(),
    )
    .unwrap();
    run.commit(vec![LogJob::Append { sequence_number: 6, record: record(6) }], Layout::Blocks)
        .unwrap();

    fs::write(first, kept).unwrap();
    let from = |number| read::<Loggable>(&dir, &keys, &[number].into(), NODE_LOG);
    assert_eq!(from(1).map(Result::unwrap).collect::<Vec<_>>(), [record(5), record(6)]);
    let held: Vec<_> = from(0).collect();
    assert!(matches!(&held[..], [Ok((1, _)), Err(CutShort::Damaged(_))]), "{held:?}");
}

#[test]
fn only_the_machine_that_wrote_a_log_deletes_it() {
    let log = Written::honest();
    let members =
        || LogFileName::list(&log.dir).unwrap().iter().filter(|it| it.member == MEMBER).count();
    let elsewhere = tempfile::tempdir().unwrap();
    log.log.move_to(Dir::at(elsewhere.path()).unwrap());
    log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);

    assert_eq!((marker(2).delete(&log.dir, |_| true).unwrap().len(), members()), (5, 5));
    assert_eq!((marker(1).delete(&log.dir, |_| false).unwrap().len(), members()), (0, 5));
    assert_eq!((marker(1).delete(&log.dir, |_| true).unwrap().len(), members()), (0, 0));
}

#[test]
fn a_move_makes_the_old_log_void_unless_both_directories_are_one() {
    let mut log = Written::honest();
    let elsewhere = tempfile::tempdir().unwrap();
    for (dir, left) in [(log.dir.clone(), vec![2]), (Dir::at(elsewhere.path()).unwrap(), vec![])] {
        log.append(2, 10);
        log.log.move_to(dir);
        log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
        log.replace();
        assert_eq!(log.read(), left);
        log.hears([Told::Working]);
    }
}
