//! What a store sends.

use crate::{MAX_PIECE, MAX_VOLUMES_LISTED, ReceiptReport, StoreMessage};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use tallyguard_layout::{FileName, GroupId, Listed};
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Digest, Hash, PublicKey, VolumeId};

/// A message from a store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromStore {
    /// The store has synced, and checked by hash, everything that this digest needs. It counts for no other.
    Receipt {
        /// What was asked about, or what an append completed.
        digest: Digest,
        /// In answer to `Ask`: the last log, up to that record. An empty volume has none.
        log: Option<Listed>,
    },
    /// The store cannot give a receipt for the head that it was asked about, or not yet. To an owner, it says that
    /// this record has waited long for the disk, which a launch of release 0.7 ignores.
    Lacks {
        /// That head.
        digest: Digest,
        /// Why.
        why: Shortfall,
    },
    /// The store has accepted the launch as the owner. It says this again if a spare begins to stand in. Such a spare
    /// also tells the launches that have not claimed, which one of release 0.7 ignores.
    Keeps {
        /// Whether it keeps a copy. Send no appends to a store that does not.
        is_holder: bool,
    },
    /// One append of this link has left the store's memory. That promises nothing of the disk. The appends
    /// of one file are answered in order, and before the `Receipt` or `Filed` that follows from them.
    Taken {
        /// The append's file.
        file: FileName,
        /// Its offset and its length, added.
        end: u64,
    },
    /// This checkpoint or segment is synced, and has this hash.
    Filed {
        /// The file.
        file: FileName,
        /// Of all its bytes.
        hash: Hash,
    },
    /// The answer to a read. It is short if the store has no more of the file, and empty if it has none.
    Bytes {
        /// The read's.
        id: u64,
        /// A hostile host can change them, so check their hash.
        bytes: Bytes,
    },
    /// Whether a standby may take the watched volume.
    Vacancy(Vacancy),
    /// The answer to `Locate`. A frozen store also sends it to a boot, before it answers `Ask`. It then names a log
    /// that proves a later ack than the head's, up to the last record. A launch of release 0.7 ignores that.
    Located {
        /// The volume.
        volume: VolumeId,
        /// The head that was asked about.
        head: Digest,
        /// Its log, up to its record, if the store has that. Nothing is said of the other files.
        log: Option<Listed>,
    },
    /// Those of the offered volumes that the store wants introduced.
    Unknown(Vec<VolumeId>),
    /// The answer to `Count`. An owner gets it unasked, with `Unusable` when the store's disk turns slow, and with
    /// nothing lacking when that ends. A launch of release 0.7 ignores that.
    Counted {
        /// The volume.
        volume: VolumeId,
        /// None if the store holds that head, or the head that has since replaced it.
        lacks: Option<Shortfall>,
        /// None if the store has never heard of the volume.
        status: Option<CopyStatus>,
    },
    /// The next volumes, in the order of their ids. It is empty after the last.
    Surveyed(Vec<CopyStatus>),
    /// The link's last message. A link that ends without one may be dialled again at once.
    Refused(LinkRefusal),
    /// The store misses the owner's beats, and the mesh has just answered it. So an owner that waits for
    /// the mesh should ask again now, or a standby will take over. From a spare that has had no beats, it asks for them.
    Missed,
    /// The answer to `AskCover`.
    Covered {
        /// The question's.
        id: u64,
        /// The volume.
        volume: VolumeId,
        /// None unless the store holds that head, or the head that has since replaced it.
        cover: Option<Cover>,
    },
    /// The manifests of an offered volume, whose group no longer has the peer. To a boot, before the answer to
    /// `Ask`, it is the [`GroupNews`] of the boot's group or a [`LargerSpace`], which a launch of release 0.7 ignores.
    Superseded(Bytes),
    /// The answer to `AskReceipts`, in the order of its heads.
    Receipts(Vec<ReceiptReport>),
}

/// What a store knows of a boot's group. The default is all that its silence may be taken for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct GroupNews {
    /// For each zone, whether a later group has another machine there.
    pub changed_zones: [bool; COPIES],
    /// The store has read the head since the boot asked, from a cell that its host's export lists. So it has missed no drain.
    pub has_new_export: bool,
}

impl GroupNews {
    /// One byte for each zone, and one for the export.
    pub fn encode(self) -> Bytes {
        let flags = self.changed_zones.into_iter().chain([self.has_new_export]);
        Bytes::from_iter(flags.map(u8::from))
    }

    /// None if the length is wrong.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let flags = <[u8; COPIES + 1]>::try_from(bytes).ok()?;
        let [changed_zones @ .., has_new_export] = flags.map(|it| it != 0);
        Some(Self { changed_zones, has_new_export })
    }
}

/// The bytes of a signed space that is larger than a boot's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LargerSpace(pub u64);

impl LargerSpace {
    /// Its length tells it from [`GroupNews`].
    pub fn encode(self) -> Bytes {
        Bytes::from_iter(self.0.to_le_bytes())
    }

    /// None if the length is wrong.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self(u64::from_le_bytes(bytes.try_into().ok()?)))
    }
}

/// A home's word that it holds a head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// The group that the head names.
    pub group: GroupId,
    /// The volume's owner has a link to the home.
    pub has_owner: bool,
}

/// Why a store gives no receipt for a head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortfall {
    /// It is fetching from its peers, and will say more when that ends.
    Mending,
    /// It has no file of the volume, and no peer that answers has the head.
    Nothing,
    /// Its logs end before the head, and no peer that answers has the rest.
    Behind,
    /// Its files are damaged or lead elsewhere, and no peer that answers has sound ones.
    Damaged,
    /// The head has moved on, so read it again.
    Passed,
    /// Its files prove a later ack than the mesh has. It deletes nothing, and gives no receipts.
    Frozen,
    /// It is a spare that does not stand in, or that was asked about an empty volume.
    Spare,
    /// The volume is destroyed, or the store cannot read its files. To a tool or a peer it also says that the store
    /// could not give the next receipt, for a fault of its disk or since it cannot read the head.
    Unusable,
}

/// One store's word on whether a volume's owner lives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    /// The latest that the store knows of. It is 0 if the volume has never been claimed.
    pub epoch: u64,
    /// That epoch's owner has left, has an earlier group than the standby, or was silent both before and after an
    /// answer from the mesh.
    pub is_vacant: bool,
}

/// What a store believes of one volume.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The volume.
    pub volume: VolumeId,
    /// The latest head that the store knows of.
    pub head: Option<Digest>,
    /// None if it holds that head.
    pub lacks: Option<Shortfall>,
    /// The group that is named by the last head whose record the store has had.
    pub group: Option<GroupId>,
    /// What its files take.
    pub bytes: u64,
    /// The signed quota.
    pub space: u64,
    /// The machine of the owner that is linked to the store.
    pub owner: Option<PublicKey>,
}

/// Why a store ends a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkRefusal {
    /// The caller's machine or the store's is not in the volume's group.
    NotInGroup,
    /// The store has too little room left to reserve the volume's quota.
    NoRoom,
    /// The volume's files would pass its quota.
    OverQuota,
    /// The mesh names another owner. Only the mesh's own word may end a launch.
    NotOwner,
    /// See [`Shortfall::Frozen`].
    Frozen,
    /// The mesh says that the volume is destroyed.
    Destroyed,
    /// The store's disk has failed, or has lost files. It will look at it afresh.
    DiskFailed,
    /// The caller has broken a rule or a limit of this crate.
    BadRequest,
    /// The head names a later group than the launch's manifest, so that could never claim the volume.
    GroupIsReplaced,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Mending => "it is fetching files from its peers",
            Self::Nothing => "it has no file of the volume",
            Self::Behind => "its copy is old",
            Self::Damaged => "its copy is damaged",
            Self::Passed => "the volume has been written to since",
            Self::Frozen => "its files prove that the mesh has lost writes",
            Self::Spare => "it is a spare",
            Self::Unusable => "its disk fails or is full, it may not use the volume's files, or the cell does not serve it",
        })
    }
}

impl fmt::Display for LinkRefusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::NotInGroup => "the volume's group does not list both machines",
            Self::NoRoom => "the store has no room to reserve the volume's space",
            Self::OverQuota => "the volume's files would pass its signed space",
            Self::NotOwner => "the mesh names another owner",
            Self::Frozen => "the store's files prove that the mesh has lost writes",
            Self::Destroyed => "the volume is destroyed",
            Self::DiskFailed => "the store's disk is full, has failed, or has lost files",
            Self::BadRequest => "the store was sent a message that breaks its rules",
            Self::GroupIsReplaced => "the volume has gone to a later group of stores",
        })
    }
}

impl StoreMessage for FromStore {
    fn is_bounded(&self) -> bool {
        match self {
            Self::Bytes { bytes, .. } => bytes.len() <= MAX_PIECE,
            Self::Unknown(volumes) => volumes.len() <= MAX_VOLUMES_LISTED,
            Self::Surveyed(volumes) => volumes.len() <= MAX_VOLUMES_LISTED,
            Self::Receipts(reports) => reports.len() <= MAX_VOLUMES_LISTED,
            _ => true,
        }
    }
}
