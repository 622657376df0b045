//! The one survey behind every count, drain and stop.
//!
//! The stores say which volumes they keep, the cells give the heads, and each head names its group. The register
//! supplies the names, and the volumes that every store has forgotten.

use super::counting::{CopyCount, CountedHead, NamedGroup};
use super::line::LineVisits;
use super::plan::StorePlan;
use crate::records::exported::check_is_whole;
use crate::records::register::{Register, RegisteredCopies};
use crate::volumes::heirs::LostWithCell;
use crate::volumes::{self, Located};
use crate::{Invalid, MeshDir, in_parallel, invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;
use tallyguard_protocol::group::StoreGroup;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::record::VolumeState;

/// Few enough that their heads are still fresh when the stores are asked.
const VOLUMES_AT_ONCE: usize = 64;
const HOW_TO_MERGE: &str =
    "merge in the mesh directory that signed it, with `tallyguard config merge --trust`";

#[derive(Clone, Copy)]
pub struct StoreSurvey<'a> {
    pub mesh: &'a MeshDir,
    pub plan: &'a StorePlan,
    pub timeout: Duration,
}

/// How much to ask about a current group and those that it has replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SurveyDepth {
    Nothing,
    /// Only check that the register has all that their stores keep.
    Names,
    Copies,
}

impl<'a> StoreSurvey<'a> {
    /// Counts these volumes, in the order of their names.
    pub fn volumes(self, volumes: Vec<RegisteredCopies>) -> Result<Vec<CopyCount>> {
        let mut counts = Vec::new();
        for (current, volumes) in self.by_line(volumes)? {
            let mut line = self.visit(self.plan.group(current)?)?;
            counts.extend(self.count(&mut line, &volumes)?);
        }
        counts.sort_by(|one, other| one.volume.name.cmp(&other.volume.name));
        Ok(counts)
    }

    /// Counts the volumes of some current groups, in the order of their names. It fails if their stores keep a
    /// live volume that the register does not have there, since no command could then look after it.
    pub fn groups(self, depth: impl Fn(&StoreGroup) -> SurveyDepth) -> Result<Vec<CopyCount>> {
        check_is_whole(&self.mesh.path)?;
        let mut registered = self.by_line(Register::read(&self.mesh.path)?.with_copies()?)?;
        let mut counts = Vec::new();
        for current in self.plan.current().filter(|it| depth(it) != SurveyDepth::Nothing) {
            let (mut line, own) = (self.visit(current)?, registered.remove(&current.number));
            let own = own.unwrap_or_default();
            self.check_has_no_strangers(&mut line, &own)?;
            if depth(current) == SurveyDepth::Copies {
                counts.extend(self.count(&mut line, &own)?);
            }
        }
        counts.sort_by(|one, other| one.volume.name.cmp(&other.volume.name));
        Ok(counts)
    }

    fn visit(self, current: &'a StoreGroup) -> Result<LineVisits<'a>> {
        LineVisits::open(self.mesh, self.plan, current, self.timeout)
    }

    fn by_line(
        self,
        volumes: Vec<RegisteredCopies>,
    ) -> Result<BTreeMap<u32, Vec<RegisteredCopies>>> {
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        for volume in volumes {
            lines.entry(self.plan.latest(volume.copies.group)?.number).or_default().push(volume);
        }
        Ok(lines)
    }

    fn count(self, line: &mut LineVisits, volumes: &[RegisteredCopies]) -> Result<Vec<CopyCount>> {
        let mut counts = Vec::new();
        for batch in volumes.chunks(VOLUMES_AT_ONCE) {
            let read = |it: &RegisteredCopies| Ok((it.clone(), self.head_of(it)?));
            let heads = in_parallel(volumes::shares(batch), |share| {
                share.iter().map(read).collect::<Result<Vec<_>>>()
            });
            let heads = heads.into_iter().collect::<Result<Vec<_>>>()?;
            counts.extend(line.count(heads.concat())?);
        }
        Ok(counts)
    }

    /// It fails only if a cell does not answer, which would hold up every other volume too.
    fn head_of(self, volume: &RegisteredCopies) -> Result<CountedHead> {
        let name = &volume.name;
        let found = volumes::follow(self.mesh, volume.id(), volume.home.kept_by, self.timeout);
        let found = match found.with_context(|| format!("cannot find {name:?}")) {
            Err(why) if why.is::<LostWithCell>() => return Ok(CountedHead::LostWithCell),
            Err(why) if why.is::<Invalid>() => Err(why),
            found => found?.unless_in_transit(name),
        };
        let Located { cell, volume_state, .. } = match found {
            Ok(found) => found,
            Err(why) => return Ok(CountedHead::Unread(format!("{why:#}"))),
        };
        Ok(match volume_state {
            VolumeState::Live(record) => {
                let is_older = record.predates(cell.charter()?.generation());
                CountedHead::Live { record, is_recovered: is_older || record.owner.is_none() }
            }
            VolumeState::Destroyed => CountedHead::Destroyed,
            VolumeState::Unknown | VolumeState::Moved { .. } => CountedHead::Unknown,
        })
    }

    /// A store's list proves nothing by itself, or a hostile host could block its own drain.
    fn check_has_no_strangers(self, line: &mut LineVisits, own: &[RegisteredCopies]) -> Result<()> {
        let (own, mut listed) =
            (HashSet::<_>::from_iter(own.iter().map(|it| it.id())), line.list());
        // Only the old group's stores could tell of a volume that a drain would leave behind.
        if let Some(old) = self.plan.predecessor(line.groups[0]).filter(|it| line.is_silent(it)) {
            return Err(unavailable!(
                "no store of group {} answers, so it may keep volumes that this mesh directory does not \
                 know; start one, or take the hosts that are gone for good out of the config",
                old.number
            ));
        }
        listed.retain(|it| !own.contains(&it.volume));
        if listed.is_empty() {
            return Ok(());
        }
        // It is read again, since a volume may have been signed and launched meanwhile.
        let registered = Register::read(&self.mesh.path)?.with_copies()?;
        let registered = BTreeMap::from_iter(registered.into_iter().map(|it| (it.id(), it)));
        let (known, unknown): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|it| registered.contains_key(&it.volume));
        BTreeSet::from_iter(unknown.iter().map(|it| it.volume))
            .into_iter()
            .try_for_each(|id| self.check_is_not_live(id, line.groups[0]))?;

        let numbers = BTreeSet::from_iter(line.groups.iter().map(|it| it.number));
        let said_here =
            known.iter().filter(|it| it.group.is_some_and(|id| numbers.contains(&id.number)));
        let said_here = BTreeSet::from_iter(said_here.map(|it| it.volume));
        let signed_elsewhere = said_here.iter().map(|id| registered[id].clone());
        let rivals =
            Vec::from_iter(signed_elsewhere.filter(|it| !numbers.contains(&it.copies.group)));
        match self
            .count(line, &rivals)?
            .iter()
            .find(|it| matches!(it.named, NamedGroup::Planned(_)))
        {
            None => Ok(()),
            Some(CopyCount { volume, group, .. }) => Err(invalid!(
                "volume {:?} is kept by group {group}, but was signed here for group {}; {HOW_TO_MERGE}",
                volume.name,
                volume.copies.group
            )),
        }
    }

    fn check_is_not_live(self, id: VolumeId, group: &StoreGroup) -> Result<()> {
        let found = match volumes::locate_by_id(self.mesh, id, self.timeout) {
            Err(why) if why.is::<LostWithCell>() => None,
            found => {
                found.with_context(|| format!("cannot find volume {id}, which a store keeps"))?
            }
        };
        if !found.is_some_and(|it| matches!(it.volume_state, VolumeState::Live(_))) {
            return Ok(());
        }
        Err(invalid!(
            "the stores of group {} keep the live volume {id}, which this mesh directory has not signed \
             with copies; {HOW_TO_MERGE}. If that is lost, sign the volume here again",
            group.number
        ))
    }
}
