//! An open directory, which is read a page of names at a time.
//!
//! A page is a fixed range of names. An offset says which page a name is in, and its hash, by which the page is
//! ordered. So an offset keeps its meaning whatever is added or removed, and only one page need be in memory.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::{InodeKind, InodeNumber, ListedName};
use fuser::Errno;
use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const NAMES_IN_A_PAGE: usize = 512;
/// An offset is positive, which leaves 23 bits for its page.
const RANK_BITS: u32 = 40;
/// The ranks up to this are for the start, `.` and `..`.
const DOTS: u64 = 2;

pub(crate) struct Listing {
    directory: InodeNumber,
    /// The last name of each page that has been read.
    ends: Vec<Vec<u8>>,
    has_more_pages: bool,
    held: Option<(usize, Vec<PlacedName>)>,
}

/// With the offset at which the listing goes on after it.
type PlacedName = (u64, ListedName);

impl Listing {
    pub fn of(directory: InodeNumber) -> Self {
        Self { directory, ends: Vec::new(), has_more_pages: true, held: None }
    }

    /// Some of the names after `offset`, and none only at the end. The offset 0 begins afresh.
    pub fn after(&mut self, files: &FileSystem, offset: u64) -> FileResult<&[PlacedName]> {
        if offset == 0 {
            *self = Self::of(self.directory);
        }
        let mut page = (offset >> RANK_BITS) as usize;
        while self.hold(files, page)? && self.held_after(offset).is_empty() {
            page += 1;
        }
        Ok(self.held_after(offset))
    }

    fn held_after(&self, offset: u64) -> &[PlacedName] {
        let names = self.held.as_ref().map_or(&[][..], |(_, names)| names);
        &names[names.partition_point(|it| it.0 <= offset)..]
    }

    /// Returns whether there is such a page.
    fn hold(&mut self, files: &FileSystem, page: usize) -> FileResult<bool> {
        while self.ends.len() <= page && self.has_more_pages {
            let names = self.begin_page(files)?;
            self.place(files, self.ends.len() - 1, names)?;
        }
        let Some(last) = self.ends.get(page) else { return Ok(false) };
        if self.held.as_ref().is_none_or(|(held, _)| *held != page) {
            let span = (self.end_before(page), Some(&last[..]));
            self.place(files, page, files.look().names(self.directory, span, usize::MAX)?)?;
        }
        Ok(true)
    }

    fn end_before(&self, page: usize) -> &[u8] {
        self.ends[..page].last().map_or(&[], |it| it)
    }

    fn begin_page(&mut self, files: &FileSystem) -> FileResult<Vec<ListedName>> {
        let span = (self.end_before(self.ends.len()), None);
        let mut names = files.look().names(self.directory, span, NAMES_IN_A_PAGE + 1)?;
        names.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        // It ends early if two names would share an offset.
        let mut ranks = HashSet::new();
        let length =
            names.iter().take(NAMES_IN_A_PAGE).take_while(|it| ranks.insert(rank(it))).count();
        let has_more_pages = names.len() > length;
        names.truncate(length);
        let last = names.last().map_or(span.0, |it| &it.name).to_vec();
        self.ends.push(last);
        self.has_more_pages = has_more_pages;
        Ok(names)
    }

    fn place(&mut self, files: &FileSystem, page: usize, names: Vec<ListedName>) -> FileResult<()> {
        let start = (page as u64) << RANK_BITS;
        let mut placed = Vec::from_iter(names.into_iter().map(|it| (start + rank(&it), it)));
        if page == 0 {
            let kind = files.attributes(self.directory)?.kind;
            let InodeKind::Directory { parent } = kind else { return Err(Errno::ENOTDIR.into()) };
            let dots = [(".", self.directory), ("..", parent)];
            placed.extend((1..).zip(dots.map(|(name, number)| ListedName {
                name: name.into(),
                number,
                kind,
            })));
        }
        placed.sort_unstable_by_key(|it| it.0);
        self.held = Some((page, placed));
        Ok(())
    }
}

fn rank(listed: &ListedName) -> u64 {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&listed.name);
    (hash >> (u64::BITS - RANK_BITS)).max(DOTS + 1)
}

#[cfg(test)]
mod tests;
