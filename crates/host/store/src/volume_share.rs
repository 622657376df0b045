//! Keeps one volume from taking all of a pool's threads.
//!
//! A bad sector can stall every read of one file for minutes, and each link may ask for hundreds.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store_core::{ShelfJob, ShelfOp};

/// One pool's.
pub(crate) struct VolumeShares {
    most_threads: usize,
    busy: Mutex<HashMap<VolumeId, VolumeJobs>>,
}

#[derive(Default)]
struct VolumeJobs {
    threads: usize,
    waiting: VecDeque<ShelfJob>,
}

impl VolumeShares {
    pub fn new(most_threads: usize) -> Self {
        Self { most_threads, busy: Mutex::default() }
    }

    fn busy(&self) -> MutexGuard<'_, HashMap<VolumeId, VolumeJobs>> {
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
        let mut busy = self.busy();
        let jobs = busy.entry(volume).or_default();
        if jobs.threads == self.most_threads {
            jobs.waiting.push_back(job);
            return None;
        }
        jobs.threads += 1;
        Some(job)
    }

    fn next_or_leave(&self, volume: VolumeId) -> Option<ShelfJob> {
        let mut busy = self.busy();
        let jobs = busy.get_mut(&volume).expect("this thread is counted");
        let next = jobs.waiting.pop_front();
        jobs.threads -= usize::from(next.is_none());
        if jobs.threads == 0 {
            busy.remove(&volume);
        }
        next
    }
}
