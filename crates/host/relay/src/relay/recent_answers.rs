//! Which link gave each of the last answers, in case their clients complain.
//!
//! All clients share one queue, so noting an answer touches no memory that has grown cold.

use super::LinkId;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A program checks an answer as soon as it has it.
const KEPT_FOR: Duration = Duration::from_millis(200);
/// This bounds the search that a complaint costs.
const MOST_SEARCHED: usize = 512;

#[derive(Debug, Clone, Copy)]
pub(super) struct GivenAnswer {
    pub client_tag: u64,
    pub upstream_tag: u64,
    pub link: LinkId,
    /// Every honest node says so during a recovery, until the holders have confirmed it.
    pub shows_no_activation: bool,
    /// When that link was asked, and when it answered.
    pub sent: Instant,
    pub at: Instant,
}

/// An answer's place among all that the relay has given.
#[derive(Debug, Clone, Copy)]
pub(super) struct AnswerNumber(u64);

#[derive(Debug)]
struct Kept {
    answer: GivenAnswer,
    /// Its client's answer before it.
    previous: Option<AnswerNumber>,
    was_taken: bool,
}

#[derive(Debug, Default)]
pub(super) struct RecentAnswers {
    /// Oldest first.
    kept: VecDeque<Kept>,
    dropped: u64,
}

impl RecentAnswers {
    pub fn push(&mut self, answer: GivenAnswer, previous: Option<AnswerNumber>) -> AnswerNumber {
        while self.kept.pop_front_if(|oldest| oldest.answer.at + KEPT_FOR <= answer.at).is_some() {
            self.dropped += 1;
        }
        self.kept.push_back(Kept { answer, previous, was_taken: false });
        AnswerNumber(self.dropped + self.kept.len() as u64 - 1)
    }

    /// Searches back from a client's `latest` answer. Each can be complained of once.
    pub fn take(
        &mut self,
        mut latest: Option<AnswerNumber>,
        client_tag: u64,
    ) -> Option<GivenAnswer> {
        for _ in 0..MOST_SEARCHED {
            let kept = &mut self.kept[latest?.0.checked_sub(self.dropped)? as usize];
            if kept.answer.client_tag == client_tag && !std::mem::replace(&mut kept.was_taken, true)
            {
                return Some(kept.answer);
            }
            latest = kept.previous;
        }
        None
    }
}
