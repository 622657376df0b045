//! Decides what becomes of each envelope, and seals the replies. It touches no socket.

use super::handshake_pool::HandshakeDone;
use super::hello_queue::HelloQueue;
use super::links::{LINK_NUMBERS, link_number};
use super::machine_rates::{HANDSHAKE_PRICE, MachineRates};
use super::quotas::{Admitted, QuotaLimits, Quotas, Rejection};
use super::shares::Shares;
use super::slots::Slots;
use super::{Authenticator, IoMessage, RequestOutcome};
use crate::input::{AdminCall, Input, ReturnAddress, Ticket};
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_protocol::activation;
use tallyguard_protocol::duty::{DUTY_WANTED, Duty};
use tallyguard_protocol::envelope::{Envelope, Kind, MAX_ADMIN, RoutingHint};
use tallyguard_protocol::frame::{self, BadFrame};
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::record::{Command, generation_of};
use tallyguard_protocol::short_reply::ShortReply;
use tallyguard_protocol::wire;

const MAX_ADMIN_REQUESTS: usize = 16;
const MAX_HELD_WELCOMES: usize = 1024;
/// How long after a recovery the earlier identity's programs are expected to go on reading.
const LEFT_OVER_FRAMES: Duration = Duration::from_secs(300);

/// A request that the core has yet to answer.
struct UnansweredRequest {
    from: ReturnAddress,
    admitted: Admitted,
    arrived: Instant,
}

pub struct Admission {
    io_thread: u16,
    route: Route,
    metrics: Arc<Metrics>,
    pub hint: RoutingHint,
    pub duty: Duty,
    pub authenticator: Option<Authenticator>,
    /// When the first request came that this node could serve.
    serving_since: Option<Instant>,
    pub activation_answer: Vec<u8>,
    /// For the core, at the end of the round.
    pub admitted: Vec<Input>,
    pending: Slots<UnansweredRequest>,
    quotas: Quotas,
    hellos: HelloQueue,
    /// They wait for the log, which must hold up no place in the handshakes' lanes.
    held_welcomes: Slots<(ReturnAddress, Vec<u8>)>,
    welcomes_by_link: Shares,
    admin_by_link: Shares,
}

impl Admission {
    pub fn new(
        io_thread: u16,
        route: Route,
        mailbox: Arc<Mailbox<IoMessage>>,
        rates: MachineRates,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            io_thread,
            route,
            metrics,
            hint: RoutingHint::default(),
            duty: Duty::UNKNOWN,
            authenticator: None,
            serving_since: None,
            activation_answer: activation::encode_answer(None),
            admitted: Vec::new(),
            pending: Slots::new(),
            quotas: Quotas::new(QuotaLimits::default(), Instant::now()).sharing(rates),
            hellos: HelloQueue::new(mailbox),
            held_welcomes: Slots::new(),
            welcomes_by_link: Shares::new(MAX_HELD_WELCOMES, LINK_NUMBERS),
            admin_by_link: Shares::new(MAX_ADMIN_REQUESTS, LINK_NUMBERS),
        }
    }

    /// Makes these envelopes quicker to take, by loading what is kept of all their launches at once.
    pub fn prefetch<'a>(&self, envelopes: impl Iterator<Item = Envelope<'a>>) {
        self.quotas.prefetch(envelopes.filter_map(|it| frame::unverified_owner(it.body)));
    }

    /// Takes in an envelope, and appends any immediate response to `out`.
    /// Returns whether it was a new request or a hello, and there was room for it.
    pub fn take(
        &mut self,
        envelope: Envelope,
        from: ReturnAddress,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> bool {
        match envelope.kind {
            Kind::Request => return self.take_request(envelope.body, from, now, out),
            Kind::Hello if envelope.body == activation::QUERY => {
                from.respond(Kind::Welcome, &self.activation_answer, out);
            }
            Kind::Hello => return self.take_hello(envelope.body, from, now, out),
            Kind::Admin => self.take_admin(envelope.body, from, out),
            Kind::Probe if envelope.route == DUTY_WANTED => self.tell_duty(out),
            Kind::Probe => self.announce(from.tag, out),
            _ => {
                self.metrics.malformed.inc();
            }
        }
        false
    }

    pub fn announce(&self, tag: u64, out: &mut Vec<u8>) {
        Envelope::write_with(Kind::RoutingHint, self.route, tag, out, |out| {
            wire::ENVELOPE.encode_into(&self.hint, out)
        });
    }

    pub fn tell_duty(&self, out: &mut Vec<u8>) {
        Envelope::write_with(Kind::Duty, self.route, 0, out, |out| {
            wire::ENVELOPE.encode_into(&self.duty, out)
        });
    }

    fn take_request(
        &mut self,
        frame: &[u8],
        from: ReturnAddress,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> bool {
        let Some(authenticator) = self.authenticator.as_ref().filter(|_| self.hint.serves) else {
            from.respond(Kind::Redirect, &[], out);
            return false;
        };
        self.serving_since.get_or_insert(now);
        let admitted =
            match self.quotas.admit(frame, link_number(from.link), &authenticator.sessions, now) {
                Ok(admitted) => admitted,
                Err(rejection) => {
                    match rejection {
                        Rejection::NoRoom => from.shed(&self.metrics.shed_requests, out),
                        Rejection::TooManyRepeats => from.shed(&self.metrics.shed_repeats, out),
                        Rejection::OverRate => from.shed(&self.metrics.shed_over_rate, out),
                        Rejection::Bad(why) => {
                            self.count_bad(frame, why, now);
                            // A relay would take silence for a queue, and hold back sound requests.
                            from.respond(Kind::Busy, &[], out);
                        }
                    }
                    return false;
                }
            };
        let Admitted { request, is_new, .. } = admitted;
        let slot = self.pending.insert(UnansweredRequest { from, admitted, arrived: now }) as u32;
        let ticket = Ticket { io_thread: self.io_thread, slot, is_welcome: false };
        self.admitted.push(Input::Request(request, ticket));
        is_new
    }

    fn count_bad(&self, frame: &[u8], why: BadFrame, now: Instant) {
        let generation = self.hint.generation();
        // The earlier identity's secret is gone, so only the frame's own word and the time can
        // tell its programs from a forger. Nothing but the choice of a counter rests on this.
        let is_left_over = generation > 0
            && match frame::unverified_command(frame) {
                Some(Command::Advance { counter, .. }) => generation_of(counter) < generation,
                _ => self.serving_since.is_some_and(|since| now - since < LEFT_OVER_FRAMES),
            };
        match why {
            BadFrame::Malformed(_) => self.metrics.malformed.inc(),
            BadFrame::Forged if is_left_over => self.metrics.shed_earlier_identity.inc(),
            BadFrame::Forged => self.metrics.forged.inc(),
        };
    }

    fn take_hello(
        &mut self,
        body: &[u8],
        from: ReturnAddress,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> bool {
        if self.authenticator.is_none() {
            from.respond(Kind::Redirect, &[], out);
            return false;
        }
        let taken = self.quotas.rates.account_for_hello(body, now).is_some()
            && self.hellos.push(body, from, now);
        if !taken {
            from.shed(&self.metrics.shed_hellos, out);
        }
        taken
    }

    /// Returns the senders of the hellos that must be told "busy".
    pub fn start_handshakes(&mut self, now: Instant) -> Vec<ReturnAddress> {
        let Some(Authenticator { handshake_pool, .. }) = &self.authenticator else {
            return Vec::new();
        };
        let account_for = |hello: &[u8]| self.quotas.rates.account_for_hello(hello, now);
        let shed = self.hellos.start_handshakes(handshake_pool, account_for, now);
        if !shed.is_empty() {
            self.metrics.shed_hellos.inc_by(shed.len() as u64);
        }
        shed
    }

    pub fn finish_handshake(&mut self, done: &HandshakeDone, now: Instant) {
        self.hellos.finish(done);
        if let Some(machine) = done.launched_on {
            self.quotas.rates.charge(machine, done.account, HANDSHAKE_PRICE, now);
        }
    }

    /// Keeps `welcome` until the core has seen to `creation`. False if there is no room for it.
    pub fn hold_welcome(
        &mut self,
        to: ReturnAddress,
        welcome: Vec<u8>,
        creation: Box<Creation>,
    ) -> bool {
        if !self.welcomes_by_link.has_room_for(link_number(to.link)) {
            self.metrics.shed_hellos.inc();
            return false;
        }
        self.welcomes_by_link.take(link_number(to.link));
        let slot = self.held_welcomes.insert((to, welcome)) as u32;
        let ticket = Ticket { io_thread: self.io_thread, slot, is_welcome: true };
        self.admitted.push(Input::Creation(creation, ticket));
        true
    }

    pub fn release_welcome(&mut self, ticket: Ticket) -> (ReturnAddress, Vec<u8>) {
        let (to, welcome) = self.held_welcomes.remove(ticket.slot as usize);
        self.welcomes_by_link.give_back(link_number(to.link));
        (to, welcome)
    }

    fn take_admin(&mut self, body: &[u8], from: ReturnAddress, out: &mut Vec<u8>) {
        let is_too_long = self.authenticator.is_some() && body.len() > MAX_ADMIN;
        if is_too_long || !self.admin_by_link.has_room_for(link_number(from.link)) {
            return from.shed(&self.metrics.shed_admin, out);
        }
        self.admin_by_link.take(link_number(from.link));
        self.admitted.push(Input::Admin(AdminCall {
            body: body.to_vec(),
            io_thread: self.io_thread,
            from,
        }));
    }

    /// Whom `ticket` is for, and when their request arrived.
    pub fn holder(&self, ticket: Ticket) -> (ReturnAddress, Instant) {
        let pending = self.pending.get(ticket.slot as usize);
        (pending.from, pending.arrived)
    }

    /// Frees a request's place, and appends its response to `out` if its link is still open.
    pub fn finish_request(
        &mut self,
        ticket: Ticket,
        outcome: RequestOutcome,
        now: Instant,
        may_shorten: bool,
        out: Option<&mut Vec<u8>>,
    ) {
        let UnansweredRequest { from, admitted, .. } = self.pending.remove(ticket.slot as usize);
        self.quotas.release(&admitted);
        if let RequestOutcome::Answer(answer) = &outcome {
            self.quotas.note_answer(&admitted, answer, now);
        }
        let Admitted { request, reply_to, .. } = admitted;
        let Some(out) = out else { return };
        match outcome {
            RequestOutcome::Answer(answer) => {
                self.metrics.count_answer(&request, &answer);
                let short = ShortReply::new(&request, answer).filter(|_| may_shorten);
                let kind = if short.is_some() { Kind::ShortReply } else { Kind::Reply };
                Envelope::write_with(kind, from.route, from.tag, out, |out| match short {
                    Some(short) => short.seal(&reply_to, answer, out),
                    None => _ = reply_to.seal(answer, out),
                });
            }
            RequestOutcome::Busy => from.shed(&self.metrics.shed_requests, out),
            RequestOutcome::Redirect => from.respond(Kind::Redirect, &[], out),
        }
    }

    pub fn finish_admin(&mut self, to: ReturnAddress) {
        self.admin_by_link.give_back(link_number(to.link));
    }
}
