//! The reads that have no closure: gets and scans. So they can wait for the disk on another thread.

use crate::driver::{Driver, MissedLookup};
use crate::instance::Ticket;
use crate::late_read::{LateRead, ResultMaker};
use crate::limits::{self, MAX_BORROWED, MAX_PAGE, VolumeUsage};
use crate::segment::{Runs, SortedPage};
use crate::store::Store;
use crate::wiped::Wiped;
use crate::{Error, KeyRange, Pairs, Pending, ScanPage, View};
use std::sync::Arc;
use std::time::Instant;

/// A longer value is copied only when its caller takes it. Until then, gets share it with the cache and each other.
const MOST_BYTES_COPIED_AT_ONCE: usize = 16 << 10;

/// Where a call waits for a block that is not in the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MissThread {
    /// For a caller that is about to block anyway.
    Callers,
    Pool,
}

fn copy_value(found: Option<SortedPage>) -> Option<Vec<u8>> {
    found?.first()?.value.map(<[u8]>::to_vec)
}

fn copy_later(found: Option<SortedPage>) -> ResultMaker<Option<Vec<u8>>> {
    Box::new(|| copy_value(found))
}

fn is_long(value: Option<&[u8]>) -> bool {
    value.is_some_and(|value| value.len() > MOST_BYTES_COPIED_AT_ONCE)
}

/// What memory knows of a key.
enum FirstLook {
    Copied(Option<Vec<u8>>),
    Shared(Option<SortedPage>),
    Beneath(Runs),
}

impl Driver {
    pub(crate) fn get(
        self: &Arc<Self>,
        key: &[u8],
        thread: MissThread,
    ) -> Pending<Option<Vec<u8>>> {
        // A snapshot of the table would make each write meanwhile copy a part of it.
        let look = |store: &Store| match store.peek(key) {
            Some(value) if is_long(value) && store.runs().is_layered() => {
                FirstLook::Shared(store.find_in_tables(key))
            }
            Some(value) => FirstLook::Copied(value.map(<[u8]>::to_vec)),
            None => FirstLook::Beneath(store.runs().clone()),
        };
        let taken = limits::check_entry(key, None).and_then(|()| self.take_read(look));
        let (runs, ticket) = match taken {
            Ok((FirstLook::Beneath(runs), ticket)) => (runs, ticket),
            Ok((FirstLook::Shared(found), ticket)) => return self.answer_with(found, ticket),
            Ok((FirstLook::Copied(value), ticket)) => {
                return Pending::read(self, Ok((Ok(value), ticket)));
            }
            Err(error) => return Pending::read(self, Err(error)),
        };
        if thread == MissThread::Callers {
            let _in_flight = runs.is_layered().then(|| self.begin_a_read());
            let found = runs.find(self.reader_of(&runs), key).map(copy_value).map_err(Error::from);
            return Pending::read(self, self.confirming(found, ticket));
        }
        if let Ok(found) = runs.find(self.reader_of(&runs).without_waiting(), key) {
            return self.answer_with(found, ticket);
        }
        let (late, finish) = LateRead::new(self, ticket);
        self.look_up_later(MissedLookup {
            runs,
            key: Wiped(key.to_vec()),
            since: Instant::now(),
            finish: Box::new(|driver, found| {
                finish(driver, found.map(copy_later).map_err(Error::from))
            }),
        });
        Pending::late(self, ticket, late)
    }

    fn answer_with(
        self: &Arc<Self>,
        found: Option<SortedPage>,
        ticket: Ticket,
    ) -> Pending<Option<Vec<u8>>> {
        if !is_long(found.as_ref().and_then(|page| page.first()?.value)) {
            return Pending::read(self, Ok((Ok(copy_value(found)), ticket)));
        }
        let (late, finish) = LateRead::new(self, ticket);
        finish(self, Ok(copy_later(found)))();
        Pending::late(self, ticket, late)
    }

    pub(crate) fn scan(self: &Arc<Self>, range: KeyRange, thread: MissThread) -> Pending<Pairs> {
        let copy = |(key, value): (&[u8], &[u8])| (key.to_vec(), value.to_vec());
        let layered = move |view: &View, range| {
            let (mut cursor, mut pairs, mut bytes) = (view.cursor(range), Pairs::new(), 0);
            while let Some(pair @ (key, value)) = cursor.next()? {
                bytes += key.len() + value.len();
                limits::check("scan", bytes, MAX_BORROWED)?;
                pairs.push(copy(pair));
            }
            Ok(pairs)
        };
        self.scan_with(range, thread, usize::MAX, |page| page.iter().map(copy).collect(), layered)
    }

    pub(crate) fn scan_whole(self: &Arc<Self>, range: KeyRange) -> Pending<ScanPage> {
        let layered =
            |view: &View, range: KeyRange| ScanPage::copy_all(view.cursor(range.clone()), range);
        self.scan_with(range, MissThread::Pool, usize::MAX, |page| page, layered)
    }

    pub(crate) fn scan_page(
        self: &Arc<Self>,
        range: KeyRange,
        limit: usize,
        thread: MissThread,
    ) -> Pending<ScanPage> {
        if let Err(error) = ScanPage::check_limit(limit) {
            return Pending::read(self, Err(error));
        }
        let layered = move |view: &View, range| view.scan_page(range, limit);
        self.scan_with(range, thread, MAX_PAGE, |page| page.truncated(limit), layered)
    }

    pub(crate) fn usage(self: &Arc<Self>) -> Pending<VolumeUsage> {
        let look =
            |store: &Store| (store.usage(), store.has_many_deletions().then(|| store.clone()));
        let (store, ticket) = match self.take_read(look) {
            Ok(((_, Some(store)), ticket)) => (store, ticket),
            taken => return Pending::read(self, taken.map(|((it, _), ticket)| (Ok(it), ticket))),
        };
        let since = Instant::now();
        let read = move |driver: &Arc<Self>| {
            let reader = driver.reader_within(store.runs(), driver.patience_after(since));
            Ok(store.sampled_usage(reader)?)
        };
        Pending::late(self, ticket, LateRead::start(self, ticket, read))
    }

    /// A volume that is all in memory gives `shared` about `bytes` of its pages. Any other runs `layered`.
    fn scan_with<T: Send + 'static>(
        self: &Arc<Self>,
        range: KeyRange,
        thread: MissThread,
        bytes: usize,
        shared: impl FnOnce(ScanPage) -> T,
        layered: impl FnOnce(&View, KeyRange) -> Result<T, Error> + Send + 'static,
    ) -> Pending<T> {
        let (store, ticket) = match self.take_read(Store::clone) {
            Ok(taken) => taken,
            Err(error) => return Pending::read(self, Err(error)),
        };
        if !store.runs().is_layered() {
            let page = ScanPage::share(&store, range, bytes);
            drop(store);
            return Pending::read(self, Ok((Ok(shared(page)), ticket)));
        }
        let since = Instant::now();
        let read = move |driver: &Arc<Self>| {
            let reader = driver.reader_within(store.runs(), driver.patience_after(since));
            layered(&View::new(&store, reader), range)
        };
        match thread {
            MissThread::Callers => {
                let _in_flight = self.begin_a_read();
                Pending::read(self, self.confirming(read(self), ticket))
            }
            MissThread::Pool => Pending::late(self, ticket, LateRead::start(self, ticket, read)),
        }
    }
}
