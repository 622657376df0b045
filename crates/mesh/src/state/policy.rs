//! The security floors that the owner has set. They only rise.

use super::Peer;
use super::row::Claimant;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::ProgramId;
use tallyguard_protocol::order::OrderRefused;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    pub node: u32,
    pub signer: u32,
    pub programs: BTreeMap<ProgramId, (String, u32)>,
}

impl Floors {
    pub fn admit(&self, node: &Peer) -> bool {
        node.security_version >= self.node && node.signer_serial >= self.signer
    }

    /// What a caller below a floor is told, whatever it asks.
    pub fn refusal(&self, caller: &Caller) -> Option<Answer> {
        let claimant = Claimant { program: caller.program, signer_serial: caller.signer_serial };
        self.refusal_of(claimant, caller.sender.security_version)
    }

    pub fn refusal_of(&self, claimant: Claimant, security_version: u32) -> Option<Answer> {
        if claimant.signer_serial < self.signer {
            return Some(Answer::SignerRetired);
        }
        let &(_, floor) = self.programs.get(&claimant.program)?;
        (security_version < floor).then_some(Answer::VersionTooLow { floor })
    }

    /// Whether these floors shut out some program that the `earlier` ones let in.
    pub fn retires_more_than(&self, earlier: &Self) -> bool {
        self.signer != earlier.signer || self.programs != earlier.programs
    }

    pub fn levels(&self) -> FloorLevels {
        let programs = self.programs.values().cloned().collect();
        FloorLevels { node: self.node, signer: self.signer, programs }
    }

    pub fn program_mut(&mut self, name: &str) -> &mut u32 {
        &mut self.programs.entry(ProgramId::new(name)).or_insert_with(|| (name.to_owned(), 0)).1
    }
}

pub(crate) fn raise(floor: &mut u32, to: u32) -> Result<(), OrderRefused> {
    if to < *floor {
        return Err(OrderRefused::FloorIsHigher(*floor));
    }
    *floor = to;
    Ok(())
}
