//! Format 1 of the log: its files' keys, and the frames in them.

use super::names::{CellLabel, FileKind, FileName};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use tallyguard_protocol::cell::CellCard;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::wire::{self, Malformed};

const FORMAT: u8 = 1;
/// Frames fill whole blocks, so a torn write cannot damage one that was synced before it.
pub const BLOCK: usize = 4096;
const TAG_LEN: usize = 16;
/// The format, and the body's sealed length.
const HEADER_LEN: usize = 1 + size_of::<u64>() + TAG_LEN;

/// Where the next frame goes: here, or else at the start of the next segment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
    /// Counts through all of a member's segments, so that none can lose its end unnoticed.
    pub frame: u64,
}

/// The keys to one member's log of one cell.
#[derive(Debug, Clone)]
pub struct LogKeys {
    cell: CellLabel,
    member: MemberId,
    root: Secret,
}

impl LogKeys {
    pub fn new(sealing_key: &Secret, cell: &CellCard, member: MemberId) -> Self {
        let root = sealing_key.derive("tallyguard node log", &cell.id().0);
        Self { cell: CellLabel::new(cell), member, root }
    }

    pub(super) fn name(&self, kind: FileKind, number: u64) -> FileName {
        FileName { cell: self.cell, member: self.member, kind, number }
    }

    pub(super) fn cipher(&self, file: FileName) -> FileCipher {
        let key = self.root.derive("tallyguard node log file", &wire::encode(&file));
        let key = UnboundKey::new(&AES_256_GCM, key.expose()).expect("a secret has 256 bits");
        FileCipher(LessSafeKey::new(key))
    }
}

/// Why there is no frame at some place.
#[derive(Debug, thiserror::Error)]
pub enum NoFrame {
    /// The log's end looks like this too.
    #[error("it is cut short, damaged, or sealed for another cell, member or place")]
    NotSealedHere,
    #[error("it is not in log format {FORMAT}, but starts with the byte {0}")]
    Format(u8),
    #[error("it is sealed, but {0}")]
    Content(#[from] Malformed),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The key of one file. A member is one launch and seals each frame number once, so no nonce repeats.
pub struct FileCipher(LessSafeKey);

#[derive(Clone, Copy)]
enum Part {
    Length,
    Body,
}

fn nonce(frame: u64, part: Part) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&frame.to_le_bytes());
    nonce[8] = part as u8;
    Nonce::assume_unique_for_key(nonce)
}

/// The contents of a frame, laid out with room for their seals. Its buffer is used again and again.
#[derive(Default)]
pub struct Frame {
    bytes: Vec<u8>,
    body_len: usize,
}

impl Frame {
    pub fn fill(&mut self, contents: &(impl Serialize + ?Sized)) {
        self.bytes.clear();
        self.bytes.resize(HEADER_LEN, 0);
        wire::encode_into(contents, &mut self.bytes);
        self.body_len = self.bytes.len() - HEADER_LEN + TAG_LEN;
        self.bytes.resize(padded(self.body_len), 0);
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Seals the contents in place, and returns the blocks to write.
    pub fn seal(&mut self, cipher: &FileCipher, frame: u64) -> &[u8] {
        let (header, body) = self.bytes.split_at_mut(HEADER_LEN);
        header[0] = FORMAT;
        header[1..HEADER_LEN - TAG_LEN].copy_from_slice(&(self.body_len as u64).to_le_bytes());
        cipher.seal(nonce(frame, Part::Length), &mut header[1..]);
        cipher.seal(nonce(frame, Part::Body), &mut body[..self.body_len]);
        &self.bytes
    }
}

fn padded(body_len: usize) -> usize {
    (HEADER_LEN + body_len).next_multiple_of(BLOCK)
}

impl FileCipher {
    fn seal(&self, nonce: Nonce, text_and_tag: &mut [u8]) {
        let (text, tag) = text_and_tag.split_at_mut(text_and_tag.len() - TAG_LEN);
        let sealed = self.0.seal_in_place_separate_tag(nonce, Aad::from([FORMAT]), text);
        tag.copy_from_slice(sealed.expect("a frame is far below the cipher's limit").as_ref());
    }

    fn open<'a>(&self, nonce: Nonce, sealed: &'a mut [u8]) -> Result<&'a [u8], NoFrame> {
        let opened = self.0.open_in_place(nonce, Aad::from([FORMAT]), sealed);
        opened.map(|text| &*text).map_err(|_| NoFrame::NotSealedHere)
    }

    /// The contents of frame number `frame` at `offset`, and the frame's size on disk.
    ///
    /// The length is sealed on its own, so no file can choose how much is allocated for it.
    pub fn read<T: DeserializeOwned>(
        &self,
        file: &File,
        offset: u64,
        frame: u64,
    ) -> Result<(T, u64), NoFrame> {
        let mut header = [0; HEADER_LEN];
        read_at(file, &mut header, offset)?;
        if header[0] != FORMAT {
            return Err(NoFrame::Format(header[0]));
        }
        let length = self.open(nonce(frame, Part::Length), &mut header[1..])?;
        let length = u64::from_le_bytes(length.try_into().expect("the header has room for a u64"));
        let mut body = vec![0; length as usize];
        read_at(file, &mut body, offset + HEADER_LEN as u64)?;
        let contents = wire::decode(self.open(nonce(frame, Part::Body), &mut body)?)?;
        Ok((contents, padded(body.len()) as u64))
    }
}

fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> Result<(), NoFrame> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => NoFrame::NotSealedHere,
        _ => error.into(),
    })
}
