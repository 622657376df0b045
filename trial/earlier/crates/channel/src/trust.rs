//! Which launches a client believes.

use crate::error::ChannelError;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use tallyguard_sdk::protocol::{
    Authority, EnclaveSigned, FloorLevels, Hash, Lineage, MachineTag, Manifest, Statement,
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
    /// are those in the folder `floors` beside that file, if there is one, and in each cell's.
    ///
    /// # Errors
    /// [`ChannelError::BadArgument`] if any of those files cannot be read, or if it is a machine's copy
    /// of the mesh directory that has not been given `floors`.
    pub fn load(path: &Path, program: &str, volume: &str) -> Result<Self, ChannelError> {
        let file = if path.is_dir() { &path.join("authority.json") } else { path };
        let mut trust = Self::in_any_program(read(file, "authority")?);
        (trust.program, trust.volume) = (Some(program.into()), Some(volume.into()));
        trust.add_floors_beside(file).map(|()| trust)
    }

    /// Reads the folder `floors` beside the file `authority`, as after the operator has added to it.
    ///
    /// # Errors
    /// Those of [`Self::load`].
    pub fn add_floors_beside(&mut self, authority: &Path) -> Result<(), ChannelError> {
        let floors = authority.with_file_name("floors");
        if is_there(&authority.with_file_name("exported")) && !is_there(&floors) {
            let why =
                "a machine's copy of the mesh directory has none; copy the workstation's there";
            return Err(unreadable(&floors, why));
        }
        let mut files = entries(&floors)?;
        // A mesh directory has pending orders, and those of early releases, only under their cells.
        for cell in entries(&authority.with_file_name("cells"))? {
            files.extend(entries(&cell.join("floors"))?);
            files.extend(Some(cell.join("floors.json")).filter(|it| is_there(it)));
        }
        for file in files.iter().filter(|file| file.extension().is_some_and(|it| it == "json")) {
            self.floors.raise_to(&read(file, "floors")?);
        }
        Ok(())
    }

    /// Believes every program of the fleet, until its fields say more.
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
        let (manifest, floors) = (launch.manifest, &self.floors);
        let program = manifest.program().map_err(|it| it.to_string())?;
        let expected = tallyguard_sdk::Expected {
            authority: &self.authority,
            cell: self.lineage.unwrap_or(manifest.origin.lineage()),
            program: self.program.as_ref().unwrap_or(&program.name),
            volume: self.volume.as_ref().unwrap_or(&program.volume),
            min_security_version: self.min_security_version,
            min_signer_serial: self.min_signer_serial,
        };
        expected.admit(&launch).map_err(|it| it.to_string())?;
        let checks = [
            (
                !floors.revoked.contains(&MachineTag::new(launch.machine)),
                "its machine has been revoked",
            ),
            (launch.signer_serial >= floors.signer, "the key that signed its manifest is retired"),
            (
                floors.programs.get(&program.name) <= Some(&manifest.security_version),
                "its release is below the program's floor",
            ),
            (
                self.release.is_none_or(|it| it == manifest.release()),
                "it ran another image, file or argument",
            ),
        ];
        checks.iter().find(|(holds, _)| !holds).map_or(Ok(statement), |(_, why)| Err((*why).into()))
    }
}

fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

/// A folder that is not there has none.
fn entries(dir: &Path) -> Result<Vec<PathBuf>, ChannelError> {
    if !is_there(dir) {
        return Ok(Vec::new());
    }
    let paths = dir.read_dir().and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    paths.map_err(|why| unreadable(dir, why))
}

/// Each body refuses fields that it does not know, so a later version cannot be misread.
fn read<T: DeserializeOwned>(path: &Path, wanted: &str) -> Result<T, ChannelError> {
    #[derive(Deserialize)]
    struct Document {
        format: String,
        body: serde_json::Value,
    }
    let text = std::fs::read_to_string(path).map_err(|why| unreadable(path, why))?;
    let document = serde_json::from_str(text.trim_start_matches('\u{feff}'));
    let Document { format, body } = document.map_err(|why| unreadable(path, why))?;
    if format != wanted {
        return Err(unreadable(path, format_args!("it holds a {format:?}, not the {wanted}")));
    }
    T::deserialize(body).map_err(|why| unreadable(path, why))
}

fn unreadable(path: &Path, why: impl Display) -> ChannelError {
    ChannelError::BadArgument(format!("cannot read {path:?}: {why}"))
}
