//! The main thread's sleep between two turns of the core.

use mio::Registry;
use rustix::event::{PollFd, PollFlags, Timespec};
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};
use tallyguard_io::{Awaited, BusyPoll};

/// A timer may be this late, rather than wake the main thread only to set it.
const TIMER_SLACK: Duration = Duration::from_micros(500);

/// What wakes the main thread, besides its mailbox.
#[derive(Debug, Clone, Copy)]
pub struct Sleep {
    pub until: Instant,
    /// A bit for each door whose clients do.
    pub doors: u32,
    pub peers: bool,
    pub awaited: Awaited,
}

impl Sleep {
    pub fn ends_in_time_for(self, wanted: Self) -> bool {
        wanted.doors & !self.doors == 0
            && wanted.peers <= self.peers
            && self.until <= wanted.until + TIMER_SLACK
    }

    /// `polls` has the core's, and then each door's.
    pub fn take(
        self,
        polls: &[Registry],
        bell: &OwnedFd,
        busy_poll: &mut BusyPoll,
    ) -> io::Result<()> {
        let rest = self.until - Instant::now();
        if rest.is_zero() {
            return Ok(());
        }
        let heard = self.doors << 1 | u32::from(self.peers);
        let heard = polls.iter().enumerate().filter(|(at, _)| heard >> at & 1 == 1);
        let mut heard: Vec<_> = heard.map(|(_, poll)| PollFd::new(poll, PollFlags::IN)).collect();
        heard.push(PollFd::new(bell, PollFlags::IN));
        busy_poll.wait(self.awaited, Some(rest), |rest| {
            let rest = rest.map(|it| Timespec::try_from(it).expect("it is a few milliseconds"));
            match rustix::event::poll(&mut heard, rest.as_ref()) {
                Err(rustix::io::Errno::INTR) => Ok(false),
                ready => Ok(ready? > 0),
            }
        })
    }
}
