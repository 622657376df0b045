//! Calls that do not block: each starts on a queue, which gives its result back later.

mod calls;
mod holding;
mod start;
mod turns;

use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::memory::{bad_argument, null, place, tg_bytes};
use crate::scan::{next_start, tg_pairs};
use crate::volume::tg_volume;
use calls::{Call, CallFuture, CallResult, CallValue, Calls};
use std::collections::HashMap;
use std::ffi::{c_int, c_void};
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::Mutex;
use tallyguard_sdk::{CallWatch, Error, Volume};

/// Calls that have started and whose results have not been taken. Give it to tg_queue_free.
pub struct tg_queue {
    volume: Volume,
    calls: Mutex<Calls>,
    /// Where a holding queue keeps its calls instead, by their contexts.
    held: Option<Mutex<HashMap<usize, Call>>>,
}

impl Object for tg_queue {
    const WHAT: &str = "a queue";
}

/// How a call on a queue ended. The fields that do not apply to it are zero.
#[repr(C)]
pub struct tg_completion {
    /// What the call was started with.
    pub context: *mut c_void,
    /// Of a transaction or a batch.
    pub counter: u64,
    /// After TG_CONFLICT, the index of the condition that did not hold.
    pub failed: usize,
    /// A get's value, or a page's `next`. Give it to tg_bytes_free.
    pub value: tg_bytes,
    /// A page's. Give them to tg_pairs_free.
    pub pairs: tg_pairs,
    /// Its `code` is TG_OK if the call succeeded.
    pub error: tg_error,
}

impl tg_completion {
    fn new(context: usize, result: CallResult) -> Self {
        let mut ended = Self {
            context: with_exposed_provenance_mut(context),
            counter: 0,
            failed: 0,
            value: tg_bytes::NONE,
            pairs: tg_pairs::NONE,
            error: tg_error::NONE,
        };
        match result {
            Ok(CallValue::Counter(counter)) => ended.counter = counter,
            Ok(CallValue::Value(value)) => ended.value = tg_bytes::taking(value),
            Ok(CallValue::Page(page)) => {
                (ended.pairs, ended.value) = (tg_pairs::copy_of(&page), next_start(&page));
            }
            Err(failure) => {
                if let CallFailure::Conflict(index) = failure {
                    ended.failed = index;
                }
                ended.error = failure.into();
            }
        }
        ended
    }
}

/// Makes a queue for the tg_start functions. A program may have any number, such as one for each
/// event loop. Calls take effect in the order in which a thread starts them. They end in that order too,
/// except that a read which waits for a large volume's disk may end after later calls.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_new(
    volume: *mut tg_volume,
    queue: *mut *mut tg_queue,
    error: *mut tg_error,
) -> tg_code {
    unsafe { new(volume, None, queue, error) }
}

unsafe fn new(
    volume: *mut tg_volume,
    held: Option<Mutex<HashMap<usize, Call>>>,
    queue: *mut *mut tg_queue,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("queue", queue, null_mut())?;
            let volume = handles::get(volume)?.volume.pipelined().clone();
            *handle = handles::issue(tg_queue { volume, calls: Mutex::default(), held });
            Ok(())
        })
    }
}

/// Gives a descriptor to poll, which is readable while tg_queue_take has something to give, and now
/// and then when it has not. It belongs to the queue, so neither read it nor close it.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_descriptor(
    queue: *mut tg_queue,
    descriptor: *mut c_int,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let descriptor = place("descriptor", descriptor, -1)?;
            let made = lock(&handles::get(queue)?.calls).descriptor();
            // The volume goes on, and an I/O error would say that it has ended.
            *descriptor = made.map_err(|why| bad_argument(format!("no descriptor: {why}")))?;
            Ok(())
        })
    }
}

/// Takes as many of the calls that have ended as there is `room` for, oldest first, without blocking.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_take(
    queue: *mut tg_queue,
    completions: *mut tg_completion,
    room: usize,
    count: *mut usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let count = place("count", count, 0)?;
            check_not_null(completions)?;
            lock(&handles::get(queue)?.calls).take_ended(room, |context, result| {
                completions.add(*count).write(tg_completion::new(context, result));
                *count += 1;
            });
            Ok(())
        })
    }
}

/// Blocks until the oldest call has ended, and takes it. It is TG_BAD_REQUEST if there is none.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_wait(
    queue: *mut tg_queue,
    completion: *mut tg_completion,
    error: *mut tg_error,
) -> tg_code {
    unsafe { wait(queue, completion, error, CallWatch::block_on) }
}

/// Like tg_queue_wait, for a runtime that runs one thread at a time, such as Python. While threads
/// make one call after another they return in turn, each on the core that the last has left.
/// To wake a thread there, the library narrows its affinity, and restores that before it returns.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_wait_in_turn(
    queue: *mut tg_queue,
    completion: *mut tg_completion,
    error: *mut tg_error,
) -> tg_code {
    unsafe { wait(queue, completion, error, turns::block_on) }
}

unsafe fn wait(
    queue: *mut tg_queue,
    completion: *mut tg_completion,
    error: *mut tg_error,
    block_on: fn(&CallWatch, CallFuture) -> CallResult,
) -> tg_code {
    unsafe {
        report(error, || {
            check_not_null(completion)?;
            let oldest = lock(&handles::get(queue)?.calls).pop();
            let Call { context, result, watch } =
                oldest.ok_or_else(|| bad_argument("the queue has no call to wait for"))?;
            completion.write(tg_completion::new(context, block_on(&watch, result)));
            Ok(())
        })
    }
}

fn check_not_null(completion: *mut tg_completion) -> Result<(), Error> {
    if completion.is_null() { Err(null("completion")) } else { Ok(()) }
}

/// Says that nobody will see how the call with this `context` ends, as when its task is cancelled. If
/// it is a write that the volume has refused, the instance ends, so that no later call succeeds, and
/// this fails with that error. The call is one in the queue, whose completion still comes, or one
/// that the last take or wait gave.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_abandon(
    queue: *mut tg_queue,
    context: *mut c_void,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(lock(&handles::get(queue)?.calls).abandon(context.addr())?)) }
}

/// Frees the queue and its descriptor. Its writes go on, and nothing will say how they ended.
/// Take their completions first: freeing a write that the volume has refused ends the instance.
#[unsafe(no_mangle)]
pub extern "C" fn tg_queue_free(queue: *mut tg_queue) {
    handles::free(queue);
}
