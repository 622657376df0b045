//! One run of one workload, on a mesh of its own or on one that is running already.

use crate::conductor::{Conductor, resolve};
use crate::cores::Cores;
use crate::fleet::{Clock, Disks, Setup, Signals};
use crate::floor::{self, Far, Floor};
use crate::mesh::OwnMesh;
use crate::options::{Options, Running};
use crate::plan::Plan;
use crate::results::{FleetResults, HostDisk, Mark, MeshResults, Results};
use crate::site::{self, Site};
use crate::witness::SharedFile;
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use tallyguard_ops::Unavailable;
use tallyguard_sdk::DiskThreads;

/// Reading a large volume from a modelled disk recurses once for each piece.
const SHARD_STACK: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
#[error("the run was stopped")]
pub struct Aborted;

pub fn run(workload: Workload, options: &Options) -> Result<Results> {
    options.check(&workload)?;
    let plan = Plan::new(workload);
    // On a thread of its own, which can change its cores and leave the caller's alone.
    thread::scope(|scope| scope.spawn(|| prepare_and_play(&plan, options)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn prepare_and_play(plan: &Plan, options: &Options) -> Result<Results> {
    let workload = &plan.workload;
    let (mesh_cores, fleet_cores) = Cores::allowed()?.split(options.mesh_cores)?;
    let history = options.history.as_ref().map(|path| {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        anyhow::Ok((SharedFile::new(file), options.history_every.get()))
    });
    let history = history.transpose()?;
    let scratch = options.scratch()?;
    let running = options.running.as_ref();
    let (floor, mesh, site) = match running {
        Some(running) => {
            let site = running.site()?;
            (running_floor(&site, scratch.path(), running)?, None, site)
        }
        None => {
            tracing::info!("measuring the floor, then founding the mesh");
            let floor = floor::measure(
                scratch.path(),
                workload.mesh.nodes,
                Far::Echo(workload.zone_rtt()),
            )?;
            mesh_cores.enter()?;
            let mesh = OwnMesh::found(workload, options, &scratch.path().join("mesh"), mesh_cores)?;
            let site = mesh.site()?;
            (floor, Some(mesh), site)
        }
    };
    fleet_cores.enter()?;
    options.make_room_for_files(workload, &site)?;

    let real = match options.host_disk {
        HostDisk::Real => {
            Some((options.volumes(scratch.path()), DiskThreads::spawn(options.disk_threads.get())?))
        }
        HostDisk::Modelled => None,
    };
    let (journal, past) = running.map(Running::open_journal).transpose()?.unwrap_or_default();
    let last_event = past.iter().flatten().map(|event| event.at).max();
    let setup = Setup {
        plan,
        site: &site,
        part: options.part(),
        run: running.map_or("volume", |running| &running.name),
        disks: Disks { syncs: floor.syncs, real },
        history,
        journal,
        past,
        clock: Clock::after(last_event.unwrap_or_default()),
        signals: Signals { abort: options.stop.clone(), ..Signals::default() },
    };
    let hosts = (0..workload.fleet.hosts).filter(|&host| setup.part.has_host(host));
    let hands = plan.deal(hosts, options.threads(workload, fleet_cores.count()));
    tracing::info!("{} gateways; the fleet boots on {} threads", site.gateways.len(), hands.len());
    let start_at = running.and_then(|running| running.start_at);
    let conductor = Conductor { setup: &setup, mesh: mesh.as_ref(), shards: hands.len(), start_at };
    let (fleet, mut watched) = play(&conductor, &hands)?;
    if let Some(usage) = mesh.as_ref().map(OwnMesh::read_usage) {
        (watched.max_rss_mib, watched.crashes) = (usage.peak_rss_mib, usage.crashes);
    }
    Ok(Results { floor: floor.waits, fleet, mesh: watched, ..describe(&setup, options.host_disk) })
}

/// Round trips go to a real node. After a power cut the programs must not wait for the floor.
fn running_floor(site: &Site, folder: &Path, running: &Running) -> Result<Floor> {
    if running.resume {
        return Ok(Floor::default());
    }
    let cell = &site.cells[0];
    let leader = site::leader_among(&site::statuses(&cell.nodes));
    let leader = leader.ok_or_else(|| Unavailable("the mesh's first cell has no leader".into()))?;
    let far = Far::Node(resolve(&cell.nodes[leader])?, cell.reference.route);
    floor::measure(folder, cell.nodes.len(), far).context("cannot measure the floor")
}

fn play(conductor: &Conductor, hands: &[Vec<usize>]) -> Result<(FleetResults, MeshResults)> {
    let setup = conductor.setup;
    thread::scope(|scope| {
        let mut shards = Vec::new();
        for hosts in hands {
            let shard = thread::Builder::new().name("fleet".into()).stack_size(SHARD_STACK);
            shards.push(shard.spawn_scoped(scope, || or_abort(setup, || setup.run_shard(hosts)))?);
        }
        scope.spawn(|| conductor.follow_leaders());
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
        let watched = watched?;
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
    let marks = workload.faults.iter().map(|fault| Mark {
        kind: fault.kind.name().into(),
        at_s: fault.at_s.into(),
        for_s: fault.kind.length().as_secs_f64(),
    });
    Results {
        workload: workload.name.clone(),
        duration_s: workload.duration_s,
        expect: workload.expect.clone(),
        host_disk,
        parts: vec![setup.part],
        run: setup.run.into(),
        faults: marks.collect(),
        ..Results::default()
    }
}
