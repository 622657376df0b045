//! A commit is one acked write, and nothing else reaches the volume.

use crate::*;

#[test]
fn only_commits_are_written_whatever_the_journal_and_sync_settings() {
    for journal in ["DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL"] {
        for sync in ["OFF", "NORMAL", "FULL", "EXTRA"] {
            let launch = Launch::new();
            // So small a cache makes SQLite write pages to the file long before it commits.
            let settings = format!(
                "PRAGMA journal_mode = {journal}; PRAGMA synchronous = {sync};
                 PRAGMA cache_size = 2; PRAGMA mmap_size = 1000000"
            );
            launch.db.execute_batch(&settings).unwrap();
            assert_ne!(one::<String>(&launch.db, "PRAGMA journal_mode"), "wal");
            let (before, rows) = (launch.counter(), fill(50, 500));
            launch.db.execute_batch(&format!("BEGIN; {rows}; ROLLBACK")).unwrap();
            assert_eq!(launch.counter(), before, "{settings}");
            launch.db.execute_batch(&format!("BEGIN; {rows}; {rows}; COMMIT")).unwrap();
            assert_eq!(launch.counter(), before + 1, "{settings}");
            launch.db.execute_batch(&format!("BEGIN; {rows}")).unwrap();

            let clone = launch.take_over();
            assert_eq!(one::<i64>(&clone, "SELECT count(*) FROM t"), 101, "{settings}");
            assert_intact(&clone);
        }
    }
}

#[test]
fn blocks_that_were_sent_ahead_of_a_commit_that_never_came_are_unseen_and_then_removed() {
    let launch = Launch::new();
    let (before, small) = (launch.counter(), launch.stored().len());
    launch.db.execute_batch(&format!("BEGIN; {}", fill(10_000, 500))).unwrap();
    assert!(launch.counter() > before && launch.stored().len() > 2 << 20);

    let clone = launch.mesh.open("v", &launch.disk.snapshot()).unwrap();
    let db = tallyguard_sqlite::open(clone.pipelined(), NAME).unwrap();
    assert_eq!(one::<i64>(&db, "SELECT count(*) FROM t"), 1);
    assert_intact(&db);
    // Pages of zeros are not stored, so an old block in their place would show through.
    db.execute_batch("INSERT INTO t VALUES (zeroblob(100000))").unwrap();
    assert!(one::<bool>(
        &tallyguard_sqlite::open(clone.pipelined(), NAME).unwrap(),
        "SELECT max(v) = zeroblob(100000) FROM t"
    ));
    let stored: usize = clone.scan("").unwrap().iter().map(|(_, value)| value.len()).sum();
    assert!(stored < small + 250_000, "{stored}");
}

#[test]
fn what_a_killed_transaction_sent_ahead_is_freed_without_opening_its_database() {
    let launch = Launch::new();
    let small = launch.stored().len();
    launch.db.execute_batch(&format!("BEGIN; {}", fill(10_000, 500))).unwrap();
    assert!(launch.stored().len() > 2 << 20);

    let next = launch.mesh.open("v", &launch.disk.snapshot()).unwrap();
    tallyguard_sqlite::open(next.pipelined(), "other.db").unwrap();
    let stored = next.scan("").unwrap().into_iter().map(|(key, value)| key.len() + value.len());
    assert_eq!(stored.sum::<usize>(), small);
    assert_intact(&tallyguard_sqlite::open(next.pipelined(), NAME).unwrap());
}

#[test]
fn after_a_commit_in_doubt_nothing_is_read_until_it_is_known_how_that_ended() {
    let launch = Launch::waiting(Duration::from_secs(1));
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    let error = failure(&launch.db, "COMMIT");
    assert_eq!((error.code(), error.in_doubt()), (Code::Unavailable, true));
    assert_eq!(failure(&launch.db, "SELECT * FROM t").code(), Code::Unavailable);
    drop(silent);

    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
    launch.db.execute_batch("INSERT INTO t VALUES (3)").unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 6);
}

#[test]
fn a_release_that_fails_to_commit_does_not_succeed_when_it_is_repeated() {
    let launch = Launch::waiting(Duration::from_secs(1));
    launch.db.execute_batch("SAVEPOINT s; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    assert!(failure(&launch.db, "RELEASE s").in_doubt());
    drop(silent);
    assert_refused(failure(&launch.db, "RELEASE s"), "no such savepoint");
    assert!(launch.db.is_autocommit());
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
}

#[test]
fn a_load_that_times_out_halfway_is_rolled_back_and_cannot_go_on() {
    let launch = Launch::waiting(Duration::from_secs(1));
    launch.db.execute_batch("CREATE TABLE b (v); BEGIN; DELETE FROM t").unwrap();
    let insert = "INSERT INTO b VALUES (randomblob(1000000))";
    launch.db.execute_batch(insert).unwrap();
    let silent = launch.mesh.cell();
    let error = (0..100).find_map(|_| launch.db.execute(insert, []).err()).unwrap();
    assert!(error.rolled_back());
    drop(silent);
    assert!(failure(&launch.db, insert).rolled_back() && !launch.db.is_autocommit());
    assert!(failure(&launch.db, "BEGIN").rolled_back());
    launch.db.execute_batch("ROLLBACK; BEGIN; INSERT INTO t VALUES (2); COMMIT").unwrap();
    let sums = "SELECT sum(v) + (SELECT count(*) FROM b) FROM t";
    assert_eq!(one::<i64>(&launch.take_over(), sums), 3);
}

#[test]
fn without_the_mesh_nothing_is_read_and_the_connection_goes_on_afterwards() {
    let launch = Launch::waiting(TIMEOUT);
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);
    let silent = launch.mesh.cell();
    assert_eq!(fate(&failure(&launch.db, "SELECT v FROM t")), UNTOUCHED);
    assert_eq!(fate(&failure(&launch.db, "INSERT INTO t VALUES (2)")), IN_DOUBT);
    drop(silent);
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
}

#[test]
fn a_commit_that_is_tried_again_does_not_succeed_where_the_first_failed() {
    each([IN_DOUBT, ROLLED_BACK], |expected| {
        let launch = Launch::waiting(TIMEOUT);
        launch.db.begin().unwrap();
        launch.db.stage("INSERT INTO t VALUES (2)", []).unwrap();
        let silent = launch.mesh.cell();
        if expected == ROLLED_BACK {
            assert_eq!(fate(&failure(&launch.db, "SELECT v FROM t")), ROLLED_BACK);
        }
        assert_eq!(fate(&failure(&launch.db, "COMMIT")), expected);
        assert_eq!(fate(&launch.db.end(true).unwrap_err()), expected);
        drop(silent);
        assert_eq!(fate(&launch.db.end(true).unwrap_err()), expected);
        launch.db.end(false).and_then(|()| launch.db.end(true)).unwrap();
    });
}

#[test]
fn the_journal_cannot_be_turned_off() {
    let launch = Launch::new();
    launch.db.execute_batch("ATTACH '' AS side").unwrap();
    for schema in ["", "main.", "temp.", "side."] {
        for value in ["OFF", "'off'", "of", "O"] {
            let sql = format!("PRAGMA {schema}journal_mode = {value}");
            assert_refused(failure(&launch.db, &sql), "needs its journal");
            assert_refused(launch.db.execute_batch(&sql).unwrap_err(), "needs its journal");
        }
        assert_eq!(one::<String>(&launch.db, &format!("PRAGMA {schema}journal_mode")), "delete");
    }
}

#[test]
fn a_foreign_keys_action_is_part_of_its_statement() {
    for (begin, end) in [("", ""), ("BEGIN", "COMMIT")] {
        let launch = Launch::new();
        let script = format!(
            "PRAGMA foreign_keys = ON; INSERT INTO t VALUES (2), (3);
             CREATE TABLE u (v REFERENCES t (v) ON DELETE CASCADE ON UPDATE SET NULL);
             INSERT INTO u SELECT v FROM t; {begin};
             DELETE FROM t WHERE v < 3; UPDATE t SET v = 4; {end}"
        );
        launch.db.execute_batch(&script).unwrap();
        assert_eq!(
            one::<String>(&launch.take_over(), "SELECT group_concat(quote(v)) FROM u"),
            "NULL"
        );
    }
}

#[test]
fn no_row_of_a_write_comes_before_its_ack() {
    let raise = "UPDATE t SET v = v + 1 RETURNING v";
    each(
        [("", raise), ("PRAGMA count_changes = 1", "UPDATE t SET v = v + 1")],
        |(setting, sql)| {
            let launch = Launch::waiting(TIMEOUT);
            launch.db.execute_batch(setting).unwrap();
            one::<i64>(&launch.db, sql);
            let stopped = launch.disk.files();
            assert_eq!(fate(&failure(&launch.db, sql)), IN_DOUBT);
            let disk = MemoryDisk::default();
            *disk.files() = stopped.clone();
            let next =
                tallyguard_sqlite::open(launch.mesh.open("v", &disk).unwrap().pipelined(), NAME);
            assert_eq!(one::<i64>(&next.unwrap(), "SELECT v FROM t"), 2);
        },
    );
}

#[test]
fn a_write_to_a_blob_outside_a_transaction_is_a_commit() {
    let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE b AS SELECT x'0000' AS v");
    launch.db.write_blob(BLOB, 0, b"x").unwrap();
    assert_refused(launch.db.write_blob(BLOB, 1, b"yz").unwrap_err(), "end of its blob");
    assert_eq!(launch.db.read_blob(BLOB, 0, 9).unwrap(), b"x\0");
    let silent = launch.mesh.cell();
    assert_eq!(fate(&launch.db.write_blob(BLOB, 1, b"y").unwrap_err()), IN_DOUBT);
    drop(silent);
    assert_eq!(launch.db.blob_length(BLOB), Ok(2));
    assert_eq!(one::<Vec<u8>>(&launch.take_over(), "SELECT v FROM b"), b"xy");
}

#[test]
fn a_write_is_committed_though_the_rows_of_an_earlier_one_are_unread() {
    for (before, unread, after) in [
        ("", "PRAGMA incremental_vacuum", ""),
        ("", "PRAGMA journal_mode = WAL", ""),
        ("BEGIN", "UPDATE t SET v = 2 RETURNING v", "ROLLBACK"),
        ("CREATE TEMP TABLE jobs AS SELECT 1 AS v", "DELETE FROM jobs RETURNING v", ""),
    ] {
        let launch = Launch::new();
        launch.db.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM").unwrap();
        let free_pages = format!("{}; DELETE FROM t WHERE v > 1", fill(20, 4000));
        launch.db.execute_batch(&format!("{free_pages}; {before}")).unwrap();
        let mut rows = launch.db.prepare(unread).unwrap().query([]).unwrap();
        assert!(rows.next().unwrap().is_some(), "{unread}");
        launch.db.execute_batch(&format!("{after}; INSERT INTO t VALUES (3)")).unwrap();
        assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 4, "{unread}");
    }
}

#[test]
fn a_script_that_commits_faster_than_the_mesh_acks_waits_for_it() {
    let launch = Launch::waiting(TIMEOUT);
    let silent = launch.mesh.cell();
    let script = vec![fill(1, 1 << 20); 20].join(";");
    assert_eq!(fate(&launch.db.execute_batch(&script).unwrap_err()), IN_DOUBT);
    drop(silent);
    let sent = one::<i64>(&launch.db, "SELECT count(*) - 1 FROM t");
    assert!(sent < 10, "{sent} commits did not wait");
}

/// SQLite would keep every changed page in its own heap.
#[test]
fn a_journal_in_sqlites_own_memory_is_not_taken_up() {
    let launch = Launch::new();
    assert_eq!(one::<String>(&launch.db, "PRAGMA journal_mode = MEMORY"), "delete");
    assert_eq!(one::<String>(&launch.db, "PRAGMA journal_mode = TRUNCATE"), "truncate");
}
