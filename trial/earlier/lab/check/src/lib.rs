//! Checks what programs asked and were told against Tallyguard's promises.
//!
//! The checker depends on no other Tallyguard crate, and believes no digest: it recomputes each
//! volume's state from the values written. Counters put the boots of a volume in a line. Each
//! instance then has a `timeline` of its writes, its reads must fall on that timeline, and the
//! next boot must show one point of it, no earlier than all that was acked or read.
//!
//! # The format of a history
//!
//! A history has one line of JSON for each call. The lines may be in any order, but their times
//! must come from one clock. It must cover each volume from its creation. `tallyguard bench
//! --history` writes one. Other fields are ignored.
//!
//! | Field | For | Meaning |
//! |---|---|---|
//! | `op` | all | `boot`, `write` or `read` |
//! | `volume`, `instance` | all | Names. An instance is one launch. |
//! | `start_ns`, `end_ns` | all | `end_ns` is null if no result came. |
//! | `outcome` | all | `ok`, `refused` (surely not applied) or `unknown` |
//! | `error` | not `ok` | The error's name, if any |
//! | `counter` | `ok` boots and writes | The volume's counter for this call. No two calls share one. |
//! | `content` | `ok` boots | An object from each key to its value's tag |
//! | `seq` | writes | 1, 2, 3 ... in the order in which the instance took them |
//! | `key`, `value` | writes, `ok` reads | `value` is a short hash of the bytes (its tag), or null for deleted or absent. |
//!
//! An ack also covers every earlier write of its instance, including `unknown` ones. So a recorder
//! must mark a write that the SDK never accepted as `refused`.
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
