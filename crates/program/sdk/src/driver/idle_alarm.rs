//! Times the second after which an owner proves its last ack, with one alarm where ticks would wake it ten times.

use super::{DriverState, Inbox};
use crate::TICK;
use crate::instance::Instance;
use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct IdleAlarm {
    due: Option<Instant>,
    /// The link's alarm may be for an earlier ack, and is then set again when it rings.
    is_set: bool,
}

impl IdleAlarm {
    pub fn take_over(&mut self, instance: &mut Instance) {
        if let Some(ticks) = instance.with_bare(|bare| bare.ownership.hand_over_the_idle_wait()) {
            self.due = Some(Instant::now() + TICK * ticks.into());
        }
    }

    fn take_request(&mut self) -> Option<Duration> {
        let due = self.due.filter(|_| !self.is_set)?;
        self.is_set = true;
        Some(due.saturating_duration_since(Instant::now()))
    }
}

impl Inbox {
    /// The answer to [`Link::request_alarm`](super::Link::request_alarm).
    #[doc(hidden)]
    pub fn ring(&self) {
        self.keep_time(|DriverState { idle_alarm, instance, .. }, _| {
            idle_alarm.is_set = false;
            if idle_alarm.due.take_if(|due| *due <= Instant::now()).is_some() {
                instance.with_bare(|bare| bare.ownership.end_the_idle_wait());
            }
        });
    }

    /// Takes a step, which is told whether the link has alarms, and then sets any that is wanted.
    pub(super) fn keep_time(&self, input: impl FnOnce(&mut DriverState, bool)) {
        let (Some(driver), mut request) = (self.0.upgrade(), None) else { return };
        driver.tell(|state| {
            input(state, driver.link().has_alarms());
            request = state.idle_alarm.take_request();
        });
        request.into_iter().for_each(|after| driver.link().request_alarm(after));
    }
}
