//! Client I/O: the links from gateways, agents and operators' tools, none of them trusted.
//!
//! Each *door* has its own links and budgets. It checks MACs, sheds what does not fit and seals
//! replies, so however hard the port is hit, the core sees a bounded stream of true requests.
//!
//! Each door has an I/O thread. But two wake-ups for each batch cost more than an ordinary load's
//! MACs, so the core *holds* the doors and serves them in its own turns, until the clients are busy.

mod admission;
mod door_thread;
mod handshake_pool;
mod hello_queue;
mod launch_pace;
mod links;
mod load;
mod machine_rates;
pub mod quotas;
mod repeats;
mod shares;
mod slots;
#[cfg(test)]
mod tests;
mod traffic;
mod worker;

use crate::input::{Input, ReturnAddress, Ticket};
use crate::mailbox::{Mailbox, MailboxReceiver, Urgency};
use crate::monitor::Metrics;
use crate::sleep::Sleep;
use crate::threads::spawn;
use admission::Admission;
use door_thread::DoorThread;
use handshake_pool::{HandshakeDone, HandshakePool};
use links::ClientLinks;
use load::ClientLoad;
use machine_rates::MachineRates;
use prometheus_client::metrics::counter::Counter;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tallyguard_daemon::HeardLinks;
use tallyguard_protocol::activation::{self, SignedActivation};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::frame::{Answer, SessionRoot};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::ids::{MachineTag, Route};
use tallyguard_protocol::timing::RoundTiming;
use traffic::Traffic;
use worker::{Door, DoorBuffers};

/// Machines are budgeted under this many numbers. Their tags are attested, so none picks its own.
const MACHINE_NUMBERS: usize = 1 << 14;
/// How far past an I/O thread's capacity the listener may run while the I/O thread makes room.
const HANDOVER_SLACK: usize = 16;
/// A door with more links stays on its thread, since a new routing hint goes to them all at once.
const MAX_HELD_LINKS: usize = 64;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

fn machine_number(machine: MachineTag) -> usize {
    u64::from_le_bytes(machine.0) as usize % MACHINE_NUMBERS
}

#[derive(Debug, Clone, Copy)]
pub enum RequestOutcome {
    Answer(Answer),
    Busy,
    Redirect,
}

impl ReturnAddress {
    fn respond(self, kind: Kind, body: &[u8], out: &mut Vec<u8>) {
        Envelope { kind, route: self.route, tag: self.tag, body }.write(out);
    }

    fn shed(self, counter: &Counter, out: &mut Vec<u8>) {
        counter.inc();
        self.respond(Kind::Busy, &[], out);
    }
}

/// What an I/O thread needs in order to serve programs.
#[derive(Clone)]
struct Authenticator {
    sessions: SessionRoot,
    handshake_pool: HandshakePool,
}

enum IoMessage {
    /// For the outcomes that follow.
    Round(RoundTiming),
    Outcome(Ticket, RequestOutcome),
    HandshakeDone(HandshakeDone),
    /// The outcome for a welcome that was held.
    Created(Ticket, RequestOutcome),
    AdminReply {
        to: ReturnAddress,
        reply: AdminReply,
    },
    FreeAdminPlace(ReturnAddress),
    Link(TcpStream),
    RoutingHint(RoutingHint),
    Duty(Duty),
    Admitted(Authenticator),
    /// The answer to a query for the activation.
    Activated(Vec<u8>),
    Flush(mpsc::Sender<()>),
    GoToCore,
}

#[derive(Debug, Clone, Copy)]
pub struct Sizes {
    pub io_threads: usize,
    pub handshake_threads: usize,
    /// For all I/O threads together.
    pub links: usize,
}

#[derive(Clone)]
struct IoThreadHandle {
    mailbox: Arc<Mailbox<IoMessage>>,
    /// How many links the I/O thread has, or has been sent.
    load: Arc<AtomicUsize>,
}

/// The core's side of the I/O threads. What it says is held until [`Self::flush`].
pub struct IoThreads {
    handles: Vec<IoThreadHandle>,
    threads: Vec<DoorThread>,
    load: ClientLoad,
    outboxes: Vec<Vec<IoMessage>>,
    handshake_pool: HandshakePool,
    /// Reported with the next responses, on links that ask.
    pub last_round: RoundTiming,
    pub traffic: Traffic,
    pub heard_links: HeardLinks,
}

impl IoThreads {
    pub fn start(
        listener: TcpListener,
        route: Route,
        sizes: Sizes,
        core: &Arc<Mailbox<Input>>,
        metrics: &Arc<Metrics>,
    ) -> io::Result<Self> {
        let capacity = sizes.links / sizes.io_threads;
        let (traffic, heard_links) =
            (Traffic::new(Instant::now()), HeardLinks::new(Instant::now()));
        let (mut handles, rates) = (Vec::new(), MachineRates::new(Instant::now()));
        let (mut threads, load) = (Vec::new(), ClientLoad::new(Instant::now()));
        for io_thread in 0..sizes.io_threads as u16 {
            let inbox = MailboxReceiver::new()?;
            let handle = IoThreadHandle { mailbox: inbox.mailbox.clone(), load: Arc::default() };
            let links = ClientLinks::new(capacity, handle.load.clone(), heard_links.clone());
            let admission = Admission::new(
                io_thread,
                route,
                inbox.mailbox.clone(),
                rates.clone(),
                metrics.clone(),
            );
            let (core, metrics) = (core.clone(), metrics.clone());
            let heard = traffic.heard.clone();
            let door = Door {
                inbox,
                core,
                metrics,
                links,
                admission,
                heard,
                packets: traffic.packets.clone(),
                load: load.meter.clone(),
                round: RoundTiming::default(),
                buffers: DoorBuffers::new(),
            };
            threads.push(DoorThread::start(Box::new(door))?);
            handles.push(handle);
        }
        let io_threads = handles.clone();
        spawn("client listener", move || deal_links(&listener, &io_threads, capacity))?;
        let outboxes = handles.iter().map(|_| Vec::new()).collect();
        let handshake_pool = HandshakePool::start(sizes.handshake_threads, metrics.clone())?;
        Ok(Self {
            handles,
            threads,
            load,
            outboxes,
            handshake_pool,
            traffic,
            heard_links,
            last_round: RoundTiming::default(),
        })
    }

    pub fn admit(&mut self, sessions: SessionRoot, responder: Responder) {
        let authenticator =
            Authenticator { sessions, handshake_pool: self.handshake_pool.admit(responder) };
        self.tell_all(|| IoMessage::Admitted(authenticator.clone()));
    }

    pub fn note_cell_awaits_entries(&self) {
        self.handshake_pool.responder().into_iter().for_each(Responder::note_cell_awaits_entries);
    }

    pub fn show_activation(&mut self, signed: &SignedActivation) {
        self.tell_all(|| IoMessage::Activated(activation::encode_answer(Some(signed))));
    }

    pub fn announce(&mut self, hint: RoutingHint) {
        self.tell_all(|| IoMessage::RoutingHint(hint));
    }

    pub fn tell_duty(&mut self, duty: Duty) {
        self.tell_all(|| IoMessage::Duty(duty));
    }

    pub fn share_launches_among(&self, voters: usize) {
        self.handshake_pool.share_pace_among(voters);
    }

    pub fn respond(&mut self, ticket: Ticket, outcome: RequestOutcome) {
        let outbox = &mut self.outboxes[usize::from(ticket.io_thread)];
        if ticket.is_welcome {
            return outbox.push(IoMessage::Created(ticket, outcome));
        }
        if !matches!(outbox.last(), Some(IoMessage::Outcome(..))) {
            outbox.push(IoMessage::Round(self.last_round));
        }
        outbox.push(IoMessage::Outcome(ticket, outcome));
    }

    pub fn free_admin_place(&mut self, io_thread: u16, of: ReturnAddress) {
        self.outboxes[usize::from(io_thread)].push(IoMessage::FreeAdminPlace(of));
    }

    pub fn reply_to_admin(&mut self, io_thread: u16, to: ReturnAddress, reply: AdminReply) {
        self.outboxes[usize::from(io_thread)].push(IoMessage::AdminReply { to, reply });
    }

    pub fn flush(&mut self) {
        for (handle, outbox) in self.handles.iter().zip(&mut self.outboxes) {
            handle.mailbox.post_all(outbox, Urgency::Urgent);
        }
    }

    pub fn note_heavy_rounds(&mut self, are_heavy: bool) {
        self.load.has_heavy_rounds = are_heavy;
    }

    pub fn is_busy(&self) -> bool {
        self.load.is_busy()
    }

    /// Each is readable when its door has news.
    pub fn polls(&self) -> impl Iterator<Item = &mio::Registry> {
        self.threads.iter().map(|thread| &thread.poll)
    }

    /// Takes or gives back doors, as the load asks, and reads those that the core then holds.
    pub fn read_held(&mut self, now: Instant) -> io::Result<()> {
        self.load.review(now);
        for (thread, handle) in self.threads.iter_mut().zip(&self.handles) {
            thread.move_door(!self.load.is_busy() && handle.load() <= MAX_HELD_LINKS);
            thread.held().map_or(Ok(()), |door| door.poll_and_read(now))?;
        }
        Ok(())
    }

    /// Call after [`Self::flush`].
    pub fn answer_held(&mut self, now: Instant) {
        self.threads.iter_mut().filter_map(DoorThread::held).for_each(|door| _ = door.answer(now));
    }

    /// Has `sleep` end when a held door has something to do.
    pub fn listen_to_held(&mut self, now: Instant, sleep: &mut Sleep) {
        for (number, thread) in self.threads.iter_mut().enumerate() {
            let Some(door) = thread.held() else { continue };
            let has_no_mail = door.inbox.listen(Urgency::Routine);
            let due = if has_no_mail { door.links.table.wake_at(now) } else { Some(now) };
            sleep.until = sleep.until.min(due.unwrap_or(sleep.until));
            sleep.doors |= 1 << number;
        }
    }

    /// Gives the I/O threads a moment to send their last replies, before the process exits.
    pub fn drain(&mut self) {
        self.threads.iter_mut().for_each(|thread| thread.finish_move(FLUSH_TIMEOUT));
        let (flushed, confirmations) = mpsc::channel();
        self.tell_all(|| IoMessage::Flush(flushed.clone()));
        self.flush();
        self.answer_held(Instant::now());
        for _ in &self.handles {
            confirmations.recv_timeout(FLUSH_TIMEOUT).ok();
        }
    }

    #[cfg(test)]
    fn link_count(&self) -> usize {
        self.handles.iter().map(IoThreadHandle::load).sum()
    }

    fn tell_all(&mut self, message: impl Fn() -> IoMessage) {
        self.outboxes.iter_mut().for_each(|outbox| outbox.push(message()));
    }
}

impl IoThreadHandle {
    fn load(&self) -> usize {
        self.load.load(Ordering::Relaxed)
    }
}

/// Hands each new link to the I/O thread that has fewest.
fn deal_links(listener: &TcpListener, io_threads: &[IoThreadHandle], capacity: usize) -> ! {
    loop {
        let stream = tallyguard_daemon::accept(listener);
        let io_thread = io_threads
            .iter()
            .min_by_key(|io_thread| io_thread.load())
            .expect("a node has an I/O thread");
        if io_thread.load() < capacity + HANDOVER_SLACK {
            io_thread.load.fetch_add(1, Ordering::Relaxed);
            io_thread.mailbox.post(IoMessage::Link(stream));
        }
    }
}
