//! The ways in and out of the interpreter.
//!
//! PyO3's own `detach` saves and restores a count for each thread. Greenlets that overlap in the
//! program's code would leave that negative, and PyO3 then refuses every call. These leave it alone.

use pyo3::call::PyCallArgs;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use std::hint::black_box;
use std::mem::{ManuallyDrop, transmute};
use std::ptr::null_mut;
use tallyguard::call_program;

/// Lets other threads run during `work`, which must own no Python object but a [`KeptObject`].
pub fn released<T: Send>(_: Python<'_>, work: impl FnOnce() -> T + Send) -> T {
    struct Saved(*mut ffi::PyThreadState);
    impl Drop for Saved {
        fn drop(&mut self) {
            // SAFETY: it is this thread's state.
            unsafe { ffi::PyEval_RestoreThread(self.0) }
        }
    }
    // SAFETY: the thread is attached. `Send` keeps tokens and bound objects out of `work`.
    let _saved = Saved(unsafe { ffi::PyEval_SaveThread() });
    work()
}

/// Comes back to the interpreter from inside [`released`].
pub fn attached<T>(work: impl FnOnce(Python<'_>) -> T) -> T {
    struct Ensured(ffi::PyGILState_STATE);
    impl Drop for Ensured {
        fn drop(&mut self) {
            // SAFETY: it matches the call below.
            unsafe { ffi::PyGILState_Release(self.0) }
        }
    }
    // SAFETY: the interpreter has called us, and the token does not outlive the guard.
    unsafe {
        let _ensured = Ensured(ffi::PyGILState_Ensure());
        work(Python::assume_attached())
    }
}

/// An object that the engine may drop inside [`released`].
pub struct KeptObject(ManuallyDrop<Py<PyAny>>);

impl KeptObject {
    pub fn new(object: Bound<'_, PyAny>) -> Self {
        Self(ManuallyDrop::new(object.unbind()))
    }

    pub fn object(&self) -> &Py<PyAny> {
        &self.0
    }
}

impl Drop for KeptObject {
    fn drop(&mut self) {
        // SAFETY: it is not used again.
        attached(|py| unsafe { ManuallyDrop::take(&mut self.0) }.drop_ref(py));
    }
}

/// Calls a function of Python's that may run the program's code, and takes what it returns.
///
/// At its exit, Python ends a daemon thread there by unwinding, which would abort the process if it
/// reached PyO3's frames. `black_box` hides that PyO3 declares the function not to unwind.
macro_rules! guarded {
    ($py:expr, $function:ident($($argument:expr),*)) => {{
        type Unwinding = unsafe extern "C-unwind" fn($(guarded!(@pointer $argument)),*) -> *mut PyObject;
        // SAFETY: the types are the function's, the arguments live, and it gives a new reference.
        unsafe {
            let function = transmute::<*const (), Unwinding>(black_box(ffi::$function as *const ()));
            Bound::from_owned_ptr_or_opt($py, call_program(|| function($($argument),*)))
        }
    }};
    (@pointer $argument:expr) => { *mut PyObject };
}

pub fn call<'py>(
    callable: &Bound<'py, PyAny>,
    arguments: impl PyCallArgs<'py>
    + IntoPyObject<'py, Output = Bound<'py, PyTuple>, Error: Into<PyErr>>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = callable.py();
    let arguments = arguments.into_pyobject(py).map_err(Into::into)?;
    guarded!(py, PyObject_Call(callable.as_ptr(), arguments.as_ptr(), null_mut()))
        .ok_or_else(|| PyErr::fetch(py))
}

pub fn item<'py>(of: &Bound<'py, PyAny>, key: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    guarded!(of.py(), PyObject_GetItem(of.as_ptr(), key.as_ptr()))
        .ok_or_else(|| PyErr::fetch(of.py()))
}

pub fn for_each<'py>(
    iterable: &Bound<'py, PyAny>,
    mut visit: impl FnMut(Bound<'py, PyAny>) -> PyResult<()>,
) -> PyResult<()> {
    let py = iterable.py();
    let items =
        guarded!(py, PyObject_GetIter(iterable.as_ptr())).ok_or_else(|| PyErr::fetch(py))?;
    while let Some(next) = guarded!(py, PyIter_Next(items.as_ptr())) {
        visit(next)?;
    }
    PyErr::take(py).map_or(Ok(()), Err)
}

/// What `threading.get_ident` gives, unless gevent has patched that.
pub fn this_thread() -> u64 {
    // SAFETY: it has no preconditions.
    unsafe { libc::pthread_self() }
}
