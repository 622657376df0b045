//! Where a file's data ends, and the zeros begin that a program may write over.

use rustix::fs::{Advice, SeekFrom, fadvise, seek, tell};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const CHUNK: usize = 64 << 10;
static ZEROS: [u8; CHUNK] = [0; CHUNK];
/// The cache drops only whole folios, and this is a multiple of the largest on 4 KiB pages.
const STRIDE: u64 = 2 << 20;

/// After the last byte that is not zero, or `known` if that is further. Data may hold a run of zeros
/// of any length, so all that follows it is read, but for holes.
pub(crate) fn end_of_data(file: &File, known: u64) -> io::Result<u64> {
    for extent in extents(file, known)?.into_iter().rev() {
        if let Some(end) = end_within(file, extent)? {
            return Ok(end);
        }
    }
    Ok(known)
}

/// Room from `fallocate` is a hole only while it is not in the cache, where a backup puts it and each
/// search would keep it. So if more zeros follow `end` than are known to be `written`, this drops them
/// from the cache. Returns how many to take for written next time.
pub(crate) fn uncache_room(file: &File, end: u64, written: u64) -> io::Result<u64> {
    let size = |extents: &[Range<u64>]| extents.iter().map(|it| it.end - it.start).sum::<u64>();
    let found = extents(file, end)?;
    if size(&found) <= written + STRIDE {
        return Ok(size(&found).min(written));
    }
    let last = found.last().map_or(0, |it| it.end);
    for start in (end.div_ceil(STRIDE)..last.div_ceil(STRIDE)).rev().map(|at| at * STRIDE) {
        let _ = fadvise(file, start, NonZero::new(STRIDE), Advice::DontNeed);
        if !extents(file, start)?.is_empty() {
            // Written zeros are better left in the cache. But the backup may only have been busy
            // with these pages, so a few more syncs try.
            return Ok(written.midpoint(size(&found)));
        }
    }
    Ok(0)
}

/// The parts from `start` on that are not holes.
pub(super) fn extents(file: &File, mut start: u64) -> io::Result<Vec<Range<u64>>> {
    let (position, mut extents) = (tell(file)?, Vec::new());
    loop {
        let next = seek(file, SeekFrom::Data(start))
            .and_then(|data| Ok(data..seek(file, SeekFrom::Hole(data))?));
        match next {
            Ok(extent) => start = extents.push_mut(extent).end,
            Err(Errno::NXIO) => break,
            Err(error) => return Err(error.into()),
        }
    }
    seek(file, SeekFrom::Start(position))?;
    Ok(extents)
}

fn end_within(file: &File, Range { start, mut end }: Range<u64>) -> io::Result<Option<u64>> {
    let mut buffer = vec![0; (end - start).min(CHUNK as u64) as usize];
    while end > start {
        let chunk = &mut buffer[..(end - start).min(CHUNK as u64) as usize];
        end -= chunk.len() as u64;
        match file.read_exact_at(chunk, end) {
            // It has just been cut short, and now ends sooner.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
            read => read?,
        }
        if *chunk != ZEROS[..chunk.len()] {
            return Ok(chunk.iter().rposition(|&byte| byte != 0).map(|at| end + at as u64 + 1));
        }
    }
    Ok(None)
}
