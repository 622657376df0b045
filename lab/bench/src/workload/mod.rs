//! Workload files, as `workloads/README.md` describes them.

mod fault;
mod host_faults;
mod limits;
mod link_fault;
mod parse;
mod slow_disk;
#[cfg(test)]
mod tests;

pub use fault::{Fault, FaultKind, Flooding, Tamper, Target};
pub use host_faults::{HostLoss, ReturningDisk, StoreDamage, StoreTamper};
pub use link_fault::{Direction, LinkFault, Peers};
pub use parse::BadWorkload;
pub use slow_disk::{Delay, SlowDisk};

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::group::COPIES;

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub warmup_s: Seconds,
    pub duration_s: Seconds,
    pub mesh: Mesh,
    pub fleet: Fleet,
    pub traffic: Traffic,
    /// Upper bounds, by the dotted name of a field of the report.
    #[serde(default)]
    pub expect: BTreeMap<String, f64>,
    #[serde(default, rename = "burst")]
    pub bursts: Vec<Burst>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mesh {
    pub nodes: usize,
    pub replicas: usize,
    pub zones: usize,
    #[serde(default)]
    pub zone_rtt_ms: Millis,
    /// Records in each cell that no program writes to.
    #[serde(default)]
    pub dormant_volumes: usize,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub programs: usize,
    pub hosts: usize,
    /// Of each volume.
    #[serde(default = "fault::one")]
    pub copies: usize,
    pub keys_per_volume: u32,
    pub value_bytes: [usize; 2],
    // Gains reads that find their keys; not measured. Off, since it lengthens the start. Turn it on
    // for a workload of reads. It has no journal entry.
    #[serde(default)]
    pub prefill: bool,
    // Gains hosts that each use one cell; not measured. Off, since real volumes are spread over the
    // cells. Turn it on to tell cells' faults apart by host. It has no journal entry.
    #[serde(default)]
    pub one_cell_per_host: bool,
    #[serde(default = "default_timeout")]
    pub timeout_s: Seconds,
}

fn default_timeout() -> Seconds {
    Seconds(Duration::from_secs(10))
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub writes_per_s: f64,
    #[serde(default)]
    pub reads_per_s: f64,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default)]
    pub key_zipf: f64,
    #[serde(default)]
    pub deletes: Share,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at_s: Seconds,
    pub for_s: Seconds,
    pub writes_per_s: f64,
    #[serde(default)]
    pub reads_per_s: f64,
    pub programs: usize,
    #[serde(default)]
    pub pick: Pick,
}

/// Which programs or hosts a burst or a fault takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pick {
    #[default]
    Any,
    Hottest,
}

/// No time in a workload is longer than a week.
const LONGEST_S: f64 = 7.0 * 86_400.0;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Seconds(pub Duration);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Millis(pub Duration);

/// A number from 0 to 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Share(pub f64);

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let possible = (0.0..=LONGEST_S).contains(&seconds);
        possible.then(|| Self(Duration::from_secs_f64(seconds))).ok_or("must be from 0 to a week")
    }
}

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> Self {
        seconds.0.as_secs_f64()
    }
}

impl TryFrom<f64> for Millis {
    type Error = &'static str;

    fn try_from(millis: f64) -> Result<Self, Self::Error> {
        Seconds::try_from(millis / 1e3).map(|seconds| Self(seconds.0))
    }
}

impl TryFrom<f64> for Share {
    type Error = &'static str;

    fn try_from(share: f64) -> Result<Self, Self::Error> {
        (0.0..=1.0).contains(&share).then_some(Self(share)).ok_or("must be a share from 0 to 1")
    }
}

impl Mesh {
    pub fn cells(&self) -> usize {
        self.nodes / self.replicas
    }

    /// The nodes from this number on start as spares.
    pub fn voters(&self) -> usize {
        self.cells() * self.replicas
    }

    /// The numbers of a cell's voters and then of its share of the spares, or else of all nodes.
    pub fn nodes_of(&self, cell: Option<usize>) -> Vec<usize> {
        let Some(cell) = cell else { return (0..self.nodes).collect() };
        let spares = (self.voters() + cell..self.nodes).step_by(self.cells());
        (cell * self.replicas..(cell + 1) * self.replicas).chain(spares).collect()
    }
}

impl Workload {
    /// Multiplies every count of programs, hosts and volumes and every rate, rounding up.
    fn scale(&mut self, factor: f64) {
        let mut rates = vec![&mut self.traffic.writes_per_s, &mut self.traffic.reads_per_s];
        let mut counts =
            vec![&mut self.fleet.programs, &mut self.fleet.hosts, &mut self.mesh.dormant_volumes];
        for burst in &mut self.bursts {
            rates.extend([&mut burst.writes_per_s, &mut burst.reads_per_s]);
            counts.push(&mut burst.programs);
        }
        counts.extend(self.faults.iter_mut().filter_map(|fault| fault.kind.victims_mut()));
        // Without the allowance, 100 times 0.07 would round up to 8.
        let scaled = |number: f64| (number * factor * (1.0 - 1e-12)).ceil();
        rates.into_iter().for_each(|rate| *rate = scaled(*rate));
        counts.into_iter().for_each(|count| *count = scaled(*count as f64) as usize);
        if self.has_copies() {
            self.fleet.hosts = self.fleet.hosts.max(COPIES);
        }
    }

    pub fn has_copies(&self) -> bool {
        self.fleet.copies > 1
    }

    /// Hosts that fill no group stay idle, so the run leaves them out.
    fn drop_idle_hosts(&mut self) {
        if self.has_copies() {
            self.fleet.hosts -= self.fleet.hosts % COPIES;
        }
    }
}
