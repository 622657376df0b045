//! A hostile host, for showing that the promises hold.
//!
//! It has a host's powers: [`disk`], [`net`], launching and pausing a [`guest`], and
//! the same over the nodes of a [`mesh`] and their [`keepers`], during a [`recovery`] too, and over
//! its [`stores`]. Only a [`lying_store`] goes further. It uses all these only on processes, files and ports that
//! it started or made.
//!
//! [`demo`] tells a story with them, and [`attack`] aims them at your program.
#![forbid(unsafe_code)]

pub mod attack;
pub mod baton_race;
pub mod caller;
pub mod controls;
pub mod demo;
pub mod disk;
pub mod guest;
pub mod keepers;
pub mod lying_store;
pub mod mesh;
pub mod net;
pub mod recovery;
pub mod stores;
pub mod test_node;
