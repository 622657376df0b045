//! Whether volumes could go on without some hosts.

use super::counting::{CopyCount, CountedHead, CountedStore, NamedGroup, zones_of};
use super::plan::StorePlan;
use super::survey::{StoreSurvey, SurveyDepth};
use crate::unavailable;
use anyhow::Result;
use tallyguard_protocol::group::{RecoveredHeadWord, StoreGroup, vouching_pairs};
use tallyguard_protocol::ids::PublicKey;

/// A write and a boot each need this many.
const ZONES_NEEDED: usize = 2;

/// The volumes that these machines may keep. It fails unless each could write and boot without them.
pub fn check_is_safe(survey: StoreSurvey, machines: &[PublicKey]) -> Result<Vec<CopyCount>> {
    let has_one = |group: &StoreGroup| machines.iter().any(|&it| group.zone_of(it).is_some());
    let depth = |current: &StoreGroup| match survey.plan.line(current).any(has_one) {
        true => SurveyDepth::Copies,
        false => SurveyDepth::Nothing,
    };
    let mut counts = survey.groups(depth)?;
    counts.retain(|it| it.needs_copies() && it.head != CountedHead::Unknown);
    let mut at_risk =
        counts.iter().filter_map(|it| Some((&it.volume.name, risk(it, survey.plan, machines)?)));
    match at_risk.next() {
        None => Ok(counts),
        Some((name, why)) => Err(unavailable!(
            "it is not safe for {} volumes, such as {name:?}: {why}; see `tallyguard volume copies`",
            1 + at_risk.count()
        )),
    }
}

fn risk(count: &CopyCount, plan: &StorePlan, stopped: &[PublicKey]) -> Option<String> {
    let (None, &CountedHead::Live { is_recovered, .. }) = (count.problem(), &count.head) else {
        return count.problem();
    };
    let runs_on = |it: &&CountedStore| !stopped.contains(&it.machine);
    let holders = || count.holders().filter(runs_on);
    let has_owner = |it: &&CountedStore| it.owner().is_some();
    let why = if zones_of(holders()) < ZONES_NEEDED {
        "fewer than two other zones hold it and can write"
    } else if count.named == NamedGroup::Unknown && count.has_data() {
        "its stores disagree on its group"
    } else if holders().any(|it| has_owner(&it))
        && zones_of(holders().filter(has_owner)) < ZONES_NEEDED
    {
        "its program is linked to fewer than two other zones"
    } else if is_recovered && !would_be_vouched_for(count, plan, stopped) {
        "its first boot after a recovery needs every store of two zones that are not being drained"
    } else {
        return None;
    };
    Some(why.into())
}

/// Whether the stores that run on would let a boot believe a recovered head.
fn would_be_vouched_for(count: &CopyCount, plan: &StorePlan, stopped: &[PublicKey]) -> bool {
    let Ok(group) = plan.group(count.group) else { return false };
    let changed_zones = plan.zones_changed_since(group);
    let word = |store: &CountedStore| RecoveredHeadWord {
        zone: store.zone,
        is_content: (store.lacks.is_none() || store.has_looked_in_vain())
            && !stopped.contains(&store.machine),
        changed_zones,
        is_export_old: false,
    };
    vouching_pairs(&Vec::from_iter(count.stores.iter().map(word))).any(|pair| {
        zones_of(count.stores.iter().filter(|it| pair.contains(&it.zone))) >= ZONES_NEEDED
    })
}
