//! The calls that `sqlite.c` exports. `tgs_NAME` is `sqlite3_NAME`.

use std::ffi::{c_char, c_int, c_uint, c_void};

pub const UTF8: u8 = 1;
/// In place of a destructor: the bytes outlive their use, or SQLite is to copy them.
pub const STATIC: isize = 0;
pub const TRANSIENT: isize = -1;

macro_rules! opaque {
    ($($name:ident)*) => {$(#[repr(C)] pub struct $name([u8; 0]);)*};
}
opaque!(Db Stmt RawValue Call Blob Backup);

pub type Text = *const c_char;
pub type Data = *mut c_void;
pub type OnRow = unsafe extern "C" fn(*mut Call, c_int, *mut *mut RawValue);
pub type OnResult = unsafe extern "C" fn(*mut Call);
pub type OnDrop = unsafe extern "C" fn(Data);
pub type OnEvent = unsafe extern "C" fn(Data) -> c_int;
pub type OnAuthorize = unsafe extern "C" fn(Data, c_int, Text, Text, Text, Text) -> c_int;
pub type OnCompare = unsafe extern "C" fn(Data, c_int, *const u8, c_int, *const u8) -> c_int;

/// Both are given the authorizer's data, and an index's name. `refuse` is also told if that is an FTS table's.
#[repr(C)]
pub struct IndexGuard {
    pub is_set_aside: unsafe extern "C" fn(Data, Text) -> c_int,
    pub refuse: unsafe extern "C" fn(Data, Text, c_int),
}

unsafe extern "C" {
    pub fn tgs_set_up(default_vfs: Data) -> c_int;
    pub fn tgs_is_in_child() -> c_int;
    pub fn tgs_roll_back(db: *mut Db);
    pub fn tgs_finish_rollbacks(db: *mut Db);
    pub fn tgs_show_busy_timeout(db: *mut Db, ms: c_int);
    pub fn tgs_shown_busy_timeout(db: *mut Db) -> c_int;
    pub fn tgs_writes_main(statement: *mut Stmt) -> c_int;
    pub fn tgs_changes_setting(db: *mut Db, pragma: Text, value: Text) -> c_int;
    pub fn tgs_has_deleted_and_shrunk(db: *mut Db) -> c_int;
    pub fn tgs_schema_version(db: *mut Db) -> c_int;
    pub fn tgs_guard_indexes(db: *mut Db, guard: &'static IndexGuard) -> c_int;
    pub fn tgs_next_computed_index(db: *mut Db, at: *mut Data) -> Text;
    pub fn tgs_has_name(db: *mut Db, name: Text) -> c_int;
    pub fn tgs_forget_schema(db: *mut Db);
    pub fn tgs_authorize_whole_index(
        db: *mut Db,
        action: c_int,
        first: Text,
        second: Text,
        schema: Text,
    ) -> c_int;
    pub fn tgs_prepare_index_job(
        db: *mut Db,
        name: Text,
        job: c_int,
        made: *mut *mut Stmt,
    ) -> c_int;
    pub fn tgs_stand_ins(statement: *mut Stmt) -> std::ffi::c_uint;
    pub fn tgs_real_to_text(real: f64, digits: c_int, into: *mut u8, room: c_int) -> Text;
    pub fn tgs_float_digits(db: *mut Db) -> c_int;
    pub fn tgs_set_float_digits(db: *mut Db, digits: c_int);
    pub fn tgs_set_query_only(db: *mut Db, is_on: c_int) -> c_int;
    pub fn tgs_defer_keys(db: *mut Db, is_on: c_int) -> c_int;
    pub fn tgs_prefer_built_in(db: *mut Db, is_on: c_int);
    pub fn tgs_set_changes(db: *mut Db, last: i64, total: i64);

    pub fn tgs_libversion() -> Text;
    pub fn tgs_txn_state(db: *mut Db, schema: Text) -> c_int;
    pub fn tgs_complete(sql: Text) -> c_int;
    pub fn tgs_errstr(code: c_int) -> Text;
    pub fn tgs_free(memory: Data);
    pub fn tgs_vfs_register(vfs: Data, is_default: c_int) -> c_int;
    pub fn tgs_vfs_unregister(vfs: Data) -> c_int;

    pub fn tgs_open_v2(name: Text, db: *mut *mut Db, flags: c_int, vfs: Text) -> c_int;
    pub fn tgs_close(db: *mut Db) -> c_int;
    pub fn tgs_db_config(db: *mut Db, op: c_int, ...) -> c_int;
    pub fn tgs_limit(db: *mut Db, id: c_int, value: c_int) -> c_int;
    pub fn tgs_errmsg(db: *mut Db) -> Text;
    pub fn tgs_extended_errcode(db: *mut Db) -> c_int;
    pub fn tgs_get_autocommit(db: *mut Db) -> c_int;
    pub fn tgs_changes64(db: *mut Db) -> i64;
    pub fn tgs_total_changes64(db: *mut Db) -> i64;
    pub fn tgs_last_insert_rowid(db: *mut Db) -> i64;
    pub fn tgs_set_last_insert_rowid(db: *mut Db, rowid: i64);
    pub fn tgs_interrupt(db: *mut Db);
    pub fn tgs_commit_hook(db: *mut Db, hook: OnEvent, data: Data) -> Data;
    pub fn tgs_progress_handler(db: *mut Db, steps: c_int, hook: OnEvent, data: Data);
    pub fn tgs_set_authorizer(db: *mut Db, hook: OnAuthorize, data: Data) -> c_int;

    pub fn tgs_prepare_v3(
        db: *mut Db,
        sql: Text,
        length: c_int,
        flags: c_uint,
        made: *mut *mut Stmt,
        rest: *mut Text,
    ) -> c_int;
    pub fn tgs_step(statement: *mut Stmt) -> c_int;
    pub fn tgs_reset(statement: *mut Stmt) -> c_int;
    pub fn tgs_finalize(statement: *mut Stmt) -> c_int;
    pub fn tgs_stmt_readonly(statement: *mut Stmt) -> c_int;
    pub fn tgs_stmt_status(statement: *mut Stmt, op: c_int, reset: c_int) -> c_int;
    pub fn tgs_bind_parameter_count(statement: *mut Stmt) -> c_int;
    pub fn tgs_clear_bindings(statement: *mut Stmt) -> c_int;
    pub fn tgs_bind_null(statement: *mut Stmt, at: c_int) -> c_int;
    pub fn tgs_bind_int64(statement: *mut Stmt, at: c_int, value: i64) -> c_int;
    pub fn tgs_bind_double(statement: *mut Stmt, at: c_int, value: f64) -> c_int;
    pub fn tgs_bind_text64(
        statement: *mut Stmt,
        at: c_int,
        text: *const u8,
        length: u64,
        free: isize,
        encoding: u8,
    ) -> c_int;
    pub fn tgs_bind_blob64(
        statement: *mut Stmt,
        at: c_int,
        bytes: *const u8,
        length: u64,
        free: isize,
    ) -> c_int;
    pub fn tgs_column_count(statement: *mut Stmt) -> c_int;
    pub fn tgs_column_name(statement: *mut Stmt, at: c_int) -> Text;
    pub fn tgs_column_decltype(statement: *mut Stmt, at: c_int) -> Text;
    pub fn tgs_column_value(statement: *mut Stmt, at: c_int) -> *mut RawValue;

    pub fn tgs_value_type(value: *mut RawValue) -> c_int;
    pub fn tgs_value_int64(value: *mut RawValue) -> i64;
    pub fn tgs_value_double(value: *mut RawValue) -> f64;
    pub fn tgs_value_text(value: *mut RawValue) -> *const u8;
    pub fn tgs_value_blob(value: *mut RawValue) -> *const u8;
    pub fn tgs_value_bytes(value: *mut RawValue) -> c_int;

    pub fn tgs_create_function_v2(
        db: *mut Db,
        name: Text,
        arity: c_int,
        flags: c_int,
        data: Data,
        scalar: Option<OnRow>,
        step: Option<OnRow>,
        finish: Option<OnResult>,
        drop: Option<OnDrop>,
    ) -> c_int;
    pub fn tgs_create_window_function(
        db: *mut Db,
        name: Text,
        arity: c_int,
        flags: c_int,
        data: Data,
        step: OnRow,
        finish: OnResult,
        value: OnResult,
        inverse: OnRow,
        drop: OnDrop,
    ) -> c_int;
    pub fn tgs_create_collation_v2(
        db: *mut Db,
        name: Text,
        encoding: c_int,
        data: Data,
        compare: Option<OnCompare>,
        drop: Option<OnDrop>,
    ) -> c_int;
    pub fn tgs_user_data(call: *mut Call) -> Data;
    pub fn tgs_aggregate_context(call: *mut Call, size: c_int) -> Data;
    pub fn tgs_result_null(call: *mut Call);
    pub fn tgs_result_int64(call: *mut Call, value: i64);
    pub fn tgs_result_double(call: *mut Call, value: f64);
    pub fn tgs_result_text64(
        call: *mut Call,
        text: *const u8,
        length: u64,
        free: isize,
        encoding: u8,
    );
    pub fn tgs_result_blob64(call: *mut Call, bytes: *const u8, length: u64, free: isize);
    pub fn tgs_result_error(call: *mut Call, message: *const u8, length: c_int);

    pub fn tgs_blob_open(
        db: *mut Db,
        schema: Text,
        table: Text,
        column: Text,
        row: i64,
        writes: c_int,
        made: *mut *mut Blob,
    ) -> c_int;
    pub fn tgs_blob_bytes(blob: *mut Blob) -> c_int;
    pub fn tgs_blob_read(blob: *mut Blob, into: *mut u8, length: c_int, offset: c_int) -> c_int;
    pub fn tgs_blob_write(blob: *mut Blob, from: *const u8, length: c_int, offset: c_int) -> c_int;
    pub fn tgs_blob_close(blob: *mut Blob) -> c_int;
    pub fn tgs_serialize(db: *mut Db, schema: Text, length: *mut i64, flags: c_uint) -> *mut u8;
    pub fn tgs_deserialize(
        db: *mut Db,
        schema: Text,
        image: *mut u8,
        length: i64,
        room: i64,
        flags: c_uint,
    ) -> c_int;
    pub fn tgs_backup_init(
        to: *mut Db,
        to_schema: Text,
        from: *mut Db,
        from_schema: Text,
    ) -> *mut Backup;
    pub fn tgs_backup_step(backup: *mut Backup, pages: c_int) -> c_int;
    pub fn tgs_backup_finish(backup: *mut Backup) -> c_int;
}
