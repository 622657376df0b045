//! Parts of blobs, and whole databases as bytes.

use super::tg_sql;
use crate::error::{report, tg_code, tg_error};
use crate::handles;
use crate::memory::{bytes, null, place, text, tg_bytes};
use std::ffi::{c_char, c_void};
use tallyguard_sdk::Error;
use tallyguard_sqlite::BlobPlace;

/// Where a blob is.
#[repr(C)]
pub struct tg_sql_cell {
    /// NULL stands for "main".
    pub schema: *const c_char,
    pub table: *const c_char,
    pub column: *const c_char,
    pub rowid: i64,
}

unsafe fn schema_or_main<'a>(schema: *const c_char) -> Result<&'a str, Error> {
    if schema.is_null() { Ok("main") } else { unsafe { text("schema", schema) } }
}

unsafe fn blob_place<'a>(cell: *const tg_sql_cell) -> Result<BlobPlace<'a>, Error> {
    unsafe {
        let cell = cell.as_ref().ok_or_else(|| null("cell"))?;
        let (table, column) = (text("table", cell.table)?, text("column", cell.column)?);
        Ok(BlobPlace { schema: schema_or_main(cell.schema)?, table, column, rowid: cell.rowid })
    }
}

/// Reads up to `most` bytes of a blob, from `offset` on.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_read_blob(
    db: *mut tg_sql,
    cell: *const tg_sql_cell,
    offset: usize,
    most: usize,
    part: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let part = place("part", part, tg_bytes::NONE)?;
            let read = handles::get(db)?.db.read_blob(blob_place(cell)?, offset, most)?;
            *part = tg_bytes::taking(Some(read));
            Ok(())
        })
    }
}

/// Overwrites a part of a blob, which cannot grow.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_write_blob(
    db: *mut tg_sql,
    cell: *const tg_sql_cell,
    offset: usize,
    data: *const c_void,
    length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let data = bytes("data", data, length)?;
            Ok(handles::get(db)?.db.write_blob(blob_place(cell)?, offset, data)?)
        })
    }
}

/// Gives the bytes of a plain SQLite file with the database. A `schema` of NULL stands for "main".
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_serialize(
    db: *mut tg_sql,
    schema: *const c_char,
    image: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let image = place("image", image, tg_bytes::NONE)?;
            let copy = handles::get(db)?.db.serialize(schema_or_main(schema)?)?;
            *image = tg_bytes::taking(Some(copy));
            Ok(())
        })
    }
}

/// Replaces the whole database with the bytes of a plain SQLite file, in one commit.
/// It is refused inside a transaction.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_restore(
    db: *mut tg_sql,
    image: *const c_void,
    length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || Ok(handles::get(db)?.db.restore(bytes("image", image, length)?)?)) }
}
