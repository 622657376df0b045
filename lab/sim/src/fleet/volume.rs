//! A volume, every copy of its directory, and the host that keeps a program running on it.

use super::segments::WrittenSegments;
use super::{Program, ProgramId, RelayId};
use crate::hard::Hard;
use crate::mesh::{NodeId, Recipient};
use crate::rng::ms;
use crate::world::World;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_adversary::disk::{ModelDisk, Snapshot};
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::{MachineTag, OwnerId, VolumeId};
use tallyguard_protocol::record::Command;
use tallyguard_protocol::testbed::authenticated;
use tallyguard_sdk::FileName;

pub struct Volume {
    pub name: String,
    pub id: VolumeId,
    pub agent: RelayId,
    /// Its host's key. The host is enrolled anew each time that the operator revokes it.
    pub machine: MachineTag,
    pub revoked_machines: Vec<MachineTag>,
    pub born_in: usize,
    /// The cell that the operator pins in new manifests.
    pub pinned: usize,
    /// The cell that it was last said to be in, or to have left for.
    pub home: usize,
    pub disks: Vec<ModelDisk>,
    /// The disk of the last owner that the mesh has named. It must always boot.
    pub true_disk: usize,
    pub owner: Option<ProgramId>,
    /// What the host has kept for later.
    pub snapshots: Vec<Snapshot>,
    /// Each that has ever been damaged, on any disk, and when that last happened.
    pub damaged_segments: BTreeMap<FileName, Duration>,
    pub written_segments: WrittenSegments,
    pub stalled_until: Duration,
    pub full_until: Duration,
    /// Until this, any of its syncs may fail.
    pub failing_until: Duration,
    /// The mesh has acked a write.
    pub is_written: bool,
    /// Somebody has asked to destroy it.
    pub is_condemned: bool,
}

impl World {
    pub fn create_volume(&mut self, born_in: usize) -> usize {
        let name = format!("volume-{}", self.volumes.len());
        let agent = self.start_relay();
        self.volumes.push(Volume {
            agent,
            machine: MachineTag((self.volumes.len() as u64).to_le_bytes()),
            revoked_machines: Vec::new(),
            id: VolumeId::new(self.cells[born_in].origin.lineage(), &name),
            name,
            born_in,
            pinned: born_in,
            home: born_in,
            disks: vec![ModelDisk::default()],
            true_disk: 0,
            owner: None,
            snapshots: vec![Snapshot::default()],
            damaged_segments: BTreeMap::new(),
            written_segments: WrittenSegments::default(),
            stalled_until: Duration::ZERO,
            full_until: Duration::ZERO,
            failing_until: Duration::ZERO,
            is_written: false,
            is_condemned: false,
        });
        self.volumes.len() - 1
    }

    pub fn running(&self, volume: usize) -> Vec<ProgramId> {
        let runs =
            |&id: &ProgramId| self.programs[id].volume == volume && self.programs[id].is_alive();
        (0..self.programs.len()).filter(runs).collect()
    }

    pub fn launch_on_true_disk(&mut self, volume: usize) -> ProgramId {
        self.launch_program(volume, self.volumes[volume].true_disk)
    }

    pub fn launch_on_copy(&mut self, volume: usize, copy: &Snapshot) -> ProgramId {
        self.volumes[volume].disks.push(ModelDisk::holding(copy));
        self.launch_program(volume, self.volumes[volume].disks.len() - 1)
    }

    pub fn snapshot(&self, volume: usize) -> Snapshot {
        let volume = &self.volumes[volume];
        volume.disks[volume.true_disk].snapshot()
    }

    /// Until the calm, keeps a program running and calling, and saves its disk now and then.
    pub fn host(&mut self, volume: usize) {
        if self.is_calm() {
            return;
        }
        let running = self.running(volume);
        if running.is_empty() && self.rng.chance(0.5) {
            self.launch_on_true_disk(volume);
        }
        for id in running {
            for _ in 0..self.rng.one_of(&[0, 1, 1, 1, 2, 4]) {
                self.on_program(id, move |world| world.make_any_call(id));
            }
        }
        if self.rng.chance(0.1) {
            let snapshot = self.snapshot(volume);
            self.volumes[volume].snapshots.push(snapshot);
        }
        let delay = ms(1) + self.rng.up_to(2 * self.plan.between_calls);
        self.after(delay, move |world| world.host(volume));
    }

    /// Until the calm, asks for the volume's head as a boot would. Real boots are too few to meet
    /// a voter in the moment that it lags. A read through any other would fold what this one missed.
    pub fn keep_reading(&mut self, volume: usize) {
        let Some(gap) = self.plan.between_reads.filter(|_| !self.is_calm()) else { return };
        let cell = self.volumes[volume].home;
        if let Some(node) = self.laggard(cell) {
            self.read_head_at(node, volume);
        }
        let delay = self.rng.up_to(2 * gap);
        self.after(delay, move |world| world.keep_reading(volume));
    }

    pub fn read_head_at(&mut self, node: NodeId, volume: usize) {
        let cell = self.nodes[node].place.cell;
        let caller = self.caller_of(volume, cell, ProgramId::MAX, self.release);
        let request = authenticated(Request { caller, serial: 0, command: Command::Head });
        self.on_node(node, move |world| world.pass_to_core(node, request, Recipient::Nobody));
    }

    /// Notes that `cell` has named `owner`, in the furthest record of its volume so far.
    pub fn owner_is(&mut self, owner: OwnerId, cell: usize) {
        let id = Program::id_of(owner);
        let program = &mut self.programs[id];
        let volume = &mut self.volumes[program.volume];
        let has_moved = *program.claimed_in.get_or_insert(cell) != cell;
        volume.owner = Some(id);
        if std::mem::replace(&mut volume.true_disk, program.disk) != program.disk {
            let volume = program.volume;
            let others = self.programs.iter_mut().filter(|other| other.volume == volume);
            others.for_each(|other| other.has_true_disk = false);
        }
        if has_moved {
            self.reach(Hard::OwnerFollowedMove);
        }
    }
}
