//! The sealed write for a program that keeps its own files.
//!
//! A *state* is whatever the program stores. It describes each state with a few bytes that cover all
//! of it, such as the state itself or a hash. The mesh keeps the counter of the latest state and a
//! keyed digest of those bytes. The key-value [`Volume`](crate::Volume) is built on the same calls.
//!
//! | Step | Call | What the types see to |
//! |---|---|---|
//! | Read the head | [`Boot::head`] | The digest is hidden, so only the true state can match it. |
//! | Verify and claim | [`Head::verify`], [`Boot::claim`] | A claim needs a [`Verified`], and only a claim gives an [`Owner`]. |
//! | Write | [`Owner::draft`], [`Draft::create`] | Each state has its own counter, inside the window, and new files. Only a [`FileWriter`] changes one, and only by appending. |
//! | Sync | [`Draft::sync`] | It syncs the files and their directory, checks their new bytes, and gives a [`Synced`]. |
//! | Advance | [`Synced::advance`] | The files that the state replaces are removed only after the ack. |
//! | Read | [`Owner::confirm`] | A superseded instance learns so before it acts. |
//!
//! Calls block their thread, as the file operations between them do.
//!
//! ```
//! use std::io::{Read, Write};
//! use tallyguard_sdk::bare::Boot;
//! use tallyguard_sdk::{Code, Error};
//!
//! fn count_launch(boot: Boot) -> Result<u8, Error> {
//!     let (owner, launches) = boot.open(|head| {
//!         let Some(counter) = head.counter() else { return Ok((head.verify_empty()?, 0)) };
//!         let mut sealed = Vec::new();
//!         head.open(counter, "count")?.take(1000).read_to_end(&mut sealed)?;
//!         let state = head.key("count")?.open(&sealed)?;
//!         Ok((head.verify(&state)?, state[0]))
//!     })?;
//!     let state = [launches + 1];
//!     let mut draft = owner.draft()?;
//!     draft.replace("count")?.write_all(&owner.key("count")?.seal(&state))?;
//!     draft.sync(&state)?.advance()?;
//!     Ok(state[0])
//! }
//!
//! let mesh = tallyguard_sdk::testbed::MemoryMesh::new(1);
//! let (disk, empty) = (tempfile::tempdir()?, tempfile::tempdir()?);
//! assert_eq!(count_launch(mesh.boot_bare("launches", disk.path())?)?, 1);
//! assert_eq!(count_launch(mesh.boot_bare("launches", disk.path())?)?, 2);
//! let refused = count_launch(mesh.boot_bare("launches", empty.path())?);
//! assert_eq!(refused.unwrap_err().code(), Code::Missing);
//! # Ok::<(), Error>(())
//! ```

mod ack_proof;
mod boot;
mod draft;
mod files;
mod gaps;
mod in_use;
mod key;
mod loaded_copies;
mod look;
mod neighbours;
mod owner;
mod retired;
mod writer;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use boot::{Boot, Head, Verified};
pub use draft::{Draft, Synced};
pub use key::Key;
pub use owner::Owner;
pub use writer::FileWriter;

/// The counter of the state that made a file, and the program's label for it.
type FileKey = (u64, String);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
