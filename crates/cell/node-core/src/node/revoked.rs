//! How far a node listens to a peer that has only attested, and cutting off revoked machines.
//!
//! A node below a floor keeps its links until it is replaced. One on a revoked machine may be in a
//! thief's hands, so it loses them at once, and to the cell it has crashed. The order is refused if
//! that would leave no majority.

use super::{Node, NodeStage};
use crate::output::Output;
use crate::state::Peer;
use tallyguard_protocol::ids::{MachineTag, MemberId, PublicKey};

/// Enough for a heartbeat, an admission or the answer to a roll call.
const LONGEST_FROM_A_STRANGER: usize = 4 << 10;

impl<T> Node<T> {
    /// The longest encoded message from this peer that the node could act on. Decoding can take
    /// hundreds of times a message's size in memory, so a longer one should be passed over.
    pub fn longest_message_from(&self, launch: MemberId) -> usize {
        let Some(peer) = self.parking.speakers.member_of(launch) else { return 0 };
        let is_awaited = || match &self.stage {
            NodeStage::Stranger(stranger) => {
                stranger.bootstrap_node.iter().any(|it| it.awaited_nodes().contains(&peer))
            }
            _ => false,
        };
        match self.failure_detector.is_linked(peer) {
            true if self.failure_detector.is_insider(peer) || is_awaited() => usize::MAX,
            true => LONGEST_FROM_A_STRANGER,
            false => 0,
        }
    }

    /// Whether the machine has a seat, in the cell's state or else in its charter.
    pub fn is_seated(&self, machine: PublicKey) -> bool {
        self.stage.cell().is_some_and(|(_, state)| state.membership.seat_on(machine).is_some())
    }

    /// Whether either end of the link to `peer` is on a revoked machine.
    pub(super) fn must_cut_off(&self, peer: &Peer) -> bool {
        let NodeStage::Member(me) = &self.stage else { return false };
        [peer, &self.me].into_iter().any(|end| {
            me.state().floors.has_revoked(end.machine)
                || self.parking.rules.revoked.contains(&MachineTag::new(end.machine))
        })
    }

    /// Whether another may speak for `member` to us. The other may not know of a revocation yet.
    pub(super) fn may_hear_of(&self, member: MemberId) -> bool {
        let holder = self.stage.cell().and_then(|(_, state)| state.membership.members.get(&member));
        holder.is_some_and(|holder| !self.must_cut_off(&holder.peer))
    }

    /// Call after each poll. The one that applies a revocation still sends its messages, so that
    /// all its peers, the revoked one too, can learn that the order has committed.
    pub(super) fn cut_off_revoked(&mut self, out: &mut Vec<Output<T>>) {
        let NodeStage::Member(me) = &self.stage else { return };
        if me.state().floors.revoked.is_empty() && self.parking.rules.revoked.is_empty() {
            return;
        }
        if me.state().membership.members.values().any(|holder| self.must_cut_off(&holder.peer)) {
            out.retain(
                |it| !matches!(it, Output::Send { to, .. } if !self.failure_detector.is_linked(*to)),
            );
        }
        let revoked = self.failure_detector.peers().filter(|peer| self.must_cut_off(peer));
        for member in revoked.map(|peer| peer.member).collect::<Vec<_>>() {
            self.lose_member(member);
        }
    }
}
