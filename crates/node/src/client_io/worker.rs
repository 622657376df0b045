//! One I/O thread. It reads its links in turn, and writes back what the core and handshake threads
//! say.

use super::admission::Admission;
use super::links::{ClientLinks, PAUSE};
use super::{IoMessage, RequestOutcome};
use crate::input::{Input, ReturnAddress};
use crate::mailbox::{Mailbox, MailboxReceiver, Urgency};
use crate::monitor::Metrics;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use tallyguard_io::{ConnectionId, ReadBuffer, ReadError};
use tallyguard_protocol::envelope::{Envelope, Kind, MAX_ADMIN};
use tallyguard_protocol::short_reply::SHORT_REPLIES_WANTED;
use tallyguard_protocol::timing::{RoundTiming, TIMINGS_WANTED, Timing};
use tallyguard_protocol::wire;

/// The most that a link may say before the others get their turn.
const TURN_BYTES: usize = 16 << 10;
/// A round ends after this much, so that replies and the core do not wait behind a long queue.
const ROUND_BYTES: usize = 32 << 10;

pub struct IoThread {
    pub inbox: MailboxReceiver<IoMessage>,
    pub core: Arc<Mailbox<Input>>,
    pub metrics: Arc<Metrics>,
    pub links: ClientLinks,
    pub admission: Admission,
    pub heard: Arc<AtomicBool>,
    pub round: RoundTiming,
}

impl IoThread {
    pub fn run(mut self) -> io::Result<()> {
        let (mut messages, mut buffer) = (Vec::new(), ReadBuffer::new(TURN_BYTES, MAX_ADMIN));
        loop {
            let idle = Instant::now();
            let timeout = self.links.table.wake_at(idle).map(|at| at - idle);
            let events = self.inbox.wait(timeout, Urgency::Routine)?;
            let now = Instant::now();
            events.iter().for_each(|event| self.links.table.note(event));

            let mut read = 0;
            while read < ROUND_BYTES
                && let Some(length) = self.take_turn(&mut buffer, now)
            {
                read += length;
            }
            self.heard.fetch_or(read > 0, Relaxed);
            self.core.post_all(&mut self.admission.admitted, Urgency::Routine);

            self.inbox.collect(&mut messages);
            self.time_oldest(&messages, now);
            messages.drain(..).for_each(|message| self.open(message, now));
            self.core.post_all(&mut self.admission.admitted, Urgency::Routine);
            for sender in self.admission.start_handshakes(now) {
                self.respond(sender, Kind::Busy, &[]);
            }
            self.flush();
        }
    }

    /// Reads the next link that has something to say, and returns how much that was.
    fn take_turn(&mut self, buffer: &mut ReadBuffer, now: Instant) -> Option<usize> {
        let link = self.links.table.next_turn(now)?;
        let id = link.id;
        let (length, envelopes) = match link.stream.read(buffer) {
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
            }
            let from = ReturnAddress { link: id, route: envelope.route, tag: envelope.tag };
            let is_taken = self.admission.take(envelope, from, now, &mut link.stream.socket.unsent);
            useful += u32::from(is_taken && envelope.kind == Kind::Request);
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
            IoMessage::Link(stream) => {
                if let Some(link) = self.links.add(stream, self.inbox.registry(), now) {
                    self.announce(link);
                }
            }
            IoMessage::RoutingHint(hint) => {
                self.admission.hint = hint;
                self.links.table.ids().into_iter().for_each(|link| self.announce(link));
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
