//! Puts hosts in groups, and finds others for the places of those that leave.
//!
//! A host is in one group at a time, so few pairs of hosts share any volume. A group changes in one zone at a
//! time, so the new store always has two old ones to copy from. It does not change again until every head names
//! it, so no manifest that can still claim a volume has dropped hosts in two zones.

use super::counting::{CopyCount, CopyLack, CountedHead, CountedStore, NamedGroup};
use super::hosts::{StoreHost, StoreHosts};
use super::outdated;
use super::plan::StorePlan;
use super::signing::GroupLoads;
use super::survey::StoreSurvey;
use super::zones::GroupZones;
use crate::MeshDir;
use crate::files::spelling;
use crate::records::register::Register;
use anyhow::Result;
use bytesize::ByteSize;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_protocol::group::{COPIES, GroupZone, MAX_MACHINES_IN_A_ZONE, StoreGroup};
use tallyguard_protocol::ids::PublicKey;

/// What one run has done, and what it could not.
#[derive(Debug, Default)]
pub struct Replanning {
    pub plan: StorePlan,
    pub added: Vec<u32>,
    /// Each old group, and the one that replaces it.
    pub replaced: Vec<(u32, u32)>,
    /// Each group that still has a host which should leave, and why.
    pub stuck: Vec<(u32, String)>,
    /// The hosts in no group. They take the places of those that leave.
    pub free: Vec<PublicKey>,
    /// The volumes that hold up a group only because too few stores said which group keeps them.
    pub unconfirmed: Vec<String>,
}

/// Brings the plan up to date with the config's hosts.
pub fn replan(mesh: &MeshDir, timeout: Duration) -> Result<Replanning> {
    let (listed, staying) = (StoreHosts::of(mesh)?, StoreHosts::staying(mesh)?);
    for (at, host) in staying.0.iter().enumerate() {
        let earlier = || staying.0[..at].iter().map(|it| it.zone.as_str());
        if earlier().all(|zone| zone != host.zone) {
            spelling::check_zone(&host.zone, earlier())?;
        }
    }
    let plan = &StorePlan::read(&mesh.path)?;
    let changing =
        plan.current().filter(|it| !GroupZones::of(it, &listed).unsound(&staying).is_empty());
    let mut laggards = GroupLaggards::from_iter(changing.map(|group| (group.number, 0)));
    let survey = StoreSurvey { mesh, plan, timeout };
    let mut unconfirmed = Vec::new();
    for count in outdated::of_groups(survey, |group| laggards.contains_key(&group.number))? {
        let signed = count.volume.copies.group;
        *laggards.entry(plan.latest(signed)?.number).or_default() += 1;
        unconfirmed.extend(is_unconfirmed(&count).then(|| count.volume.name.to_string()));
    }
    // The register's lock, so that no volume is signed for a group while it is being replaced.
    Register::update(&mesh.path, |register| {
        let plan = StorePlan::read(&mesh.path)?;
        let loads = GroupLoads::read(register, &plan)?;
        let outcome = revise(plan, (&listed, &staying), &loads, &laggards);
        if !(outcome.added.is_empty() && outcome.replaced.is_empty()) {
            outcome.plan.all().try_for_each(StoreGroup::check)?;
            outcome.plan.save(&mesh.path)?;
        }
        Ok(Replanning { unconfirmed, ..outcome })
    })
}

fn is_unconfirmed(count: &CopyCount) -> bool {
    let is_silent = |it: &CountedStore| matches!(it.lacks, Some(CopyLack::Down(_)));
    match count.head {
        CountedHead::Unread(_) => true,
        CountedHead::Live { .. } => {
            count.named == NamedGroup::Unknown && count.stores.iter().any(is_silent)
        }
        _ => false,
    }
}

/// For each group that should change, how many of its volumes an earlier group could still claim.
type GroupLaggards = BTreeMap<u32, usize>;

/// By zone.
type FreeHosts<'a> = BTreeMap<&'a str, VecDeque<&'a StoreHost>>;

fn revise(
    plan: StorePlan,
    (listed, staying): (&StoreHosts, &StoreHosts),
    loads: &GroupLoads,
    laggards: &GroupLaggards,
) -> Replanning {
    let current = Vec::from_iter(plan.current().cloned());
    let mut free = FreeHosts::new();
    for host in staying.0.iter().filter(|it| current.iter().all(|g| g.zone_of(it.key).is_none())) {
        free.entry(&host.zone).or_default().push_back(host);
    }
    let mut outcome = Replanning { plan, ..Replanning::default() };
    for group in current {
        let zones = GroupZones::of(&group, listed);
        let unsound = zones.unsound(staying);
        let (number, load) = (group.number, loads.of(group.number));
        if unsound.is_empty() {
            continue;
        }
        let why = match laggards.get(&number) {
            Some(0) => None,
            Some(count) => Some(format!(
                "{count} of its volumes have yet to leave the group that it replaced; sign and launch \
                 those that `tallyguard stores outdated` lists, or retire them"
            )),
            None => Some("another command has just planned it; plan again".into()),
        };
        if let Some(why) = why {
            outcome.stuck.push((number, why));
            continue;
        }
        let mend = |&at: &usize| mend_zone((&group, &zones), at, staying, &mut free, load.reserved);
        let mended = unsound.iter().find_map(mend);
        let Some(mended) = mended else {
            let needed = ByteSize(load.reserved);
            let why =
                format!("no free host with a capacity of {needed} is in a zone that it needs");
            outcome.stuck.push((number, why));
            continue;
        };
        let successor = outcome.plan.add(mended, Some(number));
        outcome.replaced.push((number, successor));
        if unsound.len() > 1 {
            let why = "it changes in one zone at a time; plan again once its volumes run on it";
            outcome.stuck.push((successor, why.into()));
        }
    }
    // A group that is stuck has the first call on free hosts.
    if outcome.stuck.is_empty() {
        outcome.added =
            form_groups(&mut free).into_iter().map(|it| outcome.plan.add(it, None)).collect();
    }
    outcome.free = free.into_values().flatten().map(|host| host.key).collect();
    outcome
}

/// The group without one zone's leavers, and with free hosts in their places. If none stays and that zone has no
/// free host, a zone where the group has no other member takes its place.
fn mend_zone(
    (group, zones): (&StoreGroup, &GroupZones),
    at: usize,
    staying: &StoreHosts,
    free: &mut FreeHosts,
    reserved: u64,
) -> Option<StoreGroup> {
    let mut mended = group.clone();
    for (zone, name) in mended.zones.iter_mut().zip(zones.names) {
        name.into_iter().for_each(|name| zone.name = name.into());
    }
    let (own, stayers) = (mended.zones[at].name.clone(), zones.stayers(at, staying));
    let others = free.keys().map(|it| it.to_string()).filter(|_| stayers.is_empty());
    let places = Vec::from_iter(std::iter::once(own).chain(others));
    let is_apart = |name: &String| {
        let is_taken = (0..COPIES).any(|other| other != at && mended.zones[other].name == *name);
        !is_taken && zones.may_be_in(at, name)
    };
    mended.zones[at] = places.into_iter().filter(is_apart).find_map(|name| {
        let mut machines = stayers.clone();
        while machines.len() < group.zones[at].machines.len()
            && let Some(hosts) = free.get_mut(name.as_str())
            && let Some(fit) = hosts.iter().position(|host| host.capacity.0 >= reserved)
        {
            machines.extend(hosts.remove(fit).map(|host| host.key));
        }
        (!machines.is_empty()).then_some(GroupZone { name, machines })
    })?;
    Some(mended)
}

/// As few groups as have a place for every host, where the zones allow that.
fn form_groups(free: &mut FreeHosts) -> Vec<StoreGroup> {
    let counts = || free.values().map(VecDeque::len);
    let by_total = counts().sum::<usize>().div_ceil(COPIES * MAX_MACHINES_IN_A_ZONE);
    let wanted = by_total.max(counts().max().unwrap_or(0).div_ceil(MAX_MACHINES_IN_A_ZONE));
    let mut groups = Vec::new();
    while groups.len() < wanted {
        let mut zones = Vec::from_iter(free.iter_mut().filter(|(_, hosts)| !hosts.is_empty()));
        zones.sort_by_key(|(_, hosts)| std::cmp::Reverse(hosts.len()));
        let Some(fullest) = zones.first_chunk_mut::<COPIES>() else { break };
        fullest.sort_by_key(|(name, _)| **name);
        let zones = fullest.each_mut().map(|(name, hosts)| GroupZone {
            name: (**name).into(),
            machines: hosts.pop_front().map(|host| host.key).into_iter().collect(),
        });
        groups.push(StoreGroup { number: 0, zones });
    }
    for zone in groups.iter_mut().flat_map(|group| &mut group.zones) {
        let spare = free.get_mut(zone.name.as_str()).and_then(VecDeque::pop_front);
        zone.machines.extend(spare.map(|host| host.key));
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::config::HostConfig;
    use crate::records::register::SignedCopies;

    fn host(number: u8, zone: u8) -> StoreHost {
        let config = HostConfig {
            machine: format!("host-{number}").parse().unwrap(),
            zone: format!("zone-{zone}"),
            store: "127.0.0.1:1".parse().unwrap(),
            capacity: ByteSize::gib(1),
            draining: false,
        };
        StoreHost { key: PublicKey([number; 32]), config }
    }

    fn hosts(numbers: impl IntoIterator<Item = u8>) -> Vec<StoreHost> {
        numbers.into_iter().map(|number| host(number, number % 3)).collect()
    }

    fn members(plan: &StorePlan) -> Vec<Vec<u8>> {
        plan.current().map(|group| group.machines().map(|(_, key)| key.0[0]).collect()).collect()
    }

    /// With one volume, whose head names that group.
    fn replan(plan: StorePlan, hosts: &[StoreHost], (group, space): (u32, u64)) -> Replanning {
        let loads =
            GroupLoads::of_volumes([SignedCopies { group, first_group: 1, space }], &plan).unwrap();
        let laggards =
            plan.current().map(|it| (it.number, usize::from(it.number != group))).collect();
        let hosts = StoreHosts(hosts.into());
        revise(plan, (&hosts, &hosts), &loads, &laggards)
    }

    fn first_plan(hosts: &[StoreHost]) -> StorePlan {
        let (hosts, loads) = (StoreHosts(hosts.into()), GroupLoads::default());
        revise(StorePlan::default(), (&hosts, &hosts), &loads, &GroupLaggards::new()).plan
    }

    #[test]
    fn every_host_of_three_even_zones_gets_one_place_in_as_few_groups_as_can_be() {
        for count in 3..40 {
            let plan = first_plan(&hosts(0..count));
            assert!(plan.all().all(|group| group.check().is_ok()));
            let mut placed = members(&plan).concat();
            placed.sort();
            assert_eq!(placed, Vec::from_iter(0..count));
            assert_eq!(plan.current().count(), usize::from(count.div_ceil(6)));
            assert_eq!(replan(plan.clone(), &hosts(0..count), (1, 1)).plan, plan);
        }
        assert_eq!(members(&first_plan(&hosts([0, 1, 3, 4]))), [[0; 0]; 0]);
    }

    #[test]
    fn a_leaver_gives_its_place_to_a_free_host_of_its_zone_or_else_of_a_new_zone() {
        let plan = first_plan(&hosts(0..3));
        let after = |hosts: &[StoreHost]| members(&replan(plan.clone(), hosts, (1, 1)).plan);
        assert_eq!(after(&hosts([1, 2, 4, 3])), [[3, 1, 2]]);
        assert_eq!(after(&[host(1, 1), host(2, 2), host(9, 7)]), [[9, 1, 2]]);
        assert_eq!(
            members(&replan(first_plan(&hosts(0..6)), &hosts(1..6), (1, 1)).plan),
            [[3, 1, 4, 2, 5]]
        );
    }

    #[test]
    fn renamed_zones_change_no_group_and_never_pass_for_new_ones() {
        let plan = first_plan(&hosts(0..3));
        let renamed = [host(0, 10), host(1, 11), host(2, 12), host(9, 11)];
        for (hosts, stuck) in [(&renamed[..], 0), (&renamed[1..], 1)] {
            let outcome = replan(plan.clone(), hosts, (1, 1));
            assert_eq!((&outcome.plan, outcome.stuck.len()), (&plan, stuck));
        }
        let drained = replan(plan, &[&renamed[1..], &[host(8, 10)]].concat(), (1, 1)).plan;
        assert_eq!(members(&drained), [[8, 1, 2]]);
    }

    #[test]
    fn a_host_that_turns_out_to_share_a_zone_leaves_before_another_joins_that_zone() {
        let corrected = [host(0, 0), host(2, 1), host(4, 1), host(5, 2)];
        let outcome = replan(first_plan(&hosts(0..3)), &corrected, (1, 1));
        let group = outcome.plan.current().next().unwrap();
        let zone = |key| &corrected.iter().find(|it| it.key == key).unwrap().zone;
        let zones = std::collections::BTreeSet::from_iter(group.machines().map(|it| zone(it.1)));
        assert_eq!((group.number, zones.len()), (2, 3));
    }

    #[test]
    fn a_group_keeps_a_leaver_that_nobody_can_replace() {
        let plan = first_plan(&hosts(0..3));
        for (hosts, space) in [(hosts([1, 2, 4]), 1), (hosts([1, 2, 3]), 2 << 30)] {
            let outcome = replan(plan.clone(), &hosts, (1, space));
            assert_eq!((&outcome.plan, outcome.stuck.len()), (&plan, 1));
        }
    }

    #[test]
    fn a_group_changes_in_one_zone_and_then_waits_until_its_volumes_name_it() {
        let new = hosts(2..5);
        let once = replan(first_plan(&hosts(0..3)), &new, (1, 1));
        assert_eq!((members(&once.plan), once.stuck.len()), (vec![vec![3, 1, 2]], 1));
        assert_eq!(replan(once.plan.clone(), &new, (1, 1)).plan, once.plan);
        let twice = replan(once.plan, &new, (2, 1));
        assert_eq!((members(&twice.plan), twice.stuck.len()), (vec![vec![3, 4, 2]], 0));
        assert_eq!(twice.plan.latest(1).unwrap().number, 3);
    }
}
