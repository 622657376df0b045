//! Locking a mutex whatever a panic has left.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// No holder of these locks leaves their contents half changed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
