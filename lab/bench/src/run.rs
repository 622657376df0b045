//! One run of one workload, on a mesh of its own or on one that is running already.

use crate::baseline::{self, Baseline, Far};
use crate::conductor::Conductor;
use crate::driver::Driver;
use crate::fleet::{Clock, Disks, STACK, Setup, Signals, enrol_hosts};
use crate::machine::{Canaries, Cores, cores_of_disk};
use crate::mesh::OwnMesh;
use crate::options::{Options, Running};
use crate::plan::{Plan, PlannedFault};
use crate::results::{FaultSpan, FleetResults, HostDisk, MeshResults, Results};
use crate::site::{self, Site};
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use tallyguard_ops::Unavailable;

#[derive(Debug, thiserror::Error)]
#[error("the run was stopped")]
pub struct Aborted;

pub fn run(workload: Workload, options: &Options) -> Result<Results> {
    options.check(&workload)?;
    let plan = Plan::new(workload);
    if options.host_disk == HostDisk::None {
        crate::driver::check(&plan, options)?;
    }
    // On a thread of its own, which can change its cores and leave the caller's alone.
    thread::scope(|scope| scope.spawn(|| prepare_and_play(&plan, options)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn prepare_and_play(plan: &Plan, options: &Options) -> Result<Results> {
    let (workload, running) = (&plan.workload, options.running.as_ref());
    let cores = Cores::allowed()?;
    let mesh_count = options.mesh_cores(workload, cores.count());
    let (mesh_cores, fleet_cores) = cores.split(mesh_count)?;
    let history = options.open_history()?;
    let scratch = options.scratch()?;
    let interrupted = cores_of_disk(scratch.path())?;
    let [mesh_cores, fleet_cores] = [mesh_cores, fleet_cores].map(|it| it.clear_of(&interrupted));
    let (baseline, mesh, mut site) =
        find_mesh(workload, options, scratch.path(), mesh_cores.clone(), &fleet_cores)?;
    fleet_cores.enter()?;
    let threads = options.threads(workload, fleet_cores.count());
    options.make_room_for_files(workload, &site, threads)?;

    let (journal, past) = running.map(Running::open_journal).transpose()?.unwrap_or_default();
    site.find_tags(running)?;
    let setup = Setup {
        plan,
        site: &site,
        image: &options.image,
        machines: enrol_hosts(workload, &site),
        part: options.part(),
        run: running.map_or("volume", |running| &running.name),
        disks: Disks { syncs: baseline.syncs, real: options.real_disks(scratch.path())? },
        store_machines: &options.store_machines,
        breakdown: options.breakdown,
        history,
        journal,
        clock: Clock::after(past.iter().flatten().map(|event| event.at).max().unwrap_or_default()),
        past,
        signals: Signals { abort: options.stop.clone(), ..Signals::default() },
    };
    if let (volumes @ 1.., 0) = (workload.mesh.dormant_volumes, setup.part.index) {
        tracing::info!("filling each cell to {volumes} records with dormant volumes");
        let lacks = |cell: &site::Cell| volumes.saturating_sub(cell.volumes() as usize);
        site.add_dormant(lacks, || !options.stop.load(Relaxed))?;
    }
    if setup.past.is_none() {
        setup.create_volumes()?;
    }
    let hosts = (0..workload.fleet.hosts).filter(|&host| setup.has_host(host));
    let hands = plan.deal(hosts, threads, |share| cost_of(share, workload, options.host_disk));
    let (gateways, threads, cores) = (site.gateways.len(), hands.len(), fleet_cores.count());
    tracing::info!("{gateways} gateways; the fleet boots on {threads} threads and {cores} cores");
    let start_at = running.and_then(|running| running.start_at);
    let canaries =
        Canaries { folder: scratch.path(), mesh_cores: &mesh_cores, fleet_cores: &fleet_cores };
    let conductor =
        Conductor { setup: &setup, mesh: mesh.as_ref(), canaries, shards: threads, start_at };
    // The kernel may wake a thread on a core that another is using, and leave it there for milliseconds.
    let is_alone = mesh_count > 0 && options.host_disk != HostDisk::Real && threads <= cores;
    let places = if is_alone {
        fleet_cores.shared_among(threads)
    } else {
        vec![fleet_cores.clone(); threads]
    };
    let (mut fleet, mesh) = play(&conductor, &hands, &places, options.host_disk)?;
    if workload.has_copies() && setup.part.index == 0 {
        fleet.passed_over.hosts += plan.faults.iter().map(PlannedFault::lacks_hosts).sum::<usize>();
    }
    Ok(Results { baseline: baseline.waits, fleet, mesh, ..describe(&setup, options.host_disk) })
}

/// A busy volume's writes share their syncs and requests, so each costs its thread less.
fn cost_of(share: f64, workload: &Workload, host_disk: HostDisk) -> f64 {
    const SYNC_S: f64 = 0.0004;
    const UNSHARED: f64 = 0.15;
    /// An idle volume's beats cost as much as so many writes a second.
    const BEATS: f64 = 3.0;
    let idle =
        if workload.has_copies() { BEATS / workload.traffic.writes_per_s.max(1.0) } else { 0.0 };
    let together = 1.0 + share * workload.traffic.writes_per_s * SYNC_S;
    idle + share
        * if host_disk == HostDisk::None { 1.0 } else { UNSHARED + (1.0 - UNSHARED) / together }
}

/// Measures the baseline too, while the machine is still idle.
fn find_mesh(
    workload: &Workload,
    options: &Options,
    scratch: &Path,
    cores: Cores,
    fleet_cores: &Cores,
) -> Result<(Baseline, Option<OwnMesh>, Site)> {
    if let Some(running) = &options.running {
        let site = running.site()?;
        return Ok((running_baseline(&site, scratch, running)?, None, site));
    }
    tracing::info!("measuring the floor, then founding the mesh");
    let baseline = baseline::measure(scratch, workload.mesh.nodes, Far::Echo(workload.zone_rtt()))?;
    let mesh = OwnMesh::found(workload, options, &scratch.join("mesh"), cores, fleet_cores)?;
    let site = mesh.site(workload)?;
    Ok((baseline, Some(mesh), site))
}

/// Round trips go to a real node. After a power cut the programs must not wait for the baseline.
fn running_baseline(site: &Site, folder: &Path, running: &Running) -> Result<Baseline> {
    if running.resume {
        return Ok(Baseline::default());
    }
    let cell = &site.cells[0];
    // Other parts may be booting already, and a busy leader answers late.
    let leader = (0..10).find_map(|_| site::leader_among(&site::statuses(&cell.nodes)));
    let leader = leader.ok_or_else(|| Unavailable("the mesh's first cell has no leader".into()))?;
    let far = Far::Node(tallyguard_daemon::resolve(&cell.nodes[leader])?, cell.reference.route);
    // Every part measures at once, and hundreds of lanes would load the leader.
    let lanes = cell.nodes.len().div_ceil(running.part.of);
    baseline::measure(folder, lanes, far).context("cannot measure the floor")
}

fn play(
    conductor: &Conductor,
    hands: &[Vec<usize>],
    places: &[Cores],
    host_disk: HostDisk,
) -> Result<(FleetResults, MeshResults)> {
    let setup = conductor.setup;
    let run_hosts = |hosts: &[usize]| match host_disk {
        HostDisk::None => Driver::new(setup, hosts)?.run(),
        HostDisk::Modelled | HostDisk::Real => setup.run_shard(hosts),
    };
    thread::scope(|scope| {
        let mut shards = Vec::new();
        for (hosts, cores) in hands.iter().zip(places) {
            let shard = thread::Builder::new().name("fleet".into()).stack_size(STACK);
            let work = move || {
                cores.enter()?;
                run_hosts(hosts)
            };
            shards.push(shard.spawn_scoped(scope, move || or_abort(setup, work))?);
        }
        let watched = or_abort(setup, || conductor.conduct());
        let mut fleet = FleetResults::default();
        for shard in shards {
            match shard.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(results) => fleet.merge(results),
                // Whoever stopped the run has the better error.
                Err(error) if error.is::<Aborted>() => {}
                Err(error) => return Err(error),
            }
        }
        let mut watched = watched?;
        if let Some(mesh) = conductor.mesh {
            let usage = mesh.read_usage();
            watched.max_rss_mib = usage.peak_rss_mib;
            watched.crashes = usage.crashes + mesh.other_crashes();
        }
        ensure!(!setup.signals.abort.load(Relaxed), Aborted);
        Ok((fleet, watched))
    })
}

/// Stops the other threads if `work` fails or panics.
fn or_abort<T>(setup: &Setup, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
    if !matches!(outcome, Ok(Ok(_))) {
        setup.signals.abort.store(true, Relaxed);
    }
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn describe(setup: &Setup, host_disk: HostDisk) -> Results {
    let workload = &setup.plan.workload;
    let spans = workload.faults.iter().map(|fault| FaultSpan {
        kind: fault.kind.name().into(),
        at_s: fault.at_s.into(),
        for_s: fault.kind.length().as_secs_f64(),
    });
    let hosts = (0..workload.fleet.hosts).filter(|&host| setup.has_host(host));
    let programs = hosts.map(|host| workload.programs_on(host).count()).sum();
    Results {
        workload: workload.name.clone(),
        duration_s: workload.duration_s,
        expect: workload.expect.clone(),
        host_disk,
        programs: [(host_disk, programs)].into(),
        parts: vec![setup.part],
        run: setup.run.into(),
        faults: spans.collect(),
        ..Results::default()
    }
}
