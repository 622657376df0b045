//! The parts that every file has: a preamble, a header block that holds a digest, and more blocks.
//!
//! A block is its *framing*, then its clear part and its ciphertext, and then a tag.

use tallyguard_protocol::cipher::TAG_LEN;
use tallyguard_protocol::ids::{Digest, VolumeId};

const MAGIC: &[u8; 7] = b"TGUARD\n";
/// The version that is written, and the first that can be checked with no key.
pub const VERSION: u8 = 4;
const OLDEST_VERSION: u8 = 2;
const SALT_LEN: usize = 32;
/// A salt ends with this much of its volume's id.
const BRAND_LEN: usize = 8;
/// The magic, the version and a salt.
pub const PREAMBLE_LEN: usize = MAGIC.len() + 1 + SALT_LEN;
/// A block's length and that length's complement, so that damage is not taken for a cut.
pub const FRAMING_LEN: usize = 8;
/// The preamble and the header block, in every version.
pub const HEADER_LEN: usize = PREAMBLE_LEN + FRAMING_LEN + size_of::<Digest>() + TAG_LEN;
/// The header, and the framing of the block after it.
pub const WHOLE_HEADER_PROOF_LEN: usize = HEADER_LEN + FRAMING_LEN;
/// The most that lies between a block's framing and its tag.
pub const MAX_LEN: usize = 96 << 20;

/// Why some bytes cannot be used. Each message follows the name of their file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    /// No instance of this volume sealed them in this place.
    #[error("is damaged, or belongs to another volume")]
    Unsealed,
    /// The data has ended, in space that the disk wrote ahead.
    #[error("has zeros in place of a block")]
    Zeros,
    /// The file ends before all that is needed of it.
    #[error("is cut short")]
    CutShort,
    /// The preamble has this unknown version.
    #[error(
        "has format version {0}, but this release reads versions {OLDEST_VERSION} to {VERSION}"
    )]
    Version(u8),
    /// A log has this version, whose digests need the volume's key.
    #[error("has format version {0}, which cannot be checked without the volume's key")]
    Keyed(u8),
}

/// The salt of a new file. It ends with the start of the volume's id, so that a party with no key can tell
/// another volume's file.
pub fn salt_of(volume: VolumeId, mut random: [u8; SALT_LEN]) -> [u8; SALT_LEN] {
    random[SALT_LEN - BRAND_LEN..].copy_from_slice(&volume.0[..BRAND_LEN]);
    random
}

pub(crate) fn is_branded_for(volume: VolumeId, header: &[u8; HEADER_LEN]) -> bool {
    header[..PREAMBLE_LEN].ends_with(&volume.0[..BRAND_LEN])
}

/// The start of a new file.
pub fn preamble(salt: &[u8; SALT_LEN]) -> Vec<u8> {
    [&MAGIC[..], &[VERSION], salt].concat()
}

/// The version of the file that has this header.
///
/// # Errors
/// If it is no header, or this release does not read that version.
pub fn version_of(header: &[u8; HEADER_LEN]) -> Result<u8, Damage> {
    match header.strip_prefix(MAGIC) {
        Some(&[version @ OLDEST_VERSION..=VERSION, ..]) => Ok(version),
        Some(&[version, ..]) => Err(Damage::Version(version)),
        _ if *header == [0; HEADER_LEN] => Err(Damage::Zeros),
        _ => Err(Damage::Unsealed),
    }
}

/// The digest in a header of [`VERSION`]. Earlier versions encrypt it.
///
/// # Errors
/// If the header's block has another length.
pub fn digest_in(header: &[u8; HEADER_LEN]) -> Result<Digest, Damage> {
    let block = header[PREAMBLE_LEN..].strip_prefix(&framing(size_of::<Digest>()));
    block.and_then(<[u8]>::first_chunk).map(|digest| Digest(*digest)).ok_or(Damage::Unsealed)
}

/// Whether a file's header was written whole, by any volume. A file's first write also holds its
/// second block, so a write that was torn inside the header leaves no framing after it.
pub fn has_whole_header(start: &[u8]) -> bool {
    let framing = start.get(HEADER_LEN..).and_then(<[u8]>::first_chunk);
    start.starts_with(MAGIC) && framing.is_some_and(|framing| length_in(framing).is_ok())
}

/// Of a block that has `length` bytes between this and its tag.
///
/// # Panics
/// Past [`MAX_LEN`], since nobody could read that block.
pub fn framing(length: usize) -> [u8; FRAMING_LEN] {
    assert!(length <= MAX_LEN, "a block of {length} bytes is too long");
    (length as u64 | u64::from(!(length as u32)) << 32).to_le_bytes()
}

/// The inverse of [`framing`].
///
/// # Errors
/// If no block has this framing.
pub fn length_in(framing: &[u8; FRAMING_LEN]) -> Result<usize, Damage> {
    let framing = u64::from_le_bytes(*framing);
    let (length, complement) = (framing as u32, (framing >> 32) as u32);
    if framing == 0 {
        Err(Damage::Zeros)
    } else if length != !complement || length as usize > MAX_LEN {
        Err(Damage::Unsealed)
    } else {
        Ok(length as usize)
    }
}

/// An empty block, which ends a checkpoint.
pub type LastBlock = [u8; FRAMING_LEN + TAG_LEN];

/// Whether these last bytes of a file are framed as an empty block.
pub fn is_empty_block(block: &LastBlock) -> bool {
    block.starts_with(&framing(0))
}
