//! Sealed SQL: connections, and the calls that a connection and a closure's `tx` both take.

mod blobs;
mod closure;
mod cursor;
mod functions;
mod values;

use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::memory::{bad_argument, give, place, slice, text};
use crate::volume::tg_volume;
use closure::OpenClosure;
use std::ffi::c_char;
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_sqlite::{Connection, ConnectionOptions, Outside, Values};
use values::{borrow_all, tg_sql_rows, tg_sql_value};

/// A connection to a sealed SQLite database, or the `tx` of a closure on one. Any thread may use it.
///
/// A call on a connection returns once the mesh has vouched
/// for its result or its error, and has acked any commit. On a `tx` it waits for nothing.
pub struct tg_sql {
    db: Connection,
    closure: Arc<OpenClosure>,
}

impl Object for tg_sql {
    const WHAT: &str = "an open SQL connection or closure";
}

/// Opens the database called `name` in the volume. It is empty until its first commit.
/// A volume may hold many databases, and each may have many connections.
///
/// As in SQLite, foreign keys are off until `PRAGMA foreign_keys = ON`. The busy timeout is 5 s.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_open(
    volume: *mut tg_volume,
    name: *const c_char,
    db: *mut *mut tg_sql,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("db", db, null_mut())?;
            let (volume, name) = (handles::get(volume)?, text("name", name)?);
            // The program would get another database than it expects.
            if name.starts_with("file:") {
                return Err(bad_argument("a sealed database has a name, and no URI").into());
            }
            let options = ConnectionOptions { foreign_keys: false, ..ConnectionOptions::default() };
            let db = Connection::open(volume.volume.pipelined(), name.as_bytes(), options)?;
            *handle = handles::issue(tg_sql { db, closure: Arc::default() });
            Ok(())
        })
    }
}

/// Rolls back an open transaction or closure, and uses the handle up. If this fails, as for a `tx`
/// or inside one of the connection's functions, the connection stays open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_close(db: *mut tg_sql, error: *mut tg_error) -> tg_code {
    unsafe {
        report(error, || {
            let open = handles::get(db)?;
            if !open.db.is_tx() {
                open.closure.give_up()?;
            }
            open.db.close()?;
            handles::free(db);
            Ok(())
        })
    }
}

/// Removes a database from the volume, if it is there. No connection may have it open.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_delete(
    volume: *mut tg_volume,
    name: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (volume, name) = (handles::get(volume)?, text("name", name)?);
            Ok(tallyguard_sqlite::delete_database(volume.volume.pipelined(), name)?)
        })
    }
}

/// Runs one statement, with a value for each of its parameters in their order. `rows` may be NULL.
/// A connection keeps its statements prepared, by their text.
///
///     tg_sql_execute(db, "SELECT v FROM t WHERE k = ?", TG_SQL_VALUES(tg_sql_text(key)), &rows, &error)
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_execute(
    db: *mut tg_sql,
    sql: *const c_char,
    values: *const tg_sql_value,
    count: usize,
    rows: *mut tg_sql_rows,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            give(rows, tg_sql_rows::NONE);
            let output =
                handles::get(db)?.db.run(text("sql", sql)?, &borrow_all(values, count)?)?;
            if !rows.is_null() {
                rows.write(tg_sql_rows::of(output));
            }
            Ok(())
        })
    }
}

/// Runs one statement `runs` times, each with the next `per_run` values, and waits for the mesh once.
/// Outside a transaction all of the runs commit, or none. `changes` gets their sum, and may be NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_execute_many(
    db: *mut tg_sql,
    sql: *const c_char,
    values: *const tg_sql_value,
    per_run: usize,
    runs: usize,
    changes: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            give(changes, 0);
            if per_run == 0 {
                return Err(bad_argument("`per_run` is 0").into());
            }
            let mut rows = Values::default();
            for run in slice("values", values, per_run.saturating_mul(runs))?.chunks(per_run) {
                run.iter().try_for_each(|value| value.borrow().map(|value| rows.push(value)))?;
                rows.end_row();
            }
            let open = handles::get(db)?;
            give(changes, open.db.run_many(text("sql", sql)?, &rows, Outside::CommitAll)?.changes);
            Ok(())
        })
    }
}

/// Runs statements until one fails, drops their rows, and waits for the mesh once.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_script(
    db: *mut tg_sql,
    sql: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(handles::get(db)?.db.execute_batch(text("sql", sql)?)?)) }
}

/// Makes an INSERT, UPDATE or DELETE inside a transaction. It does not wait for the mesh, so TG_OK
/// does not say that it worked. After an error later ones are skipped, and the next call that waits,
/// such as the COMMIT, fails with that error and `rolled_back`.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_stage(
    db: *mut tg_sql,
    sql: *const c_char,
    values: *const tg_sql_value,
    count: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            Ok(handles::get(db)?.db.stage_values(text("sql", sql)?, &borrow_all(values, count)?)?)
        })
    }
}

/// Tells whether a transaction is open. One that has been rolled back by a failure still counts,
/// and takes only ROLLBACK. A closure's shows only on its `tx`.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_in_transaction(
    db: *mut tg_sql,
    is_open: *mut bool,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let is_open = place("is_open", is_open, false)?;
            *is_open = handles::get(db)?.db.in_transaction();
            Ok(())
        })
    }
}

/// Sets how long a call waits for the write lock, or for a closure on its connection, before it is
/// TG_SQL_BUSY.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_set_busy_timeout(
    db: *mut tg_sql,
    milliseconds: u32,
    error: *mut tg_error,
) -> tg_code {
    let timeout = Duration::from_millis(milliseconds.into());
    unsafe { report(error, || Ok(handles::get(db)?.db.busy_timeout(timeout)?)) }
}

/// Stops the call that another thread is in with TG_SQL_INTERRUPTED: its running statement, or its wait
/// for the write lock. It never ends a wait for the mesh. It is not safe in a signal's handler.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_interrupt(db: *mut tg_sql, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || Ok(handles::get(db).map(|open| open.db.interrupt())?)) }
}
