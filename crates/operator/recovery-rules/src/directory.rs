//! What one workstation knows of a cell. Any of it may be out of date.

use crate::confirmation::ConfirmationRequest;
use crate::error::SuccessionError;
use crate::proposal::Proposal;
use crate::records::HolderRecord;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::cell::{GenesisRules, RecoveryRule};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{Charter, DraftError, LastOrder, VerifiedCharter};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::transfer::FromCell;

/// One cell's part of a mesh directory.
#[derive(Debug, Clone)]
pub struct CellDirectory {
    pub rules: GenesisRules,
    pub current: Option<VerifiedCharter>,
    /// The charters that were sent to nodes, whether they opened or not.
    pub sent: Vec<VerifiedCharter>,
    /// Their proposals, until a recovery ends. They show what each has read, and carry no logs.
    pub sent_plans: Vec<Proposal>,
    pub objections: Vec<Objection>,
    /// The identities that are known to have been chosen for good.
    pub chosen: Vec<Activation>,
    /// The last accepted order that there is a receipt for.
    pub last_order: Option<LastOrder>,
    /// The identities whose activation there is a receipt for.
    pub activated: Vec<CellId>,
    /// Every floor and revocation that is recorded, or pending here.
    pub floors: FloorLevels,
    /// The records of holders who refused to sign.
    pub refusals: Vec<HolderRecord>,
    pub proposal: Option<Proposal>,
    pub confirmation: Option<ConfirmationRequest>,
}

/// A seat has offered a log that may keep more than a plan. It is kept, since the seat may go away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Objection {
    /// The identity that the plan recovers.
    pub source: CellId,
    pub plan: CellId,
    pub seat: SeatId,
}

/// One durable write to a directory.
#[derive(Debug, Clone, Copy)]
pub enum DirectoryChange<'a> {
    Sent(&'a VerifiedCharter),
    Confirmation(&'a ConfirmationRequest),
    Current(&'a VerifiedCharter),
    Chosen(&'a VerifiedCharter),
    Floors(&'a FloorLevels),
    Activated(&'a VerifiedCharter, &'a FromCell<Receipt>),
    /// The proposal is removed, and then its confirmation and the refusals.
    Finished,
}

impl CellDirectory {
    pub fn new(rules: GenesisRules) -> Self {
        Self {
            rules,
            current: None,
            sent: Vec::new(),
            sent_plans: Vec::new(),
            objections: Vec::new(),
            chosen: Vec::new(),
            last_order: None,
            activated: Vec::new(),
            floors: FloorLevels::default(),
            refusals: Vec::new(),
            proposal: None,
            confirmation: None,
        }
    }

    /// What reading the directory would give after `change`.
    pub fn apply(&mut self, change: DirectoryChange) {
        match change {
            DirectoryChange::Sent(charter) => {
                self.sent.retain(|it| it.generation() != charter.generation());
                self.sent.push(charter.clone());
            }
            DirectoryChange::Confirmation(request) => self.confirmation = Some(request.clone()),
            DirectoryChange::Current(charter) => self.current = Some(charter.clone()),
            DirectoryChange::Chosen(charter) => self.chosen.push(Activation::of(charter)),
            DirectoryChange::Floors(floors) => self.floors.raise_to(floors),
            DirectoryChange::Activated(charter, _) => self.activated.push(charter.id()),
            DirectoryChange::Finished => {
                (self.proposal, self.confirmation) = (None, None);
                self.refusals.clear();
            }
        }
    }

    /// The identity to recover: the current one, or a later one that some holder has confirmed.
    /// Recovery nodes read the logs of the current one, so the caller must make this one current.
    pub fn source(&self) -> Result<VerifiedCharter, SuccessionError> {
        if self.rules.recovery == RecoveryRule::Forbidden {
            return Err(DraftError::RecoveryForbidden.into());
        }
        let mut source = self.current.clone().ok_or(SuccessionError::NotFounded)?;
        let (origin, mut family) = (self.rules.origin(), source.predecessors());
        family.push(source.id());
        // The same rules can be founded twice, and a holder's record may be of the other cell.
        let is_related = |it: &&Charter| it.predecessors().iter().any(|id| family.contains(id));
        for confirmed in self.confirmed().filter(is_related) {
            if confirmed.generation() > source.generation()
                && self.check_is_latest(confirmed).is_ok()
            {
                source = confirmed.clone().into_verified(&origin)?;
            }
        }
        self.check_is_latest(&source).map(|()| source)
    }

    /// A later identity on a disk stops a plan with a waiver. So that starts from a successor which
    /// is known to have opened, though nobody has confirmed it.
    pub fn source_under_waiver(&self) -> Result<VerifiedCharter, SuccessionError> {
        let source = self.source()?;
        let is_later = |request: &&ConfirmationRequest| {
            request.charter.predecessors().contains(&source.id())
                && self.check_is_latest(&request.charter).is_ok()
        };
        match self.confirmation.as_ref().filter(is_later) {
            Some(opened) => {
                Ok(opened.check()?.charter.clone().into_verified(&self.rules.origin())?)
            }
            None => Ok(source),
        }
    }

    /// The charters that at least one holder is known to have confirmed.
    fn confirmed(&self) -> impl Iterator<Item = &Charter> {
        let is_chosen = |sent: &&Charter| self.chosen.iter().any(|it| it.cell == sent.id());
        let signed = self.confirmation.iter().filter(|request| request.signatures() > 0);
        (self.sent.iter().map(|sent| &**sent).filter(is_chosen))
            .chain(signed.map(|request| &request.charter))
            .chain(self.refusals.iter().filter_map(|record| record.confirmed.as_ref()))
    }

    /// Refuses an identity that has been replaced, or passed over for another.
    pub fn check_is_latest(&self, charter: &Charter) -> Result<(), SuccessionError> {
        let identity = Activation::of(charter);
        let rivals = self.chosen.iter().filter(|chosen| chosen.rules_out(&identity));
        match rivals.max_by_key(|chosen| chosen.generation) {
            Some(&Activation { cell: latest, generation, .. }) => {
                Err(SuccessionError::NotLatest { identity: identity.cell, latest, generation })
            }
            None => Ok(()),
        }
    }

    /// Whether some holder's record is known to forbid signing `proposal`.
    pub fn is_refused(&self, Proposal { charter, succeeds, .. }: &Proposal) -> bool {
        let refuses =
            |source| self.refusals.iter().any(|it| it.check_plan(charter, source).is_err());
        succeeds.as_ref().is_some_and(refuses)
    }

    /// The highest generation that nodes were sent, or that a holder is known to have signed.
    pub(crate) fn generation_used(&self) -> u16 {
        // A proposal that nobody has signed still remembers those that it replaced.
        let proposed = self.proposal.iter().map(|Proposal { charter, .. }| {
            let is_unsigned = charter.certificate.count_signers(&self.rules.authority.roots) == 0;
            charter.generation().saturating_sub(is_unsigned.into())
        });
        (self.sent.iter().map(|sent| sent.generation()).chain(proposed))
            .chain(self.refusals.iter().map(|record| record.generation))
            .fold(0, u16::max)
    }
}
