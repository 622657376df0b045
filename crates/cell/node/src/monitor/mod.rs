//! What the node shows of itself: metrics, probes, and log lines when its state changes.

mod disk;
mod events;
mod gauges;
mod memory;
mod metrics;
mod probes;
mod register;

pub use metrics::Metrics;

use events::EventLog;
use gauges::Gauges;
use probes::Board;
use prometheus_client::registry::Registry;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tallyguard_daemon::serve_monitoring;
use tallyguard_node_core::{Node, RollCall};
use tallyguard_protocol::event::DetailedEvent;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{Condition, NodeStatus, SeatState};

const REVIEW_PERIOD: Duration = Duration::from_millis(50);

/// The part of a status whose every change is logged.
type Outline = (SeatState, Condition, Option<MemberId>);

/// The core's side of the monitoring. Probes wait for the core, and it never waits for them.
pub struct Reporter {
    board: Arc<Board>,
    /// The latest question that the open roll call will answer.
    roll_call: Option<(u64, RollCall)>,
    answered: u64,
    outline: Outline,
    next_review: Instant,
    events: EventLog,
}

impl Reporter {
    pub fn start(listener: TcpListener, status: NodeStatus) -> io::Result<(Self, Arc<Metrics>)> {
        let mut registry = Registry::with_prefix("tallyguard");
        let gauges = Gauges::new(&mut registry, &status);
        let metrics = Arc::new(Metrics::new(&mut registry));
        registry.register_collector(Box::new(memory::MemoryGauges));
        log_state(&status);
        let outline = outline(&status);
        let board = Arc::new(Board::new(gauges, status));
        serve_monitoring(listener, registry, board.clone())?;
        let (next_review, events) = (Instant::now(), EventLog::start()?);
        Ok((Self { board, roll_call: None, answered: 0, outline, next_review, events }, metrics))
    }

    pub fn show_links(&self, clients: usize, peers: usize) {
        self.board.gauges.show_links(clients, peers);
    }

    pub fn log_events(&self, events: Vec<DetailedEvent>) {
        self.events.write(events);
    }

    pub fn update<T>(&mut self, now: Instant, node: &mut Node<T>) {
        self.answer_probes(node);
        if now >= self.next_review {
            self.next_review = now + REVIEW_PERIOD;
            let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            node.set_wall_clock(seconds.try_into().unwrap_or(u32::MAX));
            let status = node.status();
            self.log_change(&status);
            self.board.note_progress(now, node.has_a_vote());
        }
    }

    fn log_change(&mut self, status: &NodeStatus) {
        if std::mem::replace(&mut self.outline, outline(status)) != self.outline {
            log_state(status);
        }
    }

    fn answer_probes<T>(&mut self, node: &mut Node<T>) {
        if let Some((question, roll_call)) = self.roll_call
            && let Some(status) = node.confirmed_status(roll_call)
        {
            self.log_change(&status);
            self.board.answer(question, status);
            self.answered = question;
            self.roll_call = None;
        }
        let question = self.board.latest_question();
        if self.roll_call.is_none() && question > self.answered {
            self.roll_call = Some((question, node.call_roll()));
        }
    }
}

fn outline(status: &NodeStatus) -> Outline {
    (status.state, status.condition, status.leader)
}

fn log_state(status: &NodeStatus) {
    let NodeStatus { member, seat, state, condition, leader, term, .. } = *status;
    let (state, leader) = (state.as_str(), leader.map(tracing::field::display));
    match condition {
        Condition::Open | Condition::AwaitingCharter | Condition::AwaitingActivation => {
            tracing::info!(%member, seat, state, leader, term, "{condition}")
        }
        Condition::NoMajority | Condition::DisksStalled | Condition::Halted => {
            tracing::warn!(%member, seat, state, term, "{condition}")
        }
        Condition::MajorityRestarted | Condition::ReleaseTooOld | Condition::CellTooOld => {
            tracing::error!(%member, seat, state, term, "{condition}")
        }
    }
}
