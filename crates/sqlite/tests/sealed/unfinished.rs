//! Calls beside a statement or a blob that is unfinished.

use crate::*;
use rusqlite::functions::{Context, FunctionFlags};
use std::cell::RefCell;

/// Steps `sql` once, and leaves it so for ever.
pub fn leave_unfinished(db: &Connection, sql: &str) -> rusqlite::Result<()> {
    let mut statement = db.prepare(sql)?;
    let mut rows = statement.raw_query();
    let stepped = rows.next().map(|row| assert!(row.is_some(), "{sql}"));
    std::mem::forget(rows);
    std::mem::forget(statement);
    stepped
}

#[test]
fn a_write_is_refused_beside_an_unfinished_one_that_holds_no_lock() {
    for (before, unfinished, after) in [
        ("", "PRAGMA journal_mode = WAL", ""),
        ("BEGIN", "UPDATE t SET v = 2 RETURNING v", "ROLLBACK"),
        ("CREATE TEMP TABLE jobs AS SELECT 1 AS v", "DELETE FROM jobs RETURNING v", ""),
    ] {
        let launch = Launch::new();
        launch.db.execute_batch(before).unwrap();
        leave_unfinished(&launch.db, unfinished).unwrap();
        launch.db.execute_batch(after).unwrap();
        assert_refused(failure(&launch.db, "DELETE FROM t"), "has not finished");
    }
}

#[test]
fn a_write_is_refused_if_its_function_leaves_another_unfinished() {
    thread_local!(static DB: RefCell<Option<Connection>> = const { RefCell::new(None) });
    let blob = |db: &Connection| db.blob_open("main", "b", "v", 1, false).map(std::mem::forget);
    let vacuum = |db: &Connection| leave_unfinished(db, "PRAGMA incremental_vacuum");
    for leave in [blob, vacuum] {
        let launch = Launch::new();
        let free_pages = format!("{}; DELETE FROM t WHERE v > 1", fill(20, 4000));
        let schema =
            "PRAGMA auto_vacuum = INCREMENTAL; VACUUM; CREATE TABLE b AS SELECT x'00' AS v";
        launch.db.execute_batch(&format!("{schema}; {free_pages}")).unwrap();
        let note = move |_: &mut Context| {
            let _ = DB.with_borrow(|db| leave(db.as_ref().unwrap()));
            Ok(true)
        };
        let db = launch.connect();
        db.create_scalar_function("note", 0, FunctionFlags::SQLITE_UTF8, note).unwrap();
        DB.set(Some(db));
        let error =
            DB.with_borrow(|db| failure(db.as_ref().unwrap(), "DELETE FROM t WHERE note()"));
        assert_refused(error, "BEGIN and COMMIT");
        assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 1);
    }
}

#[test]
fn a_virtual_table_gives_no_old_row_from_the_nodes_that_a_query_holds() {
    let schema = "CREATE VIRTUAL TABLE r USING rtree (id, low, high);
        INSERT INTO r VALUES (1, 0, 10), (2, 20, 30), (3, 40, 50)";
    let launch = Launch::new();
    launch.db.execute_batch(schema).unwrap();
    leave_unfinished(&launch.db, "SELECT id FROM r").unwrap();
    launch.connect().execute_batch("DELETE FROM r WHERE id = 2").unwrap();
    let search = "SELECT id FROM r WHERE low <= 25 AND high >= 25";
    assert_refused(failure(&launch.db, search), "an old state");
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);
}

#[test]
fn a_blob_for_reading_holds_up_no_writer_after_a_write_that_was_busy() {
    let launch = Launch::new();
    let (reader, writer) = (&launch.db, launch.connect());
    reader.execute_batch("CREATE TABLE b AS SELECT x'00' AS v").unwrap();
    [reader, &writer].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    reader.execute_batch("DELETE FROM t").unwrap_err();
    writer.execute_batch("COMMIT").unwrap();
    let _blob = reader.blob_open("main", "b", "v", 1, true).unwrap();
    writer.execute_batch("DELETE FROM t").unwrap();
}
