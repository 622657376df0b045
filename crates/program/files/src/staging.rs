//! Changes on their way to the volume, and the callers who wait for their ack.
//!
//! A call stages its changes in memory. One thread commits all that is staged as one transaction,
//! and another waits for the acks in order. So a block that is written often between two syncs is
//! sealed once, and any number of waiters share a round.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::time::Duration;
use tallyguard_sdk::{Error, KeyRange, Pairs, Pending, View, Volume};

const POISONED: &str = "no holder of the lock panics";
/// How long to leave a volume alone that has turned a call away.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// By key. None deletes it.
pub(crate) type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// When changes that nobody waits for are committed. No promise rests on it.
#[derive(Debug, Clone, Copy)]
pub struct CommitPace {
    /// After this long.
    pub interval: Duration,
    /// Once this many bytes are staged. Writers wait at four times as many.
    pub bytes: usize,
    /// How many blocks one step of removing a file deletes.
    pub blocks_in_a_step: usize,
}

impl Default for CommitPace {
    fn default() -> Self {
        Self { interval: Duration::from_millis(100), bytes: 1 << 20, blocks_in_a_step: 256 }
    }
}

type AfterAck = Box<dyn FnOnce() + Send>;

pub(crate) struct Staging {
    volume: Volume,
    pub pace: CommitPace,
    /// Whoever holds this sees the volume still, since only a commit changes that.
    staged: RwLock<Writes>,
    demand: Mutex<CommitDemand>,
    /// Wakes the committer.
    wanted: Condvar,
    /// Wakes writers that wait for room, and whoever waits for the end.
    progress: Condvar,
}

#[derive(Default)]
struct CommitDemand {
    waiters: Vec<AfterAck>,
    staged_bytes: usize,
    ended: Option<Error>,
}

/// The volume with the staged changes over it. Nothing in it has been confirmed.
pub(crate) struct StagedView<'a> {
    staged: RwLockReadGuard<'a, Writes>,
    staging: &'a Staging,
}

/// Tells when changes are saved. Clones are of the same file system.
#[derive(Clone)]
pub struct Acks(pub(crate) Arc<Staging>);

impl Acks {
    /// Calls `then` once the mesh has acked every change that was made before now, and has
    /// confirmed after now that this instance owns the volume. It waits through any outage.
    ///
    /// If the file system ends first, `then` is neither called nor dropped. It must not block.
    pub fn then(&self, then: impl FnOnce() + Send + 'static) {
        let mut demand = self.0.demand();
        demand.waiters.push(Box::new(then));
        if demand.ended.is_some() {
            std::mem::forget(demand.waiters.pop());
        } else if demand.waiters.len() == 1 {
            drop(demand);
            self.0.wanted.notify_one();
        }
    }

    /// Blocks for what [`Self::then`] waits for, or until the file system has ended.
    pub fn wait(&self) -> Result<(), Error> {
        let (staging, acked) = (self.0.clone(), Arc::new(std::sync::OnceLock::new()));
        let mark = acked.clone();
        self.then(move || {
            let _demand = staging.demand();
            mark.get_or_init(|| ());
            staging.progress.notify_all();
        });
        self.0.wait_until(|_| acked.get().is_some())
    }

    /// Blocks until the file system has ended, and says why.
    pub fn ended(&self) -> Error {
        self.0.wait_until(|_| false).expect_err("only the end ends this wait")
    }
}

impl Staging {
    pub fn start(volume: Volume, pace: CommitPace) -> std::io::Result<Arc<Self>> {
        let (staged, demand, wanted, progress) = Default::default();
        let staging = Arc::new(Self { volume, pace, staged, demand, wanted, progress });
        let (rounds, under_way) = mpsc::channel();
        staging.spawn("files-commit", move |it| it.commit_for_ever(&rounds))?;
        staging.spawn("files-ack", move |it| it.pass_on_acks(&under_way))?;
        Ok(staging)
    }

    /// If `job` fails, the file system ends.
    fn spawn(
        self: &Arc<Self>,
        name: &str,
        job: impl FnOnce(&Self) -> Result<(), Error> + Send + 'static,
    ) -> std::io::Result<()> {
        let staging = self.clone();
        let job = move || job(&staging).map_err(|why| staging.end(why));
        std::thread::Builder::new().name(name.into()).spawn(job).map(drop)
    }

    pub fn view(&self) -> StagedView<'_> {
        StagedView { staged: self.staged.read().expect(POISONED), staging: self }
    }

    /// Stages one call's writes together, and then waits if too much is staged.
    pub fn stage(&self, writes: Writes) -> Result<(), Error> {
        let bytes = writes.iter().map(|(key, it)| key.len() + it.as_ref().map_or(0, Vec::len));
        let (bytes, mut staged) = (bytes.sum::<usize>(), self.staged.write().expect(POISONED));
        staged.extend(writes);
        let mut demand = self.demand();
        demand.staged_bytes += bytes;
        if demand.staged_bytes >= self.pace.bytes {
            self.wanted.notify_one();
        }
        drop((staged, demand));
        self.wait_until(|demand| {
            demand.ended.is_none() && demand.staged_bytes / 4 < self.pace.bytes
        })
    }

    /// From now on nobody hears of an ack. The first reason stays, and is returned.
    pub fn end(&self, why: Error) -> Error {
        let mut demand = self.demand();
        std::mem::forget(std::mem::take(&mut demand.waiters));
        self.wanted.notify_one();
        self.progress.notify_all();
        demand.ended.get_or_insert(why).clone()
    }

    fn demand(&self) -> MutexGuard<'_, CommitDemand> {
        self.demand.lock().expect(POISONED)
    }

    fn wait_until(&self, is_done: impl Fn(&CommitDemand) -> bool) -> Result<(), Error> {
        let waits = |demand: &mut CommitDemand| !is_done(demand) && demand.ended.is_none();
        let demand = self.progress.wait_while(self.demand(), waits).expect(POISONED);
        demand.ended.clone().filter(|_| !is_done(&demand)).map_or(Ok(()), Err)
    }

    fn commit_for_ever(&self, rounds: &Sender<CommitRound>) -> Result<(), Error> {
        let is_idle = |it: &mut CommitDemand| {
            it.waiters.is_empty() && it.staged_bytes < self.pace.bytes && it.ended.is_none()
        };
        loop {
            let waited = self.wanted.wait_timeout_while(self.demand(), self.pace.interval, is_idle);
            let mut demand = waited.expect(POISONED).0;
            demand.ended.clone().map_or(Ok(()), Err)?;
            if demand.waiters.is_empty() && demand.staged_bytes == 0 {
                continue;
            }
            // They are taken first, so the commit holds all that came before each of them.
            let waiters = UnansweredWaiters(std::mem::take(&mut demand.waiters));
            drop(demand);
            let call = self.persisting(|| self.commit())?;
            rounds.send(CommitRound { call, waiters }).map_err(|_| Error::Closed)?;
        }
    }

    /// Unless the volume takes all that is staged, all of it stays staged.
    fn commit(&self) -> Result<Pending<tallyguard_sdk::Committed<()>>, Error> {
        let mut staged = self.staged.write().expect(POISONED);
        let call = self.volume.transact(|tx| {
            staged.iter().try_for_each(|(key, value)| match value {
                Some(value) => tx.put(key, value),
                None => tx.delete(key),
            })
        });
        let full = || Error::from(std::io::Error::other("the volume is full"));
        let call = call.unless_refused().map_err(|why| why.unwrap_or_else(full))?;
        let committed = std::mem::take(&mut *staged);
        self.demand().staged_bytes = 0;
        drop(staged);
        self.progress.notify_all();
        drop(committed);
        Ok(call)
    }

    fn pass_on_acks(&self, rounds: &Receiver<CommitRound>) -> Result<(), Error> {
        for CommitRound { call, mut waiters } in rounds {
            match call.wait() {
                // A later call's success covers this one's writes.
                Err(why) if is_passing(&why) => self.confirm()?,
                outcome => drop(outcome?),
            }
            waiters.0.drain(..).for_each(|then| then());
        }
        Ok(())
    }

    fn confirm(&self) -> Result<(), Error> {
        self.persisting(|| self.volume.read(|_| ()).wait())
    }

    fn persisting<T>(&self, mut call: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match call() {
                Err(why) if is_passing(&why) => std::thread::sleep(RETRY_PAUSE),
                outcome => return outcome,
            }
        }
    }

    fn read<T>(&self, mut body: impl FnMut(&View<'_>) -> T) -> Result<T, Error> {
        self.reading(|| self.volume.read_unconfirmed(&mut body))
    }

    /// A read that fails ends the file system. If a successor has removed the file, that is the news.
    fn reading<T>(&self, read: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        self.persisting(read).map_err(|why| self.end(self.confirm().err().unwrap_or(why)))
    }
}

fn is_passing(error: &Error) -> bool {
    !error.is_fatal() && error.code() == tallyguard_sdk::Code::Unavailable
}

struct CommitRound {
    call: Pending<tallyguard_sdk::Committed<()>>,
    waiters: UnansweredWaiters,
}

/// They are never dropped, since a dropped reply to the kernel is an error for the program.
struct UnansweredWaiters(Vec<AfterAck>);

impl Drop for UnansweredWaiters {
    fn drop(&mut self) {
        self.0.drain(..).for_each(std::mem::forget);
    }
}

impl StagedView<'_> {
    /// Gives `look` the value of `key`, without copying it.
    pub fn with<T>(
        &self,
        key: &[u8],
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> Result<T, Error> {
        match self.staged.get(key) {
            Some(value) => Ok(look(value.as_deref())),
            None => self.staging.read(|view| look(view.get(key))),
        }
    }

    /// The values of `keys`, where an absent one is empty. No commit waits while it reads the disk.
    pub fn fetch(self, keys: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, Error> {
        let (staging, mut first) = (self.staging, Some(self));
        staging.reading(|| {
            let Self { staged, .. } = first.take().unwrap_or_else(|| staging.view());
            staging.volume.read_unconfirmed(|view| {
                let newer = Vec::from_iter(keys.iter().map(|key| staged.get(key).cloned()));
                drop(staged);
                let stored = |key| view.get(key).map(<[u8]>::to_vec);
                let values =
                    keys.iter().zip(newer).map(|(key, it)| it.unwrap_or_else(|| stored(key)));
                values.map(Option::unwrap_or_default).collect()
            })
        })
    }

    /// Some keys of `range` with their values: all of them, or at least `enough`.
    pub fn scan(&self, range: &KeyRange, enough: usize) -> Result<Pairs, Error> {
        let mut found: Pairs = self.staging.read(|view| {
            let stored = view.range(range.clone()).filter(|it| !self.staged.contains_key(it.0));
            stored.take(enough).map(|(key, value)| (key.into(), value.into())).collect()
        })?;
        let staged =
            self.staged.range::<[u8], _>((Bound::Included(range.start()), Bound::Unbounded));
        let staged = staged.take_while(|(key, _)| range.contains(key));
        found.extend(staged.filter_map(|(key, it)| Some((key.clone(), it.clone()?))).take(enough));
        Ok(found)
    }
}
