//! The machine that a run is on: where its threads go, and when the machine itself stalled.

mod canaries;
mod cores;
mod interrupts;

pub use canaries::Canaries;
pub use cores::Cores;
pub use interrupts::cores_of_disk;
