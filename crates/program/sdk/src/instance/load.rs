//! Rebuilds the state that a digest names from the host's files, or says why it cannot.
//!
//! It walks back from the head, through each log's header, to a whole checkpoint or the empty
//! volume, and then replays those logs. Each is read only as far as the next one starts, so what
//! an instance wrote after its last ack, torn or whole, is never applied. A checkpoint is
//! believed only if a record on the way to the head carries its hash; else the walk goes on
//! past it.
//!
//! Given the state of an earlier head, it walks back only to the log in which that state ends. A load that
//! does not reach exactly the head's digest drops the state, so only a head's state ever comes out.

use super::cursor::Cursor;
use super::replay::{Loaded, Replay, Source};
use crate::disk::{DiskOp, FileKind, FileName, GroupId};
use crate::format::Keys;
use crate::format::reader::Reader;
use crate::limits::MAX_LIVE;
use crate::{Error, Refusal};
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_layout::{Clear, Damage, Listed, Witness, counter_of};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

pub(super) enum LoadStep {
    /// Give what this reads to [`Loader::resume`].
    Read(DiskOp),
    Done(Box<Loaded>),
}

/// A log on the way to the head, from one digest to another.
struct Stretch {
    file: FileName,
    header: Vec<u8>,
    from: Digest,
    to: Digest,
}

/// What the outstanding read is for.
enum ReadPurpose {
    Header(FileName),
    Checkpoint(Box<Cursor>),
    Log(Box<Cursor>, Digest),
    /// The rest of the last log, past the head. Its records tell what had been acked.
    Tail(Box<Cursor>),
    /// The first file past a head that was not reached. It only names the refusal.
    Beyond(FileName),
}

pub(super) struct Loader {
    head: Record,
    pub witness: Witness,
    /// The last that a replayed record has named.
    pub group: Option<GroupId>,
    /// The files that the walk back has not yet passed, oldest first.
    earlier: Vec<FileName>,
    beyond: Option<FileName>,
    /// The logs that it has passed, newest first.
    stretches: Vec<Stretch>,
    /// How many of those are still to replay.
    unreplayed: usize,
    reading: Option<ReadPurpose>,
    replay: Replay,
    /// The log in which the earlier state ends, if the load began with one.
    kept_log: Option<FileName>,
}

impl Loader {
    /// `files` must be sorted. It goes on from `kept`, unless that is empty.
    pub fn start(
        keys: &Keys,
        head: Record,
        files: &[FileName],
        witness: Witness,
        kept: Loaded,
    ) -> (Self, Result<LoadStep, Error>) {
        let chained = files.iter().copied().filter(|file| !file.is_segment());
        let (earlier, later): (_, Vec<_>) =
            chained.partition(|file| file.counter <= counter_of(head.digest));
        let mut loader = Self {
            head,
            witness,
            group: None,
            earlier,
            beyond: later.first().copied(),
            stretches: Vec::new(),
            reading: None,
            unreplayed: 0,
            replay: Replay::default(),
            kept_log: kept.sources.last().map(|source| source.file),
        };
        if let (Some(log), Some((reached, _))) = (loader.kept_log, &kept.end) {
            // The disk may still read out that log, though the owner has removed it.
            loader.earlier.retain(|file| file.kind == FileKind::Log && *file > log);
            loader.earlier.insert(0, log);
            let reached = *reached;
            loader.replay = Replay::continuing(kept, reached);
        }
        let step = if files.is_empty() && head.digest != Digest::EMPTY {
            Err(Refusal::Missing
                .because("the mesh knows this volume, but the disk has no sealed files"))
        } else {
            loader.walk_back(keys)
        };
        (loader, step)
    }

    pub fn resume(&mut self, keys: &Keys, bytes: Vec<u8>) -> Result<LoadStep, Error> {
        match self.reading.take().expect("a read is outstanding") {
            ReadPurpose::Header(file) => self.take_header(keys, file, bytes),
            ReadPurpose::Checkpoint(cursor) => self.restore(keys, cursor, bytes),
            ReadPurpose::Log(cursor, to) => self.replay(keys, cursor, to, bytes),
            ReadPurpose::Tail(mut cursor) => {
                cursor.feed(bytes);
                self.read_tail(keys, cursor)
            }
            ReadPurpose::Beyond(file) => Err(match Reader::open(keys, file, &bytes) {
                Ok(Some((_, from)))
                    if file.kind == FileKind::Checkpoint
                        && self.witness.check(&self.head).is_ok()
                        || counter_of(from) < counter_of(self.head.digest) =>
                {
                    self.forked()
                }
                Err(damage) => corrupt(file, damage),
                Ok(_) => corrupt(file, "follows writes that are not on the disk"),
            }),
        }
    }

    /// If so, a failure says nothing of what a load from nothing would find.
    pub fn began_with_a_state(&self) -> bool {
        self.kept_log.is_some()
    }

    /// The last write that has been replayed, unless the load is done.
    pub fn reached(&self) -> u64 {
        counter_of(self.replay.reached)
    }

    /// Those that the state so far rests on, unless the load is done.
    pub fn segments(&self) -> Vec<Listed> {
        self.replay.loaded.segments()
    }

    fn read(&mut self, reading: ReadPurpose) -> Result<LoadStep, Error> {
        let read = match &reading {
            &ReadPurpose::Header(file) | &ReadPurpose::Beyond(file) => {
                DiskOp::Read { file, offset: 0, length: HEADER_LEN }
            }
            ReadPurpose::Checkpoint(cursor)
            | ReadPurpose::Log(cursor, _)
            | ReadPurpose::Tail(cursor) => cursor.next_read(),
        };
        self.reading = Some(reading);
        Ok(LoadStep::Read(read))
    }

    /// The digest that the walk back has yet to account for.
    fn wanted(&self) -> Digest {
        self.stretches.last().map_or(self.head.digest, |stretch| stretch.from)
    }

    fn walk_back(&mut self, keys: &Keys) -> Result<LoadStep, Error> {
        if !self.began_with_a_state() {
            self.replay = Replay::default();
        }
        self.unreplayed = self.stretches.len();
        let wanted = self.wanted();
        let is_back = self.stretches.last().is_some_and(|it| Some(it.file) == self.kept_log);
        if wanted == Digest::EMPTY || is_back {
            return self.next_log(keys);
        }
        let checkpoint = self.stretches.last().map(|stretch| stretch.file.its_checkpoint());
        let leads_on = |file: &FileName| match file.kind {
            FileKind::Log => file.counter <= counter_of(wanted),
            _ => Some(*file) == checkpoint,
        };
        while self.earlier.pop_if(|file| !leads_on(file)).is_some() {}
        match (self.earlier.pop(), self.beyond) {
            (Some(file), _) => self.read(ReadPurpose::Header(file)),
            (None, Some(file)) if self.stretches.is_empty() => self.read(ReadPurpose::Beyond(file)),
            (None, _) => Err(Refusal::Corrupt.because(format_args!(
                "no sound file holds the volume's state at counter {}",
                counter_of(wanted)
            ))),
        }
    }

    fn take_header(
        &mut self,
        keys: &Keys,
        file: FileName,
        header: Vec<u8>,
    ) -> Result<LoadStep, Error> {
        match (file.kind, Reader::open(keys, file, &header)) {
            (FileKind::Log, Ok(Some((_, from)))) => {
                self.stretches.push(Stretch { file, header, from, to: self.wanted() });
                self.walk_back(keys)
            }
            (FileKind::Checkpoint, Ok(Some((reader, digest)))) if digest == self.wanted() => {
                self.read(ReadPurpose::Checkpoint(Cursor::new(file, reader)))
            }
            (FileKind::Log, Err(damage)) => Err(corrupt(file, damage)),
            (_, Err(damage)) if self.earlier.is_empty() => Err(corrupt(file, damage)),
            // A crash can leave a checkpoint in any state, but then what it replaces remains.
            _ => self.walk_back(keys),
        }
    }

    fn restore(
        &mut self,
        keys: &Keys,
        mut cursor: Box<Cursor>,
        bytes: Vec<u8>,
    ) -> Result<LoadStep, Error> {
        cursor.feed(bytes);
        while self.replay.loaded.store.live_bytes() <= MAX_LIVE
            && let Ok(block) = cursor.reader.next_block()
        {
            match block {
                Some([]) => {
                    self.replay.reached = self.wanted();
                    self.replay.unproven = Some(cursor.reader.checkpoint_hash());
                    self.replay.loaded.sources.push(Source::of(&cursor.reader));
                    return self.next_log(keys);
                }
                Some(run) => self.replay.loaded.store.restore(run),
                None if cursor.may_have_more => return self.read(ReadPurpose::Checkpoint(cursor)),
                None => break,
            }
        }
        self.walk_back(keys)
    }

    fn next_log(&mut self, keys: &Keys) -> Result<LoadStep, Error> {
        let Some(next) = self.unreplayed.checked_sub(1) else { return self.conclude(keys) };
        self.unreplayed = next;
        let Stretch { file, ref header, from, to } = self.stretches[next];
        match Reader::open(keys, file, header) {
            Ok(Some((mut reader, _))) if Some(file) == self.kept_log => {
                let Loaded { sources, end, .. } = &mut self.replay.loaded;
                sources.pop();
                let (_, bookmark) = end.take().expect("a state with a log ends in it");
                reader.skip_to(bookmark).map_err(|damage| corrupt(file, damage))?;
                self.read(ReadPurpose::Log(Cursor::new(file, reader), to))
            }
            Ok(Some((reader, _))) if from == self.replay.reached => {
                self.replay.begin_log();
                self.read(ReadPurpose::Log(Cursor::new(file, reader), to))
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
    ) -> Result<LoadStep, Error> {
        let file = cursor.file;
        cursor.feed(bytes);
        while counter_of(self.replay.reached) < counter_of(to) {
            match cursor.reader.next_record() {
                Ok(Some(record)) => {
                    record.show_to(&mut self.witness);
                    self.group = record.lists.as_ref().and_then(|it| it.0.group).or(self.group);
                    self.replay.apply(file, &record);
                }
                Ok(None) if cursor.may_have_more => return self.read(ReadPurpose::Log(cursor, to)),
                Ok(None) | Err(Damage::Zeros) => break,
                Err(damage) => return Err(corrupt(file, damage)),
            }
        }
        let mut source = Source::of(&cursor.reader);
        source.has_tail = cursor.has_a_tail();
        self.replay.loaded.sources.push(source);
        self.replay.loaded.end = Some((self.replay.reached, cursor.reader.bookmark()));
        if self.replay.reached == self.head.digest {
            if Bug::StandbyAppliesUnackedRecords.is_planted()
                && self.began_with_a_state()
                && let Ok(Some(record)) = cursor.reader.next_record()
            {
                self.replay.apply(file, &record);
                self.replay.reached = self.head.digest;
            }
            self.read_tail(keys, cursor)
        } else {
            self.next_log(keys)
        }
    }

    fn read_tail(&mut self, keys: &Keys, mut cursor: Box<Cursor>) -> Result<LoadStep, Error> {
        // One ack past the head is proof enough, and a busy owner's log may never end.
        if cursor.show_records_to(&mut self.witness) && self.witness.check(&self.head).is_ok() {
            return self.read(ReadPurpose::Tail(cursor));
        }
        if let Some(log) = self.replay.loaded.sources.last_mut() {
            let opened = cursor.reader.position() - log.used.length();
            log.ends_in_a_proof = opened == Clear::ACK_PROOF_LEN as u64;
        }
        self.next_log(keys)
    }

    fn conclude(&mut self, keys: &Keys) -> Result<LoadStep, Error> {
        let at_head = self.replay.reached == self.head.digest
            || Bug::StandbyTrustsItsDisk.is_planted() && self.began_with_a_state();
        let (reached, head) = (counter_of(self.replay.reached), counter_of(self.head.digest));
        // No advance names a proof, so the one true history may have given its counter to a later record.
        let written = reached.saturating_sub(self.replay.trailing_proofs);
        match self.beyond {
            _ if at_head && self.replay.unproven.is_some() => self.walk_back(keys),
            _ if at_head => match std::mem::take(&mut self.replay).finish(keys) {
                Ok(loaded) => Ok(LoadStep::Done(loaded.into())),
                Err(_) => Err(Refusal::Corrupt.because("the volume's list of runs cannot be read")),
            },
            _ if written >= head => Err(self.forked()),
            Some(_) if reached >= head => Err(self.forked()),
            Some(file) => self.read(ReadPurpose::Beyond(file)),
            None => Err(Refusal::Stale.because(format_args!(
                "the disk ends at counter {written}, but the mesh has acked write {head}: \
                 this is an old copy of the volume"
            ))),
        }
    }

    fn forked(&self) -> Error {
        Refusal::Forked.because(format_args!(
            "the disk holds another history than the one that the mesh acked at counter {}",
            counter_of(self.head.digest)
        ))
    }
}

pub(super) fn corrupt(file: FileName, why: impl std::fmt::Display) -> Error {
    Refusal::Corrupt.because(format_args!("the volume's file {file} {why}"))
}
