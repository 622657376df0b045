//! Asking a cell's nodes, and what their answers prove.

pub mod attendance;
pub(crate) mod copies_level;
pub mod gaps;
pub(crate) mod gateway_word;
pub(crate) mod inquiry;
pub mod latest;
pub mod leader;
pub mod listing;
pub mod parked_sign;
pub mod progress;
pub mod recovery;
pub(crate) mod seat_line;
pub mod standing;
pub mod status;
pub(crate) mod unlisted;
mod voter_count;
pub(crate) mod whereabouts;
