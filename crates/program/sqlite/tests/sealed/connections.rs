//! Many connections to one database: they take turns, and show nothing that is unacked.

use crate::*;
use std::sync::{Arc, Mutex};

#[test]
fn threads_with_a_connection_each_lose_no_update() {
    let launch = Launch::new();
    std::thread::scope(|scope| {
        for db in [(); 4].map(|()| launch.connect()) {
            scope.spawn(move || {
                db.busy_timeout(Duration::from_secs(120)).unwrap();
                for _ in 0..50 {
                    db.execute_batch("BEGIN IMMEDIATE").unwrap();
                    let seen: i64 = one(&db, "SELECT v FROM t");
                    db.execute("UPDATE t SET v = ?", [seen + 1]).unwrap();
                    db.execute_batch("COMMIT").unwrap();
                    assert!(one::<i64>(&db, "SELECT v FROM t") > seen);
                }
            });
        }
    });
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 201);
}

#[test]
fn a_reader_keeps_its_snapshot_and_holds_up_no_writer() {
    let launch = Launch::new();
    let (reader, writer, late) = (&launch.db, launch.connect(), launch.connect());
    [&writer, &late].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    // The reader's cache is too small to keep what it has seen.
    reader.execute_batch(&format!("{}; PRAGMA cache_size = 2", fill(500, 1000))).unwrap();
    let digest = "SELECT count(*) || max(hex(v)) || min(hex(v)) FROM t";
    reader.execute_batch("BEGIN").unwrap();
    let before: String = one(reader, digest);

    writer.execute_batch("BEGIN; DELETE FROM t WHERE v <> 1").unwrap();
    assert!(failure(&late, "BEGIN IMMEDIATE").is_busy());
    assert_eq!(one::<String>(&late, digest), before);
    writer.execute_batch("COMMIT; VACUUM").unwrap();
    // These blocks are sent ahead, over those that the file had before it shrank.
    writer.execute_batch(&format!("BEGIN; {}", fill(6000, 1000))).unwrap();
    assert_eq!(one::<i64>(&late, "SELECT count(*) FROM t"), 1);
    assert_eq!(one::<String>(reader, digest), before);
    assert_intact(reader);

    writer.execute_batch("ROLLBACK").unwrap();
    assert!(failure(reader, "DELETE FROM t").is_busy());
    reader.execute_batch("COMMIT").unwrap();
    assert_eq!(one::<i64>(reader, "SELECT count(*) FROM t"), 1);
}

/// Runs `sql` after `begin`, once another connection has committed `unacked` and the disk has stopped.
/// The mesh still answers. Gives the error, and the values that `sql` showed to `spy`.
fn run_behind(unacked: &str, begin: &str, sql: &str) -> (Launch, Error, Vec<i64>) {
    let schema = "CREATE TABLE counts (name PRIMARY KEY, n NOT NULL, spare, low CHECK (low < 5));
        INSERT INTO counts VALUES ('a', 0, NULL, 4); CREATE TABLE apart AS SELECT 0 AS v";
    let launch = Launch::with_schema(TIMEOUT, schema);
    let (second, spied) = (launch.connect(), Arc::new(Mutex::new(Vec::new())));
    let list = spied.clone();
    let spy = move |arguments: &[tallyguard_sqlite::ValueRef]| {
        i64::column_result(arguments[0]).inspect(|value| list.lock().unwrap().push(*value))
    };
    second.create_scalar_function("spy", 1, false, spy).unwrap();
    assert_intact(&second);
    second.execute_batch(&format!("CREATE TEMP TABLE hot (v); {begin}")).unwrap();

    let stopped = launch.disk.files();
    let _unacked = transact(&launch.db, |tx| tx.execute_batch(unacked));
    let error = failure(&second, sql);
    drop(stopped);
    second.end(false).unwrap();
    let spied = spied.lock().unwrap().clone();
    (Launch { db: second, ..launch }, error, spied)
}

const ADD: &str = "UPDATE counts SET n = n + 1, spare = 7 WHERE name = 'a'";

#[test]
fn an_update_waits_if_an_unacked_commit_could_have_decided_how_it_ends() {
    let and_then = |sql| format!("{ADD}; {sql}");
    let cases = [
        (ADD, "UPDATE counts SET n = 5 WHERE name = 'a' AND n = 1"),
        (ADD, "UPDATE counts SET n = spare WHERE name = 'a'"),
        (ADD, "UPDATE counts SET n = n + spare WHERE name = 'a'"),
        (ADD, "UPDATE counts SET low = 5 - n WHERE name = 'a'"),
        (ADD, "UPDATE counts SET n = spy(n) WHERE name = 'a'"),
        (ADD, "UPDATE counts SET n = n WHERE rowid = 1 RETURNING n"),
        (ADD, "UPDATE counts SET n = n + NULL WHERE name = 'a'"),
        ("INSERT INTO counts VALUES ('b', 0, 0, 0)", "UPDATE counts SET n = 1 WHERE name = 'b'"),
        (
            "UPDATE counts SET name = 'b' WHERE rowid = 1",
            "UPDATE counts SET n = 1 WHERE name = 'b'",
        ),
        ("UPDATE counts SET rowid = 2 WHERE rowid = 1", "UPDATE counts SET n = 1 WHERE rowid = 2"),
        (&and_then("UPDATE counts SET rowid = 2"), "UPDATE counts SET n = 1 WHERE rowid = 2"),
        (
            &format!("INSERT INTO counts VALUES ('b', 0, 0, 0); {ADD}"),
            "UPDATE counts SET n = 1 WHERE rowid = 2",
        ),
    ];
    each(cases, |(unacked, sql)| {
        assert_eq!(fate(&run_behind(unacked, "BEGIN", sql).1), ROLLED_BACK, "{sql}");
    });
}

#[test]
fn no_error_count_or_function_shows_a_commit_before_its_ack() {
    let cases = [
        ("", "SELECT v FROM t", UNTOUCHED),
        ("", "SELECT spy(v) FROM t", UNTOUCHED),
        // That this one answered would show a host which table the commit has changed.
        ("", "SELECT v FROM apart", UNTOUCHED),
        ("", "INSERT INTO t VALUES (2)", IN_DOUBT),
        ("", "DELETE FROM t WHERE v = 2 AND v - 2", IN_DOUBT),
        ("", "UPDATE t SET v = spy(v)", IN_DOUBT),
        ("BEGIN", "INSERT INTO hot SELECT v FROM t", ROLLED_BACK),
        ("BEGIN", "DELETE FROM t WHERE v = 2", ROLLED_BACK),
        ("BEGIN", "UPDATE apart SET v = 1", ROLLED_BACK),
        ("BEGIN", "INSERT INTO apart SELECT v FROM t RETURNING v", ROLLED_BACK),
    ];
    each(cases, |(begin, sql, expected)| {
        let (launch, error, spied) = run_behind("INSERT INTO t VALUES (2)", begin, sql);
        assert_eq!((fate(&error), spied), (expected, vec![]), "{sql}");
        assert!(!format!("{error:?}").contains("UNIQUE"), "{error:?}");
        assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3, "{sql}");
        assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM hot"), 0, "{sql}");
    });
}

#[test]
fn a_call_beside_the_unread_rows_of_a_query_misses_no_commit() {
    for (table, row, query) in [
        ("TABLE f (v)", "'word'", "SELECT v FROM f"),
        ("VIRTUAL TABLE f USING fts5 (v)", "'word'", "SELECT v FROM f WHERE f MATCH 'word'"),
        ("VIRTUAL TABLE f USING fts4 (v)", "'word'", "SELECT v FROM f WHERE f MATCH 'word'"),
        (
            "VIRTUAL TABLE f USING rtree (id, low, high)",
            "i, i, i",
            "SELECT id FROM f WHERE low > 0",
        ),
    ] {
        let launch = Launch::new();
        let filled = fill(2000, 9).replace("t SELECT randomblob(9)", &format!("f SELECT {row}"));
        let set_up = format!("CREATE {table}; {filled}; CREATE TABLE b AS SELECT 'secret' AS v");
        launch.db.execute_batch(&set_up).unwrap();
        let mut query = launch.db.prepare(query).unwrap();
        let mut rows = query.query([]).unwrap();
        rows.next().unwrap();
        assert_eq!(launch.db.read_blob(BLOB, 0, 9).unwrap(), b"secret");
        launch.connect().execute_batch("DELETE FROM f; UPDATE b SET v = 'new'").unwrap();

        assert_eq!(query.exists([]), Ok(false), "{table}");
        assert_eq!(launch.db.read_blob(BLOB, 0, 9).unwrap(), b"new");
        assert!(!contains(&launch.db.serialize("main").unwrap(), "secret"));
        assert_eq!(rows.mapped(|_| Ok::<_, Error>(())).count(), 1999, "{table}");
    }
}

#[test]
fn a_serialization_shows_one_state_while_another_connection_commits() {
    let launch = Launch::new();
    launch.db.execute_batch(&fill(2000, 1000)).unwrap();
    std::thread::scope(|scope| {
        let rewrite = "UPDATE t SET v = randomblob(1000) WHERE rowid % 50 = 0";
        let writer =
            scope.spawn(|| (0..60).for_each(|_| launch.db.execute_batch(rewrite).unwrap()));
        let copy = tallyguard_sqlite::open(&launch.volume, "copy").unwrap();
        loop {
            // It is that connection's first call.
            copy.restore(&launch.connect().serialize("main").unwrap()).unwrap();
            assert_intact(&copy);
            if writer.is_finished() {
                break;
            }
        }
    });
}

#[test]
fn a_call_that_was_busy_or_has_only_read_holds_up_no_writer() {
    let launch =
        Launch::with_schema(Duration::from_secs(60), "CREATE TABLE b AS SELECT x'00' AS v");
    let (reader, writer) = (&launch.db, launch.connect());
    [reader, &writer].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert!(failure(reader, "DELETE FROM t").is_busy());
    reader.execute_batch("CREATE TEMP TABLE own (v); BEGIN").unwrap();
    assert!(failure(reader, "DELETE FROM t").is_busy() && !reader.is_transaction_failed());
    writer.execute_batch("COMMIT").unwrap();
    reader.execute_batch("INSERT INTO own SELECT v FROM t").unwrap();
    reader.read_blob(BLOB, 0, 1).unwrap();
    writer.execute_batch("DELETE FROM t").unwrap();
}

#[test]
fn begin_takes_the_lock_at_its_first_statement_even_if_that_only_reads() {
    let launch = Launch::new();
    let other = launch.connect();
    other.execute_batch("PRAGMA busy_timeout = 30").unwrap();
    launch.db.begin().unwrap();
    other.execute_batch("INSERT INTO t VALUES (2)").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
    assert!(failure(&other, "INSERT INTO t VALUES (4)").is_busy());
    launch.db.execute_batch("INSERT INTO t VALUES (8); COMMIT").unwrap();
    assert_eq!(one::<i64>(&other, "SELECT sum(v) FROM t"), 11);
}

#[test]
fn threads_that_share_a_connection_lose_no_update() {
    let launch = Launch::new();
    launch.db.busy_timeout(Duration::from_secs(120)).unwrap();
    let add =
        |tx: &Connection| tx.execute("UPDATE t SET v = ?", [one::<i64>(tx, "SELECT v FROM t") + 1]);
    each(0..8, |_| {
        for _ in 0..50 {
            transact(&launch.db, add).wait().unwrap();
            launch.db.execute("UPDATE t SET v = v + 1", []).unwrap();
        }
    });
    assert_eq!(launch.db.total_changes(), 800);
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 801);
}

#[test]
fn a_busy_timeout_is_the_number_that_its_pragma_shows() {
    each(["600000.0", "0x927c0", "'600000 ms'", "600000; PRAGMA busy_timeout = never"], |value| {
        let launch = Launch::new();
        let (db, other) = (&launch.db, launch.connect());
        db.busy_timeout(Duration::ZERO).unwrap();
        db.execute_batch(&format!("PRAGMA busy_timeout = {value}")).unwrap();
        assert_eq!(one::<i64>(db, "PRAGMA busy_timeout"), 600_000);
        other.execute_batch("BEGIN IMMEDIATE").unwrap();
        std::thread::scope(|scope| {
            let write = scope.spawn(|| db.execute("DELETE FROM t", []));
            std::thread::sleep(Duration::from_millis(200));
            other.end(false).unwrap();
            assert_eq!(write.join().unwrap(), Ok(1), "{value}");
        });
    });
}

#[test]
fn no_snapshot_outlasts_a_statement_that_a_virtual_table_has_failed() {
    let statements = [
        "INSERT INTO r (rowid, a, b) VALUES (2, 0, 1), (1, 0, 1)",
        "INSERT OR FAIL INTO r (rowid, a, b) VALUES (3, 0, 1), (1, 0, 1)",
        "BEGIN; INSERT OR ROLLBACK INTO r (rowid, a, b) VALUES (4, 0, 1), (1, 0, 1)",
        "UPDATE r SET b = 2 RETURNING json('x' || b)",
        "INSERT INTO t SELECT json('x' || b) FROM r",
        "SELECT json('x' || b) FROM r",
    ];
    for module in ["rtree (id, a, b)", "fts4 (a, b)", "fts5 (a, b)"] {
        let launch = Launch::new();
        let (db, other) = (&launch.db, launch.connect());
        let row = "INSERT INTO r (rowid, a, b) VALUES (1, 0, 1)";
        db.execute_batch(&format!("CREATE VIRTUAL TABLE r USING {module}; {row}")).unwrap();
        for (sql, newest) in statements.into_iter().zip(2..) {
            db.execute_batch(sql).unwrap_err();
            db.end(false).unwrap();
            other.execute("UPDATE t SET v = ?", [newest]).unwrap();
            assert_eq!(one::<i64>(db, "SELECT v FROM t"), newest, "{module}: {sql}");
        }
    }
}
