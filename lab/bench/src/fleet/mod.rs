//! Thousands of programs and their hosts in one process.
//!
//! Each host belongs to one thread, a `shard`, which runs its agent, its sockets, its programs and
//! their timers in one loop. So a write never passes between threads, unless its disk is real.

mod boots;
mod calls;
mod clock;
mod disks;
mod network;
mod port;
mod program;
mod score;
mod script;
mod shard;
mod stages;
mod timers;

pub use clock::Clock;
pub use disks::Disks;
pub use score::{Fate, Home, Intent, Score};

use crate::plan::Plan;
use crate::results::{FleetResults, Part};
use crate::site::Site;
use crate::witness::{Event, Journal, SharedFile};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tallyguard_adversary::net::Captured;

/// What every shard works from.
pub struct Setup<'a> {
    pub plan: &'a Plan,
    pub site: &'a Site,
    pub part: Part,
    /// What the volumes' names start with.
    pub run: &'a str,
    pub disks: Disks,
    pub breakdown: bool,
    /// The file, and how many volumes there are for each that it records.
    pub history: Option<(SharedFile, usize)>,
    pub journal: Option<Journal>,
    /// What happened before this machine lost power, if it did.
    pub past: Option<Vec<Event>>,
    pub clock: Clock,
    pub signals: Signals,
}

/// All that the shards and the thread that leads the run tell each other.
#[derive(Default)]
pub struct Signals {
    /// How many shards have booted all of their programs.
    pub ready: AtomicU64,
    /// When the warm-up starts.
    pub start: OnceLock<Duration>,
    /// Every node fault is over.
    pub calm: AtomicBool,
    pub abort: Arc<AtomicBool>,
    pub booted: AtomicU64,
    pub answered: AtomicU64,
    pub failed: AtomicU64,
    /// Real envelopes of the hosts that will flood, for them to replay.
    pub recorded: Mutex<Vec<Captured>>,
    pub recovery_applied: Mutex<Option<Duration>>,
}

impl Signals {
    /// When the operator last began to apply a recovery.
    pub fn recovery_applied(&self) -> MutexGuard<'_, Option<Duration>> {
        self.recovery_applied.lock().expect("no holder of the lock panics")
    }
}

impl Setup<'_> {
    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    pub fn cell_of(&self, program: usize) -> usize {
        self.plan.workload.cell_of(program, self.site.cells.len())
    }

    /// Runs `hosts` from their first boot to their last.
    pub fn run_shard(&self, hosts: &[usize]) -> anyhow::Result<FleetResults> {
        shard::Shard::new(self, hosts)?.run()
    }
}
