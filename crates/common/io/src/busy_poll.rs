//! Polling for a moment in place of sleeping, where that pays.
//!
//! A thread that has slept comes back to cold caches, and a lone call wakes up to a dozen in turn.
//! So a thread stays awake while its waits are short, its requests come singly, and the machine has
//! cores to spare. See `journal/lone-call.md`.

use crate::spare_cores::SpareCores;
use mio::{Events, Poll};
use std::io;
use std::time::{Duration, Instant};

/// A wake-up is too small a part of any longer wait.
const SHORT_WAIT: Duration = Duration::from_micros(1500);
/// Each short wait earns a point, and polling takes this many. An idle cell's heartbeats earn fewer.
const ENOUGH_POINTS: u32 = 16;
const MOST_POINTS: u32 = 2 * ENOUGH_POINTS;
/// A longer wait loses this many for each [`SHORT_WAIT`] that it lasts.
const PENALTY: u32 = 4;
/// So many requests share a wake-up well enough. Each such batch stops the polling for a while.
const BATCH: usize = 8;
const REST_AFTER_BATCH: Duration = Duration::from_millis(100);
const BETWEEN_LOOKS_AT_CORES: Duration = Duration::from_millis(10);
/// About what a sleep costs the sleeper and its waker. See `journal/few-coordinators.md`.
const GAP_IN_A_STREAM: Duration = Duration::from_micros(150);

/// What a thread waits for. Answers may be quick where requests are rare, so each has its own points.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Request,
    Answer,
    /// Something that no call waits on this thread for, or that is slow anyway.
    Chore,
    /// The next packet of a stream that keeps the thread busy for most of its time anyway.
    Stream,
}

/// One thread's waits.
pub struct BusyPoll {
    points: [u32; 2],
    /// A wait goes on through timeouts, until something arrives.
    wait: Option<(Awaited, Instant)>,
    cores: Option<&'static SpareCores>,
    is_allowed: bool,
    review_at: Instant,
}

impl Default for BusyPoll {
    fn default() -> Self {
        let (cores, review_at) = (SpareCores::of_this_process(), Instant::now());
        Self { points: [0; 2], wait: None, cores, is_allowed: false, review_at }
    }
}

impl BusyPoll {
    /// The thread has had this many requests in hand at once.
    pub fn note_batch(&mut self, requests: usize, now: Instant) {
        if requests >= BATCH {
            (self.is_allowed, self.review_at) = (false, now + REST_AFTER_BATCH);
        }
    }

    /// Does what [`Poll::poll`] would.
    pub fn poll(
        &mut self,
        awaited: Awaited,
        poll: &mut Poll,
        events: &mut Events,
        limit: Option<Duration>,
    ) -> io::Result<()> {
        self.wait(awaited, limit, |limit| poll.poll(events, limit).map(|()| !events.is_empty()))
    }

    /// Does what one call of `poll` would, which sleeps for at most the time that it is given, and
    /// says whether anything has arrived.
    pub fn wait(
        &mut self,
        awaited: Awaited,
        limit: Option<Duration>,
        mut poll: impl FnMut(Option<Duration>) -> io::Result<bool>,
    ) -> io::Result<()> {
        let (start, cores) = (Instant::now(), self.cores);
        let awake = self.begin(awaited, start, || cores.is_some_and(SpareCores::are_half_idle));
        let (awake, mut spent) = (awake.min(limit.unwrap_or(awake)), Duration::ZERO);
        let has_arrived = loop {
            if spent >= awake {
                break poll(limit.map(|limit| limit.saturating_sub(spent)))?;
            }
            if poll(Some(Duration::ZERO))? {
                break true;
            }
            // Linux often puts a thread on the core of the one that woke it.
            std::thread::yield_now();
            spent = start.elapsed();
        };
        if has_arrived {
            self.end(Instant::now());
        }
        Ok(())
    }

    /// Returns how long to stay awake.
    fn begin(&mut self, awaited: Awaited, now: Instant, has_cores: impl Fn() -> bool) -> Duration {
        self.wait.take_if(|wait| wait.0 != awaited);
        if awaited == Awaited::Chore {
            return Duration::ZERO;
        }
        if awaited == Awaited::Stream {
            return self.cores.map_or(Duration::ZERO, |_| GAP_IN_A_STREAM);
        }
        let (_, since) = *self.wait.get_or_insert((awaited, now));
        let left = SHORT_WAIT.saturating_sub(now - since);
        if left.is_zero() || self.points[awaited as usize] < ENOUGH_POINTS {
            return Duration::ZERO;
        }
        if now >= self.review_at {
            (self.is_allowed, self.review_at) = (has_cores(), now + BETWEEN_LOOKS_AT_CORES);
        }
        if self.is_allowed { left } else { Duration::ZERO }
    }

    fn end(&mut self, now: Instant) {
        let Some((awaited, since)) = self.wait.take() else { return };
        let points = &mut self.points[awaited as usize];
        *points = match (now - since).div_duration_f32(SHORT_WAIT) as u32 {
            0 => MOST_POINTS.min(*points + 1),
            lengths => points.saturating_sub(lengths.saturating_mul(PENALTY)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::Awaited::{Answer, Request};
    use super::*;

    struct Waiter {
        poll: BusyPoll,
        now: Instant,
        has_cores: bool,
    }

    impl Waiter {
        fn new() -> Self {
            Self { poll: BusyPoll::default(), now: Instant::now(), has_cores: true }
        }

        /// For how many microseconds it polls, in `count` waits of `micros` each.
        fn polls(&mut self, awaited: Awaited, count: u32, micros: u64) -> u128 {
            let length = Duration::from_micros(micros);
            let wait = |_| {
                let awake = self.poll.begin(awaited, self.now, || self.has_cores);
                self.now += length;
                self.poll.end(self.now);
                awake.min(length).as_micros()
            };
            (0..count).map(wait).sum()
        }
    }

    #[test]
    fn it_polls_after_a_run_of_short_waits_and_one_pause_ends_that() {
        let mut waiter = Waiter::new();
        assert_eq!(waiter.polls(Request, ENOUGH_POINTS, 100), 0);
        assert_eq!(waiter.polls(Request, 1000, 100), 100_000);
        assert_eq!(waiter.polls(Awaited::Chore, 100, 100), 0);
        assert_eq!(waiter.polls(Request, 10, 20_000), SHORT_WAIT.as_micros());
    }

    #[test]
    fn heartbeats_and_far_answers_are_slept_for() {
        let mut waiter = Waiter::new();
        for _ in 0..100 {
            assert_eq!(waiter.polls(Request, 12, 50) + waiter.polls(Request, 1, 19_000), 0);
            assert_eq!(waiter.polls(Answer, 1, 2000), 0);
        }
    }

    #[test]
    fn quick_answers_are_polled_for_though_requests_are_rare() {
        let mut waiter = Waiter::new();
        let mut calls =
            (0..).map(|_| [waiter.polls(Request, 1, 50_000), waiter.polls(Answer, 1, 300)]);
        assert_eq!(calls.nth(100), Some([0, 300]));
    }

    #[test]
    fn batches_and_busy_cores_each_stop_it_for_a_while() {
        let mut waiter = Waiter::new();
        waiter.polls(Answer, 100, 100);
        waiter.poll.note_batch(BATCH - 1, waiter.now);
        assert_eq!(waiter.polls(Answer, 1, 100), 100);
        waiter.poll.note_batch(BATCH, waiter.now);
        assert_eq!(waiter.polls(Answer, 1001, 100), 100);
        waiter.has_cores = false;
        assert!(waiter.polls(Answer, 10_000, 100) <= BETWEEN_LOOKS_AT_CORES.as_micros());
    }

    #[test]
    fn timeouts_do_not_renew_the_polling() {
        let mut waiter = Waiter::new();
        waiter.polls(Request, 100, 100);
        let mut awake_after = |time| waiter.poll.begin(Request, waiter.now + time, || true);
        assert_eq!(awake_after(Duration::ZERO), SHORT_WAIT);
        assert_eq!(awake_after(SHORT_WAIT / 2), SHORT_WAIT / 2);
        assert_eq!(awake_after(SHORT_WAIT), Duration::ZERO);
    }

    /// A second poll would lose the first one's events.
    #[test]
    fn a_wait_ends_at_the_first_arrival_and_otherwise_in_one_sleep() {
        let limits_given = |limit, arrives: fn(Option<Duration>) -> bool| {
            let review_at = Instant::now() + Duration::from_secs(3600);
            let (points, mut given) = ([MOST_POINTS; 2], Vec::new());
            let mut eager = BusyPoll { points, is_allowed: true, review_at, ..BusyPoll::default() };
            eager.wait(Answer, limit, |limit| Ok(arrives(*given.push_mut(limit)))).unwrap();
            given
        };
        let at_once = Some(Duration::ZERO);
        assert_eq!(limits_given(None, |_| true), [at_once]);
        assert_eq!(limits_given(at_once, |_| false), [at_once]);
        assert!(limits_given(None, |_| false).ends_with(&[at_once, None]));
    }
}
