//! Where a request spent its time, for those who ask. Nothing here is authenticated or acted on.
//!
//! Each figure is a length of time on one machine's clock, so clocks need not agree.

use crate::ids::Route;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A probe with this route asks for a [`Timing`] before each reply on its link, until the link's
/// next probe.
pub const TIMINGS_WANTED: Route = Route(*b"timings?");

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Micros(pub u32);

impl From<Duration> for Micros {
    fn from(length: Duration) -> Self {
        Self(length.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl From<Micros> for Duration {
    fn from(length: Micros) -> Self {
        Self::from_micros(length.0.into())
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTiming {
    /// From the round's start until it had its majority.
    pub total: Micros,
    /// How long the vote that completed the majority had waited for its voter's disk.
    pub sync: Micros,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTiming {
    /// From reading the request until reading its reply.
    pub total: Micros,
    /// The part of that before it went to the link that answered.
    pub before_sending: Micros,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The last relay that the reply passed, and the one before it, if any.
    pub relays: [Option<RelayTiming>; 2],
    /// From the node's reading the request until it sealed the reply.
    pub node: Micros,
    pub round: RoundTiming,
}

impl Timing {
    pub fn through(self, relay: RelayTiming) -> Self {
        Self { relays: [Some(relay), self.relays[0]], ..self }
    }
}
