//! The only way for a program's bytes to reach a file, so that the SDK knows what each file should hold.
//!
//! Linux reports a failed write once to each open file. The program never gets this one, so no sync of
//! its own can use that report up.

use super::in_use::{InUse, VolumeDir, overwritten};
use super::{FileKey, lock};
use crate::fingerprint::Fingerprinter;
use crate::os::{hold_as_maker, post_fixed_length, write_blocks_in_place};
use crate::{Error, check_process};
use rustix::fs::{FallocateFlags, fallocate};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, Weak};
use tallyguard_enclave::FileId;

/// Appends to a file that [`Draft::create`](super::Draft::create) has made, and hashes what it appends.
///
/// It has no buffer. A write appends all of its bytes or none, and a failure does not end the instance.
/// Keep the writer for as long as later drafts are to [include](super::Draft::include) the file.
#[derive(Debug)]
pub struct FileWriter {
    pub(super) own: Arc<OwnFile>,
    kept_open: Weak<KeptOpen>,
}

/// Has a file whose writer was dropped, until an advance covers its last bytes. Only that descriptor
/// hears of all its failed writes.
#[derive(Debug, Default)]
pub(super) struct KeptOpen(Mutex<Option<Arc<OwnFile>>>);

impl KeptOpen {
    pub fn close_if_covered(&self) {
        lock(&self.0).take_if(|own| !own.has_new_bytes());
    }
}

/// A file that this instance has made. It stays open while the program's writer or a draft has it, and
/// until an advance covers all of it.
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
    /// The draft of that state had not asked for them, so the program may not know that they are fixed.
    was_fixed_unasked: bool,
    take_backs: u64,
    /// Where the reserved room ends.
    reserved: u64,
    /// Of the fixed bytes, from the first advance on. The state's list of files shares it.
    in_use: Option<Arc<Mutex<InUse>>>,
}

/// What a file should hold, once its sync has returned.
#[derive(Debug)]
pub(super) struct UncheckedFile {
    own: Arc<OwnFile>,
    content: Fingerprinter,
    take_backs: u64,
    /// From before the sync.
    in_use: Arc<Mutex<InUse>>,
}

/// What a file did hold after its sync.
#[derive(Debug)]
pub(super) struct SyncedFile(UncheckedFile);

impl FileWriter {
    pub(super) fn new(own: Arc<OwnFile>, kept_open: Weak<KeptOpen>) -> Self {
        Self { own, kept_open }
    }

    /// How many bytes the file has, which is where the next write goes.
    pub fn length(&self) -> u64 {
        lock(&self.own.appends).written.length()
    }

    /// Sets room aside on the disk for so many more bytes. The file's length does not change.
    /// Room that is never used stays with the file. On Btrfs, call it before the first write.
    ///
    /// # Errors
    /// The operating system's, such as `StorageFull`, or `Unsupported` if the file system cannot do that.
    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        self.change(|file, appends| {
            let start = appends.written.length();
            let end = start.saturating_add(bytes);
            if start == 0 {
                write_blocks_in_place(file);
            }
            // A call that fails may have taken all the room that there was.
            allocate(file, start, end).inspect_err(|_| drop(self.own.cut(appends, start)))?;
            appends.reserved = appends.reserved.max(end);
            Ok(())
        })
    }

    /// Cuts off all that no advance has covered. A draft that has synced any of those bytes can then not
    /// be advanced to.
    ///
    /// # Errors
    /// The operating system's. `InvalidInput`, with nothing cut off, if the last advance that covered new
    /// bytes of this file did not [include](super::Draft::include) it. That state may need them.
    pub fn take_back(&self) -> io::Result<()> {
        self.change(|_, appends| {
            if appends.was_fixed_unasked {
                let why = "a state that did not include the log has since been saved, and may need its bytes";
                return Err(io::Error::new(ErrorKind::InvalidInput, why));
            }
            if appends.has_new_bytes() {
                self.own.cut(appends, appends.fixed.length())?;
                appends.written = appends.fixed.clone();
                appends.take_backs += 1;
            }
            Ok(())
        })
    }

    fn change(&self, change: impl FnOnce(&File, &mut Appends) -> io::Result<()>) -> io::Result<()> {
        check_process().map_err(io::Error::other)?;
        let OwnFile { at, file, appends, .. } = &*self.own;
        let mut appends = lock(appends);
        match appends.in_use.clone() {
            Some(in_use) => lock(&in_use).around_change(at, file, || change(file, &mut appends)),
            None => change(file, &mut appends),
        }
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        if let (Ok(()), Some(kept_open)) = (check_process(), self.kept_open.upgrade()) {
            *lock(&kept_open.0) = Some(self.own.clone());
            kept_open.close_if_covered();
        }
    }
}

impl Write for &FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.change(|file, appends| {
            let end = appends.written.length();
            // If the cut fails too, the next sync finds the file too long.
            file.write_all_at(bytes, end).inspect_err(|_| drop(self.own.cut(appends, end)))?;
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
    fn has_new_bytes(&self) -> bool {
        self.written.length() > self.fixed.length()
    }
}

fn allocate(file: &File, start: u64, end: u64) -> io::Result<()> {
    if end > start {
        fallocate(file, FallocateFlags::KEEP_SIZE, start, end - start)?;
    }
    Ok(())
}

impl OwnFile {
    /// A cut frees the reserved room, which another file may then take first.
    fn cut(&self, appends: &Appends, length: u64) -> io::Result<()> {
        self.file.set_len(length)?;
        _ = allocate(&self.file, length, appends.reserved);
        if appends.fixed.length() > 0 {
            // The cut is made, and the next draft's sync reports a disk that has failed.
            _ = self.at.dir.sync_cut(&self.name);
        }
        Ok(())
    }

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

    /// Whether it has any that no advance has covered.
    pub fn has_new_bytes(&self) -> bool {
        lock(&self.appends).has_new_bytes()
    }

    /// Makes what has been appended so far durable. Other threads may append meanwhile.
    pub fn sync(self: &Arc<Self>) -> io::Result<UncheckedFile> {
        let appends = lock(&self.appends);
        let (content, take_backs) = (appends.written.clone(), appends.take_backs);
        let in_use = match &appends.in_use {
            Some(in_use) => in_use.clone(),
            None => Arc::new(InUse::new(&self.name, &self.file, content.finish())?.into()),
        };
        drop(appends);
        self.file.sync_data()?;
        Ok(UncheckedFile { own: self.clone(), content, take_backs, in_use })
    }
}

impl UncheckedFile {
    /// Rereads all that no advance has covered. Fails with `NotFound` unless the file's name leads to
    /// just what its writer has written.
    pub fn check(self) -> io::Result<SyncedFile> {
        let Self { own, content, take_backs, in_use } = &self;
        let (OwnFile { at, name, file, .. }, appends) = (&**own, lock(&own.appends));
        let mut reread = appends.fixed.clone();
        reread.read_on(file, content.length())?;
        at.dir.check_holds(name, FileId::of(file)?, appends.written.length())?;
        if file.metadata()?.len() != appends.written.length() {
            return Err(overwritten(name));
        }
        // Bytes that were taken back meanwhile are never advanced to.
        if appends.take_backs == *take_backs {
            if reread.finish() != content.finish() {
                return Err(overwritten(name));
            }
            // The reread shows the cache, where another may have put the right bytes back after the sync.
            lock(in_use).check_bytes(at, file)?;
        }
        drop(appends);
        Ok(SyncedFile(self))
    }
}

/// A file whose synced bytes can no longer be taken back.
pub(super) struct FixedFile {
    pub own: Arc<OwnFile>,
    pub in_use: Arc<Mutex<InUse>>,
}

impl SyncedFile {
    /// For a file that is no state's, and so is never advanced to.
    pub fn into_in_use(self) -> Arc<Mutex<InUse>> {
        self.0.in_use
    }

    /// Call it just before the advance. No file may come twice. `included` are those that the draft asked for.
    ///
    /// # Errors
    /// [`Error::BadRequest`], with nothing changed, if any bytes have been taken back. [`Error::Io`] for damage.
    pub fn fix_all(files: Vec<Self>, included: &[Arc<OwnFile>]) -> Result<Vec<FixedFile>, Error> {
        let owns: Vec<_> = files.iter().map(|it| it.0.own.clone()).collect();
        let held: Vec<_> = files.into_iter().zip(owns.iter().map(|it| lock(&it.appends))).collect();
        if let Some((synced, _)) = held.iter().find(|(it, now)| it.0.take_backs != now.take_backs) {
            let label = &synced.0.own.key.1;
            let why = format!("an append to the file {label:?} was taken back after the sync");
            return Err(Error::BadRequest(why));
        }
        let fixed = held.into_iter().map(|(it, mut appends)| it.fix(&mut appends, included));
        fixed.collect::<io::Result<_>>().map_err(Error::disk)
    }

    fn fix(self, appends: &mut Appends, included: &[Arc<OwnFile>]) -> io::Result<FixedFile> {
        let UncheckedFile { own, content, in_use, .. } = self.0;
        if appends.in_use.replace(in_use.clone()).is_some() {
            lock(&in_use).extend(&own.file, content.finish())?;
            appends.was_fixed_unasked = !included.iter().any(|it| Arc::ptr_eq(it, &own));
        }
        post_fixed_length(&own.file, content.length());
        appends.fixed = content;
        Ok(FixedFile { own, in_use })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, UNIX_EPOCH};
    use tallyguard_enclave::Dir;

    #[test]
    fn bytes_that_another_has_put_back_after_the_sync_are_synced_again() {
        for case in 0..4 {
            let [is_a_log, is_put_back] = [1, 2].map(|bit| case & bit != 0);
            let scratch = tempfile::tempdir().unwrap();
            let at = VolumeDir { dir: Dir::at(scratch.path()).unwrap(), tag: "tag".into() };
            let own = OwnFile::create(&at, (1, "log".into()), "log").unwrap();
            if is_a_log {
                SyncedFile::fix_all(vec![own.sync().unwrap().check().unwrap()], &[]).unwrap();
            }
            let mut writer = FileWriter::new(own.clone(), Weak::new());
            writer.write_all(b"record").unwrap();
            let unchecked = own.sync().unwrap();
            if is_put_back {
                // Before Linux 6.13, writes within one tick leave the same time.
                std::thread::sleep(Duration::from_millis(30));
                std::fs::write(scratch.path().join("log"), b"record").unwrap();
            }
            // That sync makes a marker, which moves the directory's time.
            let dir = File::open(scratch.path()).unwrap();
            dir.set_modified(UNIX_EPOCH).unwrap();
            unchecked.check().unwrap();
            let has_synced = dir.metadata().unwrap().modified().unwrap() != UNIX_EPOCH;
            assert_eq!(has_synced, is_put_back, "case {case}");
        }
    }
}
