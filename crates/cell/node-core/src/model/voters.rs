//! One turn of a node: the real coordinator and acceptor, joined as a member joins them.

use super::interned::{Id, Interned, debug_hash};
use super::logs::{Logs, member, node_of};
use super::scenario::Node;
use crate::quorum::{Coordinator, Effect, Question, Round, Tips, Vote, Waiter, accept};
use crate::state::{Body, StateMachine, Tip};
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::record::Command;

#[derive(Debug)]
pub enum Message {
    Ask { from: Node, to: Node, round: Round },
    Vote { from: Node, to: Node, vote: Vote },
    Submit { from: Node, body: Id },
}

/// What a node holds besides its state machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Memory {
    coordinator: Id,
    pub tips: Id,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Input {
    Request {
        ticket: usize,
        caller: Caller,
        command: Command,
    },
    Ask(Id),
    /// All the votes that decide a round, at once. Until then a vote changes nothing.
    Votes(Vec<Id>),
    Poll,
    Sweep,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Turn {
    pub memory: Memory,
    pub sent: Vec<Id>,
    pub answers: Vec<(usize, Answer)>,
    /// The highest tip that the node has written to its log in this turn.
    pub stored: Option<Tip>,
}

/// A coordinator, with what is needed to send each of its messages once. The network keeps a
/// message for any time, so a resend would add nothing.
#[derive(Debug, Clone)]
struct Coordinating {
    coordinator: Coordinator<usize>,
    /// Who has been asked in each open round.
    asked: BTreeSet<(u64, Node)>,
    last_round: u64,
    last_submission: u64,
    sweeps: u64,
}

impl Coordinating {
    /// Time passes only so that neither a round nor a sweep has to wait for it.
    fn now(&self) -> Duration {
        Duration::from_secs(self.last_round + self.sweeps)
    }

    /// A round is open if one more vote would leave a trace.
    fn is_open(&self, round: u64) -> bool {
        let mut probed = self.coordinator.clone();
        probed.count(member(99), Vote { round, ..Vote::default() });
        debug_hash(&probed) != debug_hash(&self.coordinator)
    }
}

#[derive(Default)]
pub struct Voters {
    pub messages: Interned<Message>,
    pub tips: Interned<Tips>,
    coordinators: Interned<Coordinating>,
    turns: HashMap<(Memory, Id, Input), Option<Rc<Turn>>>,
}

impl Voters {
    pub fn first_memory(&mut self, node: Node) -> Memory {
        let coordinator = self.coordinators.id(Coordinating {
            coordinator: Coordinator::new(member(node)),
            asked: BTreeSet::new(),
            last_round: 0,
            last_submission: 0,
            sweeps: 0,
        });
        Memory { coordinator, tips: self.tips.id(Tips::default()) }
    }

    /// Whether `message` can still change anything, given each node's memory.
    pub fn matters(&self, message: Id, memory_of: impl Fn(Node) -> Memory) -> bool {
        let awaits = |coordinator: Node, round: u64, voter: Node| {
            self.coordinators[memory_of(coordinator).coordinator].asked.contains(&(round, voter))
        };
        match self.messages[message] {
            Message::Ask { from, to, ref round } => {
                matches!(round.question, Question::Store(..) | Question::StoreGuarded { .. })
                    || awaits(from, round.number, to)
            }
            Message::Vote { from, to, ref vote } => awaits(to, vote.round, from),
            Message::Submit { .. } => true,
        }
    }

    /// What `me` does with `input` once it has applied `state_machine`, unless that is nothing.
    pub fn turn(
        &mut self,
        me: Node,
        key: (Memory, Id, Input),
        logs: &mut Logs,
    ) -> Option<Rc<Turn>> {
        if let Some(known) = self.turns.get(&key) {
            return known.clone();
        }
        let turn = self.run(me, &key, logs).map(Rc::new);
        self.turns.insert(key, turn.clone());
        turn
    }

    fn run(&mut self, me: Node, key: &(Memory, Id, Input), logs: &mut Logs) -> Option<Turn> {
        let (memory, state_machine, input) = (key.0, logs.state_machine(key.1), &key.2);
        let mut tips = self.tips[memory.tips].clone();
        let mut turn = Turn { memory, sent: Vec::new(), answers: Vec::new(), stored: None };
        if let &Input::Ask(message) = input {
            let Message::Ask { from, round, .. } = &self.messages[message] else { unreachable!() };
            self.vote(me, *from, &round.clone(), state_machine, &mut tips, &mut turn);
            turn.memory.tips = self.tips.id(tips);
            return Some(turn);
        }
        if !state_machine.state().membership.votes(member(me)) {
            return None;
        }
        let mut own = self.coordinators[memory.coordinator].clone();
        let (mut effects, mut must_close, mut submitted) = (Vec::new(), None, None);
        match *input {
            Input::Request { ticket, caller, command } => {
                let waiter = Waiter::Program(Request { caller, serial: 0, command }, ticket);
                own.coordinator.take(waiter, state_machine, &tips, &mut effects);
            }
            Input::Votes(ref votes) => {
                for &id in votes {
                    let Message::Vote { from, vote, .. } = &self.messages[id] else { continue };
                    own.coordinator.count(member(*from), vote.clone());
                    must_close = Some(vote.round);
                }
            }
            Input::Sweep if tips.len() == 0 => return None,
            Input::Sweep => {
                own.sweeps += 1;
                let now = own.now();
                own.coordinator.sweep(state_machine, &mut tips, now, Duration::ZERO);
            }
            Input::Poll | Input::Ask(_) => {}
        }
        // The second poll sets every timer by the clock that the first has moved on.
        for _ in 0..2 {
            let now = own.now();
            own.coordinator.resend_now();
            own.coordinator.poll(state_machine, &tips, now, &mut effects);
            own.coordinator.release_claims(u64::MAX, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Answer(ticket, answer) => turn.answers.push((ticket, answer)),
                    Effect::Ask(to, round) if own.asked.insert((round.number, node_of(to))) => {
                        own.last_round = own.last_round.max(round.number);
                        if to == member(me) {
                            self.vote(me, me, &round, state_machine, &mut tips, &mut turn);
                        } else {
                            let ask = Message::Ask { from: me, to: node_of(to), round };
                            turn.sent.push(self.messages.id(ask));
                        }
                    }
                    Effect::Submit(it) if it.progress.submitted > own.last_submission => {
                        own.last_submission = it.progress.submitted;
                        submitted = Some(it);
                    }
                    Effect::Ask(..) | Effect::Submit(_) => {}
                    other => panic!("the model has no use for {other:?}"),
                }
            }
        }
        if let Some(submission) = submitted {
            let body = logs.bodies.id(Body::Submission(submission));
            turn.sent.push(self.messages.id(Message::Submit { from: me, body }));
        }
        let is_silent = turn.sent.is_empty() && turn.answers.is_empty();
        if must_close.is_some_and(|round| own.is_open(round))
            || (*input == Input::Poll && is_silent)
        {
            return None;
        }
        own.asked.retain(|&(round, _)| Some(round) != must_close);
        turn.memory = Memory { coordinator: self.coordinators.id(own), tips: self.tips.id(tips) };
        Some(turn)
    }

    fn vote(
        &mut self,
        me: Node,
        coordinator: Node,
        round: &Round,
        state_machine: &StateMachine,
        tips: &mut Tips,
        turn: &mut Turn,
    ) {
        let accepted = accept(round, state_machine, tips, Duration::ZERO);
        let synced = accepted.to_sync.iter().flat_map(|tips| tips.iter().map(|&(_, tip)| tip));
        turn.stored = synced.chain(turn.stored).max();
        let vote = Message::Vote { from: me, to: coordinator, vote: accepted.vote };
        turn.sent.push(self.messages.id(vote));
    }
}
