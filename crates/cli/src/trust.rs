//! What `attest` and `proof check` share: the flags that say whom to believe, and what they found.

use crate::failure::Failure;
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use tallyguard_channel::{ChannelError, Trust};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::manifests;
use tallyguard_pack::Invocation;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::{Hash, Lineage, MachineTag, PublicKey};
use tallyguard_protocol::manifest::{MeasuredFile, SignedManifest};
use tallyguard_protocol::token::Token;

const AUTHORITY: &str = "authority.json";

#[derive(clap::Args)]
pub struct TrustArgs {
    /// The fleet's root keys, with the folder `floors` beside them. The default is authority.json in the mesh directory.
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    /// The mesh directory, whose floors count too. Without --authority, the default is the current one.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_MESH")]
    mesh: Option<PathBuf>,
    /// Go on if there are no floors to read. A revoked machine is then believed.
    #[arg(long)]
    no_floors: bool,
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
    /// Believe any program of the fleet, though each can attest any text.
    #[arg(long, conflicts_with_all = ["program", "manifest"])]
    any_program: bool,
    /// Believe the owner of any volume, though a host can put a decoy in the place of yours.
    #[arg(long, conflicts_with_all = ["volume", "manifest"])]
    any_volume: bool,
    /// The digest of the image, files and arguments that must have run, as `manifest program` printed it.
    #[arg(long, value_name = "HEX", conflicts_with = "image")]
    release: Option<Hash>,
    /// The executable or pack that must have run, with exactly these further files and arguments.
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
    /// Fails unless the flags say whose word counts.
    pub fn require_names(&self) -> Result<(), Failure> {
        let has_program = self.program.is_some() || self.any_program;
        let has_volume = self.volume.is_some() || self.any_volume;
        if self.manifest.is_some() || has_program && has_volume {
            return Ok(());
        }
        Err(Failure::usage(
            "a decoy would pass too; give --program and --volume, or --manifest. To believe \
             whichever it is, give --any-program or --any-volume",
        ))
    }

    /// A mesh directory that is named must have the floors, and the authority then need not.
    fn authority_and_floors(&self) -> Result<Trust> {
        let in_mesh = self.mesh.as_ref().map(|mesh| mesh.join(AUTHORITY));
        let authority = self.authority.clone().or(in_mesh.clone()).unwrap_or(AUTHORITY.into());
        let mut trust = Trust::in_any_program(Authority::load(&authority)?);
        let needed = in_mesh.as_ref().unwrap_or(&authority);
        for file in BTreeSet::from([&authority, needed]) {
            match trust.add_floors_beside(file) {
                Err(ChannelError::NoFloors(_)) if self.no_floors || file != needed => {}
                Err(ChannelError::NoFloors(why)) => {
                    return Err(
                        Failure::usage(format!("{why}. To do without, give --no-floors")).into()
                    );
                }
                added => added.map_err(Failure::usage)?,
            }
        }
        Ok(trust)
    }

    pub fn load(&self) -> Result<Trust> {
        let mut trust = self.authority_and_floors()?;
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
        let Invocation { image, files, args } = Invocation::of(image, &self.files, &self.args);
        let files = manifests::measure_files(&files, &args)?;
        Ok(Some(manifests::digest(manifests::measure(&image)?, &files, &args)))
    }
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
