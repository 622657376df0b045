//! A client's word that an answer was no good, and finding the link that gave it.

use super::distrust::Offence;
use super::table::Attempt;
use super::{ClientId, Relay, RelayLinks, UpstreamRole};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::Envelope;

/// A program checks an answer as soon as it has it.
const KEPT_FOR: Duration = Duration::from_millis(200);
/// This bounds the search that a complaint costs.
const MOST_KEPT: usize = 512;

#[derive(Debug, Clone, Copy)]
pub(super) struct GivenAnswer {
    pub client_tag: u64,
    pub upstream_tag: u64,
    pub source: Attempt,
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

impl Relay {
    /// A gateway is told too, since it knows which node the answer came from.
    pub(super) fn take_complaint(
        &mut self,
        client: ClientId,
        client_tag: u64,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let Some(answer) = self.table.take_recent_answer(client, client_tag) else { return };
        let Attempt { link, sent } = answer.source;
        let upstream = &mut self.routes.links[link];
        let is_gateway = upstream.role == UpstreamRole::Gateway;
        if is_gateway && upstream.is_responsive() {
            upstream.pace.hurry();
            out.send_up(link, Envelope::complaint(answer.upstream_tag));
        }
        self.counts.complaints += 1;
        let offence = if is_gateway { Offence::RelayedForgery } else { Offence::Forgery };
        self.distrust.of_mut(client).blame(link, offence, sent, now);
    }
}
