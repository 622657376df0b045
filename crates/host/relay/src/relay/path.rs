//! One link's record with one cell: what it owes, and how late it is.

use super::drops::DroppedRequests;
use super::ejection::{PathStanding, TrialResult};
use super::latency::{FRESH_FOR, Latency, margin};
use super::table::SentRequest;
use super::window::RequestWindow;
use super::{LinkId, UpstreamRole};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The wait for an answer before any has been timed.
const FIRST_TIMEOUT: Duration = Duration::from_millis(100);
/// A gateway hedges too. This lets it get round a late node before its agents blame the gateway.
const GATEWAYS_HEAD_START: Duration = Duration::from_millis(3);
/// A copy to a gateway costs it a packet. So the next ones wait for its answer, if that is due this soon.
const VERDICT_IS_NEAR: Duration = Duration::from_millis(4);
/// A gateway uses several nodes, so it answers requests that came this close together in any order.
const REORDERING: Duration = Duration::from_millis(5);
/// Latencies that differ by less count as the same.
const NOISE: Duration = Duration::from_millis(1);
/// A link that was late is passed over until it answers, or for this long.
const SUSPECT_FOR: Duration = Duration::from_millis(30);
/// A gateway that has been sent nothing for this long is not taken for late any more.
const FORGIVEN_AFTER: Duration = Duration::from_millis(100);
/// An emptied queue keeps no more room than this.
const QUEUE_KEPT: usize = 64;

/// Whether it is worth leaving a link that takes `slow` for one that takes `quick`.
pub(super) fn is_much_slower(slow: Duration, quick: Duration) -> bool {
    slow > quick + quick / 2 + NOISE
}

#[derive(Debug)]
pub(super) struct Path {
    pub link: LinkId,
    pub window: RequestWindow,
    pub standing: PathStanding,
    pub drops: DroppedRequests,
    /// When it last failed to answer a copy first. Others get the next ones.
    pub outrun_at: Option<Instant>,
    /// It has turned a request away, and has not replied since.
    pub is_refusing: bool,
    /// What an answer should take here, going by the whole cell's.
    pub expected: Duration,
    /// How long a request waits here before it is late.
    pub timeout: Duration,
    is_gateway: bool,
    /// When it was sent a copy, if it had won no race just before and has not replied since.
    copied_at: Option<Instant>,
    latency: Option<Latency>,
    /// The delay of a reply wears off half as fast as it built up. This is when the last will have.
    delayed_until: Option<Instant>,
    /// The requests that are not late yet, oldest first. Many have been answered.
    watched: VecDeque<SentRequest>,
    /// When the latest of the requests that it was the first to answer was sent.
    answered_through: Option<Instant>,
    suspect_until: Option<Instant>,
}

impl Path {
    pub fn new(link: LinkId, role: UpstreamRole) -> Self {
        Self {
            link,
            window: RequestWindow::new(role),
            standing: PathStanding::default(),
            drops: DroppedRequests::default(),
            outrun_at: None,
            is_refusing: false,
            expected: FIRST_TIMEOUT * 9 / 10,
            timeout: FIRST_TIMEOUT,
            is_gateway: role == UpstreamRole::Gateway,
            copied_at: None,
            latency: None,
            delayed_until: None,
            watched: VecDeque::new(),
            answered_through: None,
            suspect_until: None,
        }
    }

    pub fn expect(&mut self, expected: Duration) {
        let head_start = GATEWAYS_HEAD_START * u32::from(self.is_gateway);
        (self.expected, self.timeout) = (expected, expected + margin(expected) + head_start);
    }

    pub fn copied(&mut self, now: Instant) {
        self.copied_at.take_if(|at| *at + FORGIVEN_AFTER <= now);
        if self.answered_through.is_none_or(|through| through + self.timeout < now) {
            self.copied_at.get_or_insert(now);
        }
    }

    pub fn awaits_a_verdict(&self, now: Instant) -> bool {
        self.copied_at.filter(|&at| self.is_gateway && at < now).is_some_and(|at| {
            at + self.expected < now + VERDICT_IS_NEAR && now < at + FORGIVEN_AFTER
        })
    }

    pub fn is_ejected(&self) -> bool {
        self.standing.is_ejected()
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        Some(now) < self.suspect_until
    }

    pub fn suspect(&mut self, now: Instant) {
        self.suspect_until = Some(now + SUSPECT_FOR);
    }

    pub fn needs_timing(&self, now: Instant) -> bool {
        self.window.sent_at.is_none_or(|at| at + FRESH_FOR + self.mean() <= now)
    }

    /// Zero until an answer has been timed.
    pub fn mean(&self) -> Duration {
        self.latency.map_or(Duration::ZERO, |latency| latency.mean)
    }

    /// Likewise.
    pub fn least(&self) -> Duration {
        self.latency.map_or(Duration::ZERO, |latency| latency.least)
    }

    /// The mean, or the wait of its oldest request if that is longer.
    pub fn takes(&self, now: Instant) -> Option<Duration> {
        let oldest = self.window.queued_between().map_or(now, |(first, _)| first);
        Some(self.latency?.mean.max(now - oldest))
    }

    /// How much longer than expected a request that was `sent` here has taken.
    pub fn delay_of(&self, sent: Instant, now: Instant) -> Duration {
        (now - sent).saturating_sub(self.expected)
    }

    /// That of the oldest request in its queue, or what is left of its last replies'.
    pub fn delay(&self, now: Instant) -> Duration {
        // An idle link may hold only junk, or a boot. It costs little to ask a node again.
        let patience = if self.is_gateway { FORGIVEN_AFTER } else { self.timeout };
        let queued = self.window.queued_between().filter(|&(_, last)| now < last + patience);
        let replied = self.delayed_until.map(|until| (until - now) / 2);
        queued.map(|(first, _)| self.delay_of(first, now)).max(replied).unwrap_or_default()
    }

    pub fn watch(&mut self, sent: SentRequest) {
        self.watched.push_back(sent);
    }

    /// When the oldest request will be late.
    pub fn deadline(&self) -> Option<Instant> {
        Some(self.watched.front()?.at + self.timeout)
    }

    /// The next request that is late, and that still `waits` for this link or for a copy.
    pub fn take_late(&mut self, now: Instant, waits: impl Fn(SentRequest) -> bool) -> Option<u64> {
        while self.watched.pop_front_if(|sent| !waits(*sent)).is_some() {}
        if self.watched.capacity() > QUEUE_KEPT.max(8 * self.watched.len()) {
            self.watched.shrink_to(QUEUE_KEPT.max(2 * self.watched.len()));
        }
        let late = self.watched.pop_front_if(|sent| sent.at + self.timeout <= now)?;
        // If it answered the rest of that packet, this may be junk. A suspect is sent nothing, so it
        // could not clear its name.
        if self.answered_through.is_none_or(|through| through + NOISE < late.at) {
            self.suspect(now);
        }
        Some(late.tag)
    }

    /// Takes any reply, the first to its request or not. Returns whether the request was queued.
    pub fn replied(&mut self, tag: u64, now: Instant) -> bool {
        (self.copied_at, self.is_refusing) = (None, false);
        if let Some(sent) = self.standing.take_trial(tag) {
            let verdict = match self.delay_of(sent, now) {
                delay if delay <= self.expected / 4 + NOISE / 2 => TrialResult::Quick,
                delay if delay <= margin(self.expected) => TrialResult::Middling,
                _ => TrialResult::Late,
            };
            self.standing.end_trial(verdict, now);
            self.latency = Some(Latency::new(now - sent, now));
        }
        let Some(took) = self.window.replied(tag, now) else { return false };
        // A boot that waits for an election is slow on every node, and must not rule out the idle ones.
        let is_idle_node = !self.is_gateway && self.window.queued_between().is_none();
        let most = if is_idle_node { margin(self.expected) } else { FORGIVEN_AFTER };
        let delay = took.saturating_sub(self.expected).min(most);
        self.delayed_until = self.delayed_until.max(Some(now + 2 * delay));
        true
    }

    /// It has given the first answer to a request that it was sent at `sent`. Returns whether that
    /// came in order, and so shows how long it takes.
    pub fn answered(&mut self, sent: Instant, now: Instant) -> bool {
        if self.has_answered_since(sent) {
            return false;
        }
        (self.answered_through, self.suspect_until) = (Some(sent), None);
        self.latency.take_if(|latency| !latency.is_fresh(now));
        self.latency.get_or_insert(Latency::new(now - sent, now)).add(now - sent, now);
        true
    }

    /// Whether it has answered a request that was sent at `sent` or later.
    pub fn has_answered_since(&self, sent: Instant) -> bool {
        Some(sent) <= self.answered_through
    }

    /// A link that answers much later requests is seldom the reason that one is slow. But its host
    /// may have dropped it.
    pub fn has_overtaken(&self, sent: Instant) -> bool {
        Some(sent + REORDERING) < self.answered_through
    }
}
