//! Direct writes through a real mount.

use crate::test_mount::with_a_mount;
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, statx};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

fn appender(path: &Path, flags: OFlags) -> File {
    File::options().append(true).custom_flags(flags.bits().cast_signed()).open(path).unwrap()
}

/// A crash keeps each change whole or not at all.
#[test]
fn a_write_across_pages_is_one_change() {
    for appends in [true, false] {
        with_a_mount(|path, files, _| {
            let mut log = File::options().write(true).append(appends).open(path).unwrap();
            let mut whole = Vec::new();
            for (length, is_synced) in [(4000, true), (200, true), (9000, false), (1_000_000, true)]
            {
                let (before, bytes) = (files.last_change(), vec![length as u8 | 1; length]);
                log.write_all(&bytes).unwrap();
                assert_eq!(files.last_change(), before + 1, "{length} bytes");
                whole.extend(bytes);
                is_synced.then(|| log.sync_data().unwrap());
            }
            assert!(fs::read(path).unwrap() == whole);
        });
    }
}

#[test]
fn a_reader_sees_an_overwrite_of_what_it_has_cached() {
    with_a_mount(|path, _, _| {
        let writer = File::options().write(true).open(path).unwrap();
        writer.write_all_at(&[1; 9000], 0).unwrap();
        let (reader, mut read) = (File::open(path).unwrap(), [0; 200]);
        for byte in 2..100 {
            writer.write_all_at(&[byte; 200], 4000).unwrap();
            reader.read_exact_at(&mut read, 4000).unwrap();
            assert_eq!(read, [byte; 200]);
        }
    });
}

#[test]
fn an_append_that_asks_for_a_sync_has_reached_the_volume_when_it_returns() {
    with_a_mount(|path, _, volume| {
        for (flags, text) in [(OFlags::DSYNC, b"first"), (OFlags::SYNC, b"other")] {
            appender(path, flags).write_all(text).unwrap();
            let stored = volume.scan("fs/b").wait().unwrap();
            assert!(stored.iter().any(|(_, block)| block.ends_with(text)));
        }
    });
}

#[test]
fn readers_that_follow_a_file_see_each_append_and_no_cached_zeros() {
    const LENGTH: usize = 300 * 70;
    with_a_mount(|path, _, _| {
        let follow = || {
            let (file, mut at, mut buffer) = (File::open(path).unwrap(), 0, [0; 1000]);
            while at < LENGTH {
                let length = file.read_at(&mut buffer, at as u64).unwrap();
                assert!(!buffer[..length].contains(&0), "zeros after byte {at}");
                at += length;
            }
        };
        std::thread::scope(|threads| {
            (0..3).for_each(|_| drop(threads.spawn(follow)));
            let mut log = appender(path, OFlags::empty());
            (0..LENGTH / 70).for_each(|_| log.write_all(&[1; 70]).unwrap());
        });
    });
}

/// Makes `count` appends through the cache, and counts the sizes that `stat` shows before a page fault would know them.
fn early_sizes(path: &Path, length: usize, count: usize) -> usize {
    let mut log = File::options().read(true).append(true).open(path).unwrap();
    let kernels_size = || statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap();
    std::thread::scope(|scope| {
        let bytes = vec![1; length];
        let writer = scope.spawn(move || (0..count).for_each(|_| log.write_all(&bytes).unwrap()));
        let looks = std::iter::repeat(()).take_while(|()| !writer.is_finished());
        looks.filter(|()| path.metadata().unwrap().len() > kernels_size().stx_size).count()
    })
}

#[test]
#[should_panic = "no size was seen to be safe to map"]
fn known_issue_stat_shows_no_size_that_a_map_cannot_reach() {
    let mut is_safe = false;
    with_a_mount(|path, _, _| is_safe = (0..20).all(|_| early_sizes(path, 4 << 20, 4) == 0));
    assert!(is_safe, "no size was seen to be safe to map");
}
