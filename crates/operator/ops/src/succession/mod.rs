//! Founding and recovering a cell, and the root holders' part in both.

mod foreign_floors;
pub mod founding;
pub mod holder;
pub mod install;
pub(crate) mod local_holders;
pub mod lost_orders;
mod offers;
pub mod planning;
mod saved_plan;
pub mod signing;
mod unfinished;
