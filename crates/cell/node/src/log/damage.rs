//! Tells the end of a log with trailers from a hole in it. Each frame is synced before the next is written, so no power
//! cut leaves a frame that opens after one that does not. And each segment is whole on the disk before
//! it gets a frame, and before the next one is made. A trailer is written only once its frame is synced,
//! so it does for the last frame what a later one does for the others.

use super::blocks::BLOCK;
use super::format::{CutShort, FileCipher, FoundFrame, FramePosition, LogKeys, NoFrame};
use super::names::{LogFileKind, LogFileName};
use std::fs::File;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use tallyguard_enclave::Dir;

/// Each checkpoint that restarts the log skips a number, and one group of jobs may have several.
const MAX_SKIPPED: u64 = 64;
/// Bounds the search after a run of missing segments.
const MAX_MISSING: u64 = 1024;

/// How a log ends in which no hole was found. Its contents tell whether that is good enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogEnding {
    Sound,
    /// As a power cut leaves release 0.4's log. Earlier releases wrote none, and so hid much damage.
    WithoutTrailer,
    /// As a halt leaves it, or the loss of them all.
    WithoutSegments,
}

/// Fails if the log goes on, though frame `at` opens neither there nor in the next segment.
pub fn check_is_end(
    dir: &Dir,
    keys: &LogKeys,
    size: u64,
    at: FramePosition,
) -> Result<LogEnding, CutShort> {
    let open = |number| SegmentFile::open(dir, keys, keys.name(LogFileKind::Segment, number), size);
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
    // A frame takes at least one block, which bounds the number that each block can hold.
    let mut passed = 0;
    for (segment, start) in [(&this, at.offset), (&next, 0)] {
        for offset in (start..size).step_by(BLOCK) {
            let numbers = at.frame + 1..=at.frame + passed + MAX_SKIPPED;
            if segment.find(offset, numbers)?.is_some() {
                let is_hole_in_next = offset > 0 && segment.name == next.name;
                return Err(CutShort::Damaged(if is_hole_in_next { next.name } else { this.name }));
            }
            passed += 1;
        }
    }
    if let Some(name) = vouched_for {
        return Err(CutShort::Damaged(name));
    }
    if let Some(later) = files.into_iter().filter(is_later).map(|file| file.number).min() {
        let most = (later - at.segment).min(MAX_MISSING) * size / BLOCK as u64;
        if open(later)?.find(0, at.frame + 1..=at.frame + most)?.is_some() {
            return Err(CutShort::Damaged(next.name));
        }
    }
    Ok(match &this.file {
        None => LogEnding::WithoutSegments,
        Some(file) if this.cipher.find_trailer(file, at.offset).is_ok() => LogEnding::Sound,
        Some(_) => LogEnding::WithoutTrailer,
    })
}

struct SegmentFile {
    name: LogFileName,
    file: Option<File>,
    cipher: FileCipher,
    size: u64,
}

impl SegmentFile {
    fn open(dir: &Dir, keys: &LogKeys, name: LogFileName, size: u64) -> Result<Self, CutShort> {
        let file = match dir.open(&name.to_string()) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            opened => Some(opened.map_err(|why| CutShort::Io(name, why))?),
        };
        Ok(Self { name, file, cipher: keys.cipher(name), size })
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

    /// Whether a block from `start` on says that `frame` was synced.
    fn has_trailer_after(&self, start: u64, frame: u64) -> Result<bool, CutShort> {
        let Some(file) = &self.file else { return Ok(false) };
        // One huge frame may have stretched the file.
        let last = self.length()?.saturating_sub(BLOCK as u64);
        for offset in (start..self.size).step_by(BLOCK).chain([last]) {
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
        Ok(self.length()? >= self.size)
    }
}
