//! Every group of stores that the operator has planned, and which has replaced which.

use crate::files::document::{Document, create_dir};
use crate::invalid;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tallyguard_protocol::group::{COPIES, StoreGroup};
use tallyguard_protocol::ids::PublicKey;

pub(crate) const STORES: &str = "stores";

/// A group never changes. One with other members replaces it, under a higher number.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorePlan {
    /// The first has the number 1, and each has the next.
    groups: Vec<PlannedGroup>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannedGroup {
    group: StoreGroup,
    replaces: Option<u32>,
}

impl Document for StorePlan {
    const FORMAT: &'static str = "plan of stores";
}

pub fn plan_path(mesh: &Path) -> PathBuf {
    mesh.join(STORES).join("plan.json")
}

/// Where the manifest of every host's store is, unless a flag or the config names another.
pub fn store_manifest_path(mesh: &Path) -> PathBuf {
    mesh.join(STORES).join("store.manifest")
}

impl StorePlan {
    /// It is empty until the first `stores plan`.
    pub fn read(mesh: &Path) -> Result<Self> {
        let path = plan_path(mesh);
        let plan = Self::load_if_there(&path)?.unwrap_or_default();
        for (number, PlannedGroup { group, replaces }) in (1..).zip(&plan.groups) {
            group.check().map_err(|why| invalid!("{path:?}: group {number} is unsound: {why}"))?;
            if group.number != number || replaces.is_some_and(|it| !(1..number).contains(&it)) {
                return Err(invalid!("{path:?}: group {} is out of its order", group.number));
            }
        }
        Ok(plan)
    }

    pub(crate) fn save(&self, mesh: &Path) -> Result<()> {
        create_dir(&mesh.join(STORES))?;
        self.replace(&plan_path(mesh))
    }

    /// Gives `group` the next number.
    pub(crate) fn add(&mut self, group: StoreGroup, replaces: Option<u32>) -> u32 {
        let number = self.groups.len() as u32 + 1;
        self.groups.push(PlannedGroup { group: StoreGroup { number, ..group }, replaces });
        number
    }

    /// Whether this has all of `other`'s groups, and perhaps later ones.
    pub(crate) fn extends(&self, other: &Self) -> bool {
        self.groups.starts_with(&other.groups)
    }

    pub fn group(&self, number: u32) -> Result<&StoreGroup> {
        let planned = number.checked_sub(1).and_then(|at| self.groups.get(at as usize));
        planned.map(|it| &it.group).ok_or_else(|| {
            invalid!(
                "the register names group {number} of stores, which {STORES}/plan.json lacks; \
                 merge in the mesh directory that planned it"
            )
        })
    }

    /// The group of that number, or the one that has since replaced it.
    pub fn latest(&self, number: u32) -> Result<&StoreGroup> {
        let mut latest = self.group(number)?;
        for later in &self.groups[number as usize..] {
            if later.replaces == Some(latest.number) {
                latest = &later.group;
            }
        }
        Ok(latest)
    }

    /// The group that this one of the plan's has replaced.
    pub fn predecessor(&self, group: &StoreGroup) -> Option<&StoreGroup> {
        let planned = self.groups.iter().find(|it| it.group.number == group.number)?;
        self.group(planned.replaces?).ok()
    }

    /// This one of the plan's, and then each that it has replaced.
    pub fn line<'a>(&'a self, group: &'a StoreGroup) -> impl Iterator<Item = &'a StoreGroup> {
        std::iter::successors(Some(group), |it| self.predecessor(it))
    }

    /// The zones in which the groups that have replaced this one of the plan's have other machines.
    pub fn zones_changed_since(&self, group: &StoreGroup) -> [bool; COPIES] {
        let is_later = |it: &&StoreGroup| self.line(it).skip(1).any(|it| it.number == group.number);
        group.zones_changed_by(Vec::from_iter(self.all().filter(is_later)))
    }

    /// Whether the machine has been in a group, and is in no current one.
    pub fn has_dropped(&self, machine: PublicKey) -> bool {
        let has_it = |group: &StoreGroup| group.zone_of(machine).is_some();
        self.all().any(has_it) && !self.current().any(has_it)
    }

    /// Those that nothing has replaced.
    pub fn current(&self) -> impl Iterator<Item = &StoreGroup> {
        let replaced =
            std::collections::BTreeSet::from_iter(self.groups.iter().map(|it| it.replaces));
        self.all().filter(move |group| !replaced.contains(&Some(group.number)))
    }

    pub fn all(&self) -> impl Iterator<Item = &StoreGroup> {
        self.groups.iter().map(|planned| &planned.group)
    }
}
