//! Recovering a cell as the manual says, however many attempts that takes.

use super::Mishap;
use super::attempt::Attempt;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::world::{Checked, World, log};
use std::fmt;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::cell::Charter;
use tallyguard_protocol::founding::{DraftError, Offer, OwnerRecords, draft_recovery};
use tallyguard_protocol::order::Halt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::Quote;

/// How many attempts may go badly before the owner gets every machine and takes care.
const HARSH_ATTEMPTS: usize = 4;

/// Why an attempt left the cell closed.
#[derive(Debug)]
pub enum Setback {
    NoPlan(DraftError),
    NotSigned,
    Abandoned,
}

impl fmt::Display for Setback {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::NoPlan(error) => error.fmt(f),
            Self::NotSigned => f.write_str("the plan's assumption is false"),
            Self::Abandoned => f.write_str("the owner gave it up"),
        }
    }
}

type Attempted = Checked<Result<(), Setback>>;

impl World {
    /// Halts the survivors, or just cuts their power. The roots vouch that nothing runs on.
    pub fn shut_down(&mut self, cell: usize) -> Checked {
        self.cells[cell].in_owners_hands = true;
        if self.dice.chance(0.6) {
            let mut halt = Signed::draft(Halt { cell: self.cells[cell].charter().id() });
            TESTBED.sign_as_roots(&mut halt);
            self.ask(&self.live_ids(cell), &AdminRequest::Halt(halt))?;
        }
        self.blackout(cell);
        Ok(())
    }

    /// Tries what the runbook says, in its order. The cell is off, and stays off after an error.
    pub fn recover(&mut self, cell: usize) -> Attempted {
        let latest = self.cells[cell].charter().clone();
        for _ in 0..if self.plan.mishaps.is_empty() { 0 } else { HARSH_ATTEMPTS } {
            let (attempt, abandons) =
                (self.harsh_attempt(cell), self.suffers(Mishap::Abandon, 0.5));
            if self.attempt_recovery(cell, &latest, attempt, abandons)?.is_ok() {
                return Ok(Ok(()));
            }
        }
        if self.plan.liar.is_none() && self.dice.chance(0.5) {
            let attempt = self.partial_attempt(cell);
            if self.attempt_recovery(cell, &latest, attempt, false)?.is_ok() {
                return Ok(Ok(()));
            }
        }
        let mut result = self.recover_with_all(cell, &latest)?;
        // An abandoned successor that had opened has replaced the logs with its own.
        for successor in self.cells[cell].abandoned.clone().iter().rev() {
            let follows =
                successor.terms.recovery.as_ref().is_some_and(|it| it.from == latest.id());
            if result.is_err() && follows {
                result = self.recover_with_all(cell, successor)?;
            }
        }
        // An identity that died before it answered anyone may have left too few logs of its own.
        if result.is_err()
            && !self.cells[cell].has_served
            && let Some(plan) = &latest.terms.recovery
        {
            let signed = self.cells[cell].charters.iter().chain(&self.cells[cell].abandoned);
            let parent = signed.into_iter().find(|charter| charter.id() == plan.from);
            result = self.recover_with_all(cell, &parent.expect("it was recovered").clone())?;
            self.reached.extend(result.is_ok().then_some(Hard::RecoveredFromParent));
        }
        Ok(result)
    }

    fn recover_with_all(&mut self, cell: usize, old: &Charter) -> Attempted {
        let attempt = self.full_attempt(cell);
        match self.attempt_recovery(cell, old, attempt.clone(), false)? {
            Err(Setback::NoPlan(DraftError::BetterLogElsewhere(_))) => {
                self.attempt_recovery(cell, old, Attempt { is_pooled: true, ..attempt }, false)
            }
            result => Ok(result),
        }
    }

    fn attempt_recovery(
        &mut self,
        cell: usize,
        old: &Charter,
        mut attempt: Attempt,
        abandons: bool,
    ) -> Attempted {
        log!(self, "the owner recovers cell {cell} from {:?} with {attempt:?}", old.id());
        let nodes = self.launch_recovery_nodes(cell, old, &mut attempt);
        let offers = self.collect_offers(&nodes)?;
        let charter = match self.draft_above_all(cell, old, &offers) {
            Ok(charter) => charter,
            Err(error) => return self.give_up_attempt(cell, Setback::NoPlan(error)),
        };
        let plan = charter.terms.recovery.as_ref().expect("it is a recovery");
        log!(self, "{plan:?}");
        if !self.would_sign(cell, plan, &attempt, offers.len() == nodes.len()) {
            self.reach(Hard::SignersRefused);
            return self.give_up_attempt(cell, Setback::NotSigned);
        }
        self.note_recovery(cell, &charter, &offers, &attempt);
        if abandons {
            self.reach(Hard::RecoveryAbandoned);
            self.abandon(cell, charter, offers)?;
            return Ok(Err(Setback::Abandoned));
        }
        self.install(cell, charter, offers).map(Ok)
    }

    fn give_up_attempt(&mut self, cell: usize, setback: Setback) -> Attempted {
        log!(self, "no recovery: {setback}");
        self.blackout(cell);
        Ok(Err(setback))
    }

    /// Drafts at a generation above that of every identity so far, abandoned ones too.
    fn draft_above_all(
        &self,
        cell: usize,
        old: &Charter,
        offers: &[Quote<Offer>],
    ) -> Result<Charter, DraftError> {
        let signed = self.cells[cell].charters.iter().chain(&self.cells[cell].abandoned);
        let latest = signed.map(|it| it.card.unverified().generation).max().unwrap_or(0);
        let seats: Vec<_> = self.places(cell).map(|it| TESTBED.seat(it.machine as u16)).collect();
        let without = seats.iter().map(|seat| seat.id).collect();
        let owner = OwnerRecords { seats, without, ..OwnerRecords::default() };
        draft_recovery(old, &owner, offers, latest + 1)
    }

    fn note_recovery(
        &mut self,
        cell: usize,
        charter: &Charter,
        offers: &[Quote<Offer>],
        attempt: &Attempt,
    ) {
        let plan = charter.terms.recovery.as_ref().expect("it is a recovery");
        let mut logs = offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
        let reached = [
            (Hard::RecoveredAgain, self.cells[cell].charters.len() > 1),
            (Hard::Recovered, true),
            (
                Hard::RecoveredInSwap,
                logs.any(|log| log.reach == plan.chosen && log.halves.len() > 1),
            ),
            (Hard::RecoveredWithoutAll, !plan.missing.is_empty()),
            (Hard::RecoveredDespiteLie, !attempt.shortened.is_empty()),
            (Hard::RecoveredOnRetired, attempt.answering.iter().any(|(seat, on)| seat != on)),
            (Hard::RecoveredWithoutSeat, attempt.answering.len() < self.places(cell).count()),
        ];
        self.reached.extend(reached.into_iter().filter_map(|(state, is)| is.then_some(state)));
    }
}
