//! Bytes and results that cross between the caller's memory and ours.

use std::ffi::{CStr, c_char, c_void};
use std::mem::MaybeUninit;
use tallyguard_sdk::Error;

/// Far above what the volume takes. A longer length is a mistake, such as a negative number.
const MAX_LENGTH: usize = 1 << 40;

/// Bytes that the library has allocated. Give them to tg_bytes_free.
#[repr(C)]
pub struct tg_bytes {
    /// NULL if there is no value. Otherwise a zero follows the last byte, so text is a C string.
    pub data: *mut u8,
    pub length: usize,
}

impl tg_bytes {
    pub(crate) const NONE: Self = Self { data: std::ptr::null_mut(), length: 0 };

    pub(crate) fn copy_of(bytes: &[u8]) -> Self {
        let ended: Box<[u8]> = [bytes, &[0]].concat().into();
        Self { data: Box::into_raw(ended).cast(), length: bytes.len() }
    }

    /// Copies a value if there is one, and erases the original.
    pub(crate) fn taking(value: Option<Vec<u8>>) -> Self {
        value.map_or(Self::NONE, |mut value| {
            let copy = Self::copy_of(&value);
            wipe(&mut value);
            copy
        })
    }

    pub(crate) fn json_of(value: &impl serde::Serialize) -> Self {
        Self::copy_of(&serde_json::to_vec(value).expect("it is plain data"))
    }
}

impl Drop for tg_bytes {
    fn drop(&mut self) {
        if !self.data.is_null() {
            let ended = std::ptr::slice_from_raw_parts_mut(self.data, self.length + 1);
            // SAFETY: only `copy_of` makes one that is not null.
            wipe(&mut unsafe { Box::from_raw(ended) });
        }
    }
}

/// Erases and frees the bytes, and leaves them empty. It does nothing to empty ones, or to NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_bytes_free(bytes: *mut tg_bytes) {
    if let Some(bytes) = unsafe { bytes.as_mut() } {
        *bytes = tg_bytes::NONE;
    }
}

pub(crate) fn wipe(bytes: &mut [u8]) {
    bytes.fill(0);
    zeroize::optimization_barrier(bytes);
}

pub(crate) unsafe fn slice<'a, T>(
    what: &str,
    start: *const T,
    count: usize,
) -> Result<&'a [T], Error> {
    match count {
        0 => Ok(&[]),
        MAX_LENGTH.. => Err(bad_argument(format!("`{what}` cannot have the length {count}"))),
        _ if start.is_null() || !start.is_aligned() => Err(null(what)),
        _ => Ok(unsafe { std::slice::from_raw_parts(start, count) }),
    }
}

pub(crate) unsafe fn bytes<'a>(
    what: &str,
    start: *const c_void,
    length: usize,
) -> Result<&'a [u8], Error> {
    unsafe { slice(what, start.cast(), length) }
}

pub(crate) unsafe fn text<'a>(what: &str, start: *const c_char) -> Result<&'a str, Error> {
    let text =
        (!start.is_null()).then(|| unsafe { CStr::from_ptr(start) }).ok_or_else(|| null(what))?;
    text.to_str().map_err(|_| bad_argument(format!("`{what}` is not UTF-8")))
}

/// A place for a result that the caller must take. It holds `empty` if the call then fails.
pub(crate) unsafe fn place<'a, T>(what: &str, place: *mut T, empty: T) -> Result<&'a mut T, Error> {
    let place = unsafe { place.cast::<MaybeUninit<T>>().as_mut() }.ok_or_else(|| null(what))?;
    Ok(place.write(empty))
}

/// Stores a result that the caller may decline with NULL.
pub(crate) unsafe fn give<T>(place: *mut T, value: T) {
    if !place.is_null() {
        unsafe { place.write(value) };
    }
}

/// Cut short between two characters if need be, and always ended by a zero.
pub(crate) fn c_text<const SIZE: usize>(text: &str) -> [c_char; SIZE] {
    let bytes = &text.as_bytes()[..text.floor_char_boundary(SIZE - 1)];
    std::array::from_fn(|at| bytes.get(at).map_or(0, |&byte| byte as c_char))
}

pub(crate) fn null(what: &str) -> Error {
    bad_argument(format!("`{what}` is NULL"))
}

pub(crate) fn bad_argument(why: impl Into<String>) -> Error {
    Error::BadRequest(why.into())
}
