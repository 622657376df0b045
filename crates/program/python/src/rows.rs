//! A result's values as Python's objects.

use crate::errors::driver_error;
use crate::interpreter::call;
use crate::modules::imports;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString, PyTuple};
use std::sync::Arc;
use tallyguard_sqlite::{Column, SqlErrorKind, ValueRef, Values, real_to_text};

const PARSE_DECLTYPES: u8 = 1;
const PARSE_COLNAMES: u8 = 2;

/// What a statement has given, and the mesh or a closure has released.
pub struct ResultRows {
    values: Values,
    columns: Arc<[Column]>,
    float_digits: i32,
    /// For each column, or empty if types are not detected.
    converters: Vec<Option<Py<PyAny>>>,
}

impl ResultRows {
    pub fn new(
        py: Python<'_>,
        values: Values,
        columns: Arc<[Column]>,
        float_digits: i32,
        detect: u8,
    ) -> PyResult<Self> {
        let detected = if detect == 0 { &[] } else { &columns[..] };
        let converters = detected.iter().map(|column| converter(py, column, detect));
        Ok(Self { values, converters: converters.collect::<PyResult<_>>()?, columns, float_digits })
    }

    /// Another batch of the same result.
    pub fn with(&self, py: Python<'_>, values: Values) -> Self {
        let converters = self.converters.iter().map(|it| it.as_ref().map(|it| it.clone_ref(py)));
        Self { values, columns: self.columns.clone(), converters: converters.collect(), ..*self }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn row<'py>(
        &self,
        py: Python<'py>,
        row: usize,
        text_factory: Option<&Py<PyAny>>,
    ) -> PyResult<Bound<'py, PyTuple>> {
        let convert = |(column, value): (usize, ValueRef<'_>)| match (
            self.converters.get(column),
            value,
            text_factory,
        ) {
            (Some(Some(converter)), ..) => convert(converter.bind(py), value, self.float_digits),
            (_, ValueRef::Text(text), Some(factory)) => {
                call(factory.bind(py), (PyBytes::new(py, text),))
            }
            (_, ValueRef::Text(text), None) => object_of(py, value).map_err(|_| {
                let (name, text) = (&self.columns[column].name, String::from_utf8_lossy(text));
                let why = format!("Could not decode to UTF-8 column '{name}' with text '{text}'");
                driver_error(py, SqlErrorKind::Callback.because(why))
            }),
            _ => object_of(py, value),
        };
        let objects = self.values.row(row).enumerate().map(convert);
        PyTuple::new(py, objects.collect::<PyResult<Vec<_>>>()?)
    }
}

pub fn object_of<'py>(py: Python<'py>, value: ValueRef<'_>) -> PyResult<Bound<'py, PyAny>> {
    match value {
        ValueRef::Null => Ok(py.None().into_bound(py)),
        ValueRef::Integer(integer) => integer.into_bound_py_any(py),
        ValueRef::Real(real) => real.into_bound_py_any(py),
        ValueRef::Text(text) => Ok(PyString::from_bytes(py, text)?.into_any()),
        ValueRef::Blob(bytes) => Ok(PyBytes::new(py, bytes).into_any()),
    }
}

/// DB-API's seven items for each column, or `None` for a statement that gives no rows.
pub fn description(py: Python<'_>, columns: &[Column], detect: u8) -> PyResult<Py<PyAny>> {
    if columns.is_empty() {
        return Ok(py.None());
    }
    let describe = |column: &Column| {
        let name = match column.name.split_once('[') {
            Some((name, _)) if detect & PARSE_COLNAMES != 0 => {
                name.strip_suffix(' ').unwrap_or(name)
            }
            _ => &column.name,
        };
        let none = None::<bool>;
        (name.to_owned(), none, none, none, none, none, none)
    };
    PyTuple::new(py, columns.iter().map(describe))?.into_py_any(py)
}

fn converter(py: Python<'_>, column: &Column, detect: u8) -> PyResult<Option<Py<PyAny>>> {
    let in_name =
        column.name.split_once(']').and_then(|(start, _)| Some(start.rsplit_once('[')?.1));
    let declared = column.declared_type.as_deref().and_then(|it| it.split([' ', '(']).next());
    for (kind, flag) in [(in_name, PARSE_COLNAMES), (declared, PARSE_DECLTYPES)] {
        if let Some(kind) = kind.filter(|_| detect & flag != 0)
            && let Some(found) = imports().converters.bind(py).get_item(kind.to_uppercase())?
        {
            return Ok(Some(found.unbind()));
        }
    }
    Ok(None)
}

/// A converter takes every value as bytes, and is not called for one that has none.
fn convert<'py>(
    converter: &Bound<'py, PyAny>,
    value: ValueRef<'_>,
    digits: i32,
) -> PyResult<Bound<'py, PyAny>> {
    let py = converter.py();
    let bytes = match value {
        ValueRef::Null | ValueRef::Text([]) | ValueRef::Blob([]) => {
            return Ok(py.None().into_bound(py));
        }
        ValueRef::Integer(integer) => PyBytes::new(py, integer.to_string().as_bytes()),
        ValueRef::Real(real) => PyBytes::new(py, real_to_text(real, digits).as_bytes()),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => PyBytes::new(py, bytes),
    };
    call(converter, (bytes,))
}
