//! DB-API's cursor. A large result is computed a batch at a time, as its rows are fetched.

use crate::errors::{driver_error, misuse};
use crate::handle::{PyConnection, lock};
use crate::interpreter::{call, released};
use crate::modules::imports;
use crate::parameters::Binder;
use crate::rows::{ResultRows, description};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTraverseError, PyVisit};
use std::collections::VecDeque;
use std::mem::{replace, take};
use std::sync::{Arc, Mutex};
use tallyguard_sqlite::{Column, MoreRows, Output, Outside, StatementKind, Streamed, Values};

/// Runs statements, and gives the rows of the last one.
#[pyclass(name = "Cursor", module = "tallyguard.sql", frozen, subclass, weakref)]
pub struct PyCursor {
    #[pyo3(get)]
    connection: Py<PyConnection>,
    state: Mutex<CursorState>,
}

#[derive(Default)]
struct CursorState {
    last: LastResult,
    lastrowid: Option<i64>,
    arraysize: usize,
    row_factory: Option<Py<PyAny>>,
    is_closed: bool,
}

#[derive(Default)]
struct LastResult {
    columns: Option<Arc<[Column]>>,
    description: Option<Py<PyAny>>,
    /// Those with rows left. There are several only if threads fetch at once.
    batches: VecDeque<Arc<ResultRows>>,
    /// Of the first batch.
    fetched: usize,
    /// With the first batch's converters.
    more: Option<Arc<(MoreRows, ResultRows)>>,
    changes: Option<u64>,
}

#[pymethods]
impl PyCursor {
    #[new]
    #[pyo3(signature = (connection, /, *_more, **_options))]
    fn of_any_class(
        connection: &Bound<'_, PyConnection>,
        _more: &Bound<'_, PyTuple>,
        _options: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Self> {
        Self::new(connection)
    }

    fn __init__(&self, _connection: &Bound<'_, PyConnection>) {}

    /// Runs one statement.
    #[pyo3(signature = (sql, parameters = None, /))]
    pub fn execute<'py>(
        this: Bound<'py, Self>,
        sql: &str,
        parameters: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, Self>> {
        let (py, cursor) = (this.py(), this.get());
        cursor.check(py)?;
        let output = cursor.run(py, sql, Binder::one_row(sql, parameters))?;
        cursor.show(py, sql, output, true).map(|()| this)
    }

    /// Reads all the rows of parameters, runs a write for each, and waits for the mesh once.
    #[pyo3(signature = (sql, rows, /))]
    pub fn executemany<'py>(
        this: Bound<'py, Self>,
        sql: &str,
        rows: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, Self>> {
        let (py, cursor, mut binder) = (this.py(), this.get(), Binder::new(sql));
        cursor.check(py)?;
        if !matches!(StatementKind::of(sql), StatementKind::Write | StatementKind::Other) {
            cursor.start(py)?;
            return Err(misuse(py, "executemany() can only execute DML statements."));
        }
        let (mut output, _) = cursor.run(py, sql, binder.add_rows(rows).map(|()| binder.rows))?;
        output.values = Values::default();
        cursor.show(py, sql, (output, None), false).map(|()| this)
    }

    /// Commits an open transaction, as `sqlite3` does, and then runs the statements of a script.
    #[pyo3(signature = (script, /))]
    pub fn executescript<'py>(this: Bound<'py, Self>, script: &str) -> PyResult<Bound<'py, Self>> {
        let (py, connection) = (this.py(), this.get().connection.get());
        this.get().start(py)?;
        let commits = connection.settings().autocommit.is_none() && !connection.db.is_tx();
        let ran = connection.run_begun(py, |db| match commits && db.in_transaction() {
            true => db.execute_batch(&format!("COMMIT;{script}")),
            false => db.execute_batch(script),
        });
        ran.map(|()| this)
    }

    fn fetchone<'py>(this: &Bound<'py, Self>) -> PyResult<Option<Bound<'py, PyAny>>> {
        Ok(Self::fetch(this, 1)?.pop())
    }

    #[pyo3(signature = (size = None))]
    fn fetchmany<'py>(
        this: &Bound<'py, Self>,
        size: Option<usize>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        Self::fetch(this, size.unwrap_or_else(|| this.get().arraysize()))
    }

    /// Like `fetchmany`, but it ends with the engine's batch, which is short if the rows are long.
    fn _fetch_some<'py>(this: &Bound<'py, Self>, most: usize) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let mut made = Self::fetch(this, 1)?;
        made.append(&mut Self::fetch_from_a_batch(this, most.saturating_sub(1))?);
        Ok(made)
    }

    fn fetchall<'py>(this: &Bound<'py, Self>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        Self::fetch(this, usize::MAX)
    }

    fn __iter__(this: Bound<'_, Self>) -> Bound<'_, Self> {
        this
    }

    fn __next__<'py>(this: &Bound<'py, Self>) -> PyResult<Option<Bound<'py, PyAny>>> {
        Self::fetchone(this)
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.connection.get().check(py)?;
        let _rows = self.change(|state| {
            state.is_closed = true;
            (take(&mut state.last.batches), state.last.more.take())
        });
        Ok(())
    }

    #[pyo3(signature = (_sizes, /))]
    fn setinputsizes(&self, _sizes: &Bound<'_, PyAny>) {}

    #[pyo3(signature = (_size, _column = None, /))]
    fn setoutputsize(&self, _size: &Bound<'_, PyAny>, _column: Option<&Bound<'_, PyAny>>) {}

    #[getter]
    fn description(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (known, columns) = self.change(|CursorState { last, .. }| {
            (last.description.as_ref().map(|it| it.clone_ref(py)), last.columns.clone())
        });
        if let Some(known) = known {
            return Ok(known);
        }
        let detect_types = self.connection.get().common.detect_types;
        let made = description(py, columns.as_deref().unwrap_or_default(), detect_types)?;
        let _earlier = self.change(|CursorState { last, .. }| {
            (last.columns == columns).then(|| last.description.replace(made.clone_ref(py)))
        });
        Ok(made)
    }

    #[getter]
    fn rowcount(&self) -> i64 {
        lock(&self.state).last.changes.map_or(-1, u64::cast_signed)
    }

    #[getter]
    fn lastrowid(&self) -> Option<i64> {
        lock(&self.state).lastrowid
    }

    #[getter]
    fn arraysize(&self) -> usize {
        lock(&self.state).arraysize
    }

    #[setter]
    fn set_arraysize(&self, size: usize) {
        lock(&self.state).arraysize = size;
    }

    #[getter]
    fn row_factory(&self, py: Python<'_>) -> Option<Py<PyAny>> {
        lock(&self.state).row_factory.as_ref().map(|it| it.clone_ref(py))
    }

    #[setter]
    pub fn set_row_factory(&self, factory: Option<Py<PyAny>>) {
        let _earlier = self.change(|state| replace(&mut state.row_factory, factory));
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.connection)?;
        visit.call(&lock(&self.state).row_factory)
    }

    fn __clear__(&self) {
        self.set_row_factory(None);
    }
}

impl PyCursor {
    pub fn new(connection: &Bound<'_, PyConnection>) -> PyResult<Self> {
        let py = connection.py();
        connection.get().check(py)?;
        let row_factory =
            connection.get().settings().row_factory.as_ref().map(|it| it.clone_ref(py));
        let state = CursorState { arraysize: 1, row_factory, ..CursorState::default() };
        Ok(Self { connection: connection.clone().unbind(), state: state.into() })
    }

    /// Makes `output` the cursor's result.
    pub fn show(
        &self,
        py: Python<'_>,
        sql: &str,
        (output, more): Streamed,
        is_one: bool,
    ) -> PyResult<()> {
        let Output { columns, values, changes, last_insert_rowid, float_digits, .. } = output;
        let detect_types = self.connection.get().common.detect_types;
        let rows = (!values.is_empty())
            .then(|| ResultRows::new(py, values, columns.clone(), float_digits, detect_types));
        let rows = rows.transpose()?;
        let last = LastResult {
            more: more
                .zip(rows.as_ref())
                .map(|(more, rows)| Arc::new((more, rows.with(py, Values::default())))),
            batches: rows.map(Arc::new).into_iter().collect(),
            columns: Some(columns),
            changes: (StatementKind::of(sql) == StatementKind::Write).then_some(changes),
            ..LastResult::default()
        };
        let _earlier = self.change(|state| {
            state.lastrowid = is_one.then_some(last_insert_rowid).or(state.lastrowid);
            replace(&mut state.last, last)
        });
        Ok(())
    }

    /// What `change` returns is dropped outside the lock.
    fn change<T>(&self, change: impl FnOnce(&mut CursorState) -> T) -> T {
        change(&mut lock(&self.state))
    }

    fn check(&self, py: Python<'_>) -> PyResult<()> {
        if self.change(|state| state.is_closed) {
            return Err(misuse(py, "Cannot operate on a closed cursor."));
        }
        self.connection.get().check(py)
    }

    /// A statement that fails leaves nothing of the one before it.
    fn start(&self, py: Python<'_>) -> PyResult<()> {
        self.check(py).map(|()| drop(self.change(|state| take(&mut state.last))))
    }

    /// The rows are bound before the last result is dropped, since they may come from it.
    fn run(&self, py: Python<'_>, sql: &str, bound: PyResult<Values>) -> PyResult<Streamed> {
        self.start(py)?;
        let connection = self.connection.get();
        let begin = connection.begin_before_writes().filter(|_| starts_with_write(sql));
        // `sqlite3` has begun by the time that it binds, so its rollback undoes what follows.
        if let (Err(error), Some(begin)) = (&bound, begin)
            && error.is_instance_of::<PyException>(py)
            && !connection.db.in_transaction()
        {
            connection.run(py, |db| db.run_many(sql, &Values::default(), begin))?;
        }
        let rows = &bound?;
        connection.run_begun(py, |db| match (begin, rows.len()) {
            (None, 1) => db.stream(sql, &Vec::from_iter(rows.row(0))),
            _ => db.run_many(sql, rows, begin.unwrap_or(Outside::CommitEach)).map(|it| (it, None)),
        })
    }

    fn fetch<'py>(this: &Bound<'py, Self>, most: usize) -> PyResult<Vec<Bound<'py, PyAny>>> {
        this.get().check(this.py())?;
        let mut made = Self::fetch_from_a_batch(this, most)?;
        while made.len() < most && this.get().has_a_batch(this.py())? {
            made.append(&mut Self::fetch_from_a_batch(this, most - made.len())?);
        }
        Ok(made)
    }

    /// Has the engine compute the next one, if none is left.
    fn has_a_batch(&self, py: Python<'_>) -> PyResult<bool> {
        let (has_one, more) =
            self.change(|state| (!state.last.batches.is_empty(), state.last.more.clone()));
        let Some(more) = more.filter(|_| !has_one) else { return Ok(has_one) };
        let rows = &more.0;
        let fetch =
            || tallyguard::check_no_stuck_body().map_err(Into::into).and_then(|()| rows.fetch());
        let batch = released(py, fetch).map_err(|error| driver_error(py, error))?;
        let batch = batch.map(|values| Arc::new(more.1.with(py, values)));
        Ok(self.change(|CursorState { last, .. }| {
            // Another thread may have run a new statement meanwhile.
            if last.more.as_ref().is_some_and(|it| Arc::ptr_eq(it, &more)) {
                last.batches.extend(batch.clone());
            }
            !last.batches.is_empty()
        }))
    }

    fn fetch_from_a_batch<'py>(
        this: &Bound<'py, Self>,
        most: usize,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let (py, cursor, imports) = (this.py(), this.get(), imports());
        let (rows, first, factory) = cursor.change(|CursorState { last, row_factory, .. }| {
            let (first, rows) = (last.fetched, last.batches.front().cloned());
            last.fetched = rows.as_ref().map_or(0, |_| first.saturating_add(most));
            (rows, first, row_factory.as_ref().map(|it| it.clone_ref(py)))
        });
        let Some(rows) = rows else { return Ok(Vec::new()) };
        let factory = factory.as_ref().map(|it| match it.is(&imports.standard_row) {
            true => imports.row.bind(py),
            false => it.bind(py),
        });
        let text_factory =
            cursor.connection.get().settings().text_factory.as_ref().map(|it| it.clone_ref(py));
        let mut next = first;
        let make = |at| {
            let row = rows.row(py, at, text_factory.as_ref())?.into_any();
            next = at + 1;
            factory.map_or(Ok(row.clone()), |factory| call(factory, (this, row)))
        };
        let made: PyResult<_> =
            (first..rows.len().min(first.saturating_add(most))).map(make).collect();
        let _finished = cursor.change(|CursorState { last, .. }| {
            last.batches.front().filter(|it| Arc::ptr_eq(it, &rows))?;
            // As in `sqlite3`, the next fetch starts at a row that could not be decoded.
            if made.is_err() {
                last.fetched = next;
            }
            last.batches
                .pop_front_if(|rows| rows.len() <= last.fetched)
                .inspect(|_| last.fetched = 0)
        });
        made
    }
}

/// Whether `sqlite3` would begin a transaction before it. After `WITH` it does not, so a program
/// that relies on that would never commit.
fn starts_with_write(mut sql: &str) -> bool {
    loop {
        sql = sql.trim_start_matches([' ', '\t', '\x0c', '\n', '\r']);
        let end = match sql.get(..2) {
            Some("--") => "\n",
            Some("/*") => "*/",
            _ => break,
        };
        sql = sql[2..].split_once(end).map_or("", |(_, rest)| rest);
    }
    let is_first =
        |verb: &&str| sql.get(..verb.len()).is_some_and(|it| it.eq_ignore_ascii_case(verb));
    ["insert", "update", "delete", "replace"].iter().any(is_first)
}
