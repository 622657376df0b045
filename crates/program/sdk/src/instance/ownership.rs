//! A launch that has won its claim: it advances the head, confirms reads, and notices a successor.

use super::Outputs;
use super::channel::{Heard, MeshChannel};
use super::pulses::Pulses;
use super::ticket::Watermarks;
use crate::disk::ROOM_PATIENCE;
use crate::format::chain::counter_of;
use crate::{Error, Refusal, TICK};
use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record, VolumeState, WINDOW};

/// How long an owner whose storage has failed waits to tidy up.
const FAILURE_TICKS: u32 = 20;
/// A watched owner that has heard nothing for this long asks whether it still is the owner.
const WATCH_TICKS: u32 = 10;
/// An owner that has had no ack for this long leaves proof of the last. A busier one's next write is that proof.
const IDLE_TICKS: u8 = 10;
/// Stands for those that are left, while the driver has an alarm for them.
const HANDED_OVER: u8 = u8::MAX;

/// Why an owner is about to end. It advances nothing more.
struct EndReason {
    error: Error,
    /// Files vanish when a successor cleans up, too. Then the truth is "fenced", and a supervisor
    /// must not start this program again. So the answer to this request, or a later one, decides,
    /// however long the mesh takes. Until then calls time out, as in any outage.
    unconfirmed: Option<u64>,
    ticks_left: u32,
}

/// Where an owner is headed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Course {
    #[default]
    Serve,
    /// Finish what was taken, then end.
    Close,
    /// Finish what was taken, then ask for a tombstone.
    Destroy,
}

/// It holds no secret, and outlives the instance so that calls can learn how they ended.
#[derive(Default)]
pub(crate) struct Ownership {
    pub(super) watermarks: Watermarks,
    pub(super) course: Course,
    /// The counter of the last write that was taken.
    pub taken: u64,
    pulses: Pulses,
    /// Somebody waits to hear of this instance's end.
    pub is_watched: bool,
    /// The cell of the last handshake came from a recovery.
    pub(super) is_in_a_successor: bool,
    /// Its close does not time out, since the caller would then exit with the only sound copy of the state.
    pub(super) heals_before_closing: bool,
    /// No caller hears of a later ack until the damaged files are gone, since a boot may refuse them.
    pub(super) held_after: Option<u64>,
    /// Nor until rewrites that are far behind have caught up.
    pub(super) held_for_rewrites: Option<u64>,
    /// The last digest that was acked, until the disk has been told.
    pub(super) untold_ack: Option<Digest>,
    /// The counter of its last claim. After a renewal it is past the last ack, until the next.
    epoch: u64,
    /// The last digest that the mesh was heard to hold.
    head: Option<Digest>,
    /// A renewal has raised the epoch, and the storage has yet to be told.
    pub(super) is_newly_renewed: bool,
    /// Writes took these past their window in an outage. An instance that a recovery lost may have used them too.
    unowned: Vec<RangeInclusive<u64>>,
    /// The digests that are synced and not yet acked, oldest first.
    synced: VecDeque<Digest>,
    /// The counter of the last advance that was sent.
    advanced: u64,
    /// Some call waits for the answer to this request or a later one.
    demanded: Option<u64>,
    /// The instance itself wants the answer to this one, or a later one. That alone holds up no call.
    inquiry: Option<u64>,
    quiet_ticks: u32,
    /// Until it counts as idle.
    busy_ticks: u8,
    pub(super) has_become_idle: bool,
    /// For how long a close or a destroy has waited for nothing but the storage.
    settled_ticks: u8,
    /// How often the volume had moved when the mesh last named this launch as its owner.
    moves: u32,
    failure: Option<Box<EndReason>>,
}

impl Ownership {
    pub(super) fn begin(&mut self, &Record { epoch, moves, digest, .. }: &Record) {
        assert_eq!(self.watermarks.acked, 0, "an instance wins at most one claim");
        (self.epoch, self.head, self.moves) = (epoch, Some(digest), moves);
        (self.watermarks.acked, self.taken, self.advanced) = (epoch, epoch, epoch);
    }

    /// Whether a successor's record is one that this owner's own advances could have left.
    pub(super) fn could_be_at(&self, record: &Record) -> bool {
        let is_own = Some(record.digest) == self.head || self.synced.contains(&record.digest);
        (record.epoch == self.epoch || Bug::RenewalIgnoresTheEpoch.is_planted())
            && (is_own || Bug::RenewalRaisesTheHead.is_planted())
    }

    /// Takes the answer to request `serial`, which was its second claim. No older advance can land now, so what
    /// was taken past that head stays unacked until the storage has written it again.
    pub(super) fn renew(&mut self, record: &Record, serial: u64) {
        let past_the_window = self.window_end() + 1..=self.taken;
        self.unowned.extend((!past_the_window.is_empty()).then_some(past_the_window));
        if self.synced.contains(&record.digest) {
            self.note_ack(record.digest);
        }
        self.synced.clear();
        (self.epoch, self.advanced, self.moves) = (record.epoch, record.epoch, record.moves);
        (self.watermarks.confirmed, self.is_newly_renewed) = (Some(serial), true);
    }

    /// Has the next write count on from the new epoch. If the storage `is_at_the_head`, that is the last ack.
    pub(super) fn skip_to_the_epoch(&mut self, is_at_the_head: bool) {
        assert!(self.taken < self.epoch, "counters never fall");
        self.taken = self.epoch;
        if is_at_the_head {
            self.watermarks.acked = self.epoch;
        }
    }

    pub(super) fn is_unowned(&self, counter: u64) -> bool {
        self.unowned.iter().any(|range| range.contains(&counter))
    }

    pub(super) fn epoch(&self) -> u64 {
        self.epoch
    }

    /// The mesh's counter, as last heard.
    pub(super) fn mesh_counter(&self) -> u64 {
        self.watermarks.acked.max(self.epoch)
    }

    fn note_ack(&mut self, digest: Digest) {
        while self.synced.pop_front_if(|it| counter_of(*it) <= counter_of(digest)).is_some() {}
        (self.head, self.untold_ack) = (Some(digest), Some(digest));
        (self.watermarks.acked, self.busy_ticks) = (counter_of(digest), IDLE_TICKS);
    }

    /// It counts as idle only a second from now, since a write may come that needs no proof before it.
    pub fn put_off_the_proof(&mut self) {
        self.busy_ticks = IDLE_TICKS;
    }

    /// Returns how many ticks are left until it is idle. It no longer counts them, unless they begin anew.
    pub fn hand_over_the_idle_wait(&mut self) -> Option<u8> {
        self.counts_to_idle().then(|| std::mem::replace(&mut self.busy_ticks, HANDED_OVER))
    }

    pub fn end_the_idle_wait(&mut self) {
        if self.busy_ticks == HANDED_OVER {
            (self.busy_ticks, self.has_become_idle) = (0, true);
        }
    }

    fn counts_to_idle(&self) -> bool {
        (1..=IDLE_TICKS).contains(&self.busy_ticks)
    }

    /// Whether the storage should now prove the last ack, if it does not already.
    pub fn wants_proof(&self) -> bool {
        match self.course {
            Course::Serve => self.busy_ticks == 0,
            Course::Close => self.is_settled(),
            Course::Destroy => false,
        }
    }

    /// Whether a close or a destroy has waited long enough for stores to take that proof.
    pub(super) fn has_waited_for_proof(&self) -> bool {
        self.settled_ticks >= IDLE_TICKS
    }

    pub fn acked(&self) -> u64 {
        self.watermarks.acked
    }

    /// No write may have a counter below this one.
    pub(super) fn least_free(&self) -> u64 {
        let pulse = if Bug::WriteTakesAPulsesCounter.is_planted() { 0 } else { self.pulses.last };
        self.taken.max(pulse) + 1
    }

    /// The lowest counter that is sure to move the head.
    pub(super) fn least_advance(&self) -> u64 {
        self.mesh_counter().max(self.pulses.last) + 1
    }

    /// A write that waits must move the head itself, or its owner may be replaced.
    pub(super) fn pulse(&mut self, channel: &mut MeshChannel, out: &mut Outputs) {
        let is_at_rest = self.acked() >= self.taken || Bug::PulseHidesAStuckWrite.is_planted();
        if !is_at_rest || self.course != Course::Serve || self.has_failed() {
            return;
        }
        // Only the channel follows a move, or learns of a successor.
        if self.pulses.unheard(self.mesh_counter()).is_some() {
            self.inquire(channel.next_serial());
        }
        self.pulses.begin(self.mesh_counter());
        if let Some((counter, digest)) = self.pulses.unheard(self.mesh_counter()).zip(self.head) {
            channel.send_beside(Command::Advance { counter, digest }, out);
        }
    }

    /// Takes any frame. Whichever request it answers, it can show that the mesh has held the last pulse.
    pub(super) fn hear_pulse(&mut self, frame: &[u8], channel: &MeshChannel) {
        if self.pulses.unheard(self.mesh_counter()).is_some()
            && let Some(reply) = channel.session().and_then(|it| it.open_reply(frame).ok())
            && let Answer::VolumeState(VolumeState::Live(record)) = reply.answer
            && channel.owns(&record)
            && Some(record.digest) == self.head
        {
            self.pulses.hear(record.counter);
        }
    }

    /// Returns the counter that it now takes for its last ack, if pulses have left that far behind. The storage must be idle.
    pub(super) fn skip_old_pulses(&mut self) -> Option<u64> {
        let is_at_rest = self.acked() >= self.taken && self.wants_proof();
        let base = self.pulses.new_base(self.mesh_counter()).filter(|_| is_at_rest)?;
        (self.watermarks.acked, self.taken, self.advanced) = (base, base, base);
        Some(base)
    }

    /// A claim jumps over one window, so a counter past this one could label two states.
    pub fn window_end(&self) -> u64 {
        self.mesh_counter() + WINDOW
    }

    /// Takes the digest of a state that is durable on the storage.
    pub fn advance(&mut self, digest: Digest) {
        let counter = counter_of(digest);
        if counter > self.mesh_counter() && self.synced.back() != Some(&digest) {
            let last = self.synced.back().map_or(0, |last| counter_of(*last));
            assert!(last < counter && counter <= self.window_end(), "{counter} is out of order");
            self.synced.push_back(digest);
            self.taken = self.taken.max(counter);
            self.note_sealed(counter);
        }
    }

    /// The writes up to `counter` may now land.
    pub(super) fn note_sealed(&mut self, counter: u64) {
        self.watermarks.sealed = self.watermarks.sealed.max(counter);
    }

    pub(super) fn demand_confirmation(&mut self, serial: u64) {
        self.demanded = Some(serial);
    }

    pub(super) fn inquire(&mut self, serial: u64) {
        self.inquiry = Some(serial);
    }

    /// A tombstone names no owner.
    fn open_inquiry(&self) -> Option<u64> {
        let Watermarks { confirmed, destroy_sent, .. } = self.watermarks;
        self.inquiry.filter(|&serial| confirmed < Some(serial) && !destroy_sent)
    }

    /// A close waits for this answer too.
    pub(super) fn insist(&mut self, serial: u64) {
        self.inquire(serial);
        self.demanded = self.open_inquiry().or(self.demanded);
    }

    /// Whether request `serial` or a later one has named this owner, and no advance is under way.
    pub(super) fn is_confirmed_at_rest(&self, serial: u64) -> bool {
        self.watermarks.confirmed >= Some(serial) && self.synced.is_empty()
    }

    /// Whether every call that was taken has its answer.
    pub(super) fn is_settled(&self) -> bool {
        self.demanded.is_none_or(|serial| self.watermarks.cover(self.taken, serial))
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Ends the instance soon, and not before the mesh has answered request `unconfirmed`.
    pub(super) fn fail(&mut self, error: Error, unconfirmed: Option<u64>) {
        let unconfirmed = unconfirmed.filter(|_| !self.watermarks.destroyed);
        // The other lane may be waiting for room, and its file cannot be removed until it gives up.
        let is_full = error.io_kind() == Some(ErrorKind::StorageFull);
        let room_ticks = if is_full { ROOM_PATIENCE.div_duration_f64(TICK) as u32 } else { 0 };
        let failure = EndReason { error, unconfirmed, ticks_left: room_ticks + FAILURE_TICKS };
        self.failure.get_or_insert(Box::new(failure));
    }

    pub(super) fn wants_tick(&self) -> bool {
        let is_ending = self.course != Course::Serve || self.has_failed();
        let asks = self.demanded.or(self.open_inquiry()).is_some();
        asks || self.is_watched || self.counts_to_idle() || is_ending
    }

    pub(super) fn tick(&mut self) {
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        self.has_become_idle |= self.busy_ticks == 1;
        self.busy_ticks -= u8::from(self.counts_to_idle());
        let is_ending = self.course != Course::Serve && self.is_settled();
        // Stores that are away prompt a question to the mesh each second, which must not restart the count.
        let counted = if self.acked() < self.taken { 0 } else { self.settled_ticks };
        self.settled_ticks = counted.saturating_add(is_ending.into());
        if let Some(failure) = self.failure.as_mut().filter(|it| it.unconfirmed.is_none()) {
            failure.ticks_left = failure.ticks_left.saturating_sub(1);
        }
    }

    /// Sends what is due. Fails once the instance has run its course, well or badly.
    pub(super) fn send(
        &mut self,
        storage_is_idle: bool,
        channel: &mut MeshChannel,
        out: &mut Outputs,
    ) -> Result<(), Error> {
        if let Some(failure) = &mut self.failure {
            failure.unconfirmed.take_if(|serial| self.watermarks.confirmed >= Some(*serial));
            if let Some(serial) = failure.unconfirmed {
                channel.ask(Command::Head, channel.next_serial() == serial, out);
            }
            let is_over = storage_is_idle && failure.unconfirmed.is_none();
            return if is_over || failure.ticks_left == 0 {
                Err(failure.error.clone())
            } else {
                Ok(())
            };
        }
        self.demanded = self.demanded.filter(|_| !self.is_settled());
        match (self.demanded, self.course) {
            (Some(serial), _) => self.ask(serial, channel, out),
            (None, Course::Serve) if self.is_watched && self.open_inquiry().is_none() => {
                let has_asked = channel.ask(Command::Head, self.quiet_ticks >= WATCH_TICKS, out);
                if has_asked {
                    self.quiet_ticks = 0;
                }
            }
            (None, Course::Destroy) if storage_is_idle && !self.watermarks.destroyed => {
                self.watermarks.destroy_sent |=
                    channel.ask(Command::Destroy, !self.watermarks.destroy_sent, out);
            }
            (None, Course::Close | Course::Destroy) if storage_is_idle => {
                self.watermarks.finished = true;
                return Err(if self.watermarks.destroyed {
                    Error::destroyed()
                } else {
                    Error::Closed
                });
            }
            _ => self.open_inquiry().into_iter().for_each(|it| self.ask(it, channel, out)),
        }
        Ok(())
    }

    /// One request does for every waiting call: an advance is cumulative, and confirms reads too.
    fn ask(&mut self, demanded: u64, channel: &mut MeshChannel, out: &mut Outputs) {
        let (command, counter) = match self.synced.back() {
            Some(&digest) => {
                let counter = counter_of(digest);
                (Command::Advance { counter, digest }, counter)
            }
            None => (Command::Head, self.advanced),
        };
        let only_reads_wait = counter == self.taken && channel.next_serial() <= demanded;
        let is_inquiring = Some(channel.next_serial()) <= self.inquiry;
        if channel.ask(command, counter > self.advanced || only_reads_wait || is_inquiring, out) {
            self.advanced = counter;
        }
    }

    /// Only a record that names this launch, at a digest that it synced, acks anything.
    pub(super) fn hear(&mut self, heard: Heard, channel: &MeshChannel) -> Result<(), Error> {
        let watermarks = &mut self.watermarks;
        let record = match heard.record {
            Err(Error::Alarm { reason: Refusal::Destroyed, .. }) if watermarks.destroy_sent => {
                watermarks.destroyed = true;
                return Ok(());
            }
            _ if watermarks.destroyed => return Ok(()),
            record => record?,
        };
        if !channel.owns(&record) {
            // A recovery clears the owner. It is met in the next handshake, unless the volume has
            // since left that cell too, or a resend of its move has named the successor. A rival
            // would have claimed, or be about to.
            let unseen_moves = record.moves.saturating_sub(self.moves);
            let may_have_missed_one =
                unseen_moves >= 2 || unseen_moves == 1 && self.is_in_a_successor;
            let is_recovered = record.owner.is_none() && may_have_missed_one;
            return Err(if is_recovered { Error::Recovered } else { Error::Fenced });
        }
        self.moves = record.moves;
        let is_a_pulse = Some(record.digest) == self.head && record.counter <= self.pulses.last;
        if record.counter > self.mesh_counter() && !is_a_pulse {
            if counter_of(record.digest) != record.counter || !self.synced.contains(&record.digest)
            {
                return Err(Refusal::Forked
                    .because("the mesh holds a write that this instance did not make"));
            }
            self.note_ack(record.digest);
        }
        self.watermarks.confirmed = Some(heard.serial);
        self.quiet_ticks = 0;
        Ok(())
    }
}
