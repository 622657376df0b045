//! A file system whose files are the keys of a sealed volume.
//!
//! Each call changes the keys all at once, and calls reach the volume in order. So every acked state
//! is a whole file system, and is the result of the calls up to some point. [`Acks`] tells when
//! that point has passed a call. `format.md` describes the keys.
#![forbid(unsafe_code)]

mod acks;
mod calls;
mod change;
mod connection;
mod contents;
mod direct_writes;
mod format;
mod kernel;
mod keys;
mod listing;
mod long_writes;
mod names;
mod removals;
mod request_turn;
mod staged_view;
mod staging;
mod sweeps;
mod sync_habit;
#[cfg(test)]
mod test_mount;
mod waiting;

pub use acks::{Acks, HeldWrite};
pub use calls::{AttributeChanges, FileSystem, NewFile, Replacing};
pub use change::{FileError, FileResult};
pub use format::{FileNode, FileOwner, InodeKind, InodeNumber, ListedName, OwnerNumber, ROOT};
pub use kernel::FuseServer;
pub use long_writes::CallReader;
pub use staging::CommitPace;
