//! Reading the head, verifying a state against it, and claiming.

use super::key::{give_key, tg_key};
use super::owner::tg_owner;
use super::{give_descriptor, give_files, tg_file};
use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::launch::take_enclave;
use crate::memory::{bad_argument, bytes, null, place, text};
use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::Mutex;
use tallyguard_sdk::bare::{Boot, Head, Verified};
use tallyguard_sdk::{Error, Refusal};

/// The mesh's latest state, and the volume's files. It is valid during one call of a tg_loader.
pub struct tg_head {
    head: Head,
    /// The result of the last check.
    verified: Mutex<Option<Verified>>,
}

impl Object for tg_head {
    const WHAT: &str = "a head";
}

/// Loads the state that `head` names, and ends with tg_head_verify or tg_head_verify_empty.
///
/// It returns TG_OK, the code of a call that failed, or TG_CORRUPT or TG_IO for a reason of its
/// own. It runs again if another instance changes the volume meanwhile, so it must change nothing
/// on the disk and let nothing out.
pub type tg_loader = Option<
    unsafe extern "C" fn(head: *mut tg_head, context: *mut c_void, error: *mut tg_error) -> c_int,
>;

/// Claims the volume on the state that `load` finds, and fences every older instance. Call it in
/// place of tg_open, under the same conditions.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_bare_open(
    load: tg_loader,
    context: *mut c_void,
    owner: *mut *mut tg_owner,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("owner", owner, null_mut())?;
            let load = load.ok_or_else(|| null("load"))?;
            let (owner, ()) = Boot::in_enclave(take_enclave()?)?.open(|head| {
                let head =
                    handles::issue(tg_head { head: head.clone(), verified: Mutex::default() });
                let unexplained = bad_argument("the program could not load its state");
                let mut details = tg_error::from(CallFailure::Sdk(unexplained));
                let code = load(head, context, &raw mut details);
                let verified = lock(&handles::take(head)?.verified).take();
                Ok((outcome_of_loader(code, &details, verified)?, ()))
            })?;
            *handle = handles::issue(tg_owner(owner));
            Ok(())
        })
    }
}

fn outcome_of_loader(
    code: c_int,
    details: &tg_error,
    verified: Option<Verified>,
) -> Result<Verified, Error> {
    use tg_code::*;
    let message = details.message.map(|byte| byte as u8);
    let message =
        String::from_utf8_lossy(message.split(|&byte| byte == 0).next().unwrap_or_default());
    let alarms = [
        (TG_MISSING, Refusal::Missing),
        (TG_STALE, Refusal::Stale),
        (TG_FORKED, Refusal::Forked),
        (TG_CORRUPT, Refusal::Corrupt),
    ];
    match alarms.into_iter().find(|(alarm, _)| *alarm as c_int == code) {
        Some((_, reason)) => Err(reason.because(message)),
        None if code == TG_IO as c_int => Err(std::io::Error::other(message).into()),
        None if code != TG_OK as c_int => Err(bad_argument(message)),
        None => verified.ok_or_else(|| bad_argument("the loader has not verified a state")),
    }
}

/// Gives the counter of the latest acked state, or 0 if no state was ever acked.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_counter(
    head: *mut tg_head,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            *place("counter", counter, 0)? = handles::get(head)?.head.counter().unwrap_or(0);
            Ok(())
        })
    }
}

/// Counts the volume's files, and lists as many as there is `room` for, oldest first. The host may
/// have added old ones, and those past the head's counter were never acked.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_files(
    head: *mut tg_head,
    files: *mut tg_file,
    room: usize,
    count: *mut usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || Ok(give_files(handles::get(head)?.head.files(), files, room, count)?))
    }
}

/// Opens, for reading, the file that the draft of state `counter` created as `label`. The caller
/// closes it. If it is absent, the result is TG_MISSING, TG_STALE or TG_CORRUPT.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_open(
    head: *mut tg_head,
    counter: u64,
    label: *const c_char,
    descriptor: *mut c_int,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        let open = || handles::get(head)?.head.open(counter, text("label", label)?);
        report(error, || Ok(give_descriptor(descriptor, open)?))
    }
}

/// Derives the volume's key for `purpose`. Different purposes give independent keys.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_key(
    head: *mut tg_head,
    purpose: *const c_char,
    key: *mut *mut tg_key,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        let derive = || handles::get(head)?.head.key(text("purpose", purpose)?);
        report(error, || Ok(give_key(key, derive)?))
    }
}

/// Checks that `state` is what tg_draft_sync was given for the latest state.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_verify(
    head: *mut tg_head,
    state: *const c_void,
    state_length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || check(head, |head| head.verify(bytes("state", state, state_length)?)))
    }
}

/// Checks that no state was ever acked, so that the program may start empty.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_head_verify_empty(head: *mut tg_head, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || check(head, Head::verify_empty)) }
}

fn check(
    head: *mut tg_head,
    verify: impl FnOnce(&Head) -> Result<Verified, Error>,
) -> Result<(), CallFailure> {
    let head = handles::get(head)?;
    let mut verified = lock(&head.verified);
    *verified = None;
    *verified = Some(verify(&head.head)?);
    Ok(())
}
