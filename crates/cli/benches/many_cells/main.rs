//! Rebalancing onto a new cell, draining one and retiring one, under a running fleet.
//!
//! `TMPDIR=/dev/shm cargo bench -p tallyguard --bench many_cells -- [CELLS [VOLUMES [FLAG..]]]` prints a
//! line for each command, which also gets the flags. The fleet checks every answer, and at the end
//! boots every volume again.

mod fleet;

use anyhow::{Result, ensure};
use fleet::{Fleet, Write};
use serde_json::{Value, json};
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use tallyguard_adversary::test_node::trace::monotonic_ns;
use tallyguard_dev::{CellPlan, LocalMesh, LocalOptions};
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::ids::Lineage;

const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
/// Each command's waits are compared with those of this long before it.
const CALM: Duration = Duration::from_secs(8);
const COMMANDS: [&str; 3] = ["rebalance", "drain --cell cell1", "retire --cell cell2 --yes"];

struct Step {
    command: &'static str,
    during: Range<u64>,
    /// By the program's number.
    has_moved: Vec<bool>,
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1).filter(|it| it != "--bench");
    let mut number_or = |usual| args.next().map_or(Ok(usual), |it| it.parse::<usize>());
    let (cells, volumes) = (number_or(10)?, number_or(400_000)?);
    let (flags, folder) = (Vec::from_iter(args), tempfile::tempdir()?);
    let mesh = LocalMesh::found(LocalOptions {
        cells: vec![CellPlan::new(5, 0); cells + 1],
        gateways: 3,
        ..LocalOptions::new(folder.path().join("mesh"), BINARY)
    })?;
    let length = (2 * CALM + Duration::from_secs(1)) * COMMANDS.len() as u32;
    let fleet = Fleet::start(&mesh, folder.path(), volumes, length)?;
    let take = |command| take_step(command, &flags, &mesh.dir().path, volumes);
    let steps = COMMANDS.into_iter().map(take).collect::<Result<Vec<_>>>()?;
    let (report, writes) = fleet.finish()?;
    // A volume's first write after its move takes a handshake, however much later it comes.
    let stays = Vec::from_iter((0..volumes).map(|it| steps.iter().all(|step| !step.has_moved[it])));
    for step in &steps {
        ensure!(writes.iter().any(|it| it.start_ns > step.during.end), "the fleet ended too early");
        println!("{}", describe(step, &stays, &writes));
    }
    let fields =
        ["/writes/acked", "/writes/failed", "/violations", "/unbootable", "/fleet_late_p99_ms"];
    println!("{}", Value::from_iter(fields.map(|it| (&it[1..], json!(report.pointer(it))))));
    Ok(())
}

fn take_step(command: &'static str, flags: &[String], mesh: &Path, volumes: usize) -> Result<Step> {
    let before = keepers(mesh, volumes)?;
    std::thread::sleep(CALM);
    let mut tool = Command::new(BINARY);
    tool.arg("cell").args(command.split(' ')).args(flags).args(["--json", "--mesh"]).arg(mesh);
    let started = monotonic_ns();
    let output = tool.stderr(Stdio::inherit()).output()?;
    let during = started..monotonic_ns();
    ensure!(output.status.success(), "`cell {command}` failed");
    let has_moved =
        Vec::from_iter(before.iter().zip(keepers(mesh, volumes)?).map(|(a, b)| *a != b));
    let said: Value = serde_json::from_slice(&output.stdout)?;
    let count = has_moved.iter().filter(|&&it| it).count();
    ensure!(said["volumes"] == count, "the register shows {count} moves, after {said}");
    Ok(Step { command, during, has_moved })
}

fn keepers(mesh: &Path, volumes: usize) -> Result<Vec<Option<Lineage>>> {
    let mut register = Register::read(mesh)?;
    (0..volumes).map(|it| Ok(register.get(&fleet::volume(it))?.map(|it| it.home.kept_by))).collect()
}

fn describe(Step { command, during, has_moved }: &Step, stays: &[bool], writes: &[Write]) -> Value {
    let wait_ms = |during: &Range<u64>, whose: &[bool], share: f64| {
        let is_meant = |it: &&Write| during.contains(&it.start_ns) && whose[it.program];
        let mut waits = Vec::from_iter(writes.iter().filter(is_meant).map(|it| it.wait_ns));
        waits.sort();
        let at = (waits.len().saturating_sub(1) as f64 * share) as usize;
        waits.get(at).map_or(0.0, |&ns| (ns / 1000) as f64 / 1e3)
    };
    let before = wait_ms(&(during.start - CALM.as_nanos() as u64..during.start), stays, 0.99);
    let (others, seconds) =
        (wait_ms(during, stays, 0.99), (during.end - during.start) as f64 / 1e9);
    let moved = has_moved.iter().filter(|&&it| it).count();
    json!({
        "command": command,
        "moved": moved,
        "per_s": (moved as f64 / seconds).round(),
        "others_p99_ms": {"before": before, "during": others, "ratio": (100.0 * others / before).round() / 100.0},
        "moved_ms": {"p99": wait_ms(during, has_moved, 0.99), "max": wait_ms(during, has_moved, 1.0)},
    })
}
