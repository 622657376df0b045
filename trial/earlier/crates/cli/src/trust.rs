//! What `attest` and `proof check` share: the flags that say whom to believe, and what they found.

use crate::args::MeshArg;
use crate::failure::Failure;
use anyhow::Result;
use serde::Serialize;
use std::fmt;
use std::path::{Path, PathBuf};
use tallyguard_channel::Trust;
use tallyguard_ops::files::document::{Document, exists};
use tallyguard_ops::manifests;
use tallyguard_ops::records::floor_records;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Hash, Lineage, MachineTag, PublicKey};
use tallyguard_protocol::manifest::{MeasuredFile, SignedManifest};
use tallyguard_protocol::token::Token;

#[derive(clap::Args)]
pub struct TrustArgs {
    /// The fleet's root keys. The default is authority.json in the mesh directory.
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    #[command(flatten)]
    mesh: MeshArg,
    /// The signed manifest that must have run: its program, volume, lineage and release.
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["program", "volume", "lineage", "release", "image"])]
    manifest: Option<PathBuf>,
    /// The program's name.
    #[arg(long, value_name = "NAME")]
    program: Option<String>,
    /// The volume's name.
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// The digest of the image, files and arguments that must have run, as `manifest program` printed it.
    #[arg(long, value_name = "HEX", conflicts_with = "image")]
    release: Option<Hash>,
    /// The executable that must have run, with exactly these further files and arguments.
    #[arg(long, value_name = "FILE")]
    image: Option<PathBuf>,
    /// With --image: a further file, such as a script. Name it among the arguments too.
    #[arg(long = "file", value_name = "FILE", requires = "image")]
    files: Vec<PathBuf>,
    /// The lineage that the volume was born in, as `cell define` printed it.
    #[arg(long, value_name = "HEX")]
    lineage: Option<Lineage>,
    /// Refuse a release below this security version.
    #[arg(long, value_name = "VERSION", default_value_t = 0)]
    min_security_version: u32,
    /// Refuse a manifest that a key with a lower serial signed.
    #[arg(long, value_name = "SERIAL", default_value_t = 0)]
    min_signer_serial: u32,
    /// Refuse a proof from the machine with this public key. It may be repeated.
    #[arg(long = "revoked-machine", value_name = "FILE")]
    revoked_machines: Vec<PathBuf>,
    /// With --image: the program's arguments.
    #[arg(last = true, requires = "image")]
    args: Vec<String>,
}

impl TrustArgs {
    pub fn authority(&self) -> PathBuf {
        self.authority.clone().unwrap_or(self.mesh.mesh.join("authority.json"))
    }

    pub fn load(&self) -> Result<Trust> {
        let mut trust = Trust::in_any_program(Authority::load(&self.authority())?);
        trust.floors = floors_in(&self.mesh.mesh)?;
        for key in &self.revoked_machines {
            trust.floors.revoked.insert(MachineTag::new(PublicKey::load(key)?));
        }
        (trust.program, trust.volume) = (self.program.clone(), self.volume.clone());
        (trust.lineage, trust.release) = (self.lineage, self.release()?);
        trust.min_security_version = self.min_security_version;
        trust.min_signer_serial = self.min_signer_serial;
        if let Some(path) = &self.manifest {
            trust.pin(SignedManifest::load(path)?.unverified()).map_err(Failure::usage)?;
        }
        Ok(trust)
    }

    /// The digest that the flags pin, if they do.
    fn release(&self) -> Result<Option<Hash>> {
        let Some(image) = &self.image else { return Ok(self.release) };
        let files = manifests::measure_files(&self.files, &self.args)?;
        Ok(Some(manifests::digest(manifests::measure(image)?, &files, &self.args)))
    }
}

/// With --authority no mesh directory is needed, but one that is named must be there.
fn floors_in(mesh: &Path) -> Result<FloorLevels> {
    let has = |name| exists(&mesh.join(name));
    if mesh != Path::new(".") && !has("authority.json")? && !has("cells")? {
        let why = format!("{mesh:?} is not a mesh directory, so its revocations cannot be read");
        return Err(Failure::usage(why).into());
    }
    floor_records::highest_in_any_cell(mesh)
}

#[derive(Serialize)]
pub struct LaunchFacts {
    pub program: String,
    pub volume: String,
    pub lineage: Lineage,
    /// Of the next three together.
    release: Hash,
    image: Hash,
    files: Vec<MeasuredFile>,
    args: Vec<String>,
    security_version: u32,
    signer_serial: u32,
    machine: PublicKey,
}

impl LaunchFacts {
    /// Of a token that has been verified.
    pub fn of(token: &Token) -> Result<Self> {
        let identity = token.unverified();
        let (manifest, program) = (identity.manifest, identity.manifest.program()?);
        Ok(Self {
            program: program.name.clone(),
            volume: program.volume.clone(),
            lineage: manifest.origin.lineage(),
            release: manifest.release(),
            image: manifest.image,
            files: manifest.files().to_vec(),
            args: manifest.args.clone(),
            security_version: manifest.security_version,
            signer_serial: identity.signer_serial,
            machine: identity.machine,
        })
    }
}

impl fmt::Display for LaunchFacts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "  lineage           {}", self.lineage)?;
        writeln!(f, "  release           {}", self.release)?;
        writeln!(f, "  image             {}", self.image)?;
        for MeasuredFile { name, hash } in &self.files {
            writeln!(f, "  file              {hash} {name:?}")?;
        }
        writeln!(f, "  arguments         {:?}", self.args)?;
        writeln!(f, "  security version  {}", self.security_version)?;
        writeln!(f, "  signer serial     {}", self.signer_serial)?;
        write!(f, "  machine           {}", self.machine)
    }
}
