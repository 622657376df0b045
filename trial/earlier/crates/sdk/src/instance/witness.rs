//! What a volume's own files prove that the mesh had acked when they were written.
//!
//! A mesh whose head is lower, when asked after the files were read, has lost writes. A host can
//! hide the files, so this only adds to the other checks.

use super::cursor::Cursor;
use crate::disk::{FileKind, FileName};
use crate::format::chain::{Trailer, counter_of};
use crate::{Error, Refusal};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{Record, WINDOW};

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Witness {
    /// The last write that was surely acked.
    acked_write: u64,
    /// A counter that the mesh surely reached, by a write or by a claim.
    acked_counter: u64,
    /// The last write that was seen, acked or not.
    pub sealed: u64,
}

impl Witness {
    /// Takes a file whose sealed header holds `from`.
    pub fn note_file(&mut self, file: FileName, from: Digest) {
        let start = match file.kind {
            FileKind::Log => file.counter.saturating_sub(1),
            FileKind::Checkpoint => file.counter,
        };
        // Only a claim leaves a gap, and no file is written before the claim is acked.
        if counter_of(from) < start {
            self.acked_counter = self.acked_counter.max(start);
            self.acked_write = self.acked_write.max(counter_of(from));
        }
        self.note_sealed(counter_of(from));
    }

    pub fn note_record(&mut self, record: &[u8]) {
        let Some((_, trailer)) = Trailer::split_off(record) else { return };
        self.note_write(trailer.counter, trailer.acked.unwrap_or(0));
    }

    /// Takes write `counter`, which was sealed after write `acked` had been acked.
    pub fn note_write(&mut self, counter: u64, acked: u64) {
        self.acked_write = self.acked_write.max(acked);
        self.note_sealed(counter);
    }

    /// Takes every record that `log` has been fed. Returns whether to read on.
    pub(super) fn note_records(&mut self, log: &mut Cursor) -> bool {
        loop {
            match log.reader.next_block() {
                Ok(Some(record)) => self.note_record(record),
                Ok(None) => return log.may_have_more,
                Err(_) => return false,
            }
        }
    }

    /// Nothing is sealed more than a window past the last ack.
    fn note_sealed(&mut self, counter: u64) {
        self.sealed = self.sealed.max(counter);
        self.acked_counter = self.acked_counter.max(counter.saturating_sub(WINDOW));
    }

    /// The alarm is true only if `head` was asked for after the files were read.
    pub fn check(&self, head: &Record) -> Result<(), Error> {
        let (write, counter) = (self.acked_write, self.acked_counter);
        let proof = if *head == Record::UNBORN && counter > 0 {
            "this volume was claimed, but the mesh has never seen it".into()
        } else if write > counter_of(head.digest) {
            let last = counter_of(head.digest);
            format!("write {write} was acked, but the mesh's last write is {last}")
        } else if counter > head.counter {
            format!("counter {counter} was acked, but the mesh's counter is {}", head.counter)
        } else {
            return Ok(());
        };
        Err(Refusal::MeshBehind.because(format_args!(
            "the disk proves that {proof}: the mesh has lost writes, as after a recovery from old \
             logs. Keep this disk as it is, and boot no older copy"
        )))
    }
}
