//! Reads confirmed by a round of heartbeats, with no log entry and no sync.

use crate::consensus::Consensus;
use crate::output::Output;
use crate::state::Ledger;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_protocol::frame::{Answer, Request};

const MAX_WAITING: usize = 1 << 17;
const MAX_ROUNDS: usize = 512;
const PACE: Duration = Duration::from_micros(250);

struct Round<T> {
    number: u64,
    /// The commit index to apply through, once a majority has confirmed the round.
    index: Option<u64>,
    requests: Vec<(Request, T)>,
}

pub(crate) struct Rounds<T> {
    backlog: Vec<(Request, T)>,
    open: VecDeque<Round<T>>,
    /// Never reused: a held reply to an old round must not confirm a new one.
    started: u64,
    term: u64,
    unanswered: usize,
    next_round: Duration,
}

impl<T> Rounds<T> {
    pub fn new() -> Self {
        let (backlog, open) = Default::default();
        Self { backlog, open, started: 0, term: 0, unanswered: 0, next_round: Duration::ZERO }
    }

    pub fn enqueue(&mut self, request: Request, ticket: T, out: &mut Vec<Output<T>>) {
        if self.unanswered >= MAX_WAITING {
            return out.push(Output::Busy(ticket));
        }
        self.unanswered += 1;
        self.backlog.push((request, ticket));
    }

    pub fn due(&self, consensus: &Consensus) -> Option<Duration> {
        let may_start = consensus.can_confirm() && self.open.len() < MAX_ROUNDS;
        (may_start && !self.backlog.is_empty()).then_some(if self.open.is_empty() {
            Duration::ZERO
        } else {
            self.next_round
        })
    }

    pub fn poll(
        &mut self,
        consensus: &mut Consensus,
        ledger: &Ledger,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let confirmed = consensus.take_confirmed();
        if !consensus.leads() || (consensus.term() != self.term && !self.open.is_empty()) {
            return self.abandon(out);
        }
        for (number, index) in confirmed {
            self.open
                .iter_mut()
                .filter(|round| round.number == number)
                .for_each(|round| round.index = Some(index));
        }
        let is_applied =
            |round: &mut Round<T>| round.index.is_some_and(|index| index <= ledger.state().index);
        while let Some(round) = self.open.pop_front_if(is_applied) {
            self.unanswered -= round.requests.len();
            out.extend(round.requests.into_iter().map(|(Request { caller, .. }, ticket)| {
                let refusal = ledger.state().floors.refusal(&caller);
                let answer =
                    refusal.unwrap_or_else(|| Answer::Standing(ledger.standing(caller.volume)));
                Output::Answer { ticket, answer }
            }));
        }
        if self.due(consensus).is_some_and(|due| due <= now) {
            (self.started, self.term, self.next_round) =
                (self.started + 1, consensus.term(), now + PACE);
            consensus.confirm(self.started);
            self.open.push_back(Round {
                number: self.started,
                index: None,
                requests: std::mem::take(&mut self.backlog),
            });
        }
    }

    pub fn abandon(&mut self, out: &mut Vec<Output<T>>) {
        let waiting =
            self.open.drain(..).flat_map(|round| round.requests).chain(self.backlog.drain(..));
        out.extend(waiting.map(|(_, ticket)| Output::Redirect(ticket)));
        self.unanswered = 0;
    }
}
