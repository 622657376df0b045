//! Logs witness each other. A log that has lost its end, or an old copy of one, looks just like the
//! true log of an earlier moment. So each member tells the others how far its log is synced, and
//! they keep that *mark* in theirs, where a recovery finds it.
//!
//! Marks go with a write that is made anyway. One that holds only marks moves no mark, so an idle
//! cell falls quiet.

use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::founding::Marks;
use tallyguard_protocol::ids::MemberId;

/// The level from which logs and heartbeats have marks.
pub(crate) const MARKS_LEVEL: u8 = 5;
/// A new mark waits this long for a write to go with.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct MarkKeeper {
    /// The log has come to [`MARKS_LEVEL`].
    is_on: bool,
    /// Added to the number of each write, so that a resumed member's marks pass all its earlier ones.
    pub first_number: u64,
    /// The last synced write that held more than marks.
    own: Option<u64>,
    heard: BTreeMap<MemberId, u64>,
    /// Those of `heard` that no write has had, and since when there have been any.
    unwritten: Option<(BTreeMap<MemberId, u64>, Duration)>,
}

impl MarkKeeper {
    /// Its cell has marks, though the log may not show that level as committed.
    pub fn resume(first_number: u64, logged: Option<Marks>) -> Self {
        let heard = logged.unwrap_or_default().heard;
        Self { is_on: true, first_number, own: None, heard, unwritten: None }
    }

    /// Call whenever the member's state may have changed.
    pub fn follow(&mut self, state: &State) {
        self.is_on |= state.level >= MARKS_LEVEL && !state.is_blank();
    }

    /// Only members get it, since any other peer may be of a release that cannot read it.
    pub fn mark_for(&self, peer: MemberId, state: &State) -> Option<u64> {
        self.own.filter(|_| state.membership.members.contains_key(&peer))
    }

    pub fn hear(&mut self, from: MemberId, mark: u64, state: &State, now: Duration) {
        if state.membership.members.contains_key(&from) && self.heard.get(&from) < Some(&mark) {
            self.heard.insert(from, mark);
            self.unwritten.get_or_insert((BTreeMap::new(), now)).0.insert(from, mark);
        }
    }

    pub fn synced(&mut self, mark: Option<u64>) {
        self.own = self.own.max(mark);
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.is_on && self.unwritten.as_ref().is_some_and(|&(_, since)| now >= since + LONGEST_WAIT)
    }

    /// The marks that are new, for the write that has this `number`.
    pub fn for_write(&mut self, number: u64) -> Option<Marks> {
        let new = || self.unwritten.take().map(|(heard, _)| heard).unwrap_or_default();
        self.is_on.then(new).map(|heard| Marks { own: self.first_number + number, heard })
    }

    /// Every member's mark, for a checkpoint of `state` and of all writes up to `number`.
    pub fn for_checkpoint(&mut self, state: &State, number: u64) -> Option<Marks> {
        self.follow(state);
        self.heard.retain(|member, _| state.membership.members.contains_key(member));
        self.is_on.then(|| Marks { own: self.first_number + number, heard: self.heard.clone() })
    }
}
