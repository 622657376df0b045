//! An instance that has won its claim. It seals, syncs, advances and acks a write, in that order.

use super::Outputs;
use super::boot::Verified;
use super::channel::{Channel, Heard};
use super::log::Log;
use super::ticket::Marks;
use crate::disk::{DiskResult, Lane};
use crate::format::Keys;
use crate::format::chain::counter_of;
use crate::store::Store;
use crate::transaction::Changes;
use crate::{Error, Refusal};
use std::collections::VecDeque;
use std::io::ErrorKind;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Command;

/// How long an owner whose disk has failed waits to tidy up, and to hear from the mesh.
const FAILURE_TICKS: u32 = 20;

/// Why an owner is about to end. It seals and advances nothing more.
struct Failure {
    error: Error,
    /// Files vanish when a successor cleans up, too. Then the truth is "fenced", and a supervisor
    /// must not start this program again. So the answer to this request, or a later one, decides.
    unconfirmed: Option<u64>,
    ticks_left: u32,
}

/// Where an owner is headed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Course {
    Serve,
    /// Finish what was taken, then end.
    Close,
    /// Finish what was taken, then ask for a tombstone.
    Destroy,
    Destroying,
    /// Only the disk is left to wait for.
    Tidy,
}

pub(super) struct Owner {
    pub store: Store,
    pub log: Log,
    pub course: Course,
    /// The counter of the last write that was taken.
    pub taken: u64,
    /// The digests that are synced and not yet acked, oldest first.
    synced: VecDeque<Digest>,
    /// The counter of the last advance that was sent.
    advanced: u64,
    /// Some call waits for the answer to this request or a later one.
    demanded: Option<u64>,
    failure: Option<Box<Failure>>,
}

impl Owner {
    pub fn new(keys: Keys, mut boot: Verified, checkpoint_after: usize) -> Self {
        Self {
            log: Log::new(keys, &mut boot, checkpoint_after),
            store: boot.loaded.store,
            course: Course::Serve,
            taken: boot.record.counter,
            synced: VecDeque::new(),
            advanced: boot.record.counter,
            demanded: None,
            failure: None,
        }
    }

    /// Applies a transaction's writes. Returns whether there were any.
    pub fn commit(&mut self, changes: &Changes) -> bool {
        let writes = changes.entries().next().is_some();
        if writes {
            self.write(changes);
        }
        writes
    }

    fn write(&mut self, changes: &Changes) {
        self.taken += 1;
        self.log.push(self.taken, changes.entries(), &self.store);
        changes.entries().for_each(|entry| self.store.apply(entry));
    }

    pub fn demand_confirmation(&mut self, serial: u64) {
        self.demanded = Some(serial);
    }

    pub fn is_waiting(&self) -> bool {
        self.demanded.is_some() || self.course != Course::Serve || self.failure.is_some()
    }

    pub fn tick(&mut self) {
        if let Some(failure) = &mut self.failure {
            failure.ticks_left = failure.ticks_left.saturating_sub(1);
        }
    }

    /// Starts whatever can start. Returns whether the owner has run its course.
    pub fn drive(
        &mut self,
        marks: &mut Marks,
        channel: &mut Channel,
        out: &mut Outputs,
    ) -> Result<bool, Error> {
        let Some(failure) = &mut self.failure else { return Ok(self.work(marks, channel, out)) };
        failure.unconfirmed.take_if(|serial| marks.confirmed >= Some(*serial));
        if let Some(serial) = failure.unconfirmed {
            channel.ask(Command::Head, channel.next_serial() == serial, out);
        }
        let is_over = self.log.abandon(out) && failure.unconfirmed.is_none();
        if is_over || failure.ticks_left == 0 { Err(failure.error.clone()) } else { Ok(false) }
    }

    fn work(&mut self, marks: &mut Marks, channel: &mut Channel, out: &mut Outputs) -> bool {
        self.log.drive(marks.acked, &self.store, out);
        if self.log.wants_a_record(&self.store) {
            self.write(&Changes::default());
            self.demand_confirmation(channel.next_serial());
            self.log.drive(marks.acked, &self.store, out);
        }
        marks.sealed = counter_of(self.log.tip());
        if Bug::AdvanceBeforeLocalSync.is_planted() {
            self.note_synced(marks);
        }
        self.demanded.take_if(|serial| marks.cover(self.taken, *serial));
        if let Some(serial) = self.demanded {
            self.ask(serial, channel, out);
            return false;
        }
        match self.course {
            Course::Close if self.log.is_idle() => {
                self.log.close(out);
                self.course = Course::Tidy;
            }
            Course::Destroy if self.log.is_idle() => {
                marks.destroy_sent = channel.ask(Command::Destroy, true, out);
                if marks.destroy_sent {
                    self.course = Course::Destroying;
                }
            }
            Course::Destroying => drop(channel.ask(Command::Destroy, false, out)),
            _ => {}
        }
        self.course == Course::Tidy && self.log.is_idle()
    }

    /// One request does for every waiting call: an advance is cumulative, and confirms reads too.
    fn ask(&mut self, demanded: u64, channel: &mut Channel, out: &mut Outputs) {
        let (command, counter) = match self.synced.back() {
            Some(&digest) => {
                let counter = counter_of(digest);
                (Command::Advance { counter, digest }, counter)
            }
            None => (Command::Head, self.advanced),
        };
        let only_reads_wait = counter == self.taken && channel.next_serial() <= demanded;
        if channel.ask(command, counter > self.advanced || only_reads_wait, out) {
            self.advanced = counter;
        }
    }

    pub fn disk_done(
        &mut self,
        lane: Lane,
        result: DiskResult,
        marks: &Marks,
        channel: &Channel,
        out: &mut Outputs,
    ) {
        let vanished = result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
        let result = result.map_err(Error::disk).inspect_err(|_| self.log.disk_failed(lane));
        match result.and_then(|reply| self.log.disk_done(lane, reply, out)) {
            _ if self.failure.is_some() => {}
            Ok(true) => self.note_synced(marks),
            Ok(false) => {}
            Err(error) => {
                let must_ask = vanished && self.course != Course::Tidy;
                let unconfirmed = must_ask.then(|| channel.next_serial());
                self.failure =
                    Some(Box::new(Failure { error, unconfirmed, ticks_left: FAILURE_TICKS }));
            }
        }
    }

    fn note_synced(&mut self, marks: &Marks) {
        self.log.announce();
        let tip = self.log.tip();
        if counter_of(tip) > marks.acked && self.synced.back() != Some(&tip) {
            self.synced.push_back(tip);
        }
    }

    /// Only a record that names this launch, at a digest that it synced, acks anything.
    pub fn hear(
        &mut self,
        heard: Heard,
        marks: &mut Marks,
        channel: &Channel,
        out: &mut Outputs,
    ) -> Result<(), Error> {
        let record = match heard.record {
            _ if self.course == Course::Tidy => return Ok(()),
            Err(Error::Alarm { reason: Refusal::Destroyed, .. })
                if self.course == Course::Destroying =>
            {
                self.log.remove_all(out);
                (self.course, marks.destroyed) = (Course::Tidy, true);
                return Ok(());
            }
            record => record?,
        };
        if !channel.owns(&record) {
            return Err(Error::Fenced);
        }
        if record.counter > marks.acked {
            let at = self.synced.iter().position(|digest| *digest == record.digest);
            let at =
                at.filter(|_| counter_of(record.digest) == record.counter).ok_or_else(|| {
                    Refusal::Forked
                        .because("the mesh holds a write that this instance did not make")
                })?;
            self.synced.drain(..=at);
            marks.acked = record.counter;
        }
        marks.confirmed = Some(heard.serial);
        Ok(())
    }
}
