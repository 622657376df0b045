//! The owner's files: writes queue up, and each batch becomes one sealed record and one sync.

mod ack_proof;

use super::batch::{BATCH_WRITES, Batch};
use super::boot::DiskCheck;
use super::budget::DiskBudget;
use super::checkpoint::Checkpoint;
use super::layers::{InheritedLayers, LayerFiles};
use super::ownership::Ownership;
use super::replay::Source;
use super::room::VolumeRoom;
use super::short_log::ShortLog;
use super::survey::FileSurvey;
use super::{Output, Outputs};
use crate::disk::{DiskOp, DiskReply, FileKind, FileName, GroupId, Lane};
use crate::format::Keys;
use crate::format::chain::unlogged;
use crate::format::writer::RecordWriter;
use crate::store::{Store, StorePage};
use crate::{Error, SpillLimits};
use ack_proof::AckProofs;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use tallyguard_layout::{Clear, Inventory, Listed, Witness, counter_of};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

/// It takes some milliseconds to give memory back.
const LEAST_FREED_BYTES: usize = 8 << 20;

/// What a lane's outstanding operation is for.
enum Task {
    /// The first record of this log.
    NewLog(FileName),
    Record,
    AckProof,
    /// This log, which proves the last ack of an earlier launch.
    InheritedProof(FileName),
    Piece,
    SpillPiece,
    /// Checking an acked spill's segments, before the files that they replace are removed.
    Proving,
    /// Looking for another volume's files.
    Listing,
    Surveying(Box<FileSurvey>),
    Tidying,
    /// Removing these, which no head can need.
    Removing(Vec<FileName>),
    /// Removing what a checkpoint has replaced. Until then, the other files may grow to this size.
    Freeing {
        limit: usize,
        replaced: Vec<FileName>,
    },
    Repairing,
}

pub(super) struct Log {
    keys: Keys,
    group: Option<GroupId>,
    /// The head names another group, or none. Until a record names ours, dropped hosts can still get writes acked.
    pub owes_group: bool,
    /// The counter of the last claim, or of a later pulse that stands in for it.
    epoch: u64,
    pub backlog: VecDeque<Batch>,
    pub backlog_bytes: usize,
    /// The digest of the last record that was sealed.
    tip: Digest,
    /// None until the first write after the claim.
    pub writer: Option<Box<RecordWriter>>,
    proofs: AckProofs,
    /// What the tip rests on, beside that log.
    listed: Vec<Listed>,
    /// The last of those, until the first record is sealed.
    short_log: Option<Box<ShortLog>>,
    /// The volume's own logs and checkpoints that the head needs or may need: never a successor's.
    pub files: Vec<FileName>,
    /// The volume's own that no head can ever need. They go before anything more is written.
    dead: Vec<FileName>,
    /// The boot found some of those that are more than the proof of an ack.
    found_leftovers: bool,
    /// These cut off what earlier instances wrote past their last acks. They go first too.
    trims: Vec<DiskOp>,
    pub budget: DiskBudget,
    pub room: VolumeRoom,
    pub spills: SpillLimits,
    timeout: Duration,
    /// From the first spill on. It then sets the pace, and the budget only counts.
    pub layers: Option<Box<LayerFiles>>,
    /// The length of the last list of runs.
    pub list_bytes: usize,
    pub bytes_before_last_write: usize,
    /// The most that the table has had since the disk was last told that it has shrunk, and whether to tell it.
    pub most_bytes: usize,
    pub has_shrunk: bool,
    /// From the snapshot until the files that it replaces are let go.
    pub checkpointing: bool,
    /// Deletions went before one, or the state came from one that may be only in the host's cache.
    pub owes_checkpoint: bool,
    pub checkpoint: Option<Box<Checkpoint>>,
    /// The tip's record is synced, and has not been given out for an advance.
    tip_is_synced: bool,
    pub tip_only_deletes: bool,
    /// It frees as much as it logs, or is the launch's first. So no run of small deletions blocks one.
    pub tip_may_fill_the_disk: bool,
    /// The volume had no files at its boot, so another may have booted in this directory too.
    may_be_shared: bool,
    /// A log that exists, and that no advance has named.
    unannounced: Option<FileName>,
    /// The last checkpoint that no replay of the older files can reach.
    unlogged_checkpoint: Option<FileName>,
    /// A healing's checkpoint has yet to replace the damaged files. No other write goes before that.
    is_starting_afresh: bool,
    /// A close has had the files read through, and nothing has been logged since.
    is_reread: bool,
    main: Option<Task>,
    background: Option<Task>,
}

impl Log {
    pub fn new(boot: &mut DiskCheck, claimed: &Record) -> Self {
        // Segments and stores always leave room for a checkpoint.
        let may_lack_room = boot.group.is_none() && !boot.loaded.store.runs().is_layered();
        let short_log = boot.loaded.short_log.take().filter(|_| may_lack_room);
        let DiskCheck { loaded, findings, group, options, .. } = &*boot;
        let (epoch, own_files, segments) = (claimed.epoch, &findings.own, loaded.segments());
        // In a directory with no state, they may be those of another volume that has just booted there.
        let stillborn = findings.stillborn.iter().filter(|_| !loaded.sources.is_empty());
        let is_listed = |file: &FileName| segments.binary_search_by_key(file, |it| it.file).is_ok();
        let earlier = own_files.iter().chain(stillborn);
        let earlier = earlier.filter(|file| file.counter < epoch && !is_listed(file));
        let doubtful = loaded.doubtful_checkpoint();
        let fallback = doubtful.map(|checkpoint| replaced_by(checkpoint, own_files));
        let is_fallback = |file: &FileName| {
            !file.is_segment() && fallback.as_ref().is_some_and(|range| range.contains(file))
        };
        let (files, dead): (Vec<FileName>, Vec<_>) =
            earlier.partition(|file| loaded.may_need(**file) || is_fallback(file));
        let stored_bytes = loaded.sources.iter().map(|source| source.used.length() as usize).sum();
        let mut budget = DiskBudget::new(options.checkpoint_after, stored_bytes, loaded.log_bytes);
        budget.has_uncounted_files =
            files.iter().any(|it| fallback.as_ref().is_some_and(|kept| kept.contains(it)));
        let chain =
            loaded.sources.iter().map(|source| (source.listed().file, source.used.length()));
        let lengths = chain.chain(segments.iter().map(|it| (it.file, it.length)));
        let room = VolumeRoom::new(lengths, group.is_some());
        let spills = if group.is_some() { options.spills.with_copies() } else { options.spills };
        let inherited =
            InheritedLayers { listed: &segments, are_unread: boot.leaves_segments_unread() };
        let stored_group = loaded.inventory.as_ref().and_then(|inventory| inventory.group);
        let timeout = options.timeout;
        let layers = || LayerFiles::new(spills, timeout, group.is_some(), inherited, &loaded.store);
        Self {
            keys: boot.keys.clone(),
            group: *group,
            owes_group: group.map(|it| it.hash) != stored_group.map(|it| it.hash)
                && !(loaded.sources.is_empty() && Bug::EmptyVolumeNamesNoGroup.is_planted()),
            spills,
            timeout,
            layers: loaded.store.runs().is_layered().then(layers),
            epoch,
            // Left to itself it would grow to four, which most volumes never need.
            backlog: VecDeque::with_capacity(1),
            backlog_bytes: 0,
            tip: claimed.digest,
            writer: None,
            proofs: AckProofs::inherited(boot, claimed),
            listed: loaded.sources.iter().map(Source::listed).collect(),
            short_log,
            files,
            found_leftovers: dead.iter().any(|it| !findings.empty_logs.contains(it)),
            dead,
            trims: loaded.trims(group.is_none()).collect(),
            budget,
            room,
            list_bytes: 0,
            bytes_before_last_write: 0,
            most_bytes: 0,
            has_shrunk: false,
            checkpointing: false,
            owes_checkpoint: doubtful.is_some(),
            checkpoint: None,
            tip_is_synced: false,
            tip_only_deletes: false,
            tip_may_fill_the_disk: false,
            may_be_shared: loaded.sources.is_empty(),
            unannounced: None,
            unlogged_checkpoint: None,
            is_starting_afresh: false,
            is_reread: false,
            main: None,
            background: None,
        }
    }

    pub fn tip(&self) -> Digest {
        self.tip
    }

    pub fn keys_and_files(&self) -> (&Keys, &[FileName]) {
        (&self.keys, &self.files)
    }

    /// The owner has claimed again, which makes dead all of its files that the head does not list.
    /// Returns whether the state in memory rests on none of those.
    pub fn begin_epoch(&mut self, ownership: &Ownership, is_idle: bool, store: &mut Store) -> bool {
        self.epoch = ownership.epoch();
        if is_idle {
            self.count_on_from(self.epoch);
        }
        self.layers.as_mut().is_none_or(|layers| layers.begin_epoch(ownership.acked(), store))
    }

    /// The mesh has reached `counter` with no write, so the next one starts a log. The log must be idle.
    pub fn count_on_from(&mut self, counter: u64) {
        self.epoch = counter;
        self.listed.extend(self.writer.take().map(|writer| writer.listed(self.tip)));
        self.end_before_the_proofs();
    }

    /// Whether an earlier launch has left files that go before the next record, and so may make room.
    pub fn has_leftovers(&self) -> bool {
        self.found_leftovers && !self.dead.is_empty()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    pub fn is_idle(&self) -> bool {
        let layers_are_idle = self.layers.as_deref().is_none_or(LayerFiles::is_idle);
        self.backlog.is_empty() && !self.checkpointing && self.disk_is_idle() && layers_are_idle
    }

    pub fn disk_is_idle(&self) -> bool {
        let merges_are_idle = self.layers.as_deref().is_none_or(LayerFiles::disk_is_idle);
        self.main.is_none() && self.background.is_none() && merges_are_idle
    }

    /// Whether writes wait for a checkpoint, a spill or a merge, and not just for the log.
    pub fn holds_back_writes(&self) -> bool {
        let has_waiting = self.tip_is_synced || !self.backlog.is_empty();
        has_waiting && self.main.is_none() && (self.checkpoint.is_some() || self.layers.is_some())
    }

    /// That of a spill is empty, since the table is frozen instead.
    pub fn take_snapshot(&mut self, store: &mut Store) -> Vec<StorePage> {
        if self.layers.is_some() || self.spill_is_due(store) {
            store.freeze();
            let (spills, timeout, has_copies) = (self.spills, self.timeout, self.group.is_some());
            let new =
                || LayerFiles::new(spills, timeout, has_copies, InheritedLayers::default(), store);
            self.layers.get_or_insert_with(new).note_freeze(store);
        }
        (self.checkpointing, self.owes_checkpoint) = (true, false);
        self.room.snapshot_bytes = store.encoded_bytes() as u64;
        self.budget.bytes_since_snapshot = 0;
        self.budget.records_since_snapshot = 0;
        store.snapshot()
    }

    pub fn replace_backlog(&mut self, counter: u64, store: &mut Store) {
        self.backlog = VecDeque::from([Batch {
            snapshot: Some(self.take_snapshot(store)),
            unlogged: Some(unlogged(self.tip, counter - 1)),
            ..Batch::empty(counter, counter)
        }]);
        self.backlog_bytes = 0;
    }

    /// Starts what the disk is free for.
    pub fn drive(&mut self, ownership: &Ownership, store: &mut Store, out: &mut Outputs) {
        let acked = ownership.acked();
        self.reckon(store);
        let writes = (!self.is_starting_afresh, self.backlog_bytes);
        if let Some(layers) = &mut self.layers
            && let Some(op) = layers.drive(&self.keys, ownership, writes, store)
        {
            self.room.capacity.begin(Lane::Merge, &op);
            out.push_back(Output::Disk(Lane::Merge, op));
        }
        if self.main.is_none() && !self.backlog.is_empty() && !self.tip_is_synced {
            if self.keep_the_inherited_proof(store) {
                self.leave_the_inherited_proof(out);
            } else if !self.dead.is_empty() {
                self.remove_dead(out);
            } else if let Some(trim) = self.trims.pop() {
                self.submit(Lane::Main, Task::Tidying, trim, out);
            } else if let Some(batch) = self.next_batch(ownership.window_end(), store) {
                let (task, append) = self.seal(batch, acked, store);
                self.submit(Lane::Main, task, append, out);
            }
        }
        if self.background.is_none()
            && let Some((task, op)) = self.continue_checkpoint(acked, store)
        {
            self.submit(Lane::Background, task, op, out);
        }
    }

    /// Returns whether there are any to remove. The main lane must be free.
    pub fn remove_dead(&mut self, out: &mut Outputs) -> bool {
        let dead = std::mem::take(&mut self.dead);
        let has_any = !dead.is_empty();
        if has_any {
            self.submit(Lane::Main, Task::Removing(dead.clone()), DiskOp::Remove(dead), out);
        }
        has_any
    }

    fn checkpoint_holds_back_tip(&self) -> bool {
        self.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.holds_back_its_record())
    }

    /// Starts the checkpoint that the oldest batch brings, and takes that batch if it need not wait.
    fn next_batch(&mut self, window_end: u64, store: &Store) -> Option<Batch> {
        let fits = !self.is_overflowing(store);
        let batch = self.backlog.front_mut().filter(|batch| fits && batch.last <= window_end)?;
        if self.is_starting_afresh && batch.unlogged.is_none() {
            return None;
        }
        let bytes = batch.block.plaintext().len();
        if let Some(Task::Freeing { limit, .. }) = self.background
            && self.budget.stored_bytes + bytes > limit
        {
            return None;
        }
        if let Some(pages) = batch.snapshot.take() {
            let ended = self.writer.take();
            self.listed.extend(ended.map(|writer| writer.listed(self.tip)));
            let file = FileName { counter: batch.first, kind: FileKind::Log }.its_checkpoint();
            let digest = batch.unlogged.unwrap_or(self.tip);
            self.layers.iter_mut().for_each(|layers| layers.begin_spill(store));
            let checkpoint = match self.layers {
                Some(_) => Checkpoint::after_a_spill(&self.keys, file, digest),
                None => Checkpoint::new(&self.keys, file, digest, pages),
            };
            self.files.push(file);
            self.unlogged_checkpoint = batch.unlogged.map(|_| file).or(self.unlogged_checkpoint);
            self.checkpoint = Some(Box::new(checkpoint));
        }
        let may_go = self.may_log_the_oldest(store);
        self.checkpoint.iter_mut().filter(|_| !may_go).for_each(|checkpoint| checkpoint.hurry());
        self.backlog.pop_front_if(|_| may_go)
    }

    fn seal(&mut self, batch: Batch, acked: u64, store: &Store) -> (Task, DiskOp) {
        let Batch { first, last, mut block, unlogged, only_deletes, only_frees, .. } = batch;
        (self.tip, self.is_reread) = (unlogged.unwrap_or(self.tip), false);
        let entry_bytes = block.plaintext().len();
        self.backlog_bytes -= entry_bytes;
        // Its file stays until the next checkpoint or the next launch.
        let is_plain = self.checkpoint.is_none() && unlogged.is_none();
        let (mut proved, claimed) = ((acked > self.epoch).then_some(acked), counter_of(self.tip));
        let may_take_over = is_plain && Clear::can_name(last, claimed);
        if let Some(short) = self.short_log.take().filter(|_| may_take_over) {
            // The header no longer proves that the claimed state was acked, so the record must.
            (self.tip, block, proved) = (short.from, short.followed_by(&block), Some(claimed));
            self.listed.pop();
        }
        self.tip_only_deletes = only_deletes;
        self.tip_may_fill_the_disk = only_frees || only_deletes && first == self.epoch + 1;
        self.proofs.note_record(acked);
        let inventory = self.inventory_at(last, acked, entry_bytes == 0, store);
        let runs = inventory.as_ref().map(|_| store.runs().encode()).unwrap_or_default();
        self.list_bytes = if inventory.is_some() { runs.len() } else { self.list_bytes };
        let clear = Clear { counter: last, acked: proved, inventory };
        let mut task = Task::Record;
        let writer = self.writer.get_or_insert_with(|| {
            let log = FileName { counter: first, kind: FileKind::Log };
            task = Task::NewLog(log);
            self.files.push(log);
            Box::new(RecordWriter::create(&self.keys, log, self.tip))
        });
        let before = writer.flushed_bytes();
        let append = writer.append(&mut self.tip, &clear, block, &runs);
        let bytes = writer.flushed_bytes() - before;
        self.budget.stored_bytes += bytes;
        if let Some(layers) = &mut self.layers {
            self.budget.bytes_since_snapshot += layers.weight_of_lists(bytes - entry_bytes);
            layers.note_logged(entry_bytes, store);
        }
        (task, append)
    }

    /// The record that ends at `counter` has one if it starts a log, or the files in use have changed.
    /// So has one that `is_empty`, or stores would take it for the proof of an ack.
    fn inventory_at(
        &mut self,
        counter: u64,
        acked: u64,
        is_empty: bool,
        store: &Store,
    ) -> Option<Inventory> {
        let has_merged = self.layers.as_deref().is_some_and(LayerFiles::needs_an_inventory);
        let unfinished = match self.checkpoint.as_mut().and_then(|it| it.record_at(counter)) {
            Some(checkpoint) => {
                self.listed = vec![checkpoint];
                None
            }
            None if self.writer.is_some() && !has_merged && !is_empty => return None,
            None => self.checkpoint.as_ref().map(|checkpoint| checkpoint.file.counter),
        };
        let segment = self.layers.as_ref().and_then(|layers| layers.unfinished().min());
        let mark = match Bug::MarkIsTheRecordsCounter.is_planted() {
            false => segment.into_iter().chain(unfinished).fold(acked, u64::min),
            true => counter,
        };
        let mut files = self.listed.clone();
        files.pop_if(|it| it.file.kind == FileKind::Log && Bug::InventoryForgetsALog.is_planted());
        if let Some(layers) = &mut self.layers {
            files.extend(layers.list_at(counter, store));
            files.sort_unstable_by_key(|listed| listed.file);
        }
        self.owes_group = false;
        Some(Inventory { files, mark, group: self.group })
    }

    fn continue_checkpoint(&mut self, acked: u64, store: &mut Store) -> Option<(Task, DiskOp)> {
        // No record could carry its hash, and one of the newer state needs its room.
        let is_in_vain = self.checkpoint.is_some() && self.is_overflowing(store);
        if let Some(vain) = self.checkpoint.take_if(|it| is_in_vain && it.is_disposable()) {
            self.checkpointing = false;
            self.files.retain(|file| *file != vain.file);
            return Some((Task::Removing(vec![vain.file]), DiskOp::Remove(vec![vain.file])));
        }
        if let Some(layers) = self.layers.as_mut().filter(|_| self.checkpoint.is_some()) {
            let piece = layers.continue_spill(&self.keys, acked.max(self.epoch), store);
            if store.frozen_tables() > 0 {
                return piece.map(|piece| (Task::SpillPiece, piece));
            }
        }
        if let Some(piece) = self.checkpoint.as_mut()?.next_piece() {
            return Some((Task::Piece, piece));
        }
        self.checkpoint.as_ref().filter(|it| it.is_acked(acked))?;
        if let Some(layers) = self.layers.as_deref().filter(|it| !it.spill_is_proven()) {
            return layers.check_the_spill().map(|check| (Task::Proving, check));
        }
        let done = self.checkpoint.take()?;
        self.checkpointing = false;
        let live = store.encoded_bytes();
        // After a spill, the next table uses the memory.
        if self.layers.is_none() && self.most_bytes > live + LEAST_FREED_BYTES.max(live / 4) {
            (self.most_bytes, self.has_shrunk) = (live, true);
        }
        let logged = self.writer.as_deref().map_or(0, RecordWriter::flushed_bytes);
        let room = if self.layers.is_some() { usize::MAX } else { self.budget.room_left(store) };
        self.budget.logged_beside_checkpoint = logged;
        self.budget.stored_bytes = done.flushed_bytes + logged;
        (self.budget.inherited_bytes, self.budget.has_uncounted_files) = (0, false);
        let replaced: Vec<_> = self.files.extract_if(.., |old| *old < done.file).collect();
        let limit = self.budget.stored_bytes.saturating_add(room);
        Some((Task::Freeing { limit, replaced: replaced.clone() }, DiskOp::Remove(replaced)))
    }

    /// Looks for damage, unless a checkpoint's appends are doing so.
    pub fn check(&mut self, store: &mut Store, out: &mut Outputs) {
        self.room.capacity.ask_again();
        self.layers.iter_mut().for_each(|layers| layers.check(store));
        if self.background.is_none() {
            self.submit(Lane::Background, Task::Tidying, DiskOp::Check { is_thorough: false }, out);
        }
    }

    /// Tidies the open log, and then has the files read through, while they can still be healed.
    /// The log must be idle.
    pub fn close(&mut self, out: &mut Outputs) {
        if let Some(writer) = self.writer.take() {
            let ended @ Listed { file, length, .. } = writer.listed(self.tip);
            self.listed.push(ended);
            self.submit(Lane::Background, Task::Tidying, DiskOp::Trim { file, length }, out);
        } else if !std::mem::replace(&mut self.is_reread, true)
            && !Bug::CloseRereadsNothing.is_planted()
        {
            self.submit(Lane::Background, Task::Tidying, DiskOp::Check { is_thorough: true }, out);
        }
    }

    /// Removes the files of a destroyed volume. The log must be idle.
    pub fn remove_all(&mut self, store: &Store, out: &mut Outputs) {
        self.writer = None;
        let segments = self.layers.take().into_iter().flat_map(|layers| layers.into_files(store));
        let files: Vec<_> =
            self.files.drain(..).chain(self.dead.drain(..)).chain(segments).collect();
        if !files.is_empty() {
            self.submit(Lane::Background, Task::Tidying, DiskOp::Remove(files), out);
        }
    }

    /// After a failure, removes what this instance made in vain. Returns whether that is done.
    pub fn abandon(&mut self, out: &mut Outputs) -> bool {
        if self.disk_is_idle() {
            let checkpoint = self.checkpoint.take().filter(|it| it.is_disposable());
            let files = checkpoint.map(|it| it.file).into_iter().chain(self.unannounced.take());
            let segments = self.layers.iter_mut().flat_map(|layers| layers.take_unfinished());
            let files: Vec<_> = files.chain(segments).collect();
            if !files.is_empty() {
                self.submit(Lane::Background, Task::Tidying, DiskOp::Remove(files), out);
            }
        }
        self.disk_is_idle()
    }

    fn submit(&mut self, lane: Lane, task: Task, op: DiskOp, out: &mut Outputs) {
        *self.task(lane) = Some(task);
        self.room.capacity.begin(lane, &op);
        out.push_back(Output::Disk(lane, op));
    }

    /// Has the disk write the boot's files afresh. Writes wait for that, and reads do not.
    pub fn repair(&mut self, out: &mut Outputs) {
        self.submit(Lane::Main, Task::Repairing, DiskOp::Repair, out);
    }

    /// Takes the end of an operation that may not have been done, and on which nothing will rest.
    pub fn cancel(&mut self, lane: Lane) {
        match self.task(lane).take() {
            Some(Task::NewLog(log)) => self.unannounced = Some(log),
            Some(Task::Removing(files)) => self.dead.extend(files),
            Some(Task::Freeing { replaced, .. }) => self.files.extend(replaced),
            _ => {}
        }
    }

    /// Drops all work on the damaged files, and finds those that no head can need. The disk must be idle,
    /// and every advance acked.
    pub fn give_up_files(&mut self, acked: u64, store: &mut Store, out: &mut Outputs) {
        if let Some(layers) = &mut self.layers {
            layers.give_up(Lane::Background, store, None);
            // Whatever damaged the logs may have reached segments too.
            layers.check(store);
        }
        let unfinished = self.checkpoint.take().filter(|it| !it.is_acked(acked)).map(|it| it.file);
        let in_vain = [unfinished, self.unannounced.take()];
        self.dead.extend(self.files.extract_if(.., |file| in_vain.contains(&Some(*file))));
        let oldest = self.unlogged_checkpoint.take().filter(|it| self.files.contains(it));
        let is_dead = |file| Some(file) < oldest || Bug::HealingRemovesFirst.is_planted();
        self.dead.extend(self.files.extract_if(.., |file| is_dead(*file)));
        (self.writer, self.tip_is_synced) = (None, false);
        self.trims.clear();
        // The next attempt may use those files' names, since no advance has named their counters.
        self.keys.renew_salts();
        self.submit(Lane::Main, Task::Tidying, DiskOp::StartAfresh, out);
    }

    /// Replaces the backlog with a checkpoint of `store`, whose record has `counter`. If the writes that
    /// were `taken` go past that, empty records then bring the head up to them.
    pub fn start_afresh(&mut self, counter: u64, taken: u64, store: &mut Store) {
        self.replace_backlog(counter, store);
        let firsts = (counter + 1..=taken).step_by(BATCH_WRITES as usize);
        self.backlog.extend(firsts.map(|it| Batch::empty(it, taken.min(it + BATCH_WRITES - 1))));
        self.is_starting_afresh = true;
    }

    pub fn is_starting_afresh(&self) -> bool {
        self.is_starting_afresh
    }

    /// For a close or a destroy, whose spill has met a shortage. Returns whether the logs have all that it would
    /// write, so that it is left to the next launch.
    pub fn leave_the_spill(&mut self, store: &mut Store) -> bool {
        let (Some(Task::SpillPiece), Some(layers)) = (&self.background, &mut self.layers) else {
            return false;
        };
        let is_logged = |it: &mut Box<Checkpoint>| Some(it.file) != self.unlogged_checkpoint;
        let Some(unmade) = self.checkpoint.take_if(is_logged) else { return false };
        layers.rest_the_spill(store);
        self.files.retain(|file| *file != unmade.file);
        (self.background, self.checkpointing) = (None, false);
        true
    }

    /// Returns whether the failure ends the instance. It `may_wait` if the host may yet give what was lacking.
    pub fn disk_failed(&mut self, lane: Lane, may_wait: bool, store: &mut Store) -> bool {
        match (self.task(lane).take(), &mut self.layers) {
            (Some(Task::SpillPiece), Some(layers)) if may_wait => {
                layers.rest_the_spill(store);
                false
            }
            (Some(Task::Proving), Some(layers)) if may_wait => {
                layers.rest_the_upkeep();
                false
            }
            (task, _) => !matches!(task, Some(Task::Repairing)),
        }
    }

    /// Returns whether the tip has just become durable, so that it may be advanced to.
    pub fn disk_done(
        &mut self,
        lane: Lane,
        reply: DiskReply,
        out: &mut Outputs,
    ) -> Result<bool, Error> {
        self.tip_is_synced |= self.finish_task(lane, reply, out)?;
        Ok(!self.checkpoint_holds_back_tip() && std::mem::take(&mut self.tip_is_synced))
    }

    /// Returns whether the tip's own record has just become durable.
    fn finish_task(
        &mut self,
        lane: Lane,
        reply: DiskReply,
        out: &mut Outputs,
    ) -> Result<bool, Error> {
        let task = self.task(lane).take();
        match (&task, &mut self.layers) {
            (Some(Task::NewLog(log)), _) => self.unannounced = Some(*log),
            (Some(Task::Freeing { .. }), Some(layers)) => layers.note_spill_end(),
            _ => {}
        }
        if let Some(Task::NewLog(_) | Task::Record) = task {
            self.check_room_taken(&reply)?;
        }
        match (task, reply) {
            (Some(Task::NewLog(_)), _) => {
                // Each of two volumes writes before it looks, so at least one sees the other.
                if self.may_be_shared {
                    self.submit(
                        lane,
                        Task::Listing,
                        DiskOp::List { head: Digest::EMPTY, is_recovered: false },
                        out,
                    );
                }
                Ok(!self.may_be_shared)
            }
            (Some(Task::Record), _) => Ok(true),
            (Some(Task::InheritedProof(log)), _) => {
                self.note_the_inherited_proof(log);
                Ok(false)
            }
            (Some(Task::Piece), _) => {
                self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.piece_synced());
                Ok(false)
            }
            (Some(Task::Proving), reply) => {
                self.layers.iter_mut().for_each(|layers| layers.spill_is_checked(&reply));
                Ok(false)
            }
            (Some(Task::SpillPiece), _) => {
                self.layers.iter_mut().for_each(|layers| layers.spill_piece_synced());
                Ok(false)
            }
            (Some(Task::Listing), DiskReply::Files(mut files)) => {
                files.retain(|file| !self.files.contains(file) && !file.is_segment());
                self.continue_survey(FileSurvey::new(files, u64::MAX, Witness::default()), out)
            }
            (Some(Task::Surveying(mut survey)), DiskReply::Bytes(bytes)) => {
                survey.take(&self.keys, bytes);
                self.continue_survey(survey, out)
            }
            (Some(Task::Listing | Task::Surveying(_)), _) => Err(Error::wrong_disk_reply()),
            (Some(Task::Freeing { .. }), _) => {
                self.is_starting_afresh = false;
                Ok(false)
            }
            (
                Some(Task::AckProof | Task::Tidying | Task::Removing(_) | Task::Repairing) | None,
                _,
            ) => Ok(false),
        }
    }

    fn continue_survey(
        &mut self,
        mut survey: Box<FileSurvey>,
        out: &mut Outputs,
    ) -> Result<bool, Error> {
        let Some(read) = survey.next_read() else {
            self.may_be_shared = false;
            return survey.findings.check_unshared(0).map(|()| true);
        };
        self.submit(Lane::Main, Task::Surveying(survey), read, out);
        Ok(false)
    }

    /// The tip, for an advance to name. Its log must stay from now on.
    pub fn announce(&mut self) -> Digest {
        self.unannounced = None;
        self.tip
    }

    fn task(&mut self, lane: Lane) -> &mut Option<Task> {
        match lane {
            Lane::Main => &mut self.main,
            Lane::Background => &mut self.background,
            Lane::Merge => unreachable!("the layers keep their own lane"),
        }
    }
}

/// The files that `checkpoint` was to replace: those from the checkpoint before it, if there is one.
fn replaced_by(checkpoint: FileName, files: &[FileName]) -> Range<FileName> {
    let earlier = files.iter().filter(|it| it.kind == FileKind::Checkpoint && **it < checkpoint);
    earlier.max().copied().unwrap_or(FileName { counter: 0, kind: FileKind::Log })..checkpoint
}
