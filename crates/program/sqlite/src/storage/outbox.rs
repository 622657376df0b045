//! A series of writes to one database's keys, of which only a few wait for their acks at a time.

use super::block::BLOCK;
use super::sizes::DELETIONS_A_PIECE;
use super::stored::{DatabaseKeys, Header, PlacedBlocks, StoredDatabase, StoredPlace};
use std::collections::VecDeque;
use tallyguard_sdk::limits::MAX_BACKLOG;
use tallyguard_sdk::{Error, Pending, Stall, TICK, Volume};

/// A write waits for the disk and the mesh once this many are in flight.
const MOST_IN_FLIGHT: usize = 16;
/// It also waits if it would take them past this, so that it cannot fill the backlog.
const MOST_BYTES_IN_FLIGHT: usize = MAX_BACKLOG / 4;
/// Below this room the volume may refuse a write for now, so a copy of it is kept.
const TIGHT_ROOM: usize = 4 * MAX_BACKLOG;
/// How many ticks such a write waits for merges to free room.
const MOST_TRIES: usize = 600;
const BESIDE_THE_OLD_PAGES: &str = "deletion is too large for the room on the disk, so delete fewer rows at a \
    time: with its new pages beside the old ones, the volume";

pub type Ack = Pending<()>;

/// One write to the volume.
#[derive(Clone)]
pub struct StoredWrite {
    pub header: Header,
    pub blocks: PlacedBlocks,
    /// It may take the last of the disk.
    pub is_deletion: bool,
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
    /// With the size of each.
    in_flight: VecDeque<(Ack, usize)>,
    has_sent: bool,
}

impl Outbox {
    pub fn new(volume: &Volume, keys: &DatabaseKeys) -> Self {
        Self {
            volume: volume.clone(),
            keys: keys.clone(),
            in_flight: VecDeque::new(),
            has_sent: false,
        }
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.in_flight.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Waits until a write of this size fits beside those in flight.
    pub fn wait_for_room(&mut self, bytes: usize) -> Result<(), Error> {
        while (self.in_flight.len() >= MOST_IN_FLIGHT
            || self.bytes_in_flight() + bytes > MOST_BYTES_IN_FLIGHT)
            && let Some((oldest, _)) = self.in_flight.pop_front()
        {
            // This write is no commit, so nothing that a caller can see is in doubt.
            oldest.wait().map_err(|error| match error {
                Error::InDoubt(cause) => *cause,
                other => other,
            })?;
        }
        Ok(())
    }

    /// An error means that the volume did not take it. `meanwhile` runs under the volume's lock.
    pub fn write(&self, write: StoredWrite, meanwhile: impl FnMut()) -> Result<Ack, Error> {
        if !self.has_sent && !write.is_deletion {
            return self.write_now(write, meanwhile);
        }
        // Whoever is deleting would not expect to hear that the volume has grown.
        let is_deletion = write.is_deletion;
        self.write_once_there_is_room(write, meanwhile).map_err(|error| match error {
            Error::TooLarge { found, limit, .. }
                if is_deletion && !error.wants_a_larger_deletion() =>
            {
                Error::TooLarge { what: BESIDE_THE_OLD_PAGES, found, limit }
            }
            error => error,
        })
    }

    /// A transaction of many writes outruns the merges on a tight disk, and would again if it were repeated. And a
    /// deletion must learn whether it can ever fit, since it is the only way out of a full disk.
    fn write_once_there_is_room(
        &self,
        write: StoredWrite,
        mut meanwhile: impl FnMut(),
    ) -> Result<Ack, Error> {
        let tries = if self.volume.room_on_disk()? < TIGHT_ROOM { MOST_TRIES } else { 0 };
        for _ in 0..tries {
            match self.write_now(write.clone(), &mut meanwhile) {
                Err(Error::Unavailable(Stall::MakingRoom)) => std::thread::sleep(TICK),
                outcome => return outcome,
            }
        }
        self.write_now(write, meanwhile)
    }

    fn write_now(&self, write: StoredWrite, meanwhile: impl FnOnce()) -> Result<Ack, Error> {
        let ack = self.volume.transact_reserved(|tx| {
            meanwhile();
            if write.is_deletion {
                tx.mark_as_deletion();
            }
            self.keys.write(tx, &write.header, write.blocks)
        });
        if ack.has_written() {
            return Ok(ack);
        }
        // The volume gives its reason only with the mesh's answer.
        Err(ack.wait().expect_err("a write that succeeds was taken"))
    }

    /// For a write that is no commit. A later write's ack covers it.
    pub fn send(&mut self, write: StoredWrite) -> Result<(), Error> {
        let bytes = write.bytes();
        self.wait_for_room(bytes)?;
        self.has_sent = true;
        let ack = self.write(write, || ())?;
        self.in_flight.push_back((ack, bytes));
        Ok(())
    }

    /// Removes the strays of `stored`, which is the newest state, by its header. Of the spare range only the blocks
    /// in `spare` have any. It reads none of them, and waits for the mesh only if they are very many.
    pub fn sweep(
        &self,
        stored: &StoredDatabase,
        spare: impl Iterator<Item = u64>,
    ) -> Result<(), Error> {
        let (mut header, mut outbox) = (stored.header.clone(), Self::new(&self.volume, &self.keys));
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
            outbox.send(StoredWrite { header: header.clone(), blocks, is_deletion: true })?;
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
