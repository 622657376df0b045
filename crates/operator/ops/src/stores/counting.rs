//! What [a survey](super::survey) has found of one volume, and what follows from that.

use crate::records::register::RegisteredCopies;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::BTreeSet;
use std::fmt;
use tallyguard_copies::{CopyStatus, Shortfall};
use tallyguard_protocol::group::{COPIES, GroupId, ZoneIndex};
use tallyguard_protocol::ids::{Digest, PublicKey};
use tallyguard_protocol::record::Record;

pub struct CopyCount {
    pub volume: RegisteredCopies,
    pub head: CountedHead,
    pub named: NamedGroup,
    /// The number of the group that is counted: the head's if that is known, or else the one last signed.
    pub group: u32,
    /// Each member of that group, if the volume may have copies.
    pub stores: Vec<CountedStore>,
}

/// What the cells say of a volume.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CountedHead {
    Live {
        record: Record,
        /// Nobody may have claimed it since a recovery.
        is_recovered: bool,
    },
    /// It has never been launched, or a recovery has lost its record.
    Unknown,
    Destroyed,
    /// Its cell was lost and has been given up, so it can never boot again.
    LostWithCell,
    /// Why it could not be read.
    Unread(String),
}

/// The group that a volume's head names. One zone's word is never enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NamedGroup {
    /// The head is empty, or two zones do not agree.
    Unknown,
    /// The head is from when the volume had one copy.
    None,
    Planned(GroupId),
    /// This mesh directory has not planned it.
    Unplanned(GroupId),
}

pub struct CountedStore {
    pub machine: PublicKey,
    pub zone: ZoneIndex,
    /// Its zone in the config, which may no longer be as the group has it.
    pub listed_zone: Option<String>,
    /// None if it holds the head, and could take the next write.
    pub lacks: Option<CopyLack>,
    pub status: Option<CopyStatus>,
    pub receipts: OldReceipts,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CopyLack {
    /// Why it was not heard.
    Down(String),
    Says(Shortfall),
}

/// Whether a write could still be acked on the strength of files that this machine no longer has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OldReceipts {
    Harmless,
    Usable,
    /// The store is down, or of release 0.7.
    Untold,
}

impl fmt::Display for CopyLack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Down(why) => write!(f, "it is down: {why}"),
            Self::Says(why) => why.fmt(f),
        }
    }
}

impl CountedStore {
    /// Whether it has checked the head against its files, and neither has it nor is fetching it.
    pub fn has_looked_in_vain(&self) -> bool {
        use Shortfall::{Behind, Damaged, Nothing, Spare};
        matches!(self.lacks, Some(CopyLack::Says(Nothing | Behind | Damaged | Spare)))
    }

    pub fn owner(&self) -> Option<PublicKey> {
        self.status.as_ref()?.owner
    }
}

/// How many zones these are in, both by their group and by the config.
pub fn zones_of<'a>(stores: impl Iterator<Item = &'a CountedStore>) -> usize {
    let (planned, listed): (BTreeSet<_>, BTreeSet<_>) =
        stores.map(|it| (it.zone, &it.listed_zone)).unzip();
    planned.len().min(listed.len())
}

impl CopyCount {
    pub fn record(&self) -> Option<Record> {
        match self.head {
            CountedHead::Live { record, .. } => Some(record),
            _ => None,
        }
    }

    /// Whether some store's files prove a later ack than the mesh has.
    pub fn is_frozen(&self) -> bool {
        self.stores.iter().any(|it| it.lacks == Some(CopyLack::Says(Shortfall::Frozen)))
    }

    /// Whether it may have data to keep. A recovery can make a record unknown or unclaimed again.
    pub fn needs_copies(&self) -> bool {
        match self.head {
            CountedHead::Live { record, .. } => record.epoch > 0 || self.is_frozen(),
            CountedHead::Unknown => self.is_frozen(),
            CountedHead::Destroyed | CountedHead::LostWithCell => false,
            CountedHead::Unread(_) => true,
        }
    }

    pub fn has_data(&self) -> bool {
        self.record().is_some_and(|it| it.digest != Digest::EMPTY)
    }

    /// Whether every store has answered, and none has the head or can get it.
    pub fn is_without_holder(&self) -> bool {
        self.stores.iter().all(CountedStore::has_looked_in_vain)
    }

    /// Why nothing can be said of its copies.
    pub fn problem(&self) -> Option<String> {
        match (&self.head, self.named) {
            (CountedHead::Unread(why), _) => Some(why.clone()),
            (_, NamedGroup::Unplanned(GroupId { number, .. })) => Some(format!(
                "volume {:?} is kept by a group {number} that this mesh directory has not planned; \
                 merge in the one that has",
                self.volume.name
            )),
            _ => None,
        }
    }

    /// For a command that is about this volume alone.
    pub fn unless_problem(self) -> Result<Self> {
        self.problem().map_or(Ok(self), |why| Err(invalid!("{why}")))
    }

    pub fn holders(&self) -> impl Iterator<Item = &CountedStore> {
        self.stores.iter().filter(|store| store.lacks.is_none())
    }

    pub fn zones(&self) -> usize {
        zones_of(self.holders())
    }

    /// The stores whose lost files may have given receipts that can still be used.
    pub fn forgetful(&self) -> impl Iterator<Item = &CountedStore> {
        self.stores.iter().filter(|store| store.receipts == OldReceipts::Usable)
    }

    /// Whether it would outlast whatever one zone does.
    pub fn is_healed(&self) -> bool {
        self.zones() == COPIES && self.forgetful().next().is_none()
    }

    /// The machine of the owner that is linked to its stores.
    pub fn owner(&self) -> Option<PublicKey> {
        self.holders().find_map(CountedStore::owner)
    }
}

/// The register's entry for a volume that must have copies.
pub fn registered_with_copies(mesh: &MeshDir, name: &str) -> Result<RegisteredCopies> {
    let (_, entry) = crate::volumes::registered(mesh, &[name.into()])?.remove(0);
    let copies = entry.copies.ok_or_else(|| {
        invalid!(
            "volume {name:?} has one copy, which is wherever its --disk is, or has been retired"
        )
    })?;
    Ok(RegisteredCopies { name: name.into(), home: entry.home, copies })
}
