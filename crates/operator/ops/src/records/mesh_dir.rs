//! The mesh directory: the config and the public documents. Machines get an export of it.
//!
//! ```text
//! tallyguard.toml   authority.json   volumes.json   volumes/XX.json   machines/NAME.pub
//! floors/           every-cell/floors/   floor-notes/   stores/plan.json   stores/store.manifest
//! cells/NAME/       rules.json  node.manifest  proposal.json  charter.json  charter-N.json
//!                   confirmation.json  refusal-KEY.json  floors/  receipts/  succession/
//!                   enrolment.json  enrolled-KEY.json  signed-by-KEY.json  tag@TAG.json
//! ```

use crate::cell::{Cell, RULES};
use crate::files::config::{CellConfig, Config, Name};
use crate::files::document::{
    Document, create_dir, create_file, ensure_absent, exists, is_directory, list,
};
use crate::files::keys;
use crate::records::floor_records;
use crate::records::register::Register;
use crate::{Invalid, invalid};
use anyhow::Result;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tallyguard_protocol::authority::{Authority, Signer};
use tallyguard_protocol::cell::{GenesisRules, Origin, check_roots};
use tallyguard_protocol::ids::{Lineage, PublicKey, Route, SeatId};

pub const CONFIG: &str = "tallyguard.toml";
pub const AUTHORITY: &str = "authority.json";
pub(crate) const CELLS: &str = "cells";
pub(crate) const MACHINES: &str = "machines";
/// Where a `dev` mesh keeps its keys, and the one by which it is known.
pub const THROWAWAY: &str = "throwaway";
pub const PLATFORM_ROOT: &str = "platform-root.key";

/// Keys that belong to another user count, and loading them says what is wrong.
pub fn has_throwaway_keys(mesh: &Path) -> bool {
    let dir = mesh.join(THROWAWAY);
    exists(&dir.join(PLATFORM_ROOT)).unwrap_or_else(|_| dir.is_dir())
}

#[derive(Debug, Clone)]
pub struct MeshDir {
    pub path: PathBuf,
    pub config: Config,
    pub authority: Authority,
}

/// Each cell that has a folder in the directory at `mesh`, whether or not the config lists it. They have no seats.
pub(crate) fn cells_on_file(mesh: &Path, authority: &Authority) -> Result<Vec<Cell>> {
    let mut cells = Vec::new();
    for dir in list(&mesh.join(CELLS))? {
        let name = dir.file_name().unwrap_or_default().to_string_lossy().parse::<Name>();
        if is_directory(&dir)? {
            let config = CellConfig { name: name.map_err(Invalid)?, seats: Vec::new() };
            cells.push(Cell::new(mesh, authority, &config));
        }
    }
    Ok(cells)
}

impl MeshDir {
    /// Starts the directory of a new mesh. A config that is already there is kept.
    pub fn init(path: &Path, authority: &Authority) -> Result<Self> {
        check_roots(authority).map_err(|error| invalid!("{error}"))?;
        ensure_absent(&path.join(AUTHORITY))?;
        create_dir(&path.join(MACHINES))?;
        if !exists(&path.join(CONFIG))? {
            create_file(&path.join(CONFIG), include_bytes!("template.toml"), false)?;
        }
        Register::create(path)?;
        authority.create(&path.join(AUTHORITY))?;
        Self::open(path)
    }

    pub fn open(path: &Path) -> Result<Self> {
        if !exists(&path.join(CONFIG))? {
            return Err(invalid!(
                "{path:?} is not a mesh directory: it has no {CONFIG}. Name one with --mesh, or \
                 make one with `tallyguard dev` or `tallyguard init`"
            ));
        }
        let mesh = Self {
            path: std::path::absolute(path)?,
            config: Config::load(&path.join(CONFIG))?,
            authority: Authority::load(&path.join(AUTHORITY))?,
        };
        let user = rustix::process::geteuid().as_raw();
        // Only as the owner, who must be able to add to the files. If it fails, the old one is read.
        for cell in mesh.cells() {
            if cell.dir.metadata().is_ok_and(|dir| dir.uid() == user) {
                _ = floor_records::split_single_file(&cell);
            }
        }
        Ok(mesh)
    }

    pub fn cells(&self) -> Vec<Cell> {
        let cell = |config| Cell::new(&self.path, &self.authority, config);
        self.config.cells.iter().map(cell).collect()
    }

    /// As [`cells_on_file`], but it passes over a folder whose name no cell can have.
    pub(crate) fn cell_folders(&self) -> Result<impl Iterator<Item = Cell>> {
        Ok(list(&self.path.join(CELLS))?.into_iter().filter_map(|dir| {
            let name = dir.file_name()?.to_str()?.parse().ok()?;
            Some(Cell::new(&self.path, &self.authority, &CellConfig { name, seats: Vec::new() }))
        }))
    }

    /// The cell of that name, or the only one.
    pub fn cell(&self, name: Option<&str>) -> Result<Cell> {
        let mut cells = self.cells();
        cells.retain(|cell| name.is_none_or(|name| *cell.name == *name));
        let known = || self.config.cells.iter().map(|cell| &*cell.name).collect::<Vec<_>>();
        match (<[Cell; 1]>::try_from(cells), name) {
            (Ok([cell]), _) => Ok(cell),
            (_, Some(name)) => Err(invalid!("{CONFIG} has no cell {name:?}; it has {:?}", known())),
            (Err(cells), None) if cells.is_empty() => Err(invalid!("{CONFIG} has no [[cell]] yet")),
            _ => Err(invalid!("choose one of the cells {:?} with --cell", known())),
        }
    }

    /// The cell of that name, or else every one that has a charter here. See
    /// [`crate::asking::gaps::every_cell`] for the others.
    pub fn founded_cells(&self, name: Option<&str>) -> Result<Vec<Cell>> {
        let founded: Vec<Cell> = self.cells().into_iter().filter(Cell::is_founded).collect();
        if name.is_some() || founded.is_empty() { Ok(vec![self.cell(name)?]) } else { Ok(founded) }
    }

    /// The cells of these names in the config's order, or with none, every one that has a charter here.
    pub fn founded_cells_among(&self, names: &[String]) -> Result<Vec<Cell>> {
        names.iter().try_for_each(|name| self.cell(Some(name))?.charter().map(drop))?;
        let mut cells = self.founded_cells(None)?;
        cells.retain(|cell| names.is_empty() || names.iter().any(|name| **name == *cell.name));
        Ok(cells)
    }

    /// The cell whose lineage starts with `route`.
    pub fn cell_on(&self, route: Route) -> Result<Cell> {
        let mut problem = invalid!(
            "no cell in {CONFIG} has the lineage {route}; put its [[cell]] back, or if the cell is \
             gone for good, create its gone- file"
        );
        for cell in self.cells() {
            match cell.rules() {
                Ok(rules) if rules.lineage().route() == route => return Ok(cell),
                Err(unreadable) if exists(&cell.rules_path()).unwrap_or(true) => {
                    problem = unreadable
                }
                _ => {}
            }
        }
        Err(problem)
    }

    /// Each cell in which volumes may have been created, also one that has since been given up.
    pub fn birthplaces(&self) -> Result<BTreeMap<Lineage, Origin>> {
        let mut origins = BTreeMap::new();
        for dir in list(&self.path.join(CELLS))? {
            if is_directory(&dir)?
                && let Some(rules) = GenesisRules::load_if_there(&dir.join(RULES))?
                && rules.authority == self.authority
            {
                origins.insert(rules.lineage(), rules.origin());
            }
        }
        Ok(origins)
    }

    /// What the manifest of a volume that was created in that cell must name.
    pub fn birthplace(&self, lineage: Lineage) -> Result<Origin> {
        self.birthplaces()?.remove(&lineage).ok_or_else(|| {
            invalid!(
                "no {CELLS}/NAME/{RULES} has the lineage {lineage:.16}, in which the volume was \
                 created; put that file back, even if the cell is gone"
            )
        })
    }

    /// The seat on `machine`, in the cell of that name or in the only one where it has a seat.
    pub fn seat_on(&self, machine: &Name, cell: Option<&str>) -> Result<(Cell, SeatId)> {
        let cells = if cell.is_some() { vec![self.cell(cell)?] } else { self.cells() };
        let mut seated = cells.into_iter().filter_map(|cell| {
            let seat = cell.seats.iter().find(|seat| seat.machine == *machine)?.id;
            Some((cell, seat))
        });
        match (seated.next(), seated.next()) {
            (Some(only), None) => Ok(only),
            (None, _) => Err(invalid!("{CONFIG} has no such seat with machine = \"{machine}\"")),
            _ => Err(invalid!("machine {machine} has seats in several cells; choose with --cell")),
        }
    }

    /// The public key of an enrolled machine.
    pub fn machine(&self, name: &str) -> Result<PublicKey> {
        let path = self.machine_path(name)?;
        if !exists(&path)? {
            return Err(invalid!(
                "machine {name} is not known here: there is no {path:?}; see `tallyguard machine \
                 enrol`"
            ));
        }
        PublicKey::load(&path)
    }

    /// The machine called `name`, or else the one that the config says this is.
    pub fn this_machine(&self, name: Option<Name>) -> Result<Name> {
        name.or_else(|| self.config.machine.clone()).ok_or_else(|| {
            invalid!("say which machine this is, with --machine, TALLYGUARD_MACHINE or {CONFIG}")
        })
    }

    pub fn machine_path(&self, name: &str) -> Result<PathBuf> {
        let name: Name = name.parse().map_err(Invalid)?;
        Ok(self.path.join(MACHINES).join(format!("{name}.pub")))
    }

    /// The signing key at `path`, or else the config's.
    pub fn signer(&self, path: Option<PathBuf>) -> Result<Signer> {
        keys::load_signer(&self.authority, &self.signer_path(path)?)
    }

    /// `flag`, or else where the config says that the signing key is.
    pub fn signer_path(&self, flag: Option<PathBuf>) -> Result<PathBuf> {
        self.choose_path(flag, &self.config.signing_key).ok_or_else(|| {
            invalid!("name the signing key, with --signing-key, TALLYGUARD_SIGNING_KEY or {CONFIG}")
        })
    }

    /// A path from a flag, or else from the config, where it counts from this directory.
    pub fn choose_path(&self, flag: Option<PathBuf>, config: &Option<PathBuf>) -> Option<PathBuf> {
        flag.or_else(|| config.as_ref().map(|path| self.path.join(path)))
    }
}
