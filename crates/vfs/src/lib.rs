//! A SQLite VFS that keeps databases in a sealed volume.
//!
//! Programs use it through `tallyguard-sqlite`, the C library or the Python package. It links no
//! SQLite itself, and works on the one that it is given as a [`Library`].
//!
//! - A commit is one write to the volume, so it is atomic and acked before SQLite reports it.
//! - Each transaction, and each later query inside one, waits for the mesh to confirm this instance.
//! - Journals and temporary files stay in the enclave's memory.

mod block;
mod contents;
mod database;
mod deferred;
mod draft;
mod failure;
#[allow(unsafe_code)]
mod ffi;
mod locks;
mod namespace;
mod policy;
mod scratch;
mod stored;

pub use deferred::{Confirmation, Deferred};
pub use failure::cause_of;
pub use ffi::{Library, Vfs};
