//! A database's rollback journal, which keeps no copy of the pages that the volume still has.
//!
//! SQLite appends each page's number, and then the page as it was. The committed file stays readable until the
//! commit, so the journal only notes where those bytes are. Deleting a table then takes neither memory nor room.

use super::contents::FileContents;
use super::scratch::Scratch;
use super::sizes::KEPT_JOURNAL_BYTES;
use tallyguard_sdk::Error;

const SMALLEST_PAGE: usize = 512;

pub struct RollbackJournal {
    /// All of its bytes but those of the holes.
    packed: Scratch,
    /// Where each page that is left out starts, with that page's number. They are in order.
    holes: Vec<(u64, u32)>,
    /// The length of every hole.
    page_size: u64,
    /// What the last write gave, if that could be a page's number.
    number: Option<u32>,
}

impl RollbackJournal {
    pub fn new(packed: Scratch) -> Self {
        Self { packed, holes: Vec::new(), page_size: 0, number: None }
    }

    pub fn length(&self) -> u64 {
        self.packed.length() + self.holes.len() as u64 * self.page_size
    }

    /// How many holes end by `offset`.
    fn holes_before(&self, offset: u64) -> usize {
        self.holes.partition_point(|(start, _)| start + self.page_size <= offset)
    }

    pub fn read(
        &self,
        file: Option<&FileContents>,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> Result<(), Error> {
        while !buffer.is_empty() {
            let before = self.holes_before(offset);
            let (start, number) = self.holes.get(before).copied().unwrap_or((u64::MAX, 0));
            let end = if offset < start { start } else { start + self.page_size };
            let part;
            (part, buffer) = buffer.split_at_mut((end - offset).min(buffer.len() as u64) as usize);
            match offset.checked_sub(start) {
                None => self.packed.read(offset - before as u64 * self.page_size, part)?,
                Some(within) => {
                    let page = u64::from(number - 1) * self.page_size;
                    file.ok_or_else(misused)?.read_committed(page + within, part)?;
                }
            }
            offset += part.len() as u64;
        }
        Ok(())
    }

    pub fn write(
        &mut self,
        file: Option<&FileContents>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        // SQLite writes the header only to begin a journal or to end one, so the rest is of no more use.
        if offset == 0 && !self.holes.is_empty() {
            self.resize(0);
        }
        let number =
            std::mem::replace(&mut self.number, bytes.try_into().ok().map(u32::from_be_bytes));
        if let Some((file, number @ 1..)) = file.zip(number)
            && self.may_leave_out(offset, bytes.len())
            && file.has_committed(u64::from(number - 1) * bytes.len() as u64, bytes)?
        {
            self.page_size = bytes.len() as u64;
            self.holes.push((offset, number));
            return Ok(());
        }
        let before = self.holes_before(offset);
        if self.holes.get(before).is_some_and(|(start, _)| *start < offset + bytes.len() as u64) {
            return Err(misused());
        }
        self.packed.write(offset - before as u64 * self.page_size, bytes, &|| ())
    }

    fn may_leave_out(&self, offset: u64, length: usize) -> bool {
        let is_a_page =
            length >= SMALLEST_PAGE && (self.holes.is_empty() || length as u64 == self.page_size);
        is_a_page && offset >= KEPT_JOURNAL_BYTES && offset == self.length()
    }

    pub fn resize(&mut self, length: u64) {
        let before = self.holes_before(length);
        // SQLite shortens a journal only once it has ended, so a page that is cut may as well be zeros.
        self.holes.truncate(before);
        self.packed.resize(length - before as u64 * self.page_size);
    }
}

fn misused() -> Error {
    Error::BadRequest("SQLite used its journal in an unknown way".into())
}
