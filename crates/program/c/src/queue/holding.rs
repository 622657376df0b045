//! For a runtime that makes a call before it knows who will wait for it, or whether anyone will.

use super::tg_queue;
use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, lock};
use crate::memory::bad_argument;
use crate::volume::tg_volume;
use std::ffi::c_void;

/// Makes a queue that gives no completions, and only holds each call for tg_queue_move. Each needs
/// a context of its own.
///
/// If the volume refuses a call, its tg_start function fails. So every write that starts here has
/// been made, and nobody need wait for it. A TG_TOO_LARGE comes unconfirmed, and so has no figures.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_new_holding(
    volume: *mut tg_volume,
    queue: *mut *mut tg_queue,
    error: *mut tg_error,
) -> tg_code {
    unsafe { super::new(volume, Some(Default::default()), queue, error) }
}

/// Moves the call with this `context` from a holding queue to the end of an ordinary one.
/// If `to` is NULL, the call goes on and nothing will say how it ended.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_queue_move(
    from: *mut tg_queue,
    context: *mut c_void,
    to: *mut tg_queue,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let to = (!to.is_null()).then(|| handles::get(to)).transpose()?;
            if to.as_ref().is_some_and(|to| to.held.is_some()) {
                return Err(bad_argument("`to` is a holding queue").into());
            }
            let from = handles::get(from)?;
            let call = from.held.as_ref().and_then(|held| lock(held).remove(&context.addr()));
            let call =
                call.ok_or_else(|| bad_argument("`from` holds no call with that context"))?;
            if let Some(to) = to {
                lock(&to.calls).push(call);
            }
            Ok(())
        })
    }
}
