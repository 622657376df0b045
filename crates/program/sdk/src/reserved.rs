//! The SQLite adapter's writes. A transaction cannot be repeated cheaply, so its write waits to be taken.

use crate::changes::Changes;
use crate::instance::BacklogRule;
use crate::wiped::Wiped;
use crate::{Code, Error, Pending, Stall, TICK, Volume};
use std::time::{Duration, Instant};

/// Rewrites that go on for this long without making its room may never do so, as beside other writers.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(1);

/// Changes to keys on which no unlocked transaction depends. So it waits for none: such a body may need an
/// interpreter's lock, whose holder may wait for SQLite's.
#[doc(hidden)]
#[derive(Default)]
pub struct ReservedWrite(Changes);

impl ReservedWrite {
    /// `value` is erased, and is not copied.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if either is over its limit.
    pub fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<(), Error> {
        self.0.put_owned(key, Wiped(value))
    }

    /// # Errors
    /// [`Error::TooLarge`] if the key is over its limit.
    pub fn delete(&mut self, key: &[u8]) -> Result<(), Error> {
        self.0.set(key, None)
    }

    /// SQLite deletes a row by putting zeros in its page.
    pub fn mark_as_deletion(&mut self) {
        self.0.erases = true;
    }

    /// Blocks until the volume has taken it, and runs `when_taken` under the lock just before.
    ///
    /// For as long as it `may_wait`, it waits out a full backlog until the timeout, and a lack of room until
    /// the disk has done nothing about that for a timeout.
    ///
    /// # Errors
    /// Why the volume has not taken it.
    pub fn send(
        mut self,
        volume: &Volume,
        backlog: BacklogRule,
        may_wait: impl Fn(Stall) -> bool,
        mut when_taken: impl FnMut(),
    ) -> Result<Pending<()>, Error> {
        let (driver, mut wait) = (&volume.driver, None);
        driver.turn.check_outside()?;
        loop {
            driver.spin_while_locked();
            let offered = driver
                .step(|state| state.instance.commit_or_keep(&mut self.0, backlog, &mut when_taken));
            let refusal = match offered {
                Ok((Ok(()), ticket)) => return Ok(Pending::read(driver, Ok((Ok(()), ticket)))),
                // The volume gives its reason only with the mesh's answer.
                Ok((Err(why), ticket)) => {
                    Pending::read(driver, Ok((Ok(()), ticket))).wait().map(|()| why)?
                }
                Err(why) => why,
            };
            let Error::Unavailable(stall @ (Stall::Backlog | Stall::MakingRoom)) = refusal else {
                return Err(refusal);
            };
            let wait = wait.get_or_insert_with(RefusedWait::begin);
            if stall == Stall::MakingRoom {
                wait.note_progress(driver.lock()?.instance.disk_operations());
            }
            if !may_wait(stall) || wait.is_over(driver.timeout) {
                return Err(refusal);
            }
            wait.pause();
        }
    }
}

impl Volume {
    /// For the SQLite adapter, after the ack of a write that is no commit has failed with `error`. If only a long
    /// spill has held that up, it waits on until every write so far is acked, for as long as it `may_wait`.
    #[doc(hidden)]
    pub fn outwait_a_spill(
        &self,
        mut error: Error,
        may_wait: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let (began, timeout) = (Instant::now(), self.driver.timeout);
        while error.code() == Code::Unavailable
            && began.elapsed() < LONGEST_WAIT_FOR_ROOM
            && may_wait()
            && self.driver.lock()?.instance.waits_for_a_spill(timeout)
        {
            let Err(later) = self.confirm().wait() else { return Ok(()) };
            error = later;
        }
        Err(error)
    }
}

struct RefusedWait {
    began: Instant,
    /// When the disk was last seen to have got further, and how many operations it had ended then.
    progress: (Instant, u64),
}

impl RefusedWait {
    fn begin() -> Self {
        let began = Instant::now();
        Self { began, progress: (began, 0) }
    }

    fn note_progress(&mut self, operations: u64) {
        if operations != self.progress.1 {
            self.progress = (Instant::now(), operations);
        }
    }

    fn is_over(&self, timeout: Duration) -> bool {
        self.progress.0.elapsed() >= timeout
            || self.began.elapsed() >= timeout.max(LONGEST_WAIT_FOR_ROOM)
    }

    fn pause(&self) {
        std::thread::sleep((self.began.elapsed() / 8).clamp(FIRST_PAUSE, TICK / 4));
    }
}
