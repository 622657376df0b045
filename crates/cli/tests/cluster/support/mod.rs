//! Starting meshes and programs, and watching them. Each dies when its handle is dropped.

mod load;
mod mesh;
mod process;
mod program;
pub mod rehearsal;
mod slots;

pub use load::{Load, Written};
pub use mesh::{Dev, Local, Mesh};
pub use process::{Outcome, Process, descendants, is_alive, run, signal, tallyguard};
pub use program::Program;
pub use rustix::process::Signal;
pub use slots::Slot;

use std::time::{Duration, Instant};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
/// Only a hang should reach this, so it is no claim about speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Polls until `check` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
