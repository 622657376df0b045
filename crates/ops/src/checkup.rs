//! Whether a mesh directory's config and documents fit together. It asks no node.

use crate::cell::Cell;
use crate::files::config::Name;
use crate::files::document::exists;
use crate::files::image::ImageSource;
use crate::manifests::node_image::{check_image, signed_image};
use crate::records::register::Register;
use crate::succession::founding::enrolled_seat;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::path::PathBuf;
use tallyguard_protocol::cell::{VOTER_COUNTS, check_seats};

/// What `tallyguard node` would launch here.
pub struct NodeFiles {
    pub machine: Option<Name>,
    /// As in a `dev` mesh, whose machines are all this one.
    pub runs_every_seat: bool,
    pub image: ImageSource,
    /// In place of the one in the cell's directory.
    pub manifest: Option<PathBuf>,
    /// The operator has named the image or the manifest, and so relies on their being checked.
    pub must_be_checked: bool,
}

/// One line on each cell, or else every problem found.
pub fn check(mesh: &MeshDir, node: &NodeFiles) -> Result<Vec<String>> {
    let mut findings: Vec<Result<String>> = Vec::new();
    if mesh.config.cells.is_empty() {
        findings.push(Err(invalid!("the config has no [[cell]]")));
    }
    findings.extend(mesh.config.undialable().iter().map(|problem| Err(invalid!("{problem}"))));
    let mut is_checked = false;
    for cell in mesh.cells() {
        findings.push(check_cell(mesh, &cell).and_then(|line| {
            is_checked |= check_node(mesh, &cell, node)?;
            Ok(line)
        }));
    }
    if node.must_be_checked && !is_checked && findings.iter().all(Result::is_ok) {
        findings.push(Err(invalid!(
            "the node's image and manifest were NOT checked: that needs a manifest of one of these \
             cells, and with --machine, a seat in a founded one"
        )));
    }
    let machine = node.machine.as_ref().and_then(|name| mesh.machine(name).err());
    findings.extend(machine.into_iter().chain(Register::check(&mesh.path).err()).map(Err));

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
    } else if exists(&cell.rules_path())? {
        format!("defined with lineage {:.16}, and not yet founded", cell.rules()?.lineage())
    } else {
        "not yet defined".into()
    };
    if exists(&cell.node_manifest_path())? {
        signed_image(cell, &cell.node_manifest_path())?;
    }
    Ok(format!("cell {} has {} seats; it is {stage}", cell.name, seats.len()))
}

/// Checks the node's manifest against its binary, unless this machine is known to run no such node.
/// Returns whether it did.
fn check_node(mesh: &MeshDir, cell: &Cell, node: &NodeFiles) -> Result<bool> {
    let manifest = node.manifest.clone().unwrap_or_else(|| cell.node_manifest_path());
    let runs_a_node = match &node.machine {
        Some(machine) if !node.runs_every_seat => {
            cell.is_founded() && cell.seats.iter().any(|seat| seat.machine == *machine)
        }
        // Of several cells, one manifest can be for only one.
        _ if mesh.config.cells.len() > 1 => signed_image(cell, &manifest).is_ok(),
        _ => exists(&manifest)?,
    };
    if !runs_a_node {
        return Ok(false);
    }
    check_image(cell, &manifest, &node.image, &mut Default::default()).map(|()| true)
}
