//! What one root holder remembers, and so what it may sign.
//!
//! The caller changes the records, makes them durable, and only then lets a signature out. A
//! refusal changes nothing. Records that were restored from a copy are false, and nothing here can
//! tell.

use crate::challenge::Serving;
use crate::confirmation::CheckedConfirmation;
use crate::error::SuccessionError;
use crate::proposal::CheckedProposal;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallyguard_protocol::founding::{Charter, Line};
use tallyguard_protocol::ids::{CellId, Lineage};
use tallyguard_protocol::planted::Bug;

/// How many abandoned plans in a row a holder may have missed.
const MAX_LEAP: u16 = 256;

/// The records of one root key. The default is for a key whose past is unknown.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HolderRecords {
    /// They began with the key, so it has signed nothing for a lineage that is not here.
    are_complete: bool,
    lineages: BTreeMap<Lineage, HolderRecord>,
}

/// A holder's record of one lineage.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HolderRecord {
    /// The line for which this is the holder's whole history: that of the last founding that it
    /// signed, or of the identity that it started its record from. None if the record began with a waiver.
    covers: Option<Line>,
    /// A new plan needs a higher one.
    pub generation: u16,
    /// The one plan that the holder may confirm. Until it has signed any, the last founding that it
    /// signed, which releases up to 0.3 did not note here.
    last_plan: Option<CellId>,
    /// The last identity that the holder confirmed or started its record from.
    pub confirmed: Option<Charter>,
}

impl HolderRecords {
    pub fn for_new_key() -> Self {
        Self { are_complete: true, lineages: BTreeMap::new() }
    }

    pub fn get(&self, lineage: Lineage) -> Option<&HolderRecord> {
        self.lineages.get(&lineage)
    }

    /// Whether the holder can sign a plan to recover `source` that has no waiver.
    pub fn cover(&self, source: &Charter) -> bool {
        let Some(record) = self.get(source.body.rules.lineage()) else { return false };
        // No record bound the signers of an earlier release's plan, so a higher generation does not
        // show that it follows from the confirmed identity.
        let confirmed = record.confirmed.as_ref().map_or(0, Charter::generation);
        if source.is_plan_without_safeguards() && source.generation() > confirmed {
            return false;
        }
        record.covers == Some(source.line())
    }

    pub fn sign_proposal(&mut self, proposal: &CheckedProposal) -> Result<(), SuccessionError> {
        if proposal.is_plan_of_earlier_release() {
            return Err(SuccessionError::EarlierRelease);
        }
        match &proposal.succeeds {
            Some(source) => {
                self.check_generation(proposal, source)?;
                self.sign_plan(&proposal.charter, source)
            }
            None => self.sign_founding(&proposal.charter),
        }
    }

    /// Generations are few, and a plan takes its own partly from files that a host may have made up.
    fn check_generation(
        &self,
        proposal: &CheckedProposal,
        source: &Charter,
    ) -> Result<(), SuccessionError> {
        let logs = proposal.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
        let own = self.get(source.body.rules.lineage()).map(|record| record.generation);
        let known = logs.map(|log| log.generation).chain(own).fold(source.generation(), u16::max);
        match proposal.charter.generation() {
            leap if leap.saturating_sub(known) > MAX_LEAP => Err(SuccessionError::Leap(leap)),
            _ => Ok(()),
        }
    }

    /// A founding confirms nothing, since its nodes may die. The holder covers only the last that it
    /// signed, or an abandoned one could be recovered in place of the cell that serves.
    ///
    /// Only complete records then cover it, or signing it again would turn a lost record into an empty one.
    fn sign_founding(&mut self, founding: &Charter) -> Result<(), SuccessionError> {
        let lineage = founding.body.rules.lineage();
        if let Some(confirmed) = self.get(lineage).and_then(|record| record.confirmed.as_ref()) {
            return Err(SuccessionError::AlreadyFounded(confirmed.id()));
        }
        let record = self.lineages.entry(lineage).or_default();
        if self.are_complete {
            record.covers = Some(founding.line());
        }
        if record.generation == 0 {
            record.last_plan = Some(founding.id());
        }
        Ok(())
    }

    fn sign_plan(&mut self, plan: &Charter, source: &Charter) -> Result<(), SuccessionError> {
        let lineage = plan.body.rules.lineage();
        if !self.cover(source) && !plan.has_waiver() {
            return Err(SuccessionError::NoRecord);
        }
        let record = self.lineages.entry(lineage).or_default();
        record.check_plan(plan, source)?;
        (record.generation, record.last_plan) = (plan.generation(), Some(plan.id()));
        Ok(())
    }

    pub fn confirm(&mut self, request: &CheckedConfirmation) -> Result<(), SuccessionError> {
        let charter = &request.charter;
        let record = self.lineages.get_mut(&charter.body.rules.lineage());
        let record = record.ok_or(SuccessionError::NoRecord)?;
        if record.last_plan != Some(charter.id()) || charter.body.recovery.is_none() {
            return Err(SuccessionError::NotLastPlan);
        }
        record.confirmed = Some(charter.clone());
        Ok(())
    }

    /// Refuses to vouch for a `founding` if another may be in use. A holder that passes this and then
    /// starts its record passes it for no other, so only one founding gets a quorum.
    ///
    /// One that it signed under a release up to 0.3 may be in use with no word. And records that
    /// know nothing may be missing, or lie elsewhere, unless they are complete.
    pub fn check_founding(&self, founding: &Charter) -> Result<(), SuccessionError> {
        let record = self.get(founding.body.rules.lineage()).cloned().unwrap_or_default();
        match &record.confirmed {
            Some(confirmed) if confirmed.id() == founding.id() => Ok(()),
            Some(confirmed) => Err(SuccessionError::AlreadyFounded(confirmed.id())),
            None if record.has_noted_its_last_founding() => Ok(()),
            None => match record.covers {
                Some(line) if line == founding.line() => Ok(()),
                Some(_) => Err(SuccessionError::NotLastFounding),
                None if self.are_complete => Ok(()),
                None => Err(SuccessionError::NoFoundingOnRecord),
            },
        }
    }

    /// Whether the holder has signed a charter of this cell, and `founding` is not the last.
    pub fn has_signed_another(&self, founding: &Charter) -> bool {
        let record = self.get(founding.body.rules.lineage());
        record.is_some_and(|it| it.last_plan != Some(founding.id())) && !self.cover(founding)
    }

    /// The identity of each cell that the holder has seen open, in any mesh.
    pub fn confirmed(&self) -> impl Iterator<Item = &Charter> {
        self.lineages.values().filter_map(|record| record.confirmed.as_ref())
    }

    /// Starts or renews a record. The holder must sign nothing between its challenge and this call.
    pub fn start_record(&mut self, serving: &Serving) -> Result<(), SuccessionError> {
        let lineage = serving.certificate().lineage;
        let earlier = self.get(lineage);
        if let Some(confirmed) = earlier.and_then(|record| record.confirmed.as_ref())
            && confirmed.predecessors().contains(&serving.id())
        {
            return Err(SuccessionError::AnswerFromPredecessor(confirmed.id()));
        }
        if let Some(confirmed) = earlier.and_then(|record| record.confirmed.as_ref())
            && confirmed.is_twin_of(serving)
        {
            return Err(SuccessionError::AlreadyFounded(confirmed.id()));
        }
        let record = HolderRecord {
            covers: Some(serving.line()),
            generation: earlier.map_or(0, |record| record.generation).max(serving.generation()),
            last_plan: None,
            confirmed: Some(Charter::clone(serving)),
        };
        self.lineages.insert(lineage, record);
        Ok(())
    }
}

impl HolderRecord {
    /// Release 0.3 changes only `covers` when it signs one, so the two then differ.
    fn has_noted_its_last_founding(&self) -> bool {
        let is_last = |noted| self.covers.is_none_or(|line| line == Line::Founding(noted));
        self.generation == 0 && self.last_plan.is_some_and(is_last)
    }

    /// A later source need not descend from the confirmed identity, which may never have had a
    /// quorum. That source's own plan was signed by one.
    pub(crate) fn check_plan(
        &self,
        plan: &Charter,
        source: &Charter,
    ) -> Result<(), SuccessionError> {
        if self.last_plan == Some(plan.id()) || Bug::OnlyWorkstationsKeepRecords.is_planted() {
            return Ok(());
        }
        if let Some(confirmed) = &self.confirmed
            && confirmed.id() != source.id()
            && confirmed.generation() >= source.generation()
        {
            let (confirmed, generation) = (confirmed.id(), confirmed.generation());
            return Err(SuccessionError::SourceIsBehind { confirmed, generation });
        }
        match plan.generation() > self.generation {
            true => Ok(()),
            false => Err(SuccessionError::GenerationUsed(self.generation)),
        }
    }
}
