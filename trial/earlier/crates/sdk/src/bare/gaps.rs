//! The counters that claims have jumped over, none of which was ever acked.
//!
//! A fenced instance can make a file with such a counter at any time. Once the head is past it, only
//! this record tells that file from an acked one. A gap is one for ever and on every disk, so a record
//! that is old, lost or damaged hides too little, and never too much.

use super::key::Key;
use crate::Error;
use crate::driver::Driver;
use crate::format::bare_name;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;
use tallyguard_enclave::Dir;

/// Older ones are forgotten: the instances that their claims fenced have long gone.
const MAX_GAPS: usize = 4096;
const MAX_BYTES: usize = MAX_GAPS * size_of::<[u64; 2]>() + Key::OVERHEAD;

pub(super) struct Gaps {
    /// The end of each, by its start.
    ends: BTreeMap<u64, u64>,
    /// The files that they were read from, or written to.
    records: Vec<String>,
    /// The end of this volume's records' names.
    suffix: String,
    /// This launch's record, until it is written.
    unwritten: Option<(String, Vec<u8>)>,
}

impl Gaps {
    pub fn read(driver: &Driver, dir: &Dir, listed: &[String]) -> Result<Self, Error> {
        let suffix = format!("-{}.gaps", bare_name::tag(&driver.derive(bare_name::PURPOSE, b"")?));
        let is_record = |name: &&String| bare_name::strip_tagged_suffix(name, &suffix).is_some();
        let records = listed.iter().filter(is_record).cloned().collect();
        let mut gaps = Self { ends: BTreeMap::new(), records, suffix, unwritten: None };
        let key = Key::for_gaps(driver)?;
        for name in gaps.records.clone() {
            let Some(file) = dir.open_if_regular(&name).map_err(Error::disk)? else { continue };
            let mut sealed = Vec::new();
            file.take(MAX_BYTES as u64).read_to_end(&mut sealed).map_err(Error::disk)?;
            let bytes = key.open(&sealed).unwrap_or_default();
            for &[start, end] in bytes.as_chunks().0.as_chunks().0 {
                gaps.add(u64::from_le_bytes(start)..u64::from_le_bytes(end));
            }
        }
        Ok(gaps)
    }

    fn add(&mut self, gap: Range<u64>) {
        let end = self.ends.entry(gap.start).or_default();
        *end = gap.end.max(*end);
        if self.ends.len() > MAX_GAPS {
            self.ends.pop_first();
        }
    }

    pub fn contains(&self, counter: u64) -> bool {
        self.ends.range(..=counter).next_back().is_some_and(|(_, &end)| counter < end)
    }

    /// The counters of the heads on which those claims were made.
    pub fn heads(&self) -> impl Iterator<Item = u64> {
        self.ends.keys().map(|start| start.saturating_sub(1))
    }

    /// Adds the gap of this launch's claim.
    pub fn note_claim(&mut self, key: &Key, gap: Range<u64>) {
        let name = format!("unacked-{:016x}{}", gap.end, self.suffix);
        self.add(gap);
        let numbers = self.ends.iter().flat_map(|(start, end)| [start, end]);
        let bytes: Vec<u8> = numbers.flat_map(|number| number.to_le_bytes()).collect();
        self.unwritten = Some((name, key.seal(&bytes)));
    }

    /// Makes the record durable, once, and removes those that it replaces.
    pub fn write(&mut self, dir: &Dir) -> io::Result<()> {
        let Some((name, sealed)) = self.unwritten.take() else { return Ok(()) };
        let names = dir.prepare_sync()?;
        let mut file = dir.create(&name)?;
        file.write_all(&sealed)?;
        file.sync_data()?;
        names.sync()?;
        self.remove_records(dir);
        self.records.push(name);
        Ok(())
    }

    /// One that cannot be removed only takes room.
    pub fn remove_records(&mut self, dir: &Dir) {
        self.records.drain(..).for_each(|name| drop(dir.remove(&name)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Expected to fail: the instance that the first of these claims fenced may still be paused.
    #[test]
    #[should_panic = "the oldest is forgotten"]
    fn known_issue_a_gap_is_kept_however_many_launches_follow() {
        let (ends, records, suffix, unwritten) = Default::default();
        let mut gaps = Gaps { ends, records, suffix, unwritten };
        (0..=MAX_GAPS as u64).for_each(|launch| gaps.add(10 * launch..10 * launch + 5));
        assert!(gaps.contains(10));
        assert!(gaps.contains(0), "the oldest is forgotten");
    }
}
