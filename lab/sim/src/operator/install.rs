//! What the operator does with a signed proposal: sees it through, or gives it up at some step.

use super::Mishap;
use super::workstation::InstallError;
use crate::hard::Hard;
use crate::keys;
use crate::mesh::{Death, NodeId};
use crate::rng::ms;
use crate::world::{Checked, World, log};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::founding::Charter;
use tallyguard_recovery_rules::{DirectoryChange, Installed, Proposal};

impl World {
    /// Installs the directory's proposal, whose charter this is. Returns false if the identity was
    /// given up. Otherwise it is current, and [`Self::activate`] can finish whatever is left.
    pub(super) fn install(&mut self, cell: usize, charter: &Charter) -> Checked<bool> {
        let mut changed_directory = false;
        let is_active = loop {
            match self.run_install(cell)? {
                Ok(Installed::Active(_)) => break true,
                Ok(Installed::AwaitsConfirmation(_)) => {
                    self.wait_for_the_holders(cell, charter)?;
                    if !self.sign_confirmation(cell) {
                        break false;
                    }
                }
                Err(InstallError::CutOff) => {
                    self.reach(Hard::InstallCutOff);
                    if self.suffers(Mishap::Abandon, 0.3) {
                        break false;
                    }
                    if charter.body.recovery.is_some() {
                        changed_directory |= self.maybe_change_directory(cell);
                    }
                }
                Err(_) => break false,
            }
        };
        if self.cells[cell].in_operators_hands {
            self.reached.extend(self.leader(cell).is_none().then_some(Hard::NeverOpened));
            self.leave_nodes_behind(cell);
        } else if changed_directory && !is_active {
            self.shut_down(cell)?;
        }
        Ok(!self.cells[cell].in_operators_hands)
    }

    /// Meanwhile whoever has the signing key may try to do without them.
    fn wait_for_the_holders(&mut self, cell: usize, charter: &Charter) -> Checked {
        if self.suffers(Mishap::SkipConfirmation, 0.5) {
            self.reach(Hard::ActivationUnconfirmed);
            let order = keys::signer(self.release).sign(Activation::of(charter));
            self.ask_leader(cell, &AdminRequest::Activate(Box::new(order)))?;
        }
        let longest = if self.plan.mishaps.is_empty() { 10 } else { 150 };
        let time = self.rng.up_to(ms(longest));
        self.run_for(time)
    }

    /// Finishes the install of the current identity, unless it has given a receipt for that.
    pub fn activate(&mut self, cell: usize) -> Checked {
        while !self.is_activated(cell) {
            match self.run_install(cell)? {
                Err(InstallError::CutOff) => {}
                Err(InstallError::Refused(why)) => {
                    return Err(format!("an install is stuck: {why}"));
                }
                _ => break,
            }
        }
        Ok(())
    }

    pub fn is_activated(&self, cell: usize) -> bool {
        let cell = &self.cells[cell];
        cell.office.directory.activated.contains(&cell.charter().id())
    }

    pub(super) fn hand_out(
        &mut self,
        cell: usize,
        nodes: &[NodeId],
        proposal: &Proposal,
    ) -> Checked {
        let (charter, offers) = (Box::new(proposal.charter.clone()), proposal.offers.clone());
        self.ask(nodes, &AdminRequest::Install { charter, offers })?;
        for part in &proposal.carried {
            self.ask(nodes, &AdminRequest::TakeLogPart(Box::new(part.clone())))?;
        }
        self.maybe_launch_intruders(cell, &proposal.charter);
        Ok(())
    }

    /// The charter reaches no node, some or all, and the operator goes no further with it.
    pub(super) fn abandon(&mut self, cell: usize, proposal: &Proposal) -> Checked {
        // Otherwise the tools never ran, and it is a host that hands the signed file round.
        if self.rng.chance(0.8)
            && let Ok(charter) = self.directory(cell).check_proposal(proposal)
        {
            self.directory(cell).apply(DirectoryChange::Sent(&charter));
        }
        let share = self.rng.one_of(&[0.0, 0.6, 1.0, 1.0, 1.0, 1.0]);
        let mut nodes = self.live_ids(cell);
        nodes.retain(|_| self.rng.chance(share));
        self.hand_out(cell, &nodes, proposal)?;
        let longest = self.rng.one_of(&[10, 150, 600, 600]);
        let time = self.rng.up_to(ms(longest));
        self.run_for(time)?;
        self.leave_nodes_behind(cell);
        Ok(())
    }

    /// The nodes of an identity that was given up die, or run on for a while unnoticed.
    fn leave_nodes_behind(&mut self, cell: usize) {
        log!(self, "the operator gives up that identity of cell {cell}");
        self.reached.extend(self.leader(cell).map(|_| Hard::AbandonedAfterOpening));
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
}
