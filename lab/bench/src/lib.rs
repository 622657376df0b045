//! Runs workload files on real node processes, checks every answer and reports.
#![forbid(unsafe_code)]

pub mod floor;
pub mod picture;
pub mod plan;
pub mod report;
pub mod results;
pub mod traffic;
pub mod waits;
pub mod witness;
pub mod workload;

/// A run's name keeps its volumes apart from those of other runs on the same mesh.
fn volume_name(run: &str, program: usize) -> String {
    format!("{run}-{program}")
}
