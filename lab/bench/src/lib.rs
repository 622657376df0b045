//! Runs workload files on real node processes, checks every answer and reports.
//!
//! A [`workload`] and its seed give a `plan`. [`run`] measures the `baseline`, founds a `mesh` or
//! finds a running one, and plays the `traffic` through a `fleet` of real SDK volumes while the
//! `conductor` times the faults. A cheaper `driver` can take the fleet's place.
//! The `witness` checks each answer. [`results`] add up to a
//! [`report`].
#![forbid(unsafe_code)]

pub mod baseline;
pub mod breakdown;
mod conductor;
mod creation;
mod dormant;
mod driver;
mod fleet;
mod machine;
mod mesh;
mod options;
pub mod picture;
mod plan;
pub mod report;
pub mod results;
mod run;
mod site;
pub mod stalls;
pub mod sweep;
mod traffic;
pub mod waits;
mod witness;
pub mod workload;

pub use fleet::{become_slow_store, serve_stores};
pub use machine::{Cores, restart_with_tuned_heap};
pub use mesh::{become_gateway, start_proxy};
pub use options::{Options, Running, StartAt};
pub use run::run;

/// A run's name keeps its volumes apart from those of other runs on the same mesh.
fn volume_name(run: &str, program: usize) -> String {
    format!("{run}-{program}")
}
