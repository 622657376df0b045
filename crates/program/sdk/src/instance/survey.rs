//! Finds out whose each file in the directory is. A name proves nothing, since every volume counts
//! from the same number: only a header that opens with this volume's key does.

use super::cursor::Cursor;
use crate::disk::{DiskOp, FileKind, FileName};
use crate::format::Keys;
use crate::format::reader::Reader;
use crate::{Error, Refusal};
use tallyguard_layout::block::{HEADER_LEN, WHOLE_HEADER_PROOF_LEN, has_whole_header};
use tallyguard_layout::{Damage, Witness};

#[derive(Default)]
pub(super) struct Findings {
    /// The only files with any content that may ever be removed.
    pub own: Vec<FileName>,
    /// The last file whose header was written whole, and does not open.
    foreign: Option<(FileName, Damage)>,
    /// A file with no header at all. A crash while it was created can leave one.
    headless: Option<FileName>,
    /// Files that a killed launch may have made, and that can hold nothing.
    pub stillborn: Vec<FileName>,
    /// Those of its own logs that have only a header.
    pub empty_logs: Vec<FileName>,
    pub witness: Witness,
}

impl Findings {
    /// A boot passes over a file with no header, so a refusal must not seem to say that it is absent.
    pub fn explain(&self, mut refusal: Error) -> Error {
        if let (Error::Alarm { message, .. }, Some(file)) = (&mut refusal, self.headless) {
            *message += &format!(" ({file} is there, but is empty, damaged or not a regular file)");
        }
        refusal
    }

    /// Two volumes in one directory would want the same names for their files. But a power cut can bring a removed
    /// file back with another's bytes, so one does no harm if a checkpoint up to write `head` has passed its name.
    pub fn check_unshared(&self, head: u64) -> Result<(), Error> {
        let is_passed = |file: FileName| {
            self.own.iter().any(|own| {
                own.kind == FileKind::Checkpoint
                    && own.counter >= file.counter
                    && own.counter <= head
            })
        };
        match self.foreign.filter(|(file, _)| !is_passed(*file)) {
            None => Ok(()),
            Some((file, Damage::Unsealed)) => Err(Refusal::Corrupt.because(format_args!(
                "the directory holds {file}, which belongs to another volume or is damaged; \
                 give each volume a directory of its own"
            ))),
            Some((file, damage)) => Err(super::load::corrupt(file, damage)),
        }
    }
}

/// Shows `witness` as much of each file's start as opens with the volume's key.
pub(super) fn hear_disputes(keys: &Keys, logs: Vec<(FileName, Vec<u8>)>, witness: &mut Witness) {
    for (file, mut bytes) in logs {
        let Ok(Some((reader, from))) = Reader::open(keys, file, &bytes) else { continue };
        match file.kind {
            FileKind::Log if bytes.len() == HEADER_LEN => witness.note_empty_log(file, from),
            FileKind::Log => {
                witness.note_file(file, from);
                bytes.drain(..reader.position() as usize);
                let mut cursor = Cursor::new(file, reader);
                cursor.feed(bytes);
                cursor.show_records_to(witness);
            }
            _ => witness.note_file(file, from),
        }
    }
}

enum Reading {
    Header(FileName),
    Records(Box<Cursor>),
}

pub(super) struct FileSurvey {
    unread: std::vec::IntoIter<FileName>,
    /// The logs that start after this counter are read through, for what their records prove.
    head: u64,
    reading: Option<Reading>,
    pub findings: Findings,
}

impl FileSurvey {
    pub fn new(files: Vec<FileName>, head: u64, witness: Witness) -> Box<Self> {
        let findings = Findings { witness, ..Findings::default() };
        Box::new(Self { unread: files.into_iter(), head, reading: None, findings })
    }

    /// What to read for [`Self::take`]. None once the findings are complete.
    pub fn next_read(&mut self) -> Option<DiskOp> {
        if let Some(Reading::Records(cursor)) = &self.reading {
            return Some(cursor.next_read());
        }
        let file = self.unread.next()?;
        self.reading = Some(Reading::Header(file));
        Some(DiskOp::Read { file, offset: 0, length: WHOLE_HEADER_PROOF_LEN })
    }

    pub fn take(&mut self, keys: &Keys, bytes: Vec<u8>) {
        match self.reading.take().expect("a read is outstanding") {
            Reading::Header(file) => self.take_header(keys, file, &bytes),
            Reading::Records(mut cursor) => {
                cursor.feed(bytes);
                if cursor.show_records_to(&mut self.findings.witness) {
                    self.reading = Some(Reading::Records(cursor));
                }
            }
        }
    }

    fn take_header(&mut self, keys: &Keys, file: FileName, start: &[u8]) {
        match Reader::open(keys, file, start) {
            Ok(Some((_, from))) if file.kind == FileKind::Log && start.len() == HEADER_LEN => {
                self.findings.own.push(file);
                self.findings.empty_logs.push(file);
                self.findings.witness.note_empty_log(file, from);
            }
            Ok(Some((reader, from))) => {
                self.findings.own.push(file);
                self.findings.witness.note_file(file, from);
                if file.kind == FileKind::Log && file.counter > self.head {
                    self.reading = Some(Reading::Records(Cursor::new(file, reader)));
                }
            }
            // Its hash decides, if it is listed. Another volume in this directory has a log too.
            Err(_) if has_whole_header(start) && file.is_segment() => {}
            Err(damage) if has_whole_header(start) => self.findings.foreign = Some((file, damage)),
            _ if file.is_segment() => self.findings.stillborn.push(file),
            _ => {
                self.findings.headless = Some(file);
                self.findings.stillborn.extend(start.is_empty().then_some(file));
            }
        }
    }
}
