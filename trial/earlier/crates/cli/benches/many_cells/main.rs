//! What a running fleet feels of moves between cells, and of another cell's trouble.
//!
//! `TMPDIR=/dev/shm cargo bench -p tallyguard --bench many_cells -- [moves|trouble [CELLS [VOLUMES [FLAG..]]]]`
//! prints a line for each step. The commands that move volumes get the flags. The fleet checks every
//! answer, and at the end boots every volume again.

mod fleet;
mod moves;
mod trouble;

use anyhow::{Result, bail};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_adversary::mesh::{HostileMesh, Wiring};
use tallyguard_bench::Cores;
use tallyguard_dev::{CellPlan, LocalMesh, LocalOptions};
use tallyguard_ops::records::mesh_dir::CONFIG;

const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
const GATEWAYS: usize = 3;

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1).filter(|it| it != "--bench");
    let subject = args.next();
    let mut number_or = |usual| args.next().map_or(Ok(usual), |it| it.parse::<usize>());
    let (cells, volumes) = (number_or(10)?, number_or(400_000)?);
    let (flags, folder) = (Vec::from_iter(args), tempfile::tempdir()?);
    match subject.as_deref() {
        None | Some("moves") => moves::measure(folder.path(), cells, volumes, &flags),
        Some("trouble") => trouble::measure(folder.path(), cells, volumes),
        Some(other) => bail!("{other:?} is neither `moves` nor `trouble`"),
    }
}

/// Gives `count` of this thread's cores away, to something that would have machines of its own.
fn set_aside(count: usize) -> Result<Cores> {
    let (given, kept) = Cores::allowed()?.split(count)?;
    kept.enter()?;
    Ok(given)
}

fn found(folder: &Path, cells: usize) -> Result<HostileMesh> {
    let usual = LocalOptions::new(folder.join("mesh"), BINARY);
    let cells = vec![CellPlan::new(5, 0); cells];
    HostileMesh::found(LocalOptions { cells, gateways: GATEWAYS, ..usual }, Wiring::Direct)
}

/// A view of the mesh directory whose config lists only so many cells.
fn first_cells(mesh: &LocalMesh, count: usize) -> Result<PathBuf> {
    let whole = &mesh.dir().path;
    let view = whole.with_extension(count.to_string());
    fs::create_dir(&view)?;
    for entry in fs::read_dir(whole)? {
        let name = entry?.file_name();
        if name != CONFIG {
            std::os::unix::fs::symlink(whole.join(&name), view.join(name))?;
        }
    }
    let config = fs::read_to_string(whole.join(CONFIG))?;
    let end = config.match_indices("[[cell]]").nth(count).map_or(config.len(), |(at, _)| at);
    fs::write(view.join(CONFIG), &config[..end])?;
    Ok(view)
}

fn compared(before: f64, during: f64) -> Value {
    json!({"before": before, "during": during, "ratio": (100.0 * during / before).round() / 100.0})
}
