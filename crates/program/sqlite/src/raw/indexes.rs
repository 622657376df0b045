//! The interface to `indexes.c`: listing computed indexes, setting them aside and rebuilding them.

use super::api::{self, Data, IndexGuard, Text};
use super::{Context, Database, IndexesAside, RawStatement};
use crate::Result;
use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_int};
use std::ptr::null_mut;

static GUARD: IndexGuard = IndexGuard { is_set_aside, refuse };

/// In the order of the table in `tgs_prepare_index_job`.
#[derive(Clone, Copy)]
pub enum IndexJob {
    /// Gives 1 if the stored entries are not those that the rows give. It fails if `REINDEX` would.
    Compare,
    RebuildInPlace,
    /// It needs room for the old index and the new one, but the limit on a transaction counts neither.
    RebuildBeside,
}

// SAFETY, for each call: the connection is open, and none of its statements runs.
impl Database {
    pub(super) fn guard_indexes(&self) -> Result<()> {
        self.check(unsafe { api::tgs_guard_indexes(self.raw(), &GUARD) })
    }

    pub fn set_aside(&self, indexes: IndexesAside) {
        let current = &self.context().set_aside;
        if *current.borrow() != indexes {
            current.replace(indexes);
            unsafe { api::tgs_forget_schema(self.raw()) }
        }
    }

    /// Ends the setting aside of each index that the schema no longer has.
    pub fn forget_dropped_indexes(&self) -> Result<()> {
        self.read_schema()?;
        if let IndexesAside::Only(indexes) = &mut *self.context().set_aside.borrow_mut() {
            indexes.retain(|name, _| self.has_name(name));
        }
        Ok(())
    }

    /// Whether the schema has such an index, table or view, as it was last read.
    pub fn has_name(&self, name: &CStr) -> bool {
        unsafe { api::tgs_has_name(self.raw(), name.as_ptr()) != 0 }
    }

    /// Brings the schema up to date, and gives its version.
    pub fn read_schema(&self) -> Result<i32> {
        self.query("SELECT 1 FROM main.sqlite_schema LIMIT 1", &[])?;
        Ok(unsafe { api::tgs_schema_version(self.raw()) })
    }

    /// Those on an expression or a virtual column, or with a `WHERE`, as the schema was last read.
    pub fn computed_indexes(&self) -> BTreeSet<CString> {
        let mut at = null_mut();
        let next = || {
            let name = unsafe { api::tgs_next_computed_index(self.raw(), &mut at) };
            (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) }.to_owned())
        };
        std::iter::from_fn(next).collect()
    }

    /// None if the index is gone. A transaction must be open, and the job must run in it.
    pub fn prepare_index_job(&self, index: &CStr, job: IndexJob) -> Result<Option<RawStatement>> {
        self.read_schema()?;
        let mut raw = null_mut();
        let result = unsafe {
            api::tgs_prepare_index_job(self.raw(), index.as_ptr(), job as c_int, &mut raw)
        };
        let statement = (!raw.is_null()).then(|| unsafe { RawStatement::own(self, raw) });
        self.check(result).map(|()| statement)
    }
}

unsafe extern "C" fn is_set_aside(data: Data, index: Text) -> c_int {
    let (context, index) = unsafe { (&*data.cast::<Context>(), CStr::from_ptr(index)) };
    context.set_aside.borrow().contains(index).into()
}

unsafe extern "C" fn refuse(data: Data, index: Text, is_fts: c_int) {
    let (context, index) = unsafe { (&*data.cast::<Context>(), CStr::from_ptr(index)) };
    context.has_met_set_aside.set(true);
    context.explain(context.set_aside.borrow().refusal(index, is_fts != 0));
}
