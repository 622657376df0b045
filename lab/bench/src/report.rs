//! The figures of a run, and whether it passed.

use crate::breakdown;
use crate::results::{HostDisk, PassedOver, Results, Tally};
use crate::stalls::{self, Explained, StallTotal, Suspect};
use crate::waits::Waits;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

const SLOWEST_IN_TEXT: usize = 3;

#[derive(Debug, Clone, Default, Serialize)]
pub struct Report {
    pub workload: String,
    pub writes: Calls,
    pub reads: Calls,
    pub cells: Vec<CellCalls>,
    pub boots: Boots,
    pub fenced: u64,
    pub unharmed: Calls,
    pub takeovers: Takeovers,
    pub copies: Mending,
    pub beats_per_s: f64,
    pub passed_over: PassedOver,
    pub mesh: Mesh,
    pub hedges: Hedges,
    pub slow_disks: SlowDisks,
    #[serde(rename = "floor")]
    pub baseline: Baseline,
    /// How late the fleet made its calls. It is part of each wait, and no fault of the mesh.
    pub fleet_late_p99_ms: f64,
    pub fleet_cpu_us_per_write: f64,
    /// The slowest write of each of the worst seconds.
    pub slowest: Vec<Explained>,
    pub machine_stalls: BTreeMap<Suspect, StallTotal>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub breakdown: Vec<breakdown::Row>,
    pub host_disk: HostDisk,
    pub programs: BTreeMap<HostDisk, usize>,
    pub violations: u64,
    pub unbootable: u64,
    /// Why the run failed, in words. Empty if it passed.
    pub failures: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Calls {
    pub offered: u64,
    pub acked: u64,
    pub failed: u64,
    pub skipped: u64,
    pub per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub p99999_ms: f64,
    pub max_ms: f64,
    pub worst_second_p99_ms: f64,
    pub worst_host_p99_ms: f64,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Takeovers {
    pub count: u64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Mending {
    pub mend_s: f64,
    /// Volumes that still had too few copies when the run gave up on them.
    pub unmended: u64,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct CellCalls {
    pub writes: Calls,
    pub reads: Calls,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Boots {
    pub ok: u64,
    pub refused: u64,
    /// Those of the refused that should have succeeded.
    pub failed: u64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub storm_s: f64,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Mesh {
    pub cpu_us_per_write: f64,
    pub max_rss_mib: f64,
    pub elections: u64,
    pub rejoin_s: f64,
    /// Nodes that died although no fault killed them.
    pub crashes: u32,
    pub volumes: u64,
}

/// The syncs and reads that `host-slow-disk` faults delayed, and on how many hosts.
#[derive(Debug, Clone, Default, Serialize)]
pub struct SlowDisks {
    pub hosts: usize,
    pub syncs: u64,
    pub reads: u64,
}

/// Requests that a relay also sent on a second link.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Hedges {
    pub by_agents: u64,
    pub by_gateways: u64,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Baseline {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

pub(crate) fn rounded(figure: f64) -> f64 {
    (figure * 1e3).round() / 1e3
}

impl Calls {
    fn new(tally: &Tally, seconds: f64) -> Self {
        let mut all = Waits::default();
        tally.seconds.iter().for_each(|second| all.merge(second));
        let p99s = tally.seconds.iter().map(|second| second.quantile_ms(0.99));
        Self {
            offered: tally.acked + tally.failed,
            acked: tally.acked,
            failed: tally.failed,
            skipped: tally.skipped,
            per_s: rounded(tally.acked_in_time as f64 / seconds),
            p50_ms: all.quantile_ms(0.5),
            p99_ms: all.quantile_ms(0.99),
            p999_ms: all.quantile_ms(0.999),
            p99999_ms: all.quantile_ms(0.99999),
            max_ms: all.longest_ms(),
            worst_second_p99_ms: p99s.fold(0.0, f64::max),
            worst_host_p99_ms: tally.worst_host_p99_ms,
        }
    }
}

impl Report {
    pub fn new(results: &Results) -> Self {
        let Results { fleet, mesh, baseline, .. } = results;
        let per_write = |cpu: Duration| match fleet.writes.acked_in_time {
            0 => 0.0,
            writes => rounded(cpu.as_micros() as f64 / writes as f64),
        };
        let calls = |tally| Calls::new(tally, results.duration_s.into());
        let cells = fleet.cells.iter();
        let cells =
            cells.map(|it| CellCalls { writes: calls(&it.writes), reads: calls(&it.reads) });
        let mut report = Self {
            workload: results.workload.clone(),
            writes: calls(&fleet.writes),
            reads: calls(&fleet.reads),
            cells: cells.collect(),
            boots: Boots {
                ok: fleet.boots.ok.count(),
                refused: fleet.boots.refused,
                failed: fleet.boots.failed,
                p99_ms: fleet.boots.ok.quantile_ms(0.99),
                max_ms: fleet.boots.ok.longest_ms(),
                storm_s: rounded(fleet.boots.storm.as_secs_f64()),
            },
            fenced: fleet.fenced,
            unharmed: calls(&fleet.unharmed),
            takeovers: Takeovers {
                count: fleet.takeovers.count(),
                p99_ms: fleet.takeovers.quantile_ms(0.99),
                max_ms: fleet.takeovers.longest_ms(),
            },
            copies: Mending {
                mend_s: rounded(fleet.slowest_mending.as_secs_f64()),
                unmended: fleet.unmended,
            },
            beats_per_s: match fleet.beats {
                0 => 0.0,
                beats => rounded(beats as f64 / f64::from(results.duration_s)),
            },
            passed_over: fleet.passed_over,
            mesh: Mesh {
                cpu_us_per_write: per_write(mesh.cpu),
                max_rss_mib: rounded(mesh.max_rss_mib),
                elections: mesh.elections,
                crashes: mesh.crashes,
                volumes: mesh.volumes,
                rejoin_s: rounded(mesh.slowest_rejoin.as_secs_f64()),
            },
            hedges: Hedges { by_agents: fleet.hedges, by_gateways: mesh.hedges },
            slow_disks: SlowDisks {
                hosts: fleet.delayed.hosts.len(),
                syncs: fleet.delayed.syncs,
                reads: fleet.delayed.reads,
            },
            baseline: Baseline {
                p50_ms: baseline.quantile_ms(0.5),
                p99_ms: baseline.quantile_ms(0.99),
            },
            fleet_late_p99_ms: fleet.late.quantile_ms(0.99),
            fleet_cpu_us_per_write: per_write(mesh.fleet_cpu),
            slowest: stalls::explain(&fleet.slowest, &mesh.stalls, &results.faults),
            machine_stalls: stalls::totals(&mesh.stalls),
            breakdown: fleet.breakdown.rows(),
            host_disk: results.host_disk,
            programs: results.programs.clone(),
            violations: fleet.violations.count,
            unbootable: fleet.unbootable.count,
            failures: Vec::new(),
        };
        report.failures = report.failures_of(results);
        report
    }

    fn failures_of(&self, results: &Results) -> Vec<String> {
        let violations = results.fleet.violations.examples.iter();
        let unbootable = results.fleet.unbootable.examples.iter();
        let missed = results.expect.iter().filter_map(|(field, bound)| {
            let figure = self.figure(field).filter(|figure| figure > bound)?;
            Some(format!("{field} is {figure}, and at most {bound} was expected"))
        });
        let crashes = Some(self.mesh.crashes).filter(|count| *count > 0);
        let unmended = Some(self.copies.unmended).filter(|count| *count > 0);
        (violations.map(|found| format!("broken promise: {found}")))
            .chain(unbootable.map(|found| format!("unbootable: {found}")))
            .chain(crashes.map(|count| format!("nodes or relays crashed by themselves: {count}")))
            .chain(unmended.map(|count| format!("volumes that were left short of copies: {count}")))
            .chain(missed)
            .collect()
    }

    /// The number with a dotted name, such as `writes.p99_ms`.
    pub fn figure(&self, name: &str) -> Option<f64> {
        let json = serde_json::to_value(self).expect("a report is plain data");
        name.split('.').try_fold(&json, |within, key| within.get(key))?.as_f64()
    }
}

impl fmt::Display for Calls {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { per_s, acked, failed, skipped, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        writeln!(f, "{per_s:.0}/s: {acked} acked, {failed} failed, {skipped} skipped")?;
        write!(f, "        p50 {p50_ms} ms, p99 {p99_ms} ms, p99.9 {p999_ms} ms, ")?;
        writeln!(f, "p99.999 {} ms, max {max_ms} ms", self.p99999_ms)?;
        let (second, host) = (self.worst_second_p99_ms, self.worst_host_p99_ms);
        write!(f, "        p99 of the worst second {second} ms, of the worst host {host} ms")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (name, calls) in [("writes", &self.writes), ("reads", &self.reads)] {
            if calls.offered + calls.skipped > 0 {
                writeln!(f, "{name:8}{calls}")?;
            }
        }
        for (cell, CellCalls { writes, .. }) in self.cells.iter().enumerate() {
            let Calls { per_s, failed, p50_ms, p99_ms, max_ms, .. } = writes;
            if self.cells.len() > 1 {
                write!(f, "cell {cell:<3}{per_s:.0} writes/s, {failed} failed, ")?;
                writeln!(f, "p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms")?;
            }
        }
        let Boots { ok, refused, failed, p99_ms, max_ms, storm_s } = self.boots;
        if ok + refused > 0 {
            write!(
                f,
                "boots   {ok} ok, {refused} refused, of which {failed} should have booted; "
            )?;
            write!(f, "p99 {p99_ms} ms, max {max_ms} ms, ")?;
            writeln!(f, "storm {storm_s} s; {} instances fenced", self.fenced)?;
        }
        if let Takeovers { count: count @ 1.., p99_ms, max_ms } = self.takeovers {
            writeln!(f, "others  {}", self.unharmed)?;
            writeln!(f, "moved   {count} programs acked again: p99 {p99_ms} ms, max {max_ms} ms")?;
        }
        if self.copies.mend_s > 0.0 {
            let Mending { mend_s, unmended } = self.copies;
            writeln!(f, "copies  mended within {mend_s} s, but for {unmended} volumes")?;
        }
        if self.beats_per_s > 0.0 {
            writeln!(f, "beats   {:.0} a second, from owners to stores", self.beats_per_s)?;
        }
        let PassedOver { hosts, programs } = self.passed_over;
        if hosts + programs > 0 {
            write!(f, "faults  took {hosts} hosts and {programs} programs' copies too few, ")?;
            writeln!(f, "since another zone's copies were harmed already")?;
        }
        let Mesh { cpu_us_per_write, max_rss_mib, elections, rejoin_s, crashes, volumes } =
            self.mesh;
        write!(f, "mesh    {cpu_us_per_write:.1} CPU-µs a write, ")?;
        write!(f, "{max_rss_mib:.0} MiB at most for {volumes} records, ")?;
        writeln!(f, "{elections} elections, {crashes} crashes, slowest rejoin {rejoin_s} s")?;
        let Hedges { by_agents, by_gateways } = self.hedges;
        writeln!(f, "hedges  {by_agents} by agents, {by_gateways} by gateways")?;
        if let SlowDisks { hosts: hosts @ 1.., syncs, reads } = self.slow_disks {
            writeln!(f, "disks   {syncs} syncs and {reads} reads were delayed, on {hosts} hosts")?;
        }
        let disks = match self.host_disk {
            HostDisk::Modelled => "modelled",
            HostDisk::Real => "real",
            HostDisk::None => "left out",
        };
        let real = self.programs.get(&HostDisk::Real).filter(|_| self.programs.len() > 1);
        let real = real.map(|count| format!(", but real for {count} programs")).unwrap_or_default();
        let Baseline { p50_ms, p99_ms } = self.baseline;
        writeln!(f, "floor   p50 {p50_ms} ms, p99 {p99_ms} ms; host disks were {disks}{real}")?;
        write!(f, "fleet   p99 {} ms late in making its calls, ", self.fleet_late_p99_ms)?;
        writeln!(f, "{:.1} CPU-µs a write", self.fleet_cpu_us_per_write)?;
        for (suspect, StallTotal { count, total_ms, max_ms }) in &self.machine_stalls {
            write!(f, "machine {suspect} stalled {count} times, ")?;
            writeln!(f, "{total_ms:.0} ms in all, {max_ms:.0} ms at most")?;
        }
        self.slowest.iter().take(SLOWEST_IN_TEXT).try_for_each(|it| writeln!(f, "slowest {it}"))?;
        write!(f, "checks  {} violations, {} unbootable", self.violations, self.unbootable)?;
        self.failures.iter().try_for_each(|failure| write!(f, "\nFAILED  {failure}"))?;
        breakdown::write_table(&self.breakdown, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_crashed_by_itself_fails_the_run() {
        let mut results = Results::default();
        assert!(Report::new(&results).failures.is_empty());
        results.mesh.crashes = 1;
        assert_eq!(Report::new(&results).failures, ["nodes or relays crashed by themselves: 1"]);
    }

    #[test]
    fn a_copy_that_is_never_mended_fails_the_run_with_no_bound() {
        let mut results = Results::default();
        results.fleet.unmended = 2;
        assert_eq!(Report::new(&results).failures, ["volumes that were left short of copies: 2"]);
    }
}
