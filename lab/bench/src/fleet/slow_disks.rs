//! The fault `host-slow-disk`: a sync or a read waits on its shard's timer before the disk gets it.
//!
//! So it holds none of the threads that real disks share, and no other host feels it.

use super::port::{Address, Event, Port};
use super::shard::Context;
use super::timers::Alarm;
use crate::plan::Plan;
use crate::workload::FaultKind;
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Completion, Disk, DiskOp, News};

/// When one host's disk is slow, from the start of the measured time, and by how much.
#[derive(Clone, Serialize, Deserialize)]
pub struct SlowSpells(Vec<(Range<Duration>, RangeInclusive<Duration>)>);

impl SlowSpells {
    /// None if no fault ever slows that host's disk.
    pub fn of(plan: &Plan, host: usize) -> Option<Self> {
        let spells = plan.faults.iter().filter_map(|planned| match planned.fault.kind {
            FaultKind::HostSlowDisk(slow) if planned.hosts.contains(&host) => {
                Some((planned.fault.during(), slow.delay_ms.range()))
            }
            _ => None,
        });
        Some(Self(spells.collect())).filter(|spells| !spells.0.is_empty())
    }

    /// The delays of spells that overlap add up.
    pub fn draw(&self, at: Duration, rng: &mut impl Rng) -> Duration {
        let current = self.0.iter().filter(|(during, _)| during.contains(&at));
        current.map(|(_, delay)| rng.random_range(delay.clone())).sum()
    }
}

/// The disk of a host that has slow spells.
pub struct Slowed {
    pub disk: Arc<dyn Disk>,
    pub port: Port,
}

impl Disk for Slowed {
    fn submit(&self, op: DiskOp, done: Completion) {
        let access = match op {
            DiskOp::Append { .. }
            | DiskOp::Mend { .. }
            | DiskOp::LeaveProof { .. }
            | DiskOp::Sync(_)
            | DiskOp::Repair => Access::Sync,
            DiskOp::Read { .. } | DiskOp::Check { .. } | DiskOp::CheckSegments { .. } => {
                Access::Read
            }
            DiskOp::List { .. } | DiskOp::Trim { .. } | DiskOp::Remove(_) | DiskOp::StartAfresh => {
                return self.disk.submit(op, done);
            }
        };
        let held = HeldOp { disk: self.disk.clone(), access, op, done };
        self.port.post(Event::DiskAsked(Box::new(held)));
    }

    fn room(&self) -> u64 {
        self.disk.room()
    }

    fn note(&self, news: News) {
        self.disk.note(news);
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.disk.read_block(file, offset, length, hash)
    }

    fn block_at_hand(&self, file: FileName, offset: u32, length: u32) -> Option<Vec<u8>> {
        self.disk.block_at_hand(file, offset, length)
    }

    fn never_hangs(&self) -> bool {
        self.disk.never_hangs()
    }
}

#[derive(Clone, Copy)]
pub enum Access {
    Sync,
    Read,
}

impl Context<'_> {
    /// Real stores delay and count their own operations. `zero` is the start of the measured time.
    pub fn announce_slow_spells(&self, zero: Duration) {
        let Some(real) = &self.stores.real else { return };
        let zero = SystemTime::now() + zero - self.setup.now();
        let hosts = self.network.hosts.iter().enumerate();
        let slowed = hosts.filter_map(|(store, host)| Some((store, host.slow_spells.as_ref()?)));
        slowed.for_each(|(store, spells)| real.announce_spells(store, spells, zero));
        real.settle();
    }

    pub fn count_real_stores_delays(&mut self) {
        let Some(real) = &self.stores.real else { return };
        for store in 0..self.network.hosts.len() {
            real.count_delays(store, &mut self.score.results.delayed);
        }
    }

    /// Draws and counts what a slow spell adds to one use of the disk of one of the shard's hosts.
    pub fn delay(&mut self, host: usize, access: Access) -> Duration {
        let host = &self.network.hosts[host];
        let during = host.slow_spells.as_ref().zip(self.now.checked_sub(self.score.measured.start));
        let delay = during.map_or(Duration::ZERO, |(spells, at)| spells.draw(at, &mut self.rng));
        if !delay.is_zero() {
            let delayed = &mut self.score.results.delayed;
            delayed.hosts.insert(host.number);
            match access {
                Access::Sync => delayed.syncs += 1,
                Access::Read => delayed.reads += 1,
            }
        }
        delay
    }
}

/// A sync or a read that the disk has not seen yet.
pub struct HeldOp {
    disk: Arc<dyn Disk>,
    access: Access,
    op: DiskOp,
    done: Completion,
}

impl HeldOp {
    /// Sets an alarm for it, or gives it back if the disk is quick now. `host` counts among the shard's hosts.
    pub fn delay(self: Box<Self>, from: Address, host: usize, cx: &mut Context) -> Option<Self> {
        let delay = cx.delay(host, self.access);
        if delay.is_zero() {
            return Some(*self);
        }
        cx.timers.set(cx.now + delay, Alarm::Instance(from, Event::DiskDelayed(self)));
        None
    }

    pub fn release(self) {
        self.disk.submit(self.op, self.done);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;
    use std::collections::BTreeSet;

    #[test]
    fn a_delay_is_drawn_from_each_spell_that_is_on() {
        let fault =
            |keys: &str| format!("[[fault]]\nkind = \"host-slow-disk\"\nzone = 1\n{keys}\n");
        let text = include_str!("../../../../workloads/smoke.toml").to_owned()
            + &fault("at_s = 1\nfor_s = 2\ndelay_ms = [2, 5]")
            + &fault("at_s = 2\nfor_s = 2\ndelay_ms = 100");
        let plan = Plan::new(Workload::parse(&text, 1.0).unwrap());
        assert!(SlowSpells::of(&plan, 0).is_none());
        let (spells, mut rng) = (SlowSpells::of(&plan, 4).unwrap(), plan.workload.rng("test", 0));
        let drawn = [0, 1, 2, 3, 4].map(|second| {
            let draws = (0..99).map(|_| spells.draw(Duration::from_secs(second), &mut rng));
            Vec::from_iter(BTreeSet::from_iter(draws.map(|delay| delay.as_millis())))
        });
        assert_eq!(drawn, [&[0][..], &[2, 3, 4], &[102, 103, 104], &[100], &[0]]);
    }
}
