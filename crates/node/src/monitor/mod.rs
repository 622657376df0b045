//! What the node shows of itself: metrics, probes, and log lines when its state changes.

mod gauges;
mod metrics;

pub use metrics::Metrics;

use crate::threads::lock;
use gauges::Gauges;
use prometheus_client::registry::Registry;
use std::io;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallyguard_mesh::Node;
use tallyguard_protocol::status::{Condition, NodeStatus, SeatState};
use tallyguard_serve::{Monitored, serve_monitoring};

const REPORT_PERIOD: Duration = Duration::from_millis(50);
/// A restart costs the cell a voter, so only a core that has been stuck for this long is not live.
const MAX_STALL: Duration = Duration::from_secs(30);

struct Report {
    made: Instant,
    status: NodeStatus,
}

struct Endpoints {
    registry: Registry,
    latest: Arc<Mutex<Report>>,
}

impl Monitored for Endpoints {
    fn metrics(&self) -> &Registry {
        &self.registry
    }

    /// Quorum stays out of this, or probes would restart a majority and close the cell for good.
    fn live(&self) -> Result<(), String> {
        match lock(&self.latest).made.elapsed() {
            stall if stall > MAX_STALL => Err(format!("the core has not run for {stall:.0?}")),
            _ => Ok(()),
        }
    }

    fn ready(&self) -> Result<(), String> {
        self.live()?;
        let status = &lock(&self.latest).status;
        match (status.condition, status.state) {
            (Condition::Open, SeatState::Voter | SeatState::Spare) => Ok(()),
            (Condition::Open, _) => Err("the node is still joining".into()),
            (closed, _) => Err(closed.to_string()),
        }
    }
}

/// The core's side of the monitoring. A scrape reads its last report, and never waits for the core.
pub struct Reporter {
    latest: Arc<Mutex<Report>>,
    gauges: Gauges,
    next_report: Instant,
}

impl Reporter {
    pub fn start(listener: TcpListener, status: NodeStatus) -> io::Result<(Self, Arc<Metrics>)> {
        let mut registry = Registry::with_prefix("tallyguard");
        let gauges = Gauges::new(&mut registry, &status);
        let metrics = Arc::new(Metrics::new(&mut registry));
        log_state(&status);
        let latest = Arc::new(Mutex::new(Report { made: Instant::now(), status }));
        serve_monitoring(listener, Endpoints { registry, latest: latest.clone() })?;
        Ok((Self { latest, gauges, next_report: Instant::now() }, metrics))
    }

    pub fn update<T>(&mut self, now: Instant, node: &Node<T>, clients: usize, peers: usize) {
        if now < self.next_report {
            return;
        }
        self.next_report = now + REPORT_PERIOD;
        let status = node.status();
        self.gauges.show(&status);
        self.gauges.show_links(clients, peers);
        let outline = |status: &NodeStatus| (status.state, status.condition, status.leader);
        let changed = outline(&lock(&self.latest).status) != outline(&status);
        if changed {
            log_state(&status);
        }
        *lock(&self.latest) = Report { made: now, status };
    }
}

fn log_state(status: &NodeStatus) {
    let NodeStatus { member, seat, state, condition, leader, term, .. } = *status;
    let (state, leader) = (state.as_str(), leader.map(tracing::field::display));
    match condition {
        Condition::Open | Condition::AwaitingCharter => {
            tracing::info!(%member, seat, state, leader, term, "{condition}")
        }
        Condition::NoMajority | Condition::Halted => {
            tracing::warn!(%member, seat, state, term, "{condition}")
        }
        Condition::MajorityRestarted => tracing::error!(%member, seat, state, term, "{condition}"),
    }
}
