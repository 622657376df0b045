//! The handle of a launch that has won its claim.

use super::files::{StateFile, StateFiles, absent};
use super::neighbours::NoticeTopic;
use super::{FileKey, Key, lock};
use crate::instance::CallKind;
use crate::os::LockNotice;
use crate::{Attestation, Ending, Error, Pending};
use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_protocol::token::EnclaveSigned;

/// The one instance whose writes the mesh acks. Clones of a handle are the same instance.
#[derive(Clone)]
pub struct Owner {
    pub(super) files: Arc<StateFiles>,
    progress: Arc<Mutex<DraftProgress>>,
    epoch: u64,
    /// The counter of the state that the boot verified.
    pub(super) inherited: Option<u64>,
    _presence: Arc<LockNotice>,
}

#[derive(Default)]
pub(super) struct DraftProgress {
    /// The counter of the last draft that was begun.
    pub drafted: u64,
    /// That of the last one that made a file.
    pub last_with_a_file: u64,
    /// The files to remove once each of these states is acked, oldest first.
    pub retired: VecDeque<(u64, Vec<FileKey>)>,
    /// Retired files that a boot is about to load, each with the states that had it.
    kept: Vec<(Range<u64>, StateFile)>,
}

/// The claim's counter is no write's. Until there is one, it is an earlier launch's ack that may lack proof.
fn last_write(acked: u64, epoch: u64, inherited: Option<u64>) -> u64 {
    if acked > epoch { acked } else { inherited.unwrap_or(0) }
}

impl Owner {
    pub(super) fn new(files: Arc<StateFiles>, inherited: Option<u64>, epoch: u64) -> Self {
        files.repair();
        let weak = Arc::downgrade(&files);
        files.driver.when_idle(move |acked| {
            weak.upgrade().iter().for_each(|it| it.prove_ack(last_write(acked, epoch, inherited)));
        });
        if inherited > Some(files.proved_ack()) {
            files.prove_when_idle();
        }
        let progress = DraftProgress { drafted: epoch, ..DraftProgress::default() };
        let _presence = files.neighbours.post(NoticeTopic::Owner { epoch }, 0).into();
        Self { files, progress: Arc::new(Mutex::new(progress)), epoch, inherited, _presence }
    }

    /// The counter at which this instance claimed the volume. Its drafts count on from there.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Waits until the mesh has said that this instance still owns the volume, and has acked every
    /// state that was advanced to. Returns the counter that it has reached.
    ///
    /// Call it after a request arrives and before answering from the state. Without it, an instance
    /// that was paused and superseded would answer from an old state.
    ///
    /// # Errors
    /// [`Error::Fenced`] if a newer instance owns the volume, and [`Error::Unavailable`] if the mesh
    /// did not answer in time.
    pub fn confirm(&self) -> Result<u64, Error> {
        self.start_confirm().wait()
    }

    /// Like [`Self::confirm`], as a future. Calls that wait together share a round trip.
    pub fn start_confirm(&self) -> Pending<u64> {
        self.files.driver.call(CallKind::Read)
    }

    /// The counter and label of each of the volume's files, oldest first.
    ///
    /// After a crash this may list files that an acked state had retired. Retire them again.
    pub fn files(&self) -> Vec<(u64, String)> {
        self.files.listed()
    }

    /// Opens, for reading, the file that the draft of state `counter` created as `label`.
    /// The host can change it at any time, so check what is read against the state.
    ///
    /// # Errors
    /// If it is absent: [`Error::Fenced`] if there is a successor, which may have removed it, and
    /// else the alarm [`Refusal::Corrupt`](crate::Refusal::Corrupt).
    pub fn open(&self, counter: u64, label: &str) -> Result<File, Error> {
        match self.files.open(&(counter, label.into()))? {
            Some(file) => Ok(file),
            None => self.confirm().and(Err(absent(counter, label))),
        }
    }

    /// The same key as [`Head::key`](super::Head::key).
    ///
    /// # Errors
    /// The error that ended the instance, if it has ended.
    pub fn key(&self, purpose: &str) -> Result<Key, Error> {
        Key::new(&self.files.driver, purpose)
    }

    /// See [`Volume::attest`](crate::Volume::attest).
    ///
    /// # Errors
    /// Those of [`Self::confirm`].
    pub fn attest(
        &self,
        challenge: impl Into<Vec<u8>>,
    ) -> Result<EnclaveSigned<Attestation>, Error> {
        self.files.driver.attest(challenge.into()).wait()
    }

    /// See [`Volume::prove`](crate::Volume::prove).
    ///
    /// # Errors
    /// Those of [`Self::confirm`].
    pub fn prove(&self, challenge: impl Into<Vec<u8>>) -> Result<crate::Proof, Error> {
        self.files.driver.prove(challenge.into()).wait()
    }

    /// See [`Volume::ended`](crate::Volume::ended).
    pub fn ended(&self) -> Ending {
        Ending::new(&self.files.driver)
    }

    /// Waits for the calls in flight, removes the files that they retired, leaves proof of the last ack, and wipes the keys.
    ///
    /// # Errors
    /// Those of [`Self::confirm`], if a call was in flight. Nothing acked depends on a close.
    pub fn close(self) -> Result<(), Error> {
        let closed = self.files.driver.call(CallKind::Close).wait();
        self.remove_retired();
        let acked = self.files.driver.with_bare(|bare| Ok(bare.ownership.acked()));
        _ = acked.map(|it| self.files.prove_ack(last_write(it, self.epoch, self.inherited)));
        closed.map(drop)
    }

    /// Retires the volume for ever, and removes its files. No copy of them will boot again.
    ///
    /// # Errors
    /// Those of [`Self::confirm`], inside [`Error::InDoubt`] if the request may have been sent.
    pub fn destroy(self) -> Result<(), Error> {
        self.files.driver.call(CallKind::Destroy).wait()?;
        self.progress().kept.drain(..).for_each(|(_, file)| self.files.unlink(file));
        self.files.remove_all();
        Ok(())
    }

    pub(super) fn progress(&self) -> MutexGuard<'_, DraftProgress> {
        lock(&self.progress)
    }

    /// Every later head descends from an acked state, so no instance can need what that retired.
    pub(super) fn remove_retired(&self) {
        let Ok(acked) = self.files.driver.with_bare(|bare| Ok(bare.ownership.acked())) else {
            return;
        };
        let mut progress = self.progress();
        let DraftProgress { retired, kept, .. } = &mut *progress;
        while let Some((state, files)) = retired.pop_front_if(|(state, _)| *state <= acked) {
            let mut entries = self.files.entries();
            kept.extend(files.iter().filter_map(|key| Some((key.0..state, entries.remove(key)?))));
        }
        if kept.is_empty() {
            return;
        }
        let loading = self.files.neighbours.read_range(NoticeTopic::Loading);
        let is_free = |(states, _): &mut (Range<u64>, StateFile)| {
            loading.as_ref().is_none_or(|it| states.end <= *it.start() || states.start > *it.end())
        };
        let free: Vec<_> = kept.extract_if(.., is_free).map(|(_, file)| file).collect();
        drop(progress);
        free.into_iter().for_each(|file| self.files.unlink(file));
    }

    pub(super) fn fail_if_io(&self, error: Error) -> Error {
        if error.io_kind().is_some() { self.fail(error) } else { error }
    }

    /// Ends the instance over a failed disk, and returns what it ended with. If the mesh must first
    /// say whether a successor was the cause, and does not answer, it returns that timeout.
    pub(super) fn fail(&self, error: Error) -> Error {
        self.files.driver.tell(|state| state.instance.with_bare(|bare| bare.storage_failed(error)));
        self.confirm().err().unwrap_or_else(|| self.ended().wait())
    }
}

impl std::fmt::Debug for Owner {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Owner").field("epoch", &self.epoch).finish_non_exhaustive()
    }
}
