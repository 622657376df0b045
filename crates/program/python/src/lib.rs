//! The library in Python's wheel: all of the C library, and the module `tallyguard._native`.
//!
//! This converts types and follows the conventions of `sqlite3`. The rules of SQL are the engine's.
//! It is native so that no signal's handler can split a call, such as the end of a transaction.

mod closure;
mod connection;
mod cursor;
mod errors;
mod functions;
mod handle;
#[allow(unsafe_code)]
mod interpreter;
mod modules;
mod parameters;
mod rows;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    use crate::errors::direct_error;
    use crate::interpreter::released;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::parameters::BoundRows;
    #[pymodule_export]
    use crate::{closure::PyPending, cursor::PyCursor, handle::PyConnection, handle::open};

    /// Removes a database, if it is there.
    #[pyfunction]
    fn delete_database(py: Python<'_>, volume: usize, name: &str) -> PyResult<()> {
        released(py, || tallyguard_sqlite::delete_database(&tallyguard::volume_of(volume)?, name))
            .map_err(|error| direct_error(py, error))
    }

    #[pymodule_init]
    fn init(module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::modules::import(module.py())?;
        module.add("sqlite_version", tallyguard_sqlite::sqlite_version())
    }
}
