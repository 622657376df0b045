//! The security floors that the operator has set, and the machines that it has revoked. Neither
//! ever lets anyone back in.

use super::row::ClaimantToken;
use super::{Peer, State};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{MachineTag, ProgramId, PublicKey, SeatId};
use tallyguard_protocol::order::{MAX_REVOKED, OrderRefused};
use tallyguard_protocol::parking::PARKING_LEVEL;
use tallyguard_protocol::planted::Bug;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    pub node: u32,
    pub signer: u32,
    pub programs: BTreeMap<ProgramId, (String, u32)>,
    /// Every write looks here. The hasher is fixed, so that a simulation replays.
    pub revoked: HashSet<MachineTag, FixedState>,
}

impl Floors {
    pub fn admit(&self, node: &Peer) -> bool {
        node.security_version >= self.node
            && node.signer_serial >= self.signer
            && !self.has_revoked(node.machine)
    }

    pub fn has_revoked(&self, machine: PublicKey) -> bool {
        self.revoked.contains(&MachineTag::new(machine))
    }

    /// What a caller below a floor is told, whatever it asks.
    pub fn refusal(&self, caller: &Caller) -> Option<Answer> {
        self.refusal_of(caller.into(), caller.sender.security_version)
    }

    pub fn refusal_of(&self, claimant: ClaimantToken, security_version: u32) -> Option<Answer> {
        if self.revoked.contains(&claimant.machine) {
            return Some(Answer::MachineRevoked);
        }
        if claimant.signer_serial < self.signer {
            return Some(Answer::SignerRetired);
        }
        let &(_, floor) = self.programs.get(&claimant.program)?;
        (security_version < floor).then_some(Answer::VersionTooLow { floor })
    }

    /// Whether these floors shut out some program that the `earlier` ones let in. In a cell whose
    /// `level` has parking, a node counts too: a keeper must hear of its floor from any majority.
    pub fn retires_more_than(&self, earlier: &Self, level: u8) -> bool {
        let nodes_count = level >= PARKING_LEVEL && !Bug::NodeFloorStartsNoDrain.is_planted();
        (nodes_count && self.node != earlier.node)
            || self.signer != earlier.signer
            || self.programs != earlier.programs
            || self.revoked != earlier.revoked
    }

    pub fn levels(&self) -> FloorLevels {
        let programs = self.programs.values().cloned().collect();
        FloorLevels {
            node: self.node,
            signer: self.signer,
            programs,
            revoked: self.revoked.iter().copied().collect(),
        }
    }

    pub fn raise_to(&mut self, levels: &FloorLevels) {
        self.node = self.node.max(levels.node);
        self.signer = self.signer.max(levels.signer);
        self.revoked.extend(&levels.revoked);
        for (program, &version) in &levels.programs {
            let floor = self.program_mut(program);
            *floor = version.max(*floor);
        }
    }

    pub fn program_mut(&mut self, name: &str) -> &mut u32 {
        &mut self.programs.entry(ProgramId::new(name)).or_insert_with(|| (name.to_owned(), 0)).1
    }
}

impl State {
    /// `healthy` is whether the leader saw a healthy majority on other machines.
    pub(super) fn revoke(
        &mut self,
        machine: MachineTag,
        signer: &Delegation,
        healthy: bool,
    ) -> Result<(), OrderRefused> {
        let (membership, revoked) = (&self.membership, &self.floors.revoked);
        if revoked.contains(&machine) {
            return Ok(());
        }
        if self.level_4.is_none() && revoked.len() >= MAX_REVOKED {
            return Err(OrderRefused::TooManyRevoked);
        }
        let stays = |voter| {
            membership.machine_of(voter) != machine
                && !revoked.contains(&membership.machine_of(voter))
        };
        if let Some(voter) =
            membership.all_voters().find(|&it| membership.machine_of(it) == machine)
            && !(healthy && membership.has_majority(stays))
        {
            return Err(OrderRefused::NeedsVoter(membership.members[&voter].seat));
        }
        self.take_room_for_revocation(signer)?;
        self.floors.revoked.insert(machine);
        Ok(())
    }

    pub fn revoked_seats(&self) -> impl Iterator<Item = SeatId> {
        let seats = self.membership.seats.values();
        seats.filter(|seat| self.floors.has_revoked(seat.machine)).map(|seat| seat.id)
    }
}

pub(crate) fn raise(floor: &mut u32, to: u32) -> Result<(), OrderRefused> {
    if to < *floor {
        return Err(OrderRefused::FloorIsHigher(*floor));
    }
    *floor = to;
    Ok(())
}
