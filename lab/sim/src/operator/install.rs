//! Putting a signed charter into effect, in the steps of `cell install` and `recover apply`.
//!
//! The nodes get it and commit an entry. It becomes current, is recorded as its predecessor's one
//! successor, and is activated. The operator may stop after any of these.

use super::Mishap;
use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::keys::{self, TESTBED};
use crate::mesh::Death;
use crate::rng::ms;
use crate::world::{Checked, World, log};
use std::time::Duration;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::{Charter, Offer};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::token::EnclaveSigned;

/// How long the operator waits for one step during the chaos.
const TIMEOUT: Duration = ms(600);

impl World {
    /// Returns false if the identity did not open, and so was given up.
    pub(super) fn install(
        &mut self,
        cell: usize,
        mut charter: Charter,
        offers: Vec<EnclaveSigned<Offer>>,
    ) -> Checked<bool> {
        self.sign_charter(cell, &mut charter);
        self.begin_install(cell, &charter);
        self.ambush(cell);
        let request = AdminRequest::Install { charter: Box::new(charter.clone()), offers };
        self.ask(&self.live_ids(cell), &request)?;
        let review = AdminRequest::Review { nonce: Hash([0; 32]) };
        if !self.retry(cell, &review, |reply| matches!(reply, AdminReply::Review(_)))? {
            self.reach(Hard::NeverOpened);
            self.leave_nodes_behind(cell);
            return Ok(false);
        }
        self.make_current(cell, charter);
        if !self.suffers(Mishap::Abandon, 0.2) {
            self.ambush(cell);
            self.activate(cell)?;
        } else if !self.is_calm() && self.rng.chance(0.7) {
            self.lose_power_at_activation(cell)?;
        }
        Ok(true)
    }

    /// The charter reaches no node, some or all, and the operator goes no further with it.
    pub(super) fn abandon(
        &mut self,
        cell: usize,
        mut charter: Charter,
        offers: Vec<EnclaveSigned<Offer>>,
    ) -> Checked {
        self.sign_charter(cell, &mut charter);
        // Otherwise the tools never ran, and it is a host that hands the signed file round.
        if self.rng.chance(0.8) {
            self.begin_install(cell, &charter);
        }
        let share = self.rng.one_of(&[0.0, 0.6, 1.0, 1.0, 1.0, 1.0]);
        let mut nodes = self.live_ids(cell);
        nodes.retain(|_| self.rng.chance(share));
        self.ask(&nodes, &AdminRequest::Install { charter: Box::new(charter), offers })?;
        let longest = self.rng.one_of(&[10, 150, 600, 600]);
        let time = self.rng.up_to(ms(longest));
        self.run_for(time)?;
        self.reached.extend(self.leader(cell).map(|_| Hard::AbandonedAfterOpening));
        self.leave_nodes_behind(cell);
        Ok(())
    }

    /// Activates the current identity, unless it has given a receipt for that already.
    pub fn activate(&mut self, cell: usize) -> Checked {
        if !self.is_activated(cell) {
            let (identity, request) = self.sign_activation(cell);
            let is_obeyed = |reply: &AdminReply| matches!(reply, AdminReply::Receipt(it) if it.statement.unverified().outcome.is_ok());
            let has_receipt = self.retry(cell, &request, is_obeyed)?;
            let receipts = &mut self.cells[cell].records.activation_receipts;
            receipts.extend(has_receipt.then_some(identity.cell));
        }
        Ok(())
    }

    pub fn is_activated(&self, cell: usize) -> bool {
        let cell = &self.cells[cell];
        cell.records.activation_receipts.contains(&cell.charter().id())
    }

    fn sign_charter(&mut self, cell: usize, charter: &mut Charter) {
        TESTBED.sign_as_roots(&mut charter.certificate);
        self.cells[cell].records.signed.push(charter.clone());
        log!(self, "the roots sign {:?} for cell {cell}", Activation::of(charter));
    }

    /// Notes the generation, and settles on the predecessor, which the operator may have copied in.
    fn begin_install(&mut self, cell: usize, charter: &Charter) {
        let (identity, cell) = (Activation::of(charter), &mut self.cells[cell]);
        let records = &mut cell.records;
        records.generation_sent = records.generation_sent.max(identity.generation);
        if let Some(old) = records.signed.iter().find(|it| Some(it.id()) == identity.succeeds()) {
            records.succession.push(Activation::of(old));
            cell.charter = Some(old.clone());
        }
    }

    fn make_current(&mut self, cell: usize, charter: Charter) {
        log!(self, "{:?} is now current for cell {cell}", charter.id());
        for id in self.live_ids(cell) {
            if self.nodes[id].identity.is_none() {
                self.end_node(id, Death::Kill);
            }
        }
        let new = &mut self.cells[cell];
        new.charter = Some(charter);
        new.current_since = self.now;
        new.in_operators_hands = false;
        new.has_served = false;
        new.wounded = (0..new.machines.len()).collect();
        self.cells[cell].doomed = self.is_doomed(cell);
        self.places(cell).for_each(|place| self.supervise(place));
    }

    fn sign_activation(&mut self, cell: usize) -> (Activation, AdminRequest) {
        let identity = Activation::of(self.cells[cell].charter());
        log!(self, "the owner activates {identity:?}");
        let records = &mut self.cells[cell].records;
        records.succession.push(identity.clone());
        records.activating_key = self.release;
        records.activations_signed.insert(identity.cell);
        let signed = keys::signer(self.release).sign(identity.clone());
        let request = AdminRequest::ActivateSuccessor(
            Box::new(signed),
            TESTBED.confirm(self.cells[cell].charter()),
        );
        if !self.is_calm() && self.rng.chance(0.3) {
            self.replay_later(cell, request.clone());
        }
        (identity, request)
    }

    /// The activation is not yet signed, or is on its way, or has committed with no receipt.
    fn lose_power_at_activation(&mut self, cell: usize) -> Checked {
        self.reach(Hard::DiedAtActivation);
        if self.rng.chance(0.7) {
            let (_, request) = self.sign_activation(cell);
            self.send_and_forget(cell, request, self.now);
        }
        let longest = self.rng.one_of(&[4 * (self.plan.hop + self.plan.sync), ms(300)]);
        let time = self.rng.up_to(longest);
        self.run_for(time)?;
        self.blackout(cell);
        Ok(())
    }

    /// The nodes of an identity that was given up die, or run on for a while unnoticed.
    fn leave_nodes_behind(&mut self, cell: usize) {
        log!(self, "the owner gives up that identity of cell {cell}");
        if self.leader(cell).is_some() && self.suffers(Mishap::LeaveNodesRunning, 0.5) {
            self.reach(Hard::AbandonedLeftRunning);
            let time = self.rng.up_to(ms(2000));
            for id in self.live_ids(cell) {
                self.nodes[id].is_abandoned = true;
                self.after(time, move |world| world.end_node(id, Death::Kill));
            }
        }
        self.blackout(cell);
    }

    /// Asks whoever leads until a reply `is_good`. Gives up when the time or the majority is gone.
    fn retry(
        &mut self,
        cell: usize,
        request: &AdminRequest,
        is_good: impl Fn(&AdminReply) -> bool,
    ) -> Checked<bool> {
        let deadline = self.now + if self.is_calm() { CALM_TIMEOUT } else { TIMEOUT };
        while self.now < deadline {
            if !self.run_until(ms(100), |world| world.leader(cell).is_some())? {
                match self.has_lost_majority(cell) {
                    true => break,
                    false => continue,
                }
            }
            let leader = self.leader(cell).expect("it has just been seen");
            if self.ask(&[leader], request)?.remove(0).is_some_and(|reply| is_good(&reply)) {
                return Ok(true);
            }
            if self.has_lost_majority(cell) {
                break;
            }
        }
        Ok(false)
    }
}
