//! The metrics of the node's disk.

use super::register::{family, series};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tallyguard_protocol::disk::DiskFault;

pub struct DiskMetrics {
    faults: [Gauge; DiskFault::ALL.len()],
    pub free_bytes: Gauge,
    pub used_bytes: Gauge,
    pub needed_bytes: Gauge,
}

impl DiskMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let fault = family(registry, "disk_fault", "fault", "1 for why the disk is not durable");
        let mut gauge = |name, help| series(registry, name, help, Gauge::default());
        Self {
            faults: DiskFault::ALL.map(DiskFault::as_str).map(fault),
            free_bytes: gauge("disk_free_bytes", "Room left on the data directory's disk"),
            used_bytes: gauge("disk_used_bytes", "What the logs in the data directory take"),
            needed_bytes: gauge("disk_needed_bytes", "The most that they may take, for this cell"),
        }
    }

    pub fn show_fault(&self, shown: Option<DiskFault>) {
        for (gauge, fault) in self.faults.iter().zip(DiskFault::ALL) {
            gauge.set((Some(fault) == shown).into());
        }
    }
}
