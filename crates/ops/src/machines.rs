//! Enrolling a machine.

use crate::document::{Document, ensure_absent, sync_parent};
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::path::Path;
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::ids::PublicKey;

/// Makes the secrets of a new machine, and records its public key under `name`.
pub fn enrol(mesh: &MeshDir, root: &PlatformRoot, name: &str, secrets: &Path) -> Result<PublicKey> {
    if root.public() != mesh.authority.platform_root {
        return Err(invalid!("this is not the platform root that the mesh was initialised with"));
    }
    let record = mesh.machine_path(name)?;
    ensure_absent(&record)?;
    ensure_absent(secrets)?;
    let enrolled = root.enrol(&mesh.authority);
    enrolled.save(secrets)?;
    // Secrets that may not be durable, or that no record names, must not look like an enrolment.
    let recorded = sync_parent(secrets).and_then(|()| enrolled.machine().create(&record));
    recorded.inspect_err(|_| drop(std::fs::remove_file(secrets)))?;
    Ok(enrolled.machine())
}
