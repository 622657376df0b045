//! What goes wrong. At most one zone at a time may lose or forge anything.

use super::world::{CopiesWorld, MESH};
use crate::rng::ms;
use crate::world::log;
use std::time::Duration;
use tallyguard_copies::{Completes, FromStore, Shortfall, ToStore, Vacancy};
use tallyguard_sdk::instance::Purpose;
use tallyguard_store_core::MemoryShelf;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum GroupFault {
    KillProgram,
    PauseProgram,
    CloneProgram,
    RestartStore,
    CutPower,
    StallDisk,
    FillDisk,
    BreakLink,
    CutTwoHosts,
    CutFromMesh,
    MeshOutage,
    Recovery,
    Wipe,
    RollBack,
    Damage,
    Lie,
    Repent,
}

impl GroupFault {
    pub const ALL: [Self; 17] = [
        Self::KillProgram,
        Self::PauseProgram,
        Self::CloneProgram,
        Self::RestartStore,
        Self::CutPower,
        Self::StallDisk,
        Self::FillDisk,
        Self::BreakLink,
        Self::CutTwoHosts,
        Self::CutFromMesh,
        Self::MeshOutage,
        Self::Recovery,
        Self::Wipe,
        Self::RollBack,
        Self::Damage,
        Self::Lie,
        Self::Repent,
    ];
}

pub struct HostileZone {
    pub zone: usize,
    pub lie: Option<StoreLie>,
    snapshots: Vec<(usize, MemoryShelf)>,
    /// Its stores have started again on empty disks, and it does no more harm. These are the links before that.
    pub repented_after: Option<usize>,
}

/// Only a leaked key would let a store forge anything. The rest takes just its disk.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum StoreLie {
    WrongBytes,
    NoBytes,
    ForgesReceipts,
    DeniesEverything,
    CallsItVacant,
}

impl HostileZone {
    pub fn new(zone: usize) -> Self {
        Self { zone, lie: None, snapshots: Vec::new(), repented_after: None }
    }
}

impl CopiesWorld {
    pub fn keep_striking(&mut self) {
        let delay = self.rng.up_to(2 * self.plan.between_faults);
        self.after(delay, |world| {
            if world.now < world.plan.chaos
                && let Some(fault) = world.rng.any(world.plan.faults.clone())
            {
                world.audit_head();
                world.strike(fault);
                world.keep_striking();
            }
        });
    }

    fn strike(&mut self, fault: GroupFault) {
        let (host, until) = (self.any_host(), (self.now + self.rng.spell()).min(self.plan.chaos));
        log!(self, "{fault:?}, on host {host} until {until:?}");
        let program =
            self.owner().filter(|_| self.rng.chance(0.6)).or(self.rng.any(self.running()));
        match fault {
            GroupFault::KillProgram => program.into_iter().for_each(|id| self.kill(id)),
            GroupFault::PauseProgram => program.into_iter().for_each(|id| self.pause(id, until)),
            GroupFault::CloneProgram if self.hosts[host].down_until > self.now => {}
            GroupFault::CloneProgram => _ = self.launch(host, Purpose::Serve),
            GroupFault::RestartStore => self.stop_store(host, until),
            GroupFault::CutPower => self.cut_power(host, until),
            GroupFault::StallDisk => self.stores.stall_disk(host, until),
            GroupFault::FillDisk => {
                self.stores.shelf(host).set_full(true);
                self.at(until, move |world| world.stores.shelf(host).set_full(false));
            }
            GroupFault::BreakLink => {
                let open = (0..self.links.len()).filter(|&link| self.links[link].is_open);
                self.rng.any(open).into_iter().for_each(|link| self.report_down(link));
            }
            GroupFault::CutTwoHosts => {
                let other = self.any_host();
                self.cut(host, other, until);
            }
            GroupFault::CutFromMesh => self.cut(host, MESH, until),
            GroupFault::MeshOutage => self.mesh.down_until = until.max(self.mesh.down_until),
            GroupFault::Recovery if self.rng.chance(0.3) => self.recover(self.mesh.record),
            GroupFault::Recovery => {}
            GroupFault::Repent => self.repent(),
            GroupFault::Wipe | GroupFault::RollBack | GroupFault::Damage | GroupFault::Lie => {
                self.do_harm(fault, host, until);
            }
        }
    }

    pub fn stop_store(&mut self, host: usize, until: Duration) {
        // What it had asked of the mesh belongs to this launch.
        self.hear_stores();
        self.stores.kill(self.now, host);
        self.hosts[host].deaths += 1;
        self.at(until.max(self.hosts[host].down_until), move |world| {
            if world.hosts[host].down_until <= world.now {
                world.stores.start(world.now, host);
            }
        });
    }

    /// The host falls silent, so nobody hears that its links have ended.
    pub fn cut_power(&mut self, host: usize, until: Duration) {
        self.hosts[host].down_until = until.max(self.hosts[host].down_until);
        self.cut_off(host, until);
        for id in self.running() {
            if self.programs[id].host == host {
                self.kill(id);
            }
        }
        self.stop_store(host, until);
    }

    pub fn cut_off(&mut self, host: usize, until: Duration) {
        (0..self.hosts.len()).chain([MESH]).for_each(|other| self.cut(host, other, until));
    }

    pub fn cut(&mut self, host: usize, other: usize, until: Duration) {
        if host == other || until <= self.cuts[host][other] {
            return;
        }
        (self.cuts[host][other], self.cuts[other][host]) = (until, until);
        (0..self.links.len()).for_each(|link| self.time_out_if_cut(link));
        if other != MESH {
            self.stores.set_cut(self.now, host, other, true);
            self.at(until, move |world| {
                let is_cut = world.cuts[host][other] > world.now;
                world.stores.set_cut(world.now, host, other, is_cut);
            });
        }
    }

    fn do_harm(&mut self, fault: GroupFault, host: usize, until: Duration) {
        self.forgive();
        let hostile = self.hostile.get_or_insert_with(|| HostileZone::new(host % 3));
        let host = host / 3 * 3 + hostile.zone;
        let shelf = self.stores.shelf(host);
        match fault {
            _ if hostile.repented_after.is_some() => return,
            GroupFault::Wipe => shelf.wipe(),
            GroupFault::RollBack => {
                hostile.snapshots.push((host, shelf.snapshot()));
                let own = hostile.snapshots.iter().filter(|it| it.0 == host);
                self.rng.any(own).into_iter().for_each(|it| shelf.restore(&it.1));
            }
            GroupFault::Damage => {
                if let Some(file) = self.rng.any(shelf.files(self.volume.id())) {
                    shelf.flip(self.volume.id(), file, self.rng.within(0..1 << 20) as u64);
                }
            }
            _ => {
                use StoreLie::*;
                let lies = [WrongBytes, NoBytes, ForgesReceipts, DeniesEverything, CallsItVacant];
                let lie = self.rng.one_of(&lies);
                return self.set_lie(Some(lie));
            }
        }
        if self.rng.chance(0.5) {
            self.stop_store(host, until.min(self.now + ms(100)));
        }
    }

    pub fn set_lie(&mut self, lie: Option<StoreLie>) {
        let Some(hostile) = &mut self.hostile else { return };
        log!(self, "zone {} now lies: {lie:?}", hostile.zone);
        hostile.lie = lie;
        for host in (hostile.zone..self.hosts.len()).step_by(3) {
            self.stores.set_lying(host, lie == Some(StoreLie::WrongBytes));
        }
    }

    fn repent(&mut self) {
        self.forgive();
        let Some(hostile) = self.hostile.as_mut().filter(|it| it.repented_after.is_none()) else {
            return;
        };
        hostile.repented_after = Some(self.links.len());
        for host in (hostile.zone..self.hosts.len()).step_by(3) {
            self.stop_store(host, self.now);
            self.stores.shelf(host).wipe();
        }
        self.set_lie(None);
    }

    fn lie_of(&self, store: usize) -> Option<StoreLie> {
        self.hostile.as_ref().filter(|it| it.zone == store % 3)?.lie
    }

    /// What a lying store says before its core has seen the request.
    pub fn forge_answer(&mut self, store: usize, request: &ToStore) -> Option<FromStore> {
        Some(match (self.lie_of(store)?, request) {
            (StoreLie::ForgesReceipts, ToStore::Append(piece)) => match piece.completes {
                Completes::State(digest) => FromStore::Receipt { digest, log: None },
                Completes::File(hash) => FromStore::Filed { file: piece.file, hash },
                Completes::Nothing => return None,
            },
            (StoreLie::ForgesReceipts, &ToStore::Ask { head }) => {
                FromStore::Receipt { digest: head, log: None }
            }
            (StoreLie::CallsItVacant, &ToStore::Watch { epoch, .. }) => {
                FromStore::Vacancy(Vacancy { epoch, is_vacant: true })
            }
            _ => return None,
        })
    }

    /// What a lying store makes of its core's answer.
    pub fn spoil(&mut self, store: usize, answer: FromStore) -> Option<FromStore> {
        use Shortfall::{Behind, Damaged, Frozen, Nothing, Passed};
        Some(match (self.lie_of(store), answer) {
            (Some(StoreLie::NoBytes), FromStore::Bytes { .. }) => return None,
            (Some(StoreLie::WrongBytes), FromStore::Bytes { id, bytes })
                if self.rng.chance(0.7) =>
            {
                let mut bytes = bytes.to_vec();
                self.rng.any(&mut bytes).into_iter().for_each(|byte| *byte ^= 1);
                FromStore::Bytes { id, bytes: bytes.into() }
            }
            (Some(StoreLie::DeniesEverything), FromStore::Receipt { digest, .. }) => {
                let why = self.rng.one_of(&[Nothing, Behind, Damaged, Frozen, Passed]);
                FromStore::Lacks { digest, why }
            }
            (Some(StoreLie::CallsItVacant), FromStore::Vacancy(word)) => {
                FromStore::Vacancy(Vacancy { is_vacant: true, ..word })
            }
            (_, answer) => answer,
        })
    }
}
