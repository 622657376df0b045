//! The log's keys, and the frames that are sealed whole: those of checkpoints, of files of records,
//! and of segments before level 5.
//!
//! Their layout and keys never change. What is sealed inside starts with its own version, so
//! every release can tell a newer release's checkpoint from a damaged one.

use super::blocks::{AlignedBuffer, BLOCK};
use super::names::{CellLabel, HOP_SHIFT, LogFileKind, LogFileName};
use super::sealed_blocks::SegmentCipher;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::wire::{self, Format, Malformed};

#[cfg(test)]
mod tests;

const LAYOUT: u8 = 1;
/// The layout, and the body's sealed length.
const HEADER_LEN: usize = 1 + size_of::<u64>() + TAG_LEN;
const TRAILER_TAG: usize = HEADER_LEN - TAG_LEN;
/// The two parts of a frame, which are sealed separately.
const LENGTH: u32 = 0;
const BODY: u32 = 1;
/// Takes the place of both in a trailer.
const TRAILER: u32 = 2;

/// How a log's segments hold its frames.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// As release 0.4 reads them: sealed whole, and then vouched for by a trailer with its own sync.
    Trailers,
    /// From level 5: sealed block by block, and written twice.
    Blocks,
}

/// Where the next frame goes: here, or else at the start of the next segment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FramePosition {
    pub segment: u64,
    /// Zero until a frame has entered the segment.
    pub offset: u64,
    /// Counts through all of a member's segments, so that none can lose its end unnoticed.
    pub frame: u64,
}

impl FramePosition {
    pub fn in_next_segment(self) -> Self {
        Self { segment: self.segment + 1, offset: 0, ..self }
    }
}

/// What one frame of a checkpoint holds. All its pieces together are one encoding.
#[derive(Serialize, Deserialize)]
pub struct CheckpointPiece {
    pub is_last: bool,
    pub bytes: Bytes,
}

/// A file of records, as a checkpoint names it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RecordFile {
    pub number: u64,
    pub frames: u64,
}

/// The keys to one member's log of one cell.
#[derive(Debug, Clone)]
pub struct LogKeys {
    cell: CellLabel,
    member: MemberId,
    root: Secret,
    /// How often the member had parked before this launch.
    hop: u32,
}

impl LogKeys {
    pub fn new(sealing_key: &Secret, cell: &CellCertificate, member: MemberId) -> Self {
        let root = sealing_key.derive("tallyguard node log", &cell.id().0);
        Self { cell: CellLabel::new(cell), member, root, hop: 0 }
    }

    /// For a launch that resumes the member.
    pub fn at_hop(self, hop: u32) -> Self {
        Self { hop, ..self }
    }

    /// Of this launch's files and frames. No earlier launch came near it, so no nonce repeats.
    pub(super) fn first_number(&self) -> u64 {
        u64::from(self.hop) << HOP_SHIFT
    }

    pub(super) fn cell(&self) -> CellLabel {
        self.cell
    }

    pub(super) fn member(&self) -> MemberId {
        self.member
    }

    pub(super) fn name(&self, kind: LogFileKind, number: u64) -> LogFileName {
        LogFileName { cell: self.cell, member: self.member, kind, number }
    }

    pub(crate) fn home(&self) -> String {
        self.name(LogFileKind::Home, 0).to_string()
    }

    fn key(&self, file: LogFileName) -> Secret {
        self.root.derive("tallyguard node log file", &wire::canonical(&file))
    }

    pub(super) fn cipher(&self, file: LogFileName) -> FileCipher {
        FileCipher(BlockCipher::new(&self.key(file), &[LAYOUT]))
    }

    pub(super) fn end_cipher(&self, file: LogFileName) -> BlockCipher {
        self.cipher(file).0
    }

    pub(super) fn segment_cipher(&self, file: LogFileName) -> SegmentCipher {
        SegmentCipher::new(&self.root.derive("tallyguard node log blocks", &wire::canonical(&file)))
    }
}

/// Why there is no frame at some place.
#[derive(Debug, thiserror::Error)]
pub enum NoFrame {
    /// The log's end looks like this too.
    #[error("it is cut short, damaged, or sealed for another cell, member or place")]
    NotSealedHere,
    #[error("it is no frame of a log, but starts with the byte {0}")]
    Format(u8),
    #[error("it is sealed, but {0}")]
    Content(#[from] Malformed),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a reader stops before the log's end.
#[derive(Debug, thiserror::Error)]
pub enum CutShort {
    /// The member did seal the frame.
    #[error(transparent)]
    Content(#[from] Malformed),
    #[error("cannot read {0}: {1}")]
    Io(LogFileName, io::Error),
    #[error("{0} is damaged, cut short or missing, though the log went on")]
    Damaged(LogFileName),
}

/// One file's key. A member seals each frame number once, so no nonce repeats.
pub struct FileCipher(BlockCipher);

/// A frame on its way to the disk. Its buffers are used again and again.
#[derive(Default)]
pub struct Frame {
    contents: Vec<u8>,
    blocks: AlignedBuffer,
}

impl Frame {
    /// Returns the frame's size on disk.
    pub fn fill(&mut self, contents: &(impl Serialize + ?Sized)) -> u64 {
        self.fill_as(wire::NODE_LOG, contents)
    }

    pub fn fill_as(&mut self, format: Format, contents: &(impl Serialize + ?Sized)) -> u64 {
        self.contents.clear();
        format.encode_into(contents, &mut self.contents);
        self.size() as u64
    }

    pub fn hash(&self) -> blake3::Hash {
        blake3::hash(&self.contents)
    }

    pub fn size(&self) -> usize {
        padded(self.contents.len() + TAG_LEN)
    }

    pub fn seal(&mut self, cipher: &FileCipher, frame: u64) -> &[u8] {
        let body_len = self.contents.len() + TAG_LEN;
        let blocks = self.blocks.zeroed(padded(body_len));
        let (header, body) = blocks.split_at_mut(HEADER_LEN);
        header[0] = LAYOUT;
        cipher.seal(BlockNumber(frame, LENGTH), &(body_len as u64).to_le_bytes(), &mut header[1..]);
        cipher.seal(BlockNumber(frame, BODY), &self.contents, body);
        blocks
    }

    /// What [`Self::seal`] last returned.
    pub fn sealed(&self) -> &[u8] {
        self.blocks.blocks()
    }
}

fn padded(body_len: usize) -> usize {
    (HEADER_LEN + body_len).next_multiple_of(BLOCK)
}

impl FileCipher {
    fn seal(&self, number: BlockNumber, plain: &[u8], out: &mut [u8]) {
        let (text, tag) = out[..plain.len() + TAG_LEN].split_at_mut(plain.len());
        text.copy_from_slice(plain);
        tag.copy_from_slice(self.0.seal(number, text).as_ref());
    }

    fn open<'a>(&self, number: BlockNumber, sealed: &'a mut [u8]) -> Result<&'a [u8], NoFrame> {
        self.0.open(number, sealed).ok_or(NoFrame::NotSealedHere)
    }

    /// One block that says that every frame before number `next` has been synced. The number is in
    /// the clear, so a reader need not guess it.
    pub fn seal_trailer<'a>(&self, next: u64, blocks: &'a mut AlignedBuffer) -> &'a [u8] {
        let block = blocks.zeroed(BLOCK);
        block[0] = LAYOUT;
        block[1..TRAILER_TAG].copy_from_slice(&next.to_le_bytes());
        self.seal(BlockNumber(next, TRAILER), &[], &mut block[TRAILER_TAG..]);
        block
    }

    /// The number in the trailer at `offset`.
    pub fn find_trailer(&self, file: &File, offset: u64) -> Result<u64, NoFrame> {
        let mut header = [0; HEADER_LEN];
        read_at(file, &mut header, offset)?;
        let next = u64::from_le_bytes(header[1..TRAILER_TAG].try_into().expect("it is 8 bytes"));
        self.open(BlockNumber(next, TRAILER), &mut header[TRAILER_TAG..]).map(|_| next)
    }

    /// The contents of frame number `frame` at `offset`, and the frame's size on disk.
    pub fn read<T: DeserializeOwned>(
        &self,
        file: &File,
        offset: u64,
        frame: u64,
        format: Format,
    ) -> Result<(T, u64), NoFrame> {
        let found = self.find(file, offset, frame)?;
        Ok((format.decode(self.read_found(file, found, &mut Vec::new())?)?, found.size()))
    }

    pub fn find(&self, file: &File, offset: u64, frame: u64) -> Result<FoundFrame, NoFrame> {
        self.find_any(file, offset, frame..=frame)
    }

    /// The length is sealed on its own, so no file can choose how much is allocated for it.
    pub fn find_any(
        &self,
        file: &File,
        offset: u64,
        mut frames: RangeInclusive<u64>,
    ) -> Result<FoundFrame, NoFrame> {
        let mut header = [0; HEADER_LEN];
        read_at(file, &mut header, offset)?;
        if header[0] != LAYOUT {
            return Err(NoFrame::Format(header[0]));
        }
        let open = |frame| {
            let mut copy = header;
            let length = self.open(BlockNumber(frame, LENGTH), &mut copy[1..]).ok()?;
            Some((frame, u64::from_le_bytes(length.try_into().expect("it has room for a u64"))))
        };
        let (frame, length) = frames.find_map(open).ok_or(NoFrame::NotSealedHere)?;
        // Whoever has a machine's secrets can seal any length.
        if length > file.metadata()?.len() {
            return Err(NoFrame::NotSealedHere);
        }
        Ok(FoundFrame { offset, frame, length: length as usize })
    }

    pub fn read_found<'a>(
        &self,
        file: &File,
        FoundFrame { offset, frame, length }: FoundFrame,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], NoFrame> {
        buffer.resize(length, 0);
        read_at(file, buffer, offset + HEADER_LEN as u64)?;
        self.open(BlockNumber(frame, BODY), buffer)
    }
}

/// A frame whose header has opened.
#[derive(Clone, Copy)]
pub struct FoundFrame {
    offset: u64,
    pub frame: u64,
    length: usize,
}

impl FoundFrame {
    /// On disk.
    pub fn size(self) -> u64 {
        padded(self.length) as u64
    }
}

fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> Result<(), NoFrame> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => NoFrame::NotSealedHere,
        _ => error.into(),
    })
}
