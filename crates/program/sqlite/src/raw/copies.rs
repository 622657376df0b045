//! Bytes that go in and out without SQL: parts of blobs, and whole databases.

use super::api::{self, Blob};
use super::database::OPEN_FLAGS;
use super::{Database, c_string};
use crate::code;
use crate::storage::image::{mark, unmark};
use crate::{BlobPlace, Error, Result, SqlErrorKind, ValueRef};
use std::ffi::c_int;
use std::ptr::{null, null_mut};
use zeroize::Zeroizing;

const DESERIALIZE_READONLY: u32 = 4;
/// The bytes of a file's header that say whether it is in WAL mode.
const FORMAT_VERSIONS: std::ops::Range<usize> = 18..20;
/// Big-endian, with 1 for 65,536.
const PAGE_SIZE: std::ops::Range<usize> = 16..18;

impl Database {
    pub fn blob_length(&self, place: BlobPlace<'_>) -> Result<usize> {
        // SAFETY, here and below: the blob is open, and the range lies in the buffer.
        self.with_blob(place, false, |blob| Ok(unsafe { api::tgs_blob_bytes(blob) } as usize))
    }

    pub fn read_blob(&self, place: BlobPlace<'_>, offset: usize, most: usize) -> Result<Vec<u8>> {
        self.with_blob(place, false, |blob| unsafe {
            let offset = offset.min(api::tgs_blob_bytes(blob) as usize);
            let mut bytes = vec![0; most.min(api::tgs_blob_bytes(blob) as usize - offset)];
            let (into, length) = (bytes.as_mut_ptr(), bytes.len() as c_int);
            self.check(api::tgs_blob_read(blob, into, length, offset as c_int)).map(|()| bytes)
        })
    }

    pub fn write_blob(&self, place: BlobPlace<'_>, offset: usize, bytes: &[u8]) -> Result<()> {
        self.context().expects_write.set(place.schema.eq_ignore_ascii_case("main"));
        self.with_blob(place, true, |blob| unsafe {
            if offset.saturating_add(bytes.len()) > api::tgs_blob_bytes(blob) as usize {
                let why = "a write cannot pass the end of its blob";
                return Err(SqlErrorKind::Sqlite(code::ERROR).because(why));
            }
            let result =
                api::tgs_blob_write(blob, bytes.as_ptr(), bytes.len() as c_int, offset as c_int);
            // Nothing undoes the part that was written.
            self.check(result).inspect_err(|error| self.context().fail(error.clone()))
        })
    }

    fn with_blob<T>(
        &self,
        place: BlobPlace<'_>,
        writes: bool,
        body: impl FnOnce(*mut Blob) -> Result<T>,
    ) -> Result<T> {
        let (schema, table, column) =
            (c_string(place.schema)?, c_string(place.table)?, c_string(place.column)?);
        let mut blob = null_mut();
        // SAFETY: the blob is closed before this returns.
        unsafe {
            let (schema, table, column) = (schema.as_ptr(), table.as_ptr(), column.as_ptr());
            self.check(api::tgs_blob_open(
                self.raw(),
                schema,
                table,
                column,
                place.rowid,
                writes.into(),
                &mut blob,
            ))?;
            let outcome = body(blob);
            let closed = self.check(api::tgs_blob_close(blob));
            outcome.and_then(|value| closed.map(|()| value))
        }
    }

    pub fn serialize(&self, schema: &str) -> Result<Vec<u8>> {
        let mut length = -1;
        // SAFETY: the image has `length` bytes, and is ours to free.
        unsafe {
            let image = api::tgs_serialize(self.raw(), c_string(schema)?.as_ptr(), &mut length, 0);
            if image.is_null() {
                let failed = || {
                    SqlErrorKind::Sqlite(code::ERROR)
                        .because(format!("unable to serialize '{schema}'"))
                };
                return (length == 0).then(Vec::new).ok_or_else(failed);
            }
            let mut copy = std::slice::from_raw_parts(image, length as usize).to_vec();
            api::tgs_free(image.cast());
            // A temporary or attached database has the digits of its connection too.
            mark(&mut copy, self.context().hold.borrow().reviewed_stamp);
            Ok(copy)
        }
    }

    /// Replaces the main database, in one transaction.
    pub fn restore(&self, image: &[u8]) -> Result<()> {
        let mut image = Zeroizing::new(image.to_vec());
        if !image.is_empty() && !image.starts_with(b"SQLite format 3\0") {
            return Err(Error::sqlite(code::NOTADB));
        }
        // SQLite would fill the last page up with zeros.
        let page_size =
            image.get(PAGE_SIZE).map(|it| usize::from(it[0]) << 8 | usize::from(it[1]) << 16);
        if !image.len().is_multiple_of(page_size.unwrap_or(0)) {
            return Err(SqlErrorKind::Sqlite(code::CORRUPT).because("the image ends within a page"));
        }
        if self.query("PRAGMA query_only", &[])?.get(0, 0) == Some(ValueRef::Integer(1)) {
            return Err(Error::sqlite(code::READONLY));
        }
        // This SQLite could not open it in WAL mode.
        if let Some(versions @ [2, 2]) = image.get_mut(FORMAT_VERSIONS) {
            versions.fill(1);
        }
        self.context().expects_write.set(true);
        self.context().hold.borrow_mut().replacement = Some(unmark(&mut image));
        let (mut source, main, length) = (null_mut(), c"main".as_ptr(), image.len() as i64);
        // SAFETY: the source only reads the image, and is closed before that is dropped.
        unsafe {
            let mut result =
                api::tgs_open_v2(c":memory:".as_ptr(), &mut source, OPEN_FLAGS, null());
            if result == code::OK {
                result = api::tgs_deserialize(
                    source,
                    main,
                    image.as_mut_ptr(),
                    length,
                    length,
                    DESERIALIZE_READONLY,
                );
            }
            if result == code::OK {
                let backup = api::tgs_backup_init(self.raw(), main, source, main);
                result = match backup.is_null() {
                    true => api::tgs_extended_errcode(self.raw()),
                    false => {
                        api::tgs_backup_step(backup, -1);
                        api::tgs_backup_finish(backup)
                    }
                };
            }
            api::tgs_close(source);
            self.context().hold.borrow_mut().replacement = None;
            self.check(result)
        }
    }
}
