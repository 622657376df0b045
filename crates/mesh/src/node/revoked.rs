//! Cutting off the nodes on revoked machines.
//!
//! A node below a floor keeps its links until it is replaced. One on a revoked machine may be in a
//! thief's hands, so it loses them at once, and to the cell it has crashed. The order is refused if
//! that would leave no majority.

use super::{Node, NodeStage};
use crate::output::Output;
use crate::state::Peer;

impl<T> Node<T> {
    /// Whether either end of the link to `peer` is on a revoked machine.
    pub(super) fn must_cut_off(&self, peer: &Peer) -> bool {
        let NodeStage::Member(me) = &self.stage else { return false };
        [peer, &self.me].into_iter().any(|end| me.state().floors.has_revoked(end.machine))
    }

    /// Call after each poll. The one that applies a revocation still sends its messages, so that
    /// all its peers, the revoked one too, can learn that the order has committed.
    pub(super) fn cut_off_revoked(&mut self, out: &mut Vec<Output<T>>) {
        let NodeStage::Member(me) = &self.stage else { return };
        if me.state().floors.revoked.is_empty() {
            return;
        }
        if me.state().membership.members.values().any(|holder| self.must_cut_off(&holder.peer)) {
            out.retain(
                |it| !matches!(it, Output::Send { to, .. } if !self.failure_detector.is_linked(*to)),
            );
        }
        let revoked = self.failure_detector.peers().filter(|peer| self.must_cut_off(peer));
        for member in revoked.map(|peer| peer.member).collect::<Vec<_>>() {
            self.link_down(member);
        }
    }
}
