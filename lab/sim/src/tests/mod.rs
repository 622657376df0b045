//! Seeds, planted bugs and scripted races. They live here because they reach inside the world.

// Planted bugs need debug assertions.
#[cfg(debug_assertions)]
mod bad_disks;
#[cfg(debug_assertions)]
mod planted;
mod progress;
#[cfg(debug_assertions)]
mod retirement;
pub(crate) mod scenarios;
mod seeds;
#[cfg(debug_assertions)]
mod shrunk;

/// Just over 2,000 ordinary seeds, and a third as many harsh ones.
const SEEDS: std::ops::Range<u64> = 0..2700;
