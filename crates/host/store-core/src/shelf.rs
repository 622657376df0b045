//! The store's disk, or *shelf*: for each volume, a flat directory of its files and a *label*, which holds
//! its signed manifests.
//!
//! No receipt rests on what a shelf says, except that a segment is still the one that this store has hashed.

use bytes::Bytes;
use std::io;
use tallyguard_layout::FileName;
use tallyguard_protocol::ids::VolumeId;

/// Carries out a core's operations. Any number may run at once, since no two that conflict are outstanding.
pub trait Shelf {
    /// Blocks until the operation has ended.
    ///
    /// # Errors
    /// If the disk fails, or lacks a file or a directory that the operation needs.
    fn run(&self, op: &ShelfOp) -> io::Result<ShelfReply>;
}

/// One operation on a shelf.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ShelfOp {
    /// Answered with the label of every volume.
    Labels,
    /// Writes, syncs and reads back a few bytes, and leaves no trace. Answered with `Room`.
    Probe,
    /// Acts on one volume's directory.
    On(VolumeId, VolumeOp),
}

/// Unless it says otherwise, it is answered with [`ShelfReply::Done`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum VolumeOp {
    /// Does `Label`, removes every draft, and syncs every file and the directory. Later reads must come from
    /// the disk, since a failed sync leaves readable pages. Answered with `Files`.
    Open(Bytes),
    /// Makes the directory if there is none, and gives it this label, durably.
    Label(Bytes),
    /// Answered with `Files`. It fails if the label is gone or has changed.
    Look,
    /// Answered with `Bytes`, which are short at the file's end.
    Read {
        /// A file that has its name.
        file: FileName,
        /// Where to start.
        offset: u64,
        /// The most bytes to read.
        length: usize,
        /// Reads the disk and not its cache.
        is_cold: bool,
    },
    /// Writes and syncs. It fails if the file is shorter than `offset`. At offset 0 it empties a draft, or
    /// creates a log if there is none and syncs the directory. It may put zeros after a log's end.
    /// It fails for a log that is [foreign](FileStanding::Foreign), and answers `Touched` for one that is touched.
    Write {
        /// The file.
        slot: FileSlot,
        /// Where to start.
        offset: u64,
        /// One after another.
        pieces: Vec<Bytes>,
    },
    /// Gives a draft a file's name, in place of any such file, and syncs the directory.
    Name(FileSlot, FileName),
    /// Notes that a segment has matched its hash since the last `Open` or `Look`.
    NoteSound(FileName),
    /// Takes that back, since it has failed its hash.
    NoteDamaged(FileName),
    /// Copies a whole draft into a log at this offset as `Write` would, and removes the draft.
    Splice(FileSlot, FileName, u64),
    /// Gives a log a second name, durably, unless it has one. Only `Erase` removes that.
    KeepProof(FileName),
    /// Removes those of the files that exist. It needs no sync.
    Remove(Vec<FileSlot>),
    /// Removes the whole directory, the label last.
    Erase,
}

/// A place in a volume's directory. A *draft* is a file that has not yet been checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileSlot {
    /// A log, or a file that was synced and hashed before it got its name.
    Named(FileName),
    /// The draft of a checkpoint or a segment that its owner is sending.
    Arriving(FileName),
    /// The draft of what one peer gives. No two have the same number.
    Fetched(u64),
}

/// What an operation that succeeds gives back.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ShelfReply {
    /// In any order.
    Labels(Vec<Bytes>),
    /// A volume's directory.
    Files {
        /// Those that have names, in any order.
        files: Vec<ShelvedFile>,
        /// The store may make more.
        is_writable: bool,
    },
    /// The disk, in bytes.
    Room {
        /// How many more it takes.
        free: u64,
        /// How many it takes in all.
        size: u64,
    },
    /// What was read.
    Bytes(Bytes),
    /// In place of `Done`, for a write to this log, whose change time has moved since the shelf last saw it.
    Touched(FileName),
    /// The operation has no result.
    Done,
}

/// A file as the disk describes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ShelvedFile {
    /// Its name.
    pub file: FileName,
    /// In bytes.
    pub length: u64,
    /// Since the last look. For `Open`, since a segment was named or noted as sound.
    pub standing: FileStanding,
}

/// What something other than the shelf has done to a file, as far as the shelf can tell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileStanding {
    /// Nothing.
    #[default]
    Untouched,
    /// It has got another link, owner or mode, which should leave its bytes alone.
    Touched,
    /// It was written, copied or put here, so this store has not hashed its bytes.
    Foreign,
    /// The store may not read it. It keeps its name until the shelf is given other bytes for that.
    Unreadable,
}

impl ShelfOp {
    /// How many syncs it takes, for whoever models a disk.
    pub fn syncs(&self) -> u32 {
        let Self::On(_, op) = self else { return u32::from(*self == Self::Probe) };
        match op {
            VolumeOp::Open(_) | VolumeOp::Label(_) => 3,
            VolumeOp::Write { slot: FileSlot::Named(_), offset: 0, .. } => 2,
            VolumeOp::Splice(.., 0) => 2,
            VolumeOp::Name(_, file) if file.is_segment() => 2,
            VolumeOp::Write { .. }
            | VolumeOp::Name(..)
            | VolumeOp::Splice(..)
            | VolumeOp::KeepProof(_)
            | VolumeOp::NoteSound(_)
            | VolumeOp::NoteDamaged(_) => 1,
            VolumeOp::Look | VolumeOp::Read { .. } | VolumeOp::Remove(_) | VolumeOp::Erase => 0,
        }
    }
}
