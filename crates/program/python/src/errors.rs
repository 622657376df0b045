//! The engine's errors as Python's exceptions.

use crate::interpreter::call;
use crate::modules::imports;
use pyo3::prelude::*;
use tallyguard_sqlite::{Error, SqlErrorKind};

/// As a statement raises it: one of `sqlite3`'s, which carries the volume's error if there is one.
pub fn driver_error(py: Python<'_>, error: Error) -> PyErr {
    let is_volumes = error.sql_kind().is_none();
    let made = exception(py, error);
    raised(match made {
        Ok(cause) if is_volumes => call(imports().failed_volume.bind(py), (cause,)),
        other => other,
    })
}

/// As `transact` raises it: the volume's error itself.
pub fn direct_error(py: Python<'_>, error: Error) -> PyErr {
    raised(exception(py, error))
}

pub fn misuse(py: Python<'_>, message: &str) -> PyErr {
    raised(call(imports().programming_error.bind(py), (message,)))
}

pub fn raised(made: PyResult<Bound<'_, PyAny>>) -> PyErr {
    made.map_or_else(|failure| failure, PyErr::from_value)
}

fn exception(py: Python<'_>, error: Error) -> PyResult<Bound<'_, PyAny>> {
    use SqlErrorKind::{Callback, FailedTransaction, Sqlite};
    let message = error.to_string();
    if let Error::Sql(error) = &error {
        let is_sqlites = matches!(error.kind, Sqlite(_) | Callback | FailedTransaction);
        let code = is_sqlites.then(|| error.result_code());
        return call(imports().sql_error.bind(py), (code, message, error.rolled_back));
    }
    let (code, is_fatal) = (error.code(), matches!(&error, Error::Volume(it) if it.is_fatal()));
    call(
        imports().volume_error.bind(py),
        (code.as_str(), message, code.exit_code(), error.in_doubt(), error.rolled_back(), is_fatal),
    )
}
