//! What a file of the bare API must still hold, if the next boot is to find its state.
//!
//! A backup that is copied over a log keeps the log's identity. The log's next append, or the zeros
//! that it was filled with, may give it its length too. So the end of its data is compared as well.

use crate::fingerprint::Tail;
use crate::os::end_of_data;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

#[derive(Debug, Clone, Copy)]
pub(super) struct InUse {
    pub id: FileId,
    least_length: u64,
    /// Where its data ends. Only zeros follow, which the program may write over.
    end: u64,
    tail: Tail,
}

impl InUse {
    /// `earlier` is what the file held before the program appended to it.
    pub fn of(file: &File, earlier: Option<Self>) -> io::Result<Self> {
        let length = file.metadata()?.len();
        let end = end_of_data(file, earlier.map_or(0, |it| it.end))?;
        let least_length = earlier.map_or(length, |it| it.least_length).max(end);
        Ok(Self { id: FileId::of(file)?, least_length, end, tail: tail_before(file, end)? })
    }

    /// Fails with `NotFound`. `watched` is the file, if the program may have appended to it.
    pub fn check(&self, dir: &Dir, name: &str, watched: Option<&File>) -> io::Result<()> {
        dir.check_holds(name, self.id, self.least_length)?;
        let tail = match watched {
            Some(file) => tail_before(file, self.end)?,
            None => tail_before(&dir.open(name)?, self.end)?,
        };
        let why = || format!("the file {name} has been overwritten");
        if tail == self.tail { Ok(()) } else { Err(io::Error::new(ErrorKind::NotFound, why())) }
    }
}

fn tail_before(file: &File, end: u64) -> io::Result<Tail> {
    let (mut tail, length) = (Tail::default(), end.min(size_of::<Tail>() as u64));
    file.read_at(&mut tail[..length as usize], end - length)?;
    Ok(tail)
}

/// An extended attribute. Unlike a marker beside the file, it goes when the file does.
const RETIRED_BY: &str = "user.tallyguard.retired-by";

/// Tells a successor that this instance may yet remove `file`, once state `counter` is acked.
pub(super) fn mark_retired(file: &File, counter: u64) -> io::Result<()> {
    Ok(fsetxattr(file, RETIRED_BY, &counter.to_le_bytes(), XattrFlags::empty())?)
}

/// The host can forge the mark, and so spare a file from the check that it is in place.
pub(super) fn retired_by(file: &File) -> Option<u64> {
    let mut counter = [0; 8];
    let is_whole = fgetxattr(file, RETIRED_BY, &mut counter[..]) == Ok(8);
    is_whole.then_some(u64::from_le_bytes(counter))
}
