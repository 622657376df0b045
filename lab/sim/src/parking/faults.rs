//! What hosts and careless operators do to nodes that can park, and to their keepers.

use crate::hard::Hard;
use crate::mesh::{NodeId, Place};
use crate::rng::ms;
use crate::world::{World, log};
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ParkingFault {
    Stop,
    /// Every node panics at once.
    StopAll,
    /// Each node is stopped in turn, with no wait for the last to come back.
    Rollout,
    KillKeeper,
    /// It ends its members first. Its successor is of the newest release.
    RestartKeeper,
    /// The host asks for end files, as a recovery node would.
    EndBatons,
    /// The host shows its nodes another keeper, which may be of any release, and hides the first.
    CloneKeeper,
    WithholdKeeper,
    /// Launches are shown an old, cut or empty disk.
    BadDisk,
    /// The host stops its node, and starts the first release there.
    Downgrade,
}

impl ParkingFault {
    pub const ALL: [Self; 10] = [
        Self::Stop,
        Self::StopAll,
        Self::Rollout,
        Self::KillKeeper,
        Self::RestartKeeper,
        Self::EndBatons,
        Self::CloneKeeper,
        Self::WithholdKeeper,
        Self::BadDisk,
        Self::Downgrade,
    ];
}

impl World {
    pub fn strike_parking(&mut self, id: NodeId, fault: ParkingFault, until: Duration) {
        use ParkingFault::*;
        let place = self.nodes[id].place;
        let Some(keeper) = self.shown_keeper(place) else { return };
        log!(self, "{fault:?} strikes node {id} and keeper {keeper} until {until:?}");
        match fault {
            Stop => _ = self.try_stop(id),
            StopAll => self.stop_all(place.cell, Duration::ZERO),
            Rollout => {
                let gap = self.rng.one_of(&[2, 20, 60, 200]);
                self.stop_all(place.cell, ms(gap));
            }
            WithholdKeeper => self.machine(place).keeper_withheld_until = until,
            BadDisk => self.machine(place).bad_disk_until = until,
            _ if self.cells[place.cell].in_operators_hands || !self.may_lose(place) => {}
            KillKeeper => self.kill_keeper(keeper),
            RestartKeeper => {
                self.end_batons(keeper, None);
                self.kill_keeper(keeper);
            }
            EndBatons => self.end_batons(keeper, Some(self.cells[place.cell].charter().id())),
            CloneKeeper => {
                self.reach(Hard::KeeperCloned);
                let release = self.rng.one_of(&[1, self.release]);
                let clone = self.launch_keeper(place, release);
                self.show_keeper(clone);
                self.at(until, move |world| {
                    if world.keepers[keeper].core.is_some() && world.may_lose(place) {
                        world.show_keeper(keeper);
                    }
                });
            }
            Downgrade => {
                self.stop_node(id);
                let release = std::mem::replace(&mut self.release, 1);
                let old = self.launch_joiner(place);
                self.release = release;
                self.at(until, move |world| _ = world.try_stop(old));
            }
        }
    }

    pub fn stop_all(&mut self, cell: usize, longest_gap: Duration) {
        let mut time = self.now;
        for id in self.live_ids(cell) {
            self.at(time, move |world| _ = world.try_stop(id));
            time += self.rng.up_to(longest_gap);
        }
    }

    /// A node that stops alone is mostly replaced, and never resumes.
    pub(super) fn stop_with_others(&mut self, id: NodeId) {
        if self.try_stop(id) && self.rng.chance(0.6) {
            let others = self.live_ids(self.nodes[id].place.cell);
            self.rng.some_of(&others).into_iter().for_each(|id| _ = self.try_stop(id));
        }
    }

    /// Returns whether it stopped. While no member is lost, even a careful run parks any number.
    pub fn try_stop(&mut self, id: NodeId) -> bool {
        let (node, place) = (&self.nodes[id], self.nodes[id].place);
        if !node.is_alive() || node.is_abandoned || self.is_calm() {
            return false;
        }
        let is_clean = self.would_park(id) || self.holds_nothing(id);
        self.forget_old_wounds(place.cell);
        let cell = &mut self.cells[place.cell];
        if is_clean && !cell.has_lost_a_member {
            cell.wounded.insert(place.machine);
        } else if !self.may_lose(place) {
            return false;
        }
        self.stop_node(id);
        true
    }

    /// Whether it has no log, and so cannot be given a vote, and has used no baton.
    fn holds_nothing(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.resumed_from.is_none() && node.log.in_memory().is_none()
    }

    /// Whether the machine's member may be lost. If so, it counts as lost.
    fn may_lose(&mut self, place: Place) -> bool {
        self.forget_old_wounds(place.cell);
        let is_allowed = !self.plan.careful || self.cells[place.cell].can_bear(place.machine);
        if is_allowed {
            self.cells[place.cell].wound(place.machine);
        }
        is_allowed
    }
}
