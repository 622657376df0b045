//! Signing what platforms may launch: a cell's nodes, and one manifest for each volume.

use crate::cell::Cell;
use crate::document::{Document, create_dir};
use crate::mesh_dir::REGISTER;
use crate::register::{Home, Register};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::{CellRef, Origin};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::manifest::{Manifest, Program, Role, SignedManifest};

/// The longest name of a volume or a program, in bytes.
const MAX_NAME: usize = 255;
const MAX_FILE_STEM: usize = 200;
const ESCAPED_IN_FILE_NAMES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

impl Document for SignedManifest {
    const FORMAT: &'static str = "manifest";
}

/// One release of a program.
#[derive(Debug, Clone)]
pub struct Release {
    pub program: String,
    pub image: Hash,
    pub args: Vec<String>,
    pub security_version: u32,
}

impl Release {
    /// The manifest for a volume of `born_in`'s lineage, pinned to `cell`.
    pub fn manifest(&self, volume: &str, born_in: Origin, cell: CellRef) -> Manifest {
        Manifest {
            image: self.image,
            args: self.args.clone(),
            security_version: self.security_version,
            origin: born_in,
            role: Role::Program(Program {
                name: self.program.clone(),
                volume: volume.into(),
                cell,
            }),
        }
    }
}

/// What becomes of names that the register does not list.
#[derive(Debug, Clone, Copy)]
pub struct Newcomers<'a> {
    /// The owner says that they are new. An old copy of the register would look just the same.
    pub expected: bool,
    /// They are born here, or else spread over every founded cell.
    pub cell: Option<&'a str>,
}

pub fn measure(image: &Path) -> Result<Hash> {
    tallyguard_platform::measure(image).map_err(|error| invalid!("cannot read {image:?}: {error}"))
}

/// Signs a `tallyguard` binary to run as a node of `cell`.
pub fn sign_node(
    cell: &Cell,
    signer: &Signer,
    image: Hash,
    security_version: u32,
) -> Result<SignedManifest> {
    let (args, origin) = (vec!["enclave".into(), "node".into()], cell.rules()?.origin());
    Ok(signer.sign(Manifest { image, args, security_version, origin, role: Role::Node }))
}

/// Signs `release` for each volume, pinning the current identity of the cell that keeps it.
pub fn sign_programs(
    mesh: &MeshDir,
    signer: &Signer,
    release: &Release,
    volumes: &[String],
    newcomers: Newcomers,
) -> Result<Vec<SignedManifest>> {
    volumes.iter().chain([&release.program]).try_for_each(|name| check_name(name))?;
    let homes = register(mesh, volumes, newcomers)?;
    let mut pins = BTreeMap::new();
    for &home in &homes {
        if let Entry::Vacant(pin) = pins.entry(home) {
            let born_in = mesh.cell_on(home.born_in.route())?.rules()?.origin();
            pin.insert((born_in, mesh.cell_on(home.kept_by.route())?.charter()?.reference()));
        }
    }
    let placed: Vec<_> = volumes.iter().zip(&homes).collect();
    Ok(on_all_cores(&placed, |&(volume, home)| {
        let (born_in, cell) = pins[home].clone();
        signer.sign(release.manifest(volume, born_in, cell))
    }))
}

fn register(mesh: &MeshDir, volumes: &[String], newcomers: Newcomers) -> Result<Vec<Home>> {
    let Newcomers { expected, cell } = newcomers;
    let mut cells: Vec<Cell> = mesh.cells().into_iter().filter(Cell::is_founded).collect();
    if cell.is_some() || cells.is_empty() {
        cells = vec![mesh.cell(cell)?];
    }
    let lineage = |cell: &Cell| Ok(cell.charter()?.terms.rules.lineage());
    let lineages = cells.iter().map(lineage).collect::<Result<Vec<_>>>()?;
    Register::update(mesh, |register| {
        // With one cell, a name has one possible birthplace, whatever the register has lost.
        let may_be_placed = expected || mesh.config.cells.len() == 1;
        match volumes.iter().find(|name| !may_be_placed && register.home(name).is_none()) {
            Some(name) => Err(invalid!(
                "{REGISTER} does not list the volume {name:?}. If it has never had a manifest, add \
                 --new. If it has, this copy is out of date, and would make it a second, empty volume"
            )),
            None => Ok(register.place(volumes, &lineages)),
        }
    })
}

fn check_name(name: &str) -> Result<()> {
    if (1..=MAX_NAME).contains(&name.len()) {
        return Ok(());
    }
    let start: String = name.chars().take(40).collect();
    Err(invalid!("a name has 1 to {MAX_NAME} bytes, and {start:?} has {}", name.len()))
}

/// Replaces an earlier manifest at `path`, and nothing else.
pub fn write_node(path: &Path, manifest: &SignedManifest) -> Result<()> {
    match SignedManifest::load(path) {
        Ok(_) => manifest.replace(path),
        Err(_) => manifest.create(path),
    }
}

/// Writes each program manifest to its own file in `dir`, in place of any earlier release's.
pub fn write_all(dir: &Path, manifests: &[SignedManifest]) -> Result<()> {
    create_dir(dir)?;
    let write = |manifest: &SignedManifest| {
        let path = path_in(dir, &manifest.unverified().program()?.volume);
        // The rename hides half a file from a launch. A lost one can be signed again, so no sync.
        let staged = path.with_extension("part");
        let written = fs::write(&staged, manifest.to_text().as_bytes());
        written.and_then(|()| fs::rename(&staged, &path)).with_context(|| format!("{path:?}"))
    };
    on_all_cores(manifests, write).into_iter().collect()
}

/// The file for `volume`'s manifest. No name can lead out of `dir`, or share a file.
pub fn path_in(dir: &Path, volume: &str) -> PathBuf {
    let mut stem = utf8_percent_encode(volume, ESCAPED_IN_FILE_NAMES).to_string();
    if stem.len() > MAX_FILE_STEM {
        stem = format!("{stem:.128}~{}", Hash::of("tallyguard manifest file", volume));
    }
    dir.join(stem + ".manifest")
}

fn on_all_cores<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let shares = items.chunks(items.len().div_ceil(cores).max(1));
    in_parallel(shares, |share| share.iter().map(&work).collect::<Vec<_>>())
        .into_iter()
        .flatten()
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_volume_name_gets_its_own_file_inside_the_directory() {
        let (long, longer) = ("é".repeat(126), "é".repeat(127));
        let names = ["a", "../a", "/a", "..", "a b", "a%20b", "a\nb", &long, &longer];
        let paths = names.map(|name| path_in(Path::new("out"), name));
        for (at, path) in paths.iter().enumerate() {
            assert_eq!(path.parent(), Some(Path::new("out")));
            assert!(path.file_name().unwrap().len() <= 255 && !paths[..at].contains(path));
        }
    }
}
