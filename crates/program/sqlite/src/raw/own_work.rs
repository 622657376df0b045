//! Lets the engine do its own work on a connection, whatever the program has set there.

use super::{Database, api};
use std::ffi::c_int;

const LIMIT_LENGTH: c_int = 0;

// SAFETY, for each call: the connection is open, and none of its statements runs.
impl Database {
    /// Runs `body` outside the program's transactions, and leaves no trace in its settings and counts.
    /// Of its limits only that on a value's length holds, which bounds memory.
    pub fn unseen<T>(&self, body: impl FnOnce() -> T) -> T {
        let lifted = (LIMIT_LENGTH + 1..).map(|id| (id, self.limit(id, c_int::MAX)));
        let limits = Vec::from_iter(lifted.take_while(|(_, limit)| *limit >= 0));
        let is_query_only = unsafe { api::tgs_set_query_only(self.raw(), 0) };
        // The end of each of the body's transactions would switch that off.
        let defers_keys = unsafe { api::tgs_defer_keys(self.raw(), 0) };
        let counts = self.counts();
        let outcome = body();
        self.roll_back();
        self.set_counts(counts);
        unsafe {
            api::tgs_defer_keys(self.raw(), defers_keys);
            api::tgs_set_query_only(self.raw(), is_query_only);
        }
        for (id, limit) in limits {
            self.limit(id, limit);
        }
        outcome
    }

    /// Runs `body` with SQLite's own functions, even those that the program has replaced or removed.
    pub fn with_built_in_functions<T>(&self, body: impl FnOnce() -> T) -> T {
        unsafe { api::tgs_prefer_built_in(self.raw(), 1) };
        let outcome = body();
        unsafe { api::tgs_prefer_built_in(self.raw(), 0) };
        outcome
    }

    /// How many digits a real number's text has.
    pub fn float_digits(&self) -> c_int {
        unsafe { api::tgs_float_digits(self.raw()) }
    }

    pub fn set_float_digits(&self, digits: c_int) {
        unsafe { api::tgs_set_float_digits(self.raw(), digits) }
    }
}
