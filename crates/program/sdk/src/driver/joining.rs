//! Reads that begin and end without the volume's lock, on which many readers would spend their time asleep.
//!
//! A read that takes the lock leaves its snapshot on *offer*. Until the next write or tick, later reads *join* it:
//! they take that snapshot and its counter, and the serial of the next request.
//!
//! That is as safe as taking the lock. A write withdraws the offer before it returns. And a step publishes the
//! next serial before it sends a request, so the request that a read waits for leaves after the read began.

use super::reads::RevocableStore;
use super::{Driver, DriverState};
use crate::Error;
use crate::instance::{CallKind, ReadMarks, Ticket};
use crate::store::Store;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, PoisonError, RwLock};
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(super) struct ReadOffer {
    offered: RwLock<Option<Box<OfferedRead>>>,
    /// The instance's [`ReadMarks`], as of its last step.
    next_serial: AtomicU64,
    confirmed_end: AtomicU64,
    released: AtomicU64,
    /// A read that has joined waits for the request before this one.
    wanted_end: AtomicU64,
}

struct OfferedRead {
    store: Store,
    ticket: Ticket,
    seats: AtomicU32,
    revocable: OnceLock<Arc<RevocableStore>>,
}

/// What the lock's holder knows of the offer.
#[derive(Default)]
pub(super) struct OfferNotes {
    /// That of the read which is on offer.
    ticket: Option<Ticket>,
    /// The instance has been told of the reads that wait for the requests before this one.
    told_end: u64,
}

impl ReadOffer {
    fn marks(&self) -> ReadMarks {
        ReadMarks {
            next_serial: self.next_serial.load(SeqCst),
            confirmed_end: self.confirmed_end.load(SeqCst),
            released: self.released.load(SeqCst),
        }
    }

    pub fn has_confirmed(&self, ticket: &Ticket) -> bool {
        ticket.is_read() && self.marks().cover(ticket)
    }

    pub fn has_untold_reads(&self, state: &DriverState) -> bool {
        self.wanted_end.load(SeqCst) > state.offer.told_end
    }

    /// It waits for the reads that are looking at the snapshot, which is then no longer shared.
    pub fn withdraw(&self, state: &mut DriverState) {
        if !Bug::OfferOutlivesAWrite.is_planted() && state.offer.ticket.take().is_some() {
            let _dropped_after_the_guard =
                self.offered.write().unwrap_or_else(PoisonError::into_inner).take();
        }
    }

    /// Has the instance ask the mesh for the reads that have joined. That comes before each input, so that a close
    /// waits for them.
    pub fn tell_instance(&self, state: &mut DriverState) {
        let wanted_end = self.wanted_end.load(SeqCst);
        if wanted_end > std::mem::replace(&mut state.offer.told_end, wanted_end)
            && wanted_end > state.instance.read_marks().confirmed_end
        {
            // If it takes no calls, they fail with it.
            let _ = state.instance.take_call(CallKind::Read);
        }
    }

    /// After each input, and before any of its effects.
    pub fn follow(&self, state: &mut DriverState) {
        if state.offer.ticket.is_some_and(|ticket| !state.instance.is_unchanged_since(&ticket)) {
            self.withdraw(state);
        }
        let ReadMarks { next_serial, confirmed_end, released } = state.instance.read_marks();
        let marks = [&self.next_serial, &self.confirmed_end, &self.released];
        for (mark, value) in marks.into_iter().zip([next_serial, confirmed_end, released]) {
            if mark.load(SeqCst) != value {
                mark.store(value, SeqCst);
            }
        }
    }

    /// The read asks for a tick, so the offer ends within one.
    fn make(&self, state: &mut DriverState, ticket: Ticket) {
        if let (None, Ok(store)) = (state.offer.ticket, state.instance.store()) {
            let (store, seats, revocable) = (store.clone(), 1.into(), OnceLock::new());
            let read = Box::new(OfferedRead { store, ticket, seats, revocable });
            *self.offered.write().unwrap_or_else(PoisonError::into_inner) = Some(read);
            state.offer.ticket = Some(ticket);
        }
    }

    /// The snapshot that was last [shared](Self::share), if that is still the newest state.
    pub fn shared_snapshot(&self) -> Option<Arc<RevocableStore>> {
        self.offered.try_read().ok()?.as_ref()?.revocable.get().cloned()
    }

    /// Only under the lock, for a snapshot that was taken under it.
    pub fn share(&self, snapshot: &Arc<RevocableStore>) {
        if let Ok(Some(read)) = self.offered.try_read().as_deref() {
            read.revocable.get_or_init(|| snapshot.clone());
        }
    }
}

impl Driver {
    /// Fails if the instance takes no calls.
    pub(crate) fn check_alive(&self) -> Result<(), Error> {
        self.check_outside_a_body()?;
        if self.offer.offered.try_read().is_ok_and(|it| it.is_some()) {
            return Ok(());
        }
        self.spin_while_locked();
        self.lock()?.instance.store().map(drop)
    }

    /// Takes a read, which is shown the state. `look` must be short, and cannot call the volume.
    pub(crate) fn take_read<T>(
        self: &Arc<Self>,
        look: impl FnOnce(&Store) -> T,
    ) -> Result<(T, Ticket), Error> {
        self.check_outside_a_body()?;
        let offer = &self.offer;
        let offered = offer.offered.try_read().ok();
        let Some(read) = offered.as_ref().and_then(|it| it.as_ref()) else {
            drop(offered);
            return self.step_beside_reads(self.lock()?, |state| {
                let (value, ticket) = state.instance.take_read(look)?;
                offer.make(state, ticket);
                Ok((value, ticket))
            });
        };
        let (marks, mut ticket) = (offer.marks(), read.ticket);
        (ticket.serial, ticket.seat) = (marks.next_serial, read.seats.fetch_add(1, SeqCst));
        if Bug::JoinedReadSharesARequest.is_planted() {
            ticket.serial = read.ticket.serial;
        }
        let end = ticket.serial.saturating_add(1);
        let is_first =
            offer.wanted_end.load(SeqCst) < end && offer.wanted_end.fetch_max(end, SeqCst) < end;
        let value = look(&read.store);
        drop(offered);
        // While a request is out, the next leaves with its answer, or as soon as a caller waits. So a burst of reads
        // shares one.
        if is_first && offer.confirmed_end.load(SeqCst) >= ticket.serial {
            self.tell_beside_reads(|_| ());
        }
        Ok((value, ticket))
    }
}
