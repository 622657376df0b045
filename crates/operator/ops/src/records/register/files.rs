//! The register on disk: an index, and up to 256 shards that names are spread over by their hash.
//!
//! A shard is synced before the index that lists it, and each entry stands alone. So a crash can
//! leave only the index behind, which is never the reason for believing that a name is new.

use super::move_times::MoveTimes;
use super::{Home, RegisterEntry};
use crate::files::document::{Document, create_dir, exists, format_of, put_in_place, sync_dir};
use crate::records::register::REGISTER;
use crate::records::tags;
use crate::waiting::in_parallel;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;
use tallyguard_protocol::ids::{Hash, Lineage};
use tallyguard_protocol::naming::{EntryTicket, Tag};

pub const SHARDS: &str = "volumes";
const MOVE_TIMES: &str = "volumes/move-times.json";
/// How many shards are read or written at once.
const THREADS: usize = 8;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    /// Without this list, the names of a lost shard would look new.
    shards: BTreeSet<u8>,
    /// How many volumes with plain names each cell keeps. Only the placing of new ones rests on it.
    pub loads: BTreeMap<Lineage, u64>,
    /// Each program's highest security version.
    pub programs: BTreeMap<String, u32>,
    /// The shards that may have a name beyond ASCII, and so a twin of one within it. None until the
    /// first tagged name, since release 0.4's tools could not read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    beyond_ascii: Option<BTreeSet<u8>>,
}

impl Document for Index {
    const FORMAT: &'static str = "volume register index";
    const VERSION: u32 = 2;

    fn version(&self) -> u32 {
        if self.beyond_ascii.is_some() { 2 } else { 1 }
    }
}

/// Volumes with equal entries share one.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Group>", into = "Vec<Group>")]
struct RegisterShard(BTreeMap<String, Arc<RegisterEntry>>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    entry: Arc<RegisterEntry>,
    volumes: Vec<String>,
    /// Further volumes, each with its [`RegisterEntry::request`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    requested: BTreeMap<String, EntryTicket>,
}

impl Document for RegisterShard {
    const FORMAT: &'static str = "volume register shard";
    const VERSION: u32 = 4;

    fn version(&self) -> u32 {
        let version = |entry: &Arc<RegisterEntry>| match (entry.request, entry.moved_at) {
            _ if entry.copies.is_some() => 4,
            (Some(_), _) => 3,
            (_, Some(_)) => 2,
            _ => 1,
        };
        self.0.values().map(version).max().unwrap_or(1)
    }
}

/// The whole register in one file, as release 0.1 kept it.
#[derive(Serialize, Deserialize)]
struct SingleFile(Vec<SingleFileGroup>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SingleFileGroup {
    home: Home,
    volumes: Vec<String>,
}

impl Document for SingleFile {
    const FORMAT: &'static str = "volume register";
}

pub struct RegisterFiles {
    mesh: PathBuf,
    pub index: Index,
    /// None if the disk has no index yet.
    saved_index: Option<Index>,
    loaded: BTreeMap<u8, RegisterShard>,
    changed: BTreeSet<u8>,
    /// One for all of a command's moves, so that their volumes still share an entry.
    time_of_moves: OnceLock<Option<u64>>,
    /// None until they change.
    move_times: Option<MoveTimes>,
}

impl RegisterFiles {
    pub fn create(mesh: &Path) -> Result<()> {
        let path = mesh.join(REGISTER);
        if exists(&path)? { Ok(()) } else { Index::default().create(&path) }
    }

    pub fn open(mesh: &Path) -> Result<Self> {
        let path = mesh.join(REGISTER);
        let mut files = Self {
            mesh: mesh.into(),
            index: Index::default(),
            saved_index: None,
            loaded: BTreeMap::new(),
            changed: BTreeSet::new(),
            time_of_moves: OnceLock::new(),
            move_times: None,
        };
        if format_of(&path).context("cannot load the volume register")? == SingleFile::FORMAT {
            files.absorb(SingleFile::load(&path)?)?;
        } else {
            files.index = Index::load(&path)?;
            files.saved_index = Some(files.index.clone());
        }
        Ok(files)
    }

    /// A shard that is already there is newer than the single file, so its entries stay.
    fn absorb(&mut self, SingleFile(groups): SingleFile) -> Result<()> {
        for number in 0..=u8::MAX {
            self.shard(number)?;
        }
        for SingleFileGroup { home, volumes } in groups {
            let came_from = (home.born_in != home.kept_by).then_some(home.born_in);
            let entry = Arc::new(RegisterEntry { came_from, ..RegisterEntry::new(home) });
            for name in volumes {
                self.shard(shard_of(&name))?.0.entry(name).or_insert_with(|| entry.clone());
            }
        }
        for (&number, shard) in &self.loaded {
            self.changed.extend((!shard.0.is_empty()).then_some(number));
            for entry in shard.0.values() {
                *self.index.loads.entry(entry.home.kept_by).or_default() += 1;
            }
        }
        Ok(())
    }

    pub fn get(&mut self, volume: &str) -> Result<Option<RegisterEntry>> {
        Ok(self.shard(shard_of(volume))?.0.get(volume).map(|entry| RegisterEntry::clone(entry)))
    }

    pub fn set(&mut self, volume: &str, mut entry: RegisterEntry) -> Result<()> {
        if let Some(before) = self.get(volume)?
            && entry.moved_at <= before.moved_at
        {
            entry.moved_at = match entry.home == before.home {
                true => before.moved_at,
                false => self.time_of_moves().max(before.moved_at.map(|it| it.saturating_add(1))),
            };
            if entry.home != before.home && entry.moved_at.is_none() {
                self.change_move_times()?.note(volume, &entry, unix_millis());
            }
        }
        let (number, entry) = (shard_of(volume), Arc::new(entry));
        let before = self.shard(number)?.0.insert(volume.into(), entry.clone());
        if before.as_ref() != Some(&entry) || !self.index.shards.contains(&number) {
            self.changed.insert(number);
        }
        if let Some(shards) = self.index.beyond_ascii.as_mut().filter(|_| !volume.is_ascii()) {
            shards.insert(number);
        }
        // Such a name has been placed already, so creating it need not rewrite the index.
        if Tag::ending(volume).is_some() {
            return self.list_shards_beyond_ascii();
        }
        if let Some(load) = before.and_then(|it| self.index.loads.get_mut(&it.home.kept_by)) {
            *load = load.saturating_sub(1);
        }
        *self.index.loads.entry(entry.home.kept_by).or_default() += 1;
        Ok(())
    }

    /// As they were last saved. Only a merge's progress rests on them, so a damaged file counts as none.
    pub fn move_times(&self) -> Result<MoveTimes> {
        Ok(MoveTimes::load_if_sound(&self.mesh.join(MOVE_TIMES))?.unwrap_or_default())
    }

    pub fn change_move_times(&mut self) -> Result<&mut MoveTimes> {
        let times = self.move_times.take().map_or_else(|| self.move_times(), Ok)?;
        Ok(self.move_times.insert(times))
    }

    fn list_shards_beyond_ascii(&mut self) -> Result<()> {
        if self.index.beyond_ascii.is_none() {
            let found = self.scan(|name, _| (!name.is_ascii()).then(|| shard_of(name)))?;
            self.index.beyond_ascii = Some(found.into_iter().collect());
        }
        Ok(())
    }

    /// What `pick` makes of each volume, in no order. Only a few shards are in memory at a time.
    pub fn scan<T: Send>(
        &self,
        pick: impl Fn(&str, &RegisterEntry) -> Option<T> + Sync,
    ) -> Result<Vec<T>> {
        self.scan_files(0..=u8::MAX, |_| true, pick)
    }

    /// The same, but it may pass over names that are plain ASCII, and so need parse few shards.
    pub fn scan_beyond_ascii<T: Send>(
        &self,
        pick: impl Fn(&str, &RegisterEntry) -> Option<T> + Sync,
    ) -> Result<Vec<T>> {
        if let Some(shards) = &self.index.beyond_ascii {
            return self.scan_files(shards.iter().copied(), |_| true, pick);
        }
        let is_plain = |text: Vec<u8>| text.is_ascii() && !text.contains(&b'\\');
        self.scan_files(0..=u8::MAX, |path| !std::fs::read(path).is_ok_and(is_plain), pick)
    }

    fn scan_files<T: Send>(
        &self,
        numbers: impl Iterator<Item = u8>,
        is_wanted: impl Fn(&Path) -> bool + Sync,
        pick: impl Fn(&str, &RegisterEntry) -> Option<T> + Sync,
    ) -> Result<Vec<T>> {
        let pick_from = |shard: &RegisterShard| -> Vec<T> {
            shard.0.iter().filter_map(|(name, entry)| pick(name, entry)).collect()
        };
        let of_shard = |&number: &u8| match self.loaded.get(&number) {
            Some(shard) => Ok(pick_from(shard)),
            None if !is_wanted(&path_of(&self.mesh, number)) => Ok(Vec::new()),
            None => load(&self.mesh, &self.index, number).map(|shard| pick_from(&shard)),
        };
        let numbers = Vec::from_iter(numbers);
        let shares = numbers.chunks(numbers.len().div_ceil(THREADS).max(1));
        let picked = in_parallel(shares, |share| share.iter().map(of_shard).collect::<Vec<_>>());
        let picked = picked.into_iter().flatten().collect::<Result<Vec<_>>>()?;
        Ok(picked.into_iter().flatten().collect())
    }

    pub fn save(mut self) -> Result<()> {
        // This list goes first, so that no crash leaves it short.
        if let Some(saved) = &mut self.saved_index
            && saved.beyond_ascii != self.index.beyond_ascii
        {
            saved.beyond_ascii = self.index.beyond_ascii.clone();
            saved.replace(&self.mesh.join(REGISTER))?;
        }
        let changed = Vec::from_iter(self.changed.iter().copied());
        if !changed.is_empty() {
            create_dir(&self.mesh.join(SHARDS))?;
        }
        let write = |&number: &u8| {
            put_in_place(
                &path_of(&self.mesh, number),
                self.loaded[&number].to_text().as_bytes(),
                false,
            )
        };
        let shares = changed.chunks(changed.len().div_ceil(THREADS).max(1));
        let written = in_parallel(shares, |share| share.iter().try_for_each(write));
        written.into_iter().collect::<Result<()>>()?;
        self.index.shards.extend(changed);
        self.move_times.iter().try_for_each(|times| times.replace(&self.mesh.join(MOVE_TIMES)))?;
        // Even with no change: the caller may act on an entry whose writer failed to sync.
        if !self.index.shards.is_empty() {
            sync_dir(&self.mesh.join(SHARDS))?;
        }
        if self.saved_index.as_ref() != Some(&self.index) {
            return self.index.replace(&self.mesh.join(REGISTER));
        }
        sync_dir(&self.mesh)
    }

    /// None until a cell has a tag, since release 0.4's tools create the volumes until then, and
    /// could not read it.
    fn time_of_moves(&self) -> Option<u64> {
        *self
            .time_of_moves
            .get_or_init(|| tags::are_in(&self.mesh).unwrap_or(false).then(unix_millis))
    }

    fn shard(&mut self, number: u8) -> Result<&mut RegisterShard> {
        Ok(match self.loaded.entry(number) {
            btree_map::Entry::Occupied(shard) => shard.into_mut(),
            btree_map::Entry::Vacant(place) => place.insert(load(&self.mesh, &self.index, number)?),
        })
    }
}

fn unix_millis() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

fn load(mesh: &Path, index: &Index, number: u8) -> Result<RegisterShard> {
    let path = path_of(mesh, number);
    if exists(&path)? || index.shards.contains(&number) {
        RegisterShard::load(&path)
    } else {
        Ok(RegisterShard::default())
    }
}

fn shard_of(volume: &str) -> u8 {
    Hash::of("tallyguard register shard", volume).0[0]
}

fn path_of(mesh: &Path, number: u8) -> PathBuf {
    mesh.join(SHARDS).join(format!("{number:02x}.json"))
}

impl From<Vec<Group>> for RegisterShard {
    fn from(groups: Vec<Group>) -> Self {
        let mut shard = BTreeMap::new();
        for Group { entry, volumes, requested } in groups {
            shard.extend(volumes.into_iter().map(|name| (name, entry.clone())));
            let with =
                |ticket| RegisterEntry { request: Some(ticket), ..RegisterEntry::clone(&entry) };
            shard.extend(requested.into_iter().map(|(name, it)| (name, Arc::new(with(it)))));
        }
        Self(shard)
    }
}

impl From<RegisterShard> for Vec<Group> {
    fn from(shard: RegisterShard) -> Self {
        let mut groups = BTreeMap::<Arc<RegisterEntry>, (Vec<_>, BTreeMap<_, _>)>::new();
        for (volume, entry) in shard.0 {
            match entry.request {
                None => groups.entry(entry).or_default().0.push(volume),
                Some(ticket) => {
                    let shared = RegisterEntry { request: None, ..Arc::unwrap_or_clone(entry) };
                    groups.entry(Arc::new(shared)).or_default().1.insert(volume, ticket);
                }
            }
        }
        let group = |(entry, (volumes, requested))| Group { entry, volumes, requested };
        groups.into_iter().map(group).collect()
    }
}
