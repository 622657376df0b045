//! A store's directory: `<volume's id>/manifests`, and beside that the volume's files under their own names.
//!
//! Each operation opens its file afresh. That costs a few microseconds beside a sync, and a write then fails if
//! the file has been deleted or put back, where one to an open file would succeed.

use crate::overhang::{add_overhang, has_overhang};
use bytes::Bytes;
use rustix::fs::{Access, Advice, AtFlags, Mode, OFlags};
use rustix::io::Errno;
use std::collections::{BTreeMap, HashMap};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::num::NonZeroU64;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tallyguard_enclave::Dir;
use tallyguard_layout::FileName;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::wire::Format;
use tallyguard_store_core::{
    FileSlot, FileStanding, MAX_LABEL, Shelf, ShelfOp, ShelfReply, ShelvedFile, VolumeOp,
};

pub(crate) const LABEL: &str = "manifests";
/// Each segment's stamp when it last matched its hash. If it is lost, receipts wait for their hashing.
const CHECKED: &str = "checked";
const CHECKED_FORMAT: Format = Format::new("list of checked segments", 1);
const MAX_CHECKED: usize = 8 << 20;
const PROBE: &str = ".probe";
const DRAFT_SUFFIX: &str = ".draft";
const STRAY_SUFFIX: &str = ".stray";
const PROOF_SUFFIX: &str = ".proof";
/// What is copied between two syncs, so that no other volume's sync waits behind much.
const SPLICE_PIECE: u64 = 1 << 20;
/// A log is filled with zeros this far ahead, more as it grows. A sync then has no size or extent to record.
const LEAST_AHEAD: u64 = 48 << 10;
const MOST_AHEAD: u64 = 1 << 20;
/// Only so many volumes keep their directories open, so that idle ones cannot use up the descriptors.
const MOST_KEPT_OPEN: usize = 512;

/// The shelf of a real store.
#[derive(Debug)]
pub struct DirShelf {
    root: Dir,
    volumes: Mutex<HashMap<VolumeId, KnownVolume>>,
}

#[derive(Debug, Clone)]
struct KnownVolume {
    dir: KnownDir,
    notes: Arc<VolumeNotes>,
}

/// The directory that the notes describe. Another that takes its name is never used before an `Open`.
#[derive(Debug, Clone)]
enum KnownDir {
    Kept(Dir),
    /// Each operation opens it afresh.
    Closed(DirIdentity),
}

/// A directory's device, inode and time of birth. A later one can have the same inode's number.
type DirIdentity = (u64, u64, SystemTime);

/// None if the file system keeps no time of birth.
fn identity_of(dir: &Dir) -> io::Result<Option<DirIdentity>> {
    let found = File::from(dir.as_fd().try_clone_to_owned()?).metadata()?;
    Ok(found.created().ok().map(|birth| (found.dev(), found.ino(), birth)))
}

struct VolumeShelf {
    dir: Dir,
    notes: Arc<VolumeNotes>,
}

#[derive(Debug, Default)]
struct VolumeNotes {
    marks: Mutex<HashMap<FileName, ChangeMark>>,
    /// What the label should hold. It is locked while the label is replaced.
    label: Mutex<Bytes>,
    /// The label's stamp, as last seen with an overhang. Only a volume with segments needs one.
    label_stamp: Mutex<Option<InodeStamp>>,
    checked: Mutex<BTreeMap<FileName, InodeStamp>>,
    /// Whether each of these is sound. All that come while the list is written share its next sync.
    verdicts: Mutex<Vec<(FileName, bool)>>,
}

/// How a file looked when the shelf last changed it or looked at it.
#[derive(Debug, Clone, Copy, Default)]
struct ChangeMark {
    /// None while the shelf is changing it.
    stamp: Option<InodeStamp>,
    attributes: FileAttributes,
    has_overhang: bool,
    standing: FileStanding,
}

impl ChangeMark {
    fn compare(&mut self, file: FileName, found: &Metadata, is_label_touched: bool) {
        if let Some(before) = self.stamp {
            let is_explained = (is_label_touched || self.attributes != attributes_of(found))
                && (has_overhang(found) || !self.has_overhang);
            let standing = match standing_since(before, found) {
                // A restore in place moves only the change time too, but leaves nothing that explains it.
                // A touched log is read again before it takes more, so it needs no such guess.
                FileStanding::Touched if file.is_segment() && !is_explained => {
                    FileStanding::Foreign
                }
                standing => standing,
            };
            self.standing = self.standing.max(standing);
            self.note(found);
        }
    }

    fn note(&mut self, found: &Metadata) {
        (self.stamp, self.attributes) = (Some(stamp_of(found)), attributes_of(found));
        self.has_overhang = has_overhang(found);
    }
}

/// A file's mode, user, group and number of links.
type FileAttributes = (u32, u32, u32, u64);

fn attributes_of(found: &Metadata) -> FileAttributes {
    (found.mode(), found.uid(), found.gid(), found.nlink())
}

/// A file's inode and change time.
type InodeStamp = (u64, i64, i64);

fn stamp_of(found: &Metadata) -> InodeStamp {
    (found.ino(), found.ctime(), found.ctime_nsec())
}

/// A new link, owner or mode moves only the change time. A copy can have the old inode's number and the old time of
/// writing, but not the old time of birth, if the file system keeps one.
fn standing_since(stamp: InodeStamp, found: &Metadata) -> FileStanding {
    let (inode, seconds, nanoseconds) = stamp;
    let changed_at = Duration::from_secs(seconds as u64) + Duration::from_nanos(nanoseconds as u64);
    let mut times = [found.modified(), found.created()].into_iter().flatten();
    if stamp == stamp_of(found) {
        FileStanding::Untouched
    } else if inode != found.ino()
        || times.any(|it| it.duration_since(UNIX_EPOCH).is_ok_and(|it| it > changed_at))
    {
        FileStanding::Foreign
    } else {
        FileStanding::Touched
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

fn name_of(slot: FileSlot) -> String {
    match slot {
        FileSlot::Named(file) => file.to_string(),
        FileSlot::Arriving(file) => format!("{file}{DRAFT_SUFFIX}"),
        FileSlot::Fetched(number) => format!("fetched-{number}{DRAFT_SUFFIX}"),
    }
}

fn read_whole(dir: &Dir, name: &str, limit: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    dir.open(name)?.take(limit as u64).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

pub(crate) fn subdirectory(root: &Dir, name: &str) -> io::Result<Dir> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Dir::from_fd(rustix::fs::openat(root, name, flags, Mode::empty())?)
}

fn read_label(dir: &Dir) -> io::Result<Bytes> {
    read_whole(dir, LABEL, MAX_LABEL)
}

/// Frees a name that the store needs. It removes nothing that it did not make.
fn set_aside(dir: &Dir, name: &str) -> io::Result<()> {
    let taken = dir.list()?;
    let free =
        (0..).map(|number| format!("{name}.{number}{STRAY_SUFFIX}")).find(|it| !taken.contains(it));
    let free = free.expect("a directory is finite");
    tracing::warn!(path = ?dir.path().join(&free), "the store has set aside something that it cannot use");
    dir.rename(name, &free)
}

/// Whether something has this name that is no regular file.
fn is_irregular(dir: &Dir, name: &str) -> bool {
    dir.open(name).is_err_and(|it| it.kind() == ErrorKind::InvalidData)
}

fn is_unreadable(dir: &Dir, name: &str) -> bool {
    dir.open(name).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
}

impl DirShelf {
    /// It keeps its volumes in `root`.
    pub fn new(root: Dir) -> Self {
        Self { root, volumes: Mutex::default() }
    }

    /// A volume whose label is lost is introduced again by its peers or its program.
    fn labels(&self) -> io::Result<Vec<Bytes>> {
        let names = self.root.list()?.into_iter().filter(|it| it.parse::<VolumeId>().is_ok());
        Ok(names
            .filter_map(|name| read_label(&subdirectory(&self.root, &name).ok()?).ok())
            .collect())
    }

    /// The file has no name, so that nobody who copies or removes the directory meets it.
    fn probe(&self) -> io::Result<ShelfReply> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = match rustix::fs::openat(&self.root, ".", flags, Mode::RUSR) {
            // Some file systems, such as NFS, have no files without names.
            Err(Errno::OPNOTSUPP) => {
                self.root.remove_if_present(PROBE)?;
                self.root.create(PROBE).and_then(|it| self.root.remove(PROBE).map(|()| it))?
            }
            opened => File::from(opened?),
        };
        file.write_all_at(&[1; 4096], 0)?;
        file.sync_data()?;
        // A disk that takes writes and fails reads keeps nothing.
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
        file.read_exact_at(&mut [0; 4096], 0)?;
        let disk = rustix::fs::fstatvfs(&self.root)?;
        let [free, size] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        Ok(ShelfReply::Room { free, size })
    }

    fn make(&self, volume: VolumeId) -> io::Result<VolumeShelf> {
        let (name, parent) = (volume.to_string(), self.root.prepare_sync()?);
        if subdirectory(&self.root, &name).is_err_and(|it| it.kind() == ErrorKind::NotADirectory) {
            set_aside(&self.root, &name)?;
        }
        match rustix::fs::mkdirat(&self.root, &name, Mode::from_raw_mode(0o755)) {
            Ok(()) | Err(Errno::EXIST) => parent.sync()?,
            Err(error) => return Err(error.into()),
        }
        let (dir, notes) = (subdirectory(&self.root, &name)?, Arc::<VolumeNotes>::default());
        let identity = identity_of(&dir)?;
        let mut volumes = lock(&self.volumes);
        let was_kept = volumes.get(&volume).is_some_and(|it| matches!(it.dir, KnownDir::Kept(_)));
        let known = match identity {
            Some(it) if !was_kept && volumes.len() >= MOST_KEPT_OPEN => KnownDir::Closed(it),
            _ => KnownDir::Kept(dir.clone()),
        };
        volumes.insert(volume, KnownVolume { dir: known, notes: notes.clone() });
        Ok(VolumeShelf { dir, notes })
    }

    fn opened(&self, volume: VolumeId) -> io::Result<VolumeShelf> {
        let known = lock(&self.volumes).get(&volume).cloned();
        let KnownVolume { dir, notes } = known.ok_or(ErrorKind::NotFound)?;
        let dir = match dir {
            KnownDir::Kept(dir) => dir,
            KnownDir::Closed(identity) => {
                let dir = subdirectory(&self.root, &volume.to_string())?;
                if identity_of(&dir)? != Some(identity) {
                    let why = format!("the directory {:?} has been replaced", dir.path());
                    return Err(io::Error::new(ErrorKind::NotFound, why));
                }
                dir
            }
        };
        Ok(VolumeShelf { dir, notes })
    }

    fn erase(&self, volume: VolumeId) -> io::Result<()> {
        lock(&self.volumes).remove(&volume);
        let dir = subdirectory(&self.root, &volume.to_string())?;
        let is_ours = |name: &&String| {
            FileName::parse(name).is_some()
                || name.ends_with(DRAFT_SUFFIX)
                || name.ends_with(PROOF_SUFFIX)
        };
        dir.list()?.iter().filter(is_ours).try_for_each(|name| dir.remove_if_present(name))?;
        [CHECKED, LABEL].into_iter().try_for_each(|name| dir.remove_if_present(name))?;
        Ok(rustix::fs::unlinkat(&self.root, volume.to_string(), AtFlags::REMOVEDIR)?)
    }
}

impl Shelf for DirShelf {
    fn run(&self, op: &ShelfOp) -> io::Result<ShelfReply> {
        let (volume, op) = match op {
            ShelfOp::Labels => return self.labels().map(ShelfReply::Labels),
            ShelfOp::Probe => return self.probe(),
            ShelfOp::On(volume, op) => (volume, op),
        };
        let opened = || self.opened(*volume);
        match op {
            VolumeOp::Open(label) => return self.make(*volume)?.open(label),
            VolumeOp::Look => return opened()?.look(),
            &VolumeOp::Read { file, offset, length, is_cold } => {
                return opened()?.read(file, offset, length, is_cold).map(ShelfReply::Bytes);
            }
            VolumeOp::Label(label) => opened()?.label(label)?,
            VolumeOp::Write { slot, offset, pieces } => {
                return opened()?.append(*slot, *offset, pieces);
            }
            VolumeOp::Name(draft, file) => opened()?.name(*draft, *file)?,
            VolumeOp::NoteSound(file) => opened()?.note_check(*file, true)?,
            VolumeOp::NoteDamaged(file) => opened()?.note_check(*file, false)?,
            VolumeOp::Splice(draft, log, offset) => return opened()?.splice(*draft, *log, *offset),
            VolumeOp::KeepProof(log) => opened()?.keep_proof(*log)?,
            VolumeOp::Remove(slots) => opened()?.remove(slots)?,
            VolumeOp::Erase => self.erase(*volume)?,
        }
        Ok(ShelfReply::Done)
    }
}

impl VolumeShelf {
    fn open(&self, label: &Bytes) -> io::Result<ShelfReply> {
        let directory = self.dir.prepare_sync()?;
        let checked = read_whole(&self.dir, CHECKED, MAX_CHECKED).unwrap_or_default();
        *lock(&self.notes.checked) = CHECKED_FORMAT.decode(&checked).unwrap_or_default();
        for name in self.dir.list()? {
            let is_data = FileName::parse(&name).is_some();
            if !(is_data || name.ends_with(DRAFT_SUFFIX) || [LABEL, CHECKED].contains(&&*name)) {
                continue;
            }
            let is_unreadable = is_unreadable(&self.dir, &name);
            if is_data && is_unreadable {
                // It may be the only copy, and need only another owner.
                tracing::warn!(path = ?self.dir.path().join(&name), "the store may not read this file");
            } else if is_unreadable || is_irregular(&self.dir, &name) {
                set_aside(&self.dir, &name)?;
            } else if name.ends_with(DRAFT_SUFFIX) {
                self.dir.remove_if_present(&name)?;
            } else if let Some(parsed) = FileName::parse(&name)
                && let Some(file) = self.dir.open_if_regular(&name)?
            {
                file.sync_data()?;
                rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
                let found = file.metadata()?;
                let standing = match lock(&self.notes.checked).get(&parsed) {
                    _ if !parsed.is_segment() => FileStanding::Untouched,
                    Some(&hashed) if hashed == stamp_of(&found) => FileStanding::Untouched,
                    _ => FileStanding::Foreign,
                };
                let mut mark = ChangeMark { standing, ..ChangeMark::default() };
                mark.note(&found);
                lock(&self.notes.marks).insert(parsed, mark);
            }
        }
        match read_label(&self.dir) {
            Ok(old) => {
                *lock(&self.notes.label) = old.clone();
                // A full disk must not keep the store from serving what it has.
                _ = (old != label).then(|| self.label(label));
            }
            Err(_) => self.label(label)?,
        }
        directory.sync()?;
        self.look()
    }

    fn label(&self, label: &Bytes) -> io::Result<()> {
        let (draft, directory) = (format!("{LABEL}{DRAFT_SUFFIX}"), self.dir.prepare_sync()?);
        self.dir.remove_if_present(&draft)?;
        let file = self.dir.create(&draft)?;
        file.write_all_at(label, 0)?;
        file.sync_data()?;
        let mut expected = lock(&self.notes.label);
        self.dir.rename(&draft, LABEL)?;
        *expected = label.clone();
        drop(expected);
        if lock(&self.notes.label_stamp).take().is_some() {
            _ = self.watch_label();
        }
        directory.sync()
    }

    /// Whether the label has been touched since the last call, and not written over. Then some tool has gone through the
    /// directory, and has set links, owners or modes.
    fn watch_label(&self) -> io::Result<bool> {
        let mut stamp = lock(&self.notes.label_stamp);
        let (mut before, mut found) = (stamp.take(), self.dir.open(LABEL)?.metadata()?);
        if !has_overhang(&found) {
            let label = self.dir.open_to_rewrite(LABEL)?;
            add_overhang(&label)?;
            (before, found) = (None, label.metadata()?);
        }
        *stamp = has_overhang(&found).then(|| stamp_of(&found));
        Ok(before.is_some_and(|it| standing_since(it, &found) == FileStanding::Touched))
    }

    fn look(&self) -> io::Result<ShelfReply> {
        self.dir.check_in_place()?;
        if *lock(&self.notes.label) != read_label(&self.dir)? {
            return Err(io::Error::other(format!("{:?} has changed", self.dir.path().join(LABEL))));
        }
        let has_segments = lock(&self.notes.marks).keys().any(|it| it.is_segment());
        let is_label_touched = has_segments && self.watch_label().unwrap_or(false);
        let mut files = Vec::new();
        for name in self.dir.list()? {
            let Some(file) = FileName::parse(&name) else { continue };
            // The lock keeps a write from beginning and ending between the look and the comparison.
            let mut marks = lock(&self.notes.marks);
            let found = match self.dir.open_if_regular(&name) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    files.push(ShelvedFile { file, length: 0, standing: FileStanding::Unreadable });
                    continue;
                }
                Ok(None) => continue,
                Ok(Some(opened)) => opened.metadata()?,
                Err(error) => return Err(error),
            };
            let standing = marks.get_mut(&file).map_or(FileStanding::Untouched, |mark| {
                mark.compare(file, &found, is_label_touched);
                std::mem::take(&mut mark.standing)
            });
            files.push(ShelvedFile { file, length: found.len(), standing });
        }
        // An enclave's real user is not the one that owns its files.
        let access = rustix::fs::accessat(&self.dir, ".", Access::WRITE_OK, AtFlags::EACCESS);
        // A kernel before 5.8 cannot say, which is no refusal.
        let is_writable = matches!(access, Ok(()) | Err(Errno::NOSYS));
        Ok(ShelfReply::Files { files, is_writable })
    }

    fn read(&self, file: FileName, offset: u64, length: usize, is_cold: bool) -> io::Result<Bytes> {
        let mut file = self.dir.open(&file.to_string())?;
        if is_cold {
            rustix::fs::fadvise(&file, offset, NonZeroU64::new(length as u64), Advice::DontNeed)?;
        }
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::with_capacity(length);
        file.take(length as u64).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn append(&self, slot: FileSlot, offset: u64, pieces: &[Bytes]) -> io::Result<ShelfReply> {
        let bytes = if let [piece] = pieces { piece.clone() } else { pieces.concat().into() };
        let end = offset + bytes.len() as u64;
        self.write(slot, offset, |file, length| {
            file.write_all_at(&bytes, offset)?;
            // Zeros ahead of large appends would double what is written, and spare few of their syncs.
            if matches!(slot, FileSlot::Named(_))
                && end > length
                && (bytes.len() as u64) < MOST_AHEAD / 4
            {
                // They only save time, so a disk with no room for them goes without.
                _ = file.write_all_at(&vec![0; end.clamp(LEAST_AHEAD, MOST_AHEAD) as usize], end);
            }
            Ok(())
        })
    }

    /// `write` is given the file and its length.
    fn write(
        &self,
        slot: FileSlot,
        offset: u64,
        write: impl FnOnce(&File, u64) -> io::Result<()>,
    ) -> io::Result<ShelfReply> {
        let (name, log) =
            (name_of(slot), if let FileSlot::Named(log) = slot { Some(log) } else { None });
        let directory =
            (offset == 0 && log.is_some()).then(|| self.dir.prepare_sync()).transpose()?;
        if offset == 0 && log.is_none() {
            self.dir.remove_if_present(&name)?;
        } else if offset == 0 {
            self.free_if_unreadable(&name)?;
        }
        let file = match self.dir.open_to_rewrite(&name) {
            Err(error) if offset == 0 && error.kind() == ErrorKind::NotFound => {
                self.dir.create(&name)?
            }
            opened => opened?,
        };
        let found = file.metadata()?;
        if found.len() < offset {
            let why = format!("the file {:?} has been cut short", self.dir.path().join(name));
            return Err(io::Error::new(ErrorKind::NotFound, why));
        }
        let mut reply = ShelfReply::Done;
        if let Some(log) = log {
            let mut marks = lock(&self.notes.marks);
            let mark = marks.entry(log).or_default();
            mark.compare(log, &found, false);
            // The store could not vouch for what lies before these bytes.
            if mark.standing > FileStanding::Touched {
                return Err(io::Error::other(format!(
                    "{:?} has changed",
                    self.dir.path().join(name)
                )));
            }
            if std::mem::take(&mut mark.standing) == FileStanding::Touched {
                reply = ShelfReply::Touched(log);
            }
            mark.stamp = None;
        }
        write(&file, found.len())?;
        log.map_or(Ok(()), |log| self.mark(log, &file))?;
        file.sync_data()?;
        directory.map_or(Ok(()), |it| it.sync()).and(Ok(reply))
    }

    /// Call it only once true bytes are ready to take the name.
    fn free_if_unreadable(&self, name: &str) -> io::Result<()> {
        if is_unreadable(&self.dir, name) { set_aside(&self.dir, name) } else { Ok(()) }
    }

    fn mark(&self, name: FileName, file: &File) -> io::Result<()> {
        let found = file.metadata()?;
        lock(&self.notes.marks).entry(name).or_default().note(&found);
        Ok(())
    }

    fn name(&self, draft: FileSlot, file: FileName) -> io::Result<()> {
        let directory = self.dir.prepare_sync()?;
        let opened = self.dir.open_to_rewrite(&name_of(draft))?;
        if file.is_segment() {
            // Without these, the store only has to hash more before its receipts.
            _ = add_overhang(&opened);
            if lock(&self.notes.label_stamp).is_none() {
                _ = self.watch_label();
            }
        }
        lock(&self.notes.marks).remove(&file);
        self.free_if_unreadable(&file.to_string())?;
        self.dir.rename(&name_of(draft), &file.to_string())?;
        self.mark(file, &opened)?;
        directory.sync()?;
        _ = file.is_segment().then(|| self.note_check(file, true));
        Ok(())
    }

    fn note_check(&self, segment: FileName, is_sound: bool) -> io::Result<()> {
        lock(&self.notes.verdicts).push((segment, is_sound));
        let mut checked = lock(&self.notes.checked);
        let verdicts = std::mem::take(&mut *lock(&self.notes.verdicts));
        if verdicts.is_empty() {
            return Ok(());
        }
        let marks = lock(&self.notes.marks);
        for (segment, is_sound) in verdicts {
            checked.extend(marks.get(&segment).and_then(|mark| Some((segment, mark.stamp?))));
            if !is_sound {
                checked.remove(&segment);
            }
        }
        checked.retain(|file, _| marks.contains_key(file));
        drop(marks);
        let draft = format!("{CHECKED}{DRAFT_SUFFIX}");
        self.dir.remove_if_present(&draft)?;
        let list = self.dir.create(&draft)?;
        list.write_all_at(&CHECKED_FORMAT.encode(&*checked), 0)?;
        // A power cut could otherwise leave an empty list, and every boot waiting for all segments to be hashed.
        list.sync_data()?;
        self.dir.rename(&draft, CHECKED)
    }

    fn splice(&self, slot: FileSlot, log: FileName, offset: u64) -> io::Result<ShelfReply> {
        let draft = self.dir.open(&name_of(slot))?;
        let reply = self.write(FileSlot::Named(log), offset, |mut file, _| {
            file.seek(SeekFrom::Start(offset))?;
            while io::copy(&mut (&draft).take(SPLICE_PIECE), &mut file)? == SPLICE_PIECE {
                file.sync_data()?;
            }
            Ok(())
        })?;
        self.remove(&[slot]).and(Ok(reply))
    }

    fn keep_proof(&self, log: FileName) -> io::Result<()> {
        let (name, directory) = (format!("{log}{PROOF_SUFFIX}"), self.dir.prepare_sync()?);
        match rustix::fs::linkat(&self.dir, log.to_string(), &self.dir, &name, AtFlags::empty()) {
            Ok(()) => {
                tracing::warn!(path = ?self.dir.path().join(name), "this log proves that the mesh has lost writes")
            }
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        directory.sync()
    }

    fn remove(&self, slots: &[FileSlot]) -> io::Result<()> {
        lock(&self.notes.marks).retain(|file, _| !slots.contains(&FileSlot::Named(*file)));
        slots.iter().try_for_each(|slot| self.dir.remove_if_present(&name_of(*slot)))
    }
}
