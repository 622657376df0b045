//! Threads that do next to nothing beside a run. A stall that they feel too is not the product's
//! alone, though the product may have caused it.

use super::Cores;
use crate::fleet::Clock;
use crate::stalls::{Stall, Suspect};
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

/// Anything shorter is no stall.
const LONG: Duration = Duration::from_millis(10);
const NAP: Duration = Duration::from_millis(2);
/// Few beside the nodes' thousands of syncs a second.
const BETWEEN_SYNCS: Duration = Duration::from_millis(10);
const BETWEEN_READINGS: Duration = Duration::from_millis(50);

pub struct Canaries<'a> {
    /// On the disk that the run uses.
    pub folder: &'a Path,
    pub mesh_cores: &'a Cores,
    pub fleet_cores: &'a Cores,
}

struct Watch<'a, F> {
    clock: &'a Clock,
    measured: Range<Duration>,
    is_aborted: F,
}

impl Canaries<'_> {
    /// Call it just before the measured time. It returns at the end.
    pub fn watch(
        &self,
        clock: &Clock,
        measured: Range<Duration>,
        is_aborted: impl Fn() -> bool + Sync,
    ) -> io::Result<Vec<Stall>> {
        let watch = &Watch { clock, measured, is_aborted };
        let sleeper = |suspect, cores: &Cores| {
            cores.enter()?;
            watch.time(suspect, Duration::ZERO, || nap(NAP))
        };
        let syncer = || {
            let file = tempfile::tempfile_in(self.folder)?;
            let sync = || file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data());
            // Only the first needs room, and so the file system's journal.
            sync()?;
            watch.time(Suspect::Disk, BETWEEN_SYNCS, sync)
        };
        thread::scope(|scope| {
            let threads = [
                scope.spawn(|| sleeper(Suspect::MeshCores, self.mesh_cores)),
                scope.spawn(|| sleeper(Suspect::FleetCores, self.fleet_cores)),
                scope.spawn(syncer),
                scope.spawn(|| watch.steals()),
            ];
            let stalls = threads.map(|thread| thread.join().expect("a canary does not panic"));
            Ok(stalls.into_iter().collect::<io::Result<Vec<_>>>()?.concat())
        })
    }
}

impl<F: Fn() -> bool> Watch<'_, F> {
    fn goes_on(&self) -> bool {
        self.clock.now() < self.measured.end && !(self.is_aborted)()
    }

    fn elapsed(&self) -> Duration {
        self.clock.now().saturating_sub(self.measured.start)
    }

    fn time(
        &self,
        suspect: Suspect,
        rest: Duration,
        step: impl Fn() -> io::Result<()>,
    ) -> io::Result<Vec<Stall>> {
        let mut stalls = Vec::new();
        while self.goes_on() {
            let began = self.elapsed();
            step()?;
            let within = began..self.elapsed();
            let length = within.end - within.start;
            stalls.extend((length > LONG).then_some(Stall { part: 0, suspect, within, length }));
            thread::sleep(rest);
        }
        Ok(stalls)
    }

    /// A hypervisor holds up one core at a time, and seldom the one that a sleeper is on.
    fn steals(&self) -> io::Result<Vec<Stall>> {
        let read = || fs::read_to_string("/proc/stat").map(|it| (self.elapsed(), stolen(&it)));
        let (mut stalls, mut before) = (Vec::new(), read()?);
        while self.goes_on() {
            thread::sleep(BETWEEN_READINGS);
            let now = read()?;
            let rises = now.1.iter().zip(&before.1).map(|(now, then)| now.saturating_sub(*then));
            let ticks = rises.max().unwrap_or(0) as f64;
            let length =
                Duration::from_secs_f64(ticks / rustix::param::clock_ticks_per_second() as f64);
            let stall =
                Stall { part: 0, suspect: Suspect::Hypervisor, within: before.0..now.0, length };
            stalls.extend((length > LONG).then_some(stall));
            before = now;
        }
        Ok(stalls)
    }
}

fn nap(length: Duration) -> io::Result<()> {
    thread::sleep(length);
    Ok(())
}

/// The ticks that each core has lost, which are the eighth figure of its line in proc_stat(5).
fn stolen(stat: &str) -> Vec<u64> {
    let cores = stat.lines().filter(|line| line.starts_with("cpu") && !line.starts_with("cpu "));
    cores.filter_map(|line| line.split_whitespace().nth(8)?.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_read_for_each_core() {
        let stat =
            "cpu  9 0 9 9 9 0 9 30 0 0\ncpu0 1 2 3 4 5 6 7 10 0 0\ncpu1 1 2 3 4 5 6 7 20 0 0\n";
        assert_eq!(stolen(&format!("{stat}intr 1 2 3 4 5 6 7 8 9\n")), [10, 20]);
    }

    #[test]
    fn a_step_that_hangs_is_a_stall() {
        let (clock, steps) = (Clock::after(Duration::ZERO), std::cell::Cell::new(0));
        let is_aborted = || steps.get() == 2;
        let watch = Watch { clock: &clock, measured: clock.now()..Duration::MAX, is_aborted };
        let hang = || nap(LONG * 2 * steps.replace(steps.get() + 1));
        let stall = watch.time(Suspect::Disk, Duration::ZERO, hang).unwrap().pop().unwrap();
        assert!(stall.suspect == Suspect::Disk && stall.length >= LONG * 2);
    }
}
