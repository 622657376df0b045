//! Transactions that read and write, with a body in C.

use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles;
use crate::memory::{bad_argument, bytes, give, null, place, slice, text, tg_bytes};
use crate::scan::{next_start, read_range, tg_pairs, tg_range};
use crate::unwinding::call_body;
use crate::volume::tg_volume;
use std::cell::Cell;
use std::ffi::{c_char, c_void};
use std::ptr::{null_mut, without_provenance_mut};
use tallyguard_sdk::{Committed, Error, Pending, UnlockedTransaction, Volume};

/// The volume as one transaction sees it. It is valid during one call of a tg_body, on that thread.
pub struct tg_tx;

/// Bytes that are lent, with no zero after them. Those from a transaction stay valid until its body returns.
#[repr(C)]
pub struct tg_view {
    /// NULL if there is no value.
    pub data: *const u8,
    pub length: usize,
}

/// Reads and writes through `tx`, and returns true to keep its writes or false to drop them.
///
/// It runs once, at once, and alone: other threads' writes wait for it. What it reads is not true
/// until its call has ended with TG_OK, so it must only leave that in `context`, and let nothing out.
pub type tg_body =
    Option<unsafe extern "C-unwind" fn(tx: *mut tg_tx, context: *mut c_void) -> bool>;

thread_local! {
    /// The handle of the transaction whose body this thread runs, and that transaction.
    static RUNNING: Cell<(usize, *mut c_void)> = const { Cell::new((0, null_mut())) };
    /// Where that body's failure goes. It is valid while RUNNING has the handle.
    static FAILURE: Cell<*mut Option<Error>> = const { Cell::new(null_mut()) };
}

pub(crate) unsafe fn start(
    volume: &Volume,
    body: tg_body,
    context: *mut c_void,
) -> Result<Pending<Committed<()>>, Error> {
    let body = body.ok_or_else(|| null("body"))?;
    Ok(volume.transact_unlocked(|tx| {
        let (handle, mut failure) = (handles::new_number(), None);
        FAILURE.set(&raw mut failure);
        RUNNING.set((handle, std::ptr::from_mut(tx).cast()));
        let keeps_writes = call_body(|| unsafe { body(without_provenance_mut(handle), context) });
        RUNNING.set((0, null_mut()));
        if !keeps_writes {
            tx.drop_writes();
        }
        failure.map_or(Ok(()), Err)
    }))
}

/// The result must not outlive the exported function that asks for it.
unsafe fn running<'a>(handle: *mut tg_tx) -> Result<&'a mut UnlockedTransaction<'a>, Error> {
    let (running, tx) = RUNNING.get();
    // SAFETY: `start` lends it to this thread for as long as RUNNING holds it.
    let tx = unsafe { tx.cast::<UnlockedTransaction<'a>>().as_mut() };
    tx.filter(|_| running == handle.addr()).ok_or_else(|| {
        bad_argument("a transaction can be used only inside its body, on the same thread")
    })
}

/// Runs `body`, applies its writes as one, and returns once the mesh has confirmed this instance and
/// acked every write that `body` made or saw. `counter` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_transact(
    volume: *mut tg_volume,
    body: tg_body,
    context: *mut c_void,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let pending = start(handles::get(volume)?.volume.pipelined(), body, context)?;
            give(counter, pending.wait()?.counter);
            Ok(())
        })
    }
}

/// Drops the body's writes, whatever it returns, and has its call fail with TG_BAD_REQUEST and this
/// message. Like a result, that is held back until the mesh has confirmed this instance.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_fail(
    tx: *mut tg_tx,
    message: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            running(tx)?;
            let message = text("message", message);
            *FAILURE.get() = Some(message.clone().map_or_else(|why| why, bad_argument));
            Ok(message.map(drop)?)
        })
    }
}

/// Reads a value, as the transaction's own writes have left it. In a large volume it may wait for the disk. If that
/// read fails, so does the transaction, whatever its body returns.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_get(
    tx: *mut tg_tx,
    key: *const c_void,
    key_length: usize,
    value: *mut tg_view,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(get(tx, key, key_length, value)?)) }
}

unsafe fn get(
    tx: *mut tg_tx,
    key: *const c_void,
    key_length: usize,
    value: *mut tg_view,
) -> Result<(), Error> {
    let (tx, key) = unsafe { (running(tx)?, bytes("key", key, key_length)?) };
    let value = unsafe { place("value", value, tg_view { data: std::ptr::null(), length: 0 }) }?;
    if let Some(found) = tx.get(key)? {
        *value = tg_view { data: found.as_ptr(), length: found.len() };
    }
    Ok(())
}

/// Like tg_tx_get, for a runtime that lets its other threads run during a wait, such as Python. If the value is not
/// in memory it is TG_UNAVAILABLE, and the transaction goes on.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_get_now(
    tx: *mut tg_tx,
    key: *const c_void,
    key_length: usize,
    value: *mut tg_view,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || match running(tx)?.would_wait_for(bytes("key", key, key_length)?) {
            true => Err(CallFailure::Harmless(
                tg_code::TG_UNAVAILABLE,
                "unavailable",
                "the value is on the disk".into(),
            )),
            false => Ok(get(tx, key, key_length, value)?),
        })
    }
}

/// Like tg_scan_page, as the transaction's own writes have left the keys. The pairs are copies, so the body can write
/// while it goes through them.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_scan_page(
    tx: *mut tg_tx,
    range: *const tg_range,
    limit: usize,
    pairs: *mut tg_pairs,
    next: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let pairs = place("pairs", pairs, tg_pairs::NONE)?;
            let next = place("next", next, tg_bytes::NONE)?;
            let page = running(tx)?.scan_page(read_range(range)?, limit)?;
            (*pairs, *next) = (tg_pairs::copy_of(&page), next_start(&page));
            Ok(())
        })
    }
}

/// Reads the blocks of these keys into the cache, so that a transaction on them waits for no disk, and holds up no
/// other writer. It asks the mesh nothing. A block that cannot be read is left for the call that needs it to report.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_prefetch(
    volume: *mut tg_volume,
    keys: *const tg_view,
    count: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let keys = slice("keys", keys, count)?
                .iter()
                .map(|key| bytes("key", key.data.cast(), key.length));
            handles::get(volume)?.volume.prefetch(keys.collect::<Result<Vec<_>, _>>()?);
            Ok(())
        })
    }
}

/// Stores a value, if the body then returns true.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_put(
    tx: *mut tg_tx,
    key: *const c_void,
    key_length: usize,
    value: *const c_void,
    value_length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let value = bytes("value", value, value_length)?;
            Ok(running(tx)?.put(bytes("key", key, key_length)?, value)?)
        })
    }
}

/// Removes a key, if the body then returns true.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_tx_delete(
    tx: *mut tg_tx,
    key: *const c_void,
    key_length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(running(tx)?.delete(bytes("key", key, key_length)?)?)) }
}
