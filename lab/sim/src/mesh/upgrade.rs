//! Cells that begin on an earlier release, and may be upgraded one node at a time in the chaos.

use super::{Death, NodeId};
use crate::hard::Hard;
use crate::rng::ms;
use crate::world::{World, log};
use tallyguard_node_core::{LEVEL, PeerMessage};

impl World {
    pub fn schedule_upgrade(&mut self) {
        if let Some(delay) = self.plan.upgrade_after {
            self.after(delay, |world| {
                log!(world, "new launches read level {LEVEL}");
                world.level = LEVEL;
                world.keep_upgrading();
            });
        }
    }

    /// Restarts one old node of each whole cell, as the operator would.
    fn keep_upgrading(&mut self) {
        if self.is_calm() {
            return;
        }
        for cell in 0..self.cells.len() {
            let old = self.live(cell).filter(|(_, node)| node.level < LEVEL).map(|(id, _)| id);
            let old: Vec<NodeId> = old.collect();
            if self.is_whole(cell)
                && let Some(id) = self.rng.any(old)
            {
                self.try_kill(id, Death::Kill);
            }
        }
        let pause = self.rng.about(ms(40));
        self.after(pause, Self::keep_upgrading);
    }

    /// Notes what has become of the level of a cell that began below the newest.
    pub fn note_level(&mut self, cell: usize) {
        if let Some(view) = self.view(cell).filter(|_| self.plan.level < LEVEL) {
            self.reach(if view.level < LEVEL { Hard::LevelStayedLow } else { Hard::LevelRose });
        }
    }

    /// An earlier release closes the link on a message that it cannot decode.
    pub(super) fn audit_level(&mut self, to: NodeId, message: &PeerMessage) {
        if message.level() > self.nodes[to].level {
            self.violate(format!("node {to} was sent a message of level {}", message.level()));
        }
    }
}
