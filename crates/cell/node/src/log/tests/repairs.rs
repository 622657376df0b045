//! A log in blocks, at its true sizes: what is repaired, what is reported, and what is neither.

use super::damage::flip_in;
use super::*;
use crate::log::sealed_blocks::{Label, PART_LEN};
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::AsRawFd;

thread_local! {
    static UNREADABLE: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
}

/// Only the first segment has bad sectors.
pub fn intercept_read(file: &File, offset: u64) -> io::Result<()> {
    let path = || fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
    let is_first = || path().to_str().unwrap().ends_with("-00000000.log");
    match UNREADABLE.with_borrow(|offsets| offsets.contains(&offset)) && is_first() {
        true => Err(rustix::io::Errno::IO.into()),
        false => Ok(()),
    }
}

impl Written {
    /// The offsets of each frame's blocks in the first segment.
    fn frames(&self) -> Vec<Vec<u64>> {
        let (bytes, mut frames) =
            (fs::read(self.path(LogFileKind::Segment, 0)).unwrap(), BTreeMap::new());
        for (offset, block) in (0..).step_by(BLOCK).zip(bytes.as_chunks().0) {
            if let Some(Label { frame, .. }) = Label::of(block) {
                frames.entry(frame).or_insert_with(Vec::new).push(offset);
            }
        }
        frames.into_values().collect()
    }

    /// Appends a record of several blocks, and waits for the empty frame after it. Returns the
    /// offsets of both.
    fn append_and_close(&mut self, blocks: usize) -> [Vec<u64>; 2] {
        self.append(1, blocks * PART_LEN - 100);
        loop {
            if let [.., records, empty] = &self.frames()[..]
                && records.len() > 2
                && empty.len() == 2
            {
                return [records.clone(), empty.clone()];
            }
        }
    }

    fn wipe(&self, offsets: &[u64]) {
        let segment = self.edit(LogFileKind::Segment, 0);
        offsets.iter().for_each(|&at| segment.write_all_at(&[0; BLOCK], at).unwrap());
    }
}

#[test]
fn a_flipped_bit_anywhere_in_a_small_frame_is_repaired() {
    let mut log = Written::honest();
    let [records, empty] = log.append_and_close(8);
    assert_eq!(records.len(), 16);
    log.wipe(&empty);
    let segment = log.edit(LogFileKind::Segment, 0);
    for at in records.iter().flat_map(|block| [0, 2, 10, 14, 30, 4095].map(|at| block + at)) {
        flip_in(&segment, at);
        assert_eq!(log.read(), [0, 1], "at {at}");
        flip_in(&segment, at);
    }
}

#[test]
fn a_burst_is_repaired_unless_it_takes_both_copies_of_a_block() {
    for start in 0..6 {
        let mut log = Written::honest();
        let [records, _] = log.append_and_close(6);
        log.wipe(&records[start..start + 6]);
        assert_eq!(log.read(), [0, 1]);
        log.wipe(&[records[start + 6]]);
        assert_eq!(log.read_damaged(), [0]);
    }
}

#[test]
fn a_bad_sector_is_passed_over_only_if_its_frame_is_whole_without_it() {
    let mut log = Written::honest();
    let [records, empty] = log.append_and_close(2);
    UNREADABLE.set(vec![records[0], records[3]]);
    assert_eq!(log.read(), [0, 1]);
    for (unreadable, kept) in [(vec![records[0], records[2]], 0), (empty, 1)] {
        UNREADABLE.set(unreadable);
        let (read, cut_short) = log.read_to_end(&log.keys);
        assert_eq!(read, numbers(0..=kept));
        assert!(matches!(cut_short, Some(CutShort::Io(..))), "{cut_short:?}");
    }
}

#[test]
fn a_large_frame_is_written_once_and_its_damage_is_reported() {
    let mut log = Written::honest();
    let [records, _] = log.append_and_close(129);
    assert_eq!(records.len(), 129);
    log.wipe(&records[128..]);
    assert_eq!(log.read_damaged(), [0]);
}

#[test]
fn an_idle_log_that_lost_both_copies_of_its_last_records_is_damaged() {
    let mut log = Written::honest();
    let [records, _] = log.append_and_close(2);
    log.wipe(&records);
    assert_eq!(log.read_damaged(), [0]);
}

/// This is the limit. Only another log's mark can tell those files from an earlier power cut's.
#[test]
fn a_log_that_lost_just_its_last_frames_has_the_very_files_that_it_had_before_them() {
    let mut log = Written::honest();
    let before = fs::read(log.path(LogFileKind::Segment, 0)).unwrap();
    let lost = log.append_and_close(2).concat();
    log.wipe(&lost);
    assert!(fs::read(log.path(LogFileKind::Segment, 0)).unwrap() == before);
    assert_eq!(log.read(), [0]);
}

#[test]
fn a_log_that_lost_every_segment_is_damaged_unless_it_was_halted() {
    for (text, is_new_run) in ["", HALTED].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut log = Written::honest();
        log.append(9, 1 << 20);
        if is_new_run {
            log.log.move_to(log.dir.clone());
            log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
        }
        log.commit(vec![LogJob::Replace { sequence_number: 9, record: (9, text.into()) }]);
        let copy = tempfile::tempdir().unwrap();
        let name = log.keys.name(LogFileKind::Checkpoint, 1).to_string();
        fs::copy(log.scratch.path().join(&name), copy.path().join(name)).unwrap();
        log.dir = Dir::at(copy.path()).unwrap();
        assert_eq!(if text == HALTED { log.read() } else { log.read_damaged() }, [9]);
    }
}

#[test]
fn a_log_that_changes_to_blocks_is_read_whole_and_its_last_trailers_are_not_its_end() {
    let mut log = Written::with_trailers();
    log.append(2, 10);
    log.log.use_blocks();
    log.append(2, 10);
    assert_eq!(log.read(), numbers(0..=4));
    // The frame that announces the change, and its trailer.
    log.wipe(&[2, 3].map(|block| block * BLOCK as u64));
    assert_eq!(log.read_damaged(), numbers(0..=2));
}

/// Equal nonces under one key would give equal key streams, and so equal bytes for equal padding.
#[test]
fn no_two_blocks_share_a_nonce_unless_they_are_copies() {
    let mut log = Written::honest();
    log.append(3, 10);
    log.append(2, 300 * PART_LEN);
    log.replace();
    log.append(1, SEGMENT_SIZE as usize);
    let mut blocks = HashMap::new();
    for segment in 0..3 {
        let bytes = fs::read(log.path(LogFileKind::Segment, segment)).unwrap();
        // A block ends with the padding or the filler of its frame.
        for block in bytes.chunks(BLOCK).filter(|block| block[..2] == [2, 0]) {
            assert_eq!(blocks.insert(block[4048..4080].to_vec(), segment), None);
        }
    }
    assert!(blocks.len() > 2600);
}

#[test]
fn a_probe_spares_the_last_edge_of_a_segment_that_is_all_but_full() {
    // The first edge and two empty frames take five more blocks.
    for blocks in (6..=9).map(|fewer| SEGMENT_SIZE as usize / BLOCK - fewer) {
        let mut log = Written::honest();
        log.append(1, blocks * PART_LEN - 100);
        log.commit(vec![LogJob::Probe { sequence_number: log.last }]);
        assert_eq!(log.read(), [0, 1]);
    }
}

/// As in a directory that the node left while a run was starting, and is now given again.
#[test]
fn an_excuse_for_missing_segments_does_not_outlast_the_next_run() {
    let log = Written::honest();
    fs::write(log.path(LogFileKind::Starting, 0), "").unwrap();
    log.log.move_to(log.dir.clone());
    log.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
    log.replace();
    assert!(!log.path(LogFileKind::Starting, 0).exists());
}

#[test]
fn a_frame_shows_that_a_restarts_checkpoint_is_lost_though_no_record_followed_it() {
    let mut log = Written::honest();
    log.append(1, 10);
    let first = fs::read(log.path(LogFileKind::Checkpoint, 0)).unwrap();
    log.last += 1;
    log.replace();
    fs::remove_file(log.path(LogFileKind::Checkpoint, 1)).unwrap();
    fs::write(log.path(LogFileKind::Checkpoint, 0), first).unwrap();
    assert_eq!(log.read_damaged(), [0, 1]);
}
