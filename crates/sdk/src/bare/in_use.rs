//! What a file of the bare API must still hold, if the next boot is to find its state.
//!
//! A backup that is copied over a log keeps the log's identity. The log's next append, or the zeros
//! that it was filled with, may give it its length too. So the end of its data is compared as well.
//! Once its maker has closed a file, it must have all that was synced, and nothing may write to it again.

use crate::fingerprint::{Fingerprinter, Tail};
use crate::os::{end_of_data, is_held_by_its_maker, uncache_room};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

#[derive(Debug, Clone)]
pub(super) struct InUse {
    pub id: FileId,
    least_length: u64,
    /// Where its data ends. Only zeros follow, which the program may write over.
    end: u64,
    tail: Tail,
    /// From before the tail was last seen.
    modified: (i64, u32),
    /// Its maker had closed it by then.
    is_finished: bool,
    /// Its data, if this instance made it and it is not finished.
    synced: Option<Box<Fingerprinter>>,
    /// How many of those zeros are taken to have been written, and to be no hole.
    written_zeros: u64,
}

impl InUse {
    /// `earlier` is what the file held before the program appended to it.
    pub fn of(file: &File, earlier: Option<Self>) -> io::Result<Self> {
        let is_finished = !is_held_by_its_maker(file);
        // Its maker may yet cut the zeros off.
        let length = if is_finished { file.metadata()?.len() } else { 0 };
        let modified = modified(file, "")?;
        let end = end_of_data(file, earlier.as_ref().map_or(0, |it| it.end))?;
        let written_zeros =
            earlier.as_ref().map_or(Ok(0), |it| uncache_room(file, end, it.written_zeros))?;
        let own = earlier.filter(|_| !is_finished);
        let synced = own.map(|it| read_on(file, it.synced.unwrap_or_default(), end)).transpose()?;
        let least_length = length.max(end);
        let (id, tail) = (FileId::of(file)?, tail_before(file, end)?);
        Ok(Self { id, least_length, end, tail, modified, is_finished, synced, written_zeros })
    }

    /// `copy` holds the same, and has taken the file's name.
    pub fn note_replacement(&mut self, copy: &File) -> io::Result<()> {
        (self.id, self.modified) = (FileId::of(copy)?, modified(copy, "")?);
        Ok(())
    }

    /// Fails with `NotFound`. `watched` is the file, if the program may have appended to it.
    pub fn check(&mut self, dir: &Dir, name: &str, watched: Option<&File>) -> io::Result<()> {
        dir.check_holds(name, self.id, self.least_length)?;
        let opened = watched.is_none().then(|| dir.open(name)).transpose();
        let file = match &opened {
            // An append needs no descriptor of its own, so a busy server may have none left.
            Err(error) if lacks_a_descriptor(error) && modified(dir, name)? == self.modified => {
                return Ok(());
            }
            Err(_) => return opened.map(drop),
            Ok(opened) => opened.as_ref().or(watched).expect("it is watched or opened"),
        };
        let is_finished = self.is_finished || !is_held_by_its_maker(file);
        let modified = modified(file, "")?;
        let was_written = modified != self.modified;
        let is_overwritten = match self.synced.take_if(|_| is_finished).filter(|_| was_written) {
            Some(synced) => read_on(file, Box::default(), self.end)?.finish() != synced.finish(),
            None => self.is_finished && was_written,
        };
        if is_overwritten || tail_before(file, self.end)? != self.tail {
            let why = format!("the file {name} has been overwritten");
            return Err(io::Error::new(ErrorKind::NotFound, why));
        }
        (self.is_finished, self.modified) = (is_finished, modified);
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

fn modified(start: impl AsFd, name: &str) -> io::Result<(i64, u32)> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let time = statx(start, name, flags, StatxFlags::MTIME)?.stx_mtime;
    Ok((time.tv_sec, time.tv_nsec))
}

fn lacks_a_descriptor(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

fn tail_before(file: &File, end: u64) -> io::Result<Tail> {
    let (mut tail, length) = (Tail::default(), end.min(size_of::<Tail>() as u64));
    file.read_at(&mut tail[..length as usize], end - length)?;
    Ok(tail)
}
