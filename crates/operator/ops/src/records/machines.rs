//! Enrolling a machine.

use crate::cell::Cell;
use crate::files::document::{Document, ensure_absent, sync_parent};
use crate::records::floor_records;
use crate::records::withdrawals;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::path::Path;
use tallyguard_daemon::logging::say;
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::order::Action;

/// Makes the secrets of a new machine, and records its public key under `name`.
pub fn enrol(mesh: &MeshDir, root: &PlatformRoot, name: &str, secrets: &Path) -> Result<PublicKey> {
    if root.public() != mesh.authority.platform_root {
        return Err(invalid!("this is not the platform root that the mesh was initialised with"));
    }
    let record = mesh.machine_path(name)?;
    ensure_absent(&record)?;
    ensure_absent(secrets)?;
    let mut enrolled = root.enrol(&mesh.authority);
    enrolled.signer_floor = signer_floor(mesh)?;
    if let floor @ 1.. = enrolled.signer_floor {
        say(format_args!(
            "note: it will launch nothing that a key with a serial below {floor} signed"
        ));
    }
    enrolled.save(secrets)?;
    // Secrets that may not be durable, or that no record names, must not look like an enrolment.
    let recorded = sync_parent(secrets).and_then(|()| enrolled.machine().create(&record));
    recorded.inspect_err(|_| drop(std::fs::remove_file(secrets)))?;
    Ok(enrolled.machine())
}

/// A key that one cell still takes is still in use.
fn signer_floor(mesh: &MeshDir) -> Result<u32> {
    let cells = Vec::from_iter(mesh.cells().into_iter().filter(Cell::is_founded));
    let floor = |cell| Ok(floor_records::recorded(cell)?.unwrap_or_default().signer);
    let lowest =
        cells.iter().map(floor).collect::<Result<Vec<_>>>()?.into_iter().min().unwrap_or(0);
    let floor = Action::SignerFloor(lowest);
    // Earlier releases note only that some cell enforces a floor.
    if cells.len() > 1 || floor_records::for_later_cells(&mesh.path)?.signer < lowest {
        cells.iter().try_for_each(|cell| withdrawals::check(mesh, Some(cell), &floor))?;
    }
    Ok(lowest)
}
