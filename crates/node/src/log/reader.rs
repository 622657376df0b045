//! Reads logs for a recovery. Whatever the host has done to the files, the result is a state that
//! the member really held at some time, or nothing.

use super::format::{LogKeys, NoFrame, Position};
use super::names::{CellLabel, FileKind, FileName};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCard;
use tallyguard_protocol::ids::MemberId;

/// The members that seem to have a log of `cell` in `dir`, each with its checkpoints' numbers.
pub fn members(dir: &Dir, cell: &CellCard) -> io::Result<BTreeMap<MemberId, BTreeSet<u64>>> {
    let (cell, mut members) = (CellLabel::new(cell), BTreeMap::<_, BTreeSet<_>>::new());
    for name in FileName::list(dir)? {
        if (name.cell, name.kind) == (cell, FileKind::Checkpoint) {
            members.entry(name.member).or_default().insert(name.number);
        }
    }
    Ok(members)
}

/// The newest of `checkpoints` that is whole, then each later record up to the first gap.
pub fn read<'a, R: DeserializeOwned + 'a>(
    dir: &'a Dir,
    keys: &'a LogKeys,
    checkpoints: &BTreeSet<u64>,
) -> Option<impl Iterator<Item = R> + use<'a, R>> {
    let (mut next, checkpoint) = checkpoints.iter().rev().find_map(|&number| {
        let name = keys.name(FileKind::Checkpoint, number);
        let read = read_frame::<(Position, R)>(dir, keys, name, 0, 0);
        read.inspect_err(|why| tracing::warn!(file = %name, %why, "passed over a checkpoint"))
            .map(|(contents, _)| contents)
            .ok()
    })?;
    let frames = std::iter::from_fn(move || {
        let in_next_segment = Position { segment: next.segment + 1, offset: 0, ..next };
        let (records, after) = [next, in_next_segment]
            .into_iter()
            .find_map(|position| read_records::<R>(dir, keys, position))?;
        next = after;
        Some(records)
    });
    Some(std::iter::once(checkpoint).chain(frames.flatten()))
}

fn read_records<R: DeserializeOwned>(
    dir: &Dir,
    keys: &LogKeys,
    at: Position,
) -> Option<(Vec<R>, Position)> {
    let name = keys.name(FileKind::Segment, at.segment);
    match read_frame(dir, keys, name, at.offset, at.frame) {
        Ok((records, size)) => {
            Some((records, Position { offset: at.offset + size, frame: at.frame + 1, ..at }))
        }
        // After the last frame come zeros, or the remains of the file's earlier use.
        Err(NoFrame::NotSealedHere | NoFrame::Format(_)) => None,
        Err(NoFrame::Io(error)) if error.kind() == io::ErrorKind::NotFound => None,
        Err(why) => {
            tracing::warn!(file = %name, offset = at.offset, %why, "a log may end early");
            None
        }
    }
}

fn read_frame<T: DeserializeOwned>(
    dir: &Dir,
    keys: &LogKeys,
    name: FileName,
    offset: u64,
    frame: u64,
) -> Result<(T, u64), NoFrame> {
    keys.cipher(name).read(&dir.open(&name.to_string())?, offset, frame)
}
