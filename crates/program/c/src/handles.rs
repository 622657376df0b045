//! A handle is a number that is never used twice, so that a stale one is an error and not a crash.

use crate::memory::bad_argument;
use crate::unwinding::check_no_stuck_body;
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tallyguard_sdk::{Error, check_process};

static TABLE: Mutex<BTreeMap<usize, Arc<dyn Any + Send + Sync>>> = Mutex::new(BTreeMap::new());
static ISSUED: AtomicUsize = AtomicUsize::new(0);

/// What C may hold a handle to.
pub(crate) trait Object: Any + Send + Sync {
    const WHAT: &str;
}

/// A panic has been reported to the caller already, and is no reason to fail every later call.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn new_number() -> usize {
    ISSUED.fetch_add(1, Ordering::Relaxed) + 1
}

pub(crate) fn issue<T: Object>(value: T) -> *mut T {
    let number = new_number();
    lock(&TABLE).insert(number, Arc::new(value));
    std::ptr::without_provenance_mut(number)
}

pub(crate) fn get<T: Object>(handle: *const T) -> Result<Arc<T>, Error> {
    check_process()?;
    check_no_stuck_body()?;
    let value = lock(&TABLE).get(&handle.addr()).cloned();
    let value = value.and_then(|value| value.downcast().ok());
    value.ok_or_else(|| {
        bad_argument(format!("the handle is not of {}, or has been used up", T::WHAT))
    })
}

/// Ends the handle. Calls that are under way on other threads keep the value until they return.
pub(crate) fn take<T: Object>(handle: *const T) -> Result<Arc<T>, Error> {
    let value = get(handle)?;
    lock(&TABLE).remove(&handle.addr());
    Ok(value)
}

pub(crate) fn free<T: Object>(handle: *const T) {
    let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| drop(take(handle))));
}
