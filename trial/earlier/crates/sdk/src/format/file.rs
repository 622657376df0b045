//! A sealed file: a preamble in the clear, then AES-256-GCM blocks.
//!
//! Each file has a key of its own, from a salt that no other launch can draw, and a block's nonce
//! is its number. The first block holds a digest: the one that a log starts from, or the one
//! whose state a checkpoint holds.

use super::Keys;
use crate::disk::{DiskOp, FileName};
use crate::fingerprint::{Fingerprint, Fingerprinter};
use crate::limits::MAX_TRANSACTION;
use crate::wiped::Wiped;
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::ids::Digest;

const MAGIC: &[u8; 7] = b"TGUARD\n";
const VERSION: u8 = 3;
const OLDEST_VERSION: u8 = 2;
const SALT_LEN: usize = 32;
const PREAMBLE_LEN: usize = MAGIC.len() + 1 + SALT_LEN;
/// A block's length and that length's complement, so that damage is not taken for a cut.
const FRAMING_LEN: usize = 8;
/// The preamble and the first block.
pub(crate) const HEADER_LEN: usize = PREAMBLE_LEN + FRAMING_LEN + size_of::<Digest>() + TAG_LEN;
/// The header, and the framing of the block after it.
pub(crate) const WHOLE_HEADER_PROOF_LEN: usize = HEADER_LEN + FRAMING_LEN;
/// A record holds one transaction of any size, after a few small ones.
const MAX_BLOCK: usize = MAX_TRANSACTION + (4 << 20);

/// Bytes that no instance of this volume sealed in this place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Damage {
    #[error("is damaged, or belongs to another volume")]
    Unsealed,
    /// The data has ended, in space that the disk wrote ahead.
    #[error("has zeros in place of a block")]
    Zeros,
    #[error(
        "has format version {0}, but this release reads versions {OLDEST_VERSION} to {VERSION}"
    )]
    Version(u8),
}

/// Whether a file's header was written whole, by any volume. A file's first write also holds its
/// second block, so a write that was torn inside the header leaves no framing after it.
pub(crate) fn has_whole_header(start: &[u8]) -> bool {
    let framing = start.get(HEADER_LEN..).and_then(<[u8]>::first_chunk);
    start.starts_with(MAGIC) && framing.is_some_and(|framing| block_length(framing).is_ok())
}

/// An empty block, which ends a checkpoint.
pub(crate) type LastBlock = [u8; FRAMING_LEN + TAG_LEN];

pub(crate) fn is_empty_block(block: &LastBlock) -> bool {
    block.first_chunk().map(block_length) == Some(Ok(0))
}

fn block_length(framing: &[u8; FRAMING_LEN]) -> Result<usize, Damage> {
    let framing = u64::from_le_bytes(*framing);
    let (length, complement) = (framing as u32, (framing >> 32) as u32);
    if framing == 0 {
        Err(Damage::Zeros)
    } else if length != !complement || length as usize > MAX_BLOCK {
        Err(Damage::Unsealed)
    } else {
        Ok(length as usize)
    }
}

struct Cipher {
    key: BlockCipher,
    blocks: u64,
}

impl Cipher {
    /// The key binds the name and the preamble, so neither can be changed.
    fn new(keys: &Keys, file: FileName, preamble: &[u8]) -> Self {
        let context = [preamble, file.to_string().as_bytes()].concat();
        let key = keys.files.derive("tallyguard volume file key", &context);
        Self { key: BlockCipher::new(&key, &[]), blocks: 0 }
    }

    fn next_number(&mut self) -> BlockNumber {
        self.blocks += 1;
        BlockNumber(self.blocks - 1, 0)
    }
}

/// A block's plaintext, with room to be sealed in place.
pub(crate) struct Block(Wiped);

impl Block {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(FRAMING_LEN + capacity + TAG_LEN);
        bytes.resize(FRAMING_LEN, 0);
        Self(Wiped(bytes))
    }

    /// For appending only.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    pub fn plaintext(&self) -> &[u8] {
        &self.0[FRAMING_LEN..]
    }
}

/// Seals the blocks of one new file.
pub(crate) struct Writer {
    file: FileName,
    cipher: Cipher,
    /// Sealed, and not yet handed to the disk.
    sealed: Vec<u8>,
    length: u64,
}

impl Writer {
    pub fn create(keys: &Keys, file: FileName, digest: Digest) -> Self {
        let salt = keys.salts.derive("tallyguard volume file salt", file.to_string().as_bytes());
        let preamble = [&MAGIC[..], &[VERSION], salt.expose()].concat();
        let cipher = Cipher::new(keys, file, &preamble);
        let mut writer = Self { file, cipher, sealed: preamble, length: 0 };
        let mut header = Block::with_capacity(digest.0.len());
        header.buffer().extend_from_slice(&digest.0);
        writer.seal(header);
        writer
    }

    pub fn seal(&mut self, mut block: Block) {
        let mut bytes = std::mem::take(block.buffer());
        let (framing, plaintext) = bytes.split_at_mut(FRAMING_LEN);
        let length = plaintext.len() as u32;
        framing.copy_from_slice([length, !length].map(u32::to_le_bytes).as_flattened());
        let number = self.cipher.next_number();
        let tag = self.cipher.key.seal(number, plaintext);
        bytes.extend_from_slice(tag.as_ref());
        if self.sealed.is_empty() {
            self.sealed = bytes;
        } else {
            self.sealed.extend_from_slice(&bytes);
        }
    }

    /// The append of all that was sealed since the last one.
    pub fn flush(&mut self) -> DiskOp {
        let (offset, bytes) = (self.length, std::mem::take(&mut self.sealed));
        self.length += bytes.len() as u64;
        DiskOp::Append { file: self.file, offset, bytes }
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.sealed.len()
    }

    pub fn flushed_bytes(&self) -> usize {
        self.length as usize
    }

    pub fn trim(self) -> DiskOp {
        DiskOp::Trim { file: self.file, length: self.length }
    }
}

/// Opens the blocks of one file, as its bytes come from the disk.
pub(crate) struct Reader {
    cipher: Cipher,
    buffer: Wiped,
    /// How much of the buffer has been opened.
    opened: usize,
    position: u64,
    /// Of the file up to the position.
    seen: Box<Fingerprinter>,
}

/// A place between two blocks of a file, from which another [`Reader`] can go on.
pub(crate) struct Bookmark {
    blocks: u64,
    seen: Box<Fingerprinter>,
}

impl Reader {
    /// Opens the first [`HEADER_LEN`] bytes of a file. None if they were never written whole.
    pub fn open(
        keys: &Keys,
        file: FileName,
        start: &[u8],
    ) -> Result<Option<(Self, Digest)>, Damage> {
        let Some(start) = start.first_chunk::<HEADER_LEN>() else { return Ok(None) };
        let (preamble, header) = start.split_at(PREAMBLE_LEN);
        match preamble.strip_prefix(MAGIC) {
            Some([OLDEST_VERSION..=VERSION, ..]) => {}
            Some([version, ..]) => return Err(Damage::Version(*version)),
            _ if *start == [0; HEADER_LEN] => return Ok(None),
            _ => return Err(Damage::Unsealed),
        }
        let cipher = Cipher::new(keys, file, preamble);
        let (buffer, position) = (Wiped(header.to_vec()), PREAMBLE_LEN as u64);
        let mut reader = Self { cipher, buffer, opened: 0, position, seen: Box::default() };
        reader.seen.add(preamble);
        let digest = reader.next_block()?.and_then(|digest| digest.try_into().ok());
        Ok(Some((reader, Digest(digest.ok_or(Damage::Unsealed)?))))
    }

    /// Where in the file the last block that was opened ends.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Of the file up to [`Self::position`].
    pub fn fingerprint(&self) -> Fingerprint {
        self.seen.finish()
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark { blocks: self.cipher.blocks, seen: self.seen.clone() }
    }

    /// Call it before anything is fed.
    pub fn skip_to(&mut self, Bookmark { blocks, seen }: Bookmark) {
        (self.cipher.blocks, self.position, self.seen) = (blocks, seen.length(), seen);
    }

    /// Takes the file's next bytes.
    pub fn feed(&mut self, bytes: &[u8]) {
        let unopened = self.buffer.len() - self.opened;
        self.buffer.copy_within(self.opened.., 0);
        self.buffer[unopened..].fill(0);
        self.buffer.truncate(unopened);
        self.buffer.extend_from_slice(bytes);
        self.opened = 0;
    }

    /// The next block's plaintext, if all of it has been fed.
    pub fn next_block(&mut self) -> Result<Option<&[u8]>, Damage> {
        let rest = &mut self.buffer[self.opened..];
        let Some((framing, rest)) = rest.split_first_chunk_mut::<FRAMING_LEN>() else {
            return Ok(None);
        };
        let Some(sealed) = rest.get_mut(..block_length(framing)? + TAG_LEN) else {
            return Ok(None);
        };
        self.opened += FRAMING_LEN + sealed.len();
        self.position += (FRAMING_LEN + sealed.len()) as u64;
        self.seen.add(framing);
        self.seen.add(sealed);
        let number = self.cipher.next_number();
        self.cipher.key.open(number, sealed).map(Some).ok_or(Damage::Unsealed)
    }
}
