//! What a node tells relays, so that they all choose the same few voters to coordinate.
//!
//! Each coordinator's rounds cost the whole cell packets, syncs and wake-ups, however few requests
//! they hold. Like all that a relay hears, this may be a lie, and only speed depends on it.

use crate::ids::Route;
use serde::{Deserialize, Serialize};

/// A probe with this route asks a node for its [`Duty`], now and whenever that changes.
pub const DUTY_WANTED: Route = Route(*b"on-duty?");

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    /// The voters with the lowest places should coordinate.
    pub place: u8,
    /// About how many requests it takes in a millisecond. Each packet counts as some more.
    pub load: u16,
}

impl Duty {
    /// A node that has not said may be full, so its relays use every voter.
    pub const UNKNOWN: Self = Self { place: u8::MAX, load: u16::MAX };
}
