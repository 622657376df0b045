//! Rebalancing onto a new cell, draining one and retiring one.

use crate::fleet::{self, Fleet, Write, wait_ms};
use crate::{BINARY, GATEWAYS, compared, first_cells, found, set_aside};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use tallyguard_adversary::test_node::trace::monotonic_ns;
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};
use tallyguard_protocol::ids::Lineage;

/// Each command's waits are compared with those of this long before it.
const CALM: Duration = Duration::from_secs(5);
const FLEETS_CORES: usize = 8;
const OPERATORS_CORES: usize = 3;
const SLICE_NS: u64 = 500_000_000;
/// Each rebalance fills an empty cell: first the new one, and then the one that was just drained.
const COMMANDS: [&str; 6] = [
    "rebalance",
    "drain --cell cell1",
    "rebalance",
    "drain --cell cell2",
    "rebalance",
    "retire --cell cell3 --yes",
];

struct Step {
    command: &'static str,
    during: Range<u64>,
    /// By the program's number.
    has_moved: Vec<bool>,
}

pub fn measure(folder: &Path, cells: usize, volumes: usize, flags: &[String]) -> Result<()> {
    let (operators_cores, fleets_cores) = (set_aside(OPERATORS_CORES)?, set_aside(FLEETS_CORES)?);
    let gateways_cores = set_aside(GATEWAYS)?;
    let mesh = found(folder, cells + 1)?;
    mesh.gateway_pids().iter().try_for_each(|&it| gateways_cores.confine(it))?;
    // The fleet signs its own manifests, but the commands must have a register to keep up to date.
    let lineages = Vec::from_iter(mesh.charters().iter().map(|it| it.body.rules.lineage()));
    Register::update(&mesh.dir().path, |register| {
        (0..volumes).try_for_each(|program| {
            let cell = lineages[program % fleet::hosts(volumes) % cells];
            let home = Home { born_in: cell, kept_by: cell };
            register.set(&fleet::volume(program), RegisterEntry::new(home))
        })
    })?;
    let length = 3 * CALM * COMMANDS.len() as u32;
    let workload = fleet::workload(volumes, 0, cells * fleet::WRITES_OF_A_CELL, length)
        + "one_cell_per_host = true\n[expect]\n'writes.failed' = 0";
    let fleet = Fleet::start(&mesh, &first_cells(&mesh, cells)?, &workload, &fleets_cores)?;
    operators_cores.enter()?;
    let take = |command| take_step(command, flags, &mesh.dir().path, volumes);
    let steps = COMMANDS.into_iter().map(take).collect::<Result<Vec<_>>>()?;
    let writes = fleet.finish()?;
    // A volume's first write after its move takes a handshake, however much later it comes.
    let stays = Vec::from_iter((0..volumes).map(|it| steps.iter().all(|step| !step.has_moved[it])));
    for step in &steps {
        ensure!(writes.iter().any(|it| it.start_ns > step.during.end), "the fleet ended too early");
        println!("{}", describe(step, &stays, &writes));
    }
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
    if let Some(cell) = command.strip_prefix("drain --cell ") {
        let mut tool = Command::new(BINARY);
        let output =
            tool.args(["cell", "uncordon", "--cell", cell, "--mesh"]).arg(mesh).output()?;
        ensure!(output.status.success(), "`cell uncordon` failed: {output:?}");
    }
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
    let of = |whose: &[bool], during: &Range<u64>, share: f64| {
        wait_ms(writes.iter().filter(|it| whose[it.program]), during, share)
    };
    let before = during.start - CALM.as_nanos() as u64..during.start;
    let seconds = (during.end - during.start) as f64 / 1e9;
    let moved = has_moved.iter().filter(|&&it| it).count();
    let slices = during.clone().step_by(SLICE_NS as usize).map(|start| start..start + SLICE_NS);
    json!({
        "others_p99_ms_by_half_second": Vec::from_iter(slices.map(|it| (10.0 * of(stays, &it, 0.99)).round() / 10.0)),
        "command": command,
        "moved": moved,
        "per_s": (moved as f64 / seconds).round(),
        "others_p99_ms": compared(of(stays, &before, 0.99), of(stays, during, 0.99)),
        "moved_ms": {"p99": of(has_moved, during, 0.99), "max": of(has_moved, during, 1.0)},
    })
}
