//! The key-value volume.

use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::launch::take_enclave;
use crate::memory::{bad_argument, bytes, give, place, tg_bytes};
use crate::unwinding::is_in_body;
use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::Arc;
use tallyguard_sdk::Error;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::limits::VolumeUsage;

/// A sorted key-value store, sealed on its host's disk.
pub struct tg_volume {
    pub(crate) volume: Volume,
}

impl Object for tg_volume {
    const WHAT: &str = "an open volume";
}

/// The volume behind a handle that tg_open gave.
pub fn volume_of(handle: usize) -> Result<tallyguard_sdk::Volume, Error> {
    let volume = handles::get::<tg_volume>(std::ptr::without_provenance(handle))?;
    Ok(volume.volume.pipelined().clone())
}

/// Opens the volume that this program's manifest names, on exactly its latest acked state, and
/// fences every older instance. Call it once, from the main thread, before anything reads
/// standard input.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_open(volume: *mut *mut tg_volume, error: *mut tg_error) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("volume", volume, null_mut())?;
            let volume = Volume::open_in(take_enclave()?)?;
            *handle = handles::issue(tg_volume { volume });
            Ok(())
        })
    }
}

/// Gives the counter at which this instance claimed the volume. Its writes count on from there.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_epoch(
    volume: *mut tg_volume,
    epoch: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            *place("epoch", epoch, 0)? = handles::get(volume)?.volume.epoch();
            Ok(())
        })
    }
}

/// Stores a value, and returns once the write is acked. `counter` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_put(
    volume: *mut tg_volume,
    key: *const c_void,
    key_length: usize,
    value: *const c_void,
    value_length: usize,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (key, value) =
                (bytes("key", key, key_length)?, bytes("value", value, value_length)?);
            give(counter, handles::get(volume)?.volume.put(key, value)?);
            Ok(())
        })
    }
}

/// Removes a key if it is there, and returns once the write is acked. `counter` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_delete(
    volume: *mut tg_volume,
    key: *const c_void,
    key_length: usize,
    counter: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            give(counter, handles::get(volume)?.volume.delete(bytes("key", key, key_length)?)?);
            Ok(())
        })
    }
}

/// Reads a value, once the mesh has confirmed this instance. Its `data` is NULL if the key is absent.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_get(
    volume: *mut tg_volume,
    key: *const c_void,
    key_length: usize,
    value: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let value = place("value", value, tg_bytes::NONE)?;
            let found = handles::get(volume)?.volume.get(bytes("key", key, key_length)?)?;
            *value = tg_bytes::taking(found);
            Ok(())
        })
    }
}

/// How full a volume is. Those of a large one are estimates.
#[repr(C)]
pub struct tg_usage {
    pub keys: u64,
    /// The sum of the keys and values.
    pub bytes: u64,
    /// About how far `bytes` can grow, by what the host says of its disk.
    pub max_bytes: u64,
}

impl tg_usage {
    pub(crate) fn of(found: VolumeUsage, room: usize) -> Self {
        let (keys, bytes) = (found.keys as u64, found.bytes as u64);
        Self { keys, bytes, max_bytes: bytes.saturating_add(room as u64) }
    }
}

/// Tells how full the volume is, once the mesh has confirmed this instance.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_get_usage(
    volume: *mut tg_volume,
    usage: *mut tg_usage,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let usage = place("usage", usage, tg_usage { keys: 0, bytes: 0, max_bytes: 0 })?;
            let volume = &handles::get(volume)?.volume;
            *usage = tg_usage::of(volume.usage()?, volume.room_on_disk()?);
            Ok(())
        })
    }
}

/// Gives a quote, as JSON, which proves that this program owned the volume after it saw `challenge`.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_attest(
    volume: *mut tg_volume,
    challenge: *const c_void,
    challenge_length: usize,
    quote: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let json = place("quote", quote, tg_bytes::NONE)?;
            let challenge = bytes("challenge", challenge, challenge_length)?;
            let quote = handles::get(volume)?.volume.attest(challenge)?;
            *json = tg_bytes::json_of(&quote);
            Ok(())
        })
    }
}

/// Like tg_attest, with the volume's counter, for evidence that will be kept.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_prove(
    volume: *mut tg_volume,
    challenge: *const c_void,
    challenge_length: usize,
    proof: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let json = place("proof", proof, tg_bytes::NONE)?;
            let challenge = bytes("challenge", challenge, challenge_length)?;
            let proof = handles::get(volume)?.volume.prove(challenge)?;
            *json = tg_bytes::json_of(&proof);
            Ok(())
        })
    }
}

/// Blocks until the instance ends, and returns why: TG_FENCED if a newer one has taken over, or
/// TG_BAD_REQUEST if another thread has closed the volume. It is never TG_OK.
///
/// Meanwhile an idle instance asks the mesh once a second, so that a program can free its port and
/// erase its keys without waiting for a request.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_wait_ended(volume: *mut tg_volume, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Err(handles::get(volume)?.volume.ended().into())) }
}

/// A body cannot end the instance, and without the handle nothing could afterwards.
fn use_up(volume: *mut tg_volume) -> Result<Arc<tg_volume>, Error> {
    if is_in_body() {
        return Err(bad_argument("a transaction's body cannot close or destroy its volume"));
    }
    handles::take(volume)
}

/// Waits for the calls in flight, then erases the keys and the state. It first reads the files through,
/// and heals any damage, however long that takes. With sound files nothing acked depends on it.
/// The handle is used up, even if this fails. Inside a tg_body it is refused, and changes nothing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_close(volume: *mut tg_volume, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Ok(use_up(volume)?.volume.clone().close()?)) }
}

/// Retires the volume for ever, and removes its files. No copy of them will boot again.
/// The handle is used up, even if this fails. Inside a tg_body it is refused, and changes nothing.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_destroy(volume: *mut tg_volume, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Ok(use_up(volume)?.volume.clone().destroy()?)) }
}
