//! A series of writes to one database's keys, of which only a few wait for their acks at a time.

use super::block::BLOCK;
use super::sizes::{BLOCKS_A_PIECE, DELETIONS_A_PIECE, SEND_AHEAD_BYTES};
use super::stored::{DatabaseKeys, Header, PlacedBlocks, StoredDatabase, StoredPlace};
use crate::patience::Patience;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_sdk::instance::BacklogRule;
use tallyguard_sdk::limits::MAX_BACKLOG;
use tallyguard_sdk::{Error, Pending, ReservedWrite, Stall, TICK, Volume};

/// A write waits for the disk and the mesh once this many are in flight.
const MOST_IN_FLIGHT: usize = 16;
/// It also waits for those if it would take the volume's backlog past this, so that others' writes still fit. It
/// never waits for another outbox, which may be idle.
const MOST_BACKLOG: usize = MAX_BACKLOG / 4;
const MOST_PIECES_TOGETHER: usize = 4;
/// Writes grow only while one takes under the first share of the timeout, and shrink past the second. So a narrow
/// disk times none out.
const QUICK_SHARE: u32 = 8;
const LONG_SHARE: u32 = 3;
const BESIDE_THE_OLD_PAGES: &str = "deletion is too large for the room on the disk, so delete fewer rows at a \
    time: with its new pages beside the old ones, the volume";

pub type Ack = Pending<()>;
/// It runs again and again while a write waits for merges.
pub type WhileWaiting<'a> = &'a dyn Fn();

/// One write to the volume.
pub struct StoredWrite {
    pub header: Header,
    pub blocks: PlacedBlocks,
    pub purpose: WritePurpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WritePurpose {
    /// It waits out a full backlog and merges.
    Data,
    /// It does too, and may take the last of the disk.
    Deletion,
    /// A deletion of strays. Neither a full backlog nor an interrupt stops it.
    Sweep,
    /// Its blocks can stay in memory, so it is offered only once.
    Optional,
}

impl WritePurpose {
    pub fn of_a_transaction(is_deletion: bool) -> Self {
        if is_deletion { Self::Deletion } else { Self::Data }
    }
}

impl StoredWrite {
    /// Of the blocks that are not zeros.
    pub fn bytes(&self) -> usize {
        self.blocks.iter().filter(|(_, block)| block.is_some()).count() * BLOCK
    }
}

pub struct Outbox {
    pub volume: Volume,
    pub keys: DatabaseKeys,
    patience: Arc<Patience>,
    /// With the size of each.
    in_flight: VecDeque<(Ack, usize)>,
    /// Each write takes a sync of its own. So where those are slow, writes have this many blocks.
    slow_blocks: Option<usize>,
}

impl Outbox {
    pub fn new(volume: &Volume, keys: &DatabaseKeys, patience: &Arc<Patience>) -> Self {
        Self {
            volume: volume.clone(),
            keys: keys.clone(),
            patience: patience.clone(),
            in_flight: VecDeque::new(),
            slow_blocks: None,
        }
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.in_flight.iter().map(|(_, bytes)| bytes).sum()
    }

    /// How many blocks a write that is one of many is to have.
    pub fn piece_blocks(&self) -> usize {
        self.slow_blocks.unwrap_or(BLOCKS_A_PIECE)
    }

    /// How far a file is to grow before its new blocks are sent ahead.
    pub fn send_ahead_bytes(&self) -> u64 {
        self.slow_blocks.map_or(SEND_AHEAD_BYTES, |blocks| (blocks * BLOCK) as u64)
    }

    fn note_wait(&mut self, waited: Duration) {
        let (blocks, timeout) = (self.piece_blocks(), self.volume.timeout());
        if waited > timeout / LONG_SHARE || waited < TICK / 10 {
            self.slow_blocks = Some(blocks / 2).filter(|it| *it > BLOCKS_A_PIECE);
        } else if waited > TICK && waited < timeout / QUICK_SHARE {
            self.slow_blocks = Some((2 * blocks).min(MOST_PIECES_TOGETHER * BLOCKS_A_PIECE));
        }
    }

    /// Waits until a write of this size fits beside those in flight.
    pub fn wait_for_room(&mut self, bytes: usize) -> Result<(), Error> {
        let mut began = None;
        while !self.in_flight.is_empty()
            && (self.in_flight.len() >= MOST_IN_FLIGHT
                || bytes > 0 && self.volume.backlog_bytes()? + bytes > MOST_BACKLOG)
        {
            self.patience.expiry().map_or(Ok(()), Err)?;
            let (oldest, _) = self.in_flight.pop_front().expect("it is not empty");
            began.get_or_insert_with(Instant::now);
            let Err(error) = oldest.wait() else { continue };
            let may_wait = || !self.patience.is_interrupted();
            // This write is no commit, so nothing that a caller can see is in doubt.
            self.volume.outwait_a_spill(error, may_wait).map_err(|error| match error {
                Error::InDoubt(cause) => self.after_waiting(*cause),
                other => self.after_waiting(other),
            })?;
            self.in_flight.clear();
        }
        began.into_iter().for_each(|began| self.note_wait(began.elapsed()));
        Ok(())
    }

    /// Takes note if `error` says that the call's time has run out.
    fn after_waiting(&self, error: Error) -> Error {
        match error {
            Error::Unavailable(Stall::MakingRoom | Stall::NoRoomToHeal) => {}
            Error::Unavailable(Stall::Backlog) if self.patience.is_interrupted() => {}
            Error::Unavailable(_) => self.patience.set_expiry(Some(error.clone())),
            _ => {}
        }
        error
    }

    /// An error means that the volume did not take it. `when_taken` runs under the volume's lock.
    pub fn write(
        &self,
        write: StoredWrite,
        meanwhile: WhileWaiting,
        when_taken: impl FnMut(),
    ) -> Result<Ack, Error> {
        let (purpose, mut changes) = (write.purpose, ReservedWrite::default());
        let is_deletion = matches!(purpose, WritePurpose::Deletion | WritePurpose::Sweep);
        if is_deletion {
            changes.mark_as_deletion();
        }
        self.keys.write(&mut changes, &write.header, write.blocks)?;
        let backlog = match purpose {
            WritePurpose::Sweep => BacklogRule::Exempt,
            _ => BacklogRule::Bounded,
        };
        let may_wait = |stall| {
            if stall == Stall::MakingRoom {
                meanwhile();
            }
            self.patience.expiry().is_none()
                && purpose != WritePurpose::Optional
                && (purpose == WritePurpose::Sweep || !self.patience.is_interrupted())
        };
        changes.send(&self.volume, backlog, may_wait, when_taken).map_err(|error| match error {
            // Whoever is deleting would not expect to hear that the volume has grown.
            Error::TooLarge { found, limit, .. }
                if is_deletion && !error.wants_a_larger_deletion() =>
            {
                Error::TooLarge { what: BESIDE_THE_OLD_PAGES, found, limit }
            }
            Error::Unavailable(Stall::Backlog) if purpose == WritePurpose::Optional => error,
            error => self.after_waiting(error),
        })
    }

    /// For a write that is no commit. A later write's ack covers it.
    pub fn send(&mut self, write: StoredWrite, meanwhile: WhileWaiting) -> Result<(), Error> {
        let bytes = write.bytes();
        self.wait_for_room(bytes)?;
        let ack = self.write(write, meanwhile, || ())?;
        self.in_flight.push_back((ack, bytes));
        Ok(())
    }

    /// One for the same keys, with nothing in flight.
    pub fn sibling(&self) -> Self {
        Self::new(&self.volume, &self.keys, &self.patience)
    }

    /// Removes the strays of `stored`, which is the newest state, by its header. Of the spare range only the blocks
    /// in `spare` have any. It reads none of them, and waits for the mesh only if they are very many.
    pub fn sweep(
        &self,
        stored: &StoredDatabase,
        spare: impl Iterator<Item = u64>,
    ) -> Result<(), Error> {
        let (mut header, mut outbox) = (stored.header.clone(), self.sibling());
        let own = stored.header.uncommitted().map(|index| stored.place_of(index));
        let others = spare.map(|index| Ok(stored.place_of(index)?.other()));
        let mut strays = own.chain(others).map(|place| Ok((place?, None))).peekable();
        loop {
            let piece = strays.by_ref().take(DELETIONS_A_PIECE);
            let mut blocks = piece.collect::<Result<PlacedBlocks, Error>>()?;
            let is_last = strays.peek().is_none();
            header = if is_last { header.settled(header.length) } else { header.next() };
            if is_last && header.length == 0 {
                let maps = 0..std::mem::take(&mut header.maps);
                blocks.extend(maps.map(|number| (StoredPlace::Map(number), None)));
            }
            outbox.send(
                StoredWrite { header: header.clone(), blocks, purpose: WritePurpose::Sweep },
                &|| (),
            )?;
            if is_last {
                return Ok(());
            }
        }
    }

    /// Its first write ends the database, and makes strays of any blocks that it does not remove.
    pub fn delete_database(&self) -> Result<(), Error> {
        let mut stored = StoredDatabase::newest(&self.volume, &self.keys)?;
        if stored.header == Header::default() {
            return Ok(());
        }
        (stored.header.length, stored.header.filled) = (0, Vec::new());
        self.sweep(&stored, stored.header.spare.clone())
    }

    /// Removes whatever strays the newest header allows for.
    pub fn sweep_all(&self) -> Result<(), Error> {
        let stored = StoredDatabase::newest(&self.volume, &self.keys)?;
        self.sweep(&stored, stored.header.spare.clone())
    }
}
