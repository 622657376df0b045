//! The volume's limits are `too_large`, and nothing is lost to them.

use crate::*;

const MIB: usize = 1 << 20;

#[track_caller]
fn assert_full(db: &Connection, sql: &str, what: &str) {
    let error = failure(db, sql);
    assert_eq!(fate(&error), (Code::TooLarge, false, false));
    assert!(error.to_string().contains(what), "{error}");
}

#[test]
fn a_transaction_that_the_volume_cannot_hold_is_refused_and_the_connection_goes_on() {
    let launch = Launch::new();
    let db = &launch.db;
    db.execute_batch("DROP TABLE t; CREATE TABLE t (v)").unwrap();
    let empty = launch.stored().len();
    assert_full(db, &fill(1_000_000, MIB), "over the limit");
    assert_eq!(launch.stored().len(), empty);
    // The pages that a large transaction overwrites take room twice until its commit.
    db.execute_batch(&fill(240, MIB)).unwrap();
    assert_full(db, "UPDATE t SET v = randomblob(length(v))", "volume");
    // The volume's other keys count too.
    for key in 0..10 {
        launch.volume.put([key], vec![1; MIB]).wait().unwrap();
    }
    assert_full(db, &fill(10, MIB), "volume");
    assert_eq!(one::<i64>(db, "SELECT count(*) FROM t"), 240);

    // Deleting is never too large, since freed pages are not stored.
    db.execute_batch(&format!("DELETE FROM t; {}", fill(10, MIB))).unwrap();
    let clone = Launch::on(launch.mesh, launch.disk, PATIENT).db;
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
fn what_the_volume_has_refused_is_not_read_back_beside_an_unread_query() {
    for write in [format!("{}; COMMIT", fill(1, MIB * 3 / 2)), fill(20, MIB)] {
        let launch = Launch::new();
        let db = &launch.db;
        launch.fill_volume();
        let mut rows = db.prepare("SELECT v FROM t").unwrap().query([]).unwrap();
        let error =
            db.execute_batch(&format!("BEGIN; PRAGMA user_version = 2; {write}")).unwrap_err();
        assert!(error.code() == Code::TooLarge && error.rolled_back(), "{error}");
        db.end(false).unwrap();
        assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(1));
        assert_eq!(one::<i64>(db, "PRAGMA user_version"), 0);
        assert_eq!(one::<i64>(db, "SELECT count(*) FROM t"), 1);
        db.execute_batch("DELETE FROM t").unwrap();
    }
}

#[test]
fn no_later_call_hides_that_the_volume_has_refused_a_transactions_pages() {
    let launch = Launch::new();
    let db = &launch.db;
    launch.fill_volume();
    db.execute_batch("CREATE TABLE b AS SELECT 'old' AS v").unwrap();
    db.execute_batch("BEGIN; UPDATE b SET v = 'new'; CREATE TABLE fresh AS SELECT 'new' AS v")
        .unwrap();
    // Their pages go to the volume once they have outgrown SQLite's cache.
    let insert = |_| db.execute("INSERT INTO b VALUES (randomblob(300000))", []).err();
    let errors = [
        (0..20).find_map(insert),
        db.execute("BEGIN", []).err(),
        db.execute("BEGIN IMMEDIATE", []).err(),
        db.read_blob(BLOB, 0, 3).err(),
        db.read_blob(BlobPlace { rowid: 8, ..BLOB }, 0, 3).err(),
        db.read_blob(BlobPlace { table: "fresh", ..BLOB }, 0, 3).err(),
        db.execute("SELECT * FROM fresh", []).err(),
        db.serialize("main").err(),
        db.execute("INSERT INTO t VALUES (2)", []).err(),
        db.execute("COMMIT", []).err(),
    ];
    for (at, error) in errors.iter().enumerate() {
        assert_eq!(error.as_ref().map(fate), Some((Code::TooLarge, false, true)), "call {at}");
    }
    assert_eq!(db.read_blob(BLOB, 0, 3).unwrap(), b"old");
    db.execute_batch("BEGIN; INSERT INTO t VALUES (4); COMMIT").unwrap();
    assert_eq!(one::<i64>(&launch.connect(), "SELECT sum(v) FROM t"), 5);
}

#[test]
fn a_write_to_a_virtual_table_that_outgrows_the_volume_says_so() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE VIRTUAL TABLE f USING fts5 (a UNINDEXED); BEGIN").unwrap();
    let error = failure(&launch.db, &fill(300, MIB).replace("INTO t", "INTO f"));
    assert!(error.code() == Code::TooLarge && error.rolled_back(), "{error}");
    launch.db.execute_batch("ROLLBACK").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM f"), 0);
}

#[test]
fn a_write_whose_rows_are_too_large_keeps_nothing() {
    for (begin, for_untrusted_sql) in [("", false), ("BEGIN", false), ("", true), ("BEGIN", true)] {
        let launch = Launch::new();
        let options = tallyguard_sqlite::ConnectionOptions {
            max_result_bytes: 1000,
            for_untrusted_sql,
            ..Default::default()
        };
        let db = Connection::open(&launch.volume, NAME.as_bytes(), options).unwrap();
        db.execute_batch(begin).unwrap();
        assert_full(&db, "SELECT zeroblob(2000) FROM t", "answer");
        let error = failure(&db, "DELETE FROM t RETURNING zeroblob(2000)");
        let is_lost = !begin.is_empty() && !for_untrusted_sql;
        assert_eq!(fate(&error), (Code::TooLarge, false, is_lost));
        assert_eq!(db.end(true).is_err(), is_lost);
        assert_eq!(one::<i64>(&launch.take_over(), "SELECT count(*) FROM t"), 1);
    }
}

#[test]
fn freed_pages_that_are_used_again_do_not_count_and_nobody_sees_them_before_the_commit() {
    let launch = Launch::new();
    let (db, other) = (&launch.db, launch.connect());
    db.execute_batch(&format!("DROP TABLE t; CREATE TABLE t (v); {}", fill(64, MIB))).unwrap();
    // Its pages are zeros too, or nearly, but they are in use.
    db.execute_batch("CREATE TABLE b AS SELECT zeroblob(5000) AS v").unwrap();
    let full = db.serialize("main").unwrap();
    db.execute_batch("DELETE FROM t").unwrap();
    let (emptied, stored) = (db.serialize("main").unwrap(), launch.stored().len());
    let assert_emptied = |db: &Connection| assert!(db.serialize("main").unwrap() == emptied);

    let earlier = launch.connect();
    earlier.execute_batch("BEGIN; SELECT * FROM t").unwrap();
    db.begin().and_then(|()| db.write_blob(BLOB, 0, &[1; 5000])).unwrap();
    db.execute_batch(&fill(64, MIB)).unwrap();
    other.execute_batch("BEGIN; SELECT * FROM t").unwrap();
    [&earlier, &launch.connect()].into_iter().for_each(assert_emptied);
    db.end(false).unwrap();
    [&earlier, &other, db, &launch.connect()].into_iter().for_each(assert_emptied);
    assert_eq!(launch.stored().len(), stored);

    // Its snapshot is from the middle of the transaction that was rolled back.
    other.execute_batch(&fill(64, MIB)).unwrap();
    assert!(one::<bool>(&other, "SELECT v = zeroblob(5000) FROM b"));
    let successor = launch.mesh.open("v", &launch.disk).unwrap();
    let db = tallyguard_sqlite::open(successor.pipelined(), NAME).unwrap();
    assert_emptied(&db);
    assert!(successor.pipelined().usage().wait().unwrap().bytes < MIB as _);

    db.restore(&full).unwrap();
    let db = tallyguard_sqlite::open(successor.pipelined(), NAME).unwrap();
    assert!(db.serialize("main").unwrap()[100..] == full[100..]);
}

#[test]
fn the_keys_of_a_long_name_do_not_fail_a_load_that_rewrites_its_rows() {
    let launch = Launch::new();
    let db = tallyguard_sqlite::open(&launch.volume, &"n".repeat(255)).unwrap();
    db.execute_batch(&format!("CREATE TABLE t (v); {}; BEGIN; {}", fill(30, MIB), fill(63, MIB)))
        .unwrap();
    db.execute_batch(
        "DELETE FROM t WHERE rowid <= 30; UPDATE t SET v = randomblob(1 << 20); COMMIT",
    )
    .unwrap();
    assert_eq!(one::<i64>(&db, "SELECT count(*) FROM t"), 63);
}
