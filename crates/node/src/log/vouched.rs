//! Reads a log exactly as far as its member had noted it, and ignores whatever follows.

use super::block_reader::BlockReader;
use super::format::{CutShort, LogKeys};
use super::frame_reader::FrameReader;
use super::names::{LogFileKind, LogFileName};
use super::segments::SEGMENT_SIZE;
use serde::de::DeserializeOwned;
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::wire::NODE_LOG;

/// Why the disk does not hold the log that was noted.
#[derive(Debug, thiserror::Error)]
pub enum NotAsNoted {
    #[error("{0}, or a file of records that it rests on, is missing, damaged or altered")]
    Checkpoint(LogFileName),
    #[error("the log lacks its last {0} frames, so it is an old or damaged copy")]
    Short(u64),
    #[error("the log's frames have been altered")]
    Altered,
    #[error(transparent)]
    Unreadable(#[from] CutShort),
}

/// Gives `replay` the log's records, and returns its result only if those very records, all of them,
/// are the ones that were `noted`.
pub fn read_vouched<R: DeserializeOwned + Send, T>(
    dir: &Dir,
    keys: &LogKeys,
    noted: SyncedLog,
    replay: impl FnOnce(&mut dyn Iterator<Item = R>) -> T,
) -> Result<T, NotAsNoted> {
    let files = FrameReader { dir, keys, format: NODE_LOG, segment_size: SEGMENT_SIZE };
    let checkpoint = (files.checkpoint::<R>(noted.checkpoint).transpose()?)
        .filter(|it| it.contents == Some(noted.contents))
        .ok_or(NotAsNoted::Checkpoint(keys.name(LogFileKind::Checkpoint, noted.checkpoint)))?;
    let blocks = files.blocks_from(checkpoint.resume)?;
    let (mut chain, mut failure) = (Chain { blocks, at: noted.start, end: noted.end }, None);
    let frames = std::iter::from_fn(|| chain.next().map_err(|why| failure = Some(why)).ok()?);
    let mut records = checkpoint.records.into_iter().chain(frames.fuse().flatten());
    let replayed = replay(&mut records);
    records.for_each(drop);
    failure.map_or(Ok(replayed), Err)
}

struct Chain<'a> {
    blocks: BlockReader<'a>,
    at: LogLink,
    end: LogLink,
}

impl Chain<'_> {
    fn next<R: DeserializeOwned>(&mut self) -> Result<Option<Vec<R>>, NotAsNoted> {
        let left = self.end.frames.saturating_sub(self.at.frames);
        if left == 0 {
            return if self.at == self.end { Ok(None) } else { Err(NotAsNoted::Altered) };
        }
        let frame = self.blocks.next_frame()?.ok_or(NotAsNoted::Short(left))?;
        let records: Vec<R> = NODE_LOG.decode(&frame).map_err(CutShort::from)?;
        if !records.is_empty() {
            self.at = self.at.after(&frame);
        }
        Ok(Some(records))
    }
}
