use crate::failure::{self, Failure};
use crate::output::OutputMode;
use crate::table::{or_dash, table};
use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::attendance::Attendance;
use tallyguard_ops::asking::listing;
use tallyguard_ops::records::names::Names;
use tallyguard_sdk::Code;

/// Count the live volumes by their program, and the security version that last booted on them.
#[derive(clap::Args)]
pub struct Args {
    /// Only this cell's.
    #[arg(long, value_name = "NAME")]
    cell: Option<String>,
}

#[derive(Serialize)]
struct VersionLine {
    program: Option<String>,
    security_version: Option<u32>,
    volumes: u64,
    cells: BTreeMap<String, u64>,
}

pub fn run(
    mesh: &MeshDir,
    args: Args,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let attendance = Attendance::of_mesh(mesh, args.cell.as_deref(), timeout)?;
    let moving: u64 = attendance.present.iter().map(|(_, review)| review.view.moving).sum();
    let Attendance { present, missing } =
        attendance.ask(|cell, review| listing::releases(cell, &review, timeout))?;
    let (names, mut releases) = (Names::read(mesh)?, BTreeMap::<_, BTreeMap<_, _>>::new());
    for (cell, counts) in present {
        for count in counts {
            let release = (count.program.map(|id| names.program(id)), count.security_version);
            releases.entry(release).or_default().insert(cell.name.to_string(), count.volumes);
        }
    }
    let lines = Vec::from_iter(releases.into_iter().map(|((program, security_version), cells)| {
        VersionLine { program, security_version, volumes: cells.values().sum(), cells }
    }));
    let row = |line: &VersionLine| {
        [
            or_dash(line.program.as_ref()),
            line.security_version.map_or("never booted".into(), |it| it.to_string()),
            line.volumes.to_string(),
            Vec::from_iter(line.cells.keys().map(String::as_str)).join(" "),
        ]
    };
    let text = table(["PROGRAM", "VERSION", "VOLUMES", "CELLS"], lines.iter().map(row));
    // A floor is raised once this shows no old version, so a part must not pass for the whole.
    let outcome = missing.check().and_then(|()| {
        let why =
            format!("{moving} volumes are in transit, and may not be counted; run this again");
        ensure!(moving == 0 || args.cell.is_some(), Failure::new(Code::Unavailable, why));
        Ok(())
    });
    failure::print_beside(
        json!({"versions": lines, "missing": missing.names()}),
        text,
        outcome,
        output,
    )
}
