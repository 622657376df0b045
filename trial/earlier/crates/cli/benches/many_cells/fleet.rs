//! `tallyguard bench` on the running mesh, and the waits of its writes.

use crate::BINARY;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tallyguard_bench::Cores;
use tallyguard_check::{Call, Op, Outcome};
use tallyguard_dev::LocalMesh;
use tallyguard_ops::records::mesh_dir::PLATFORM_ROOT;

const RUN: &str = "fleet";
const PROGRAMS_PER_HOST: usize = 20;
pub const WRITES_OF_A_CELL: usize = 1000;

pub struct Fleet {
    bench: Child,
    history: PathBuf,
}

pub struct Write {
    pub program: usize,
    pub start_ns: u64,
    /// None if it failed.
    pub wait_ns: Option<u64>,
}

pub fn volume(program: usize) -> String {
    format!("{RUN}-{program}")
}

/// Each host has its own links, of which one machine can open only so many.
pub fn hosts(programs: usize) -> usize {
    (programs / PROGRAMS_PER_HOST).clamp(1, 2000)
}

/// It ends within the table `fleet`.
pub fn workload(programs: usize, records: usize, writes_per_s: usize, length: Duration) -> String {
    let (hosts, seconds) = (hosts(programs), length.as_secs());
    format!(
        "name = 'many-cells'\nseed = 41\nwarmup_s = 0\nduration_s = {seconds}\n\
         mesh = {{ nodes = 5, replicas = 5, zones = 3, dormant_volumes = {records} }}\n\
         traffic = {{ writes_per_s = {writes_per_s}, reads_per_s = 0, zipf = 0.8 }}\n\
         [fleet]\nprograms = {programs}\nhosts = {hosts}\n\
         keys_per_volume = 2\nvalue_bytes = [32, 256]\n"
    )
}

/// Plays `workload` on the cells that the directory `view` lists.
pub fn command(mesh: &LocalMesh, view: &Path, run: &str, workload: &str) -> Result<Command> {
    let (file, keys) = (view.join("workload.toml"), &mesh.keys().dir);
    fs::write(&file, workload)?;
    let mut command = tallyguard_platform::tied_command(BINARY);
    command.arg("bench").arg(file).args(["--json", "--run", run, "--mesh"]).arg(view);
    command.arg("--platform-root").arg(keys.join(PLATFORM_ROOT));
    for root in ["root-1.key", "root-2.key"] {
        command.arg("--root-key").arg(keys.join(root));
    }
    Ok(command)
}

/// Returns once its log has said `words`.
pub fn start_until(command: &mut Command, words: &str) -> Result<Child> {
    let mut bench = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let log = BufReader::new(bench.stderr.take().context("it is piped")?);
    let mut log = log.lines().map_while(Result::ok).inspect(|line| eprintln!("{line}"));
    ensure!(log.any(|line| line.contains(words)), "the fleet did not start");
    std::thread::spawn(move || log.count());
    Ok(bench)
}

pub fn report_of(bench: Child) -> Result<Value> {
    let output = bench.wait_with_output()?;
    let report = serde_json::from_slice(&output.stdout)?;
    ensure!(output.status.success(), "the fleet failed: {report}");
    Ok(report)
}

impl Fleet {
    /// Returns once every program has booted, and they have begun to write.
    pub fn start(mesh: &LocalMesh, view: &Path, workload: &str, cores: &Cores) -> Result<Self> {
        let (mut command, history) = (command(mesh, view, RUN, workload)?, view.join("history"));
        command.args([&format!("--threads={}", cores.count()), "--history"]).arg(&history);
        // It would die with a thread that had been started only to place it.
        let own_cores = Cores::allowed()?;
        cores.enter()?;
        let bench = start_until(&mut command, "calls answered")?;
        own_cores.enter()?;
        Ok(Self { bench, history })
    }

    /// Prints its totals, and returns every write.
    pub fn finish(self) -> Result<Vec<Write>> {
        let (report, mut writes) = (report_of(self.bench)?, Vec::new());
        let fields =
            ["/writes/acked", "/writes/failed", "/violations", "/unbootable", "/fleet_late_p99_ms"];
        println!("{}", Value::from_iter(fields.map(|it| (&it[1..], json!(report.pointer(it))))));
        for line in BufReader::new(File::open(self.history)?).lines() {
            if let Call { op: Op::Write { .. }, volume, start_ns, end_ns, outcome, .. } =
                serde_json::from_str(&line?)?
            {
                let program = volume[RUN.len() + 1..].parse()?;
                let wait_ns = end_ns.filter(|_| outcome == Outcome::Ok).map(|end| end - start_ns);
                writes.push(Write { program, start_ns, wait_ns });
            }
        }
        Ok(writes)
    }
}

/// A percentile of those `writes` that began `during` that time. A failed one counts as endless.
pub fn wait_ms<'a>(
    writes: impl Iterator<Item = &'a Write>,
    during: &Range<u64>,
    share: f64,
) -> f64 {
    let meant = writes.filter(|it| during.contains(&it.start_ns));
    percentile_ms(meant.map(|it| it.wait_ns.unwrap_or(u64::MAX)).collect(), share)
}

pub fn percentile_ms(mut waits_ns: Vec<u64>, share: f64) -> f64 {
    waits_ns.sort();
    let at = (waits_ns.len().saturating_sub(1) as f64 * share) as usize;
    waits_ns.get(at).map_or(f64::NAN, |&ns| (ns / 1000) as f64 / 1e3)
}
