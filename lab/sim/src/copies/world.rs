//! Everything that a run holds, and the virtual time that moves it.

use super::faults::{GroupFault, HostileZone};
use super::links::LaunchLink;
use super::mesh::OneRecordMesh;
use super::old_release::OldRelease;
use super::program::CopiedProgram;
use crate::keys::{self, TESTBED};
use crate::rng::{SeededRng, ms};
use crate::world::Checked;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;
use tallyguard_check::Call;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::{Copies, StoreFloors};
use tallyguard_protocol::ids::{CellId, PublicKey, Route};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::{Options, SpillLimits};
use tallyguard_store_core::testbed::{FleetDelays, StoreFleet};
use tallyguard_store_core::{CoreSettings, StorePeriods};

pub type CopiesEvent = Box<dyn FnOnce(&mut CopiesWorld)>;

/// Stands for the mesh where a cut names its two ends.
pub const MESH: usize = 6;

/// What a seed decides before its run begins.
#[derive(Debug, Clone)]
pub struct CopiesPlan {
    /// Three or six. Host `h` is in zone `h % 3`.
    pub hosts: usize,
    pub has_standbys: bool,
    pub options: Options,
    pub hop: Duration,
    pub sync: Duration,
    pub between_calls: Duration,
    pub widest_value: usize,
    pub chaos: Duration,
    pub between_faults: Duration,
    pub faults: Vec<GroupFault>,
    /// Otherwise the stores' periods are seconds, so that a short run sees them pass.
    pub has_real_periods: bool,
    pub spares_have_room: bool,
}

impl CopiesPlan {
    pub fn draw(rng: &mut SeededRng) -> Self {
        Self {
            hosts: rng.one_of(&[3, 3, 6]),
            has_standbys: rng.chance(0.5),
            options: Options {
                timeout: ms(rng.one_of(&[1000, 10_000])),
                checkpoint_after: rng.one_of(&[0, 600, 4000]),
                spills: match rng.one_of(&[0, 0, 600, 2000]) {
                    0 => SpillLimits::DEFAULT,
                    table_bytes => SpillLimits::scaled_to(table_bytes),
                },
                ..Options::default()
            },
            hop: Duration::from_micros(rng.one_of(&[100, 500, 2000, 10_000])),
            sync: Duration::from_micros(rng.one_of(&[200, 1000, 8000])),
            between_calls: ms(rng.one_of(&[5, 30, 30, 100, 400])),
            widest_value: rng.one_of(&[40, 700, 700, 2500]),
            chaos: ms(rng.one_of(&[1500, 3000, 6000, 12_000])),
            between_faults: ms(rng.one_of(&[40, 150, 400, 1000])),
            faults: rng.some_of(&GroupFault::ALL),
            has_real_periods: false,
            spares_have_room: true,
        }
    }
}

pub struct GroupHost {
    pub machine: PublicKey,
    /// How often its store has been killed.
    pub deaths: u32,
    /// It launches nothing before this.
    pub down_until: Duration,
}

pub struct CopiesWorld {
    pub plan: CopiesPlan,
    pub rng: SeededRng,
    pub now: Duration,
    /// The manifest that new launches have.
    pub volume: CopiedVolume,
    pub mesh: OneRecordMesh,
    pub hosts: Vec<GroupHost>,
    /// Store `h` is on host `h`.
    pub stores: StoreFleet,
    /// Until when each pair of hosts, or a host and [`MESH`], is cut.
    pub cuts: [[Duration; MESH + 1]; MESH + 1],
    /// What each link between two hosts carries of a program's appends.
    pub link_bytes_per_s: Option<u32>,
    pub hostile: Option<HostileZone>,
    pub old: OldRelease,
    /// Every launch and every link, dead or alive.
    pub programs: Vec<CopiedProgram>,
    pub links: Vec<LaunchLink>,
    /// Hosts launch programs, and programs make calls, until this.
    pub traffic_until: Duration,
    /// A script has done what no volume outlives, and judges the launches' ends by itself.
    pub expects_an_alarm: bool,
    pub history: Vec<Call>,
    /// What stores have told programs as they ended their links.
    pub refusals: Vec<tallyguard_copies::LinkRefusal>,
    pub reached: BTreeSet<&'static str>,
    pub events: u64,
    violation: Option<String>,
    agenda: BTreeMap<(Duration, u64), CopiesEvent>,
}

/// Signing takes longer than a seed, so there is one volume for each size of group.
fn volume_on(hosts: usize) -> CopiedVolume {
    static VOLUMES: LazyLock<[CopiedVolume; 4]> =
        LazyLock::new(|| [3, 4, 5, 6].map(|hosts| signed_for(1, &Vec::from_iter(0..hosts))));
    VOLUMES[hosts - 3].clone()
}

/// The volume's manifest for the group with this number, on these hosts.
pub fn signed_for(number: u32, hosts: &[u64]) -> CopiedVolume {
    signed_by(&TESTBED.signer, 0, number, hosts)
}

/// The same by any key, at a time when the keys below `signer_floor` are retired.
pub fn signed_by(signer: &Signer, signer_floor: u32, number: u32, hosts: &[u64]) -> CopiedVolume {
    let cell = CellRef { route: Route([1; 8]), id: CellId([1; 32]) };
    let manifest = Testbed::program_manifest(keys::rules(0, 3, 0).origin(), cell, "copied");
    let store_floors = StoreFloors { security_version: 0, signer_serial: signer_floor };
    let copies = Copies { group: TESTBED.group(number, hosts), space: 1 << 30, store_floors };
    let signed = signer.sign(manifest.with_copies(Some(copies)));
    CopiedVolume::verify(&signed, &TESTBED.authority).expect("the testbed signed it")
}

impl CopiesWorld {
    pub fn new(plan: CopiesPlan, mut rng: SeededRng) -> Self {
        static MACHINES: LazyLock<[PublicKey; 6]> =
            LazyLock::new(|| std::array::from_fn(|it| TESTBED.machine(it as u64).key.public()));
        let delays = FleetDelays { sync: plan.sync, disk_jitter: plan.sync, network: plan.hop };
        let mut stores = StoreFleet::new(delays, rng.within(0..usize::MAX) as u64);
        let periods = StorePeriods {
            look: ms(rng.one_of(&[1000, 5000])),
            rehash: ms(10_000),
            head: ms(8000),
            stand_in: ms(rng.one_of(&[1000, 30_000])),
        };
        let periods = if plan.has_real_periods { StorePeriods::default() } else { periods };
        let (volume, mut hosts) = (volume_on(plan.hosts), Vec::new());
        for &machine in &MACHINES[..plan.hosts] {
            let authority = TESTBED.authority.clone();
            let has_room = plan.spares_have_room || volume.homes().contains(&machine);
            let capacity = if has_room { u64::MAX } else { 0 };
            let settings = CoreSettings { machine, authority, capacity, seed: 0, periods };
            stores.add(Duration::ZERO, settings);
            hosts.push(GroupHost { machine, deaths: 0, down_until: Duration::ZERO });
        }
        Self {
            volume,
            plan,
            rng,
            now: Duration::ZERO,
            mesh: OneRecordMesh::default(),
            hosts,
            stores,
            cuts: Default::default(),
            link_bytes_per_s: None,
            hostile: None,
            old: OldRelease::default(),
            programs: Vec::new(),
            links: Vec::new(),
            traffic_until: Duration::ZERO,
            expects_an_alarm: false,
            history: Vec::new(),
            refusals: Vec::new(),
            reached: BTreeSet::new(),
            events: 0,
            violation: None,
            agenda: BTreeMap::new(),
        }
    }

    pub fn host_of(&self, machine: PublicKey) -> usize {
        self.hosts.iter().position(|host| host.machine == machine).expect("it is of the group")
    }

    pub fn homes(&self) -> [usize; 3] {
        self.volume.homes().map(|machine| self.host_of(machine))
    }

    pub fn any_host(&mut self) -> usize {
        self.rng.within(0..self.hosts.len())
    }

    /// Events for one instant happen in the order in which they were set.
    pub fn at(&mut self, time: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.events += 1;
        self.agenda.insert((time.max(self.now), self.events), Box::new(event));
    }

    pub fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.at(self.now + delay, event);
    }

    pub fn hop(&mut self) -> Duration {
        self.rng.about(self.plan.hop)
    }

    pub fn run_for(&mut self, time: Duration) -> Checked {
        let limit = self.now + time;
        loop {
            self.hear_stores();
            self.violation.take().map_or(Ok(()), Err)?;
            let own = self.agenda.first_key_value().map(|it| it.0.0);
            let next = own.into_iter().chain(self.stores.wake_at()).min();
            let Some(next) = next.filter(|next| *next <= limit) else {
                self.now = limit;
                return Ok(());
            };
            self.now = self.now.max(next);
            if self.stores.wake_at() == Some(next) {
                self.stores.run_until(self.now);
            } else if let Some((_, event)) = self.agenda.pop_first() {
                event(self);
            }
        }
    }

    /// Fails with what was `awaited`, unless `done` comes true within `timeout`.
    pub fn run_until(
        &mut self,
        awaited: &str,
        timeout: Duration,
        done: impl Fn(&Self) -> bool,
    ) -> Checked {
        let start = self.now;
        while !done(self) {
            if self.now - start >= timeout {
                return Err(format!("waited in vain for {awaited}"));
            }
            self.run_for(ms(1) + (self.now - start) / 16)?;
        }
        Ok(())
    }

    /// Ends the run after this event.
    pub fn violate(&mut self, violation: String) {
        self.violation.get_or_insert(violation);
    }

    pub fn reach(&mut self, state: &'static str) {
        self.reached.insert(state);
    }
}
