//! A hole in a log with trailers, or a file that cannot be read, is not taken for the log's end.

use super::*;
use std::os::unix::fs::symlink;

/// Seven of these fill a segment.
const LARGE: usize = 1 << 20;
const LARGE_FRAME: u64 = (LARGE + BLOCK) as u64;
const HEADER: u64 = 5;
const BODY: u64 = 30;

impl Written {
    /// Of a log that writes to its second segment, and so makes a fourth.
    fn lose_segments_from(&self, first: u64) {
        for segment in (first..=3).rev() {
            while fs::remove_file(self.path(LogFileKind::Segment, segment)).is_err() {
                std::thread::yield_now();
            }
        }
    }
}

fn flip(log: &Written, segment: u64, offset: u64) {
    flip_in(&log.edit(LogFileKind::Segment, segment), offset);
}

pub fn flip_in(file: &File, offset: u64) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn one_flipped_bit_is_damage_in_every_frame() {
    let mut log = Written::with_trailers();
    log.append(16, LARGE);
    for (frame, part) in (0..16).flat_map(|frame| [0, HEADER, BODY].map(|part| (frame, part))) {
        let (segment, offset) = (frame / 7, frame % 7 * LARGE_FRAME + part);
        flip(&log, segment, offset);
        assert_eq!(log.read_damaged(), numbers(0..=frame), "at {part}");
        flip(&log, segment, offset);
    }
}

/// The last frame is small, begins a segment, nearly fills one, or stretches one.
#[test]
fn the_last_frame_is_damaged_if_it_was_synced_and_torn_if_it_was_not() {
    let whole = SEGMENT_SIZE as usize;
    for (before, size, segment) in
        [(2, 10, 0), (7, LARGE, 1), (1, whole - 100, 1), (1, 2 * whole, 1)]
    {
        let mut log = Written::with_trailers();
        log.append(before, LARGE);
        let earlier = fs::read(log.path(LogFileKind::Segment, 0)).unwrap();
        log.append(1, size);
        let start = if segment == 0 { before * LARGE_FRAME } else { 0 };
        flip(&log, segment, start + BODY);
        assert_eq!(log.read_damaged(), numbers(0..=before));

        // The power failed before the frame's sync, so no trailer was written.
        if segment == 1 {
            log.edit(LogFileKind::Segment, 0).write_all_at(&earlier, 0).unwrap();
        }
        flip(&log, segment, start + (size + 50).next_multiple_of(BLOCK) as u64 + HEADER);
        assert_eq!(log.read(), numbers(0..=before));
    }
}

#[test]
fn a_copy_without_the_live_segment_and_its_spare_is_damaged() {
    let mut log = Written::with_trailers();
    log.append(9, LARGE);
    log.lose_segments_from(1);
    assert_eq!(log.read_damaged(), numbers(0..=7));
}

#[test]
fn a_long_run_of_zeros_is_damage() {
    let mut log = Written::with_trailers();
    log.append(300, 10);
    let zeros = vec![0; 296 * BLOCK];
    log.edit(LogFileKind::Segment, 0).write_all_at(&zeros, 3 * BLOCK as u64).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=3));
}

#[test]
fn a_frame_after_a_restart_without_its_checkpoint_is_damage_even_if_no_trailer_follows() {
    for frames in [2, 7] {
        let mut log = Written::with_trailers();
        log.append(frames, LARGE);
        let backup = log.scratch.path().join("backup");
        fs::hard_link(log.path(LogFileKind::Checkpoint, 0), &backup).unwrap();
        log.last = 51;
        log.commit(vec![
            LogJob::Replace { sequence_number: 50, record: (50, String::new()) },
            LogJob::Append { sequence_number: 51, record: (51, "x".repeat(LARGE)) },
        ]);
        assert_eq!(log.read(), [50, 51]);
        fs::rename(backup, log.path(LogFileKind::Checkpoint, 0)).unwrap();
        log.edit(LogFileKind::Checkpoint, 1).set_len(0).unwrap();
        assert_eq!(log.read_damaged(), numbers(0..=frames));

        // What a power cut before the checkpoint left of a log of release 0.3.
        let trailers = match frames {
            2 => vec![(0, 3 * LARGE_FRAME)],
            _ => vec![(0, 7 * LARGE_FRAME), (1, LARGE_FRAME)],
        };
        for (segment, offset) in trailers {
            log.edit(LogFileKind::Segment, segment).write_all_at(&[0; BLOCK], offset).unwrap();
        }
        assert_eq!(log.read_damaged(), numbers(0..=frames));
    }
}

#[test]
fn a_segment_that_cannot_be_opened_is_an_error_that_names_it() {
    let mut log = Written::with_trailers();
    log.append(9, LARGE);
    let (segment, elsewhere) =
        (log.path(LogFileKind::Segment, 1), log.scratch.path().join("moved"));
    fs::rename(&segment, &elsewhere).unwrap();
    symlink(elsewhere, segment).unwrap();
    let (_, cut_short) = log.read_to_end(&log.keys);
    let expected = log.keys.name(LogFileKind::Segment, 1);
    assert!(matches!(cut_short, Some(CutShort::Io(name, _)) if name == expected), "{cut_short:?}");
}

#[test]
fn the_last_segment_is_damaged_if_it_is_missing_or_short() {
    for (frames, segment) in [(3, 0), (9, 1)] {
        for (length, kept) in [(None, 0), (Some(0), 0), (Some(LARGE_FRAME + 100), 1)] {
            let mut log = Written::with_trailers();
            log.append(frames, LARGE);
            while !log.path(LogFileKind::Segment, segment + 1).exists() {
                std::thread::yield_now();
            }
            match length {
                Some(length) => log.edit(LogFileKind::Segment, segment).set_len(length).unwrap(),
                None => fs::remove_file(log.path(LogFileKind::Segment, segment)).unwrap(),
            }
            assert_eq!(log.read_damaged(), numbers(0..=7 * segment + kept));
        }
    }
}

#[test]
fn a_segment_that_a_power_cut_left_half_made_is_no_damage() {
    let mut log = Written::with_trailers();
    log.append(3, LARGE);
    // Release 0.4 made one segment ahead, and not two.
    while fs::remove_file(log.path(LogFileKind::Segment, 2)).is_err() {
        std::thread::yield_now();
    }
    log.edit(LogFileKind::Segment, 1).set_len(100).unwrap();
    assert_eq!(log.read(), numbers(0..=3));
}

#[test]
fn a_log_that_lost_its_last_frame_and_the_trailer_ends_as_after_a_power_cut() {
    let mut log = Written::with_trailers();
    log.append(3, 10);
    assert_eq!(log.ending(), LogEnding::Sound);
    log.edit(LogFileKind::Segment, 0).write_all_at(&[0; 2 * BLOCK], 2 * BLOCK as u64).unwrap();
    assert_eq!((log.read(), log.ending()), (numbers(0..=2), LogEnding::WithoutTrailer));
}

#[test]
fn a_log_that_lost_every_segment_after_its_first_checkpoint_says_so() {
    let mut log = Written::with_trailers();
    log.append(9, LARGE);
    log.lose_segments_from(0);
    assert_eq!(log.ending(), LogEnding::WithoutSegments);
}
