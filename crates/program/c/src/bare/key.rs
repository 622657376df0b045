//! The keys that a volume derives.

use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::memory::{bytes, place, tg_bytes};
use std::ffi::c_void;
use std::ptr::null_mut;
use tallyguard_sdk::Error;
use tallyguard_sdk::bare::Key;

/// A secret that every launch on this volume derives alike. Give it to tg_key_free.
pub struct tg_key(Key);

impl Object for tg_key {
    const WHAT: &str = "a key";
}

pub(super) unsafe fn give_key(
    key: *mut *mut tg_key,
    derive: impl FnOnce() -> Result<Key, Error>,
) -> Result<(), Error> {
    let handle = unsafe { place("key", key, null_mut()) }?;
    *handle = handles::issue(tg_key(derive()?));
    Ok(())
}

/// Encrypts and authenticates `plaintext`. It needs no nonce. From 64 GiB on, it is TG_TOO_LARGE.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_key_seal(
    key: *mut tg_key,
    plaintext: *const c_void,
    plaintext_length: usize,
    sealed: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let sealed = place("sealed", sealed, tg_bytes::NONE)?;
            let plaintext = bytes("plaintext", plaintext, plaintext_length)?;
            let (found, limit) = (plaintext.len(), Key::MAX_PLAINTEXT);
            if found > limit {
                return Err(Error::TooLarge { what: "plaintext", found, limit }.into());
            }
            *sealed = tg_bytes::copy_of(&handles::get(key)?.0.seal(plaintext));
            Ok(())
        })
    }
}

/// Decrypts what this key sealed, at any time, or else is TG_CORRUPT. Only the head says that it
/// is fresh.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_key_open(
    key: *mut tg_key,
    sealed: *const c_void,
    sealed_length: usize,
    plaintext: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let plaintext = place("plaintext", plaintext, tg_bytes::NONE)?;
            let sealed = bytes("sealed", sealed, sealed_length)?;
            *plaintext = tg_bytes::copy_of(&handles::get(key)?.0.open(sealed)?);
            Ok(())
        })
    }
}

/// Gives the key's 32 bytes, for a cipher of the program's own. A clone derives the same key, so
/// it is not safe to count nonces under it.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_key_expose(
    key: *mut tg_key,
    secret: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let secret = place("secret", secret, tg_bytes::NONE)?;
            *secret = tg_bytes::copy_of(handles::get(key)?.0.expose());
            Ok(())
        })
    }
}

/// Erases the key. It does nothing to a handle that is not a key's.
#[unsafe(no_mangle)]
pub extern "C" fn tg_key_free(key: *mut tg_key) {
    handles::free(key);
}
