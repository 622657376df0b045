//! Reads frames that are sealed block by block, and tells the log's end from a hole in it.
//!
//! Each frame is synced before the next is written, so no power cut leaves a block of a later frame
//! after one that is incomplete. And no frame enters a segment before it and its successor are whole.

use super::blocks::BLOCK;
use super::format::{CutShort, FramePosition, LogKeys};
use super::names::{LogFileKind, LogFileName};
use super::sealed_blocks::{Edge, Label, PART_LEN, SegmentCipher};
use rustix::fs::{Advice, fadvise};
use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::Dir;

const FETCH_STEP: u64 = 256 << 10;

pub struct BlockReader<'a> {
    dir: &'a Dir,
    keys: &'a LogKeys,
    segment_size: u64,
    /// The segments that are left to search, and the place in the first.
    segments: VecDeque<u64>,
    offset: u64,
    open: Option<OpenSegment>,
    /// Just after the last block that was taken, with the number of the frame that is sought.
    reached: FramePosition,
    /// Why a block since the last whole frame could not be read.
    unreadable: Option<CutShort>,
}

impl<'a> BlockReader<'a> {
    pub fn new(
        dir: &'a Dir,
        keys: &'a LogKeys,
        segment_size: u64,
        from: FramePosition,
    ) -> Result<Self, CutShort> {
        let first = keys.name(LogFileKind::Segment, from.segment);
        let files = LogFileName::list(dir).map_err(|why| CutShort::Io(first, why))?;
        let is_ahead = |file: &LogFileName| {
            file.is_beside(first) && file.kind == first.kind && file.number >= first.number
        };
        let mut segments: Vec<_> = files.into_iter().filter(is_ahead).map(|it| it.number).collect();
        segments.sort_unstable();
        let offset = if segments.first() == Some(&from.segment) { from.offset } else { 0 };
        let segments = segments.into();
        Ok(Self {
            dir,
            keys,
            segment_size,
            segments,
            offset,
            open: None,
            reached: from,
            unreadable: None,
        })
    }

    /// The contents of the next frame, or none if it is incomplete and no later one has a block.
    pub fn next_frame(&mut self) -> Result<Option<Vec<u8>>, CutShort> {
        // Room is taken only for what has opened, whatever length a machine's secrets have sealed.
        let (mut parts, mut repaired, mut block) = (BTreeMap::new(), 0, [0; BLOCK]);
        while let Some(segment) = self.read_block(&mut block)? {
            // Earlier frames' blocks are second copies, or remain from the file's earlier use.
            let Some(label) = Label::of(&block).filter(|it| it.frame >= self.reached.frame) else {
                continue;
            };
            let cipher = &self.open.as_ref().expect("a block was read from it").cipher;
            let Some(part) = cipher.open(label, &mut block) else { continue };
            if label.frame > self.reached.frame {
                let hole = self.keys.name(LogFileKind::Segment, self.reached.segment);
                return Err(self.unreadable.take().unwrap_or(CutShort::Damaged(hole)));
            }
            (self.reached.segment, self.reached.offset) = (segment.number, self.offset);
            let is_new = parts.insert(label.index, part.bytes.to_vec()).is_none();
            repaired += usize::from(is_new && part.is_second_copy);
            if parts.len() == part.frame_length.div_ceil(PART_LEN) {
                if repaired > 0 {
                    let (file, frame) = (segment, label.frame);
                    tracing::warn!(%file, frame, repaired, "took blocks from a frame's second copy");
                }
                self.reached.frame += 1;
                self.unreadable = None;
                let mut contents = Vec::from_iter(parts.into_values()).concat();
                contents.truncate(part.frame_length);
                return Ok(Some(contents));
            }
        }
        self.unreadable.take().map_or(Ok(None), Err)
    }

    /// Call at the log's end. Fails unless every segment that could hold more of it is whole.
    pub fn check_last_segments(&self) -> Result<(), CutShort> {
        let FramePosition { segment, offset, .. } = self.reached;
        for number in segment..=segment.saturating_add(u64::from(offset > 0)) {
            let name = self.keys.name(LogFileKind::Segment, number);
            let is_whole = || match OpenSegment::open(self.dir, self.keys, name)? {
                Some(segment) => segment.has_edges(self.segment_size),
                None => Ok(false),
            };
            if !is_whole().map_err(|why| CutShort::Io(name, why))? {
                return Err(CutShort::Damaged(name));
            }
        }
        Ok(())
    }

    /// Segments are written past the cache, so the disk would otherwise idle while one is opened.
    fn fetch_next_segment(&self) {
        let name = |&number| self.keys.name(LogFileKind::Segment, number).to_string();
        if let Some(Ok(file)) = self.segments.get(1).map(|number| self.dir.open(&name(number))) {
            // The kernel takes each such hint only as far as one request to the disk goes.
            for offset in (0..self.segment_size).step_by(FETCH_STEP as usize) {
                fadvise(&file, offset, NonZero::new(FETCH_STEP), Advice::WillNeed).ok();
            }
        }
    }

    /// Reads the next block that can be read, and names its file.
    fn read_block(&mut self, block: &mut [u8; BLOCK]) -> Result<Option<LogFileName>, CutShort> {
        while let Some(&number) = self.segments.front() {
            let name = self.keys.name(LogFileKind::Segment, number);
            if self.open.is_none() {
                let opened = OpenSegment::open(self.dir, self.keys, name);
                self.open = opened.map_err(|why| CutShort::Io(name, why))?;
                self.fetch_next_segment();
            }
            while let Some(segment) = self.open.as_ref().filter(|_| self.offset < self.segment_size)
            {
                let read = segment.read(self.offset, block);
                self.offset += BLOCK as u64;
                match read {
                    Ok(true) => return Ok(Some(name)),
                    Ok(false) => break,
                    // The other copy may make up for a bad sector.
                    Err(why) => _ = self.unreadable.get_or_insert(CutShort::Io(name, why)),
                }
            }
            self.segments.pop_front();
            (self.open, self.offset) = (None, 0);
        }
        Ok(None)
    }
}

struct OpenSegment {
    file: File,
    cipher: SegmentCipher,
}

impl OpenSegment {
    fn open(dir: &Dir, keys: &LogKeys, name: LogFileName) -> io::Result<Option<Self>> {
        match dir.open(&name.to_string()) {
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(Self { file: opened?, cipher: keys.segment_cipher(name) })),
        }
    }

    /// False if the file ends before the block does.
    fn read(&self, offset: u64, block: &mut [u8; BLOCK]) -> io::Result<bool> {
        #[cfg(test)]
        super::tests::repairs::intercept_read(&self.file, offset)?;
        match self.file.read_exact_at(block, offset) {
            Err(why) if why.kind() == ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| true),
        }
    }

    fn has_edges(&self, size: u64) -> io::Result<bool> {
        let mut block = [0; BLOCK];
        for edge in Edge::BOTH {
            if !self.read(edge.offset(size), &mut block)? || !self.cipher.is_edge(edge, &mut block)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
