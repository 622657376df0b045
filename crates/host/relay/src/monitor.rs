//! What a relay shows of itself. A scrape reads the last report, and never waits for the relay.

use crate::relay::{CellReport, Counts, Relay};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, io};
use tallyguard_daemon::{Monitored, serve_monitoring};
use tallyguard_protocol::ids::Route;

/// An idle relay still wakes every few seconds, to probe its links.
const MAX_STALL: Duration = Duration::from_secs(15);

type CellSeries = (&'static str, &'static str, MetricType, fn(&CellReport) -> u64);

const CELL_SERIES: [CellSeries; 4] = [
    (
        "has_leader",
        "1 if a node that serves the cell's requests is in reach",
        MetricType::Gauge,
        |it| it.serves.into(),
    ),
    ("cell_answered", "The cell's replies and welcomes", MetricType::Counter, |it| it.answered),
    ("cell_shed", "Its messages that were answered with busy", MetricType::Counter, |it| it.shed),
    ("cell_unanswered", "The room that its waiting messages take", MetricType::Gauge, |it| {
        it.unanswered
    }),
];

/// The state of the links to a relay's clients.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ClientCounts {
    pub linked: u64,
    pub muted: u64,
    pub datagrams: u64,
    pub cut: u64,
    pub refused: u64,
}

#[derive(Debug)]
struct RelayReport {
    made: Instant,
    counts: Counts,
    clients: ClientCounts,
    unanswered: u64,
    cells: Vec<CellReport>,
    names: BTreeMap<Route, String>,
}

#[derive(Debug, Clone)]
pub(crate) struct Monitor(Arc<Mutex<RelayReport>>);

impl Monitor {
    pub fn start(listener: TcpListener, names: &BTreeMap<Route, String>) -> io::Result<Self> {
        let monitor = Self(Arc::new(Mutex::new(RelayReport {
            made: Instant::now(),
            counts: Counts::default(),
            clients: ClientCounts::default(),
            unanswered: 0,
            cells: Vec::new(),
            names: names.clone(),
        })));
        let mut registry = Registry::with_prefix("tallyguard_relay");
        registry.register_collector(Box::new(monitor.clone()));
        serve_monitoring(listener, registry, Arc::new(monitor.clone()))?;
        Ok(monitor)
    }

    /// Skips the report if a scrape is under way.
    pub fn report(&self, relay: &Relay, clients: ClientCounts, now: Instant) {
        let Ok(mut report) = self.0.try_lock() else { return };
        report.made = now;
        report.counts = relay.counts();
        report.clients = clients;
        report.unanswered = relay.unanswered() as u64;
        report.cells.clear();
        report.cells.extend(relay.cells());
    }

    pub fn name_cells(&self, names: &BTreeMap<Route, String>) {
        self.latest().names = names.clone();
    }

    fn latest(&self) -> MutexGuard<'_, RelayReport> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

impl Collector for Monitor {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let RelayReport { counts, clients, unanswered, cells, names, .. } = &*self.latest();
        for (name, help, value) in [
            ("answered", "Replies and welcomes passed on", counts.answered),
            ("shed", "Messages answered with busy, here or further up", counts.shed),
            ("resent", "Messages sent upstream again", counts.resent),
            ("hedged", "Requests copied to another node or gateway", counts.hedged),
            ("ejections", "Times a node or gateway was dropped for being late", counts.ejections),
            (
                "complaints",
                "Answers that a program found to be forged or damaged",
                counts.complaints,
            ),
            (
                "disk_stall_seconds",
                "Time for which programs with one copy waited for a stalled disk",
                counts.disk_stall_seconds,
            ),
            ("upstream_links_lost", "Links to nodes or gateways that ended", counts.links_lost),
            ("datagrams", "Datagrams of requests taken from agents", clients.datagrams),
            ("clients_cut", "Clients dropped for bad bytes or for not reading", clients.cut),
            ("clients_refused", "Clients turned away at the limit on open files", clients.refused),
        ] {
            let series = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(series)?;
        }
        for (name, help, value) in [
            (
                "clients",
                "Programs that are linked, or agents that were lately heard",
                clients.linked,
            ),
            ("clients_muted", "Clients held back for sending in vain", clients.muted),
            ("unanswered", "Messages that wait for an answer", *unanswered),
        ] {
            let series = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(series)?;
        }
        for (name, help, kind, value) in CELL_SERIES {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for cell in cells {
                let name = names.get(&cell.route).cloned();
                let labels = [("cell", name.unwrap_or_else(|| cell.route.to_string()))];
                let series = family.encode_family(&labels)?;
                match kind {
                    MetricType::Counter => ConstCounter::new(value(cell)).encode(series)?,
                    _ => ConstGauge::new(value(cell)).encode(series)?,
                }
            }
        }
        Ok(())
    }
}

impl Monitored for Monitor {
    fn live(&self) -> Result<(), String> {
        match self.latest().made.elapsed() {
            stall if stall > MAX_STALL => Err(format!("the relay has not run for {stall:.0?}")),
            _ => Ok(()),
        }
    }

    /// One cell is enough, so that its neighbour's failure takes no gateway out of service.
    fn ready(&self) -> Result<(), String> {
        self.live()?;
        let serves = self.latest().cells.iter().any(|cell| cell.serves);
        if serves { Ok(()) } else { Err("no node that serves requests is in reach".into()) }
    }
}
