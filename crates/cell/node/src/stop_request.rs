//! How a signal, or a thread that cannot go on, asks the node to stop.
//!
//! Only a thread that cannot go on waits for the stop. One that a signal interrupts may hold any
//! lock, so it returns to its work.

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use tallyguard_control::settings::STOP_TIMEOUT;

/// What a shell would show after `abort`.
pub const EXIT_ABORTED: i32 = 134;

static REQUEST: OnceLock<StopRequest> = OnceLock::new();

pub struct StopRequest {
    bell: UnixStream,
    rung: UnixStream,
    signal: Arc<AtomicUsize>,
    exit_code: AtomicI32,
}

impl StopRequest {
    /// A process does this once.
    pub fn listen() -> io::Result<&'static Self> {
        let ((bell, rung), signal) = (UnixStream::pair()?, Arc::<AtomicUsize>::default());
        for number in [SIGTERM, SIGINT] {
            signal_hook::flag::register_usize(number, signal.clone(), number as usize)?;
            low_level::pipe::register(number, bell.try_clone()?)?;
        }
        Ok(REQUEST.get_or_init(|| Self { bell, rung, signal, exit_code: 0.into() }))
    }

    pub fn wait(&self) {
        (&self.rung).read_exact(&mut [0]).expect("the bell is never dropped");
    }

    fn ring(&self, exit_code: i32) {
        self.exit_code.compare_exchange(0, exit_code, SeqCst, SeqCst).ok();
        (&self.bell).write_all(&[0]).ok();
    }

    pub fn signal(&self) -> Option<i32> {
        Some(self.signal.load(SeqCst) as i32).filter(|&number| number != 0)
    }

    /// That of the first thread to ask.
    pub fn exit_code(&self) -> Option<i32> {
        Some(self.exit_code.load(SeqCst)).filter(|&code| code != 0)
    }
}

/// Stops the node, with an exit code other than zero.
pub fn stop_with(exit_code: i32) -> ! {
    if let Some(request) = REQUEST.get() {
        request.ring(exit_code);
        std::thread::sleep(STOP_TIMEOUT);
    }
    low_level::exit(exit_code)
}

/// The image's handler for SIGABRT from the process `sender`. The node raises it by itself after a
/// failed allocation or a stack overflow. It takes no lock and allocates nothing.
pub fn stop_after_abort(sender: i32) {
    match REQUEST.get() {
        Some(request) if sender != std::process::id() as i32 => request.ring(EXIT_ABORTED),
        _ => stop_with(EXIT_ABORTED),
    }
}
