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
    let changes = |_: &mut Context| CONNECTION.with(count_in_statement).map(|count| count as i64);
    db.create_scalar_function("changes", 0, flags, changes)
}

/// Runs `request`, whose statements may call `changes()`.
pub fn serving<T>(db: &Connection, request: impl FnOnce() -> T) -> T {
    set_count(db, count(db));
    CONNECTION.set(db, request)
}

/// After each trigger SQLite goes back to its own count, but only the total shows that one has run.
fn count_in_statement(db: &Connection) -> rusqlite::Result<u64> {
    match KEPT.get() {
        Some(([own, _], kept)) if own == db.changes() && kept != count(db) => {
            Ok(if may_trigger_ask(db)? { own } else { kept })
        }
        _ => Ok(count(db)),
    }
}

/// A trigger that calls `changes()` must get the count of its own last statement.
fn may_trigger_ask(db: &Connection) -> rusqlite::Result<bool> {
    let mut names = db.prepare_cached("SELECT name FROM pragma_database_list")?;
    for name in names.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?.replace('"', "\"\"");
        let mut texts = db.prepare_cached(&format!(
            r#"SELECT lower(sql) FROM "{name}".sqlite_schema WHERE type IN ('trigger', 'view')"#
        ))?;
        for text in texts.query_map([], |row| row.get::<_, String>(0))? {
            if text?.split("changes").skip(1).any(may_end_call) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether `rest` may start with an empty list of arguments, or with a comment that hides one.
fn may_end_call(rest: &str) -> bool {
    let is_skipped = |mark: char| mark.is_whitespace() || "\u{feff}\"`](".contains(mark);
    rest.trim_start_matches(is_skipped).starts_with([')', '*', '/', '-'])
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
