//! What a connection holds, and the one way from it to the engine.

use crate::errors::{direct_error, driver_error, misuse};
use crate::interpreter::{KeptObject, attached, released, this_thread};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tallyguard_sqlite::{Connection, ConnectionOptions, Outside};

/// A connection to a sealed database, or a closure's `tx` on one.
#[pyclass(name = "Connection", module = "tallyguard._native", frozen, subclass, weakref)]
pub struct PyConnection {
    pub db: Connection,
    pub common: Arc<CommonToTx>,
    /// For a `tx`, its connection.
    pub parent: Option<Py<PyConnection>>,
}

/// What a connection shares with the `tx` of each of its closures.
pub struct CommonToTx {
    pub detect_types: u8,
    /// The only thread that may use the connection.
    owner: Option<u64>,
    /// The thread that is in a closure's body, or 0.
    pub body_thread: AtomicU64,
    pub is_closed: AtomicBool,
    settings: Mutex<DriverSettings>,
}

#[derive(Default)]
pub struct DriverSettings {
    pub isolation_level: Option<&'static str>,
    /// None leaves it to `isolation_level`.
    pub autocommit: Option<bool>,
    pub row_factory: Option<Py<PyAny>>,
    /// None for `str`.
    pub text_factory: Option<Py<PyAny>>,
    /// Those that the engine has, where the collector can see them.
    pub callbacks: Vec<Arc<KeptObject>>,
}

/// Carries a new connection through the constructor of its class.
#[pyclass(name = "Link", module = "tallyguard._native")]
pub struct PyLink(pub Option<PyConnection>);

#[pyfunction]
pub fn open(
    py: Python<'_>,
    volume: usize,
    name: &str,
    timeout: f64,
    detect_types: u8,
    check_same_thread: bool,
) -> PyResult<PyLink> {
    let busy_timeout = Duration::try_from_secs_f64(timeout.clamp(0.0, f64::from(i32::MAX / 1000)))
        .map_err(|_| PyValueError::new_err("timeout is not a number"))?;
    let options =
        ConnectionOptions { busy_timeout, foreign_keys: false, ..ConnectionOptions::default() };
    let opened = released(py, || {
        Connection::open(&tallyguard::volume_of(volume)?, name.as_bytes(), options)
    });
    let common = Arc::new(CommonToTx {
        detect_types,
        owner: check_same_thread.then(this_thread),
        body_thread: 0.into(),
        is_closed: false.into(),
        settings: Mutex::default(),
    });
    let db = opened.map_err(|error| direct_error(py, error))?;
    Ok(PyLink(Some(PyConnection { db, common, parent: None })))
}

/// Nothing may run Python's code while it has one of these locks, not even by dropping an object.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl PyConnection {
    pub fn settings(&self) -> MutexGuard<'_, DriverSettings> {
        lock(&self.common.settings)
    }

    /// A `tx` may change threads.
    pub fn check_thread(&self, py: Python<'_>) -> PyResult<()> {
        match self.common.owner {
            Some(owner) if owner != this_thread() && !self.db.is_tx() => Err(misuse(
                py,
                "SQLite objects created in a thread can only be used in that same thread.",
            )),
            _ => Ok(()),
        }
    }

    pub fn check_open(&self, py: Python<'_>) -> PyResult<()> {
        match self.common.is_closed.load(Relaxed) {
            true => Err(misuse(py, "Cannot operate on a closed database.")),
            false => Ok(()),
        }
    }

    pub fn check(&self, py: Python<'_>) -> PyResult<()> {
        self.check_thread(py).and_then(|()| self.check_open(py))
    }

    /// Calls the engine, and lets other threads run meanwhile.
    pub fn engine<T: Send>(
        &self,
        py: Python<'_>,
        work: impl FnOnce(&Connection) -> tallyguard_sqlite::Result<T> + Send,
    ) -> PyResult<tallyguard_sqlite::Result<T>> {
        self.check(py)?;
        // The engine would wait for the closure, which cannot end meanwhile.
        if !self.db.is_tx() && self.common.body_thread.load(Relaxed) == this_thread() {
            let why = "a closure has this connection, and its body must use its argument";
            return Err(misuse(py, why));
        }
        let db = &self.db;
        Ok(released(py, || {
            tallyguard::check_no_stuck_body().map_err(Into::into).and_then(|()| work(db))
        }))
    }

    /// The same, with the error as `sqlite3` would raise it.
    pub fn run<T: Send>(
        &self,
        py: Python<'_>,
        work: impl FnOnce(&Connection) -> tallyguard_sqlite::Result<T> + Send,
    ) -> PyResult<T> {
        self.engine(py, work)?.map_err(|error| driver_error(py, error))
    }

    /// Like [`Self::run`]. Under `autocommit=False`, a transaction is begun first if none is open.
    pub fn run_begun<T: Send>(
        &self,
        py: Python<'_>,
        work: impl FnOnce(&Connection) -> tallyguard_sqlite::Result<T> + Send,
    ) -> PyResult<T> {
        let begins = self.settings().autocommit == Some(false);
        self.run(py, |db| {
            if begins && !db.in_transaction() {
                db.keep_transaction_open()?;
            }
            work(db)
        })
    }

    /// How a write outside a transaction begins one, if it does.
    pub fn begin_before_writes(&self) -> Option<Outside> {
        let settings = self.settings();
        match settings.isolation_level.filter(|_| settings.autocommit.is_none())? {
            "IMMEDIATE" | "EXCLUSIVE" => Some(Outside::BeginImmediate),
            _ => Some(Outside::Begin),
        }
    }

    /// Closes a connection that nothing refers to. Its rollback may wait for another thread.
    pub fn discard(&self, py: Python<'_>) {
        let db = &self.db;
        drop(released(py, || db.close()));
    }
}

impl Drop for PyConnection {
    fn drop(&mut self) {
        if self.parent.is_none() {
            attached(|py| self.discard(py));
        }
    }
}
