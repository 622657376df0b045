//! Closures, and calls that are left in flight for `asyncio`.

use crate::cursor::PyCursor;
use crate::errors::{direct_error, driver_error, misuse, raised};
use crate::handle::{PyConnection, PyLink, lock};
use crate::interpreter::{call, released, this_thread};
use crate::modules::imports;
use crate::parameters::Binder;
use pyo3::prelude::*;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use tallyguard_sqlite::{Connection, Output, Withheld};

/// A call that has been made, with what it holds back until the mesh has answered.
pub enum MadeCall {
    Closure(Withheld<()>, PyResult<Py<PyAny>>),
    Statement(Withheld<Output>, Py<PyCursor>, String),
}

impl MadeCall {
    /// Runs `body`, and ends its transaction. No code of Python's runs between the two.
    pub fn closure(
        connection: &Bound<'_, PyConnection>,
        body: &Bound<'_, PyAny>,
    ) -> PyResult<Self> {
        let (py, this) = (connection.py(), connection.get());
        let closure =
            this.engine(py, Connection::start_closure)?.map_err(|error| direct_error(py, error))?;
        this.common.body_thread.store(this_thread(), Relaxed);
        let tx = PyConnection {
            db: closure.tx().clone(),
            common: this.common.clone(),
            parent: Some(connection.clone().unbind()),
        };
        let outcome = call(&connection.get_type(), (PyLink(Some(tx)),))
            .and_then(|tx| call(body, (tx,)))
            .and_then(|returned| {
                if returned.get_type().is(&imports().coroutine_type) {
                    call(imports().refuse_coroutine.bind(py), (&returned,))?;
                }
                Ok(returned.unbind())
            });
        this.common.body_thread.store(0, Relaxed);
        let commits = outcome.is_ok();
        let ended = released(py, || if commits { closure.commit() } else { closure.abort() });
        Ok(Self::Closure(ended, outcome))
    }

    pub fn statement(
        connection: &Bound<'_, PyConnection>,
        sql: &str,
        parameters: &Bound<'_, PyAny>,
    ) -> PyResult<Self> {
        let (py, rows) = (connection.py(), Binder::one_row(sql, Some(parameters))?);
        let cursor = Py::new(py, PyCursor::new(connection)?)?;
        let made =
            connection.get().run(py, |db| Ok(db.submit(sql, &Vec::from_iter(rows.row(0)))))?;
        Ok(Self::Statement(made, cursor, sql.into()))
    }

    /// If the mesh fails the call, what the body returned or raised is dropped unseen.
    pub fn wait(self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match self {
            Self::Closure(ended, outcome) => {
                released(py, || ended.wait()).map_err(|error| direct_error(py, error))?;
                outcome.map_err(|error| {
                    raised(call(imports().leaving_a_body.bind(py), (error.into_value(py),)))
                })
            }
            Self::Statement(made, cursor, sql) => {
                let output =
                    released(py, || made.wait()).map_err(|error| driver_error(py, error))?;
                cursor.get().show(py, &sql, (output, None), true)?;
                Ok(cursor.into_any())
            }
        }
    }
}

#[pyclass(name = "Pending", module = "tallyguard._native", frozen)]
pub struct PyPending(Mutex<Option<MadeCall>>);

impl From<MadeCall> for PyPending {
    fn from(call: MadeCall) -> Self {
        Self(Some(call).into())
    }
}

#[pymethods]
impl PyPending {
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let call = lock(&self.0).take();
        call.ok_or_else(|| misuse(py, "the call has been waited for"))?.wait(py)
    }
}
