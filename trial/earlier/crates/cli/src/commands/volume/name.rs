//! `volume name`.

use crate::failure::Failure;
use crate::output::OutputMode;
use serde_json::json;
use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::volume_list;
use tallyguard_ops::volumes::full_names;

/// Choose a cell for a new volume, and print the full name to give to `manifest program --new`.
///
/// It creates nothing. Store the name first: a second run may print another, which would be a second
/// volume. In a mesh that has only ever had one cell, the name is the stem.
#[derive(clap::Args)]
pub struct Args {
    /// How the name starts.
    #[arg(required_unless_present = "stems", conflicts_with = "stems")]
    stem: Option<String>,
    /// A file with one stem on each line. The names are printed in that order, as a list for --volumes.
    #[arg(long, value_name = "FILE")]
    stems: Option<PathBuf>,
    /// The cell to create them in [default: those with the fewest volumes, of those that answer].
    #[arg(long, value_name = "NAME", env = "TALLYGUARD_CELL")]
    cell: Option<String>,
}

pub fn run(
    mesh: &MeshDir,
    args: Args,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let choose = |stems: &[String]| full_names::choose(mesh, stems, args.cell.as_deref(), timeout);
    let Some(path) = &args.stems else {
        let (volume, cell) = choose(args.stem.as_slice())?.remove(0);
        return Ok(output.print(&json!({"volume": volume, "cell": cell}), &volume)?);
    };
    let (stems, mut seen) = (volume_list::read(path)?, HashSet::new());
    if stems.is_empty() {
        return Err(Failure::usage("the list of stems is empty").into());
    }
    if let Some(twice) = stems.iter().find(|&stem| !seen.insert(stem)) {
        let why = format!("{path:?} has the stem {twice:?} twice, which could make two volumes");
        return Err(Failure::usage(why).into());
    }
    let chosen = choose(&stems)?;
    let lines = chosen.iter().map(|(volume, _)| volume_list::line_for(volume));
    let fields = chosen.iter().map(|(volume, cell)| json!({"volume": volume, "cell": cell}));
    Ok(output
        .print(&json!({"volumes": Vec::from_iter(fields)}), Vec::from_iter(lines).join("\n"))?)
}
