//! What a file of the bare API must still hold, if the next boot is to find its state.
//!
//! A backup that is copied over a log keeps the log's identity. The log's next append, or the zeros
//! that it was filled with, may give it its length too. So the end of its data is compared as well.
//! Once its maker has closed a file, a new change time has it synced and compared with its hash.

use crate::Fingerprint;
use crate::fingerprint::{Fingerprinter, Tail};
use crate::os::{end_of_data, is_held_by_its_maker, sync_rewritten, uncache_room};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

/// A program may open a huge file of an earlier launch to read a little of it.
const MAX_HASHED_AT_OPEN: u64 = 64 << 20;

#[derive(Debug, Clone)]
pub(super) struct InUse {
    pub id: FileId,
    least_length: u64,
    /// Where its data ends. Only zeros follow, which the program may write over.
    end: u64,
    tail: Tail,
    /// From before the tail was last seen.
    times: WriteTimes,
    /// Its maker had closed it by then.
    is_finished: bool,
    /// Of its data. None if an earlier launch made it, and it was large or unfinished.
    content: Option<Fingerprint>,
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

impl InUse {
    /// `earlier` is what the file held before the program appended to it.
    pub fn of(file: &File, earlier: Option<Self>) -> io::Result<Self> {
        let is_finished = !is_held_by_its_maker(file);
        // Its maker may yet cut the zeros off.
        let length = if is_finished { file.metadata()?.len() } else { 0 };
        let times = times(file, "")?;
        let end = end_of_data(file, earlier.as_ref().map_or(0, |it| it.end))?;
        let written_zeros =
            earlier.as_ref().map_or(Ok(0), |it| uncache_room(file, end, it.written_zeros))?;
        let own =
            earlier.map(|it| read_on(file, it.hasher.unwrap_or_default(), end)).transpose()?;
        let content = match &own {
            None if is_finished && end <= MAX_HASHED_AT_OPEN => {
                Some(Fingerprint::of_start(file, end)?)
            }
            own => own.as_ref().map(|it| it.finish()),
        };
        let hasher = own.filter(|_| !is_finished);
        let least_length = length.max(end);
        let (id, tail) = (FileId::of(file)?, tail_before(file, end)?);
        Ok(Self { id, least_length, end, tail, times, is_finished, content, hasher, written_zeros })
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
        dir.check_holds(name, self.id, self.least_length)?;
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
        let is_finished = self.is_finished || !is_held_by_its_maker(file);
        let times = times(file, "")?;
        let is_overwritten = is_finished && times != self.times && {
            sync_rewritten(dir, tag, file)?;
            match self.content {
                Some(content) => Fingerprint::of_start(file, self.end)? != content,
                None => self.is_finished && times.modified != self.times.modified,
            }
        };
        if is_overwritten || tail_before(file, self.end)? != self.tail {
            let why = format!("the file {name} has been overwritten");
            return Err(io::Error::new(ErrorKind::NotFound, why));
        }
        (self.is_finished, self.times) = (is_finished, times);
        self.hasher.take_if(|_| is_finished);
        Ok(())
    }
}

fn read_on(
    mut file: &File,
    mut seen: Box<Fingerprinter>,
    end: u64,
) -> io::Result<Box<Fingerprinter>> {
    let start = file.seek(SeekFrom::Start(seen.length()))?;
    seen.copy(file.take(end - start), io::sink(), u64::MAX).map(|()| seen)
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
    file.read_at(&mut tail[..length as usize], end - length)?;
    Ok(tail)
}
