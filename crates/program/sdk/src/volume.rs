//! The handle that programs hold.

use crate::Options;
use crate::driver::Driver;
use crate::format::entry::KeyChange;
use crate::instance::{Booted, Instance, Purpose, Ticket};
use crate::limits::{self, VolumeUsage};
use crate::lookups::MissThread;
use crate::pending::WriteFailure;
use crate::{
    Attestation, Committed, Disk, Ending, Error, KeyRange, Link, Pairs, Pending, Prefetch,
    ScanPage, Transaction, UnlockedTransaction, View, VolumeSnapshot,
};
use std::any::Any;
use std::sync::{Arc, Weak};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

/// A key-value store that the host can neither roll back nor fork.
///
/// Calls take effect in the order in which they are made, and any number may be in flight: those
/// that wait together share a sync and a round trip. Clones of a handle are the same instance.
///
/// ```
/// use tallyguard_sdk::{Error, Volume};
///
/// async fn pay_twice(volume: &Volume) -> Result<(), Error> {
///     // Both writes are made here, in this order, and share one sync and one round trip.
///     let (first, second) = (volume.put("entry/1", "paid"), volume.put("entry/2", "paid"));
///     assert_eq!(first.await? + 1, second.await?);
///     Ok(())
/// }
/// # let volume = tallyguard_sdk::testbed::MemoryMesh::new(1).open("ledger", &Default::default())?;
/// # pollster::block_on(pay_twice(volume.pipelined()))?;
/// # Ok::<(), Error>(())
/// ```
#[derive(Clone)]
pub struct Volume {
    pub(crate) driver: Arc<Driver>,
}

impl Volume {
    /// Boots on exactly the latest acked state, or refuses, and fences every older instance.
    ///
    /// A launch opens its volume once, so this takes the credentials. If the future is dropped,
    /// the claim may still land; the next launch claims again.
    ///
    /// # Errors
    /// [`Error::Alarm`] if the disk cannot show the latest state or the mesh refuses this launch,
    /// [`Error::Unavailable`] if no claim was won in time, and [`Error::Io`] if the disk failed.
    pub async fn open(
        credentials: Credentials,
        disk: impl Disk,
        link: impl Link,
        options: Options,
    ) -> Result<Self, Error> {
        Self::claim(Driver::start(credentials, disk, link, options, Purpose::Serve)?).await
    }

    pub(crate) async fn claim(driver: Arc<Driver>) -> Result<Self, Error> {
        driver.booted().await?;
        Ok(Self { driver })
    }

    /// The counter at which this instance last claimed the volume. Its writes count on from there.
    /// It changes only if the instance carries on after its cell's recovery.
    pub fn epoch(&self) -> u64 {
        self.driver.epoch.load(std::sync::atomic::Ordering::Acquire)
    }

    /// Runs `body` now, and applies all of its writes if it returns `Ok`, or else none.
    ///
    /// Either result is released only once the mesh has confirmed that this instance owns the
    /// volume, and has acked every write that `body` made or saw. So `body` must not let anything
    /// out by another way. It runs alone, and a call to the volume from inside it is [`Error::BadRequest`].
    ///
    /// In a large volume, `body` blocks this thread and other writers while it reads the disk. Acks and reads go
    /// on. To spare them that wait, [`Self::prefetch`] its keys first.
    ///
    /// ```
    /// # let volume = tallyguard_sdk::testbed::MemoryMesh::new(1).open("tickets", &Default::default())?;
    /// # let volume = volume.pipelined();
    /// let redeem = || {
    ///     volume.transact(|tx| {
    ///         let is_unused = tx.get("ticket/7").is_none();
    ///         tx.put("ticket/7", "used").map(|()| is_unused)
    ///     })
    /// };
    /// assert!(redeem().wait()?.value);
    /// assert!(!redeem().wait()?.value);
    /// # Ok::<(), tallyguard_sdk::Error>(())
    /// ```
    ///
    /// # Errors
    /// `body`'s own, [`Error::TooLarge`] if the writes pass a [limit](crate::limits), and those of
    /// [`Self::read`]. Once the writes may land, the cause comes inside [`Error::InDoubt`].
    pub fn transact<T, E: From<Error>>(
        &self,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Pending<Committed<T>, E> {
        let mut has_refusal = false;
        let taken = self.driver.transact(|tx| {
            let result = body(tx).map(|value| Committed { value, counter: 0 });
            has_refusal = tx.has_refusal();
            result.map_err(WriteFailure::Body)
        });
        Pending::write(&self.driver, taken, has_refusal, |it, counter| it.counter = counter)
    }

    /// For the SQLite adapter. See [`Options::timeout`].
    #[doc(hidden)]
    pub fn timeout(&self) -> std::time::Duration {
        self.driver.timeout
    }

    /// For the SQLite adapter: how many bytes of writes wait for their turn at the disk.
    #[doc(hidden)]
    pub fn backlog_bytes(&self) -> Result<usize, Error> {
        self.driver.lock()?.instance.backlog_bytes()
    }

    /// For the SQLite adapter. It stands for a [`Self::confirm`] whose call has already run out of time.
    #[doc(hidden)]
    pub fn failed_confirmation(&self, cause: Error) -> Pending<()> {
        Pending::read(&self.driver, Err(cause))
    }

    /// For the SQLite adapter. It stands for a write that `cause` has refused, and so ends the instance
    /// if it is dropped unseen.
    #[doc(hidden)]
    pub fn refused_write(&self, cause: Error) -> Pending<()> {
        Pending::write(&self.driver, Err(cause), false, |_, _| ())
    }

    /// For the SQLite adapter. It has the same address for all handles of an instance and for no
    /// other, and keeps none alive.
    #[doc(hidden)]
    pub fn identity(&self) -> Weak<dyn Any + Send + Sync> {
        Arc::<Driver>::downgrade(&self.driver)
    }

    /// Like [`Self::transact`], for a `body` that may be slow or is in another language. It runs
    /// outside the volume's lock, so it holds up other threads' writes and nothing else.
    ///
    /// # Errors
    /// Those of [`Self::transact`]. A write to the volume from inside `body` is [`Error::BadRequest`].
    pub fn transact_unlocked<T, E: From<Error>>(
        &self,
        body: impl FnOnce(&mut UnlockedTransaction<'_>) -> Result<T, E>,
    ) -> Pending<Committed<T>, E> {
        let (mut has_refusal, mut has_given_up) = (false, false);
        let taken = UnlockedTransaction::begin(&self.driver).and_then(|mut tx| {
            let result = body(&mut tx).map(|value| Committed { value, counter: 0 });
            (has_refusal, has_given_up) = (tx.has_refusal(), tx.has_dropped_refusal());
            tx.finish(result.map_err(WriteFailure::Body))
        });
        let stamp = |committed: &mut Committed<T>, counter| committed.counter = counter;
        Pending::write(&self.driver, taken, has_refusal, stamp).refused_if(has_given_up)
    }

    /// Like [`Self::transact`], for a `body` that only reads. In a large volume it blocks only its own thread.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if the mesh did not confirm in time. [`Error::Fenced`] if a newer instance
    /// owns the volume, or whatever else has [ended](Self::ended) this one. Those of [`View::try_get`].
    pub fn read<T>(&self, body: impl FnOnce(&View<'_>) -> T) -> Pending<T> {
        Pending::read(&self.driver, self.driver.read(body))
    }

    /// For the SQLite adapter. It is a [`Self::read`] of nothing.
    #[doc(hidden)]
    pub fn confirm(&self) -> Pending<()> {
        Pending::read(&self.driver, self.driver.take_read(|_| Ok(())))
    }

    /// For the mount's gate. It confirms the owner, but waits for no write and so says nothing of any.
    #[doc(hidden)]
    pub fn check_owner(&self) -> Pending<()> {
        let taken = self.driver.step(|state| state.instance.check_owner());
        Pending::read(&self.driver, taken.map(|ticket| (Ok(()), ticket)))
    }

    /// For the SQLite adapter. It fails if this instance knows that it takes no calls, and asks the mesh nothing.
    #[doc(hidden)]
    pub fn check_alive(&self) -> Result<(), Error> {
        self.driver.check_alive()
    }

    /// For the SQLite adapter, whose transactions outlast a call.
    #[doc(hidden)]
    pub fn snapshot(&self) -> Result<VolumeSnapshot, Error> {
        VolumeSnapshot::take(&self.driver)
    }

    /// For the SQLite adapter. If not, the volume stays wholly in memory.
    #[doc(hidden)]
    pub fn may_spill(&self) -> bool {
        self.driver.may_spill
    }

    /// Starts to read the blocks of `keys` into the cache, and waits for no disk. It asks the mesh nothing, and for a
    /// volume that is all in memory it does nothing.
    pub fn prefetch(&self, keys: impl IntoIterator<Item: AsRef<[u8]>>) -> Prefetch {
        Prefetch::start(&self.driver, keys.into_iter())
    }

    /// For the SQLite adapter, which reads many pages under one confirmation. What `body` sees may
    /// be stale or unacked, unless the caller keeps it from changing and confirms with `read`.
    #[doc(hidden)]
    pub fn read_unconfirmed<T>(&self, body: impl FnOnce(&View<'_>) -> T) -> Result<T, Error> {
        self.driver.read_unconfirmed(body)
    }

    /// About how many more bytes of keys and values the disk has room for. That is the host's word, so it asks the
    /// mesh nothing.
    ///
    /// # Errors
    /// The one that has [ended](Self::ended) this instance.
    pub fn room_on_disk(&self) -> Result<usize, Error> {
        if self.driver.lock()?.instance.begin_a_question() {
            self.driver.ask_for_room();
        }
        self.driver.lock()?.instance.room_for_writes()
    }

    /// For the SQLite adapter, before a write that the program has not asked for. It is [`Self::room_on_disk`], and
    /// knows of a quota even if this launch has not written.
    #[doc(hidden)]
    pub fn room_within_any_quota(&self) -> Result<usize, Error> {
        self.driver.tell(|state| state.instance.find_quotas());
        self.room_on_disk()
    }

    /// Sets `key` to `value`, and resolves to the write's counter.
    ///
    /// # Errors
    /// Those of [`Self::transact`].
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<u64> {
        self.set(key.as_ref(), Some(value.as_ref()))
    }

    /// Removes `key`, and resolves to the write's counter, whether or not the key was there.
    ///
    /// # Errors
    /// Those of [`Self::transact`].
    pub fn delete(&self, key: impl AsRef<[u8]>) -> Pending<u64> {
        self.set(key.as_ref(), None)
    }

    fn set(&self, key: &[u8], value: Option<&[u8]>) -> Pending<u64> {
        let taken = limits::check_entry(key, value).and_then(|()| {
            self.driver.step_as_writer(|state| state.instance.set(KeyChange { key, value }))
        });
        let taken = taken
            .map(|(result, ticket)| (result.map(|()| 0).map_err(WriteFailure::Volume), ticket));
        Pending::write(&self.driver, taken, false, |result, counter| *result = counter)
    }

    /// Resolves to a copy of `key`'s value, if it has one. Like the scans, it reads the disk on another thread.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if the key is over its [limit](crate::limits), and those of [`Self::read`].
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Option<Vec<u8>>> {
        self.driver.get(key.as_ref(), MissThread::Pool)
    }

    /// Copies out every key that starts with `prefix`. If they may be many, use [`Self::scan_page`].
    ///
    /// # Errors
    /// Those of [`Self::read`].
    pub fn scan(&self, prefix: impl AsRef<[u8]>) -> Pending<Pairs> {
        self.driver.scan(KeyRange::prefix(prefix), MissThread::Pool)
    }

    /// Resolves to all of `range` as it is now, in one page. That copies nothing if the volume is all in memory.
    ///
    /// # Errors
    /// Those of [`Self::read`].
    pub fn scan_whole(&self, range: KeyRange) -> Pending<ScanPage> {
        self.driver.scan_whole(range)
    }

    /// Resolves to the first keys of `range`: at most `limit`, and about
    /// [`MAX_PAGE`](limits::MAX_PAGE) bytes. Each page is a read of its own, so writes can come between two.
    ///
    /// ```
    /// use tallyguard_sdk::KeyRange;
    ///
    /// # let volume = tallyguard_sdk::testbed::MemoryMesh::new(1).open("users", &Default::default())?;
    /// # ["user/a", "user/b", "user/c"].iter().try_for_each(|key| volume.put(key, "").map(drop))?;
    /// # let volume = volume.pipelined();
    /// let (mut rest, mut sizes) = (Some(KeyRange::prefix("user/")), Vec::new());
    /// while let Some(range) = rest {
    ///     let page = volume.scan_page(range, 2).wait()?;
    ///     sizes.push(page.iter().count());
    ///     rest = page.rest();
    /// }
    /// assert_eq!(sizes, [2, 1]);
    /// # Ok::<(), tallyguard_sdk::Error>(())
    /// ```
    ///
    /// # Errors
    /// [`Error::BadRequest`] if `limit` is 0, and those of [`Self::read`].
    pub fn scan_page(&self, range: KeyRange, limit: usize) -> Pending<ScanPage> {
        self.driver.scan_page(range, limit, MissThread::Pool)
    }

    /// Resolves to how much the volume holds. [`Self::room_on_disk`] tells how much more it can.
    ///
    /// # Errors
    /// Those of [`Self::read`].
    pub fn usage(&self) -> Pending<VolumeUsage> {
        self.driver.usage()
    }

    /// Proves to a client that this program, and no clone, owned the volume after `challenge`
    /// reached it. The client checks that with [`crate::Expected::verify`].
    ///
    /// # Errors
    /// Those of [`Self::read`].
    pub fn attest(&self, challenge: impl Into<Vec<u8>>) -> Pending<EnclaveSigned<Attestation>> {
        self.driver.attest(challenge.into())
    }

    /// Like [`Self::attest`], with the volume's counter, for evidence that will be kept.
    /// The client checks that with [`crate::Expected::verify_proof`].
    pub fn prove(&self, challenge: impl Into<Vec<u8>>) -> Pending<crate::Proof> {
        self.driver.prove(challenge.into())
    }

    /// For the attested channel, whose quote is a statement of its own kind.
    #[doc(hidden)]
    pub fn vouch<T: Statement>(&self, statement: T) -> Pending<EnclaveSigned<T>> {
        self.driver.sign_as_owner(|credentials, _| credentials.sign(statement))
    }

    /// Resolves when this instance has ended, to the error that ended it, even if no call is made.
    ///
    /// A program that is superseded while idle learns so in about a second, as [`Error::Fenced`], and
    /// can free its port and wipe its own secrets. This is a courtesy and no defence: a host that cuts
    /// the instance off from the mesh can delay it for ever, so answers still need their confirmation.
    ///
    /// ```
    /// use tallyguard_sdk::Error;
    /// use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
    ///
    /// let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    /// let idle = mesh.open("keys", &disk)?;
    /// let _successor = mesh.open("keys", &disk)?;
    /// assert_eq!(idle.pipelined().ended().wait(), Error::Fenced);
    /// # Ok::<(), Error>(())
    /// ```
    pub fn ended(&self) -> Ending {
        Ending::new(&self.driver)
    }

    /// Waits for the calls and the checkpoint in flight, reads the files through, and then wipes the keys
    /// and the state. If the files are damaged it first heals them from memory, however long that takes.
    /// Its timeout starts again whenever the disk gets further.
    ///
    /// With sound files nothing acked depends on it: dropping every handle and future is as safe as a crash.
    ///
    /// # Errors
    /// Those of [`Self::read`], and [`Error::Closed`] if another handle has closed the volume. The
    /// cause comes inside [`Error::InDoubt`] if a write that it waited for may still land.
    pub fn close(self) -> Pending<()> {
        self.finish(Instance::close)
    }

    /// Retires the volume for ever, and removes its files. No copy of them will boot again.
    ///
    /// # Errors
    /// Those of [`Self::close`], inside [`Error::InDoubt`] if the mesh may have got the request.
    pub fn destroy(self) -> Pending<()> {
        self.finish(Instance::destroy)
    }

    fn finish(self, how: fn(&mut Instance) -> Result<Ticket, Error>) -> Pending<()> {
        let taken = self.driver.step_as_writer(|state| {
            self.driver.await_the_reads(state);
            how(&mut state.instance)
        });
        Pending::new(&self.driver, taken.map(|ticket| (Ok(()), ticket)), |_, _| ())
    }
}

/// Handles are equal if they are of the same instance.
impl PartialEq for Volume {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.driver, &other.driver)
    }
}

impl std::fmt::Debug for Volume {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Volume").field("epoch", &self.epoch()).finish_non_exhaustive()
    }
}

/// Checks that a disk holds the mesh's head, and fails just as a boot on it would.
///
/// It claims nothing and writes nothing, so the live owner is not disturbed.
///
/// # Errors
/// Those of [`Volume::open`]. A volume that was never claimed is [`Refusal::Missing`](crate::Refusal::Missing).
pub async fn verify(
    credentials: Credentials,
    disk: impl Disk,
    link: impl Link,
    options: Options,
) -> Result<Booted, Error> {
    Driver::start(credentials, disk, link, options, Purpose::Verify)?.booted().await
}
