//! What a relay shows of itself. A scrape reads the last report, and never waits for the relay.

use crate::relay::{Counts, Relay};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use std::net::TcpListener;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, io};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;
use tallyguard_serve::{Monitored, serve_monitoring};

/// An idle relay still wakes every few seconds, to probe its links.
const MAX_STALL: Duration = Duration::from_secs(15);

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
    cells: Vec<(Route, RoutingHint)>,
}

#[derive(Debug, Clone)]
pub(crate) struct Monitor(Arc<Mutex<RelayReport>>);

impl Monitor {
    pub fn start(listener: TcpListener) -> io::Result<Self> {
        let monitor = Self(Arc::new(Mutex::new(RelayReport {
            made: Instant::now(),
            counts: Counts::default(),
            clients: ClientCounts::default(),
            unanswered: 0,
            cells: Vec::new(),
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
        report.cells.extend(relay.hints());
    }

    fn latest(&self) -> MutexGuard<'_, RelayReport> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

impl Collector for Monitor {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let RelayReport { counts, clients, unanswered, cells, .. } = &*self.latest();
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
        let help = "1 if a node that serves the cell's requests is in reach";
        let mut family = encoder.encode_descriptor("has_leader", help, None, MetricType::Gauge)?;
        cells.iter().try_for_each(|(route, hint)| {
            let labels = [("cell", route.to_string())];
            ConstGauge::new(u64::from(hint.serves)).encode(family.encode_family(&labels)?)
        })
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
        let serves = self.latest().cells.iter().any(|(_, hint)| hint.serves);
        if serves { Ok(()) } else { Err("no node that serves requests is in reach".into()) }
    }
}
