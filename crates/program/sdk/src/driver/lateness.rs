//! Times the mesh's answers, so that an instance adds little to a queue that has formed on the way.
//!
//! A host can bend the clock, but gains nothing that delaying messages would not give it.

use std::time::{Duration, Instant};

/// An answer is late if it took this much longer than the quickest of its kind, or half as long again.
const LEAST_MARGIN: Duration = Duration::from_millis(7);

#[derive(Default)]
pub(super) struct AnswerTimer {
    /// One request at a time, by its serial.
    timed: Option<(u64, Instant)>,
    /// Of those that acked no write, and of those that did. Only the latter wait for the voters' disks.
    quickest: [Option<Duration>; 2],
}

impl AnswerTimer {
    pub fn sent(&mut self, serial: u64, now: impl FnOnce() -> Instant) {
        self.timed.get_or_insert_with(|| (serial, now()));
    }

    /// Takes an answer, and says whether it was late, if it is to the request that is being timed.
    pub fn answered(&mut self, serial: u64, has_acked: bool, now: Instant) -> Option<bool> {
        // A request that another has overtaken may have been lost, which says nothing of a queue.
        let (_, sent) = self.timed.take_if(|it| it.0 <= serial).filter(|it| it.0 == serial)?;
        let took = now - sent;
        let quickest = self.quickest[usize::from(has_acked)].get_or_insert(took);
        *quickest = took.min(*quickest);
        Some(took > *quickest + LEAST_MARGIN.max(*quickest / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_late_and_slow_disks_or_a_far_cell_are_not() {
        let (mut timer, start, mut serial) = (AnswerTimer::default(), Instant::now(), 0);
        let mut is_late = |has_acked, milliseconds| {
            serial += 1;
            timer.sent(serial, || start);
            timer.answered(serial, has_acked, start + Duration::from_millis(milliseconds)).unwrap()
        };
        assert!(!is_late(false, 1) && !is_late(true, 40) && !is_late(true, 55));
        assert!(is_late(false, 9) && is_late(true, 61));
        // However long it lasts.
        assert!((0..1000).all(|_| is_late(true, 70)) && !is_late(true, 45));
    }

    #[test]
    fn a_lost_request_is_not_late() {
        let (mut timer, start) = (AnswerTimer::default(), Instant::now());
        for (sent, answered, milliseconds, verdict) in
            [(1, 1, 1, Some(false)), (2, 3, 100, None), (4, 4, 100, Some(true))]
        {
            timer.sent(sent, || start);
            let now = start + Duration::from_millis(milliseconds);
            assert_eq!(timer.answered(answered, true, now), verdict);
        }
    }
}
