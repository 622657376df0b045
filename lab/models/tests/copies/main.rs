//! A volume's copies on three hosts: what is acked stays, only dead files go, and owners do not flap.
//!
//! `journal/copies-model.md` gives the rules, and what these models leave out. A `Hazard` widens the
//! world that is searched, and a `Bug` leaves a rule out.

mod deletion;
mod durability;
mod groups;
mod held_advance;
mod lost_writes;
mod takeover;
