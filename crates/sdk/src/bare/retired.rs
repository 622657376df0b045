//! The lists of files that a state retires, which its instance may remove at any time after the ack.
//!
//! A successor's loader may open one, and must not take its removal for a loss. A list is written
//! before the advance, and goes after the last of its files. It need not be durable, since a power cut
//! ends its instance too. The host can forge one, and so spare a file from the check that it is in place.

use crate::format::bare_name::strip_tagged_suffix;
use crate::limits::MAX_DIRECTORY;
use std::io::{self, Read, Write};
use std::sync::Arc;
use tallyguard_enclave::Dir;

/// No name is longer than 255 bytes.
const MAX_BYTES: u64 = MAX_DIRECTORY as u64 * 256;

/// Each of its files has a clone.
#[derive(Clone)]
pub(super) struct RetiredList(Arc<String>);

impl RetiredList {
    /// `tag` is the volume's.
    pub fn write(dir: &Dir, tag: &str, state: u64, names: &[&str]) -> io::Result<Self> {
        let name = format!("retired-{state:016x}-{tag}.list");
        let written = dir.create(&name)?.write_all(names.join("\n").as_bytes());
        written.inspect_err(|_| drop(dir.remove(&name))).map(|()| Self(name.into()))
    }

    /// If `name` is a list's, that list and the counter of its state.
    pub fn parse(name: &str, tag: &str) -> Option<(Self, u64)> {
        let state = strip_tagged_suffix(name.strip_prefix("retired-")?, &format!("-{tag}.list"))?;
        Some((Self(name.to_owned().into()), u64::from_str_radix(state, 16).ok()?))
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
