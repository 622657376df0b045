//! Which link gave each of a client's last answers.

use super::LinkId;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A program checks an answer as soon as it has it.
const KEPT_FOR: Duration = Duration::from_millis(200);
/// This bounds the search that a complaint costs.
const MOST_KEPT: usize = 512;

#[derive(Debug, Clone, Copy)]
pub(super) struct GivenAnswer {
    pub client_tag: u64,
    pub upstream_tag: u64,
    pub link: LinkId,
    /// When that link was asked, and when it answered.
    pub sent: Instant,
    pub at: Instant,
}

/// The answers that one client has lately been given, oldest first.
#[derive(Debug, Default)]
pub(super) struct RecentAnswers(VecDeque<GivenAnswer>);

impl RecentAnswers {
    pub fn push(&mut self, answer: GivenAnswer) {
        while self.0.len() == MOST_KEPT
            || self.0.front().is_some_and(|oldest| oldest.at + KEPT_FOR <= answer.at)
        {
            self.0.pop_front();
        }
        self.0.push_back(answer);
    }

    /// Each answer can be complained of once.
    pub fn take(&mut self, client_tag: u64) -> Option<GivenAnswer> {
        self.0.remove(self.0.iter().rposition(|answer| answer.client_tag == client_tag)?)
    }
}
