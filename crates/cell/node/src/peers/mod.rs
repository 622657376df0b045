//! The links to other nodes. The core's own thread reads and writes them, to save hand-offs.
//!
//! Every node both dials and accepts, so a pair often has two links. Each sends on its oldest.

pub mod attest;
mod channel;
mod connect;
mod link;
#[cfg(test)]
mod tests;

pub(crate) use connect::{Connector, NewLink};

use channel::EncryptedChannel;
use link::{MessageLink, Recipient, Wake};
use mio::event::Event;
use mio::{Registry, Token};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};
use tallyguard_io::Socket;
use tallyguard_node_core::{AttestedPeer, Node, Peer, PeerMessage};
use tallyguard_protocol::ids::MemberId;

/// Any host can launch nodes that attest. Machines with a seat are outside this limit, and links that
/// this node dials are outside both, so a crowd of such strangers cannot keep it from its peers.
const MAX_ACCEPTED: usize = 64;
const MAX_ACCEPTED_FROM_A_MACHINE: usize = 12;
/// A gap this long between two turns means that this node was not running.
const OWN_PAUSE: Duration = Duration::from_millis(500);

struct PeerLink {
    token: Token,
    peer: AttestedPeer,
    link: MessageLink<PeerMessage>,
    dialler: Option<Sender<()>>,
}

struct FromPeer<'a, T> {
    peer: MemberId,
    node: &'a mut Node<T>,
}

impl<T> Recipient<PeerMessage> for FromPeer<'_, T> {
    fn longest(&self) -> usize {
        self.node.longest_message_from(self.peer)
    }

    fn take(&mut self, message: PeerMessage) {
        self.node.receive(self.peer, message);
    }
}

pub(crate) struct Peers {
    /// The oldest first.
    links: Vec<PeerLink>,
    next_token: usize,
    wake_core: Wake,
    /// A link closed since the core was last polled.
    changed: bool,
    last_turn: Instant,
}

impl Peers {
    pub fn new(wake_core: impl Fn() + Send + Sync + 'static) -> Self {
        let (wake_core, last_turn) = (Arc::new(wake_core), Instant::now());
        Self { links: Vec::new(), next_token: 0, wake_core, changed: false, last_turn }
    }

    pub fn add<T>(&mut self, new: NewLink, registry: &Registry, node: &mut Node<T>) {
        let NewLink { stream, attested, dialler } = new;
        // A member's id is short, so a thief could find a key that has it.
        let is_impostor = self
            .sending_link(attested.peer.member)
            .is_some_and(|at| self.links[at].peer.machine != attested.peer.machine);
        if is_impostor || (dialler.is_none() && !self.has_room_for(&attested.peer, node)) {
            return;
        }
        let token = Token(self.next_token);
        self.next_token += 1;
        // A link that cannot be polled is dropped, and dialled again.
        let Ok(socket) = Socket::from_std(stream, registry, token) else { return };
        let (peer, channel) =
            (attested.peer, EncryptedChannel::new(socket, attested.noise, Instant::now()));
        if self.sending_link(peer.member).is_none() {
            tracing::info!(peer = %peer.member, "linked to a peer");
            node.link_up(peer);
        }
        let link = MessageLink::new(channel, self.wake_core.clone());
        self.links.push(PeerLink { token, peer, link, dialler });
    }

    fn has_room_for<T>(&self, peer: &Peer, node: &Node<T>) -> bool {
        let accepted = || self.links.iter().filter(|link| link.dialler.is_none());
        let from_its_machine = accepted().filter(|link| link.peer.machine == peer.machine);
        (accepted().count() < MAX_ACCEPTED || node.is_seated(peer.machine))
            && from_its_machine.count() < MAX_ACCEPTED_FROM_A_MACHINE
    }

    fn sending_link(&self, member: MemberId) -> Option<usize> {
        self.links.iter().position(|link| link.peer.member == member)
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(link) = self.links.iter_mut().find(|link| link.token == event.token()) {
            link.link.channel.socket.note(event);
        }
    }

    /// Queues a message. With no link to `to`, it is lost.
    pub fn send(&mut self, to: MemberId, message: PeerMessage) {
        let Some(at) = self.sending_link(to) else { return };
        let link = &mut self.links[at].link;
        if message.is_bulky() { link.send_bulky(message) } else { link.send(&message) }
    }

    pub fn receive<T>(&mut self, now: Instant, node: &mut Node<T>) {
        let gap = now - std::mem::replace(&mut self.last_turn, now);
        // The peers may have been paused with us, and then have had no time to speak.
        if gap >= OWN_PAUSE {
            self.links.iter_mut().for_each(|it| it.link.channel.excuse(gap, now));
        }
        self.for_each(node, |PeerLink { peer, link, .. }, node| {
            link.receive(now, &mut FromPeer { peer: peer.member, node })
        });
        self.changed = false;
    }

    pub fn flush<T>(&mut self, now: Instant, node: &mut Node<T>) {
        self.for_each(node, |link, _| link.link.flush(now));
    }

    /// Whether the core should take another turn without waiting.
    pub fn has_work(&self) -> bool {
        self.changed || self.links.iter().any(|link| link.link.has_work())
    }

    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    /// Closes each link for which `work` fails.
    fn for_each<T>(
        &mut self,
        node: &mut Node<T>,
        mut work: impl FnMut(&mut PeerLink, &mut Node<T>) -> io::Result<()>,
    ) {
        let mut at = 0;
        while at < self.links.len() {
            match work(&mut self.links[at], node) {
                Ok(()) => at += 1,
                Err(why) => self.close(at, &why, node),
            }
        }
    }

    fn close<T>(&mut self, at: usize, why: &io::Error, node: &mut Node<T>) {
        let was_sending = self.sending_link(self.links[at].peer.member) == Some(at);
        let peer = self.links.remove(at).peer;
        if was_sending {
            // Messages may be lost, which the core must hear of even if another link is left.
            node.link_down(peer.member);
            self.changed = true;
            match self.sending_link(peer.member) {
                Some(_) => node.link_up(peer),
                None => tracing::warn!(peer = %peer.member, %why, "lost the link to a peer"),
            }
        }
    }
}
