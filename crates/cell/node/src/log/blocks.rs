//! Writing whole blocks straight to the disk. Nothing reads them back, so caching them is a waste.

use super::names::LogFileName;
use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, fstatvfs, statx};
use std::fs::File;
use std::io::{self, Write};
use std::time::Duration;
use tallyguard_enclave::{Dir, DirSync, FileId};

/// Every write is of whole blocks.
pub const BLOCK: usize = 4096;
/// No device has a larger one. A file system with larger units never writes in place.
const LARGEST_SECTOR: u64 = 64 << 10;

/// Between the steps of a big write, so that the log's own syncs seldom queue behind one.
const GENTLE_PAUSE: Duration = Duration::from_micros(500);

/// Makes a file that `fill` writes whole blocks to, and syncs it and its name.
/// A failure leaves nothing behind to fill the disk.
pub fn create_file(
    dir: &Dir,
    name: LogFileName,
    fill: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<File> {
    let names = dir.prepare_sync()?;
    let file = dir.create(&name.to_string())?;
    let write = || {
        if write_unit(&file)? <= BLOCK as u64 {
            // A file system that has no direct I/O refuses, and then works through the cache.
            fcntl_setfl(&file, OFlags::DIRECT).ok();
        }
        fill(&file)?;
        sync_data(&file)?;
        sync_names(&names)
    };
    write().inspect_err(|_| drop(dir.remove(&name.to_string())))?;
    Ok(file)
}

/// The least that goes to the disk for a write to `file`: a block if direct I/O takes one, and
/// otherwise what the file system writes from its cache.
fn write_unit(file: &File) -> io::Result<u64> {
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
    // Zero if the file system does not say.
    let direct = u64::from(found.stx_dio_offset_align.max(found.stx_dio_mem_align));
    if (1..=BLOCK as u64).contains(&direct) {
        return Ok(BLOCK as u64);
    }
    Ok(direct.max(fstatvfs(file)?.f_bsize))
}

/// What a power cut may spoil round any byte that was being written to `file`. So no two frames
/// share a sector, nor do the two copies of one.
pub fn sector_of(file: &File) -> io::Result<u64> {
    let unit = write_unit(file)?.max(BLOCK as u64).next_power_of_two();
    Ok(if unit <= LARGEST_SECTOR { unit } else { BLOCK as u64 })
}

pub fn sync_data(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::failed_syncs::intercept(file)?;
    file.sync_data()
}

pub fn sync_names(names: &DirSync) -> io::Result<()> {
    #[cfg(test)]
    super::tests::failed_syncs::intercept(names)?;
    names.sync()
}

/// Writes at full speed if the log stands still meanwhile, and otherwise `step` bytes at a time.
pub fn write_large(mut file: &File, blocks: &[u8], step: usize, awaited: bool) -> io::Result<()> {
    match awaited {
        true => file.write_all(blocks),
        false => blocks.chunks(step).try_for_each(|step| write_gently(file, step)),
    }
}

/// One step of a big write that nothing waits for.
fn write_gently(mut file: &File, step: &[u8]) -> io::Result<()> {
    file.write_all(step)?;
    std::thread::sleep(GENTLE_PAUSE);
    Ok(())
}

/// A file that the log rests on. Syncs go on succeeding after it is deleted, so it must be checked.
#[derive(Clone)]
pub struct RequiredFile {
    name: String,
    id: FileId,
    length: u64,
}

impl RequiredFile {
    pub fn new(name: LogFileName, file: &File, length: u64) -> io::Result<Self> {
        Ok(Self { name: name.to_string(), id: FileId::of(file)?, length })
    }

    pub fn check(&self, dir: &Dir) -> io::Result<()> {
        dir.check_holds(&self.name, self.id, self.length)
    }
}

/// Memory that starts on a block boundary, as direct I/O needs. It can be used again.
#[derive(Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    pub fn zeroed(&mut self, length: usize) -> &mut [u8] {
        self.0.clear();
        self.dirty(length)
    }

    /// It may hold what it was last used for.
    pub fn dirty(&mut self, length: usize) -> &mut [u8] {
        self.0.resize(length + BLOCK, 0);
        let start = self.0.as_ptr().align_offset(BLOCK);
        &mut self.0[start..start + length]
    }

    pub fn blocks(&self) -> &[u8] {
        &self.0[self.0.as_ptr().align_offset(BLOCK)..][..self.0.len() - BLOCK]
    }
}
