//! What a disk holds of a file, whatever the host's cache shows.
//!
//! If a file's writeback fails, Linux reports that once, perhaps to a process that is being killed. Later syncs
//! succeed, and reads give the pages that the disk lacks. So bytes that this launch did not write count only once
//! they have been synced and then read back from the disk.

use crate::Fingerprint;
use crate::fingerprint::Fingerprinter;
use nix::sys::statfs::{BTRFS_SUPER_MAGIC, fstatfs};
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_setfl, statx};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::{Dir, FileId};

/// No file system has larger blocks, or wants a direct read aligned to more.
const ALIGNMENT: usize = 64 << 10;
const MOST_READ_BYTES: u64 = 1 << 20;

/// What to do where a direct read may be served from the cache, as on Btrfs or with ext4's `data=journal`.
#[derive(Clone, Copy)]
pub(super) enum CachedPages {
    Drop,
    /// The same, for a launch that writes nothing, and so repairs nothing.
    DropUnrepaired,
    /// A live owner reads them, or they may yet be needed to repair the file.
    Keep,
}

impl CachedPages {
    /// A launch that only looks can still judge a disk that takes no writes, as after an error or in an image.
    pub fn sync(self, file: &File) -> io::Result<()> {
        let takes_no_writes = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput)
        };
        match file.sync_data() {
            Err(error) if takes_no_writes(&error) && !matches!(self, Self::Drop) => Ok(()),
            synced => synced,
        }
    }
}

/// A synced file, whose reads go to the disk.
pub(super) struct StoredFile<'a> {
    file: &'a File,
    /// None if the file system has no direct reads, or the process no free descriptor.
    direct: Option<File>,
    buffer: Vec<u8>,
    /// The part of the file that the buffer has.
    window: Range<u64>,
    progress: &'a dyn Fn(),
}

impl<'a> StoredFile<'a> {
    /// `file` was opened as `name`.
    pub fn sync(dir: &Dir, name: &str, file: &'a File, pages: CachedPages) -> io::Result<Self> {
        pages.sync(file)?;
        // The flag would reach every other user of `file`.
        let id = FileId::of(file)?;
        let direct = dir.open(name).ok().filter(|again| {
            FileId::of(again).is_ok_and(|it| it == id) && fcntl_setfl(again, OFlags::DIRECT).is_ok()
        });
        // This alone would miss the pages that some process has mapped.
        if !matches!(pages, CachedPages::Keep) && !direct.as_ref().is_some_and(bypasses_the_cache) {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
        Ok(Self { direct, ..Self::own(file) })
    }

    /// For a file whose every write and sync was this instance's. It would have heard of a failure, so the cache
    /// has what the disk has.
    pub fn own(file: &'a File) -> Self {
        Self { file, direct: None, buffer: Vec::new(), window: 0..0, progress: &|| () }
    }

    /// `progress` is called after each read.
    pub fn reporting(self, progress: &'a dyn Fn()) -> Self {
        Self { progress, ..self }
    }

    /// Bytes that cannot be read count as others.
    pub fn starts_with(mut self, content: Fingerprint) -> bool {
        let (mut seen, file, end) = (Fingerprinter::default(), self.file, content.length());
        let read = |into: &mut [u8], offset| {
            let bytes = self.bytes_of(offset..end)?;
            let count = bytes.len().min(into.len());
            into[..count].copy_from_slice(&bytes[..count]);
            Ok(count)
        };
        seen.read_on_with(file, end, read).is_ok() && seen.finish() == content
    }

    /// The BLAKE3 hash of its first `length` bytes, or of all if it has fewer.
    pub fn hash(mut self, length: u64) -> io::Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new();
        while let bytes @ [_, ..] = self.bytes_of(hasher.count()..length)? {
            hasher.update(bytes);
        }
        Ok(hasher.finalize())
    }

    /// It is short at the file's end.
    pub fn read(mut self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (mut read, end) = (Vec::with_capacity(length), offset + length as u64);
        while let bytes @ [_, ..] = self.bytes_of(offset + read.len() as u64..end)? {
            read.extend_from_slice(bytes);
        }
        Ok(read)
    }

    /// The first bytes of `range`. There are none only at its end, or the file's.
    fn bytes_of(&mut self, range: Range<u64>) -> io::Result<&[u8]> {
        if !range.is_empty() && !self.window.contains(&range.start) {
            let start = range.start - range.start % ALIGNMENT as u64;
            let length =
                ((range.end - start).min(MOST_READ_BYTES) as usize).next_multiple_of(ALIGNMENT);
            self.buffer.resize(length + ALIGNMENT, 0);
            let at = self.buffer.as_ptr().align_offset(ALIGNMENT);
            let file = self.direct.as_ref().unwrap_or(self.file);
            let count = loop {
                match file.read_at(&mut self.buffer[at..][..length], start) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    count => break count?,
                }
            };
            self.window = start..start + count as u64;
            (self.progress)();
        }
        let at = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let place = |offset: u64| at + (offset.min(self.window.end) - self.window.start) as usize;
        Ok(if range.is_empty() { &[] } else { &self.buffer[place(range.start)..place(range.end)] })
    }
}

/// Whether the kernel promises that of a direct read. The cache then stays whole, and can repair the disk.
fn bypasses_the_cache(file: &File) -> bool {
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    // Btrfs reads a compressed extent through the cache.
    found.is_ok_and(|it| it.stx_dio_offset_align > 0)
        && fstatfs(file).is_ok_and(|it| it.filesystem_type() != BTRFS_SUPER_MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_launch_that_will_write_needs_a_file_that_can_be_synced() {
        let (dir, name) = (Dir::at("/proc/self").unwrap(), "status");
        let file = File::open("/proc/self/status").unwrap();
        let read = |pages| StoredFile::sync(&dir, name, &file, pages)?.read(0, 5);
        assert_eq!(read(CachedPages::DropUnrepaired).unwrap(), b"Name:");
        assert_eq!(read(CachedPages::Drop).unwrap_err().kind(), ErrorKind::InvalidInput);
    }

    #[test]
    fn it_reads_a_file_of_any_length_with_holes_and_no_further_than_it_is_asked() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = Dir::at(scratch.path()).unwrap();
        for length in [0, 1, 4096, ALIGNMENT + 1, (3 << 20) + 5] {
            let (name, mut bytes) = (length.to_string(), vec![0; length]);
            let file = dir.create(&name).unwrap();
            for at in [0, length / 2, length.saturating_sub(1)].into_iter().filter(|_| length > 0) {
                bytes[at] = 7;
                file.write_all_at(&[7], at as u64).unwrap();
            }
            let stored = || StoredFile::sync(&dir, &name, &file, CachedPages::Drop).unwrap();
            for part in [&bytes[..], &bytes[..length * 2 / 3]] {
                assert_eq!(stored().hash(part.len() as u64).unwrap(), blake3::hash(part));
                assert!(stored().starts_with(Fingerprint::of(part).unwrap()));
            }
            assert_eq!(stored().hash(length as u64 + 9).unwrap(), blake3::hash(&bytes));
            bytes.push(0);
            assert!(!stored().starts_with(Fingerprint::of(&bytes[..]).unwrap()));
        }
    }
}
