//! Spreads a boot storm over a few seconds, so that running programs hardly feel it.
//!
//! Each boot also costs relays, logs and every voter's core, and a node can welcome several times as
//! many as those take unnoticed. But launches have timeouts, so the pace gives way in a storm that
//! is too large for it. Agents then send more hellos at once, which wait longer here.

use crate::giving_way::rest_after;
use std::ops::Range;
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;

/// The voters that are up share this pace, so they welcome 15,000 launches in 4 s.
const GAP_IN_THE_CELL: Duration = Duration::from_micros(267);
/// The gap shrinks to nothing as the storm lasts this long, or as hellos wait this long.
const LONG_STORM: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(6);
const LONG_WAIT: Range<Duration> = Duration::from_millis(700)..Duration::from_millis(950);
/// A storm that was not paced is over after this long without launches.
const UNPACED_STORM_ENDS: Duration = Duration::from_secs(1);
/// A thread that wakes late may catch up by this much.
const SLACK: Duration = Duration::from_millis(4);
/// Launches give way to writes less and less as a storm lasts this long, or hellos wait this long.
const SHORT_STORM: Range<Duration> = Duration::from_millis(800)..Duration::from_millis(1200);
const SHORT_WAIT: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(700);

pub struct LaunchPace {
    pub voters_up: u32,
    /// A spare welcomes launches but gets no requests, so it must assume that programs are running.
    pub sees_requests: bool,
    next: Instant,
    /// It grows as time passes while launches come at the full pace, and shrinks below half of it.
    storm: RateLimit,
    /// A whole fleet that boots together is not paced for the sake of its own first programs.
    found_programs_running: bool,
}

/// From one at the start of `range` to nothing at its end.
fn share_left(range: Range<Duration>, at: Duration) -> f64 {
    range.end.saturating_sub(at).div_duration_f64(range.end - range.start).min(1.0)
}

impl LaunchPace {
    pub fn new(now: Instant) -> Self {
        let storm = RateLimit::new(LONG_STORM.end, now);
        Self { voters_up: 1, sees_requests: true, next: now, storm, found_programs_running: false }
    }

    fn applies(&self) -> bool {
        self.found_programs_running || !self.sees_requests
    }

    /// Its hello had `waited` that long in this node.
    pub fn rest_after_a_launch(
        &mut self,
        programs_are_running: bool,
        waited: Duration,
        now: Instant,
    ) -> Duration {
        let (gap, lasted) = (GAP_IN_THE_CELL * self.voters_up, self.storm.owed(now));
        if lasted.is_zero() {
            self.found_programs_running = programs_are_running;
        }
        if lasted < if self.applies() { LONG_STORM.end } else { UNPACED_STORM_ENDS } {
            self.storm.charge(2 * gap, now);
        }
        if !self.applies() {
            return Duration::ZERO;
        }
        let share = share_left(LONG_STORM, lasted).min(share_left(LONG_WAIT, waited));
        self.next = self.next.max(now) + gap.mul_f64(share);
        self.next.saturating_duration_since(now + SLACK)
    }

    /// A burst of launches can well take a second longer. So it goes at a third of the pace, or a
    /// quarter if a launch's thread was `held_up` for want of a core.
    pub fn give_way(&mut self, held_up: Duration, waited: Duration, now: Instant) {
        if self.applies() {
            let lasted = self.storm.owed(now);
            let share = share_left(SHORT_STORM, lasted).min(share_left(SHORT_WAIT, waited));
            let gap = GAP_IN_THE_CELL * self.voters_up;
            let extra = rest_after(held_up, gap).max(2 * gap).mul_f64(share);
            self.storm.charge(2 * extra, now);
            self.next += extra;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The thousands of launches in each second, at a node that could welcome ten.
    fn storm(pace: &mut LaunchPace, now: &mut Instant, waited_ms: u64) -> [u32; 7] {
        [(); 7].map(|()| {
            let (end, mut launches) = (*now + Duration::from_secs(1), 0);
            while *now < end {
                *now += Duration::from_micros(100);
                *now += pace.rest_after_a_launch(true, Duration::from_millis(waited_ms), *now);
                launches += 1;
            }
            (launches + 500) / 1000
        })
    }

    #[test]
    fn a_storm_is_paced_at_first_if_programs_were_running_before_it() {
        let mut now = Instant::now();
        let mut pace = LaunchPace { voters_up: 4, ..LaunchPace::new(now) };
        for (were_running, paced, calm_s) in [(true, 1, 7), (false, 10, 2), (true, 1, 0)] {
            pace.rest_after_a_launch(were_running, Duration::ZERO, now);
            let launches = storm(&mut pace, &mut now, 0);
            assert_eq!((&launches[..5], launches[6]), (&[paced; 5][..], 10));
            now += Duration::from_secs(calm_s);
        }
    }

    #[test]
    fn busy_cores_spread_out_a_burst_but_add_little_to_a_storm() {
        let seconds_for = |launches, held_up_us| {
            let start = Instant::now();
            let (mut pace, mut now) =
                (LaunchPace { voters_up: 5, ..LaunchPace::new(start) }, start);
            for _ in 0..launches {
                now += pace.rest_after_a_launch(true, Duration::ZERO, now);
                pace.give_way(Duration::from_micros(held_up_us), Duration::ZERO, now);
            }
            (now - start).as_secs_f64()
        };
        assert_eq!(seconds_for(200, 100), seconds_for(200, 0));
        let at_full_pace = |launches: u32| (5 * launches * GAP_IN_THE_CELL).as_secs_f64();
        let slowing = |held_up_us| (seconds_for(100, held_up_us) / at_full_pace(100)).round();
        assert_eq!([slowing(0), slowing(5000)], [3.0, 4.0]);
        assert!(seconds_for(3000, 5000) < at_full_pace(3000) + 1.0);
    }

    #[test]
    fn a_spare_paces_launches_though_it_has_seen_no_program() {
        let now = Instant::now();
        let mut pace = LaunchPace { sees_requests: false, ..LaunchPace::new(now) };
        let rests = [(); 100].map(|()| pace.rest_after_a_launch(false, Duration::ZERO, now));
        assert_eq!(rests[99], 100 * GAP_IN_THE_CELL - SLACK);
    }

    #[test]
    fn the_pace_rises_as_voters_fail_and_as_hellos_wait_longer() {
        let first_second = |(voters_up, waited_ms)| {
            let mut now = Instant::now();
            storm(&mut LaunchPace { voters_up, ..LaunchPace::new(now) }, &mut now, waited_ms)[0]
        };
        assert_eq!([(4, 700), (2, 700), (4, 825), (4, 950)].map(first_second), [1, 2, 2, 10]);
    }
}
