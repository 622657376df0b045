//! Databases as blocks in a volume. Nothing here is confirmed with the mesh: that is for the gate.

mod block;
mod block_set;
mod contents;
mod draft;
mod hold;
pub mod image;
mod journal;
mod namespace;
mod outbox;
mod overflow;
mod provenance;
mod read_ahead;
mod scratch;
mod shared;
mod sizes;
mod stamp;
mod stored;
#[cfg(test)]
mod tests;

pub use block::BLOCK;
pub use hold::{Hold, LockRefusal};
pub use journal::RollbackJournal;
pub use namespace::Namespace;
pub use provenance::{IndexFunctions, REBUILD_ON_DISK, ReviewProgress};
pub use scratch::Scratch;
pub use stamp::WriterStamp;
