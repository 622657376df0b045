//! The keys of the faults that take a host's copies: `host-loss` and `store-tamper`.

use super::{Pick, Seconds};
use serde::Deserialize;

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostLoss {
    pub hosts: Option<usize>,
    pub zone: Option<usize>,
    pub for_s: Seconds,
    #[serde(default)]
    pub disk: ReturningDisk,
    #[serde(default)]
    pub pick: Pick,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReturningDisk {
    #[default]
    Empty,
    Kept,
    Old,
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreTamper {
    pub hosts: usize,
    pub how: StoreDamage,
    #[serde(default)]
    pub pick: Pick,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StoreDamage {
    Flip,
    Old,
    Erase,
}
