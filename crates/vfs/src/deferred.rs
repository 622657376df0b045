//! Connections that do not wait for the mesh, because their caller holds every result back instead.
//!
//! This is how the volume's own transactions work. It saves the round trip before each statement,
//! and lets commits share syncs.

use crate::contents::SentCommit;
use crate::namespace::lock;
use std::cell::RefCell;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use tallyguard_sdk::{Error, Volume};

thread_local! {
    static OPENING: RefCell<Option<Arc<Commits>>> = const { RefCell::new(None) };
}

/// The commits that a connection has made since its caller last asked.
#[derive(Default)]
pub(crate) struct Commits(Mutex<Vec<SentCommit>>);

impl Commits {
    /// For the database that this thread is opening, if it is to be deferred.
    pub fn of_opening() -> Option<Arc<Self>> {
        OPENING.take()
    }

    pub fn push(&self, commit: SentCommit) {
        lock(&self.0).push(commit);
    }
}

/// The duty to wait for the mesh on behalf of one connection.
pub struct Deferred {
    volume: Volume,
    commits: Arc<Commits>,
}

impl Deferred {
    /// Runs `open`, which opens one database of `volume`. Nothing that this connection gives may
    /// be used until a later [`Self::confirm`] has succeeded.
    pub fn open<C>(volume: &Volume, open: impl FnOnce() -> C) -> (C, Self) {
        struct Reset;
        impl Drop for Reset {
            fn drop(&mut self) {
                OPENING.take();
            }
        }
        let (commits, _reset) = (Arc::<Commits>::default(), Reset);
        OPENING.set(Some(commits.clone()));
        (open(), Self { volume: volume.clone(), commits })
    }

    /// Covers all that the connection has read and committed since the last call.
    ///
    /// What it did inside an open transaction may yet be committed, so a failure leaves that in doubt.
    pub fn confirm(&self, was_in_transaction: bool) -> Confirmation {
        let commits = std::mem::take(&mut *lock(&self.commits.0));
        let bytes = commits.iter().map(|commit| commit.bytes).sum();
        // The connection may have read other connections' commits after its own last one. If it
        // has not, this shares that commit's round trip.
        let read = self.volume.read(|_| ());
        let outcome = Box::pin(async move {
            let mut some_landed = false;
            let doubt = |error: Error, landed: bool| match landed && !error.in_doubt() {
                true => Error::InDoubt(Box::new(error)),
                false => error,
            };
            for commit in commits {
                commit.ack.await.map_err(|error| doubt(error, some_landed))?;
                some_landed = true;
            }
            read.await.map_err(|error| {
                let may_land = was_in_transaction && !error.is_fatal();
                doubt(error, some_landed || may_land)
            })
        });
        Confirmation { outcome, bytes }
    }
}

/// Succeeds once the mesh has confirmed this instance, and acked each commit that was made or seen.
#[must_use = "nothing that the connection gave is true until this resolves to Ok"]
pub struct Confirmation {
    outcome: Pin<Box<dyn Future<Output = Result<(), Error>> + Send>>,
    bytes: usize,
}

impl Confirmation {
    /// How much the commits wrote. It stays in memory until they are acked.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Blocks this thread until the mesh has answered.
    pub fn wait(self) -> Result<(), Error> {
        pollster::block_on(self)
    }
}

impl Future for Confirmation {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.outcome.as_mut().poll(context)
    }
}
