//! A hole in a log, or a file that cannot be read, is not taken for the log's end.

use super::*;
use std::os::unix::fs::symlink;

/// Seven of these fill a segment.
const LARGE: usize = 1 << 20;
const LARGE_FRAME: u64 = (LARGE + BLOCK) as u64;
const HEADER: u64 = 5;
const BODY: u64 = 30;

fn flip(log: &Written, segment: u64, offset: u64) {
    let (file, mut byte) = (log.edit(LogFileKind::Segment, segment), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn one_flipped_bit_is_damage_in_every_frame_but_the_last() {
    let mut log = Written::honest();
    log.append(16, LARGE);
    for (frame, part) in (0..16).flat_map(|frame| [0, HEADER, BODY].map(|part| (frame, part))) {
        let (segment, offset) = (frame / 7, frame % 7 * LARGE_FRAME + part);
        flip(&log, segment, offset);
        let read = if frame == 15 { log.read() } else { log.read_damaged() };
        assert_eq!(read, numbers(0..=frame), "at {part}");
        flip(&log, segment, offset);
    }
}

#[test]
fn a_long_run_of_zeros_is_damage() {
    let mut log = Written::honest();
    log.append(300, 10);
    let zeros = vec![0; 296 * BLOCK];
    log.edit(LogFileKind::Segment, 0).write_all_at(&zeros, 3 * BLOCK as u64).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=3));
}

#[test]
fn a_power_cut_before_a_restarts_checkpoint_leaves_no_damage() {
    for frames in [2, 7] {
        let mut log = Written::honest();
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
        assert_eq!(log.read(), numbers(0..=frames));
    }
}

#[test]
fn a_segment_that_cannot_be_opened_is_an_error_that_names_it() {
    let mut log = Written::honest();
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
            let mut log = Written::honest();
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
    let mut log = Written::honest();
    log.append(3, LARGE);
    while !log.path(LogFileKind::Segment, 1).exists() {
        std::thread::yield_now();
    }
    log.edit(LogFileKind::Segment, 1).set_len(100).unwrap();
    assert_eq!(log.read(), numbers(0..=3));
}
