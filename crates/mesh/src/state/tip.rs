//! Advances that voters hold outside the log, and what a record makes of them.

use super::{Row, StateMachine};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};

/// One owner's hold on a volume in one cell. Later holds compare higher.
///
/// An owner keeps its epoch when its volume moves, but a cell forgets its tips. So a volume that
/// has left and come back needs a new ballot, or a lagging voter could ack what it then forgets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub moves: u32,
    pub epoch: u64,
}

impl Ballot {
    pub(crate) fn of(record: &Record) -> Self {
        Self { moves: record.moves, epoch: record.epoch }
    }
}

/// An advance. Of two for one volume, the higher makes the other needless.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tip {
    pub ballot: Ballot,
    pub counter: u64,
    pub digest: Digest,
}

impl Tip {
    pub(crate) fn of(record: &Record) -> Self {
        Self { ballot: Ballot::of(record), counter: record.counter, digest: record.digest }
    }
}

/// How a ballot stands to what a member has applied.
enum Tense<'a> {
    /// Its owner has lost the volume for good.
    Past,
    Current(&'a Record),
    /// The member lags, and has yet to apply the entry that began it.
    Future,
}

fn tense(ballot: Ballot, volume_state: &VolumeState) -> Tense<'_> {
    match volume_state {
        VolumeState::Unknown => Tense::Future,
        VolumeState::Live(record) if ballot > Ballot::of(record) => Tense::Future,
        VolumeState::Live(record) if ballot == Ballot::of(record) && record.owner.is_some() => {
            Tense::Current(record)
        }
        VolumeState::Moved { moves, .. } if ballot.moves > *moves => Tense::Future,
        VolumeState::Live(_) | VolumeState::Moved { .. } | VolumeState::Destroyed => Tense::Past,
    }
}

impl StateMachine {
    /// Whether a voter must refuse the owner of `ballot`.
    ///
    /// Applying slowly must delay no write. So it overlooks the freezes up to `settled`, which the
    /// coordinator has seen end. It also accepts a ballot that it has not heard of: the coordinator
    /// has seen that ballot unfrozen, and so past every freeze that this voter knows.
    pub fn shuts_out(&self, volume: VolumeId, ballot: Ballot, settled: u64) -> bool {
        match tense(ballot, &self.row(volume).volume_state) {
            Tense::Past => true,
            Tense::Current(_) => self.state.freezes.has_frozen_after(settled, volume),
            Tense::Future => false,
        }
    }

    /// Whether `tip` can never raise the volume's record.
    pub fn is_past(&self, volume: VolumeId, tip: Tip) -> bool {
        let row = self.row(volume);
        match tense(tip.ballot, &row.volume_state) {
            Tense::Past => true,
            Tense::Current(record) => !self.is_raised_by(tip, row, record),
            Tense::Future => false,
        }
    }

    /// Raises the record to `tip`, if that is still its owner's. Any tip may be folded at any time:
    /// its write is on the owner's disk, and is in doubt at the least.
    pub(super) fn fold(&mut self, volume: VolumeId, tip: Tip) {
        if let Some(row) = self.folded(volume, tip) {
            self.set(volume, row);
        }
    }

    /// Folds the highest tip that a recovery found for `volume` in any member's log.
    pub fn fold_recovered(&mut self, volume: VolumeId, tip: Tip) {
        if let Some(row) = self.recovered(volume, tip) {
            self.set(volume, row);
        }
    }

    /// The row that a recovery would make of `tip`, if that changes it.
    ///
    /// If hosts have cut their logs, this state may lack the claim or the import behind the tip.
    /// The tip still counts, so that one honest holder of a write is enough to keep it.
    pub fn recovered(&self, volume: VolumeId, tip: Tip) -> Option<Row> {
        let row = self.row(volume);
        let is_future = matches!(tense(tip.ballot, &row.volume_state), Tense::Future);
        if !is_future || Bug::RecoveryIgnoresLaterBallot.is_planted() {
            return self.folded(volume, tip);
        }
        let known = match row.volume_state {
            VolumeState::Live(record) => record,
            _ => row.exported.as_deref().copied().unwrap_or(Record::UNBORN),
        };
        let Tip { ballot: Ballot { moves, epoch }, counter, digest } = tip;
        let record = Record { counter, digest, owner: None, epoch, moves, ..known };
        Some(Row::new(VolumeState::Live(record), row.binding))
    }

    fn folded(&self, volume: VolumeId, tip: Tip) -> Option<Row> {
        let row = self.row(volume);
        let Tense::Current(record) = tense(tip.ballot, &row.volume_state) else { return None };
        let raised = Record { counter: tip.counter, digest: tip.digest, ..*record };
        self.is_raised_by(tip, row, record)
            .then(|| Row::new(VolumeState::Live(raised), row.binding))
    }

    fn is_raised_by(&self, tip: Tip, row: &Row, record: &Record) -> bool {
        tip.counter > record.counter && !self.state.rules.has_closed_out(row.binding, record)
    }
}
