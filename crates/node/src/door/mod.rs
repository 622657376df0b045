//! The front door: links from gateways, agents and operators' tools, none of them trusted.
//!
//! Each door is a thread with its own links and budgets. It checks MACs, sheds what does not fit
//! and seals replies, so however hard the port is hit, the core sees a bounded stream of true
//! requests.

mod desk;
mod greeters;
mod links;
pub mod quotas;
mod repeats;
mod shares;
#[cfg(test)]
mod tests;
mod traffic;
mod worker;

use crate::input::{Input, Sender, Ticket};
use crate::mailbox::{Inbox, Mailbox, Urgency};
use crate::monitor::Metrics;
use crate::threads::{spawn, spawn_vital};
use desk::Desk;
use greeters::{Greeted, Greeters};
use links::Links;
use prometheus_client::metrics::counter::Counter;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tallyguard_protocol::activation::{self, SignedActivation};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::frame::{Answer, SessionRoot};
use tallyguard_protocol::handshake::Greeter;
use tallyguard_protocol::ids::{MachineTag, Route};
use tallyguard_protocol::parcel::{Kind, Notice, Parcel};
use tallyguard_protocol::timing::RoundTiming;
use traffic::Traffic;
use worker::Worker;

/// Machines are budgeted under this many numbers. Their tags are attested, so none picks its own.
const MACHINE_NUMBERS: usize = 1 << 14;
/// How far past a door's capacity the listener may run while the door makes room.
const HANDOVER_SLACK: usize = 16;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

fn machine_number(machine: MachineTag) -> usize {
    u64::from_le_bytes(machine.0) as usize % MACHINE_NUMBERS
}

#[derive(Debug, Clone, Copy)]
pub enum Outcome {
    Answer(Answer),
    Busy,
    Redirect,
}

impl Sender {
    fn respond(self, kind: Kind, body: &[u8], out: &mut Vec<u8>) {
        Parcel { kind, route: self.route, tag: self.tag, body }.write(out);
    }

    fn shed(self, counter: &Counter, out: &mut Vec<u8>) {
        counter.inc();
        self.respond(Kind::Busy, &[], out);
    }
}

/// What a door needs in order to serve programs.
#[derive(Clone)]
struct Admission {
    sessions: SessionRoot,
    greeters: Greeters,
}

enum Letter {
    /// For the outcomes that follow.
    Round(RoundTiming),
    Outcome(Ticket, Outcome),
    Greeted(Greeted),
    AdminReply {
        to: Sender,
        reply: AdminReply,
    },
    Link(TcpStream),
    Notice(Notice),
    Admitted(Admission),
    /// The answer to a query for the activation.
    Activated(Vec<u8>),
    Flush(mpsc::Sender<()>),
}

#[derive(Debug, Clone, Copy)]
pub struct Sizes {
    pub doors: usize,
    pub greeters: usize,
    /// For all doors together.
    pub links: usize,
}

#[derive(Clone)]
struct Handle {
    mailbox: Arc<Mailbox<Letter>>,
    /// How many links the door has, or has been sent.
    load: Arc<AtomicUsize>,
}

/// The core's side of the doors. What it says is held until [`Self::flush`].
pub struct Doors {
    handles: Vec<Handle>,
    outboxes: Vec<Vec<Letter>>,
    greeters: Greeters,
    /// Reported with the next responses, on links that ask.
    pub last_round: RoundTiming,
    pub traffic: Traffic,
}

impl Doors {
    pub fn start(
        listener: TcpListener,
        route: Route,
        sizes: Sizes,
        core: &Arc<Mailbox<Input>>,
        metrics: &Arc<Metrics>,
    ) -> io::Result<Self> {
        let capacity = sizes.links / sizes.doors;
        let traffic = Traffic::new(Instant::now());
        let mut handles = Vec::new();
        for door in 0..sizes.doors as u16 {
            let inbox = Inbox::new()?;
            let handle = Handle { mailbox: inbox.mailbox.clone(), load: Arc::default() };
            let links = Links::new(capacity, handle.load.clone());
            let desk = Desk::new(door, route, inbox.mailbox.clone(), metrics.clone());
            let (core, metrics) = (core.clone(), metrics.clone());
            let heard = traffic.heard.clone();
            let worker =
                Worker { inbox, core, metrics, links, desk, heard, round: RoundTiming::default() };
            spawn_vital("door", move || worker.run())?;
            handles.push(handle);
        }
        let doors = handles.clone();
        spawn("door listener", move || deal_links(&listener, &doors, capacity))?;
        let outboxes = handles.iter().map(|_| Vec::new()).collect();
        let greeters = Greeters::start(sizes.greeters, metrics.clone())?;
        Ok(Self { handles, outboxes, greeters, traffic, last_round: RoundTiming::default() })
    }

    pub fn admit(&mut self, sessions: SessionRoot, greeter: Greeter) {
        let admission = Admission { sessions, greeters: self.greeters.admit(greeter) };
        self.tell_all(|| Letter::Admitted(admission.clone()));
    }

    pub fn show_activation(&mut self, signed: &SignedActivation) {
        self.tell_all(|| Letter::Activated(activation::encode_answer(Some(signed))));
    }

    pub fn announce(&mut self, notice: Notice) {
        self.tell_all(|| Letter::Notice(notice));
    }

    pub fn respond(&mut self, ticket: Ticket, outcome: Outcome) {
        let outbox = &mut self.outboxes[usize::from(ticket.door)];
        if !matches!(outbox.last(), Some(Letter::Outcome(..))) {
            outbox.push(Letter::Round(self.last_round));
        }
        outbox.push(Letter::Outcome(ticket, outcome));
    }

    pub fn reply_to_admin(&mut self, door: u16, to: Sender, reply: AdminReply) {
        self.outboxes[usize::from(door)].push(Letter::AdminReply { to, reply });
    }

    pub fn flush(&mut self) {
        for (handle, outbox) in self.handles.iter().zip(&mut self.outboxes) {
            handle.mailbox.post_all(outbox, Urgency::Urgent);
        }
    }

    /// Gives the doors a moment to send their last replies, before the process exits.
    pub fn drain(&mut self) {
        let (flushed, confirmations) = mpsc::channel();
        self.tell_all(|| Letter::Flush(flushed.clone()));
        self.flush();
        for _ in &self.handles {
            confirmations.recv_timeout(FLUSH_PATIENCE).ok();
        }
    }

    pub fn link_count(&self) -> usize {
        self.handles.iter().map(Handle::load).sum()
    }

    fn tell_all(&mut self, letter: impl Fn() -> Letter) {
        self.outboxes.iter_mut().for_each(|outbox| outbox.push(letter()));
    }
}

impl Handle {
    fn load(&self) -> usize {
        self.load.load(Ordering::Relaxed)
    }
}

/// Hands each new link to the door that has fewest.
fn deal_links(listener: &TcpListener, doors: &[Handle], capacity: usize) -> ! {
    loop {
        let stream = tallyguard_serve::accept(listener);
        let door = doors.iter().min_by_key(|door| door.load()).expect("a node has a door");
        if door.load() < capacity + HANDOVER_SLACK {
            door.load.fetch_add(1, Ordering::Relaxed);
            door.mailbox.post(Letter::Link(stream));
        }
    }
}
