//! A node that was started to found or recover a cell, until the roots' charter reaches it.

use crate::bootstrap_node::Bootstrapper;
use crate::carried_logs::PackedLogs;
use crate::log::ReplayedLog;
use crate::quorum::Tips;
use crate::state::{Peer, State, StateMachine};
use std::sync::Arc;
use tallyguard_protocol::cell::Seated;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Cargo, LaterIdentity, LogPart, LogReport, Offer, VerifiedCharter, redraft,
};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::keys::{CellSecret, Secret};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

pub(crate) struct FoundingNode {
    pub credentials: Arc<Credentials>,
    /// What the cell's secret comes from, if this node is the bootstrap node.
    pub entropy: Secret,
    /// The identity to recover, and its logs on this machine.
    pub old: Option<VerifiedCharter>,
    pub logs: Vec<ReplayedLog>,
    pub later: Vec<LaterIdentity>,
    pub packed: PackedLogs,
}

impl FoundingNode {
    /// Each offer has its own. What a cell signs does not name its identity, so two charters with
    /// one key could answer for each other.
    fn secret_for(&self, nonce: Hash) -> CellSecret {
        let context: &[u8] = if Bug::PlansShareAKey.is_planted() { &[] } else { &nonce.0 };
        CellSecret::new(self.entropy.derive("tallyguard offered cell secret", context))
    }

    pub fn offer(&self, nonce: Hash) -> EnclaveSigned<Offer> {
        self.credentials.sign(Offer {
            nonce,
            cell_key: self.secret_for(nonce).signing().public(),
            recovering: self.old.as_ref().map(|old| old.id()),
            logs: self.logs.iter().map(ReplayedLog::offered_summary).collect(),
            later: self.later.clone(),
        })
    }

    pub fn report(&self) -> Signed<LogReport> {
        let (floors, logs) =
            (self.committed_floors(), self.logs.iter().map(ReplayedLog::end).collect());
        self.credentials.sign(LogReport { floors, logs }).statement
    }

    pub fn log_part(&mut self, cargo: Cargo, number: u32) -> Option<Signed<LogPart>> {
        let me = self.credentials.identity().key.member_id();
        Some(self.credentials.sign(self.packed.part(me, &self.logs, cargo, number)?).statement)
    }

    fn committed_floors(&self) -> FloorLevels {
        let mut highest = FloorLevels::default();
        self.logs.iter().for_each(|log| highest.raise_to(&log.committed.floors));
        highest
    }

    /// Checks a charter against the offers that it was drafted from.
    /// If it makes this node the bootstrap node, returns what it needs for that.
    pub fn accept(
        &self,
        charter: &VerifiedCharter,
        offers: &[EnclaveSigned<Offer>],
    ) -> Result<Option<Bootstrapper>, Box<dyn std::error::Error>> {
        let me = self.credentials.identity();
        if charter.is_plan_without_safeguards() {
            return Err("the plan was drafted by an earlier release; plan again".into());
        }
        let plan = charter.body.recovery.as_ref();
        let chosen =
            plan.and_then(|plan| self.logs.iter().find(|log| log.summary.position == plan.chosen));
        let mut floors = self.committed_floors();
        chosen.iter().for_each(|log| floors.raise_to(&log.end().tail_floors));
        if !charter.floors().cover(&floors) {
            return Err("the plan lacks a floor or a revocation from this node's logs".into());
        }
        let draft = redraft(charter, self.old.as_deref(), offers)?;
        let ours = || offers.iter().filter(|offer| offer.token.unverified().key == me.key);
        if draft.id() != charter.id() || ours().next().is_none() {
            return Err(
                "the charter was not drafted from this launch's offer; make a new plan".into()
            );
        }
        if ours().any(|offer| charter.leaves_out(offer)) {
            return Err("the plan leaves this seat out".into());
        }
        if charter.body.bootstrap_node != me.key.member_id() {
            return Ok(None);
        }
        let mut offered = ours().map(|offer| offer.statement.unverified());
        let offer = offered.find(|offer| offer.cell_key == charter.certificate().key);
        let secret = self.secret_for(offer.ok_or("this node did not offer the cell's key")?.nonce);
        let inherited = match plan {
            None => Some(StateMachine::new(State::blank(&charter.body.rules))),
            Some(_) => chosen.map(|log| log.state_machine.clone()),
        };
        let founders = charter
            .body
            .founders
            .iter()
            .map(|founder| (founder.seat, founder_peer(founder, offers)));
        let plan = plan.and_then(|plan| plan.detail.as_ref());
        let mut bootstrap_node = Bootstrapper::new(
            secret,
            inherited,
            charter.generation(),
            charter.floors(),
            founders.collect(),
            plan.map(|plan| plan.tips.clone()).unwrap_or_default(),
        );
        let seats = plan.iter().flat_map(|plan| plan.operator.seats_not_left_out());
        bootstrap_node.planned_seats = seats.cloned().collect();
        bootstrap_node.is_of_one_release = charter.body.recovery.is_none()
            && offers.iter().all(|it| it.token.unverified().manifest.image == me.manifest.image);
        for (offer, cargo) in charter.cargoes(offers) {
            let reader = offer.token.unverified().key;
            bootstrap_node.arriving.expect(reader.member_id(), reader.signing, cargo);
        }
        bootstrap_node.take_tips(me.key.member_id(), &self.tips());
        Ok(Some(bootstrap_node))
    }

    /// The tips of each log that this node has read.
    pub fn tips(&self) -> Vec<Tips> {
        self.logs.iter().map(|log| log.tips.clone()).collect()
    }
}

/// A vacant seat's member has made no offer.
fn founder_peer(&Seated { member, .. }: &Seated, offers: &[EnclaveSigned<Offer>]) -> Peer {
    let offered = offers
        .iter()
        .map(|offer| Peer::new(&offer.token.unverified()))
        .find(|peer| peer.member == member);
    offered.unwrap_or(Peer::vacant(member))
}
