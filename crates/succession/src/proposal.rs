//! A charter on its way round the root holders.

use crate::error::SuccessionError;
use serde::{Deserialize, Serialize};
use std::ops::Deref;
use tallyguard_protocol::founding::{Charter, LoggedFloors, Offer, redraft};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;

/// A charter for the roots to sign, with all that an offline signer needs to check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub charter: Charter,
    pub offers: Vec<EnclaveSigned<Offer>>,
    /// In a recovery, the charter that this one succeeds.
    pub succeeds: Option<Charter>,
    /// In a recovery, one for each offer, in the same order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub logged_floors: Vec<Signed<LoggedFloors>>,
}

/// A proposal that has passed [`Proposal::check`]. It may lack signatures.
#[derive(Debug, Clone, Copy)]
pub struct CheckedProposal<'a>(&'a Proposal);

impl Proposal {
    /// Checks that the charter is the one that the attested offers lead to.
    pub fn check(&self) -> Result<CheckedProposal<'_>, SuccessionError> {
        let id = self.charter.matching_certificate()?.id();
        if redraft(&self.charter, self.succeeds.as_ref(), &self.offers)?.id() != id {
            return Err(SuccessionError::NotAsOffered);
        }
        if self.succeeds.is_some() && !self.charter.is_plan_without_safeguards() {
            self.check_logged_floors()?;
        }
        Ok(CheckedProposal(self))
    }

    fn check_logged_floors(&self) -> Result<(), SuccessionError> {
        let floors = self.charter.floors();
        for (at, offer) in self.offers.iter().enumerate() {
            let logged = self.logged_floors.get(at).ok_or(SuccessionError::LacksLoggedFloors)?;
            if !floors.cover(&logged.verify(offer.token.unverified().key.signing)?.0) {
                return Err(SuccessionError::LacksLoggedFloors);
            }
        }
        Ok(())
    }
}

impl Deref for CheckedProposal<'_> {
    type Target = Proposal;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}
