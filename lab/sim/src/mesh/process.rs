//! One launch of a node: the shell that feeds the real core and carries out what it asks.

use super::disk::Log;
use super::{Place, Ticket};
use crate::fleet::ConnectionId;
use crate::hard::Hard;
use crate::parking::KeeperLink;
use crate::rng::ms;
use crate::world::{Event, World, log};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_node::quotas::Quotas;
use tallyguard_node_core::{AttestedPeer, ExitReason, Node, Note, Output};
use tallyguard_protocol::activation::SignedActivation;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::{Kind, RoutingHint};
use tallyguard_protocol::frame::SessionRoot;
use tallyguard_protocol::ids::{CellId, MemberId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::parking::Parked;
use tallyguard_protocol::status::NodeStatus;

pub type NodeId = usize;

pub struct Process {
    pub place: Place,
    pub peer: AttestedPeer,
    /// The highest level that its release reads.
    pub level: u8,
    /// It was launched beside another on its machine.
    pub is_clone: bool,
    /// If it is a second launch, the one that asked for it. Nobody else knows its ports.
    pub first: Option<NodeId>,
    /// The operator has given up its identity, and does not know that it still runs.
    pub is_abandoned: bool,
    /// It is a recovery node, and logs have turned up on its disk since it read that.
    pub holds_unread_logs: bool,
    /// None once it is dead.
    pub core: Option<Box<Node<Ticket>>>,
    pub identity: Option<CellId>,
    /// What it shows to programs that pin a predecessor.
    pub activation: Option<SignedActivation>,
    pub secret: Option<CellSecret>,
    pub sessions: Option<SessionRoot>,
    pub hint: RoutingHint,
    pub duty: Duty,
    /// The term in which it believes that it leads.
    pub leads: Option<u64>,
    pub clients: Vec<ConnectionId>,
    pub quotas: Option<Quotas>,
    pub log: Log,
    /// Each linked peer, and when the last thing sent to it arrives.
    pub links: BTreeMap<MemberId, (NodeId, Duration)>,
    /// How many links have broken without its knowing yet.
    pub untold: usize,
    /// The peers that it has been told it has a link to.
    pub known_links: BTreeSet<MemberId>,
    pub clock: Clock,
    /// What has piled up since it was paused.
    pub held: Option<Vec<Event>>,
    pub next_poll: Duration,
    pub keeper: Option<KeeperLink>,
    /// What it would do if it were stopped now.
    pub note: Note,
    pub unused_baton: Option<Parked>,
    pub was_given_baton: bool,
    pub resumed_from: Option<Parked>,
}

/// What the host tells the node of the time.
pub struct Clock {
    pub reading: Duration,
    pub read_at: Duration,
    pub rate: f64,
    /// The reading at the node's last poll, which it goes by until the next.
    pub told: Duration,
}

impl Clock {
    pub fn read(&mut self, now: Duration) -> Duration {
        self.reading += (now - std::mem::replace(&mut self.read_at, now)).mul_f64(self.rate);
        self.reading
    }
}

impl Process {
    pub fn is_alive(&self) -> bool {
        self.core.is_some()
    }

    pub fn member(&self) -> MemberId {
        self.log.member
    }

    pub fn running(&self) -> &Node<Ticket> {
        self.core.as_ref().expect("it is alive")
    }

    pub fn status(&self) -> Option<NodeStatus> {
        Some(self.core.as_ref()?.status())
    }
}

impl World {
    /// Runs `event` now, or when the node wakes, or never if it is dead.
    pub fn on_node(&mut self, id: NodeId, event: impl FnOnce(&mut Self) + 'static) {
        let node = &mut self.nodes[id];
        match &mut node.held {
            _ if node.core.is_none() => {}
            Some(held) => held.push(Box::new(move |world| world.on_node(id, event))),
            None => event(self),
        }
    }

    /// Gives the core an input. Sometimes the poll waits for more, as a busy shell's would.
    pub fn feed(&mut self, id: NodeId, input: impl FnOnce(&mut Node<Ticket>) + 'static) {
        self.on_node(id, move |world| {
            input(world.nodes[id].core.as_mut().expect("it is alive"));
            if world.rng.chance(world.plan.prompt) {
                world.poll(id);
            } else {
                let delay = world.rng.up_to(world.plan.hop.min(ms(1)));
                world.poll_within(id, delay);
            }
        });
    }

    pub fn pause_node(&mut self, id: NodeId) {
        log!(self, "node {id} is paused");
        self.nodes[id].held.get_or_insert_default();
    }

    pub fn resume_node(&mut self, id: NodeId) {
        log!(self, "node {id} wakes");
        self.nodes[id].held.take().into_iter().flatten().for_each(|event| event(self));
    }

    pub fn poll_within(&mut self, id: NodeId, delay: Duration) {
        let time = self.now + delay;
        if time < self.nodes[id].next_poll {
            self.nodes[id].next_poll = time;
            self.at(time, move |world| {
                if world.nodes[id].next_poll == time {
                    world.nodes[id].next_poll = Duration::MAX;
                    world.on_node(id, move |world| world.poll(id));
                }
            });
        }
    }

    pub fn poll(&mut self, id: NodeId) {
        let (node, mut outputs) = (&mut self.nodes[id], Vec::new());
        let core = node.core.as_mut().expect("it is alive");
        let host_time = node.clock.read(self.now);
        node.clock.told = host_time;
        // A tenth of a second stands for a second, since a seed lasts only a few.
        core.set_wall_clock((host_time.as_millis() / 100) as u32);
        core.poll(host_time, &mut outputs);
        let sleep = core.wake_in().max(Duration::from_micros(50));
        if !self.pass_gate(id) {
            return;
        }
        self.poll_within(id, sleep);
        self.audit_turn(id, &outputs);
        self.note_leadership(id);
        self.audit_progress(id);
        for output in outputs {
            if self.nodes[id].is_alive() {
                self.carry_out(id, output);
            }
        }
    }

    fn carry_out(&mut self, id: NodeId, output: Output<Ticket>) {
        match output {
            Output::Chartered(certificate) => {
                self.nodes[id].identity = Some(certificate.id());
                self.dial_all(id);
            }
            Output::Activated(activation) => {
                self.audit_has_read_its_logs(id);
                self.tell_programs_of_recovery(activation.unverified());
                self.nodes[id].activation = Some(*activation);
            }
            Output::Admitted(secret) => self.admitted(id, secret),
            Output::RoutingHint(hint) => self.noticed(id, hint),
            Output::Duty(duty) => self.tell_duty(id, duty),
            Output::Send { to, message } => self.send_to_peer(id, to, message),
            Output::Write { sequence_number, record } => {
                self.write(id, Some(sequence_number), record)
            }
            // A shell skips one while it is busy with the last.
            Output::Compact(_) if self.rng.chance(0.2) => {}
            Output::Compact(record) => self.write(id, None, record),
            Output::StoreRecords(update) => self.nodes[id].log.store_records(&update),
            Output::Task(task) => {
                let delay = self.rng.up_to(ms(1));
                self.after(delay, move |world| world.feed(id, |core| core.finish_task(task.run())));
            }
            Output::Answer { ticket, answer } => self.answer(id, ticket, answer),
            Output::Busy(ticket) => self.turn_away(id, ticket, Kind::Busy),
            Output::Redirect(ticket) => self.turn_away(id, ticket, Kind::Redirect),
            Output::Admin { ticket, reply } => self.admin_replied(id, ticket, reply),
            Output::Events { events, .. } => {
                events.into_iter().for_each(|event| self.audit_event(id, event))
            }
            Output::SendMigration { addresses, request, .. } => {
                self.send_migration(id, &addresses, request)
            }
            Output::ForgetPredecessors => {
                self.audit_activated(id, "deleted its predecessors' logs");
                self.forget_predecessors(id);
            }
            Output::ForgetLaunches { except } => self.forget_launches(id, &except),
            Output::VotersUp(_) => {}
            Output::ToKeeper(message) => self.send_to_keeper(id, message),
            Output::ReadLog(parked) => self.read_parked_log(id, parked),
            Output::Resumed(parked) => self.resumed(id, parked),
            Output::LaunchSecond => {
                let delay = self.rng.about(ms(10));
                self.after(delay, move |world| world.launch_second(id));
            }
            Output::Exit(reason) => {
                match reason {
                    ExitReason::Replaced => self.audit_dismissal(id),
                    ExitReason::Halted => self.audit_halt(id),
                    ExitReason::MakesWay => self.reach(Hard::MadeWay),
                    ExitReason::NotNeeded | ExitReason::MustReadAgain => {}
                }
                self.stop_node(id);
            }
        }
    }

    fn admitted(&mut self, id: NodeId, secret: CellSecret) {
        log!(self, "node {id} has the cell's state");
        self.audit_admission(id);
        self.audit_caught_up(id);
        let node = &mut self.nodes[id];
        node.sessions = Some(SessionRoot::new(&secret));
        node.secret = Some(secret);
        if node.is_clone {
            self.reach(Hard::CloneAdmitted);
        }
    }

    fn noticed(&mut self, id: NodeId, hint: RoutingHint) {
        log!(self, "node {id}: {hint:?}");
        self.nodes[id].hint = hint;
        self.announce(id);
    }

    fn note_leadership(&mut self, id: NodeId) {
        let leads = self.nodes[id].running().leading_term();
        if std::mem::replace(&mut self.nodes[id].leads, leads) != leads {
            log!(self, "node {id} leads in term {leads:?}");
            if leads.is_some() && self.cells[self.nodes[id].place.cell].has_served {
                self.reach(Hard::NewLeader);
            }
        }
    }
}
