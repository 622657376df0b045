//! What the start of a file held when it was read, so that a second read need not be trusted.

use rustix::fs::{SeekFrom, seek, tell};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

/// The last bytes of a sealed block are its tag.
pub(crate) type Tail = [u8; 16];

/// The zeros at the start of each such span are counted and not hashed, so no hole need be read.
const SPAN: u64 = 64 << 10;

/// The length and the hash of the start of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fingerprint {
    length: u64,
    hash: blake3::Hash,
    pub(crate) tail: Tail,
}

impl Fingerprint {
    /// Reads `bytes` to their end.
    ///
    /// # Errors
    /// Those of the reads.
    pub fn of(bytes: impl Read) -> io::Result<Self> {
        Self::copy(bytes, io::sink(), u64::MAX)
    }

    /// Of the first `length` bytes of `file`.
    pub(crate) fn of_start(file: &File, length: u64) -> io::Result<Self> {
        let mut seen = Fingerprinter::default();
        seen.read_on(file, length).map(|()| seen.finish())
    }

    /// How many bytes it covers.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Copies `from` to its end, and returns the fingerprint of its first `length` bytes.
    ///
    /// `io::copy` may have the file system share the original's blocks, which no sync then writes.
    pub(crate) fn copy(from: impl Read, to: impl io::Write, length: u64) -> io::Result<Self> {
        let mut seen = Fingerprinter::default();
        seen.copy(from, to, length).map(|()| seen.finish())
    }
}

/// Makes a [`Fingerprint`] of bytes that come in pieces.
#[derive(Debug, Clone, Default)]
pub(crate) struct Fingerprinter {
    hasher: blake3::Hasher,
    length: u64,
    /// The end of the last span that has more than zeros.
    hashed_until: u64,
    tail: Tail,
}

impl Fingerprinter {
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Copies `from` to its end, and adds its bytes until there are `length` in all.
    pub fn copy(
        &mut self,
        mut from: impl Read,
        mut to: impl io::Write,
        length: u64,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            match from.read(&mut buffer) {
                Ok(0) => return Ok(()),
                Ok(count) => {
                    let wanted = (length - self.length()).min(count as u64);
                    self.add(&buffer[..wanted as usize]);
                    to.write_all(&buffer[..count])?;
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Adds what `file` has from where this has come to, up to `end`.
    pub fn read_on(&mut self, file: &File, end: u64) -> io::Result<()> {
        self.read_on_with(file, end, |into, offset| file.read_at(into, offset))
    }

    /// The same, with another way to read the file.
    pub fn read_on_with(
        &mut self,
        file: &File,
        end: u64,
        mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<usize>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; end.saturating_sub(self.length()).min(64 << 10) as usize];
        while self.length() < end {
            let wanted = buffer.len().min((end - self.length()) as usize);
            match read_at(&mut buffer[..wanted], self.length()) {
                Ok(0) => break,
                Ok(count) => self.add(&buffer[..count]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
            if self.length >= self.hashed_until + SPAN {
                self.length = end_of_hole(file, self.length)?.min(end);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, bytes: &[u8]) {
        let mut rest = bytes;
        while !rest.is_empty() {
            let span_end = (self.length + 1).next_multiple_of(SPAN);
            let piece;
            (piece, rest) = rest.split_at(rest.len().min((span_end - self.length) as usize));
            if self.hashed_until == span_end {
                self.hasher.update(piece);
            } else if let Some(at) = piece.iter().position(|&byte| byte != 0) {
                self.hasher.update(&(self.length + at as u64).to_le_bytes()).update(&piece[at..]);
                self.hashed_until = span_end;
            }
            self.length += piece.len() as u64;
        }
        let new = bytes.len().min(size_of::<Tail>());
        self.tail.rotate_left(new);
        self.tail[size_of::<Tail>() - new..].copy_from_slice(&bytes[bytes.len() - new..]);
    }

    pub fn finish(&self) -> Fingerprint {
        Fingerprint { length: self.length, hash: self.hasher.finalize(), tail: self.tail }
    }
}

/// It is `start` if no hole is there.
fn end_of_hole(file: &File, start: u64) -> io::Result<u64> {
    let (position, length) = (tell(file)?, file.metadata()?.len());
    match seek(file, SeekFrom::Data(start)) {
        Err(Errno::NXIO) => Ok(length.max(start)),
        found => Ok(seek(file, SeekFrom::Start(position)).and(found)?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn it_depends_on_each_bytes_place_and_not_on_holes_or_pieces() {
        const LENGTH: u64 = 9 * SPAN + 5;
        let mut seen = HashSet::new();
        for at in [0, 1, SPAN - 1, SPAN, SPAN + 1, 4 * SPAN, 5 * SPAN, 9 * SPAN, LENGTH - 1] {
            let (sparse, mut dense) = (tempfile::tempfile().unwrap(), vec![0; LENGTH as usize]);
            sparse.write_all_at(&[7], at).and_then(|()| sparse.set_len(LENGTH)).unwrap();
            dense[at as usize] = 7;
            let mut in_pieces = Fingerprinter::default();
            dense.chunks(1000).for_each(|piece| in_pieces.add(piece));
            assert_eq!(Fingerprint::of_start(&sparse, u64::MAX).unwrap(), in_pieces.finish());
            let start = Fingerprint::of(&dense[..3 * SPAN as usize + 1]).unwrap();
            assert_eq!(Fingerprint::of_start(&sparse, start.length).unwrap(), start);
            assert!(seen.insert(in_pieces.finish().hash));
        }
    }
}
