//! Scans, and the arrays of pairs that they give.

use crate::error::{report, tg_code, tg_error};
use crate::handles;
use crate::memory::{bytes, null, place, tg_bytes, wipe};
use crate::volume::tg_volume;
use std::ffi::c_void;
use std::mem::ManuallyDrop;
use std::ptr::{null_mut, slice_from_raw_parts_mut};
use tallyguard_sdk::{Error, KeyRange, ScanPage};

/// A key and its value. They are freed with their tg_pairs.
#[repr(C)]
pub struct tg_pair {
    pub key: ManuallyDrop<tg_bytes>,
    pub value: ManuallyDrop<tg_bytes>,
}

/// An array that the library has allocated. Give it to tg_pairs_free.
#[repr(C)]
pub struct tg_pairs {
    pub items: *mut tg_pair,
    pub count: usize,
}

impl tg_pairs {
    pub(crate) const NONE: Self = Self { items: null_mut(), count: 0 };

    /// All of the keys and values share one allocation. The program may sort the items or lower their
    /// count, so a hidden item before them has that allocation, and the true count.
    pub(crate) fn copy_of(page: &ScanPage) -> Self {
        let parts = || page.iter().flat_map(|(key, value)| [key, value]);
        let mut text = Vec::with_capacity(parts().map(|part| part.len() + 1).sum());
        for part in parts() {
            text.extend_from_slice(part);
            text.push(0);
        }
        let (length, count) = (text.len(), page.iter().count());
        let mut next: *mut u8 = Box::into_raw(text.into_boxed_slice()).cast();
        let lend = |data, length| ManuallyDrop::new(tg_bytes { data, length });
        let hidden = tg_pair { key: lend(next, length), value: lend(null_mut(), count) };
        let mut share = |part: &[u8]| {
            let data = next;
            next = data.wrapping_add(part.len() + 1);
            lend(data, part.len())
        };
        let pair = |(key, value)| tg_pair { key: share(key), value: share(value) };
        let items: Box<[_]> = std::iter::once(hidden).chain(page.iter().map(pair)).collect();
        Self { count, items: Box::into_raw(items).cast::<tg_pair>().wrapping_add(1) }
    }
}

impl Drop for tg_pairs {
    fn drop(&mut self) {
        if self.items.is_null() {
            return;
        }
        // SAFETY: only `copy_of` makes one that is not null.
        unsafe {
            let hidden = self.items.sub(1);
            let tg_pair { key: text, value: all } = hidden.read();
            wipe(&mut Box::from_raw(slice_from_raw_parts_mut(text.data, text.length)));
            drop(Box::from_raw(slice_from_raw_parts_mut(hidden, 1 + all.length)));
        }
    }
}

/// Erases and frees the pairs, and leaves them empty. It does nothing to empty ones, or to NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_pairs_free(pairs: *mut tg_pairs) {
    if let Some(pairs) = unsafe { pairs.as_mut() } {
        *pairs = tg_pairs::NONE;
    }
}

/// The keys that start with `prefix`, from `start` on, and before `end` unless that is NULL.
/// One that is all zeros has every key.
#[repr(C)]
pub struct tg_range {
    pub prefix: *const c_void,
    pub prefix_length: usize,
    pub start: *const c_void,
    pub start_length: usize,
    pub end: *const c_void,
    pub end_length: usize,
}

pub(crate) unsafe fn read_range(range: *const tg_range) -> Result<KeyRange, Error> {
    unsafe {
        let range = range.as_ref().ok_or_else(|| null("range"))?;
        let end = bytes("end", range.end, range.end_length)?;
        let open = KeyRange::prefix(bytes("prefix", range.prefix, range.prefix_length)?)
            .starting_at(bytes("start", range.start, range.start_length)?);
        Ok(if range.end.is_null() { open } else { open.before(end) })
    }
}

/// The `start` of the page after this one.
pub(crate) fn next_start(page: &ScanPage) -> tg_bytes {
    page.rest().map_or(tg_bytes::NONE, |rest| tg_bytes::copy_of(rest.start()))
}

/// Reads every key that starts with `prefix`, in byte order, as they were at one point. If they may
/// be many, use tg_scan_page.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_scan(
    volume: *mut tg_volume,
    prefix: *const c_void,
    prefix_length: usize,
    pairs: *mut tg_pairs,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let pairs = place("pairs", pairs, tg_pairs::NONE)?;
            let range = KeyRange::prefix(bytes("prefix", prefix, prefix_length)?);
            let page = handles::get(volume)?.volume.pipelined().scan_whole(range).wait()?;
            *pairs = tg_pairs::copy_of(&page);
            Ok(())
        })
    }
}

/// Reads the first keys of `range`, in byte order: at most `limit`, and about 1 MiB.
///
/// `next` gets the `start` of the next page. Its `data` is NULL after the last. Each page is a read
/// of its own, so writes can come between two.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_scan_page(
    volume: *mut tg_volume,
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
            let page = handles::get(volume)?.volume.scan_page(read_range(range)?, limit)?;
            (*pairs, *next) = (tg_pairs::copy_of(&page), next_start(&page));
            Ok(())
        })
    }
}
