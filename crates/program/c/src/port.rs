//! A port that one launch hands to the next.

use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::launch::enter_once;
use crate::memory::{bad_argument, place, text};
use std::ffi::{c_char, c_int};
use std::os::fd::IntoRawFd;
use std::ptr::null_mut;
use std::sync::Arc;
use tallyguard_sdk::{Error, SharedPort};

/// A TCP port that is bound, and takes no connections yet.
pub struct tg_port(SharedPort);

impl Object for tg_port {
    const WHAT: &str = "a port";
}

/// Binds `address`, which is "IP:PORT", and shares it only with other launches on this volume.
/// Call it before tg_open, as you would tg_setting, so that a launch which cannot serve fences nobody.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_port_bind(
    address: *const c_char,
    port: *mut *mut tg_port,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (port, address) = (place("port", port, null_mut())?, text("address", address)?);
            let parsed =
                address.parse().map_err(|_| bad_argument(format!("{address:?} is not IP:PORT")))?;
            let failed = |why| Error::BadLaunch(format!("cannot serve on {address}: {why}"));
            enter_once()?;
            *port = handles::issue(tg_port(SharedPort::bind(parsed).map_err(failed)?));
            Ok(())
        })
    }
}

/// Ends the handle, and gives a listening socket, which is yours to close. Call it after tg_open.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_port_listen(
    port: *mut tg_port,
    listener: *mut c_int,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let listener = place("listener", listener, -1)?;
            let port = Arc::into_inner(handles::take(port)?).expect("no other call takes a port");
            *listener = port.0.listen().map_err(Error::from)?.into_raw_fd();
            Ok(())
        })
    }
}
