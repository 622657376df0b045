//! How many of one cell's requests a link may have queued.
//!
//! What a relay has sent cannot be called back. If the far end's queue outlasted the callers, it
//! would do only work that nobody waits for, and their resends would keep it so. So a link that has
//! fallen behind is given about as much as it has lately answered in good time, and the rest waits
//! in the table.

use super::UpstreamRole;
use super::pass::{PassKind, WindowPass};
use super::table::CLIENT_ROOM;
use foldhash::HashMap;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A link whose oldest request has waited this long has fallen behind, and so has such a cell.
pub(super) const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// The window of a link that has answered nothing lately, while it keeps up and once it does not.
const WIDE: usize = 4096;
const NARROW: usize = 16;
/// A reply is prompt if it has queued for less than this, and half of what a request takes anyway.
/// That is less than a program waits before it resends.
const SHORT_QUEUE: Duration = Duration::from_millis(200);
/// Each prompt reply widens the window for about this long.
const EARNED_FOR: Duration = Duration::from_secs(2);
/// A gateway mutes a whole link that sends much in vain. One cell may use under half of what it allows.
const IN_VAIN_AT_ONCE: f64 = 512.0;
const IN_VAIN_A_SECOND: f64 = 200.0;
/// This much of that is only for renewed passes. An answer has paid for any other pass.
const KEPT_FOR_PASSES: f64 = 128.0;
/// Yet only so many of those may go unanswered, since a host can have any number of programs.
const FIRST_PASSES_IN_VAIN: f64 = 384.0;
/// Prompt replies add this much at most, since a gateway refuses what overflows a client's room.
const MOST_IN_VAIN_EARNED: f64 = (CLIENT_ROOM * 3 / 4) as f64;
/// At a gateway, each reply beyond so many a second also pays for a request that was sent in vain.
const UNPAID_REPLIES_A_SECOND: f64 = 500.0;
/// A full window still lets one request through this often, since all that it holds may be lost.
/// Agents are many, so they try less often.
const NODES_TRICKLE: Duration = Duration::from_millis(100);
const GATEWAYS_TRICKLE: Duration = Duration::from_millis(500);
/// No queue is this long, so an older request has been lost.
const LOST_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct QueuedRequest {
    tag: u64,
    /// Its place among all that the link was sent, and that of a copy that was queued before it.
    number: u64,
    earlier_copy: Option<u64>,
    at: Instant,
    had_few_ahead: bool,
    had_pass: bool,
}

#[derive(Debug)]
pub(super) struct RequestWindow {
    role: UpstreamRole,
    /// Oldest first, whether or not the table still has them. A reply takes out its request and all
    /// before it, which are no longer in the way. A refusal takes out its own request alone.
    queued: VecDeque<QueuedRequest>,
    /// The number of each request's latest copy.
    tags: HashMap<u64, u64>,
    /// How many of them had a pass. They take no room, or a program that has none would never get in.
    passes: usize,
    /// What a request takes with no queue, and when that was last raised.
    unqueued: (Duration, Option<Instant>),
    /// Whether the last reply that could be timed was.
    is_prompt: bool,
    /// The number of prompt replies lately, as it stood at the last reply.
    earned: f64,
    replied_at: Option<Instant>,
    /// Requests less replies, as it stood at the last request.
    in_vain: f64,
    /// The same, of the requests that had their programs' first passes.
    first_passes_in_vain: f64,
    pub sent_at: Option<Instant>,
}

impl RequestWindow {
    pub fn new(role: UpstreamRole) -> Self {
        let (queued, tags, passes, unqueued, is_prompt, earned, replied_at, in_vain, sent_at) =
            Default::default();
        Self {
            role,
            queued,
            tags,
            passes,
            unqueued,
            is_prompt,
            earned,
            replied_at,
            in_vain,
            first_passes_in_vain: 0.0,
            sent_at,
        }
    }

    pub fn has_room(&self, cell_is_behind: bool, now: Instant) -> bool {
        let is_behind =
            cell_is_behind || self.queued.front().is_some_and(|it| it.at + BEHIND_AFTER <= now);
        let (least, earned) = (if is_behind { NARROW } else { WIDE }, self.earned(now));
        let trickle = match self.role {
            UpstreamRole::Node { .. } | UpstreamRole::Vacant => NODES_TRICKLE,
            UpstreamRole::Gateway => GATEWAYS_TRICKLE,
        };
        self.queued.len() - self.passes < least + earned as usize
            && !self.exceeds(self.in_vain, IN_VAIN_AT_ONCE - KEPT_FOR_PASSES, now)
            || self.sent_at.is_none_or(|at| at + trickle <= now)
    }

    /// None is renewed on a link that is working off a queue, where a request is late and not lost.
    pub fn honours(&self, pass: &WindowPass, now: Instant) -> Option<PassKind> {
        let is_slow = !self.is_prompt && self.replied_at.is_some_and(|at| now < at + BEHIND_AFTER);
        let has_credit = !self.exceeds(self.in_vain, IN_VAIN_AT_ONCE, now);
        pass.due(now).filter(|kind| match kind {
            PassKind::First => {
                has_credit || !self.exceeds(self.first_passes_in_vain, FIRST_PASSES_IN_VAIN, now)
            }
            PassKind::Renewed => has_credit && !is_slow,
        })
    }

    /// Whether a gateway has been sent too much `in_vain`.
    fn exceeds(&self, in_vain: f64, limit: f64, now: Instant) -> bool {
        let saved = self.earned(now) - UNPAID_REPLIES_A_SECOND * EARNED_FOR.as_secs_f64();
        self.role == UpstreamRole::Gateway
            && self.unpaid(in_vain, now) >= limit + saved.clamp(0.0, MOST_IN_VAIN_EARNED)
    }

    pub fn sent(&mut self, tag: u64, pass: Option<PassKind>, at: Instant) {
        while let Some(lost) = self.queued.pop_front_if(|it| it.at + LOST_AFTER <= at) {
            self.forget(&lost);
        }
        let (had_pass, is_first) = (pass.is_some(), pass == Some(PassKind::First));
        self.first_passes_in_vain =
            self.unpaid(self.first_passes_in_vain, at) + f64::from(is_first);
        (self.in_vain, self.sent_at) = (self.unpaid(self.in_vain, at) + 1.0, Some(at));
        let had_few_ahead = self.queued.len() < NARROW;
        let number = self.queued.back().map_or(0, |last| last.number + 1);
        let earlier_copy = self.tags.insert(tag, number);
        let request = QueuedRequest { tag, number, earlier_copy, at, had_few_ahead, had_pass };
        self.queued.push_back(request);
        self.passes += usize::from(had_pass);
    }

    fn forget(&mut self, request: &QueuedRequest) {
        self.tags.remove(&request.tag);
        self.passes -= usize::from(request.had_pass);
    }

    /// A request that was turned away is in no queue. But refusals come ahead of the work that was
    /// taken on, so this says nothing of the others, and earns no room.
    pub fn refused(&mut self, tag: u64) {
        let place = |number| self.queued.binary_search_by_key(number, |it| it.number).ok();
        if let Some(request) =
            self.tags.get(&tag).and_then(place).and_then(|at| self.queued.remove(at))
        {
            self.forget(&request);
            self.tags.extend(request.earlier_copy.map(|number| (tag, number)));
        }
    }

    /// When the oldest and the newest of the queued requests were sent.
    pub fn queued_between(&self) -> Option<(Instant, Instant)> {
        Some((self.queued.front()?.at, self.queued.back()?.at))
    }

    /// Returns how long the reply took, if it is to a request that was queued.
    pub fn replied(&mut self, tag: u64, now: Instant) -> Option<Duration> {
        let rate = self.earned(now) / EARNED_FOR.as_secs_f64();
        let pays_for = 1.0 - UNPAID_REPLIES_A_SECOND / rate.max(UNPAID_REPLIES_A_SECOND);
        self.in_vain = (self.in_vain - 1.0 - pays_for).max(0.0);
        self.first_passes_in_vain = (self.first_passes_in_vain - 1.0 - pays_for).max(0.0);
        let (was_queued, mut took) = (self.tags.contains_key(&tag), None);
        while was_queued && let Some(oldest) = self.queued.pop_front() {
            self.forget(&oldest);
            if oldest.tag == tag {
                took = Some(self.time(&oldest, now));
                break;
            }
        }
        (self.earned, self.replied_at) = (self.earned(now) + f64::from(self.is_prompt), Some(now));
        took
    }

    /// A cell may have become slow for good, and keeps its throughput only if many requests wait
    /// together. That is believed by steps, so one stall does not pass for it.
    fn time(&mut self, request: &QueuedRequest, now: Instant) -> Duration {
        let (took, (usual, raised_at)) = (now - request.at, &mut self.unqueued);
        if took > *usual && request.had_few_ahead && *raised_at < Some(request.at) {
            (*usual, *raised_at) = (2 * *usual + SHORT_QUEUE / 2, Some(now));
        }
        *usual = took.min(*usual);
        self.is_prompt = took < *usual + *usual / 2 + SHORT_QUEUE;
        took
    }

    /// Whether the link has answered since a request was `sent`, and has yet to come to it.
    pub fn is_nearing(&self, tag: u64, sent: Instant) -> bool {
        self.replied_at > Some(sent) && self.tags.contains_key(&tag)
    }

    /// The link has closed, and its queue has gone with it.
    pub fn reset(&mut self) {
        *self = Self::new(self.role);
    }

    fn earned(&self, now: Instant) -> f64 {
        let age = self.replied_at.map_or(EARNED_FOR, |at| now - at);
        self.earned * EARNED_FOR.saturating_sub(age).div_duration_f64(EARNED_FOR)
    }

    /// What time has not paid off of a count that stood at `in_vain` at the last request.
    fn unpaid(&self, in_vain: f64, now: Instant) -> f64 {
        let age = self.sent_at.map_or(0.0, |at| (now - at).as_secs_f64());
        (in_vain - IN_VAIN_A_SECOND * age).max(0.0)
    }
}
