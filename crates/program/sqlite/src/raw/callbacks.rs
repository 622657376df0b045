//! Calls from SQLite to the program's functions and collations.

use super::api::{self, Call, Data, RawValue, TRANSIENT, UTF8};
use super::statement::{start_of, value_of};
use super::{Context, Database, c_string, slice_of};
use crate::functions::{Aggregate, CallbackResult, Collation, Function, NewAggregate, Scalar};
use crate::{Result, SqlErrorKind, Value, ValueRef};
use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::null_mut;

const DETERMINISTIC: c_int = 0x800;

/// What SQLite keeps for a function or a collation.
struct Defined<T> {
    context: *const Context,
    callback: T,
}

type GroupState = Option<Box<Box<dyn Aggregate>>>;

impl Database {
    /// `None` removes it.
    pub fn define_function(
        &self,
        name: &str,
        arity: i32,
        is_deterministic: bool,
        function: Option<Function>,
    ) -> Result<()> {
        let (db, name) = (self.raw(), c_string(name)?);
        let flags = c_int::from(UTF8) | if is_deterministic { DETERMINISTIC } else { 0 };
        // SAFETY: each callback is given data of its own type, which SQLite drops even on failure.
        self.check(unsafe {
            let create = |data, scalar, step, finish, drop| {
                api::tgs_create_function_v2(
                    db,
                    name.as_ptr(),
                    arity,
                    flags,
                    data,
                    scalar,
                    step,
                    finish,
                    drop,
                )
            };
            match function {
                None => create(null_mut(), None, None, None, None),
                Some(Function::Scalar(it)) => {
                    create(self.data(it), Some(on_scalar), None, None, Some(on_drop::<Scalar>))
                }
                Some(Function::Aggregate(it)) => {
                    let drop = on_drop::<NewAggregate>;
                    create(self.data(it), None, Some(on_step), Some(on_finish), Some(drop))
                }
                Some(Function::Window(it)) => api::tgs_create_window_function(
                    db,
                    name.as_ptr(),
                    arity,
                    flags,
                    self.data(it),
                    on_step,
                    on_finish,
                    on_value,
                    on_inverse,
                    on_drop::<NewAggregate>,
                ),
            }
        })
    }

    /// `None` removes it.
    pub fn define_collation(&self, name: &str, collation: Option<Collation>) -> Result<()> {
        let name = c_string(name)?;
        // SAFETY: as above, but SQLite drops nothing if this call fails.
        unsafe {
            let create = |data, compare, drop| {
                self.check(api::tgs_create_collation_v2(
                    self.raw(),
                    name.as_ptr(),
                    UTF8.into(),
                    data,
                    compare,
                    drop,
                ))
            };
            let Some(data) = collation.map(|it| self.data(it)) else {
                return create(null_mut(), None, None);
            };
            create(data, Some(on_compare), Some(on_drop::<Collation>))
                .inspect_err(|_| on_drop::<Collation>(data))
        }
    }

    fn data<T>(&self, callback: T) -> Data {
        Box::into_raw(Box::new(Defined { context: self.context(), callback })).cast()
    }
}

unsafe extern "C" fn on_drop<T>(data: Data) {
    drop(unsafe { Box::from_raw(data.cast::<Defined<T>>()) });
}

/// The only way to the program's code. A callback is a way out, so it passes the gate too.
///
/// # Safety
/// `data` is a `Defined<T>`. It is not in use, since a callback cannot call its own connection.
unsafe fn call_out<T, R>(
    data: Data,
    body: impl FnOnce(&mut T) -> CallbackResult<R>,
) -> CallbackResult<R> {
    let Defined { context, callback } = unsafe { &mut *data.cast::<Defined<T>>() };
    let context = unsafe { &**context };
    if !context.has_failed() && !context.is_withheld.get() {
        context.code_of(context.hold.borrow_mut().confirm_snapshot());
    }
    if context.has_failed() {
        return Err("the statement has failed".into());
    }
    let outcome = catch_unwind(AssertUnwindSafe(|| body(callback)));
    context.stop_if_due();
    outcome.unwrap_or_else(|_| Err("a function or collation of the program's panicked".into()))
}

/// Runs a function, and gives SQLite its result, if it has one.
unsafe fn answer<T>(call: *mut Call, body: impl FnOnce(&mut T) -> CallbackResult<Option<Value>>) {
    unsafe {
        let data = api::tgs_user_data(call);
        match call_out(data, body) {
            Ok(None) => {}
            Ok(Some(Value::Null)) => api::tgs_result_null(call),
            Ok(Some(Value::Integer(integer))) => api::tgs_result_int64(call, integer),
            Ok(Some(Value::Real(real))) => api::tgs_result_double(call, real),
            Ok(Some(Value::Text(text))) => api::tgs_result_text64(
                call,
                start_of(text.as_bytes()),
                text.len() as u64,
                TRANSIENT,
                UTF8,
            ),
            Ok(Some(Value::Blob(bytes))) => {
                api::tgs_result_blob64(call, start_of(&bytes), bytes.len() as u64, TRANSIENT)
            }
            Err(message) => {
                api::tgs_result_error(call, c"a function failed".as_ptr().cast(), -1);
                let context = &*(*data.cast::<Defined<T>>()).context;
                context.explain(SqlErrorKind::Callback.because(message));
            }
        }
    }
}

unsafe fn arguments<'a>(
    count: c_int,
    values: *mut *mut RawValue,
) -> CallbackResult<Vec<ValueRef<'a>>> {
    let all = (0..count as usize).map(|at| unsafe { value_of(*values.add(at)) });
    all.collect::<Option<_>>().ok_or_else(|| "out of memory".into())
}

/// The state of the group that `call` is for. SQLite gives zeros for a new one, which are `None`.
unsafe fn group<'a>(
    call: *mut Call,
    new: &mut NewAggregate,
) -> CallbackResult<&'a mut dyn Aggregate> {
    let slot = unsafe { api::tgs_aggregate_context(call, size_of::<GroupState>() as c_int) };
    match unsafe { slot.cast::<GroupState>().as_mut() }.ok_or("out of memory")? {
        Some(group) => Ok(&mut ***group),
        empty => Ok(&mut ***empty.insert(Box::new(new()?))),
    }
}

unsafe extern "C" fn on_scalar(call: *mut Call, count: c_int, values: *mut *mut RawValue) {
    unsafe { answer(call, |scalar: &mut Scalar| scalar(&arguments(count, values)?).map(Some)) }
}

unsafe extern "C" fn on_step(call: *mut Call, count: c_int, values: *mut *mut RawValue) {
    unsafe { answer(call, |new| group(call, new)?.step(&arguments(count, values)?).map(|()| None)) }
}

unsafe extern "C" fn on_inverse(call: *mut Call, count: c_int, values: *mut *mut RawValue) {
    unsafe {
        answer(call, |new| group(call, new)?.inverse(&arguments(count, values)?).map(|()| None))
    }
}

unsafe extern "C" fn on_value(call: *mut Call) {
    unsafe { answer(call, |new| group(call, new)?.value().map(Some)) }
}

unsafe extern "C" fn on_finish(call: *mut Call) {
    unsafe {
        let group = api::tgs_aggregate_context(call, 0)
            .cast::<GroupState>()
            .as_mut()
            .and_then(Option::take);
        answer(call, |new: &mut NewAggregate| {
            group.map_or_else(new, |it| Ok(*it))?.finish().map(Some)
        })
    }
}

/// SQLite cannot be told of a failure, and may go on to misplace a row in an index.
unsafe extern "C" fn on_compare(
    data: Data,
    left_length: c_int,
    left: *const u8,
    right_length: c_int,
    right: *const u8,
) -> c_int {
    unsafe {
        let (left, right) = (slice_of(left, left_length), slice_of(right, right_length));
        let order = call_out(data, |collation: &mut Collation| collation(left, right));
        order.map(|order| order as c_int).unwrap_or_else(|message| {
            (*(*data.cast::<Defined<Collation>>()).context)
                .fail(SqlErrorKind::Callback.because(message));
            0
        })
    }
}
