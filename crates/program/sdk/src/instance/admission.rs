//! Which writes an owner takes, and when it rewrites its files to get their room back.

use super::batch::{BATCH_WRITES, Batch, SMALL_BATCH_BYTES};
use super::budget::{has_loose_files, has_too_many_files};
use super::deletion::{DeletingWrite, table_after};
use super::layers::LayerFiles;
use super::log::Log;
use super::ownership::{Course, Ownership};
use super::room::{FirstAnswer, RoomRule, WriteSize, is_roomy};
use crate::Error;
use crate::changes::check_fits_memory;
use crate::disk::{DiskReply, News};
use crate::format::entry::KeyChange;
use crate::format::file::Block;
use crate::limits::{self, MAX_LIVE, MAX_TRANSACTION};
use crate::segment::TableSize;
use crate::store::Store;
use std::io::{self, ErrorKind};
use tallyguard_layout::Inventory;
use tallyguard_protocol::record::WINDOW;

/// Launches that delete before a checkpoint add logs, and a boot needs a descriptor for each.
const MOST_FILES_OF_DELETIONS: usize = 256;
/// With segments, a deletion of this share of a table is taken on any disk.
const SHORT_DELETION_SHARE: usize = 128;
/// It stands for the capacity of a disk that cannot tell.
const AMPLE_BYTES: u64 = 1 << 56;

/// Admission.
impl Log {
    pub fn rule(&self, store: &Store) -> RoomRule {
        let (oldest, newest) = (self.backlog.front(), self.backlog.back());
        let waiting = oldest.zip(newest).map_or(0, |(oldest, newest)| newest.last - oldest.first);
        let is_replacing = self.checkpointing && self.layers.is_none();
        let snapshot = if is_replacing { self.room.snapshot_bytes } else { 0 };
        RoomRule {
            limits: self.spills,
            capacity: self.room.capacity.bytes().unwrap_or(AMPLE_BYTES),
            // A checkpoint that has taken a log's place can be longer than the chain that it replaces.
            chain: snapshot.max(self.budget.stored_bytes as u64),
            backlog: self.backlog_bytes as u64,
            may_skip_the_log: waiting < WINDOW - BATCH_WRITES,
            table: store.table_size(),
            segments: self.layers.as_ref().map(|it| it.sums(self.room.capacity.used(), store)),
        }
    }

    /// Whether the rule need not be asked, even after a write of `length`. A write that spills always asks it.
    fn is_roomy(&self, store: &Store, length: usize) -> bool {
        let table = store.encoded_bytes() + length;
        let chain = self.budget.stored_bytes as u64 + self.room.snapshot_bytes;
        let bytes = chain + (table + self.backlog_bytes + length) as u64;
        self.layers.is_none()
            && table < self.spills.first_bytes.min(MAX_LIVE)
            && is_roomy(self.room.capacity.bytes().unwrap_or(AMPLE_BYTES), bytes)
    }

    /// Gives the rule's word to the parts that set the pace.
    pub fn reckon(&mut self, store: &Store) {
        if self.is_roomy(store, 0) {
            self.budget.ceiling = usize::MAX;
            return self.room.ask_if_due_while_roomy();
        }
        let rule = self.rule(store);
        self.room.ask_if_due(&rule);
        let Some(layers) = &mut self.layers else {
            return self.budget.ceiling = rule.ceiling(rule.table.bytes) as usize;
        };
        let again = self.room.refused.map(|it| WriteSize { table: rule.table + it.table, ..it });
        layers.follow_the_syncs(&rule, self.room.capacity.questions());
        layers.follow(&rule, again.is_some_and(|write| rule.shortfall(write) > 0), store);
    }

    /// Refuses a write that is too large, or after which the next rewrite would not fit.
    pub fn admit<'a>(
        &mut self,
        entries: impl Iterator<Item = KeyChange<'a>> + Clone,
        erases: bool,
        store: &Store,
        room_gained: &dyn Fn() -> Option<u64>,
    ) -> Result<(), Error> {
        let added = TableSize::of(entries.clone());
        let length = added.bytes as usize;
        limits::check("transaction", length, MAX_TRANSACTION)?;
        let deletion = || DeletingWrite::of(entries.clone(), erases, store);
        if self.layers.is_some() {
            // A record has room for over twice this, which leaves enough for what is already in memory.
            limits::check("list of segments", self.list_bytes, Inventory::MAX_LEN)
                .or_else(|error| deletion().map(drop).ok_or(error))?;
        } else if self.spills.first_bytes > MAX_LIVE && store.live_bytes() + length > MAX_LIVE {
            check_fits_memory(entries.clone(), store)?;
        }
        if length == 0 {
            return Ok(());
        }
        // Most writes fit even if they replace nothing, and need not pay to be looked at.
        let table = store.table_size() + added;
        let at_worst = WriteSize { logged: added.bytes, table, is_deletion: false };
        if self.is_roomy(store, length) || self.rule(store).shortfall(at_worst) == 0 {
            self.room.refused = None;
            return Ok(());
        }
        let rule = self.rule(store);
        let (deletion, table) = (deletion(), table_after(entries.clone(), store));
        let write = WriteSize { table, is_deletion: deletion.is_some(), ..at_worst };
        let is_short =
            self.layers.is_some() && length <= self.spills.table_bytes / SHORT_DELETION_SHARE;
        // Such a deletion is the only way out of a volume that is already too full.
        let is_the_way_out = |it: &DeletingWrite| match rule.segments {
            Some(_) => is_short || table.bytes + write.logged <= rule.table.bytes,
            None => it.is_worth(length),
        };
        let shortfall = rule.shortfall(write);
        let may_delete = deletion.as_ref().is_some_and(is_the_way_out);
        if shortfall == 0 || may_delete && self.room.takes_the_deletion(&rule, write) {
            self.room.refused.take_if(|_| !write.is_deletion);
            return Ok(());
        }
        let gain = if self.room.capacity.is_settled() { room_gained() } else { Some(0) };
        if let Some(gain @ 1..) = gain {
            self.room.capacity.note_gain(gain);
            return self.admit(entries, erases, store, &|| Some(0));
        }
        self.room.refused = Some(WriteSize { table: added, ..write });
        let may_get_room = self.make_room(&rule, write, store) || gain.is_none();
        Err(self.room.refuse(shortfall, may_get_room, may_delete))
    }

    /// Calls for any rewrite that could make room for `write`. Returns whether there is one.
    fn make_room(&mut self, rule: &RoomRule, write: WriteSize, store: &Store) -> bool {
        self.reckon(store);
        let is_first = !self.room.has_written();
        let Some(layers) = &self.layers else {
            let helps = self.budget.has_uncounted_files && rule.rewrite_fits()
                || rule.after_a_checkpoint().shortfall(write) == 0;
            let is_due = helps && !self.checkpointing && rule.rewrite_fits();
            // What an earlier launch left unfinished goes before the first record.
            self.room.wants_a_record |= is_due || is_first && self.has_leftovers();
            self.owes_checkpoint |= is_due;
            return self.room.wants_a_record || helps && self.checkpointing;
        };
        self.room.wants_a_record |= is_first;
        is_first || layers.makes_room(store)
    }

    fn note_write(&mut self, store: &Store) {
        let is_for_room = std::mem::take(&mut self.room.wants_a_record);
        if !self.room.has_written() {
            self.room.first_answer = match &self.layers {
                _ if is_for_room => FirstAnswer::AwaitsRoom,
                Some(layers) if layers.is_far_behind(store) => FirstAnswer::AwaitsMerges,
                _ => FirstAnswer::Given,
            };
            self.layers.iter_mut().for_each(|layers| layers.note_write());
        }
    }

    /// Whether no caller may hear of this launch's writes yet.
    pub fn holds_answers(&mut self, course: Course, store: &Store) -> bool {
        let waits = match (self.room.first_answer, &self.layers) {
            (FirstAnswer::NotWritten | FirstAnswer::Given, _) => return false,
            (_, None) => self.checkpointing,
            (FirstAnswer::AwaitsRoom, Some(layers)) => {
                layers.is_full() && layers.is_catching_up(store)
            }
            (FirstAnswer::AwaitsMerges, Some(layers)) => layers.is_catching_up(store),
        };
        if !waits || course != Course::Serve {
            self.room.first_answer = FirstAnswer::Given;
        }
        self.room.holds_answers()
    }

    pub fn next_reserve(&mut self, store: &Store, course: Course) -> Option<News> {
        let is_destroyed = course == Course::Destroy;
        let is_due =
            self.layers.is_some() || self.room.owes_a_reserve(store.encoded_bytes() as u64);
        let rule = (is_due || is_destroyed).then(|| self.rule(store))?;
        self.room.next_reserve(&rule, is_destroyed).map(News::Reserve)
    }

    /// Fails if others have filled the disk, and the tip's record has taken room that is kept for deletions.
    pub fn check_room_taken(&self, reply: &DiskReply) -> Result<(), Error> {
        let is_ruled = self.room.capacity.bytes().is_some();
        let is_refused = match reply {
            // The disk is asked again, and the rule then refuses what follows.
            DiskReply::NearlyFull => !is_ruled && !self.tip_only_deletes,
            // A rewrite may borrow that room.
            DiskReply::AllButFull if is_ruled && (self.checkpointing || self.layers.is_some()) => {
                false
            }
            DiskReply::AllButFull => !self.tip_may_fill_the_disk,
            _ => false,
        };
        let why = "No space left on device, but for the room that is kept for deletions";
        if is_refused {
            Err(Error::disk(io::Error::new(ErrorKind::StorageFull, why)))
        } else {
            Ok(())
        }
    }
}

/// Rewrites.
impl Log {
    /// Whether the table has grown so that its next snapshot is a spill.
    pub fn spill_is_due(&self, store: &Store) -> bool {
        match &self.layers {
            Some(layers) => layers.spill_is_due(store, self.budget.bytes_since_snapshot),
            None => self.spills.first_bytes <= store.encoded_bytes().min(MAX_LIVE),
        }
    }

    fn snapshot_is_due(&self, store: &Store) -> bool {
        self.spill_is_due(store)
            || match self.layers {
                Some(_) => has_loose_files(self.files.len()),
                None => self.budget.checkpoint_is_due(store, self.files.len(), self.backlog_bytes),
            }
    }

    fn rewrite_fits(&self, store: &Store) -> bool {
        self.is_roomy(store, 0) || self.rule(store).rewrite_fits()
    }

    /// Queues write `counter`, which `store` does not show yet. Pulses have had the counters from `first` up to it.
    pub fn push<'a>(
        &mut self,
        (first, counter): (u64, u64),
        entries: impl Iterator<Item = KeyChange<'a>> + Clone,
        erases: bool,
        store: &mut Store,
    ) {
        let length: usize = entries.clone().map(|entry| entry.encoded_len()).sum();
        // The empty write that ends one checkpoint must not hide deletions that call for the next.
        if length > 0 || !self.checkpointing {
            self.bytes_before_last_write = store.encoded_bytes();
        }
        self.most_bytes = self.most_bytes.max(store.encoded_bytes());
        let is_due = self.owes_checkpoint || !self.checkpointing && self.snapshot_is_due(store);
        // Most writes need not pay to be looked at. With segments, `admit` has kept their room. On a roomy disk, it
        // matters only whether all of a batch's writes are deletions.
        let joins_other_writes =
            self.backlog.back().is_some_and(|it| it.is_open() && !it.only_deletes);
        let is_judged = is_due
            || self.layers.is_none() && !(joins_other_writes && self.is_roomy(store, length));
        let deletion =
            is_judged.then(|| DeletingWrite::of(entries.clone(), erases, store)).flatten();
        let goes_first = is_due
            && length > 0
            && deletion.as_ref().is_some_and(|it| it.is_worth(length))
            && self.checkpoint_may_not_fit(store);
        let is_put_off = is_due
            && (goes_first || !self.rewrite_fits(store))
            && self.files.len() < MOST_FILES_OF_DELETIONS;
        self.owes_checkpoint = is_due;
        let snapshot = (is_due && !is_put_off).then(|| self.take_snapshot(store));
        let open = self.backlog.pop_back_if(|batch| batch.is_open() && snapshot.is_none());
        let mut batch = open.unwrap_or_else(|| {
            self.budget.records_since_snapshot += 1;
            Batch {
                block: Block::for_record(length),
                snapshot,
                limit: self.budget.limit(store),
                queued: self.layers.as_deref().map(LayerFiles::now).unwrap_or_default(),
                ..Batch::empty(first, counter)
            }
        });
        batch.last = counter;
        if self.layers.is_none() {
            let freed = deletion.as_ref().map(DeletingWrite::freed_bytes).filter(|it| *it > 0);
            let before = store.encoded_bytes();
            batch.table_bytes = freed.map_or(before + length, |freed| before - freed);
            batch.only_deletes &= deletion.is_some();
            batch.only_frees &= deletion.is_some_and(|it| length <= it.freed_bytes());
        }
        if is_put_off {
            batch.limit = usize::MAX;
        }
        self.note_write(store);
        entries.for_each(|entry| entry.append_to(batch.block.buffer()));
        self.backlog_bytes += length;
        self.budget.bytes_since_snapshot += length;
        self.backlog.push_back(batch);
    }

    /// Whether logging the oldest batch would take the room of a checkpoint, which can take its place.
    pub fn is_overflowing(&self, store: &Store) -> bool {
        let (None, Some(oldest), Some(newest)) =
            (&self.layers, self.backlog.front(), self.backlog.back())
        else {
            return false;
        };
        let bytes = oldest.block.plaintext().len();
        let (chain, ends_a_checkpoint) = (
            self.budget.stored_bytes + bytes,
            oldest.snapshot.is_some() || self.checkpoint.is_some(),
        );
        let is_past_the_budget = chain > oldest.limit.max(self.budget.limit(store))
            && (bytes > SMALL_BATCH_BYTES || !ends_a_checkpoint);
        // The table may have shrunk since this batch.
        if !is_past_the_budget && self.is_roomy(store, oldest.table_bytes) {
            return false;
        }
        let rule = self.rule(store);
        // A crash can leave the state of this batch, and the running checkpoint has an older one.
        let snapshot = if self.checkpointing { self.room.snapshot_bytes } else { 0 };
        let largest = snapshot.max(rule.table.bytes).max(oldest.table_bytes as u64);
        let is_past_the_ceiling = bytes > 0 && chain as u64 > rule.ceiling(largest);
        // In a volume that is already too full, a checkpoint may fail by a hair, and the deletions with it.
        let is_too_full = rule.chain > rule.ceiling(largest);
        let logged = RoomRule { chain: chain as u64, ..rule };
        (is_past_the_budget || is_past_the_ceiling)
            && rule.rewrite_fits()
            && !(oldest.only_deletes && is_too_full && logged.rewrite_fits())
            // One advance could not cover more.
            && newest.last - oldest.first + 1 < WINDOW
    }

    /// Replaces an overflowing backlog with a checkpoint of `store`, which shows all of it, and an
    /// empty write to carry the hash. Returns that write's counter.
    pub fn skip_the_log(&mut self, ownership: &Ownership, store: &mut Store) -> Option<u64> {
        if self.layers.is_some() {
            return None;
        }
        self.reckon(store);
        let counter = ownership.taken + 1;
        let is_free = self.checkpoint.is_none() && counter <= ownership.window_end();
        (is_free && self.is_overflowing(store)).then(|| {
            self.replace_backlog(counter, store);
            counter
        })
    }

    /// Whether the oldest batch may be logged now, or must wait for a rewrite to get further.
    pub fn may_log_the_oldest(&mut self, store: &Store) -> bool {
        let Some(batch) = self.backlog.front() else { return false };
        let (files, bytes) = (self.files.len(), batch.block.plaintext().len());
        let is_logged = batch.unlogged.is_none();
        let starves_the_spill = bytes > 0
            && self.layers.is_some()
            && self.checkpoint.is_some()
            && self.rule(store).starves_the_spill(bytes as u64);
        match (&self.checkpoint, &mut self.layers) {
            (Some(checkpoint), _) if checkpoint.awaits_record() => true,
            (_, None) if bytes > 0 && self.room.capacity.is_outrun() => false,
            (Some(checkpoint), None) => {
                is_logged && self.budget.has_room(store, files, bytes, checkpoint.share_left())
            }
            (None, None) => true,
            (Some(_), Some(layers)) => {
                let keeps_pace = !has_too_many_files(files) && layers.spill_allows();
                is_logged
                    && keeps_pace
                    && !starves_the_spill
                    && (bytes == 0 || layers.merges_allow(batch.queued, store))
            }
            (None, Some(layers)) => bytes == 0 || layers.merges_allow(batch.queued, store),
        }
    }

    /// It would then end this launch, as it may have ended the last. A quota can hide from the rule.
    fn checkpoint_may_not_fit(&self, store: &Store) -> bool {
        self.writer.is_none() || self.layers.is_none() && self.is_past_its_budget(store)
    }

    fn is_past_its_budget(&self, store: &Store) -> bool {
        !self.budget.has_room(store, self.files.len(), 0, 0.0)
    }

    /// Whether an empty write is needed, since none is queued: to carry a checkpoint's hash or a list of
    /// runs, or to start the checkpoint or the spill that gives back room or memory.
    pub fn wants_a_record(&self, store: &Store, ownership: &Ownership) -> bool {
        if !self.backlog.is_empty() {
            return false;
        }
        let is_all_acked = ownership.acked() >= ownership.taken;
        let has_shrunk = store.encoded_bytes() < self.bytes_before_last_write;
        let can_shrink = self.layers.is_none()
            && !self.checkpointing
            && has_shrunk
            && self.budget.is_nearly_full(store, 0)
            && (is_all_acked || !self.is_past_its_budget(store));
        let may_spill = || ownership.course == Course::Serve && !self.checkpointing;
        let is_due = || self.owes_checkpoint || may_spill() && self.spill_is_due(store);
        // An instance that only reads changes nothing on the disk, but for its group.
        let is_owed = self.writer.is_some() && is_all_acked && is_due();
        (can_shrink || is_owed) && self.rewrite_fits(store)
            || self.room.wants_a_record
            || self.owes_group && ownership.course == Course::Serve
            || self.checkpoint.as_ref().is_some_and(|it| it.awaits_record())
            || self.layers.as_deref().is_some_and(LayerFiles::needs_an_inventory)
    }
}
