//! Rebuilds the state that a digest names from the host's files, or says why it cannot.
//!
//! It walks back from the head, through each log's header, to a whole checkpoint or the empty
//! volume, and then replays those logs. Each is read only as far as the next one starts, so what
//! an instance wrote after its last ack, torn or whole, is never looked at.

use crate::disk::{DiskOp, FileKind, FileName};
use crate::format::Keys;
use crate::format::chain::{counter_of, split_record};
use crate::format::entry::Entries;
use crate::format::file::{Damage, HEADER_LEN, Reader};
use crate::limits::MAX_LIVE;
use crate::store::Store;
use crate::wiped::Wiped;
use crate::{Error, Refusal};
use tallyguard_protocol::ids::Digest;

const READ_BYTES: usize = 1 << 20;
/// Records are merged into the store together, but no more than this many bytes or entries.
const MERGE_BYTES: usize = MAX_LIVE;
const MERGE_ENTRIES: usize = 1 << 21;

/// A state that has been verified against the head.
#[derive(Default)]
pub(super) struct Loaded {
    pub store: Store,
    /// The files that it came from.
    pub sources: Vec<FileName>,
    /// How much was replayed after the checkpoint.
    pub log_bytes: usize,
}

/// The entries of records that have been replayed, and that the store does not show yet.
#[derive(Default)]
struct Unmerged {
    records: Vec<Wiped>,
    bytes: usize,
    entries: usize,
}

impl Unmerged {
    fn push(&mut self, entries: &[u8], store: &mut Store) {
        self.records.push(Wiped(entries.to_vec()));
        self.bytes += entries.len();
        self.entries += Entries(entries).count();
        if self.bytes > MERGE_BYTES || self.entries > MERGE_ENTRIES {
            self.merge_into(store);
        }
    }

    fn merge_into(&mut self, store: &mut Store) {
        store.apply_all(std::mem::take(self).records.iter().flat_map(|record| Entries(record)));
    }
}

pub(super) enum Step {
    /// Give what this reads to [`Loader::resume`].
    Read(DiskOp),
    Done(Loaded),
}

/// A log on the way to the head, from one digest to another.
struct Stretch {
    file: FileName,
    header: Vec<u8>,
    from: Digest,
    to: Digest,
}

/// A file that is being read through.
struct Cursor {
    file: FileName,
    reader: Reader,
    offset: u64,
}

impl Cursor {
    fn new(file: FileName, reader: Reader) -> Box<Self> {
        Box::new(Self { file, reader, offset: HEADER_LEN as u64 })
    }

    /// Takes what was read, and returns whether the file may have more.
    fn feed(&mut self, bytes: Vec<u8>) -> bool {
        let more = bytes.len() >= READ_BYTES;
        self.offset += bytes.len() as u64;
        self.reader.feed(&bytes);
        more
    }
}

/// What the outstanding read is for.
enum Reading {
    Header(FileName),
    Checkpoint(Box<Cursor>, Digest),
    Log(Box<Cursor>, Digest),
    /// The first file past a head that was not reached. It only names the refusal.
    Beyond(FileName),
}

pub(super) struct Loader {
    head: Digest,
    /// The files that the walk back has not yet passed, oldest first.
    earlier: Vec<FileName>,
    beyond: Option<FileName>,
    /// The logs still to replay, newest first.
    stretches: Vec<Stretch>,
    reading: Option<Reading>,
    /// The digest of the state loaded so far.
    reached: Digest,
    loaded: Loaded,
    unmerged: Unmerged,
}

impl Loader {
    /// `files` must be sorted.
    pub fn start(keys: &Keys, head: Digest, files: &[FileName]) -> (Self, Result<Step, Error>) {
        let (earlier, later) =
            files.split_at(files.partition_point(|file| file.counter <= counter_of(head)));
        let mut loader = Self {
            head,
            earlier: earlier.to_vec(),
            beyond: later.first().copied(),
            stretches: Vec::new(),
            reading: None,
            reached: Digest::EMPTY,
            loaded: Loaded::default(),
            unmerged: Unmerged::default(),
        };
        let step = if files.is_empty() && head != Digest::EMPTY {
            Err(Refusal::Missing
                .because("the mesh knows this volume, but the disk has no sealed files"))
        } else {
            loader.walk_back(keys)
        };
        (loader, step)
    }

    pub fn resume(&mut self, keys: &Keys, bytes: Vec<u8>) -> Result<Step, Error> {
        match self.reading.take().expect("a read is outstanding") {
            Reading::Header(file) => self.take_header(keys, file, bytes),
            Reading::Checkpoint(cursor, digest) => self.restore(keys, cursor, digest, bytes),
            Reading::Log(cursor, to) => self.replay(keys, cursor, to, bytes),
            Reading::Beyond(file) => Err(match Reader::open(keys, file, &bytes) {
                Ok(Some((_, from)))
                    if file.kind == FileKind::Checkpoint
                        || counter_of(from) < counter_of(self.head) =>
                {
                    self.forked()
                }
                Err(damage) => corrupt(file, damage),
                Ok(_) => corrupt(file, "follows writes that are not on the disk"),
            }),
        }
    }

    fn read(&mut self, reading: Reading) -> Result<Step, Error> {
        let (file, offset, length) = match &reading {
            Reading::Header(file) | Reading::Beyond(file) => (*file, 0, HEADER_LEN),
            Reading::Checkpoint(at, _) | Reading::Log(at, _) => (at.file, at.offset, READ_BYTES),
        };
        self.reading = Some(reading);
        Ok(Step::Read(DiskOp::Read { file, offset, length }))
    }

    /// The digest that the walk back has yet to account for.
    fn wanted(&self) -> Digest {
        self.stretches.last().map_or(self.head, |stretch| stretch.from)
    }

    fn walk_back(&mut self, keys: &Keys) -> Result<Step, Error> {
        let wanted = self.wanted();
        if wanted == Digest::EMPTY {
            return self.next_log(keys);
        }
        self.earlier.truncate(self.earlier.partition_point(|it| it.counter <= counter_of(wanted)));
        match (self.earlier.pop(), self.beyond) {
            (Some(file), _) => self.read(Reading::Header(file)),
            (None, Some(file)) if self.stretches.is_empty() => self.read(Reading::Beyond(file)),
            (None, _) => Err(Refusal::Corrupt.because(format_args!(
                "no sound file holds the volume's state at counter {}",
                counter_of(wanted)
            ))),
        }
    }

    fn take_header(&mut self, keys: &Keys, file: FileName, header: Vec<u8>) -> Result<Step, Error> {
        match (file.kind, Reader::open(keys, file, &header)) {
            (FileKind::Log, Ok(Some((_, from)))) => {
                self.stretches.push(Stretch { file, header, from, to: self.wanted() });
                self.walk_back(keys)
            }
            (FileKind::Checkpoint, Ok(Some((reader, digest)))) => {
                self.read(Reading::Checkpoint(Cursor::new(file, reader), digest))
            }
            (FileKind::Log, Err(damage)) => Err(corrupt(file, damage)),
            (_, Err(damage)) if self.earlier.is_empty() => Err(corrupt(file, damage)),
            // A crash can leave a checkpoint in any state, but then what it replaces is still there.
            (FileKind::Checkpoint, _) | (FileKind::Log, Ok(None)) => self.walk_back(keys),
        }
    }

    fn restore(
        &mut self,
        keys: &Keys,
        mut cursor: Box<Cursor>,
        digest: Digest,
        bytes: Vec<u8>,
    ) -> Result<Step, Error> {
        let more = cursor.feed(bytes);
        let damaged = loop {
            match cursor.reader.next_block() {
                Ok(Some([])) => {
                    self.reached = digest;
                    self.loaded.sources.push(cursor.file);
                    return self.next_log(keys);
                }
                Ok(Some(run)) => self.loaded.store.restore(run),
                ended => break ended.is_err(),
            }
        };
        if more && !damaged && !cursor.reader.reached_zeros() {
            return self.read(Reading::Checkpoint(cursor, digest));
        }
        self.loaded = Loaded::default();
        self.walk_back(keys)
    }

    fn next_log(&mut self, keys: &Keys) -> Result<Step, Error> {
        let Some(Stretch { file, header, from, to }) = self.stretches.pop() else {
            return self.conclude();
        };
        match Reader::open(keys, file, &header) {
            Ok(Some((reader, _))) if from == self.reached => {
                self.loaded.sources.push(file);
                self.read(Reading::Log(Cursor::new(file, reader), to))
            }
            _ => Err(corrupt(file, "does not continue the files before it")),
        }
    }

    fn replay(
        &mut self,
        keys: &Keys,
        mut cursor: Box<Cursor>,
        to: Digest,
        bytes: Vec<u8>,
    ) -> Result<Step, Error> {
        let (file, more) = (cursor.file, cursor.feed(bytes));
        while counter_of(self.reached) < counter_of(to) {
            match cursor.reader.next_block().map_err(|damage| corrupt(file, damage))? {
                Some(record) => self.apply(keys, record).map_err(|damage| corrupt(file, damage))?,
                None => {
                    let unread = more && !cursor.reader.reached_zeros();
                    return if unread {
                        self.read(Reading::Log(cursor, to))
                    } else {
                        self.next_log(keys)
                    };
                }
            }
        }
        self.next_log(keys)
    }

    fn apply(&mut self, keys: &Keys, record: &[u8]) -> Result<(), Damage> {
        let (entries, counter) = split_record(record).ok_or(Damage::Unsealed)?;
        self.unmerged.push(entries, &mut self.loaded.store);
        self.reached = keys.extend(self.reached, counter, record);
        self.loaded.log_bytes += record.len();
        Ok(())
    }

    fn conclude(&mut self) -> Result<Step, Error> {
        let (reached, head) = (counter_of(self.reached), counter_of(self.head));
        match self.beyond {
            _ if self.reached == self.head => {
                self.unmerged.merge_into(&mut self.loaded.store);
                Ok(Step::Done(std::mem::take(&mut self.loaded)))
            }
            _ if reached >= head => Err(self.forked()),
            Some(file) => self.read(Reading::Beyond(file)),
            None => Err(Refusal::Stale.because(format_args!(
                "the disk ends at counter {reached}, but the mesh has acked write {head}: \
                 this is an old copy of the volume"
            ))),
        }
    }

    fn forked(&self) -> Error {
        Refusal::Forked.because(format_args!(
            "the disk holds another history than the one that the mesh acked at counter {}",
            counter_of(self.head)
        ))
    }
}

fn corrupt(file: FileName, why: impl std::fmt::Display) -> Error {
    Refusal::Corrupt.because(format_args!("the volume's file {file} {why}"))
}
