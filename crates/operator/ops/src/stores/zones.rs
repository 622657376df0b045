//! Where a group's hosts are now. A group never changes, but the config may rename a zone, or correct a host's.

use super::hosts::StoreHosts;
use tallyguard_protocol::group::{COPIES, StoreGroup};
use tallyguard_protocol::ids::PublicKey;

/// A group, as the config places its members.
pub(super) struct GroupZones<'a> {
    group: &'a StoreGroup,
    listed: &'a StoreHosts,
    /// What the config now calls each of its zones. None if all that zone's hosts are in the others.
    pub names: [Option<&'a str>; COPIES],
}

impl<'a> GroupZones<'a> {
    pub fn of(group: &'a StoreGroup, listed: &'a StoreHosts) -> Self {
        let mut zones = Self { group, listed, names: [None; COPIES] };
        let planned = |at: usize| group.zones[at].name.as_str();
        // A zone keeps its name while a member bears it. Otherwise it follows its members, if it has any.
        for at in 0..COPIES {
            let name = zones.places(at).find(|it| *it == planned(at));
            zones.names[at] = name;
        }
        for at in 0..COPIES {
            let is_free = |name: &&str| !zones.names.contains(&Some(*name));
            let name = zones.names[at].or_else(|| zones.places(at).find(is_free));
            zones.names[at] = name;
        }
        zones
    }

    /// The config's zones of one zone's listed members.
    fn places(&self, at: usize) -> impl Iterator<Item = &'a str> + use<'a> {
        let (machines, listed) = (self.group.zones[at].machines.iter(), self.listed);
        machines.filter_map(|it| Some(listed.with_key(*it)?.zone.as_str()))
    }

    /// Whether one of its zones could be in `place` without sharing that with another.
    pub fn may_be_in(&self, at: usize, place: &str) -> bool {
        (0..COPIES).all(|other| other == at || self.places(other).all(|it| it != place))
    }

    /// The members of one zone that are still in it, and are neither draining nor revoked.
    pub fn stayers(&self, at: usize, staying: &StoreHosts) -> Vec<PublicKey> {
        let place = |machine: &PublicKey| Some(staying.with_key(*machine)?.zone.as_str());
        let stays =
            |machine: &&PublicKey| place(machine).is_some_and(|it| Some(it) == self.names[at]);
        self.group.zones[at].machines.iter().filter(stays).copied().collect()
    }

    /// The zones that have a member which must leave.
    pub fn unsound(&self, staying: &StoreHosts) -> Vec<usize> {
        let has_leaver = |&at: &usize| self.stayers(at, staying) != self.group.zones[at].machines;
        (0..COPIES).filter(has_leaver).collect()
    }
}
