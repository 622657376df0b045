//! The host's time of day. Events show it, and nothing else reads it.

use super::{Node, NodeStage};
use crate::state::Body;
use tallyguard_protocol::event::UnixTime;

impl<T> Node<T> {
    /// Call a few times a second. Each time that it has changed, a leader stamps the events of
    /// the second that has ended.
    pub fn set_wall_clock(&mut self, time: UnixTime) {
        if self.wall_clock.replace(time) != Some(time)
            && let NodeStage::Member(me) = &mut self.stage
            && !me.halted
            && me.consensus.can_propose()
            && me.state().has_unstamped_events()
        {
            me.consensus.propose(&Body::StampEvents(time.saturating_sub(1)));
        }
    }
}
