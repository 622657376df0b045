//! The turn to write, which an unlocked transaction holds while its body runs.
//!
//! It is taken before the volume's lock and given up after, since waking the next writer is slow.

use super::lock::Locked;
use super::{Driver, DriverState};
use crate::Error;
use std::sync::Arc;

pub(crate) type HeldTurn<'a> = Locked<'a, ()>;

impl Driver {
    pub(crate) fn take_turn(&self) -> Result<HeldTurn<'_>, Error> {
        self.state.check_outside()?;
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
