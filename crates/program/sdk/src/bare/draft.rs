//! One new state, from its first file to its ack.

use super::FileKey;
use super::owner::DraftProgress;
use super::writer::{OwnFile, SyncedFile};
use super::{FileWriter, Owner, key};
use crate::instance::{CallKind, Ticket};
use crate::{Error, Pending, Stall, check_process};
use std::sync::{Arc, MutexGuard};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::WINDOW;

/// A state that is being written. Dropping it removes the files that it created.
///
/// It cannot be advanced to before it is synced:
///
/// ```compile_fail,E0599
/// fn skip_the_sync(draft: tallyguard_sdk::bare::Draft) {
///     draft.advance();
/// }
/// ```
#[derive(Debug)]
pub struct Draft {
    owner: Owner,
    counter: u64,
    /// The last write that had been acked when the draft began.
    acked_write: u64,
    created: Vec<Arc<OwnFile>>,
    included: Vec<Arc<OwnFile>>,
    retired: Vec<FileKey>,
}

/// A state that is durable on the host's disk, and that the mesh has not heard of.
#[derive(Debug)]
#[must_use = "the state is not saved until it is advanced to"]
pub struct Synced {
    draft: Draft,
    digest: Digest,
    files: Vec<SyncedFile>,
}

impl Owner {
    /// Begins the next state. An earlier draft that has not been advanced to now never can be, and
    /// loses its files.
    ///
    /// Build it on the last state that was advanced to, even if that one is still in doubt.
    ///
    /// # Errors
    /// [`Stall::Backlog`] while 16,384 states wait for their acks, [`Error::BadRequest`] once that many
    /// drafts in a row were never advanced to, or the error that ended the instance.
    pub fn draft(&self) -> Result<Draft, Error> {
        check_process()?;
        self.remove_retired();
        let mut progress = self.progress();
        let (acked, advanced) = self.files.driver.with_bare(|bare| {
            bare.check_serving()?;
            let ownership = &bare.ownership;
            if progress.drafted < ownership.window_end() {
                Ok((ownership.acked(), ownership.taken))
            } else if ownership.taken > ownership.acked() {
                Err(Error::Unavailable(Stall::Backlog))
            } else {
                let why = format!("{WINDOW} drafts in a row were never advanced to; launch again");
                Err(Error::BadRequest(why))
            }
        })?;
        progress.drafted += 1;
        self.files.discard(advanced + 1..progress.drafted);
        if progress.last_with_a_file > advanced {
            self.files.note_gap(advanced + 1..progress.drafted);
        }
        let acked_write = if acked > self.epoch() { acked } else { self.inherited.unwrap_or(0) };
        Ok(Draft::new(self.clone(), progress.drafted, acked_write))
    }
}

impl Draft {
    fn new(owner: Owner, counter: u64, acked_write: u64) -> Self {
        let (created, included, retired) = Default::default();
        Self { owner, counter, acked_write, created, included, retired }
    }

    /// This state's counter. No other state of the volume ever has it, even one that is never acked.
    pub fn counter(&self) -> u64 {
        self.counter
    }

    /// Makes an empty file that belongs to this state, and gives its writer. Later states may go on using it.
    ///
    /// The host can read it, so [seal](super::Key::seal) what goes in. Flush any buffer before [`Self::sync`].
    ///
    /// # Errors
    /// [`Error::BadRequest`] unless `label` is new to this draft and has 1 to 64 ASCII letters, digits,
    /// dots, dashes and underscores, or if a later draft has begun. [`Error::TooManyFiles`] if the
    /// directory has [`MAX_DIRECTORY`](crate::limits::MAX_DIRECTORY) entries. [`Error::Io`] ends the instance.
    pub fn create(&mut self, label: &str) -> Result<FileWriter, Error> {
        let key = (self.counter, label.to_owned());
        let created = self.while_latest().and_then(|mut progress| {
            progress.last_with_a_file = self.counter;
            self.owner.files.create(key, self.acked_write)
        });
        let writer = created.map_err(|error| self.owner.fail_if_io(error))?;
        self.created.push(writer.own.clone());
        Ok(writer)
    }

    /// No later draft begins while the result is held.
    fn while_latest(&self) -> Result<MutexGuard<'_, DraftProgress>, Error> {
        check_process()?;
        let superseded = || Error::BadRequest("a later draft has taken this one's place".into());
        Some(self.owner.progress()).filter(|it| it.drafted == self.counter).ok_or_else(superseded)
    }

    /// Like [`Self::create`], and retires every earlier file with this label.
    ///
    /// # Errors
    /// Those of [`Self::create`].
    pub fn replace(&mut self, label: &str) -> Result<FileWriter, Error> {
        let file = self.create(label)?;
        let is_replaced = |key: &FileKey| key.0 < self.counter && key.1 == label;
        self.retired.extend(self.owner.files().into_iter().filter(is_replaced));
        Ok(file)
    }

    /// Says that this state needs all that has been appended to `log` by the time of [`Self::sync`]. That is
    /// a file which an earlier state of this instance created.
    ///
    /// Without this call its new bytes are saved all the same, but [`FileWriter::take_back`] then fails.
    ///
    /// # Errors
    /// [`Error::BadRequest`] unless the last state that was advanced to has the file.
    pub fn include(&mut self, log: &FileWriter) -> Result<(), Error> {
        check_process()?;
        if !self.owner.files.last_state_has(&log.own) {
            let why = "the file is not part of the last state that was advanced to";
            return Err(Error::BadRequest(why.into()));
        }
        if !self.included.iter().any(|it| Arc::ptr_eq(it, &log.own)) {
            self.included.push(log.own.clone());
        }
        Ok(())
    }

    /// Says that this state no longer needs an earlier state's file. It is removed once this state is acked.
    pub fn retire(&mut self, counter: u64, label: &str) {
        self.retired.push((counter, label.into()));
    }

    /// Syncs the draft's files, their directory and every log that has grown, and checks that a boot would
    /// still find them. It rereads their new bytes, which must be just those that their writers were given.
    ///
    /// `state` must cover every byte that the program will believe at its next boot: the state itself,
    /// or a collision-resistant hash of it. The boot gives the same bytes to [`Head::verify`](super::Head::verify).
    ///
    /// # Errors
    /// [`Error::BadRequest`] if the draft has no file to sync, or retires a file that it includes or
    /// that is no earlier state's. [`Error::TooManyFiles`] if the state grows past
    /// [`MAX_FILES`](crate::limits::MAX_FILES). [`Error::Io`] ends the instance, if a sync fails
    /// or something else has changed a file. The last acked state keeps its files.
    pub fn sync(self, state: &[u8]) -> Result<Synced, Error> {
        if self.created.is_empty() && self.included.is_empty() {
            return Err(Error::BadRequest(
                "the draft has no file to sync; create or include one".into(),
            ));
        }
        self.assume_durable(state)
    }

    /// Like [`Self::sync`], for a state that the caller has made durable somewhere else.
    ///
    /// The caller must then also keep the last acked state until this one is acked. If either is lost
    /// in a crash, the volume may never boot again.
    ///
    /// # Errors
    /// Those of [`Self::sync`], but that the draft may have no file.
    pub fn assume_durable(self, state: &[u8]) -> Result<Synced, Error> {
        check_process()?;
        self.check_retired()?;
        let files = &self.owner.files;
        files.check_room(self.created.len(), &self.retired)?;
        let unasked = self.unasked_logs();
        let written: Vec<_> = self.included.iter().chain(&unasked).chain(&self.created).collect();
        let synced = files.sync_draft(&written, !self.created.is_empty(), self.acked_write);
        let synced = synced.map_err(|error| self.owner.fail(Error::disk(error)))?;
        let digest = key::digest(&files.driver, self.counter, files.mark_for(self.counter), state)?;
        Ok(Synced { draft: self, digest, files: synced })
    }

    /// Those that have grown, and that it neither includes nor retires. Nothing shows whether the state
    /// needs their new bytes, and a power cut would take the volume if it did.
    fn unasked_logs(&self) -> Vec<Arc<OwnFile>> {
        let mut logs = self.owner.files.logs_with_new_bytes();
        let is_included = |key: &FileKey| self.included.iter().any(|it| it.key == *key);
        logs.retain(|log| !is_included(&log.key) && !self.retired.contains(&log.key));
        logs
    }

    /// The ack would remove a file that this state, or a later one, needs.
    fn check_retired(&self) -> Result<(), Error> {
        let is_needed = |key: &&FileKey| {
            key.0 >= self.counter || self.included.iter().any(|it| it.key == **key)
        };
        self.retired.iter().find(is_needed).map_or(Ok(()), |(counter, label)| {
            Err(Error::BadRequest(format!(
                "the draft retires the file {label:?} of state {counter}, which it includes or \
                 which is not an earlier state's"
            )))
        })
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.created.is_empty() && check_process().is_ok() {
            self.owner.files.discard(self.counter..self.counter + 1);
        }
    }
}

impl Synced {
    /// Makes this state the head, waits for the ack, and then removes the files that it retired.
    /// Returns its counter.
    ///
    /// # Errors
    /// [`Error::InDoubt`] if the mesh may have taken the state or may yet: both states' files are kept,
    /// and the next call that succeeds, or the next boot, settles it. [`Error::BadRequest`] if a later
    /// draft has begun or a synced append was taken back, or else the error that ended the instance.
    pub fn advance(self) -> Result<u64, Error> {
        let owner = self.draft.owner.clone();
        self.start_advance().wait().inspect(|_| owner.remove_retired())
    }

    /// Like [`Self::advance`], as a future, so that the next draft can begin at once. The retired files
    /// go at a later draft, or at the close.
    pub fn start_advance(self) -> Pending<u64> {
        let driver = self.draft.owner.files.driver.clone();
        Pending::counter(&driver, self.take(), CallKind::Write)
    }

    fn take(self) -> Result<Ticket, Error> {
        let Self { mut draft, digest, files: synced } = self;
        let files = &draft.owner.files;
        let window_end = files
            .driver
            .with_bare(|bare| bare.check_serving().map(|()| bare.ownership.window_end()))?;
        let mut progress = draft.while_latest()?;
        let written = match SyncedFile::fix_all(synced, &draft.included) {
            Ok(written) => written,
            Err(error) => {
                drop(progress);
                return Err(draft.owner.fail_if_io(error));
            }
        };
        let retired = files.newly_retired(&draft.retired);
        files.list_as_retired(&retired, draft.counter..=window_end);
        let ticket = files.driver.with_bare(|bare| {
            bare.check_serving()?;
            bare.ownership.advance(digest);
            bare.take_call(CallKind::Write)
        })?;
        files.note_advance(written, &draft.retired);
        progress.retired.push_back((draft.counter, retired));
        drop(progress);
        draft.created.clear();
        Ok(ticket)
    }
}
