//! One state of everything, and each step that leads on from it.
//!
//! Applying an entry shows only in what a node does next. So it is not a step of its own: each turn
//! of a node begins by applying any number of entries. Of turns that come out the same, only the one
//! that applies fewest is kept, since that node can still catch up later.

use super::interned::Id;
use super::logs::{Logs, member};
use super::promises::{Broken, History};
use super::recovery::Recoveries;
use super::scenario::{Event, Node, Scenario};
use super::voters::{Input, Memory, Message, Turn, Voters};
use crate::state::Tip;
use std::collections::BTreeMap;
use std::rc::Rc;

/// No scenario needs this many entries, unless some request is tried again without end.
const MAX_ENTRIES: u64 = 40;

#[derive(Debug, Clone, Hash)]
pub struct NodeState {
    pub memory: Memory,
    /// A position in its cell's log.
    pub applied: usize,
    /// The highest tip that it has ever synced.
    pub stored: Option<Tip>,
}

#[derive(Debug, Clone, Hash)]
pub struct World {
    /// For each cell, the state machine after each entry, from the one that its slowest node has
    /// applied.
    pub logs: Vec<Vec<Id>>,
    pub nodes: Vec<NodeState>,
    /// In ascending order.
    network: Vec<Id>,
    pub history: History,
    /// How far each script has come.
    events_done: Vec<usize>,
    sweeps: u8,
    repeats: u8,
}

#[derive(Debug, Clone)]
pub enum ReconcileStep {
    Turn { node: Node, index: u64, input: Input },
    Commit { message: Id, again: bool },
    Event(Event),
}

pub type Successors = Vec<(ReconcileStep, Result<World, Broken>)>;

pub struct Model {
    pub scenario: Scenario,
    pub logs: Logs,
    pub voters: Voters,
    pub recoveries: Recoveries,
}

impl World {
    /// The state machine after each cell's last committed entry.
    pub fn ends(&self) -> Vec<Id> {
        self.logs.iter().map(|log| log[log.len() - 1]).collect()
    }
}

impl Model {
    pub fn start(scenario: Scenario) -> (Self, World) {
        let (mut logs, mut voters) = (Logs::new(&scenario), Voters::default());
        let cells = 0..scenario.cells.len();
        let ends: Vec<_> =
            cells.clone().map(|cell| logs.first_state_machine(&scenario, cell)).collect();
        let node = |node| NodeState { memory: voters.first_memory(node), applied: 0, stored: None };
        let world = World {
            logs: ends.iter().map(|&end| vec![end]).collect(),
            nodes: cells.flat_map(|cell| scenario.nodes_of(cell)).map(node).collect(),
            network: Vec::new(),
            history: History::new(&scenario, logs.state_machine(ends[0]).volume_state(logs.volume)),
            events_done: vec![0; scenario.scripts.len()],
            sweeps: scenario.sweeps,
            repeats: scenario.repeats,
        };
        (Self { scenario, logs, voters, recoveries: Recoveries::default() }, world)
    }

    pub fn successors(&mut self, world: &World) -> Successors {
        let mut next = Successors::new();
        for (node, input) in self.inputs(world) {
            self.push_turns(world, node, input, &mut next);
        }
        for &message in &world.network {
            let Message::Submit { from, body } = self.voters.messages[message] else { continue };
            for again in [false, true].into_iter().filter(|&again| !again || world.repeats > 0) {
                let mut world = world.clone();
                world.repeats -= u8::from(again);
                world.network.retain(|&other| again || other != message);
                let committed = self.commit(world, self.scenario.cell_of(from), body);
                next.push((ReconcileStep::Commit { message, again }, committed));
            }
        }
        for (script, &done) in world.events_done.iter().enumerate() {
            if let Some(&event) = self.scenario.scripts[script].get(done)
                && let Some((cell, body)) = self.logs.entry_of(event, &world.ends())
            {
                let mut world = world.clone();
                world.events_done[script] += 1;
                world.history.retiring[cell] |= matches!(event, Event::Floor | Event::Revoke(_));
                next.push((ReconcileStep::Event(event), self.commit(world, cell, body)));
            }
        }
        next
    }

    fn inputs(&self, world: &World) -> Vec<(Node, Input)> {
        let mut inputs = Vec::new();
        for (ticket, &(instance, _, node)) in self.scenario.requests.iter().enumerate() {
            if let Some(command) = world.history.command_of(ticket, &self.scenario) {
                let caller = self.logs.caller(instance, self.scenario.cell_of(node));
                inputs.push((node, Input::Request { ticket, caller, command }));
            }
        }
        let mut votes: BTreeMap<(Node, u64), Vec<Id>> = BTreeMap::new();
        for &message in &world.network {
            match self.voters.messages[message] {
                Message::Ask { to, .. } => inputs.push((to, Input::Ask(message))),
                Message::Vote { to, ref vote, .. } => {
                    votes.entry((to, vote.round)).or_default().push(message);
                }
                Message::Submit { .. } => {}
            }
        }
        for ((node, _), votes) in votes {
            inputs.extend(subsets(&votes).skip(1).map(|votes| (node, Input::Votes(votes))));
        }
        for node in 0..world.nodes.len() {
            inputs.push((node, Input::Poll));
            inputs.extend((world.sweeps > 0).then_some((node, Input::Sweep)));
        }
        inputs
    }

    fn push_turns(&mut self, world: &World, node: Node, input: Input, next: &mut Successors) {
        let NodeState { memory, applied, .. } = world.nodes[node];
        let log = &world.logs[self.scenario.cell_of(node)];
        let mut seen: Vec<Rc<Turn>> = Vec::new();
        for (applied, &state_machine) in log.iter().enumerate().skip(applied) {
            let turn =
                self.voters.turn(node, (memory, state_machine, input.clone()), &mut self.logs);
            if let Some(turn) = turn.filter(|turn| !seen.contains(turn)) {
                let index = self.logs.state_machine(state_machine).state().index;
                let after = self.take_turn(world.clone(), node, applied, &input, &turn);
                next.push((ReconcileStep::Turn { node, index, input: input.clone() }, after));
                seen.push(turn);
            }
        }
    }

    fn take_turn(
        &self,
        mut world: World,
        node: Node,
        applied: usize,
        input: &Input,
        turn: &Turn,
    ) -> Result<World, Broken> {
        let cell = self.scenario.cell_of(node);
        match *input {
            Input::Request { ticket, .. } => {
                let end =
                    self.logs.state_machine(world.ends()[cell]).volume_state(self.logs.volume);
                world.history.arrive(ticket, end, self);
            }
            Input::Ask(message) => world.network.retain(|&other| other != message),
            Input::Sweep => world.sweeps -= 1,
            Input::Votes(_) | Input::Poll => {}
        }
        for &(ticket, answer) in &turn.answers {
            world.history.answer(ticket, answer, self)?;
        }
        let stored = world.nodes[node].stored.max(turn.stored);
        world.nodes[node] = NodeState { memory: turn.memory, applied, stored };
        world.network.extend(&turn.sent);
        world.network.retain(|&it| self.voters.matters(it, |node| world.nodes[node].memory));
        world.network.sort_unstable();

        let nodes = &mut world.nodes[self.scenario.nodes_of(cell)];
        let slowest = nodes.iter().map(|node| node.applied).min().unwrap_or(0);
        nodes.iter_mut().for_each(|node| node.applied -= slowest);
        world.logs[cell].drain(..slowest);
        Ok(world)
    }

    fn commit(&mut self, mut world: World, cell: usize, body: Id) -> Result<World, Broken> {
        let before = world.ends()[cell];
        let after = self.logs.apply(before, body);
        world.logs[cell].push(after);
        let (before, after) = (self.logs.state_machine(before), self.logs.state_machine(after));
        if after.state().index > MAX_ENTRIES {
            return Err(Broken::RetriesForEver);
        }
        world.history.commit(cell, before, after, self)?;
        Ok(world)
    }

    /// Fails if the nodes that have work left could all be dead, leaving a majority of each cell
    /// that waits for something. So one state stands for every failure of a minority at that point.
    pub fn check_progress(&self, world: &World, next: &Successors) -> Result<(), Broken> {
        let mut busy = Vec::new();
        for (step, _) in next {
            match *step {
                ReconcileStep::Turn { input: Input::Request { .. } | Input::Sweep, .. } => {}
                ReconcileStep::Turn { node, .. } => busy.push(member(node)),
                ReconcileStep::Commit { message, .. } => {
                    if let Message::Submit { from, .. } = self.voters.messages[message] {
                        busy.push(member(from));
                    }
                }
                ReconcileStep::Event(Event::LeaveJoint) => return Ok(()),
                ReconcileStep::Event(_) => {}
            }
        }
        for (cell, end) in world.ends().into_iter().enumerate() {
            let state = self.logs.state_machine(end).state();
            let is_idle = |voter| !busy.contains(&voter);
            let is_owed = |(ticket, &(.., node)): (usize, &(_, _, Node))| {
                world.history.is_waiting(ticket)
                    && self.scenario.cell_of(node) == cell
                    && state.membership.votes(member(node))
                    && is_idle(member(node))
            };
            let waits = state.freezes.contains(self.logs.volume)
                || state.rules.is_draining()
                || self.scenario.requests.iter().enumerate().any(is_owed);
            if waits && state.membership.has_majority(is_idle) {
                return Err(Broken::Stuck);
            }
        }
        Ok(())
    }

    pub fn describe(&self, step: &ReconcileStep) -> String {
        let message = |&id: &Id| match &self.voters.messages[id] {
            Message::Submit { body, .. } => format!("{:?}", self.logs.bodies[*body]),
            other => format!("{other:?}"),
        };
        match step {
            ReconcileStep::Turn { node, index, input } => {
                let what = match input {
                    Input::Request { ticket, .. } => {
                        let (instance, call, _) = self.scenario.requests[*ticket];
                        format!("takes {call:?} from instance {instance}")
                    }
                    Input::Ask(ask) => format!("votes on {}", message(ask)),
                    Input::Votes(votes) => {
                        format!("counts {:?}", votes.iter().map(message).collect::<Vec<_>>())
                    }
                    Input::Poll => "polls".into(),
                    Input::Sweep => "sweeps".into(),
                };
                format!("node {node}, at entry {index}, {what}")
            }
            ReconcileStep::Commit { message: id, again: false } => {
                format!("commit {}", message(id))
            }
            ReconcileStep::Commit { message: id, .. } => {
                format!("commit, and keep, {}", message(id))
            }
            ReconcileStep::Event(event) => format!("commit {event:?}"),
        }
    }
}

/// The empty one comes first.
pub fn subsets<T: Copy>(items: &[T]) -> impl Iterator<Item = Vec<T>> {
    (0..1u32 << items.len()).map(move |set| {
        (0..).zip(items).filter(|(bit, _)| set >> bit & 1 == 1).map(|(_, &item)| item).collect()
    })
}
