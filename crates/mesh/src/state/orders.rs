//! Carrying out the owner's orders, once each and in sequence.

use super::Ledger;
use super::policy::raise;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, MAX_ORDER_VOLUMES, Order, OrderRefused};
use tallyguard_protocol::record::Standing;
use tallyguard_protocol::signed::Statement;

pub(crate) type Outcome = Result<(), OrderRefused>;

/// An order whose signatures and cell the leader has checked.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Vetted {
    pub order: Order,
    pub signer_serial: u32,
    /// The leader found every voter healthy.
    pub healthy: bool,
}

/// The latest order, kept so that a repeat gets the same receipt.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LastOrder {
    pub sequence: u64,
    pub hash: Hash,
    pub outcome: Outcome,
}

impl Ledger {
    pub(super) fn obey(&mut self, vetted: &Vetted) -> Outcome {
        let (hash, sequence, next) =
            (vetted.order.hash(), vetted.order.sequence, self.state.next_order());
        if let Some(last) = self.state.last_order.as_ref().filter(|last| last.hash == hash) {
            return last.outcome.clone();
        }
        if vetted.signer_serial < self.state.floors.signer {
            return Err(OrderRefused::SignerRetired);
        }
        if sequence != next {
            return Err(OrderRefused::Sequence { next });
        }
        let outcome = self.carry_out(vetted);
        self.state.last_order = Some(LastOrder { sequence, hash, outcome: outcome.clone() });
        outcome
    }

    fn carry_out(&mut self, &Vetted { ref order, signer_serial, healthy }: &Vetted) -> Outcome {
        let (roster, floors) = (&mut self.state.roster, &mut self.state.floors);
        match order.action {
            Action::AddSeat(ref seat) => roster.add_seat(seat),
            Action::RemoveSeat(seat) => roster.retire_seat(seat),
            Action::SetVoters(voters) => roster.want_voters(voters),
            Action::Permit(seat) => roster.permit_stop(seat, healthy),
            Action::CancelPermit => {
                roster.permit = None;
                Ok(())
            }
            Action::NodeFloor(version) => raise(&mut floors.node, version),
            Action::ProgramFloor { ref program, version } => {
                raise(floors.program_mut(program), version)
            }
            Action::SignerFloor(serial) if serial > signer_serial => {
                Err(OrderRefused::RetiresItself)
            }
            Action::SignerFloor(serial) => raise(&mut floors.signer, serial),
            Action::Destroy(ref volumes) => self.destroy(volumes),
            Action::Move { ref volumes, ref to } => self.export(order.sequence, volumes, to),
        }
    }

    fn destroy(&mut self, volumes: &[VolumeId]) -> Outcome {
        if volumes.len() > MAX_ORDER_VOLUMES {
            return Err(OrderRefused::TooManyVolumes);
        }
        // A tombstone here would not stop a volume that lives on in another cell.
        if let Some(&moved) =
            volumes.iter().find(|&&volume| matches!(self.standing(volume), Standing::Moved { .. }))
        {
            return Err(OrderRefused::NotHere(moved));
        }
        volumes.iter().for_each(|&volume| self.set(volume, Standing::Destroyed));
        Ok(())
    }
}
