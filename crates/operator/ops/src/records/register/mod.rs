//! Each volume's birthplace, present cell and program, and what has been signed for it.
//!
//! A volume's id and sealing key come from the cell of its birth. A manifest that named another
//! would start a second, empty volume of the same name, so a birthplace is recorded before any
//! manifest for it is signed, and never changes.

mod files;
mod move_times;

use crate::files::spelling::{self, NewNames};
use crate::records::exported::check_is_whole;
use anyhow::{Context, Result};
use files::RegisterFiles;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::naming::EntryTicket;
use tallyguard_protocol::order::MovingVolume;

pub(crate) const REGISTER: &str = "volumes.json";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Home {
    pub born_in: Lineage,
    pub kept_by: Lineage,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegisterEntry {
    pub home: Home,
    /// The cell that it last moved from.
    pub came_from: Option<Lineage>,
    /// When a directory learnt of that move, in Unix milliseconds, but always later than the move before.
    /// A merge goes by it. If a clock misleads that, the cells' redirects still lead to the volume.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_at: Option<u64>,
    /// None if only release 0.1 or a verifier has had a manifest for it.
    pub program: Option<String>,
    /// The highest that a manifest of its program has had.
    pub security_version: u32,
    /// The serial of the newest key that has signed such a manifest.
    pub signer_serial: u32,
    /// What was last signed, if it has copies and has not been retired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<SignedCopies>,
    /// The ticket of the `--request` that created it. A shard keeps it beside the entry, which many share.
    #[serde(skip)]
    pub request: Option<EntryTicket>,
}

/// What has been signed. Which group the volume has is for its head to say.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedCopies {
    /// The number in the plan of stores of the last group that it was signed for.
    pub group: u32,
    /// That of the first. Until the head names a group, a manifest for this one can still claim the volume.
    pub first_group: u32,
    pub space: u64,
}

/// A registered volume with copies.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RegisteredCopies {
    pub name: String,
    pub home: Home,
    pub copies: SignedCopies,
}

impl RegisteredCopies {
    pub fn id(&self) -> VolumeId {
        VolumeId::new(self.home.born_in, &self.name)
    }
}

impl RegisterEntry {
    pub fn new(home: Home) -> Self {
        Self {
            home,
            came_from: None,
            moved_at: None,
            program: None,
            security_version: 0,
            signer_serial: 0,
            copies: None,
            request: None,
        }
    }
}

/// It reads only the files that the names asked about are in.
pub struct Register(RegisterFiles);

/// What [`Register::unite`] found.
#[derive(Default)]
pub(crate) struct United {
    /// How many entries, of volumes or programs, it added or raised.
    pub changed: usize,
    pub added: Vec<String>,
    /// The volumes of which the other register has a later move.
    pub moved: Vec<String>,
    /// Those that still have another present cell or program there.
    pub differing: Vec<String>,
    /// The names that have another birthplace there.
    pub born_twice: Vec<String>,
}

impl Register {
    /// What it consists of, in a mesh directory.
    pub(crate) const PARTS: [&str; 2] = [REGISTER, files::SHARDS];

    /// Starts an empty register in a new mesh directory, unless it has one.
    pub(crate) fn create(mesh: &Path) -> Result<()> {
        RegisterFiles::create(mesh)
    }

    pub fn read(mesh: &Path) -> Result<Self> {
        RegisterFiles::open(mesh).map(Self)
    }

    /// Changes the register durably, one process at a time. A `change` that fails is not kept.
    pub fn update<T>(mesh: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        check_is_whole(mesh)?;
        let lock = File::open(mesh).and_then(|dir| dir.lock().map(|()| dir));
        let _lock = lock.with_context(|| format!("cannot lock {mesh:?}"))?;
        let mut register = Self::read(mesh)?;
        let outcome = change(&mut register)?;
        register.0.save().map(|()| outcome)
    }

    /// Reads every file, and fails if one is missing or damaged.
    pub fn check(mesh: &Path) -> Result<()> {
        Self::read(mesh)?.count(|_| false).map(drop)
    }

    pub fn get(&mut self, volume: &str) -> Result<Option<RegisterEntry>> {
        self.0.get(volume)
    }

    pub fn set(&mut self, volume: &str, entry: RegisterEntry) -> Result<()> {
        self.0.set(volume, entry)
    }

    /// How many volumes are `wanted`. It reads the whole register.
    pub fn count(&self, wanted: impl Fn(&RegisterEntry) -> bool + Sync) -> Result<usize> {
        Ok(self.0.scan(|_, entry| wanted(entry).then_some(()))?.len())
    }

    /// The names of those of `ids` that are registered. It reads the whole register.
    pub fn names_of(&self, ids: &HashSet<VolumeId>) -> Result<HashMap<VolumeId, String>> {
        let named = self.0.scan(|name, entry| {
            let id = VolumeId::new(entry.home.born_in, name);
            ids.contains(&id).then(|| (id, name.to_owned()))
        })?;
        Ok(named.into_iter().collect())
    }

    /// What `pick` makes of each volume's entry, by the volume's id. It reads the whole register.
    pub(crate) fn by_id<T: Send>(
        &self,
        pick: impl Fn(&RegisterEntry) -> Option<T> + Sync,
    ) -> Result<HashMap<VolumeId, T>> {
        let picked = self.0.scan(|name, entry| {
            pick(entry).map(|picked| (VolumeId::new(entry.home.born_in, name), picked))
        })?;
        Ok(picked.into_iter().collect())
    }

    /// Refuses volumes' names that it lacks, if one could pass for another.
    pub(crate) fn check_spelling_of_volumes(&mut self, unlisted: &[&String]) -> Result<()> {
        if unlisted.is_empty() {
            return Ok(());
        }
        let new = NewNames::check("volume", unlisted.iter().map(|name| name.as_str()))?;
        for name in unlisted {
            for stray in spelling::with_stray_ends(name) {
                if self.get(&stray)?.is_some() {
                    return Err(spelling::twin_error("volume", name, &stray));
                }
            }
        }
        let twin = |known: &str, _: &RegisterEntry| new.check_against(known).err();
        self.0.scan_beyond_ascii(twin)?.pop().map_or(Ok(()), Err)
    }

    /// The same for a program's name. A twin would escape the program's floors.
    pub fn check_spelling_of_program(&self, name: &str) -> Result<()> {
        if self.0.index.programs.contains_key(name) {
            return Ok(());
        }
        match NewNames::check("program", [name]) {
            Ok(new) => self.releases().try_for_each(|(known, _)| new.check_against(known)),
            // An order may have given it volumes before its first release.
            Err(_) if self.count(|it| it.program.as_deref() == Some(name))? > 0 => Ok(()),
            Err(why) => Err(why),
        }
    }

    /// A key's prefix beyond ASCII is only for the volumes that have it already.
    pub fn check_spelling_of_prefix(&self, prefix: &str) -> Result<()> {
        let starts = |name: &str, _: &RegisterEntry| name.starts_with(prefix).then_some(());
        match prefix.is_ascii() || !self.0.scan_beyond_ascii(starts)?.is_empty() {
            true => Ok(()),
            false => {
                spelling::check_is_ascii("prefix", prefix, "merge in the directory that knows it")
            }
        }
    }

    /// Those of `names` that it lacks.
    pub(crate) fn unlisted<'a>(&mut self, names: &'a [String]) -> Result<Vec<&'a String>> {
        let mut unlisted = Vec::new();
        for name in names {
            unlisted.extend(self.get(name)?.is_none().then_some(name));
        }
        Ok(unlisted)
    }

    /// The volumes that were created in the cell of that lineage. It reads the whole register.
    pub(crate) fn born_in(&self, born_in: Lineage) -> Result<Vec<MovingVolume>> {
        self.0.scan(|name, entry| {
            (entry.home.born_in == born_in).then(|| MovingVolume { born_in, name: name.into() })
        })
    }

    /// It reads the whole register.
    pub fn with_copies(&self) -> Result<Vec<RegisteredCopies>> {
        self.0.scan(|name, it| {
            Some(RegisteredCopies { copies: it.copies?, name: name.into(), home: it.home })
        })
    }

    /// The volumes that any of these cells keeps. It reads the whole register.
    pub(crate) fn kept_by(&self, cells: &[Lineage]) -> Result<Vec<(String, Home)>> {
        self.0.scan(|name, it| cells.contains(&it.home.kept_by).then(|| (name.into(), it.home)))
    }

    /// Adds what `other` has and this lacks. Where the two disagree, this one stays as it is.
    ///
    /// `choose` is given each volume whose copies differ, with the other register's.
    pub(crate) fn unite(
        &mut self,
        other: &Self,
        mut choose: impl FnMut(RegisteredCopies, SignedCopies) -> SignedCopies,
    ) -> Result<United> {
        let mut united = United::default();
        let (own_times, their_times) = (self.0.move_times()?, other.0.move_times()?);
        for (name, theirs) in other.0.scan(|name, it| Some((name.to_owned(), it.clone())))? {
            let own = self.get(&name)?;
            let mut entry = own.clone().unwrap_or_else(|| theirs.clone());
            if entry.home.born_in != theirs.home.born_in {
                united.born_twice.push(name);
                continue;
            }
            united.added.extend(own.is_none().then(|| name.clone()));
            // With no times, only a first move is known to be the later one.
            let lateness = |it: &RegisterEntry| {
                (it.moved_at, it.came_from.is_some() || it.home.kept_by != it.home.born_in)
            };
            let (own_time, their_time) =
                (own_times.of(&name, &entry), their_times.of(&name, &theirs));
            let is_noted_later = entry.moved_at.is_none()
                && own_time.zip(their_time).is_some_and(|(own, theirs)| theirs > own);
            let is_later = lateness(&theirs) > lateness(&entry) || is_noted_later;
            if is_later {
                united.moved.extend((entry.home != theirs.home).then(|| name.clone()));
                let RegisterEntry { home, came_from, moved_at, .. } = theirs;
                entry = RegisterEntry { home, came_from, moved_at, ..entry };
            }
            entry.request = entry.request.or(theirs.request);
            entry.copies = match (entry.copies, theirs.copies) {
                (Some(copies), Some(others)) if copies != others => {
                    let own = RegisteredCopies { name: name.clone(), home: entry.home, copies };
                    Some(choose(own, others))
                }
                (own, others) => own.or(others),
            };
            entry.program = entry.program.or_else(|| theirs.program.clone());
            if entry.program == theirs.program {
                entry.security_version = entry.security_version.max(theirs.security_version);
                entry.signer_serial = entry.signer_serial.max(theirs.signer_serial);
            }
            let is_anothers = theirs.program.is_some() && theirs.program != entry.program;
            united
                .differing
                .extend((is_anothers || entry.home != theirs.home).then(|| name.clone()));
            if own.as_ref() != Some(&entry) {
                united.changed += 1;
                self.set(&name, entry.clone())?;
            }
            // A move keeps the time at which the other directory learnt of it.
            if entry.moved_at.is_none() && (is_later || own.is_none() && their_time.is_some()) {
                self.0.change_move_times()?.set(&name, &entry, their_time);
            }
        }
        for (program, version) in other.releases() {
            united.changed += usize::from(self.0.index.programs.get(program) < Some(&version));
            self.record_release(program, version);
        }
        Ok(united)
    }

    /// The home of a new volume: whichever of `cells` keeps the fewest.
    pub fn emptiest(&self, cells: &[Lineage]) -> Home {
        let load = |cell: &&Lineage| self.0.index.loads.get(cell).copied().unwrap_or(0);
        let &cell = cells.iter().min_by_key(load).expect("the caller names at least one cell");
        Home { born_in: cell, kept_by: cell }
    }

    pub fn record_release(&mut self, program: &str, security_version: u32) {
        let highest = self.0.index.programs.entry(program.into()).or_default();
        *highest = security_version.max(*highest);
    }

    /// Each program that has been signed, with its highest security version.
    pub fn releases(&self) -> impl Iterator<Item = (&str, u32)> {
        self.0.index.programs.iter().map(|(name, &version)| (name.as_str(), version))
    }
}

#[cfg(test)]
mod tests;
