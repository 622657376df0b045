//! Changes on their way to the volume.
//!
//! A call stages its changes in memory, and a commit gives the volume all that is staged as one transaction.
//! So a block that is written often between two syncs is sealed once, and any number of waiters share a round.

use crate::connection::KernelConnection;
use crate::waiting::{ChangeNumber, WaitReason, WaitingList};
use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::task::Waker;
use std::time::Duration;
use tallyguard_sdk::{Error, View, Volume};

const POISONED: &str = "no holder of the lock panics";
/// How long to leave a volume alone that has turned a call away.
const RETRY_PAUSE: Duration = Duration::from_millis(5);
const CONNECTION_CHECK_PERIOD: Duration = Duration::from_millis(200);

/// By key. None deletes it.
pub(crate) type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub(crate) type AfterAck = Box<dyn FnOnce() + Send>;
pub(crate) type VolumeCall = Pin<Box<dyn Future<Output = Result<(), Error>> + Send>>;

/// A commit that the volume has taken.
pub(crate) struct CommitUnderWay {
    pub call: VolumeCall,
    pub last: ChangeNumber,
    pub bytes: usize,
}

/// When changes that nobody waits for are committed. No promise rests on it.
#[derive(Debug, Clone, Copy)]
pub struct CommitPace {
    /// After this long.
    pub interval: Duration,
    /// Once this many bytes are staged. Writers wait at four times as many.
    pub bytes: usize,
    /// Writers also wait while this many are committed and not acked, since a sync would queue behind them.
    pub unacked_bytes: usize,
    /// How many blocks one step of removing a file deletes.
    pub blocks_in_a_step: usize,
}

impl Default for CommitPace {
    fn default() -> Self {
        let interval = Duration::from_millis(100);
        Self { interval, bytes: 1 << 20, unacked_bytes: 8 << 20, blocks_in_a_step: 256 }
    }
}

/// One call's writes, which are staged together.
#[derive(Default)]
pub(crate) struct CallWrites {
    pub writes: Writes,
    /// The bytes of data and names that it adds, less those that it deletes. The volume cannot tell, since
    /// commits read nothing. What is only ever replaced does not count.
    pub growth: i64,
}

/// When a change's call returns to the program.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallReturns {
    AtOnce,
    OnceSaved,
}

/// Whether the file system can go on if a read fails.
#[derive(Clone, Copy)]
pub(crate) enum ReadNeed {
    Vital,
    Optional,
}

pub(crate) struct Staging {
    pub volume: Volume,
    pub pace: CommitPace,
    pub connection: KernelConnection,
    /// Whoever holds this sees the volume still, since only a commit changes that.
    staged: RwLock<Writes>,
    state: Mutex<StagingState>,
    /// Wakes the committer.
    wanted: Condvar,
    /// Wakes writers that wait for room, and blocked waiters.
    pub progress: Condvar,
    /// Wakes whoever waits for nothing but the end.
    ending: Condvar,
}

#[derive(Default)]
pub(crate) struct StagingState {
    pub waiting: WaitingList<AfterAck>,
    /// Those that the follower of acks has yet to take.
    pub commits: VecDeque<CommitUnderWay>,
    pub follower: FollowerBell,
    pub ended: Option<Error>,
    last_staged: ChangeNumber,
    last_committed: ChangeNumber,
    staged_bytes: usize,
    staged_growth: i64,
    unacked_bytes: usize,
}

#[derive(Default)]
pub(crate) struct FollowerBell {
    /// None once it has been woken.
    pub waker: Option<Waker>,
    pub wakes_for_a_commit: bool,
    pub wakes_for_a_check: bool,
}

impl StagingState {
    /// Returns whether a writer may have been waiting for that.
    pub fn note_acked_bytes(&mut self, bytes: usize, pace: CommitPace) -> bool {
        let was_full = !self.has_room(pace);
        self.unacked_bytes -= bytes;
        was_full && self.has_room(pace)
    }

    fn has_room(&self, pace: CommitPace) -> bool {
        self.staged_bytes / 4 < pace.bytes && self.unacked_bytes < pace.unacked_bytes
    }

    fn wants_a_commit(&self) -> bool {
        self.waiting.wanted_change() > self.last_committed
    }
}

impl Staging {
    /// `follow_acks` gets a thread of its own.
    pub fn start(
        volume: Volume,
        pace: CommitPace,
        follow_acks: fn(&Self) -> Error,
    ) -> std::io::Result<Arc<Self>> {
        let (connection, staged, state, wanted, progress, ending) = Default::default();
        let staging =
            Arc::new(Self { volume, pace, connection, staged, state, wanted, progress, ending });
        staging.spawn("files-commit", Self::commit_for_ever)?;
        staging.spawn("files-ack", follow_acks)?;
        Ok(staging)
    }

    /// When `job` returns, the file system ends.
    fn spawn(self: &Arc<Self>, name: &str, job: fn(&Self) -> Error) -> std::io::Result<()> {
        let staging = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || staging.end(job(&staging)))?;
        Ok(())
    }

    pub fn staged(&self) -> RwLockReadGuard<'_, Writes> {
        self.staged.read().expect(POISONED)
    }

    pub fn has_room(&self) -> bool {
        self.state().has_room(self.pace)
    }

    pub fn last_change(&self) -> ChangeNumber {
        self.state().last_staged
    }

    /// Stages one call's writes, and then waits if too much is under way.
    pub fn stage(&self, call: CallWrites, returns: CallReturns) -> Result<ChangeNumber, Error> {
        let CallWrites { writes, growth } = call;
        let (bytes, mut staged) = (bytes_of(&writes), self.staged.write().expect(POISONED));
        staged.extend(writes);
        let mut state = self.state();
        state.last_staged += u64::from(bytes > 0);
        let change = state.last_staged;
        state.staged_bytes += bytes;
        state.staged_growth += growth;
        if returns == CallReturns::AtOnce && bytes > 0 {
            state.waiting.note_answered(change);
        }
        let is_due = state.staged_bytes >= self.pace.bytes;
        drop((staged, state));
        if is_due {
            self.wake_committer();
        }
        self.wait_until(|it| it.ended.is_none() && it.has_room(self.pace)).map(|()| change)
    }

    /// Returns whether the caller must see to a commit.
    pub fn add_waiter(&self, reason: WaitReason, then: AfterAck) -> bool {
        let mut state = self.state();
        if state.ended.is_some() {
            std::mem::forget(then);
            return false;
        }
        let wanted_one = state.wants_a_commit();
        let (released, wants_one) = (state.waiting.add(reason, then), state.wants_a_commit());
        let wakes = state.follower.wakes_for_a_check && state.waiting.wants_a_check();
        let follower = state.follower.waker.take_if(|_| wakes);
        drop(state);
        follower.into_iter().for_each(Waker::wake);
        released.into_iter().for_each(|then| then());
        wants_one && !wanted_one
    }

    pub fn wake_committer(&self) {
        self.wanted.notify_one();
    }

    /// It saves a wake-up. Only the committer waits for a volume that refuses, or ends the file system.
    pub fn commit_here(&self) {
        if self.commit().is_err() {
            self.wake_committer();
        }
    }

    /// From now on nobody hears of an ack. The first reason stays, and is returned.
    pub fn end(&self, why: Error) -> Error {
        let mut state = self.state();
        // A dropped reply to the kernel is an error for the program.
        state.waiting.take_all().for_each(std::mem::forget);
        let (why, follower) = (state.ended.get_or_insert(why).clone(), state.follower.waker.take());
        drop(state);
        follower.into_iter().for_each(Waker::wake);
        [&self.wanted, &self.progress, &self.ending].into_iter().for_each(Condvar::notify_all);
        why
    }

    pub fn state(&self) -> MutexGuard<'_, StagingState> {
        self.state.lock().expect(POISONED)
    }

    pub fn wait_until(&self, is_done: impl Fn(&StagingState) -> bool) -> Result<(), Error> {
        let waits = |state: &mut StagingState| !is_done(state) && state.ended.is_none();
        let state = self.progress.wait_while(self.state(), waits).expect(POISONED);
        state.ended.clone().filter(|_| !is_done(&state)).map_or(Ok(()), Err)
    }

    /// It looks at the device from time to time, since a wait on that would wake at every request.
    pub fn wait_for_the_end(&self) -> Error {
        loop {
            let waited =
                self.ending.wait_timeout_while(self.state(), CONNECTION_CHECK_PERIOD, |it| {
                    it.ended.is_none()
                });
            let ended = waited.expect(POISONED).0.ended.clone();
            if let Some(why) = ended.or_else(|| self.connection.check().err()) {
                return self.end(why);
            }
        }
    }

    fn commit_for_ever(&self) -> Error {
        let is_idle = |it: &mut StagingState| {
            !it.wants_a_commit() && it.staged_bytes < self.pace.bytes && it.ended.is_none()
        };
        loop {
            drop(self.wanted.wait_timeout_while(self.state(), self.pace.interval, is_idle));
            if let Err(why) = self.persisting(|| self.commit()) {
                return why;
            }
        }
    }

    /// Unless the volume takes all that is staged, all of it stays staged.
    fn commit(&self) -> Result<(), Error> {
        let mut staged = self.staged.write().expect(POISONED);
        let state = self.state();
        state.ended.clone().map_or(Ok(()), Err)?;
        let adds_nothing = state.staged_growth <= 0;
        drop(state);
        if staged.is_empty() {
            return Ok(());
        }
        let call = self.volume.transact(|tx| {
            if adds_nothing {
                tx.mark_as_deletion();
            }
            staged.iter().try_for_each(|(key, value)| match value {
                Some(value) => tx.put(key, value),
                None => tx.delete(key),
            })
        });
        let full = || Error::from(std::io::Error::other("the volume is full"));
        let call = call.unless_refused().map_err(|why| why.unwrap_or_else(full))?;
        let (committed, mut state) = (std::mem::take(&mut *staged), self.state());
        let (was_full, last, bytes) =
            (!state.has_room(self.pace), state.last_staged, bytes_of(&committed));
        let call = Box::pin(async { call.await.map(drop) });
        state.commits.push_back(CommitUnderWay { call, last, bytes });
        (state.last_committed, state.staged_bytes, state.staged_growth) = (last, 0, 0);
        state.unacked_bytes += bytes;
        let wakes = state.follower.wakes_for_a_commit;
        let follower = state.follower.waker.take_if(|_| wakes);
        drop((state, staged));
        follower.into_iter().for_each(Waker::wake);
        if was_full {
            self.progress.notify_all();
        }
        Ok(())
    }

    fn confirm(&self) -> Result<(), Error> {
        self.persisting(|| self.volume.confirm().wait())
    }

    fn persisting<T>(&self, mut call: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match call() {
                Err(why) if is_passing(&why) => std::thread::sleep(RETRY_PAUSE),
                outcome => return outcome,
            }
        }
    }

    pub fn read<T>(
        &self,
        need: ReadNeed,
        mut body: impl FnMut(&View<'_>) -> T,
    ) -> Result<T, Error> {
        self.reading(need, || self.volume.read_unconfirmed(&mut body))
    }

    /// A vital read that fails ends the file system. If a successor has removed the file, that is the news.
    pub fn reading<T>(
        &self,
        need: ReadNeed,
        read: impl FnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.persisting(read).map_err(|why| match need {
            ReadNeed::Vital => self.end(self.confirm().err().unwrap_or(why)),
            ReadNeed::Optional => why,
        })
    }
}

fn bytes_of(writes: &Writes) -> usize {
    writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
}

pub(crate) fn is_passing(error: &Error) -> bool {
    !error.is_fatal() && error.code() == tallyguard_sdk::Code::Unavailable
}
