//! One connection of SQLite's.

use super::api::{self, Data, Db, Text};
use super::context::Context;
use super::vfs::Registration;
use super::{bytes_of, string_of};
use crate::code;
use crate::patience::Patience;
use crate::storage::Hold;
use crate::{ChangeCounts, Error, Result, SqlErrorKind, policy};
use std::ffi::c_int;
use std::ptr::{null, null_mut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// `READWRITE`, `CREATE` and `EXRESCODE`.
pub(super) const OPEN_FLAGS: c_int = 0x2 | 0x4 | 0x0200_0000;
const CONFIG_FOREIGN_KEYS: c_int = 1002;
const CONFIG_DEFENSIVE: c_int = 1010;
const ACTION_PRAGMA: c_int = 19;
const ACTION_ATTACH: c_int = 24;
const DENY: c_int = 1;
/// How many of SQLite's instructions run between two looks for an interrupt.
const PROGRESS_STEPS: c_int = 200;

/// Clones are the same connection, which closes with the last of them.
#[derive(Clone)]
pub struct Database(Rc<OpenDatabase>);

// SAFETY: SQLite lets a connection change threads. Its clones and its statements all lie in one
// session, or in that session's call, so they change threads together.
unsafe impl Send for Database {}

struct OpenDatabase {
    _vfs: Registration,
    context: Box<Context>,
}

impl Database {
    pub fn open(hold: Hold, patience: Arc<Patience>) -> Result<Self> {
        let context = Box::new(Context::new(hold, patience));
        // SAFETY: `OpenDatabase` closes the connection, and then drops the VFS before the context.
        unsafe {
            let vfs = Registration::new(&*context);
            let name = vfs.name().as_ptr();
            let result =
                api::tgs_open_v2(c"sealed".as_ptr(), context.db.as_ptr(), OPEN_FLAGS, name);
            let database = Self(Rc::new(OpenDatabase { _vfs: vfs, context }));
            database.check(result)?;
            let (db, data) = (database.raw(), std::ptr::from_ref(database.context()) as Data);
            api::tgs_set_authorizer(db, authorize, data);
            database.guard_indexes()?;
            api::tgs_commit_hook(db, on_commit, data);
            api::tgs_progress_handler(db, PROGRESS_STEPS, on_progress, data);
            // It shows an address in the enclave, and has SQLite call through one that SQL gives.
            for arity in [1, 2] {
                database.define_function("fts3_tokenizer", arity, false, None)?;
            }
            Ok(database)
        }
    }

    pub fn context(&self) -> &Context {
        &self.0.context
    }

    pub(super) fn raw(&self) -> *mut Db {
        self.context().db.get()
    }

    pub(super) fn check(&self, result: c_int) -> Result<()> {
        if result == code::OK { Ok(()) } else { Err(self.error(result)) }
    }

    pub(super) fn error(&self, result: c_int) -> Error {
        // SAFETY: these take any connection, even a null one.
        unsafe {
            match string_of(api::tgs_errmsg(self.raw())) {
                Some(message) if api::tgs_extended_errcode(self.raw()) == result => {
                    SqlErrorKind::Sqlite(result).because(message)
                }
                _ => Error::sqlite(result),
            }
        }
    }

    // SAFETY, for each of the rest: the connection is open, and no statement outlives its call.

    pub fn is_in_transaction(&self) -> bool {
        unsafe { api::tgs_get_autocommit(self.raw()) == 0 }
    }

    /// It also ends the snapshot that SQLite keeps if a virtual table's blob was open as a
    /// transaction ended.
    pub fn roll_back(&self) {
        if self.is_in_transaction() || unsafe { api::tgs_txn_state(self.raw(), null()) } != 0 {
            unsafe { api::tgs_roll_back(self.raw()) }
        }
    }

    /// Frees what a failed transaction has left in temporary databases.
    pub fn finish_rollbacks(&self) {
        unsafe { api::tgs_finish_rollbacks(self.raw()) }
    }

    pub fn counts(&self) -> ChangeCounts {
        unsafe {
            ChangeCounts {
                changes: api::tgs_changes64(self.raw()) as u64,
                total_changes: api::tgs_total_changes64(self.raw()) as u64,
                last_insert_rowid: api::tgs_last_insert_rowid(self.raw()),
            }
        }
    }

    pub fn set_counts(&self, counts: ChangeCounts) {
        unsafe {
            api::tgs_set_changes(self.raw(), counts.changes as i64, counts.total_changes as i64);
            api::tgs_set_last_insert_rowid(self.raw(), counts.last_insert_rowid);
        }
    }

    pub fn limit(&self, id: i32, value: i32) -> i32 {
        unsafe { api::tgs_limit(self.raw(), id, value) }
    }

    /// For `PRAGMA busy_timeout` to read. SQLite gets no handler, since the engine does the waiting.
    pub fn show_busy_timeout(&self, timeout: Duration) {
        let ms = timeout.as_millis().try_into().unwrap_or(c_int::MAX);
        unsafe { api::tgs_show_busy_timeout(self.raw(), ms) }
    }

    /// Takes over what `PRAGMA busy_timeout` has set, which it does as it is prepared.
    pub(super) fn adopt_busy_timeout(&self) {
        let ms = unsafe { api::tgs_shown_busy_timeout(self.raw()) };
        self.context().patience.set_timeout(Duration::from_millis(ms.unsigned_abs().into()));
    }

    pub fn configure(&self, foreign_keys: bool, is_defensive: bool) {
        for (op, is_on) in [(CONFIG_FOREIGN_KEYS, foreign_keys), (CONFIG_DEFENSIVE, is_defensive)] {
            unsafe { api::tgs_db_config(self.raw(), op, c_int::from(is_on), null_mut::<c_int>()) };
        }
    }
}

impl Drop for OpenDatabase {
    fn drop(&mut self) {
        // SAFETY: each statement keeps this alive, so there is none.
        assert_eq!(unsafe { api::tgs_close(self.context.db.get()) }, code::OK);
    }
}

unsafe extern "C" fn authorize(
    data: Data,
    action: c_int,
    name: Text,
    value: Text,
    schema: Text,
    _: Text,
) -> c_int {
    let context = unsafe { &*data.cast::<Context>() };
    match unsafe { api::tgs_authorize_whole_index(context.db.get(), action, name, value, schema) } {
        code::OK => {}
        verdict => return verdict,
    }
    let refusal = match action {
        ACTION_ATTACH => policy::refused_attachment(unsafe { bytes_of(name) }),
        ACTION_PRAGMA
            if let Some((name, value)) = unsafe { bytes_of(name).zip(bytes_of(value)) } =>
        {
            policy::refused_pragma(name, value)
        }
        _ => None,
    };
    let verdict = match refusal {
        Some(why) => Err(Error::refusal(why)),
        None if action == ACTION_PRAGMA => unsafe { admit_setting(context, name, value) },
        None => Ok(()),
    };
    verdict.map_err(|error| context.explain(error)).map_or(DENY, |()| code::OK)
}

/// # Safety
/// SQLite must be preparing the pragma `name` on the context's connection. `value` may be null.
unsafe fn admit_setting(context: &Context, name: Text, value: Text) -> Result<()> {
    let db = context.db.get();
    if value.is_null() || unsafe { api::tgs_changes_setting(db, name, value) } == 0 {
        return Ok(());
    }
    let (name, in_transaction) =
        unsafe { (bytes_of(name).unwrap_or_default(), api::tgs_get_autocommit(db) == 0) };
    let verdict = context.settings.admit(name, in_transaction, context.is_withheld.get());
    verdict.map_err(|why| SqlErrorKind::Transaction.because(why))
}

unsafe extern "C" fn on_commit(data: Data) -> c_int {
    unsafe { &*data.cast::<Context>() }.refuses_commit().into()
}

/// It stops nothing by its result, which SQLite also asks for once a statement has committed.
unsafe extern "C" fn on_progress(data: Data) -> c_int {
    unsafe { &*data.cast::<Context>() }.stop_if_due();
    0
}
