//! What a node does when its disk fails it. It loses its acks, and keeps its memory.

use super::{Node, NodeStage};
use crate::output::Output;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::disk::DiskFault;

/// A halt's checkpoint may be large, so a disk that is only slow gets this long to finish it.
const HALT_TIMEOUT: Duration = Duration::from_secs(3);

impl<T> Node<T> {
    /// While there is a fault, the node tells its peers that it is not healthy.
    pub fn set_disk_fault(&mut self, fault: Option<DiskFault>) {
        self.disk_fault = fault.map(|fault| (fault, self.now));
    }

    /// [`DiskFault::Slow`], while this node's own disk is.
    pub fn slowness(&self) -> Option<DiskFault> {
        let is_slow = self.failure_detector.slow_disks.contains(&self.failure_detector.me());
        is_slow.then_some(DiskFault::Slow)
    }

    /// Issues a checkpoint as the next [`Output::Write`], for a log that has lost earlier writes.
    /// Its sequence number stands for all of them.
    pub fn rewrite_log(&mut self) {
        if let NodeStage::Member(me) = &mut self.stage {
            me.write_checkpoint(self.now, &mut self.out);
        }
    }

    /// Issues an [`Output::Compact`] at the next poll, however few records have been logged.
    pub fn compact_log(&mut self) {
        if let NodeStage::Member(me) = &mut self.stage {
            me.consensus.count_log_as_full();
        }
    }

    /// Tells those who wait for a halt why this node's memory is not on its disk.
    pub(super) fn explain_unfinished_halt(&mut self) {
        let Some((fault, since)) = self.disk_fault else { return };
        let is_only_slow = fault == DiskFault::Hung && self.now - since < HALT_TIMEOUT;
        // An old log holds up acks, but not a halt's checkpoint.
        if is_only_slow || fault == DiskFault::OldLog {
            return;
        }
        let reply = |ticket| Output::Admin { ticket, reply: AdminReply::HaltedInMemory(fault) };
        self.out.extend(self.halt_tickets.drain(..).map(reply));
    }

    /// Lets go of the logs of earlier launches that the cell has dropped. This does not wait for
    /// our own change of voters, or a node that keeps dying before it votes would pile
    /// them up.
    pub(super) fn forget_dropped_launches(&mut self) {
        let NodeStage::Member(me) = &self.stage else { return };
        let membership = &me.state().membership;
        if !self.forgot_dropped_launches
            && !me.is_catching_up()
            && membership.members.contains_key(&self.me.member)
            && self.failure_detector.voter_change_is_complete(membership)
        {
            self.forgot_dropped_launches = true;
            let except = Vec::from_iter(membership.members.keys().copied());
            self.forget_batons(except.clone(), false);
            self.out.push(Output::ForgetLaunches { except });
        }
    }
}
