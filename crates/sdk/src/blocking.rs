//! The same volume, for programs without an executor. Each call blocks its thread until it ends.

use crate::{Attestation, Booted, Committed, Disk, Error, Link, Options, Pairs, Transaction, View};
use pollster::block_on;
use tallyguard_enclave::Enclave;
use tallyguard_protocol::token::{Credentials, Quote};

/// See [`crate::Volume`], whose methods these wait for. Threads that call at once share syncs.
#[derive(Debug, Clone)]
pub struct Volume(crate::Volume);

impl Volume {
    /// See [`crate::open_in_enclave`].
    pub fn open_in_enclave() -> Result<Self, Error> {
        block_on(crate::open_in_enclave()).map(Self)
    }

    /// See [`crate::open_in`].
    pub fn open_in(enclave: Enclave) -> Result<Self, Error> {
        block_on(crate::open_in(enclave)).map(Self)
    }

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

    pub fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    pub fn transact<T, E: From<Error>>(
        &self,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        self.0.transact(body).wait()
    }

    pub fn read<T>(&self, body: impl FnOnce(&View<'_>) -> T) -> Result<T, Error> {
        self.0.read(body).wait()
    }

    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<u64, Error> {
        self.0.put(key, value).wait()
    }

    pub fn delete(&self, key: impl AsRef<[u8]>) -> Result<u64, Error> {
        self.0.delete(key).wait()
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.0.get(key).wait()
    }

    pub fn scan(&self, prefix: impl AsRef<[u8]>) -> Result<Pairs, Error> {
        self.0.scan(prefix).wait()
    }

    pub fn attest(&self, challenge: impl Into<Vec<u8>>) -> Result<Quote<Attestation>, Error> {
        self.0.attest(challenge).wait()
    }

    /// Blocks until this instance has ended. See [`crate::Volume::ended`].
    pub fn ended(&self) -> Error {
        self.0.ended().wait()
    }

    pub fn close(self) -> Result<(), Error> {
        self.0.close().wait()
    }

    pub fn destroy(self) -> Result<(), Error> {
        self.0.destroy().wait()
    }
}

/// See [`crate::verify`].
pub fn verify(
    credentials: Credentials,
    disk: impl Disk,
    link: impl Link,
    options: Options,
) -> Result<Booted, Error> {
    block_on(crate::verify(credentials, disk, link, options))
}

/// See [`crate::verify_in`].
pub fn verify_in(enclave: Enclave) -> Result<Booted, Error> {
    block_on(crate::verify_in(enclave))
}
