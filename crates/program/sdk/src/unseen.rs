//! A write that the volume has refused, until the program has learnt of that.

use crate::Error;
use crate::driver::Driver;
use std::sync::Arc;

/// Dropping a full one ends the instance. No other failure that the program was given excuses that,
/// since nothing shows whether it went to the same task.
#[derive(Default)]
pub(crate) struct UnseenRefusal {
    /// None if the write was not refused, or once the program has been told.
    pub refused_by: Option<Arc<Driver>>,
    pub reason: RefusalReason,
}

/// When the program may learn why.
#[derive(Clone, Copy, Default)]
pub(crate) enum RefusalReason {
    /// At once, since it says nothing of the state or the files.
    Plain,
    /// It has figures that come from the state, or is the body's own.
    #[default]
    Withheld,
    /// Only once the mesh has confirmed this instance, since a successor removes files.
    Unconfirmed,
}

impl RefusalReason {
    pub fn of(why: &Error) -> Self {
        match why {
            Error::Unavailable(_) | Error::BadRequest(_) => Self::Plain,
            Error::TooLarge { .. } => Self::Withheld,
            _ => Self::Unconfirmed,
        }
    }
}

impl Drop for UnseenRefusal {
    fn drop(&mut self) {
        self.refused_by.iter().for_each(Driver::note_dropped_write);
    }
}
