//! Which machines may keep a volume's copies.
//!
//! A group is part of a program's manifest, so the operator signs it. A host may say where a store
//! listens, but never who is one: any two hostile hosts could otherwise take a volume and destroy it.

use crate::ids::{Hash, MAX_ZONE_NAME, PublicKey, VolumeId};
use crate::planted::Bug;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A volume with copies has one in each of this many zones.
pub const COPIES: usize = 3;
/// A cell at this level has no node of release 0.6. No node checks it, since a recovery may lower it.
pub const COPIES_FROM_LEVEL: u8 = 7;
/// A volume's home, and a spare.
pub const MAX_MACHINES_IN_A_ZONE: usize = 2;

/// What a manifest says of a volume's copies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Copies {
    pub group: StoreGroup,
    /// The most bytes that the volume's files may take in each store.
    pub space: u64,
    pub store_floors: StoreFloors,
}

/// The program believes no store below these. A cell stops answering a retired store, but a flawed
/// one could still give receipts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreFloors {
    pub security_version: u32,
    pub signer_serial: u32,
}

impl StoreFloors {
    pub fn reach(self, floors: Self) -> bool {
        self.security_version >= floors.security_version
            && self.signer_serial >= floors.signer_serial
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreGroup {
    /// Higher in each group that the operator plans, so that a volume never goes back to an old one.
    pub number: u32,
    pub zones: [GroupZone; COPIES],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupZone {
    pub name: String,
    pub machines: Vec<PublicKey>,
}

/// One of a group's zones. It means nothing in another group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ZoneIndex(u8);

impl ZoneIndex {
    pub const ALL: [Self; COPIES] = [Self(0), Self(1), Self(2)];

    pub fn get(self) -> usize {
        self.0.into()
    }
}

/// What one member of a group has to say of a head that a recovery may have put back.
#[derive(Debug, Clone, Copy)]
pub struct RecoveredHeadWord {
    pub zone: ZoneIndex,
    /// It has checked the head against its files, and found no later ack.
    pub is_content: bool,
    /// What it knows of later groups, as [`StoreGroup::zones_changed_by`] gives it.
    pub changed_zones: [bool; COPIES],
    /// It has not said that its host's export is from after the recovery, so it may not know of a drain that the recovery has lost.
    pub is_export_old: bool,
}

/// The pairs of zones on whose word a recovered head may boot, given the word of every member. A member rules
/// out only pairs that have its own zone, so a hostile one gains no more than by silence.
///
/// A pair with only old exports cannot tell whether one of its zones has been drained. It then needs the third, since
/// the two zones that were not drained include one of any two that took a write.
pub fn vouching_pairs(words: &[RecoveredHeadWord]) -> impl Iterator<Item = [ZoneIndex; 2]> {
    let [a, b, c] = ZoneIndex::ALL;
    [[a, b], [a, c], [b, c]].into_iter().filter(|pair| {
        let members = || words.iter().filter(|word| pair.contains(&word.zone));
        let would_know = members().any(|word| !word.is_export_old)
            || words.iter().all(|word| word.is_content)
            || Bug::DrainedZoneCountsAsWhole.is_planted();
        would_know
            && members().all(|word| {
                let has_changed = pair.iter().any(|zone| word.changed_zones[zone.get()]);
                word.is_content && (!has_changed || Bug::DrainedZoneCountsAsWhole.is_planted())
            })
    })
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadGroup {
    #[error("its zones need different names of 1 to {MAX_ZONE_NAME} bytes")]
    ZoneNames,
    #[error("each of its zones needs 1 to {MAX_MACHINES_IN_A_ZONE} machines")]
    MachineCount,
    #[error("it names a machine twice")]
    RepeatedMachine,
}

impl StoreGroup {
    pub fn check(&self) -> Result<(), BadGroup> {
        let names = BTreeSet::from_iter(self.zones.iter().map(|zone| &zone.name));
        if names.len() < COPIES || !names.iter().all(|it| (1..=MAX_ZONE_NAME).contains(&it.len())) {
            return Err(BadGroup::ZoneNames);
        }
        if !self.zones.iter().all(|it| (1..=MAX_MACHINES_IN_A_ZONE).contains(&it.machines.len())) {
            return Err(BadGroup::MachineCount);
        }
        let distinct = BTreeSet::from_iter(self.machines().map(|(_, machine)| machine));
        match distinct.len() == self.machines().count() {
            true => Ok(()),
            false => Err(BadGroup::RepeatedMachine),
        }
    }

    pub fn machines(&self) -> impl Iterator<Item = (ZoneIndex, PublicKey)> {
        let zones = ZoneIndex::ALL.into_iter().zip(&self.zones);
        zones.flat_map(|(index, zone)| zone.machines.iter().map(move |&machine| (index, machine)))
    }

    /// None unless the machine is a member.
    pub fn zone_of(&self, machine: PublicKey) -> Option<ZoneIndex> {
        self.machines().find(|&(_, member)| member == machine).map(|(zone, _)| zone)
    }

    /// The machine that keeps the volume in each zone. Each machine draws its own lot, so a change
    /// of one member moves no volume between the others.
    ///
    /// # Panics
    /// If a zone has no machine, which [`Self::check`] rules out.
    pub fn homes(&self, volume: VolumeId) -> [PublicKey; COPIES] {
        self.zones.each_ref().map(|zone| {
            let lot = |&machine: &PublicKey| Hash::of("tallyguard home", &(volume, machine));
            zone.machines.iter().copied().max_by_key(lot).expect("each zone has a machine")
        })
    }

    /// The machine that stands in for each home.
    pub fn spares(&self, volume: VolumeId) -> [Option<PublicKey>; COPIES] {
        let homes = self.homes(volume);
        let spare = |zone: &GroupZone| zone.machines.iter().copied().find(|it| !homes.contains(it));
        self.zones.each_ref().map(spare)
    }

    pub fn is_home(&self, volume: VolumeId, machine: PublicKey) -> bool {
        self.homes(volume).contains(&machine)
    }

    /// A zone is unchanged if each of the `later` groups has one with no other machine. Any two stores that ack a
    /// write in such a group include one from any two unchanged zones.
    pub fn zones_changed_by<'a>(
        &self,
        later: impl IntoIterator<Item = &'a Self> + Clone,
    ) -> [bool; COPIES] {
        self.zones.each_ref().map(|own| {
            let is_within =
                |zone: &GroupZone| zone.machines.iter().all(|it| own.machines.contains(it));
            !later.clone().into_iter().all(|group| group.zones.iter().any(is_within))
        })
    }

    pub fn hash(&self) -> Hash {
        Hash::of("tallyguard group", self)
    }

    /// Its name, in a manifest that the key with this serial has signed.
    pub fn id(&self, signer_serial: u32) -> GroupId {
        GroupId { signer_serial, number: self.number, hash: self.hash() }
    }
}

/// A signed list of stores, as a head names it. Only [`SignedGroup::may_replace`] says which of two is the later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId {
    /// Of the key that signed the list.
    pub signer_serial: u32,
    /// Higher in each list that the operator plans.
    pub number: u32,
    /// Of the list.
    pub hash: Hash,
}

impl GroupId {
    /// What a launch with this group records in a volume whose head names `head`. An older key's manifest for the
    /// same stores must not let in what the newer key has shut out.
    pub fn recorded_after(self, head: Option<Self>) -> Self {
        let same =
            head.filter(|it| it.hash == self.hash && !Bug::OlderKeyLowersTheGroup.is_planted());
        same.map_or(self, |head| head.max(self))
    }
}

/// A group, as a manifest names it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignedGroup {
    pub id: GroupId,
    /// When the manifest was signed, the keys with a lower serial were retired.
    pub signer_floor: u32,
}

impl SignedGroup {
    /// Whether a launch with this group may own a volume whose head names `head`. A host can launch
    /// any manifest that was ever signed, and must not bring back stores that the operator dropped.
    ///
    /// A thief can sign the highest number. So a number counts for nothing once its key is retired, but only then.
    pub fn may_replace(self, head: Option<GroupId>) -> bool {
        let Some(head) = head else { return true };
        self.id.hash == head.hash
            || self.id.number > head.number && self.id.signer_serial >= head.signer_serial
            || self.lowest_live_serial() > head.signer_serial
    }

    /// No key retires itself, or a newer one.
    pub fn lowest_live_serial(self) -> u32 {
        match Bug::NewerKeyOutranksTheGroup.is_planted() {
            true => self.id.signer_serial,
            false => self.signer_floor.min(self.id.signer_serial),
        }
    }
}
