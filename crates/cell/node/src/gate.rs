//! A lock that a stopping node takes for good, and the note that is kept under it.
//!
//! A thread passes its gate after it has decided something and before it acts on that. So the note
//! covers all that ever leaves the node, though its threads are stopped wherever they are.

use crate::threads::lock;
use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct StopGate<T>(Mutex<T>);

impl<T> StopGate<T> {
    /// Never returns once the gate is closed. `update` must not panic, allocate or wait, or the
    /// node could not stop with its note.
    pub fn pass<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        update(&mut lock(&self.0))
    }

    /// The caller keeps the guard until the process has gone.
    pub fn close(&self) -> MutexGuard<'_, T> {
        lock(&self.0)
    }
}
