//! Each of a log's syncs fails in turn, and the power is cut whenever it has reported one as done.

use super::*;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

/// An inode and its time of birth, since inodes are used again.
type Inode = (u64, SystemTime);

pub(super) type SyncedFiles = BTreeMap<std::ffi::OsString, Arc<Vec<u8>>>;

/// What a power cut would leave of one directory.
#[derive(Default)]
struct Durable {
    directory: PathBuf,
    syncs_before_failure: isize,
    names: BTreeMap<std::ffi::OsString, Inode>,
    contents: BTreeMap<Inode, Arc<Vec<u8>>>,
    /// A later sync of these succeeds, and writes nothing.
    failed: Vec<Inode>,
    /// If there is a list, it gets what a power cut before each sync would leave.
    cuts: Option<Vec<tempfile::TempDir>>,
    /// The same, if no removal reaches the disk before its directory is synced.
    history: Option<Vec<SyncedFiles>>,
}

static WATCHED: Mutex<Option<Durable>> = Mutex::new(None);
pub(super) static ONE_TEST_AT_A_TIME: Mutex<()> = Mutex::new(());

fn inode(metadata: fs::Metadata) -> Inode {
    (metadata.ino(), metadata.created().unwrap_or(SystemTime::UNIX_EPOCH))
}

pub fn intercept(file: impl AsFd) -> io::Result<()> {
    let link = format!("/proc/self/fd/{}", file.as_fd().as_raw_fd());
    let (path, synced) = (fs::read_link(&link)?, inode(fs::metadata(&link)?));
    super::model::trace::intercept(&path, synced.0)?;
    let mut watched = WATCHED.lock().unwrap();
    let Some(disk) = watched.as_mut().filter(|disk| path.starts_with(&disk.directory)) else {
        return Ok(());
    };
    if disk.cuts.is_some() {
        let left = disk.cut_power();
        disk.cuts.get_or_insert_default().push(left);
    }
    let synced_files = disk.synced_files();
    disk.history.iter_mut().for_each(|history| history.push(synced_files.clone()));
    disk.syncs_before_failure -= 1;
    if disk.syncs_before_failure == -1 {
        disk.failed.push(synced);
        return Err(ErrorKind::StorageFull.into());
    }
    if path == disk.directory {
        disk.names = disk.list();
    } else if !disk.failed.contains(&synced) {
        disk.contents.insert(synced, fs::read(link)?.into());
    }
    Ok(())
}

impl Durable {
    fn list(&self) -> BTreeMap<std::ffi::OsString, Inode> {
        let named = |entry: fs::DirEntry| Some((entry.file_name(), inode(entry.metadata().ok()?)));
        // A log that was dropped may still be making a segment when its directory goes.
        fs::read_dir(&self.directory).into_iter().flatten().flatten().filter_map(named).collect()
    }

    fn synced_files(&self) -> SyncedFiles {
        let contents = |file| self.contents.get(file).cloned().unwrap_or_default();
        self.names.iter().map(|(name, file)| (name.clone(), contents(file))).collect()
    }

    /// Every removal has reached the disk, and no name or byte that was not synced.
    fn cut_power(&self) -> tempfile::TempDir {
        let (left, present) = (tempfile::tempdir().unwrap(), self.list());
        for (name, file) in self.names.iter().filter(|(name, _)| present.contains_key(*name)) {
            let contents = self.contents.get(file).map_or(&[][..], |it| it.as_slice());
            fs::write(left.path().join(name), contents).unwrap();
        }
        left
    }

    fn last_record_after_a_power_cut(&self, keys: &LogKeys) -> u64 {
        let left = self.cut_power();
        let (dir, checkpoints) = (Dir::at(left.path()).unwrap(), (0..100).collect());
        read::<Loggable>(&dir, keys, &checkpoints, NODE_LOG).last().unwrap().unwrap().0
    }
}

/// Waits until the log's last record is durable, and mends the log as a node does if it fails.
pub(super) fn await_sync(written: &Written, checkpoint: &str) {
    loop {
        match written.told.recv().unwrap() {
            Told::Synced(number) if number == written.last => return,
            Told::WantsCheckpoint => written.log.submit(vec![LogJob::Replace {
                sequence_number: written.last,
                record: (written.last, checkpoint.into()),
            }]),
            _ => {}
        }
    }
}

fn watch(written: &Written, syncs_before_failure: isize, cuts: Option<Vec<tempfile::TempDir>>) {
    let directory = written.scratch.path().canonicalize().unwrap();
    let mut disk = Durable { directory, syncs_before_failure, cuts, ..Durable::default() };
    let mut watched = WATCHED.lock().unwrap();
    disk.names = disk.list();
    for (name, file) in &disk.names {
        disk.contents.insert(*file, fs::read(disk.directory.join(name)).unwrap().into());
    }
    *watched = Some(disk);
}

pub(super) fn record_history(written: &Written) {
    watch(written, isize::MAX, None);
    WATCHED.lock().unwrap().as_mut().unwrap().history = Some(Vec::new());
}

/// What was on the disk before each sync since the last call, and then what is now.
pub(super) fn take_history() -> Vec<SyncedFiles> {
    let mut watched = WATCHED.lock().unwrap();
    let disk = watched.as_mut().unwrap();
    let mut history = disk.history.replace(Vec::new()).unwrap();
    history.push(disk.synced_files());
    history
}

#[test]
fn no_record_is_reported_as_synced_that_rests_on_a_failed_sync() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    for syncs_before_failure in 0..12 {
        let mut written = Written::honest();
        watch(&written, syncs_before_failure, None);
        for turn in 0..9 {
            written.last += 1;
            let record = (written.last, "x".repeat(SEGMENT_SIZE as usize / 3));
            let mut jobs = vec![LogJob::Append { sequence_number: written.last, record }];
            jobs.extend((turn % 3 == 2).then(|| LogJob::Compact((written.last, String::new()))));
            written.log.submit(jobs);
            await_sync(&written, "");
            let watched = WATCHED.lock().unwrap();
            let found = watched.as_ref().unwrap().last_record_after_a_power_cut(&written.keys);
            assert_eq!(found, written.last, "after failing sync {syncs_before_failure}");
        }
        assert_eq!(WATCHED.lock().unwrap().take().unwrap().failed.len(), 1);
    }
}

#[test]
fn files_of_records_lose_nothing_to_a_failed_sync_or_to_a_power_cut_before_any_sync() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    for syncs_before_failure in 0..12 {
        // In these turns small files are merged, and then all the records are written again.
        let mut written = Written::with_records(100);
        watch(&written, syncs_before_failure, (syncs_before_failure % 4 == 3).then(Vec::new));
        for turn in 101..=116 {
            written.last = turn;
            written.log.submit(record_files::jobs_of(turn));
            await_sync(&written, record_files::WHOLE);
            let mut watched = WATCHED.lock().unwrap();
            let disk = watched.as_mut().unwrap();
            let last_turn = |left: tempfile::TempDir| {
                record_files::last_turn(&Dir::at(left.path()).unwrap(), &written.keys)
            };
            for left in disk.cuts.iter_mut().flat_map(|cuts| cuts.drain(..)) {
                assert!(last_turn(left) >= Some(turn - 1), "with sync {syncs_before_failure}");
            }
            assert_eq!(last_turn(disk.cut_power()), Some(turn), "with sync {syncs_before_failure}");
        }
        assert_eq!(WATCHED.lock().unwrap().take().unwrap().failed.len(), 1);
    }
}

#[test]
fn no_vote_follows_a_move_until_the_deletion_of_the_old_log_is_synced() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    let (mut written, elsewhere) = (Written::honest(), tempfile::tempdir().unwrap());
    written.append(2, 10);
    written.log.move_to(Dir::at(elsewhere.path()).unwrap());
    // By then nothing else syncs in the old directory.
    written.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
    watch(&written, 0, None);
    written.last += 1;
    let record = (written.last, String::new());
    written.log.submit(vec![LogJob::Replace { sequence_number: written.last, record }]);
    await_sync(&written, "");
    let old = WATCHED.lock().unwrap().take().unwrap();
    let is_checkpoint = |name: &std::ffi::OsString| name.to_str().unwrap().ends_with(".checkpoint");
    assert!(!old.names.keys().any(is_checkpoint), "{:?}", old.names);
    assert_eq!(old.failed.len(), 1);
}

/// A known issue: the marker, the records, the checkpoint and each segment are synced in turn.
#[test]
#[should_panic = "syncs before its first vote"]
fn known_issue_a_resumed_log_starts_with_a_few_syncs() {
    let _alone = ONE_TEST_AT_A_TIME.lock();
    let (mut written, elsewhere) = (Written::honest(), tempfile::tempdir().unwrap());
    // A move starts a run just as a resumption does.
    written.log.move_to(Dir::at(elsewhere.path()).unwrap());
    written.hears([Told::Failed(ErrorKind::NotFound), Told::WantsCheckpoint]);
    let _old = std::mem::replace(&mut written.scratch, elsewhere);
    watch(&written, isize::MAX, None);
    let record = (0, record_files::WHOLE.into());
    written.commit(vec![LogJob::Replace { sequence_number: 0, record }]);
    let syncs = isize::MAX - WATCHED.lock().unwrap().take().unwrap().syncs_before_failure;
    assert!(syncs <= 6, "it takes {syncs} syncs before its first vote");
}
