//! Reads a log exactly as far as its member had noted it, and ignores whatever follows.

use super::block_reader::BlockReader;
use super::format::{CutShort, LogKeys};
use super::frame_reader::{FrameReader, OpenedCheckpoint};
use super::names::{LogFileKind, LogFileName};
use super::segments::SEGMENT_SIZE;
use serde::de::DeserializeOwned;
use std::io;
use std::sync::mpsc;
use std::thread::{self, Scope};
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::wire::NODE_LOG;

const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 8;

/// Why the disk does not hold the log that was noted.
#[derive(Debug, thiserror::Error)]
pub enum NotAsNoted {
    #[error("{0}, or a file of records that it rests on, is missing, damaged or altered")]
    Checkpoint(LogFileName),
    #[error("the log lacks its last {0} frames, so it is an old or damaged copy")]
    Short(u64),
    #[error("the log's frames have been altered")]
    Altered,
    #[error("cannot start a thread to read the log: {0}")]
    NoThread(io::Error),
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
    read_vouched_with(dir, keys, noted, None, replay)
}

pub fn open_checkpoint<R: DeserializeOwned + Send>(
    dir: &Dir,
    keys: &LogKeys,
    number: u64,
) -> Result<Option<OpenedCheckpoint<R>>, CutShort> {
    files(dir, keys).checkpoint(number).transpose()
}

fn files<'a>(dir: &'a Dir, keys: &'a LogKeys) -> FrameReader<'a> {
    FrameReader { dir, keys, format: NODE_LOG, segment_size: SEGMENT_SIZE }
}

/// As [`read_vouched`], but a checkpoint that is `at_hand` is not read again if it is the noted one.
pub fn read_vouched_with<R: DeserializeOwned + Send, T>(
    dir: &Dir,
    keys: &LogKeys,
    noted: SyncedLog,
    at_hand: Option<OpenedCheckpoint<R>>,
    replay: impl FnOnce(&mut dyn Iterator<Item = R>) -> T,
) -> Result<T, NotAsNoted> {
    let is_noted = |it: &OpenedCheckpoint<R>| it.contents == Some(noted.contents);
    let checkpoint = match at_hand.filter(is_noted) {
        None => open_checkpoint(dir, keys, noted.checkpoint)?.filter(is_noted),
        at_hand => at_hand,
    };
    let checkpoint = checkpoint
        .ok_or(NotAsNoted::Checkpoint(keys.name(LogFileKind::Checkpoint, noted.checkpoint)))?;
    let blocks = files(dir, keys).blocks_from(checkpoint.resume)?;
    // A cell that is resuming waits for this, so the frames are opened, decoded and replayed on three threads.
    thread::scope(|scope| {
        let count = noted.end.frames.saturating_sub(noted.start.frames);
        let opened = run_ahead(scope, open_frames(blocks, count))?;
        let mut decoded = run_ahead(scope, decode_frames::<R>(opened, noted.start))?;
        let mut reached = Ok(noted.start);
        let batches = std::iter::from_fn(|| {
            let records;
            (records, reached) = match decoded.next()? {
                Ok((records, link)) => (Some(records), Ok(link)),
                Err(why) => (None, Err(why)),
            };
            records
        });
        let mut records = checkpoint.records.into_iter().chain(batches.fuse().flatten());
        let replayed = replay(&mut records);
        records.for_each(drop);
        if reached? == noted.end { Ok(replayed) } else { Err(NotAsNoted::Altered) }
    })
}

/// The next `count` frames that have records, in batches.
fn open_frames(
    mut blocks: BlockReader,
    mut count: u64,
) -> impl Iterator<Item = Result<Vec<Vec<u8>>, NotAsNoted>> {
    let empty = NODE_LOG.encode::<[()]>(&[]);
    let mut next_batch = move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while count > 0 && bytes < BATCH_BYTES {
            let frame = blocks.next_frame()?.ok_or(NotAsNoted::Short(count))?;
            if frame != empty {
                (count, bytes) = (count - 1, bytes + frame.len());
                batch.push(frame);
            }
        }
        Ok((!batch.is_empty()).then_some(batch))
    };
    std::iter::from_fn(move || next_batch().transpose())
}

/// The records of each batch, and the link that they lead to.
fn decode_frames<R: DeserializeOwned>(
    batches: impl Iterator<Item = Result<Vec<Vec<u8>>, NotAsNoted>>,
    mut link: LogLink,
) -> impl Iterator<Item = Result<(Vec<R>, LogLink), NotAsNoted>> {
    batches.map(move |frames| {
        let mut records = Vec::new();
        for frame in frames? {
            link = link.after(&frame);
            records.append(&mut NODE_LOG.decode(&frame).map_err(CutShort::from)?);
        }
        Ok((records, link))
    })
}

fn run_ahead<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    mut items: impl Iterator<Item = T> + Send + 'scope,
) -> Result<mpsc::IntoIter<T>, NotAsNoted> {
    let (sender, receiver) = mpsc::sync_channel(BATCHES_AHEAD);
    let work = move || _ = items.try_for_each(|item| sender.send(item));
    thread::Builder::new().spawn_scoped(scope, work).map_err(NotAsNoted::NoThread)?;
    Ok(receiver.into_iter())
}
