//! One call's view of the keys, and the writes that it makes together or not at all.

use crate::format::{FileNode, InodeNumber};
use crate::keys;
use crate::staged_view::StagedView;
use crate::staging::{ReadNeed, Writes};
use fuser::Errno;
use serde::{Serialize, de::DeserializeOwned};
use std::time::SystemTime;
use tallyguard_sdk::{Error, Refusal};

/// Why a call changed nothing.
#[derive(Debug, Clone, PartialEq)]
pub enum FileError {
    /// The call itself is wrong, as it would be on any file system. No host can cause this.
    Refused(Errno),
    /// The file system has ended. A program must never hear of this, since it might carry on.
    Ended(Error),
}

pub type FileResult<T> = Result<T, FileError>;

impl FileError {
    /// The caller's memory does not hold what it wants to write.
    pub const BAD_BUFFER: Self = Self::Refused(Errno::EFAULT);
}

impl From<Errno> for FileError {
    fn from(errno: Errno) -> Self {
        Self::Refused(errno)
    }
}

impl From<Error> for FileError {
    fn from(error: Error) -> Self {
        Self::Ended(error)
    }
}

pub(crate) fn require(holds: bool, otherwise: Errno) -> FileResult<()> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

pub(crate) fn malformed() -> Error {
    Refusal::Corrupt.because("the volume's keys are not those of a sound file system")
}

pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(value).map_err(|_| malformed())
}

pub(crate) struct FileCall<'a> {
    /// A scan of it does not show this call's own writes.
    pub before: StagedView<'a>,
    pub writes: Writes,
    /// See [`crate::staging::CallWrites`].
    pub growth: i64,
    pub now: SystemTime,
}

impl<'a> FileCall<'a> {
    pub fn new(before: StagedView<'a>) -> Self {
        Self { before, writes: Writes::new(), growth: 0, now: SystemTime::now() }
    }

    pub fn with<T>(&self, key: &[u8], mut look: impl FnMut(Option<&[u8]>) -> T) -> FileResult<T> {
        match self.writes.get(key) {
            Some(value) => Ok(look(value.as_deref())),
            None => Ok(self.before.with(key, look)?),
        }
    }

    /// For what can be done without. If `read` fails, the file system goes on.
    pub fn if_readable<T>(&mut self, read: impl FnOnce(&Self) -> FileResult<T>) -> Option<T> {
        self.before.need = ReadNeed::Optional;
        let value = read(self).ok();
        self.before.need = ReadNeed::Vital;
        value
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> FileResult<Option<T>> {
        Ok(self.with(key, |value| value.map(decode).transpose())??)
    }

    pub fn put(&mut self, key: impl Into<Vec<u8>>, value: &impl Serialize) {
        self.writes.insert(key.into(), Some(postcard::to_stdvec(value).expect("it is plain data")));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.writes.insert(key, None);
    }

    pub fn inode(&self, number: InodeNumber) -> FileResult<FileNode> {
        Ok(self.get(&keys::inode(number))?.ok_or(Errno::ENOENT)?)
    }

    /// Returns the inode as it is afterwards.
    pub fn edit(
        &mut self,
        number: InodeNumber,
        edit: impl FnOnce(&mut FileNode),
    ) -> FileResult<FileNode> {
        let mut inode = FileNode { changed: self.now, ..self.inode(number)? };
        edit(&mut inode);
        self.put(keys::inode(number), &inode);
        Ok(inode)
    }
}
