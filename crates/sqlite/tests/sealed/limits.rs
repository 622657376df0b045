//! The volume's limits are SQLite's "database or disk is full", and nothing is lost to them.

use crate::*;

const MIB: usize = 1 << 20;

#[track_caller]
fn assert_full(db: &Connection, sql: &str, what: &str) {
    let error = db.execute_batch(sql).unwrap_err();
    assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::DiskFull));
    let error = Error::from(error);
    assert!(error.code() == Code::TooLarge && error.to_string().contains(what), "{error}");
}

#[test]
fn a_transaction_or_a_database_that_is_too_large_is_refused_and_the_connection_goes_on() {
    let launch = Launch::new();
    let db = &launch.db;
    db.execute_batch("DROP TABLE t; CREATE TABLE t (v)").unwrap();
    let empty = launch.stored().len();
    assert_full(db, &fill(1_000_000, MIB), "over the limit");
    assert_eq!(launch.stored().len(), empty);
    // What a transaction appends has no limit of its own, unlike what it overwrites.
    db.execute_batch(&fill(240, MIB)).unwrap();
    assert_full(db, "UPDATE t SET v = randomblob(length(v))", "transaction");
    // The volume's other keys count too.
    for key in 0..10 {
        launch.volume.put([key], vec![1; MIB]).wait().unwrap();
    }
    assert_full(db, &fill(10, MIB), "volume");
    assert_eq!(one::<i64>(db, "SELECT count(*) FROM t"), 240);

    // Deleting is never too large, since freed pages are not stored.
    db.execute_batch(&format!("DELETE FROM t; {}", fill(10, MIB))).unwrap();
    let clone = launch.take_over();
    assert_eq!(one::<i64>(&clone, "SELECT count(*) FROM t"), 10);
    assert_intact(&clone);
}

#[test]
fn a_query_whose_temporary_file_is_too_large_fails_its_transaction_and_says_so() {
    let launch = Launch::new();
    launch.db.execute_batch("BEGIN; DELETE FROM t").unwrap();
    let sort = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200)
        SELECT zeroblob(1000000 + i) FROM n, sqlite_schema WHERE name = 't' ORDER BY -i";
    for sql in [sort, "INSERT INTO t VALUES (2)", "COMMIT"] {
        let error = failure(&launch.db, sql);
        assert!(error.code() == Code::TooLarge && error.rolled_back(), "{sql}: {error}");
    }
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1);
}

#[test]
fn what_the_volume_has_refused_is_not_read_back_beside_an_unfinished_query() {
    for write in [format!("{}; COMMIT", fill(1, MIB * 3 / 2)), fill(20, MIB)] {
        let launch = Launch::new();
        let db = &launch.db;
        for key in 0..255 {
            launch.volume.put([key], vec![1; MIB]).wait().unwrap();
        }
        let mut query = db.prepare("SELECT v FROM t").unwrap();
        let mut rows = query.raw_query();
        rows.next().unwrap();
        let refused = db.execute_batch(&format!("BEGIN; PRAGMA user_version = 2; {write}"));
        let error = Error::from(refused.unwrap_err());
        assert!(error.code() == Code::TooLarge && error.rolled_back(), "{error}");
        let _ = db.execute_batch("ROLLBACK");
        for sql in ["PRAGMA user_version", "SELECT v FROM t", "BEGIN IMMEDIATE"] {
            assert_refused(failure(db, sql), "reset it");
        }
        drop(rows);
        assert_eq!(one::<i64>(db, "PRAGMA user_version"), 0);
        db.execute_batch("DELETE FROM t").unwrap();
    }
}

#[test]
fn begin_does_not_hide_that_a_transaction_was_refused_after_its_last_statement() {
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        let launch = Launch::new();
        let db = &launch.db;
        for key in 0..255 {
            launch.volume.put([key], vec![1; MIB]).wait().unwrap();
        }
        db.execute_batch("CREATE TABLE scans (image); BEGIN; DELETE FROM t").unwrap();
        // The seventh fills what is sent ahead, and that happens once it has ended.
        for _ in 0..7 {
            db.execute_batch("INSERT INTO scans (image) VALUES (randomblob(300000))").unwrap();
        }
        for sql in [begin, "INSERT INTO t VALUES (2)", "COMMIT"] {
            let error = failure(db, sql);
            assert!(error.code() == Code::TooLarge && error.rolled_back(), "{sql}: {error}");
        }
        db.execute_batch("BEGIN; INSERT INTO t VALUES (4); COMMIT").unwrap();
        assert_eq!(one::<i64>(&launch.connect(), "SELECT sum(v) FROM t"), 5);
    }
}

#[test]
fn nor_does_a_blob_a_backup_or_a_missing_table() {
    fn blob(db: &Connection, table: &str, row: i64) -> rusqlite::Result<()> {
        db.blob_open("main", table, "image", row, true).map(drop)
    }
    let calls: [fn(&Connection) -> rusqlite::Result<()>; 5] = [
        |db| blob(db, "scans", 1),
        |db| blob(db, "scans", 8),
        |db| blob(db, "fresh", 1),
        |db| db.execute_batch("SELECT * FROM fresh"),
        |db| {
            let mut copy = Connection::open_in_memory()?;
            rusqlite::backup::Backup::new(db, &mut copy)?.step(-1).map(drop)
        },
    ];
    let launch = Launch::new();
    let db = &launch.db;
    for key in 0..255 {
        launch.volume.put([key], vec![1; MIB]).wait().unwrap();
    }
    db.execute_batch("CREATE TABLE scans AS SELECT 'old' AS image").unwrap();
    for beside_query in [false, true] {
        // Beside a query, SQLite reports a missing table with no call to the VFS.
        for (at, call) in calls.iter().enumerate().filter(|it| !beside_query || it.0 < 2) {
            let mut query = db.prepare("SELECT v FROM t").unwrap();
            let mut rows = query.raw_query();
            db.execute_batch("BEGIN; UPDATE scans SET image = 'new'").unwrap();
            if beside_query {
                rows.next().unwrap();
            } else {
                db.execute_batch("CREATE TABLE fresh AS SELECT 'new' AS image").unwrap();
            }
            for _ in 0..7 {
                db.execute_batch("INSERT INTO scans VALUES (randomblob(300000))").unwrap();
            }
            let error = Error::from(call(db).expect_err(&format!("call {at}")));
            assert!(error.code() == Code::TooLarge && error.rolled_back(), "call {at}: {error}");
            drop(rows);
            db.execute_batch("ROLLBACK").unwrap();
            blob(db, "scans", 1).unwrap();
        }
    }
}
