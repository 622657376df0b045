//! Directories, and the counts of links.

use crate::change::{FileCall, FileResult, decode, require};
use crate::format::{FileNode, InodeKind, InodeNumber, ListedName, MAX_NAME, NameTarget, ROOT};
use crate::keys;
use fuser::Errno;
use tallyguard_sdk::KeyRange;

/// About what a name and its inode take.
const NAME_BYTES: i64 = 128;

/// A directory, and a name in it.
pub(crate) type NamePlace<'a> = (InodeNumber, &'a [u8]);

/// The names after the first, up to and with the second.
pub(crate) type NameSpan<'a> = (&'a [u8], Option<&'a [u8]>);
pub(crate) const EVERY_NAME: NameSpan = (&[], None);

impl FileCall<'_> {
    pub fn directory(&self, number: InodeNumber) -> FileResult<FileNode> {
        let inode = self.inode(number)?;
        require(inode.kind.is_directory(), Errno::ENOTDIR)?;
        Ok(inode)
    }

    pub fn find(&self, (directory, name): NamePlace) -> FileResult<Option<NameTarget>> {
        require(name.len() <= MAX_NAME, Errno::ENAMETOOLONG)?;
        self.directory(directory)?;
        self.get(&keys::name(directory, name))
    }

    pub fn found(&self, place: NamePlace) -> FileResult<NameTarget> {
        Ok(self.find(place)?.ok_or(Errno::ENOENT)?)
    }

    /// All of a directory's names in that span, or at least its first `enough`, in no particular order.
    pub fn names(
        &self,
        directory: InodeNumber,
        (after, last): NameSpan,
        enough: usize,
    ) -> FileResult<Vec<ListedName>> {
        let prefix = keys::name(directory, &[]);
        let listed = |(key, value): (Vec<u8>, Vec<u8>)| {
            let NameTarget { number, kind } = decode(&value)?;
            Ok(ListedName { name: key[prefix.len()..].into(), number, kind })
        };
        let past = |name| [&prefix[..], name, &[0]].concat();
        let range = KeyRange::prefix(&prefix).starting_at(past(after));
        let range = last.into_iter().fold(range, |range, last| range.before(past(last)));
        self.before.scan(&range, enough)?.into_iter().map(listed).collect()
    }

    pub fn add_name(&mut self, place: NamePlace, number: InodeNumber) -> FileResult<FileNode> {
        require(self.find(place)?.is_none(), Errno::EEXIST)?;
        require(self.inode(place.0)?.links > 0, Errno::ENOENT)?;
        let inode = self.count_links(place.0, number, 1)?;
        self.growth += NAME_BYTES;
        self.put(keys::name(place.0, place.1), &NameTarget { number, kind: inode.kind });
        Ok(inode)
    }

    /// Removes a name for good, which must be a directory's if `is_directory`, and else must not.
    pub fn unlink(&mut self, place: NamePlace, is_directory: bool) -> FileResult<()> {
        let NameTarget { number, kind } = self.found(place)?;
        let mismatch = if is_directory { Errno::ENOTDIR } else { Errno::EISDIR };
        require(kind.is_directory() == is_directory, mismatch)?;
        require(!is_directory || self.names(number, EVERY_NAME, 1)?.is_empty(), Errno::ENOTEMPTY)?;
        if self.take_name(place, number)?.links == 0 {
            self.put(keys::orphan(number), &());
        }
        Ok(())
    }

    pub fn take_name(&mut self, place: NamePlace, number: InodeNumber) -> FileResult<FileNode> {
        self.growth -= NAME_BYTES;
        self.delete(keys::name(place.0, place.1));
        self.count_links(place.0, number, -1)
    }

    /// Whether `directory` is `top`, or is somewhere in it.
    pub fn is_within(&self, mut directory: InodeNumber, top: InodeNumber) -> FileResult<bool> {
        while directory != top && directory != ROOT {
            let InodeKind::Directory { parent } = self.inode(directory)?.kind else { break };
            directory = parent;
        }
        Ok(directory == top)
    }

    /// A directory also has a link from itself, and gives one to its parent.
    fn count_links(
        &mut self,
        above: InodeNumber,
        number: InodeNumber,
        by: i32,
    ) -> FileResult<FileNode> {
        let mut dots = 0;
        let inode = self.edit(number, |it| {
            if let InodeKind::Directory { parent } = &mut it.kind {
                (*parent, dots) = (above, by);
            }
            it.links = it.links.saturating_add_signed(by + dots);
        })?;
        self.edit(above, |it| {
            (it.links, it.modified) = (it.links.saturating_add_signed(dots), it.changed);
        })?;
        Ok(inode)
    }
}
