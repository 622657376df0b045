//! A log in blocks, at its true sizes, that has lost segments or long parts of them.

use super::*;
use std::os::unix::fs::symlink;

const LARGE: usize = 1 << 20;

/// Records up to 7 are whole in the first segment, and the last two end in the second.
fn in_two_segments() -> Written {
    let mut log = Written::honest();
    log.append(9, LARGE);
    while !log.path(LogFileKind::Segment, 3).exists() {
        std::thread::yield_now();
    }
    log
}

#[test]
fn a_copy_without_the_live_segment_and_its_spares_is_damaged() {
    let log = in_two_segments();
    for segment in 1..=3 {
        fs::remove_file(log.path(LogFileKind::Segment, segment)).unwrap();
    }
    assert_eq!(log.read_damaged(), numbers(0..=7));
}

#[test]
fn a_segment_that_is_missing_or_short_is_damaged() {
    for (segment, whole, past_the_next) in [(0, 0, 3 * LARGE / 2), (1, 7, 3 * LARGE / 4)] {
        for (length, kept) in [(None, 0), (Some(0), 0), (Some(past_the_next), 1)] {
            let log = in_two_segments();
            let path = log.path(LogFileKind::Segment, segment);
            let bytes = fs::read(&path).unwrap();
            // The writer keeps the old file, to which it may still add an empty frame.
            fs::remove_file(&path).unwrap();
            length.into_iter().for_each(|length| fs::write(&path, &bytes[..length]).unwrap());
            assert_eq!(log.read_damaged(), numbers(0..=whole + kept), "{segment}, {length:?}");
        }
    }
}

#[test]
fn a_long_run_of_zeros_is_damage() {
    let log = in_two_segments();
    let segment = log.edit(LogFileKind::Segment, 0);
    segment.write_all_at(&vec![0; 3 * LARGE], 7 * LARGE as u64 / 2).unwrap();
    assert_eq!(log.read_damaged(), numbers(0..=3));
}

#[test]
fn a_segment_that_cannot_be_opened_is_an_error_that_names_it() {
    let log = in_two_segments();
    let (segment, elsewhere) =
        (log.path(LogFileKind::Segment, 1), log.scratch.path().join("moved"));
    fs::rename(&segment, &elsewhere).unwrap();
    symlink(elsewhere, segment).unwrap();
    let (_, cut_short) = log.read_to_end(&log.keys);
    let expected = log.keys.name(LogFileKind::Segment, 1);
    assert!(matches!(cut_short, Some(CutShort::Io(name, _)) if name == expected), "{cut_short:?}");
}
