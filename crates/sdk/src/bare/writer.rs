//! The only way for a program's bytes to reach a file, so that the SDK knows what each file should hold.
//!
//! Linux reports a failed write once to each open file. The program never gets this one, so no sync of
//! its own can use that report up.

use super::in_use::{InUse, VolumeDir, overwritten};
use super::{FileKey, lock};
use crate::fingerprint::Fingerprinter;
use crate::os::{hold_as_maker, post_fixed_length};
use crate::{Error, check_process};
use rustix::fs::{FallocateFlags, fallocate};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use tallyguard_enclave::FileId;

/// Appends to a file that [`Draft::create`](super::Draft::create) has made, and hashes what it appends.
///
/// It has no buffer. A write appends all of its bytes or none, and a failure does not end the instance.
/// Keep the writer for as long as later drafts are to [include](super::Draft::include) the file.
#[derive(Debug)]
pub struct FileWriter(pub(super) Arc<OwnFile>);

/// A file that this instance has made. It stays open while the program's writer or a draft has it.
#[derive(Debug)]
pub(super) struct OwnFile {
    pub key: FileKey,
    at: VolumeDir,
    name: String,
    pub file: File,
    appends: Mutex<Appends>,
}

#[derive(Debug, Default)]
struct Appends {
    /// What the file should hold.
    written: Fingerprinter,
    /// The start of that, which a state that was advanced to covers.
    fixed: Fingerprinter,
    take_backs: u64,
    /// Where the reserved room ends.
    reserved: u64,
    /// Of the fixed bytes, from the first advance on. The state's list of files shares it.
    in_use: Option<Arc<Mutex<InUse>>>,
}

/// What a file should hold, once its sync has returned.
pub(super) struct UncheckedFile {
    own: Arc<OwnFile>,
    content: Fingerprinter,
    take_backs: u64,
}

/// What a file did hold after its sync.
#[derive(Debug)]
pub(super) struct SyncedFile {
    pub own: Arc<OwnFile>,
    content: Fingerprinter,
    take_backs: u64,
    /// From before it was reread.
    pub found: InUse,
}

impl FileWriter {
    /// How many bytes the file has, which is where the next write goes.
    pub fn length(&self) -> u64 {
        lock(&self.0.appends).written.length()
    }

    /// Sets room aside on the disk for so many more bytes. The file's length does not change.
    /// Room that is never used stays with the file.
    ///
    /// # Errors
    /// The operating system's, such as `StorageFull`, or `Unsupported` if the file system cannot do that.
    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        self.change(|file, appends| {
            let start = appends.written.length();
            let end = start.saturating_add(bytes);
            // A call that fails may have taken all the room that there was.
            allocate(file, start, end).inspect_err(|_| drop(appends.cut(file, start)))?;
            appends.reserved = appends.reserved.max(end);
            Ok(())
        })
    }

    /// Cuts off all that was appended since the last state that covered this file was advanced to.
    /// A draft that has synced any of those bytes can then not be advanced to.
    ///
    /// # Errors
    /// The operating system's.
    pub fn take_back(&self) -> io::Result<()> {
        self.change(|file, appends| {
            if appends.written.length() > appends.fixed.length() {
                appends.cut(file, appends.fixed.length())?;
                appends.written = appends.fixed.clone();
                appends.take_backs += 1;
            }
            Ok(())
        })
    }

    fn change(&self, change: impl FnOnce(&File, &mut Appends) -> io::Result<()>) -> io::Result<()> {
        check_process().map_err(io::Error::other)?;
        let OwnFile { at, file, appends, .. } = &*self.0;
        let mut appends = lock(appends);
        match appends.in_use.clone() {
            Some(in_use) => lock(&in_use).around_change(at, file, || change(file, &mut appends)),
            None => change(file, &mut appends),
        }
    }
}

impl Write for &FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.change(|file, appends| {
            let end = appends.written.length();
            // If the cut fails too, the next sync finds the file too long.
            file.write_all_at(bytes, end).inspect_err(|_| drop(appends.cut(file, end)))?;
            appends.written.add(bytes);
            Ok(())
        })?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Appends {
    /// A cut frees the reserved room, which another file may then take first.
    fn cut(&self, file: &File, length: u64) -> io::Result<()> {
        file.set_len(length).map(|()| drop(allocate(file, length, self.reserved)))
    }
}

fn allocate(file: &File, start: u64, end: u64) -> io::Result<()> {
    if end > start {
        fallocate(file, FallocateFlags::KEEP_SIZE, start, end - start)?;
    }
    Ok(())
}

impl OwnFile {
    pub fn create(at: &VolumeDir, key: FileKey, name: &str) -> io::Result<Arc<Self>> {
        let file = at.dir.create(name)?;
        hold_as_maker(&file);
        Ok(Arc::new(Self {
            key,
            at: at.clone(),
            name: name.into(),
            file,
            appends: Mutex::default(),
        }))
    }

    /// Makes what has been appended so far durable. Other threads may append meanwhile.
    pub fn sync(self: &Arc<Self>) -> io::Result<UncheckedFile> {
        let appends = lock(&self.appends);
        let (content, take_backs) = (appends.written.clone(), appends.take_backs);
        drop(appends);
        self.file.sync_data().map(|()| UncheckedFile { own: self.clone(), content, take_backs })
    }
}

impl UncheckedFile {
    /// Rereads all that no advance has covered. Fails with `NotFound` unless the file's name leads to
    /// just what its writer has written.
    pub fn check(self) -> io::Result<SyncedFile> {
        let Self { own, content, take_backs } = self;
        let (OwnFile { at, name, file, .. }, appends) = (&*own, lock(&own.appends));
        let found = InUse::new(name, file, content.finish())?;
        let mut reread = appends.fixed.clone();
        reread.read_on(file, content.length())?;
        at.dir.check_holds(name, FileId::of(file)?, appends.written.length())?;
        // Bytes that were taken back meanwhile are never advanced to.
        let is_same = reread.finish() == content.finish() || appends.take_backs != take_backs;
        if !is_same || file.metadata()?.len() != appends.written.length() {
            return Err(overwritten(name));
        }
        drop(appends);
        Ok(SyncedFile { own, content, take_backs, found })
    }
}

/// A file whose synced bytes can no longer be taken back.
pub(super) struct FixedFile {
    pub own: Arc<OwnFile>,
    pub in_use: Arc<Mutex<InUse>>,
}

impl SyncedFile {
    /// Call it just before the advance. No file may come twice.
    ///
    /// # Errors
    /// [`Error::BadRequest`], with nothing changed, if any bytes have been taken back. [`Error::Io`] for damage.
    pub fn fix_all(files: Vec<Self>) -> Result<Vec<FixedFile>, Error> {
        let owns: Vec<_> = files.iter().map(|it| it.own.clone()).collect();
        let held: Vec<_> = files.into_iter().zip(owns.iter().map(|it| lock(&it.appends))).collect();
        if let Some((synced, _)) = held.iter().find(|(it, now)| it.take_backs != now.take_backs) {
            let label = &synced.own.key.1;
            let why = format!("an append to the file {label:?} was taken back after the sync");
            return Err(Error::BadRequest(why));
        }
        let fixed = held.into_iter().map(|(synced, mut appends)| synced.fix(&mut appends));
        fixed.collect::<io::Result<_>>().map_err(Error::disk)
    }

    fn fix(self, appends: &mut Appends) -> io::Result<FixedFile> {
        let Self { own, content, found, .. } = self;
        if let Some(in_use) = &appends.in_use {
            lock(in_use).extend(&own.file, content.finish())?;
        }
        let in_use = appends.in_use.get_or_insert_with(|| Arc::new(found.into())).clone();
        post_fixed_length(&own.file, content.length());
        appends.fixed = content;
        Ok(FixedFile { own, in_use })
    }
}
