//! How a database lies in the volume's keys. Numbers are big-endian, so that blocks sort in order.
//!
//! ```text
//! "sqlite/" name 0                   version: u8 = 1, length: u64, blocks: u64, writes: u64
//!                                    or version 2, the same, and one or more of filled: u32
//!                                    or version 3, the same as 1, maps: u64, and spare: u64, u64
//! "sqlite/" name 0 index: u32        the first place of that block of the file
//! "sqlite/" name 0 0xff index: u32   its second place
//! "sqlite/" name 0 0xfe number: u32  a map: for each of 32,768 blocks, a bit that is set if it is in its second place
//! ```
//!
//! Each of the last three has 4,096 bytes, and is left out if they are all zeros. A transaction that is too large
//! for one write puts its blocks in their other places, and its commit changes the maps.
//!
//! *Strays* are stored blocks that are no part of the committed file: those past the length, those in the other
//! places of the spare range, and those that release 0.6 listed as filled. They are swept away when their
//! transaction ends, and after a crash by the next launch.

use super::block::{BLOCK, PlainBlock, blocks_in};
use super::block_set::has_bit;
use super::read_ahead::ReadAhead;
use super::sizes::BLOCKS_A_MAP;
use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use tallyguard_sdk::{Error, KeyRange, ReservedWrite, SharedValue, View, Volume, VolumeSnapshot};

const PREFIX: &[u8] = b"sqlite/";
/// As many tables, indexes and long values as one statement is likely to go through in order.
const READERS: usize = 4;
const VERSION: u8 = 1;
const VERSION_WITH_FILLED: u8 = 2;
const VERSION_WITH_MAPS: u8 = 3;

/// What the volume records about a database beside its blocks.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Header {
    /// Of the committed file. Zero if the database does not exist.
    pub length: u64,
    /// No block from this index on is stored, but for the spare range.
    pub blocks: u64,
    /// How many writes the volume has taken for this database.
    pub writes: u64,
    /// The blocks before the length that belong to no commit, in order. The file has zeros there.
    pub filled: Vec<u64>,
    /// No map from this number on is stored.
    pub maps: u64,
    /// Only these blocks may have something in their other places.
    pub spare: Range<u64>,
}

impl Header {
    /// Whether what is stored in this block's place is part of the committed file.
    pub fn has_committed(&self, index: u64) -> bool {
        index < blocks_in(self.length) && self.filled.binary_search(&index).is_err()
    }

    /// The blocks whose own places may hold strays.
    pub fn uncommitted(&self) -> impl Iterator<Item = u64> {
        self.filled.iter().copied().chain(blocks_in(self.length)..self.blocks)
    }

    pub fn may_have_strays(&self) -> bool {
        self.uncommitted().next().is_some() || !self.spare.is_empty()
    }

    /// That of the next write, if it changes nothing else here.
    pub fn next(&self) -> Self {
        Self { writes: self.writes + 1, ..self.clone() }
    }

    /// That of the next write, if it leaves a file of this length and no stray.
    pub fn settled(&self, length: u64) -> Self {
        Self { length, blocks: blocks_in(length), filled: Vec::new(), spare: 0..0, ..self.next() }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        let (version, rest) = value.split_first()?;
        let count = if *version == VERSION_WITH_MAPS { 6 } else { 3 };
        let (numbers, filled) = rest.split_at_checked(count * size_of::<u64>())?;
        let (filled, []) = filled.as_chunks() else { return None };
        let number = |at| numbers.as_chunks().0.get(at).copied().map_or(0, u64::from_be_bytes);
        let [length, blocks, writes, maps, first, end] = std::array::from_fn(number);
        let filled = filled.iter().map(|index| u32::from_be_bytes(*index).into()).collect();
        let header = Self { length, blocks, writes, filled, maps, spare: first..end };
        Some(header).filter(|it| it.version() == *version)
    }

    fn encode(&self) -> Vec<u8> {
        let Self { length, blocks, writes, maps, .. } = *self;
        let numbers = [length, blocks, writes, maps, self.spare.start, self.spare.end];
        let count = if self.version() == VERSION_WITH_MAPS { 6 } else { 3 };
        let numbers = numbers.into_iter().take(count).flat_map(u64::to_be_bytes);
        let filled = self.filled.iter().copied().flat_map(index_bytes);
        [self.version()].into_iter().chain(numbers).chain(filled).collect()
    }

    fn version(&self) -> u8 {
        match () {
            () if !self.filled.is_empty() => VERSION_WITH_FILLED,
            () if self.maps > 0 || !self.spare.is_empty() => VERSION_WITH_MAPS,
            () => VERSION,
        }
    }
}

fn index_bytes(index: u64) -> [u8; 4] {
    u32::try_from(index).expect("a database's length is limited").to_be_bytes()
}

/// One of a database's keys that hold a block's worth.
#[derive(Debug, Clone, Copy)]
pub enum StoredPlace {
    First(u64),
    Second(u64),
    Map(u64),
}

impl StoredPlace {
    /// The same block's other place.
    pub fn other(self) -> Self {
        match self {
            Self::First(index) => Self::Second(index),
            Self::Second(index) => Self::First(index),
            Self::Map(_) => unreachable!("a map has one place"),
        }
    }
}

/// `None` stands for a block of zeros.
pub type PlacedBlocks = Vec<(StoredPlace, Option<PlainBlock>)>;

/// The keys of one database.
#[derive(Clone)]
pub struct DatabaseKeys {
    of_header: std::sync::Arc<[u8]>,
}

impl DatabaseKeys {
    pub fn new(name: &[u8]) -> Self {
        Self { of_header: [PREFIX, name, &[0]].concat().into() }
    }

    fn of(&self, place: StoredPlace) -> Vec<u8> {
        let (mark, number): (&[u8], _) = match place {
            StoredPlace::First(index) => (&[], index),
            StoredPlace::Second(index) => (&[0xff], index),
            StoredPlace::Map(number) => (&[0xfe], number),
        };
        [&self.of_header, mark, &index_bytes(number)].concat()
    }

    pub fn get(
        &self,
        snapshot: &VolumeSnapshot,
        place: StoredPlace,
    ) -> Result<Option<SharedValue>, Error> {
        whole(snapshot.get(&self.of(place))?)
    }

    pub fn get_many(
        &self,
        snapshot: &VolumeSnapshot,
        places: impl Iterator<Item = Result<StoredPlace, Error>>,
    ) -> Result<Vec<Option<SharedValue>>, Error> {
        let keys = places.map(|place| Ok(self.of(place?))).collect::<Result<Vec<_>, Error>>()?;
        let blocks = snapshot.get_many(&Vec::from_iter(keys.iter().map(Vec::as_slice)))?;
        blocks.into_iter().map(whole).collect()
    }

    pub fn header(&self, view: &View<'_>) -> Result<Header, Error> {
        decode_header(view.try_get(&self.of_header)?)
    }

    /// A database that does not exist, and has nothing stored, has no header either.
    pub fn write(
        &self,
        changes: &mut ReservedWrite,
        header: &Header,
        blocks: PlacedBlocks,
    ) -> Result<(), Error> {
        for (place, block) in blocks {
            match block {
                Some(block) => changes.put(&self.of(place), block.into_bytes())?,
                None => changes.delete(&self.of(place))?,
            }
        }
        match header.length == 0 && header.maps == 0 && !header.may_have_strays() {
            true => changes.delete(&self.of_header),
            false => changes.put(&self.of_header, header.encode()),
        }
    }
}

fn decode_header(value: Option<&[u8]>) -> Result<Header, Error> {
    value
        .map_or_else(|| Ok(Header::default()), |value| Header::decode(value).ok_or_else(unreadable))
}

/// A database's keys at one point. They may be stale or unacked until that is confirmed.
pub struct StoredDatabase {
    keys: DatabaseKeys,
    snapshot: VolumeSnapshot,
    pub header: Header,
    /// The last that was needed, with its number.
    map: RefCell<Option<(u64, Option<SharedValue>)>>,
    ahead: RefCell<ReadAhead<READERS>>,
    /// How a read has timed out. That ends the transaction, though SQLite may first go on to page after page.
    timeout: OnceCell<Error>,
}

impl StoredDatabase {
    pub fn newest(volume: &Volume, keys: &DatabaseKeys) -> Result<Self, Error> {
        Self::in_snapshot(volume.snapshot()?, keys, None)
    }

    pub fn in_snapshot(
        snapshot: VolumeSnapshot,
        keys: &DatabaseKeys,
        header: Option<Header>,
    ) -> Result<Self, Error> {
        let read = || decode_header(snapshot.get(&keys.of_header)?.as_deref());
        let header = header.map_or_else(read, Ok)?;
        let (map, ahead, timeout) = Default::default();
        Ok(Self { keys: keys.clone(), snapshot, header, map, ahead, timeout })
    }

    /// `newer` must show the same commit.
    pub fn take_snapshot_of(&mut self, newer: Self) {
        self.snapshot = newer.snapshot;
    }

    fn get(&self, place: StoredPlace) -> Result<Option<SharedValue>, Error> {
        self.unless_timed_out(|| self.keys.get(&self.snapshot, place))
    }

    fn unless_timed_out<T>(&self, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.timeout.get().cloned().map_or_else(read, Err).inspect_err(|error| {
            if matches!(error, Error::Unavailable(_)) {
                self.timeout.get_or_init(|| error.clone());
            }
        })
    }

    /// A block from where the maps say that it is.
    pub fn with_own<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        let fetch = |indexes: Range<u64>| {
            let places = indexes.map(|index| self.place_of(index));
            self.unless_timed_out(|| self.keys.get_many(&self.snapshot, places))
        };
        let held = self.ahead.borrow_mut().get(index, self.header.blocks, fetch)?;
        let block = held.map_or_else(|| self.get(self.place_of(index)?), Ok)?;
        Ok(take(block.as_deref().unwrap_or(&[0; BLOCK])))
    }

    pub fn with_block<T>(
        &self,
        place: StoredPlace,
        take: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, Error> {
        Ok(take(self.get(place)?.as_deref().unwrap_or(&[0; BLOCK])))
    }

    /// Where the maps say that this block is.
    pub fn place_of(&self, index: u64) -> Result<StoredPlace, Error> {
        let (number, mut last) = (index / BLOCKS_A_MAP, self.map.borrow_mut());
        if number >= self.header.maps {
            return Ok(StoredPlace::First(index));
        }
        let (_, map) = match last.take().filter(|(known, _)| *known == number) {
            Some(known) => last.insert(known),
            None => last.insert((number, self.get(StoredPlace::Map(number))?)),
        };
        let is_second = map.as_ref().is_some_and(|map| has_bit(map, index));
        Ok(if is_second { StoredPlace::Second(index) } else { StoredPlace::First(index) })
    }

    /// A block of the committed file, which has zeros past its end.
    pub fn with_committed<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        match self.header.has_committed(index) {
            true => self.with_own(index, take),
            false => Ok(take(&[0; BLOCK])),
        }
    }
}

/// The databases that may hold strays. It seeks from each header to the next, past the blocks between.
pub fn with_strays(view: &View<'_>) -> Result<Vec<DatabaseKeys>, Error> {
    let (mut found, mut start) = (Vec::new(), PREFIX.to_vec());
    loop {
        let mut cursor = view.cursor(KeyRange::prefix(PREFIX).starting_at(&start));
        let Some((key, value)) = cursor.next()? else { return Ok(found) };
        let Some(end) = key.iter().position(|byte| *byte == 0) else {
            start = [key, &[0]].concat();
            continue;
        };
        if end + 1 == key.len() && Header::decode(value).is_some_and(|it| it.may_have_strays()) {
            found.push(DatabaseKeys { of_header: key.into() });
        }
        start = [&key[..end], &[1]].concat();
    }
}

fn whole(block: Option<SharedValue>) -> Result<Option<SharedValue>, Error> {
    match block {
        Some(block) if block.len() != BLOCK => Err(unreadable()),
        block => Ok(block),
    }
}

fn unreadable() -> Error {
    let why =
        "the volume's keys under \"sqlite/\" were written by a newer release, or not by SQLite";
    Error::BadRequest(why.into())
}
