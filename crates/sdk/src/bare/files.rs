//! The files of a volume on the bare API. The program chooses their contents, and this their names.
//!
//! A name is `COUNTER-ACKED-TAG.LABEL`. The tag is a MAC of the rest, so a name proves that the file
//! is this volume's own, and that write `ACKED` had been acked when the file was made.

use crate::Error;
use crate::driver::Driver;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tallyguard_enclave::{Dir, FileId};

const MAX_LABEL: usize = 64;

/// The counter of the state that made a file, and the program's label for it.
pub(super) type FileKey = (u64, String);

pub(super) struct StateFile {
    name: String,
    pub acked: u64,
    /// The identity and the least length of a file that the program has opened or synced.
    in_use: Option<(FileId, u64)>,
}

/// One listing of the directory, kept up to date with this instance's own changes.
pub(super) struct StateFiles {
    pub driver: Arc<Driver>,
    pub dir: Dir,
    entries: Mutex<BTreeMap<FileKey, StateFile>>,
    /// Whether the listing had a well-formed name with a wrong tag, as another volume's files have.
    pub saw_foreign_file: bool,
}

impl StateFiles {
    pub fn list(driver: Arc<Driver>, dir: Dir) -> Result<Self, Error> {
        let names = dir.check_in_place().and_then(|()| dir.list()).map_err(Error::disk)?;
        let mut files = Self { driver, dir, entries: Mutex::default(), saw_foreign_file: false };
        for name in names {
            let Some((key, acked)) = parse(&name) else { continue };
            if files.name_of(&key, acked)? == name {
                files.entries().insert(key, StateFile { name, acked, in_use: None });
            } else {
                files.saw_foreign_file = true;
            }
        }
        Ok(files)
    }

    pub fn entries(&self) -> MutexGuard<'_, BTreeMap<FileKey, StateFile>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn keys(&self) -> Vec<FileKey> {
        self.entries().keys().cloned().collect()
    }

    fn name_of(&self, (counter, label): &FileKey, acked: u64) -> Result<String, Error> {
        let named = format!("{counter:016x}-{acked:016x}");
        let mac = self
            .driver
            .derive("tallyguard bare file name", format!("{named}.{label}").as_bytes())?;
        let tag = u64::from_le_bytes(std::array::from_fn(|at| mac.expose()[at]));
        Ok(format!("{named}-{tag:016x}.{label}"))
    }

    /// None if there is no such file, or something other than a regular file has its name.
    pub fn open(&self, key: &FileKey) -> Result<Option<File>, Error> {
        let file = self.open_unused(key)?;
        file.as_ref().map_or(Ok(()), |file| self.note_in_use(key, file)).map_err(Error::disk)?;
        Ok(file)
    }

    fn open_unused(&self, key: &FileKey) -> Result<Option<File>, Error> {
        let Some(name) = self.entries().get(key).map(|entry| entry.name.clone()) else {
            return Ok(None);
        };
        match self.dir.open(&name) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                Ok(None)
            }
            opened => opened
                .map(Some)
                .map_err(|error| Error::io(format_args!("cannot open {name}"), error)),
        }
    }

    pub fn note_in_use(&self, key: &FileKey, file: &File) -> io::Result<()> {
        let found = (FileId::of(file)?, file.metadata()?.len());
        if let Some(entry) = self.entries().get_mut(key) {
            entry.in_use.get_or_insert(found);
        }
        Ok(())
    }

    pub fn uses(&self, file: FileId) -> bool {
        self.entries().values().any(|entry| entry.in_use.is_some_and(|(id, _)| id == file))
    }

    pub fn create(&self, key: FileKey, acked: u64) -> Result<File, Error> {
        let label = &key.1;
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_LABEL).contains(&label.len()) || !label.bytes().all(is_plain) {
            return Err(Error::BadRequest(format!(
                "a file's label has 1 to {MAX_LABEL} letters, digits, dots, dashes and underscores, unlike {label:?}"
            )));
        }
        if self.entries().contains_key(&key) {
            return Err(Error::BadRequest(format!("this draft already has a file {label:?}")));
        }
        let name = self.name_of(&key, acked)?;
        let file = self.dir.create(&name).map_err(Error::disk)?;
        self.entries().insert(key, StateFile { name, acked, in_use: None });
        Ok(file)
    }

    /// Syncs every file up to state `counter`. They may be a copy that was never synced.
    pub fn sync_through(&self, counter: u64) -> Result<(), Error> {
        for key in self.keys().iter().take_while(|key| key.0 <= counter) {
            self.open_unused(key)?.map_or(Ok(()), |file| file.sync_data()).map_err(Error::disk)?;
        }
        self.dir.sync().map_err(Error::disk)
    }

    /// Fails with `NotFound` if the next boot would not find the files that are in use.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.dir.check_in_place()?;
        self.entries().values().try_for_each(|StateFile { name, in_use, .. }| {
            in_use.map_or(Ok(()), |(id, length)| self.dir.check_holds(name, id, length))
        })
    }

    /// A file that cannot be removed only takes room, and a later launch lists it again.
    pub fn remove(&self, keys: impl IntoIterator<Item = FileKey>) {
        for key in keys {
            let entry = self.entries().remove(&key);
            let _ = entry.map(|entry| self.dir.remove(&entry.name));
        }
    }
}

fn parse(name: &str) -> Option<(FileKey, u64)> {
    let (numbers, label) = name.split_once('.')?;
    let mut numbers = numbers.split('-').map(|number| u64::from_str_radix(number, 16).ok());
    Some(((numbers.next()??, label.into()), numbers.next()??))
}

pub(super) fn absent(counter: u64, label: &str) -> Error {
    crate::Refusal::Corrupt
        .because(format_args!("the disk lacks the file {label:?} of state {counter}"))
}
