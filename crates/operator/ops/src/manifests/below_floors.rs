//! Manifests that a floor in the mesh directory shuts out.

use crate::cell::Cell;
use crate::files::document::Document;
use crate::manifests::path_in;
use crate::records::floor_records;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::path::Path;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::manifest::SignedManifest;

/// A node runs on with such a manifest on its disk, and then does not come back from a crash.
pub fn check_node(cell: &Cell, signer: &Signer, version: u32) -> Result<()> {
    let floors = floor_records::owed_by(cell)?;
    let serial = signer.delegation.unverified().serial;
    if version < floors.node || serial < floors.signer {
        return Err(invalid!(
            "cell {} admits only nodes of security version {} or later, signed by a key with serial \
             {} or later, so one with this manifest could not start",
            cell.name,
            floors.node,
            floors.signer
        ));
    }
    Ok(())
}

/// Refuses to put a manifest that cannot boot in place of one in `dir` that can. Returns how many
/// cannot boot.
pub fn check_programs(mesh: &MeshDir, manifests: &[SignedManifest], dir: &Path) -> Result<usize> {
    let mut count = 0;
    for cell in mesh.founded_cells(None)? {
        let route = cell.rules()?.lineage().route();
        let floors = floor_records::owed_by(&cell)?;
        for manifest in manifests.iter().filter(|it| is_below(it, &floors)) {
            let program = manifest.unverified().program()?;
            if program.cell.route != route {
                continue;
            }
            let path = path_in(dir, &program.volume);
            if SignedManifest::load_if_sound(&path)?.is_some_and(|it| !is_below(&it, &floors)) {
                return Err(invalid!(
                    "this security version or signing key is below the floors of cell {}, and \
                     {path:?} meets them, so no manifest was replaced",
                    cell.name
                ));
            }
            count += 1;
        }
    }
    Ok(count)
}

fn is_below(signed: &SignedManifest, floors: &FloorLevels) -> bool {
    let manifest = signed.unverified();
    let floor = manifest.program().ok().and_then(|program| floors.programs.get(&program.name));
    signed.delegation().serial < floors.signer || Some(&manifest.security_version) < floor
}
