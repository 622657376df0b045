//! What mending an index needs of SQLite beyond SQL.

use super::{Database, api, c_string};
use crate::Result;
use std::ffi::c_int;
use std::ptr::null_mut;

const TESTCTRL_IMPOSTER: c_int = 25;
const LIMIT_LENGTH: c_int = 0;

// SAFETY, for each call: the connection is open, and none of its statements runs.
impl Database {
    /// Runs `body` while the tree at `root_page` can also be used as the table that `create` makes.
    pub fn with_imposter<T>(
        &self,
        root_page: i32,
        create: &str,
        body: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let control = |is_on: c_int, page: c_int| unsafe {
            api::tgs_test_control(TESTCTRL_IMPOSTER, self.raw(), c"main".as_ptr(), is_on, page)
        };
        let create = c_string(create)?;
        self.read_schema()?;
        control(1, root_page);
        // In this mode preparing it does all the work, and gives no statement.
        let created = self.check(unsafe {
            api::tgs_prepare_v3(self.raw(), create.as_ptr(), -1, 0, &mut null_mut(), null_mut())
        });
        control(0, 0);
        let outcome = created.and_then(|()| body());
        // This has the schema read again, without the imposter.
        control(0, 1);
        outcome
    }

    /// Runs `body` as if `PRAGMA query_only` were off.
    pub fn with_writes_allowed(&self, body: impl FnOnce() -> Result<()>) -> Result<()> {
        let earlier = unsafe { api::tgs_set_query_only(self.raw(), 0) };
        let outcome = body();
        unsafe { api::tgs_set_query_only(self.raw(), earlier) };
        outcome
    }

    /// Runs `body` without the program's limits, but for that on a value's length, which bounds memory.
    pub fn without_limits<T>(&self, body: impl FnOnce() -> T) -> T {
        let lifted = (LIMIT_LENGTH + 1..).map(|id| (id, self.limit(id, c_int::MAX)));
        let earlier = Vec::from_iter(lifted.take_while(|(_, limit)| *limit >= 0));
        let outcome = body();
        for (id, limit) in earlier {
            self.limit(id, limit);
        }
        outcome
    }

    /// Sets `PRAGMA defer_foreign_keys`, and gives its earlier value.
    pub fn defer_foreign_keys(&self, is_on: bool) -> bool {
        unsafe { api::tgs_defer_keys(self.raw(), is_on.into()) != 0 }
    }

    /// Writes the transaction's changed pages to the file, whatever the cache's size.
    pub fn flush_cache(&self) -> Result<()> {
        self.check(unsafe { api::tgs_db_cacheflush(self.raw()) })
    }

    /// Notes which schema the names of the indexes that are avoided from now on belong to.
    pub fn note_schema_version(&self) -> Result<i32> {
        self.read_schema()?;
        self.context().reviewed_schema.set(unsafe { api::tgs_schema_version(self.raw()) });
        Ok(self.context().reviewed_schema.get())
    }

    fn read_schema(&self) -> Result<()> {
        self.query("SELECT 1 FROM main.sqlite_schema LIMIT 1", &[]).map(drop)
    }

    /// Whether an avoided index may have another name by now, so that all of its kind are avoided.
    pub fn may_have_renamed(&self) -> bool {
        unsafe { api::tgs_may_have_renamed(self.raw()) != 0 }
    }

    /// Keeps this connection's queries off an index. Writes still keep it up.
    pub fn avoid_index(&self, name: &str) -> Result<()> {
        let version = self.context().reviewed_schema.as_ptr();
        self.check(unsafe { api::tgs_avoid_index(self.raw(), c_string(name)?.as_ptr(), version) })
    }

    pub fn avoid_every_computed_index(&self) -> Result<()> {
        self.check(unsafe { api::tgs_avoid_computed(self.raw()) })
    }

    pub fn avoid_no_index(&self) {
        unsafe { api::tgs_avoid_no_index(self.raw()) }
    }

    /// How many digits a real number's text has.
    pub fn float_digits(&self) -> c_int {
        unsafe { api::tgs_float_digits(self.raw()) }
    }

    pub fn set_float_digits(&self, digits: c_int) {
        unsafe { api::tgs_set_float_digits(self.raw(), digits) }
    }
}
