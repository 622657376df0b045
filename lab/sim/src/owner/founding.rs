//! Giving a cell an identity: at genesis, and again in each recovery.

use crate::dice::ms;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::mesh::{Cell, Death, NodeId, Place};
use crate::world::{Checked, World, log};
use tallyguard_mesh::Start;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::Charter;
use tallyguard_protocol::founding::{DraftError, Offer, draft_genesis, draft_recovery};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::Halt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::Quote;

/// Where a recovery's nodes get their logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Sources {
    /// This machine does not come back in time.
    AllBut(usize),
    /// The machines with these bits come back with empty disks.
    Withheld(usize),
    OwnDisk,
    /// The owner has copied every log to every machine.
    Pooled,
}

impl World {
    pub fn found_cell(&mut self) -> Checked {
        let cell = self.cells.len();
        self.cells.push(Cell::new(cell, &self.plan));
        let places = self.places(cell).take(self.plan.voters.into());
        let founders: Vec<NodeId> =
            places.map(|place| self.launch_node(place, Start::Found)).collect();
        let offers = self.collect_offers(&founders)?;
        let charter = draft_genesis(&self.cells[cell].rules, &offers);
        self.install(cell, charter.map_err(|error| format!("genesis failed: {error}"))?, offers)
    }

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
    pub fn recover(&mut self, cell: usize) -> Checked<Result<(), DraftError>> {
        let latest = self.cells[cell].charter().clone();
        if self.plan.liar.is_none() && self.dice.chance(0.5) {
            let machines = self.cells[cell].machines.len();
            let partial = match self.dice.chance(0.4) {
                true => Sources::AllBut(self.dice.within(0..machines)),
                false => Sources::Withheld(self.dice.within(1..1 << machines)),
            };
            if self.recover_from(cell, &latest, partial)?.is_ok() {
                return Ok(Ok(()));
            }
        }
        let mut result = self.recover_with_all(cell, &latest)?;
        // An identity that died before it answered anyone may have left too few logs of its own.
        if result.is_err()
            && !self.cells[cell].has_served
            && let Some(plan) = &latest.terms.recovery
        {
            let parent = self.cells[cell].charters.iter().find(|charter| charter.id() == plan.from);
            result = self.recover_with_all(cell, &parent.expect("it was recovered").clone())?;
            self.reached.extend(result.is_ok().then_some(Hard::RecoveredFromParent));
        }
        Ok(result)
    }

    fn recover_with_all(&mut self, cell: usize, old: &Charter) -> Checked<Result<(), DraftError>> {
        match self.recover_from(cell, old, Sources::OwnDisk)? {
            Err(DraftError::BetterLogElsewhere(_)) => self.recover_from(cell, old, Sources::Pooled),
            result => Ok(result),
        }
    }

    fn recover_from(
        &mut self,
        cell: usize,
        old: &Charter,
        sources: Sources,
    ) -> Checked<Result<(), DraftError>> {
        log!(self, "the owner recovers cell {cell} from {:?} with {sources:?}", old.id());
        let present = self.places(cell).filter(|place| sources != Sources::AllBut(place.machine));
        let nodes: Vec<NodeId> =
            present.map(|place| self.launch_recoverer(place, old, sources)).collect();
        let offers = self.collect_offers(&nodes)?;
        let all_offered = offers.len() == nodes.len();
        match self
            .draft_above_all(cell, old, &offers)
            .and_then(|draft| self.vouch(draft, all_offered))
        {
            Ok(charter) => {
                self.note_recovery(&charter, &offers);
                self.install(cell, charter, offers).map(Ok)
            }
            Err(error) => {
                log!(self, "no plan: {error}");
                self.blackout(cell);
                Ok(Err(error))
            }
        }
    }

    /// The roots vouch that the logs were intact or, with a liar about, that all others were read.
    fn vouch(&self, draft: Charter, all_offered: bool) -> Result<Charter, DraftError> {
        let Some(liar) = self.plan.liar else { return Ok(draft) };
        let missing =
            draft.terms.recovery.iter().flat_map(|plan| &plan.missing).map(|voter| voter.seat);
        let unread: Vec<_> = missing.filter(|&seat| usize::from(seat) != liar).collect();
        if all_offered && unread.is_empty() {
            Ok(draft)
        } else {
            Err(DraftError::TooFewLogs(unread))
        }
    }

    fn launch_recoverer(&mut self, place: Place, old: &Charter, sources: Sources) -> NodeId {
        let disks = self.places(place.cell).filter(|&disk| match sources {
            Sources::Pooled => true,
            Sources::Withheld(machines) => disk == place && machines >> place.machine & 1 == 0,
            Sources::AllBut(_) | Sources::OwnDisk => disk == place,
        });
        let logs = disks.flat_map(|disk| self.read_logs(disk, old.id())).collect();
        self.launch_node(place, Start::Recover { old: old.clone(), logs })
    }

    /// Drafts at a generation above that of every identity so far, stillborn ones too.
    fn draft_above_all(
        &self,
        cell: usize,
        old: &Charter,
        offers: &[Quote<Offer>],
    ) -> Result<Charter, DraftError> {
        let latest = self.cells[cell].charter().card.unverified().generation;
        match draft_recovery(old, offers, None)? {
            draft if draft.card.unverified().generation > latest => Ok(draft),
            _ => draft_recovery(old, offers, Some(latest + 1)),
        }
    }

    fn note_recovery(&mut self, charter: &Charter, offers: &[Quote<Offer>]) {
        let plan = charter.terms.recovery.as_ref().expect("it is a recovery");
        log!(self, "{plan:?}");
        let mut logs = offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
        let reached = [
            (
                Hard::RecoveredAgain,
                self.reached.contains(&Hard::Recovered) && self.cells.len() == 1,
            ),
            (Hard::Recovered, true),
            (
                Hard::RecoveredInSwap,
                logs.any(|log| log.reach == plan.chosen && log.halves.len() > 1),
            ),
            (Hard::RecoveredWithoutAll, !plan.missing.is_empty()),
            (Hard::RecoveredDespiteLie, self.plan.liar.is_some()),
        ];
        self.reached.extend(reached.into_iter().filter_map(|(state, is)| is.then_some(state)));
    }

    fn collect_offers(&mut self, nodes: &[NodeId]) -> Checked<Vec<Quote<Offer>>> {
        let offer =
            |reply| if let Some(AdminReply::Offer(offer)) = reply { Some(*offer) } else { None };
        let request = AdminRequest::Offer { nonce: Hash([0; 32]) };
        Ok(self.ask(nodes, &request)?.into_iter().filter_map(offer).collect())
    }

    fn install(&mut self, cell: usize, mut charter: Charter, offers: Vec<Quote<Offer>>) -> Checked {
        TESTBED.sign_as_roots(&mut charter.card);
        let machines = 0..self.cells[cell].machines.len();
        let new = &mut self.cells[cell];
        new.charters.push(charter.clone());
        (new.doomed, new.has_served, new.wounded) = (false, false, machines.collect());
        let nodes = self.live_ids(cell);
        self.ambush(cell);
        let replies =
            self.ask(&nodes, &AdminRequest::Install { charter: Box::new(charter), offers })?;
        for (id, reply) in nodes.into_iter().zip(replies) {
            if reply != Some(AdminReply::Done) {
                log!(self, "node {id} did not take the charter: {reply:?}");
                self.end_node(id, Death::Kill);
            }
        }
        self.cells[cell].in_owners_hands = false;
        self.places(cell).for_each(|place| self.supervise(place));
        self.run_for(ms(1))
    }
}
