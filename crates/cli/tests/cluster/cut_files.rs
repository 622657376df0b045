//! A file that is cut short keeps its synced bytes through a power cut, on a file system with no journal too.

use crate::support::SmallDisk;
use std::fs;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

#[test]
fn a_trimmed_log_outlasts_a_power_cut_after_another_files_sync() {
    let scratch = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|name| scratch.path().join(name));
    let Some(disk) = SmallDisk::with_no_journal(&before) else { return };
    let dir = Dir::at(&disk.path).unwrap();
    let (log, next) = (dir.create("log").unwrap(), dir.create("next").unwrap());
    // Holes give it more extents than its inode holds.
    (0..8).for_each(|extent| log.write_all_at(&[7; 32 << 10], extent << 16).unwrap());
    log.sync_all().and_then(|()| dir.prepare_sync()?.sync()).unwrap();

    dir.shorten("log", FileId::of(&log).unwrap(), (7 << 16) + 5000).unwrap();
    next.write_all_at(b"record", 0).and_then(|()| next.sync_data()).unwrap();
    fs::copy(before.with_extension("image"), after.with_extension("image")).unwrap();
    let rebooted = SmallDisk::with_no_journal(&after).unwrap();
    let [acked, found] = [disk, rebooted].map(|it| fs::read(it.path.join("log")).unwrap());
    assert!(found == acked, "the repair has cleared synced bytes");
}
