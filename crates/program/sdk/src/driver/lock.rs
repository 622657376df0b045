//! A lock that fails where another would hang: in a child of `fork`, and on the thread that has it.

use crate::{Error, check_process};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

#[derive(Default)]
pub(crate) struct BodyLock<T> {
    value: Mutex<T>,
    /// The thread that has it, or 0. It orders nothing: a thread sees its own mark, and another's once
    /// a lock has passed between them.
    holder: AtomicUsize,
}

pub(crate) struct Locked<'a, T> {
    holder: &'a AtomicUsize,
    value: MutexGuard<'a, T>,
}

pub(super) fn called_from_a_body() -> Error {
    Error::BadRequest("a body can use the volume only through its transaction or its view".into())
}

fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

impl<T> BodyLock<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), holder: AtomicUsize::new(0) }
    }

    pub fn is_held(&self) -> bool {
        self.holder.load(Ordering::Relaxed) != 0
    }

    /// Gives the holder some tens of microseconds to finish. It is for a thread that others wait
    /// for in line, since sleeping on the lock would take longer than that.
    pub fn spin_while_held(&self) {
        (0..3000).take_while(|_| self.is_held()).for_each(|_| std::hint::spin_loop());
    }

    /// Fails inside the body that runs under this lock.
    pub fn check_outside(&self) -> Result<(), Error> {
        check_process()?;
        if self.holder.load(Ordering::Relaxed) == this_thread() {
            return Err(called_from_a_body());
        }
        Ok(())
    }

    /// A body may panic, but it has changed nothing by then.
    pub fn lock(&self) -> Result<Locked<'_, T>, Error> {
        self.check_outside()?;
        let value = self.value.lock().unwrap_or_else(PoisonError::into_inner);
        self.holder.store(this_thread(), Ordering::Relaxed);
        Ok(Locked { holder: &self.holder, value })
    }
}

impl<T> Drop for Locked<'_, T> {
    fn drop(&mut self) {
        self.holder.store(0, Ordering::Relaxed);
    }
}

impl<T> Deref for Locked<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Locked<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}
