//! Admin requests: the operator's, and those that carry volumes from one cell to another.

use super::NodeId;
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;

/// Who waits for the reply to an admin request.
pub enum AdminCaller {
    Operator(Option<AdminReply>),
    MigrationSender(NodeId),
}

impl AdminCaller {
    fn take_reply(&mut self) -> Option<AdminReply> {
        match self {
            Self::Operator(reply) => reply.take(),
            Self::MigrationSender(_) => None,
        }
    }
}

impl World {
    /// Asks each of `nodes` at once, and lets the world run until they answer or seem not to.
    pub fn ask(
        &mut self,
        nodes: &[NodeId],
        request: &AdminRequest,
    ) -> Checked<Vec<Option<AdminReply>>> {
        let tickets = self.admin_callers.len()..self.admin_callers.len() + nodes.len();
        for &id in nodes {
            let (ticket, request, delay) =
                (self.admin_callers.len() as u64, request.clone(), self.hop());
            self.admin_callers.push(AdminCaller::Operator(None));
            self.after(delay, move |world| world.feed(id, move |core| core.admin(request, ticket)));
        }
        let is_answered = |caller: &AdminCaller| !matches!(caller, AdminCaller::Operator(None));
        self.run_until(ms(200), |world| {
            world.admin_callers[tickets.clone()].iter().all(is_answered)
        })?;
        Ok(self.admin_callers[tickets].iter_mut().map(AdminCaller::take_reply).collect())
    }

    /// Asks a node that is awake, before anything else can happen to it.
    pub fn ask_at_once(
        &mut self,
        id: NodeId,
        request: AdminRequest,
    ) -> Checked<Option<AdminReply>> {
        let ticket = self.admin_callers.len();
        self.admin_callers.push(AdminCaller::Operator(None));
        self.feed(id, move |core| core.admin(request, ticket as u64));
        self.poll_within(id, Duration::ZERO);
        self.run_for(Duration::from_nanos(1))?;
        Ok(self.admin_callers[ticket].take_reply())
    }

    pub fn ask_leader(
        &mut self,
        cell: usize,
        request: &AdminRequest,
    ) -> Checked<Option<AdminReply>> {
        let leader = Vec::from_iter(self.leader(cell));
        Ok(self.ask(&leader, request)?.pop().flatten())
    }

    /// What the cell's live nodes answer to a `request` for a halt challenge.
    pub fn halt_challenges(&mut self, cell: usize, request: &AdminRequest) -> Checked<Vec<Hash>> {
        let challenge = |reply| match reply {
            Some(AdminReply::HaltChallenge(challenge)) => Some(challenge),
            _ => None,
        };
        Ok(self.ask(&self.live_ids(cell), request)?.into_iter().filter_map(challenge).collect())
    }

    /// A host has kept a signed request, and shows it to whoever leads later.
    pub fn replay_later(&mut self, cell: usize, request: AdminRequest) {
        let time = self.spell_end();
        self.send_and_forget(cell, request, time);
    }

    pub fn send_and_forget(&mut self, cell: usize, request: AdminRequest, time: Duration) {
        let ticket = self.admin_callers.len() as u64;
        self.admin_callers.push(AdminCaller::Operator(None));
        self.at(time, move |world| world.tell_leader(cell, request, ticket));
    }

    /// The leader of an abandoned identity may answer at the cell's addresses too.
    fn tell_leader(&mut self, cell: usize, request: AdminRequest, ticket: u64) {
        let abandoned =
            self.running_nodes(cell).find(|(_, it)| it.is_abandoned && it.leads.is_some());
        let abandoned = abandoned.map(|(id, _)| id).filter(|_| self.rng.chance(0.5));
        if let Some(leader) = abandoned.or(self.leader(cell)) {
            self.feed(leader, move |core| core.admin(request, ticket));
        }
    }

    /// A destination's one address is its cell's number.
    pub fn send_migration(&mut self, from: NodeId, addresses: &[String], request: AdminRequest) {
        let cell = addresses[0].parse().expect("the operator wrote the address");
        let ticket = self.admin_callers.len() as u64;
        if let AdminRequest::Import(batch) = &request {
            self.audit_export(from, batch.statement.unverified());
        }
        self.admin_callers.push(AdminCaller::MigrationSender(from));
        self.send(move |world| world.tell_leader(cell, request, ticket));
    }

    pub fn admin_replied(&mut self, id: NodeId, ticket: u64, reply: AdminReply) {
        if let AdminReply::Receipt(receipt) = &reply {
            let cell = self.nodes[id].place.cell;
            self.cells[cell].has_served = true;
            self.audit_receipt(cell, receipt.statement.unverified());
            self.note_promise(id, "signed a receipt");
        }
        match (&mut self.admin_callers[ticket as usize], reply) {
            (AdminCaller::Operator(slot), reply) => *slot = Some(reply),
            (&mut AdminCaller::MigrationSender(sender), AdminReply::Receipt(receipt)) => {
                self.send(move |world| {
                    world.feed(sender, move |core| core.delivered(*receipt));
                });
            }
            (AdminCaller::MigrationSender(_), _) => {}
        }
    }
}
