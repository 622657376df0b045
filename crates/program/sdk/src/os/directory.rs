//! A volume's disk operations, as system calls on a real directory.

use super::damage_report::DamageReport;
use super::former::FormerFiles;
use super::growing::Growing;
use super::held::HeldFiles;
use super::host_log::tell_host;
use super::inherited::{CHANGED, InheritedFiles, STORE, about, is_a_marker};
use super::needed::{NeededFiles, Rereading, check_whole};
use super::notice::LockNotice;
use super::open_segments::OpenSegments;
use super::reserve::Spending;
use super::room::DirectoryRoom;
use super::segment_files::SegmentFiles;
use super::stored::{CachedPages, StoredFile};
use crate::disk::{KEPT_FOR_DELETIONS, ROOM_PATIENCE, is_full, is_shortage, lacks_a_descriptor};
use crate::{BootFiles, DiskOp, DiskReply, DiskResult, FileKind, FileName, News};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;

/// A busy owner has a few checkpoints and logs at a time, and earlier launches may have left some logs.
const MOST_HELD: usize = 32;
const ROOM_INTERVAL: Duration = Duration::from_millis(5);
/// They take a second.
const TRIES_BEFORE_A_WARNING: u64 = 200;
/// No write waits for the room of less, such as that of the short log which a launch has taken over.
const LEAST_AWAITED_BYTES: u64 = 128 << 10;
/// To empty a removed file fails a backup or a boot of 0.5 that is reading it. So it may keep this part of the free room.
const SPARE_SHARE: u64 = 1000;

/// Carries out one volume's disk operations, blocking, for a [`crate::Disk`] with threads of its own.
pub struct Directory {
    dir: Dir,
    log: Mutex<Option<Growing>>,
    checkpoint: Mutex<Option<Growing>>,
    needed: Mutex<NeededFiles>,
    former: Mutex<FormerFiles>,
    /// From a boot's listing until its sync. None until the first listing since then, which most boots do not repeat.
    held: Mutex<Option<HeldFiles>>,
    /// From the boot's sync until the files are known to be durable.
    inherited: Mutex<Option<InheritedFiles>>,
    last_removal: Mutex<Option<Instant>>,
    report: Mutex<DamageReport>,
    has_shrunk: AtomicBool,
    has_failed_a_proof: AtomicBool,
    /// The last listing found that another instance writes here, or that a boot will need the cache for a repair.
    keeps_pages: AtomicBool,
    /// No sync follows its reads, so they go to the disk.
    only_verifies: bool,
    /// From the claim until the instance ends.
    is_owner: AtomicBool,
    room: DirectoryRoom,
    /// Hears of each piece that a boot reads back from the disk.
    progress: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Most volumes never need it.
    segments: OnceLock<Box<SegmentFiles>>,
}

impl Directory {
    /// Takes the directory of one instance of one volume.
    pub fn new(dir: Dir) -> Self {
        let (log, checkpoint, needed, former, held, inherited, last_removal, report, segments) =
            Default::default();
        Self {
            dir,
            log,
            checkpoint,
            needed,
            former,
            held,
            inherited,
            last_removal,
            report,
            has_shrunk: AtomicBool::new(false),
            has_failed_a_proof: AtomicBool::new(false),
            room: DirectoryRoom::default(),
            keeps_pages: AtomicBool::new(false),
            only_verifies: false,
            progress: OnceLock::new(),
            is_owner: AtomicBool::new(false),
            segments,
        }
    }

    /// For a launch that only checks the volume.
    pub(super) fn to_verify(dir: Dir) -> Self {
        Self { only_verifies: true, ..Self::new(dir) }
    }

    /// Has `progress` called while a boot's or a close's reading of the files gets further, since that can outlast a timeout.
    pub fn report_progress(&self, progress: impl Fn() + Send + Sync + 'static) {
        _ = self.progress.set(Box::new(progress));
    }

    fn pages(&self) -> CachedPages {
        match (self.keeps_pages.load(Ordering::Relaxed), self.only_verifies) {
            (true, _) => CachedPages::Keep,
            (false, true) => CachedPages::DropUnrepaired,
            (false, false) => CachedPages::Drop,
        }
    }

    /// Carries out `op`, and returns once it is done.
    ///
    /// # Errors
    /// The operating system's, with the file's name. It is `NotFound` if the directory has been deleted,
    /// moved or replaced.
    pub fn perform(&self, op: DiskOp) -> DiskResult {
        let frees_room = matches!(op, DiskOp::Remove(_) | DiskOp::Trim { .. });
        let done = self.carry_out(op).inspect_err(|error| self.report().note_failure(error))?;
        if frees_room {
            self.room.note_removal(&self.dir)?;
        }
        Ok(done)
    }

    fn carry_out(&self, op: DiskOp) -> DiskResult {
        match op {
            DiskOp::List { .. } => return self.with_a_descriptor(|| self.list()),
            DiskOp::Read { file, offset, length } => {
                let read = self.with_a_descriptor(|| self.read(file, offset, length));
                return read.map(DiskReply::Bytes).map_err(about(file));
            }
            DiskOp::Append { file, offset, bytes, ends } if file.is_segment() => {
                let appended = self.segments().append(&self.dir, file, (offset, &bytes), ends);
                return appended.map_err(about(file));
            }
            DiskOp::CheckSegments { segments, depth } => {
                return self.segments().check(&self.dir, &segments, (depth, self.pages()));
            }
            DiskOp::Mend { segment, bytes } => {
                return self
                    .segments()
                    .mend(&self.dir, segment, &bytes)
                    .map_err(about(segment.file));
            }
            DiskOp::Append { file, offset, bytes, .. } if file.kind == FileKind::Checkpoint => {
                if offset == 0 && !self.report().is_worth_trying(|| self.room()) {
                    return Err(about(file)(ErrorKind::StorageFull.into()));
                }
                let appended = self.append_and_check(file, offset, &bytes);
                if appended.as_ref().is_err_and(is_full) {
                    self.report().note_overflow(offset + bytes.len() as u64);
                }
                return appended;
            }
            DiskOp::Append { file, offset, bytes, .. } => {
                return self.append_and_check(file, offset, &bytes);
            }
            DiskOp::Sync(files) => return self.sync(files),
            DiskOp::LeaveProof { log, header } => self.leave_proof(log, &header)?,
            DiskOp::Repair => self.settle_inherited()?,
            DiskOp::Trim { file, length } => {
                // It opens the file by its name, so damage can make it fail in any way.
                if let Err(error) = self.trim(file, length).map_err(about(file)) {
                    let checked = self.needed().check(&self.dir);
                    return self.judge(checked.and(Err(error)));
                }
            }
            DiskOp::Remove(files) => {
                let earlier = self.last_removal().replace(Instant::now());
                let (segments, others): (Vec<_>, Vec<_>) =
                    files.iter().partition(|it| it.is_segment());
                segments.iter().try_for_each(|&file| self.remove_segment(file))?;
                if segments.is_empty() || !others.is_empty() {
                    let mut freed = 0;
                    let reply = self.remove_all(others, &mut freed);
                    if segments.is_empty() && freed < LEAST_AWAITED_BYTES {
                        *self.last_removal() = earlier;
                    }
                    return reply;
                }
            }
            DiskOp::Check { is_thorough } => return self.judge(self.check_needed(is_thorough)),
            DiskOp::StartAfresh => {
                *self.slot(FileKind::Log) = None;
                *self.slot(FileKind::Checkpoint) = None;
                let doubted = self.inherited().take().filter(|it| !it.is_settled());
                doubted.into_iter().for_each(|files| self.former().add_doubted(files));
                let former = std::mem::take(&mut *self.needed()).give_up(&self.dir, |_| true);
                self.former().add(former);
                self.report().note_attempt();
            }
        }
        Ok(DiskReply::Done)
    }

    /// For [`crate::Disk::note`].
    pub fn note(&self, news: News) {
        if news == News::HasShrunk {
            self.has_shrunk.store(true, Ordering::Relaxed);
        } else if matches!(news, News::Claimed { .. }) {
            // After a recovery no sync follows the listing.
            *self.held() = None;
            self.keeps_pages.store(false, Ordering::Relaxed);
            self.is_owner.store(true, Ordering::Relaxed);
        } else if news == News::Ended {
            self.is_owner.store(false, Ordering::Relaxed);
        } else if let News::Reserve(bytes) = news {
            self.room.reserve.want(bytes);
        } else if matches!(news, News::NearlyFull { .. }) || self.segments.get().is_some() {
            self.segments().note(news);
        }
    }

    /// For [`crate::Disk::room`].
    pub fn room(&self) -> u64 {
        self.room.measure(&self.dir, self.segments.get().is_none())
    }

    /// For [`crate::Disk::room_gained`].
    pub fn room_gained(&self) -> u64 {
        self.room.take_gain(&self.dir)
    }

    /// For [`crate::Disk::read_block`].
    ///
    /// # Errors
    /// The operating system's, or `UnexpectedEof` if the file is too short.
    pub fn read_block(&self, file: FileName, offset: u32, length: u32) -> io::Result<Vec<u8>> {
        self.segments().open.read(&self.dir, file, offset, length)
    }

    /// See [`Disk::block_at_hand`](crate::Disk::block_at_hand).
    pub fn block_at_hand(&self, file: FileName, offset: u32, length: u32) -> Option<Vec<u8>> {
        self.segments().open.read_from_memory(file, offset, length)
    }

    /// See [`Disk::reopen`](crate::Disk::reopen).
    pub fn reopen(&self, file: FileName) {
        self.segments().open.close(file);
    }

    /// A burst of connections can use up a server's descriptors, which says nothing against its disk. `open` must
    /// be one that can be repeated. A boot fails instead, and a healing tries again by itself.
    fn with_a_descriptor<T>(&self, mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut tries = 0_u64;
        loop {
            match open() {
                Err(error)
                    if lacks_a_descriptor(&error)
                        && self.is_owner.load(Ordering::Relaxed)
                        && !self.report().is_healing() =>
                {
                    self.segments.get().into_iter().for_each(|it| it.open.close_all());
                    tries += 1;
                    if tries == TRIES_BEFORE_A_WARNING {
                        tell_host("warning: the volume's writes wait for a free file descriptor");
                    }
                    std::thread::sleep(ROOM_INTERVAL);
                }
                opened => return opened,
            }
        }
    }

    /// A file that is not as it was is damage, as long as the directory is there to heal in.
    fn judge(&self, checked: io::Result<()>) -> DiskResult {
        self.dir.check_in_place()?;
        match checked {
            Err(damage) if damage.kind() == ErrorKind::NotFound => {
                self.report().note_damage(damage);
                Ok(DiskReply::Damaged)
            }
            checked => checked.map(|()| DiskReply::Done),
        }
    }

    fn note_progress(&self) {
        self.progress.get().iter().for_each(|it| it());
    }

    fn check_needed(&self, is_thorough: bool) -> io::Result<()> {
        let checked = self.needed().check(&self.dir);
        let rereadings = self.needed().rereadings(is_thorough);
        let check = |it: Rereading| {
            if is_thorough {
                it.check_on_disk(&self.dir, &|| self.note_progress())
            } else {
                it.check()
            }
        };
        checked.and_then(|()| rereadings.into_iter().try_for_each(check))
    }

    fn append_and_check(&self, file: FileName, offset: u64, bytes: &[u8]) -> DiskResult {
        // It needs descriptors only before it writes. Damage must not go unseen while it waits for them.
        let appended = self.with_a_descriptor(|| {
            let append = |()| self.append(file, offset, bytes).map_err(about(file));
            match self.settle_inherited().and_then(append) {
                Err(it) if lacks_a_descriptor(&it) => self.needed().check(&self.dir).and(Err(it)),
                appended => appended,
            }
        });
        let checked = match appended {
            // A disk that fails a sync may have damaged an older file too. The check may fail as the sync has.
            Err(it)
                if !is_shortage(&it) && ![ErrorKind::NotFound, CHANGED].contains(&it.kind()) =>
            {
                let found = self.check_needed(true).err();
                Err(found.filter(|damage| damage.kind() == ErrorKind::NotFound).unwrap_or(it))
            }
            appended => self.needed().check(&self.dir).and(appended),
        };
        let lacks = |part| self.lacks_room(offset + bytes.len() as u64, part);
        let room =
            || match file.kind == FileKind::Log && !self.room.reserve.is_wanted() && lacks(1)? {
                true if lacks(4)? => Ok(DiskReply::AllButFull),
                true => Ok(DiskReply::NearlyFull),
                false if file.kind == FileKind::Log => Ok(self.room.reply_to_a_log(&self.dir)),
                false => Ok(DiskReply::Done),
            };
        let reply = match self.judge(checked)? {
            DiskReply::Done => room().or_else(|error| self.judge(Err(error))),
            damaged => Ok(damaged),
        };
        if file.kind == FileKind::Log {
            let slack = self.slot(FileKind::Log).as_ref().map_or(0, Growing::slack);
            self.room.note_append(self.needed().bytes(), slack);
        }
        reply
    }

    fn remove_all(&self, files: Vec<FileName>, freed: &mut u64) -> DiskResult {
        let former = self.needed().give_up(&self.dir, |file| files.contains(file));
        self.former().add(former);
        // What is to replace the files must be sound, since they may be the last that are.
        let successor = self.slot(FileKind::Checkpoint).take();
        let successor = successor.filter(|it| !files.contains(&it.name));
        let is_replacing = successor.is_some();
        let ends_a_healing = is_replacing && self.report().is_healing();
        let checked = self.needed().check(&self.dir);
        let reread = |it: Growing| check_whole(it.name, &it.file, it.content.finish());
        if self.judge(checked.and_then(|()| successor.map_or(Ok(()), reread)))? != DiskReply::Done {
            return Ok(DiskReply::Damaged);
        }
        self.set_aside_for_a_healing()?;
        // A power cut could bring them back, and with no journal their blocks may be another file's by then.
        let directory = is_replacing.then(|| self.dir.prepare_sync()).transpose()?;
        let is_pinned = files.iter().any(|&file| self.is_anothers_open_log(file));
        for &file in &files {
            *freed += self.remove(file, is_pinned).map_err(about(file))?;
        }
        self.former().forget(&files);
        if self.has_shrunk.swap(false, Ordering::Relaxed) {
            crate::heap::release_free_pages();
        }
        if ends_a_healing {
            self.former().remove_leftovers(&self.dir)?;
        }
        directory.map_or(Ok(()), |it| it.sync())?;
        if ends_a_healing {
            self.report().note_end();
        }
        Ok(DiskReply::Done)
    }

    fn set_aside_for_a_healing(&self) -> io::Result<()> {
        let is_healing = self.report().is_healing();
        if is_healing { self.former().set_aside(&self.dir) } else { Ok(()) }
    }

    fn segments(&self) -> &SegmentFiles {
        self.segments.get_or_init(|| SegmentFiles::new(self.room.reserve.clone()))
    }

    fn with_reserve<T>(
        &self,
        name: FileName,
        bytes: usize,
        write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let spending =
            if name.kind == FileKind::Log { Spending::Log } else { Spending::Checkpoint };
        self.room.reserve.spend_on(&self.dir, spending(bytes), write)
    }

    fn former(&self) -> MutexGuard<'_, FormerFiles> {
        self.former.lock().expect("no disk operation panics")
    }

    fn report(&self) -> MutexGuard<'_, DamageReport> {
        self.report.lock().expect("no disk operation panics")
    }

    fn slot(&self, kind: FileKind) -> MutexGuard<'_, Option<Growing>> {
        let slot = if kind == FileKind::Log { &self.log } else { &self.checkpoint };
        slot.lock().expect("no disk operation panics")
    }

    fn inherited(&self) -> MutexGuard<'_, Option<InheritedFiles>> {
        self.inherited.lock().expect("no disk operation panics")
    }

    fn needed(&self) -> MutexGuard<'_, NeededFiles> {
        self.needed.lock().expect("no disk operation panics")
    }

    fn held(&self) -> MutexGuard<'_, Option<HeldFiles>> {
        self.held.lock().expect("no disk operation panics")
    }

    fn last_removal(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_removal.lock().expect("no disk operation panics")
    }

    fn list(&self) -> DiskResult {
        self.dir.check_in_place()?;
        let names = self.dir.list()?;
        let files: Vec<_> = names.iter().filter_map(|name| FileName::parse(name)).collect();
        self.segments.get().into_iter().for_each(|it| it.hashes.keep_only(&files));
        let is_booting = self.slot(FileKind::Log).is_none();
        let newest_log = files.iter().filter(|it| is_booting && it.kind == FileKind::Log).max();
        let writer = newest_log.and_then(|log| LockNotice::read(&self.dir, &log.to_string()));
        let awaits_repair = self.only_verifies && names.iter().any(|name| is_a_marker(name));
        self.keeps_pages.store(writer.is_some() || awaits_repair, Ordering::Relaxed);
        let mut held = self.held();
        let is_contested = held.is_some();
        let held = held.insert(HeldFiles::default());
        if is_booting && is_contested {
            let chained = files.iter().filter(|file| !file.is_segment());
            held.hold(&self.dir, MOST_HELD, chained.map(FileName::to_string));
        }
        Ok(if writer.is_some() { DiskReply::WritersFiles(files) } else { DiskReply::Files(files) })
    }

    fn read(&self, name: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (name, mut bytes) = (name.to_string(), Vec::with_capacity(length));
        self.with_open_file(&name, |mut file| {
            if self.only_verifies {
                bytes =
                    StoredFile::sync(&self.dir, &name, file, self.pages())?.read(offset, length)?;
                return Ok(());
            }
            file.seek(SeekFrom::Start(offset))?;
            file.take(length as u64).read_to_end(&mut bytes).map(drop)
        })?;
        Ok(bytes)
    }

    /// A standby may be paused in here for good. Its notice lets the owner take back the file's room.
    #[doc(hidden)]
    pub fn with_open_file(
        &self,
        name: &str,
        read: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let held = self.held();
        let held = held.as_ref().and_then(|it| it.get(name));
        let _notice =
            held.is_none().then(|| LockNotice::post(&self.dir, &passing_read_of(name), 0));
        self.dir.open_if_regular(name)?.as_ref().or(held).map_or(Ok(()), read)
    }

    fn append(&self, name: FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut slot = self.slot(name.kind);
        let directory = (offset == 0).then(|| self.dir.prepare_sync()).transpose()?;
        if offset == 0 {
            // To cut off its zeros would hold up this append, and the log is about to be removed.
            slot.iter_mut().filter(|_| !self.room.is_ample()).for_each(|ended| self.release(ended));
            *slot = Some(Growing::new(&self.dir, name, self.create(name)?));
        }
        let growing = slot.as_mut().filter(|open| open.name == name).ok_or(ErrorKind::NotFound)?;
        let synced = self.write(growing, offset, bytes).and_then(|()| growing.file.sync_data());
        // A healing advances once its log is there.
        let synced = synced.and_then(|()| match (name.kind, offset) {
            (FileKind::Log, 0) => self.set_aside_for_a_healing(),
            _ => Ok(()),
        });
        if let Err(error) = synced.and_then(|()| directory.map_or(Ok(()), |it| it.sync())) {
            // With no header, no later launch could prove the file its own and remove it.
            if offset == 0 {
                self.remove(name, false)?;
            }
            return Err(error);
        }
        growing.content.add(bytes);
        self.needed().note_append(name, &growing.file, growing.content.finish())
    }

    /// A launch that only reads must also work on a disk that is full or read-only.
    fn leave_proof(&self, log: FileName, header: &[u8]) -> io::Result<()> {
        let name = log.to_string();
        let left = self.dir.prepare_sync().and_then(|directory| {
            let mut file = self.dir.create(&name)?;
            let written = io::Write::write_all(&mut file, header).and_then(|()| file.sync_data());
            written.and_then(|()| directory.sync()).inspect_err(|_| drop(self.dir.remove(&name)))
        });
        if let Err(error) = &left
            && !self.has_failed_a_proof.swap(true, Ordering::Relaxed)
        {
            tell_host(format_args!(
                "cannot yet leave proof of an earlier launch's last ack: {error}"
            ));
        }
        left
    }

    /// Whether less is free than one `part` of the room that is kept for deletions.
    /// The zeros after the log's `end` count as free, since the next launch cuts them off.
    fn lacks_room(&self, end: u64, part: u64) -> io::Result<bool> {
        let Some(log) = &mut *self.slot(FileKind::Log) else { return Ok(false) };
        let disk = rustix::fs::fstatvfs(&log.file)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        let kept = KEPT_FOR_DELETIONS.min(bytes(disk.f_blocks) / 8) / part;
        let missing = (end + kept).saturating_sub(log.length.max(end));
        let mut has_room = bytes(disk.f_bavail) >= missing;
        // That figure leaves out quotas. The log takes the room, unless it would double a tiny volume.
        if has_room && !log.holds(end + kept) && self.needed().bytes() >= KEPT_FOR_DELETIONS {
            self.change(log.name, || {
                has_room = log.hold(end, kept);
                Ok(())
            })?;
        }
        // It also leaves out root's blocks and what XFS has set aside, so only a write can tell.
        if !has_room {
            self.change(log.name, || log.pad(end, kept).map(|fits| has_room = fits))?;
            if !has_room {
                // The zeros have been cut off again, and no record may follow.
                _ = self.dir.sync_cut(&log.name.to_string());
            }
        }
        Ok(!has_room)
    }

    /// Unlike a sync, a write that found no room can be repeated.
    fn write(&self, growing: &mut Growing, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // A healing tries again by itself, and must not keep the disk full meanwhile.
        let is_room_due = || {
            self.last_removal().is_some_and(|it| it.elapsed() < ROOM_PATIENCE)
                && !self.report().is_healing()
        };
        let name = growing.name;
        // A checkpoint frees more than any deletion would.
        if name.kind == FileKind::Checkpoint {
            match self.change(name, || growing.write(offset, bytes)) {
                Err(it) if is_full(&it) => self.release_the_log(),
                written => return written,
            }
        }
        loop {
            match self.change(name, || {
                self.with_reserve(name, bytes.len(), || growing.write(offset, bytes))
            }) {
                Err(it) if is_full(&it) && is_room_due() => {
                    std::thread::sleep(ROOM_INTERVAL);
                }
                written => return written,
            }
        }
    }

    fn release_the_log(&self) {
        self.slot(FileKind::Log).iter_mut().for_each(|log| self.release(log));
    }

    /// Gives up the room that a log has taken ahead of its data. The next check finds whatever made it fail.
    fn release(&self, log: &mut Growing) {
        if log.holds_room() && self.change(log.name, || log.release()).is_ok() {
            _ = self.dir.sync_cut(&log.name.to_string());
            self.room.note_release();
        }
    }

    /// Sets this instance's own changes to a file apart from those of others.
    fn change(&self, name: FileName, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.needed().begin_change(&self.dir, name)?;
        let changed = change();
        changed.and(self.needed().end_change(name))
    }

    fn create(&self, name: FileName) -> io::Result<File> {
        self.with_reserve(name, 0, || self.dir.create(&name.to_string())).map_err(|error| {
            match error.kind() {
                ErrorKind::AlreadyExists => io::Error::new(
                    error.kind(),
                    "the name is taken; give each volume a directory of its own",
                ),
                _ => error,
            }
        })
    }

    fn sync(&self, boot: BootFiles) -> DiskResult {
        let read = boot.verified.iter().map(|(file, read)| (file.to_string(), Some(*read)));
        let found = InheritedFiles::find(&self.dir, STORE, read)?;
        // This comes first, so that a file which the sync has missed cannot come back and count.
        *self.needed() = NeededFiles::inherit(&self.dir, boot)?;
        self.room.note_boot(self.needed().bytes());
        *self.held() = None;
        let (files, reply) = match found.clone().sync(&|| self.note_progress()) {
            Ok(synced) if synced.is_settled() => (synced, DiskReply::Done),
            Ok(synced) => (synced, DiskReply::Doubted),
            Err(error) if error.kind() == CHANGED => (found.unproven(), DiskReply::Changed),
            Err(error) => return Err(error),
        };
        *self.inherited() = Some(files);
        Ok(reply)
    }

    /// This comes only after the claim. An append on the other lane waits here until this is done.
    fn settle_inherited(&self) -> io::Result<()> {
        let mut inherited = self.inherited();
        let Some(files) = &*inherited else { return Ok(()) };
        let mut needed = self.needed();
        files.settle(|name, copy| needed.note_replacement(name, copy))?;
        *inherited = None;
        Ok(())
    }

    fn trim(&self, name: FileName, length: u64) -> io::Result<()> {
        let Some(id) = self.needed().id_of(name) else { return Ok(()) };
        match self.change(name, || self.dir.shorten(&name.to_string(), id, length)) {
            // A restored file may be read-only, and a successor may have removed it.
            Err(it) if matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) => {
                Ok(())
            }
            // It only saves room, and a close has yet to look for damage.
            Err(it) if lacks_a_descriptor(&it) => Ok(()),
            shortened => shortened,
        }
    }

    /// An owner that hangs keeps all its files open, and so their room.
    fn is_anothers_open_log(&self, name: FileName) -> bool {
        LockNotice::read(&self.dir, &name.to_string()).is_some()
            && self.slot(FileKind::Log).as_ref().is_none_or(|own| own.name != name)
    }

    fn remove_segment(&self, name: FileName) -> io::Result<()> {
        let removed = self.remove(name, OpenSegments::has_another_launch(&self.dir));
        self.segments().forget(&self.dir, name);
        // Another program may be waiting for each block.
        removed.map_err(about(name)).and_then(|_| self.room.note_removal(&self.dir))
    }

    /// Returns the file's size.
    fn remove(&self, name: FileName, is_pinned: bool) -> io::Result<u64> {
        let name = name.to_string();
        match self.dir.remove_and_hold(&name) {
            Ok(Some(mut removed)) => {
                let size = removed.size();
                if is_pinned || LockNotice::read(&self.dir, &passing_read_of(&name)).is_some() {
                    let disk = rustix::fs::fstatvfs(&self.dir)?;
                    if size > disk.f_bavail.saturating_mul(disk.f_frsize) / SPARE_SHARE {
                        removed.free(u64::MAX)?;
                    }
                }
                Ok(size)
            }
            // A boot passes over a directory that has taken the name.
            Err(it) if !matches!(it.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {
                Err(it)
            }
            _ => Ok(0),
        }
    }
}

fn passing_read_of(name: &str) -> String {
    format!("reading {name}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os::inherited::AFTER_SYNC;
    use crate::{Ends, Fingerprint};
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    /// Its room matters on any disk.
    const LARGE: u64 = 1 << 40;

    fn make(directory: &Directory, file: FileName, length: u64) -> File {
        directory
            .perform(DiskOp::Append { file, offset: 0, bytes: vec![1; 64], ends: Ends::Nothing })
            .unwrap();
        let made = directory.dir.open_to_rewrite(&file.to_string()).unwrap();
        made.set_len(length).map(|()| made).unwrap()
    }

    #[test]
    fn a_file_whose_room_does_not_matter_stays_whole_for_its_readers() {
        let scratch = tempfile::tempdir().unwrap();
        let [old, owner] = [(); 2].map(|()| Directory::new(Dir::at(scratch.path()).unwrap()));
        let log = FileName { counter: 2, kind: FileKind::Log };
        let reader = make(&old, log, 64);
        owner.perform(DiskOp::Remove(vec![log])).unwrap();
        assert_eq!(reader.metadata().unwrap().len(), 64);
    }

    #[test]
    fn a_hung_owner_keeps_no_room_of_the_files_that_its_successor_removes() {
        let scratch = tempfile::tempdir().unwrap();
        let [hung, successor] = [(); 2].map(|()| Directory::new(Dir::at(scratch.path()).unwrap()));
        let log = FileName { counter: 2, kind: FileKind::Log };
        let opened = [log.its_checkpoint(), log].map(|file| make(&hung, file, LARGE));
        successor.perform(DiskOp::Remove(vec![log.its_checkpoint(), log])).unwrap();
        assert_eq!(opened.map(|file| file.metadata().unwrap().len()), [0, 0]);
    }

    #[test]
    fn nor_of_the_segments_that_it_has_read() {
        for has_hung in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let [old, owner] = [(); 2].map(|()| Directory::new(Dir::at(scratch.path()).unwrap()));
            let file = FileName { counter: 2, kind: FileKind::Segment { serial: 0 } };
            let backup = make(&old, file, LARGE);
            [&old, &owner].into_iter().for_each(|it| _ = it.read_block(file, 0, 1).unwrap());
            let _hung = has_hung.then_some(old);
            owner.perform(DiskOp::Remove(vec![file])).unwrap();
            assert_eq!(backup.metadata().unwrap().len(), if has_hung { 0 } else { LARGE });
        }
    }

    #[test]
    fn no_append_rests_on_a_file_that_came_back_just_after_the_boots_sync() {
        let scratch = tempfile::tempdir().unwrap();
        let directory = Directory::new(Dir::at(scratch.path()).unwrap());
        let [old, file] = [1, 2].map(|counter| FileName { counter, kind: FileKind::Log });
        let (path, read) = (scratch.path().join(old.to_string()), [1; 64]);
        let verified = vec![(old, Fingerprint::of(&read[..]).unwrap())];
        let put_back = path.clone();
        AFTER_SYNC.set(Some(Box::new(move || std::fs::write(put_back, read).unwrap())));
        directory.perform(DiskOp::Sync(BootFiles { verified, unfinished: Vec::new() })).unwrap();
        assert!(path.exists());
        let appended = directory.perform(DiskOp::Append {
            file,
            offset: 0,
            bytes: vec![2; 64],
            ends: Ends::Nothing,
        });
        assert_eq!(appended.unwrap(), DiskReply::Damaged);
    }

    #[test]
    fn a_standby_that_is_paused_within_a_read_keeps_no_room_but_a_hard_link_keeps_its_data() {
        for has_link in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let [owner, standby] =
                [(); 2].map(|()| Directory::new(Dir::at(scratch.path()).unwrap()));
            let file = FileName { counter: 1, kind: FileKind::Checkpoint };
            make(&owner, file, LARGE);
            let [path, link] = [&file.to_string(), "backup"].map(|it| scratch.path().join(it));
            has_link.then(|| std::fs::hard_link(path, link).unwrap());
            let pause = |open: &File| {
                owner.perform(DiskOp::Remove(vec![file]))?;
                open.metadata().map(|it| assert_eq!(it.len(), if has_link { LARGE } else { 0 }))
            };
            standby.with_open_file(&file.to_string(), pause).unwrap();
            assert_eq!(owner.dir.list().unwrap().len(), usize::from(has_link));
        }
    }

    /// Damages the file during the owner's own write, so that its change time shows nothing.
    fn hide_damage(directory: &Directory, file: FileName) {
        let other = directory.dir.open_to_rewrite(&file.to_string()).unwrap();
        directory.change(file, || other.write_all_at(&[0], 20)).unwrap();
    }

    fn with_hidden_damage(scratch: &Path, file: FileName, length: u64) -> Directory {
        let directory = Directory::new(Dir::at(scratch).unwrap());
        let append = DiskOp::Append {
            file,
            offset: 0,
            bytes: vec![1; length as usize],
            ends: Ends::Nothing,
        };
        assert_eq!(directory.perform(append).unwrap(), DiskReply::Done);
        hide_damage(&directory, file);
        directory
    }

    const LOG: FileName = FileName { counter: 1, kind: FileKind::Log };

    #[test]
    fn damage_that_an_append_hides_is_found_within_two_passes_over_the_log() {
        for (length, most) in [(64, 0), (64 << 10, 32)] {
            let scratch = tempfile::tempdir().unwrap();
            let directory = with_hidden_damage(scratch.path(), LOG, length);
            let append = |count: u64| {
                let (offset, bytes) = (length + 64 * count, vec![1; 64]);
                directory
                    .perform(DiskOp::Append { file: LOG, offset, bytes, ends: Ends::Nothing })
                    .unwrap()
            };
            assert!((0..=most).any(|count| append(count) == DiskReply::Damaged));
        }
    }

    #[test]
    fn each_check_rereads_a_log_that_has_grown_and_a_thorough_one_rereads_every_file() {
        for (file, is_thorough) in [(LOG, false), (LOG, true), (LOG.its_checkpoint(), true)] {
            let scratch = tempfile::tempdir().unwrap();
            let directory = with_hidden_damage(scratch.path(), file, 1 << 20);
            let check = || directory.perform(DiskOp::Check { is_thorough }).unwrap();
            assert_eq!(check(), DiskReply::Damaged);
            directory.perform(DiskOp::StartAfresh).unwrap();
            assert_eq!(check(), DiskReply::Done);
        }
    }

    #[test]
    fn no_file_is_removed_for_a_checkpoint_with_damage_that_an_append_hid() {
        let scratch = tempfile::tempdir().unwrap();
        let directory = Directory::new(Dir::at(scratch.path()).unwrap());
        let [old, new] = [1, 2].map(|counter| FileName { counter, kind: FileKind::Checkpoint });
        for file in [old, new] {
            directory
                .perform(DiskOp::Append {
                    file,
                    offset: 0,
                    bytes: vec![1; 64],
                    ends: Ends::Nothing,
                })
                .unwrap();
        }
        hide_damage(&directory, new);
        assert_eq!(directory.perform(DiskOp::Remove(vec![old])).unwrap(), DiskReply::Damaged);
        assert!(scratch.path().join(old.to_string()).exists());
    }

    #[test]
    fn a_predecessors_repair_that_ends_during_the_boots_sync_stops_no_append() {
        let scratch = tempfile::tempdir().unwrap();
        let directory = Directory::new(Dir::at(scratch.path()).unwrap());
        let [old, file] = [1, 2].map(|counter| FileName { counter, kind: FileKind::Log });
        let [path, copy] = [&old.to_string(), "1-store.copying"].map(|it| scratch.path().join(it));
        [&path, &copy].into_iter().for_each(|it| std::fs::write(it, [1; 64]).unwrap());
        AFTER_SYNC.set(Some(Box::new(move || std::fs::rename(copy, path).unwrap())));
        let verified = vec![(old, Fingerprint::of(&[1; 64][..]).unwrap())];
        directory.perform(DiskOp::Sync(BootFiles { verified, unfinished: Vec::new() })).unwrap();
        let appended = directory.perform(DiskOp::Append {
            file,
            offset: 0,
            bytes: vec![2; 64],
            ends: Ends::Nothing,
        });
        assert_eq!(appended.unwrap(), DiskReply::Done);
    }
}
