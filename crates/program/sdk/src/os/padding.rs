//! Where a file's data ends, and the zeros begin that its maker may have written ahead.

use rustix::fs::{SeekFrom, seek, tell};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;

const CHUNK: usize = 64 << 10;
static ZEROS: [u8; CHUNK] = [0; CHUNK];

/// After the last byte that is not zero. Data may hold a run of zeros
/// of any length, so all that follows it is read, but for holes.
pub(crate) fn end_of_data(file: &File) -> io::Result<u64> {
    for extent in extents(file, 0)?.into_iter().rev() {
        if let Some(end) = end_within(file, extent)? {
            return Ok(end);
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
