//! The owner's files: writes queue up, and each batch becomes one sealed record and one sync.

use super::boot::Verified;
use super::checkpoint::Checkpoint;
use super::{Output, Outputs};
use crate::disk::{DiskOp, FileKind, FileName, Lane};
use crate::format::Keys;
use crate::format::chain::Trailer;
use crate::format::entry::Entry;
use crate::format::file::{Block, Writer};
use crate::store::{Page, Store};
use std::collections::VecDeque;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::WINDOW;

/// A batch takes no more writes once it has this many bytes, or this many writes.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_WRITES: u64 = WINDOW / 4;
/// A checkpoint costs a few syncs, so a busy volume waits for one record for each this many
/// bytes of [`crate::Options::checkpoint_after`], unless its log is already far past that.
const BYTES_A_RECORD: usize = 128;
const FAR_PAST: usize = 256;
/// Each launch that writes adds a log. Past this many files, a checkpoint sweeps them up.
const MAX_LOOSE_FILES: usize = 8;

/// Writes that are in memory and not yet sealed.
struct Batch {
    first: u64,
    last: u64,
    block: Block,
    /// The state before `first`, if a checkpoint and a new log are to start there.
    snapshot: Option<Vec<Page>>,
}

impl Batch {
    fn is_open(&self) -> bool {
        let small = self.block.plaintext().len() < BATCH_BYTES;
        small && self.last - self.first + 1 < BATCH_WRITES
    }
}

pub(super) struct Log {
    keys: Keys,
    backlog: VecDeque<Batch>,
    backlog_bytes: usize,
    /// The digest of the last record that was sealed.
    tip: Digest,
    /// None until the first write after the claim.
    writer: Option<Writer>,
    /// Those that were there before the claim and those made since: never a successor's.
    files: Vec<FileName>,
    bytes_since_snapshot: usize,
    records_since_snapshot: usize,
    checkpoint_after: usize,
    /// From the snapshot until the files that it replaces are let go.
    checkpointing: bool,
    checkpoint: Option<Box<Checkpoint>>,
    main_busy: bool,
    background_busy: bool,
}

impl Log {
    pub fn new(keys: Keys, boot: &mut Verified, checkpoint_after: usize) -> Self {
        let mut files = std::mem::take(&mut boot.files);
        files.retain(|file| file.counter < boot.record.epoch);
        Self {
            keys,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            tip: boot.record.digest,
            writer: None,
            files,
            bytes_since_snapshot: boot.loaded.log_bytes,
            records_since_snapshot: 0,
            checkpoint_after,
            checkpointing: false,
            checkpoint: None,
            main_busy: false,
            background_busy: false,
        }
    }

    pub fn tip(&self) -> Digest {
        self.tip
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    pub fn is_idle(&self) -> bool {
        self.backlog.is_empty() && !(self.main_busy || self.background_busy || self.checkpointing)
    }

    /// Queues write `counter`, which `store` does not show yet.
    pub fn push<'a>(
        &mut self,
        counter: u64,
        entries: impl Iterator<Item = Entry<'a>> + Clone,
        store: &Store,
    ) {
        let length: usize = entries.clone().map(|entry| entry.encoded_len()).sum();
        let snapshot = self.checkpoint_is_due(store).then(|| {
            self.checkpointing = true;
            (self.bytes_since_snapshot, self.records_since_snapshot) = (0, 0);
            store.snapshot()
        });
        let open = self.backlog.pop_back_if(|batch| batch.is_open() && snapshot.is_none());
        let mut batch = open.unwrap_or_else(|| {
            self.records_since_snapshot += 1;
            let block = Block::with_capacity(length + Trailer::SHORT_LEN);
            Batch { first: counter, last: counter, block, snapshot }
        });
        batch.last = counter;
        entries.for_each(|entry| entry.append_to(batch.block.buffer()));
        self.backlog_bytes += length;
        self.bytes_since_snapshot += length;
        self.backlog.push_back(batch);
    }

    fn checkpoint_is_due(&self, store: &Store) -> bool {
        let (bytes, floor) = (self.bytes_since_snapshot, self.checkpoint_after);
        let outgrown = bytes > store.live_bytes().max(floor);
        let worth_it =
            self.records_since_snapshot >= floor / BYTES_A_RECORD || bytes / FAR_PAST > floor;
        !self.checkpointing && (outgrown && worth_it || self.files.len() > MAX_LOOSE_FILES)
    }

    /// Starts what the disk is free for.
    pub fn drive(&mut self, acked: u64, out: &mut Outputs) {
        // A claim jumps over one window, so a counter past it could label two states.
        let within_window = |batch: &mut Batch| batch.last <= acked + WINDOW;
        if !self.main_busy
            && let Some(batch) = self.backlog.pop_front_if(within_window)
        {
            let append = self.seal(batch);
            self.submit(Lane::Main, append, out);
        }
        if !self.background_busy
            && let Some(op) = self.continue_checkpoint(acked)
        {
            self.submit(Lane::Background, op, out);
        }
    }

    fn seal(&mut self, Batch { first, last, mut block, snapshot }: Batch) -> DiskOp {
        self.backlog_bytes -= block.plaintext().len();
        let log = FileName { counter: first, kind: FileKind::Log };
        if let Some(pages) = snapshot {
            let checkpoint = Checkpoint::new(&self.keys, log.its_checkpoint(), self.tip, pages);
            self.files.push(checkpoint.file);
            (self.checkpoint, self.writer) = (Some(Box::new(checkpoint)), None);
        }
        let writer = self.writer.get_or_insert_with(|| {
            self.files.push(log);
            Writer::create(&self.keys, log, self.tip)
        });
        let fingerprint = self.checkpoint.as_mut().and_then(|it| it.record_at(last));
        Trailer { fingerprint, counter: last }.append_to(block.buffer());
        self.tip = self.keys.extend(self.tip, last, block.plaintext());
        writer.seal(block);
        writer.flush()
    }

    /// Whether a checkpoint's fingerprint is ready, and no write is queued that could carry it.
    pub fn wants_a_record(&self) -> bool {
        self.backlog.is_empty() && self.checkpoint.as_ref().is_some_and(|it| it.awaits_record())
    }

    fn continue_checkpoint(&mut self, acked: u64) -> Option<DiskOp> {
        self.checkpoint.as_mut()?.next_piece().or_else(|| {
            let file = self.checkpoint.take_if(|it| it.is_acked(acked))?.file;
            self.checkpointing = false;
            Some(DiskOp::Remove(self.files.extract_if(.., |old| *old < file).collect()))
        })
    }

    /// Tidies the open log, if there is one. The log must be idle.
    pub fn close(&mut self, out: &mut Outputs) {
        if let Some(writer) = self.writer.take() {
            self.submit(Lane::Background, writer.trim(), out);
        }
    }

    /// Removes the files of a destroyed volume. The log must be idle.
    pub fn remove_all(&mut self, out: &mut Outputs) {
        self.writer = None;
        let files = std::mem::take(&mut self.files);
        self.submit(Lane::Background, DiskOp::Remove(files), out);
    }

    fn submit(&mut self, lane: Lane, op: DiskOp, out: &mut Outputs) {
        *self.busy(lane) = true;
        out.push_back(Output::Disk(lane, op));
    }

    /// Returns whether `lane` had an operation outstanding.
    pub fn disk_done(&mut self, lane: Lane) -> bool {
        std::mem::take(self.busy(lane))
    }

    fn busy(&mut self, lane: Lane) -> &mut bool {
        match lane {
            Lane::Main => &mut self.main_busy,
            Lane::Background => &mut self.background_busy,
        }
    }
}
