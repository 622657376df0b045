//! Checks that a cold boot would find the state which a boot has kept in memory.
//!
//! Such a boot needs only the new records. But the owner replaces the older files with checkpoints, and
//! the host may remove any. So it reads each new checkpoint, and looks at the end of every other file.

use super::cursor::Cursor;
use super::replay::{Loaded, Source};
use crate::disk::{DiskOp, FileName};
use crate::format::Keys;
use crate::format::reader::Reader;
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_protocol::ids::Hash;

/// How far a checkpoint has been read.
enum CheckpointRead {
    Header,
    Blocks(Box<Cursor>),
    Whole(Hash, Source),
    Damaged,
}

#[derive(Default)]
pub(super) struct BootableCheck {
    /// It is read as it is written, over many checks, so that little is left when the owner stops.
    checkpoint: Option<(FileName, CheckpointRead)>,
    reads_ahead: bool,
    /// How many of the state's files have been found in place. None while checkpoints are read.
    in_place: Option<usize>,
    has_failed: bool,
}

impl BootableCheck {
    /// With `reads_ahead`, it also reads a checkpoint that no record names yet.
    pub fn begin(&mut self, reads_ahead: bool) {
        (self.reads_ahead, self.in_place, self.has_failed) = (reads_ahead, None, false);
        if let Some((_, CheckpointRead::Blocks(cursor))) = &mut self.checkpoint {
            cursor.may_have_more = true;
        }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// What to read for [`Self::take`], if the check is not over. `listed` are the volume's own files.
    pub fn next_read(&mut self, loaded: &mut Loaded, listed: &[FileName]) -> Option<DiskOp> {
        if self.in_place.is_none()
            && let Some(read) = self.read_checkpoints(loaded, listed)
        {
            return Some(read);
        }
        let source = loaded.sources.get(*self.in_place.get_or_insert(0))?;
        self.has_failed |= !listed.contains(&source.file);
        let length = source.used.tail.len();
        let offset = source.used.length() - length as u64;
        (!self.has_failed).then_some(DiskOp::Read { file: source.file, offset, length })
    }

    fn read_checkpoints(&mut self, loaded: &mut Loaded, listed: &[FileName]) -> Option<DiskOp> {
        if let Some((file, recorded)) = loaded.recorded {
            if let Some(read) = self.read_on(file) {
                return Some(read);
            }
            loaded.recorded = None;
            if let Some((_, CheckpointRead::Whole(hash, source))) = self.checkpoint
                && hash == recorded
            {
                loaded.start_from(source);
            }
        }
        let next = loaded.sources.last()?.file.its_checkpoint();
        let is_new = listed.contains(&next) && !loaded.may_need(next);
        (self.reads_ahead && is_new).then(|| self.read_on(next))?
    }

    fn read_on(&mut self, file: FileName) -> Option<DiskOp> {
        self.checkpoint.take_if(|it| it.0 != file);
        match &self.checkpoint.get_or_insert((file, CheckpointRead::Header)).1 {
            CheckpointRead::Header => Some(DiskOp::Read { file, offset: 0, length: HEADER_LEN }),
            CheckpointRead::Blocks(cursor) => cursor.may_have_more.then(|| cursor.next_read()),
            CheckpointRead::Whole(..) | CheckpointRead::Damaged => None,
        }
    }

    pub fn take(&mut self, keys: &Keys, loaded: &mut Loaded, bytes: Vec<u8>) {
        if let Some(in_place) = &mut self.in_place {
            self.has_failed |= bytes != loaded.sources[*in_place].used.tail;
            *in_place += 1;
        } else if let Some((file, progress)) = self.checkpoint.take() {
            loaded.new_bytes += bytes.len();
            self.checkpoint = Some((file, progress.after(keys, file, bytes)));
        }
    }
}

impl CheckpointRead {
    fn after(self, keys: &Keys, file: FileName, bytes: Vec<u8>) -> Self {
        let Self::Blocks(mut cursor) = self else {
            let Ok(Some((reader, _))) = Reader::open(keys, file, &bytes) else {
                return Self::Damaged;
            };
            return Self::Blocks(Cursor::new(file, reader));
        };
        cursor.feed(bytes);
        let reader = &mut cursor.reader;
        loop {
            match reader.next_block() {
                Ok(Some([])) => return Self::Whole(reader.checkpoint_hash(), Source::of(reader)),
                Ok(Some(_)) => {}
                Ok(None) => return Self::Blocks(cursor),
                Err(_) => return Self::Damaged,
            }
        }
    }
}
