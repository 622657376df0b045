//! Thousands of programs and their hosts in one process.
//!
//! Each host belongs to one thread, a `shard`, which runs its agent, its sockets, its programs and
//! their timers in one loop. So a write never passes between threads, unless its disk is real.
//! Only a large volume's boots and copies are done `aside`.

mod aside;
mod boots;
mod calls;
mod clock;
mod disks;
mod forged_disks;
mod harm;
mod homes;
mod host_faults;
mod network;
mod placement;
mod port;
mod program;
mod real_stores;
mod score;
mod script;
mod shard;
mod slow_disks;
mod stages;
mod store_disks;
mod stores;
mod timers;

pub use clock::Clock;
pub use disks::Disks;
pub use placement::enrol_hosts;
pub use real_stores::{become_slow_store, serve_stores};
pub use score::{Fate, Home, Intent, Score};

use crate::plan::Plan;
use crate::results::{FleetResults, Part};
use crate::site::Site;
use crate::witness::{Event, Journal, SharedFile};
use crate::workload::Workload;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tallyguard_adversary::net::Captured;
use tallyguard_protocol::token::Machine;

/// Reading a large volume from a modelled disk recurses once for each piece.
pub const STACK: usize = 64 << 20;
const RECORD_OVERHEAD: usize = 64;
/// The room that a small volume's log takes before its checkpoint.
const USUAL_LOG: usize = 80 << 10;

/// What every shard works from.
pub struct Setup<'a> {
    pub plan: &'a Plan,
    pub site: &'a Site,
    /// The `tallyguard` binary.
    pub image: &'a Path,
    /// See [`enrol_hosts`].
    pub machines: Vec<Machine>,
    pub part: Part,
    /// What the volumes' names start with.
    pub run: &'a str,
    pub disks: Disks,
    /// Hosts are dealt over these in turn, as over the zones. With none, real stores run on this machine.
    pub store_machines: &'a [String],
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
    pub harm: harm::GroupsHarm,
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

    /// About how much more memory a program and its disk take at the end of the run than at its start.
    fn growth_of(&self, program: usize) -> usize {
        let Workload { fleet, traffic, warmup_s, duration_s, .. } = &self.plan.workload;
        let seconds = (warmup_s.0 + duration_s.0).as_secs_f64();
        let writes = (self.plan.shares[program] * traffic.writes_per_s * seconds) as usize;
        let record = fleet.value_bytes[0].midpoint(fleet.value_bytes[1]) + RECORD_OVERHEAD;
        let live = writes.min(fleet.keys_per_volume as usize) * record;
        // A modelled file grows by doubling.
        let files = live + (writes * record * 3 / 2).min(live.max(USUAL_LOG));
        live + if self.disks.real.is_some() { 0 } else { files * fleet.copies }
    }

    /// Runs `hosts` from their first boot to their last.
    pub fn run_shard(&self, hosts: &[usize]) -> anyhow::Result<FleetResults> {
        shard::Shard::new(self, hosts)?.run()
    }
}
