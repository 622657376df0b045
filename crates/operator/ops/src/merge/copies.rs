//! Merging what two mesh directories have signed of one volume's copies.

use crate::records::register::{RegisteredCopies, SignedCopies};
use crate::stores::counting::NamedGroup;
use crate::stores::plan::StorePlan;
use crate::stores::survey::Survey;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::BTreeMap;
use std::time::Duration;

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
        for count in (Survey { mesh, plan: &self.plan, timeout }).volumes(disputed.concat())? {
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
