//! Lockouts and sliding limits.

use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::launch::time_servers;
use crate::memory::{bytes, give, place, text};
use crate::volume::tg_volume;
use std::ffi::{c_char, c_void};
use std::ptr::null_mut;
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_sdk::Error;
use tallyguard_time::{Clock, LimitError, Lockout, SlidingLimit};

/// A budget of attempts for each account, which is back once a lockout has surely passed.
pub struct tg_lockout(Lockout);

/// For each account, at most so much is acked within any window of time.
pub struct tg_limit(SlidingLimit);

impl Object for tg_lockout {
    const WHAT: &str = "a lockout";
}

impl Object for tg_limit {
    const WHAT: &str = "a limit";
}

/// Where an account stands after a charge or a spend.
#[repr(C)]
pub struct tg_allowance {
    /// After TG_OK, what is left.
    pub remaining: u64,
    /// After TG_LIMITED, about how long the caller should wait.
    pub retry_after_s: u64,
}

/// Seconds since 1970.
#[repr(C)]
pub struct tg_time_bounds {
    /// It is at least this late now.
    pub lower: u64,
    /// It was at most this late when the query began.
    pub upper: u64,
}

/// A launch has one volume, so its rules share one clock.
fn clock(volume: *mut tg_volume) -> Result<Clock, Error> {
    static CLOCK: Mutex<Option<Clock>> = Mutex::new(None);
    let volume = handles::get(volume)?;
    Ok(match &mut *lock(&CLOCK) {
        Some(clock) => clock.clone(),
        none => none.insert(Clock::start(time_servers()?, volume.volume.pipelined())?).clone(),
    })
}

unsafe fn allow(to: *mut tg_allowance, spent: Result<u64, LimitError>) -> Result<(), CallFailure> {
    let (remaining, retry_after_s) = match spent {
        Ok(remaining) => (remaining, 0),
        Err(LimitError::Limited { retry_after }) => (0, retry_after.as_secs()),
        Err(LimitError::Volume(_)) => (0, 0),
    };
    unsafe { give(to, tg_allowance { remaining, retry_after_s }) };
    spent.map(drop).map_err(|why| match why {
        LimitError::Volume(error) => error.into(),
        _ => CallFailure::Harmless(tg_code::TG_LIMITED, "limited", why.to_string()),
    })
}

/// Allows each account `attempts`, and then none for `seconds`. `name` keeps its records apart from
/// those of other lockouts. The manifest's arguments must name a time server with `--time-key`.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_lockout_new(
    volume: *mut tg_volume,
    name: *const c_char,
    attempts: u32,
    seconds: u32,
    lockout: *mut *mut tg_lockout,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (handle, name) = (place("lockout", lockout, null_mut())?, text("name", name)?);
            let duration = Duration::from_secs(seconds.into());
            *handle = handles::issue(tg_lockout(Lockout::new(
                &clock(volume)?,
                name,
                attempts,
                duration,
            )?));
            Ok(())
        })
    }
}

/// Spends an attempt, or returns TG_LIMITED if the account is locked. Look at the guess only after
/// TG_OK, and call tg_lockout_reset if it is right. `allowance` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_lockout_charge(
    lockout: *mut tg_lockout,
    account: *const c_void,
    account_length: usize,
    allowance: *mut tg_allowance,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let charged =
                handles::get(lockout)?.0.charge(bytes("account", account, account_length)?);
            allow(allowance, charged.wait().map(|it| it.value.into()))
        })
    }
}

/// Restores the account's attempts, and deletes its record.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_lockout_reset(
    lockout: *mut tg_lockout,
    account: *const c_void,
    account_length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            handles::get(lockout)?.0.reset(bytes("account", account, account_length)?).wait()?;
            Ok(())
        })
    }
}

/// Ends the handle. The records stay in the volume.
#[unsafe(no_mangle)]
pub extern "C" fn tg_lockout_free(lockout: *mut tg_lockout) {
    handles::free(lockout);
}

/// Allows each account `amount` within any `seconds`. The rest is as for tg_lockout_new.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_limit_new(
    volume: *mut tg_volume,
    name: *const c_char,
    amount: u64,
    seconds: u32,
    limit: *mut *mut tg_limit,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (handle, name) = (place("limit", limit, null_mut())?, text("name", name)?);
            let window = Duration::from_secs(seconds.into());
            *handle =
                handles::issue(tg_limit(SlidingLimit::new(&clock(volume)?, name, amount, window)?));
            Ok(())
        })
    }
}

/// Spends `amount`, or returns TG_LIMITED and spends nothing. `allowance` may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_limit_spend(
    limit: *mut tg_limit,
    account: *const c_void,
    account_length: usize,
    amount: u64,
    allowance: *mut tg_allowance,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let account = bytes("account", account, account_length)?;
            allow(
                allowance,
                handles::get(limit)?.0.spend(account, amount).wait().map(|it| it.value),
            )
        })
    }
}

/// Ends the handle. The records stay in the volume.
#[unsafe(no_mangle)]
pub extern "C" fn tg_limit_free(limit: *mut tg_limit) {
    handles::free(limit);
}

/// Asks the manifest's time servers now. It is TG_UNAVAILABLE if too few answer within a second.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_query_time(
    bounds: *mut tg_time_bounds,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let bounds = place("bounds", bounds, tg_time_bounds { lower: 0, upper: u64::MAX })?;
            let said = time_servers()?.query().map_err(|why| {
                CallFailure::Harmless(tg_code::TG_UNAVAILABLE, "unavailable", why.to_string())
            })?;
            *bounds = tg_time_bounds { lower: said.lower, upper: said.upper };
            Ok(())
        })
    }
}
