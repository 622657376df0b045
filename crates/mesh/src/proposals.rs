//! Requests on their way through the leader's log.
//!
//! Every answer leaves through [`Proposals::applied`], and so behind a majority's sync.

use crate::consensus::Consensus;
use crate::member::Cell;
use crate::output::Output;
use crate::presence::Presence;
use crate::state::{Body, Entry, Ledger, Outcome};
use crate::view::cell_view;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, Inspection, Review};
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::Receipt;

/// More unanswered requests than this are shed.
const MAX_WAITING: usize = 1 << 17;
const MAX_BATCH: usize = 2048;
const MAX_ENTRIES_IN_FLIGHT: usize = 512;
/// While an entry is in flight, the next gathers for this long. An idle leader doesn't wait.
const PACE: Duration = Duration::from_micros(700);

/// Who waits for an entry.
pub(crate) enum Waiting<T> {
    Requests(Vec<(Request, T)>),
    Inspection { ticket: u64, volume: VolumeId, nonce: Hash },
    Review { ticket: u64, nonce: Hash },
    Receipt { ticket: u64, subject: Hash },
}

struct InFlight<T> {
    index: u64,
    term: u64,
    waiting: Waiting<T>,
}

pub(crate) struct Proposals<T> {
    backlog: VecDeque<(Request, T)>,
    in_flight: VecDeque<InFlight<T>>,
    unanswered: usize,
    next_batch: Duration,
}

impl<T> Proposals<T> {
    pub fn new() -> Self {
        Self {
            backlog: VecDeque::new(),
            in_flight: VecDeque::new(),
            unanswered: 0,
            next_batch: Duration::ZERO,
        }
    }

    pub fn enqueue(&mut self, request: Request, ticket: T, out: &mut Vec<Output<T>>) {
        if self.unanswered >= MAX_WAITING {
            return out.push(Output::Busy(ticket));
        }
        self.unanswered += 1;
        self.backlog.push_back((request, ticket));
    }

    pub fn has_room(&self, consensus: &Consensus) -> bool {
        consensus.can_propose() && self.in_flight.len() < MAX_ENTRIES_IN_FLIGHT
    }

    /// When the backlog may next become an entry, if it may.
    pub fn batch_due(&self, consensus: &Consensus) -> Option<Duration> {
        let at_once = self.in_flight.is_empty() || self.backlog.len() >= MAX_BATCH;
        // A batch is checked against the floors, and an earlier leader may have raised one.
        let may_propose = self.has_room(consensus) && consensus.has_applied_own_term();
        (!self.backlog.is_empty() && may_propose).then_some(if at_once {
            Duration::ZERO
        } else {
            self.next_batch
        })
    }

    pub fn propose_batches(&mut self, consensus: &mut Consensus, ledger: &Ledger, now: Duration) {
        while self.batch_due(consensus).is_some_and(|due| due <= now) {
            let requests: Vec<_> =
                self.backlog.drain(..self.backlog.len().min(MAX_BATCH)).collect();
            let floors = &ledger.state().floors;
            let mut commands = Vec::with_capacity(requests.len());
            for (request, _) in &requests {
                if request.command.may_change_record() && floors.refusal(&request.caller).is_none()
                {
                    commands.push(request.into());
                }
            }
            self.propose(consensus, &Body::Batch(commands), Waiting::Requests(requests));
            self.next_batch = now + PACE;
        }
    }

    /// The caller has checked [`Self::has_room`].
    pub fn propose(&mut self, consensus: &mut Consensus, body: &Body, waiting: Waiting<T>) {
        let index = consensus.propose(body);
        self.in_flight.push_back(InFlight { index, term: consensus.term(), waiting });
    }

    /// Answers whoever waited for `entry`, which `ledger` has just applied.
    pub fn applied(
        &mut self,
        entry: &Entry,
        outcome: Outcome,
        ledger: &Ledger,
        cell: &Cell,
        presence: &Presence,
        out: &mut Vec<Output<T>>,
    ) {
        // Another leader's entry at the same index has another term.
        let ours =
            |flight: &mut InFlight<T>| (flight.index, flight.term) == (entry.index, entry.term);
        let Some(flight) = self.in_flight.pop_front_if(ours) else { return };
        match flight.waiting {
            Waiting::Requests(requests) => {
                self.unanswered -= requests.len();
                out.extend(requests.into_iter().map(|(request, ticket)| Output::Answer {
                    ticket,
                    answer: ledger.answer(&request),
                }));
            }
            Waiting::Inspection { ticket, volume, nonce } => {
                let (standing, program) =
                    (ledger.standing(volume), ledger.row(volume).binding.program);
                let inspection = cell.sign(Inspection { volume, nonce, standing, program });
                out.push(Output::Admin { ticket, reply: AdminReply::Inspection(inspection) });
            }
            Waiting::Review { ticket, nonce } => {
                let view = cell_view(ledger.state(), presence);
                let review = cell.sign(Review { nonce, leader: presence.me(), view });
                out.push(Output::Admin { ticket, reply: AdminReply::Review(review) });
            }
            Waiting::Receipt { ticket, subject } => {
                out.push(Output::Admin {
                    ticket,
                    reply: AdminReply::Receipt(cell.sign(Receipt { subject, outcome })),
                });
            }
        }
    }

    /// Sends everyone elsewhere, unless this node still leads in the term that they waited in.
    pub fn abandon_unless(&mut self, leading_term: Option<u64>, out: &mut Vec<Output<T>>) {
        if leading_term
            .is_some_and(|term| self.in_flight.front().is_none_or(|flight| flight.term == term))
        {
            return;
        }
        let redirect = |(_, ticket)| Output::Redirect(ticket);
        for flight in self.in_flight.drain(..) {
            match flight.waiting {
                Waiting::Requests(requests) => out.extend(requests.into_iter().map(redirect)),
                Waiting::Inspection { ticket, .. }
                | Waiting::Review { ticket, .. }
                | Waiting::Receipt { ticket, .. } => {
                    out.push(Output::Admin { ticket, reply: AdminReply::NotLeader });
                }
            }
        }
        out.extend(self.backlog.drain(..).map(redirect));
        self.unanswered = 0;
    }
}
