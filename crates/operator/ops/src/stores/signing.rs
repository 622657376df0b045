//! Choosing each volume's group as its manifest is signed, without overfilling any.

use super::hosts::StoreHosts;
use super::plan::StorePlan;
use super::zones::GroupZones;
use crate::cell::Cell;
use crate::records::floor_records;
use crate::records::register::{Register, SignedCopies};
use crate::{MeshDir, invalid};
use anyhow::Result;
use bytesize::ByteSize;
use std::collections::BTreeMap;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::group::{StoreFloors, StoreGroup};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::STORE_PROGRAM;

/// A volume keeps room to delete only once it has spilled, and its first spill needs this much beside its logs.
pub const LEAST_SPACE: ByteSize = ByteSize::mib(100);

/// How many copies a command asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopiesWanted {
    /// Each volume keeps its group and its space, if it has copies.
    AsBefore,
    /// No volume may have copies. One that was signed with some may still be waiting for them.
    One,
    /// One, whatever the register says. Such a manifest cannot claim a volume that has copies.
    OneRegardless,
    Three {
        space: SpaceWanted,
        /// A volume that has no group yet gets one that has this machine.
        near: Option<PublicKey>,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpaceWanted {
    Exactly(u64),
    /// For a volume that has none yet.
    ByDefault(u64),
    /// Each volume must have some already.
    AsBefore,
}

/// What the register has signed for one group, and for those that it has replaced.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct GroupLoad {
    pub volumes: usize,
    /// Those of them that were last signed for an earlier group.
    pub outdated: usize,
    /// The bytes that a store needs, if it is to keep them all.
    pub reserved: u64,
}

/// By the number of each current group.
#[derive(Debug, Default)]
pub struct GroupLoads(BTreeMap<u32, GroupLoad>);

/// A store lets a volume pass its space by a little, and the disk must hold that too.
fn reservation(space: u64) -> u64 {
    space.saturating_add(space / 8).saturating_add(1 << 20)
}

impl GroupLoads {
    /// It reads the whole register.
    pub fn read(register: &Register, plan: &StorePlan) -> Result<Self> {
        Self::of_volumes(register.with_copies()?.into_iter().map(|it| it.copies), plan)
    }

    pub(super) fn of_volumes(
        volumes: impl IntoIterator<Item = SignedCopies>,
        plan: &StorePlan,
    ) -> Result<Self> {
        let mut loads = BTreeMap::<u32, GroupLoad>::new();
        for SignedCopies { group, space, .. } in volumes {
            let latest = plan.latest(group)?.number;
            let load = loads.entry(latest).or_default();
            load.volumes += 1;
            load.outdated += usize::from(latest != group);
            load.reserved = load.reserved.saturating_add(reservation(space));
        }
        Ok(Self(loads))
    }

    pub fn of(&self, group: u32) -> GroupLoad {
        self.0.get(&group).copied().unwrap_or_default()
    }
}

/// Any member may have to keep all of a group's volumes, so the smallest sets the limit.
pub fn capacity_of(group: &StoreGroup, hosts: &StoreHosts) -> u64 {
    let listed = group.machines().filter_map(|(_, machine)| hosts.with_key(machine));
    listed.map(|host| host.capacity.0).min().unwrap_or(0)
}

/// Gives the volumes of one command their groups.
pub(crate) struct GroupChooser<'a> {
    mesh: &'a MeshDir,
    wanted: CopiesWanted,
    plan: StorePlan,
    /// By group. It is read only once a volume needs more room.
    rooms: Option<BTreeMap<u32, GroupRoom>>,
}

struct GroupRoom {
    free: u64,
    /// None of its hosts is leaving.
    takes_volumes: bool,
}

impl<'a> GroupChooser<'a> {
    pub fn new(mesh: &'a MeshDir, wanted: CopiesWanted) -> Result<Self> {
        Ok(Self { mesh, wanted, plan: StorePlan::read(&mesh.path)?, rooms: None })
    }

    /// What to sign for a volume that has had `before`.
    pub fn choose(
        &mut self,
        register: &Register,
        volume: &str,
        before: Option<SignedCopies>,
    ) -> Result<Option<SignedCopies>> {
        let (space, near) = match (self.wanted, before) {
            (CopiesWanted::One | CopiesWanted::OneRegardless, _)
            | (CopiesWanted::AsBefore, None) => {
                return Ok(None);
            }
            (CopiesWanted::AsBefore, Some(_)) => (SpaceWanted::AsBefore, None),
            (CopiesWanted::Three { space, near }, _) => (space, near),
        };
        let space = match (space, before) {
            (SpaceWanted::Exactly(space), _) | (SpaceWanted::ByDefault(space), None) => space,
            (_, Some(before)) => before.space,
            (SpaceWanted::AsBefore, None) => {
                return Err(invalid!("volume {volume:?} has no copies yet, so give it a --space"));
            }
        };
        if space < LEAST_SPACE.0 {
            return Err(invalid!("a volume's space is at least {LEAST_SPACE}"));
        }
        let (group, more) = match before {
            Some(before) if space < before.space => {
                return Err(invalid!(
                    "volume {volume:?} has a space of {}, which cannot be lowered: its files may \
                     need it, and its earlier manifests still grant it",
                    ByteSize(before.space)
                ));
            }
            Some(before) => {
                let more = reservation(space) - reservation(before.space);
                (self.plan.latest(before.group)?.number, more)
            }
            None => (self.emptiest(register, near)?, reservation(space)),
        };
        if more > 0 {
            let room = self.rooms(register)?.get_mut(&group).expect("the group is current");
            room.free = room.free.checked_sub(more).ok_or_else(|| {
                invalid!(
                    "volume {volume:?} needs {} more in each store of group {group}, which has {} \
                     left; add hosts and run `tallyguard stores plan`, or raise the hosts' capacity",
                    ByteSize(more),
                    ByteSize(room.free)
                )
            })?;
        }
        let first_group = before.map_or(group, |it| it.first_group);
        Ok(Some(SignedCopies { group, first_group, space }))
    }

    fn emptiest(&mut self, register: &Register, near: Option<PublicKey>) -> Result<u32> {
        let is_near = |group: &&StoreGroup| near.is_none_or(|it| group.zone_of(it).is_some());
        let groups = Vec::from_iter(self.plan.current().filter(is_near).map(|it| it.number));
        let rooms = self.rooms(register)?;
        let open = groups.iter().rev().filter(|group| rooms[group].takes_volumes);
        open.max_by_key(|group| rooms[group].free).copied().ok_or_else(|| match near {
            _ if !groups.is_empty() => invalid!(
                "each group of stores has a host that is leaving; run `tallyguard stores plan`"
            ),
            Some(_) => invalid!(
                "this machine is in no group of stores; start `tallyguard dev` with --hosts 3, and \
                 name one of those with --machine"
            ),
            None => invalid!(
                "the mesh has no group of stores; list hosts of three zones in the config, and run \
                 `tallyguard stores plan`"
            ),
        })
    }

    fn rooms(&mut self, register: &Register) -> Result<&mut BTreeMap<u32, GroupRoom>> {
        if self.rooms.is_none() {
            let (hosts, staying) = (StoreHosts::of(self.mesh)?, StoreHosts::staying(self.mesh)?);
            let loads = GroupLoads::read(register, &self.plan)?;
            let room = |group: &StoreGroup| GroupRoom {
                free: capacity_of(group, &hosts).saturating_sub(loads.of(group.number).reserved),
                takes_volumes: GroupZones::of(group, &hosts).unsound(&staying).is_empty(),
            };
            self.rooms = Some(self.plan.current().map(|it| (it.number, room(it))).collect());
        }
        Ok(self.rooms.as_mut().expect("it has just been read"))
    }
}

/// Those that the cell enforces, and so those below which no store of its volumes can run.
pub(crate) fn store_floors(cell: &Cell) -> Result<StoreFloors> {
    Ok(floors_of_stores(&floor_records::owed_by(cell)?))
}

pub(super) fn floors_of_stores(floors: &FloorLevels) -> StoreFloors {
    let security_version = floors.programs.get(STORE_PROGRAM).copied().unwrap_or(0);
    StoreFloors { security_version, signer_serial: floors.signer }
}
