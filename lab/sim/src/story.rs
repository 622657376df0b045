//! One seed from start to end: founding, chaos, and a calm in which everything must heal.

use crate::hard::Hard;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World, log};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use tallyguard_check::Call;
use tallyguard_node_core::LEVEL;
use tallyguard_protocol::status::OLDEST_LEVEL;

/// What came of a seed. The same seed and release always give the same.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub violation: Option<String>,
    pub reached: BTreeSet<Hard>,
    pub history: Vec<Call>,
    pub events: usize,
    pub virtual_time: Duration,
}

/// In every fourth seed the operator's own work goes badly. That leaves little time for other
/// faults.
pub fn is_harsh(seed: u64) -> bool {
    seed % 4 == 3
}

/// In every eighth seed the syncs of volumes fail, as they do on Linux.
pub fn fails_syncs(seed: u64) -> bool {
    seed % 8 == 2
}

/// In another eighth the cells begin below the newest level.
pub fn begins_lower(seed: u64) -> bool {
    seed % 8 == 5
}

/// Those seeds take each earlier release that may run beside this one in turn.
pub fn lower_level(seed: u64) -> u8 {
    OLDEST_LEVEL + (seed / 16 % u64::from(LEVEL - OLDEST_LEVEL)) as u8
}

/// In another eighth the programs get standbys.
fn has_standbys(seed: u64) -> bool {
    seed % 8 == 6
}

/// In another eighth the files of running programs are damaged.
fn has_damage(seed: u64) -> bool {
    seed % 8 == 4
}

/// From here on, the volumes of a third of the seeds spill. Those take ten times as long.
fn has_spills(seed: u64) -> bool {
    seed >= 100_000 && seed.is_multiple_of(3)
}

/// In half of the seeds of each kind, the machines run keepers.
pub fn has_keepers(seed: u64) -> bool {
    seed / 8 % 2 == 1
}

pub fn run(seed: u64) -> Run {
    run_as(seed, has_keepers(seed))
}

pub fn run_as(seed: u64, has_keepers: bool) -> Run {
    run_with(seed, |rng| {
        let plan = match seed {
            _ if is_harsh(seed) => Plan::draw_harsh(rng),
            _ if fails_syncs(seed) => Plan::draw_with_failing_syncs(rng),
            _ if begins_lower(seed) => {
                Plan::draw(rng).on_an_earlier_release(lower_level(seed), rng)
            }
            _ if has_standbys(seed) => Plan::draw(rng).with_standbys(),
            _ if has_damage(seed) => Plan::draw(rng).with_damage(),
            _ => Plan::draw(rng),
        };
        let plan = if has_spills(seed) { plan.with_spills(rng) } else { plan };
        if has_keepers { plan.with_keepers(rng) } else { plan }
    })
}

pub fn run_with(seed: u64, draw: impl FnOnce(&mut SeededRng) -> Plan) -> Run {
    let mut rng = SeededRng::new(seed);
    let mut world = World::new(draw(&mut rng), rng);
    log!(world, "seed {seed}: {:?}", world.plan);
    let played = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(format!("a panic: {}", text.unwrap_or("with no message")))
    });
    let (violation, events) = (played.err(), world.events());
    Run {
        violation,
        reached: world.reached,
        history: world.history,
        events,
        virtual_time: world.now,
    }
}

impl World {
    fn play(&mut self) -> Checked {
        self.set_up()?;
        self.chaos()?;
        self.finish()
    }

    pub fn set_up(&mut self) -> Checked {
        (0..self.plan.cells).try_for_each(|_| self.found_cell())?;
        (0..self.plan.gateways).for_each(|_| _ = self.start_relay());
        for number in 0..self.plan.volumes {
            self.create_volume(number % self.cells.len());
        }
        (0..self.cells.len()).try_for_each(|cell| {
            self.activate(cell)?;
            self.await_whole(cell)
        })
    }

    pub fn start_traffic(&mut self, lasting: Duration) {
        self.calm_at = self.now + lasting;
        for volume in 0..self.volumes.len() {
            self.host(volume);
            self.keep_reading(volume);
        }
    }

    pub fn chaos(&mut self) -> Checked {
        self.chaos_with(Self::do_a_chore)
    }

    /// The operator does a `chore` for some cell whenever that needs no repair.
    pub fn chaos_with(&mut self, mut chore: impl FnMut(&mut Self, usize) -> Checked) -> Checked {
        self.start_traffic(self.plan.chaos);
        self.keep_striking();
        self.schedule_upgrade();
        loop {
            let wait = self.rng.up_to(ms(400));
            self.run_for(wait.min(self.calm_at.saturating_sub(self.now)))?;
            let cell = self.rng.within(0..self.cells.len());
            if self.is_calm() {
                return Ok(());
            } else if self.cells[cell].doomed || self.cells[cell].in_operators_hands {
                // It may be struck again meanwhile. The calm leaves no such excuse.
                self.give_up_on(cell)?;
                let _may_fail = self.recover(cell)?;
            } else if !self.is_activated(cell) {
                self.activate(cell)?;
            } else if !self.plan.mishaps.is_empty() && self.rng.chance(0.6) {
                self.have_a_mishap(cell)?;
            } else {
                chore(self, cell)?;
            }
        }
    }

    pub fn give_up_on(&mut self, cell: usize) -> Checked {
        if self.cells[cell].in_operators_hands {
            return Ok(());
        } else if self.plan.careful {
            self.log_nodes(cell);
            return Err(format!(
                "cell {cell} lost its majority, though only a minority was ever down"
            ));
        }
        self.reach(Hard::MajorityLost);
        self.shut_down(cell)
    }
}
