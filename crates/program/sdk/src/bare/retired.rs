//! The lists of files that a state retires, which its instance may remove at any time after the ack.
//!
//! A successor's loader may open one, and must not take its removal for a loss. A list is written
//! before the advance, and goes after the last of its files. It need not be durable, since a power cut
//! ends its instance too. The host can forge one, and so spare a file from the check that it is in place.

use crate::format::bare_name::strip_tagged_suffix;
use crate::limits::MAX_DIRECTORY;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tallyguard_enclave::Dir;

/// No name is longer than 255 bytes.
const MAX_BYTES: u64 = MAX_DIRECTORY as u64 * 256;

/// Each of its files has a clone.
#[derive(Clone)]
pub(super) struct RetiredList(Arc<String>);

impl RetiredList {
    /// `tag` is the volume's. `proofs` run from the retiring state to the end of its instance's window.
    /// No other instance can have one of those counters, so a head among them proves the state's ack.
    pub fn write(
        dir: &Dir,
        tag: &str,
        proofs: RangeInclusive<u64>,
        names: &[&str],
    ) -> io::Result<Self> {
        let name = format!("retired-{:016x}-{:016x}-{tag}.list", proofs.start(), proofs.end());
        let written = dir.create(&name)?.write_all(names.join("\n").as_bytes());
        written.inspect_err(|_| drop(dir.remove(&name))).map(|()| Self(name.into()))
    }

    /// If `name` is a list's, that list and its `proofs`.
    pub fn parse(name: &str, tag: &str) -> Option<(Self, RangeInclusive<u64>)> {
        let proofs = strip_tagged_suffix(name.strip_prefix("retired-")?, &format!("-{tag}.list"))?;
        let (first, last) = proofs.split_once('-')?;
        let counter = |text| u64::from_str_radix(text, 16).ok();
        Some((Self(name.to_owned().into()), counter(first)?..=counter(last)?))
    }

    /// The names, one to a line. If the list has gone, so have they.
    pub fn read(&self, dir: &Dir) -> io::Result<String> {
        let mut bytes = Vec::new();
        if let Some(file) = dir.open_if_regular(&self.0)? {
            file.take(MAX_BYTES).read_to_end(&mut bytes)?;
        }
        Ok(String::from_utf8_lossy(&bytes).into())
    }

    /// Removes the list if this is its last clone. One that cannot be removed only takes room.
    pub fn release(self, dir: &Dir) {
        let _ = Arc::into_inner(self.0).map(|name| dir.remove(&name));
    }
}
