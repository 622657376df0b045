//! A store as a state machine, with no socket, disk or clock.
//!
//! A *store* keeps copies of volumes, and has no volume's key. It takes appends from each volume's owner, gives
//! *receipts* for the states that it has synced and hashed, and mends its copies from its peers. The mesh alone
//! says which state is true. `design.md`, beside this file, has the rules and why they are safe.
//!
//! A *shell* gives a [`StoreCore`] each [`StoreInput`], and carries out each [`StoreOutput`]. The process is
//! one shell, and `testbed` is another.
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

mod counts;
mod fitness;
mod interface;
mod manifests;
mod memory_shelf;
mod pass;
mod peers;
mod reads;
mod replica;
mod room;
mod shelf;
mod store;
mod surroundings;
#[cfg(feature = "testbed")]
pub mod testbed;
mod turns;
mod wake;

pub use counts::{StoreCensus, StoreTotals};
pub use fitness::Unfitness;
pub use interface::{
    CoreSettings, JobTicket, LinkNumber, ShelfJob, StoreInput, StoreOutput, StorePeriods,
};
pub use manifests::{MAX_LABEL, manifests_in};
pub use memory_shelf::MemoryShelf;
pub use shelf::{FileSlot, FileStanding, Shelf, ShelfOp, ShelfReply, ShelvedFile, VolumeOp};
pub use store::StoreCore;
