//! The C library. It checks arguments and converts types; all of the logic is the SDK's.
//!
//! The doc comments here become `include/tallyguard.h`, whose first comment is the safety contract
//! of every function.
#![allow(unsafe_code, non_camel_case_types, clippy::missing_safety_doc)]

mod bare;
mod batch;
mod channel;
mod error;
mod handles;
mod launch;
mod memory;
mod port;
mod queue;
mod scan;
mod sql;
mod time;
mod transaction;
mod unwinding;
mod volume;

// For Python's native module, which is linked with this library.
pub use unwinding::{call_program, check_no_stuck_body};
pub use volume::volume_of;
