//! A key-value volume whose claim is won. It seals and syncs a write, and only then advances to it.

use super::Output;
use super::bare::BareInstance;
use super::boot::DiskCheck;
use super::healing::{Healing, HealingCause};
use super::log::Log;
use super::ownership::Course;
use super::rivals::{RivalSearch, SearchStep};
use crate::Error;
use crate::changes::Changes;
use crate::disk::{DiskOp, DiskReply, DiskResult, Lane, is_shortage};
use crate::format::chain::counter_of;
use crate::format::entry::KeyChange;
use crate::store::Store;
use std::io::{self, ErrorKind};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

pub(super) struct ServingStore {
    pub store: Store,
    pub log: Log,
    pub healing: Option<Healing>,
    has_copies: bool,
    /// It has the main lane while it lasts.
    rivals: Option<RivalSearch>,
}

impl ServingStore {
    pub fn new(mut boot: DiskCheck, claimed: &Record, bare: &mut BareInstance) -> Self {
        let mut log = Log::new(&mut boot, claimed);
        if boot.is_doubted {
            log.repair(&mut bare.outputs);
        }
        if log.owes_an_inherited_proof() {
            bare.ownership.put_off_the_proof();
        }
        let has_copies = boot.group.is_some();
        Self { log, store: boot.loaded.store, healing: None, has_copies, rivals: None }
    }

    /// Applies a transaction's writes. Returns whether there were any.
    pub fn commit(&mut self, changes: Changes, bare: &mut BareInstance) -> bool {
        let writes = changes.entries().next().is_some();
        if writes {
            self.write(changes, bare);
        }
        writes
    }

    pub fn commit_one(&mut self, change: KeyChange, bare: &mut BareInstance) {
        let counters = self.take_counter(bare);
        self.log.push(counters, std::iter::once(change), false, &mut self.store);
        self.store.apply(change);
    }

    fn write(&mut self, changes: Changes, bare: &mut BareInstance) {
        let counters = self.take_counter(bare);
        self.log.push(counters, changes.entries(), changes.erases, &mut self.store);
        changes.apply_to(&mut self.store);
    }

    /// A healing's own counter is not taken until its advance, and a proof's never, so that no read waits for them.
    /// It also returns where the write's record starts, which is before any pulses, since a log's name must prove none.
    fn take_counter(&self, bare: &mut BareInstance) -> (u64, u64) {
        let reserved = self.healing.as_ref().map_or(0, |healing| healing.counter);
        let first = bare.ownership.taken.max(reserved).max(counter_of(self.log.tip())) + 1;
        let counter = first.max(bare.ownership.least_free());
        bare.ownership.taken = counter;
        (if Bug::LogProvesAPulse.is_planted() { counter } else { first }, counter)
    }

    /// Sends [a pulse](super::pulses), unless other work is to move the head.
    pub fn show_life(&self, bare: &mut BareInstance) {
        if self.healing.is_none() && bare.renewal.is_none() {
            bare.ownership.pulse(&mut bare.channel, &mut bare.outputs);
        }
    }

    pub fn check_files(&mut self, bare: &mut BareInstance) {
        let is_busy = self.healing.is_some() || bare.renewal.is_some();
        if bare.check_serving().is_ok() && !bare.ownership.has_failed() && !is_busy {
            self.log.check(&mut self.store, &mut bare.outputs);
        }
    }

    /// Starts whatever the disk can start. Returns whether it has nothing left to do.
    pub fn drive(&mut self, bare: &mut BareInstance) -> bool {
        if let Some(renewal) = &mut bare.renewal {
            // The recovery may have lost the last ack, and the renewal then ends this instance. Stores take no append now.
            if !self.has_copies && self.healing.is_none() && !renewal.has_heard() {
                self.log.prove_the_ack(&bare.ownership, &mut bare.outputs);
            }
            if self.log.disk_is_idle()
                && let Some(Record { digest, .. }) = renewal.begin_search()
            {
                self.rivals = Some(RivalSearch::default());
                let listing = DiskOp::List { head: digest, is_recovered: true };
                bare.outputs.push_back(Output::Disk(Lane::Main, listing));
            }
            return self.log.disk_is_idle();
        }
        if std::mem::take(&mut bare.ownership.is_newly_renewed) && !self.begin_epoch(bare) {
            bare.end_on(Err(Error::Recovered));
            return true;
        }
        if bare.ownership.has_failed() {
            return self.log.abandon(&mut bare.outputs);
        }
        if let Some(healing) = &mut self.healing {
            let ownership = &mut bare.ownership;
            ownership.heals_before_closing =
                ownership.course == Course::Close || bare.put_off_end.is_some();
            // Files that are about to be removed need no healing, and there may be no room for one.
            let is_answered = ownership.held_after.unwrap_or(ownership.acked()) >= ownership.taken;
            if ownership.course == Course::Destroy && is_answered {
                if ownership.watermarks.destroyed && self.log.disk_is_idle() {
                    self.log.remove_all(&self.store, &mut bare.outputs);
                }
                return self.log.disk_is_idle();
            }
            if self.log.disk_is_idle() {
                healing.note_progress();
            }
            // A store with no room refuses the link, and fails no append. A new launch needs no room to read.
            if self.has_copies
                && healing.cause == HealingCause::Renewal
                && healing.has_stalled(bare)
            {
                bare.end_on(Err(Error::Recovered));
                return true;
            }
            if !healing.drive(&mut self.log, &mut self.store, bare) {
                return false;
            }
            if let Some(error) = bare.put_off_end.take() {
                bare.end_on(Err(*error));
                return true;
            }
            (self.healing, bare.ownership.held_after, bare.has_the_last_copy) = (None, None, false);
        }
        if let Some(counter) = self.log.skip_the_log(&bare.ownership, &mut self.store) {
            bare.ownership.taken = counter;
        }
        self.log.drive(&bare.ownership, &mut self.store, &mut bare.outputs);
        if self.log.wants_a_record(&self.store, &bare.ownership) {
            self.write(Changes::default(), bare);
            bare.demand_confirmation();
            self.log.drive(&bare.ownership, &mut self.store, &mut bare.outputs);
        }
        let ownership = &mut bare.ownership;
        let sealed = counter_of(self.log.tip());
        // Past the last write there are only proofs.
        ownership.note_sealed(sealed.min(ownership.taken));
        if Bug::AdvanceBeforeLocalSync.is_planted() && sealed <= ownership.taken {
            ownership.advance(self.log.announce());
        }
        if ownership.wants_proof() && self.log.backlog.is_empty() {
            self.log.prove_the_ack(ownership, &mut bare.outputs);
        }
        if ownership.watermarks.destroyed && self.log.is_idle() {
            self.log.remove_all(&self.store, &mut bare.outputs);
        } else if ownership.course == Course::Close && ownership.is_settled() && self.log.is_idle()
        {
            self.log.close(&mut bare.outputs);
        }
        if self.log.is_idle()
            && let Some(base) = ownership.skip_old_pulses()
        {
            self.log.count_on_from(base);
        }
        // Nothing that was acked rests on a proof, so stores that are away must not fail a close.
        self.log.is_idle()
            || self.has_copies && self.log.is_proving() && ownership.has_waited_for_proof()
    }

    /// No record of the old epoch can be acked any more. So unless the head has all that was done, the state is
    /// written afresh, as in a healing. Returns whether that can be done.
    fn begin_epoch(&mut self, bare: &mut BareInstance) -> bool {
        let ownership = &mut bare.ownership;
        let is_at_the_head =
            self.healing.is_none() && self.log.is_idle() && ownership.acked() >= ownership.taken;
        let can_go_on = self.log.begin_epoch(ownership, is_at_the_head, &mut self.store);
        ownership.skip_to_the_epoch(is_at_the_head || Bug::RenewalAcksTheBacklog.is_planted());
        let cause = self.healing.as_ref().map_or(HealingCause::Renewal, |it| it.cause);
        self.healing = (!is_at_the_head).then(|| Healing::begin(cause, bare));
        // Only stores delete the segments that the head does not list.
        can_go_on || cause == HealingCause::Damage
    }

    pub fn disk_done(&mut self, lane: Lane, result: DiskResult, bare: &mut BareInstance) {
        if let Some((search, renewal)) = self.rivals.as_mut().zip(bare.renewal.as_mut()) {
            let (keys, own) = self.log.keys_and_files();
            match search.take(result.ok(), keys, own) {
                SearchStep::Ask(op) => bare.outputs.push_back(Output::Disk(lane, op)),
                SearchStep::Done(witness) => {
                    renewal.end_search(|head| witness.is_some_and(|it| it.check(head).is_ok()));
                    self.rivals = None;
                }
            }
            return;
        }
        if lane == Lane::Main && result.is_err() && self.log.is_leaving_an_inherited_proof() {
            bare.ownership.put_off_the_proof();
            return self.log.cancel(lane);
        }
        self.healing.iter_mut().for_each(Healing::note_progress);
        let is_set_back = result.as_ref().is_err_and(|it| is_shortage(it) || outlasts(it, bare));
        if let Some(layers) = self.log.layers.as_mut().filter(|_| lane == Lane::Merge) {
            return layers.disk_done(result, &mut self.store, bare);
        }
        let is_damaged = matches!(result, Ok(DiskReply::Damaged));
        // Stores mend their own files, and answer so only for an append that a recovery has ended.
        let cause = if self.has_copies { HealingCause::Renewal } else { HealingCause::Damage };
        match &mut self.healing {
            None if is_damaged => self.healing = Some(Healing::begin(cause, bare)),
            // The head's files are sound, so a new launch can read and delete where this one could only wait.
            Some(healing) if is_set_back && healing.cause == HealingCause::Renewal => {
                bare.ownership.fail(Error::Recovered, None);
            }
            Some(healing) if is_damaged || is_set_back => {
                healing.cause = if is_damaged { cause } else { healing.cause };
                healing.set_back(!is_damaged, bare);
            }
            Some(healing) if healing.is_confirming() && result.is_ok() => {}
            _ => return self.finish_task(lane, result, bare),
        }
        bare.has_the_last_copy =
            self.healing.as_ref().is_some_and(|healing| healing.cause == HealingCause::Damage);
        self.log.cancel(lane);
    }

    fn finish_task(&mut self, lane: Lane, result: DiskResult, bare: &mut BareInstance) {
        let is_serving = bare.ownership.course == Course::Serve;
        if lane == Lane::Main
            && result.as_ref().is_err_and(is_shortage)
            && self.log.give_up_the_proof()
        {
            return;
        }
        let is_ending = !is_serving && result.as_ref().is_err_and(is_shortage);
        if is_ending && lane == Lane::Background && self.log.leave_the_spill(&mut self.store) {
            return;
        }
        if let Err(error) = &result
            && !self.log.disk_failed(lane, is_serving && is_shortage(error), &mut self.store)
        {
            return;
        }
        let result = result.map_err(Error::disk);
        match result.and_then(|reply| self.log.disk_done(lane, reply, &mut bare.outputs)) {
            Ok(true) if !bare.ownership.has_failed() => {
                bare.ownership.advance(self.log.announce());
                // No call may be waiting, to have the advance sent.
                if self.healing.is_some() {
                    bare.demand_confirmation();
                }
            }
            Ok(_) => {}
            Err(error) => bare.storage_failed(error),
        }
    }
}

/// Returns whether the work is to be tried again with new files, as after a shortage. It is so while memory has
/// the last sound copy. Nothing more is acked.
fn outlasts(error: &io::Error, bare: &mut BareInstance) -> bool {
    // Then the directory has gone, or is another volume's.
    let has_nowhere_to_heal =
        matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists);
    let outlasts = bare.has_the_last_copy && !has_nowhere_to_heal;
    if outlasts {
        bare.end_once_healed(Error::disk(io::Error::new(error.kind(), error.to_string())));
    }
    outlasts
}
