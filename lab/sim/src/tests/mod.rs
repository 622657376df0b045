//! Seeds, planted bugs and scripted races. They live here because they reach inside the world.

// Planted bugs need debug assertions.
#[cfg(debug_assertions)]
mod bad_disks;
#[cfg(debug_assertions)]
mod deadlocks;
#[cfg(debug_assertions)]
mod excuses;
#[cfg(debug_assertions)]
mod healing;
#[cfg(debug_assertions)]
mod parking;
#[cfg(debug_assertions)]
mod planted;
mod progress;
mod rare_states;
#[cfg(debug_assertions)]
mod retirement;
pub(crate) mod scenarios;
mod seeds;
#[cfg(debug_assertions)]
mod shrunk;
#[cfg(debug_assertions)]
mod slow_voters;
#[cfg(debug_assertions)]
mod spills;
#[cfg(debug_assertions)]
mod standbys;
#[cfg(debug_assertions)]
mod tags;

/// Just over 2,000 ordinary seeds, and a third as many harsh ones.
const SEEDS: std::ops::Range<u64> = 0..2700;
const NEED_KEEPERS: std::ops::RangeInclusive<crate::Hard> =
    crate::Hard::Resumed..=crate::Hard::ResumeTriedAfterRecovery;
const NEED_SPILLS: std::ops::RangeInclusive<crate::Hard> =
    crate::Hard::Spilled..=crate::Hard::SegmentRepaired;

/// A seed's story without keepers. `parking` plays those with them.
#[cfg(debug_assertions)]
fn run(seed: u64) -> crate::Run {
    crate::story::run_as(seed, false)
}
