//! A volume's settings, and the tick that its timeout is counted in.

use crate::SpillLimits;
use std::time::Duration;

/// A volume reads no clock. It counts ticks, and only to resend and to give up waiting.
pub const TICK: Duration = Duration::from_millis(100);

/// How often a key-value owner looks for damage to its files, even if it is idle.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Settings that trade time and space. None of them can weaken a promise.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// How long the boot, and each call, waits before it fails as unavailable. A boot's time starts
    /// again at the mesh's first answer.
    /// The time in which a boot reads its disk does not count, as long as each operation ends within it.
    pub timeout: Duration,
    /// A checkpoint is made once the log outgrows both the live data and this many bytes.
    /// A volume with large batches lets its log grow further, up to 256 times this.
    pub checkpoint_after: usize,
    /// The most memory for blocks that were read from segments. A volume that has none uses none.
    pub cache_bytes: usize,
    /// When data moves from memory to segments.
    pub spills: SpillLimits,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(10),
            checkpoint_after: 32 << 10,
            cache_bytes: 128 << 20,
            spills: SpillLimits::DEFAULT,
        }
    }
}
