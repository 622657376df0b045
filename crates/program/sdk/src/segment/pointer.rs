//! Where some blocks lie in a segment, and what they must hash to.

use tallyguard_protocol::ids::Hash;

/// Names some blocks by their hash. Each segment has a key of its own, so no two have a block in common.
pub(super) type BlockId = u128;

/// `offset: u32, length: u32, hash: [u8; 32]`
pub(super) type EncodedPointer = [u8; 40];

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct BlockPointer {
    pub offset: u32,
    pub length: u32,
    /// BLAKE3 of the stored bytes. A tag would not do, since a retired release has the key.
    pub hash: Hash,
}

impl BlockPointer {
    pub fn to(offset: u32, stored: &[u8]) -> Self {
        Self { offset, length: stored.len() as u32, hash: Hash(blake3::hash(stored).into()) }
    }

    pub fn id(&self) -> BlockId {
        BlockId::from_le_bytes(std::array::from_fn(|at| self.hash.0[at]))
    }

    pub fn encode(&self) -> EncodedPointer {
        let mut bytes = [0; _];
        bytes[..4].copy_from_slice(&self.offset.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.length.to_le_bytes());
        bytes[8..].copy_from_slice(&self.hash.0);
        bytes
    }

    pub fn decode(bytes: &EncodedPointer) -> Self {
        let number = |from: usize| u32::from_le_bytes(std::array::from_fn(|at| bytes[from + at]));
        let hash = Hash(std::array::from_fn(|at| bytes[8 + at]));
        Self { offset: number(0), length: number(4), hash }
    }
}
