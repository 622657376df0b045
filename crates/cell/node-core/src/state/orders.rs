//! Carrying out the operator's orders, once each and in sequence.

use super::freezes::DeferredChange;
use super::policy::raise;
use super::{Row, State, StateMachine, Vetted};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use tallyguard_protocol::cell::MAX_VOLUMES;
use tallyguard_protocol::ids::{Hash, ProgramId, VolumeId};
use tallyguard_protocol::leavers::leaver_entry;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::{
    Action, LISTED_ORDERS, ListedOrder, MAX_ORDER_VOLUMES, MovingVolume, OrderRefused, SignedOrder,
};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::{Binding, MoveOrder};

pub(crate) type Outcome = Result<(), OrderRefused>;

/// The latest order, kept so that a repeat gets the same receipt.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct DecidedOrder {
    pub sequence: u64,
    pub hash: Hash,
    /// None while its volumes are frozen.
    pub outcome: Option<Outcome>,
}

/// The oldest first. An operator whose receipt was lost learns here what became of the order.
pub(super) type LatestOrders = VecDeque<ListedOrder>;

impl State {
    pub fn latest_orders(&self) -> Vec<ListedOrder> {
        self.level_3.iter().flat_map(|added| added.orders.iter().cloned()).collect()
    }

    fn begin_order(&mut self, signed: &SignedOrder, hash: Hash) {
        let order = signed.unverified();
        self.last_order = Some(DecidedOrder { sequence: order.sequence, hash, outcome: None });
        let Some(added) = &mut self.level_3 else { return };
        if added.orders.len() == LISTED_ORDERS {
            added.orders.pop_front();
        }
        added.orders.push_back(ListedOrder {
            sequence: order.sequence,
            hash,
            kind: OrderKind::of(&order.action),
            signer: signed.delegation().key,
            signer_serial: signed.signer_serial(),
            outcome: None,
        });
    }

    /// Gives the last order this outcome, unless it has one.
    pub(super) fn decide_last_order(&mut self, outcome: Outcome) {
        if let Some(listed) = self.level_3.as_mut().and_then(|added| added.orders.back_mut()) {
            listed.outcome.get_or_insert_with(|| outcome.clone());
        }
        if let Some(last) = &mut self.last_order {
            last.outcome.get_or_insert(outcome);
        }
    }

    /// What to sign for `subject`, once it has had its whole effect.
    ///
    /// Call it after every entry from the subject's own on. It keeps `so_far` up to date, since a
    /// later order may take the subject's place in the state before a floor has closed.
    pub fn final_outcome(&self, subject: Hash, so_far: &mut Outcome) -> Option<Outcome> {
        if let Some(last) = self.last_order.as_ref().filter(|last| last.hash == subject) {
            *so_far = last.outcome.clone()?;
        }
        (!self.is_closing_a_floor()).then(|| so_far.clone())
    }
}

impl StateMachine {
    pub(super) fn obey(&mut self, vetted: &Arc<Vetted>) -> Outcome {
        let before = self.state.next_order();
        let outcome = self.obey_in_sequence(vetted);
        self.state.note_try(&vetted.signed, before);
        outcome
    }

    fn obey_in_sequence(&mut self, vetted: &Arc<Vetted>) -> Outcome {
        let order = vetted.signed.unverified();
        let (hash, sequence, next) = (order.hash(), order.sequence, self.state.next_order());
        match &self.state.last_order {
            Some(last) if last.hash == hash => return last.outcome.clone().unwrap_or(Ok(())),
            Some(DecidedOrder { outcome: None, .. }) => return Err(OrderRefused::InProgress),
            _ => {}
        }
        // An order whose number is used may have been carried out before its key was retired.
        if sequence >= next && vetted.signed.signer_serial() < self.state.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        if sequence != next {
            return Err(OrderRefused::Sequence { next });
        }
        self.state.begin_order(&vetted.signed, hash);
        let volumes = volumes_ended_by(&order.action);
        if volumes.is_empty()
            || check_count(&volumes).is_err()
            || Bug::MoveWithoutFreeze.is_planted()
        {
            return self.complete_order(vetted);
        }
        self.state
            .freezes
            .push(self.state.index, DeferredChange::Order { vetted: vetted.clone(), volumes });
        Ok(())
    }

    /// Carries out the last order, whose volumes' records now hold every acked write.
    pub(super) fn complete_order(&mut self, vetted: &Vetted) -> Outcome {
        let floors = self.state.floors.clone();
        let (signer, order) = (vetted.signed.delegation(), vetted.signed.unverified());
        let volumes = match &order.action {
            Action::Enter { volumes, .. } => volumes.iter().map(MovingVolume::id).collect(),
            action => volumes_ended_by(action),
        };
        let outcome = self.within_share(signer, volumes, |this| this.carry_out(vetted));
        self.state.close_if_leaving();
        if self.state.floors.retires_more_than(&floors, self.state.level) {
            self.state.rules.index = self.state.index;
        }
        self.state.decide_last_order(outcome.clone());
        outcome
    }

    fn carry_out(&mut self, Vetted { signed, given_to, healthy }: &Vetted) -> Outcome {
        let (order, is_leaving) = (signed.unverified(), self.state.is_leaving());
        let (membership, floors) = (&mut self.state.membership, &mut self.state.floors);
        match order.action {
            Action::AddSeat(ref seat) if floors.has_revoked(seat.machine) => {
                Err(OrderRefused::MachineRevoked)
            }
            Action::AddSeat(ref seat) => membership.add_seat(seat),
            Action::RemoveSeat(seat) => membership.retire_seat(seat),
            Action::SetVoters(voters) => membership.want_voters(voters),
            // It would be told that it can stop without one, though the cell still needs it.
            Action::Permit(seat) if self.state.level >= 4 && membership.is_outgoing(seat) => {
                Err(OrderRefused::Unhealthy)
            }
            Action::Permit(seat) => membership.permit_stop(seat, *healthy),
            Action::CancelPermit => {
                membership.permit = None;
                Ok(())
            }
            Action::Skip => Ok(()),
            Action::NodeFloor(version) => raise(&mut floors.node, version),
            Action::ProgramFloor { ref program, version } => {
                self.state.take_room_for_floor(signed.delegation(), program)?;
                raise(self.state.floors.program_mut(program), version)
            }
            Action::SignerFloor(serial) if serial > signed.signer_serial() => {
                Err(OrderRefused::RetiresItself)
            }
            Action::SignerFloor(serial) => raise(&mut floors.signer, serial),
            Action::RevokeMachine(machine) => {
                self.state.revoke(machine, signed.delegation(), *healthy)
            }
            Action::CellLeaves(cell) => {
                let entry = leaver_entry(cell);
                self.state.take_room_for_floor(signed.delegation(), &entry)?;
                let floor = self.state.floors.program_mut(&entry);
                *floor = 1.max(*floor);
                Ok(())
            }
            Action::EndMovesTo(cell) => {
                self.state.end_moves_to(cell);
                Ok(())
            }
            Action::VolumeLimit(1..) if is_leaving => Err(OrderRefused::CellIsLeaving),
            Action::VolumeLimit(limit) if limit > MAX_VOLUMES => Err(OrderRefused::LimitTooHigh),
            Action::VolumeLimit(limit) => {
                self.state.volume_limit = limit;
                Ok(())
            }
            Action::Destroy(ref volumes) => {
                self.plan_destroy(volumes).and_then(|rows| self.set_all(rows))
            }
            Action::DestroyNamed(ref volumes) => {
                // The name may be live under another birthplace, which a tombstone here would not end.
                let native = volumes.iter().filter(|it| it.born_in == self.state.lineage);
                if let Some(stray) = native.map(MovingVolume::id).find(|&it| self.awaits_entry(it))
                {
                    return Err(OrderRefused::NotHere(stray));
                }
                self.plan_destroy(&volumes_ended_by(&order.action))
                    .and_then(|rows| self.set_all(rows))
            }
            Action::SetProgram { ref volumes, ref program } => {
                self.plan_set_program(volumes, program).and_then(|rows| self.set_all(rows))
            }
            Action::Enter { ref volumes, to_leave, .. } => self.enter_by_order(volumes, to_leave),
            Action::Restrict => {
                self.state.restrict();
                Ok(())
            }
            Action::Tag { .. } => self.state.take_tag(signed),
            Action::Move { .. } | Action::MoveById { .. } | Action::Resend { .. } => {
                let move_order = MoveOrder { signed: signed.clone(), given_to: given_to.clone() };
                self.plan_export(&move_order)
                    .map(|migration| self.export(order.sequence, migration))
            }
        }
    }

    fn plan_destroy(&self, volumes: &[VolumeId]) -> Planned {
        check_count(volumes)?;
        let tombstone = |&volume: &VolumeId| match self.volume_state(volume) {
            // A tombstone here would not stop a volume that lives on in another cell.
            VolumeState::Moved { .. } => Err(OrderRefused::NotHere(volume)),
            _ => Ok((volume, Row::new(VolumeState::Destroyed, Binding::default()))),
        };
        volumes.iter().map(tombstone).collect()
    }

    /// An unclaimed volume gets a row too, or a manifest of the old program could claim it first.
    fn plan_set_program(&self, volumes: &[MovingVolume], program: &str) -> Planned {
        check_count(volumes)?;
        let binding = Binding { program: Some(ProgramId::new(program)), ..Binding::default() };
        let mut rows = Vec::new();
        for volume in volumes {
            let row = self.row(volume.id());
            if row.volume_state != VolumeState::Destroyed {
                let record = Record { owner: None, ..self.record_here(volume)? };
                let changes = row.binding.program != binding.program;
                rows.extend(
                    changes.then(|| (volume.id(), Row::new(VolumeState::Live(record), binding))),
                );
            }
        }
        Ok(rows)
    }

    /// The record of a volume that is live here, or was born here and never claimed.
    pub(super) fn record_here(&self, volume: &MovingVolume) -> Result<Record, OrderRefused> {
        let may_be_born = volume.born_in == self.state.lineage
            && !self.awaits_entry(volume.id())
            && !self.is_kept_for_an_entry(volume);
        match self.volume_state(volume.id()) {
            VolumeState::Live(record) => Ok(record),
            VolumeState::Unknown if may_be_born && !self.state.is_leaving() => Ok(Record::UNBORN),
            _ => Err(OrderRefused::NotHere(volume.id())),
        }
    }

    fn set_all(&mut self, rows: Vec<(VolumeId, Row)>) -> Outcome {
        if !self.has_room_for(rows.iter().map(|&(volume, _)| volume)) {
            return Err(OrderRefused::CellFull);
        }
        rows.into_iter().for_each(|(volume, row)| self.set(volume, row));
        Ok(())
    }
}

/// The volumes whose owner `action` would end or send elsewhere.
fn volumes_ended_by(action: &Action) -> Vec<VolumeId> {
    match action {
        Action::Destroy(volumes) | Action::MoveById { volumes, .. } => volumes.clone(),
        Action::DestroyNamed(volumes)
        | Action::SetProgram { volumes, .. }
        | Action::Move { volumes, .. } => volumes.iter().map(MovingVolume::id).collect(),
        _ => Vec::new(),
    }
}

/// The rows that an order would leave, or why it would be refused.
type Planned = Result<Vec<(VolumeId, Row)>, OrderRefused>;

pub(super) fn check_count<T>(volumes: &[T]) -> Outcome {
    if volumes.len() > MAX_ORDER_VOLUMES { Err(OrderRefused::TooManyVolumes) } else { Ok(()) }
}
