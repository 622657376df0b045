//! Limits how many tests run a mesh at once, so that none starves the others' heartbeats.
//! This holds under `cargo test`. Nextest gives each test a process, and has its own limit.

use std::cell::RefCell;
use std::sync::{Arc, Condvar, Mutex, Weak};

const CORES_PER_TEST: usize = 2;

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

thread_local! {
    static OURS: RefCell<Weak<Slot>> = const { RefCell::new(Weak::new()) };
}

pub struct Slot(());

impl Slot {
    /// Waits for a turn. A test that has one already shares it, so it can start a second mesh.
    pub fn take() -> Arc<Self> {
        OURS.with_borrow(Weak::upgrade).unwrap_or_else(|| {
            // The meshes of one process need more than the usual 1,024 descriptors together.
            tallyguard_daemon::raise_file_limit().unwrap();
            let cores = std::thread::available_parallelism().unwrap().get();
            let limit = (cores / CORES_PER_TEST).max(1);
            *FREED.wait_while(TAKEN.lock().unwrap(), |taken| *taken >= limit).unwrap() += 1;
            let slot = Arc::new(Self(()));
            OURS.set(Arc::downgrade(&slot));
            slot
        })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= 1;
        FREED.notify_one();
    }
}
