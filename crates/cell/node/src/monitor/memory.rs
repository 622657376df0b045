//! The node's memory and its limit, read at each scrape. Voters hold the same records, so they would
//! all run out together.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};
use std::path::Path;
use std::{fmt, fs};

#[derive(Debug)]
pub struct MemoryGauges;

impl Collector for MemoryGauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let used = bytes_in(Path::new("/proc/self/status"), "VmRSS:");
        for (name, help, bytes) in [
            ("memory_used_bytes", "The node's resident memory", used),
            (
                "memory_limit_bytes",
                "The machine's memory, or a control group's limit",
                limit(Path::new("/")),
            ),
        ] {
            if let Some(bytes) = bytes {
                let series = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
                ConstGauge::new(bytes).encode(series)?;
            }
        }
        Ok(())
    }
}

/// Reads a line such as `MemTotal:  1024 kB`.
fn bytes_in(file: &Path, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.strip_suffix("kB"))?;
    value.trim().parse::<u64>().ok()?.checked_mul(1024)
}

/// The lowest of the machine's memory and the limits of the control groups (version 2) that hold this process.
fn limit(root: &Path) -> Option<u64> {
    let membership = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let own = membership.lines().filter_map(|line| line.strip_prefix("0::/"));
    let limits = own.flat_map(|own| Path::new(own).ancestors()).filter_map(|group| {
        let file = root.join("sys/fs/cgroup").join(group).join("memory.max");
        fs::read_to_string(file).ok()?.trim().parse().ok()
    });
    limits.chain(bytes_in(&root.join("proc/meminfo"), "MemTotal:")).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_the_lowest_of_the_machine_and_every_enclosing_group() {
        let root = tempfile::tempdir().unwrap();
        for (file, text, expected) in [
            ("proc/meminfo", "MemTotal:       8 kB\nMemFree:  1 kB\n", 8192),
            ("proc/self/cgroup", "0::/slice/unit\n", 8192),
            ("sys/fs/cgroup/slice/unit/memory.max", "max\n", 8192),
            ("sys/fs/cgroup/slice/memory.max", "5000\n", 5000),
            ("sys/fs/cgroup/memory.max", "4000\n", 4000),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            assert_eq!(limit(root.path()), Some(expected), "{file}");
        }
    }
}
