//! Which launches a client believes.

use crate::error::ChannelError;
use crate::trust_files::{floors_beside, is_there, read};
use std::path::Path;
use tallyguard_sdk::protocol::{
    Authority, EnclaveSigned, FloorLevels, Hash, Lineage, Manifest, Statement,
};

/// Whom a client means to talk to. A field that is `None` admits any.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct Trust {
    /// The fleet's root keys and platform root.
    pub authority: Authority,
    /// The releases, signing keys and machines that the operator has shut out.
    pub floors: FloorLevels,
    /// The program's name in its manifest.
    pub program: Option<String>,
    /// The volume's name.
    pub volume: Option<String>,
    /// The lineage that the volume was born in.
    pub lineage: Option<Lineage>,
    /// The digest of the image, the files and the arguments, as `manifest program` prints it.
    pub release: Option<Hash>,
    /// Releases of a lower security version are not believed.
    pub min_security_version: u32,
    /// Manifests signed by an earlier signing key are not believed.
    pub min_signer_serial: u32,
}

impl Trust {
    /// `path` is the mesh's `authority.json`, or a directory that holds it. The floors and revocations
    /// are those in the folder `floors` beside that file, and in each cell's.
    ///
    /// # Errors
    /// [`ChannelError::NoFloors`] if that folder is missing, and [`ChannelError::BadArgument`] if any of
    /// those files cannot be read.
    pub fn load(path: &Path, program: &str, volume: &str) -> Result<Self, ChannelError> {
        let file = if path.is_dir() { &path.join("authority.json") } else { path };
        let mut trust = Self::in_any_program(read(file, "authority")?);
        (trust.program, trust.volume) = (Some(program.into()), Some(volume.into()));
        trust.add_floors_beside(file).map(|()| trust)
    }

    /// Reads the folder `floors` beside the file `authority`, as after the operator has added to it.
    ///
    /// # Errors
    /// Those of [`Self::load`], and [`ChannelError::BadArgument`] if that file is another mesh's.
    pub fn add_floors_beside(&mut self, authority: &Path) -> Result<(), ChannelError> {
        if is_there(authority)? && read::<Authority>(authority, "authority")? != self.authority {
            let why = format!("{authority:?} is another mesh's, and so are the floors beside it");
            return Err(ChannelError::BadArgument(why));
        }
        floors_beside(authority).map(|found| self.floors.raise_to(&found))
    }

    /// Believes every program and volume of the fleet, even on a revoked machine, until its fields say more.
    pub fn in_any_program(authority: Authority) -> Self {
        Self {
            authority,
            floors: FloorLevels::default(),
            program: None,
            volume: None,
            lineage: None,
            release: None,
            min_security_version: 0,
            min_signer_serial: 0,
        }
    }

    /// Believes only that manifest's code on its volume, even if it has been signed again since.
    ///
    /// # Errors
    /// [`ChannelError::BadArgument`] if it is a node's.
    pub fn pin(&mut self, manifest: &Manifest) -> Result<(), ChannelError> {
        let program = manifest.program().map_err(|it| ChannelError::BadArgument(it.to_string()))?;
        (self.program, self.volume) = (Some(program.name.clone()), Some(program.volume.clone()));
        (self.lineage, self.release) = (Some(manifest.origin.lineage()), Some(manifest.release()));
        self.min_security_version = self.min_security_version.max(manifest.security_version);
        Ok(())
    }

    /// What a launch has said, if it is one to believe.
    ///
    /// # Errors
    /// A sentence that says which check failed.
    pub fn verify<'s, T: Statement>(&self, signed: &'s EnclaveSigned<T>) -> Result<&'s T, String> {
        let (launch, statement) = signed.verify(&self.authority).map_err(|it| it.to_string())?;
        let manifest = launch.manifest;
        let program = manifest.program().map_err(|it| it.to_string())?;
        let expected = tallyguard_sdk::Expected {
            authority: &self.authority,
            floors: &self.floors,
            cell: self.lineage.unwrap_or(manifest.origin.lineage()),
            program: self.program.as_ref().unwrap_or(&program.name),
            volume: self.volume.as_ref().unwrap_or(&program.volume),
            min_security_version: self.min_security_version,
            min_signer_serial: self.min_signer_serial,
        };
        expected.admit(&launch).map_err(|it| it.to_string())?;
        let is_its_release = self.release.is_none_or(|it| it == manifest.release());
        if is_its_release {
            Ok(statement)
        } else {
            Err("it ran another image, file or argument".into())
        }
    }
}
