//! A sealed file that is being read through, a large piece at a time.

use crate::disk::{DiskOp, FileName};
use crate::format::reader::Reader;
use tallyguard_layout::{Clear, Witness};

const READ_BYTES: usize = 1 << 20;

pub(super) struct Cursor {
    pub file: FileName,
    pub reader: Reader,
    /// The last read was not cut short by the end of the file.
    pub may_have_more: bool,
    offset: u64,
}

impl Cursor {
    pub fn new(file: FileName, reader: Reader) -> Box<Self> {
        Box::new(Self { file, offset: reader.position(), reader, may_have_more: true })
    }

    pub fn next_read(&self) -> DiskOp {
        DiskOp::Read { file: self.file, offset: self.offset, length: READ_BYTES }
    }

    pub fn feed(&mut self, bytes: Vec<u8>) {
        self.may_have_more = bytes.len() >= READ_BYTES;
        self.offset += bytes.len() as u64;
        self.reader.feed(&bytes);
    }

    /// Shows `witness` every record that has been fed. Returns whether to read on.
    pub fn show_records_to(&mut self, witness: &mut Witness) -> bool {
        loop {
            match self.reader.next_record() {
                Ok(Some(record)) => record.show_to(witness),
                Ok(None) => return self.may_have_more,
                Err(_) => return false,
            }
        }
    }

    /// Whether the file may go on past the last block that was opened, by more than the proof of that one's ack.
    pub fn has_a_tail(&self) -> bool {
        self.may_have_more || self.offset > self.reader.position() + Clear::ACK_PROOF_LEN as u64
    }
}
