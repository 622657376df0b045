//! A successor that has opened, on its way round the root holders.

use crate::error::SuccessionError;
use crate::proposal::Proposal;
use serde::{Deserialize, Serialize};
use std::ops::Deref;
use tallyguard_protocol::activation::RootConfirmation;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::FromCell;

/// A confirmation for the roots to sign, with all that an offline signer needs to check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfirmationRequest {
    pub charter: Charter,
    /// A review follows a commit, so it shows that a majority has logs to recover this identity from.
    pub proof: FromCell<Review>,
    pub confirmation: Signed<RootConfirmation>,
    /// The plan without its carried logs, if it proves that some members have stopped for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<Box<Proposal>>,
}

/// A request that has passed [`ConfirmationRequest::check`]. It may lack signatures.
#[derive(Debug, Clone, Copy)]
pub struct CheckedConfirmation<'a>(&'a ConfirmationRequest);

impl ConfirmationRequest {
    pub fn new(charter: Charter, proof: FromCell<Review>) -> Self {
        let confirmation = Signed::draft(RootConfirmation { cell: charter.id() });
        Self { charter, proof, confirmation, plan: None }
    }

    pub(crate) fn for_plan(plan: &Proposal, proof: FromCell<Review>) -> Self {
        let mut request = Self::new(plan.charter.clone(), proof);
        if !plan.final_members().is_empty() {
            request.plan.insert(Box::new(plan.clone())).carried.clear();
        }
        request
    }

    /// Checks that the roots signed the plan, and that its identity has opened.
    pub fn check(&self) -> Result<CheckedConfirmation<'_>, SuccessionError> {
        let origin = self.charter.body.rules.origin();
        let id = self.charter.verify(&origin)?.id();
        let (prover, review) = self.proof.verify(&origin.authority)?;
        if let Some(plan) = &self.plan {
            plan.check_offers()?;
            if plan.charter.id() != id {
                return Err(SuccessionError::NotAsOffered);
            }
        }
        // Two plans from the very same offers share a key, but not a generation.
        let is_its_own =
            review.view.generation >= self.charter.generation() || Bug::PlansShareAKey.is_planted();
        match prover.id() == id && is_its_own && self.confirmation.unverified().cell == id {
            true => Ok(CheckedConfirmation(self)),
            false => Err(SuccessionError::NotOpened),
        }
    }

    /// How many of the roots have signed.
    pub fn signatures(&self) -> usize {
        self.confirmation.count_signers(&self.charter.body.rules.authority.roots)
    }

    pub fn is_complete(&self) -> bool {
        self.charter.verify_confirmation(&self.confirmation).is_ok()
    }
}

impl Deref for CheckedConfirmation<'_> {
    type Target = ConfirmationRequest;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}
