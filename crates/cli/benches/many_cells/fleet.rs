//! `tallyguard bench`, with its volumes in every cell but the last.

use crate::BINARY;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Duration;
use tallyguard_check::{Call, Op};
use tallyguard_dev::LocalMesh;
use tallyguard_ops::records::mesh_dir::{CONFIG, PLATFORM_ROOT};
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};

const RUN: &str = "fleet";
const PROGRAMS_PER_HOST: usize = 20;
const WRITES_PER_S: u32 = 10_000;

pub struct Fleet {
    bench: Child,
    history: PathBuf,
}

pub struct Write {
    pub program: usize,
    pub start_ns: u64,
    pub wait_ns: u64,
}

pub fn volume(program: usize) -> String {
    format!("{RUN}-{program}")
}

impl Fleet {
    /// Returns once every program has booted, and they have begun to write.
    pub fn start(
        mesh: &LocalMesh,
        folder: &Path,
        programs: usize,
        length: Duration,
    ) -> Result<Self> {
        // Each host has its own links, of which one machine can open only so many.
        let (hosts, seconds) = ((programs / PROGRAMS_PER_HOST).clamp(1, 2000), length.as_secs());
        let (workload, history) = (folder.join("workload.toml"), folder.join("history"));
        fs::write(
            &workload,
            format!(
                "name = 'many-cells'\nseed = 41\nwarmup_s = 2\nduration_s = {seconds}\n\
                 mesh = {{ nodes = 5, replicas = 5, zones = 3 }}\n\
                 traffic = {{ writes_per_s = {WRITES_PER_S}, reads_per_s = 0, zipf = 0.8 }}\n\
                 expect = {{ 'writes.failed' = 0 }}\n\
                 [fleet]\nprograms = {programs}\nhosts = {hosts}\none_cell_per_host = true\n\
                 keys_per_volume = 2\nvalue_bytes = [32, 256]\n"
            ),
        )?;
        register(mesh, programs, hosts)?;
        let mut command = tallyguard_platform::tied_command(BINARY);
        command.arg("bench").arg(workload).args(["--json", "--run", RUN, "--threads", "8"]);
        command.arg("--mesh").arg(without_the_last_cell(&mesh.dir().path, folder)?);
        command.arg("--platform-root").arg(mesh.keys().dir.join(PLATFORM_ROOT));
        command.arg("--history").arg(&history).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut bench = command.spawn()?;
        let log = BufReader::new(bench.stderr.take().context("it is piped")?);
        let mut log = log.lines().map_while(Result::ok).inspect(|line| eprintln!("{line}"));
        ensure!(log.any(|line| line.contains("calls answered")), "the fleet did not start");
        std::thread::spawn(move || log.count());
        Ok(Self { bench, history })
    }

    /// Its report, and every write.
    pub fn finish(self) -> Result<(Value, Vec<Write>)> {
        let output = self.bench.wait_with_output()?;
        let (report, mut writes) = (serde_json::from_slice::<Value>(&output.stdout)?, Vec::new());
        ensure!(output.status.success(), "the fleet failed: {report}");
        for line in BufReader::new(File::open(self.history)?).lines() {
            if let Call { op: Op::Write { .. }, volume, start_ns, end_ns: Some(end_ns), .. } =
                serde_json::from_str(&line?)?
            {
                let program = volume[RUN.len() + 1..].parse()?;
                writes.push(Write { program, start_ns, wait_ns: end_ns - start_ns });
            }
        }
        Ok((report, writes))
    }
}

/// The fleet signs its own manifests, but the commands must have a register to keep up to date.
fn register(mesh: &LocalMesh, programs: usize, hosts: usize) -> Result<()> {
    let cells = Vec::from_iter(mesh.charters().iter().map(|it| it.body.rules.lineage()));
    Register::update(&mesh.dir().path, |register| {
        (0..programs).try_for_each(|program| {
            let cell = cells[program % hosts % (cells.len() - 1)];
            register
                .set(&volume(program), RegisterEntry::new(Home { born_in: cell, kept_by: cell }))
        })
    })
}

fn without_the_last_cell(mesh: &Path, folder: &Path) -> Result<PathBuf> {
    let (copy, config) = (folder.join("fleets-mesh"), fs::read_to_string(mesh.join(CONFIG))?);
    fs::create_dir(&copy)?;
    for entry in fs::read_dir(mesh)? {
        match entry?.file_name() {
            name if name == CONFIG => {
                fs::write(copy.join(name), config.rsplit_once("[[cell]]").context("no cell")?.0)?
            }
            name => std::os::unix::fs::symlink(mesh.join(&name), copy.join(name))?,
        }
    }
    Ok(copy)
}
