//! Leaves proof of the last ack, so that a boot notices a recovery which has lost only that write.
//!
//! Only a later record can name an ack. So an owner that idles or closes appends an *ack proof*, which is a record
//! with no entries and no inventory. It takes a counter, but no advance names it, so a copy that was taken just after
//! the ack still boots. The next write follows it in the chain.
//!
//! An owner that is killed leaves none. With one copy, the next launch that idles or closes before it writes makes up
//! for that, with a log that has only a header. So does a first write, before it removes unacked records that were the
//! only proof. Stores remember each ack that they read instead.

use super::{Log, Task};
use crate::disk::{DiskOp, FileKind, FileName, Lane};
use crate::format::file::Block;
use crate::format::writer::RecordWriter;
use crate::instance::Outputs;
use crate::instance::boot::DiskCheck;
use crate::instance::ownership::{Course, Ownership};
use crate::store::Store;
use tallyguard_layout::{Clear, Listed, counter_of};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::Record;

#[derive(Default)]
pub(super) struct AckProofs {
    /// The last ack that a record names.
    proved: u64,
    /// The log up to its last write, while only proofs follow that.
    last_write: Option<Listed>,
    inherited: InheritedAck,
    /// The log with only a header that proves that ack, until the first record.
    inherited_log: Option<FileName>,
    /// Only records that were never acked prove it.
    is_in_leftovers: bool,
}

/// What is owed to the ack of the state that the boot found.
#[derive(Default, PartialEq, Eq)]
enum InheritedAck {
    #[default]
    Nothing,
    Proof,
    /// Unless the last attempt succeeds, the next comes after an idle second, or at the close.
    AnotherAttempt,
}

impl AckProofs {
    pub fn inherited(boot: &DiskCheck, claimed: &Record) -> Self {
        let DiskCheck { loaded, findings, group: None, is_proved, .. } = boot else {
            return Self::default();
        };
        let is_past_the_head = |log: &FileName| log.counter > counter_of(claimed.digest);
        let inherited_log = findings.empty_logs.iter().copied().find(is_past_the_head);
        // A launch that only reads leaves a volume of an earlier format as it is.
        let may_prove = loaded.inventory.is_some();
        let is_kept = inherited_log.is_some() || loaded.sources.iter().any(|it| it.ends_in_a_proof);
        Self {
            inherited: if may_prove && !is_proved {
                InheritedAck::Proof
            } else {
                InheritedAck::Nothing
            },
            inherited_log,
            is_in_leftovers: may_prove && *is_proved && !is_kept,
            ..Self::default()
        }
    }

    /// A record of writes has been sealed, which names `acked`.
    pub fn note_record(&mut self, acked: u64) {
        *self = Self { proved: acked, ..Self::default() };
    }
}

impl Log {
    /// Appends a proof if no record names the last ack. Any write that waits must be one that will get no record.
    pub fn prove_the_ack(&mut self, ownership: &Ownership, out: &mut Outputs) {
        let is_due = match self.proofs.inherited {
            InheritedAck::Nothing => false,
            InheritedAck::Proof => true,
            InheritedAck::AnotherAttempt => ownership.wants_proof(),
        };
        if is_due && self.main.is_none() && self.backlog.is_empty() {
            return self.prove_the_inherited_ack(ownership, out);
        }
        let (acked, counter) = (ownership.acked(), counter_of(self.tip) + 1);
        let is_needed = acked > self.proofs.proved.max(self.epoch);
        // An advance is about to name a tip that is synced.
        let is_free = self.main.is_none() && !self.tip_is_synced;
        let may_go = is_needed && is_free && counter <= ownership.window_end();
        let Some(writer) = self.writer.as_mut().filter(|_| may_go) else { return };
        self.proofs.proved = acked;
        self.proofs.last_write.get_or_insert(writer.listed(self.tip));
        let clear = Clear { counter, acked: Some(acked), inventory: None };
        let append = writer.append(&mut self.tip, &clear, Block::for_record(0), &[]);
        self.budget.stored_bytes += Clear::ACK_PROOF_LEN;
        self.submit(Lane::Main, Task::AckProof, append, out);
    }

    pub fn owes_an_inherited_proof(&self) -> bool {
        self.proofs.inherited != InheritedAck::Nothing
    }

    pub fn is_leaving_an_inherited_proof(&self) -> bool {
        matches!(self.main, Some(Task::InheritedProof(_)))
    }

    pub(super) fn note_the_inherited_proof(&mut self, log: FileName) {
        self.proofs = AckProofs { inherited_log: Some(log), ..AckProofs::default() };
        self.dead.push(log);
    }

    /// Dead files go before the first record, and a crash between the two would leave no proof. So that log stays
    /// until the next checkpoint or launch, unless its room is needed. Returns whether one has yet to be left.
    pub(super) fn keep_the_inherited_proof(&mut self, store: &Store) -> bool {
        let (log, is_in_leftovers) =
            (self.proofs.inherited_log.take(), std::mem::take(&mut self.proofs.is_in_leftovers));
        if log.is_none() && !is_in_leftovers || !self.rule(store).spares_a_small_file() {
            return false;
        }
        self.files.extend(self.dead.extract_if(.., |it| Some(*it) == log));
        is_in_leftovers && !self.is_starting_afresh
    }

    fn prove_the_inherited_ack(&mut self, ownership: &Ownership, out: &mut Outputs) {
        self.proofs.inherited = match ownership.course {
            Course::Serve => InheritedAck::AnotherAttempt,
            Course::Close | Course::Destroy => InheritedAck::Nothing,
        };
        self.leave_the_inherited_proof(out);
    }

    /// No write has a claim's counter, so the log's name is free, and the gap before it says that its start was acked.
    pub(super) fn leave_the_inherited_proof(&mut self, out: &mut Outputs) {
        let log = FileName { counter: self.epoch, kind: FileKind::Log };
        let header = RecordWriter::create(&self.keys, log, self.tip).into_header();
        self.submit(Lane::Main, Task::InheritedProof(log), DiskOp::LeaveProof { log, header }, out);
    }

    pub fn is_proving(&self) -> bool {
        matches!(self.main, Some(Task::AckProof))
    }

    /// Ends the log at its last write, so that the next one starts from there. To start from a proof, past a gap,
    /// would say that the proof itself had been acked.
    pub(super) fn end_before_the_proofs(&mut self) {
        let Some(log) = self.proofs.last_write.take() else { return };
        self.listed.pop_if(|it| it.file == log.file);
        self.listed.push(log);
        (self.writer, self.tip) = (None, Digest(log.hash.0));
    }

    /// Goes on without a proof that has met a shortage. Returns whether the main lane had one, and the log can end
    /// there. A checkpoint needs the log that it starts.
    pub fn give_up_the_proof(&mut self) -> bool {
        if !self.is_proving() || self.checkpoint.is_some() {
            return false;
        }
        self.main = None;
        self.end_before_the_proofs();
        // A gap before a log's name would say that there has been a claim.
        if let Some(next) = self.backlog.front_mut().filter(|it| it.unlogged.is_none()) {
            next.first = counter_of(self.tip) + 1;
        }
        true
    }
}
