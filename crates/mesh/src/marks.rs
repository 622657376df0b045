//! Logs witness each other. A log that has lost its end, or an old copy of one, looks just like the
//! true log of an earlier moment. So each member tells the others how far its log is synced, and
//! they keep that *mark* in theirs, where a recovery finds it.
//!
//! A write that holds only marks moves no mark, so an idle cell falls quiet.

use crate::state::{Membership, State};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::founding::Marks;
use tallyguard_protocol::ids::MemberId;

/// The level from which logs and heartbeats have marks.
pub(crate) const MARKS_LEVEL: u8 = 5;
/// A new mark waits this long for a write whose sync it can share.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Witness {
    heard: BTreeMap<MemberId, u64>,
    /// Since when a mark has been heard and not written.
    unwritten_since: Option<Duration>,
    /// A write has stated its number, so a reader can count on from there.
    is_numbered: bool,
    /// Its own mark: the last synced write that held more than marks.
    own: Option<u64>,
    /// The last write that had been issued at the end of the previous turn.
    issued: u64,
}

/// Why the marks are to be written now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// The cell has just come to [`MARKS_LEVEL`].
    First,
    BesideOtherWrites,
    Alone,
}

impl Witness {
    pub fn own_mark(&self) -> Option<u64> {
        self.own
    }

    pub fn hear(&mut self, from: MemberId, mark: u64, membership: &Membership, now: Duration) {
        if membership.members.contains_key(&from) && self.heard.get(&from) < Some(&mark) {
            self.heard.insert(from, mark);
            self.unwritten_since.get_or_insert(now);
        }
    }

    /// The mark that the write `number` makes once it is synced, if it holds more than marks.
    pub fn mark_of(&self, number: u64) -> Option<u64> {
        self.is_numbered.then_some(number)
    }

    pub fn synced(&mut self, mark: Option<u64>) {
        self.own = self.own.max(mark);
    }

    /// For a checkpoint of `state` and of all writes up to `number`.
    pub fn for_checkpoint(&mut self, state: &State, number: u64) -> Option<Marks> {
        (state.level >= MARKS_LEVEL).then(|| self.marks(&state.membership, number))
    }

    /// Call at the end of each turn, with the numbers of the last write and the last synced one.
    /// The marks that it returns are the next write.
    pub fn take_due(
        &mut self,
        state: &State,
        (issued, synced): (u64, u64),
        now: Duration,
    ) -> Option<(Marks, Occasion)> {
        let has_written = std::mem::replace(&mut self.issued, issued) < issued;
        let occasion = match self.unwritten_since {
            _ if state.level < MARKS_LEVEL || state.is_blank() => return None,
            _ if !self.is_numbered => Occasion::First,
            Some(_) if has_written => Occasion::BesideOtherWrites,
            // A disk that has failed gets no pile of them.
            Some(since) if now >= since + LONGEST_WAIT && synced == issued => Occasion::Alone,
            _ => return None,
        };
        (self.unwritten_since, self.is_numbered, self.issued) = (None, true, issued + 1);
        Some((self.marks(&state.membership, self.issued), occasion))
    }

    fn marks(&mut self, membership: &Membership, own: u64) -> Marks {
        self.heard.retain(|member, _| membership.members.contains_key(member));
        Marks { own, heard: self.heard.clone() }
    }
}
