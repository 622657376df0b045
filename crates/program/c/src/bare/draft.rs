//! One new state, from its first file to its ack.

use super::owner::tg_owner;
use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::memory::{bad_argument, bytes, give, place, text};
use std::ffi::{c_char, c_void};
use std::ptr::null_mut;
use std::sync::Mutex;
use tallyguard_sdk::Error;
use tallyguard_sdk::bare::{Draft, Synced};

/// A state that is being written. Give it files with tg_writer_create. Sync it, or give it to tg_draft_free.
pub struct tg_draft(Mutex<Option<Draft>>);

/// A state that is durable on the host's disk. Advance to it, or give it to tg_synced_free.
pub struct tg_synced(Mutex<Option<Synced>>);

impl Object for tg_draft {
    const WHAT: &str = "a draft";
}

impl Object for tg_synced {
    const WHAT: &str = "a synced state";
}

fn used_up() -> Error {
    bad_argument("another thread has used the handle up")
}

pub(super) fn with_draft<T>(
    draft: *mut tg_draft,
    change: impl FnOnce(&mut Draft) -> Result<T, Error>,
) -> Result<T, Error> {
    change(lock(&handles::get(draft)?.0).as_mut().ok_or_else(used_up)?)
}

/// Begins the next state. Build it on the last one that was advanced to, even if that is in doubt.
/// No other state ever has its `counter`, which may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_draft_begin(
    owner: *mut tg_owner,
    draft: *mut *mut tg_draft,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("draft", draft, null_mut())?;
            let draft = handles::get(owner)?.0.draft()?;
            give(counter, draft.counter());
            *handle = handles::issue(tg_draft(Some(draft).into()));
            Ok(())
        })
    }
}

/// Says that this state no longer needs a file. It is removed once this state is acked.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_draft_retire(
    draft: *mut tg_draft,
    counter: u64,
    label: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        let retire =
            |draft: &mut Draft| text("label", label).map(|label| draft.retire(counter, label));
        report(error, || Ok(with_draft(draft, retire)?))
    }
}

/// Syncs the draft's files and their directory, and uses the draft up. It fails with TG_IO, and
/// ends the instance, unless their new bytes are just those that their writers were given.
///
/// `state` must cover every byte that the program will believe at its next boot: the state itself,
/// or a collision-resistant hash of it. The loader gives the same bytes to tg_head_verify.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_draft_sync(
    draft: *mut tg_draft,
    state: *const c_void,
    state_length: usize,
    synced: *mut *mut tg_synced,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || finish(draft, bytes("state", state, state_length)?, synced, Draft::sync))
    }
}

/// Like tg_draft_sync, for a state that the caller has made durable somewhere else. The caller must
/// also keep the last acked state until this one is acked, or the volume may never boot again.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_draft_assume_durable(
    draft: *mut tg_draft,
    state: *const c_void,
    state_length: usize,
    synced: *mut *mut tg_synced,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            finish(draft, bytes("state", state, state_length)?, synced, Draft::assume_durable)
        })
    }
}

unsafe fn finish(
    draft: *mut tg_draft,
    state: &[u8],
    synced: *mut *mut tg_synced,
    how: fn(Draft, &[u8]) -> Result<Synced, Error>,
) -> Result<(), CallFailure> {
    let handle = unsafe { place("synced", synced, null_mut()) }?;
    let draft = lock(&handles::take(draft)?.0).take().ok_or_else(used_up)?;
    *handle = handles::issue(tg_synced(Some(how(draft, state)?).into()));
    Ok(())
}

/// Makes the state the head, waits for the ack, and then removes the files that it retired. It
/// uses `synced` up. After an error that is in doubt, the files of both states are kept, and the
/// next call that succeeds, or the next boot, settles it. `counter` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_advance(
    synced: *mut tg_synced,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let synced = lock(&handles::take(synced)?.0).take().ok_or_else(used_up)?;
            give(counter, synced.advance()?);
            Ok(())
        })
    }
}

/// Abandons a draft, and removes the files that it created. It does nothing to one that is used up.
#[unsafe(no_mangle)]
pub extern "C" fn tg_draft_free(draft: *mut tg_draft) {
    handles::free(draft);
}

/// Like tg_draft_free.
#[unsafe(no_mangle)]
pub extern "C" fn tg_synced_free(synced: *mut tg_synced) {
    handles::free(synced);
}
