//! An open directory, which is read a page of names at a time.
//!
//! A page is a range of names, and all pages are fixed when the listing begins. An offset says which page a name is
//! in, and its hash, by which the page is ordered. So an offset keeps its meaning whatever is added or removed, no
//! run of new names can stay ahead of the reader, and only one page need be in memory. A listing that begins again
//! keeps its pages, since a `seekdir` to the start looks like a `rewinddir`, and must leave other offsets good.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::{InodeKind, InodeNumber, ListedName};
use crate::names::{EVERY_NAME, NameSpan};
use fuser::Errno;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const NAMES_IN_A_PAGE: usize = 512;
/// A page that has grown past this is held in parts.
const MOST_HELD: usize = 4 * NAMES_IN_A_PAGE;
/// An offset is positive, which leaves 23 bits for its page.
const RANK_BITS: u32 = 40;
/// Names of one rank take the offsets that follow it. The first gap is for the start, `.` and `..`.
const BETWEEN_RANKS: u64 = 8;
const FILTER_BITS: usize = 1 << 20;

pub(crate) struct Listing {
    directory: InodeNumber,
    /// The last name of each page. It is empty until the listing begins.
    ends: Vec<Vec<u8>>,
    first_names: NameFilter,
    held: PagePart,
}

/// With the offset at which the listing goes on after it.
type PlacedName = (u64, ListedName);

/// All the names between two offsets of one page.
#[derive(Default)]
struct PagePart {
    offsets: std::ops::Range<u64>,
    names: Vec<PlacedName>,
}

impl Listing {
    pub fn of(directory: InodeNumber) -> Self {
        let (ends, first_names, held) = Default::default();
        Self { directory, ends, first_names, held }
    }

    /// Some of the names after `offset`, and none only at the end. The offset 0 begins again.
    pub fn after(&mut self, files: &FileSystem, mut offset: u64) -> FileResult<&[PlacedName]> {
        if offset == 0 || self.ends.is_empty() {
            *self = self.begin(files)?;
        }
        while page_of(offset) < self.ends.len() {
            if !self.held.offsets.contains(&offset) {
                self.held = self.read(files, offset)?;
            }
            let passed = self.held.names.partition_point(|it| it.0 <= offset);
            if passed < self.held.names.len() {
                return Ok(&self.held.names[passed..]);
            }
            offset = self.held.offsets.end;
        }
        Ok(&[])
    }

    /// The kernel lets nothing change a directory during one read of it, so this ends.
    fn begin(&self, files: &FileSystem) -> FileResult<Self> {
        let mut listing = Self { ends: self.ends.clone(), ..Self::of(self.directory) };
        // Only the last page may reach further, which moves no name to another page.
        let old_end = listing.ends.pop().unwrap_or_default();
        let end_of = |names: &[ListedName]| names.last().map_or(Vec::new(), |it| it.name.clone());
        let (mut first, mut has_more) = (None, false);
        walk(files, self.directory, EVERY_NAME, |names| {
            listing.ends.extend(Some(end_of(&names)).filter(|end| *end >= old_end));
            if first.is_none() {
                first = Some(names);
            } else {
                has_more = true;
                names.iter().for_each(|it| listing.first_names.add(it));
            }
        })?;
        if listing.ends.len() < self.ends.len() {
            listing.ends.push(old_end);
        }
        let first = first.unwrap_or_default();
        // A lone page that fits is held for good, and needs no filter.
        let is_lone = listing.ends.len() == 1 && !has_more;
        if !is_lone {
            first.iter().for_each(|it| listing.first_names.add(it));
        }
        if is_lone || listing.ends[0] == end_of(&first) {
            let names = first.into_iter().map(|it| (rank(&it), it)).collect();
            listing.held = listing.place(files, PagePart { offsets: 0..start_of(1), names })?;
        }
        Ok(listing)
    }

    /// From the rank of `offset` to the end of its page, or as far as may be held.
    fn read(&self, files: &FileSystem, offset: u64) -> FileResult<PagePart> {
        let (page, mut names) = (page_of(offset), Vec::new());
        let mut offsets = offset - offset % BETWEEN_RANKS..start_of(page + 1);
        let span = (self.ends[..page].last().map_or(&[][..], |it| it), Some(&self.ends[page][..]));
        walk(files, self.directory, span, |found| {
            let found = found.into_iter().filter(|it| self.first_names.may_have(it));
            let placed = found.map(|it| (start_of(page) + rank(&it), it));
            names.extend(placed.filter(|it| offsets.contains(&it.0)));
            if names.len() > MOST_HELD {
                let first_left_out = names.select_nth_unstable_by_key(MOST_HELD, |it| it.0).1.0;
                offsets.end = first_left_out.max(offsets.start + BETWEEN_RANKS);
                names.retain(|it| it.0 < offsets.end);
            }
        })?;
        self.place(files, PagePart { offsets, names })
    }

    /// Adds the dots, and gives each name an offset of its own.
    fn place(&self, files: &FileSystem, mut held: PagePart) -> FileResult<PagePart> {
        if held.offsets.start == 0 {
            let kind = files.attributes(self.directory)?.kind;
            let InodeKind::Directory { parent } = kind else { return Err(Errno::ENOTDIR.into()) };
            let dots = [(".", self.directory), ("..", parent)];
            let dots =
                dots.map(|(name, number)| (0, ListedName { name: name.into(), number, kind }));
            held.names.extend(dots);
        }
        held.names.sort_unstable_by(|a, b| (a.0, &a.1.name).cmp(&(b.0, &b.1.name)));
        let mut last = 0;
        for (offset, _) in &mut held.names {
            last = last.max(*offset) + 1;
            *offset = last;
        }
        Ok(held)
    }
}

/// Gives `visit` the names of `span` in order, a page's worth at a time, and at least once.
fn walk(
    files: &FileSystem,
    directory: InodeNumber,
    (after, last): NameSpan,
    mut visit: impl FnMut(Vec<ListedName>),
) -> FileResult<()> {
    let mut next = Some(after.to_vec());
    while let Some(after) = next {
        let mut names = files.look().names(directory, (&after, last), NAMES_IN_A_PAGE + 1)?;
        names.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        next = (names.len() > NAMES_IN_A_PAGE).then(|| names[NAMES_IN_A_PAGE - 1].name.clone());
        names.truncate(NAMES_IN_A_PAGE);
        visit(names);
    }
    Ok(())
}

/// A Bloom filter. It keeps most new names out of a listing, so that a fast writer does not draw it out.
#[derive(Default)]
struct NameFilter(Vec<u8>);

impl NameFilter {
    fn add(&mut self, name: &ListedName) {
        self.0.resize(FILTER_BITS / 8, 0);
        Self::bits(name).into_iter().for_each(|(byte, bit)| self.0[byte] |= bit);
    }

    fn may_have(&self, name: &ListedName) -> bool {
        Self::bits(name).iter().all(|&(byte, bit)| self.0.get(byte).is_some_and(|it| it & bit != 0))
    }

    fn bits(name: &ListedName) -> [(usize, u8); 2] {
        let hash = hash(name);
        let places = [hash, hash >> FILTER_BITS.ilog2()].map(|it| it as usize % FILTER_BITS);
        places.map(|it| (it / 8, 1 << (it % 8)))
    }
}

fn page_of(offset: u64) -> usize {
    (offset >> RANK_BITS) as usize
}

fn start_of(page: usize) -> u64 {
    (page as u64) << RANK_BITS
}

fn hash(listed: &ListedName) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(&listed.name)
}

fn rank(listed: &ListedName) -> u64 {
    let rank = hash(listed) >> (u64::BITS - RANK_BITS);
    (rank - rank % BETWEEN_RANKS).max(BETWEEN_RANKS)
}

#[cfg(test)]
mod tests;
