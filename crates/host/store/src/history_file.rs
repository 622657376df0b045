//! Keeps each volume's [history](crate::history) in one file of the store's directory.
//!
//! The file says when the directory was begun, and then has each change. A thread appends those, so no link waits.

use crate::history::VolumeHistory;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use tallyguard_copies::{HeadPosition, ReceiptReport};
use tallyguard_enclave::Dir;
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::record::Record;
use tallyguard_protocol::store_settings::STOPPED_MARK;
use tallyguard_protocol::wire::Format;

const HISTORY: &str = ".history";
const DRAFT: &str = ".history.draft";
const FORMAT: Format = Format::new("store history", 1);
const MAX_LENGTH: u64 = 256 << 20;
/// A killed store loses nothing that has been appended, so syncs can be rare.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The file is written afresh once it has this many entries more than twice what it needs.
const SPARE_ENTRIES: usize = 1024;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum HistoryEntry {
    /// The first.
    Directory { kept_since: Option<u64>, file: FileIdentity },
    /// None once the volume has been erased.
    Volume(VolumeId, Option<VolumeHistory>),
}

/// An inode's number and time of birth, which a copy does not share.
type FileIdentity = (u64, Option<SystemTime>);

fn identity_of(file: &File) -> io::Result<FileIdentity> {
    file.metadata().map(|it| (it.ino(), it.created().ok()))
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

#[derive(Debug, Clone)]
struct Histories {
    kept_since: Option<u64>,
    volumes: HashMap<VolumeId, VolumeHistory>,
}

impl Histories {
    fn begun_now() -> Self {
        Self { kept_since: Some(now()), volumes: HashMap::new() }
    }

    fn read(dir: &Dir) -> io::Result<Self> {
        let names = dir.list()?;
        let folders = HashSet::<VolumeId>::from_iter(names.iter().filter_map(|it| it.parse().ok()));
        let file = match dir.open(HISTORY) {
            // Release 0.7 kept no history.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let kept_since = folders.is_empty().then(now);
                return Ok(Self { kept_since, volumes: HashMap::new() });
            }
            opened => opened?,
        };
        let mut bytes = Vec::new();
        (&file).take(MAX_LENGTH).read_to_end(&mut bytes)?;
        let mut entries = HistoryEntry::all_in(&bytes);
        let Some(HistoryEntry::Directory { kept_since, file: identity }) = entries.next() else {
            return Err(io::Error::other("its history is damaged"));
        };
        if identity != identity_of(&file)? && !names.iter().any(|it| it == STOPPED_MARK) {
            return Err(io::Error::other("it was copied from a store that had not been stopped"));
        }
        let mut histories = Self { kept_since, volumes: HashMap::new() };
        entries.for_each(|entry| histories.apply(entry));
        let vanished = histories.volumes.iter_mut().filter(|it| !folders.contains(it.0));
        vanished.for_each(|(_, history)| *history = VolumeHistory::since(Some(now())));
        Ok(histories)
    }

    fn apply(&mut self, entry: HistoryEntry) {
        match entry {
            HistoryEntry::Volume(id, Some(history)) => _ = self.volumes.insert(id, history),
            HistoryEntry::Volume(id, None) => _ = self.volumes.remove(&id),
            HistoryEntry::Directory { .. } => {}
        }
    }

    /// Returns the new file, and how many more entries it should take. That is open only for reading, since a disk
    /// cannot be remounted read-only while any file is open for writing.
    fn write(&self, dir: &Dir) -> io::Result<(File, usize)> {
        let directory = dir.prepare_sync()?;
        dir.remove_if_present(DRAFT)?;
        let (mut file, mut bytes) = (dir.create(DRAFT)?, Vec::new());
        let first =
            HistoryEntry::Directory { kept_since: self.kept_since, file: identity_of(&file)? };
        let volumes = self.volumes.iter().map(|(id, it)| HistoryEntry::Volume(*id, Some(*it)));
        [first].into_iter().chain(volumes).for_each(|entry| entry.append_to(&mut bytes));
        file.write_all(&bytes)?;
        file.sync_data()?;
        dir.rename(DRAFT, HISTORY)?;
        dir.remove_if_present(STOPPED_MARK)?;
        directory.sync()?;
        Ok((dir.open(HISTORY)?, self.volumes.len() + SPARE_ENTRIES))
    }

    /// Runs until the store ends. It writes the whole file again if that fails, is removed, or has grown long.
    fn keep_saving(mut self, dir: &Dir, mut open: Option<(File, usize)>, changes: &HistoryChanges) {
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
                open = open.and_then(|(file, room)| {
                    append(dir, &bytes).ok().map(|()| (file, room.saturating_sub(1)))
                });
            }
            let is_saved = |(file, room): &(File, usize)| {
                let is_linked = file.metadata().is_ok_and(|it| it.nlink() > 0);
                *room > 0 && is_linked && (is_synced || file.sync_data().is_ok())
            };
            open = open.filter(is_saved).or_else(|| self.write(dir).ok());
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
    /// The ticket and time of each volume's last question to the mesh.
    questions: HashMap<VolumeId, (u64, u64)>,
    changes: mpsc::Sender<HistoryEntry>,
}

impl StoreHistory {
    /// Call it before the store gives any receipt. A disk that takes no file does not make it fail.
    pub fn open(dir: &Dir) -> io::Result<Self> {
        let histories = Histories::read(dir).unwrap_or_else(|why| {
            tracing::warn!(%why, "the store's directory counts as a new disk");
            Histories::begun_now()
        });
        let (open, (changes, heard)) = (histories.write(dir).ok(), mpsc::channel());
        let (saved, dir) = (histories.clone(), dir.clone());
        tallyguard_io::spawn("history", move || saved.keep_saving(&dir, open, &heard))?;
        Ok(Self { histories, questions: HashMap::new(), changes })
    }

    fn of(&self, volume: VolumeId) -> VolumeHistory {
        let known = self.histories.volumes.get(&volume).copied();
        known.unwrap_or(VolumeHistory::since(self.histories.kept_since))
    }

    fn change(&mut self, entry: HistoryEntry, is_worth_saving: bool) {
        self.histories.apply(entry);
        if is_worth_saving {
            _ = self.changes.send(entry);
        }
    }

    pub fn note_question(&mut self, volume: VolumeId, ticket: u64) {
        self.questions.insert(volume, (ticket, now()));
    }

    /// `lost` is the counter of a record that the store has had, and no longer has.
    pub fn note_reading(&mut self, reading: &HeadReading, lost: Option<u64>) {
        let question = self.questions.get(&reading.volume).filter(|it| it.0 <= reading.ticket);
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
    use std::path::Path;

    const VOLUME: VolumeId = VolumeId([7; 16]);

    fn read(path: &Path) -> io::Result<Option<u64>> {
        Histories::read(&Dir::at(path)?).map(|it| it.volumes[&VOLUME].kept_since)
    }

    /// A store's directory, which has had the volume since the time 5.
    fn used(path: &Path) {
        fs::create_dir_all(path.join(VOLUME.to_string())).unwrap();
        let volumes = HashMap::from([(VOLUME, VolumeHistory::since(Some(5)))]);
        Histories { kept_since: Some(5), volumes }.write(&Dir::at(path).unwrap()).unwrap();
    }

    #[test]
    fn an_empty_directory_is_new_and_one_of_release_0_7_has_no_date() {
        let scratch = tempfile::tempdir().unwrap();
        let since = || Histories::read(&Dir::at(scratch.path()).unwrap()).unwrap().kept_since;
        assert!(since().is_some());
        fs::create_dir(scratch.path().join(VOLUME.to_string())).unwrap();
        assert_eq!(since(), None);
    }

    #[test]
    fn a_history_outlasts_a_torn_entry_but_not_its_volumes_folder() {
        let scratch = tempfile::tempdir().unwrap();
        used(scratch.path());
        let file = File::options().append(true).open(scratch.path().join(HISTORY));
        file.unwrap().write_all(&[40, 1, 2]).unwrap();
        assert_eq!(read(scratch.path()).unwrap(), Some(5));
        fs::remove_dir(scratch.path().join(VOLUME.to_string())).unwrap();
        assert!(read(scratch.path()).unwrap() > Some(5));
    }

    #[test]
    fn the_file_that_stays_open_cannot_be_written() {
        let scratch = tempfile::tempdir().unwrap();
        let (mut file, _) =
            Histories::begun_now().write(&Dir::at(scratch.path()).unwrap()).unwrap();
        assert!(file.write_all(b"0").is_err() && file.sync_data().is_ok());
    }

    #[test]
    fn a_copy_keeps_its_history_only_if_the_store_had_been_stopped() {
        let scratch = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|it| scratch.path().join(it));
        used(&old);
        fs::create_dir_all(new.join(VOLUME.to_string())).unwrap();
        fs::copy(old.join(HISTORY), new.join(HISTORY)).unwrap();
        assert!(read(&new).is_err());
        fs::write(new.join(STOPPED_MARK), "").unwrap();
        assert_eq!(read(&new).unwrap(), Some(5));
        StoreHistory::open(&Dir::at(&new).unwrap()).unwrap();
        assert!(!new.join(STOPPED_MARK).exists());
        assert_eq!(read(&new).unwrap(), Some(5));
    }
}
