//! A mesh of many cells: its names, a cell's retirement, and revocations.
//!
//! Each model obeys the corrected rules of `journal/many-cells-model.md`, and cites them by number.
//! A `Hazard` widens the world that is searched, and a `Bug` leaves a rule out.

mod names;
mod retiring;
mod revoking;

use tallyguard_models::breaks;
