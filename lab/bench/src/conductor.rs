//! The thread that leads a run: it starts the clock, times the faults that are not the shards' own,
//! watches the mesh and reports progress.

use crate::fleet::Setup;
use crate::machine::{Canaries, own_cpu};
use crate::mesh::{OwnMesh, Span};
use crate::options::StartAt;
use crate::plan::PlannedFault;
use crate::results::MeshResults;
use crate::run::Aborted;
use crate::workload::{FaultKind, Flooding};
use anyhow::{Context, Result, ensure};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, SystemTime};
use tallyguard_adversary::mesh::NodeDisk;
use tallyguard_adversary::net::{Flood, Launcher};
use tallyguard_daemon::resolve;

const NAP: Duration = Duration::from_millis(20);
const SAMPLE: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
/// Time for every shard to see the start before it comes.
const HINT: Duration = Duration::from_millis(50);
/// More threads of junk than this would take the fleet's cores, and add little.
const FLOOD_THREADS: usize = 2;
/// How many volumes a flood of boots claims in turn.
const FLOODED_VOLUMES: usize = 256;

pub struct Conductor<'a> {
    pub setup: &'a Setup<'a>,
    pub mesh: Option<&'a OwnMesh>,
    pub canaries: Canaries<'a>,
    pub shards: usize,
    /// When the warm-up must start, if other machines take part.
    pub start_at: Option<StartAt>,
}

impl Conductor<'_> {
    pub fn conduct(&self) -> Result<MeshResults> {
        let (setup, workload) = (self.setup, &self.setup.plan.workload);
        let zero = self.start()? + workload.warmup_s.0;
        let end = zero + workload.duration_s.0;
        self.sleep_until(zero - HINT);
        let hedges = || self.mesh.map_or(0, OwnMesh::hedges);
        let (terms, earlier_hedges) = (setup.site.terms(), hedges());
        let mut results = thread::scope(|scope| {
            let faults = setup.plan.faults.iter().enumerate();
            let faults: Vec<_> =
                faults.map(|(at, it)| scope.spawn(move || self.inflict(at, it, zero))).collect();
            let is_aborted = || setup.signals.abort.load(Relaxed);
            let canaries =
                scope.spawn(move || self.canaries.watch(&setup.clock, zero..end, is_aborted));
            let mut results = self.watch(zero, end);
            let stalls = canaries.join().expect("a canary does not panic");
            results.stalls = stalls.context("cannot watch the machine for stalls")?;
            results.stalls.iter_mut().for_each(|stall| stall.part = setup.part.index);
            for fault in faults {
                let rejoin = fault.join().expect("a fault does not panic")?;
                results.slowest_rejoin = results.slowest_rejoin.max(rejoin);
            }
            anyhow::Ok(results)
        })?;
        let terms = terms.into_iter().zip(setup.site.terms());
        results.elections = terms.filter_map(|(then, now)| now?.checked_sub(then?)).sum();
        results.volumes = setup.site.most_volumes();
        results.hedges = hedges() - earlier_hedges;
        setup.signals.calm.store(true, Relaxed);
        tracing::info!("rebooting every volume");
        Ok(results)
    }

    /// Waits for the fleet to boot, and returns the start of the warm-up.
    fn start(&self) -> Result<Duration> {
        let (setup, signals) = (self.setup, &self.setup.signals);
        let mut next_report = setup.now() + SECOND;
        while signals.ready.load(Relaxed) < self.shards as u64 {
            ensure!(self.sleep_until(setup.now() + NAP), Aborted);
            if setup.now() > next_report {
                tracing::info!("{} programs have booted", signals.booted.load(Relaxed));
                next_report += SECOND;
            }
        }
        // A large cell's disks take long to copy.
        let restores = |it: &PlannedFault| it.fault.kind.restart_disk() == Some(NodeDisk::Old);
        if let Some(mesh) = self.mesh.filter(|_| setup.plan.faults.iter().any(restores)) {
            mesh.hostile.remember_disks()?;
        }
        let start_at = self.start_at.map(|at| self.await_start(at)).transpose()?;
        let wait = start_at.map(|at| at.duration_since(SystemTime::now())).transpose();
        let wait = wait.context("the fleet was not ready by the common start; name a later one")?;
        Ok(*signals.start.get_or_init(|| setup.now() + wait.unwrap_or(HINT)))
    }

    /// A read of standard input cannot be interrupted, so it has a thread of its own.
    fn await_start(&self, start_at: StartAt) -> Result<SystemTime> {
        let reading = thread::spawn(move || start_at.time());
        while !reading.is_finished() {
            ensure!(self.sleep_until(self.setup.now() + NAP), Aborted);
        }
        reading.join().expect("reading a line does not panic")
    }

    /// Returns false at once if the run is given up.
    fn sleep_until(&self, time: Duration) -> bool {
        while !self.setup.signals.abort.load(Relaxed) {
            match time.checked_sub(self.setup.now()) {
                Some(left) => thread::sleep(left.min(NAP)),
                None => return true,
            }
        }
        false
    }

    fn watch(&self, zero: Duration, end: Duration) -> MeshResults {
        let mut results = MeshResults::default();
        self.sleep_until(zero);
        let before = self.mesh.map(OwnMesh::read_usage);
        let own_before = own_cpu();
        let (mut time, mut counted) = (zero, self.counts());
        while time < end && self.sleep_until(end.min(time + SAMPLE)) {
            time += SAMPLE;
            if let Some((now, before)) = self.mesh.map(OwnMesh::read_usage).zip(before) {
                results.cpu = now.cpu - before.cpu;
            }
            if (time - zero).subsec_nanos() == 0 {
                results.footprints.extend(self.mesh.map(OwnMesh::footprint));
                counted = self.report_progress(time - zero, counted);
            }
        }
        results.fleet_cpu = own_cpu() - own_before;
        results
    }

    fn counts(&self) -> [u64; 2] {
        [&self.setup.signals.answered, &self.setup.signals.failed].map(|count| count.load(Relaxed))
    }

    fn report_progress(&self, elapsed: Duration, before: [u64; 2]) -> [u64; 2] {
        let (now, length) = (self.counts(), self.setup.plan.workload.duration_s.0);
        let (answered, failed) = (now[0] - before[0], now[1] - before[1]);
        tracing::info!("{elapsed:?} of {length:?}: {answered} calls answered, {failed} failed");
        now
    }

    fn inflict(&self, number: usize, planned: &PlannedFault, zero: Duration) -> Result<Duration> {
        let (kind, during) = (planned.fault.kind, planned.fault.during());
        if !self.sleep_until(zero + during.start) {
            return Ok(Duration::ZERO);
        }
        let wait_until = &|elapsed| self.sleep_until(zero + during.start + elapsed);
        let span = &Span { length: kind.length(), flap: kind.flap(), wait_until };
        let (programs, hosts) = (planned.programs.len(), planned.hosts.len());
        if kind.nodes().is_none() && programs + hosts > 0 {
            let whom = if hosts > 0 { "hosts" } else { "programs" };
            tracing::info!("{} takes {} {whom}", kind.name(), programs + hosts);
        }
        let outcome = match (kind, self.mesh) {
            (FaultKind::HostFlood { with, .. }, _) => {
                self.flood(&planned.hosts, with, span).map(|()| Duration::ZERO)
            }
            (FaultKind::CellGrowth { .. }, _) if self.setup.part.index > 0 => Ok(Duration::ZERO),
            (FaultKind::CellGrowth { volumes }, _) => self
                .setup
                .site
                .add_dormant(|_| volumes, || !self.setup.signals.abort.load(Relaxed))
                .inspect(|()| tracing::info!("each cell has grown by {volumes} volumes"))
                .map(|()| Duration::ZERO),
            (FaultKind::CellRecovery { .. }, Some(mesh)) => {
                let applying = || *self.setup.signals.recovery_applied() = Some(self.setup.now());
                mesh.cut_power_and_recover(planned.fault.cell.unwrap_or(0), span, applying)
                    .map(|()| Duration::ZERO)
            }
            (_, Some(mesh)) => {
                mesh.inflict(&self.setup.plan.workload, number, &planned.fault, span)
            }
            (_, None) => Ok(Duration::ZERO),
        };
        outcome
            .with_context(|| format!("cannot carry out the {} at {:?}", kind.name(), during.start))
    }

    /// Each host floods a gateway, if there is one, and every node of a cell.
    fn flood(&self, hosts: &[usize], with: Flooding, span: &Span) -> Result<()> {
        let Setup { site, signals, run, .. } = self.setup;
        let recorded = signals.recorded.lock().expect("no holder of the lock panics").clone();
        let hosts: Vec<usize> =
            hosts.iter().copied().filter(|&host| self.setup.has_host(host)).collect();
        let mut floods = Vec::new();
        // Junk is nobody's. What is valid comes from one machine, which then has a thread to itself.
        let together = if with == Flooding::Junk { hosts.len().div_ceil(FLOOD_THREADS) } else { 1 };
        for group in hosts.chunks(together.max(1)) {
            let (first, number) = (group[0], group[0] % site.cells.len());
            let cell = &site.cells[number];
            let gateway = |host: usize| site.gateways.get(host % site.gateways.len().max(1));
            let targets = group.iter().flat_map(|&host| cell.nodes.iter().chain(gateway(host)));
            let targets = targets.map(|target| resolve(target)).collect::<Result<_, _>>()?;
            let manifest = |volume| site.manifest(&format!("{run}-flood-{first}-{volume}"), number);
            let launcher = || Launcher {
                machine: site.enrol(),
                manifests: (0..FLOODED_VOLUMES).map(manifest).collect(),
                cell: cell.reference,
            };
            floods.push(match with {
                Flooding::Junk => {
                    Flood::start(targets, cell.reference.route, &recorded, first as u64)
                }
                Flooding::Boots => Flood::of_boots(targets, launcher()),
                Flooding::Alarms => Flood::of_alarms(targets, launcher()),
            });
        }
        span.wait_out();
        let sent: u64 = floods.iter().map(Flood::bytes_sent).sum();
        tracing::info!("the flood sent {} MiB", sent >> 20);
        Ok(())
    }
}
