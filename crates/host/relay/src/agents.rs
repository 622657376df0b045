//! Many agents in one thread of the caller's, each with its own sockets, for programs that live in
//! the same process. An idle agent costs no time between its probes.

use crate::Upstreams;
use crate::net::{Downlinks, UPLINK_TOKENS, Uplinked};
use crate::relay::{ClientId, Counts, RelayKind, Violation};
use mio::Registry;
use mio::event::Event;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Instant;
use tallyguard_io::ReadBuffer;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;

/// Agents are numbered from zero, in the order that they were added.
pub type AgentId = usize;

const READ_SIZE: usize = 64 << 10;

struct Agent {
    uplinked: Uplinked,
    /// Its earliest entry among the alarms. Later ones are stale.
    alarm: Option<Instant>,
    awake: bool,
    touched: bool,
}

/// Hands envelopes to a closure, and keeps the hints that are for every program.
struct Callback<F>(F, Vec<(Route, RoutingHint)>);

impl<F: FnMut(ClientId, Envelope)> Downlinks for Callback<F> {
    fn send(&mut self, client: ClientId, envelope: Envelope) {
        if envelope.kind != Kind::RoutingHint {
            self.0(client, envelope);
        }
    }

    fn announce(&mut self, route: Route, hint: RoutingHint) {
        self.1.push((route, hint));
    }
}

/// Each pass of the caller's loop polls until [`Self::wake_at`], gives events to [`Self::ready`],
/// calls [`Self::turn`], then [`Self::send`] as it likes, and then [`Self::flush`].
pub struct Agents {
    agents: Vec<Agent>,
    registry: Registry,
    first_token: usize,
    buffer: ReadBuffer,
    alarms: BinaryHeap<Reverse<(Instant, AgentId)>>,
    /// Agents that need a turn.
    awake: Vec<AgentId>,
    /// Agents that need a flush.
    touched: Vec<AgentId>,
    /// Envelopes that `send` found no room for.
    refused: Vec<(AgentId, ClientId, Route, u64)>,
    /// The latest that have not been taken.
    hints: BTreeMap<(AgentId, Route), RoutingHint>,
}

impl Agents {
    /// The agents' sockets take tokens from `first_token` upward.
    pub fn new(registry: Registry, first_token: usize) -> Self {
        Self {
            agents: Vec::new(),
            registry,
            first_token,
            buffer: crate::net::read_buffer(READ_SIZE),
            alarms: BinaryHeap::new(),
            awake: Vec::new(),
            touched: Vec::new(),
            refused: Vec::new(),
            hints: BTreeMap::new(),
        }
    }

    /// `seed` picks the agent's gateways, so give each agent its own.
    pub fn add(&mut self, upstreams: &Upstreams, seed: u64) -> AgentId {
        let id = self.agents.len();
        let uplinked =
            Uplinked::new(RelayKind::Agent, upstreams, seed, self.first_token + id * UPLINK_TOKENS);
        self.agents.push(Agent { uplinked, alarm: None, awake: false, touched: false });
        self.wake(id);
        id
    }

    /// Takes a request or hello from one of the agent's programs, which are numbered from zero.
    pub fn send(
        &mut self,
        agent: AgentId,
        program: ClientId,
        envelope: Envelope,
        now: Instant,
    ) -> Result<(), Violation> {
        self.touch(agent);
        let mut down = Callback(
            |client, busy: Envelope| self.refused.push((agent, client, busy.route, busy.tag)),
            Vec::new(),
        );
        let (relay, mut wiring) = self.agents[agent].uplinked.wired(&self.registry, &mut down);
        relay.client_sent(program, envelope, now, &mut wiring)
    }

    /// The program has ended. Nothing that it sent will be resent or answered.
    pub fn disconnect(&mut self, agent: AgentId, program: ClientId) {
        self.agents[agent].uplinked.relay.client_left(program, Instant::now());
        self.refused.retain(|refused| (refused.0, refused.1) != (agent, program));
    }

    /// Each agent's, in order.
    pub fn counts(&self) -> impl Iterator<Item = Counts> {
        self.agents.iter().map(|agent| agent.uplinked.relay.counts())
    }

    /// Takes an event whose token is `first_token` or higher.
    pub fn ready(&mut self, event: &Event) {
        let agent = (event.token().0 - self.first_token) / UPLINK_TOKENS;
        self.agents[agent].uplinked.ready(event);
        self.wake(agent);
    }

    /// Delivers each reply, welcome and "busy" that has come, and does what is due. Pass the time
    /// at which the poll returned, so that a pause since then is not taken for a link's silence.
    pub fn turn(&mut self, now: Instant, mut deliver: impl FnMut(AgentId, ClientId, Envelope)) {
        for (agent, program, route, tag) in self.refused.drain(..) {
            deliver(agent, program, Envelope { kind: Kind::Busy, route, tag, body: &[] });
        }
        while let Some(&Reverse((at, id))) = self.alarms.peek().filter(|next| next.0.0 <= now) {
            self.alarms.pop();
            if self.agents[id].alarm.take_if(|alarm| *alarm == at).is_some() {
                self.wake(id);
            }
        }
        while let Some(id) = self.awake.pop() {
            let mut down =
                Callback(|program, envelope: Envelope| deliver(id, program, envelope), Vec::new());
            self.agents[id].uplinked.turn(now, &mut self.buffer, &self.registry, &mut down);
            self.hints.extend(down.1.into_iter().map(|(route, hint)| ((id, route), hint)));
            self.agents[id].awake = false;
            self.touch(id);
        }
        self.flush(now);
    }

    /// What agents have announced to all of their programs since the last call.
    pub fn take_hints(&mut self) -> impl Iterator<Item = (AgentId, Route, RoutingHint)> + use<> {
        let hints = std::mem::take(&mut self.hints).into_iter();
        hints.map(|((agent, route), hint)| (agent, route, hint))
    }

    /// Writes what each agent has gathered to its sockets.
    pub fn flush(&mut self, now: Instant) {
        while let Some(id) = self.touched.pop() {
            let agent = &mut self.agents[id];
            agent.touched = false;
            agent.uplinked.flush(now);
            let at = agent.uplinked.wake_at(now);
            if agent.alarm.is_none_or(|alarm| at < alarm) {
                agent.alarm = Some(at);
                self.alarms.push(Reverse((at, id)));
            }
        }
    }

    /// When the next turn is due, if no event comes first.
    pub fn wake_at(&self) -> Option<Instant> {
        if self.awake.is_empty() && self.refused.is_empty() {
            self.alarms.peek().map(|&Reverse((at, _))| at)
        } else {
            Some(Instant::now())
        }
    }

    fn wake(&mut self, id: AgentId) {
        if !std::mem::replace(&mut self.agents[id].awake, true) {
            self.awake.push(id);
        }
    }

    fn touch(&mut self, id: AgentId) {
        if !std::mem::replace(&mut self.agents[id].touched, true) {
            self.touched.push(id);
        }
    }
}
