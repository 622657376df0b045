//! Keeps a few volumes from taking all of a pool's threads.
//!
//! A bad sector can stall every read of one file for minutes, and each link may ask for hundreds.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store_core::{ShelfJob, ShelfOp};

/// One pool's.
pub(crate) struct VolumeShares {
    most_threads: usize,
    /// Once this many are at work, the pool's others take only the job of a volume that has none running.
    shared_threads: usize,
    busy: Mutex<BusyVolumes>,
}

#[derive(Default)]
struct BusyVolumes {
    jobs: HashMap<VolumeId, VolumeJobs>,
    threads: usize,
}

#[derive(Default)]
struct VolumeJobs {
    threads: usize,
    waiting: VecDeque<ShelfJob>,
}

impl VolumeShares {
    pub fn new(most_threads: usize, shared_threads: usize) -> Self {
        Self { most_threads, shared_threads, busy: Mutex::default() }
    }

    fn busy(&self) -> MutexGuard<'_, BusyVolumes> {
        self.busy.lock().expect("a panic ends the process")
    }

    /// Runs the job, and then any that wait for its volume. If that has its share, one of its threads will.
    pub fn run(&self, job: ShelfJob, run: impl Fn(ShelfJob)) {
        let ShelfOp::On(volume, _) = job.op else { return run(job) };
        let mut next = self.enter(volume, job);
        while let Some(job) = next {
            run(job);
            next = self.next_or_leave(volume);
        }
    }

    fn enter(&self, volume: VolumeId, job: ShelfJob) -> Option<ShelfJob> {
        let busy = &mut *self.busy();
        let jobs = busy.jobs.entry(volume).or_default();
        jobs.waiting.push_back(job);
        let is_crowded = jobs.threads > 0 && busy.threads >= self.shared_threads;
        if is_crowded || jobs.threads == self.most_threads {
            return None;
        }
        (jobs.threads, busy.threads) = (jobs.threads + 1, busy.threads + 1);
        jobs.waiting.pop_front()
    }

    fn next_or_leave(&self, volume: VolumeId) -> Option<ShelfJob> {
        let busy = &mut *self.busy();
        let jobs = busy.jobs.get_mut(&volume).expect("this thread is counted");
        let next = jobs.waiting.pop_front();
        jobs.threads -= usize::from(next.is_none());
        busy.threads -= usize::from(next.is_none());
        if jobs.threads == 0 {
            busy.jobs.remove(&volume);
        }
        next
    }
}
