//! Logs with trailers, of many shapes, lose power at every step. What is left is never damaged, and
//! with any frame's bit flipped it gives all that was acked, or says that it is. A log of an earlier
//! release gives all that was acked, and never passes for sound.

use super::super::blocks::{create_file, sync_data};
use super::super::checkpoints::{self, NextCheckpoint};
use super::super::format::{Frame, FramePosition};
use super::failed_syncs::{ONE_TEST_AT_A_TIME, SyncedFiles, record_history, take_history};
use super::*;
use std::io::Write;
use std::sync::Mutex;
use std::sync::mpsc::sync_channel;

const BLOCKS: usize = SEGMENT_SIZE as usize / BLOCK;
const SECTOR: usize = 512;

#[derive(Debug, Clone, Copy)]
enum LogStep {
    /// A record that fills this many blocks.
    Add(usize),
    Restart,
    Compact,
}
use LogStep::{Add, Compact, Restart};

trait AnyWriter {
    fn start() -> Self;
    fn log(&mut self) -> &mut Written;
    fn commit(&mut self, jobs: Vec<LogJob<Loggable>>);

    fn carry_out(&mut self, group: &[LogStep]) {
        let last = &mut self.log().last;
        let job = |step: &LogStep| {
            *last += u64::from(!matches!(step, Compact));
            let (sequence_number, record) = (*last, (*last, String::new()));
            match step {
                Add(blocks) => {
                    let record = (*last, "x".repeat(blocks * BLOCK - 100));
                    LogJob::Append { sequence_number, record }
                }
                Restart => LogJob::Replace { sequence_number, record },
                Compact => LogJob::Compact(record),
            }
        };
        let jobs = group.iter().map(job).collect();
        self.commit(jobs);
    }
}

impl AnyWriter for Written {
    fn start() -> Self {
        Self::with_trailers()
    }

    fn log(&mut self) -> &mut Written {
        self
    }

    fn commit(&mut self, jobs: Vec<LogJob<Loggable>>) {
        Written::commit(self, jobs);
    }
}

/// Writes as releases 0.1 to 0.3 did: with no trailers, up to a segment's last block, and a group's
/// frame before its checkpoint.
struct OldWriter {
    /// Its own thread stays idle, in another directory.
    log: Written,
    next: FramePosition,
    checkpoint: u64,
}

impl OldWriter {
    fn add_segment(&self, number: u64) {
        let (name, mut zeros) =
            (self.log.keys.name(LogFileKind::Segment, number), blocks::AlignedBuffer::default());
        create_file(&self.log.dir, name, |mut it| it.write_all(zeros.zeroed(BLOCKS * BLOCK)))
            .unwrap();
    }

    fn append(&mut self, records: Vec<Loggable>) {
        if records.is_empty() {
            return;
        }
        let mut frame = Frame::default();
        let size = frame.fill(&records);
        if self.next.offset > 0 && self.next.offset + size > SEGMENT_SIZE {
            self.next = self.next.in_next_segment();
            self.add_segment(self.next.segment);
        }
        let FramePosition { segment, offset, frame: number } = self.next;
        let cipher = self.log.keys.cipher(self.log.keys.name(LogFileKind::Segment, segment));
        let file = self.log.edit(LogFileKind::Segment, segment);
        file.write_all_at(frame.seal(&cipher, number), offset).unwrap();
        sync_data(&file).unwrap();
        self.next = FramePosition { segment, offset: offset + size, frame: number + 1 };
    }

    fn write_checkpoint(&mut self, checkpoint: NextCheckpoint<Loggable>) {
        let (Written { dir, keys, .. }, number) = (&self.log, self.checkpoint);
        checkpoints::write(dir, keys, number, checkpoint, &mut Default::default(), true).unwrap();
        if number > 0 {
            fs::remove_file(self.log.path(LogFileKind::Checkpoint, number - 1)).unwrap();
        }
        self.checkpoint += 1;
    }
}

impl AnyWriter for OldWriter {
    fn start() -> Self {
        let mut log = Written::with_trailers();
        log.scratch = tempfile::tempdir().unwrap();
        log.dir = Dir::at(log.scratch.path()).unwrap();
        let mut writer = Self { log, next: FramePosition::default(), checkpoint: 0 };
        writer.write_checkpoint(NextCheckpoint::whole(
            (0, String::new()),
            writer.next,
            Layout::Trailers,
        ));
        writer.add_segment(0);
        writer
    }

    fn log(&mut self) -> &mut Written {
        &mut self.log
    }

    fn commit(&mut self, jobs: Vec<LogJob<Loggable>>) {
        let (mut records, mut checkpoint) = (Vec::new(), None);
        for job in jobs {
            match job {
                LogJob::Append { record, .. } => records.push(record),
                LogJob::Replace { record, .. } => {
                    records.clear();
                    self.next.frame += 1;
                    checkpoint = Some(NextCheckpoint::whole(record, self.next, Layout::Trailers));
                }
                LogJob::Compact(record) => {
                    self.append(std::mem::take(&mut records));
                    checkpoint = Some(NextCheckpoint::whole(record, self.next, Layout::Trailers));
                }
                _ => unreachable!("no step makes one"),
            }
        }
        self.append(records);
        checkpoint.into_iter().for_each(|it| self.write_checkpoint(it));
    }
}

/// What one power cut left.
struct Ruin {
    shape: String,
    files: SyncedFiles,
    acked: u64,
    has_trailers: bool,
}

impl Ruin {
    /// Returns how many of the flipped bits were called damage.
    fn check(&self) -> usize {
        let Self { shape, files, acked, has_trailers } = self;
        let (scratch, keys) =
            (tempfile::tempdir().unwrap(), keys(1, &certificate(1, 0, 1), MEMBER));
        files.iter().for_each(|(name, it)| fs::write(scratch.path().join(name), &**it).unwrap());
        let dir = Dir::at(scratch.path()).unwrap();
        if !has_trailers {
            let mut log = read::<Loggable>(&dir, &keys, &(0..6).collect(), NODE_LOG);
            let (records, errors): (Vec<_>, Vec<_>) = log.by_ref().partition(Result::is_ok);
            assert!(matches!(records.last(), Some(Ok(it)) if it.0 >= *acked), "{shape}");
            assert!(!errors.is_empty() || log.ending() != LogEnding::Sound, "{shape}");
            return errors.len();
        }
        let last = || read::<Loggable>(&dir, &keys, &(0..6).collect(), NODE_LOG).last();
        let honest = last().map(|it| it.map(|record| record.0));
        assert!(matches!(honest, Some(Ok(it)) if it >= *acked), "{shape}: {honest:?} of {acked}");

        let mut frames = Vec::new();
        for name in LogFileName::list(&dir).unwrap() {
            let (file, cipher) = (dir.open(&name.to_string()).unwrap(), keys.cipher(name));
            let blocks = files[std::ffi::OsStr::new(&name.to_string())].chunks(BLOCK);
            for (offset, _) in (0..).step_by(BLOCK).zip(blocks).filter(|(_, it)| it[0] == 1) {
                if let Ok(found) = cipher.find_any(&file, offset, 0..=20) {
                    frames.push((found.frame, name, offset, found.size()));
                }
            }
        }
        let mut damaged = 0;
        for (frame, name, offset, size) in frames {
            let path = scratch.path().join(name.to_string());
            let file = File::options().read(true).write(true).open(path).unwrap();
            // The layout, the length, its tag, and both ends of the body.
            for part in [0, 5, 20, 30, size - 200] {
                super::damage::flip_in(&file, offset + part);
                match last().map(|it| it.map(|record| record.0)) {
                    Some(Ok(last)) if last >= *acked => {}
                    Some(Err(CutShort::Damaged(_))) => damaged += 1,
                    // A recovery takes that for a missing log.
                    None if name.kind == LogFileKind::Checkpoint => {}
                    read => panic!("{shape}: {read:?} of {acked}, at {part} of {frame} in {name}"),
                }
                super::damage::flip_in(&file, offset + part);
            }
        }
        damaged
    }
}

/// The write between two syncs, with only its first sector on the disk, or all but that.
fn torn(before: &SyncedFiles, after: &SyncedFiles) -> Vec<SyncedFiles> {
    let mut ruins = Vec::new();
    for (name, new) in after {
        let mut old = before.get(name).map_or(Vec::new(), |old| old.to_vec());
        // A segment's zeros come before its name is synced.
        let is_new_segment = old.is_empty() && new.len() >= SEGMENT_SIZE as usize;
        old.resize(new.len(), 0);
        let first = old.chunks(SECTOR).zip(new.chunks(SECTOR)).position(|(old, new)| old != new);
        let Some(first) = first.filter(|_| !is_new_segment) else { continue };
        let (sector, mut new) = (first * SECTOR..(first + 1) * SECTOR, new.to_vec());
        old[sector.clone()].swap_with_slice(&mut new[sector]);
        for contents in [old, new] {
            let mut files = before.clone();
            files.insert(name.clone(), contents.into());
            ruins.push(files);
        }
    }
    ruins
}

/// Each log has `room` blocks left in its segment, then gets a first group, and loses power in a second.
fn check_shapes<W: AnyWriter>(has_trailers: bool, more: &[&[LogStep]]) {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    let firsts: [&[&[LogStep]]; 4] =
        [&[&[Add(1)]], &[&[Add(1)], &[Add(1)]], &[&[Add(2)]], &[&[Restart]]];
    let seconds: [&[LogStep]; 7] = [
        &[Add(1)],
        &[Add(5)],
        &[Add(BLOCKS + 1)],
        &[Restart],
        &[Restart, Add(1)],
        &[Restart, Restart, Add(5)],
        &[Add(1), Compact, Add(5)],
    ];
    let (queue, ruins) = sync_channel::<Ruin>(8);
    let ruins = std::sync::Arc::new(Mutex::new(ruins));
    let checker = |ruins: std::sync::Arc<Mutex<Receiver<Ruin>>>| {
        let next = move || ruins.lock().unwrap().recv().ok();
        std::thread::spawn(|| std::iter::from_fn(next).map(|ruin| ruin.check()).sum::<usize>())
    };
    let checkers: Vec<_> = std::iter::repeat_n(ruins, 6).map(checker).collect();
    for room in [1, 2, 3, 20] {
        for (first, second) in
            firsts.iter().flat_map(|first| seconds.iter().chain(more).map(move |it| (first, it)))
        {
            let mut writer = W::start();
            record_history(writer.log());
            // The checkpoint spares each reading the large frame.
            writer.carry_out(&[Add(BLOCKS - room)]);
            writer.carry_out(&[Restart]);
            first.iter().for_each(|group| writer.carry_out(group));
            let (before, earlier) = (writer.log().last, take_history().pop());
            writer.carry_out(second);
            let mut history: Vec<_> = earlier.into_iter().chain(take_history()).collect();
            history.dedup();
            let torn = history.windows(2).flat_map(|pair| torn(&pair[0], &pair[1]));
            let unacked = torn.chain(history.iter().cloned()).map(|files| (files, before));
            let acked = (history.last().unwrap().clone(), writer.log().last);
            for (files, acked) in unacked.chain([acked]) {
                let shape = format!("room for {room}, {first:?}, {second:?}");
                queue.send(Ruin { shape, files, acked, has_trailers }).unwrap();
            }
        }
    }
    drop(queue);
    assert!(checkers.into_iter().map(|it| it.join().unwrap()).sum::<usize>() > 0);
}

#[test]
fn no_power_cut_is_damage_and_no_flipped_bit_loses_an_acked_record_in_silence() {
    check_shapes::<Written>(true, &[&[Restart, Add(1), Compact, Add(1)]]);
}

#[test]
fn a_log_of_an_earlier_release_is_read_whole_and_never_passes_for_sound() {
    check_shapes::<OldWriter>(false, &[]);
}

#[test]
fn a_run_that_was_replaced_after_an_error_does_not_come_back_with_a_power_cut() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    let log = OldWriter::start().log;
    let mut unused = Default::default();
    fs::remove_file(log.path(LogFileKind::Checkpoint, 0)).unwrap();
    record_history(&log);
    for number in [1, 2] {
        Opening::write(
            &log.dir,
            &log.keys,
            &mut unused,
            Layout::Trailers,
            (number, String::new()),
            &LogNote::default(),
        )
        .unwrap();
    }
    let files = take_history().pop().unwrap();
    Ruin { shape: "a new run".into(), files, acked: 2, has_trailers: true }.check();
}

/// Its files are those of a power cut in a restart.
#[test]
fn an_old_log_that_lost_a_segments_end_before_its_last_frame_is_damaged() {
    let mut writer = OldWriter::start();
    for blocks in [BLOCKS - 1, 1, 5] {
        writer.carry_out(&[Add(blocks)]);
    }
    let segment = writer.log.edit(LogFileKind::Segment, 0);
    segment.write_all_at(&[0; BLOCK], SEGMENT_SIZE - BLOCK as u64).unwrap();
    writer.log.read_damaged();
}

/// Its files are those of a log that has lost its checkpoint, and acked two frames after it.
#[test]
fn an_old_log_with_two_frames_before_a_restarts_checkpoint_counts_as_damaged() {
    let mut writer = OldWriter::start();
    let first = fs::read(writer.log.path(LogFileKind::Checkpoint, 0)).unwrap();
    writer.carry_out(&[Restart, Add(1), Compact, Add(1)]);
    fs::remove_file(writer.log.path(LogFileKind::Checkpoint, 1)).unwrap();
    fs::write(writer.log.path(LogFileKind::Checkpoint, 0), first).unwrap();
    assert_eq!(writer.log.read_damaged(), [0]);
}

/// Those releases did not sync the first checkpoint's deletion. The files are then those of a power
/// cut that tore the second.
#[test]
fn an_old_log_whose_replaced_checkpoint_came_back_does_not_pass_for_sound() {
    let mut writer = OldWriter::start();
    writer.carry_out(&[Add(1)]);
    let first = fs::read(writer.log.path(LogFileKind::Checkpoint, 0)).unwrap();
    writer.carry_out(&[Restart]);
    fs::write(writer.log.path(LogFileKind::Checkpoint, 0), first).unwrap();
    assert_eq!(writer.log.read(), [2]);
    super::damage::flip_in(&writer.log.edit(LogFileKind::Checkpoint, 1), 30);
    assert_eq!(writer.log.read(), [0, 1]);
    assert_eq!(writer.log.ending(), LogEnding::WithoutTrailer);
}
