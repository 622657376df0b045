//! Stores, and the volumes whose copies they keep.
//!
//! The config lists the hosts, and [`planner`] puts them in groups. The register records each volume's
//! group and space, and its manifests carry both.

pub mod briefing;
pub mod counting;
pub mod hosts;
mod line;
pub mod names;
pub mod one_copy;
pub mod outdated;
pub mod plan;
pub mod planner;
mod receipts;
pub mod signing;
pub mod stopping;
pub mod survey;
pub mod visit;
mod zones;
