//! Which cell each volume was born in, and which keeps it now.
//!
//! A volume's id and sealing key come from the cell of its birth. A manifest that named another
//! would start a second, empty volume of the same name, so a birthplace is recorded before any
//! manifest for it is signed, and never changes.

use crate::MeshDir;
use crate::document::Document;
use crate::mesh_dir::REGISTER;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use tallyguard_protocol::ids::Lineage;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Home {
    pub born_in: Lineage,
    pub kept_by: Lineage,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Group>", into = "Vec<Group>")]
pub struct Register(BTreeMap<String, Home>);

/// The stored form, which spells each pair of lineages once.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    home: Home,
    volumes: Vec<String>,
}

impl Document for Register {
    const FORMAT: &'static str = "volume register";
}

impl Register {
    pub fn read(mesh: &MeshDir) -> Result<Self> {
        Self::load(&mesh.path.join(REGISTER))
    }

    /// Changes the register durably, one process at a time.
    pub fn update<T>(mesh: &MeshDir, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let lock = File::open(&mesh.path).and_then(|dir| dir.lock().map(|()| dir));
        let _lock = lock.with_context(|| format!("cannot lock {:?}", mesh.path))?;
        let mut register = Self::read(mesh)?;
        let before = register.clone();
        let outcome = change(&mut register)?;
        if register != before {
            register.replace(&mesh.path.join(REGISTER))?;
        }
        Ok(outcome)
    }

    pub fn home(&self, volume: &str) -> Option<Home> {
        self.0.get(volume).copied()
    }

    /// Each volume's home. A new one goes to whichever of `cells` keeps the fewest.
    pub fn place(&mut self, volumes: &[String], cells: &[Lineage]) -> Vec<Home> {
        let kept = |cell| self.0.values().filter(|home| home.kept_by == cell).count();
        let mut loads: Vec<_> = cells.iter().map(|&cell| (kept(cell), cell)).collect();
        let mut birthplace = || {
            let emptiest = loads.iter_mut().min_by_key(|(load, _)| *load);
            let (load, cell) = emptiest.expect("the caller names at least one cell");
            *load += 1;
            Home { born_in: *cell, kept_by: *cell }
        };
        let mut place = |name: &String| *self.0.entry(name.clone()).or_insert_with(&mut birthplace);
        volumes.iter().map(&mut place).collect()
    }

    pub fn record_move(&mut self, volume: &str, to: Lineage) {
        if let Some(home) = self.0.get_mut(volume) {
            home.kept_by = to;
        }
    }
}

impl From<Vec<Group>> for Register {
    fn from(groups: Vec<Group>) -> Self {
        let entries = |Group { home, volumes }| volumes.into_iter().map(move |name| (name, home));
        Self(groups.into_iter().flat_map(entries).collect())
    }
}

impl From<Register> for Vec<Group> {
    fn from(register: Register) -> Self {
        let mut groups = BTreeMap::<Home, Vec<String>>::new();
        for (volume, home) in register.0 {
            groups.entry(home).or_default().push(volume);
        }
        groups.into_iter().map(|(home, volumes)| Group { home, volumes }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cell_takes_the_new_volumes_and_no_birthplace_changes() {
        let (old, new) = (Lineage([1; 32]), Lineage([2; 32]));
        let names: Vec<String> = (0..10).map(|number| format!("v{number}")).collect();
        let mut register = Register::default();
        register.place(&names[..4], &[old]);
        register.record_move("v0", new);
        let mut register: Register = serde_json::from_value(serde_json::json!(register)).unwrap();

        let homes = register.place(&names, &[new, old]);
        assert!(homes[..4].iter().all(|home| home.born_in == old));
        assert_eq!(homes[0].kept_by, new);
        assert_eq!(homes.iter().filter(|home| home.kept_by == new).count(), 5);
    }
}
