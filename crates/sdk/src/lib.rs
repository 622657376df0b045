//! A key-value volume for enclave programs, which its host can neither roll back nor fork.
//!
//! Start at [`Volume`], or [`blocking::Volume`]. Beneath them, [`instance`] holds all of the logic
//! as a state machine, and a [`Disk`] and a [`Link`] join it to the untrusted host.
#![forbid(unsafe_code)]

mod attest;
pub mod bare;
pub mod blocking;
mod disk;
mod driver;
mod ending;
mod error;
mod format;
pub mod instance;
pub mod limits;
mod link;
mod os;
mod pending;
mod store;
#[cfg(feature = "testbed")]
pub mod testbed;
mod transaction;
mod volume;
mod wiped;

pub use attest::{Attestation, BadAttestation, Expected};
pub use disk::{Disk, DiskOp, DiskReply, DiskResult, FileKind, FileName, Lane};
pub use driver::{Completion, Inbox};
pub use ending::Ending;
pub use error::{Code, Error, IoFailure, Refusal, Stall};
pub use instance::Booted;
pub use link::{Link, TICK};
pub use os::{
    DirDisk, Directory, DiskThreads, HostSettings, TcpLink, enter, open_in, open_in_enclave,
    setting, verify_in,
};
pub use pending::Pending;
pub use tallyguard_enclave as enclave;
pub use tallyguard_protocol as protocol;
pub use transaction::{Committed, Transaction, View};
pub use volume::{Options, Pairs, Volume, verify};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
struct Guide;
