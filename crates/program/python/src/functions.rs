//! The program's SQL functions, aggregates and collations. An exception leaves only as a message,
//! which passes the gate.

use crate::interpreter::{KeptObject, attached, call};
use crate::parameters::with_value;
use crate::rows::object_of;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use std::cmp::Ordering;
use std::sync::Arc;
use tallyguard_sqlite::{Aggregate, CallbackResult, Collation, NewAggregate, Scalar};
use tallyguard_sqlite::{Value, ValueRef};

pub fn scalar(function: Arc<KeptObject>) -> Scalar {
    Box::new(move |arguments| {
        attached(|py| {
            (call_with(function.object().bind(py), arguments).and_then(value_of))
                .map_err(|error| format!("user-defined function raised exception: {error}"))
        })
    })
}

pub fn aggregate(class: Arc<KeptObject>) -> NewAggregate {
    Box::new(move || Ok(Box::new(PyAggregate { class: class.clone(), instance: None })))
}

pub fn collation(compare: Arc<KeptObject>) -> Collation {
    Box::new(move |left, right| {
        attached(|py| {
            call_with(compare.object().bind(py), &[ValueRef::Text(left), ValueRef::Text(right)])
                .and_then(|order| order.extract::<f64>())
                .map(|order| order.partial_cmp(&0.0).unwrap_or(Ordering::Equal))
                .map_err(|error| format!("user-defined collation raised exception: {error}"))
        })
    })
}

struct PyAggregate {
    class: Arc<KeptObject>,
    /// A group with no rows has none, and its result is `NULL`.
    instance: Option<KeptObject>,
}

impl PyAggregate {
    fn call<T>(
        &mut self,
        name: &str,
        arguments: &[ValueRef<'_>],
        read: fn(Bound<'_, PyAny>) -> PyResult<T>,
    ) -> CallbackResult<T> {
        let failed =
            |name, error| format!("user-defined aggregate's '{name}' method raised error: {error}");
        attached(|py| {
            let instance = match &mut self.instance {
                Some(instance) => instance,
                none => none.insert(KeptObject::new(
                    call_with(self.class.object().bind(py), &[])
                        .map_err(|error| failed("__init__", error))?,
                )),
            };
            let method = instance.object().bind(py).getattr(name);
            (call_with(&method.map_err(|error| failed(name, error))?, arguments).and_then(read))
                .map_err(|error| failed(name, error))
        })
    }
}

impl Aggregate for PyAggregate {
    fn step(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        self.call("step", arguments, |_| Ok(()))
    }

    fn finish(mut self: Box<Self>) -> CallbackResult<Value> {
        if self.instance.is_some() { self.call("finalize", &[], value_of) } else { Ok(Value::Null) }
    }

    fn value(&mut self) -> CallbackResult<Value> {
        self.call("value", &[], value_of)
    }

    fn inverse(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        self.call("inverse", arguments, |_| Ok(()))
    }
}

fn call_with<'py>(
    callable: &Bound<'py, PyAny>,
    arguments: &[ValueRef<'_>],
) -> PyResult<Bound<'py, PyAny>> {
    let py = callable.py();
    let objects = arguments.iter().map(|value| object_of(py, *value));
    call(callable, PyTuple::new(py, objects.collect::<PyResult<Vec<_>>>()?)?)
}

fn value_of(object: Bound<'_, PyAny>) -> PyResult<Value> {
    let owned = with_value(&object, |value| match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into()),
        ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
    });
    owned?.ok_or_else(|| PyTypeError::new_err("SQL has no such type"))
}
