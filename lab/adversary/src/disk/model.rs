//! A host's disk in memory, which knows what a power cut could take from it.

use super::Snapshot;
use rand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_sdk::{DiskOp, DiskReply, DiskResult, FileName, SegmentFault};

const SECTOR: usize = 512;
/// A removal reaches the disk by itself after this many syncs, as a journal's commit would bring
/// it. Otherwise every disk would keep its dead logs in memory until its next checkpoint.
const SYNCS_TO_COMMIT: u8 = 16;

/// One volume's directory. Clones share it; for a fork, go through a [`Snapshot`].
#[derive(Debug, Clone, Default)]
pub struct ModelDisk(Arc<Mutex<Directory>>);

#[derive(Debug, Default)]
struct Directory {
    files: BTreeMap<FileName, File>,
    /// Removed since the directory was last synced, so a power cut may bring them back.
    removed: Vec<(FileName, File)>,
    syncs_since_removal: u8,
    /// The files of a boot whose sync failed, which the next append must write afresh.
    doubted: Vec<FileName>,
    /// How many times it has lost power or been replaced.
    life: u64,
}

#[derive(Debug)]
struct File {
    bytes: Arc<Vec<u8>>,
    synced: usize,
    name_is_synced: bool,
    /// Bytes whose writeback failed. They stay readable, and no later sync writes them.
    lost: Vec<Range<usize>>,
    flaw: Option<Flaw>,
}

/// Damage to a file that is in use. Programs see it, snapshots do not, and it can be undone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The file has lost its name.
    Missing,
    /// One byte is wrong: this many from the start, going round as often as it takes.
    Flipped(usize),
}

/// Which of an operation's syncs fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailedSync {
    Data,
    /// The data is durable, and new names are not. An operation that makes none fails as `Data`.
    Directory,
}

/// An operation that readers already see. If it is never finished, its sync never happens.
#[derive(Debug)]
#[must_use]
pub struct Started {
    pub(super) reply: DiskResult,
    owed: Owed,
    life: u64,
}

#[derive(Debug)]
enum Owed {
    Nothing,
    Append { file: FileName, end: usize, created: bool },
    Sync(Vec<FileName>),
}

impl Started {
    pub fn needs_sync(&self) -> bool {
        !matches!(self.owed, Owed::Nothing)
    }
}

impl ModelDisk {
    /// A disk that holds the volume files of `snapshot`, all synced.
    pub fn holding(snapshot: &Snapshot) -> Self {
        let disk = Self::default();
        disk.restore(snapshot);
        disk
    }

    /// Carries out `op` up to its sync.
    pub fn start(&self, op: DiskOp) -> Started {
        self.lock().start(op)
    }

    /// Completes the sync and gives the reply. None if the disk has crashed or been restored since.
    pub fn finish(&self, started: Started) -> Option<DiskResult> {
        let mut directory = self.lock();
        (directory.life == started.life).then(|| {
            directory.settle(started.owed);
            started.reply
        })
    }

    /// Like [`Self::finish`], but the sync fails as it does on Linux: this is the only report of it.
    pub fn fail(&self, started: Started, how: FailedSync) -> Option<DiskResult> {
        let mut directory = self.lock();
        (directory.life == started.life).then(|| {
            directory.fail(started.owed, how);
            Err(io::Error::other("the disk could not write"))
        })
    }

    /// For [`tallyguard_sdk::Disk::read_block`].
    pub fn read_block(&self, file: FileName, offset: u32, length: u32) -> io::Result<Vec<u8>> {
        let bytes =
            self.lock().files.get(&file).map(|it| it.read(offset as usize, length as usize));
        bytes.filter(|it| it.len() == length as usize).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Whether some file holds bytes that are only in the cache, and always will be.
    pub fn has_lost_writes(&self) -> bool {
        self.lock().files.values().any(|file| !file.lost.is_empty())
    }

    /// Gives the file a flaw, or with None mends it. Returns whether there is such a file.
    pub fn set_flaw(&self, name: FileName, flaw: Option<Flaw>) -> bool {
        let mut directory = self.lock();
        let Some(file) = directory.files.get_mut(&name) else { return false };
        file.flaw = match flaw {
            Some(Flaw::Flipped(at)) => Some(Flaw::Flipped(at % file.bytes.len().max(1))),
            other => other,
        };
        true
    }

    /// What is wrong with the file, if there is one.
    pub fn flaw(&self, name: FileName) -> Option<Option<Flaw>> {
        self.lock().files.get(&name).map(|file| file.flaw)
    }

    pub fn names(&self) -> Vec<FileName> {
        self.lock().files.keys().copied().collect()
    }

    pub fn has_flaws(&self) -> bool {
        self.lock().files.values().any(|file| file.flaw.is_some())
    }

    /// Cuts the power. What was not synced is kept, lost or torn, and so are names.
    pub fn crash(&self, rng: &mut impl Rng) {
        let Directory { files, removed, life, .. } = &mut *self.lock();
        *life += 1;
        files.extend(removed.drain(..).filter(|_| rng.random()));
        files.retain(|_, file| file.name_is_synced || rng.random());
        files.values_mut().for_each(|file| file.tear(rng));
    }

    /// What a reader would see now, synced or not. It shares memory with the disk.
    pub fn snapshot(&self) -> Snapshot {
        let files = &self.lock().files;
        Snapshot(files.iter().map(|(name, file)| (name.to_string(), file.bytes.clone())).collect())
    }

    pub fn restore(&self, snapshot: &Snapshot) {
        let files = snapshot.0.iter().filter_map(|(name, bytes)| {
            let file =
                File { synced: bytes.len(), name_is_synced: true, ..File::new(bytes.clone()) };
            Some((FileName::parse(name)?, file))
        });
        let mut directory = self.lock();
        let life = directory.life + 1;
        *directory = Directory { files: files.collect(), life, ..Directory::default() };
    }

    pub(super) fn life(&self) -> u64 {
        self.lock().life
    }

    /// Starts `op`, unless it comes from a program that has since lost its power.
    pub(super) fn start_in(&self, life: u64, op: DiskOp) -> Option<Started> {
        let mut directory = self.lock();
        (directory.life == life).then(|| directory.start(op))
    }

    fn lock(&self) -> MutexGuard<'_, Directory> {
        self.0.lock().unwrap()
    }
}

impl Directory {
    fn start(&mut self, op: DiskOp) -> Started {
        let (mut reply, mut owed) = (Ok(DiskReply::Done), Owed::Nothing);
        match op {
            DiskOp::List { .. } => {
                let named = self.files.iter().filter(|(_, file)| file.flaw != Some(Flaw::Missing));
                reply = Ok(DiskReply::Files(named.map(|(name, _)| *name).collect()));
            }
            DiskOp::Read { file, offset, length } => {
                let bytes = self.files.get(&file).map(|it| it.read(offset as usize, length));
                reply = Ok(DiskReply::Bytes(bytes.unwrap_or_default()));
            }
            DiskOp::Append { file, offset: 0, .. } if self.files.contains_key(&file) => {
                reply = Err(io::ErrorKind::AlreadyExists.into());
            }
            DiskOp::Append { file, offset, bytes, .. } => {
                let end = offset as usize + bytes.len();
                self.write(file, offset as usize, bytes);
                owed = Owed::Append { file, end, created: offset == 0 };
            }
            DiskOp::LeaveProof { log, header } => {
                owed = Owed::Append { file: log, end: header.len(), created: true };
                self.write(log, 0, header);
            }
            // The same bytes go over the old ones, so no power cut leaves it worse than it was.
            DiskOp::Mend { segment, bytes } => {
                let whole =
                    File { synced: bytes.len(), name_is_synced: true, ..File::new(bytes.into()) };
                self.files.insert(segment.file, whole);
            }
            DiskOp::Sync(files) => owed = Owed::Sync(files.names()),
            DiskOp::CheckSegments { segments, depth } => {
                let named =
                    |name| self.files.get(&name).filter(|it| it.flaw != Some(Flaw::Missing));
                let read = |name| named(name).map(|file| file.read(0, usize::MAX));
                reply = Ok(SegmentFault::reply(&segments, depth, read));
            }
            // This disk writes no zeros ahead, and puts off each repair until the next append.
            DiskOp::Trim { .. } | DiskOp::Repair | DiskOp::Check { .. } | DiskOp::StartAfresh => {}
            DiskOp::Remove(files) => {
                let removed = files.iter().filter_map(|file| self.files.remove_entry(file));
                self.removed.extend(removed.map(|(name, it)| (name, File { flaw: None, ..it })));
                self.syncs_since_removal = 0;
            }
        }
        Started { reply, owed, life: self.life }
    }

    /// A write to a removed file succeeds unseen, as it would through an open descriptor.
    fn write(&mut self, name: FileName, offset: usize, bytes: Vec<u8>) {
        if offset == 0 {
            self.files.insert(name, File::new(bytes.into()));
        } else if let Some(file) = self.files.get_mut(&name) {
            let contents = Arc::make_mut(&mut file.bytes);
            contents.resize(offset, 0);
            contents.extend_from_slice(&bytes);
        }
    }

    fn settle(&mut self, owed: Owed) {
        match owed {
            Owed::Nothing => {}
            Owed::Append { file, end, created } => {
                for doubted in std::mem::take(&mut self.doubted) {
                    self.files.entry(doubted).and_modify(|file| file.lost.clear());
                }
                self.sync_file(file, end);
                self.syncs_since_removal = self.syncs_since_removal.saturating_add(1);
                if created {
                    self.sync_names();
                } else if self.syncs_since_removal == SYNCS_TO_COMMIT {
                    self.removed.clear();
                }
            }
            Owed::Sync(files) => {
                files.into_iter().for_each(|file| self.sync_file(file, usize::MAX));
                self.sync_names();
            }
        }
    }

    fn fail(&mut self, owed: Owed, how: FailedSync) {
        let (files, end, syncs_names) = match owed {
            Owed::Nothing => return,
            Owed::Append { file, end, created } => (vec![file], end, created),
            Owed::Sync(files) => {
                self.doubted.extend(&files);
                (files, usize::MAX, true)
            }
        };
        for name in files {
            if let Some(file) = self.files.get_mut(&name)
                && (how == FailedSync::Data || !syncs_names)
            {
                let dirty = file.synced..end.min(file.bytes.len());
                file.lost.extend((!dirty.is_empty()).then_some(dirty));
            }
            self.sync_file(name, end);
        }
    }

    fn sync_file(&mut self, name: FileName, end: usize) {
        if let Some(file) = self.files.get_mut(&name) {
            file.synced = file.synced.max(end).min(file.bytes.len());
        }
    }

    fn sync_names(&mut self) {
        self.removed.clear();
        self.files.values_mut().for_each(|file| file.name_is_synced = true);
    }
}

impl File {
    fn new(bytes: Arc<Vec<u8>>) -> Self {
        Self { bytes, synced: 0, name_is_synced: false, lost: Vec::new(), flaw: None }
    }

    fn read(&self, offset: usize, length: usize) -> Vec<u8> {
        let rest = self.bytes.get(offset..).unwrap_or_default();
        let mut bytes = rest[..rest.len().min(length)].to_vec();
        match self.flaw {
            Some(Flaw::Missing) => bytes.clear(),
            Some(Flaw::Flipped(at)) => {
                bytes.get_mut(at.wrapping_sub(offset)).into_iter().for_each(|byte| *byte ^= 1);
            }
            None => {}
        }
        bytes
    }

    fn tear(&mut self, rng: &mut impl Rng) {
        self.lost.drain(..).for_each(|lost| Arc::make_mut(&mut self.bytes)[lost].fill(0));
        let (synced, length) = (self.synced, self.bytes.len());
        if synced < length {
            let bytes = Arc::make_mut(&mut self.bytes);
            match rng.random_range(0..5) {
                0 => {}
                1 => bytes.truncate(synced),
                2 => bytes.truncate(rng.random_range(synced..length)),
                3 => bytes[rng.random_range(synced..length)..].fill(0),
                _ => {
                    let sectors = bytes[synced..].chunks_mut(SECTOR);
                    sectors.filter(|_| rng.random()).for_each(|sector| sector.fill(0));
                }
            }
        }
        self.synced = self.bytes.len();
        self.name_is_synced = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use std::collections::BTreeSet;
    use tallyguard_sdk::{BootFiles, Ends, FileKind, Fingerprint};

    const LOG: FileName = FileName { counter: 1, kind: FileKind::Log };

    fn append(disk: &ModelDisk, offset: u64, bytes: &[u8]) -> Started {
        disk.start(DiskOp::Append { file: LOG, offset, bytes: bytes.to_vec(), ends: Ends::Nothing })
    }

    /// Everything that 200 power cuts leave of the log after `history`.
    fn survivals(history: impl Fn(&ModelDisk)) -> BTreeSet<Option<Vec<u8>>> {
        let survival = |seed| {
            let disk = ModelDisk::default();
            history(&disk);
            disk.crash(&mut SmallRng::seed_from_u64(seed));
            disk.snapshot().0.get(&LOG.to_string()).map(|bytes| bytes.to_vec())
        };
        (0..200).map(survival).collect()
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_tears_the_rest() {
        let left = survivals(|disk| {
            disk.finish(append(disk, 0, b"s"));
            drop(append(disk, 1, b"ab"));
        });
        let possible = [&b"s"[..], b"sa", b"sab", b"sa\0", b"s\0\0"];
        assert_eq!(left, possible.map(|bytes| Some(bytes.to_vec())).into());
    }

    #[test]
    fn bytes_whose_sync_failed_stay_readable_and_no_later_sync_writes_them() {
        let left = survivals(|disk| {
            disk.finish(append(disk, 0, b"s"));
            assert!(disk.fail(append(disk, 1, b"a"), FailedSync::Data).unwrap().is_err());
            let verified = vec![(LOG, Fingerprint::of(&b"sa"[..]).unwrap())];
            let synced = BootFiles { verified, unfinished: Vec::new() };
            assert!(disk.finish(disk.start(DiskOp::Sync(synced))).unwrap().is_ok());
            disk.finish(append(disk, 2, b"b"));
            assert!(disk.snapshot().shows(b"sab"));
        });
        assert_eq!(left, [Some(b"s\0b".to_vec())].into());
        let left = survivals(|disk| drop(disk.fail(append(disk, 0, b"a"), FailedSync::Directory)));
        assert_eq!(left, [None, Some(b"a".to_vec())].into());
    }

    #[test]
    fn names_are_as_fragile_as_data_until_the_directory_is_synced() {
        assert!(survivals(|disk| drop(append(disk, 0, b"a"))).contains(&None));
        let remove = |disk: &ModelDisk| {
            disk.finish(append(disk, 0, b"a"));
            disk.finish(disk.start(DiskOp::Remove(vec![LOG])));
        };
        assert_eq!(survivals(remove), [None, Some(b"a".to_vec())].into());
        let left = survivals(|disk| {
            remove(disk);
            disk.finish(disk.start(DiskOp::Sync(BootFiles::default())));
        });
        assert_eq!(left, [None].into());
    }

    #[test]
    fn a_snapshot_stands_still_and_a_sync_does_not_outlive_the_power() {
        let disk = ModelDisk::default();
        disk.finish(append(&disk, 0, b"a"));
        let snapshot = disk.snapshot();
        let late = append(&disk, 1, b"b");
        assert!(disk.snapshot().shows(b"ab") && !snapshot.shows(b"ab"));
        disk.crash(&mut SmallRng::seed_from_u64(1));
        assert!(disk.finish(late).is_none());
    }
}
