//! What the operator allows a platform to launch.

use crate::authority::Delegated;
use crate::cell::{CellRef, Origin};
use crate::group::Copies;
use crate::ids::{Hash, VolumeId};
use crate::limits::Limits;
use crate::signed::{Statement, Untrusted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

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
    /// A kind of its own, so that a manifest without files keeps its bytes and its signature, and
    /// so that a platform which would not measure the files cannot read the manifest.
    ProgramWithFiles(Program, Vec<MeasuredFile>),
    /// A program whose volume is kept by stores. No platform or node of release 0.6 reads it.
    ProgramWithCopies(Program, Vec<MeasuredFile>, Copies),
    /// Keeps copies of volumes, for any cell of the mesh. It gets no volume's key.
    Store,
    /// A program with one copy, whose boot does not first read the whole volume.
    ProgramThatChecksLater(Program, Vec<MeasuredFile>),
}

/// The name under which a cell keeps the floor on stores' security versions.
pub const STORE_PROGRAM: &str = "tallyguard-store";

/// No manifest names more files. Their names and hashes must fit in a handshake.
pub const MAX_FILES: usize = 8;

/// A file that a launch runs beside its image, such as an interpreter's script.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MeasuredFile {
    /// The platform replaces each argument that equals this with the path of its own copy.
    pub name: String,
    /// See [`Hash::of_image`].
    pub hash: Hash,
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

    fn is_within(&self, limits: &Limits) -> bool {
        // Copies take room in stores that other keys' volumes share.
        self.copies().is_none()
            && self.program().is_ok_and(|it| limits.allow_launch(&it.name, &it.volume))
    }
}

pub type SignedManifest = Delegated<Manifest>;

/// One hash of all that a program runs. An image alone may be only an interpreter.
pub fn digest(image: Hash, files: &[MeasuredFile], args: &[String]) -> Hash {
    // Their order decides nothing, since arguments refer to them by name.
    let files = BTreeSet::from_iter(files.iter().map(|file| (&file.name, file.hash)));
    Hash::of("tallyguard release", &(image, files, args))
}

impl Manifest {
    /// See [`digest`].
    pub fn release(&self) -> Hash {
        digest(self.image, self.files(), &self.args)
    }

    pub fn program(&self) -> Result<&Program, Untrusted> {
        match &self.role {
            Role::Program(program)
            | Role::ProgramWithFiles(program, _)
            | Role::ProgramWithCopies(program, ..)
            | Role::ProgramThatChecksLater(program, _) => Ok(program),
            Role::Node | Role::Store => Err(Untrusted::Role("a program")),
        }
    }

    pub fn files(&self) -> &[MeasuredFile] {
        match &self.role {
            Role::ProgramWithFiles(_, files)
            | Role::ProgramWithCopies(_, files, _)
            | Role::ProgramThatChecksLater(_, files) => files,
            Role::Node | Role::Store | Role::Program(_) => &[],
        }
    }

    /// The same manifest, with these copies if there are any and it is a program's.
    pub fn with_copies(self, copies: Option<Copies>) -> Self {
        let Some((program, copies)) = self.program().ok().zip(copies) else { return self };
        Self { role: Role::ProgramWithCopies(program.clone(), self.files().into(), copies), ..self }
    }

    pub fn copies(&self) -> Option<&Copies> {
        match &self.role {
            Role::ProgramWithCopies(.., copies) => Some(copies),
            _ => None,
        }
    }

    /// The same manifest, with the waiver if it is `wanted` and for a program with one copy.
    pub fn checking_later(self, wanted: bool) -> Self {
        let Some(program) = self.program().ok().filter(|_| wanted && self.copies().is_none())
        else {
            return self;
        };
        Self { role: Role::ProgramThatChecksLater(program.clone(), self.files().into()), ..self }
    }

    /// Whether the operator has waived the reading of the whole volume before a boot claims it.
    pub fn checks_later(&self) -> bool {
        matches!(self.role, Role::ProgramThatChecksLater(..))
    }

    pub fn volume_id(&self) -> Result<VolumeId, Untrusted> {
        Ok(VolumeId::new(self.origin.lineage(), &self.program()?.volume))
    }
}
