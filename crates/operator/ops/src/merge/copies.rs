//! Merging what two mesh directories have signed of one volume's copies.

use super::Merge;
use crate::records::register::{Register, RegisterEntry, RegisteredCopies, SignedCopies};
use crate::stores::counting::NamedGroup;
use crate::stores::plan::StorePlan;
use crate::stores::survey::StoreSurvey;
use crate::volumes::trails::{self, Trail};
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::census::Whereabouts;

impl Merge {
    /// A register notes a retirement only by dropping the volume's copies, which uniting two would undo. So the cells
    /// are asked about each volume that has copies in just one. If a cell is down, its volumes keep their room.
    pub(super) fn retirements(
        &mut self,
        mesh: &MeshDir,
        copy: &Path,
        timeout: Duration,
    ) -> Result<()> {
        if !self.is_trusted {
            return Ok(());
        }
        let mut lone = Vec::new();
        for (with, without) in [(&*mesh.path, copy), (copy, &*mesh.path)] {
            let mut without = Register::read(without)?;
            for volume in Register::read(with)?.with_copies()? {
                let is_lone = without.get(&volume.name)?.is_some_and(|it| it.copies.is_none());
                lone.extend(is_lone.then_some(volume));
            }
        }
        let mut trails =
            Vec::from_iter(lone.iter().map(|it| Trail::from(it.id(), it.home.kept_by.route())));
        trails::follow(mesh, &mut trails, timeout)?;
        let retired =
            lone.into_iter().zip(trails).filter(|it| it.1.row == Some(Whereabouts::Destroyed));
        let (names, path) = (Vec::from_iter(retired.map(|it| it.0.name)), mesh.path.clone());
        if !names.is_empty() {
            self.take(
                format!("the retirement of {} volumes with copies", names.len()),
                move || {
                    Register::update(&path, |register| {
                        names.iter().try_for_each(|name| match register.get(name)? {
                            Some(entry) => {
                                register.set(name, RegisterEntry { copies: None, ..entry })
                            }
                            None => Ok(()),
                        })
                    })
                },
            );
        }
        Ok(())
    }
}

/// Two directories may have put one volume in unrelated groups. Only its head can say which has it.
pub(super) struct RivalGroups {
    plan: StorePlan,
    /// Each such volume, as each directory has it.
    disputed: Vec<[RegisteredCopies; 2]>,
    verdicts: BTreeMap<String, SignedCopies>,
}

impl RivalGroups {
    /// `plan` has the groups of both directories.
    pub fn new(plan: StorePlan) -> Self {
        Self { plan, disputed: Vec::new(), verdicts: BTreeMap::new() }
    }

    pub fn choose(&mut self, own: RegisteredCopies, theirs: SignedCopies) -> SignedCopies {
        let (ours, space) = (own.copies, own.copies.space.max(theirs.space));
        let latest = |it: SignedCopies| self.plan.latest(it.group).ok().map(|group| group.number);
        if latest(ours) == latest(theirs) {
            let first_group = ours.first_group.min(theirs.first_group);
            return SignedCopies { group: ours.group.max(theirs.group), first_group, space };
        }
        let chosen = self.verdicts.get(&own.name).copied().unwrap_or_else(|| {
            self.disputed.push([RegisteredCopies { copies: theirs, ..own.clone() }, own]);
            ours
        });
        SignedCopies { space, ..chosen }
    }

    /// Reads the heads of the volumes that [`Self::choose`] could not decide. Returns whether there were any.
    pub fn ask_the_heads(&mut self, mesh: &MeshDir, timeout: Duration) -> Result<bool> {
        let disputed = std::mem::take(&mut self.disputed);
        for count in (StoreSurvey { mesh, plan: &self.plan, timeout }).volumes(disputed.concat())? {
            if matches!(count.named, NamedGroup::Planned(_)) {
                self.verdicts.insert(count.volume.name, count.volume.copies);
            }
        }
        match disputed.iter().find(|it| !self.verdicts.contains_key(&it[0].name)) {
            None => Ok(!disputed.is_empty()),
            Some([theirs, own]) => Err(invalid!(
                "volume {:?} was signed for group {} of stores here and for group {} in the copy, and \
                 the stores of neither say, in two zones, that they have the volume. Launch it once with the manifest \
                 that you mean to keep, and merge again",
                own.name,
                own.copies.group,
                theirs.copies.group
            )),
        }
    }
}
