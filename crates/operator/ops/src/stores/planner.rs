//! Puts hosts in groups, and finds others for the places of those that leave.
//!
//! A host is in one group at a time, so few pairs of hosts share any volume. A group changes in one zone at a
//! time, so the new store always has two old ones to copy from. It does not change again until every head names
//! it, so no manifest that can still claim a volume has dropped hosts in two zones.

use super::hosts::{StoreHost, StoreHosts};
use super::outdated;
use super::plan::StorePlan;
use super::signing::GroupLoads;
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
}

/// Brings the plan up to date with the config's hosts.
pub fn replan(mesh: &MeshDir, timeout: Duration) -> Result<Replanning> {
    let staying = StoreHosts::staying(mesh)?.0;
    for (at, host) in staying.iter().enumerate() {
        let earlier = || staying[..at].iter().map(|it| it.zone.as_str());
        if earlier().all(|zone| zone != host.zone) {
            spelling::check_zone(&host.zone, earlier())?;
        }
    }
    let laggards = count_laggards(mesh, &staying, timeout)?;
    // The register's lock, so that no volume is signed for a group while it is being replaced.
    Register::update(&mesh.path, |register| {
        let plan = StorePlan::read(&mesh.path)?;
        let loads = GroupLoads::read(register, &plan)?;
        let outcome = revise(plan, &staying, &loads, &laggards);
        if !(outcome.added.is_empty() && outcome.replaced.is_empty()) {
            outcome.plan.all().try_for_each(StoreGroup::check)?;
            outcome.plan.save(&mesh.path)?;
        }
        Ok(outcome)
    })
}

/// For each group that should change, how many of its volumes an earlier group could still claim.
type GroupLaggards = BTreeMap<u32, usize>;

fn count_laggards(
    mesh: &MeshDir,
    staying: &[StoreHost],
    timeout: Duration,
) -> Result<GroupLaggards> {
    let plan = StorePlan::read(&mesh.path)?;
    let changing =
        plan.current().filter(|it| it.zones.iter().any(|zone| has_leaver(zone, staying)));
    let mut laggards = GroupLaggards::from_iter(changing.map(|group| (group.number, 0)));
    let mut volumes = Vec::new();
    for volume in Register::read(&mesh.path)?.with_copies()? {
        let is_changing = laggards.contains_key(&plan.latest(volume.copies.group)?.number);
        volumes.extend(is_changing.then_some(volume));
    }
    for volume in outdated::among(mesh, &plan, volumes, timeout)? {
        *laggards.entry(plan.latest(volume.copies.group)?.number).or_default() += 1;
    }
    Ok(laggards)
}

/// By zone.
type FreeHosts<'a> = BTreeMap<&'a str, VecDeque<&'a StoreHost>>;

fn revise(
    plan: StorePlan,
    staying: &[StoreHost],
    loads: &GroupLoads,
    laggards: &GroupLaggards,
) -> Replanning {
    let current = Vec::from_iter(plan.current().cloned());
    let mut free = FreeHosts::new();
    for host in staying.iter().filter(|it| current.iter().all(|g| g.zone_of(it.key).is_none())) {
        free.entry(&host.zone).or_default().push_back(host);
    }
    let mut outcome = Replanning { plan, ..Replanning::default() };
    for group in current {
        let has_leaver = |zone: &&GroupZone| has_leaver(zone, staying);
        let unsound = group.zones.iter().filter(has_leaver).count();
        let (number, load) = (group.number, loads.of(group.number));
        if unsound == 0 {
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
        let mended = (0..COPIES).filter(|&at| has_leaver(&&group.zones[at])).find_map(|at| {
            let mut mended = group.clone();
            mended.zones[at] = mend_zone(&group, at, staying, &mut free, load.reserved)?;
            Some(mended)
        });
        let Some(mended) = mended else {
            let needed = ByteSize(load.reserved);
            let why =
                format!("no free host with a capacity of {needed} is in a zone that it needs");
            outcome.stuck.push((number, why));
            continue;
        };
        let successor = outcome.plan.add(mended, Some(number));
        outcome.replaced.push((number, successor));
        if unsound > 1 {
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

fn has_leaver(zone: &GroupZone, staying: &[StoreHost]) -> bool {
    zone.machines.iter().any(|&it| !stays(it, zone, staying))
}

fn stays(machine: PublicKey, zone: &GroupZone, staying: &[StoreHost]) -> bool {
    staying.iter().any(|host| host.key == machine && host.zone == zone.name)
}

/// The zone without its leavers, and with free hosts in their places. If none stays and it has no free
/// host, a zone that the group lacks takes its place.
fn mend_zone(
    group: &StoreGroup,
    at: usize,
    staying: &[StoreHost],
    free: &mut FreeHosts,
    reserved: u64,
) -> Option<GroupZone> {
    let old = &group.zones[at];
    let is_new = |name: &&str| group.zones.iter().all(|zone| zone.name != *name);
    let others = Vec::from_iter(free.keys().copied().filter(is_new));
    std::iter::once(old.name.as_str()).chain(others).find_map(|name| {
        let mut machines = old.machines.clone();
        machines.retain(|&machine| stays(machine, old, staying));
        while machines.len() < old.machines.len()
            && let Some(hosts) = free.get_mut(name)
            && let Some(fit) = hosts.iter().position(|host| host.capacity.0 >= reserved)
        {
            machines.extend(hosts.remove(fit).map(|host| host.key));
        }
        (!machines.is_empty()).then(|| GroupZone { name: name.into(), machines })
    })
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
        revise(plan, hosts, &loads, &laggards)
    }

    fn first_plan(hosts: &[StoreHost]) -> StorePlan {
        revise(StorePlan::default(), hosts, &GroupLoads::default(), &GroupLaggards::new()).plan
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
