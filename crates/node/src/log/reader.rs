//! Reads logs for a recovery. Whatever the host has done to the files, the result is a state that
//! the member really held at some time, or nothing.

use super::damage::check_is_end;
use super::format::{CheckpointPiece, CutShort, FramePosition, LogKeys, NoFrame, RecordFile};
use super::names::{CellLabel, LogFileKind, LogFileName};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::wire::{self, Format, Malformed};

const MAX_READERS: usize = 8;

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
pub fn read<'a, R: DeserializeOwned + Send + 'a>(
    dir: &'a Dir,
    keys: &'a LogKeys,
    checkpoints: &BTreeSet<u64>,
    format: Format,
) -> impl Iterator<Item = Result<R, CutShort>> + use<'a, R> {
    let files = FrameReader { dir, keys, format };
    let checkpoint = checkpoints.iter().rev().find_map(|&number| files.checkpoint::<R>(number));
    let mut next = checkpoint.iter().flatten().map(|&(resume, _)| resume).next();
    let frames = std::iter::from_fn(move || {
        let at = next.take()?;
        let mut places = [at, at.in_next_segment()].into_iter();
        let found = places.find_map(|at| files.records::<R>(at));
        match found.or_else(|| check_is_end(dir, keys, at).err().map(Err))? {
            Ok((records, after)) => {
                next = Some(after);
                Some(records.into_iter().map(Ok).collect())
            }
            Err(why) => Some(vec![Err(why)]),
        }
    });
    let start = checkpoint.map(|read| match read {
        Ok((_, records)) => records.into_iter().map(Ok).collect(),
        Err(why) => vec![Err(why)],
    });
    start.into_iter().chain(frames).flatten()
}

/// Its methods give none where the member sealed no frame.
struct FrameReader<'a> {
    dir: &'a Dir,
    keys: &'a LogKeys,
    format: Format,
}

impl FrameReader<'_> {
    fn checkpoint<R: DeserializeOwned + Send>(
        &self,
        number: u64,
    ) -> Option<Result<(FramePosition, Vec<R>), CutShort>> {
        let name = self.keys.name(LogFileKind::Checkpoint, number);
        match self.checkpoint_contents(name) {
            Ok(contents) => Some(Ok(contents)),
            Err(NoFrame::Content(why)) => Some(Err(why.into())),
            // The second kind is a name that is no regular file.
            Err(NoFrame::Io(why))
                if !matches!(why.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) =>
            {
                Some(Err(CutShort::Io(name, why)))
            }
            Err(why) => {
                tracing::warn!(file = %name, %why, "passed over a checkpoint");
                None
            }
        }
    }

    fn checkpoint_contents<R: DeserializeOwned + Send>(
        &self,
        name: LogFileName,
    ) -> Result<(FramePosition, Vec<R>), NoFrame> {
        let alone = |(resume, record)| (resume, vec![record]);
        if self.format.version == 1 {
            return Ok(alone(self.frame(name, 0, 0)?.0));
        }
        let (encoding, format) = (self.join_pieces(name)?, wire::NODE_LOG_WITH_RECORD_FILES);
        if encoding.first() == Some(&self.format.version) {
            return Ok(alone(self.format.decode(&encoding)?));
        }
        let (resume, files, checkpoint): (_, Vec<RecordFile>, R) = format.decode(&encoding)?;
        // Whoever has a machine's secrets could name one large file again and again.
        if !files.is_sorted_by(|older, newer| older.number < newer.number) {
            return Err(Malformed::Unsound("a checkpoint names each file once, in order").into());
        }
        let mut records = Vec::new();
        for file in files {
            let name = self.keys.name(LogFileKind::Records, file.number);
            records.extend(self.record_file(name, file.frames).map_err(|why| match why {
                NoFrame::Io(why) => io::Error::new(why.kind(), format!("{name}: {why}")).into(),
                why => why,
            })?);
        }
        records.push(checkpoint);
        Ok((resume, records))
    }

    fn join_pieces(&self, name: LogFileName) -> Result<Vec<u8>, NoFrame> {
        let (mut encoding, mut offset, mut number) = (Vec::new(), 0, 0);
        loop {
            let (CheckpointPiece { is_last, bytes }, size) = self.frame(name, offset, number)?;
            encoding.extend_from_slice(&bytes);
            if is_last {
                return Ok(encoding);
            }
            offset += size;
            number += 1;
        }
    }

    /// It may be a gigabyte, and a rejoin waits for it, so each core reads a share.
    fn record_file<R: DeserializeOwned + Send>(
        &self,
        name: LogFileName,
        frames: u64,
    ) -> Result<Vec<R>, NoFrame> {
        let (file, cipher) = (self.dir.open(&name.to_string())?, self.keys.cipher(name));
        let (mut found, mut offset) = (Vec::new(), 0);
        for frame in 0..frames {
            let next = cipher.find(&file, offset, frame)?;
            offset += next.size();
            found.push(next);
        }
        let read = |share: &[_]| {
            let mut buffer = Vec::new();
            let read = |&frame| cipher.read_found(&file, frame, self.format, &mut buffer);
            share.iter().map(read).collect::<Result<Vec<R>, _>>()
        };
        let threads = std::thread::available_parallelism()?.get().min(MAX_READERS);
        std::thread::scope(|scope| {
            let shares = found.chunks(found.len().div_ceil(threads).max(1));
            let readers: Vec<_> = shares.map(|share| scope.spawn(|| read(share))).collect();
            let mut records = Vec::new();
            for reader in readers {
                records.extend(reader.join().expect("a panic ends the process")?);
            }
            Ok(records)
        })
    }

    fn records<R: DeserializeOwned>(
        &self,
        at: FramePosition,
    ) -> Option<Result<(Vec<R>, FramePosition), CutShort>> {
        let name = self.keys.name(LogFileKind::Segment, at.segment);
        match self.frame(name, at.offset, at.frame) {
            Ok((records, size)) => Some(Ok((
                records,
                FramePosition { offset: at.offset + size, frame: at.frame + 1, ..at },
            ))),
            Err(NoFrame::Content(why)) => Some(Err(why.into())),
            // After the last frame come zeros, or the remains of the file's earlier use.
            Err(NoFrame::NotSealedHere | NoFrame::Format(_)) => None,
            Err(NoFrame::Io(why)) if why.kind() == ErrorKind::NotFound => None,
            Err(NoFrame::Io(why)) => Some(Err(CutShort::Io(name, why))),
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
