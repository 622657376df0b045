//! What the driver takes from other modules. A finalizer can import nothing as Python exits.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyInt, PyString};
use std::sync::OnceLock;

pub struct PythonNames {
    pub adapt: Py<PyAny>,
    pub adapters: Py<PyDict>,
    /// The keys of `adapters` for `None`, `int`, `float`, `str` and `bytes`.
    pub plain_keys: Vec<Py<PyAny>>,
    pub converters: Py<PyDict>,
    pub protocol: Py<PyAny>,
    pub programming_error: Py<PyAny>,
    pub standard_row: Py<PyAny>,
    pub row: Py<PyAny>,
    pub sql_error: Py<PyAny>,
    pub failed_volume: Py<PyAny>,
    pub volume_error: Py<PyAny>,
    pub leaving_a_body: Py<PyAny>,
    pub coroutine_type: Py<PyAny>,
    pub refuse_coroutine: Py<PyAny>,
}

static IMPORTS: OnceLock<PythonNames> = OnceLock::new();

pub fn import(py: Python<'_>) -> PyResult<()> {
    let from = |module: &str, name: &str| PyResult::Ok(py.import(module)?.getattr(name)?.unbind());
    let protocol = from("sqlite3", "PrepareProtocol")?;
    let plain_types = [
        py.None().bind(py).get_type(),
        py.get_type::<PyInt>(),
        py.get_type::<PyFloat>(),
        py.get_type::<PyString>(),
        py.get_type::<PyBytes>(),
    ];
    let key = |kind| Ok((kind, &protocol).into_pyobject(py)?.into_any().unbind());
    let imports = PythonNames {
        adapt: from("sqlite3", "adapt")?,
        adapters: from("sqlite3", "adapters")?.extract(py)?,
        plain_keys: plain_types.into_iter().map(key).collect::<PyResult<_>>()?,
        converters: from("sqlite3", "converters")?.extract(py)?,
        protocol,
        programming_error: from("sqlite3", "ProgrammingError")?,
        standard_row: from("sqlite3", "Row")?,
        row: from("tallyguard._row", "Row")?,
        sql_error: from("tallyguard._sql_errors", "sql_error")?,
        failed_volume: from("tallyguard._sql_errors", "failed_volume")?,
        volume_error: from("tallyguard._errors", "volume_error")?,
        leaving_a_body: from("tallyguard._sql_errors", "leaving_a_body")?,
        coroutine_type: from("types", "CoroutineType")?,
        refuse_coroutine: from("tallyguard._transaction", "refuse_coroutine")?,
    };
    IMPORTS.get_or_init(|| imports);
    Ok(())
}

pub fn imports() -> &'static PythonNames {
    IMPORTS.get().expect("the module imports them first")
}
