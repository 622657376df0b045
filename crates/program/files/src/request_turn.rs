//! Which of the server's threads takes the kernel's next request. No promise rests on it.
//!
//! A program waits for each write, and waking a thread takes longer than staging one. So one thread keeps the *turn*,
//! and stays awake for a moment after each request. It passes the turn on before anything slow. The others wait
//! here, since the kernel would wake each of them in order.

use rustix::event::{PollFd, PollFlags, poll};
use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use tallyguard_io::{Awaited, BusyPoll};

const POISONED: &str = "no holder of the lock panics";

thread_local! {
    /// A thread that ends, as at an unmount, so passes the turn on.
    static HELD: RefCell<Option<HeldRequestTurn>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub(crate) struct RequestTurn {
    pub device: OnceLock<OwnedFd>,
    is_taken: Mutex<bool>,
    passed_on: Condvar,
}

struct HeldRequestTurn(Arc<RequestTurn>, BusyPoll);

impl Drop for HeldRequestTurn {
    fn drop(&mut self) {
        *self.0.is_taken.lock().expect(POISONED) = false;
        self.0.passed_on.notify_one();
    }
}

impl RequestTurn {
    pub fn pass_on(&self) {
        HELD.take();
    }

    /// Returns once this thread should read the device.
    pub fn await_request(self: &Arc<Self>) {
        HELD.with_borrow_mut(|held| {
            let HeldRequestTurn(_, waits) = held.get_or_insert_with(|| self.take());
            let Some(device) = self.device.get() else { return };
            // If it fails, the read that follows does the waiting.
            let _ = waits.wait(Awaited::Stream, None, |limit| {
                let limit = limit.and_then(|it| it.try_into().ok());
                Ok(poll(&mut [PollFd::new(device, PollFlags::IN)], limit.as_ref())? > 0)
            });
        });
    }

    fn take(self: &Arc<Self>) -> HeldRequestTurn {
        let is_taken = self.is_taken.lock().expect(POISONED);
        *self.passed_on.wait_while(is_taken, |it| *it).expect(POISONED) = true;
        HeldRequestTurn(self.clone(), BusyPoll::default())
    }
}
