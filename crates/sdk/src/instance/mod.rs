//! One launch's hold on its volume, as a state machine: no socket, disk, clock or randomness.
//!
//! [`crate::Volume`] drives this for real programs, and a simulator can drive it directly.
//! After any call that takes `&mut self`, carry out what [`Instance::next_output`] yields.

mod boot;
mod budget;
mod channel;
mod checkpoint;
mod cursor;
mod load;
mod log;
mod owner;
mod replay;
mod survey;
mod takeover;
mod ticket;
mod witness;

pub use ticket::Ticket;

use crate::disk::{DiskOp, DiskResult, Lane};
use crate::format::Keys;
use crate::limits::MAX_BACKLOG;
use crate::{Error, Options, Refusal, Stall, TICK, Transaction, View};
use boot::{Boot, Verified};
use channel::Channel;
use owner::{Course, Owner};
use std::collections::VecDeque;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::frame::Session;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::planted::Bug;
use ticket::{CallKind, Marks};

/// What an instance starts from.
pub struct Launch {
    pub volume: VolumeId,
    pub sealing_key: Secret,
    /// The cell that the manifest pins.
    pub cell: CellRef,
    /// Fresh for each instance: its salts and nonces come from this.
    pub entropy: Secret,
    pub purpose: Purpose,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Claim the volume and take calls.
    Serve,
    /// Check the disk against the head, and end. It claims nothing and writes nothing.
    Verify,
}

/// What the instance needs its driver to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// Start or repeat a handshake with this cell, and report to [`Instance::greeted`].
    Greet(CellRef),
    /// Send this frame, and give any reply to [`Instance::receive`].
    Request { route: Route, serial: u64, frame: Vec<u8> },
    /// Report to [`Instance::disk_done`].
    Disk(Lane, DiskOp),
}

type Outputs = VecDeque<Output>;

/// The state that a disk was found to hold, which is the mesh's head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct Booted {
    /// The mesh's counter: after the claim, if there was one.
    pub counter: u64,
    pub keys: usize,
    /// The sum of the keys and values.
    pub bytes: usize,
}

enum Phase {
    Booting(Box<Boot>, Keys),
    Owning(Box<Owner>),
    /// The keys and the state are wiped, and every call fails with this.
    Ended(Error),
}

pub struct Instance {
    phase: Phase,
    channel: Channel,
    marks: Marks,
    booted: Option<Booted>,
    outputs: Outputs,
    purpose: Purpose,
    checkpoint_after: usize,
    calls: u64,
    ticks: u64,
    timeout_ticks: u64,
}

impl Instance {
    pub fn new(launch: Launch, options: Options) -> Self {
        let channel = Channel::new(launch.cell, &launch.entropy);
        let keys = Keys::new(&launch.sealing_key, launch.volume, &launch.entropy);
        let timeout_ticks = options.timeout.as_nanos().div_ceil(TICK.as_nanos());
        let mut instance = Self {
            phase: Phase::Booting(Box::new(Boot::new(launch.purpose, &channel)), keys),
            channel,
            marks: Marks::default(),
            booted: None,
            outputs: Outputs::new(),
            purpose: launch.purpose,
            checkpoint_after: options.checkpoint_after,
            calls: 0,
            ticks: 0,
            timeout_ticks: timeout_ticks.try_into().unwrap_or(u64::MAX),
        };
        instance.drive(Ok(()));
        instance
    }

    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// How the boot ended, once it has.
    pub fn booted(&self) -> Option<Result<Booted, Error>> {
        self.booted.map(Ok).or_else(|| self.ended().cloned().map(Err))
    }

    /// Why the instance has ended, if it has.
    pub fn ended(&self) -> Option<&Error> {
        match &self.phase {
            Phase::Ended(error) => Some(error),
            _ => None,
        }
    }

    /// Takes the end of the handshake that [`Output::Greet`] asked for.
    pub fn greeted(&mut self, cell: CellRef, session: Result<Session, HandshakeError>) {
        let result = match self.phase {
            Phase::Booting(..) => self.channel.greeted(cell, session),
            // An owner that follows a move is not ended by a host that shows it the wrong cell.
            Phase::Owning(_) => self.channel.greeted(cell, session).or(Ok(())),
            Phase::Ended(_) => return,
        };
        self.drive(result);
    }

    /// Takes any bytes that claim to be a reply frame.
    pub fn receive(&mut self, frame: &[u8]) {
        let heard = self.channel.hear(frame);
        let Self { phase, channel, marks, outputs, .. } = self;
        let result = match (phase, heard) {
            (Phase::Booting(boot, _), Some(heard)) => {
                boot.hear(heard, channel).map(|verified| self.finish_boot(verified))
            }
            (Phase::Owning(owner), Some(heard)) => owner.hear(heard, marks, channel, outputs),
            _ => Ok(()),
        };
        self.drive(result);
    }

    /// A relay shed a request. It is sent again at the next tick.
    pub fn shed(&mut self) {
        self.channel.resend_soon();
    }

    /// A failed operation ends the instance: after a failed sync, nobody knows what the disk holds.
    pub fn disk_done(&mut self, lane: Lane, result: DiskResult) {
        let Self { phase, channel, marks, outputs, .. } = self;
        let result = match (phase, result) {
            (Phase::Ended(_), _) => return,
            (Phase::Booting(..), Err(error)) => Err(Error::disk(error)),
            (Phase::Booting(boot, keys), Ok(reply)) => {
                boot.disk_done(reply, keys, channel, outputs).map(|done| self.finish_boot(done))
            }
            (Phase::Owning(owner), result) => {
                owner.disk_done(lane, result, marks, channel, outputs);
                Ok(())
            }
        };
        self.drive(result);
    }

    /// Whether anything waits, so that [`Self::tick`] should be called each [`TICK`].
    pub fn wants_tick(&self) -> bool {
        match &self.phase {
            Phase::Booting(..) => true,
            Phase::Owning(owner) => owner.is_waiting(),
            Phase::Ended(_) => false,
        }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.channel.tick();
        let result = match &mut self.phase {
            Phase::Booting(boot, _) => boot.tick(self.timeout_ticks),
            Phase::Owning(owner) => {
                owner.tick();
                Ok(())
            }
            Phase::Ended(_) => Ok(()),
        };
        self.drive(result);
    }

    /// Runs a transaction now. Its result, even an `Err`, may be used only if the ticket succeeds.
    pub fn transact<T, E: From<Error>>(
        &mut self,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        let owner = self.serving()?;
        if owner.log.backlog_bytes() >= MAX_BACKLOG {
            return Err(Error::Unavailable(Stall::Backlog));
        }
        let mut transaction = Transaction::new(&owner.store);
        let result = body(&mut transaction).and_then(|value| Ok((value, transaction.finish()?)));
        let wrote = result.as_ref().is_ok_and(|(_, changes)| owner.commit(changes));
        let ticket = self.take_call(if wrote { CallKind::Write } else { CallKind::Read })?;
        Ok((result.map(|(value, _)| value), ticket))
    }

    /// Reads now. The result may be used only if the ticket succeeds.
    pub fn read<T>(&mut self, body: impl FnOnce(&View<'_>) -> T) -> Result<(T, Ticket), Error> {
        let value = body(&View::new(&self.serving()?.store));
        Ok((value, self.take_call(CallKind::Read)?))
    }

    /// Reads now, and asks the mesh nothing.
    pub fn read_unconfirmed<T>(&mut self, body: impl FnOnce(&View<'_>) -> T) -> Result<T, Error> {
        Ok(body(&View::new(&self.serving()?.store)))
    }

    /// Takes no more calls, and ends once the earlier ones and any checkpoint are done.
    pub fn close(&mut self) -> Result<Ticket, Error> {
        self.take_call(CallKind::Close)
    }

    /// Like [`Self::close`], and then has the mesh retire the volume for ever.
    pub fn destroy(&mut self) -> Result<Ticket, Error> {
        self.take_call(CallKind::Destroy)
    }

    /// How a call ended, once it has: with the counter of the state that it made or saw.
    pub fn outcome(&self, ticket: &Ticket) -> Option<Result<u64, Error>> {
        let (marks, late) = (&self.marks, self.ticks > ticket.deadline);
        let failure = self.ended().cloned().or(late.then_some(Error::Unavailable(Stall::Timeout)));
        let alive = self.ended().is_none();
        let (done, in_doubt) = match ticket.kind {
            CallKind::Read if Bug::UnconfirmedRead.is_planted() => (true, false),
            CallKind::Read => (marks.cover(ticket.counter, ticket.serial), false),
            CallKind::Write => (
                marks.cover(ticket.counter, ticket.serial),
                alive || marks.sealed >= ticket.counter,
            ),
            CallKind::Close => (marks.finished, false),
            CallKind::Destroy => {
                (marks.destroyed && failure.is_some(), alive || marks.destroy_sent)
            }
        };
        if done { Some(Ok(ticket.counter)) } else { Some(Err(failure?.doubted_if(in_doubt))) }
    }

    fn serving(&mut self) -> Result<&mut Owner, Error> {
        match &mut self.phase {
            Phase::Owning(owner) if owner.course == Course::Serve => Ok(owner),
            Phase::Owning(_) => Err(Error::Closed),
            Phase::Booting(..) => Err(Error::BadRequest("the volume is not open yet".into())),
            Phase::Ended(error) => Err(error.clone()),
        }
    }

    fn take_call(&mut self, kind: CallKind) -> Result<Ticket, Error> {
        let serial = self.channel.next_serial();
        let owner = self.serving()?;
        match kind {
            CallKind::Read | CallKind::Write => owner.demand_confirmation(serial),
            CallKind::Close => owner.course = Course::Close,
            CallKind::Destroy => owner.course = Course::Destroy,
        }
        let (counter, deadline) = (owner.taken, self.ticks.saturating_add(self.timeout_ticks));
        self.calls += 1;
        self.drive(Ok(()));
        Ok(Ticket { number: self.calls, kind, counter, serial, deadline })
    }

    fn finish_boot(&mut self, verified: Option<Verified>) {
        let Some(verified) = verified else { return };
        let (counter, store) = (verified.record.counter, &verified.loaded.store);
        self.booted = Some(Booted { counter, keys: store.keys(), bytes: store.live_bytes() });
        self.marks.acked = counter;
        match std::mem::replace(&mut self.phase, Phase::Ended(Error::Closed)) {
            Phase::Booting(_, keys) if self.purpose == Purpose::Serve => {
                let owner = Owner::new(keys, verified, self.checkpoint_after);
                self.phase = Phase::Owning(Box::new(owner));
            }
            _ => self.channel.wipe(),
        }
    }

    /// Ends the instance if the last input failed it, and else starts whatever can start.
    fn drive(&mut self, input: Result<(), Error>) {
        let Self { phase, channel, marks, outputs, .. } = self;
        let end = input.err().or_else(|| match phase {
            Phase::Booting(boot, _) => {
                boot.drive(channel, outputs);
                None
            }
            Phase::Owning(owner) => match owner.drive(marks, channel, outputs) {
                Ok(finished) => {
                    marks.finished = finished;
                    finished.then(|| if marks.destroyed { destroyed() } else { Error::Closed })
                }
                Err(failure) => Some(failure),
            },
            Phase::Ended(_) => None,
        });
        if let Some(error) = end {
            outputs.clear();
            let is_booting = matches!(phase, Phase::Booting(..));
            if self.purpose == Purpose::Serve && (is_booting || matches!(error, Error::Fenced)) {
                channel.raise_alarm(&error, outputs);
            }
            *phase = Phase::Ended(error);
            channel.wipe();
        }
    }
}

fn destroyed() -> Error {
    Refusal::Destroyed.because("the volume has been destroyed, for ever")
}
