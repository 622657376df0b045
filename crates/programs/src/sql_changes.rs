//! SQL's `changes()`, as it would be without the savepoints that `sql` puts round each write.
//!
//! FTS empties its buffer at a savepoint, with statements that overwrite SQLite's own count.

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use std::cell::Cell;

scoped_tls::scoped_thread_local!(static CONNECTION: Connection);

thread_local! {
    /// SQLite's two counts after the last savepoint, and the true one for as long as those stand.
    static KEPT: Cell<Option<([u64; 2], u64)>> = const { Cell::new(None) };
}

pub fn install(db: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    let changes = |_: &mut Context| Ok(CONNECTION.with(count) as i64);
    db.create_scalar_function("changes", 0, flags, changes)
}

/// Runs `request`, whose statements may call `changes()`.
pub fn serving<T>(db: &Connection, request: impl FnOnce() -> T) -> T {
    CONNECTION.set(db, request)
}

pub fn count(db: &Connection) -> u64 {
    KEPT.get().filter(|(counts, _)| *counts == own_counts(db)).map_or(db.changes(), |(_, it)| it)
}

/// Makes `changes()` give `count`, until another statement or a trigger's has changed rows.
pub fn set_count(db: &Connection, count: u64) {
    KEPT.set(Some((own_counts(db), count)));
}

fn own_counts(db: &Connection) -> [u64; 2] {
    [db.changes(), db.total_changes()]
}
