//! Reads the frames that are sealed whole: checkpoints, files of records, and segments with trailers.

use super::block_reader::BlockReader;
use super::format::{
    CheckpointPiece, CutShort, FramePosition, Layout, LogKeys, NoFrame, RecordFile,
};
use super::names::{LogFileKind, LogFileName};
use super::note::hash_all;
use crate::giving_way::giving_way;
use serde::de::DeserializeOwned;
use std::io::{self, ErrorKind};
use tallyguard_enclave::Dir;
use tallyguard_node_core::threads_for_pieces;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::wire::{self, Format, Malformed};

pub struct OpenedCheckpoint<R> {
    /// The pieces of its files of records, and then its own.
    pub records: Vec<R>,
    pub layout: Layout,
    pub resume: FramePosition,
    pub is_final: bool,
    /// As its member noted them. Earlier formats than that of level 3 are not hashed.
    pub contents: Option<Hash>,
}

/// Its records, and how and where the log goes on.
type SegmentFrame<R> = (Vec<R>, Layout, FramePosition);

/// Its methods give none where the member sealed no frame.
#[derive(Clone, Copy)]
pub struct FrameReader<'a> {
    pub dir: &'a Dir,
    pub keys: &'a LogKeys,
    pub format: Format,
    pub segment_size: u64,
}

impl<'a> FrameReader<'a> {
    pub fn blocks_from(&self, at: FramePosition) -> Result<BlockReader<'a>, CutShort> {
        BlockReader::new(self.dir, self.keys, self.segment_size, at)
    }

    pub fn checkpoint<R: DeserializeOwned + Send>(
        &self,
        number: u64,
    ) -> Option<Result<OpenedCheckpoint<R>, CutShort>> {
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
    ) -> Result<OpenedCheckpoint<R>, NoFrame> {
        let alone = |(resume, record)| OpenedCheckpoint {
            records: vec![record],
            layout: Layout::Trailers,
            resume,
            is_final: false,
            contents: None,
        };
        if self.format.version == 1 {
            return Ok(alone(self.frame(name, 0, 0)?.0));
        }
        let (encoding, with_files) = (self.join_pieces(name)?, wire::NODE_LOG_WITH_RECORD_FILES);
        let (layout, (resume, is_final, files, checkpoint)): (_, (_, _, Vec<RecordFile>, R)) =
            match encoding.first() {
                Some(&it) if it == self.format.version => {
                    return Ok(alone(self.format.decode(&encoding)?));
                }
                Some(&it) if it == with_files.version => {
                    let (resume, files, checkpoint) = with_files.decode(&encoding)?;
                    (Layout::Trailers, (resume, false, files, checkpoint))
                }
                _ => (Layout::Blocks, wire::NODE_LOG_IN_BLOCKS.decode(&encoding)?),
            };
        // Whoever has a machine's secrets could name one large file again and again.
        if !files.is_sorted_by(|older, newer| older.number < newer.number) {
            return Err(Malformed::Unsound("a checkpoint names each file once, in order").into());
        }
        let (mut records, mut hashes) = (Vec::new(), Vec::new());
        for file in files {
            let name = self.keys.name(LogFileKind::Records, file.number);
            let pieces = self.record_file::<R>(name, file.frames).map_err(|why| match why {
                NoFrame::Io(why) => io::Error::new(why.kind(), format!("{name}: {why}")).into(),
                why => why,
            })?;
            hashes.push(hash_all(pieces.iter().map(|(_, hash)| *hash)));
            records.extend(pieces.into_iter().map(|(piece, _)| piece));
        }
        records.push(checkpoint);
        hashes.push(blake3::hash(&encoding));
        let contents = Some(Hash(hash_all(hashes).into()));
        Ok(OpenedCheckpoint { records, layout, resume, is_final, contents })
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

    /// It may be a gigabyte, and a rejoin waits for it, so several threads each read a share.
    fn record_file<R: DeserializeOwned + Send>(
        &self,
        name: LogFileName,
        frames: u64,
    ) -> Result<Vec<(R, blake3::Hash)>, NoFrame> {
        let (file, cipher) = (self.dir.open(&name.to_string())?, self.keys.cipher(name));
        let (mut found, mut offset) = (Vec::new(), 0);
        for frame in 0..frames {
            let next = cipher.find(&file, offset, frame)?;
            offset += next.size();
            found.push(next);
        }
        let read = |share: &[_]| {
            let mut buffer = Vec::new();
            let read = |&frame| {
                let contents = cipher.read_found(&file, frame, &mut buffer)?;
                giving_way(|| Ok((self.format.decode(contents)?, blake3::hash(contents))))
            };
            share.iter().map(read).collect::<Result<Vec<_>, NoFrame>>()
        };
        let threads =
            std::thread::available_parallelism()?.get().min(threads_for_pieces(found.len()));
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

    pub fn records<R: DeserializeOwned>(
        &self,
        at: FramePosition,
    ) -> Option<Result<SegmentFrame<R>, CutShort>> {
        let name = self.keys.name(LogFileKind::Segment, at.segment);
        let next = FramePosition { frame: at.frame + 1, ..at };
        match self.frame(name, at.offset, at.frame) {
            Ok((records, size)) => {
                let next = FramePosition { offset: at.offset + size, ..next };
                Some(Ok((records, Layout::Trailers, next)))
            }
            Err(NoFrame::Content(Malformed::Version { found, .. }))
                if found == wire::NODE_LOG_IN_BLOCKS.version =>
            {
                Some(Ok((Vec::new(), Layout::Blocks, next.in_next_segment())))
            }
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
