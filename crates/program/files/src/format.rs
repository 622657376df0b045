//! The values of the keys, which `format.md` specifies.

use serde::{Deserialize, Serialize};
use std::time::SystemTime;

pub(crate) const VERSION: u8 = 1;
pub(crate) const BLOCK: usize = 4096;
pub(crate) const MAX_NAME: usize = 255;

pub type InodeNumber = u64;
pub const ROOT: InodeNumber = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum InodeKind {
    File,
    Directory { parent: InodeNumber },
    Link,
    Pipe,
    Socket,
    CharacterDevice(u32),
    BlockDevice(u32),
}

/// A user or a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerNumber {
    /// Whichever the present launch runs as.
    #[default]
    Launch,
    Other(u32),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileOwner {
    pub user: OwnerNumber,
    pub group: OwnerNumber,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNode {
    pub kind: InodeKind,
    pub permissions: u16,
    pub owner: FileOwner,
    pub links: u32,
    pub size: u64,
    #[serde(with = "nanoseconds")]
    pub accessed: SystemTime,
    #[serde(with = "nanoseconds")]
    pub modified: SystemTime,
    #[serde(with = "nanoseconds")]
    pub changed: SystemTime,
}

/// What a name in a directory leads to.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NameTarget {
    pub number: InodeNumber,
    pub kind: InodeKind,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListedName {
    pub name: Vec<u8>,
    pub number: InodeNumber,
    pub kind: InodeKind,
}

impl InodeKind {
    pub fn is_directory(self) -> bool {
        matches!(self, Self::Directory { .. })
    }
}

/// Signed, since a file's time may be before 1970, which serde's own form refuses.
mod nanoseconds {
    use serde::Deserialize;
    use std::time::{Duration, SystemTime, UNIX_EPOCH};

    pub fn serialize<S: serde::Serializer>(time: &SystemTime, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_i128(match time.duration_since(UNIX_EPOCH) {
            Ok(after) => after.as_nanos() as i128,
            Err(before) => -(before.duration().as_nanos() as i128),
        })
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(from: D) -> Result<SystemTime, D::Error> {
        let signed = i128::deserialize(from)?;
        let span = Duration::from_nanos_u128(signed.unsigned_abs());
        Ok(if signed < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span })
    }
}
