//! The methods of a connection, which follow those of `sqlite3`.

use crate::closure::{MadeCall, PyPending};
use crate::cursor::PyCursor;
use crate::errors::misuse;
use crate::functions;
use crate::handle::{PyConnection, PyLink};
use crate::interpreter::{KeptObject, call};
use crate::parameters::{Binder, bytes_of};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyString};
use pyo3::{IntoPyObjectExt, PyTraverseError, PyVisit};
use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tallyguard_sqlite::{BlobPlace, Connection, Function, SettingsRule, StatementKind};

const LEGACY_TRANSACTION_CONTROL: i64 = -1;

#[pymethods]
impl PyConnection {
    #[new]
    fn new(mut link: PyRefMut<'_, PyLink>) -> PyResult<Self> {
        link.0.take().ok_or_else(|| PyTypeError::new_err("use Volume.connect"))
    }

    #[pyo3(signature = (factory = None))]
    fn cursor<'py>(
        this: &Bound<'py, Self>,
        factory: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCursor>> {
        let Some(factory) = factory else { return Bound::new(this.py(), PyCursor::new(this)?) };
        call(factory, (this,))?.cast_into().map_err(|_| {
            PyTypeError::new_err("factory must return a tallyguard.sql.Cursor, or a subclass of it")
        })
    }

    /// Runs one statement to its end, on a new cursor.
    #[pyo3(signature = (sql, parameters = None, /))]
    fn execute<'py>(
        this: &Bound<'py, Self>,
        sql: &str,
        parameters: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCursor>> {
        PyCursor::execute(Self::cursor(this, None)?, sql, parameters)
    }

    /// Reads all the rows of parameters, runs a write for each, and waits for the mesh once.
    #[pyo3(signature = (sql, rows, /))]
    fn executemany<'py>(
        this: &Bound<'py, Self>,
        sql: &str,
        rows: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyCursor>> {
        PyCursor::executemany(Self::cursor(this, None)?, sql, rows)
    }

    /// Commits an open transaction, as `sqlite3` does, and then runs the statements of a script.
    #[pyo3(signature = (script, /))]
    fn executescript<'py>(this: &Bound<'py, Self>, script: &str) -> PyResult<Bound<'py, PyCursor>> {
        PyCursor::executescript(Self::cursor(this, None)?, script)
    }

    /// Makes a write inside a transaction, and tells nothing, so it does not wait for the mesh.
    ///
    /// If it fails, later ones are skipped, and the next other call raises its error.
    #[pyo3(signature = (sql, parameters = None, /))]
    fn stage(
        &self,
        py: Python<'_>,
        sql: &str,
        parameters: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let rows = Binder::one_row(sql, parameters)?;
        let is_write = StatementKind::of(sql) == StatementKind::Write;
        let begins = is_write && self.begin_before_writes().is_some();
        self.run_begun(py, |db| {
            if begins && !db.in_transaction() {
                db.begin()?;
            }
            db.stage_values(sql, &Vec::from_iter(rows.row(0)))
        })
    }

    /// Calls `body(tx)` as one transaction. Statements on `tx` do not wait for the mesh.
    ///
    /// What `body` returns or raises comes out only when the mesh has confirmed this instance, and
    /// has acked all that it made or saw. So it must let nothing out by another way. If it raises,
    /// nothing is written. Once it has started, every failure of the volume is in doubt.
    #[pyo3(signature = (body, /))]
    fn transact(this: &Bound<'_, Self>, body: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        MadeCall::closure(this, body)?.wait(this.py())
    }

    fn _start_transact(this: &Bound<'_, Self>, body: &Bound<'_, PyAny>) -> PyResult<PyPending> {
        MadeCall::closure(this, body).map(Into::into)
    }

    fn _start_execute(
        this: &Bound<'_, Self>,
        sql: &str,
        parameters: &Bound<'_, PyAny>,
    ) -> PyResult<PyPending> {
        MadeCall::statement(this, sql, parameters).map(Into::into)
    }

    /// Begins a transaction that takes the write lock at its first statement.
    fn begin(&self, py: Python<'_>) -> PyResult<()> {
        if self.settings().autocommit == Some(true) {
            let why =
                "under autocommit=True, commit() would not end this; execute BEGIN and COMMIT";
            return Err(misuse(py, why));
        }
        self.run(py, Connection::begin)
    }

    #[pyo3(signature = (*, everywhere))]
    fn _restrict_settings(&self, py: Python<'_>, everywhere: bool) -> PyResult<()> {
        let rule = if everywhere { SettingsRule::Never } else { SettingsRule::OutsideTransactions };
        self.run(py, |db| db.restrict_settings(rule))
    }

    fn _take_settings_change(&self, py: Python<'_>) -> PyResult<bool> {
        self.run(py, Connection::take_settings_change)
    }

    /// Commits the open transaction, if there is one, and returns once that is acked.
    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        self.end(py, commit)
    }

    fn rollback(&self, py: Python<'_>) -> PyResult<()> {
        self.end(py, |db| db.end(false))
    }

    fn __enter__(this: Bound<'_, Self>) -> PyResult<Bound<'_, Self>> {
        this.get().check(this.py()).map(|()| this)
    }

    /// Commits, or after an exception rolls back. No transaction is left open.
    fn __exit__(
        &self,
        kind: &Bound<'_, PyAny>,
        _error: &Bound<'_, PyAny>,
        _traceback: &Bound<'_, PyAny>,
    ) -> PyResult<bool> {
        let commits = kind.is_none();
        self.end(kind.py(), |db| db.end(commits)).map(|()| false)
    }

    /// Rolls back an open transaction, and closes the connection.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.check_thread(py)?;
        if !self.common.is_closed.load(Relaxed) {
            self.run(py, Connection::close)?;
            self.common.is_closed.store(true, Relaxed);
            self.forget_unused_callbacks();
        }
        Ok(())
    }

    /// Stops the running statement, or its wait for the write lock. Any thread may call it.
    fn interrupt(&self, py: Python<'_>) -> PyResult<()> {
        self.check_open(py).map(|()| self.db.interrupt())
    }

    #[pyo3(signature = (name, narg, func, *, deterministic = false))]
    fn create_function(
        &self,
        py: Python<'_>,
        name: &str,
        narg: i32,
        func: Option<Bound<'_, PyAny>>,
        deterministic: bool,
    ) -> PyResult<()> {
        let function = self.keep(func)?.map(functions::scalar).map(Function::Scalar);
        self.define(py, |db| db.define_function(name, narg, deterministic, function))
    }

    fn create_aggregate(
        &self,
        py: Python<'_>,
        name: &str,
        n_arg: i32,
        aggregate_class: Option<Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let function =
            self.keep(aggregate_class)?.map(functions::aggregate).map(Function::Aggregate);
        self.define(py, |db| db.define_function(name, n_arg, false, function))
    }

    #[pyo3(signature = (name, num_params, aggregate_class, /))]
    fn create_window_function(
        &self,
        py: Python<'_>,
        name: &str,
        num_params: i32,
        aggregate_class: Option<Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let function = self.keep(aggregate_class)?.map(functions::aggregate).map(Function::Window);
        self.define(py, |db| db.define_function(name, num_params, false, function))
    }

    #[pyo3(signature = (name, compare, /))]
    fn create_collation(
        &self,
        py: Python<'_>,
        name: &str,
        compare: Option<Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let collation = self.keep(compare)?.map(functions::collation);
        self.define(py, |db| db.define_collation(name, collation))
    }

    /// Up to `length` bytes of a blob, from `offset` on.
    #[pyo3(signature = (table, column, row, offset = 0, length = None, *, name = "main"))]
    fn read_blob<'py>(
        this: &Bound<'py, Self>,
        table: &str,
        column: &str,
        row: i64,
        offset: usize,
        length: Option<usize>,
        name: &str,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let (py, place) = (this.py(), BlobPlace { schema: name, table, column, rowid: row });
        let read = |db: &Connection| db.read_blob(place, offset, length.unwrap_or(usize::MAX));
        Ok(PyBytes::new(py, &this.get().run_begun(py, read)?))
    }

    /// Overwrites a part of a blob, which cannot grow. Outside a transaction, that is a commit.
    #[pyo3(signature = (table, column, row, offset, data, *, name = "main"))]
    fn write_blob(
        &self,
        table: &str,
        column: &str,
        row: i64,
        offset: usize,
        data: &Bound<'_, PyAny>,
        name: &str,
    ) -> PyResult<()> {
        let (place, copy) =
            (BlobPlace { schema: name, table, column, rowid: row }, bytes_of(data)?);
        let bytes = copy.as_bytes();
        self.run_begun(data.py(), |db| db.write_blob(place, offset, bytes))
    }

    fn _blob_length(
        &self,
        py: Python<'_>,
        table: &str,
        column: &str,
        row: i64,
        name: &str,
    ) -> PyResult<usize> {
        self.run_begun(py, |db| {
            db.blob_length(BlobPlace { schema: name, table, column, rowid: row })
        })
    }

    /// The bytes of a plain file with this database.
    #[pyo3(signature = (*, name = "main"))]
    fn serialize<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &self.run(py, |db| db.serialize(name))?))
    }

    /// Replaces the whole database with the bytes of a plain file, in one commit.
    #[pyo3(signature = (image, /))]
    fn restore(&self, image: &Bound<'_, PyAny>) -> PyResult<()> {
        let copy = bytes_of(image)?;
        let bytes = copy.as_bytes();
        self.run(image.py(), |db| db.restore(bytes))
    }

    #[pyo3(signature = (category, /))]
    fn getlimit(&self, py: Python<'_>, category: i32) -> PyResult<i32> {
        self.setlimit(py, category, -1)
    }

    #[pyo3(signature = (category, limit, /))]
    fn setlimit(&self, py: Python<'_>, category: i32, limit: i32) -> PyResult<i32> {
        match self.run(py, |db| db.limit(category, limit))? {
            ..0 => Err(misuse(py, "'category' is out of bounds")),
            earlier => Ok(earlier),
        }
    }

    /// Whether a transaction is open, even one that has failed.
    #[getter]
    fn in_transaction(&self, py: Python<'_>) -> PyResult<bool> {
        self.check_open(py)?;
        Ok(self.db.in_transaction() || self.settings().autocommit == Some(false))
    }

    #[getter]
    fn total_changes(&self, py: Python<'_>) -> PyResult<u64> {
        self.check_open(py).map(|()| self.db.total_changes())
    }

    #[getter(_has_failed)]
    fn has_failed(&self) -> bool {
        self.db.is_transaction_failed()
    }

    #[getter(_is_running)]
    fn is_running(&self) -> bool {
        self.db.is_tx() && self.db.in_transaction()
    }

    #[getter]
    fn isolation_level(&self, py: Python<'_>) -> PyResult<Option<&'static str>> {
        self.check_open(py).map(|()| self.settings().isolation_level)
    }

    #[setter]
    fn set_isolation_level(&self, py: Python<'_>, level: Option<&str>) -> PyResult<()> {
        let known = |level: &str| {
            let mut all = ["", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"].into_iter();
            all.find(|it| it.eq_ignore_ascii_case(level)).ok_or_else(|| {
                let why =
                    "isolation_level string must be '', 'DEFERRED', 'IMMEDIATE', or 'EXCLUSIVE'";
                PyValueError::new_err(why)
            })
        };
        let level = level.map(known).transpose()?;
        self.check(py)?;
        if level.is_none() && self.db.in_transaction() {
            self.commit(py)?;
        }
        self.settings().isolation_level = level;
        Ok(())
    }

    #[getter]
    fn autocommit(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let autocommit = self.settings().autocommit;
        autocommit.map_or(LEGACY_TRANSACTION_CONTROL.into_py_any(py), |it| it.into_py_any(py))
    }

    #[setter]
    fn set_autocommit(&self, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let autocommit = match value.cast::<PyBool>() {
            Ok(value) => Some(value.is_true()),
            Err(_) if value.extract().ok() == Some(LEGACY_TRANSACTION_CONTROL) => None,
            Err(_) => {
                let why = "autocommit must be True, False, or LEGACY_TRANSACTION_CONTROL";
                return Err(PyValueError::new_err(why));
            }
        };
        if autocommit == Some(true) && self.db.in_transaction() {
            self.run(value.py(), commit)?;
        }
        self.settings().autocommit = autocommit;
        Ok(())
    }

    #[getter]
    fn row_factory(&self, py: Python<'_>) -> Option<Py<PyAny>> {
        self.settings().row_factory.as_ref().map(|it| it.clone_ref(py))
    }

    #[setter]
    fn set_row_factory(&self, factory: Option<Py<PyAny>>) {
        let _earlier = replace(&mut self.settings().row_factory, factory);
    }

    #[getter]
    fn text_factory(&self, py: Python<'_>) -> Py<PyAny> {
        let factory = self.settings().text_factory.as_ref().map(|it| it.clone_ref(py));
        factory.unwrap_or_else(|| py.get_type::<PyString>().into_any().unbind())
    }

    #[setter]
    fn set_text_factory(&self, factory: Bound<'_, PyAny>) {
        let own = (!factory.is(factory.py().get_type::<PyString>())).then(|| factory.unbind());
        let _earlier = replace(&mut self.settings().text_factory, own);
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        if self.parent.is_some() {
            return visit.call(&self.parent);
        }
        let settings = self.settings();
        visit.call(&settings.row_factory)?;
        visit.call(&settings.text_factory)?;
        settings.callbacks.iter().try_for_each(|callback| visit.call(callback.object()))
    }

    fn __clear__(&self, py: Python<'_>) {
        if self.parent.is_none() {
            self.discard(py);
            let _earlier = take(&mut *self.settings());
        }
    }
}

impl PyConnection {
    /// Under `autocommit=True` only SQL ends a transaction. A `tx` refuses either way.
    fn end(
        &self,
        py: Python<'_>,
        end: impl FnOnce(&Connection) -> tallyguard_sqlite::Result<()> + Send,
    ) -> PyResult<()> {
        let is_left_to_sql = self.settings().autocommit == Some(true) && !self.db.is_tx();
        if is_left_to_sql { self.check(py) } else { self.run(py, end) }
    }

    fn keep(&self, callback: Option<Bound<'_, PyAny>>) -> PyResult<Option<Arc<KeptObject>>> {
        if callback.as_ref().is_some_and(|it| !it.is_callable()) {
            return Err(PyTypeError::new_err("parameter must be callable"));
        }
        let kept = callback.map(KeptObject::new).map(Arc::new);
        self.settings().callbacks.extend(kept.clone());
        Ok(kept)
    }

    fn define(
        &self,
        py: Python<'_>,
        define: impl FnOnce(&Connection) -> tallyguard_sqlite::Result<()> + Send,
    ) -> PyResult<()> {
        let defined = self.run(py, define);
        self.forget_unused_callbacks();
        defined
    }

    fn forget_unused_callbacks(&self) {
        let is_unused = |callback: &mut Arc<KeptObject>| Arc::strong_count(callback) == 1;
        let _unused = Vec::from_iter(self.settings().callbacks.extract_if(.., is_unused));
    }
}

/// Unlike [`Connection::end`], it leaves the transaction open if a deferred constraint fails.
fn commit(db: &Connection) -> tallyguard_sqlite::Result<()> {
    if db.in_transaction() { db.run("COMMIT", &[]).map(drop) } else { db.end(true) }
}
