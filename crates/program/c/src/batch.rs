//! Atomic writes with conditions, for a caller that knows them all beforehand.

use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles;
use crate::memory::{bad_argument, bytes, give, slice};
use crate::volume::tg_volume;
use std::ffi::c_void;
use tallyguard_sdk::{Committed, Error, Pending, Transaction, Volume};

/// Stores `value` at `key`.
pub const TG_PUT: u32 = 1;
/// Removes `key`.
pub const TG_DELETE: u32 = 2;
/// Requires that `key` holds exactly `value`.
pub const TG_EXPECT: u32 = 3;
/// Requires that `key` is absent.
pub const TG_EXPECT_ABSENT: u32 = 4;

/// One write or condition of a batch.
#[repr(C)]
pub struct tg_step {
    /// TG_PUT, TG_DELETE, TG_EXPECT or TG_EXPECT_ABSENT.
    pub kind: u32,
    pub key: *const c_void,
    pub key_length: usize,
    pub value: *const c_void,
    pub value_length: usize,
}

/// `None` is an absent key.
enum BatchStep<'a> {
    Set(&'a [u8], Option<&'a [u8]>),
    Expect(&'a [u8], Option<&'a [u8]>),
}

impl<'a> BatchStep<'a> {
    unsafe fn read(step: &'a tg_step) -> Result<Self, Error> {
        let key = unsafe { bytes("key", step.key, step.key_length) }?;
        let value = || unsafe { bytes("value", step.value, step.value_length) }.map(Some);
        match step.kind {
            TG_PUT => Ok(Self::Set(key, value()?)),
            TG_DELETE => Ok(Self::Set(key, None)),
            TG_EXPECT => Ok(Self::Expect(key, value()?)),
            TG_EXPECT_ABSENT => Ok(Self::Expect(key, None)),
            other => Err(bad_argument(format!("{other} is not a kind of step"))),
        }
    }

    /// Returns whether the batch may go on.
    fn take(&self, tx: &mut Transaction<'_>) -> Result<bool, Error> {
        match *self {
            Self::Set(key, Some(value)) => tx.put(key, value).map(|()| true),
            Self::Set(key, None) => tx.delete(key).map(|()| true),
            Self::Expect(key, value) => Ok(tx.get(key) == value),
        }
    }
}

/// Takes the steps in order, as one atomic write. Each sees the writes of those before it.
///
/// If a condition does not hold, nothing is written, the result is TG_CONFLICT, and `failed` gets
/// that step's index. A conflict is confirmed with the mesh like any read. `counter` and `failed`
/// may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_batch(
    volume: *mut tg_volume,
    steps: *const tg_step,
    count: usize,
    counter: *mut u64,
    failed: *mut usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let outcome = start(handles::get(volume)?.volume.pipelined(), steps, count)?.wait();
            if let Err(CallFailure::Conflict(index)) = outcome {
                give(failed, index);
            }
            give(counter, outcome?.counter);
            Ok(())
        })
    }
}

pub(crate) unsafe fn start(
    volume: &Volume,
    steps: *const tg_step,
    count: usize,
) -> Result<Pending<Committed<()>, CallFailure>, Error> {
    let steps = unsafe { slice("steps", steps, count)?.iter().map(|step| BatchStep::read(step)) };
    let steps = steps.collect::<Result<Vec<_>, _>>()?;
    Ok(volume.transact(|tx| {
        let take = |(index, step): (usize, &BatchStep)| match step.take(tx)? {
            true => Ok(()),
            false => Err(CallFailure::Conflict(index)),
        };
        steps.iter().enumerate().try_for_each(take)
    }))
}
