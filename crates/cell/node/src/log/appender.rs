//! Puts a run's frames into its segments. Each frame is synced before the next is written.

use super::blocks::{AlignedBuffer, BLOCK, RequiredFile};
use super::doubling::Doubling;
use super::format::{Frame, FramePosition, Layout};
use super::note::LogNote;
use super::sealed_blocks::{Label, PART_LEN, double};
use super::segments::{LogSizes, MAX_SPENT, Segment, Stock};
use serde::Serialize;
use std::io;
use std::time::Instant;
use tallyguard_protocol::wire;

const NO_RECORDS: &[()] = &[];

pub struct Appender {
    stock: Stock,
    sizes: LogSizes,
    layout: Layout,
    /// The segments that no checkpoint has replaced. The last but one is being written. Its
    /// successor is there so that a reader who lacks it knows that the log may go on.
    segments: Vec<Segment>,
    next: FramePosition,
    /// Whether anything after the last records shows that they were synced.
    is_closed: bool,
    /// The bytes in one copy of the last frame of records.
    last_size: u64,
    doubling: Doubling,
    whole_frame: Frame,
    contents: Vec<u8>,
    blocks: AlignedBuffer,
    note: LogNote,
}

impl Appender {
    /// It has no segment yet; see [`Self::take_segment`].
    pub fn new(
        stock: Stock,
        sizes: LogSizes,
        layout: Layout,
        next: FramePosition,
        note: LogNote,
    ) -> Self {
        Self {
            stock,
            sizes,
            layout,
            segments: Vec::new(),
            next,
            is_closed: true,
            last_size: 0,
            doubling: Doubling::new(Instant::now()),
            whole_frame: Frame::default(),
            contents: Vec::new(),
            blocks: AlignedBuffer::default(),
            note,
        }
    }

    /// Keeps the segments that it took. Returns where another run can go on.
    pub fn stop(self) -> FramePosition {
        // The frame that failed may be on the disk, so its number is used.
        FramePosition { segment: self.stock.stop(), offset: 0, frame: self.next.frame + 1 }
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn position(&self) -> FramePosition {
        self.next
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn last_size(&self) -> u64 {
        self.last_size
    }

    pub fn segments(&self) -> usize {
        self.segments.len()
    }

    /// The gap keeps a reader from running on from an older checkpoint into what follows.
    pub fn skip_a_number(&mut self) {
        self.next.frame += 1;
    }

    /// The segment that is being written, and then the rest.
    pub fn files(&self) -> impl Iterator<Item = &RequiredFile> {
        self.segments.iter().rev().skip(1).chain(self.segments.last()).map(|it| &it.required)
    }

    pub fn give_up_segments_before(&mut self, number: u64) -> Vec<Segment> {
        let spent = self.segments.partition_point(|old| old.name.number < number);
        self.segments.drain(..spent).collect()
    }

    /// Goes on at the start of the next segment, once that has a successor.
    pub fn take_segment(&mut self) -> io::Result<()> {
        for _ in 0..if self.segments.is_empty() { 2 } else { 1 } {
            self.segments.push(self.stock.next()?);
        }
        self.next.segment = written(&self.segments, 0).name.number;
        self.next.offset = 0;
        if let Some(old) = self.segments.iter_mut().nth_back(MAX_SPENT + 1) {
            old.file = None;
        }
        Ok(())
    }

    /// Once it returns, no one fault can take `records` away unnoticed.
    pub fn append(&mut self, records: &[impl Serialize]) -> io::Result<()> {
        match self.layout {
            _ if records.is_empty() => {}
            Layout::Trailers => {
                self.last_size = self.whole_frame.fill(records);
                self.write_whole_frame()?;
            }
            Layout::Blocks => {
                self.last_size = self.encode(records);
                if self.last_size <= self.sizes.largest_doubled
                    && self.doubling.affords(self.last_size)
                {
                    self.write_twice()?;
                    self.note.add_frame(&self.contents);
                    self.is_closed = false;
                } else {
                    self.write_once()?;
                    self.note.add_frame(&self.contents);
                    self.close()?;
                }
            }
        }
        Ok(())
    }

    /// Writes proof that all before it was synced, so that no loss of that can pass for a power cut.
    pub fn close(&mut self) -> io::Result<()> {
        self.is_closed = true;
        if self.layout == Layout::Trailers {
            return self.write_trailer(0, self.next.offset);
        }
        self.encode(NO_RECORDS);
        self.write_twice()
    }

    /// Ends the frames with trailers by one that release 0.4 opens, and refuses as too new.
    pub fn change_to_blocks(&mut self) -> io::Result<()> {
        self.whole_frame.fill_as(wire::NODE_LOG_IN_BLOCKS, &());
        self.write_whole_frame()?;
        self.take_segment()?;
        self.layout = Layout::Blocks;
        self.close()
    }

    /// Writes and syncs a block that is no part of the log, beyond any trailer.
    pub fn probe(&mut self) -> io::Result<()> {
        let segment = written(&self.segments, 0);
        let unused = self.next.offset.next_multiple_of(segment.sector) + segment.sector;
        let length = if unused + segment.sector < self.sizes.segment { BLOCK } else { 0 };
        segment.put(self.blocks.zeroed(length), unused)
    }

    /// Returns the size of the frame's blocks.
    fn encode(&mut self, records: &[impl Serialize]) -> u64 {
        self.contents.clear();
        wire::NODE_LOG.encode_into(records, &mut self.contents);
        self.size_from(0)
    }

    fn size_from(&self, index: u32) -> u64 {
        (self.contents.len().div_ceil(PART_LEN).saturating_sub(index as usize) * BLOCK) as u64
    }

    fn write_twice(&mut self) -> io::Result<()> {
        let sector = written(&self.segments, 0).sector;
        let copy = self.size_from(0).next_multiple_of(sector);
        if self.room() < 2 * copy {
            self.take_segment()?;
        }
        let (both, first) =
            (self.blocks.dirty(2 * copy as usize), Label { frame: self.next.frame, index: 0 });
        let cipher = &written(&self.segments, 0).block_cipher;
        cipher.seal(first, &self.contents, &mut both[..copy as usize]);
        double(both);
        self.put_blocks(self.size_from(0))?;
        self.next.frame += 1;
        Ok(())
    }

    /// Over as many segments as it takes.
    fn write_once(&mut self) -> io::Result<()> {
        let mut first = Label { frame: self.next.frame, index: 0 };
        while let rest @ 1.. = self.size_from(first.index) {
            if self.room() == 0 {
                self.take_segment()?;
            }
            let segment = written(&self.segments, 0);
            let size = rest.next_multiple_of(segment.sector).min(self.room()) as usize;
            segment.block_cipher.seal(first, &self.contents, self.blocks.dirty(size));
            self.put_blocks(0)?;
            first.index += (size / BLOCK) as u32;
        }
        self.next.frame += 1;
        Ok(())
    }

    /// What is left between the sectors of the segment's edges.
    fn room(&self) -> u64 {
        let sector = written(&self.segments, 0).sector;
        self.sizes.segment - sector - self.next.offset.max(sector)
    }

    /// `doubled` is the size of the second copy among them.
    fn put_blocks(&mut self, doubled: u64) -> io::Result<()> {
        let (segment, blocks) = (written(&self.segments, 0), self.blocks.blocks());
        let offset = self.next.offset.max(segment.sector);
        let began = Instant::now();
        segment.put(blocks, offset)?;
        self.doubling.note(doubled, began, Instant::now());
        self.next.offset = offset + blocks.len() as u64;
        Ok(())
    }

    /// It may be written over the segment's edges, which no reader of such frames looks for.
    fn write_whole_frame(&mut self) -> io::Result<()> {
        let (left_at, size) = (self.next.offset, self.whole_frame.size() as u64);
        // A frame larger than any segment stretches an empty one, where a reader looks for it.
        let moves_on = left_at > 0 && left_at + size + BLOCK as u64 > self.sizes.segment;
        if moves_on {
            self.take_segment()?;
        }
        let segment = written(&self.segments, 0);
        let sealed = self.whole_frame.seal(&segment.frame_cipher, self.next.frame);
        segment.put(sealed, self.next.offset)?;
        self.next.offset += size;
        self.next.frame += 1;
        if moves_on {
            // So a copy that lacks all the later segments does not pass for a whole log.
            self.write_trailer(1, left_at)?;
        }
        self.close()
    }

    /// It takes no room, since the next frame is written over it.
    fn write_trailer(&mut self, segments_back: usize, offset: u64) -> io::Result<()> {
        let segment = written(&self.segments, segments_back);
        segment.put(segment.frame_cipher.seal_trailer(self.next.frame, &mut self.blocks), offset)
    }
}

/// The segment that is being written, or one before it.
fn written(segments: &[Segment], back: usize) -> &Segment {
    segments.iter().nth_back(back + 1).expect("a run starts with a segment and its successor")
}
