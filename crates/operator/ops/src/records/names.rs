//! The names behind the ids that cells report. An id that the mesh directory does not know stands
//! for itself, in hex.

use crate::MeshDir;
use crate::files::document::Document;
use crate::records::mesh_dir::MACHINES;
use crate::records::register::Register;
use anyhow::{Context, Result};
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::hash::Hash;
use tallyguard_protocol::ids::{MachineTag, ProgramId, PublicKey, VolumeId};

pub struct Names {
    register: Register,
    machines: HashMap<MachineTag, String>,
    programs: HashMap<ProgramId, String>,
    volumes: HashMap<VolumeId, String>,
}

impl Names {
    /// It knows no volume's name until [`Self::look_up_volumes`].
    pub fn read(mesh: &MeshDir) -> Result<Self> {
        let register = Register::read(&mesh.path)?;
        let programs = register.releases().map(|(name, _)| (ProgramId::new(name), name.into()));
        let programs = programs.collect();
        Ok(Self { register, machines: machines(mesh)?, programs, volumes: HashMap::new() })
    }

    /// Learns the names of these volumes, and forgets those of any others.
    pub fn look_up_volumes(&mut self, ids: impl Iterator<Item = VolumeId>) -> Result<()> {
        self.volumes = self.register.names_of(&HashSet::from_iter(ids))?;
        Ok(())
    }

    /// The name of the registered volume with this name or id.
    pub fn find_volume(&mut self, text: &str) -> Result<Option<String>> {
        if self.register.get(text)?.is_some() {
            return Ok(Some(text.into()));
        }
        let Ok(id) = text.parse() else { return Ok(None) };
        Ok(self.register.names_of(&[id].into())?.remove(&id))
    }

    /// The enrolled machine with this name, id or public key.
    pub fn find_machine(&self, text: &str) -> Option<MachineTag> {
        let named = self.machines.iter().find(|(_, name)| *name == text).map(|(&id, _)| id);
        named.or(machine_id(text).filter(|id| self.machines.contains_key(id)))
    }

    pub fn volume(&self, id: VolumeId) -> String {
        name_or_id(&self.volumes, id)
    }

    pub fn program(&self, id: ProgramId) -> String {
        name_or_id(&self.programs, id)
    }

    pub fn machine(&self, id: MachineTag) -> String {
        name_or_id(&self.machines, id)
    }
}

/// The machine with this id or public key, whether or not it is known here.
pub fn machine_id(text: &str) -> Option<MachineTag> {
    text.parse().or_else(|_| text.parse().map(MachineTag::new)).ok()
}

fn name_or_id<I: Hash + Eq + Display>(names: &HashMap<I, String>, id: I) -> String {
    names.get(&id).cloned().unwrap_or_else(|| id.to_string())
}

fn machines(mesh: &MeshDir) -> Result<HashMap<MachineTag, String>> {
    let (dir, mut machines) = (mesh.path.join(MACHINES), HashMap::new());
    for file in dir.read_dir().with_context(|| format!("cannot list {dir:?}"))? {
        let file = file?;
        if let Some(name) = file.file_name().to_str().and_then(|it| it.strip_suffix(".pub")) {
            machines.insert(MachineTag::new(PublicKey::load(&file.path())?), name.to_owned());
        }
    }
    Ok(machines)
}
