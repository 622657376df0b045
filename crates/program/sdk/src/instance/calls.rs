//! The calls that read and write a key-value volume.

use super::{CallKind, Instance, ReadMarks, Ticket};
use crate::changes::Changes;
use crate::format::entry::KeyChange;
use crate::segment::{BlockSource, SegmentReader};
use crate::store::Store;
use crate::{Error, Transaction, View};

/// Whether a full backlog turns a write away.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogRule {
    Bounded,
    /// For the removal of what nobody else will remove. Its sender bounds how many are in flight.
    Exempt,
}

impl Instance {
    /// Runs a transaction now. Its result, even an `Err`, may be used only if the ticket succeeds.
    /// It fails if it needs a segment: see [`Self::transact_through`].
    ///
    /// # Errors
    /// Fails without running `body` if the instance takes no calls, or its backlog is full.
    pub fn transact<T, E: From<Error>>(
        &mut self,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        let ran = Transaction::run(self.store_to_change()?, SegmentReader::in_memory(None), body);
        self.commit(ran)
    }

    /// Like [`Self::transact`], for a driver that can wait for `blocks`. It has no cache.
    ///
    /// # Errors
    /// Those of [`Self::transact`].
    pub fn transact_through<T, E: From<Error>>(
        &mut self,
        blocks: &dyn BlockSource,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        let ran = Transaction::run(self.store_to_change()?, SegmentReader::uncached(blocks), body);
        self.commit(ran)
    }

    /// Ends a transaction whose body has run. No write on which that depends may have come since.
    pub(crate) fn commit<T, E: From<Error>>(
        &mut self,
        ran: Result<(T, Changes), E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        match ran {
            Ok((value, mut changes)) => {
                let (taken, ticket) =
                    self.commit_or_keep(&mut changes, BacklogRule::Bounded, &mut || ())?;
                Ok((taken.map(|()| value).map_err(E::from), ticket))
            }
            Err(error) => {
                self.taking_writes(BacklogRule::Bounded)?;
                Ok((Err(error), self.take_call(CallKind::Read)?))
            }
        }
    }

    /// The same, and leaves `changes` as they are unless they are taken.
    pub(crate) fn commit_or_keep(
        &mut self,
        changes: &mut Changes,
        backlog: BacklogRule,
        when_taken: &mut dyn FnMut(),
    ) -> Result<(Result<(), Error>, Ticket), Error> {
        self.taking_writes(backlog)?;
        let result = self.admit(changes.entries(), changes.erases).and_then(|()| {
            let (owner, bare) = self.serving()?;
            when_taken();
            Ok(owner.commit(std::mem::take(changes), bare))
        });
        let kind = if matches!(result, Ok(true)) { CallKind::Write } else { CallKind::Read };
        self.begin_to_make_room();
        Ok((result.map(drop), self.take_call(kind)?))
    }

    pub(crate) fn backlog_bytes(&mut self) -> Result<usize, Error> {
        Ok(self.serving()?.0.log.backlog_bytes())
    }

    /// Whether the mesh has acked all that it was asked to, and the rest waits for a spill that is getting further.
    pub(crate) fn waits_for_a_spill(&mut self, timeout: std::time::Duration) -> bool {
        let marks = &self.bare.ownership.watermarks;
        let is_well = marks.acked >= marks.sealed && self.disk_waits.answers_within(timeout / 2);
        let is_spilling = |layers: &super::layers::LayerFiles| layers.is_writing_a_spill();
        is_well
            && self.serving().is_ok_and(|it| it.0.log.layers.as_deref().is_some_and(is_spilling))
    }

    /// How many the disk has ended.
    pub(crate) fn disk_operations(&self) -> u64 {
        self.disk_waits.ended
    }

    /// Like [`Self::transact`] with a body that only makes `change`, which is then not copied first.
    pub(crate) fn set(&mut self, change: KeyChange) -> Result<(Result<(), Error>, Ticket), Error> {
        self.taking_writes(BacklogRule::Bounded)?;
        let fits = self.admit(std::iter::once(change), false);
        let (owner, bare) = self.serving()?;
        let result = fits.map(|()| owner.commit_one(change, bare));
        self.begin_to_make_room();
        let kind = if result.is_ok() { CallKind::Write } else { CallKind::Read };
        Ok((result, self.take_call(kind)?))
    }

    /// Reads now. The result may be used only if the ticket succeeds.
    ///
    /// # Errors
    /// Fails without running `body` if the instance takes no calls. It also fails if `body` needs a segment: see
    /// [`Self::read_through`].
    pub fn read<T>(&mut self, body: impl FnOnce(&View<'_>) -> T) -> Result<(T, Ticket), Error> {
        let value = View::new(self.store()?, SegmentReader::in_memory(None)).show_to(body)?;
        Ok((value, self.take_call(CallKind::Read)?))
    }

    /// Like [`Self::read`], for a driver that can wait for `blocks`. A failed read, too, counts only if the
    /// ticket succeeds.
    ///
    /// # Errors
    /// Fails without running `body` if the instance takes no calls.
    pub fn read_through<T>(
        &mut self,
        blocks: &dyn BlockSource,
        body: impl FnOnce(&View<'_>) -> T,
    ) -> Result<(Result<T, Error>, Ticket), Error> {
        self.take_read(|store| View::new(store, SegmentReader::uncached(blocks)).show_to(body))
    }

    /// Its ticket succeeds once the mesh has named this instance as the owner after now. It says nothing of writes.
    ///
    /// # Errors
    /// Fails if the instance takes no calls.
    pub fn check_owner(&mut self) -> Result<Ticket, Error> {
        self.take_call(CallKind::OwnerCheck)
    }

    pub(crate) fn take_read<T>(
        &mut self,
        look: impl FnOnce(&Store) -> T,
    ) -> Result<(T, Ticket), Error> {
        Ok((look(self.store()?), self.take_call(CallKind::Read)?))
    }

    pub(crate) fn read_marks(&self) -> ReadMarks {
        self.bare.read_marks()
    }

    /// Whether a read would be taken now, and would see what the call with this ticket saw.
    pub(crate) fn is_unchanged_since(&self, ticket: &Ticket) -> bool {
        self.bare.check_serving().is_ok() && self.bare.ownership.taken == ticket.counter
    }

    /// What it shows may be stale or unacked.
    pub(crate) fn store(&mut self) -> Result<&Store, Error> {
        Ok(&self.serving()?.0.store)
    }

    /// The same, unless a write would be turned away.
    pub(crate) fn store_to_change(&mut self) -> Result<&Store, Error> {
        Ok(&self.taking_writes(BacklogRule::Bounded)?.store)
    }
}
