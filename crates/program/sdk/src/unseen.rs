//! A write that the volume has refused, until the program has learnt of that.

use crate::driver::Driver;
use std::sync::Arc;

/// Dropping a full one ends the instance. No other failure that the program was given excuses that,
/// since nothing shows whether it went to the same task.
#[derive(Default)]
pub(crate) struct UnseenRefusal {
    /// None if the write was not refused, or once the program has been told.
    pub refused_by: Option<Arc<Driver>>,
    /// The reason has no figures that come from the state, so it need not wait for the mesh.
    pub has_plain_reason: bool,
}

impl Drop for UnseenRefusal {
    fn drop(&mut self) {
        self.refused_by.iter().for_each(Driver::note_dropped_write);
    }
}
