//! The faults `host-loss` and `store-tamper`.

use super::shard::Shard;
use super::store_disks::KeptDisk;
use super::timers::Alarm;
use crate::workload::{FaultKind, HostLoss, ReturningDisk, StoreDamage, StoreTamper};
use std::time::Duration;

/// How far back an old disk is, unless the run is younger.
const OLD: Duration = Duration::from_secs(10);

/// One step of a fault, on one host.
pub enum HostStep {
    /// Copies the disk, for the step that it holds.
    Keep(Duration, FaultKind),
    Strike(FaultKind, KeptDisk),
    /// With the disk that it had, or else with this one.
    Return(Option<KeptDisk>),
}

impl Shard<'_> {
    /// `zero` is the start of the measured time.
    pub fn plan_host_faults(&mut self, zero: Duration) {
        for planned in self.cx.setup.plan.faults.iter().filter(|it| it.fault.kind.needs_copies()) {
            let (kind, at) = (planned.fault.kind, zero + planned.fault.at_s.0);
            let hosts = self.cx.network.hosts.iter().enumerate();
            for (host, _) in hosts.filter(|(_, it)| planned.hosts.contains(&it.number)) {
                let step = Alarm::Host(host, HostStep::Keep(at, kind));
                self.cx.timers.set(at.saturating_sub(OLD), step);
                let is_lost = matches!(kind, FaultKind::HostLoss(_));
                let harmed = self.programs.iter_mut().filter(|it| is_lost && it.host == host);
                harmed.for_each(|program| program.is_unharmed = false);
            }
        }
    }

    pub fn take_host_step(&mut self, host: usize, step: HostStep) {
        match step {
            HostStep::Keep(at, kind) => {
                let kept = match kind {
                    FaultKind::HostLoss(HostLoss { disk: ReturningDisk::Old, .. })
                    | FaultKind::StoreTamper(StoreTamper { how: StoreDamage::Old, .. }) => {
                        self.cx.stores.keep_disk(host)
                    }
                    _ => KeptDisk::Empty,
                };
                self.cx.timers.set(at, Alarm::Host(host, HostStep::Strike(kind, kept)));
            }
            HostStep::Strike(kind, _) if kind.lost_zone().is_none() && self.is_mending(host) => {
                let number = self.cx.network.hosts[host].number;
                tracing::warn!(
                    "{} passes over host {number}, whose group has yet to mend",
                    kind.name()
                );
            }
            HostStep::Strike(FaultKind::HostLoss(loss), kept) => {
                self.note_damage(host);
                self.programs.iter_mut().for_each(|it| it.lose_host(host, &mut self.cx));
                self.cut_off(host, true);
                self.cx.kill_store(host);
                let step = HostStep::Return((loss.disk != ReturningDisk::Kept).then_some(kept));
                self.cx.timers.set(self.cx.now + loss.for_s.0, Alarm::Host(host, step));
            }
            HostStep::Strike(FaultKind::StoreTamper(StoreTamper { how, .. }), kept) => {
                self.note_damage(host);
                match how {
                    StoreDamage::Flip => self.flip_a_byte_of_each_copy(host),
                    _ => self.cx.stores.restore_disk(host, kept),
                }
            }
            HostStep::Strike(..) => unreachable!("no other fault is planned here"),
            // Of faults that overlap, the first to end brings the host back.
            HostStep::Return(_) if !self.cx.stores.is_lost(host) => {}
            HostStep::Return(disk) => {
                disk.into_iter().for_each(|disk| self.cx.stores.restore_disk(host, disk));
                self.cut_off(host, false);
                self.cx.start_store(host);
                self.programs.iter_mut().for_each(|it| it.staff_homes(&mut self.cx));
            }
        }
    }

    fn group_of(&self, host: usize) -> usize {
        self.cx.setup.plan.workload.group_of(self.cx.network.hosts[host].number)
    }

    fn is_mending(&self, host: usize) -> bool {
        let mut of_group =
            self.programs.iter().filter(|it| self.group_of(it.host) == self.group_of(host));
        of_group.any(|it| it.homes.as_ref().is_some_and(|homes| homes.damaged_at.is_some()))
    }

    fn note_damage(&mut self, host: usize) {
        for homes in self.programs.iter_mut().flat_map(|it| &mut it.homes) {
            if homes.has_a_copy_on(host, &self.cx) {
                homes.damaged_at.get_or_insert(self.cx.now);
            }
        }
    }

    fn cut_off(&mut self, host: usize, is_cut: bool) {
        for peer in 0..self.cx.stores.hosts.len() {
            if peer != host && self.group_of(peer) == self.group_of(host) {
                let stays_cut = is_cut || self.cx.stores.is_lost(peer);
                self.cx.stores.set_cut(self.cx.now, host, peer, stays_cut);
            }
        }
    }

    fn flip_a_byte_of_each_copy(&mut self, host: usize) {
        for volume in self.programs.iter().flat_map(|it| &it.homes).flat_map(|it| &it.volume) {
            self.cx.stores.flip_a_byte(host, volume.id(), &mut self.cx.rng);
        }
    }
}
