//! Advances that voters hold outside the log, and what a record makes of them.

use super::row::ClaimantToken;
use super::{Row, StateMachine};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::transfer::Binding;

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

/// What an owner's claim says of who may claim next. A voter that accepts a tip before it has the
/// claim keeps these too, since its log may be the only one that a recovery can trust.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Guards {
    security_version: u32,
    claimant: ClaimantToken,
}

impl Guards {
    pub fn of(owner: &Caller) -> Self {
        Self { security_version: owner.sender.security_version, claimant: owner.into() }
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

    /// Whether the entry that began `ballot` is yet to be applied.
    pub fn is_future(&self, volume: VolumeId, ballot: Ballot) -> bool {
        matches!(tense(ballot, &self.row(volume).volume_state), Tense::Future)
    }

    /// No ballot in this state began after this index.
    pub fn last_ballot_index(&self) -> u64 {
        self.last_ballot_index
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
    pub fn fold_recovered(&mut self, volume: VolumeId, tip: Tip, guards: Option<Guards>) {
        if let Some(row) = self.recovered(volume, tip, guards) {
            self.set(volume, row);
        }
    }

    /// The row that a recovery would make of `tip`, if that changes it.
    ///
    /// If hosts have cut their logs, this state may lack the claim or the import behind the tip.
    /// The tip still counts, so that one honest holder of a write is enough to keep it, and its
    /// `guards` stand in for the claim. A cell below level 3 kept none.
    pub fn recovered(&self, volume: VolumeId, tip: Tip, guards: Option<Guards>) -> Option<Row> {
        if !self.is_future(volume, tip.ballot) || Bug::RecoveryIgnoresLaterBallot.is_planted() {
            return self.folded(volume, tip);
        }
        let row = self.row(volume);
        let known = match row.volume_state {
            VolumeState::Live(record) => record,
            _ => row.exported.as_deref().copied().unwrap_or(Record::UNBORN),
        };
        let Tip { ballot: Ballot { moves, epoch }, counter, digest } = tip;
        let mut record = Record { counter, digest, owner: None, epoch, moves, ..known };
        let mut binding = row.binding;
        if let Some(guards) = guards.filter(|_| !Bug::RecoveryDropsGuards.is_planted()) {
            record.security_version = guards.security_version.max(known.security_version);
            binding = Binding::from(guards.claimant);
        }
        // The volume may have been to a cell that sent it back with an older record.
        let winds_back =
            matches!(row.volume_state, VolumeState::Live(_)) && !record.follows(&known);
        (!winds_back).then(|| Row::new(VolumeState::Live(record), binding))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Operation, State};
    use tallyguard_protocol::ids::{MachineTag, OwnerId, ProgramId};
    use tallyguard_protocol::record::{Command, Sender};

    const VOLUME: VolumeId = VolumeId([1; 16]);
    const NUMBERS: [u64; 6] = [0, 20_000, 20_001, 1_000_000, 1 << 48, u64::MAX];

    fn holding(volume_state: VolumeState, generation: u16) -> StateMachine {
        let mut state = State::blank_at(3);
        state.generation = generation;
        state.rows.insert(VOLUME, Row::new(volume_state, Binding::default()));
        StateMachine::new(state)
    }

    /// Whether a new launch wins the volume.
    fn claim(state_machine: &mut StateMachine) -> bool {
        let VolumeState::Live(head) = state_machine.volume_state(VOLUME) else { return false };
        let sender = Sender { owner: OwnerId([9; 16]), security_version: 1, native: false };
        let (program, machine) = (ProgramId::new("test"), MachineTag([0; 8]));
        state_machine.execute(&Operation {
            volume: VOLUME,
            sender,
            command: Command::Claim { epoch: head.epoch, digest: head.digest },
            claimant: ClaimantToken { program, signer_serial: 1, machine },
        });
        matches!(state_machine.volume_state(VOLUME), VolumeState::Live(it) if it.owner == Some(sender.owner))
    }

    #[test]
    fn an_unsound_record_that_release_0_2_imported_fails_its_claims_until_a_recovery() {
        let record = Record { counter: 20_000, epoch: 1_000_000, moves: 1, ..Record::UNBORN };
        let claims =
            [0, 1].map(|generation| claim(&mut holding(VolumeState::Live(record), generation)));
        assert_eq!(claims, [false, true]);
    }

    /// A forged log can offer any tip, for any record. The assertions are in `set`.
    #[test]
    fn no_recovered_tip_winds_a_record_back_or_stops_the_claim_after_it() {
        let pairs =
            || NUMBERS.into_iter().flat_map(|epoch| NUMBERS.map(|counter| (epoch, counter)));
        let (mut raised, owner) = (0, Some(OwnerId([1; 16])));
        for (epoch, counter) in pairs() {
            let record = Record { epoch, counter, owner, moves: 1, ..Record::UNBORN };
            let before = holding(VolumeState::Live(record), 1);
            for ((epoch, counter), moves) in
                pairs().flat_map(|it| [0, 1, 2].map(|moves| (it, moves)))
            {
                let tip = Tip { ballot: Ballot { moves, epoch }, counter, digest: Digest([7; 32]) };
                let mut after = before.clone();
                after.fold_recovered(VOLUME, tip, None);
                let VolumeState::Live(found) = after.volume_state(VOLUME) else {
                    panic!("{tip:?}")
                };
                assert!(found.follows(&record), "{tip:?}");
                raised += usize::from(found != record);
                claim(&mut after);
            }
        }
        assert!(raised > 0);
    }
}
