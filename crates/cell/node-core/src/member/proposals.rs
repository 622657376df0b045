//! The voters' submissions that the leader has yet to propose.
//!
//! Each commit costs every voter a sync and a dozen messages, however little it holds. A trickle of
//! boots or alarms would keep commits going back to back, and writes would queue behind them. So a
//! lone boot never waits, but submissions that keep coming share a commit.

use crate::consensus::Consensus;
use crate::state::{Body, State, Submission};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// Well below the time after which a submission counts as late.
const GAP: Duration = Duration::from_millis(6);
/// How many batches may follow each other with no gap.
const BURST: u32 = 20;

#[derive(Default)]
pub(super) struct Proposals {
    /// Each voter has one on its way at a time.
    gathered: BTreeMap<MemberId, Arc<Submission>>,
    /// The term and number of each voter's last submission that this node proposed.
    last_proposed: BTreeMap<MemberId, (u64, u64)>,
    /// When a whole burst is allowed again.
    rested_at: Duration,
}

impl Proposals {
    /// The voter repeats what comes to nothing.
    pub fn gather(&mut self, submission: Arc<Submission>, term: u64) {
        let (member, number) = (submission.member, submission.progress.submitted);
        if self.last_proposed.get(&member).is_none_or(|&last| last < (term, number))
            && self.gathered.get(&member).is_none_or(|it| it.progress.submitted < number)
        {
            self.gathered.insert(member, submission);
        }
    }

    pub fn due(&self) -> Option<Duration> {
        (!self.gathered.is_empty()).then(|| self.rested_at.saturating_sub(GAP * BURST))
    }

    pub fn propose_if_due(&mut self, consensus: &mut Consensus, state: &State, now: Duration) {
        if self.due().is_some_and(|due| due <= now) {
            self.rested_at = self.rested_at.max(now) + GAP;
            self.propose(consensus, state);
        }
    }

    pub fn propose(&mut self, consensus: &mut Consensus, state: &State) {
        self.last_proposed.retain(|member, _| state.membership.members.contains_key(member));
        for (member, submission) in std::mem::take(&mut self.gathered) {
            if consensus.can_propose() {
                self.last_proposed
                    .insert(member, (consensus.term(), submission.progress.submitted));
                consensus.propose(&Body::Submission(submission));
            }
        }
    }
}
