//! What it takes to launch a program against a local mesh, from its directory alone.

use anyhow::Result;
use std::path::Path;
use tallyguard_ops::files::config::{Address, Name};
use tallyguard_ops::manifests::{self, Release};
use tallyguard_ops::{MeshDir, invalid};
use tallyguard_protocol::ids::PublicKey;

/// The machine that programs run on, and its agent.
pub struct ProgramHost {
    pub machine: PublicKey,
    pub agent: Address,
}

impl ProgramHost {
    pub fn of(mesh: &MeshDir) -> Result<Self> {
        Self::on(mesh, None)
    }

    /// With `machine` in place of the one that the config names.
    pub fn on(mesh: &MeshDir, machine: Option<Name>) -> Result<Self> {
        let agent = mesh.config.agent.listen.clone();
        Ok(Self {
            machine: mesh.machine(&mesh.this_machine(machine)?)?,
            agent: agent.ok_or_else(|| invalid!("the config has no `listen` under [agent]"))?,
        })
    }
}

/// One of the programs that are built into the `tallyguard` binary at `image`.
pub fn sample_release(program: &str, image: &Path) -> Result<Release> {
    Ok(Release {
        program: program.into(),
        image: manifests::measure(image)?,
        args: vec!["enclave".into(), program.into()],
        files: Vec::new(),
        security_version: 1,
    })
}
