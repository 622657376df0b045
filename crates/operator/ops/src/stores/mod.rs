//! Stores, and the volumes whose copies they keep.
//!
//! The config lists the hosts, and [`planner`] puts them in groups. The register records each volume's
//! group and space, and its manifests carry both.

pub mod briefing;
pub mod counting;
pub mod hosts;
pub mod outdated;
pub mod plan;
pub mod planner;
pub mod signing;
pub mod visit;
