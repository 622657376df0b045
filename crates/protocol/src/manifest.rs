//! What the owner allows a platform to launch.

use crate::authority::Delegated;
use crate::cell::{CellRef, Origin};
use crate::ids::{Hash, VolumeId};
use crate::signed::{Statement, Untrusted};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// See [`Hash::of_image`].
    pub image: Hash,
    /// The enclave's only arguments. They are signed because they choose what an image does.
    pub args: Vec<String>,
    /// Raised when a release fixes a flaw that older ones must not bring back.
    pub security_version: u32,
    /// A node's own lineage, or the one that a program's volume was born in.
    pub origin: Origin,
    pub role: Role,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Node,
    Program(Program),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Program {
    /// Shared by every release of the program; a security floor names it.
    pub name: String,
    pub volume: String,
    /// The only cell that the program believes, until that cell says the volume has moved.
    pub cell: CellRef,
}

impl Statement for Manifest {
    const KIND: &'static str = "manifest";
}

pub type SignedManifest = Delegated<Manifest>;

impl Manifest {
    pub fn program(&self) -> Result<&Program, Untrusted> {
        match &self.role {
            Role::Program(program) => Ok(program),
            Role::Node => Err(Untrusted::Role("a program")),
        }
    }

    pub fn volume_id(&self) -> Result<VolumeId, Untrusted> {
        Ok(VolumeId::new(self.origin.lineage(), &self.program()?.volume))
    }
}
