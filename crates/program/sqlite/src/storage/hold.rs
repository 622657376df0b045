//! One connection's hold on a database: its snapshot, its write lock, and what its call has sent.

use super::contents::{FileContents, FileStart};
use super::namespace::Namespace;
use super::outbox::Ack;
use super::provenance::{Known, Provenance, ReviewProgress};
use super::scratch::Scratch;
use super::shared::SharedDatabase;
use super::stamp::WriterStamp;
use crate::patience::Patience;
use crate::queue::GrantedTurn;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_sdk::{Error, Pending, Volume};

/// A call of many commits waits for their acks after this much, so that it cannot fill the backlog.
const MAX_UNACKED_BYTES: usize = 8 << 20;

pub struct Hold {
    /// Keeps a second namespace from removing what this connection has sent ahead.
    namespace: Arc<Namespace>,
    shared: Arc<SharedDatabase>,
    patience: Arc<Patience>,
    /// For as long as SQLite has any lock.
    contents: Option<FileContents>,
    start: Option<FileStart>,
    /// SQLite asks for it, but only [`Self::release`] gives it up.
    write_lock: Option<GrantedTurn>,
    /// Whether SQLite has a write transaction.
    is_writing: bool,
    /// The generation that this connection has reviewed. It takes no snapshot of another.
    generation: Option<u64>,
    /// The stamp as the last review left it.
    pub reviewed_stamp: WriterStamp,
    /// The stamp of the database that the next commit puts in place of this one.
    pub replacement: Option<WriterStamp>,
    /// Whether the transaction's statements only delete. None until one may change something.
    pub only_deletes: Option<bool>,
    /// Whether the mesh has confirmed the snapshot during this call.
    is_confirmed: bool,
    /// Whether this call has taken a snapshot, for which no earlier call's gate vouches.
    has_new_snapshot: bool,
    /// Whether the statement in progress has handed a commit to the volume.
    statement_has_committed: bool,
    /// The next commit rebuilds an index that other connections must compare again.
    pub outdates_reviews: bool,
    /// The ack of this call's last commit, if nothing has run since.
    last_ack: Option<Ack>,
    /// How much this call has committed, if anything.
    sent_bytes: Option<usize>,
    unacked_bytes: usize,
}

pub enum LockRefusal {
    Busy,
    Interrupted,
    /// Another connection has committed since the snapshot.
    Outdated,
    Volume(Error),
}

impl Hold {
    pub fn open(volume: &Volume, name: &[u8], patience: Arc<Patience>) -> Result<Self, Error> {
        let namespace = Namespace::of(volume)?;
        Ok(Self {
            shared: namespace.open(name)?,
            namespace,
            patience,
            contents: None,
            start: None,
            write_lock: None,
            is_writing: false,
            generation: None,
            reviewed_stamp: WriterStamp::of(&[]),
            replacement: None,
            only_deletes: None,
            is_confirmed: false,
            has_new_snapshot: false,
            statement_has_committed: false,
            outdates_reviews: false,
            last_ack: None,
            sent_bytes: None,
            unacked_bytes: 0,
        })
    }

    pub fn start_call(&mut self) {
        (self.is_confirmed, self.has_new_snapshot, self.last_ack) = (false, false, None);
        (self.sent_bytes, self.unacked_bytes) = (None, 0);
    }

    pub fn start_statement(&mut self) -> Result<(), Error> {
        self.statement_has_committed = false;
        self.namespace.scratch.sweep_what_is_owed(&self.patience);
        match self.last_ack.take() {
            Some(ack) if self.unacked_bytes > MAX_UNACKED_BYTES => {
                self.unacked_bytes = 0;
                ack.wait()
            }
            _ => Ok(()),
        }
    }

    pub fn sent_bytes(&self) -> Option<usize> {
        self.sent_bytes
    }

    pub fn statement_has_committed(&self) -> bool {
        self.statement_has_committed
    }

    /// Whether this call has read or written anything that an earlier call's gate did not cover.
    pub fn has_news(&self) -> bool {
        self.has_new_snapshot || self.sent_bytes.is_some()
    }

    /// Succeeds once the mesh has confirmed this instance, and acked every write so far.
    pub fn confirmation(&mut self) -> Pending<()> {
        self.last_ack.take().unwrap_or_else(|| match self.patience.expiry() {
            Some(expiry) => self.shared.volume.failed_confirmation(expiry),
            None => self.shared.volume.confirm(),
        })
    }

    /// Waits for a confirmation, unless this call has had one for its snapshot.
    pub fn confirm_snapshot(&mut self) -> Result<(), Error> {
        if !self.is_confirmed {
            self.confirmation().wait()?;
            self.is_confirmed = true;
        }
        Ok(())
    }

    pub fn take_write_lock(&mut self) -> Result<(), LockRefusal> {
        if self.write_lock.is_none() {
            let rebuilt_until = Cell::new(Duration::ZERO);
            let gives_up = |waited| {
                if self.shared.provenance.is_rebuilding() {
                    rebuilt_until.set(waited);
                    return self.patience.is_interrupted();
                }
                self.patience.is_interrupted()
                    || waited - rebuilt_until.get() >= self.patience.timeout()
            };
            self.write_lock = self.shared.writers.acquire(gives_up);
        }
        match self.write_lock {
            Some(_) => Ok(()),
            None if self.patience.is_interrupted() => Err(LockRefusal::Interrupted),
            None => Err(LockRefusal::Busy),
        }
    }

    /// What `expects_write` takes the lock first, so that no commit can outdate its snapshot.
    pub fn start_reading(&mut self, expects_write: bool) -> Result<(), LockRefusal> {
        if self.contents.is_none() {
            if expects_write {
                self.take_write_lock()?;
            }
            let contents = FileContents::newest(&self.shared, &self.patience, &mut self.start)
                .map_err(LockRefusal::Volume)?;
            if self.generation.is_some() && !self.is_reviewed() {
                return Err(LockRefusal::Outdated);
            }
            self.contents = Some(contents);
            (self.is_confirmed, self.has_new_snapshot, self.last_ack) = (false, true, None);
        }
        Ok(())
    }

    pub fn start_writing(&mut self) -> Result<(), LockRefusal> {
        if self.is_writing {
            return Ok(());
        }
        // It is checked before the wait too, which could not help.
        self.check_newest()?;
        self.take_write_lock()?;
        self.check_newest()?;
        self.is_writing = true;
        Ok(())
    }

    fn check_newest(&self) -> Result<(), LockRefusal> {
        let is_newest = self.contents.as_ref().is_some_and(FileContents::is_newest);
        if is_newest { Ok(()) } else { Err(LockRefusal::Outdated) }
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        let Some(contents) = &self.contents else {
            // With no lock SQLite reads only the header, as it opens. A failure is left for the
            // first statement to meet, since that has a gate.
            let _ = FileContents::newest(&self.shared, &self.patience, &mut None)
                .and_then(|it| it.read(offset, buffer));
            return Ok(());
        };
        match self.start.as_ref().and_then(|start| contents.known(start, offset, buffer.len())) {
            Some(bytes) => buffer.copy_from_slice(bytes),
            None => contents.read(offset, buffer)?,
        }
        Ok(())
    }

    pub fn contents(&self) -> Option<&FileContents> {
        self.contents.as_ref()
    }

    pub fn renew_snapshot(&mut self) {
        self.contents.iter_mut().for_each(FileContents::renew_snapshot);
    }

    pub fn new_scratch(&self) -> Scratch {
        Scratch::new(&self.namespace.scratch, &self.patience)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let only_deletes = self.only_deletes == Some(true);
        self.contents_to_change()?.write(offset, bytes, only_deletes)
    }

    pub fn contents_to_change(&mut self) -> Result<&mut FileContents, Error> {
        let unlocked = || Error::BadRequest("SQLite wrote without the write lock".into());
        self.contents.as_mut().filter(|_| self.is_writing).ok_or_else(unlocked)
    }

    /// Hands the transaction to the volume, and does not wait for its ack.
    pub fn commit(&mut self, has_deleted_and_shrunk: bool) -> Result<(), Error> {
        let is_deletion = self.only_deletes.take() == Some(true) || has_deleted_and_shrunk;
        let shared = self.shared.clone();
        let mut known = shared.provenance.known();
        let old = shared.stamp(&mut known)?;
        let sent = match self.replacement.filter(|new| *new != old || new.needs_a_review()) {
            Some(new) => {
                shared.provenance.start_generation(&mut known);
                let sent = self.contents_to_change()?.commit(new, is_deletion)?;
                known.stamp = Some(new);
                sent
            }
            None if self.outdates_reviews => {
                self.generation = Some(shared.provenance.outdate_reviews(&mut known));
                self.contents_to_change()?.commit(old, is_deletion)?
            }
            None => {
                drop(known);
                self.contents_to_change()?.commit(old, is_deletion)?
            }
        };
        if let Some(sent) = sent {
            // A rebuild changes nothing that the program could be in doubt about.
            if !shared.provenance.is_rebuilding() {
                *self.sent_bytes.get_or_insert(0) += sent.bytes;
                self.statement_has_committed = true;
            }
            self.unacked_bytes += sent.bytes;
            (self.last_ack, self.is_confirmed) = (Some(sent.ack), false);
        }
        Ok(())
    }

    pub fn room_on_disk(&self) -> Result<usize, Error> {
        self.shared.volume.room_within_any_quota()
    }

    pub fn provenance(&self) -> Arc<Provenance> {
        self.shared.provenance.clone()
    }

    pub fn is_reviewed(&self) -> bool {
        self.generation == Some(self.shared.provenance.generation())
    }

    /// Ties this connection to the database as it is now, and gives its stamp.
    pub fn accept_generation(&mut self) -> Result<WriterStamp, Error> {
        let mut known = self.shared.provenance.known();
        self.generation = Some(self.shared.provenance.generation());
        self.shared.stamp(&mut known)
    }

    /// Lends the stamp that later commits write, unless the database has been replaced meanwhile.
    pub fn with_progress<T>(
        &self,
        body: impl FnOnce(&mut WriterStamp, &mut ReviewProgress) -> T,
    ) -> Result<T, LockRefusal> {
        match &mut *self.shared.provenance.known() {
            Known { stamp: Some(stamp), progress } if self.is_reviewed() => {
                Ok(body(stamp, progress))
            }
            _ => Err(LockRefusal::Outdated),
        }
    }

    /// Drops whatever was not committed, and keeps the snapshot.
    pub fn stop_writing(&mut self) {
        self.contents.iter_mut().for_each(FileContents::end_transaction);
        self.is_writing = false;
    }

    pub fn stop_reading(&mut self) {
        self.stop_writing();
        self.contents = None;
    }

    /// Lets the next writer start, unless SQLite still writes.
    pub fn release(&mut self) {
        if !self.is_writing {
            self.write_lock = None;
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.stop_reading();
    }
}
