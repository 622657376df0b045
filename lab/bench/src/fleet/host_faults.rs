//! The faults `host-loss` and `store-tamper`.

use super::shard::Shard;
use super::store_disks::KeptDisk;
use super::timers::Alarm;
use crate::workload::{FaultKind, ReturningDisk, StoreDamage, StoreTamper};
use std::collections::BTreeMap;
use std::time::Duration;

/// How far back an old disk is, unless the run is younger.
const OLD: Duration = Duration::from_secs(10);

/// One step of a fault, which is known by its place in the plan. Hosts are numbered as in the shard.
pub enum HostStep {
    /// Copies the disks that the fault may put back.
    Keep {
        fault: usize,
    },
    Strike {
        fault: usize,
        kept: BTreeMap<usize, KeptDisk>,
    },
    /// One of a strike's victims.
    Hit {
        fault: usize,
        host: usize,
        kept: KeptDisk,
    },
    /// With the disk that it had, or else with this one.
    Return {
        host: usize,
        disk: Option<KeptDisk>,
    },
}

impl Shard<'_> {
    pub fn plan_host_faults(&mut self) {
        let faults = self.cx.setup.plan.faults.iter().enumerate();
        for (fault, planned) in faults.filter(|it| it.1.fault.kind.needs_copies()) {
            let at = self.cx.score.measured.start + planned.fault.at_s.0;
            self.cx.timers.set(at.saturating_sub(OLD), Alarm::Host(HostStep::Keep { fault }));
            if let FaultKind::HostLoss(_) = planned.fault.kind {
                self.own(&planned.hosts).into_iter().for_each(|host| self.count_as_harmed(host));
            }
        }
    }

    pub fn take_host_step(&mut self, step: HostStep) {
        let setup = self.cx.setup;
        match step {
            HostStep::Keep { fault } => {
                let planned = &setup.plan.faults[fault];
                let mut kept = BTreeMap::new();
                if planned.fault.kind.needs_an_old_disk() {
                    for host in self.own(&[&planned.hosts[..], &planned.substitutes].concat()) {
                        kept.insert(host, self.cx.stores.keep_disk(host));
                    }
                }
                let at = self.cx.score.measured.start + planned.fault.at_s.0;
                self.cx.timers.set(at, Alarm::Host(HostStep::Strike { fault, kept }));
            }
            HostStep::Strike { fault, mut kept } => {
                let (victims, too_few) = setup.signals.harm.victims(setup, fault);
                self.cx.score.results.passed_over.hosts += too_few;
                for host in self.own(&victims) {
                    let kept = kept.remove(&host).unwrap_or_default();
                    self.cx
                        .timers
                        .set(self.cx.now, Alarm::Host(HostStep::Hit { fault, host, kept }));
                }
            }
            HostStep::Hit { fault, host, kept } => {
                self.strike(host, setup.plan.faults[fault].fault.kind, kept)
            }
            // Of faults that overlap, the first to end brings the host back.
            HostStep::Return { host, .. } if !self.cx.stores.is_lost(host) => {}
            HostStep::Return { host, disk } => {
                disk.into_iter().for_each(|disk| self.cx.stores.restore_disk(host, disk));
                self.cut_off(host, false);
                self.cx.start_store(host);
                self.programs.iter_mut().for_each(|it| it.staff_homes(&mut self.cx));
            }
        }
    }

    fn strike(&mut self, host: usize, kind: FaultKind, kept: KeptDisk) {
        self.programs.iter_mut().for_each(|it| it.note_damage(host, &self.cx));
        match kind {
            FaultKind::HostLoss(loss) => {
                self.count_as_harmed(host);
                self.programs.iter_mut().for_each(|it| it.lose_host(host, &mut self.cx));
                self.cut_off(host, true);
                self.cx.kill_store(host);
                let disk = (loss.disk != ReturningDisk::Kept).then_some(kept);
                let step = Alarm::Host(HostStep::Return { host, disk });
                self.cx.timers.set(self.cx.now + loss.for_s.0, step);
            }
            FaultKind::StoreTamper(StoreTamper { how: StoreDamage::Flip, .. }) => {
                self.flip_a_byte_of_each_copy(host)
            }
            FaultKind::StoreTamper(_) => self.cx.stores.restore_disk(host, kept),
            _ => unreachable!("no other fault is planned here"),
        }
    }

    /// Those of the fleet's hosts that are this shard's, by their numbers in it.
    fn own(&self, numbers: &[usize]) -> Vec<usize> {
        let hosts = self.cx.network.hosts.iter().enumerate();
        hosts.filter(|(_, it)| numbers.contains(&it.number)).map(|it| it.0).collect()
    }

    fn count_as_harmed(&mut self, host: usize) {
        let harmed = self.programs.iter_mut().filter(|it| it.host == host);
        harmed.for_each(|program| program.is_unharmed = false);
    }

    fn group_of(&self, host: usize) -> usize {
        self.cx.setup.plan.workload.group_of(self.cx.network.hosts[host].number)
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
