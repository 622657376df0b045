//! Reads logs for a recovery. Whatever the host has done to the files, the result is a state that
//! the member really held at some time, or nothing.

use super::block_reader::BlockReader;
use super::damage::{LogEnding, check_is_end};
use super::format::{CutShort, FramePosition, Layout, LogKeys};
use super::frame_reader::{FrameReader, OpenedCheckpoint};
use super::names::{CellLabel, LogFileKind, LogFileName};
use super::segments::SEGMENT_SIZE;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::wire::Format;

/// The members that seem to have a log of `cell` in `dir`, each with its checkpoints' numbers.
pub fn members(dir: &Dir, cell: &CellCertificate) -> io::Result<BTreeMap<MemberId, BTreeSet<u64>>> {
    let (cell, mut members) = (CellLabel::new(cell), BTreeMap::<_, BTreeSet<_>>::new());
    for name in LogFileName::list(dir)? {
        if (name.cell, name.kind) == (cell, LogFileKind::Checkpoint) {
            members.entry(name.member).or_default().insert(name.number);
        }
    }
    Ok(members)
}

/// The newest of `checkpoints` that is whole, after the pieces of its files of records, and then
/// each later record up to the first gap. It ends with an error unless the gap may be the log's end.
pub fn read<'a, R: DeserializeOwned + Send>(
    dir: &'a Dir,
    keys: &'a LogKeys,
    checkpoints: &BTreeSet<u64>,
    format: Format,
) -> LogReader<'a, R> {
    LogReader::new(FrameReader { dir, keys, format, segment_size: SEGMENT_SIZE }, checkpoints)
}

pub struct LogReader<'a, R> {
    files: FrameReader<'a>,
    records: std::vec::IntoIter<R>,
    /// None once the log has ended.
    place: Option<Result<ReadingPlace<'a>, CutShort>>,
    checkpoint: u64,
    /// The checkpoint is a halt's, and says that it needs no segment.
    is_final: bool,
    ending: LogEnding,
}

enum ReadingPlace<'a> {
    At(Layout, FramePosition),
    AmongBlocks(Box<BlockReader<'a>>),
}

impl<'a, R: DeserializeOwned + Send> LogReader<'a, R> {
    pub(super) fn new(files: FrameReader<'a>, checkpoints: &BTreeSet<u64>) -> Self {
        let (records, ending) = (Default::default(), LogEnding::Sound);
        let mut log = Self { files, records, place: None, checkpoint: 0, is_final: false, ending };
        let open = |&number| Some((number, files.checkpoint::<R>(number)?));
        if let Some((number, opened)) = checkpoints.iter().rev().find_map(open) {
            log.place = Some(opened.map(
                |OpenedCheckpoint { records, layout, resume, is_final, .. }| {
                    (log.records, log.checkpoint, log.is_final) =
                        (records.into_iter(), number, is_final);
                    ReadingPlace::At(layout, resume)
                },
            ));
        }
        log
    }

    /// Call once it has given its last record, and no error.
    pub fn ending(&self) -> LogEnding {
        self.ending
    }

    /// Reads the frame at `place`, if there is one, and returns the place after it.
    fn advance(&mut self, place: ReadingPlace<'a>) -> Result<Option<ReadingPlace<'a>>, CutShort> {
        let (records, after) = match place {
            ReadingPlace::At(Layout::Blocks, at) => {
                (Vec::new(), ReadingPlace::AmongBlocks(self.files.blocks_from(at)?.into()))
            }
            ReadingPlace::AmongBlocks(mut blocks) => match blocks.next_frame()? {
                Some(frame) => {
                    (self.files.format.decode(&frame)?, ReadingPlace::AmongBlocks(blocks))
                }
                None if self.stands_alone()? => return Ok(None),
                None => return blocks.check_last_segments().map(|()| None),
            },
            ReadingPlace::At(Layout::Trailers, at) => {
                match [at, at.in_next_segment()].into_iter().find_map(|at| self.files.records(at)) {
                    Some(found) => found
                        .map(|(records, layout, next)| (records, ReadingPlace::At(layout, next)))?,
                    None => return self.end_without_blocks(at).map(|()| None),
                }
            }
        };
        self.records = records.into_iter();
        Ok(Some(after))
    }

    fn end_without_blocks(&mut self, at: FramePosition) -> Result<(), CutShort> {
        let FrameReader { dir, keys, segment_size, .. } = self.files;
        let ending = check_is_end(dir, keys, segment_size, at)?;
        // Blocks begin with a later number, so any that opens is an error.
        if self.files.blocks_from(at)?.next_frame()?.is_some() {
            return Err(CutShort::Damaged(keys.name(LogFileKind::Segment, at.segment)));
        }
        self.ending = if self.stands_alone()? { LogEnding::Sound } else { ending };
        Ok(())
    }

    /// Whether no vote can rest on anything after the checkpoint.
    fn stands_alone(&self) -> Result<bool, CutShort> {
        let name = self.files.keys.name(LogFileKind::Checkpoint, self.checkpoint);
        let files = LogFileName::list(self.files.dir).map_err(|why| CutShort::Io(name, why))?;
        let excuses = |file: &LogFileName| {
            file.is_beside(name) && file.kind == LogFileKind::Starting && file.number <= name.number
        };
        Ok(self.is_final || files.iter().any(excuses))
    }
}

impl<R: DeserializeOwned + Send> Iterator for LogReader<'_, R> {
    type Item = Result<R, CutShort>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(record) = self.records.next() {
                return Some(Ok(record));
            }
            match self.place.take()?.and_then(|place| self.advance(place)) {
                Ok(after) => self.place = after.map(Ok),
                Err(why) => return Some(Err(why)),
            }
        }
    }
}
