//! What a store shows at `/metrics`, `/livez` and `/readyz`.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_daemon::Monitored;
use tallyguard_store_core::{StoreCensus, StoreTotals, Unfitness};

/// The shell publishes twice a second, whatever the disk does.
const STUCK_AFTER: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct StoreMetrics {
    published: Mutex<PublishedFigures>,
    /// When each disk job that is running began.
    running: Mutex<Vec<Instant>>,
    syncs: Histogram,
    pub dropped_links: Counter,
}

#[derive(Debug, Clone, Copy)]
struct PublishedFigures {
    at: Instant,
    census: StoreCensus,
    totals: StoreTotals,
    links: usize,
}

#[derive(Debug)]
struct StoreCollector(Arc<StoreMetrics>);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Default for StoreMetrics {
    fn default() -> Self {
        let (census, totals, links) = Default::default();
        Self {
            published: Mutex::new(PublishedFigures { at: Instant::now(), census, totals, links }),
            running: Mutex::default(),
            syncs: Histogram::new(exponential_buckets(0.000_125, 2.0, 16)),
            dropped_links: Counter::default(),
        }
    }
}

impl StoreMetrics {
    pub fn registry(self: &Arc<Self>) -> Registry {
        let mut registry = Registry::with_prefix("tallyguard_store");
        registry.register(
            "sync_seconds",
            "How long each write and its syncs took",
            self.syncs.clone(),
        );
        let help = "Links that were dropped for standing still in their machine's share";
        registry.register("dropped_links", help, self.dropped_links.clone());
        registry.register_collector(Box::new(StoreCollector(self.clone())));
        registry
    }

    pub fn publish(&self, census: StoreCensus, totals: StoreTotals, links: usize) {
        let mut published = lock(&self.published);
        let before = std::mem::replace(&mut published.census, census);
        let damaged = totals.damaged_files - published.totals.damaged_files;
        (published.at, published.totals, published.links) = (Instant::now(), totals, links);
        drop(published);
        match census.fault.filter(|_| census.fault != before.fault) {
            Some(Unfitness::Refused(why)) => tracing::error!(%why, "the mesh refuses this store"),
            Some(why) => tracing::warn!(%why, "the store could give no receipt"),
            None => {}
        }
        if census.frozen > before.frozen {
            tracing::error!(
                volumes = census.frozen,
                "the store's files prove that the mesh has lost writes"
            );
        }
        if census.lacking > before.lacking {
            tracing::warn!(volumes = census.lacking, "the store lacks files that it cannot fetch");
        }
        if damaged > 0 {
            tracing::warn!(
                files = damaged,
                "the store has found damaged files, and fetches them again"
            );
        }
    }

    pub fn begin_job(&self, now: Instant) -> Instant {
        lock(&self.running).push(now);
        now
    }

    pub fn end_job(&self, started: Instant, has_synced: bool) {
        let mut running = lock(&self.running);
        let at = running.iter().position(|it| *it == started).expect("it was begun");
        running.swap_remove(at);
        drop(running);
        if has_synced {
            self.syncs.observe(started.elapsed().as_secs_f64());
        }
    }
}

impl Monitored for StoreMetrics {
    fn live(&self) -> Result<(), String> {
        let is_live = lock(&self.published).at.elapsed() < STUCK_AFTER;
        is_live.then_some(()).ok_or_else(|| "the store's main thread is stuck".into())
    }

    fn ready(&self) -> Result<(), String> {
        let census = lock(&self.published).census;
        match (census.fault, census.unfit + census.mending + census.lacking + census.frozen) {
            (Some(why), _) => Err(why.to_string()),
            _ if !census.has_read_labels => Err("the store has yet to list its volumes".into()),
            (None, 0) => Ok(()),
            (None, count) => Err(format!("the store lacks a whole copy of {count} of its volumes")),
        }
    }
}

impl Collector for StoreCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let PublishedFigures { census, totals, links, .. } = *lock(&self.0.published);
        let help = "Volumes that the store knows, by the state of its copy";
        let mut volumes = encoder.encode_descriptor("volumes", help, None, MetricType::Gauge)?;
        for (state, count) in [
            ("whole", census.whole),
            ("unfit", census.unfit),
            ("mending", census.mending),
            ("lacking", census.lacking),
            ("frozen", census.frozen),
            ("spare", census.spare),
        ] {
            ConstGauge::new(count).encode(volumes.encode_family(&[("state", state)])?)?;
        }
        let help = "1 for the reason why the store could not give the next receipt";
        let mut unfit = encoder.encode_descriptor("unfit", help, None, MetricType::Gauge)?;
        for (reason, applies) in [
            ("disk_fails", census.fault == Some(Unfitness::DiskFails)),
            ("disk_stalls", census.fault == Some(Unfitness::DiskStalls)),
            ("disk_is_full", census.fault == Some(Unfitness::DiskIsFull)),
            ("refused", matches!(census.fault, Some(Unfitness::Refused(_)))),
            ("mesh_is_silent", census.fault == Some(Unfitness::MeshIsSilent)),
        ] {
            let labels = [("reason", reason)];
            ConstGauge::new(u64::from(applies)).encode(unfit.encode_family(&labels)?)?;
        }
        let stall = lock(&self.0.running).iter().min().map_or(0.0, |it| it.elapsed().as_secs_f64());
        let help = "How long the oldest disk operation has been running";
        let descriptor =
            encoder.encode_descriptor("disk_wait_seconds", help, None, MetricType::Gauge)?;
        ConstGauge::new(stall).encode(descriptor)?;
        for (name, help, value) in [
            ("volumes_short_of_copies", "Its volumes that some zone lacks", census.short_of_copies),
            ("used_bytes", "What all files take", census.bytes),
            ("reserved_bytes", "The sum of the volumes' quotas", census.reserved),
            ("capacity_bytes", "What that sum may reach", census.capacity),
            ("peers_up", "Stores of its groups that answer", census.peers_up),
            ("peers_down", "Stores of its groups that do not", census.peers_down),
            ("links", "Open connections", links as u64),
        ] {
            ConstGauge::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        for (name, help, value) in [
            ("receipts", "Receipts given", totals.receipts),
            ("appended_bytes", "Bytes written for owners", totals.appended_bytes),
            ("mended_bytes", "Sound bytes fetched from peers", totals.mended_bytes),
            ("bad_fetches", "Fetches that failed their hash", totals.bad_fetches),
            ("damaged_files", "Own files that failed their hash", totals.damaged_files),
            ("disk_failures", "Times that the disk failed or lost files", totals.disk_failures),
            (
                "refusals_for_room",
                "Refusals for a lack of room or a quota",
                totals.refusals_for_room,
            ),
        ] {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_not_ready_before_it_has_read_its_labels() {
        let metrics = StoreMetrics::default();
        assert!(metrics.ready().is_err());
        for has_read_labels in [false, true] {
            let census = StoreCensus { has_read_labels, ..StoreCensus::default() };
            metrics.publish(census, StoreTotals::default(), 0);
            assert_eq!(metrics.ready().is_ok(), has_read_labels);
        }
    }
}
