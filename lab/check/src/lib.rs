//! Checks what programs asked and were told against Tallyguard's promises.
//!
//! The checker depends on no other Tallyguard crate, and believes no digest: it recomputes each
//! volume's state from the values written. Counters put the boots of a volume in a line. Each
//! instance then has a `timeline` of its writes, its reads must fall on that timeline, and the
//! next boot must show one point of it, no earlier than all that was acked or read.
#![forbid(unsafe_code)]

mod checker;
mod counters;
mod fencing;
mod history;
mod progress;
mod report;
mod state;
mod timeline;
mod volume;

pub use checker::{BadHistory, Checker, Ending};
pub use history::{Call, Content, Op, Outcome};
pub use report::{Kind, Report, Violation};
