//! Keeps each volume's [history](crate::history) in one file of the store's directory.
//!
//! The file says when the directory was begun, and then has each change. A thread appends those, so no link waits.
//!
//! Only two things show that a directory is the one that gave the store's receipts: the very files that the store last
//! wrote, with nothing copied over them, or a copy of a history that an orderly stop has closed by renaming it. Any
//! other directory counts as a new disk, and keeps only the acks that its history has noted.

use crate::dir_shelf::LABEL;
use crate::history::VolumeHistory;
use rustix::fs::AtFlags;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use tallyguard_copies::{HeadPosition, ReceiptReport};
use tallyguard_enclave::Dir;
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::record::Record;
use tallyguard_protocol::wire::Format;

const HISTORY: &str = ".history";
/// Its name while the store is stopped.
const CLOSED: &str = ".stopped";
const DRAFT: &str = ".history.draft";
/// The store writes it once. No copy can set its time of change, so that shows any backup which is written over the
/// directory. It is not hidden, since a backup may be restored with a `*`.
const SEAL: &str = "seal";
const FORMAT: Format = Format::new("store history", 1);
const MAX_LENGTH: u64 = 256 << 20;
/// A killed store loses nothing that has been appended, so syncs can be rare.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The file is written afresh once it has this many entries more than twice what it needs.
const SPARE_ENTRIES: usize = 1024;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum HistoryEntry {
    /// The first.
    Directory { kept_since: u64, file: FileIdentity, seal: SealStamp },
    /// None once the volume has been erased.
    Volume(VolumeId, Option<VolumeHistory>),
}

/// An inode's number and time of birth, which a copy does not share.
type FileIdentity = (u64, Option<SystemTime>);

fn identity_of(file: &File) -> io::Result<FileIdentity> {
    file.metadata().map(|it| (it.ino(), it.created().ok()))
}

type SealStamp = (i64, i64);

fn change_time_of_the_seal(dir: &Dir) -> io::Result<SealStamp> {
    dir.open(SEAL)?.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}

/// A failure to look proves nothing.
fn is_seal_broken(dir: &Dir, stamp: SealStamp) -> bool {
    change_time_of_the_seal(dir)
        .map_or_else(|it| it.kind() == ErrorKind::NotFound, |it| it != stamp)
}

fn read_history(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(MAX_LENGTH).read_to_end(&mut bytes).map(|_| bytes)
}

/// Keeps a seal that is there, so that a crash leaves the old history in force.
fn make_the_seal(dir: &Dir) -> io::Result<SealStamp> {
    if dir.open_if_regular(SEAL)?.is_none() {
        dir.create(SEAL)?.write_all(b"If this file changes, the store counts as a new disk.\n")?;
    }
    dir.open(SEAL)?.sync_all()?;
    change_time_of_the_seal(dir)
}

/// A write gives a file's two times one value. A restore in place puts the old time of writing back.
fn is_as_written(file: &File) -> io::Result<bool> {
    file.metadata().map(|it| (it.mtime(), it.mtime_nsec()) == (it.ctime(), it.ctime_nsec()))
}

/// A rename moves only one of the file's times, so this writes its first byte again.
fn rename_to_history(dir: &Dir, from: &str) -> io::Result<()> {
    dir.rename(from, HISTORY)?;
    let mut first = [0];
    dir.open(HISTORY)?.read_exact(&mut first)?;
    dir.open_to_rewrite(HISTORY)?.write_all_at(&first, 0)
}

fn has_lost_its_label(dir: &Dir, volume: VolumeId) -> bool {
    let found = rustix::fs::statat(dir, format!("{volume}/{LABEL}"), AtFlags::SYMLINK_NOFOLLOW);
    matches!(found, Err(Errno::NOENT | Errno::NOTDIR))
}

/// Lets a copy of a store's directory keep its history. Call it once the store has ended.
pub fn close_history(path: &Path) -> io::Result<()> {
    let dir = Dir::at(path)?;
    // Another store may be running there.
    let (_lock, directory) = (dir.lock()?, dir.prepare_sync()?);
    if let (_, HISTORY) = Histories::read(&dir)? {
        dir.rename(HISTORY, CLOSED)?;
    }
    directory.sync()
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl HistoryEntry {
    fn append_to(self, bytes: &mut Vec<u8>) {
        let encoded = FORMAT.encode(&self);
        bytes.push(encoded.len().try_into().expect("an entry is a few numbers"));
        bytes.extend(encoded);
    }

    /// A power cut may have torn the last.
    fn all_in(mut bytes: &[u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let length = bytes.split_off_first()?;
            FORMAT.decode(bytes.split_off(..usize::from(*length))?).ok()
        })
    }
}

struct SavedHistory {
    /// It is open only for reading, since a disk cannot be remounted read-only while any file is open for writing.
    file: File,
    /// How many more entries it should take.
    room: usize,
    seal: SealStamp,
}

#[derive(Debug, Clone)]
struct Histories {
    kept_since: u64,
    volumes: HashMap<VolumeId, VolumeHistory>,
}

impl Histories {
    fn begun_now() -> Self {
        Self { kept_since: now(), volumes: HashMap::new() }
    }

    /// For a directory that counts as a new disk. An old history can only understate an ack.
    fn begun_with_the_acks_in(dir: &Dir) -> Self {
        let mut histories = Self::begun_now();
        for name in [HISTORY, CLOSED] {
            let bytes = dir.open(name).and_then(|it| read_history(&it)).unwrap_or_default();
            let mut old = Self::begun_now();
            HistoryEntry::all_in(&bytes).for_each(|entry| old.apply(entry));
            for (id, old) in old.volumes.into_iter().filter(|it| !has_lost_its_label(dir, it.0)) {
                let new = VolumeHistory::since(histories.kept_since);
                histories.volumes.entry(id).or_insert(new).note_ack(old.acked);
            }
        }
        histories
    }

    fn begin_again(&mut self, kept_since: u64) {
        self.kept_since = kept_since;
        self.volumes.values_mut().for_each(|it| *it = it.on_a_new_disk(kept_since));
    }

    /// It also gives the file's name, and fails unless the directory shows that it has been kept.
    fn read(dir: &Dir) -> io::Result<(Self, &'static str)> {
        let (file, name) = match (dir.open_if_regular(HISTORY)?, dir.open_if_regular(CLOSED)?) {
            (Some(file), None) => (file, HISTORY),
            (None, Some(file)) => (file, CLOSED),
            (None, None) => return Err(io::Error::new(ErrorKind::NotFound, "it has no history")),
            (Some(_), Some(_)) => return Err(io::Error::other("another was copied over it")),
        };
        let bytes = read_history(&file)?;
        let mut entries = HistoryEntry::all_in(&bytes);
        let Some(HistoryEntry::Directory { kept_since, file: identity, seal }) = entries.next()
        else {
            return Err(io::Error::other("its history is damaged"));
        };
        let is_in_place = identity == identity_of(&file)?;
        if name == HISTORY && !(is_in_place && is_as_written(&file)?) {
            return Err(io::Error::other("it was copied from a store that had not been stopped"));
        }
        if is_in_place && change_time_of_the_seal(dir)? != seal {
            return Err(io::Error::other("its files were changed while the store was down"));
        }
        let mut histories = Self { kept_since, volumes: HashMap::new() };
        entries.for_each(|entry| histories.apply(entry));
        let vanished = histories.volumes.iter_mut().filter(|it| has_lost_its_label(dir, *it.0));
        vanished.for_each(|(_, history)| *history = VolumeHistory::since(now()));
        Ok((histories, name))
    }

    fn apply(&mut self, entry: HistoryEntry) {
        match entry {
            // It was on its way when the seal broke.
            HistoryEntry::Volume(id, Some(history)) if history.kept_since < self.kept_since => {
                self.volumes.insert(id, history.on_a_new_disk(self.kept_since));
            }
            HistoryEntry::Volume(id, Some(history)) => _ = self.volumes.insert(id, history),
            HistoryEntry::Volume(id, None) => _ = self.volumes.remove(&id),
            HistoryEntry::Directory { .. } => {}
        }
    }

    fn write(&self, dir: &Dir) -> io::Result<SavedHistory> {
        let (directory, seal) = (dir.prepare_sync()?, make_the_seal(dir)?);
        dir.remove_if_present(DRAFT)?;
        let (mut file, mut bytes) = (dir.create(DRAFT)?, Vec::new());
        let first = HistoryEntry::Directory {
            kept_since: self.kept_since,
            file: identity_of(&file)?,
            seal,
        };
        let volumes = self.volumes.iter().map(|(id, it)| HistoryEntry::Volume(*id, Some(*it)));
        [first].into_iter().chain(volumes).for_each(|entry| entry.append_to(&mut bytes));
        file.write_all(&bytes)?;
        file.sync_data()?;
        rename_to_history(dir, DRAFT)?;
        dir.remove_if_present(CLOSED)?;
        directory.sync()?;
        Ok(SavedHistory {
            file: dir.open(HISTORY)?,
            room: self.volumes.len() + SPARE_ENTRIES,
            seal,
        })
    }

    /// Runs until the store ends. It writes the whole file again if that fails, is removed or changed, or has grown long.
    /// If the seal breaks, it begins again, and puts that time in `kept_since`.
    fn keep_saving(
        mut self,
        dir: &Dir,
        mut open: Option<SavedHistory>,
        changes: &HistoryChanges,
        kept_since: &AtomicU64,
    ) {
        let mut seal =
            open.as_ref().map(|it| it.seal).or_else(|| change_time_of_the_seal(dir).ok());
        loop {
            let (sync_at, mut is_synced) = (Instant::now() + SYNC_INTERVAL, true);
            while let Some(wait) = sync_at.checked_duration_since(Instant::now()) {
                let entry = match changes.recv_timeout(wait) {
                    Ok(entry) => entry,
                    Err(mpsc::RecvTimeoutError::Timeout) => break,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                };
                self.apply(entry);
                let mut bytes = Vec::new();
                entry.append_to(&mut bytes);
                is_synced = false;
                open = open.filter(|_| append(dir, &bytes).is_ok());
                open.iter_mut().for_each(|it| it.room = it.room.saturating_sub(1));
            }
            if seal.take_if(|it| is_seal_broken(dir, *it)).is_some() {
                tracing::warn!(
                    "the store's seal has changed, so its directory counts as a new disk"
                );
                self.begin_again(now().max(self.kept_since + 1));
                kept_since.store(self.kept_since, Relaxed);
                open = None;
            }
            let is_saved = |SavedHistory { file, room, .. }: &SavedHistory| {
                let is_linked = file.metadata().is_ok_and(|it| it.nlink() > 0);
                let is_own = is_linked && is_as_written(file).unwrap_or(false);
                *room > 0 && is_own && (is_synced || file.sync_data().is_ok())
            };
            open = open.filter(is_saved).or_else(|| self.write(dir).ok());
            seal = seal.or(open.as_ref().map(|it| it.seal));
        }
    }
}

fn append(dir: &Dir, bytes: &[u8]) -> io::Result<()> {
    let file = dir.open_to_rewrite(HISTORY)?;
    file.write_all_at(bytes, file.metadata()?.len())
}

type HistoryChanges = mpsc::Receiver<HistoryEntry>;

/// The histories of a running store.
pub(crate) struct StoreHistory {
    histories: Histories,
    /// The saving thread moves it on if the seal breaks.
    kept_since: Arc<AtomicU64>,
    /// The ticket and time of each volume's last question to the mesh.
    questions: HashMap<VolumeId, (u64, u64)>,
    changes: mpsc::Sender<HistoryEntry>,
}

impl StoreHistory {
    /// Call it before the store gives any receipt. A disk that takes no file does not make it fail.
    pub fn open(dir: &Dir) -> io::Result<Self> {
        let (histories, is_new) = match Histories::read(dir) {
            Ok((histories, name)) => {
                _ = (name == CLOSED).then(|| rename_to_history(dir, CLOSED));
                (histories, false)
            }
            Err(why) => {
                if dir.list()?.iter().any(|it| it.parse::<VolumeId>().is_ok()) {
                    tracing::warn!(%why, "the store's directory counts as a new disk");
                }
                (Histories::begun_with_the_acks_in(dir), true)
            }
        };
        let (open, (changes, heard)) = (histories.write(dir).ok(), mpsc::channel());
        // A full disk may take no new history, and the old one must not then vouch for a later copy.
        if is_new && open.is_none() {
            _ = dir.remove_if_present(CLOSED).and_then(|()| dir.remove_if_present(HISTORY));
        }
        let kept_since = Arc::new(AtomicU64::new(histories.kept_since));
        let (saved, dir, since) = (histories.clone(), dir.clone(), kept_since.clone());
        tallyguard_io::spawn("history", move || saved.keep_saving(&dir, open, &heard, &since))?;
        Ok(Self { histories, kept_since, questions: HashMap::new(), changes })
    }

    fn of(&mut self, volume: VolumeId) -> VolumeHistory {
        let kept_since = self.kept_since.load(Relaxed);
        if kept_since != self.histories.kept_since {
            self.histories.begin_again(kept_since);
        }
        let known = self.histories.volumes.get(&volume).copied();
        known.unwrap_or(VolumeHistory::since(self.histories.kept_since))
    }

    fn change(&mut self, entry: HistoryEntry, is_worth_saving: bool) {
        self.histories.apply(entry);
        if is_worth_saving {
            _ = self.changes.send(entry);
        }
    }

    /// The last write of each volume that the store has seen acked.
    pub fn acks(&self) -> impl Iterator<Item = (VolumeId, u64)> {
        self.histories.volumes.iter().map(|(id, it)| (*id, it.acked))
    }

    /// `acked` is the last ack that the store has heard of. It is saved now, since the cell may never answer.
    pub fn note_question(&mut self, volume: VolumeId, ticket: u64, acked: u64) {
        let mut history = self.of(volume);
        if history.note_ack(acked) {
            self.change(HistoryEntry::Volume(volume, Some(history)), true);
        }
        self.questions.insert(volume, (ticket, now()));
    }

    /// `lost` is the counter of a record that the store has had, and no longer has.
    pub fn note_reading(&mut self, reading: &HeadReading, lost: Option<u64>) {
        let question =
            self.questions.get(&reading.volume).copied().filter(|it| it.0 <= reading.ticket);
        let head = match reading.head {
            ReadHead::Live(record) => record,
            ReadHead::Unborn => Record::UNBORN,
            _ => return,
        };
        let mut history = self.of(reading.volume);
        let is_news = history.note(&head, question.map(|it| it.1), lost);
        self.change(HistoryEntry::Volume(reading.volume, Some(history)), is_news);
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.questions.remove(&volume);
        self.change(HistoryEntry::Volume(volume, None), true);
    }

    pub fn report(&mut self, head: HeadPosition, lost: Option<u64>) -> ReceiptReport {
        let mut history = self.of(head.volume);
        if history.note_loss(lost) {
            self.change(HistoryEntry::Volume(head.volume, Some(history)), true);
        }
        history.report(head, now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    const VOLUME: VolumeId = VolumeId([7; 16]);

    fn read(path: &Path) -> io::Result<u64> {
        Histories::read(&Dir::at(path)?).map(|it| it.0.volumes[&VOLUME].kept_since)
    }

    fn label(path: &Path) {
        fs::create_dir_all(path.join(VOLUME.to_string())).unwrap();
        fs::write(path.join(VOLUME.to_string()).join(LABEL), "label").unwrap();
    }

    /// A store's directory, which has had the volume since the time 5.
    fn used(path: &Path) {
        label(path);
        let mut history = VolumeHistory::since(5);
        history.note_ack(9);
        let volumes = HashMap::from([(VOLUME, history)]);
        Histories { kept_since: 5, volumes }.write(&Dir::at(path).unwrap()).unwrap();
    }

    #[test]
    fn a_directory_with_no_history_is_new_though_it_has_volumes() {
        let (scratch, start) = (tempfile::tempdir().unwrap(), now());
        label(scratch.path());
        let mut history = StoreHistory::open(&Dir::at(scratch.path()).unwrap()).unwrap();
        assert!(history.of(VOLUME).kept_since >= start);
    }

    #[test]
    fn a_history_outlasts_a_torn_entry_but_not_its_volumes_files() {
        let scratch = tempfile::tempdir().unwrap();
        used(scratch.path());
        let file = File::options().append(true).open(scratch.path().join(HISTORY));
        file.unwrap().write_all(&[40, 1, 2]).unwrap();
        assert_eq!(read(scratch.path()).unwrap(), 5);
        fs::remove_file(scratch.path().join(VOLUME.to_string()).join(LABEL)).unwrap();
        assert!(read(scratch.path()).unwrap() > 5);
    }

    fn open(path: &Path) -> StoreHistory {
        StoreHistory::open(&Dir::at(path).unwrap()).unwrap()
    }

    fn write_over_the_seal(path: &Path) {
        let stamp = || change_time_of_the_seal(&Dir::at(path).unwrap()).unwrap();
        let before = stamp();
        while stamp() == before {
            fs::write(path.join(SEAL), "from a backup").unwrap();
        }
    }

    fn eventually(mut is_so: impl FnMut() -> bool) {
        let pause = |_: &u32| std::thread::sleep(Duration::from_millis(20));
        assert!((0..3000).inspect(pause).any(|_| is_so()));
    }

    #[test]
    fn a_directory_that_counts_as_a_new_disk_keeps_its_acks() {
        for is_stopped in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            used(scratch.path());
            if is_stopped {
                close_history(scratch.path()).unwrap();
            }
            write_over_the_seal(scratch.path());
            for _ in 0..2 {
                let mut history = open(scratch.path());
                assert_eq!(Vec::from_iter(history.acks()), [(VOLUME, 9)]);
                assert!(history.of(VOLUME).kept_since > 5);
            }
        }
    }

    #[test]
    fn a_backup_that_is_copied_over_a_running_store_makes_it_a_new_disk() {
        let scratch = tempfile::tempdir().unwrap();
        used(scratch.path());
        let mut history = open(scratch.path());
        assert_eq!(history.of(VOLUME).kept_since, 5);
        write_over_the_seal(scratch.path());
        eventually(|| read(scratch.path()).is_ok());
        assert!(read(scratch.path()).unwrap() > 5);
        assert!(history.of(VOLUME).kept_since > 5);
        assert_eq!(Vec::from_iter(history.acks()), [(VOLUME, 9)]);
    }

    #[test]
    fn an_ack_that_an_owner_told_of_is_saved_though_the_cell_never_answers() {
        let scratch = tempfile::tempdir().unwrap();
        used(scratch.path());
        let (mut history, dir) = (open(scratch.path()), Dir::at(scratch.path()).unwrap());
        history.note_question(VOLUME, 1, 12);
        eventually(|| Histories::read(&dir).is_ok_and(|it| it.0.volumes[&VOLUME].acked == 12));
    }

    #[test]
    fn the_file_that_stays_open_cannot_be_written() {
        let scratch = tempfile::tempdir().unwrap();
        let mut file =
            Histories::begun_now().write(&Dir::at(scratch.path()).unwrap()).unwrap().file;
        assert!(file.write_all(b"0").is_err() && file.sync_data().is_ok());
    }

    #[test]
    fn a_copy_keeps_its_history_only_if_the_store_had_been_stopped() {
        let scratch = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|it| scratch.path().join(it));
        used(&old);
        label(&new);
        fs::copy(old.join(HISTORY), new.join(HISTORY)).unwrap();
        assert!(close_history(&new).is_err() && read(&new).is_err());
        fs::remove_file(new.join(HISTORY)).unwrap();
        close_history(&old).unwrap();
        fs::copy(old.join(CLOSED), new.join(CLOSED)).unwrap();
        assert_eq!(read(&new).unwrap(), 5);
        StoreHistory::open(&Dir::at(&new).unwrap()).unwrap();
        assert!(!new.join(CLOSED).exists());
        assert_eq!(read(&new).unwrap(), 5);
    }

    #[test]
    fn a_running_stores_backup_is_a_new_disk_even_if_it_is_restored_in_place() {
        for is_stopped in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            used(scratch.path());
            let path = scratch.path().join(HISTORY);
            let backup = fs::read(&path).unwrap();
            if is_stopped {
                close_history(scratch.path()).unwrap();
            }
            assert_eq!(read(scratch.path()).unwrap(), 5);
            fs::write(&path, backup).unwrap();
            File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert!(read(scratch.path()).is_err());
        }
    }

    #[test]
    fn a_backup_is_a_new_disk_however_cp_restores_it_over_a_killed_or_a_stopped_store() {
        let restores = ["-r ../backup/.", "-a ../backup/.", "-r ../backup/*", "-a ../backup/*"];
        for (restore, is_stopped) in restores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let scratch = tempfile::tempdir().unwrap();
            let path = scratch.path().join("store");
            let cp = |words: &str| {
                let mut sh = std::process::Command::new("sh");
                sh.current_dir(&path).arg("-c").arg(format!("sleep 0.02 && cp {words}"));
                assert!(sh.status().unwrap().success());
            };
            used(&path);
            cp("-a . ../backup");
            if is_stopped {
                close_history(&path).unwrap();
            }
            assert_eq!(read(&path).unwrap(), 5);
            cp(&format!("{restore} ."));
            assert!(read(&path).is_err(), "`cp {restore}` passes for the store's own files");
        }
    }
}
