//! Databases as blocks in a volume. Nothing here is confirmed with the mesh: that is for the gate.

mod block;
mod contents;
mod draft;
mod hold;
pub mod image;
mod namespace;
mod provenance;
mod scratch;
mod shared;
mod stamp;
mod stored;

pub use block::BLOCK;
pub use hold::{Hold, LockRefusal};
pub use namespace::Namespace;
pub use provenance::{REBUILD_ON_DISK, ReviewProgress};
pub use scratch::Scratch;
pub use stamp::WriterStamp;
