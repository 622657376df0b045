//! Whether the machine has cores that nobody wants.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

/// With fewer, one thread that polls would take too much of the process's share.
const LEAST_CORES: usize = 4;

pub(crate) struct SpareCores {
    /// It stays open, so that a look needs no free descriptor.
    load: File,
    /// What the process's affinity and quota allow.
    cores: usize,
}

impl SpareCores {
    /// None if it has too few, or cannot tell how busy they are.
    pub fn of_this_process() -> Option<&'static Self> {
        static CORES: LazyLock<Option<SpareCores>> = LazyLock::new(|| {
            let cores = std::thread::available_parallelism().ok()?.get();
            let load = (cores >= LEAST_CORES).then(|| File::open("/proc/loadavg"))?.ok()?;
            Some(SpareCores { load, cores })
        });
        CORES.as_ref()
    }

    /// It counts the whole machine's threads against this process's cores, and so errs toward no.
    pub fn are_half_idle(&self) -> bool {
        self.runnable_threads().is_some_and(|threads| threads <= self.cores / 2)
    }

    fn runnable_threads(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.load.read_at(&mut line, 0).ok()?;
        let (before, _) = str::from_utf8(&line[..length]).ok()?.split_once('/')?;
        before.rsplit(' ').next()?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_thread_that_looks_counts_at_every_look() {
        let with = |cores| SpareCores { load: File::open("/proc/loadavg").unwrap(), cores };
        let (one, plenty) = (with(1), with(1 << 30));
        for _ in 0..3 {
            assert!(!one.are_half_idle() && plenty.are_half_idle());
        }
    }
}
