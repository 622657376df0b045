//! Which of the server's threads takes the kernel's next request. No promise rests on it.
//!
//! A program waits for each write, and waking a thread takes longer than staging one. So one thread keeps the *turn*,
//! and stays awake for a moment after each request. It passes the turn on before anything slow. The others wait
//! here, since the kernel would wake each of them in order.

use rustix::event::{PollFd, PollFlags, poll};
use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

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

struct HeldRequestTurn(Arc<RequestTurn>);

impl Drop for HeldRequestTurn {
    fn drop(&mut self) {
        *self.0.is_taken.lock().expect("no holder of the lock panics") = false;
        self.0.passed_on.notify_one();
    }
}

impl RequestTurn {
    pub fn pass_on(&self) {
        HELD.take();
    }

    /// Returns once this thread should read the device.
    pub fn await_request(self: &Arc<Self>) {
        if crate::knob("turn", 1) == 0 {
            return;
        }
        HELD.with_borrow_mut(|held| {
            held.get_or_insert_with(|| {
                let is_taken = self.is_taken.lock().and_then(|it| self.passed_on.wait_while(it, |it| *it));
                *is_taken.expect("no holder of the lock panics") = true;
                HeldRequestTurn(self.clone())
            });
        });
        let Some(device) = self.device.get() else { return };
        let (began, awake) = (Instant::now(), Duration::from_micros(crate::knob("spin", 150) as u64));
        let has_request =
            || poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Default::default())) != Ok(0);
        while began.elapsed() < awake && !has_request() {
            std::thread::yield_now();
        }
    }
}
