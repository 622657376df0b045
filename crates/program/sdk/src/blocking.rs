//! The same volume, for programs without an executor. Each call blocks its thread until it ends.

use crate::limits::VolumeUsage;
use crate::lookups::MissThread;
use crate::{
    Attestation, Booted, Committed, Disk, Error, KeyRange, Link, Options, Pairs, ScanPage,
    Transaction, View,
};
use pollster::block_on;
use tallyguard_enclave::Enclave;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

/// See [`crate::Volume`], whose methods these wait for. Threads that call at once share syncs.
///
/// ```
/// use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
/// use tallyguard_sdk::{Code, Error};
///
/// let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
/// let volume = mesh.open("keys", &disk)?;
/// volume.put("key", "secret")?;
/// let backup = disk.snapshot();
/// volume.delete("key")?;
/// assert_eq!(mesh.open("keys", &backup).unwrap_err().code(), Code::Stale);
/// # Ok::<(), Error>(())
/// ```
#[derive(Debug, Clone)]
pub struct Volume(crate::Volume);

impl Volume {
    /// See [`crate::open_in_enclave`].
    ///
    /// # Errors
    /// Those of [`crate::open_in_enclave`].
    pub fn open_in_enclave() -> Result<Self, Error> {
        block_on(crate::open_in_enclave()).map(Self)
    }

    /// See [`crate::open_in`].
    ///
    /// # Errors
    /// Those of [`crate::open_in`].
    pub fn open_in(enclave: Enclave) -> Result<Self, Error> {
        block_on(crate::open_in(enclave)).map(Self)
    }

    /// Boots with any disk and link. See [`crate::Volume::open`].
    ///
    /// # Errors
    /// Those of [`crate::Volume::open`].
    pub fn open(
        credentials: Credentials,
        disk: impl Disk,
        link: impl Link,
        options: Options,
    ) -> Result<Self, Error> {
        block_on(crate::Volume::open(credentials, disk, link, options)).map(Self)
    }

    /// The same instance, for keeping many calls in flight from one thread.
    pub fn pipelined(&self) -> &crate::Volume {
        &self.0
    }

    /// The counter at which this instance claimed the volume.
    pub fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    /// Applies all of `body`'s writes or none, and waits for the ack.
    ///
    /// # Errors
    /// Those of [`crate::Volume::transact`].
    pub fn transact<T, E: From<Error>>(
        &self,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        self.0.transact(body).wait()
    }

    /// Runs `body` on one state, and waits until the mesh has confirmed it.
    ///
    /// # Errors
    /// Those of [`crate::Volume::read`].
    pub fn read<T>(&self, body: impl FnOnce(&View<'_>) -> T) -> Result<T, Error> {
        self.0.read(body).wait()
    }

    /// Sets a key, and returns the write's counter once it is acked.
    ///
    /// # Errors
    /// Those of [`crate::Volume::put`].
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<u64, Error> {
        self.0.put(key, value).wait()
    }

    /// Removes a key, and returns the write's counter once it is acked.
    ///
    /// # Errors
    /// Those of [`crate::Volume::delete`].
    pub fn delete(&self, key: impl AsRef<[u8]>) -> Result<u64, Error> {
        self.0.delete(key).wait()
    }

    /// A copy of a key's value, confirmed with the mesh.
    ///
    /// # Errors
    /// Those of [`crate::Volume::get`].
    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.0.driver.get(key.as_ref(), MissThread::Callers).wait()
    }

    /// A copy of every key that starts with `prefix`, with its value.
    ///
    /// # Errors
    /// Those of [`crate::Volume::scan`].
    pub fn scan(&self, prefix: impl AsRef<[u8]>) -> Result<Pairs, Error> {
        self.0.driver.scan(KeyRange::prefix(prefix), MissThread::Callers).wait()
    }

    /// The first keys of `range`, at most `limit` of them.
    ///
    /// # Errors
    /// Those of [`crate::Volume::scan_page`].
    pub fn scan_page(&self, range: KeyRange, limit: usize) -> Result<ScanPage, Error> {
        self.0.driver.scan_page(range, limit, MissThread::Callers).wait()
    }

    /// Reads the blocks of `keys` into the cache, so that a transaction on them holds up no other writer.
    pub fn prefetch(&self, keys: impl IntoIterator<Item: AsRef<[u8]>>) {
        self.0.prefetch(keys).wait();
    }

    /// How full the volume is.
    ///
    /// # Errors
    /// Those of [`crate::Volume::usage`].
    pub fn usage(&self) -> Result<VolumeUsage, Error> {
        self.0.usage().wait()
    }

    /// See [`crate::Volume::room_on_disk`].
    ///
    /// # Errors
    /// The same.
    pub fn room_on_disk(&self) -> Result<usize, Error> {
        self.0.room_on_disk()
    }

    /// Proves to a client that this program owned the volume after `challenge` reached it.
    ///
    /// # Errors
    /// Those of [`crate::Volume::attest`].
    pub fn attest(
        &self,
        challenge: impl Into<Vec<u8>>,
    ) -> Result<EnclaveSigned<Attestation>, Error> {
        self.0.attest(challenge).wait()
    }

    /// See [`crate::Volume::prove`].
    ///
    /// # Errors
    /// Those of [`Self::attest`].
    pub fn prove(&self, challenge: impl Into<Vec<u8>>) -> Result<crate::Proof, Error> {
        self.0.prove(challenge).wait()
    }

    /// Blocks until this instance has ended. See [`crate::Volume::ended`].
    pub fn ended(&self) -> Error {
        self.0.ended().wait()
    }

    /// Waits for what is in flight, then wipes the keys and the state.
    ///
    /// # Errors
    /// Those of [`crate::Volume::close`].
    pub fn close(self) -> Result<(), Error> {
        self.0.close().wait()
    }

    /// Retires the volume for ever, and removes its files.
    ///
    /// # Errors
    /// Those of [`crate::Volume::destroy`].
    pub fn destroy(self) -> Result<(), Error> {
        self.0.destroy().wait()
    }
}

/// See [`crate::verify`].
///
/// # Errors
/// Those of [`crate::verify`].
pub fn verify(
    credentials: Credentials,
    disk: impl Disk,
    link: impl Link,
    options: Options,
) -> Result<Booted, Error> {
    block_on(crate::verify(credentials, disk, link, options))
}

/// See [`crate::verify_in`].
///
/// # Errors
/// Those of [`crate::verify_in`].
pub fn verify_in(enclave: Enclave) -> Result<Booted, Error> {
    block_on(crate::verify_in(enclave))
}
