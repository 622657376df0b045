//! All that can be read and checked of a key-value volume's files without its key. It does no I/O.
//!
//! The *head* is the digest that the mesh holds. It covers every byte of the last log up to some
//! record. That log has an [`Inventory`] in the clear, which gives the hash of every other file in use.
//! The SDK's `volume-format.md` describes the bytes.
//!
//! | To | Use |
//! |---|---|
//! | Check a whole copy against a head | [`verify`] |
//! | Follow a log as it is written or fetched | [`LogScanner`] |
//! | Check one file that an inventory lists | [`FileCheck`] |
//! | Know which files a head needs, and which may be deleted | [`Needs`] |
//! | Notice that the mesh has lost writes | [`Witness`] |
//! | Write a log | [`Clear`], [`LogChain`] and [`block`] |
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

pub mod block;
mod clear;
mod digest;
mod file_check;
mod inventory;
mod name;
mod needs;
mod scanner;
mod verify;
mod witness;

pub use block::Damage;
pub use clear::Clear;
pub use digest::{LogChain, counter_of, labelled};
pub use file_check::FileCheck;
pub use inventory::{Inventory, Listed};
pub use name::{FileKind, FileName};
pub use needs::Needs;
pub use scanner::{LogScanner, Scanned};
pub use tallyguard_protocol::group::GroupId;
pub use verify::{Unverified, log_of, verify};
pub use witness::{MeshIsBehind, Witness};
