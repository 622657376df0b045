//! Queries whose rows are fetched a batch at a time.

use super::tg_sql;
use super::values::{borrow_all, tg_sql_rows, tg_sql_value};
use crate::error::{report, tg_code, tg_error};
use crate::handles::{self, Object, lock};
use crate::memory::{place, text};
use std::ffi::c_char;
use std::ptr::null_mut;
use std::sync::Mutex;
use tallyguard_sqlite::{MoreRows, Output, Values};

/// The rows of a query that have not been fetched. Give it to tg_sql_cursor_free.
pub struct tg_sql_cursor {
    /// All but the rows.
    output: Output,
    first: Mutex<Option<Values>>,
    more: Option<MoreRows>,
}

impl Object for tg_sql_cursor {
    const WHAT: &str = "a cursor";
}

/// Like tg_sql_execute, for a query whose rows may be many. It runs on as they are fetched.
///
/// Any other call on the connection first runs the query to its end, and keeps its rows in memory. To avoid that,
/// make such calls on a second connection.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_query(
    db: *mut tg_sql,
    sql: *const c_char,
    values: *const tg_sql_value,
    count: usize,
    cursor: *mut *mut tg_sql_cursor,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (handle, open) = (place("cursor", cursor, null_mut())?, handles::get(db)?);
            let (mut output, more) =
                open.db.stream(text("sql", sql)?, &borrow_all(values, count)?)?;
            let first = Some(std::mem::take(&mut output.values)).into();
            *handle = handles::issue(tg_sql_cursor { output, first, more });
            Ok(())
        })
    }
}

/// Gives the next rows, which are about 1 MiB. Their `count` is 0 after the last. Once it has failed, it always does.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_fetch(
    cursor: *mut tg_sql_cursor,
    rows: *mut tg_sql_rows,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (rows, cursor) = (place("rows", rows, tg_sql_rows::NONE)?, handles::get(cursor)?);
            let (mut output, first) = (cursor.output.clone(), lock(&cursor.first).take());
            output.values = match (first, &cursor.more) {
                (None, Some(more)) => more.fetch()?,
                (first, _) => first,
            }
            .unwrap_or_default();
            *rows = tg_sql_rows::of(output);
            Ok(())
        })
    }
}

/// Ends the query, and uses the handle up. It does nothing to NULL.
#[unsafe(no_mangle)]
pub extern "C" fn tg_sql_cursor_free(cursor: *mut tg_sql_cursor) {
    handles::free(cursor);
}
