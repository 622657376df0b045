//! The machine that a run is on: where its threads go, and when the machine itself stalled.

mod canaries;
mod cores;
mod heap;
mod interrupts;

pub use canaries::Canaries;
pub use cores::Cores;
pub use heap::{grow_heap, restart_with_tuned_heap};
pub use interrupts::cores_of_disk;

/// The processor time of all this process's threads so far.
pub fn own_cpu() -> std::time::Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    used.try_into().expect("it is not negative")
}
