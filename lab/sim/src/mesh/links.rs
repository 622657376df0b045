//! Links between nodes. Each delivers in order, until a fault or a cut intervenes.

use super::{Death, NodeId};
use crate::hard::Hard;
use crate::rng::ms;
use crate::world::{World, log};
use std::time::Duration;
use tallyguard_node_core::PeerMessage;
use tallyguard_protocol::ids::MemberId;

const REDIAL: Duration = ms(40);

/// A break in one direction between two machines, of which neither is told.
#[derive(Debug, Clone, Copy)]
pub struct Cut {
    pub until: Duration,
    /// What is sent meanwhile arrives afterwards, as it would over TCP. Otherwise it is lost.
    pub holds: bool,
}

/// What a leader's host lets out, which it can do by resetting links at the right moments.
#[derive(Debug, Clone)]
pub struct HiddenCommit {
    /// The term and index of the last entry that is not hidden.
    pub after: (u64, u64),
    /// The machines that get the next entry, and then only heartbeats. The rest get no entry.
    pub ackers: Vec<usize>,
}

impl World {
    fn is_hidden(&self, from: NodeId, to: NodeId, message: &PeerMessage) -> bool {
        let (sender, place) = (&self.nodes[from], self.nodes[from].place);
        let machine = &self.cells[place.cell].machines[place.machine];
        let Some(HiddenCommit { after, ackers }) = &machine.hidden_commit else { return false };
        let passes = match ackers.contains(&self.nodes[to].place.machine) {
            true => sender.running().last_applied() == *after,
            false => message.is_raft_without_entries(),
        };
        !passes && !message.is_heartbeat()
    }

    fn cut(&self, from: NodeId, to: NodeId) -> Option<Cut> {
        let (from, to) = (self.nodes[from].place, self.nodes[to].place);
        let cut = self.cells[from.cell].cuts.get(&(from.machine, to.machine));
        cut.copied().filter(|cut| cut.until > self.now)
    }

    /// What the hosts at the two ends add to a hop.
    fn added_delay(&self, from: NodeId, to: NodeId) -> Duration {
        let (from, to) = (self.nodes[from].place, self.nodes[to].place);
        let machines = &self.cells[from.cell].machines;
        let added = |by: usize, other, way: usize| {
            machines[by].link_delays.get(&other).map_or(Duration::ZERO, |delays| delays[way])
        };
        added(from.machine, to.machine, 0) + added(to.machine, from.machine, 1)
    }

    pub fn dial_all(&mut self, id: NodeId) {
        let (cell, is_abandoned) = (self.nodes[id].place.cell, self.nodes[id].is_abandoned);
        // Hosts that resume a dead cell find each other.
        let finds_all = is_abandoned && self.plan.parking.is_some();
        let others = self.running_nodes(cell).filter(|(_, it)| finds_all || !it.is_abandoned);
        for other in Vec::from_iter(others.map(|(other, _)| other)) {
            if other != id && self.nodes[other].identity == self.nodes[id].identity {
                let delay = 3 * self.hop();
                self.after(delay, move |world| world.dial(id, other));
            }
        }
    }

    fn dial(&mut self, a: NodeId, b: NodeId) {
        let ends = [&self.nodes[a], &self.nodes[b]];
        if ends.iter().any(|end| !end.is_alive())
            || ends.iter().all(|end| end.first.is_some())
            || ends[0].links.contains_key(&ends[1].peer.member)
        {
            return;
        }
        if ends.iter().any(|end| end.held.is_some()) || self.cut(a, b).or(self.cut(b, a)).is_some()
        {
            return self.after(REDIAL, move |world| world.dial(a, b));
        }
        for (from, to) in [(a, b), (b, a)] {
            let (peer, member) = (self.nodes[from].peer, self.nodes[to].peer.member);
            let time = self.now + self.hop();
            self.nodes[from].links.insert(member, (to, time));
            self.at(time, move |world| {
                world.feed(to, move |core| core.link_up(peer));
                world.on_node(to, move |world| _ = world.nodes[to].known_links.insert(peer.member));
            });
        }
    }

    pub fn send_to_peer(&mut self, from: NodeId, member: MemberId, message: PeerMessage) {
        let Some(&(to, last)) = self.nodes[from].links.get(&member) else { return };
        self.audit_level(to, &message);
        let sent = match self.cut(from, to) {
            _ if self.is_hidden(from, to, &message) => return,
            Some(Cut { holds: false, .. }) => return,
            Some(Cut { until, .. }) => until,
            None => self.now,
        };
        let unhelped_until = self.machine(self.nodes[to].place).unhelped_until;
        let unsubmitted_until = self.machine(self.nodes[from].place).unsubmitted_until;
        if (message.is_peer_help() && self.now < unhelped_until)
            || (message.is_submission() && self.now < unsubmitted_until)
        {
            return;
        }
        if message.is_bulky() && self.nodes[to].sessions.is_some() {
            self.reach(Hard::SnapshotToMember);
        }
        let sender = self.nodes[from].peer.member;
        let arrive =
            move |world: &mut Self| world.feed(to, move |core| core.receive(sender, message));
        // A pair may have two links, so a host can lose and reorder messages without breaking both.
        let due = sent + self.hop() + self.added_delay(from, to);
        if let Some(time) = self.send_in_order(self.plan.peer_fault_rates, due, last, arrive) {
            self.nodes[from].links.insert(member, (to, time));
        }
    }

    /// Breaks a link. Both ends are told, and it is dialled again.
    pub fn reset_link(&mut self, a: NodeId, b: NodeId) {
        log!(self, "the link of nodes {a} and {b} is reset");
        let told = self.hang_up(a, b, self.now).max(self.hang_up(b, a, self.now));
        let time = told + self.rng.up_to(REDIAL);
        self.at(time, move |world| world.dial(a, b));
    }

    pub fn drop_links(&mut self, id: NodeId, death: Death) {
        let peers: Vec<NodeId> = self.nodes[id].links.values().map(|&(peer, _)| peer).collect();
        for peer in peers {
            let silence = if death == Death::PowerLoss { self.rng.about(ms(1500)) } else { ms(0) };
            self.hang_up(id, peer, self.now + silence);
            let member = self.nodes[id].peer.member;
            self.nodes[peer].links.remove(&member);
        }
    }

    /// Ends one direction of a link, and returns when its far end finds out.
    fn hang_up(&mut self, from: NodeId, to: NodeId, earliest: Duration) -> Duration {
        let (sender, member) = (self.nodes[from].peer.member, self.nodes[to].peer.member);
        let Some((_, last)) = self.nodes[from].links.remove(&member) else { return earliest };
        let time = last.max(earliest + self.hop());
        self.nodes[to].untold += 1;
        self.at(time, move |world| {
            world.feed(to, move |core| core.link_down(sender));
            world.on_node(to, move |world| {
                world.nodes[to].untold -= 1;
                world.nodes[to].known_links.remove(&sender);
            });
        });
        time
    }
}
