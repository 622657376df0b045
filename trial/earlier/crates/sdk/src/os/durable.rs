//! How much of each file a boot knows to be durable, so that its next round syncs and rereads only the rest.

use crate::Fingerprint;
use crate::fingerprint::Fingerprinter;
use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use tallyguard_enclave::FileId;

struct DurablePart {
    id: FileId,
    /// It is no copy, and its maker syncs each byte before any head names it. So a standby in the
    /// owner's directory syncs nothing, and leaves no marker if it is killed.
    is_original: bool,
    /// The start of the file, as it was read after its sync.
    seen: Box<Fingerprinter>,
}

#[derive(Default)]
pub(super) struct DurableParts(BTreeMap<String, DurablePart>);

impl DurableParts {
    /// Takes over what `earlier` knew of the file. Returns whether what was `read` needs no sync.
    pub fn carry_over(
        &mut self,
        earlier: &mut Self,
        name: &str,
        read: Fingerprint,
        file: &File,
    ) -> io::Result<bool> {
        self.0.extend(earlier.0.remove_entry(name));
        let part = self.of(name, file)?;
        if part.is_original {
            part.read_again(read, file)?;
        }
        Ok(part.seen.finish() == read)
    }

    /// Fails unless the file, which has just been synced, still holds what was `read`.
    pub fn note_sync(&mut self, name: &str, read: Fingerprint, file: &File) -> io::Result<()> {
        self.of(name, file)?.read_again(read, file)
    }

    fn of(&mut self, name: &str, file: &File) -> io::Result<&mut DurablePart> {
        let id = FileId::of(file)?;
        let new =
            || DurablePart { id, is_original: is_held_by_its_maker(file), seen: Box::default() };
        let part = self.0.remove(name).filter(|it| it.id == id).unwrap_or_else(new);
        Ok(self.0.entry(name.into()).or_insert(part))
    }
}

impl DurablePart {
    fn read_again(&mut self, read: Fingerprint, mut file: &File) -> io::Result<()> {
        if self.seen.length() > read.length() {
            *self.seen = Fingerprinter::default();
        }
        let start = file.seek(SeekFrom::Start(self.seen.length()))?;
        self.seen.copy(file.take(read.length() - start), io::sink(), u64::MAX)?;
        check_same(read, self.seen.finish())
    }
}

pub(super) fn check_same(at_boot: Fingerprint, now: Fingerprint) -> io::Result<()> {
    let why = "the file no longer holds what the boot read; if it is a copy, copy it again";
    if now == at_boot { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidData, why)) }
}

/// The program that made a file has it locked for as long as it can write to it.
pub(crate) fn is_held_by_its_maker(file: &File) -> bool {
    let probed = file.try_lock_shared().map(|()| file.unlock());
    matches!(probed, Err(TryLockError::WouldBlock))
}
