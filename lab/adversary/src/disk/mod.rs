//! What a host can do to disks, modelled or real.

mod model;
mod snapshot;
mod timed;

pub use model::{FailedSync, Flaw, ModelDisk, Started};
pub use snapshot::{Damage, Snapshot};
pub use timed::PendingSync;
