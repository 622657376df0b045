//! Cheap checks that a file still starts with the bytes that were synced. Both kinds of volume use them.
//!
//! Nothing keeps others from writing to a file. Its last bytes and its change time show most such writes
//! at once. The owner's own append can hide one from the time, so each append also rereads a piece.

use super::inherited::sync_rewritten;
use crate::Fingerprint;
use crate::fingerprint::{Fingerprinter, Tail};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use tallyguard_enclave::Dir;

/// An append rereads this much more than it wrote, so a pass ends before the file has doubled.
const PATROL_BYTES: u64 = 4 << 10;

type ChangeTime = (i64, i64);

/// The part of a file that the next boot needs. Bytes that cannot be read count as damaged.
#[derive(Debug)]
pub(crate) struct SyncedBytes {
    content: Fingerprint,
    /// From when the file last had that, or before. None while its owner is changing it.
    changed: Option<ChangeTime>,
    /// What the present pass of [`Self::patrol`] must find, and what it has read so far.
    pass: Option<(Fingerprint, Box<Fingerprinter>)>,
}

impl SyncedBytes {
    pub fn new(file: &File, content: Fingerprint) -> io::Result<Self> {
        Ok(Self { content, changed: Some(change_time(file)?), pass: None })
    }

    pub fn content(&self) -> Fingerprint {
        self.content
    }

    /// Call it between [`Self::seems_intact`] and the owner's own write, and [`Self::end_change`] after that.
    pub fn begin_change(&mut self) {
        self.changed = None;
    }

    pub fn end_change(&mut self, file: &File) -> io::Result<()> {
        change_time(file).map(|now| self.changed = Some(now))
    }

    /// A file that another may have written to is synced under a marker with `tag`, and read back from the disk.
    pub fn seems_intact(
        &mut self,
        dir: &Dir,
        tag: &str,
        (name, file): (&str, &File),
    ) -> io::Result<bool> {
        if !self.has_its_tail(file) {
            return Ok(false);
        }
        let now = change_time(file)?;
        if self.changed.is_some_and(|before| before != now) {
            if !sync_rewritten(dir, tag, (name, file))?.starts_with(self.content) {
                return Ok(false);
            }
            self.changed = Some(now);
        }
        Ok(true)
    }

    /// Takes the longer `content` once an append is synced. Returns false if it finds damage.
    pub fn extend(&mut self, file: &File, content: Fingerprint) -> bool {
        let appended = content.length().saturating_sub(self.content.length());
        self.extend_unread(file, content) && self.patrol(file, appended + PATROL_BYTES)
    }

    /// The same, for a file that will be read through before anything rests on it.
    pub fn extend_unread(&mut self, file: &File, content: Fingerprint) -> bool {
        let had_its_tail = self.has_its_tail(file);
        self.content = content;
        had_its_tail
    }

    fn patrol(&mut self, file: &File, bytes: u64) -> bool {
        let (goal, seen) = self.pass.get_or_insert_with(|| (self.content, Box::default()));
        let end = goal.length().min(seen.length() + bytes);
        let has_read = seen.read_on(file, end).is_ok() && seen.length() == end;
        let ended = self.pass.take_if(|(goal, _)| end == goal.length());
        has_read && ended.is_none_or(|(goal, seen)| seen.finish() == goal)
    }

    /// Times can be too coarse to show that a backup has been copied over a file.
    fn has_its_tail(&self, file: &File) -> bool {
        let (end, mut found) = (self.content.length(), Tail::default());
        let length = end.min(size_of::<Tail>() as u64);
        let read =
            file.read_exact_at(&mut found[size_of::<Tail>() - length as usize..], end - length);
        read.is_ok() && found == self.content.tail
    }
}

/// Reads all of `content` again.
pub(crate) fn starts_with(file: &File, content: Fingerprint) -> bool {
    Fingerprint::of_start(file, content.length()).is_ok_and(|found| found == content)
}

fn change_time(file: &File) -> io::Result<ChangeTime> {
    file.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}
