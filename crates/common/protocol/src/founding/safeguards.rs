//! What a charter demands from its first moment: its floors, and how many root holders must agree.

use super::{Charter, DraftError, Line, Offer, OperatorRecords, Safeguards};
use crate::floors::FloorLevels;
use crate::ids::MachineTag;
use crate::planted::Bug;
use crate::signed::Signed;
use crate::token::EnclaveSigned;

/// Whether `floors` shut out the node that made `offer`.
pub fn is_shut_out(offer: &EnclaveSigned<Offer>, floors: &FloorLevels) -> bool {
    check_not_shut_out(offer, floors, None).is_err()
}

/// As [`is_shut_out`], with the reason.
pub fn check_not_shut_out(
    offer: &EnclaveSigned<Offer>,
    floors: &FloorLevels,
    operator: Option<&OperatorRecords>,
) -> Result<(), DraftError> {
    let node = offer.token.unverified();
    if floors.revoked.contains(&MachineTag::new(node.machine)) {
        let seat = operator.and_then(|operator| operator.seat_on(node.machine));
        return Err(seat.map_or(DraftError::OnRevokedMachine(node.machine), DraftError::Revoked));
    }
    if node.manifest.security_version < floors.node || node.signer_serial < floors.signer {
        return Err(DraftError::BelowFloor(node.key.member_id()));
    }
    Ok(())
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
        let operator = self.operator_records();
        for offer in offers {
            check_not_shut_out(offer, &floors, operator)?;
            // A host can make up a later identity, and naming its seat is the way past that.
            let rests_on_disks = (waiver || Bug::OnlyWorkstationsKeepRecords.is_planted())
                && !self.leaves_out(offer);
            if let Some(operator) = operator.filter(|_| rests_on_disks) {
                let machine = offer.token.unverified().machine;
                operator.check_no_successor(machine, offer.statement.unverified())?;
            }
        }
        self.body.safeguards =
            Some(Safeguards { floors, waiver, source_line: source.map(Self::line) });
        let mut certificate = self.certificate.unverified().clone();
        certificate.body_hash = self.body.hash();
        Ok(Self { certificate: Signed::draft(certificate), body: self.body })
    }

    /// What its plan was checked against.
    pub fn operator_records(&self) -> Option<&OperatorRecords> {
        Some(&self.body.recovery.as_ref()?.detail.as_ref()?.operator)
    }

    /// Whether the plan uses only the logs of this one of its offers, and gives the node no part.
    pub fn leaves_out(&self, offer: &EnclaveSigned<Offer>) -> bool {
        self.operator_records().is_some_and(|it| it.leaves_out(offer.token.unverified().machine))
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
