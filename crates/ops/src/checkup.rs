//! Whether a mesh directory's config and documents fit together. It asks no node.

use crate::MeshDir;
use crate::cell::Cell;
use crate::document::Document;
use crate::founding::enrolled_seat;
use crate::invalid;
use crate::register::Register;
use anyhow::Result;
use tallyguard_protocol::cell::{VOTER_COUNTS, check_seats};
use tallyguard_protocol::manifest::{Role, SignedManifest};

/// One line on each cell, or else every problem found.
pub fn check(mesh: &MeshDir) -> Result<Vec<String>> {
    let mut findings: Vec<Result<String>> = Vec::new();
    if mesh.config.cells.is_empty() {
        findings.push(Err(invalid!("the config has no [[cell]]")));
    }
    findings.extend(mesh.cells().iter().map(|cell| check_cell(mesh, cell)));
    let machine = mesh.config.machine.as_ref().and_then(|name| mesh.machine(name).err());
    findings.extend(machine.into_iter().chain(Register::check(mesh).err()).map(Err));

    let problems = findings.iter().filter_map(|finding| finding.as_ref().err());
    let problems: Vec<String> = problems.map(|problem| format!("{problem:#}")).collect();
    if !problems.is_empty() {
        return Err(invalid!("{}", problems.join("\n")));
    }
    findings.into_iter().collect()
}

fn check_cell(mesh: &MeshDir, cell: &Cell) -> Result<String> {
    let seats = cell.seats.iter().map(|seat| enrolled_seat(mesh, seat));
    let seats = seats.collect::<Result<Vec<_>>>()?;
    check_seats(&seats.iter().collect::<Vec<_>>(), VOTER_COUNTS[0])
        .map_err(|error| invalid!("cell {}: {error}", cell.name))?;
    let stage = if cell.is_founded() {
        format!("founded as {:.16}", cell.charter()?.id())
    } else if cell.rules_path().exists() {
        format!("defined with lineage {:.16}, and not yet founded", cell.rules()?.lineage())
    } else {
        "not yet defined".into()
    };
    let path = cell.node_manifest_path();
    if path.exists() {
        let signed = SignedManifest::load(&path)?;
        let manifest = signed.verify(&mesh.authority).map_err(|why| invalid!("{path:?}: {why}"))?;
        if manifest.role != Role::Node || manifest.origin != cell.rules()?.origin() {
            return Err(invalid!("{path:?} is not for a node of cell {}", cell.name));
        }
    }
    Ok(format!("cell {} has {} seats; it is {stage}", cell.name, seats.len()))
}
