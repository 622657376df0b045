//! How fast a mesh of many cells creates volumes, while a fleet writes.
//!
//! `TMPDIR=/dev/shm cargo bench -p tallyguard --bench creation -- [CELLS [VOLUMES]]` prints a line for
//! each phase. The nodes' logs are in `TMPDIR`, and the jobs' directories on the disk of `target`.

mod job;

use anyhow::{Context, Result, ensure};
use job::Job;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use tallyguard_dev::{CellPlan, LocalMesh, LocalOptions};
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::in_parallel;
use tallyguard_ops::records::mesh_dir::PLATFORM_ROOT;
use tallyguard_ops::volumes::tagging;

const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
const JOBS: usize = 8;
const WRITERS: usize = 4000;
const PHASE: Duration = Duration::from_secs(8);
/// The fleet must outlast the phases.
const FLEET_SECONDS: u64 = 36;
const TIMEOUT: Duration = Duration::from_secs(60);

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1).filter(|it| it != "--bench");
    let mut number_or = |usual| args.next().map_or(Ok(usual), |it| it.parse::<usize>());
    let (cells, volumes) = (number_or(10)?, number_or(400_000)?);
    let (memory, disk) = (tempfile::tempdir()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mesh = LocalMesh::found(LocalOptions {
        cells: vec![CellPlan::new(5, 0); cells],
        gateways: 3,
        ..LocalOptions::new(memory.path().join("mesh"), BINARY)
    })?;
    tagging::tag_local_mesh(mesh.dir(), mesh.signer(), TIMEOUT)?;
    let mut first = Job::new(&mesh, &mesh.dir().path, memory.path(), "first")?;
    eprintln!("the first {volumes} volumes took {:.1?}", first.create_many(volumes)?);
    let job = |name: &str| Job::new(&mesh, &first.mesh(), disk.path(), name);
    let mut jobs = (0..JOBS).map(|it| job(&format!("job{it}"))).collect::<Result<Vec<_>>>()?;
    let mut bulk = job("bulk")?;
    let (fleet, started) = (start_fleet(&mesh, memory.path())?, Instant::now());

    let wait = || {
        sleep(PHASE);
        Ok(PHASE)
    };
    beside_the_jobs("calm", &mut jobs, wait)?;
    signal_first_cell(&mesh, Signal::STOP)?;
    let frozen = beside_the_jobs("one cell frozen", &mut jobs, wait);
    signal_first_cell(&mesh, Signal::CONT).and(frozen)?;
    mesh.wait_healthy(TIMEOUT)?;
    let phase = format!("{} at once", volumes / 4);
    beside_the_jobs(&phase, &mut jobs, || bulk.create_many(volumes / 4))?;
    let has_outlasted = started.elapsed().as_secs() < FLEET_SECONDS;

    let output = fleet.wait_with_output()?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    ensure!(output.status.success() && has_outlasted, "the fleet failed, or ended early: {report}");
    jobs.extend([first, bulk]);
    jobs.iter().try_for_each(Job::check)?;
    let (records, created) =
        (records(&mesh)?, jobs.iter().map(|it| it.created.len()).sum::<usize>());
    ensure!(records.iter().sum::<u64>() == (created + WRITERS) as u64, "{records:?} for {created}");
    let (writes, late) = (&report["writes"], &report["fleet_late_p99_ms"]);
    let (per_s, failed) = (&writes["per_s"], &writes["failed"]);
    println!(
        "{}",
        json!({"records": records, "writes_per_s": per_s, "failed": failed, "fleet_late_p99_ms": late})
    );
    Ok(())
}

/// Has each job create one volume after another, for as long as `work` takes.
fn beside_the_jobs(
    phase: &str,
    jobs: &mut [Job],
    work: impl FnOnce() -> Result<Duration>,
) -> Result<()> {
    let (has_ended, started) = (AtomicBool::new(false), Instant::now());
    let keep_creating = |job: &mut Job| {
        std::iter::from_fn(|| (!has_ended.load(Relaxed)).then(|| job.create_one()))
            .collect::<Result<Vec<_>>>()
    };
    let (took, waits) = thread::scope(|scope| {
        let jobs = scope.spawn(|| in_parallel(jobs, keep_creating));
        let took = work();
        has_ended.store(true, Relaxed);
        (took, jobs.join().expect("no job panics"))
    });
    let mut waits = waits.into_iter().collect::<Result<Vec<_>>>()?.concat();
    waits.sort();
    let per_s = (waits.len() as f64 / started.elapsed().as_secs_f64()).round();
    let [p50, p99, max] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100].as_millis());
    let seconds = took?.as_millis() as f64 / 1000.0;
    println!(
        "{}",
        json!({"phase": phase, "seconds": seconds, "jobs_per_s": per_s, "p50_ms": p50, "p99_ms": p99, "max_ms": max})
    );
    Ok(())
}

fn signal_first_cell(mesh: &LocalMesh, signal: Signal) -> Result<()> {
    for node in mesh.nodes().iter().filter(|node| node.cell == 0) {
        let pid = node.pid().and_then(|pid| Pid::from_raw(pid as i32));
        kill_process(pid.context("a node has stopped")?, signal)?;
    }
    Ok(())
}

fn records(mesh: &LocalMesh) -> Result<Vec<u64>> {
    let count = |cell| Ok(Leader::of(cell, TIMEOUT)?.review()?.view.volumes);
    mesh.dir().cells().into_iter().map(count).collect()
}

/// Returns once its programs have booted, and have begun to write.
fn start_fleet(mesh: &LocalMesh, folder: &Path) -> Result<Child> {
    let workload = folder.join("workload.toml");
    std::fs::write(
        &workload,
        format!(
            "name = 'creation'\nseed = 41\nwarmup_s = 0\nduration_s = {FLEET_SECONDS}\n\
             mesh = {{ nodes = 5, replicas = 5, zones = 3 }}\n\
             traffic = {{ writes_per_s = 10000, reads_per_s = 0, zipf = 0.8 }}\n\
             [fleet]\nprograms = {WRITERS}\nhosts = 200\nkeys_per_volume = 2\n\
             value_bytes = [32, 256]\ntimeout_s = 60\n"
        ),
    )?;
    let mut command = tallyguard_platform::tied_command(BINARY);
    command.arg("bench").arg(workload).args(["--json", "--run", "fleet", "--threads", "4"]);
    command.arg("--mesh").arg(&mesh.dir().path);
    command.arg("--platform-root").arg(mesh.keys().dir.join(PLATFORM_ROOT));
    let mut fleet = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut log =
        BufReader::new(fleet.stderr.take().context("it is piped")?).lines().map_while(Result::ok);
    let has_begun = log
        .by_ref()
        .inspect(|line| eprintln!("{line}"))
        .any(|line| line.contains("calls answered"));
    ensure!(has_begun, "the fleet did not start");
    thread::spawn(move || log.count());
    Ok(fleet)
}
