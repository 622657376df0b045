//! The volumes over which a replaced group still has power.
//!
//! A host can launch any manifest that was ever signed, and only a head that names a later group shuts one
//! out. So a volume has left a group when its head says so, whatever has been signed since.

use super::counting::{CopyCount, CountedHead, NamedGroup};
use super::survey::{StoreSurvey, SurveyDepth};
use anyhow::Result;
use tallyguard_protocol::group::StoreGroup;

/// The volumes that must still be signed or launched for one of the `wanted` current groups, in the order of
/// their names.
pub fn of_groups(
    survey: StoreSurvey,
    wanted: impl Fn(&StoreGroup) -> bool,
) -> Result<Vec<CopyCount>> {
    let depth = |group: &StoreGroup| match survey.plan.predecessor(group) {
        _ if !wanted(group) => SurveyDepth::Nothing,
        None => SurveyDepth::Names,
        Some(_) => SurveyDepth::Copies,
    };
    let mut outdated = Vec::new();
    for count in survey.groups(depth)? {
        let latest = survey.plan.latest(count.volume.copies.group)?.number;
        let has_left = match (&count.head, count.named) {
            (CountedHead::Destroyed | CountedHead::LostWithCell, _) => true,
            (_, NamedGroup::Planned(id)) => id.number == latest,
            (_, NamedGroup::Unplanned(_)) => false,
            (_, NamedGroup::Unknown | NamedGroup::None) => {
                count.volume.copies.first_group == latest
            }
        };
        outdated.extend((!has_left).then_some(count));
    }
    Ok(outdated)
}
