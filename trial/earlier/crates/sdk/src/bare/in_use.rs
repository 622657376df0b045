//! What a file of the bare API must still hold, if the next boot is to find its state.
//!
//! A backup that is copied over a log keeps the log's identity. The log's next append, or the zeros
//! that it was filled with, may give it its length too. So the end of its data is compared as well.

use crate::fingerprint::Tail;
use crate::os::{end_of_data, is_held_by_its_maker, uncache_room};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

#[derive(Debug, Clone, Copy)]
pub(super) struct InUse {
    pub id: FileId,
    least_length: u64,
    /// Where its data ends. Only zeros follow, which the program may write over.
    end: u64,
    tail: Tail,
    /// From before the tail was last seen.
    modified: (i64, u32),
    /// How many of those zeros are taken to have been written, and to be no hole.
    written_zeros: u64,
}

impl InUse {
    /// `earlier` is what the file held before the program appended to it.
    pub fn of(file: &File, earlier: Option<Self>) -> io::Result<Self> {
        // Its maker may yet cut the zeros off.
        let length = if is_held_by_its_maker(file) { 0 } else { file.metadata()?.len() };
        let modified = modified(file, "")?;
        let end = end_of_data(file, earlier.map_or(0, |it| it.end))?;
        let written_zeros =
            earlier.map_or(Ok(0), |it| uncache_room(file, end, it.written_zeros))?;
        let least_length = length.max(end);
        let (id, tail) = (FileId::of(file)?, tail_before(file, end)?);
        Ok(Self { id, least_length, end, tail, modified, written_zeros })
    }

    /// `copy` holds the same, and has taken the file's name.
    pub fn note_replacement(&mut self, copy: &File) -> io::Result<()> {
        (self.id, self.modified) = (FileId::of(copy)?, modified(copy, "")?);
        Ok(())
    }

    /// Fails with `NotFound`. `watched` is the file, if the program may have appended to it.
    pub fn check(&mut self, dir: &Dir, name: &str, watched: Option<&File>) -> io::Result<()> {
        dir.check_holds(name, self.id, self.least_length)?;
        let modified = modified(dir, name)?;
        let tail = match watched {
            Some(file) => tail_before(file, self.end)?,
            None => match dir.open(name) {
                // An append needs no descriptor of its own, so a busy server may have none left.
                Err(error) if lacks_a_descriptor(&error) && modified == self.modified => self.tail,
                opened => tail_before(&opened?, self.end)?,
            },
        };
        if tail != self.tail {
            let why = format!("the file {name} has been overwritten");
            return Err(io::Error::new(ErrorKind::NotFound, why));
        }
        self.modified = modified;
        Ok(())
    }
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
