//! One turn of the core: it gathers input, polls the state machine and carries out its output.
//! It never waits for a disk, a peer or a client. [`crate::turns`] says which thread takes it.

use crate::admin_queue::AdminQueue;
use crate::client_io::{IoThreads, RequestOutcome};
use crate::disk::{NodeDisk, tell_host};
use crate::gate::StopGate;
use crate::giving_way::giving_way;
use crate::input::{DiskEvent, Input, Ticket};
use crate::log::LogKeys;
use crate::mailbox::{MailboxReceiver, Urgency};
use crate::migration_sender::MigrationSender;
use crate::monitor::{Metrics, Reporter};
use crate::parking::KeeperSide;
use crate::peers::attest::Attestor;
use crate::peers::{Connector, Peers};
use crate::sleep::Sleep;
use crate::stopping::{OpenLog, StopNote};
use crate::threads::{spawn_background, spawn_vital};
use crate::unread_logs::LogWatch;
use std::collections::VecDeque;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_control::settings::WANTS_SECOND;
use tallyguard_io::Awaited;
use tallyguard_node_core::{ExitReason, Node, Output, SnapshotTask};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::frame::{AuthenticatedRequest, SessionRoot};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::token::Credentials;

/// The most new requests in one turn. Under overload the rest wait, so that turns stay short, peers
/// go on hearing from this node, and the rounds that are under way come first.
const REQUESTS_A_TURN: usize = 1024;
/// Far zones or a full machine make a round this slow, and polling would then only waste a core.
const SLOW_ROUND: Duration = Duration::from_millis(5);

/// Open, but unserved until the cell's identity is known.
pub struct PeerPort {
    pub listener: TcpListener,
    pub addresses: Vec<String>,
}

pub struct CoreLoop {
    pub node: Node<Ticket>,
    pub gate: &'static StopGate<StopNote>,
    pub keeper: KeeperSide,
    pub credentials: Arc<Credentials>,
    pub certificate: Option<CellCertificate>,
    pub inbox: MailboxReceiver<Input>,
    /// Collected, but not yet given to the node. The I/O threads' quotas bound them.
    pub requests: VecDeque<(AuthenticatedRequest, Ticket)>,
    pub io_threads: IoThreads,
    pub peer_port: Option<PeerPort>,
    pub peers: Peers,
    pub disk: NodeDisk,
    /// A recovery node has one until the activation.
    pub log_watch: Option<LogWatch>,
    pub admin_queue: AdminQueue,
    pub migration_sender: MigrationSender,
    pub metrics: Arc<Metrics>,
    pub reporter: Reporter,
    pub has_served: bool,
    pub started: Instant,
    pub last_turn: Instant,
}

/// They are empty between turns, and kept for their memory.
#[derive(Default)]
pub struct TurnBuffers {
    inputs: Vec<Input>,
    outputs: Vec<Output<Ticket>>,
}

impl CoreLoop {
    /// Returns why the node must exit, if it must.
    pub fn turn(&mut self, buffers: &mut TurnBuffers) -> io::Result<Option<ExitReason>> {
        let TurnBuffers { inputs, outputs } = buffers;
        self.inbox.ready_sockets()?.iter().for_each(|event| self.peers.note(event));
        let now = Instant::now();
        self.io_threads.note_heavy_rounds(self.node.has_heavy_rounds());
        self.io_threads.read_held(now)?;
        self.inbox.collect(inputs);
        self.peers.receive(now, &mut self.node);
        inputs.drain(..).for_each(|input| self.take(input));
        self.start_requests();
        self.admin_queue.serve(&mut self.node, &mut self.io_threads);

        self.node.poll(now - self.started, outputs);
        self.pass_gate()?;
        self.io_threads.last_round = self.node.last_round();
        for output in outputs.drain(..) {
            if let Some(reason) = self.carry_out(output)? {
                self.io_threads.drain();
                return Ok(Some(reason));
            }
        }
        if self.node.awaits_entries() {
            self.io_threads.note_cell_awaits_entries();
        }
        // The other voters' syncs start a hop later than our own, so their messages go first.
        self.io_threads.flush();
        self.peers.flush(now, &mut self.node);
        self.disk.flush(&mut self.node);
        self.io_threads.answer_held(now);
        self.disk.review(now, &mut self.node);
        self.node.note_client_traffic(self.io_threads.traffic.review(now));
        self.reporter.show_links(self.io_threads.heard_links.count(now), self.peers.link_count());
        self.reporter.update(now, &mut self.node);
        self.last_turn = now;
        Ok(None)
    }

    /// Its turns are long or many, so the main thread takes them all.
    pub fn is_busy(&self) -> bool {
        self.io_threads.is_busy() || self.node.is_in_full_swing()
    }

    /// What must bring the next turn. From now on, the mailboxes ring for it.
    pub fn plan_sleep(&mut self) -> Sleep {
        // While a round gathers, more requests can wait in their sockets or the mailbox just as well.
        let gathering = self.node.gathers_for();
        let least = if gathering.is_some() { Urgency::Urgent } else { Urgency::Routine };
        let has_work = self.peers.has_work() || !self.requests.is_empty();
        let rest = match has_work || !self.inbox.listen(least) {
            true => Duration::ZERO,
            false => self.node.wake_in().min(gathering.unwrap_or(Duration::MAX)),
        };
        // Likewise, the peers' rounds cannot be written before the sync ends, which brings a turn.
        let turn_is_near = self.disk.ends_a_sync_soon() && !self.is_busy();
        let peers = !turn_is_near || self.node.expects_votes();
        let awaited = match self.node.has_rounds_in_hand() {
            _ if Duration::from(self.node.last_round().total) > SLOW_ROUND => Awaited::Chore,
            _ if self.node.is_in_full_swing() && !self.io_threads.is_busy() => Awaited::Stream,
            true => Awaited::Answer,
            // The log's thread sends the vote.
            false if turn_is_near => Awaited::Chore,
            false => Awaited::Request,
        };
        let mut sleep = Sleep { until: self.last_turn + rest, doors: 0, peers, awaited };
        if gathering.is_none() {
            self.io_threads.listen_to_held(self.last_turn, &mut sleep);
        }
        sleep
    }

    /// Notes all that this turn's output rests on. It never returns if the node is stopping.
    fn pass_gate(&mut self) -> io::Result<()> {
        // In one step, or a stop could both seal the inherited log and give its baton back.
        let log = if self.node.resumed_from().is_some() { self.open_log()? } else { None };
        let (plan, keeper) = (self.node.take_note(), self.keeper.link.clone());
        self.gate.pass(|note| {
            log.into_iter().for_each(|log| note.log = Some(log));
            note.unused_baton = self.node.unused_baton();
            note.keeper = keeper;
            plan.into_iter().for_each(|plan| note.plan = plan);
        });
        Ok(())
    }

    /// None if it is open already.
    fn open_log(&mut self) -> io::Result<Option<OpenLog>> {
        if self.disk.has_log() {
            return Ok(None);
        }
        let cell = self.certificate.as_ref().expect("the charter comes first");
        self.disk.open_log(&self.credentials, cell, self.node.resumed_from()).map(Some)
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Request(request, ticket) => self.requests.push_back((request, ticket)),
            Input::Creation(creation, ticket) => self.node.create_record(*creation, ticket),
            Input::Admin(call) => self.admin_queue.enqueue(call),
            Input::Disk(event) => {
                // Or the old disk's checkpoint would let the new disk pass for a parked member's.
                if matches!(event, DiskEvent::Moved { .. }) {
                    self.keeper.drop_checkpoint();
                }
                match (&event, &self.log_watch) {
                    (DiskEvent::PathChanged(_), Some(_)) => self.node.note_other_disk(),
                    (DiskEvent::Moved { to }, Some(watch)) => watch.follow(to.clone()),
                    _ => {}
                }
                self.disk.hear(event, &mut self.node)
            }
            Input::UnreadLog => self.node.note_unread_log(),
            Input::RestartObstacle(obstacle) => self.node.set_restart_obstacle(obstacle),
            Input::Halt => self.node.halt_unasked(),
            Input::Keeper(event) => self.keeper.hear(*event, &mut self.node),
            Input::Linked(link) => self.peers.add(*link, self.inbox.registry(), &mut self.node),
            Input::TaskDone(result) => self.node.finish_task(*result),
            Input::Coded => {}
            Input::Delivered(receipt) => self.node.delivered(*receipt),
        }
    }

    fn start_requests(&mut self) {
        self.node.count_packets(self.io_threads.traffic.take_packets());
        let count = self.requests.len().min(REQUESTS_A_TURN);
        self.admin_queue.programs_are_active |= count > 0;
        self.node.prefetch(self.requests.range(..count).map(|(request, _)| request.caller.volume));
        for (request, ticket) in self.requests.drain(..count) {
            self.node.request(request, ticket);
        }
    }

    fn carry_out(&mut self, output: Output<Ticket>) -> io::Result<Option<ExitReason>> {
        match output {
            Output::Answer { ticket, answer } => {
                self.io_threads.respond(ticket, RequestOutcome::Answer(answer))
            }
            Output::Busy(ticket) => self.io_threads.respond(ticket, RequestOutcome::Busy),
            Output::Redirect(ticket) => self.io_threads.respond(ticket, RequestOutcome::Redirect),
            Output::RoutingHint(hint) => {
                if hint.serves && !std::mem::replace(&mut self.has_served, true) {
                    tracing::info!("the node votes, and takes programs' requests");
                }
                self.io_threads.announce(hint)
            }
            Output::Duty(duty) => self.io_threads.tell_duty(duty),
            Output::Admin { ticket, reply } => {
                self.admin_queue.reply(ticket, reply, &mut self.io_threads)
            }
            Output::Send { to, message } => self.peers.send(to, message),
            Output::Write { sequence_number, record } => self.disk.write(sequence_number, record),
            Output::Compact(checkpoint) => self.disk.compact(checkpoint),
            Output::StoreRecords(update) => self.disk.store_records(update),
            Output::Task(task) => self.start_task(task),
            Output::ForgetPredecessors => {
                let read = self.node.sources_of_a_partial_plan();
                self.disk.forget_predecessors(self.node.recovered_from(), read)
            }
            Output::ForgetLaunches { except } => self.disk.forget_launches(except),
            Output::Events { events, reported_here } => {
                if reported_here {
                    events.iter().for_each(|it| self.metrics.count_event(&it.recorded.event));
                }
                self.reporter.log_events(events)
            }
            Output::SendMigration { addresses, request, signer } => {
                self.migration_sender.send_migration(addresses, request, signer)
            }
            Output::VotersUp(voters) => self.io_threads.share_launches_among(voters),
            Output::Chartered(certificate) => self.enter_cell(certificate)?,
            Output::Activated(activation) => {
                self.log_watch = None;
                self.io_threads.show_activation(&activation)
            }
            Output::ToKeeper(message) => self.keeper.send(&message),
            Output::ReadLog(parked) => {
                let cell = self.certificate.as_ref().expect("the charter comes first");
                let keys = LogKeys::new(&self.credentials.sealing_key, cell, parked.member);
                self.keeper.read_log(parked, self.disk.dir_for_parked_log(), keys)
            }
            Output::Resumed(parked) => {
                tracing::info!(member = %parked.member, parked.hop, "resuming the parked member")
            }
            Output::Admitted(secret) => {
                self.keeper.drop_checkpoint();
                if let Some(log) = self.open_log()? {
                    self.gate.pass(|note| note.log = Some(log));
                }
                self.start_tips_worker()?;
                self.serve_programs(&secret)
            }
            Output::LaunchSecond => tell_host(WANTS_SECOND),
            Output::Exit(reason) => return Ok(Some(reason)),
        }
        Ok(None)
    }

    /// With no thread to be had the task is lost, and its snapshot starts again.
    fn start_task(&self, task: SnapshotTask) {
        let core = self.inbox.mailbox.clone();
        if let Err(why) = spawn_background("snapshot task", move || {
            core.post(Input::TaskDone(Box::new(giving_way(|| task.run()))))
        }) {
            tracing::warn!(%why, "cannot work on a snapshot yet");
        }
    }

    /// Starts the peer links, which are bound to the cell's identity.
    fn enter_cell(&mut self, certificate: CellCertificate) -> io::Result<()> {
        let certificate = self.certificate.insert(certificate);
        let mailbox = self.inbox.mailbox.clone();
        let PeerPort { listener, addresses } =
            self.peer_port.take().expect("a node has one charter");
        Connector {
            attestor: Attestor { credentials: self.credentials.clone(), cell: certificate.id() },
            metrics: self.metrics.clone(),
            deliver: Box::new(move |link| mailbox.post(Input::Linked(Box::new(link)))),
        }
        .start(listener, addresses)
    }

    fn start_tips_worker(&self) -> io::Result<()> {
        let worker = self.node.tips_worker().expect("the node has been admitted");
        spawn_vital("tips", move || {
            loop {
                worker.raise_next()
            }
        })
    }

    fn serve_programs(&mut self, secret: &CellSecret) {
        tracing::info!("the node has the cell's state");
        let certificate = self.certificate.clone().expect("the charter comes before admission");
        self.io_threads.admit(
            SessionRoot::new(secret),
            Responder::new(&self.credentials, certificate, secret),
        );
    }
}
