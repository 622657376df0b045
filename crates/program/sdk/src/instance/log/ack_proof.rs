//! Leaves proof of the last ack, so that a boot notices a recovery which has lost only that write.
//!
//! Only a later record can name an ack. So an owner that idles or closes appends an *ack proof*, which is a record
//! with no entries and no inventory. It takes a counter, but no advance names it, so a copy that was taken just after
//! the ack still boots. The next write follows it in the chain.
//!
//! An owner that is killed leaves none. With one copy, the next launch that idles or closes before it writes makes up
//! for that, with a log that has only a header. Stores remember each ack that they read instead.

use super::{Log, Task};
use crate::disk::{DiskOp, FileKind, FileName, Lane};
use crate::format::file::Block;
use crate::format::writer::RecordWriter;
use crate::instance::Outputs;
use crate::instance::ownership::Ownership;
use tallyguard_layout::{Clear, Listed, counter_of};
use tallyguard_protocol::ids::Digest;

#[derive(Default)]
pub(super) struct AckProofs {
    /// The last ack that a record names.
    proved: u64,
    /// The log up to its last write, while only proofs follow that.
    last_write: Option<Listed>,
    /// No file proves the ack of the state that the boot found.
    owes_inherited: bool,
}

impl AckProofs {
    pub fn inheriting(owes_inherited: bool) -> Self {
        Self { owes_inherited, ..Self::default() }
    }

    /// A record of writes has been sealed, which names `acked`.
    pub fn note_record(&mut self, acked: u64) {
        *self = Self { proved: acked, ..Self::default() };
    }
}

impl Log {
    /// Appends a proof if no record names the last ack. Any write that waits must be one that will get no record.
    pub fn prove_the_ack(&mut self, ownership: &Ownership, out: &mut Outputs) {
        if self.proofs.owes_inherited && self.main.is_none() && self.backlog.is_empty() {
            return self.prove_the_inherited_ack(out);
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
        self.proofs.owes_inherited
    }

    /// No write has a claim's counter, so the log's name is free, and the gap before it says that its start was acked.
    fn prove_the_inherited_ack(&mut self, out: &mut Outputs) {
        self.proofs.owes_inherited = false;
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
