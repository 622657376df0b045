//! The instance that has won its claim.

use super::key::{give_key, tg_key};
use super::{give_descriptor, give_files, tg_file};
use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::memory::{bytes, give, place, text, tg_bytes};
use std::ffi::{c_char, c_int, c_void};
use tallyguard_sdk::bare::Owner;

/// The one instance whose writes the mesh acks, on the bare API.
pub struct tg_owner(pub(super) Owner);

impl Object for tg_owner {
    const WHAT: &str = "an open volume of the bare API";
}

/// Waits until the mesh has said that this instance still owns the volume, and has acked every
/// state that was advanced to. Call it after a request arrives, and before answering from the
/// state. `counter` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_confirm(
    owner: *mut tg_owner,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            give(counter, handles::get(owner)?.0.confirm()?);
            Ok(())
        })
    }
}

/// Like tg_head_files. After a crash it may list files that an acked state had retired.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_files(
    owner: *mut tg_owner,
    files: *mut tg_file,
    room: usize,
    count: *mut usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(give_files(handles::get(owner)?.0.files(), files, room, count)?)) }
}

/// Like tg_head_open. The host can change the file at any time, so check what is read.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_open(
    owner: *mut tg_owner,
    counter: u64,
    label: *const c_char,
    descriptor: *mut c_int,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        let open = || handles::get(owner)?.0.open(counter, text("label", label)?);
        report(error, || Ok(give_descriptor(descriptor, open)?))
    }
}

/// Derives the same key as tg_head_key.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_key(
    owner: *mut tg_owner,
    purpose: *const c_char,
    key: *mut *mut tg_key,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        let derive = || handles::get(owner)?.0.key(text("purpose", purpose)?);
        report(error, || Ok(give_key(key, derive)?))
    }
}

/// Like tg_attest.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_attest(
    owner: *mut tg_owner,
    challenge: *const c_void,
    challenge_length: usize,
    quote: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let quote = place("quote", quote, tg_bytes::NONE)?;
            let challenge = bytes("challenge", challenge, challenge_length)?;
            *quote = tg_bytes::json_of(&handles::get(owner)?.0.attest(challenge)?);
            Ok(())
        })
    }
}

/// Like tg_prove.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_prove(
    owner: *mut tg_owner,
    challenge: *const c_void,
    challenge_length: usize,
    proof: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let proof = place("proof", proof, tg_bytes::NONE)?;
            let challenge = bytes("challenge", challenge, challenge_length)?;
            *proof = tg_bytes::json_of(&handles::get(owner)?.0.prove(challenge)?);
            Ok(())
        })
    }
}

/// Like tg_wait_ended.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_wait_ended(
    owner: *mut tg_owner,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Err(handles::get(owner)?.0.ended().wait().into())) }
}

/// Like tg_close.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_close(owner: *mut tg_owner, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Ok(handles::take(owner)?.0.clone().close()?)) }
}

/// Like tg_destroy.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_owner_destroy(owner: *mut tg_owner, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Ok(handles::take(owner)?.0.clone().destroy()?)) }
}
