//! Whether volumes could go on without some hosts.

use super::counting::{CopyCount, CountedHead, CountedStore, NamedGroup, zones_of};
use super::survey::{StoreSurvey, SurveyDepth};
use crate::unavailable;
use anyhow::Result;
use std::collections::BTreeSet;
use tallyguard_protocol::group::StoreGroup;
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
    let mut at_risk = counts.iter().filter_map(|it| Some((&it.volume.name, risk(it, machines)?)));
    match at_risk.next() {
        None => Ok(counts),
        Some((name, why)) => Err(unavailable!(
            "it is not safe for {} volumes, such as {name:?}: {why}; see `tallyguard volume copies`",
            1 + at_risk.count()
        )),
    }
}

fn risk(count: &CopyCount, stopped: &[PublicKey]) -> Option<String> {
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
    } else if is_recovered && whole_zones(count, stopped) < ZONES_NEEDED {
        "its first boot after a recovery needs every store of two zones"
    } else {
        return None;
    };
    Some(why.into())
}

/// The zones all of whose stores would tell a boot that they have no later ack than the head.
fn whole_zones(count: &CopyCount, stopped: &[PublicKey]) -> usize {
    let would_answer = |store: &&CountedStore| {
        (store.lacks.is_none() || store.has_looked_in_vain()) && !stopped.contains(&store.machine)
    };
    let broken =
        BTreeSet::from_iter(count.stores.iter().filter(|it| !would_answer(it)).map(|it| it.zone));
    zones_of(count.stores.iter().filter(|it| !broken.contains(&it.zone)))
}
