//! What mending an index needs of SQLite beyond SQL.

use super::{Database, api};
use crate::Result;
use std::ffi::c_int;

const TESTCTRL_IMPOSTER: c_int = 25;

// SAFETY, for each call: the connection is open, and none of its statements runs.
impl Database {
    /// Runs `body` while the tree at `root_page` can also be used as the table that `create` makes.
    pub fn with_imposter(
        &self,
        root_page: i32,
        create: &str,
        body: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let control = |is_on: c_int, page: c_int| unsafe {
            api::tgs_test_control(TESTCTRL_IMPOSTER, self.raw(), c"main".as_ptr(), is_on, page)
        };
        // The schema must have been read.
        self.query("SELECT 1 FROM main.sqlite_schema LIMIT 1", &[])?;
        control(1, root_page);
        let created = self.query(create, &[]);
        control(0, 0);
        let outcome = created.and_then(|_| body());
        // This has the schema read again, without the imposter.
        control(0, 1);
        outcome
    }

    /// Writes the transaction's changed pages to the file, whatever the cache's size.
    pub fn flush_cache(&self) -> Result<()> {
        self.check(unsafe { api::tgs_db_cacheflush(self.raw()) })
    }

    /// How many digits a real number's text has.
    pub fn set_float_digits(&self, digits: c_int) {
        unsafe { api::tgs_set_float_digits(self.raw(), digits) }
    }
}
