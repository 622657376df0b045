//! Reading a large volume: a call takes a snapshot under the lock, and reads the disk outside it.

use super::blocks::DiskReaders;
use super::in_flight::ReadsInFlight;
use super::misses::MissQueue;
use super::pool::ReadPool;
use super::{Driver, DriverState};
use crate::instance::{CallKind, Ticket};
use crate::segment::{BlockCache, Runs, SegmentReader};
use crate::store::Store;
use crate::transaction::Transaction;
use crate::{Error, Stall, View};
use std::cell::Cell;
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::time::{Duration, Instant};

thread_local! {
    /// The address of the driver whose closure this thread runs outside the lock, or 0.
    static BODY_OF: Cell<usize> = const { Cell::new(0) };
}

/// What only a volume with segments needs.
pub(super) struct ReadAids {
    cache: BlockCache,
    pool: ReadPool,
    pub disk: DiskReaders,
    pub misses: MissQueue,
    pub in_flight: ReadsInFlight,
}

/// A snapshot that is wiped when its instance ends, though its holder keeps it.
pub(crate) struct RevocableStore(RwLock<Option<Arc<Store>>>);

#[derive(Default)]
pub(super) struct OpenSnapshots(Vec<Weak<RevocableStore>>);

/// A call that the volume has taken, with its result.
pub(crate) type TakenCall<T, E = Error> = Result<(Result<T, E>, Ticket), Error>;

impl RevocableStore {
    pub fn get(&self) -> Option<Arc<Store>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

struct BodyMark(usize);

impl Drop for BodyMark {
    fn drop(&mut self) {
        BODY_OF.set(self.0);
    }
}

impl Driver {
    pub(super) fn aids(&self) -> &ReadAids {
        let new = || ReadAids {
            cache: match self.segments().can_read_together() {
                true => BlockCache::new(self.cache_bytes),
                false => BlockCache::above_a_local_disk(self.cache_bytes),
            },
            pool: ReadPool::default(),
            disk: DiskReaders::default(),
            misses: MissQueue::default(),
            in_flight: ReadsInFlight::default(),
        };
        self.read_aids.get_or_init(|| Box::new(new()))
    }

    /// It may block, so it must not be used under the lock.
    pub(crate) fn reader_of<'a>(self: &'a Arc<Self>, runs: &Runs) -> SegmentReader<'a> {
        self.reader_within(runs, self.timeout)
    }

    /// The same, for a call that has stood in line. See [`Self::patience_after`].
    pub(crate) fn reader_within<'a>(
        self: &'a Arc<Self>,
        runs: &Runs,
        patience: Duration,
    ) -> SegmentReader<'a> {
        let cache = runs.is_layered().then(|| &self.aids().cache);
        SegmentReader { source: self, cache, patience: Some(patience) }
    }

    pub(crate) fn read_on_pool(&self, task: impl FnOnce() + Send + 'static) {
        self.aids().pool.run(Box::new(task));
    }

    /// A closure may not call its volume, whether or not it runs under the lock.
    pub(super) fn is_in_a_body(&self) -> bool {
        BODY_OF.get() == std::ptr::from_ref(self).addr()
    }

    fn as_body<T>(&self, body: impl FnOnce() -> T) -> T {
        let _outer = BodyMark(BODY_OF.replace(std::ptr::from_ref(self).addr()));
        body()
    }

    fn show<T>(self: &Arc<Self>, store: Store, body: impl FnOnce(&View) -> T) -> Result<T, Error> {
        self.as_body(|| View::new(&store, self.reader_of(store.runs())).show_to(body))
    }

    /// A successor removes files, so a failed read counts only if the mesh confirms this instance after it.
    /// A stalled disk says nothing of the files, and may hold up that confirmation for another timeout.
    pub(crate) fn confirming<T>(
        self: &Arc<Self>,
        result: Result<T, Error>,
        taken: Ticket,
    ) -> TakenCall<T> {
        match result {
            Ok(_) | Err(Error::Unavailable(Stall::DiskStalled)) => Ok((result, taken)),
            Err(_) => Ok((result, self.step(|state| state.instance.take_call(CallKind::Read))?)),
        }
    }

    /// The mesh confirms the call while `body` runs. Under the lock it costs less, if nothing is on the disk.
    pub(crate) fn read<T>(self: &Arc<Self>, body: impl FnOnce(&View) -> T) -> TakenCall<T> {
        if self.read_aids.get().is_none() {
            let mut state = self.lock()?;
            if !state.instance.store()?.runs().is_layered() {
                let taken = self.step_locked(state, |state| state.instance.read(body));
                return taken.map(|(value, ticket)| (Ok(value), ticket));
            }
        }
        let (store, ticket) = self.take_read(Store::clone)?;
        let _in_flight = self.begin_a_read();
        self.confirming(self.show(store, body), ticket)
    }

    pub(crate) fn read_unconfirmed<T>(
        self: &Arc<Self>,
        body: impl FnOnce(&View) -> T,
    ) -> Result<T, Error> {
        self.spin_while_locked();
        let mut state = self.lock()?;
        let store = state.instance.store()?;
        if !store.runs().is_layered() {
            return View::new(store, SegmentReader::in_memory(None)).show_to(body);
        }
        let store = store.clone();
        drop(state);
        self.show(store, body)
    }

    /// With segments, `body` takes the turn and not the lock, so that acks and reads go on while it waits for them.
    pub(crate) fn transact<T, E: From<Error>>(
        self: &Arc<Self>,
        body: impl FnOnce(&mut Transaction) -> Result<T, E>,
    ) -> TakenCall<T, E> {
        let mut body = Some(body);
        if self.read_aids.get().is_none() {
            let in_memory = |DriverState { instance, .. }: &mut DriverState| {
                let is_layered = instance.store()?.runs().is_layered();
                body.take_if(|_| !is_layered).map(|body| instance.transact(body)).transpose()
            };
            if let Some(taken) = self.step_as_writer(in_memory)? {
                return Ok(taken);
            }
        }
        let (body, since, _turn) =
            (body.expect("it has not run"), Instant::now(), self.take_turn()?);
        let store = self.lock()?.instance.store_to_change()?.clone();
        let reader = self.reader_within(store.runs(), self.patience_after(since));
        let ran = self.as_body(|| Transaction::run(&store, reader, body));
        // A write would have to copy each page that is still shared.
        drop(store);
        self.step(|state| state.instance.commit(ran))
    }

    pub(crate) fn revocable_snapshot(&self) -> Result<Arc<RevocableStore>, Error> {
        self.check_outside_a_body()?;
        if let Some(snapshot) = self.offer.shared_snapshot() {
            return Ok(snapshot);
        }
        self.spin_while_locked();
        let state = &mut *self.lock()?;
        let store = Some(Arc::new(state.instance.store()?.clone()));
        let (snapshot, open) = (Arc::new(RevocableStore(store.into())), &mut state.snapshots.0);
        if open.len() == open.capacity() {
            open.retain(|it| it.strong_count() > 0);
            open.reserve(open.len());
        }
        open.push(Arc::downgrade(&snapshot));
        self.offer.share(&snapshot);
        Ok(snapshot)
    }

    /// For an instance that has ended.
    pub(super) fn wipe_what_was_read(&self, state: &mut DriverState) {
        for snapshot in std::mem::take(&mut state.snapshots.0).iter().filter_map(Weak::upgrade) {
            snapshot.0.write().unwrap_or_else(PoisonError::into_inner).take();
        }
        self.read_aids.get().iter().for_each(|aids| aids.cache.close());
    }
}
