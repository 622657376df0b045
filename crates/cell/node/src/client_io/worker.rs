//! One door: some of the client links, with budgets of their own. It reads them in turn, and writes
//! back what the core and handshake threads say.

use super::admission::Admission;
use super::links::{ClientLinks, PAUSE};
use super::load::{CALL_WEIGHT, LoadMeter};
use super::{IoMessage, RequestOutcome};
use crate::input::{Input, ReturnAddress};
use crate::mailbox::{Mailbox, MailboxReceiver, Urgency};
use crate::monitor::Metrics;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tallyguard_io::{ConnectionId, ReadBuffer, ReadError};
use tallyguard_protocol::duty::DUTY_WANTED;
use tallyguard_protocol::envelope::{Envelope, Kind, MAX_INSTALL};
use tallyguard_protocol::short_reply::SHORT_REPLIES_WANTED;
use tallyguard_protocol::timing::{RoundTiming, TIMINGS_WANTED, Timing};
use tallyguard_protocol::wire;

/// The most that a link may say before the others get their turn.
const TURN_BYTES: usize = 16 << 10;
/// A round ends after this much, so that replies and the core do not wait behind a long queue.
const ROUND_WEIGHT: usize = 64 << 10;

pub struct Door {
    pub inbox: MailboxReceiver<IoMessage>,
    pub core: Arc<Mailbox<Input>>,
    pub metrics: Arc<Metrics>,
    pub links: ClientLinks,
    pub admission: Admission,
    pub heard: Arc<AtomicBool>,
    /// Counts those that had requests.
    pub packets: Arc<AtomicUsize>,
    pub load: LoadMeter,
    pub round: RoundTiming,
    pub buffers: DoorBuffers,
}

pub struct DoorBuffers {
    read: ReadBuffer,
    messages: Vec<IoMessage>,
}

impl DoorBuffers {
    pub fn new() -> Self {
        Self { read: ReadBuffer::new(TURN_BYTES, MAX_INSTALL), messages: Vec::new() }
    }
}

impl Door {
    /// Serves on this thread, until the core asks for the door.
    pub fn run(&mut self) -> io::Result<()> {
        loop {
            let idle = Instant::now();
            let timeout = self.links.table.wake_at(idle).map(|at| at - idle);
            let events = self.inbox.wait(timeout, Urgency::Routine)?;
            events.iter().for_each(|event| self.links.table.note(event));
            let now = Instant::now();
            self.read(now);
            if self.answer(now).is_break() {
                return Ok(());
            }
        }
    }

    /// As [`Self::read`], for a thread that does its sleeping elsewhere.
    pub fn poll_and_read(&mut self, now: Instant) -> io::Result<()> {
        self.inbox.ready_sockets()?.iter().for_each(|event| self.links.table.note(event));
        self.read(now);
        Ok(())
    }

    /// Reads the links that have something to say, and posts their requests to the core.
    fn read(&mut self, now: Instant) {
        let mut weight = 0;
        while weight < ROUND_WEIGHT
            && let Some(length) = self.take_turn(now)
        {
            weight += CALL_WEIGHT + length;
            if length > 0 {
                self.heard.store(true, Relaxed);
            }
        }
        self.load.add(weight);
        self.core.post_all(&mut self.admission.admitted, Urgency::Routine);
    }

    /// Sends what has been posted to this door. Breaks if the core has asked for it.
    pub fn answer(&mut self, now: Instant) -> ControlFlow<()> {
        let mut messages = std::mem::take(&mut self.buffers.messages);
        self.inbox.collect(&mut messages);
        self.time_oldest(&messages, now);
        let mut flow = ControlFlow::Continue(());
        for message in messages.drain(..) {
            if matches!(message, IoMessage::GoToCore) {
                flow = ControlFlow::Break(());
            }
            self.open(message, now);
        }
        self.buffers.messages = messages;
        self.core.post_all(&mut self.admission.admitted, Urgency::Routine);
        for sender in self.admission.start_handshakes(now) {
            self.respond(sender, Kind::Busy, &[]);
        }
        self.flush();
        flow
    }

    /// Reads the next link that has something to say, and returns how much that was.
    fn take_turn(&mut self, now: Instant) -> Option<usize> {
        let link = self.links.table.next_turn(now)?;
        let id = link.id;
        let (length, envelopes) = match link.stream.read(&mut self.buffers.read) {
            Ok(read) => read,
            Err(error) => {
                self.metrics.malformed.inc_by(matches!(error, ReadError::Malformed(_)).into());
                self.links.close(id);
                return Some(0);
            }
        };
        if length > 0 {
            link.state.last_heard.note(now);
        }
        self.admission.prefetch(envelopes.clone());
        let charge = match envelopes.clone().next() {
            Some(_) => length,
            None => link.state.charge_for_gathering(length),
        };
        let mut useful = 0;
        for envelope in envelopes {
            if envelope.kind == Kind::Probe {
                link.state.wants_timings = envelope.route == TIMINGS_WANTED;
                link.state.wants_short_replies |= envelope.route == SHORT_REPLIES_WANTED;
                link.state.wants_duty |= envelope.route == DUTY_WANTED;
            }
            let from = ReturnAddress { link: id, route: envelope.route, tag: envelope.tag };
            let is_taken = self.admission.take(envelope, from, now, &mut link.stream.socket.unsent);
            useful += u32::from(is_taken && envelope.kind == Kind::Request);
        }
        if useful > 0 {
            self.packets.fetch_add(1, Relaxed);
        }
        if !link.state.settle_turn(useful, charge, now) {
            self.links.table.pause(id, now + PAUSE);
        }
        Some(length)
    }

    /// One sample for each batch of answers costs next to nothing, and errs on the slow side.
    fn time_oldest(&self, messages: &[IoMessage], now: Instant) {
        if let [IoMessage::Round(_), IoMessage::Outcome(ticket, _), ..] = messages {
            let (_, arrived) = self.admission.holder(*ticket);
            self.metrics.commit_seconds.observe((now - arrived).as_secs_f64());
        }
    }

    fn open(&mut self, message: IoMessage, now: Instant) {
        match message {
            IoMessage::Round(round) => self.round = round,
            IoMessage::Outcome(ticket, outcome) => {
                let (to, arrived) = self.admission.holder(ticket);
                let mut link = self.links.table.touch(to.link);
                if let (Some(link), RequestOutcome::Answer(_)) = (&mut link, outcome)
                    && link.state.wants_timings
                {
                    let node = (now - arrived).into();
                    let timing = Timing { node, round: self.round, relays: [None; 2] };
                    Envelope::write_with(
                        Kind::Timing,
                        to.route,
                        to.tag,
                        &mut link.stream.socket.unsent,
                        |out| wire::ENVELOPE.encode_into(&timing, out),
                    );
                }
                self.admission.finish_request(
                    ticket,
                    outcome,
                    now,
                    link.as_ref().is_some_and(|it| it.state.wants_short_replies),
                    link.map(|it| &mut it.stream.socket.unsent),
                );
            }
            IoMessage::HandshakeDone(done) => {
                self.admission.finish_handshake(&done, now);
                if let Some(link) =
                    done.launched_on.and_then(|_| self.links.table.touch(done.to.link))
                {
                    link.state.note_launch(now);
                }
                if let Some(welcome) = done.welcome {
                    match done.creation {
                        None => self.respond(done.to, Kind::Welcome, &welcome),
                        Some(creation) => {
                            if !self.admission.hold_welcome(done.to, welcome, creation) {
                                self.respond(done.to, Kind::Busy, &[]);
                            }
                        }
                    }
                }
            }
            IoMessage::Created(ticket, outcome) => {
                let (to, welcome) = self.admission.release_welcome(ticket);
                match outcome {
                    RequestOutcome::Answer(_) => self.respond(to, Kind::Welcome, &welcome),
                    RequestOutcome::Busy => self.respond(to, Kind::Busy, &[]),
                    RequestOutcome::Redirect => self.respond(to, Kind::Redirect, &[]),
                }
            }
            IoMessage::FreeAdminPlace(of) => self.admission.finish_admin(of),
            IoMessage::AdminReply { to, reply } => {
                self.respond(to, Kind::AdminReply, &wire::ADMIN.encode(&reply));
            }
            IoMessage::GoToCore => {}
            IoMessage::Link(stream) => {
                self.load.add(4 * CALL_WEIGHT);
                if let Some(link) = self.links.add(stream, self.inbox.registry(), now) {
                    self.announce(link);
                }
            }
            IoMessage::RoutingHint(hint) => {
                self.admission.hint = hint;
                self.links.table.ids().into_iter().for_each(|link| self.announce(link));
            }
            IoMessage::Duty(duty) => {
                self.admission.duty = duty;
                for id in self.links.table.ids() {
                    if let Some(link) = self.links.table.touch(id).filter(|it| it.state.wants_duty)
                    {
                        self.admission.tell_duty(&mut link.stream.socket.unsent);
                    }
                }
            }
            IoMessage::Admitted(authenticator) => {
                self.admission.authenticator = Some(authenticator)
            }
            IoMessage::Activated(answer) => self.admission.activation_answer = answer,
            IoMessage::Flush(flushed) => {
                self.flush();
                flushed.send(()).ok();
            }
        }
    }

    fn announce(&mut self, link: ConnectionId) {
        if let Some(out) = self.links.output(link) {
            self.admission.announce(0, out);
        }
    }

    fn respond(&mut self, to: ReturnAddress, kind: Kind, body: &[u8]) {
        if let Some(out) = self.links.output(to.link) {
            to.respond(kind, body, out);
        }
    }

    fn flush(&mut self) {
        let hoarders = self.links.flush();
        if hoarders > 0 {
            self.metrics.links_cut.inc_by(hoarders);
        }
    }
}
