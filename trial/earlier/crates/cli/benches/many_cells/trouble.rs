//! The other cells' writes and commands, while the first is frozen, overloaded or killed.
//!
//! Every host has programs in every cell, and all cells share the gateways.

use crate::fleet::{self, Fleet, percentile_ms, wait_ms};
use crate::{BINARY, GATEWAYS, compared, first_cells, found, set_aside};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_adversary::test_node::trace::monotonic_ns;
use tallyguard_bench::workload::Workload;
use tallyguard_ops::volumes::tagging;

const SPELL: Duration = Duration::from_secs(6);
/// For the troubled cell to work its backlog off.
const PAUSE: Duration = Duration::from_secs(2);
const FLEETS_TIME: Duration = Duration::from_secs(56);
const TIMEOUT: Duration = Duration::from_secs(60);
/// Far more than five nodes can take on the one core that they get.
const FLOOD_PER_S: usize = 400_000;
const FLEETS_CORES: usize = 5;
const FLOOD_CORES: usize = 3;
const COMMANDS: [&str; 4] = ["status", "events", "cell cordon", "cell uncordon"];

struct Spell {
    during: Range<u64>,
    /// The median time for all of [`COMMANDS`] on another cell.
    commands_ms: f64,
}

pub fn measure(folder: &Path, cells: usize, volumes: usize) -> Result<()> {
    let (cells_core, floods_cores) = (set_aside(1)?, set_aside(FLOOD_CORES)?);
    let (gateways_cores, fleets_cores) = (set_aside(GATEWAYS)?, set_aside(FLEETS_CORES)?);
    let mesh = found(folder, cells)?;
    mesh.gateway_pids().iter().try_for_each(|&it| gateways_cores.confine(it))?;
    tagging::tag_local_mesh(mesh.dir(), mesh.signer(), TIMEOUT)?;
    let nodes = 0..mesh.nodes().len() / cells;
    for node in &mesh.nodes()[nodes.clone()] {
        cells_core.confine(node.pid().context("a node has stopped")?)?;
    }

    let workload = fleet::workload(2000, 0, FLOOD_PER_S, SPELL);
    let mut flood = fleet::command(&mesh, &first_cells(&mesh, 1)?, "flood", &workload)?;
    flood.args(["--host-disk=none", "--start-at=-", &format!("--threads={FLOOD_CORES}")]);
    let mut flood = fleet::start_until(flood.stdin(Stdio::piped()), "has booted")?;
    floods_cores.confine(flood.id())?;
    let workload = fleet::workload(
        volumes / 10,
        volumes / cells,
        cells * fleet::WRITES_OF_A_CELL,
        FLEETS_TIME,
    );
    let fleet = Fleet::start(&mesh, &first_cells(&mesh, cells)?, &workload, &fleets_cores)?;

    let watch = || Spell::watch(&mesh.dir().path);
    let watch_a_calm = || {
        sleep(PAUSE);
        watch()
    };
    let (calm, mut steps) = (watch_a_calm()?, Vec::new());
    let frozen = nodes.map(|node| mesh.pause(node)).collect::<Result<Vec<_>>>()?;
    steps.push(("frozen", calm, watch()?));
    drop(frozen);

    let (calm, start) = (watch_a_calm()?, UNIX_EPOCH.elapsed()? + Duration::from_millis(1100));
    writeln!(flood.stdin.take().context("it is piped")?, "{}", start.as_secs())?;
    sleep(Duration::from_secs(start.as_secs()).saturating_sub(UNIX_EPOCH.elapsed()?));
    steps.push(("overloaded", calm, watch()?));
    println!("{}", json!({"flood": fleet::report_of(flood)?["writes"]}));

    let calm = watch_a_calm()?;
    mesh.cut_power_of(0)?;
    steps.push(("killed", calm, watch()?));
    mesh.recover_in_place(0, || {})?;

    let (writes, workload) = (fleet.finish()?, Workload::parse(&workload, 1.0)?);
    let (own, others): (Vec<_>, Vec<_>) =
        writes.into_iter().partition(|it| workload.cell_of(it.program, cells) == 0);
    ensure!(others.iter().all(|it| it.wait_ns.is_some()), "a write to another cell failed");
    for (trouble, calm, spell) in steps {
        ensure!(others.iter().any(|it| it.start_ns > spell.during.end), "the fleet ended early");
        let of_others = |share| {
            let [before, during] =
                [&calm, &spell].map(|it| wait_ms(others.iter(), &it.during, share));
            compared(before, during)
        };
        let line = json!({
            "trouble": trouble,
            "own_p50_ms": wait_ms(own.iter().filter(|it| it.wait_ns.is_some()), &spell.during, 0.5),
            "others_p50_ms": of_others(0.5),
            "others_p99_ms": of_others(0.99),
            "commands_ms": compared(calm.commands_ms, spell.commands_ms),
        });
        println!("{line}");
    }
    Ok(())
}

impl Spell {
    fn watch(mesh: &Path) -> Result<Self> {
        let (start, mut rounds) = (monotonic_ns(), Vec::new());
        let during = start..start + SPELL.as_nanos() as u64;
        while let began = monotonic_ns()
            && began < during.end
        {
            for words in COMMANDS {
                let mut tool = Command::new(BINARY);
                tool.args(words.split(' ')).args(["--cell=cell1", "--mesh"]).arg(mesh);
                let output = tool.output()?;
                ensure!(output.status.success(), "`{words}` failed: {output:?}");
            }
            rounds.push(monotonic_ns() - began);
            sleep(SPELL / 20);
        }
        Ok(Self { during, commands_ms: percentile_ms(rounds, 0.5) })
    }
}
