//! SQL values and rows, as C sees them.

use crate::memory::{bad_argument, bytes, slice};
use std::ffi::{CStr, CString, c_char, c_void};
use std::ptr::{null, null_mut};
use tallyguard_sdk::Error;
use tallyguard_sqlite::{Output, ValueRef, Values};

pub const TG_SQL_NULL: u32 = 0;
pub const TG_SQL_INTEGER: u32 = 1;
pub const TG_SQL_REAL: u32 = 2;
pub const TG_SQL_TEXT: u32 = 3;
pub const TG_SQL_BLOB: u32 = 4;

/// A value, which owns nothing. The library converts none, and leaves the other types' fields zero.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct tg_sql_value {
    /// TG_SQL_NULL, TG_SQL_INTEGER, TG_SQL_REAL, TG_SQL_TEXT or TG_SQL_BLOB.
    pub r#type: u32,
    pub integer: i64,
    pub real: f64,
    /// Of a text or a blob. In a value from the library a zero follows it, so text is a C string.
    pub data: *const c_char,
    pub length: usize,
}

impl tg_sql_value {
    const NULL: Self = Self { r#type: TG_SQL_NULL, integer: 0, real: 0.0, data: null(), length: 0 };

    fn lending(value: ValueRef<'_>) -> Self {
        let of_bytes = |r#type, bytes: &[u8]| Self {
            r#type,
            data: bytes.as_ptr().cast(),
            length: bytes.len(),
            ..Self::NULL
        };
        match value {
            ValueRef::Null => Self::NULL,
            ValueRef::Integer(integer) => tg_sql_integer(integer),
            ValueRef::Real(real) => tg_sql_real(real),
            ValueRef::Text(bytes) => of_bytes(TG_SQL_TEXT, bytes),
            ValueRef::Blob(bytes) => of_bytes(TG_SQL_BLOB, bytes),
        }
    }

    /// They point into `values`, row after row.
    pub(super) fn lending_all(values: &Values) -> Vec<Self> {
        (0..values.len()).flat_map(|row| values.row(row)).map(Self::lending).collect()
    }

    pub(super) unsafe fn borrow<'a>(&self) -> Result<ValueRef<'a>, Error> {
        let data = || unsafe { bytes("a value's data", self.data.cast(), self.length) };
        match self.r#type {
            TG_SQL_NULL => Ok(ValueRef::Null),
            TG_SQL_INTEGER => Ok(ValueRef::Integer(self.integer)),
            TG_SQL_REAL => Ok(ValueRef::Real(self.real)),
            TG_SQL_TEXT => data().map(ValueRef::Text),
            TG_SQL_BLOB => data().map(ValueRef::Blob),
            other => Err(bad_argument(format!("{other} is not a type of value"))),
        }
    }
}

pub(super) unsafe fn borrow_all<'a>(
    values: *const tg_sql_value,
    count: usize,
) -> Result<Vec<ValueRef<'a>>, Error> {
    unsafe { slice("values", values, count)?.iter().map(|value| value.borrow()).collect() }
}

#[unsafe(no_mangle)]
pub extern "C" fn tg_sql_null() -> tg_sql_value {
    tg_sql_value::NULL
}

#[unsafe(no_mangle)]
pub extern "C" fn tg_sql_integer(integer: i64) -> tg_sql_value {
    tg_sql_value { r#type: TG_SQL_INTEGER, integer, ..tg_sql_value::NULL }
}

#[unsafe(no_mangle)]
pub extern "C" fn tg_sql_real(real: f64) -> tg_sql_value {
    tg_sql_value { r#type: TG_SQL_REAL, real, ..tg_sql_value::NULL }
}

/// It points to `text`, and copies nothing. If that is NULL, the call that is given the value fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_text(text: *const c_char) -> tg_sql_value {
    let length = if text.is_null() { 1 } else { unsafe { CStr::from_ptr(text) }.count_bytes() };
    tg_sql_value { r#type: TG_SQL_TEXT, data: text, length, ..tg_sql_value::NULL }
}

/// It points to `data`, and copies nothing.
#[unsafe(no_mangle)]
pub extern "C" fn tg_sql_blob(data: *const c_void, length: usize) -> tg_sql_value {
    tg_sql_value { r#type: TG_SQL_BLOB, data: data.cast(), length, ..tg_sql_value::NULL }
}

/// A copy of what a statement gave. It is empty after a failure. Give it to tg_sql_rows_free.
#[repr(C)]
pub struct tg_sql_rows {
    /// How many rows there are.
    pub count: usize,
    pub columns: usize,
    /// Row after row.
    pub values: *const tg_sql_value,
    /// One for each column.
    pub names: *const *const c_char,
    /// How many rows an INSERT, UPDATE or DELETE changed.
    pub changes: u64,
    /// The rowid that the connection had last inserted, after the statement.
    pub last_rowid: i64,
    /// The library's own.
    pub memory: *mut c_void,
}

/// What a `tg_sql_rows` points into.
struct RowsMemory {
    _values: Values,
    _names: Vec<CString>,
    values: Vec<tg_sql_value>,
    names: Vec<*const c_char>,
}

impl tg_sql_rows {
    pub(super) const NONE: Self = Self {
        count: 0,
        columns: 0,
        values: null(),
        names: null(),
        changes: 0,
        last_rowid: 0,
        memory: null_mut(),
    };

    pub(super) fn of(output: Output) -> Self {
        let name = |name: &str| CString::new(name).expect("SQLite's names are C strings");
        let names: Vec<_> = output.columns.iter().map(|column| name(&column.name)).collect();
        let count = output.values.len();
        let memory = Box::new(RowsMemory {
            values: tg_sql_value::lending_all(&output.values),
            names: names.iter().map(|name| name.as_ptr()).collect(),
            _values: output.values,
            _names: names,
        });
        Self {
            count,
            columns: memory.names.len(),
            values: memory.values.as_ptr(),
            names: memory.names.as_ptr(),
            changes: output.changes,
            last_rowid: output.last_insert_rowid,
            memory: Box::into_raw(memory).cast(),
        }
    }
}

/// Gives one value, which lasts as long as the rows. It is TG_SQL_NULL if there is no such row or column.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_at(
    rows: *const tg_sql_rows,
    row: usize,
    column: usize,
) -> tg_sql_value {
    match unsafe { rows.as_ref() } {
        Some(rows) if row < rows.count && column < rows.columns => unsafe {
            *rows.values.add(row * rows.columns + column)
        },
        _ => tg_sql_value::NULL,
    }
}

/// Frees the rows, and leaves them empty. It does nothing to empty ones, or to NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_rows_free(rows: *mut tg_sql_rows) {
    let Some(rows) = (unsafe { rows.as_mut() }) else { return };
    let memory = std::mem::replace(rows, tg_sql_rows::NONE).memory;
    if !memory.is_null() {
        // SAFETY: only `of` makes one that is not null.
        drop(unsafe { Box::from_raw(memory.cast::<RowsMemory>()) });
    }
}
