//! A refused write whose completion has been taken, and whose error is still on its way to the program.

use super::tg_queue;
use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::memory::place;
use std::ffi::c_void;
use std::ptr::null_mut;
use tallyguard_sdk::CallWatch;

/// A refused write that can still be abandoned. Give it to tg_refusal_free.
pub struct tg_refusal(CallWatch);

impl Object for tg_refusal {
    const WHAT: &str = "a refusal";
}

/// For a runtime that learns only after the next take whether the program has seen an error. It
/// finds the call as tg_queue_abandon does, and gives NULL unless that is a refused write.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_keep_refusal(
    queue: *mut tg_queue,
    context: *mut c_void,
    refusal: *mut *mut tg_refusal,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("refusal", refusal, null_mut())?;
            let queue = handles::get(queue)?;
            let found = lock(&queue.calls).find(context.addr()).and_then(CallWatch::refusal);
            *handle = found.map_or(null_mut(), |watch| handles::issue(tg_refusal(watch)));
            Ok(())
        })
    }
}

/// Says that nobody will see the refusal. The instance ends, and this fails with that error.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_refusal_abandon(
    refusal: *mut tg_refusal,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(handles::get(refusal)?.0.abandon()?)) }
}

/// Frees it, which does not abandon it.
#[unsafe(no_mangle)]
pub extern "C" fn tg_refusal_free(refusal: *mut tg_refusal) {
    handles::free(refusal);
}
