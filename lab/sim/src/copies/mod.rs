//! A volume with copies: the real cores of the SDK and of the stores, on three or six hosts.
//!
//! The mesh here is one record under the real rules and frames, since the other seeds show that a cell acts as one.
//! So a seed costs a few milliseconds.
//!
//! | Target | Faults |
//! |---|---|
//! | Programs | Kills, pauses and clones on any host of the group. In half of the seeds every home has a standby, and in half the volume spills and merges. |
//! | Hosts | Power cuts that tear writes, stalled and full disks, broken links, and cuts between any two or from the mesh |
//! | One zone after another | Disks that are wiped, rolled back or damaged; stores that forge receipts, refusals and vacancies, give wrong bytes, or give none |
//! | The mesh | Outages and recoveries. In every eighth seed, a last recovery loses acked writes. |
//!
//! # Checks
//!
//! - At each advance, and every so often between, two zones hold the head's whole state. The hostile zone counts as one.
//! - No launch ends with an alarm, and the history keeps the promises.
//! - Each block that is read over the links is right, and an owner finds every one.
//! - In the calm, the volume takes a write and boots on another host, and all three homes come to hold it and no dead file.
//! - After a recovery that lost writes, every boot ends `mesh_behind`, and no store deletes the true state.

mod audit;
mod calls;
mod faults;
mod links;
mod mesh;
mod old_release;
mod program;
mod segments;
mod story;
mod sweep;
// Planted bugs need debug assertions.
#[cfg(all(test, debug_assertions))]
mod tests;
mod world;

pub use sweep::{CopiesSummary, sweep_copies};
