//! The counters that claims and drafts have jumped over, none of which was ever acked.
//!
//! A fenced instance can make a file with such a counter at any time, and a host can put one back. Once
//! the head is past it, only this record tells that file from an acked one. Each record has all that
//! earlier ones had, and a state's digest covers its last gap. So no state verifies with too old a record.

use super::in_use::{InUse, VolumeDir};
use super::key::{GapMark, Key};
use super::writer::OwnFile;
use super::{FileWriter, lock};
use crate::Error;
use crate::driver::Driver;
use crate::format::bare_name;
use crate::limits::MAX_DIRECTORY;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use tallyguard_enclave::Dir;
use tallyguard_protocol::record::WINDOW;

/// Older ones give way to a horizon.
const MAX_GAPS: usize = 4096;
const MAX_NUMBERS: usize = 2 * (MAX_GAPS + WINDOW as usize) + MAX_DIRECTORY;
const MAX_BYTES: usize = MAX_NUMBERS * size_of::<u64>() + Key::OVERHEAD;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Gaps {
    /// The end of each, by its start. None overlaps another.
    ends: BTreeMap<u64, u64>,
    /// Below this counter the gaps are forgotten, and only the states in `kept` have files.
    horizon: u64,
    kept: BTreeSet<u64>,
}

impl Gaps {
    fn add(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some((&from, &to)) = self.ends.range(..end).next_back().filter(|it| *it.1 > start)
        {
            self.ends.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        self.ends.insert(start, end);
    }

    pub fn contains(&self, counter: u64) -> bool {
        self.ends.range(..=counter).next_back().is_some_and(|(_, &end)| counter < end)
    }

    /// Such a file is not listed. It is not removed either: it may have been missing from a copy.
    pub fn cannot_vouch_for(&self, counter: u64) -> bool {
        counter < self.horizon && !self.kept.contains(&counter)
    }

    pub fn mark_for(&self, counter: u64) -> GapMark {
        self.ends.range(..counter).next_back().map_or(GapMark::None, |it| GapMark::LastEnd(*it.1))
    }

    /// The counters of the heads on which claims were made. Drafts cannot jump so far.
    pub fn heads_from(&self, least: u64) -> impl Iterator<Item = u64> {
        let of_claims = self
            .ends
            .range(least.saturating_add(1)..)
            .filter(|(start, end)| *end - *start >= WINDOW);
        of_claims.map(|(start, _)| start - 1)
    }

    pub fn raise_horizon(&mut self, horizon: u64, kept: impl IntoIterator<Item = u64>) {
        if horizon > self.horizon {
            self.kept = kept.into_iter().filter(|it| *it < horizon).collect();
            self.horizon = horizon;
        }
    }

    /// The state `acked` must keep its mark. `listed` are the counters of the volume's files.
    fn forget_the_oldest(&mut self, acked: u64, listed: impl IntoIterator<Item = u64>) {
        let mut horizon = 0;
        while self.ends.len() > MAX_GAPS && self.ends.values().nth(1) <= Some(&acked) {
            horizon = self.ends.pop_first().map_or(0, |(_, end)| end);
        }
        self.raise_horizon(horizon, listed);
    }

    /// No gap starts or ends at 0, so that sets the horizon apart.
    fn encode(&self) -> Vec<u8> {
        let gaps = self.ends.iter().flat_map(|(&start, &end)| [start, end]);
        let numbers = gaps.chain([0, self.horizon]).chain(self.kept.iter().copied());
        numbers.flat_map(u64::to_le_bytes).collect()
    }

    fn merge(&mut self, encoded: &[u8]) {
        let mut numbers = encoded.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
        while let Some((start, end)) = numbers.next().zip(numbers.next()) {
            if start == 0 {
                return self.raise_horizon(end, numbers);
            }
            self.add(start..end.max(start));
        }
    }
}

/// The gaps, and the files that hold them.
pub(super) struct GapRecord {
    pub gaps: Gaps,
    /// The files that they were read from, or written to.
    pub names: Vec<String>,
    /// The end of this volume's records' names.
    suffix: String,
    /// The end of the last gap, until that is written.
    unwritten: Option<u64>,
    written: Option<Arc<Mutex<InUse>>>,
}

impl GapRecord {
    pub fn read(driver: &Driver, dir: &Dir, listed: &[String]) -> Result<Self, Error> {
        let suffix = format!("-{}.gaps", bare_name::tag(&driver.derive(bare_name::PURPOSE, b"")?));
        let is_record = |name: &&String| bare_name::strip_tagged_suffix(name, &suffix).is_some();
        let names: Vec<_> = listed.iter().filter(is_record).cloned().collect();
        let (key, mut gaps) = (Key::for_gaps(driver)?, Gaps::default());
        for name in &names {
            let Some(file) = dir.open_if_regular(name).map_err(Error::disk)? else { continue };
            let mut sealed = Vec::new();
            file.take(MAX_BYTES as u64).read_to_end(&mut sealed).map_err(Error::disk)?;
            gaps.merge(&key.open(&sealed).unwrap_or_default());
        }
        Ok(Self { gaps, names, suffix, unwritten: None, written: None })
    }

    pub fn add(&mut self, gap: Range<u64>) {
        self.unwritten = Some(gap.end);
        self.gaps.add(gap);
    }

    pub fn is_unwritten(&self) -> bool {
        self.unwritten.is_some()
    }

    /// Makes any new gap durable, and removes the records that this replaces.
    pub fn write(
        &mut self,
        at: &VolumeDir,
        key: &Key,
        acked: u64,
        listed: Vec<u64>,
    ) -> io::Result<()> {
        let Some(end) = self.unwritten.take() else { return Ok(()) };
        self.gaps.forget_the_oldest(acked, listed);
        let (name, names) = (format!("unacked-{end:016x}{}", self.suffix), at.dir.prepare_sync()?);
        let own = OwnFile::create(at, (end, "gaps".into()), &name)?;
        FileWriter::new(own.clone(), Weak::new()).write_all(&key.seal(&self.gaps.encode()))?;
        let durable = own.sync()?;
        names.sync()?;
        self.written = Some(durable.check()?.into_in_use());
        self.remove(&at.dir);
        self.names.push(name);
        Ok(())
    }

    /// Fails with `NotFound` if the next boot would not find what this launch has written.
    pub fn check_in_place(&self, at: &VolumeDir) -> io::Result<()> {
        self.written.as_ref().map_or(Ok(()), |it| lock(it).check(at, None))
    }

    /// One that cannot be removed only takes room.
    pub fn remove(&mut self, dir: &Dir) {
        self.names.drain(..).for_each(|name| drop(dir.remove(&name)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_in_a_gap_is_listed_however_many_launches_follow() {
        let (mut gaps, launches) = (Gaps::default(), MAX_GAPS as u64 + 9);
        (1..=launches).for_each(|launch| gaps.add(10 * launch..10 * launch + 5));
        gaps.forget_the_oldest(37, [16, 37]);
        assert_eq!(gaps.mark_for(37), GapMark::LastEnd(35));
        gaps.forget_the_oldest(u64::MAX, [16, 37]);
        assert_eq!(gaps.ends.len(), MAX_GAPS);
        let mut read = Gaps::default();
        read.merge(&gaps.encode());
        assert_eq!(read, gaps);
        let is_listed = |counter| !read.contains(counter) && !read.cannot_vouch_for(counter);
        assert!(is_listed(16) && is_listed(37) && is_listed(10 * launches + 5));
        assert!(!(1..=launches).any(|launch| is_listed(10 * launch)));
    }

    #[test]
    fn a_claims_gap_takes_in_those_of_drafts_that_were_never_acked() {
        for order in [[12..14, 10..90, 20..22], [10..90, 20..22, 10..12]] {
            let mut gaps = Gaps::default();
            order.into_iter().for_each(|gap| gaps.add(gap));
            assert_eq!(gaps.ends, [(10, 90)].into());
        }
    }
}
