//! Tells a log's end from a hole in it. Each frame is synced before the next is written, so no power
//! cut leaves a frame that opens after one that does not. And each segment is whole on the disk before
//! it gets a frame, and before the next one is made. A trailer is written only once its frame is synced,
//! so it does for the last frame what a later one does for the others.

use super::blocks::BLOCK;
use super::format::{CutShort, FileCipher, FoundFrame, FramePosition, LogKeys, NoFrame};
use super::names::{LogFileKind, LogFileName};
use super::segments::SEGMENT_SIZE;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use tallyguard_enclave::Dir;

const BLOCKS: u64 = SEGMENT_SIZE / BLOCK as u64;
/// Each checkpoint that restarts the log skips a number, and one group of jobs may have several.
const MAX_SKIPPED: u64 = 64;
/// Bounds the search after a run of missing segments.
const MAX_MISSING: u64 = 1024;

/// Fails if the log goes on, though frame `at` opens neither there nor in the next segment.
pub fn check_is_end(dir: &Dir, keys: &LogKeys, at: FramePosition) -> Result<(), CutShort> {
    let open = |number| SegmentFile::open(dir, keys, keys.name(LogFileKind::Segment, number));
    let (this, next) = (open(at.segment)?, open(at.segment + 1)?);
    let files = LogFileName::list(dir).map_err(|why| CutShort::Io(next.name, why))?;
    let is_later = |file: &LogFileName| {
        *file == keys.name(LogFileKind::Segment, file.number) && file.number > next.name.number
    };
    let has_later = files.iter().any(is_later);
    let has_begun =
        |segment: &SegmentFile| segment.find(0, at.frame..=at.frame).map(|it| it.is_some());
    if !this.is_whole()? && (at.offset > 0 || has_begun(&this)? || next.file.is_some() || has_later)
    {
        return Err(CutShort::Damaged(this.name));
    }
    if !next.is_whole()? && (has_begun(&next)? || has_later) {
        return Err(CutShort::Damaged(next.name));
    }
    let vouched_for = match next.has_trailer_after(0, at.frame)? {
        true => Some(next.name),
        false => this.has_trailer_after(at.offset, at.frame)?.then_some(this.name),
    };
    let excused = if vouched_for.is_none() { early_frame(&this, &next, at)? } else { None };
    // A frame takes at least one block, which bounds the number that each block can hold.
    let mut passed = 0;
    for (segment, start) in [(&this, at.offset), (&next, 0)] {
        for offset in (start..SEGMENT_SIZE).step_by(BLOCK) {
            let numbers = at.frame + 1..=at.frame + passed + MAX_SKIPPED;
            if segment.find(offset, numbers)?.is_some() && excused != Some((segment.name, offset)) {
                let is_hole_in_next = offset > 0 && segment.name == next.name;
                return Err(CutShort::Damaged(if is_hole_in_next { next.name } else { this.name }));
            }
            passed += 1;
        }
    }
    if let Some(name) = vouched_for {
        return Err(CutShort::Damaged(name));
    }
    let Some(later) = files.into_iter().filter(is_later).map(|file| file.number).min() else {
        return Ok(());
    };
    let most = (later - at.segment).min(MAX_MISSING) * BLOCKS;
    match open(later)?.find(0, at.frame + 1..=at.frame + most)? {
        Some(_) => Err(CutShort::Damaged(next.name)),
        None => Ok(()),
    }
}

/// Releases up to 0.3 wrote the rest of a restart's group before its checkpoint, and acked none of it
/// until then. That frame skips a number but no room. Returns its file and offset.
fn early_frame(
    this: &SegmentFile,
    next: &SegmentFile,
    at: FramePosition,
) -> Result<Option<(LogFileName, u64)>, CutShort> {
    let numbers = || at.frame + 1..=at.frame + MAX_SKIPPED;
    if this.find(at.offset, numbers())?.is_some() {
        return Ok(Some((this.name, at.offset)));
    }
    // Those releases kept no room for a trailer.
    let did_not_fit = |found: FoundFrame| at.offset > 0 && at.offset + found.size() > SEGMENT_SIZE;
    let is_early = next.find(0, numbers())?.is_some_and(did_not_fit) && !this.has_remains_of(at)?;
    Ok(is_early.then_some((next.name, 0)))
}

struct SegmentFile {
    name: LogFileName,
    file: Option<File>,
    cipher: FileCipher,
}

impl SegmentFile {
    fn open(dir: &Dir, keys: &LogKeys, name: LogFileName) -> Result<Self, CutShort> {
        let file = match dir.open(&name.to_string()) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            opened => Some(opened.map_err(|why| CutShort::Io(name, why))?),
        };
        Ok(Self { name, file, cipher: keys.cipher(name) })
    }

    fn find(
        &self,
        offset: u64,
        numbers: RangeInclusive<u64>,
    ) -> Result<Option<FoundFrame>, CutShort> {
        let Some(file) = &self.file else { return Ok(None) };
        match self.cipher.find_any(file, offset, numbers) {
            Err(NoFrame::Io(why)) => Err(CutShort::Io(self.name, why)),
            found => Ok(found.ok()),
        }
    }

    fn has_remains_of(&self, at: FramePosition) -> Result<bool, CutShort> {
        let Some(file) = &self.file else { return Ok(false) };
        match self.cipher.nearly_finds(file, at.offset, at.frame) {
            Err(NoFrame::Io(why)) => Err(CutShort::Io(self.name, why)),
            found => Ok(found.unwrap_or(false)),
        }
    }

    /// Whether a block from `start` on says that `frame` was synced.
    fn has_trailer_after(&self, start: u64, frame: u64) -> Result<bool, CutShort> {
        let Some(file) = &self.file else { return Ok(false) };
        // One huge frame may have stretched the file.
        let last = self.length()?.saturating_sub(BLOCK as u64);
        for offset in (start..SEGMENT_SIZE).step_by(BLOCK).chain([last]) {
            match self.cipher.find_trailer(file, offset) {
                Ok(next) if next > frame => return Ok(true),
                Err(NoFrame::Io(why)) => return Err(CutShort::Io(self.name, why)),
                _ => {}
            }
        }
        Ok(false)
    }

    fn length(&self) -> Result<u64, CutShort> {
        let length = self.file.as_ref().map_or(Ok(0), |file| file.metadata().map(|it| it.len()));
        length.map_err(|why| CutShort::Io(self.name, why))
    }

    fn is_whole(&self) -> Result<bool, CutShort> {
        Ok(self.length()? >= SEGMENT_SIZE)
    }
}
