//! A launch's hold on its volume's counter and digest. It knows nothing of what is stored, or where.
//!
//! The key-value volume and [`crate::bare`] are both built on this. Whoever holds it checks the
//! storage for its [`Claimant`], gives its [`Ownership`] each durable digest, and calls
//! [`BareInstance::send`] after every input.

use super::channel::{Heard, MeshChannel};
use super::claimant::Claimant;
use super::dead_end::DeadEnd;
use super::owner_checks::OwnerChecks;
use super::ownership::{Course, Ownership};
use super::renewal::Renewal;
use super::ticket::{CallKind, ReadMarks, Ticket};
use super::{Launch, Outputs, Purpose};
use crate::{Error, Stall, StandbyState, TICK};
use std::io::ErrorKind;
use std::time::Duration;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::frame::Session;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

/// An owner that the mesh leaves unanswered for this long tells its disk.
pub(super) const SILENCE_TICKS: u8 = 10;

enum Phase {
    Booting(Box<Claimant>),
    Owning,
    /// The session is wiped, and every call fails with this.
    Ended(Error),
}

pub(crate) struct BareInstance {
    pub ownership: Ownership,
    pub(super) outputs: Outputs,
    /// The mesh's record at the end of a boot that succeeded.
    pub(super) booted: Option<Record>,
    phase: Phase,
    /// Its holder can search its storage for a [`Renewal`], and go on under a new epoch.
    may_renew: bool,
    /// Meanwhile the owner takes calls, but gives its storage no write and acks nothing.
    pub(super) renewal: Option<Box<Renewal>>,
    /// Its files are damaged, so its memory may have the last sound copy of the state.
    pub(super) has_the_last_copy: bool,
    /// Calls fail with this, and the instance ends with it once it has healed.
    pub(super) put_off_end: Option<Box<Error>>,
    pub(super) channel: MeshChannel,
    checks: OwnerChecks,
    purpose: Purpose,
    calls: u64,
    ticks: u64,
    pub(super) timeout_ticks: u64,
    /// A close does not time out before this tick, since its disk was still getting further.
    close_deadline: u64,
    /// Those in which it has waited for the mesh, since its last answer.
    unanswered_ticks: u8,
    /// What it has been shown since that answer.
    dead_end: Option<DeadEnd>,
}

impl BareInstance {
    pub(super) fn new(launch: &Launch, timeout: Duration, may_renew: bool) -> Self {
        let timeout_ticks = timeout.as_nanos().div_ceil(TICK.as_nanos());
        let timeout_ticks = timeout_ticks.try_into().unwrap_or(u64::MAX);
        let channel = MeshChannel::new(launch.cell, &launch.entropy);
        Self {
            ownership: Ownership::default(),
            // Left to itself it would start with four, which most volumes never need.
            outputs: Outputs::with_capacity(2),
            booted: None,
            phase: Phase::Booting(Box::new(Claimant::new(launch, timeout_ticks))),
            may_renew,
            renewal: None,
            has_the_last_copy: false,
            put_off_end: None,
            checks: OwnerChecks::default(),
            channel,
            purpose: launch.purpose,
            calls: 0,
            close_deadline: 0,
            ticks: 0,
            timeout_ticks,
            unanswered_ticks: 0,
            dead_end: None,
        }
    }

    /// None once the boot has ended.
    pub fn claimant(&mut self) -> Option<&mut Claimant> {
        match &mut self.phase {
            Phase::Booting(claimant) => Some(claimant),
            _ => None,
        }
    }

    pub(super) fn standby_state(&self) -> StandbyState {
        match &self.phase {
            Phase::Booting(claimant) => claimant.standby_state(),
            _ => StandbyState::Over,
        }
    }

    /// Whether a boot waits for the mesh, and not for its storage to be checked.
    pub(super) fn boot_waits_for_mesh(&self) -> bool {
        matches!(&self.phase, Phase::Booting(it) if !it.is_checking() && !it.has_new_head())
    }

    pub(super) fn is_dormant(&self) -> bool {
        matches!(&self.phase, Phase::Booting(claimant) if claimant.is_dormant())
    }

    pub fn ended(&self) -> Option<&Error> {
        match &self.phase {
            Phase::Ended(error) => Some(error),
            _ => None,
        }
    }

    pub(super) fn handshake_done(
        &mut self,
        cell: CellRef,
        session: Result<Session, HandshakeError>,
    ) {
        if let Some(sign) = session.as_ref().err().and_then(DeadEnd::shown_by) {
            self.note_dead_end(sign);
        }
        let result = match self.phase {
            Phase::Booting(_) => self.channel.handshake_done(cell, session),
            Phase::Owning if self.renewal.is_some() => {
                self.channel.handshake_done(cell, session).or(Err(Error::Recovered))
            }
            // An owner that follows a move is not ended at once by a host that shows it the wrong cell.
            Phase::Owning => self.channel.handshake_done(cell, session).or(Ok(())),
            Phase::Ended(_) => Ok(()),
        };
        self.end_on(result);
    }

    pub(super) fn receive(&mut self, frame: &[u8]) {
        if self.renewal.is_none() && self.checks.hear(frame, &self.channel) {
            self.demand_confirmation();
        }
        self.ownership.hear_pulse(frame, &self.channel);
        let Some(heard) = self.channel.hear(frame) else { return };
        (self.unanswered_ticks, self.dead_end) = (0, None);
        let result = match &mut self.phase {
            Phase::Booting(claimant) => claimant.hear(heard, &self.channel).map(|claimed| {
                if let Some(record) = claimed {
                    self.ownership.begin(&record);
                    self.booted = claimed;
                    self.phase = Phase::Owning;
                }
            }),
            Phase::Owning => self.hear_as_owner(heard),
            Phase::Ended(_) => Ok(()),
        };
        self.end_on(result);
    }

    fn hear_as_owner(&mut self, heard: Heard) -> Result<(), Error> {
        if self.renewal.take_if(|it| it.is_needless(&heard, &self.channel)).is_some() {
            // Its last advance may have gone to the old cell.
            self.channel.resend_now();
        }
        let Some(renewal) = &mut self.renewal else {
            return match self.ownership.hear(heard, &self.channel) {
                Err(Error::Recovered) => self.begin_renewal(),
                result => result,
            };
        };
        let serial = heard.serial;
        if let Some(record) = renewal.hear(heard, &self.ownership, &self.channel)? {
            self.ownership.renew(&record, serial);
            self.renewal = None;
        }
        Ok(())
    }

    /// A second recovery may hide the answer to its claim, so that ends it.
    fn begin_renewal(&mut self) -> Result<(), Error> {
        let has_heard = self.renewal.as_ref().is_some_and(|it| it.has_heard());
        if !self.may_renew || has_heard || self.ownership.watermarks.destroy_sent {
            return Err(Error::Recovered);
        }
        self.renewal =
            Some(Box::new(Renewal::begin(self.channel.route(), self.renewal.as_deref())));
        Ok(())
    }

    pub(super) fn close_exchange(&mut self, tag: u64) {
        if self.ended().is_none() {
            self.channel.close_exchange(tag, &mut self.outputs);
        }
    }

    pub(super) fn shed(&mut self) {
        self.channel.resend_soon();
    }

    pub(super) fn envelopes_lost(&mut self) {
        self.channel.envelopes_lost();
    }

    pub(super) fn wants_tick(&self) -> bool {
        self.boot_waits_for_mesh() && !self.is_dormant()
            || matches!(self.phase, Phase::Owning)
                && (self.ownership.wants_tick() || self.renewal.is_some() || self.checks.are_open())
    }

    pub(super) fn tick(&mut self) {
        self.ticks += 1;
        let waits = self.is_running() && self.channel.awaits_an_answer();
        self.unanswered_ticks = self.unanswered_ticks.saturating_add(waits.into());
        if self.dead_end.is_some_and(|it| self.unanswered_ticks >= it.patience(self.timeout_ticks))
        {
            self.end_once_healed(Error::Recovered);
        }
        self.channel.tick();
        self.ownership.tick();
        if self.checks.hand_over() {
            self.demand_confirmation();
        }
        let stall = self.channel.stall();
        let result = self.claimant().map_or(Ok(()), |claimant| claimant.tick(stall));
        self.end_on(result);
    }

    /// Gives a boot its whole timeout again, and so a close that waits for nothing but the disk.
    pub(super) fn note_disks_progress(&mut self) {
        self.claimant().into_iter().for_each(Claimant::note_progress);
        if self.ownership.course == Course::Close && self.ownership.is_settled() {
            self.close_deadline = self.ticks.saturating_add(self.timeout_ticks);
        }
    }

    pub(super) fn mesh_is_silent(&self) -> bool {
        self.booted.is_some() && self.unanswered_ticks >= SILENCE_TICKS
    }

    /// The present tick, while that is so.
    pub(super) fn silence(&self) -> Option<u64> {
        self.mesh_is_silent().then_some(self.ticks)
    }

    /// Whether it is an owner or a standby, which no timeout ends.
    fn is_running(&self) -> bool {
        match self.phase {
            Phase::Booting(_) => self.purpose == Purpose::Standby && self.channel.has_heard,
            Phase::Owning => true,
            Phase::Ended(_) => false,
        }
    }

    pub(super) fn note_dead_end(&mut self, sign: DeadEnd) {
        self.dead_end = self.is_running().then_some(sign);
    }

    /// Fails unless the instance owns the volume and takes calls.
    pub fn check_serving(&self) -> Result<(), Error> {
        self.put_off_end.as_deref().cloned().map_or_else(|| self.check_open(), Err)
    }

    fn check_open(&self) -> Result<(), Error> {
        match &self.phase {
            Phase::Owning if self.ownership.course == Course::Serve => Ok(()),
            Phase::Owning => Err(Error::Closed),
            Phase::Booting(_) => Err(Error::BadRequest("the volume is not open yet".into())),
            Phase::Ended(error) => Err(error.clone()),
        }
    }

    /// Has the mesh answer a request that is made from now on.
    pub(super) fn demand_confirmation(&mut self) {
        self.ownership.demand_confirmation(self.channel.next_serial());
    }

    /// The same, even while every call waits for the storage. Returns the request's serial.
    pub(super) fn ask_who_owns(&mut self) -> u64 {
        self.ownership.insist(self.channel.next_serial());
        self.channel.next_serial()
    }

    pub fn take_call(&mut self, kind: CallKind) -> Result<Ticket, Error> {
        if kind == CallKind::Close { self.check_open() } else { self.check_serving() }?;
        match kind {
            CallKind::Read | CallKind::Write => self.demand_confirmation(),
            CallKind::OwnerCheck => {
                self.checks.send(self.calls + 1, &mut self.channel, &mut self.outputs)
            }
            CallKind::Close => self.ownership.course = Course::Close,
            CallKind::Destroy => self.ownership.course = Course::Destroy,
        }
        self.calls += 1;
        Ok(Ticket {
            number: self.calls,
            seat: 0,
            kind,
            counter: self.ownership.taken,
            serial: self.channel.next_serial(),
            deadline: self.ticks.saturating_add(self.timeout_ticks),
        })
    }

    pub(super) fn read_marks(&self) -> ReadMarks {
        let Ownership { watermarks, held_after, held_for_rewrites, .. } = &self.ownership;
        ReadMarks {
            next_serial: self.channel.next_serial(),
            confirmed_end: watermarks.confirmed.map_or(0, |serial| serial.saturating_add(1)),
            released: held_after
                .iter()
                .chain(held_for_rewrites)
                .fold(watermarks.acked, |a, b| a.min(*b)),
        }
    }

    pub(super) fn outcome(&self, ticket: &Ticket) -> Option<Result<u64, Error>> {
        let watermarks = &self.ownership.watermarks;
        let is_a_close = ticket.kind == CallKind::Close;
        let must_wait = is_a_close && self.ownership.heals_before_closing;
        let deadline = ticket.deadline.max(if is_a_close { self.close_deadline } else { 0 });
        let late = self.ticks > deadline && !must_wait;
        let end = self.ended().or(self.put_off_end.as_deref().filter(|_| !must_wait));
        let failure = end.cloned().or(late.then_some(Error::Unavailable(Stall::Timeout)));
        let alive = self.ended().is_none();
        let is_acked = self.read_marks().cover(ticket);
        if is_acked && ticket.kind == CallKind::Write && self.ownership.is_unowned(ticket.counter) {
            return Some(Err(Error::Unavailable(Stall::Timeout).doubted_if(true)));
        }
        let (done, in_doubt) = match ticket.kind {
            CallKind::Read if Bug::UnconfirmedRead.is_planted() => (true, false),
            CallKind::Read => (is_acked, false),
            CallKind::OwnerCheck => {
                (self.checks.cover(ticket.number) || watermarks.cover(0, ticket.serial), false)
            }
            CallKind::Write => (is_acked, alive || watermarks.sealed >= ticket.counter),
            // It answers for the writes that it waits for.
            CallKind::Close => {
                let may_land = if alive { ticket.counter } else { watermarks.sealed };
                (watermarks.finished, may_land > watermarks.acked)
            }
            CallKind::Destroy => {
                (watermarks.destroyed && failure.is_some(), alive || watermarks.destroy_sent)
            }
        };
        if done { Some(Ok(ticket.counter)) } else { Some(Err(failure?.doubted_if(in_doubt))) }
    }

    /// Ends an owner, since after a failed sync nobody knows what the storage holds.
    pub fn storage_failed(&mut self, error: Error) {
        let has_vanished = error.io_kind() == Some(ErrorKind::NotFound);
        self.ownership.fail(error, has_vanished.then(|| self.channel.next_serial()));
    }

    /// Sends what is due. A close, a destroy and a failure all wait for the storage to be idle.
    pub(super) fn send(&mut self, storage_is_idle: bool) {
        self.renewal.iter_mut().for_each(|it| it.note_storage(storage_is_idle));
        let Self { phase, channel, outputs, .. } = self;
        let result = match phase {
            Phase::Booting(claimant) => {
                claimant.send(channel, outputs);
                self.booted = claimant.verified();
                self.booted.map_or(Ok(()), |_| Err(Error::Closed))
            }
            Phase::Owning => match &mut self.renewal {
                Some(_) if self.ownership.has_failed() => Err(Error::Recovered),
                // The storage may be leaving proof of an ack that the answer will show to be lost.
                Some(renewal) if !renewal.has_heard() && !storage_is_idle => Ok(()),
                Some(renewal) => {
                    renewal.send(channel, outputs);
                    Ok(())
                }
                None => self.ownership.send(storage_is_idle, channel, outputs),
            },
            Phase::Ended(_) => Ok(()),
        };
        self.end_on(result);
    }

    pub fn cell_recovered(&mut self) {
        let result = match &mut self.phase {
            Phase::Booting(claimant) if self.channel.has_heard => claimant.follow_recovery(),
            Phase::Booting(_) => Ok(()),
            Phase::Owning => self.begin_renewal(),
            Phase::Ended(_) => return,
        };
        self.channel.leave_identity(&mut self.outputs);
        self.end_on(result);
    }

    pub(super) fn note_successor(&mut self) {
        if matches!(self.phase, Phase::Owning) {
            let result = self.begin_renewal();
            self.end_on(result);
        }
    }

    /// Fails every call from now on. The instance ends at once, unless that would wipe the last sound copy.
    pub fn end_once_healed(&mut self, error: Error) {
        if self.has_the_last_copy && self.ended().is_none() {
            self.put_off_end.get_or_insert_with(|| error.into());
            let acked = self.ownership.acked();
            self.ownership.held_after.get_or_insert(acked);
        } else {
            self.end_on(Err(error));
        }
    }

    /// Ends the instance at once if `result` is an error.
    pub fn end_on(&mut self, result: Result<(), Error>) {
        let (Err(error), None) = (result, self.ended()) else { return };
        self.outputs.clear();
        let is_booting = matches!(self.phase, Phase::Booting(_));
        if self.purpose != Purpose::Verify && (is_booting || error == Error::Fenced) {
            self.channel.raise_alarm(&error, &mut self.outputs);
        }
        (self.phase, self.put_off_end) = (Phase::Ended(error), None);
        self.channel.wipe();
    }
}
