//! A node that was started to found or recover a cell, until the roots' charter reaches it.

use crate::bootstrap_node::Bootstrapper;
use crate::log::ReplayedLog;
use crate::quorum::Tips;
use crate::state::{Peer, State, StateMachine};
use std::sync::Arc;
use tallyguard_protocol::cell::Seated;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{LaterIdentity, LoggedFloors, Offer, VerifiedCharter, redraft};
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

pub(crate) struct FoundingNode {
    pub credentials: Arc<Credentials>,
    /// Becomes the cell's if this node is the bootstrap node.
    pub secret: CellSecret,
    /// The identity to recover, and its logs on this machine.
    pub old: Option<VerifiedCharter>,
    pub logs: Vec<ReplayedLog>,
    pub later: Vec<LaterIdentity>,
}

impl FoundingNode {
    pub fn offer(&self, nonce: Hash) -> EnclaveSigned<Offer> {
        self.credentials.sign(Offer {
            nonce,
            cell_key: self.secret.signing().public(),
            recovering: self.old.as_ref().map(|old| old.id()),
            logs: self.logs.iter().map(|log| log.summary.clone()).collect(),
            later: self.later.clone(),
        })
    }

    pub fn logged_floors(&self) -> Signed<LoggedFloors> {
        self.credentials.sign(LoggedFloors(self.highest_floors())).statement
    }

    fn highest_floors(&self) -> FloorLevels {
        let mut highest = FloorLevels::default();
        for log in &self.logs {
            highest.raise_to(&log.state_machine.state().floors.levels());
        }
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
        if !charter.floors().cover(&self.highest_floors()) {
            return Err("the plan lacks a floor or a revocation from this node's logs".into());
        }
        let draft = redraft(charter, self.old.as_deref(), offers)?;
        let has_ours = offers.iter().any(|offer| offer.token.unverified().key == me.key);
        if draft.id() != charter.id() || !has_ours {
            return Err(
                "the charter was not drafted from this launch's offer; make a new plan".into()
            );
        }
        if charter.body.bootstrap_node != me.key.member_id() {
            return Ok(None);
        }
        let inherited = match &charter.body.recovery {
            None => StateMachine::new(State::blank(&charter.body.rules)),
            Some(plan) => {
                let log = self.logs.iter().find(|log| log.summary.position == plan.chosen);
                let log = log.ok_or("this node does not hold the chosen log")?;
                let mut state = log.state_machine.state().clone();
                let seats = plan.detail.iter().flat_map(|it| it.operator.seats_not_left_out());
                seats.for_each(|seat| state.membership.take_planned_seat(seat));
                StateMachine::new(state)
            }
        };
        let founders = charter
            .body
            .founders
            .iter()
            .map(|founder| (founder.seat, founder_peer(founder, offers)));
        let plan = charter.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
        let mut bootstrap_node = Bootstrapper::new(
            self.secret.clone(),
            inherited,
            charter.generation(),
            charter.floors(),
            founders.collect(),
            plan.map(|plan| plan.tips.clone()).unwrap_or_default(),
        );
        bootstrap_node.take_tips(me.key.member_id(), &self.tips());
        Ok(Some(bootstrap_node))
    }

    /// The tips of each log that this node has read.
    pub fn tips(&self) -> Vec<Tips> {
        self.logs.iter().map(|log| log.tips.clone()).collect()
    }
}

/// A vacant seat's member has made no offer. It is on no machine, so any joiner displaces it.
fn founder_peer(&Seated { member, .. }: &Seated, offers: &[EnclaveSigned<Offer>]) -> Peer {
    let offered = offers
        .iter()
        .map(|offer| Peer::new(&offer.token.unverified()))
        .find(|peer| peer.member == member);
    offered.unwrap_or(Peer {
        member,
        machine: PublicKey([0; 32]),
        security_version: 0,
        signer_serial: 0,
    })
}
