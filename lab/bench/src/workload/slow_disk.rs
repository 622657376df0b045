//! The keys of a `host-slow-disk` fault.

use super::{Millis, Pick, Seconds};
use serde::Deserialize;
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowDisk {
    pub hosts: Option<usize>,
    pub zone: Option<usize>,
    pub per_group: Option<usize>,
    pub for_s: Seconds,
    pub delay_ms: Delay,
    #[serde(default)]
    pub pick: Pick,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "must be from 0 to a week, as one number or as [least, most]")]
pub enum Delay {
    Fixed(Millis),
    Between(Millis, Millis),
}

impl Delay {
    pub fn range(self) -> RangeInclusive<Duration> {
        match self {
            Self::Fixed(delay) => delay.0..=delay.0,
            Self::Between(least, most) => least.0..=most.0,
        }
    }
}
