//! Which cores the mesh runs on, and which the fleet.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tallyguard_ops::Invalid;

#[derive(Debug, Clone)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// Those that this thread may use.
    pub fn allowed() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The first `count` and the rest. With 0, both get all.
    pub fn split(&self, count: usize) -> Result<(Self, Self)> {
        if count == 0 {
            return Ok((self.clone(), self.clone()));
        }
        let problem = format!("the mesh and the fleet each need one of the {} cores", self.count());
        ensure!(count < self.count(), Invalid(problem));
        let (first, rest) = self.0.split_at(count);
        Ok((Self(first.to_vec()), Self(rest.to_vec())))
    }

    /// Each of `threads` gets some that no other has. There must be enough.
    pub fn shared_among(&self, threads: usize) -> Vec<Self> {
        let share = |first| Self(self.0.iter().copied().skip(first).step_by(threads).collect());
        (0..threads).map(share).collect()
    }

    /// Leaves out the `busy` ones, if they are few. Otherwise their work is spread thinly enough.
    pub fn clear_of(self, busy: &[usize]) -> Self {
        let (lost, kept): (Vec<_>, _) = self.0.iter().partition(|core| busy.contains(core));
        if lost.is_empty() || lost.len() > self.count() / 8 {
            return self;
        }
        tracing::info!("leaving out the cores {lost:?}, which take the disk's interrupts");
        Self(kept)
    }

    /// Does `work` on these cores, and leaves this thread where it is.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> std::io::Result<T> {
        std::thread::scope(|scope| scope.spawn(|| self.enter().map(|()| work())).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Moves this thread, and so the threads and processes that it goes on to start.
    pub fn enter(&self) -> std::io::Result<()> {
        self.take(None)
    }

    /// Moves every thread of another process.
    pub fn confine(&self, process: u32) -> Result<()> {
        std::fs::read_dir(format!("/proc/{process}/task"))?.try_for_each(|thread| {
            Ok(self.take(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?))?)
        })
    }

    fn take(&self, thread: Option<Pid>) -> std::io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(thread, &set)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_cores_are_left_out_only_if_they_are_few() {
        let count = |cores, busy: &[usize]| Cores((0..cores).collect()).clear_of(busy).count();
        assert_eq!([count(18, &[17, 40]), count(18, &[1, 2, 3]), count(2, &[1])], [17, 18, 2]);
    }
}
