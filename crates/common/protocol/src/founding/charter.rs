//! A charter, which founds one identity of a cell, and the recovery plan that it may hold.

use super::{LastOrder, LogPosition, OperatorRecords};
use crate::cell::{CellCertificate, CellRef, GenesisRules, Origin, Seated};
use crate::floors::FloorLevels;
use crate::ids::{CellId, Hash, MemberId, SeatId};
use crate::signed::{Signed, Untrusted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Deref;

/// A charter lists at most this many predecessors, so that its activation fits in a welcome.
pub const MAX_PREDECESSORS: usize = 128;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct CharterBody {
    pub rules: GenesisRules,
    /// The first voters.
    pub founders: Vec<Seated>,
    /// The founder that made the cell's key and holds its first state.
    #[serde(rename = "keeper")]
    pub bootstrap_node: MemberId,
    pub recovery: Option<Recovery>,
    /// Absent from a founding with no floors, and from whatever releases up to 0.2 drafted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safeguards: Option<Safeguards>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Safeguards {
    /// The first state has them, so no node that they shut out is ever sent the cell's secret.
    pub floors: FloorLevels,
    /// The signers lack the records that would rule out a rival, and vouch for that themselves.
    pub waiver: bool,
    /// That of the identity being recovered.
    pub source_line: Option<Line>,
}

/// A founding or a plan with a waiver, and the identities that follow from it with no waiver.
/// The holders' records keep order within one line, and say nothing between two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Founding(CellId),
    Waiver(CellId),
}

/// The founding document of one cell identity.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    #[serde(rename = "card")]
    pub certificate: Signed<CellCertificate>,
    #[serde(rename = "terms")]
    pub body: CharterBody,
}

impl Charter {
    pub fn id(&self) -> CellId {
        self.certificate.unverified().id()
    }

    pub fn generation(&self) -> u16 {
        self.certificate.unverified().generation
    }

    pub fn reference(&self) -> CellRef {
        self.certificate.unverified().reference()
    }

    /// The identities that this one was recovered from, the latest first.
    pub fn predecessors(&self) -> Vec<CellId> {
        let Some(plan) = &self.body.recovery else { return Vec::new() };
        let earlier = plan.detail.iter().flat_map(|detail| &detail.earlier);
        std::iter::once(&plan.from).chain(earlier).copied().collect()
    }

    /// Whether the two come of different foundings, as far as their predecessors show.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| [vec![it.id()], it.predecessors()].concat());
        ours.len().max(theirs.len()) <= MAX_PREDECESSORS
            && !ours.iter().any(|it| theirs.contains(it))
    }

    /// The certificate, if it describes this body. A root signs only after this has passed.
    pub fn matching_certificate(&self) -> Result<&CellCertificate, Untrusted> {
        let certificate = self.certificate.unverified();
        if certificate.body_hash != self.body.hash()
            || certificate.lineage != self.body.rules.lineage()
        {
            return Err(Untrusted::AlteredCharter);
        }
        Ok(certificate)
    }

    /// Checks that the roots of `origin`'s lineage signed exactly this charter.
    pub fn verify(&self, origin: &Origin) -> Result<&CellCertificate, Untrusted> {
        if self.matching_certificate()?.lineage != origin.lineage() {
            return Err(Untrusted::OtherCell("charter"));
        }
        origin.authority.verify_signed_by(self.signatures_needed(), &self.certificate)
    }

    /// Like [`Self::verify`], for a charter that is kept.
    pub fn into_verified(mut self, origin: &Origin) -> Result<VerifiedCharter, Untrusted> {
        self.verify(origin)?;
        origin.authority.trim(&mut self.certificate);
        Ok(VerifiedCharter(self))
    }
}

/// A charter that has passed [`Charter::verify`], with no signatures but the roots'.
#[derive(Debug, Clone)]
pub struct VerifiedCharter(Charter);

impl VerifiedCharter {
    pub fn certificate(&self) -> &CellCertificate {
        self.0.certificate.unverified()
    }
}

impl Deref for VerifiedCharter {
    type Target = Charter;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// The plan that the roots sign in a recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    pub from: CellId,
    /// The log that the new cell starts from.
    pub chosen: LogPosition,
    pub volumes: u64,
    pub found: Vec<(SeatId, LogPosition)>,
    pub missing: Vec<Seated>,
    /// Seats whose log was found, but only as a copy that another machine's host supplied.
    pub copied: Vec<SeatId>,
    /// Absent only from a plan drafted by release 0.1.
    #[serde(default)]
    pub detail: Option<PlanDetail>,
}

/// The part of a plan that release 0.1 did not have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanDetail {
    /// What the plan was checked against.
    #[serde(rename = "owner")]
    pub operator: OperatorRecords,
    /// The last order in the chosen log.
    pub last_order: Option<LastOrder>,
    /// Each log's [`super::LogDetail::tips`], beside the node that read it. The successor starts
    /// only once it has them all, since an acked write may be in no log's entries.
    pub tips: BTreeSet<(MemberId, Hash)>,
    /// The predecessors of the identity being recovered, the latest first.
    pub earlier: Vec<CellId>,
}

impl Recovery {
    /// Whether every seat's own disk was read. Only then is one honest host in each majority enough.
    pub fn is_complete(&self) -> bool {
        let all_offered = self.detail.as_ref().is_some_and(|it| it.operator.without.is_empty());
        all_offered && self.missing.is_empty() && self.copied.is_empty()
    }
}
