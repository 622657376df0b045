//! What a run measured, in a form that threads and machines can add together.

use crate::breakdown::Breakdown;
use crate::stalls::{SlowCall, Stall};
use crate::waits::Waits;
use crate::workload::Seconds;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

const FORMAT: u32 = 1;
/// How many findings are kept in words. The rest are only counted.
const EXAMPLES: usize = 20;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Results {
    pub workload: String,
    /// What its volumes' names start with.
    pub run: String,
    pub duration_s: Seconds,
    pub expect: BTreeMap<String, f64>,
    /// If the parts differ, the least real.
    pub host_disk: HostDisk,
    /// How many programs had each kind.
    #[serde(default)]
    pub programs: BTreeMap<HostDisk, usize>,
    /// Which parts of the fleet are in here, and of how many.
    pub parts: Vec<Part>,
    pub faults: Vec<FaultSpan>,
    #[serde(rename = "floor")]
    pub baseline: Waits,
    pub fleet: FleetResults,
    pub mesh: MeshResults,
}

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum HostDisk {
    Real,
    #[default]
    Modelled,
    /// The programs are only sessions, and store nothing.
    None,
}

/// One machine's share of a fleet: the hosts whose number leaves `index` when divided by `of`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: usize,
    pub of: usize,
    /// How many of the following parts it takes too.
    #[serde(default)]
    pub further: usize,
}

/// When a fault was on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FaultSpan {
    pub kind: String,
    pub at_s: f64,
    pub for_s: f64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FleetResults {
    pub writes: Tally,
    pub reads: Tally,
    /// The same calls, by their volume's cell.
    #[serde(default)]
    pub cells: Vec<CellTallies>,
    /// The slowest write of each second.
    #[serde(default)]
    pub slowest: Vec<SlowCall>,
    pub boots: Boots,
    pub fenced: u64,
    pub violations: Findings,
    pub unbootable: Findings,
    /// How long after their intended time a sample of the calls were made.
    pub late: Waits,
    /// Requests that agents hedged.
    #[serde(default)]
    pub hedges: u64,
    #[serde(default)]
    pub breakdown: Breakdown,
    #[serde(default)]
    pub delayed: Delayed,
    /// With copies, the writes of programs whose own host is never lost.
    #[serde(default)]
    pub unharmed: Tally,
    /// From a host's loss to the next ack of each volume that ran there.
    #[serde(default)]
    pub takeovers: Waits,
    /// From a fault until a volume had three copies again, or until the run gave up on that.
    #[serde(default)]
    pub slowest_mending: Duration,
    #[serde(default)]
    pub unmended: u64,
    #[serde(default)]
    pub passed_over: PassedOver,
    /// What owners sent to stores as signs of life, in the measured time.
    #[serde(default)]
    pub beats: u64,
}

/// With copies, how many victims the faults went without, so as to harm each volume in only one zone.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct PassedOver {
    pub hosts: usize,
    /// Their copies were not forged, though the rest of the fault took them.
    pub programs: usize,
}

/// What `host-slow-disk` faults held up.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Delayed {
    pub hosts: BTreeSet<usize>,
    pub syncs: u64,
    pub reads: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct CellTallies {
    pub writes: Tally,
    pub reads: Tally,
}

/// The calls of one kind that were meant for the measured time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub acked: u64,
    /// Acked before the measured time ended. A backlog that drains later adds nothing to a rate.
    pub acked_in_time: u64,
    pub failed: u64,
    pub skipped: u64,
    /// By the second in which each call was meant to be sent.
    pub seconds: Vec<Waits>,
    pub worst_host_p99_ms: f64,
}

/// The boots that faults caused. The first and last boot of each volume are not among them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Boots {
    pub ok: Waits,
    pub refused: u64,
    /// Those of the refused that were on a true disk, and no clone.
    #[serde(default)]
    pub failed: u64,
    pub storm: Duration,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct MeshResults {
    /// Summed over nodes and gateways.
    pub cpu: Duration,
    /// Of the benchmark's own process: programs, agents, checks and all.
    #[serde(default)]
    pub fleet_cpu: Duration,
    pub max_rss_mib: f64,
    pub elections: u64,
    /// Nodes that died although no fault killed them.
    pub crashes: u32,
    pub slowest_rejoin: Duration,
    /// The records of the largest cell, at the end.
    #[serde(default)]
    pub volumes: u64,
    /// Requests that gateways hedged.
    #[serde(default)]
    pub hedges: u64,
    /// One for each second.
    pub footprints: Vec<Footprint>,
    /// Of the machine that this part ran on, or of every part's.
    #[serde(default)]
    pub stalls: Vec<Stall>,
}

/// The largest node's memory, and the largest node's files.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Footprint {
    pub rss_mib: f64,
    pub disk_mib: f64,
}

#[derive(Serialize, Deserialize)]
struct Stored<T> {
    format: u32,
    results: T,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, of: 1, further: 0 };

    pub fn has_host(self, host: usize) -> bool {
        self.indices().contains(&(host % self.of))
    }

    pub fn indices(self) -> RangeInclusive<usize> {
        self.index..=self.index + self.further
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (indices, of) = text.split_once('/')?;
            let (first, last) = indices.split_once('-').unwrap_or((indices, indices));
            let [index, last, of] = [first, last, of].map(|it| it.parse::<usize>().ok());
            let part = Self { index: index?, of: of?, further: last?.checked_sub(index?)? };
            (last < of).then_some(part)
        };
        parse().ok_or("write I/N, from 0/4 to 3/4 for four parts, or 1-3/4 for the last three")
    }
}

impl Results {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let json = serde_json::to_vec(&Stored { format: FORMAT, results: self })?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds up the parts of one run. Unless `partial`, all of them must be there.
    pub fn load_parts(paths: &[PathBuf], partial: bool) -> anyhow::Result<Self> {
        let (first, rest) = paths.split_first().context("there are no results")?;
        let mut all = Self::load(first)?;
        for path in rest {
            all.merge(Self::load(path)?).with_context(|| path.display().to_string())?;
        }
        let missing = all.missing_parts();
        ensure!(
            partial || missing.is_empty(),
            "parts {missing:?} are missing; add them, or --partial"
        );
        Ok(all)
    }

    fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let stored: Stored<serde_json::Value> = serde_json::from_slice(&std::fs::read(path)?)?;
            ensure!(stored.format == FORMAT, "format {} is not format {FORMAT}", stored.format);
            Ok(serde_json::from_value(stored.results)?)
        };
        read().with_context(|| format!("cannot read results from {}", path.display()))
    }

    /// Adds another machine's part of the same run.
    fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let run = |results: &Self| {
            let split = results.parts.first().map(|part| part.of);
            (results.workload.clone(), results.run.clone(), results.duration_s, split)
        };
        ensure!(run(self) == run(&other), "the results are not from the same run");
        for part in other.parts {
            for index in part.indices() {
                ensure!(!self.has_part(index), "part {index} is given twice");
            }
            self.parts.push(part);
        }
        self.host_disk = self.host_disk.max(other.host_disk);
        for (kind, count) in other.programs {
            *self.programs.entry(kind).or_default() += count;
        }
        self.baseline.merge(&other.baseline);
        self.fleet.merge(other.fleet);
        self.mesh.fleet_cpu += other.mesh.fleet_cpu;
        self.mesh.stalls.extend(other.mesh.stalls);
        // Each part watched the same mesh.
        self.mesh.elections = self.mesh.elections.max(other.mesh.elections);
        Ok(())
    }

    fn missing_parts(&self) -> Vec<usize> {
        let of = self.parts.first().map_or(0, |part| part.of);
        (0..of).filter(|&index| !self.has_part(index)).collect()
    }

    fn has_part(&self, index: usize) -> bool {
        self.parts.iter().any(|part| part.indices().contains(&index))
    }
}

impl FleetResults {
    pub fn merge(&mut self, other: Self) {
        self.writes.merge(&other.writes);
        self.reads.merge(&other.reads);
        for (cell, theirs) in other.cells.iter().enumerate() {
            grown_to(&mut self.cells, cell).merge(theirs);
        }
        other.slowest.into_iter().for_each(|call| self.note_write(call));
        self.boots.failed += other.boots.failed;
        self.boots.ok.merge(&other.boots.ok);
        self.boots.refused += other.boots.refused;
        self.boots.storm = self.boots.storm.max(other.boots.storm);
        self.fenced += other.fenced;
        self.hedges += other.hedges;
        self.breakdown.merge(other.breakdown);
        self.delayed.hosts.extend(other.delayed.hosts);
        self.delayed.syncs += other.delayed.syncs;
        self.delayed.reads += other.delayed.reads;
        self.unharmed.merge(&other.unharmed);
        self.takeovers.merge(&other.takeovers);
        self.slowest_mending = self.slowest_mending.max(other.slowest_mending);
        self.unmended += other.unmended;
        self.beats += other.beats;
        self.passed_over.hosts += other.passed_over.hosts;
        self.passed_over.programs += other.passed_over.programs;
        self.late.merge(&other.late);
        self.violations.merge(other.violations);
        self.unbootable.merge(other.unbootable);
    }

    pub fn note_write(&mut self, call: SlowCall) {
        let slowest = grown_to(&mut self.slowest, call.at.as_secs() as usize);
        if call.wait > slowest.wait {
            *slowest = call;
        }
    }
}

fn grown_to<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    if list.len() <= index {
        list.resize_with(index + 1, T::default);
    }
    &mut list[index]
}

impl CellTallies {
    pub fn merge(&mut self, other: &Self) {
        self.writes.merge(&other.writes);
        self.reads.merge(&other.reads);
    }
}

impl Tally {
    pub fn second(&mut self, second: usize) -> &mut Waits {
        grown_to(&mut self.seconds, second)
    }

    fn merge(&mut self, other: &Self) {
        self.acked += other.acked;
        self.acked_in_time += other.acked_in_time;
        self.failed += other.failed;
        self.skipped += other.skipped;
        self.worst_host_p99_ms = self.worst_host_p99_ms.max(other.worst_host_p99_ms);
        for (second, waits) in other.seconds.iter().enumerate() {
            self.second(second).merge(waits);
        }
    }
}

impl Findings {
    pub fn add(&mut self, finding: String) {
        self.merge(Self { count: 1, examples: vec![finding] });
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
    }
}
