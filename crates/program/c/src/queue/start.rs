//! Starting calls on a queue.

use super::calls::{Call, CallValue};
use super::tg_queue;
use crate::batch::{self, tg_step};
use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, lock};
use crate::memory::bytes;
use crate::scan::{read_range, tg_range};
use crate::transaction::{self, tg_body};
use crate::volume::tg_usage;
use std::ffi::c_void;
use tallyguard_sdk::limits::VolumeUsage;
use tallyguard_sdk::{Committed, Error, KeyRange, Pending, Volume};

fn start<T: Send + 'static, E: From<Error> + Send + 'static>(
    queue: *mut tg_queue,
    context: *mut c_void,
    value: impl FnOnce(T) -> CallValue + Send + 'static,
    call: impl FnOnce(&Volume) -> Result<Pending<T, E>, Error>,
) -> Result<(), CallFailure>
where
    CallFailure: From<E>,
{
    let queue = handles::get(queue)?;
    let mut pending = call(&queue.volume)?;
    if queue.held.is_some() {
        let failure = |why: Option<E>| why.map_or(CallFailure::OverLimit, CallFailure::from);
        pending = pending.unless_refused().map_err(failure)?;
    }
    let (watch, result) = (pending.watch(), Box::pin(async move { Ok(value(pending.await?)) }));
    let call = Call { context: context.expose_provenance(), result, watch };
    match &queue.held {
        Some(held) => drop(lock(held).insert(call.context, call)),
        None => lock(&queue.calls).push(call),
    }
    Ok(())
}

fn counter(committed: Committed<()>) -> CallValue {
    CallValue::Counter(committed.counter)
}

fn json(value: impl serde::Serialize) -> CallValue {
    CallValue::Value(Some(serde_json::to_vec(&value).expect("it is plain data")))
}

/// Like tg_transact, but it returns as soon as `body` has run, and waits for nothing but another
/// thread's body.
///
/// Here and in the other tg_start functions, TG_OK says only that the queue will give one completion
/// with this `context`. Any other code says that the call was not made, as for a bad argument, and
/// that none will come. No other argument is used after the function returns.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_transact(
    queue: *mut tg_queue,
    body: tg_body,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, counter, |volume| transaction::start(volume, body, context))
        })
    }
}

/// Starts a tg_batch. One of a single step is a put or a delete.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_batch(
    queue: *mut tg_queue,
    steps: *const tg_step,
    count: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, counter, |volume| batch::start(volume, steps, count))
        })
    }
}

/// Starts a tg_get.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_get(
    queue: *mut tg_queue,
    key: *const c_void,
    key_length: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, CallValue::Value, |volume| {
                Ok(volume.get(bytes("key", key, key_length)?))
            })
        })
    }
}

/// Starts a tg_scan.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_scan(
    queue: *mut tg_queue,
    prefix: *const c_void,
    prefix_length: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, CallValue::Page, |volume| {
                Ok(volume.scan_whole(KeyRange::prefix(bytes("prefix", prefix, prefix_length)?)))
            })
        })
    }
}

/// Starts a tg_get_usage. The completion's `value` has the bytes of a tg_usage.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_get_usage(
    queue: *mut tg_queue,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            // The call itself reports an instance that has ended.
            let room = handles::get(queue)?.volume.room_on_disk().unwrap_or(0);
            let value = move |found: VolumeUsage| {
                let tg_usage { keys, bytes, max_bytes } = tg_usage::of(found, room);
                CallValue::Value(Some([keys, bytes, max_bytes].map(u64::to_ne_bytes).concat()))
            };
            start(queue, context, value, |volume| Ok(volume.usage()))
        })
    }
}

/// Starts a tg_scan_page.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_scan_page(
    queue: *mut tg_queue,
    range: *const tg_range,
    limit: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, CallValue::Page, |volume| {
                Ok(volume.scan_page(read_range(range)?, limit))
            })
        })
    }
}

/// Starts a tg_attest. The completion's `value` has the JSON.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_attest(
    queue: *mut tg_queue,
    challenge: *const c_void,
    challenge_length: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, json, |volume| {
                Ok(volume.attest(bytes("challenge", challenge, challenge_length)?))
            })
        })
    }
}

/// Starts a tg_prove. The completion's `value` has the JSON.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_start_prove(
    queue: *mut tg_queue,
    challenge: *const c_void,
    challenge_length: usize,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            start(queue, context, json, |volume| {
                Ok(volume.prove(bytes("challenge", challenge, challenge_length)?))
            })
        })
    }
}
