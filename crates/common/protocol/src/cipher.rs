//! AES-256-GCM for all that is sealed on a disk: a volume's blocks, a node's log and a program's
//! own files. Each of those formats frames the blocks, and derives a key for each file.

use crate::keys::Secret;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub const TAG_LEN: usize = 16;

/// The caller must never seal two blocks at one [`BlockNumber`] under one key.
pub struct BlockCipher {
    key: LessSafeKey,
    associated_data: &'static [u8],
}

/// A block's place in its file, and which part of the block this is. They make the nonce.
#[derive(Clone, Copy)]
pub struct BlockNumber(pub u64, pub u32);

impl BlockNumber {
    fn nonce(self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.0.to_le_bytes());
        nonce[8..].copy_from_slice(&self.1.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

impl BlockCipher {
    pub fn new(key: &Secret, associated_data: &'static [u8]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key.expose()).expect("a secret has 256 bits");
        Self { key: LessSafeKey::new(key), associated_data }
    }

    /// Encrypts `text` in place, and returns the tag that must follow it.
    pub fn seal(&self, number: BlockNumber, text: &mut [u8]) -> impl AsRef<[u8]> + use<> {
        self.seal_beside(self.associated_data, number, text)
    }

    /// The same, with a tag that covers `clear` in place of the cipher's own associated data.
    pub fn seal_beside(
        &self,
        clear: &[u8],
        number: BlockNumber,
        text: &mut [u8],
    ) -> impl AsRef<[u8]> + use<> {
        let tag = self.key.seal_in_place_separate_tag(number.nonce(), Aad::from(clear), text);
        tag.expect("a block is under 64 GiB")
    }

    /// Decrypts a block and its tag in place. None unless this key sealed it at this number.
    pub fn open<'a>(&self, number: BlockNumber, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.open_beside(self.associated_data, number, sealed)
    }

    /// The inverse of [`Self::seal_beside`].
    pub fn open_beside<'a>(
        &self,
        clear: &[u8],
        number: BlockNumber,
        sealed: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        self.key.open_in_place(number.nonce(), Aad::from(clear), sealed).ok().map(|text| &*text)
    }
}
