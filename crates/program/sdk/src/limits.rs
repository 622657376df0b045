//! How much a volume takes. Past a limit the call fails, and the volume is as it was.

use crate::Error;
use tallyguard_enclave::Dir;

/// The longest key, in bytes.
pub const MAX_KEY: usize = 1 << 10;
/// The longest value, in bytes.
pub const MAX_VALUE: usize = 1 << 20;
/// The sum of the keys and values of a volume that [never spills](crate::SpillLimits::NEVER). Only its disk
/// limits any other.
pub const MAX_LIVE: usize = 256 << 20;
/// The sum of the keys and values that one transaction writes, with 6 bytes more for each.
pub const MAX_TRANSACTION: usize = 64 << 20;
/// While this many bytes wait for the disk or the mesh, new transactions are turned away.
pub const MAX_BACKLOG: usize = 64 << 20;
/// A page of a scan takes no more keys once it has about this many bytes.
pub const MAX_PAGE: usize = 1 << 20;
/// The keys and values that one closure borrows from a large volume's disk, or that one whole scan gives.
/// Cursors and pages have no such limit.
pub const MAX_BORROWED: usize = 320 << 20;
/// The files of one state of the [bare API](crate::bare). A key-value volume has far fewer.
pub const MAX_FILES: usize = 100_000;
/// A draft makes no file in a directory with this many entries, which include those of states that
/// wait for their acks. A boot lists more, since fenced instances can add as many unseen.
pub const MAX_DIRECTORY: usize = Dir::MAX_ENTRIES / 4;
/// No rewrite takes the last of a reserve or of a signed space, since it may fail there, and a log may not.
pub(crate) const KEPT_FOR_LOGS: u64 = 256 << 10;

/// How much a volume holds. Once it has spilled, these are estimates: a key that has been written again
/// may count twice until the next merge, and deletions are judged by a sample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VolumeUsage {
    /// How many keys it has.
    pub keys: usize,
    /// The sum of its keys and values.
    pub bytes: usize,
}

pub(crate) fn check(what: &'static str, found: usize, limit: usize) -> Result<(), Error> {
    if found > limit { Err(Error::TooLarge { what, found, limit }) } else { Ok(()) }
}

pub(crate) fn check_entry(key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
    check("key", key.len(), MAX_KEY)?;
    check("value", value.map_or(0, <[u8]>::len), MAX_VALUE)
}
