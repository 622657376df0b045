//! Python's objects as SQL values. The program's adapters all run before the engine is called.

use crate::errors::misuse;
use crate::interpreter::{call, for_each, item};
use crate::modules::imports;
use pyo3::exceptions::{PyLookupError, PyOverflowError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyInt, PyList, PyMapping, PyMemoryView};
use pyo3::types::{PyString, PyTuple};
use tallyguard_sqlite::{ValueRef, Values, parameter_names};

/// Rows whose values were read when `asyncio` made its call. It stands for that call's parameters.
#[pyclass(module = "tallyguard._native", frozen)]
pub struct BoundRows(Values);

#[pymethods]
impl BoundRows {
    #[new]
    fn new(sql: &str, rows: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mut binder = Binder::new(sql);
        binder.add_rows(rows).map(|()| Self(binder.rows))
    }
}

/// The rows of parameters for one statement.
pub struct Binder<'a> {
    sql: &'a str,
    names: Option<Vec<Option<&'a str>>>,
    /// Whether each plain type has an adapter, once that has been looked up.
    is_adapted: [Option<bool>; 5],
    pub rows: Values,
}

impl<'a> Binder<'a> {
    pub fn new(sql: &'a str) -> Self {
        Self { sql, names: None, is_adapted: [None; _], rows: Values::default() }
    }

    pub fn one_row(sql: &'a str, row: Option<&Bound<'_, PyAny>>) -> PyResult<Values> {
        let mut binder = Self::new(sql);
        match row {
            Some(row) if let Ok(bound) = row.cast::<BoundRows>() => {
                return Ok(bound.get().0.clone());
            }
            Some(row) => binder.add_row(row)?,
            None => binder.rows.end_row(),
        }
        Ok(binder.rows)
    }

    pub fn add_row(&mut self, row: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = row.py();
        if let Ok(row) = row.cast_exact::<PyTuple>() {
            row.iter_borrowed().try_for_each(|value| self.add(&value))?;
        } else if let Ok(row) = row.cast_exact::<PyList>() {
            row.iter().try_for_each(|value| self.add(&value))?;
        } else if row.is_instance_of::<PyDict>() || row.cast::<PyMapping>().is_ok() {
            self.add_named(row)?;
        } else if row.hasattr("__getitem__")? {
            for at in 0..row.len()? {
                self.add(&item(row, at.into_pyobject(py)?.as_any())?)?;
            }
        } else {
            return Err(misuse(py, "parameters are of unsupported type"));
        }
        self.rows.end_row();
        Ok(())
    }

    pub fn add_rows(&mut self, rows: &Bound<'_, PyAny>) -> PyResult<()> {
        if let Ok(bound) = rows.cast::<BoundRows>() {
            self.rows = bound.get().0.clone();
            return Ok(());
        }
        for_each(rows, |row| self.add_row(&row))
    }

    fn add_named(&mut self, row: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, names) =
            (row.py(), self.names.take().unwrap_or_else(|| parameter_names(self.sql)));
        for (name, place) in names.iter().zip(1..) {
            let Some(name) = name else {
                let why = "has no name, but you supplied a dictionary (which has only names).";
                return Err(misuse(py, &format!("Binding {place} {why}")));
            };
            match item(row, &PyString::new(py, &name[1..])) {
                Err(error) if error.is_instance_of::<PyLookupError>(py) => {
                    let why = format!("You did not supply a value for binding parameter {name}.");
                    return Err(misuse(py, &why));
                }
                value => self.add(&value?)?,
            }
        }
        self.names = Some(names);
        Ok(())
    }

    fn add(&mut self, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, imports) = (value.py(), imports());
        let adapted = match self.may_be_adapted(value)? {
            true => &call(imports.adapt.bind(py), (value, &imports.protocol, value))?,
            false => value,
        };
        if with_value(adapted, |value| self.rows.push(value))?.is_none() {
            let kind = adapted.get_type().name()?;
            let why = format!("Error binding parameter: type '{kind}' is not supported");
            return Err(misuse(py, &why));
        }
        Ok(())
    }

    fn may_be_adapted(&mut self, value: &Bound<'_, PyAny>) -> PyResult<bool> {
        let kind = match () {
            _ if value.is_none() => 0,
            _ if value.is_exact_instance_of::<PyInt>() => 1,
            _ if value.is_exact_instance_of::<PyFloat>() => 2,
            _ if value.is_exact_instance_of::<PyString>() => 3,
            _ if value.is_exact_instance_of::<PyBytes>() => 4,
            _ => return Ok(true),
        };
        if self.is_adapted[kind].is_none() {
            let adapters = imports().adapters.bind(value.py());
            self.is_adapted[kind] = Some(adapters.contains(&imports().plain_keys[kind])?);
        }
        Ok(self.is_adapted[kind] == Some(true))
    }
}

/// None if SQL has no such type.
pub fn with_value<T>(
    object: &Bound<'_, PyAny>,
    take: impl FnOnce(ValueRef<'_>) -> T,
) -> PyResult<Option<T>> {
    let too_large =
        |_| PyOverflowError::new_err("Python int too large to convert to SQLite INTEGER");
    let copy;
    let value = if object.is_none() {
        ValueRef::Null
    } else if object.is_instance_of::<PyInt>() {
        ValueRef::Integer(object.extract().map_err(too_large)?)
    } else if let Ok(text) = object.cast::<PyString>() {
        ValueRef::Text(text.to_str()?.as_bytes())
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        ValueRef::Blob(bytes.as_bytes())
    } else if let Ok(real) = object.cast::<PyFloat>() {
        ValueRef::Real(real.value())
    } else if PyMemoryView::from(object).is_ok() {
        copy = bytes_of(object)?;
        ValueRef::Blob(copy.as_bytes())
    } else {
        return Ok(None);
    };
    Ok(Some(take(value)))
}

/// A buffer's bytes, which no other thread can change.
pub fn bytes_of<'py>(buffer: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    match buffer.cast::<PyBytes>() {
        Ok(bytes) => Ok(bytes.clone()),
        Err(_) => Ok(PyMemoryView::from(buffer)?.call_method0("tobytes")?.cast_into()?),
    }
}
