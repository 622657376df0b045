//! The program's own SQL functions, aggregates and collations.

use super::tg_sql;
use super::values::tg_sql_value;
use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::memory::{bad_argument, null, text};
use crate::unwinding::call_program;
use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};
use std::mem::ManuallyDrop;
use std::ptr::with_exposed_provenance_mut as pointer;
use std::sync::Mutex;
use tallyguard_sdk::Error;
use tallyguard_sqlite::{Aggregate, CallbackResult, Function, Value, ValueRef, Values};

/// An aggregate that needs more can keep a pointer in its state.
const MAX_STATE: usize = 1 << 20;

/// One call of the program's function. Its result is NULL unless tg_sql_return gives another.
pub struct tg_sql_call(Mutex<CallbackResult<Value>>);

impl Object for tg_sql_call {
    const WHAT: &str = "a call of a SQL function that is running";
}

/// A function of one row. Its arguments last until it returns, which it must, and not by longjmp.
///
/// It can see its statement's writes before their ack, so it must let nothing out but its result.
/// A call to its own connection is refused. The same goes for aggregates and collations.
pub type tg_sql_function = Option<
    unsafe extern "C-unwind" fn(
        call: *mut tg_sql_call,
        arguments: *const tg_sql_value,
        count: usize,
        context: *mut c_void,
    ),
>;

/// Adds a row to an aggregate's `state`.
pub type tg_sql_step = Option<
    unsafe extern "C-unwind" fn(
        call: *mut tg_sql_call,
        state: *mut c_void,
        arguments: *const tg_sql_value,
        count: usize,
        context: *mut c_void,
    ),
>;

/// Gives an aggregate's result. It is called once for each `state`, even if the statement has
/// failed, so it can free what that points to.
pub type tg_sql_finish = Option<
    unsafe extern "C-unwind" fn(call: *mut tg_sql_call, state: *mut c_void, context: *mut c_void),
>;

/// Orders two texts, as memcmp does. No zero follows them.
pub type tg_sql_compare = Option<
    unsafe extern "C-unwind" fn(
        left: *const c_char,
        left_length: usize,
        right: *const c_char,
        right_length: usize,
        context: *mut c_void,
    ) -> c_int,
>;

thread_local! {
    /// The outcome of the collation that this thread is in. With a destructor, it would be gone
    /// before the program's exit handlers.
    static COMPARISON: ManuallyDrop<RefCell<Option<CallbackResult<Value>>>> =
        const { ManuallyDrop::new(RefCell::new(None)) };
}

fn invoke(
    arguments: &[ValueRef<'_>],
    callback: impl FnOnce(*mut tg_sql_call, *const tg_sql_value, usize),
) -> CallbackResult<Value> {
    // In the copy a zero follows each text and blob.
    let mut copy = Values::default();
    arguments.iter().for_each(|argument| copy.push(*argument));
    copy.end_row();
    let arguments = tg_sql_value::lending_all(&copy);
    let call = handles::issue(tg_sql_call(Mutex::new(Ok(Value::Null))));
    call_program(|| callback(call, arguments.as_ptr(), arguments.len()));
    let call = handles::take(call).map_err(|error| error.to_string())?;
    std::mem::replace(&mut *lock(&call.0), Ok(Value::Null))
}

/// No result replaces a failure.
fn settle(call: *mut tg_sql_call, outcome: CallbackResult<Value>) -> Result<(), Error> {
    let keep = |result: &mut CallbackResult<Value>| {
        if result.is_ok() {
            *result = outcome;
        }
    };
    COMPARISON.with(|comparison| match &mut *comparison.borrow_mut() {
        Some(result) if call.is_null() => {
            keep(result);
            Ok(())
        }
        _ => handles::get(call).map(|call| keep(&mut lock(&call.0))),
    })
}

unsafe fn copy_of(value: tg_sql_value) -> Result<Value, Error> {
    Ok(match unsafe { value.borrow() }? {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => Value::Text(
            str::from_utf8(text).map_err(|_| bad_argument("the text is not UTF-8"))?.into(),
        ),
        ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
    })
}

/// Copies a function's result. If the value is not valid, the statement fails too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_return(
    call: *mut tg_sql_call,
    value: tg_sql_value,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || match copy_of(value) {
            Ok(value) => Ok(settle(call, Ok(value))?),
            Err(why) => Ok(settle(call, Err(why.to_string())).and(Err(why))?),
        })
    }
}

/// Has the function's statement fail with TG_SQL_ERROR and this message. A collation gives NULL
/// for `call`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_fail(
    call: *mut tg_sql_call,
    message: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let message = text("message", message);
            settle(call, Err(message.clone().map_or_else(|why| why.to_string(), String::from)))?;
            Ok(message.map(drop)?)
        })
    }
}

/// Defines a SQL function for this connection. An `arity` of -1 takes any number of arguments. Only
/// a deterministic one can be used in an index. `context` must last until the connection is closed.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_add_function(
    db: *mut tg_sql,
    name: *const c_char,
    arity: c_int,
    is_deterministic: bool,
    function: tg_sql_function,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    let context = context.expose_provenance();
    unsafe {
        report(error, || {
            let function = function.ok_or_else(|| null("function"))?;
            let scalar = Function::Scalar(Box::new(move |arguments| {
                invoke(arguments, |call, values, count| {
                    function(call, values, count, pointer(context))
                })
            }));
            let (open, name) = (handles::get(db)?, text("name", name)?);
            Ok(open.db.define_function(name, arity, is_deterministic, Some(scalar))?)
        })
    }
}

/// One group of an aggregate.
struct ForeignGroup {
    step: tg_sql_step,
    /// None once it has been called.
    finish: tg_sql_finish,
    context: usize,
    /// It is aligned as `malloc` would.
    state: Box<[u128]>,
}

impl ForeignGroup {
    fn result(&mut self) -> CallbackResult<Value> {
        let Some(finish) = self.finish.take() else { return Ok(Value::Null) };
        let state = self.state.as_mut_ptr().cast();
        invoke(&[], |call, _, _| unsafe { finish(call, state, pointer(self.context)) })
    }
}

impl Aggregate for ForeignGroup {
    fn step(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        let Some(step) = self.step else { return Ok(()) };
        let state = self.state.as_mut_ptr().cast();
        let add = |call, values, count| unsafe {
            step(call, state, values, count, pointer(self.context))
        };
        invoke(arguments, add).map(drop)
    }

    fn finish(mut self: Box<Self>) -> CallbackResult<Value> {
        self.result()
    }
}

impl Drop for ForeignGroup {
    fn drop(&mut self) {
        drop(self.result());
    }
}

/// Defines an aggregate for this connection. Each group's state starts as `state_size` zero bytes.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_add_aggregate(
    db: *mut tg_sql,
    name: *const c_char,
    arity: c_int,
    state_size: usize,
    step: tg_sql_step,
    finish: tg_sql_finish,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    let context = context.expose_provenance();
    unsafe {
        report(error, || {
            step.ok_or_else(|| null("step")).and(finish.ok_or_else(|| null("finish")))?;
            if state_size > MAX_STATE {
                return Err(bad_argument(format!("`state_size` is over {MAX_STATE}")).into());
            }
            let aggregate = Function::Aggregate(Box::new(move || {
                let state = vec![0; state_size.div_ceil(size_of::<u128>())].into();
                Ok(Box::new(ForeignGroup { step, finish, context, state }))
            }));
            let (open, name) = (handles::get(db)?, text("name", name)?);
            Ok(open.db.define_function(name, arity, false, Some(aggregate))?)
        })
    }
}

/// Defines a collation for this connection.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_add_collation(
    db: *mut tg_sql,
    name: *const c_char,
    compare: tg_sql_compare,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    let context = context.expose_provenance();
    unsafe {
        report(error, || {
            let compare = compare.ok_or_else(|| null("compare"))?;
            let collation = Box::new(move |left: &[u8], right: &[u8]| {
                let (first, second) = (left.as_ptr().cast(), right.as_ptr().cast());
                let order = || compare(first, left.len(), second, right.len(), pointer(context));
                let outer = COMPARISON.with(|it| it.replace(Some(Ok(Value::Null))));
                let order = call_program(order).cmp(&0);
                COMPARISON.with(|it| it.replace(outer)).transpose().map(|_| order)
            });
            Ok(handles::get(db)?.db.define_collation(text("name", name)?, Some(collation))?)
        })
    }
}
