//! The host's disk, as a volume sees it: a flat directory of append-only files.
//!
//! Nothing that a disk says is believed. An honest one is needed only to boot again.

use crate::Fingerprint;
use rustix::io::Errno;
use std::io;
use std::time::Duration;
use tallyguard_layout::Listed;
pub use tallyguard_layout::{FileKind, FileName, GroupId};
pub use tallyguard_protocol::group::SignedGroup;
use tallyguard_protocol::ids::{Digest, Hash};

/// The last bytes of a disk. On a small disk it is an eighth.
pub(crate) const KEPT_FOR_DELETIONS: u64 = 1 << 20;
/// A removed file keeps its room until a standby's read of it has ended, and its pages are freed.
pub(crate) const ROOM_PATIENCE: Duration = Duration::from_secs(5);

/// One operation on a volume's directory. Unless it says otherwise, it is answered with [`DiskReply::Done`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DiskOp {
    /// Answered with [`DiskReply::Files`]: every name that [`FileName::parse`] accepts.
    /// Until a boot's next listing or its sync, a disk may go on reading out a file that has been removed
    /// since. Otherwise a boot must load faster than a live owner replaces its checkpoint.
    List {
        /// The digest that the boot is looking for. A disk that checks files with `tallyguard-layout`
        /// may list only those that it needs.
        head: Digest,
        /// A recovery may have put that head back, and nobody has claimed the volume since. A disk that is
        /// spread over several places must ask enough of them to find any later write that was acked.
        is_recovered: bool,
    },
    /// Answered with [`DiskReply::Bytes`]: short at the end of a file, empty if there is none.
    Read {
        /// The file to read.
        file: FileName,
        /// Where to start.
        offset: u64,
        /// The most bytes to read.
        length: usize,
    },
    /// Writes at the end of the file's data, and syncs.
    /// At offset 0 it creates the file, and syncs the directory too. A segment's name can wait until its end.
    /// It then looks for damage, and should fail with `NotFound` if the directory itself has gone.
    Append {
        /// The file to write.
        file: FileName,
        /// The length of its data so far.
        offset: u64,
        /// Sealed blocks.
        bytes: Vec<u8>,
        /// What they complete.
        ends: Ends,
    },
    /// Syncs those of the files that exist, and the directory. No append may succeed until what is
    /// durable matches their fingerprints. A boot asks for this before each claim. Only the last counts:
    /// others may have written to the files since an earlier one, so none of the work may be skipped.
    ///
    /// A standby ends each look with a sync of no files. Keep none open then, since its owner needs their room.
    ///
    /// If an earlier launch began this and did not succeed, a second sync proves nothing. The answer
    /// is then [`DiskReply::Doubted`], and the files must be written afresh.
    Sync(BootFiles),
    /// Writes the doubted files afresh, while the cache still has them. It comes after the claim.
    /// If it fails the instance goes on, and the first append must try again.
    Repair,
    /// Cuts off a log's zeros, or records that were never acked. It saves room and nothing else.
    Trim {
        /// The log to cut.
        file: FileName,
        /// How many bytes to keep.
        length: u64,
    },
    /// Removes those of the files that exist, unless it finds the others damaged. Only the removal that
    /// ends a healing needs a sync.
    Remove(Vec<FileName>),
    /// Looks for damage, as an append does, and reads through each log that has grown since the last check.
    Check {
        /// It reads through every file.
        is_thorough: bool,
    },
    /// Begins a healing, or another attempt at one. Nothing that follows rests on the files so far, so they
    /// are no longer checked. No other operation is outstanding.
    StartAfresh,
    /// Makes a log that has only its header, and syncs it. No state rests on it, so the disk need not watch it,
    /// and a failure ends nothing, but is tried again. A volume with copies never asks for it.
    LeaveProof {
        /// No other launch can use its name.
        log: FileName,
        /// It names the last ack.
        header: Vec<u8>,
    },
    /// Writes the whole of a segment again, and syncs it. It must leave a file that has these bytes readable
    /// throughout. A volume with copies never asks for it.
    Mend {
        /// A segment that this instance made, and which was damaged before the files that it replaces had gone.
        segment: Listed,
        /// What it held.
        bytes: Vec<u8>,
    },
    /// Syncs these segments, and compares what the disk then holds with the inventory. Answered with [`DiskReply::Unsound`] if any
    /// differs, or with [`DiskReply::Unfinished`]. A volume with copies never asks for it.
    CheckSegments {
        /// What the inventory says of each.
        segments: Vec<Listed>,
        /// How closely to look.
        depth: SegmentDepth,
    },
}

/// How closely [`DiskOp::CheckSegments`] looks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SegmentDepth {
    /// Each file is there, at its full length.
    Length,
    /// Each has its hash. A file that this disk has hashed, and that is unchanged since, need not be read.
    Hash,
    /// Each is read and hashed again.
    Rehash,
}

/// What is wrong with a segment. Each message follows the name of its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SegmentFault {
    /// No regular file has its name.
    #[error("is missing")]
    Missing,
    /// It is shorter than the inventory says.
    #[error("is cut short")]
    CutShort,
    /// It has another hash, or cannot be read.
    #[error("is damaged")]
    Damaged,
}

impl SegmentFault {
    /// The answer to [`DiskOp::CheckSegments`] of a disk that can `read` each whole file into memory.
    pub fn reply<B: AsRef<[u8]>>(
        segments: &[Listed],
        depth: SegmentDepth,
        read: impl Fn(FileName) -> Option<B>,
    ) -> DiskReply {
        let fault = |listed: &Listed| {
            let Some(bytes) = read(listed.file) else { return Some(Self::Missing) };
            let Some(bytes) = bytes.as_ref().get(..listed.length as usize) else {
                return Some(Self::CutShort);
            };
            let differs = depth != SegmentDepth::Length && blake3::hash(bytes) != listed.hash.0;
            differs.then_some(Self::Damaged)
        };
        let faults = Vec::from_iter(segments.iter().filter_map(|it| Some((it.file, fault(it)?))));
        if faults.is_empty() { DiskReply::Done } else { DiskReply::Unsound(faults) }
    }
}

/// What an append completes, so that a disk with no key can check it before it answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ends {
    /// More of the file is to come.
    Nothing,
    /// The whole file, which has this BLAKE3 hash.
    File(Hash),
    /// A record with this digest, to which the owner may advance once it has the answer.
    ///
    /// A disk may wait until it holds every file that the record needs. One of them can still be on its
    /// way in the other [`Lane`], so that wait must hold up no other operation.
    State(Digest),
}

/// What a disk may want to know of the mesh. It comes in this order, and before any operation that
/// follows from it. Only the latest of several acks may be told.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum News {
    /// This standby of a volume with copies waits for its stores to miss the owner.
    StandsBy {
        /// That owner's.
        epoch: u64,
    },
    /// Such a standby claims the head of its next [`DiskOp::List`] once that ends, so its stores must first show that it
    /// may. With None it needs no such grounds.
    Challenges(Option<ContestedHead>),
    /// A recovery has left this owner with no claim. It lists the disk as a boot does, and then claims again.
    /// Until then any append may end as [`DiskReply::Damaged`].
    Recovered,
    /// This instance has won the volume, at the head of the last [`DiskOp::List`].
    Claimed {
        /// Its epoch. No file that it makes has a lower counter.
        epoch: u64,
    },
    /// The mesh has held this digest, which an append of this instance ended in.
    Acked(Digest),
    /// Whether writes are held back until a file in another [`Lane`] is whole.
    WritesWait(bool),
    /// Whether the mesh has left the owner's requests unanswered for a second. It is repeated at each tick while that lasts.
    MeshIsSilent(bool),
    /// A volume with segments wants this many bytes kept for deletions and merges. They count as
    /// [room](crate::Disk::room), which it asks for next. With 0 it is about to be destroyed.
    Reserve(u64),
    /// A volume with segments has begun to slow its writes for lack of room.
    NearlyFull {
        /// The bytes of its segments.
        stored: u64,
        /// What the disk would take beside the reserve.
        spare: u64,
    },
    /// Deletions have freed much memory, and the checkpoint that follows from them has ended.
    HasShrunk,
    /// This segment is damaged or missing, and the mesh has since said that no successor removed it.
    SegmentIsDamaged(FileName),
    /// A sound file has taken the place of this damaged segment.
    SegmentIsSound(FileName),
    /// The boot did not hash the segments, and that has now been done.
    Scrubbed {
        /// No segment is known to be damaged.
        are_sound: bool,
    },
    /// The instance has ended, well or badly, and asks for nothing more.
    Ended,
}

/// A head that a standby with copies would claim, though nobody has told it to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ContestedHead {
    /// The head's.
    pub epoch: u64,
    /// Who goes first, if it lives.
    pub incumbent: Incumbent,
}

/// The launch that has a better right to a volume than a standby.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Incumbent {
    /// The head names it.
    Owner,
    /// It has fenced the owner, and is about to claim.
    Fencer,
    /// A recovery may have taken its claim, which it then makes again.
    Renewer {
        /// How long it has for that.
        timeout: Duration,
    },
}

/// The files that new writes will rest on.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BootFiles {
    /// Each file that the state came from, and the part of it that the boot verified.
    pub verified: Vec<(FileName, Fingerprint)>,
    /// Checkpoints that a paused instance may yet finish. It then removes the files before them.
    pub unfinished: Vec<FileName>,
}

impl BootFiles {
    /// The names of the verified files.
    pub fn names(&self) -> Vec<FileName> {
        self.verified.iter().map(|(file, _)| *file).collect()
    }
}

/// What a [`DiskOp`] that succeeds gives back.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DiskReply {
    /// The volume's files, in any order.
    Files(Vec<FileName>),
    /// The same, for a boot, if the instance that made the newest log writes to this very directory.
    /// Without it, only a promoted standby fences a busy owner.
    WritersFiles(Vec<FileName>),
    /// The same, for a recovered head, with the start of each log that some store holds against it. Any host can
    /// make those up, so they count only as far as they open with the volume's key.
    DisputedFiles(Vec<FileName>, Vec<(FileName, Vec<u8>)>),
    /// The stores of a volume with copies cannot show the head of a [`DiskOp::List`]. The boot reads the head
    /// again, and ends with this alarm if they cannot show the same one twice.
    Lacking(crate::Error),
    /// What was read.
    Bytes(Vec<u8>),
    /// A [`DiskOp::Sync`] could not show that the files are durable.
    Doubted,
    /// A [`DiskOp::Append`] is durable, but has taken some of the room that is kept for deletions.
    NearlyFull,
    /// The same, and less than a quarter of that room is left.
    AllButFull,
    /// A [`DiskOp::Sync`] succeeded, but a file no longer matches its fingerprint. The boot loads again.
    Changed,
    /// A file that the next boot needs is gone, or no longer holds what was synced. The append or the removal
    /// that found this may not have been done. The owner heals.
    Damaged,
    /// A [`DiskOp::CheckSegments`] found these faults, and no others.
    Unsound(Vec<(FileName, SegmentFault)>),
    /// A [`DiskOp::CheckSegments`] has got further, and is to be asked again.
    Unfinished,
    /// The operation has no result.
    Done,
}

/// How a [`DiskOp`] ended. An error ends the instance, unless it is from [`DiskOp::Repair`], or says
/// that a healing, a spill or a merge lacks room, a descriptor or a permission.
pub type DiskResult = io::Result<DiskReply>;

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn lacks_a_descriptor(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// Whether the host withholds room, a descriptor or a permission. That says nothing against the disk, so a
/// healing waits for it.
pub(crate) fn is_shortage(error: &io::Error) -> bool {
    is_full(error) || lacks_a_descriptor(error) || error.kind() == io::ErrorKind::PermissionDenied
}

/// Tells apart the operations that can be outstanding together. Each lane has at most one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Booting, and the log.
    Main,
    /// Checkpoints and spills, which must not hold up the log.
    Background,
    /// Merges, which must not hold up a spill.
    Merge,
}
