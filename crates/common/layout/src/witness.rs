//! What a volume's own files prove that the mesh had acked when they were written.
//!
//! A mesh whose head is lower, when asked after the files were read, has lost writes. A host can
//! hide the files, so this only adds to the other checks.

use crate::{FileKind, FileName, counter_of};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{Record, WINDOW};

/// Gathers that proof. Give it only what is known to be an owner's, by its tag or by the link that it
/// came on: anyone can write a header or a record that parses.
#[derive(Debug, Clone, Copy, Default)]
pub struct Witness {
    /// The last write that was surely acked.
    acked_write: u64,
    /// A counter that the mesh surely reached, by a write or by a claim.
    acked_counter: u64,
    /// The last write that was seen, acked or not.
    pub sealed: u64,
}

/// The files prove more than the mesh's head.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the disk proves that {0}: the mesh has lost writes, as after a recovery from old logs")]
pub struct MeshIsBehind(String);

impl Witness {
    /// Takes a file whose header holds `from`.
    pub fn note_file(&mut self, file: FileName, from: Digest) {
        let start = match file.kind {
            FileKind::Log => file.counter.saturating_sub(1),
            FileKind::Checkpoint => file.counter,
            FileKind::Segment { .. } => return,
        };
        // Only a claim leaves a gap, and no file is written before the claim is acked.
        if counter_of(from) < start {
            self.acked_counter = self.acked_counter.max(start);
            self.acked_write = self.acked_write.max(counter_of(from));
        }
        self.note_sealed(counter_of(from));
    }

    /// Takes a log that has nothing but a header, which holds `from`. No write rests on the claim that it follows, so
    /// the loss of that claim is no cause for alarm.
    pub fn note_empty_log(&mut self, log: FileName, from: Digest) {
        let acked_counter = self.acked_counter;
        self.note_file(log, from);
        self.acked_counter = acked_counter;
    }

    /// The last write that was surely acked.
    pub fn acked_write(&self) -> u64 {
        self.acked_write
    }

    /// Whether it would notice the loss of the write that made `state`.
    pub fn proves(&self, state: Digest) -> bool {
        self.acked_write >= counter_of(state)
    }

    /// Takes write `counter`, which was sealed after write `acked` had been acked.
    pub fn note_write(&mut self, counter: u64, acked: u64) {
        self.acked_write = self.acked_write.max(acked);
        self.note_sealed(counter);
    }

    /// Nothing is sealed more than a window past the last ack.
    fn note_sealed(&mut self, counter: u64) {
        self.sealed = self.sealed.max(counter);
        self.acked_counter = self.acked_counter.max(counter.saturating_sub(WINDOW));
    }

    /// Compares the proof with the mesh's record.
    ///
    /// # Errors
    /// If `head` is lower. That alarm is true only if `head` was asked for after the files were read.
    pub fn check(&self, head: &Record) -> Result<(), MeshIsBehind> {
        let (write, counter) = (self.acked_write, self.acked_counter);
        Err(MeshIsBehind(if *head == Record::UNBORN && counter > 0 {
            "this volume was claimed, but the mesh has never seen it".into()
        } else if write > counter_of(head.digest) {
            let last = counter_of(head.digest);
            format!("write {write} was acked, but the mesh's last write is {last}")
        } else if counter > head.counter {
            format!("counter {counter} was acked, but the mesh's counter is {}", head.counter)
        } else {
            return Ok(());
        }))
    }
}
