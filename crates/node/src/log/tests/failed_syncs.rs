//! Each of a log's syncs fails in turn, and the power is cut whenever it has reported one as done.

use super::*;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;
use std::time::SystemTime;

/// An inode and its time of birth, since inodes are used again.
type Inode = (u64, SystemTime);

/// What a power cut would leave of one directory.
#[derive(Default)]
struct Durable {
    directory: PathBuf,
    syncs_before_failure: isize,
    names: BTreeMap<std::ffi::OsString, Inode>,
    contents: BTreeMap<Inode, Vec<u8>>,
    /// A later sync of these succeeds, and writes nothing.
    failed: Vec<Inode>,
}

static WATCHED: Mutex<Option<Durable>> = Mutex::new(None);

fn inode(metadata: fs::Metadata) -> Inode {
    (metadata.ino(), metadata.created().unwrap())
}

pub fn intercept(file: impl AsFd) -> io::Result<()> {
    let link = format!("/proc/self/fd/{}", file.as_fd().as_raw_fd());
    let (path, synced) = (fs::read_link(&link)?, inode(fs::metadata(&link)?));
    let mut watched = WATCHED.lock().unwrap();
    let Some(disk) = watched.as_mut().filter(|disk| path.starts_with(&disk.directory)) else {
        return Ok(());
    };
    disk.syncs_before_failure -= 1;
    if disk.syncs_before_failure == -1 {
        disk.failed.push(synced);
        return Err(ErrorKind::StorageFull.into());
    }
    if path == disk.directory {
        disk.names = disk.list();
    } else if !disk.failed.contains(&synced) {
        disk.contents.insert(synced, fs::read(link)?);
    }
    Ok(())
}

impl Durable {
    fn list(&self) -> BTreeMap<std::ffi::OsString, Inode> {
        let named = |entry: fs::DirEntry| Some((entry.file_name(), inode(entry.metadata().ok()?)));
        fs::read_dir(&self.directory).unwrap().flatten().filter_map(named).collect()
    }

    /// Every removal has reached the disk, and no name or byte that was not synced.
    fn last_record_after_a_power_cut(&self, keys: &LogKeys) -> u64 {
        let (left, present) = (tempfile::tempdir().unwrap(), self.list());
        for (name, file) in self.names.iter().filter(|(name, _)| present.contains_key(*name)) {
            let contents = self.contents.get(file).map_or(&[][..], Vec::as_slice);
            fs::write(left.path().join(name), contents).unwrap();
        }
        let (dir, checkpoints) = (Dir::at(left.path()).unwrap(), (0..100).collect());
        read::<Loggable>(&dir, keys, &checkpoints, NODE_LOG).last().unwrap().unwrap().0
    }
}

/// Waits until the log's last record is durable, and mends the log as a node does if it fails.
fn await_sync(written: &Written) {
    loop {
        match written.told.recv().unwrap() {
            Told::Synced(number) if number == written.last => return,
            Told::WantsCheckpoint => written.log.submit(vec![LogJob::Replace {
                sequence_number: written.last,
                record: (written.last, String::new()),
            }]),
            _ => {}
        }
    }
}

#[test]
fn no_record_is_reported_as_synced_that_rests_on_a_failed_sync() {
    for syncs_before_failure in 0..12 {
        let mut written = Written::honest();
        let directory = written.scratch.path().canonicalize().unwrap();
        let mut disk = Durable { directory, syncs_before_failure, ..Durable::default() };
        let mut watched = WATCHED.lock().unwrap();
        disk.names = disk.list();
        for (name, file) in &disk.names {
            disk.contents.insert(*file, fs::read(disk.directory.join(name)).unwrap());
        }
        *watched = Some(disk);
        drop(watched);

        for turn in 0..9 {
            written.last += 1;
            let record = (written.last, "x".repeat(SEGMENT_SIZE as usize / 3));
            let mut jobs = vec![LogJob::Append { sequence_number: written.last, record }];
            jobs.extend((turn % 3 == 2).then(|| LogJob::Compact((written.last, String::new()))));
            written.log.submit(jobs);
            await_sync(&written);
            let watched = WATCHED.lock().unwrap();
            let found = watched.as_ref().unwrap().last_record_after_a_power_cut(&written.keys);
            assert_eq!(found, written.last, "after failing sync {syncs_before_failure}");
        }
        assert_eq!(WATCHED.lock().unwrap().take().unwrap().failed.len(), 1);
    }
}
