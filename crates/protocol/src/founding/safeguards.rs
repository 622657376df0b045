//! What a charter demands from its first moment: its floors, and how many root holders must agree.

use super::{Charter, DraftError, Line, Offer, Safeguards};
use crate::floors::FloorLevels;
use crate::ids::MachineTag;
use crate::planted::Bug;
use crate::signed::{Signed, Statement};
use crate::token::EnclaveSigned;
use serde::{Deserialize, Serialize};

/// The highest floors in the logs that one recovery node has read, signed with its launch key.
///
/// It is apart from the offer, because every offer travels with the charter in one message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedFloors(pub FloorLevels);

impl Statement for LoggedFloors {
    const KIND: &'static str = "logged floors";
}

impl Charter {
    /// Adds safeguards to a draft, if the `offers` that it was drafted from meet them.
    pub fn with_safeguards(
        mut self,
        floors: FloorLevels,
        waiver: bool,
        source: Option<&Self>,
        offers: &[EnclaveSigned<Offer>],
    ) -> Result<Self, DraftError> {
        let plan = self.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
        for offer in offers {
            let node = offer.token.unverified();
            if floors.revoked.contains(&MachineTag::new(node.machine)) {
                let seat = plan.and_then(|plan| plan.operator.seat_on(node.machine));
                return Err(
                    seat.map_or(DraftError::OnRevokedMachine(node.machine), DraftError::Revoked)
                );
            }
            if node.manifest.security_version < floors.node || node.signer_serial < floors.signer {
                return Err(DraftError::BelowFloor(node.key.member_id()));
            }
            let rests_on_disks = waiver || Bug::OnlyWorkstationsKeepRecords.is_planted();
            if let Some(plan) = plan.filter(|_| rests_on_disks) {
                plan.operator.check_no_successor(node.machine, offer.statement.unverified())?;
            }
        }
        self.body.safeguards =
            Some(Safeguards { floors, waiver, source_line: source.map(Self::line) });
        let mut certificate = self.certificate.unverified().clone();
        certificate.body_hash = self.body.hash();
        Ok(Self { certificate: Signed::draft(certificate), body: self.body })
    }

    /// The floors that it starts with, beside any in the log that it starts from.
    pub fn floors(&self) -> FloorLevels {
        self.body.safeguards.as_ref().map(|it| it.floors.clone()).unwrap_or_default()
    }

    pub fn has_waiver(&self) -> bool {
        self.body.safeguards.as_ref().is_some_and(|it| it.waiver)
    }

    pub fn line(&self) -> Line {
        match &self.body.safeguards {
            Some(Safeguards { waiver: true, source_line: Some(_), .. }) => Line::Waiver(self.id()),
            Some(Safeguards { source_line: Some(line), .. }) => *line,
            _ => Line::Founding(self.predecessors().pop().unwrap_or(self.id())),
        }
    }

    /// Releases up to 0.2 drafted such plans. The identities are good, but no node starts another.
    pub fn is_plan_without_safeguards(&self) -> bool {
        self.body.recovery.is_some() && self.body.safeguards.is_none()
    }

    /// How many roots must sign it, and its confirmation if it is a recovery.
    pub fn signatures_needed(&self) -> usize {
        let authority = &self.body.rules.authority;
        match (&self.body.recovery, &self.body.safeguards) {
            (Some(_), Some(Safeguards { waiver: false, .. })) => authority.quorum(),
            _ => authority.threshold.into(),
        }
    }
}
