//! Writing whole blocks straight to the disk. Nothing reads them back, so caching them is a waste.

use super::names::FileName;
use rustix::fs::{OFlags, fcntl_setfl};
use std::fs::File;
use std::io::{self, Write};
use std::time::Duration;
use tallyguard_enclave::Dir;

/// Frames fill whole blocks, so a torn write cannot damage one that was synced before it.
pub const BLOCK: usize = 4096;

/// Between the steps of a big write, so that the log's own syncs seldom queue behind one.
pub const GENTLE_PAUSE: Duration = Duration::from_micros(500);

/// Makes a file of `steps`, each of whole blocks, and syncs it. Its name is not yet durable.
pub fn create_file<'a>(
    dir: &Dir,
    name: FileName,
    steps: impl Iterator<Item = &'a [u8]>,
    pause: Duration,
) -> io::Result<File> {
    let mut file = dir.create(&name.to_string())?;
    // A file system that has no direct I/O refuses, and the file then works through the cache.
    fcntl_setfl(&file, OFlags::DIRECT).ok();
    for step in steps {
        file.write_all(step)?;
        std::thread::sleep(pause);
    }
    file.sync_data()?;
    Ok(file)
}

/// Zeroed memory that starts on a block boundary, as direct I/O needs. It can be used again.
#[derive(Default)]
pub struct Blocks(Vec<u8>);

impl Blocks {
    pub fn zeroed(&mut self, length: usize) -> &mut [u8] {
        self.0.clear();
        self.0.resize(length + BLOCK, 0);
        let start = self.0.as_ptr().align_offset(BLOCK);
        &mut self.0[start..start + length]
    }
}
