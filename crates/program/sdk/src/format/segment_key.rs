//! The key of a segment, whose blocks are opened one at a time and in any order.

use super::Keys;
use super::file::Cipher;
use tallyguard_layout::FileName;
use tallyguard_layout::block::{self, PREAMBLE_LEN};
use tallyguard_protocol::cipher::BlockCipher;
use tallyguard_protocol::ids::Digest;

pub(crate) type SegmentSalt = [u8; 32];

/// The key of a new segment, its salt, and its header, which uses block number 0.
pub(crate) fn create(keys: &Keys, file: FileName) -> (BlockCipher, SegmentSalt, Vec<u8>) {
    let (cipher, header) = Cipher::create(keys, file, Digest::EMPTY);
    let salt = *header[..PREAMBLE_LEN].last_chunk().expect("a preamble ends with its salt");
    (cipher.into_key(), salt, header)
}

/// `salt` must come from under the head, and not from the file: one ciphertext can open under two keys.
pub(crate) fn open(keys: &Keys, file: FileName, salt: &SegmentSalt) -> BlockCipher {
    Cipher::new(keys, file, &block::preamble(salt)).into_key()
}
