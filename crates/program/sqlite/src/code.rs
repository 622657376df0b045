//! SQLite's result codes.

pub const OK: i32 = 0;
pub const ERROR: i32 = 1;
pub const BUSY: i32 = 5;
pub const NOMEM: i32 = 7;
pub const READONLY: i32 = 8;
pub const INTERRUPT: i32 = 9;
pub const IOERR: i32 = 10;
pub const CORRUPT: i32 = 11;
pub const NOTFOUND: i32 = 12;
pub const FULL: i32 = 13;
pub const CANTOPEN: i32 = 14;
pub const TOOBIG: i32 = 18;
pub const CONSTRAINT: i32 = 19;
pub const MISMATCH: i32 = 20;
pub const MISUSE: i32 = 21;
pub const RANGE: i32 = 25;
pub const NOTADB: i32 = 26;
pub const ROW: i32 = 100;
pub const DONE: i32 = 101;
pub const ABORT_ROLLBACK: i32 = 516;
pub const BUSY_SNAPSHOT: i32 = 517;
pub const IOERR_SHORT_READ: i32 = 522;
