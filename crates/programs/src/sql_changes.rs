//! SQL's `changes()`, as it would be without the savepoints that `sql` puts round each write.
//!
//! FTS empties its buffer at a savepoint, with statements that overwrite SQLite's own count.

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use std::cell::Cell;

/// It has no rowid, so that the last inserted one stays.
const SCRATCH: &str = r#"CREATE TABLE main."tallyguard's count" (k PRIMARY KEY) WITHOUT ROWID"#;
/// Changes one row `?1` times.
const REPEAT: &str = r#"WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?1)
    REPLACE INTO main."tallyguard's count" SELECT 0 FROM n"#;

scoped_tls::scoped_thread_local!(static CONNECTION: Connection);

thread_local! {
    /// SQLite's two counts after the last savepoint, and the true one for as long as those stand.
    static KEPT: Cell<Option<([u64; 2], u64)>> = const { Cell::new(None) };
    /// The part of SQLite's total that `restore` has added.
    static ADDED: Cell<u64> = const { Cell::new(0) };
}

pub fn install(db: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    let changes = |_: &mut Context| Ok(CONNECTION.with(count) as i64);
    db.create_scalar_function("changes", 0, flags, changes)?;
    let total =
        |_: &mut Context| Ok((CONNECTION.with(Connection::total_changes) - ADDED.get()) as i64);
    db.create_scalar_function("total_changes", 0, flags, total)
}

/// Runs `request`, whose statements may call `changes()`.
pub fn serving<T>(db: &Connection, request: impl FnOnce() -> T) -> T {
    set_count(db, count(db));
    CONNECTION.set(db, request)
}

/// Puts SQLite's own count right before the write `sql`, unless nothing could ask for it. A kept one
/// would not do, since each trigger has a count of its own, and a function is not told its caller.
pub fn restore(db: &Connection, sql: &str) -> rusqlite::Result<()> {
    let count = count(db);
    if count == db.changes() || !(may_call(sql) || may_schema_call(db)?) {
        return Ok(());
    }
    // SQLite has no call that sets the count, but a rollback leaves it.
    db.execute_batch(&format!("SAVEPOINT count; {SCRATCH}"))?;
    db.execute(REPEAT, [count as i64])?;
    ADDED.set(ADDED.get() + count);
    db.execute_batch("ROLLBACK TO count; RELEASE count")
}

/// A trigger, a view, a check or a column's default may call `changes()`.
fn may_schema_call(db: &Connection) -> rusqlite::Result<bool> {
    let mut names = db.prepare_cached("SELECT name FROM pragma_database_list")?;
    for name in names.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?.replace('"', "\"\"");
        let mut texts = db.prepare_cached(&format!(
            r#"SELECT sql FROM "{name}".sqlite_schema WHERE sql NOT NULL"#
        ))?;
        for text in texts.query_map([], |row| row.get::<_, String>(0))? {
            if may_call(&text?) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn may_call(sql: &str) -> bool {
    sql.to_ascii_lowercase().split("changes").skip(1).any(may_end_call)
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
