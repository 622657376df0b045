//! Reads logs for a recovery. Whatever the host has done to the files, the result is a state that
//! the member really held at some time, or nothing.

use super::format::{CheckpointPiece, FramePosition, LogKeys, NoFrame};
use super::names::{CellLabel, LogFileKind, LogFileName};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::wire::{Format, Malformed};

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

/// The newest of `checkpoints` that is whole, then each later record up to the first gap.
/// It ends with an error at a frame that the member did seal, but that is not in `format`.
pub fn read<'a, R: DeserializeOwned + 'a>(
    dir: &'a Dir,
    keys: &'a LogKeys,
    checkpoints: &BTreeSet<u64>,
    format: Format,
) -> impl Iterator<Item = Result<R, Malformed>> + use<'a, R> {
    let files = FrameReader { dir, keys, format };
    let checkpoint = checkpoints.iter().rev().find_map(|&number| files.checkpoint::<R>(number));
    let mut next = checkpoint.iter().flatten().map(|&(resume, _)| resume).next();
    let frames = std::iter::from_fn(move || {
        let at = next.take()?;
        let in_next_segment = FramePosition { segment: at.segment + 1, offset: 0, ..at };
        match [at, in_next_segment].into_iter().find_map(|at| files.records::<R>(at))? {
            Ok((records, after)) => {
                next = Some(after);
                Some(records.into_iter().map(Ok).collect())
            }
            Err(why) => Some(vec![Err(why)]),
        }
    });
    checkpoint.map(|read| read.map(|(_, record)| record)).into_iter().chain(frames.flatten())
}

/// Its methods give none where the member sealed no frame.
struct FrameReader<'a> {
    dir: &'a Dir,
    keys: &'a LogKeys,
    format: Format,
}

impl FrameReader<'_> {
    fn checkpoint<R: DeserializeOwned>(
        &self,
        number: u64,
    ) -> Option<Result<(FramePosition, R), Malformed>> {
        let name = self.keys.name(LogFileKind::Checkpoint, number);
        match self.checkpoint_contents(name) {
            Ok(contents) => Some(Ok(contents)),
            Err(NoFrame::Content(why)) => Some(Err(why)),
            Err(why) => {
                tracing::warn!(file = %name, %why, "passed over a checkpoint");
                None
            }
        }
    }

    fn checkpoint_contents<T: DeserializeOwned>(&self, name: LogFileName) -> Result<T, NoFrame> {
        if self.format.version == 1 {
            return self.frame(name, 0, 0).map(|(contents, _)| contents);
        }
        let (mut encoding, mut offset, mut number) = (Vec::new(), 0, 0);
        loop {
            let (CheckpointPiece { is_last, bytes }, size) = self.frame(name, offset, number)?;
            encoding.extend_from_slice(&bytes);
            if is_last {
                return Ok(self.format.decode(&encoding)?);
            }
            offset += size;
            number += 1;
        }
    }

    fn records<R: DeserializeOwned>(
        &self,
        at: FramePosition,
    ) -> Option<Result<(Vec<R>, FramePosition), Malformed>> {
        let name = self.keys.name(LogFileKind::Segment, at.segment);
        match self.frame(name, at.offset, at.frame) {
            Ok((records, size)) => Some(Ok((
                records,
                FramePosition { offset: at.offset + size, frame: at.frame + 1, ..at },
            ))),
            Err(NoFrame::Content(why)) => Some(Err(why)),
            // After the last frame come zeros, or the remains of the file's earlier use.
            Err(NoFrame::NotSealedHere | NoFrame::Format(_)) => None,
            Err(NoFrame::Io(error)) if error.kind() == io::ErrorKind::NotFound => None,
            Err(why) => {
                tracing::warn!(file = %name, offset = at.offset, %why, "a log may end early");
                None
            }
        }
    }

    fn frame<T: DeserializeOwned>(
        &self,
        name: LogFileName,
        offset: u64,
        frame: u64,
    ) -> Result<(T, u64), NoFrame> {
        self.keys.cipher(name).read(&self.dir.open(&name.to_string())?, offset, frame, self.format)
    }
}
