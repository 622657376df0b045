//! A shelf in memory, for tests, the simulator and the benchmark.

use crate::{FileSlot, FileStanding, Shelf, ShelfOp, ShelfReply, ShelvedFile, VolumeOp};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard};
use tallyguard_layout::{FileName, Needs, Unverified};
use tallyguard_protocol::ids::{Digest, VolumeId};

/// An operation is durable once it has run, so to model a crash, drop or [tear](Self::tear) those that have not.
#[derive(Debug, Default)]
pub struct MemoryShelf(Mutex<ShelfContents>);

#[derive(Debug, Clone, Default)]
struct ShelfContents {
    volumes: BTreeMap<VolumeId, MemoryDirectory>,
    is_full: bool,
    free: Option<u64>,
    changes: u64,
}

#[derive(Debug, Clone, Default)]
struct MemoryDirectory {
    label: Bytes,
    files: BTreeMap<FileSlot, Vec<u8>>,
    /// The files that were named or noted as sound.
    hashed: BTreeSet<FileName>,
    proofs: BTreeMap<FileName, Vec<u8>>,
    is_unreadable: bool,
    fails_reads: bool,
    touched: BTreeSet<FileName>,
}

impl MemoryShelf {
    fn contents(&self) -> MutexGuard<'_, ShelfContents> {
        self.0.lock().expect("no holder panics")
    }

    /// Does what a crash can leave of an operation. Of a write that is the first half, followed by zeros if
    /// its length is odd. Anything else is done whole.
    pub fn tear(&self, op: &ShelfOp) {
        let ShelfOp::On(volume, VolumeOp::Write { slot, offset, pieces }) = op else {
            return drop(self.run(op));
        };
        let (bytes, slot, offset) = (Bytes::from(pieces.concat()), *slot, *offset);
        let pieces = vec![bytes.slice(..bytes.len() / 2)];
        if self.run(&ShelfOp::On(*volume, VolumeOp::Write { slot, offset, pieces })).is_ok()
            && bytes.len() % 2 == 1
            && let Some(directory) = self.contents().volumes.get_mut(volume)
            && let Some(file) = directory.files.get_mut(&slot)
        {
            file.resize(file.len().max(offset as usize + bytes.len()), 0);
        }
    }

    /// Loses everything.
    pub fn wipe(&self) {
        self.contents().volumes.clear();
    }

    /// A copy of all that it holds.
    pub fn snapshot(&self) -> Self {
        Self(Mutex::new(self.contents().clone()))
    }

    /// Goes back to a snapshot.
    pub fn restore(&self, snapshot: &Self) {
        let volumes = snapshot.contents().volumes.clone();
        self.contents().volumes = volumes;
    }

    /// While it is full, every write fails.
    pub fn set_full(&self, is_full: bool) {
        self.contents().is_full = is_full;
    }

    /// What a probe finds, unless it is full. Writes take none of it.
    pub fn set_free(&self, bytes: u64) {
        self.contents().free = Some(bytes);
    }

    /// While that is so, the volume's files are listed as ones that the store may not read.
    pub fn set_unreadable(&self, volume: VolumeId, is_unreadable: bool) {
        self.contents().volumes.entry(volume).or_default().is_unreadable = is_unreadable;
    }

    /// Whether each read of the volume's last file fails.
    pub fn set_failing_reads(&self, volume: VolumeId, fails_reads: bool) {
        self.contents().volumes.entry(volume).or_default().fails_reads = fails_reads;
    }

    /// Inverts one byte, at `offset` modulo the file's length, and tells nobody.
    pub fn flip(&self, volume: VolumeId, file: FileName, offset: u64) {
        let mut contents = self.contents();
        let directory = contents.volumes.get_mut(&volume);
        if let Some(bytes) = directory.and_then(|it| it.files.get_mut(&FileSlot::Named(file)))
            && let Some(at) = offset.checked_rem(bytes.len() as u64)
        {
            bytes[at as usize] ^= 0xff;
        }
    }

    /// Moves a log's change time, which the next write to it notices.
    pub fn touch(&self, volume: VolumeId, log: FileName) {
        self.contents().volumes.entry(volume).or_default().touched.insert(log);
    }

    /// What the volume's files that have names hold.
    pub fn read_files(&self, volume: VolumeId) -> Vec<(FileName, Vec<u8>)> {
        let contents = self.contents();
        let Some(directory) = contents.volumes.get(&volume) else { return Vec::new() };
        let read = |it: ShelvedFile| (it.file, directory.files[&FileSlot::Named(it.file)].clone());
        directory.named().map(read).collect()
    }

    /// The volume's logs that were kept as proof of lost writes.
    pub fn proofs(&self, volume: VolumeId) -> Vec<FileName> {
        self.contents()
            .volumes
            .get(&volume)
            .iter()
            .flat_map(|it| it.proofs.keys())
            .copied()
            .collect()
    }

    /// Puts these in place of all the volume's files, and tells nobody.
    pub fn replace_files(
        &self,
        volume: VolumeId,
        files: impl Iterator<Item = (FileName, Vec<u8>)>,
    ) {
        if let Some(directory) = self.contents().volumes.get_mut(&volume) {
            directory.files = files.map(|(file, bytes)| (FileSlot::Named(file), bytes)).collect();
        }
    }

    /// The volume's files that have names.
    pub fn files(&self, volume: VolumeId) -> Vec<FileName> {
        let contents = self.contents();
        contents
            .volumes
            .get(&volume)
            .into_iter()
            .flat_map(|it| it.named())
            .map(|it| it.file)
            .collect()
    }

    /// How many operations may have changed it, so that an audit can be skipped while none has.
    pub fn changes(&self) -> u64 {
        self.contents().changes
    }

    /// Whether any volume has the draft of a fetch.
    pub fn has_a_fetched_draft(&self) -> bool {
        let is_one = |slot: &FileSlot| matches!(slot, FileSlot::Fetched(_));
        self.contents().volumes.values().any(|it| it.files.keys().any(is_one))
    }

    /// What all files and drafts take.
    pub fn bytes(&self) -> u64 {
        let contents = self.contents();
        contents.volumes.values().flat_map(|it| it.files.values()).map(|it| it.len() as u64).sum()
    }

    /// Reads and hashes all that `head` needs, with no help from the core.
    ///
    /// # Errors
    /// Unless the volume could boot from this shelf alone.
    pub fn verify(&self, volume: VolumeId, head: Digest) -> Result<Needs, Unverified> {
        let (files, contents) = (self.files(volume), self.contents());
        let open = |file| Ok(&contents.volumes[&volume].files[&FileSlot::Named(file)][..]);
        tallyguard_layout::verify(volume, head, &files, open)
    }
}

impl Shelf for MemoryShelf {
    fn run(&self, op: &ShelfOp) -> io::Result<ShelfReply> {
        let ShelfContents { volumes, is_full, free, changes } = &mut *self.contents();
        let labels = || volumes.values().map(|it| it.label.clone()).collect();
        let (volume, op) = match op {
            ShelfOp::Labels => return Ok(ShelfReply::Labels(labels())),
            ShelfOp::Probe => {
                return Ok(ShelfReply::Room {
                    free: if *is_full { 0 } else { free.unwrap_or(u64::MAX) },
                    size: u64::MAX,
                });
            }
            ShelfOp::On(volume, op) => (volume, op),
        };
        *changes += u64::from(!matches!(op, VolumeOp::Look | VolumeOp::Read { .. }));
        match op {
            VolumeOp::Write { .. } | VolumeOp::Splice(..) if *is_full => {
                Err(ErrorKind::StorageFull.into())
            }
            VolumeOp::Erase => {
                Ok(volumes.remove(volume).map_or(ShelfReply::Done, |_| ShelfReply::Done))
            }
            VolumeOp::Open(_) | VolumeOp::Label(_) => volumes.entry(*volume).or_default().run(op),
            _ => volumes.get_mut(volume).ok_or(ErrorKind::NotFound)?.run(op),
        }
    }
}

impl MemoryDirectory {
    fn named(&self) -> impl Iterator<Item = ShelvedFile> {
        self.files.iter().filter_map(|(slot, bytes)| match *slot {
            FileSlot::Named(file) => {
                let standing = if self.is_unreadable {
                    FileStanding::Unreadable
                } else {
                    FileStanding::Untouched
                };
                Some(ShelvedFile { file, length: bytes.len() as u64, standing })
            }
            _ => None,
        })
    }

    fn open(&mut self, label: &Bytes) -> Vec<ShelvedFile> {
        self.label = label.clone();
        self.files.retain(|slot, _| matches!(slot, FileSlot::Named(_)));
        self.hashed.retain(|file| self.files.contains_key(&FileSlot::Named(*file)));
        let judge = |it: ShelvedFile| match it.file.is_segment() && !self.hashed.contains(&it.file)
        {
            true => ShelvedFile { standing: it.standing.max(FileStanding::Foreign), ..it },
            false => it,
        };
        self.named().map(judge).collect()
    }

    fn run(&mut self, op: &VolumeOp) -> io::Result<ShelfReply> {
        let listed = |files| ShelfReply::Files { files, is_writable: true };
        match op {
            VolumeOp::Open(label) => return Ok(listed(self.open(label))),
            VolumeOp::Label(label) => self.label = label.clone(),
            VolumeOp::Look => return Ok(listed(self.named().collect())),
            &VolumeOp::Read { file, .. }
                if self.fails_reads && self.named().last().is_some_and(|it| it.file == file) =>
            {
                return Err(ErrorKind::Other.into());
            }
            &VolumeOp::Read { file, offset, length, .. } => {
                let bytes = self.files.get(&FileSlot::Named(file)).ok_or(ErrorKind::NotFound)?;
                let rest = bytes.get(offset as usize..).unwrap_or_default();
                return Ok(ShelfReply::Bytes(Bytes::copy_from_slice(
                    &rest[..length.min(rest.len())],
                )));
            }
            VolumeOp::Write { slot, offset, pieces } => self.write(*slot, *offset, pieces)?,
            VolumeOp::Name(draft, file) => {
                let bytes = self.files.remove(draft).ok_or(ErrorKind::NotFound)?;
                self.files.insert(FileSlot::Named(*file), bytes);
                self.hashed.insert(*file);
            }
            VolumeOp::Splice(draft, log, offset) => {
                let bytes = self.files.remove(draft).ok_or(ErrorKind::NotFound)?;
                self.write(FileSlot::Named(*log), *offset, &[bytes.into()])?;
            }
            VolumeOp::KeepProof(log) => {
                let bytes = self.files.get(&FileSlot::Named(*log)).ok_or(ErrorKind::NotFound)?;
                self.proofs.entry(*log).or_insert_with(|| bytes.clone());
            }
            VolumeOp::Remove(slots) => self.files.retain(|slot, _| !slots.contains(slot)),
            VolumeOp::NoteSound(file) => _ = self.hashed.insert(*file),
            VolumeOp::NoteDamaged(file) => _ = self.hashed.remove(file),
            VolumeOp::Erase => unreachable!("the shelf erases a directory"),
        }
        Ok(match *op {
            VolumeOp::Write { slot: FileSlot::Named(log), .. } | VolumeOp::Splice(_, log, _)
                if self.touched.remove(&log) =>
            {
                ShelfReply::Touched(log)
            }
            _ => ShelfReply::Done,
        })
    }

    fn write(&mut self, slot: FileSlot, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let mut at = offset as usize;
        let bytes = match at {
            0 => self.files.entry(slot).or_default(),
            _ => {
                self.files.get_mut(&slot).filter(|it| it.len() >= at).ok_or(ErrorKind::NotFound)?
            }
        };
        if at == 0 && !matches!(slot, FileSlot::Named(_)) {
            bytes.clear();
        }
        for piece in pieces {
            let (over, after) = piece.split_at(piece.len().min(bytes.len() - at));
            bytes[at..at + over.len()].copy_from_slice(over);
            bytes.extend_from_slice(after);
            at += piece.len();
        }
        Ok(())
    }
}
