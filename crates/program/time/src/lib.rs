//! Lockouts that end and limits that refill, on time that a host can hold back but cannot hurry.
//!
//! The time comes from Roughtime servers, whose keys the manifest names. `docs/write/time.md` is the guide.
//!
//! ```no_run
//! use std::time::Duration;
//! use tallyguard_time::{Clock, SlidingLimit, TimeServers};
//!
//! let enclave = tallyguard_sdk::enter()?;
//! let servers = TimeServers::of(&enclave)?;
//! let volume = tallyguard_sdk::blocking::Volume::open_in(enclave)?;
//! let clock = Clock::start(servers, volume.pipelined())?;
//!
//! let daily = SlidingLimit::new(&clock, "payments", 500, Duration::from_secs(24 * 3600))?;
//! daily.spend("alice", 120).wait()?;
//! # Ok::<(), tallyguard_time::LimitError>(())
//! ```
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

mod agenda;
mod clock;
mod error;
mod lockout;
mod roughtime;
mod rule;
mod servers;
mod sliding_limit;
mod tally;
mod timer;

pub use clock::Clock;
pub use error::LimitError;
pub use lockout::{Guessed, Lockout};
pub use roughtime::{TimeBounds, TimeKey, TimeSigner};
pub use servers::TimeServers;
pub use sliding_limit::SlidingLimit;
pub use timer::{Timer, TimerState};
