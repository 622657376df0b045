//! What a file of the bare API must still hold, if the next boot is to find its state.
//!
//! A backup that is copied over a log keeps the log's identity. The log's next append, or the zeros
//! that it was filled with, may give it its length too. So the end of its data is compared as well.
//! A file to which another may have written is synced, and compared with its hash.

use crate::Fingerprint;
use crate::fingerprint::{Fingerprinter, Tail};
use crate::os::{IntrusionWatch, end_of_data, is_held_by_its_maker, sync_rewritten, uncache_room};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

#[derive(Debug)]
pub(super) struct InUse {
    pub id: FileId,
    data: FileData,
    /// From before the data was last seen.
    times: WriteTimes,
    /// While this instance's program may append more, and so move the times.
    watch: Option<IntrusionWatch>,
    /// They have moved while it appended nothing.
    is_doubted: bool,
}

/// What a state needs of a file.
#[derive(Debug, Clone)]
pub(super) struct FileData {
    least_length: u64,
    /// Its maker may write over whatever follows.
    content: Fingerprint,
    /// The same, while this instance's program may append more.
    hasher: Option<Box<Fingerprinter>>,
    /// How many of the zeros after its data are taken to have been written, and to be no hole.
    written_zeros: u64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct WriteTimes {
    /// A copy can put this back.
    modified: (i64, u32),
    /// A link or a new mode moves this too.
    changed: (i64, u32),
}

impl FileData {
    fn read(file: &File, mut seen: Box<Fingerprinter>, limit: u64) -> io::Result<Self> {
        let is_finished = !is_held_by_its_maker(file);
        // Its maker may yet cut the zeros off.
        let length = if is_finished { file.metadata()?.len() } else { 0 };
        seen.read_on(file, end_of_data(file, seen.length())?.min(limit))?;
        let (least_length, content) = (length.max(seen.length()), seen.finish());
        Ok(Self { least_length, content, hasher: (!is_finished).then_some(seen), written_zeros: 0 })
    }

    /// With what the program has appended since.
    pub fn extended(mut self, file: &File) -> io::Result<Self> {
        let Some(seen) = self.hasher.take() else { return Ok(self) };
        let data = Self::read(file, seen, u64::MAX)?;
        Ok(Self { written_zeros: uncache_room(file, data.end(), self.written_zeros)?, ..data })
    }

    pub fn may_grow(&self) -> bool {
        self.hasher.is_some()
    }

    pub fn end(&self) -> u64 {
        self.content.length()
    }
}

impl InUse {
    /// Of a file that this instance has made.
    pub fn own(file: &File, watch: Option<IntrusionWatch>) -> io::Result<Self> {
        let (id, times) = (FileId::of(file)?, times(file, "")?);
        Ok(Self {
            id,
            data: FileData::read(file, Box::default(), u64::MAX)?,
            times,
            watch,
            is_doubted: false,
        })
    }

    /// Of an earlier launch's file, of which the state covers at most `limit` bytes.
    pub fn inherited(file: &File, limit: u64) -> io::Result<Self> {
        let (id, times) = (FileId::of(file)?, times(file, "")?);
        let data = FileData { hasher: None, ..FileData::read(file, Box::default(), limit)? };
        Ok(Self { id, data, times, watch: None, is_doubted: false })
    }

    /// Call it while the program has not written to this open log. No report shows a write through a
    /// mapping, or beneath an overlay, and the next append would hide its time.
    pub fn note_rest(&mut self, log: &File) {
        let end = self.data.end();
        self.is_doubted |= times(log, "").ok() != Some(self.times)
            && !end_of_data(log, end).is_ok_and(|now| now > end);
    }

    pub fn data(&self) -> &FileData {
        &self.data
    }

    pub fn note_advance(&mut self, data: FileData) {
        self.data = data;
    }

    /// `copy` holds the same, and has taken the file's name.
    pub fn note_replacement(&mut self, copy: &File) -> io::Result<()> {
        (self.id, self.times) = (FileId::of(copy)?, times(copy, "")?);
        Ok(())
    }

    /// Fails with `NotFound`. `watched` is the file, if the program may have appended to it.
    pub fn check(
        &mut self,
        dir: &Dir,
        tag: &str,
        name: &str,
        watched: Option<&File>,
    ) -> io::Result<()> {
        dir.check_holds(name, self.id, self.data.least_length)?;
        let opened = watched.is_none().then(|| dir.open(name)).transpose();
        let file = match &opened {
            // An append needs no descriptor of its own, so a busy server may have none left.
            Err(error)
                if lacks_a_descriptor(error)
                    && times(dir, name)?.modified == self.times.modified =>
            {
                return Ok(());
            }
            Err(_) => return opened.map(drop),
            Ok(opened) => opened.as_ref().or(watched).expect("it is watched or opened"),
        };
        if self.is_intact(dir, tag, file)? {
            return Ok(());
        }
        Err(overwritten(name))
    }

    fn is_intact(&mut self, dir: &Dir, tag: &str, file: &File) -> io::Result<bool> {
        let ended = self.watch.take_if(|_| !is_held_by_its_maker(file)).map(|it| it.end(file));
        let has_just_closed = ended.is_some() && self.data.may_grow();
        let (earlier, content) =
            (std::mem::replace(&mut self.times, times(file, "")?), self.data.content);
        let report = self.watch.as_mut().and_then(|it| it.take_report(file));
        let is_touched =
            std::mem::take(&mut self.is_doubted) || report.unwrap_or(earlier != self.times);
        if is_touched && report.is_none() && self.watch.is_some() {
            // Each append comes here, and a marker that a kill left would cost the next boot a copy.
            file.sync_data()?;
        } else if is_touched {
            sync_rewritten(dir, tag, file)?;
        }
        if is_touched || has_just_closed {
            return Ok(Fingerprint::of_start(file, content.length())? == content);
        }
        let patrolled = self.watch.as_mut().map_or(Ok(true), |it| it.patrol(file, content))?;
        Ok(patrolled && tail_before(file, content.length())? == content.tail)
    }
}

fn overwritten(name: &str) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("the file {name} has been overwritten"))
}

fn times(start: impl AsFd, name: &str) -> io::Result<WriteTimes> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let found = statx(start, name, flags, StatxFlags::MTIME | StatxFlags::CTIME)?;
    let [modified, changed] = [found.stx_mtime, found.stx_ctime].map(|it| (it.tv_sec, it.tv_nsec));
    Ok(WriteTimes { modified, changed })
}

fn lacks_a_descriptor(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

fn tail_before(file: &File, end: u64) -> io::Result<Tail> {
    let (mut tail, length) = (Tail::default(), end.min(size_of::<Tail>() as u64));
    file.read_at(&mut tail[size_of::<Tail>() - length as usize..], end - length)?;
    Ok(tail)
}
