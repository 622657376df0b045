//! Having a cell decide an order, and keeping its floors and revocations in force.

pub(crate) mod admission;
pub(crate) mod deciding;
pub mod floors;
pub mod order_checks;
pub(crate) mod pending;
mod slow_voter;
mod stranded;
pub mod unfiled;
pub mod zones;
