//! What the mesh's processes use, from `/proc`. A process that has died keeps its last reading.

use super::{Gateway, OwnMesh};
use crate::results::Footprint;
use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::MutexGuard;
use std::time::Duration;

const MIB: f64 = (1 << 20) as f64;

#[derive(Default)]
pub struct Usage {
    /// By process id and start time, since ids come round again.
    cpu_ticks: HashMap<(u32, u64), u64>,
    peak_rss_mib: f64,
    pub clones: Vec<u32>,
    /// How often each node's present supervisor has seen it die, and the sum over all.
    crashes_seen: HashMap<usize, u32>,
    crashes: u32,
    /// The processes that a fault has told to panic. Each dies only once.
    pub panicked: std::collections::HashSet<u32>,
}

/// Sums over the whole run so far.
#[derive(Debug, Clone, Copy)]
pub struct Reading {
    pub cpu: Duration,
    pub peak_rss_mib: f64,
    pub crashes: u32,
}

impl Usage {
    fn unasked_crashes(&self) -> u32 {
        self.crashes.saturating_sub(self.panicked.len() as u32)
    }
}

impl OwnMesh {
    pub(super) fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock panics")
    }

    /// Call this often, and just before a kill.
    pub fn read_usage(&self) -> Reading {
        let nodes = self.hostile.nodes().iter();
        let (pids, crashes): (Vec<_>, Vec<_>) =
            nodes.map(|node| (node.pid(), node.crashes())).unzip();
        let mut usage = self.usage();
        let nodes: Vec<u32> = pids.into_iter().flatten().chain(usage.clones.clone()).collect();
        for pid in nodes.iter().copied().chain(self.gateways.iter().filter_map(Gateway::pid)) {
            usage.cpu_ticks.extend(cpu_ticks(pid).map(|(born, ticks)| ((pid, born), ticks)));
        }
        let peaks = nodes.iter().filter_map(|&pid| memory_mib(pid, "VmHWM:"));
        usage.peak_rss_mib = peaks.fold(usage.peak_rss_mib, f64::max);
        for (node, now) in crashes.into_iter().enumerate() {
            let before = usage.crashes_seen.insert(node, now).unwrap_or(0);
            usage.crashes += now.saturating_sub(before);
        }
        let seconds = usage.cpu_ticks.values().sum::<u64>() as f64
            / rustix::param::clock_ticks_per_second() as f64;
        let (peak_rss_mib, crashes) = (usage.peak_rss_mib, usage.unasked_crashes());
        Reading { cpu: Duration::from_secs_f64(seconds), peak_rss_mib, crashes }
    }

    /// Call just before these nodes are ended. One that has yet to panic then never will.
    pub(super) fn note_kills(&self, nodes: impl Iterator<Item = usize>) {
        self.read_usage();
        for process in nodes.filter_map(|node| self.hostile.nodes()[node].process()) {
            if matches!(process.enclave.try_wait(), Ok(None)) {
                self.usage().panicked.remove(&process.enclave.pid());
            }
        }
    }

    pub fn footprint(&self) -> Footprint {
        let nodes = self.hostile.nodes();
        let memory = nodes.iter().filter_map(|node| memory_mib(node.pid()?, "VmRSS:"));
        let disk = nodes.iter().map(|node| disk_mib(&node.data_dir));
        Footprint { rss_mib: memory.fold(0.0, f64::max), disk_mib: disk.fold(0.0, f64::max) }
    }
}

/// When the process started, and its user and system time.
fn cpu_ticks(pid: u32) -> Option<(u64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1. The second is a name in brackets, which may hold anything.
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some((field(22)?, field(14)? + field(15)?))
}

fn memory_mib(pid: u32, label: &str) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(line.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0 / MIB)
}

fn disk_mib(dir: &Path) -> f64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() as f64 / MIB
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_works_shows_it() {
        let pid = std::process::id();
        let (born, before) = cpu_ticks(pid).unwrap();
        while cpu_ticks(pid).unwrap().1 == before {}
        assert_eq!(cpu_ticks(pid).unwrap().0, born);
        let ballast = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!(memory_mib(pid, "VmHWM:").unwrap() >= ballast.len() as f64 / MIB);
    }

    #[test]
    fn a_node_that_is_told_twice_to_panic_excuses_only_one_crash() {
        let mut usage = Usage { crashes: 2, ..Usage::default() };
        usage.panicked.extend([7, 7]);
        assert_eq!(usage.unasked_crashes(), 1);
    }
}
