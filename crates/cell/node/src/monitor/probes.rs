//! The answers to `/livez`, `/readyz` and `/metrics`. People restart nodes on the strength of them,
//! so each rests on a status that was confirmed after its request arrived.

use super::gauges::Gauges;
use crate::threads::lock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use tallyguard_daemon::Monitored;
use tallyguard_protocol::status::NodeStatus;

/// Long enough for a roll call that was already open, and then for our own.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STALL: Duration = Duration::from_secs(30);

/// Where the probes' threads ask for a status, and the core answers.
pub(super) struct Board {
    pub gauges: Gauges,
    /// Questions are numbered from 1, and an answer covers all earlier ones too.
    asked: AtomicU64,
    latest: Mutex<Latest>,
    has_answer: Condvar,
}

struct Latest {
    answered: u64,
    status: NodeStatus,
    /// When the core last ran, and whether the cell counted on its vote then.
    progress: (Instant, bool),
}

impl Board {
    pub fn new(gauges: Gauges, status: NodeStatus) -> Self {
        let latest = Latest { answered: 0, progress: (Instant::now(), false), status };
        Self { gauges, asked: 0.into(), latest: latest.into(), has_answer: Condvar::new() }
    }

    pub fn latest_question(&self) -> u64 {
        self.asked.load(Ordering::Acquire)
    }

    pub fn answer(&self, question: u64, status: NodeStatus) {
        let mut latest = lock(&self.latest);
        self.gauges.show(&status);
        latest.answered = question;
        latest.status = status;
        self.has_answer.notify_all();
    }

    pub fn note_progress(&self, now: Instant, has_a_vote: bool) {
        lock(&self.latest).progress = (now, has_a_vote);
    }

    /// Brings the gauges up to date, and returns the status. It is none if the core is stuck.
    fn ask(&self) -> Option<NodeStatus> {
        let question = self.asked.fetch_add(1, Ordering::AcqRel) + 1;
        let is_open = |latest: &mut Latest| latest.answered < question;
        let waited =
            self.has_answer.wait_timeout_while(lock(&self.latest), ANSWER_TIMEOUT, is_open);
        let (latest, wait) = waited.expect("a panic ends the node");
        if wait.timed_out() {
            self.gauges.show_stuck();
            return None;
        }
        Some(latest.status.clone())
    }
}

impl Monitored for Board {
    fn refresh(&self) {
        self.ask();
    }

    fn live(&self) -> Result<(), String> {
        let (last_run, has_a_vote) = lock(&self.latest).progress;
        // A process that has just woken from a pause looks stuck until its core has had a turn.
        match last_run.elapsed() {
            stall if needs_restart(stall, has_a_vote) && self.ask().is_none() => {
                Err(format!("the core has not run for {stall:.0?}"))
            }
            _ => Ok(()),
        }
    }

    fn ready(&self) -> Result<(), String> {
        self.ask().ok_or("the node's core does not answer")?.readiness()
    }
}

/// Whatever stalls one voter may stall them all, and they resume if they are left alone. Restarted
/// together, they would close the cell. So only a node that has no vote to lose ever fails.
fn needs_restart(stall: Duration, has_a_vote: bool) -> bool {
    stall > MAX_STALL && !has_a_vote
}

#[cfg(test)]
mod tests {
    use super::*;
    use prometheus_client::registry::Registry;
    use tallyguard_protocol::ids::{Lineage, MemberId};
    use tallyguard_protocol::status::{Condition, SeatState};

    /// A node whose core last ran a minute ago, and never answers.
    fn stuck(state: SeatState) -> (Board, Registry) {
        let member = MemberId([1; 8]);
        let status = NodeStatus {
            lineage: Lineage([0; 32]),
            cell: None,
            member,
            seat: Some(0),
            state,
            condition: Condition::Open,
            leader: Some(member),
            term: 1,
            elections: 0,
            applied: 1,
            disk: None,
            restart_obstacle: None,
            view: None,
            parking: None,
            keeper: None,
        };
        let mut registry = Registry::default();
        let board = Board::new(Gauges::new(&mut registry, &status), status);
        board.note_progress(Instant::now() - 2 * MAX_STALL, state == SeatState::Voter);
        (board, registry)
    }

    #[test]
    fn a_stuck_voter_is_not_ready_but_invites_no_restart() {
        let (voter, registry) = stuck(SeatState::Voter);
        assert_eq!(voter.live(), Ok(()));
        assert!(voter.ready().unwrap_err().contains("does not answer"));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.contains("\ncore_stuck 1\n"), "{text}");
    }

    #[test]
    fn a_stuck_node_with_no_vote_asks_for_a_restart() {
        assert!(stuck(SeatState::Spare).0.live().unwrap_err().contains("has not run"));
    }
}
