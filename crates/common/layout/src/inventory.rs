//! The list of the files that a log's records rest on.

use crate::{Damage, FileName};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::group::GroupId;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::wire::Format;

const INVENTORY: Format = Format::new("inventory", 1);

/// Every file in use but the log that holds this. It is always whole, and counts until that log's next.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// In the order of their names, each once.
    pub files: Vec<Listed>,
    /// The lowest of the last acked counter and the counters of the owner's unfinished files. No file
    /// below it is ever added to a later inventory.
    pub mark: u64,
    /// The stores that keep the volume. None for a volume with one copy.
    pub group: Option<GroupId>,
}

/// The part of a file that is in use. Check it with a [`FileCheck`](crate::FileCheck).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its name.
    pub file: FileName,
    /// Whatever follows this many bytes is of no use, such as records that were never acked.
    pub length: u64,
    /// BLAKE3 of those bytes. A log of version 4 has the digest of its last record in place of that, which
    /// covers the same bytes, and which whoever has written or followed the log already knows.
    pub hash: Hash,
}

impl Inventory {
    /// The longest encoding, which has room for over 130,000 files.
    pub const MAX_LEN: usize = 8 << 20;

    /// What it says of `file`.
    pub fn get(&self, file: FileName) -> Option<&Listed> {
        self.files.binary_search_by_key(&file, |listed| listed.file).ok().map(|at| &self.files[at])
    }

    fn is_sorted(&self) -> bool {
        self.files.is_sorted_by(|earlier, later| earlier.file < later.file)
    }

    /// It panics before it would make a volume that nobody can read.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let bytes = INVENTORY.encode(self);
        assert!(self.is_sorted() && bytes.len() <= Self::MAX_LEN, "the inventory is unreadable");
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        INVENTORY.decode(bytes).ok().filter(Self::is_sorted).ok_or(Damage::Unsealed)
    }
}
