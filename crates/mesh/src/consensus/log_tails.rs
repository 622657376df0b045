//! Entries that pass between voters who cannot elect a leader.
//!
//! The voters with the longest logs may not reach a majority, as two second launches have no link.
//! The one that does can win only once it has their entries. It takes them as it would a late
//! append from their leader, and acks nothing. They never replace an entry: a later leader may have
//! had our ack for that one, and would commit its replacement by the index alone.

use super::Consensus;
use super::translate::entry_into_raft;
use crate::message::{LogTail, RaftMessage};
use raft::Storage;

impl Consensus {
    /// What a candidate lacks, if `request` shows that its log is a start of ours.
    pub fn tail_for_candidate(&self, request: &RaftMessage) -> Option<LogTail> {
        let (after, after_term) = (request.index, request.log_term);
        let is_due = request.asks_for_a_pre_vote()
            && self.election.keeps_failing()
            && self.node.store().term(after) == Ok(after_term);
        let entries = is_due.then(|| self.batch_between(after, u64::MAX))?;
        (!entries.is_empty()).then_some(LogTail { after, after_term, entries })
    }

    /// This ends our campaign, so it is ignored until several have failed.
    pub fn receive_tail(&mut self, LogTail { after, after_term, entries }: LogTail) {
        let log = &self.node.raft.raft_log;
        let fits = (log.last_index(), log.last_term()) == (after, after_term);
        let term = entries.last().map_or(0, |it| it.term).max(self.term());
        if fits && self.election.keeps_failing() && !self.holds_term() && self.follow_term(term) {
            let entries = Vec::from_iter(entries.into_iter().map(entry_into_raft));
            self.node.raft.raft_log.maybe_append(after, after_term, 0, &entries);
        }
    }
}
