//! Checks one file against what an inventory says of it.

use crate::{Damage, FileKind, Listed, LogScanner};
use tallyguard_protocol::ids::VolumeId;

/// Takes a file of any kind and version, in pieces of any size.
#[derive(Debug, Clone)]
pub struct FileCheck {
    listed: Listed,
    missing: u64,
    /// For a log. It judges if it takes the header, and otherwise the hasher does.
    scanner: Option<LogScanner>,
    hasher: blake3::Hasher,
    /// The scanner has found the listed record.
    is_reached: bool,
}

impl FileCheck {
    /// It expects the file's first byte.
    pub fn new(volume: VolumeId, listed: Listed) -> Self {
        let is_log = listed.file.kind == FileKind::Log;
        let scanner = is_log.then(|| LogScanner::new(volume, listed.file));
        let (missing, hasher) = (listed.length, blake3::Hasher::new());
        Self { listed, missing, scanner, hasher, is_reached: false }
    }

    /// How many more bytes it wants.
    pub fn missing(&self) -> u64 {
        self.missing
    }

    /// Takes the file's next bytes, and ignores those past the listed length.
    pub fn feed(&mut self, bytes: &[u8]) {
        let mut bytes = &bytes[..self.missing.min(bytes.len() as u64) as usize];
        self.missing -= bytes.len() as u64;
        let all = bytes;
        if let Some(scanner) = &mut self.scanner {
            while let Ok(Some(record)) = scanner.next_record(&mut bytes) {
                self.is_reached = record.log == self.listed;
            }
        }
        if self.scanner.as_ref().is_none_or(|scanner| scanner.start().is_none()) {
            self.hasher.update(all);
        }
    }

    /// Gives the verdict on all that was fed.
    ///
    /// # Errors
    /// Unless that began with exactly the listed bytes.
    pub fn finish(&self) -> Result<(), Damage> {
        if self.missing > 0 {
            return Err(Damage::CutShort);
        }
        let matches = match self.scanner.as_ref().and_then(LogScanner::start) {
            Some(_) => self.is_reached,
            None => self.hasher.finalize() == self.listed.hash.0,
        };
        matches.then_some(()).ok_or(Damage::Unsealed)
    }
}
