//! One link's record with one cell: which of its requests are late, and whether to keep using it.
//!
//! Lateness alone convicts nobody, since a boot is slow on every node and a stall may be the whole
//! cell's. It only starts a race, in which a few requests are also sent elsewhere. A link that
//! keeps losing is ejected, as is one that has stalled. It returns once it has answered the copy of a request in good time.

use super::latency::Latency;
use super::window::RequestWindow;
use super::{LinkId, UpstreamRole};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The wait for an answer before any has been timed.
const FIRST_TIMEOUT: Duration = Duration::from_millis(100);
/// A gateway hedges too. This lets it get round a late node before its agents blame the gateway.
const GATEWAYS_HEAD_START: Duration = Duration::from_millis(2);
/// A quiet link is probed once an answer is this much later than usual. Agents are many, and each
/// has few requests to break a silence, so they wait longer.
const NODES_PROBE_MARGIN: Duration = Duration::from_millis(2);
const GATEWAYS_PROBE_MARGIN: Duration = Duration::from_millis(7);
/// A gateway uses several nodes, so it answers requests that came this close together in any order.
const REORDERING: Duration = Duration::from_millis(5);
/// A request that is passed over for this long has had its hedge, and is junk or waits for the log.
const LONG_PASSED_OVER: Duration = Duration::from_millis(100);
/// Latencies that differ by less are not worth a race.
const NOISE: Duration = Duration::from_millis(1);
/// This many races, lost in a row, eject a link. So it is also how many are started together.
const RACES: usize = 3;
/// One race is enough if the winner was this many times as quick.
const DECISIVE_RATIO: u32 = 3;
const BETWEEN_RACES: Duration = Duration::from_millis(3);
/// A link that was late is passed over until it answers, or for this long.
const SUSPECT_FOR: Duration = Duration::from_millis(30);
/// The wait between an ejected link's trials. It grows if the link is soon ejected again, since
/// each return to a link that flaps costs some requests a wait.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const BACKOFF_GROWTH: u32 = 8;
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// A link returns once it has been well for longer than it was ill, or for this long.
const LONGEST_HOLD_DOWN: Duration = Duration::from_millis(700);
const PROBATION: Duration = Duration::from_secs(2);
/// A link that is silent for less than this, and no more often than that, has only hiccuped. To
/// stay away from it would cost more than the hiccup did.
const LONGEST_HICCUP: Duration = Duration::from_millis(20);
const BETWEEN_HICCUPS: Duration = Duration::from_millis(100);
/// An emptied queue keeps no more room than this.
const QUEUE_KEPT: usize = 64;

/// A request as it was sent on one link.
#[derive(Debug, Clone, Copy)]
pub(super) struct SentRequest {
    pub tag: u64,
    pub at: Instant,
}

#[derive(Debug)]
struct Ejection {
    since: Instant,
    backoff: Duration,
    next_trial: Instant,
    trial: Option<SentRequest>,
    /// When it passed the first of the trials that it has passed in a row.
    well_since: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Path {
    pub link: LinkId,
    pub window: RequestWindow,
    /// What the quickest other link's recent answers suggest that this one's should take.
    pub rival: Option<Duration>,
    /// Added to the time after which a request is late, if the far end does its own hedging.
    head_start: Duration,
    probe_margin: Duration,
    latency: Option<Latency>,
    /// The lowest mean since the link last won several races in a row.
    usual: Duration,
    /// Oldest first. A request is overtaken once a much later one is answered.
    waiting: VecDeque<SentRequest>,
    /// A link that answers others is seldom the reason that these are slow, so they say nothing
    /// against it. But its host may have dropped them, so each gets one hedge.
    overtaken: VecDeque<SentRequest>,
    /// When the latest of the answered requests was sent.
    answered_through: Option<Instant>,
    /// When the latest of the late requests was sent, the last time that the link was probed for them.
    probed_through: Option<Instant>,
    next_races: Option<Instant>,
    suspect_until: Option<Instant>,
    /// When it was sent a hedge, if it has answered nothing since.
    pub hedged_at: Option<Instant>,
    /// When it last failed to answer a hedge first. Others get the next ones.
    pub outrun_at: Option<Instant>,
    wins: usize,
    last_win: Option<Instant>,
    losses: usize,
    ejection: Option<Ejection>,
    /// That of its last ejection that has ended.
    backoff: Duration,
    probation_until: Option<Instant>,
    hiccup_ended: Option<Instant>,
}

impl Path {
    pub fn new(link: LinkId, role: UpstreamRole) -> Self {
        Self {
            link,
            window: RequestWindow::new(role),
            rival: None,
            head_start: GATEWAYS_HEAD_START * u32::from(role == UpstreamRole::Gateway),
            probe_margin: match role {
                UpstreamRole::Gateway => GATEWAYS_PROBE_MARGIN,
                UpstreamRole::Node { .. } => NODES_PROBE_MARGIN,
            },
            latency: None,
            usual: Duration::MAX,
            waiting: VecDeque::new(),
            overtaken: VecDeque::new(),
            answered_through: None,
            probed_through: None,
            next_races: None,
            suspect_until: None,
            hedged_at: None,
            outrun_at: None,
            wins: 0,
            last_win: None,
            losses: 0,
            ejection: None,
            backoff: FIRST_BACKOFF,
            probation_until: None,
            hiccup_ended: None,
        }
    }

    pub fn is_ejected(&self) -> bool {
        self.ejection.is_some()
    }

    /// Its silence has ended. That is enough to end an ejection, unless it has flapped.
    pub fn revived(&mut self, now: Instant) {
        if self.ejection.as_ref().is_none_or(|ejection| ejection.backoff == FIRST_BACKOFF) {
            self.reinstate(now);
        }
    }

    /// It has spoken, after a probe that was sent at `doubted_at` and was overdue.
    pub fn end_silence(&mut self, doubted_at: Instant, now: Instant) {
        let is_rare = self.hiccup_ended.is_none_or(|last| last + BETWEEN_HICCUPS <= now);
        if is_rare && now < doubted_at + LONGEST_HICCUP {
            self.ejection.take_if(|ejection| doubted_at <= ejection.since);
            (self.losses, self.hiccup_ended) = (0, Some(now));
        }
    }

    fn reinstate(&mut self, now: Instant) {
        self.losses = 0;
        if let Some(ejection) = self.ejection.take() {
            self.backoff = ejection.backoff;
            self.probation_until = Some(now + PROBATION);
        }
    }

    pub fn eject(&mut self, now: Instant) {
        let relapsed = self.probation_until.is_some_and(|until| now < until);
        let backoff = match relapsed {
            true => LONGEST_BACKOFF.min(BACKOFF_GROWTH * self.backoff),
            false => FIRST_BACKOFF,
        };
        self.ejection = Some(Ejection {
            since: now,
            backoff,
            next_trial: now + backoff,
            trial: None,
            well_since: None,
        });
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.suspect_until.is_some_and(|until| now < until)
    }

    pub fn suspect(&mut self, now: Instant) {
        self.suspect_until = Some(now + SUSPECT_FOR);
    }

    /// Its mean latency, if that is fit for judging others by.
    pub fn recent_latency(&self, now: Instant) -> Option<Duration> {
        self.latency.filter(|it| it.is_fresh(now) && !self.is_ejected()).map(|it| it.mean)
    }

    /// How long a request waits here before it is also sent elsewhere.
    pub fn timeout(&self, now: Instant) -> Duration {
        match (self.latency.filter(|it| it.is_fresh(now) || self.rival.is_none()), self.rival) {
            (None, None) => FIRST_TIMEOUT,
            // A hedge has waited once already, and its first link's trouble may be the standby's too.
            (None, Some(rival)) if self.hedged_at.is_some() => rival + rival / 2 + NOISE,
            (None, Some(rival)) => Latency::new(rival, now).late_after() + self.head_start,
            (Some(latency), rival) => {
                let expected = rival.map_or(self.usual, |rival| rival.min(self.usual));
                // A link that has grown slow is never late by its own mean. It gets a third of that
                // as a head start, so it loses only to one that is much quicker.
                let is_slow = latency.mean > expected + expected / 2 + NOISE;
                if !is_slow {
                    return latency.late_after() + self.head_start;
                }
                let as_its_rival = rival.map(|rival| Latency::new(rival, now).late_after());
                (latency.mean / 3).min(as_its_rival.unwrap_or(Duration::MAX))
            }
        }
    }

    pub fn sent(&mut self, sent: SentRequest) {
        self.waiting.push_back(sent);
    }

    /// The link has given the first answer to a request that it was sent at `sent`.
    pub fn answered(&mut self, sent: Instant, now: Instant) {
        if self.answered_through.is_some_and(|through| sent < through) {
            return;
        }
        self.answered_through = Some(sent);
        self.suspect_until = None;
        while let Some(earlier) = self.waiting.pop_front_if(|it| it.at + REORDERING < sent) {
            self.overtaken.push_back(earlier);
        }
        let is_stale = |latency: &mut Latency| self.rival.is_some() && !latency.is_fresh(now);
        self.latency.take_if(is_stale);
        let latency = self.latency.get_or_insert(Latency::new(now - sent, now));
        latency.add(now - sent, now);
        self.usual = self.usual.min(latency.mean);
    }

    /// Drops the oldest requests that no longer wait here.
    pub fn prune(&mut self, waits: impl Fn(SentRequest) -> bool) {
        for queue in [&mut self.waiting, &mut self.overtaken] {
            while queue.pop_front_if(|sent| !waits(*sent)).is_some() {}
            if queue.capacity() > QUEUE_KEPT.max(8 * queue.len()) {
                queue.shrink_to(QUEUE_KEPT.max(2 * queue.len()));
            }
        }
    }

    /// When the oldest overtaken request will be late.
    pub fn overtaken_deadline(&self) -> Option<Instant> {
        Some(self.overtaken.front()?.at + self.latency?.late_after() + self.head_start)
    }

    pub fn take_overtaken(&mut self, now: Instant) -> Option<SentRequest> {
        self.overtaken_deadline().filter(|&deadline| deadline <= now)?;
        self.overtaken.pop_front()
    }

    pub fn has_long_passed_over(&self, sent: Instant) -> bool {
        self.answered_through.is_some_and(|through| sent + LONG_PASSED_OVER < through)
    }

    /// Whether it has answered later requests, but not one that another link then answered in far less time.
    pub fn has_dropped(&self, sent: Instant, rival_took: Duration, now: Instant) -> bool {
        self.answered_through.is_some_and(|through| sent < through)
            && now - sent >= DECISIVE_RATIO * rival_took
    }

    /// When the oldest request will be late.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let late = self.waiting.front()?.at + self.timeout(now);
        Some(self.next_races.map_or(late, |next| next.max(late)))
    }

    pub fn postpone_races(&mut self, by: Duration, now: Instant) {
        self.next_races = Some(now + by.min(self.timeout(now)));
    }

    /// How long a request waits before it is a reason to probe a quiet link. A probe costs the cell
    /// nothing, so it does not wait for the jitter and the budget that a hedge does.
    pub fn probe_after(&self) -> Duration {
        let own = self.latency.map(|latency| latency.mean);
        let expected = own.into_iter().chain(self.rival.map(|rival| 2 * rival)).min();
        expected.map_or(FIRST_TIMEOUT, |expected| expected + self.probe_margin)
    }

    /// When the oldest request that no probe has followed will have waited that long.
    pub fn unexplained_at(&self) -> Option<Instant> {
        let explained = self.waiting.partition_point(|sent| Some(sent.at) <= self.probed_through);
        Some(self.waiting.get(explained)?.at + self.probe_after())
    }

    pub fn has_waited_since(&self, time: Instant) -> bool {
        self.waiting.front().is_some_and(|oldest| oldest.at < time)
    }

    pub fn probed(&mut self, now: Instant) {
        let latest = self.late(self.probe_after(), now).next().map(|sent| sent.at);
        self.probed_through = self.probed_through.max(latest);
    }

    /// The requests that have waited for `timeout`, the youngest first.
    fn late(&self, timeout: Duration, now: Instant) -> impl Iterator<Item = SentRequest> {
        let late = self.waiting.partition_point(|sent| sent.at + timeout <= now);
        self.waiting.range(..late).rev().copied()
    }

    /// Picks a few of the requests that have been late for `reluctance`, to send elsewhere too.
    ///
    /// The youngest go first: a slow link is about to answer its oldest, and would win.
    pub fn start_races(
        &mut self,
        reluctance: Duration,
        now: Instant,
        waits: impl Fn(SentRequest) -> bool,
    ) -> Vec<SentRequest> {
        let timeout = self.timeout(now) + reluctance;
        let first = self.waiting.front().map(|oldest| oldest.at + timeout).filter(|&at| now < at);
        self.next_races = Some(first.into_iter().fold(now + BETWEEN_RACES, Instant::min));
        // If it answered the rest of their packet, they may be junk. A suspect is sent nothing, so
        // it could not clear its name until they had expired.
        let has_answered_beside =
            |late: SentRequest| self.answered_through.is_some_and(|at| late.at <= at + NOISE);
        if !self.late(self.timeout(now), now).next().is_some_and(has_answered_beside) {
            self.suspect(now);
        }
        self.late(timeout, now).filter(|&sent| waits(sent)).take(RACES).collect()
    }

    /// It was the first to answer a request that several links had, and that it got at `sent`.
    pub fn won(&mut self, sent: Instant, now: Instant) {
        self.outrun_at = None;
        self.answered_through = self.answered_through.max(Some(sent));
        // Races that ran together were against one link, so they count as one.
        if self.last_win.is_none_or(|last| last <= sent) {
            self.wins += 1;
            self.last_win = Some(now);
        }
        if self.wins >= RACES || self.is_ejected() {
            self.wins = 0;
            self.usual = self.latency.map_or(Duration::MAX, |latency| latency.mean);
        }
        self.reinstate(now);
    }

    /// Another link was given a request later than `sent`, and answered it first, in `rival_took`.
    /// Returns whether that ejects this one.
    pub fn lost(&mut self, sent: Instant, rival_took: Duration, now: Instant) -> bool {
        // When a stall of the whole cell ends, whichever link is read first wins by a hair.
        let is_a_tie = now - sent < rival_took + rival_took / 4;
        let has_answered = self.answered_through.is_some_and(|through| sent <= through);
        let was_in_a_hiccup = Some(sent) < self.hiccup_ended;
        if self.is_ejected() || is_a_tie || has_answered || was_in_a_hiccup {
            return false;
        }
        self.wins = 0;
        self.losses += 1;
        if self.losses >= RACES || now - sent >= DECISIVE_RATIO * rival_took {
            self.eject(now);
        }
        self.is_ejected()
    }

    pub fn is_due_a_trial(&self, now: Instant) -> bool {
        self.ejection.as_ref().is_some_and(|ejection| ejection.next_trial <= now)
    }

    pub fn start_trial(&mut self, sent: SentRequest) {
        if let Some(ejection) = &mut self.ejection {
            ejection.next_trial =
                sent.at + ejection.well_since.map_or(ejection.backoff, |_| FIRST_BACKOFF);
            if ejection.trial.replace(sent).is_some() {
                ejection.well_since = None;
            }
        }
    }

    pub fn stopped_serving(&mut self) {
        self.ejection.iter_mut().for_each(|ejection| ejection.well_since = None);
    }

    /// Takes the tag of any reply. If it is the trial's and came in good time, the link may be back.
    pub fn end_trial(&mut self, tag: u64, now: Instant) {
        let Some(ejection) = &mut self.ejection else { return };
        let Some(trial) = ejection.trial.take_if(|trial| trial.tag == tag) else { return };
        let took = now - trial.at;
        let is_quick = self.rival.is_none_or(|rival| took <= rival + rival / 4 + NOISE / 2);
        if !is_quick {
            // One answer that is a little slow is no relapse.
            let is_late =
                self.rival.is_some_and(|rival| took > Latency::new(rival, now).late_after());
            ejection.well_since.take_if(|_| is_late);
            return;
        }
        let well_since = *ejection.well_since.get_or_insert(now);
        let was_ill_for =
            well_since.saturating_duration_since(ejection.since + 2 * ejection.backoff);
        ejection.next_trial = ejection.next_trial.min(now + FIRST_BACKOFF);
        if now - well_since >= LONGEST_HOLD_DOWN.min(2 * was_ill_for) {
            self.latency = Some(Latency::new(took, now));
            self.won(trial.at, now);
        }
    }
}
