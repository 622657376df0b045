//! The rules by which a cell's identities follow each other in one line.
//!
//! The holders of the root keys choose each successor as Paxos chooses a value. A plan's generation
//! is its ballot. A holder who signs the plan promises to confirm no earlier one, and shows that it
//! has confirmed nothing later than the plan's source. A quorum's confirmation is the decision.
//! Safety rests on each holder's [`HolderRecords`] alone: a mesh directory may be old, copied or lost.
//!
//! Nothing here touches a file, a socket or a clock, so the command line and the simulator run the
//! same code. A good reading order:
//!
//! 1. [`Proposal`] and [`ConfirmationRequest`]: the two documents that holders sign.
//! 2. [`HolderRecords`]: when a holder may sign them.
//! 3. [`CellDirectory`]: what a workstation knows, and the plan that it drafts.
//! 4. [`install()`]: the steps from a signed proposal to a serving cell.
#![forbid(unsafe_code)]

mod assumptions;
mod challenge;
mod confirmation;
mod directory;
mod error;
mod install;
mod late_logs;
mod planning;
mod proposal;
mod records;
mod seat_offer;
mod unfinished;

pub use assumptions::{Assumption, assumptions};
pub use challenge::{Challenge, Serving};
pub use confirmation::{CheckedConfirmation, ConfirmationRequest};
pub use directory::{CellDirectory, DirectoryChange, Objection};
pub use error::SuccessionError;
pub use install::{Installed, Workstation, install};
pub use late_logs::LateLog;
pub use planning::{Drafted, PlanOptions, SetAside};
pub use proposal::{CheckedProposal, Proposal};
pub use records::{HolderRecord, HolderRecords};
pub use seat_offer::{BadOffer, SeatOffer};
pub use unfinished::{Setback, SuccessorVerdict, lack_of_logs};
