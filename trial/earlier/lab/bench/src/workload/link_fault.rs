//! The keys of a `link-fault`, and what they mean for a link as time passes.

use super::fault::one;
use super::{Millis, Seconds, Target};
use serde::Deserialize;
use std::num::NonZero;
use std::time::Duration;
use tallyguard_adversary::net::Impairment;

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkFault {
    pub target: Target,
    #[serde(default = "one")]
    pub count: usize,
    #[serde(default)]
    pub peers: Peers,
    #[serde(default)]
    pub direction: Direction,
    pub for_s: Seconds,
    #[serde(default)]
    pub cut: bool,
    pub delay_ms: Option<Millis>,
    pub kbit_s: Option<Kilobits>,
    pub ramp_s: Option<Seconds>,
    pub flap_s: Option<Seconds>,
}

/// The far ends of the links.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[serde(expecting = r#"must be "all", "leader", "follower", "relays" or a node's number"#)]
pub enum Peers {
    #[default]
    All,
    Leader,
    Follower,
    Relays,
    #[serde(untagged)]
    Number(usize),
}

/// As the target sees it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Kilobits(NonZero<u64>);

impl TryFrom<f64> for Kilobits {
    type Error = &'static str;

    fn try_from(kilobits: f64) -> Result<Self, Self::Error> {
        NonZero::new(kilobits as u64).map(Self).ok_or("must be 1 or more")
    }
}

impl LinkFault {
    /// What is wrong with its links while it is on, once it has lasted for `elapsed`.
    pub fn impairment(&self, elapsed: Duration) -> Impairment {
        let ramp = self.ramp_s.map(|ramp| ramp.0).filter(|&ramp| elapsed < ramp);
        let grown = ramp.map_or(1.0, |ramp| elapsed.div_duration_f64(ramp));
        let delay = self.delay_ms.unwrap_or_default().0.mul_f64(grown);
        Impairment { cut: self.cut, delay, kbit_s: self.kbit_s.map(|rate| rate.0) }
    }
}

impl Direction {
    /// The ways, from and to, that it takes of the link between `target` and `peer`.
    pub fn ways(self, target: usize, peer: usize) -> impl Iterator<Item = (usize, usize)> {
        let outward = (self != Self::In).then_some((target, peer));
        outward.into_iter().chain((self != Self::Out).then_some((peer, target)))
    }
}
