//! What a caller sends.

use crate::{HeadPosition, MAX_PIECE, MAX_VOLUMES_LISTED, SMALL_PIECE, StoreMessage};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyguard_layout::{FileName, GroupId};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};

/// A message to a store. A launch may name only its own volume.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToStore {
    /// Asks for a receipt for a head that the launch has read. The store reads the head too, and then sends
    /// `Receipt` or `Lacks`. The link's last question stands, so a `Receipt` may follow a `Lacks`.
    ///
    /// After the receipt the store keeps that state's files for as long as the link goes on reading.
    Ask {
        /// It may be a few seconds old.
        head: Digest,
    },
    /// The launch has won the volume. It comes on each link before any append or beat. Appends may follow
    /// at once, and wait while the store reads the head. Answered with `Keeps`, or by a refusal.
    Claimed {
        /// The counter of the claim.
        epoch: u64,
    },
    /// Bytes of one of the owner's own files. Each is answered with `Taken`.
    Append(FilePiece),
    /// The owner's sign of life, for each holder, and each spare that has said `Missed`. It has no answer.
    Beat {
        /// Its last write that the mesh has acked.
        acked: Option<Digest>,
    },
    /// The owner has ended, so its epoch is vacant at once.
    Leaving {
        /// As in a beat.
        acked: Option<Digest>,
    },
    /// Asks a spare to keep a copy, or to keep it for longer. Answered with `Keeps` if that is news. A spare whose
    /// disk is slow answers with `Counted` instead, unless it has said so already.
    Substitute,
    /// Answered with `Bytes`, in any order. A read waits for no append.
    Read {
        /// The caller's name for this read.
        id: u64,
        /// Whose file it is.
        volume: VolumeId,
        /// A log, or a file that is finished.
        file: FileName,
        /// Where to start.
        offset: u64,
        /// At most [`MAX_PIECE`].
        length: u32,
    },
    /// What the store gave of this file failed its hash, so it should check the file. It has no answer.
    Suspect {
        /// Whose file it is.
        volume: VolumeId,
        /// The file.
        file: FileName,
    },
    /// Asks for `Vacancy` now, and at each change. Send it again on learning of a later epoch.
    Watch {
        /// The volume. A link watches only the last that it named.
        volume: VolumeId,
        /// The latest that the caller knows of, or 0. A store that knows only an earlier one reads the head.
        epoch: u64,
    },
    /// A peer asks where a head's record is. Answered with `Located`.
    Locate {
        /// The volume.
        volume: VolumeId,
        /// Its head.
        head: Digest,
    },
    /// A peer names volumes that both stores should know. Answered with `Unknown`, if any is.
    Offer(Vec<(VolumeId, GroupId)>),
    /// A peer passes on the signed manifest of a volume.
    Introduce {
        /// The encoded manifest, which the receiver verifies.
        warrant: Bytes,
        /// The receiver should keep a copy even if it is a spare, since a home is silent.
        is_needed: bool,
    },
    /// A tool asks whether the store holds a head. The store looks at its disk, and answers with `Counted`.
    Count {
        /// The volume.
        volume: VolumeId,
        /// Its head.
        head: Digest,
    },
    /// A tool asks what the store believes of its volumes. Answered with `Surveyed`.
    Survey {
        /// The last volume of the previous answer.
        after: Option<VolumeId>,
    },
    /// A peer that wants to give up its copy asks a home the same as `Count`. Answered with `Covered`.
    AskCover {
        /// The peer's name for this question. See also [`SECONDING`](crate::SECONDING).
        id: u64,
        /// The volume.
        volume: VolumeId,
        /// Its head.
        head: Digest,
    },
    /// In place of a beat, from an owner that the mesh leaves unanswered. It keeps a standby out only while the
    /// mesh is slow to answer the store too.
    Waiting,
    /// A tool asks whether the store still has all that its machine gave receipts for, past each of these heads.
    /// Answered with `Receipts`. A store of release 0.7 hangs up.
    AskReceipts(Vec<HeadPosition>),
}

/// Part of a file. A store takes bytes that it has already, so a new link may start a file again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePiece {
    /// Its counter is at least the owner's epoch.
    pub file: FileName,
    /// In a log it may be past the store's end, and the store then fetches the gap from its peers.
    pub offset: u64,
    /// What these bytes complete.
    pub completes: Completes,
    /// The owner's last write that the mesh has acked.
    pub acked: Option<Digest>,
    /// At most [`MAX_PIECE`].
    pub bytes: Bytes,
}

impl FilePiece {
    /// Whether the owner sends the next piece without waiting for this one's answer, so that one sync can serve both.
    /// No append ends on such a piece. A store of release 0.7 does not wait, and syncs more often.
    pub fn has_more_behind(&self) -> bool {
        self.completes == Completes::Nothing && self.bytes.len() == SMALL_PIECE.get()
    }
}

/// What a piece completes, so that a store can check it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completes {
    /// More of the file or the record is to come.
    Nothing,
    /// A checkpoint or a segment, with this BLAKE3 hash. Answered with `Filed`.
    File(Hash),
    /// A log's record, with this digest. Answered with `Receipt`, once the store has all that it needs. A
    /// store that lags skips the receipts of states before the last acked one.
    State(Digest),
}

impl StoreMessage for ToStore {
    fn is_bounded(&self) -> bool {
        let fits = |offset: u64, length| length <= MAX_PIECE && offset <= i64::MAX as u64 / 2;
        match self {
            Self::Append(piece) => fits(piece.offset, piece.bytes.len()),
            Self::Read { offset, length, .. } => fits(*offset, *length as usize),
            Self::Offer(volumes) => volumes.len() <= MAX_VOLUMES_LISTED,
            Self::AskReceipts(heads) => heads.len() <= MAX_VOLUMES_LISTED,
            _ => true,
        }
    }
}
