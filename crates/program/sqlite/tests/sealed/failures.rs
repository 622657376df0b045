//! A failure says truly what is left, and the connection goes on as the manual says.

use crate::*;

const SUM: &str = "SELECT sum(v) FROM t";

/// The transaction takes only its end, and `COMMIT` ends it and fails.
#[track_caller]
fn assert_failed(db: &Connection, end: &str) {
    assert!(db.in_transaction() && db.is_transaction_failed());
    assert!(db.start_closure().is_err_and(|error| error.rolled_back()));
    for sql in ["INSERT INTO t VALUES (64)", SUM, "SAVEPOINT z", "ROLLBACK TO s", "BEGIN", end] {
        assert!(failure(db, sql).rolled_back(), "{sql}");
    }
    assert!(db.is_autocommit());
}

#[test]
fn any_rollback_that_sqlite_makes_itself_fails_the_transaction() {
    let schema = "CREATE TRIGGER g BEFORE INSERT ON t WHEN new.v = 9 BEGIN SELECT raise(ROLLBACK, 'no'); END";
    for (begin, end) in
        [("BEGIN; SAVEPOINT s", "COMMIT"), ("SAVEPOINT a; SAVEPOINT s", "RELEASE a")]
    {
        for sql in [
            "INSERT OR ROLLBACK INTO t VALUES (1)",
            "INSERT INTO t VALUES (9)",
            "UPDATE t SET v = v + 10 WHERE stop()",
            "INSERT OR FAIL INTO big VALUES (zeroblob(1000000))",
        ] {
            let launch = Launch::new();
            let (db, handle) = (&launch.db, launch.db.clone());
            db.create_scalar_function("stop", 0, false, move |_| Ok((handle.interrupt(), true).1))
                .unwrap();
            let set_up = format!("{schema}; CREATE TABLE big (v); PRAGMA max_page_count = 20");
            db.execute_batch(&format!("{set_up}; {begin}; INSERT INTO t VALUES (2)")).unwrap();
            let error = failure(db, sql);
            assert!(matches!(error, Error::Sql(_)) && error.rolled_back(), "{sql}: {error}");
            assert_failed(db, end);
            assert_eq!(one::<i64>(db, SUM), 1, "{sql}");
            db.close().unwrap();
        }
    }
}

#[test]
fn an_interrupt_ends_a_statement_or_its_wait_for_the_lock_but_no_wait_for_the_mesh() {
    let launch = Launch::waiting(TIMEOUT);
    let (db, other) = (&launch.db, launch.connect());
    let interrupted = |sql: &str| {
        std::thread::scope(|scope| {
            let call = scope.spawn(|| failure(db, sql));
            while !call.is_finished() {
                std::thread::sleep(Duration::from_millis(50));
                db.interrupt();
            }
            call.join().unwrap()
        })
    };
    let endless = "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n";
    db.busy_timeout(Duration::MAX).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    for sql in [endless, "DELETE FROM t"] {
        assert_eq!(interrupted(sql).sql_kind(), Some(SqlErrorKind::Sqlite(9)), "{sql}");
    }
    other.end(false).unwrap();
    db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    assert_eq!(fate(&interrupted("DELETE FROM t")), ROLLED_BACK);
    drop(silent);
    assert_failed(db, "COMMIT");
    assert_eq!(one::<i64>(db, SUM), 1);
}

#[test]
fn a_lone_write_that_is_interrupted_at_any_moment_says_truly_whether_it_has_committed() {
    let launch = Launch::new();
    let made = std::thread::scope(|scope| {
        let write = "UPDATE t SET v = v + (WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT min(i) FROM n)";
        let writer =
            scope.spawn(|| (1..600).filter(|n| launch.db.execute(write, [n]).is_ok()).count());
        while !writer.is_finished() {
            std::thread::sleep(Duration::from_micros(200));
            launch.db.interrupt();
        }
        writer.join().unwrap()
    });
    assert_eq!(one::<usize>(&launch.take_over(), SUM), 1 + made);
}

#[test]
fn an_earlier_cause_is_not_given_for_a_later_error() {
    let launch = Launch::waiting(TIMEOUT);
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    assert_eq!(fate(&failure(&launch.db, SUM)), ROLLED_BACK);
    drop(silent);
    launch.db.execute_batch("ROLLBACK; BEGIN").unwrap();
    let error = failure(&launch.db, "INSERT INTO t VALUES (1)");
    assert!(error.is_constraint_violation() && !error.rolled_back(), "{error}");
}

#[test]
fn every_call_in_a_failed_transaction_says_so_even_while_the_mesh_is_away() {
    type Call = fn(&Connection) -> Result<(), Error>;
    let calls: [Call; 4] = [
        |db| db.execute("INSERT INTO t VALUES (3)", []).map(drop),
        |db| db.execute(SUM, []).map(drop),
        |db| db.execute("PRAGMA busy_timeout = 7", []).map(drop),
        |db| db.write_blob(BLOB, 0, b"x"),
    ];
    each(calls.into_iter().flat_map(|call| [(call, false), (call, true)]), |(call, is_back)| {
        let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE b AS SELECT x'00' AS v");
        launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
        let mut silent = Some(launch.mesh.cell());
        assert_eq!(fate(&call(&launch.db).unwrap_err()), ROLLED_BACK);
        silent.take_if(|_| is_back);
        assert_eq!(
            fate(&launch.db.execute_batch("DELETE FROM t; COMMIT").unwrap_err()),
            ROLLED_BACK
        );
        assert_failed(&launch.db, "COMMIT");
        drop(silent);
        assert_eq!(one::<i64>(&launch.db, SUM), 1);
        assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), [0]);
    });
}

#[test]
fn a_lone_change_of_the_connection_itself_is_in_doubt() {
    let cases = [
        ("CREATE TEMP TABLE staged (v)", "INSERT INTO staged VALUES (1)"),
        ("", "ATTACH '' AS side"),
        ("ATTACH '' AS side", "DETACH side"),
        ("", "PRAGMA foreign_keys = OFF"),
        ("", "pragma main.busy_timeout(7)"),
        ("", "PRAGMA default_cache_size = 77"),
        ("PRAGMA auto_vacuum = FULL; VACUUM", "PRAGMA auto_vacuum = INCREMENTAL"),
    ];
    each(cases, |(before, sql)| {
        let launch = Launch::waiting(TIMEOUT);
        launch.db.execute_batch(before).unwrap();
        let _silent = launch.mesh.cell();
        assert_eq!(fate(&failure(&launch.db, sql)), IN_DOUBT, "{sql}");
    });
}

#[test]
fn a_connection_and_its_unread_rows_go_on_after_a_commit_in_doubt() {
    let cases = [
        ("BEGIN; INSERT INTO t VALUES (4)", "COMMIT", 7),
        ("SAVEPOINT s; INSERT INTO t VALUES (4)", "RELEASE s", 7),
        ("", "DELETE FROM t WHERE v = 9", 3),
    ];
    each(cases, |(before, end, sum)| {
        let launch = Launch::with_schema(TIMEOUT, "INSERT INTO t VALUES (2)");
        let mut rows = launch.db.prepare("SELECT v FROM t").unwrap().query([]).unwrap();
        rows.next().unwrap();
        launch.db.execute_batch(before).unwrap();
        let silent = launch.mesh.cell();
        assert!(failure(&launch.db, end).in_doubt() && launch.db.is_autocommit(), "{end}");
        assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(2));
        drop(silent);
        launch.db.execute("DELETE FROM t WHERE v = 9", []).unwrap();
        assert_eq!(one::<i64>(&launch.db, SUM), sum, "{end}");
    });
}

#[test]
fn a_transaction_that_a_savepoint_rolls_back_refuses_its_rest() {
    let words: String = (0..700).map(|n| format!("w{n} ")).collect();
    for (begin, flush) in [
        ("BEGIN", "SAVEPOINT s"),
        ("BEGIN; SAVEPOINT s", "RELEASE s"),
        ("SAVEPOINT outermost; SAVEPOINT s", "RELEASE s"),
        ("SAVEPOINT s; SAVEPOINT 'S'", "RELEASE SAVEPOINT s"),
    ] {
        let launch = Launch::new();
        let run = |sql: &str| launch.db.execute_batch(sql);
        run("CREATE VIRTUAL TABLE f USING fts5 (line)").unwrap();
        let pages: i64 = one(&launch.db, "PRAGMA page_count");
        run(&format!("PRAGMA max_page_count = {pages}; {begin}; SAVEPOINT deeper; DELETE FROM t"))
            .unwrap();
        run(&format!("INSERT INTO f VALUES ('{words}')")).unwrap();
        assert_eq!(fate(&failure(&launch.db, flush)), (Code::TooLarge, false, true));
        assert!(run("INSERT INTO t VALUES (2)").unwrap_err().rolled_back(), "{begin}");
        run("ROLLBACK").unwrap();
        for end in ["SAVEPOINT b; SAVEPOINT a; ROLLBACK TO b", "SAVEPOINT a; RELEASE a"] {
            run(&format!("SAVEPOINT [A]; {end}; RELEASE a; SELECT v FROM t")).unwrap();
        }
        assert!(launch.db.is_autocommit());
        assert_eq!(one::<i64>(&launch.db, SUM), 1);
    }
}

#[test]
fn a_read_settles_a_script_in_doubt_once_the_transaction_that_it_has_left_open_is_ended() {
    each(
        ["", "INSERT INTO t VALUES (4)", "CREATE TABLE u (v); INSERT INTO t VALUES (4)"],
        |rest| {
            let launch = Launch::waiting(TIMEOUT);
            let silent = launch.mesh.cell();
            let script = format!("INSERT INTO t VALUES (2); BEGIN; {rest}");
            assert_eq!(fate(&launch.db.execute_batch(&script).unwrap_err()), IN_DOUBT);
            drop(silent);
            assert_failed(&launch.db, "COMMIT");
            assert_eq!(one::<i64>(&launch.db, SUM), 3, "{rest}");
        },
    );
}

#[test]
fn a_scripts_error_from_the_volume_tells_of_its_earlier_statements() {
    let (open, refused) = ("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (2)", "ATTACH 'file' AS side");
    let too_large = &fill(300, 1 << 20);
    for (before, body, last, in_doubt, is_rolled_back, sum) in [
        ("", "INSERT INTO t VALUES (2)", too_large.as_str(), true, false, 3),
        ("", "INSERT INTO t VALUES (2)", refused, true, false, 3),
        ("", "INSERT INTO t VALUES (2); BEGIN; DELETE FROM t", refused, true, false, 3),
        (open, "COMMIT", refused, true, false, 3),
        ("", "BEGIN; DELETE FROM t", refused, false, true, 1),
        ("", "SAVEPOINT a", refused, false, true, 1),
        ("", "BEGIN", refused, false, true, 1),
        (open, "SAVEPOINT a", refused, false, true, 1),
        (open, "RELEASE s", refused, false, true, 1),
        (open, "ROLLBACK TO s", refused, false, true, 1),
        (open, "ROLLBACK", refused, false, true, 1),
        (open, "ROLLBACK; BEGIN; ROLLBACK", refused, false, true, 1),
        (open, "SELECT v FROM t", refused, false, true, 1),
        ("", "BEGIN; DELETE FROM t; ROLLBACK", refused, false, false, 1),
    ] {
        let launch = Launch::new();
        let db = &launch.db;
        db.execute_batch(before).unwrap();
        let error = db.execute_batch(&format!("{body}; {last}")).unwrap_err();
        assert_eq!((error.in_doubt(), error.rolled_back()), (in_doubt, is_rolled_back), "{body}");
        if db.in_transaction() {
            assert!(
                failure(db, SUM).rolled_back() && failure(db, "COMMIT").rolled_back(),
                "{body}"
            );
        }
        db.execute_batch("SAVEPOINT a; INSERT INTO t VALUES (4); RELEASE a").unwrap();
        assert_eq!(one::<i64>(&launch.take_over(), SUM), sum + 4, "{body}");
    }
}

#[test]
fn a_write_to_a_blob_does_not_outlive_its_closures_own_error() {
    for schema in ["main", "temp"] {
        let launch = Launch::new();
        let blob = BlobPlace { schema, ..BLOB };
        launch.db.execute_batch(&format!("CREATE TABLE {schema}.b AS SELECT x'00' AS v")).unwrap();
        let refusal = tallyguard_sqlite::SqlErrorKind::Declined.because("the body's own");
        let write = transact(&launch.db, |tx| {
            tx.write_blob(blob, 0, b"x").and(Err::<(), _>(refusal.clone()))
        });
        assert_eq!(write.wait(), Err(refusal));
        assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), [0]);
        launch.db.write_blob(blob, 0, b"x").unwrap();
        assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), b"x");
    }
}

#[test]
fn a_failed_write_that_cannot_be_undone_fails_its_transaction() {
    let launch = Launch::new();
    let options =
        tallyguard_sqlite::ConnectionOptions { for_untrusted_sql: true, ..Default::default() };
    let db = Connection::open(&launch.volume, NAME.as_bytes(), options).unwrap();
    let write = "INSERT OR FAIL INTO t VALUES (2), (1)";
    db.execute_batch("BEGIN").unwrap();
    assert!(!failure(&db, write).rolled_back());
    // The text of the undoing is longer, so it fails as if there were no memory left for it.
    db.limit(1, "SAVEPOINT tallyguard".len() as i32).unwrap();
    assert!(failure(&db, write).rolled_back() && failure(&db, "COMMIT").rolled_back());
    assert_eq!(one::<i64>(&launch.db, SUM), 1, "half of the write is saved");
}

#[test]
fn a_rollback_that_is_mistyped_is_refused_and_ends_nothing() {
    for sql in [
        "ROLLBACK SAVEPOINT s",
        "ROLLBACK s",
        "ROLLBACK TRANSACTION SAVEPOINT s",
        "ROLLBACK TRANSACTION 7",
        "ROLLBACK; INSERT INTO t VALUES (8)",
    ] {
        let launch = Launch::new();
        let db = &launch.db;
        db.execute_batch("BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s").unwrap();
        assert_eq!(fate(&failure(db, sql)), (Code::BadRequest, false, false), "{sql}");
        db.execute_batch("INSERT INTO t VALUES (4); COMMIT").unwrap();
        assert_eq!(one::<i64>(db, SUM), 7, "{sql}");

        // Nor does it end a transaction that has failed, whose rest would then commit alone.
        db.execute_batch("BEGIN; INSERT OR ROLLBACK INTO t VALUES (1)").unwrap_err();
        failure(db, sql);
        assert_failed(db, "COMMIT");
    }
}

#[test]
fn nor_does_it_end_a_transaction_that_the_mesh_fails() {
    let launch = Launch::waiting(TIMEOUT);
    let _silent = launch.mesh.cell();
    let script = "BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s; ROLLBACK SAVEPOINT s";
    assert_eq!(fate(&launch.db.execute_batch(script).unwrap_err()), IN_DOUBT);
    assert_failed(&launch.db, "COMMIT");
}
