//! A hostile host, for showing that the promises hold.
//!
//! It has a host's powers and no more: disks, network, scheduling and launches. It uses them only
//! on processes, files and ports that it started or made.
#![forbid(unsafe_code)]

pub mod disk;
pub mod net;
