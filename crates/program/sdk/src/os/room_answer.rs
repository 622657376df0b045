//! A directory's last answer about its room, and what has come back since.
//!
//! A look for a quota takes room from others for a moment. So only a write calls for one, and never an idle owner.

use super::reserve::PROBE_INTERVAL;
use crate::signals::with_signals_blocked;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

/// The volume's lock is held meanwhile, and the disk may be frozen.
const LOOKING_TIME: Duration = Duration::from_secs(1);

pub(super) struct RoomAnswer {
    room: u64,
    given: Instant,
    /// A look that has outlasted the write which called for it.
    late_look: Option<Receiver<u64>>,
}

impl RoomAnswer {
    pub fn new(room: u64) -> Self {
        Self { room, given: Instant::now(), late_look: None }
    }

    pub fn note_gain(&mut self, gain: u64) -> u64 {
        *self = Self::new(self.room.saturating_add(gain));
        gain
    }

    /// The room that others have left since, if the answer is old. Another thread takes the `look`, and None says
    /// that it has not ended.
    pub fn take_gain(&mut self, look: impl FnOnce() -> u64 + Send + 'static) -> Option<u64> {
        let room = match &self.late_look {
            Some(late) => late.try_recv().ok()?,
            None if self.given.elapsed() < PROBE_INTERVAL => return Some(0),
            None => {
                let (sender, found) = channel();
                let thread = std::thread::Builder::new().name("volume-room".into());
                with_signals_blocked(|| thread.spawn(move || _ = sender.send(look()))).ok()?;
                self.late_look.insert(found).recv_timeout(LOOKING_TIME).ok()?
            }
        };
        Some(self.note_gain(room.saturating_sub(self.room)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_that_hangs_is_made_once_and_its_gain_is_counted_once() {
        let mut answer = RoomAnswer::new(100);
        answer.given -= PROBE_INTERVAL;
        let (thaw, thawed) = channel();
        assert_eq!(answer.take_gain(move || thawed.recv().unwrap()), None);
        assert_eq!(answer.take_gain(|| 0), None);
        thaw.send(300).unwrap();
        let mut gains = std::iter::repeat_with(|| answer.take_gain(|| 300)).flatten();
        assert_eq!([gains.next(), gains.next()], [Some(200), Some(0)]);
    }
}
