//! Whether the store could give the next receipt. Old files do not show that, so it tries its disk and the mesh.
//!
//! An unfit store counts for no tool, peer or metric. It still serves reads and boots, and takes what appends it can.

mod headroom;
mod pace;

pub(crate) use headroom::room_for_a_rewrite;
pub(crate) use pace::LATE_SYNC;

use crate::ShelfReply;
use crate::wake::NextWake;
use headroom::{Headroom, spare_room};
use pace::DiskPace;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{fmt, io};
use tallyguard_protocol::head_reader::{ReadHead, StoreRefusal};
use tallyguard_protocol::ids::{CellId, VolumeId};

/// A disk or a mesh that takes longer has failed. A tool waits five seconds for its count.
const PATIENCE: Duration = Duration::from_secs(3);
/// An owner that has its link gets receipts without the mesh, so the metrics wait longer. No count does, since that
/// owner may be the next thing to stop.
const PATIENCE_WITH_AN_OWNER: Duration = Duration::from_secs(60);
/// A count takes a result of this age. Anyone can ask, so these also bound the syncs and readings that counts cost.
const FRESH_PROBE: Duration = Duration::from_millis(100);
const FRESH_READING: Duration = Duration::from_secs(1);
/// A volume's look takes a result of this age.
const RECENT: Duration = Duration::from_secs(45);

/// Why a store could not give the next receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unfitness {
    /// A small write has failed, or cannot be read back.
    DiskFails,
    /// It has not ended.
    DiskStalls,
    /// The disk has next to no room, or too little for the running volumes' next checkpoints.
    DiskIsFull,
    /// The store cannot learn who owns a volume, since the mesh refuses it.
    Refused(StoreRefusal),
    /// Or since the mesh does not answer.
    MeshIsSilent,
}

impl fmt::Display for Unfitness {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::DiskFails => f.write_str("the store cannot write to its disk, or read from it"),
            Self::DiskStalls => f.write_str("the store's disk has stalled"),
            Self::DiskIsFull => f.write_str("the store's disk is full"),
            Self::Refused(why) => why.fmt(f),
            Self::MeshIsSilent => f.write_str("the mesh does not answer the store"),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    /// A slow disk is still fit.
    pub pace: DiskPace,
    pub headroom: Headroom,
    disk: FitnessCheck,
    mesh: FitnessCheck,
    /// No probe that began since then has succeeded.
    unproved_since: Option<Duration>,
    /// How many of the volumes' failures a probe has followed.
    failures_probed: u64,
    /// By the cell that a volume's manifest names, since a host can be cut off from one alone.
    cells: BTreeMap<CellId, CellContact>,
    /// The volumes whose counts wait for a result, and those that have yet to hear of one.
    waiting: BTreeSet<VolumeId>,
    woken: BTreeSet<VolumeId>,
}

#[derive(Debug, Default)]
struct CellContact {
    /// When the store last asked for a head only to see whether it gets one.
    sounded_at: Option<Duration>,
    answered_at: Option<Duration>,
}

impl CellContact {
    fn has_answered_within(&self, age: Duration, of: Duration) -> bool {
        self.answered_at.is_some_and(|at| of <= at + age)
    }
}

#[derive(Debug, Default)]
struct FitnessCheck {
    /// Since then it has been tried, with no result.
    open_since: Option<Duration>,
    ended_at: Option<Duration>,
    fault: Option<Unfitness>,
}

impl FitnessCheck {
    fn is_overdue(&self, patience: Duration, now: Duration) -> bool {
        self.open_since.is_some_and(|since| since + patience <= now)
    }

    fn has_ended_within(&self, age: Duration, of: Duration) -> bool {
        self.ended_at.is_some_and(|at| of <= at + age)
    }
}

/// Why the store tries its disk and the mesh.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckCause {
    Count,
    Look,
}

impl CheckCause {
    fn oldest_result(self, for_a_count: Duration) -> Duration {
        if self == Self::Count { for_a_count } else { RECENT }
    }
}

/// The store has yet to learn whether it is fit.
#[derive(Debug)]
pub(crate) struct FitnessUnknown;

impl Fitness {
    /// By the last results, for a volume whose owner is or is not linked to the store.
    pub fn fault(&self, has_owner: bool, now: Duration) -> Option<Unfitness> {
        let patience = if has_owner { PATIENCE_WITH_AN_OWNER } else { PATIENCE };
        let silence = self.mesh.is_overdue(patience, now).then_some(Unfitness::MeshIsSilent);
        let shortage = self.headroom.is_short().then_some(Unfitness::DiskIsFull);
        self.mesh.fault.or(self.disk_fault(now)).or(shortage).or(silence)
    }

    pub fn disk_fault(&self, now: Duration) -> Option<Unfitness> {
        self.disk.is_overdue(PATIENCE, now).then_some(Unfitness::DiskStalls).or(self.disk.fault)
    }

    pub fn disk_has_failed_for(&self, now: Duration) -> Duration {
        let since = self.unproved_since.filter(|_| self.disk_fault(now).is_some());
        since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether to try the disk now, since it has a fault or the volumes' count of `failures` has risen.
    pub fn doubts_the_disk(&mut self, failures: u64, now: Duration) -> bool {
        let has_failed = std::mem::replace(&mut self.failures_probed, failures) < failures;
        (has_failed || self.disk.fault.is_some()) && self.begins_a_probe(CheckCause::Count, now)
    }

    /// By results that are fresh for a count that came at `asked_at`. Until those come, it has the volume woken.
    pub fn is_fit_for_a_count(
        &mut self,
        (volume, cell, asked_at): (VolumeId, CellId, Duration),
        now: Duration,
        wake: &mut NextWake,
    ) -> Result<bool, FitnessUnknown> {
        // An unanswered question may be for a cell that is gone, so the count's own always gets a chance.
        let knows_the_mesh =
            self.cells.get(&cell).is_some_and(|it| it.has_answered_within(FRESH_READING, asked_at))
                || self.mesh.is_overdue(PATIENCE, now) && wake.is_due(asked_at + FRESH_READING);
        if knows_the_mesh && self.disk.has_ended_within(FRESH_PROBE, asked_at) {
            return Ok(self.fault(false, now).is_none());
        }
        if self.disk.is_overdue(PATIENCE, now) || wake.is_due(asked_at + PATIENCE) {
            return Ok(false);
        }
        self.waiting.insert(volume);
        Err(FitnessUnknown)
    }

    /// Whether to try the disk now.
    pub fn begins_a_probe(&mut self, cause: CheckCause, now: Duration) -> bool {
        let is_fresh = self.disk.has_ended_within(cause.oldest_result(FRESH_PROBE), now);
        let begins = !is_fresh && self.disk.open_since.is_none();
        if begins {
            self.disk.open_since = Some(now);
            self.unproved_since.get_or_insert(now);
        }
        begins
    }

    /// The same for a cell, which is tried by reading any head in it.
    pub fn begins_a_reading(&mut self, cell: CellId, cause: CheckCause, now: Duration) -> bool {
        let contact = self.cells.entry(cell).or_default();
        let is_due = !contact.has_answered_within(cause.oldest_result(FRESH_READING), now)
            && contact.sounded_at.is_none_or(|at| at + FRESH_READING <= now);
        if is_due {
            contact.sounded_at = Some(now);
        }
        is_due
    }

    pub fn note_answer(&mut self, cell: CellId, now: Duration) {
        self.cells.entry(cell).or_default().answered_at = Some(now);
    }

    pub fn note_question(&mut self, now: Duration) {
        self.mesh.open_since.get_or_insert(now);
    }

    pub fn take_reading(&mut self, head: ReadHead, now: Duration) {
        let fault = if let ReadHead::Refused(why) = head { Some(why) } else { None };
        self.mesh = self.ended(fault.map(Unfitness::Refused), now);
    }

    pub fn take_probe(&mut self, result: io::Result<ShelfReply>, now: Duration) {
        let fault = match result {
            Ok(ShelfReply::Room { free, size }) => {
                self.headroom.spare = spare_room(free, size);
                self.headroom.spare.is_none().then_some(Unfitness::DiskIsFull)
            }
            Err(it) if it.kind() == io::ErrorKind::StorageFull => Some(Unfitness::DiskIsFull),
            _ => Some(Unfitness::DiskFails),
        };
        self.unproved_since.take_if(|_| fault.is_none());
        self.disk = self.ended(fault, now);
    }

    fn ended(&mut self, fault: Option<Unfitness>, now: Duration) -> FitnessCheck {
        self.woken.append(&mut self.waiting);
        FitnessCheck { open_since: None, ended_at: Some(now), fault }
    }

    /// A volume whose count may now have its answer.
    pub fn next_woken(&mut self) -> Option<VolumeId> {
        self.woken.pop_first()
    }
}
