//! Committed entries that come from any member, and not only from the leader.
//!
//! This adds no rule to Raft. The sender has applied an entry of some term, so all that it sends is
//! in the log of that term's leader, and is committed. The receiver takes it only if its log
//! has no entry of a later term. So it changes its log exactly as an append from that leader would
//! have, had it come before any later election, and it acks nothing. A snapshot from a peer is taken
//! in its own term, or in a later one if it is past the end of the log.

use super::translate::entry_into_raft;
use super::{APPEND_SIZE, Consensus};
use crate::message::CommittedEntries;
use crate::state::{Entry, State};
use raft::eraftpb::EntryType;
use raft::{GetEntriesContext, INVALID_ID, StateRole, Storage};
use tallyguard_protocol::planted::Size;

const BATCH_WEIGHT: Size = Size { usual: APPEND_SIZE, shrunk: 1 };

impl Consensus {
    pub fn committed(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// The first of the entries after `index` that `state` has applied, unless they were trimmed.
    pub fn committed_after(&self, index: u64, state: &State) -> Option<CommittedEntries> {
        let store = self.node.store();
        let after_term = store.term(index).ok().filter(|_| index <= state.index)?;
        let mut size = 0;
        let fits = |entry: &&Entry| {
            let has_room = size < BATCH_WEIGHT.get();
            size += entry.weight();
            has_room && entry.index <= state.index
        };
        let entries = store.from(index + 1).take_while(fits).cloned().collect();
        Some(CommittedEntries { term: state.term, after: index, after_term, entries })
    }

    /// Returns whether more of the log is now known to be committed.
    pub fn receive_committed(&mut self, committed: CommittedEntries) -> bool {
        let CommittedEntries { term, after, after_term, entries } = committed;
        let (known, last) = (self.committed(), after + entries.len() as u64);
        let (log, last_term) =
            (&self.node.raft.raft_log, entries.last().map_or(after_term, |it| it.term));
        let extends_the_log =
            !entries.is_empty() && log.last_term() <= term && !log.match_term(last, last_term);
        if term < self.term() && !extends_the_log {
            return self.note_commit(last, last_term);
        }
        // A candidate that lacks a committed entry cannot win, so it loses nothing by following.
        if last <= known || !self.follow_term(term.max(self.term())) {
            return false;
        }
        // What we know to be committed may have been trimmed, and is the same in every log.
        let skipped = known.saturating_sub(after) as usize;
        let (after, after_term) = entries[..skipped]
            .last()
            .map_or((after, after_term), |entry| (entry.index, entry.term));
        let entries: Vec<_> = entries.into_iter().skip(skipped).map(entry_into_raft).collect();
        self.node.raft.raft_log.maybe_append(after, after_term, last, &entries).is_some()
    }

    /// Learns that an entry which our log already holds is committed, so that an election keeps no
    /// voter behind its peers. The log does not change. The library learns the same from votes.
    pub fn note_commit(&mut self, index: u64, term: u64) -> bool {
        let (raft, known) = (&self.node.raft, self.committed());
        // A candidate counts its votes among the voters that it began with.
        let keeps_voters = || {
            let entries =
                raft.raft_log.slice(known + 1, index + 1, None, GetEntriesContext::empty(false));
            entries.is_ok_and(|it| it.iter().all(|it| it.entry_type == EntryType::EntryNormal))
        };
        index > known
            // The library gives term 0 to any entry past the end.
            && index <= raft.raft_log.last_index()
            && raft.raft_log.match_term(index, term)
            && !self.holds_term()
            && self.node.snap().is_none()
            && (raft.state == StateRole::Follower || keeps_voters())
            && self.node.raft.raft_log.maybe_commit(index, term)
    }

    /// Gets ready for what the leader of `term` could have sent. False if it must be ignored.
    pub(super) fn follow_term(&mut self, term: u64) -> bool {
        if term < self.term()
            || (term == self.term() && self.holds_term())
            || self.disk_is_backed_up()
            || self.node.snap().is_some()
        {
            return false;
        }
        if term > self.term() || self.node.raft.state != StateRole::Follower {
            self.node.raft.become_follower(term, INVALID_ID);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::MemberId;

    #[test]
    fn no_entry_past_the_end_of_the_log_is_taken_for_committed() {
        let mut consensus = Consensus::new(MemberId([1; 8]), &State::blank_at(5));
        assert!(!consensus.note_commit(1279, 0));
    }
}
