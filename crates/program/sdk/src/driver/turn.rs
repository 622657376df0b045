//! The turn to write, which a transaction holds while its body runs outside the lock.
//!
//! It is taken before the volume's lock and given up after, since waking the next writer is slow.

use super::lock::{Locked, called_from_a_body};
use super::{Driver, DriverState};
use crate::Error;
use std::sync::Arc;

pub(crate) type HeldTurn<'a> = Locked<'a, ()>;

impl Driver {
    pub(crate) fn take_turn(&self) -> Result<HeldTurn<'_>, Error> {
        self.state.check_outside()?;
        if self.is_in_a_body() {
            return Err(called_from_a_body());
        }
        self.turn.lock()
    }

    /// Like [`Self::step`], but first waits for any unlocked transaction.
    pub(crate) fn step_as_writer<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let state = self.lock()?;
        // This writer is done before any body reads, since that takes the same lock.
        if !self.turn.is_held() {
            return self.step_locked(state, input);
        }
        drop(state);
        let _turn = self.take_turn()?;
        self.step(input)
    }
}
