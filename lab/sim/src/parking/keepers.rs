//! Launches of keepers, and their links to the nodes on their machines.

use crate::hard::Hard;
use crate::keys;
use crate::mesh::{NodeId, Place};
use crate::rng::ms;
use crate::world::{World, log};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_node_core::{AttestedPeer, Keeper, LinkMemory, Node};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::parking::{FromKeeper, PARKING_LEVEL, Parked, ToKeeper};

pub type KeeperId = usize;

/// A real socket has room for about twice as many small messages.
const SOCKET_ROOM: usize = 80;

pub struct KeeperProcess {
    pub place: Place,
    pub peer: AttestedPeer,
    /// None once it is dead.
    pub core: Option<Keeper>,
    /// A floor had shut its release out before it was launched.
    pub was_shut_out: bool,
    /// The batons that are on their way to it or from it.
    pub in_transit: Vec<Parked>,
    /// By node and serial, each with the number of messages that wait in its socket.
    links: BTreeMap<(NodeId, usize), (LinkMemory, usize)>,
}

#[derive(Clone, Copy)]
pub struct KeeperLink {
    pub keeper: KeeperId,
    /// Tells it from earlier links between the same two.
    serial: usize,
    /// When the last thing sent to the keeper arrives, and the last from it.
    last_arrivals: [Duration; 2],
}

impl KeeperProcess {
    pub fn batons_of(&self, identity: CellId) -> Vec<Parked> {
        let kept = self.core.iter().flat_map(Keeper::parked);
        kept.chain(self.in_transit.clone()).filter(|it| it.cell == identity).collect()
    }
}

impl World {
    /// The keeper that the host shows to its nodes. It starts one if it must and can.
    pub fn shown_keeper(&mut self, place: Place) -> Option<KeeperId> {
        self.plan.parking.filter(|_| self.level >= PARKING_LEVEL)?;
        let shown = self.machine(place).keeper.filter(|&id| self.keepers[id].core.is_some());
        let shown = shown.unwrap_or_else(|| self.launch_keeper(place, self.release));
        self.machine(place).keeper = Some(shown);
        Some(shown)
    }

    pub fn launch_keeper(&mut self, place: Place, release: u32) -> KeeperId {
        log!(self, "keeper {} of release {release} starts on {place:?}", self.keepers.len());
        let (peer, credentials) = self.new_launch(place, release);
        let core = Some(Keeper::new(&credentials, keys::secret(&peer.member)));
        let was_shut_out = self.is_shut_out(place, release);
        self.keepers.push(KeeperProcess {
            place,
            peer,
            core,
            was_shut_out,
            in_transit: Vec::new(),
            links: BTreeMap::new(),
        });
        self.keepers.len() - 1
    }

    /// The host puts `keeper` behind its machine's socket.
    pub fn show_keeper(&mut self, keeper: KeeperId) {
        let place = self.keepers[keeper].place;
        self.machine(place).keeper = Some(keeper);
        for id in self.live_ids(place.cell) {
            if self.nodes[id].place == place {
                self.link_to_shown_keeper(id);
            }
        }
    }

    pub fn link_to_shown_keeper(&mut self, id: NodeId) {
        if self.nodes[id].level >= PARKING_LEVEL
            && let Some(keeper) = self.shown_keeper(self.nodes[id].place)
            && self.nodes[id].keeper.is_none_or(|link| link.keeper != keeper)
        {
            self.link_to_keeper(id, keeper);
        }
    }

    pub(super) fn link_to_keeper(&mut self, id: NodeId, keeper: KeeperId) {
        let (serial, peer) = (self.events(), self.keepers[keeper].peer);
        let memory = self.keepers[keeper].core.as_ref().map(Keeper::open_link).unwrap_or_default();
        self.keepers[keeper].links.entry((id, serial)).or_insert((memory, 0));
        self.nodes[id].keeper = Some(KeeperLink { keeper, serial, last_arrivals: [self.now; 2] });
        self.at(self.now, move |world| world.feed(id, move |core| core.keeper_up(peer)));
    }

    /// Its batons die with it. The machine's nodes find a new one soon.
    pub fn kill_keeper(&mut self, keeper: KeeperId) {
        if self.keepers[keeper].core.take().is_none() {
            return;
        }
        log!(self, "keeper {keeper} dies");
        for id in 0..self.nodes.len() {
            if self.nodes[id].keeper.take_if(|link| link.keeper == keeper).is_some() {
                self.at(self.now, move |world| world.feed(id, Node::keeper_down));
                let delay = self.rng.about(ms(10));
                self.after(delay, move |world| {
                    world.on_node(id, move |world| world.link_to_shown_keeper(id))
                });
            }
        }
        self.review_doom(self.keepers[keeper].place.cell);
    }

    pub fn kill_keepers_where(&mut self, is_hit: impl Fn(Place) -> bool) {
        for keeper in 0..self.keepers.len() {
            if is_hit(self.keepers[keeper].place) {
                self.kill_keeper(keeper);
            }
        }
    }

    /// The keeper erases batons, and its host stores their end files.
    pub fn end_batons(&mut self, keeper: KeeperId, identity: Option<CellId>) {
        let Some(core) = &mut self.keepers[keeper].core else { return };
        for file in core.end(identity) {
            self.reach(Hard::KeeperEndedMember);
            self.store_end_file(&file.sealed);
        }
        self.review_doom(self.keepers[keeper].place.cell);
    }

    /// It arrives even if the node has exited by then.
    pub fn send_to_keeper(&mut self, id: NodeId, message: ToKeeper) {
        let Some((link, time)) = self.next_arrival(id, 0) else { return };
        let parked = match &message {
            ToKeeper::Park { baton, log, .. } => {
                Some(Parked { cell: baton.cell, member: baton.member, hop: baton.hop, log: *log })
            }
            ToKeeper::GiveBack(parked) => Some(Parked { hop: parked.hop + 1, ..*parked }),
            _ => None,
        };
        self.keepers_end(id, link).1 += 1;
        if self.keepers_end(id, link).1 > SOCKET_ROOM {
            self.violate(format!("node {id} has filled the socket to its keeper"));
        }
        self.keepers[link.keeper].in_transit.extend(parked);
        let replays = self.plan.parking.filter(|_| !self.is_calm()).map_or(0.0, |it| it.replays);
        if matches!(message, ToKeeper::Park { .. } | ToKeeper::Take(_)) && self.rng.chance(replays)
        {
            let (later, copy) = (self.spell_end().max(time + ms(1)), message.clone());
            self.at(later, move |world| {
                world.reached.extend(parked.map(|_| Hard::BatonReplayed));
                world.deliver_to_keeper(id, link, copy);
            });
        }
        self.at(time, move |world| {
            world.keepers_end(id, link).1 -= 1;
            world.deliver_to_keeper(id, link, message);
            world.end_transit(link.keeper, parked);
        });
    }

    /// Holds up all that is sent from now on, on this link alone. `way` is as for [`Self::next_arrival`].
    #[cfg(test)]
    pub fn stall_keeper_link(&mut self, id: NodeId, way: usize, until: Duration) {
        self.nodes[id].keeper.as_mut().expect("it has a link").last_arrivals[way] = until;
    }

    fn keepers_end(&mut self, id: NodeId, link: KeeperLink) -> &mut (LinkMemory, usize) {
        self.keepers[link.keeper].links.get_mut(&(id, link.serial)).expect("it was linked")
    }

    fn deliver_to_keeper(&mut self, id: NodeId, link: KeeperLink, message: ToKeeper) {
        let KeeperProcess { core: Some(core), links, .. } = &mut self.keepers[link.keeper] else {
            return;
        };
        let (memory, _) = links.get_mut(&(id, link.serial)).expect("it was linked");
        let asked_for = if let ToKeeper::Take(parked) = message { Some(parked) } else { None };
        let mut dropped =
            if matches!(message, ToKeeper::End { .. }) { vec![] } else { core.parked() };
        let reply = core.receive(&self.nodes[id].peer, memory, message);
        let given = asked_for.filter(|_| matches!(reply, Some(FromKeeper::Baton(_))));
        let kept = Vec::from_iter(core.parked().into_iter().chain(given).map(|it| it.member));
        dropped.retain(|it| !kept.contains(&it.member));
        dropped.into_iter().for_each(|parked| self.audit_baton_dropped(link.keeper, parked));
        let Some(reply) = reply else { return };
        if let Some(parked) = given {
            self.audit_baton_given(id, parked);
        }
        let is_open =
            move |world: &Self| world.nodes[id].keeper.is_some_and(|it| it.serial == link.serial);
        let Some((_, time)) = self.next_arrival(id, 1) else { return };
        self.keepers[link.keeper].in_transit.extend(given);
        self.at(time, move |world| {
            if is_open(world) {
                world.nodes[id].was_given_baton |= given.is_some();
                world.feed(id, move |core| core.hear_keeper(reply));
            }
            world.end_transit(link.keeper, given);
        });
    }

    fn end_transit(&mut self, keeper: KeeperId, baton: Option<Parked>) {
        self.keepers[keeper].in_transit.retain(|&it| Some(it) != baton);
    }

    /// `way` is 0 towards the keeper, and 1 from it.
    fn next_arrival(&mut self, id: NodeId, way: usize) -> Option<(KeeperLink, Duration)> {
        let withheld_until = self.machine(self.nodes[id].place).keeper_withheld_until;
        let due = withheld_until.max(self.now) + self.short_hop();
        let link = self.nodes[id].keeper.as_mut()?;
        link.last_arrivals[way] = link.last_arrivals[way].max(due);
        Some((*link, link.last_arrivals[way]))
    }
}
