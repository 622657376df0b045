//! The blocks of a segment from level 5 on. Each is sealed by itself and says which it is, so a
//! reader can take it from wherever it finds it.

use super::blocks::{AlignedBuffer, BLOCK};
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::keys::Secret;

/// No frame that is sealed whole starts with this byte.
const LAYOUT: u8 = 2;
/// In the clear: the layout, which copy it is, the frame's number and the block's index.
const COPY: usize = 1;
const FRAME: usize = 2;
const INDEX: usize = FRAME + size_of::<u64>();
/// Sealed: the frame's length, and a part of the frame.
const LENGTH: usize = INDEX + size_of::<u32>();
const PART: usize = LENGTH + size_of::<u32>();
/// How much of a frame one block holds.
pub const PART_LEN: usize = BLOCK - PART - TAG_LEN;
/// The frame number of a segment's edges, which no log reaches.
const EDGES: u64 = u64::MAX;

/// A segment's first or last block, which holds no frame.
#[derive(Debug, Clone, Copy)]
pub enum Edge {
    Head,
    Foot,
}

impl Edge {
    pub const BOTH: [Self; 2] = [Self::Head, Self::Foot];

    pub fn offset(self, segment_size: u64) -> u64 {
        match self {
            Self::Head => 0,
            Self::Foot => segment_size - BLOCK as u64,
        }
    }
}

/// Which block of which frame. It is the block's nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Label {
    pub frame: u64,
    pub index: u32,
}

impl Label {
    /// What `block` claims to be, unless that is no part of a frame.
    pub fn of(block: &[u8; BLOCK]) -> Option<Self> {
        let frame = u64::from_le_bytes(field(block, FRAME));
        let index = u32::from_le_bytes(field(block, INDEX));
        (block[0] == LAYOUT && frame != EDGES).then_some(Self { frame, index })
    }

    fn of_edge(edge: Edge) -> Self {
        Self { frame: EDGES, index: edge as u32 }
    }

    fn nonce(self) -> BlockNumber {
        BlockNumber(self.frame, self.index)
    }
}

/// A block that has opened.
pub struct Part<'a> {
    pub frame_length: usize,
    pub is_second_copy: bool,
    /// The frame's last part is padded with zeros.
    pub bytes: &'a [u8],
}

/// One segment's key. A member seals each frame number once, and each name's edges once, so no
/// nonce repeats.
pub struct SegmentCipher(BlockCipher);

impl SegmentCipher {
    pub fn new(key: &Secret) -> Self {
        Self(BlockCipher::new(key, &[LAYOUT]))
    }

    /// Fills `out` with the blocks of `contents` from `first` on, and then with zeros.
    pub fn seal(&self, first: Label, contents: &[u8], out: &mut [u8]) {
        let length = u32::try_from(contents.len()).expect("a node takes no such backlog");
        let mut parts = contents.chunks(PART_LEN).skip(first.index as usize);
        for (index, block) in (first.index..).zip(out.chunks_exact_mut(BLOCK)) {
            match parts.next() {
                Some(part) => self.seal_block(Label { index, ..first }, length, part, block),
                None => block.fill(0),
            }
        }
    }

    pub fn seal_edge<'a>(&self, edge: Edge, buffer: &'a mut AlignedBuffer) -> &'a [u8] {
        let block = buffer.dirty(BLOCK);
        self.seal_block(Label::of_edge(edge), 0, &[], block);
        block
    }

    fn seal_block(&self, label: Label, frame_length: u32, part: &[u8], block: &mut [u8]) {
        let (text, tag) = block.split_at_mut(BLOCK - TAG_LEN);
        text[..FRAME].copy_from_slice(&[LAYOUT, 0]);
        text[FRAME..INDEX].copy_from_slice(&label.frame.to_le_bytes());
        text[INDEX..LENGTH].copy_from_slice(&label.index.to_le_bytes());
        text[LENGTH..PART].copy_from_slice(&frame_length.to_le_bytes());
        let (used, padding) = text[PART..].split_at_mut(part.len());
        used.copy_from_slice(part);
        padding.fill(0);
        tag.copy_from_slice(self.0.seal(label.nonce(), &mut text[LENGTH..]).as_ref());
    }

    /// Decrypts in place.
    pub fn open<'a>(&self, label: Label, block: &'a mut [u8; BLOCK]) -> Option<Part<'a>> {
        let is_second_copy = block[COPY] != 0;
        let (length, bytes) =
            self.0.open(label.nonce(), &mut block[LENGTH..])?.split_first_chunk()?;
        Some(Part { frame_length: u32::from_le_bytes(*length) as usize, is_second_copy, bytes })
    }

    pub fn is_edge(&self, edge: Edge, block: &mut [u8; BLOCK]) -> bool {
        self.open(Label::of_edge(edge), block).is_some()
    }
}

/// Makes the second half of `both` a copy of the first. One byte of each block differs, or a disk
/// that stores equal blocks once would undo it.
pub fn double(both: &mut [u8]) {
    let (first, second) = both.split_at_mut(both.len() / 2);
    second.copy_from_slice(first);
    second.chunks_exact_mut(BLOCK).for_each(|block| block[COPY] = 1);
}

fn field<const N: usize>(block: &[u8; BLOCK], at: usize) -> [u8; N] {
    *block[at..].first_chunk().expect("a header is shorter than a block")
}
