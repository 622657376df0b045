//! A closure is one transaction, whose statements wait for nothing and whose end is the gate.

use crate::*;

type Route = fn(&Connection, &str) -> Result<(), Error>;

const PAY: &str = "INSERT INTO t VALUES (2)";
const SUM: &str = "SELECT sum(v) FROM t";

#[test]
fn closures_do_not_wait_for_each_other_and_release_nothing_before_the_ack() {
    let launch = Launch::waiting(TIMEOUT);
    let connections = [(); 3].map(|()| launch.connect());
    let add = |tx: &Connection| {
        let seen = one::<i64>(tx, "SELECT v FROM t");
        tx.execute("UPDATE t SET v = ?", [seen + 1]).map(|_| seen)
    };
    let silent = launch.mesh.cell();
    let calls = connections.each_ref().map(|db| transact(db, add));
    let failing = transact(&launch.db, |tx| add(tx).and_then(|_| tx.execute("nonsense", [])));
    assert!(calls.into_iter().all(|call| call.wait().unwrap_err().in_doubt()));
    assert_eq!(fate(&failing.wait().unwrap_err()), IN_DOUBT);
    assert_eq!((launch.db.total_changes(), connections[0].changes()), (0, 0));
    drop(silent);
    assert_eq!(transact(&launch.db, add).wait(), Ok(4));
}

#[test]
fn once_a_body_has_started_every_failure_of_the_volume_is_in_doubt() {
    type Body = fn(&Launch, &Connection) -> Result<(), Error>;
    let bodies: [Body; 6] = [
        |_, _| Ok(()),
        |_, tx| tx.execute_batch(SUM),
        |_, tx| tx.execute_batch("INSERT INTO t VALUES (1)"),
        |_, tx| tx.execute_batch("CREATE TEMP TABLE staged (v); ATTACH '' AS side"),
        |_, _| Err(tallyguard_sdk::Error::BadRequest("the body's own".into()).into()),
        |_, _| panic!("in a closure"),
    ];
    each(bodies, |body| {
        let launch = Launch::waiting(TIMEOUT);
        let _silent = launch.mesh.cell();
        assert_eq!(
            fate(&transact(&launch.db, |tx| body(&launch, tx)).wait().unwrap_err()),
            IN_DOUBT
        );
    });
}

#[test]
fn a_call_is_in_doubt_if_another_thread_has_written_for_it() {
    type Failing = fn(&Launch, &Connection) -> Result<(), Error>;
    // The mesh answers again before each of these closures ends.
    let failings: [Failing; 3] = [
        |_, tx| tx.execute_batch(&fill(300, 1 << 20)),
        |_, tx| tx.execute_batch(&fill(300, 1 << 20)).or(Ok(())),
        |launch, _| {
            let _silent = launch.mesh.cell();
            launch.connect().execute(SUM, []).map(drop)
        },
    ];
    // The first two fail because the volume is full, and clearing that up can take longer than the short timeout.
    for (failing, timeout) in failings.into_iter().zip([PATIENT, PATIENT, TIMEOUT]) {
        let launch = Launch::waiting(timeout);
        let call = transact(&launch.db, |tx| {
            each([()], |()| assert!(launch.volume.put("key", "value").wait().is_ok()));
            tx.execute(PAY, []).and_then(|_| failing(&launch, tx))
        });
        assert!(call.wait().unwrap_err().in_doubt());
        assert_eq!(one::<i64>(&launch.db, SUM), 1);
    }
}

#[test]
fn a_bad_request_is_in_doubt_once_the_body_has_written_a_key() {
    let launch = Launch::new();
    let call = transact(&launch.db, |tx| {
        launch.volume.put("key", "value").wait()?;
        tx.execute_batch("ATTACH 'file' AS refused")
    });
    let error = call.wait().unwrap_err();
    assert_eq!(error.code(), Code::BadRequest);
    assert!(error.in_doubt());
}

#[test]
fn a_closure_whose_transaction_ends_before_it_does_writes_nothing() {
    let launch = Launch::new();
    let trigger = "BEFORE INSERT ON t WHEN new.v = 9 BEGIN SELECT raise(ROLLBACK, 'no'); END";
    launch.db.execute_batch(&format!("CREATE TRIGGER g {trigger}")).unwrap();
    let insert = |value| format!("INSERT INTO t VALUES ({value})");
    let clash = "INSERT OR ROLLBACK INTO t VALUES (1)";
    let routes: [Route; 2] = [Connection::execute_batch, |tx, sql| tx.execute(sql, []).map(drop)];
    for ending in ["COMMIT", "\u{feff}COMMIT", ";/**/END", "ROLLBACK", clash, &insert(9)] {
        for (resuming, run) in ["", "BEGIN", "ROLLBACK", "SAVEPOINT s"]
            .into_iter()
            .flat_map(|it| routes.map(|run| (it, run)))
        {
            let careless = |tx: &Connection| {
                for sql in [&insert(2), ending, resuming, &insert(3)] {
                    let _ = run(tx, sql);
                }
                Ok::<_, Error>(())
            };
            let error = transact(&launch.db, careless).wait().expect_err(ending);
            assert!(error.rolled_back() && launch.db.is_autocommit(), "{ending}: {error}");
            assert_eq!(one::<i64>(&launch.db, SUM), 1, "{ending}; {resuming}");
        }
    }
    for commits in [true, false] {
        let careless = |tx: &Connection| tx.execute(PAY, []).map(|_| tx.end(commits).unwrap_err());
        assert!(transact(&launch.db, careless).wait().unwrap_err().rolled_back());
    }
    let own = transact(&launch.db, |tx| tx.execute_batch(&insert(9))).wait();
    assert!(matches!(own, Err(Error::Sql(_))) && launch.db.is_autocommit());
    let parts = format!("SAVEPOINT s; {}; ROLLBACK TO s; {}; RELEASE s", insert(2), insert(3));
    transact(&launch.db, |tx| tx.execute_batch(&parts)).wait().unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), SUM), 4);
}

#[test]
fn a_closure_or_a_block_ends_its_transaction_even_if_a_deferred_constraint_fails() {
    let orphan = "INSERT INTO child VALUES (9)";
    let endings: [Route; 4] = [
        |db, sql| transact(db, |tx| tx.execute_batch(sql)).wait(),
        |db, sql| db.begin().and_then(|()| db.execute_batch(sql)).and_then(|()| db.end(true)),
        |db, sql| {
            db.unchecked_transaction()
                .and_then(|it| it.execute_batch(sql).and_then(|()| it.commit()))
        },
        |db, sql| db.execute_many(sql, [()]).map(drop),
    ];
    for ending in endings {
        let launch = Launch::new();
        launch
            .db
            .execute_batch("CREATE TABLE child (v REFERENCES t (v) DEFERRABLE INITIALLY DEFERRED)")
            .unwrap();
        assert!(ending(&launch.db, orphan).unwrap_err().is_constraint_violation());
        launch.db.execute(PAY, []).unwrap();
        assert_eq!(
            one::<i64>(&launch.take_over(), "SELECT sum(v) + (SELECT count(*) FROM child) FROM t"),
            3
        );
    }
}

#[test]
fn a_closure_that_is_busy_or_panics_leaves_its_connection_free() {
    let launch = Launch::new();
    let (db, other) = (&launch.db, launch.connect());
    db.busy_timeout(Duration::ZERO).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert!(
        transact(db, |_| -> Result<(), Error> { panic!("it ran") }).wait().unwrap_err().is_busy()
    );
    other.execute_batch("COMMIT").unwrap();
    let panicking =
        || transact(db, |tx| tx.execute("DELETE FROM t", []).map(|_| panic!("in a closure")));
    assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(panicking)).is_err());
    db.execute_batch("BEGIN; INSERT INTO t VALUES (2); COMMIT").unwrap();
    assert_eq!(one::<i64>(&other, SUM), 3);
}

#[test]
fn a_closure_has_the_lock_and_its_connection_from_its_start_to_its_end() {
    let launch = Launch::new();
    let (db, other) = (&launch.db, launch.connect());
    [db, &other].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    db.begin().unwrap();
    assert_eq!(db.start_closure().err().unwrap().sql_kind(), Some(SqlErrorKind::Transaction));
    db.end(false).unwrap();

    let closure = db.start_closure().unwrap();
    assert!(failure(&other, PAY).is_busy() && failure(db, SUM).is_busy());
    let tx = closure.tx().clone();
    each([()], |()| assert_eq!(tx.execute(PAY, []), Ok(1)));
    assert!(
        tx.start_closure().is_err() && tx.submit(PAY, &[]).wait().is_err() && tx.close().is_err()
    );
    assert_eq!((tx.in_transaction(), tx.changes(), tx.last_insert_rowid()), (true, 1, 2));
    assert_eq!((db.in_transaction(), db.changes(), db.last_insert_rowid()), (false, 0, 0));
    drop(closure);

    let next = db.start_closure().unwrap();
    assert_eq!(failure(&tx, SUM).sql_kind(), Some(SqlErrorKind::Closed));
    next.commit().wait().unwrap();
    assert_eq!(failure(&tx, PAY).sql_kind(), Some(SqlErrorKind::Closed));
    assert_eq!(other.execute("DELETE FROM t", []), Ok(1));
}

#[test]
fn a_closure_that_its_own_function_drops_is_rolled_back() {
    let launch = Launch::new();
    let closure = launch.db.start_closure().unwrap();
    let (tx, mut closure) = (closure.tx().clone(), Some(closure));
    tx.create_scalar_function("forget", 0, false, move |_| Ok(closure.take().is_some())).unwrap();
    tx.execute("DELETE FROM t WHERE forget()", []).unwrap();
    assert_eq!(failure(&tx, SUM).sql_kind(), Some(SqlErrorKind::Closed));
    assert_eq!(one::<i64>(&launch.db, SUM), 1);
}

#[test]
fn a_closure_is_rolled_back_even_if_no_statement_can_run() {
    let spoilers: [fn(&Connection); 2] = [
        // `ROLLBACK` is longer, as if no memory were left for it.
        |tx| assert!(tx.limit(1, 7).is_ok()),
        Connection::interrupt,
    ];
    for spoil in spoilers {
        let launch = Launch::new();
        let call = transact(&launch.db, |tx| {
            tx.execute_batch(PAY)?;
            spoil(tx);
            tx.execute_batch("nonsense")
        });
        call.wait().unwrap_err();
        assert!(launch.db.is_autocommit());
        launch.connect().execute_batch("BEGIN IMMEDIATE; ROLLBACK").unwrap();
        launch.db.limit(1, 1000).unwrap();
        launch.db.execute_batch("INSERT INTO t VALUES (4)").unwrap();
        assert_eq!(one::<i64>(&launch.connect(), SUM), 5);
    }
}

/// Other work can run on a body's thread, as when a pool's worker steals a job while the body waits.
#[test]
fn another_connections_call_waits_for_the_mesh_inside_a_body() {
    for (before, sql) in [("", SUM), ("", PAY), ("BEGIN; INSERT INTO t VALUES (2)", "COMMIT")] {
        let launch = Launch::new();
        let other = tallyguard_sqlite::open(&launch.volume, "other.db").unwrap();
        other.execute_batch("CREATE TABLE t (v)").unwrap();
        let call = transact(&launch.db, |_| {
            other.execute_batch(before)?;
            launch.take_over();
            assert_fenced(&other, sql);
            Ok::<_, Error>(())
        });
        assert_eq!(call.wait().unwrap_err().code(), Code::Fenced);
    }
}

#[test]
fn a_closure_inside_another_still_waits_for_nothing() {
    let launch = Launch::new();
    let other = tallyguard_sqlite::open(&launch.volume, "other.db").unwrap();
    let silent = launch.mesh.cell();
    let outer = transact(&launch.db, |tx| {
        let inner = transact(&other, |other| other.execute_batch("CREATE TABLE t (v)"));
        tx.execute(PAY, []).map(|_| inner)
    });
    drop(silent);
    outer.wait().unwrap().wait().unwrap();
    assert_eq!([&launch.db, &other].map(|db| one::<i64>(db, "SELECT count(*) FROM t")), [2, 0]);
}

#[test]
fn a_body_that_repeats_another_connections_statement_outlives_an_outage() {
    let launch = Launch::waiting(TIMEOUT);
    let other = launch.connect();
    let call = transact(&launch.db, |tx| {
        let silent = launch.mesh.cell();
        assert_eq!(fate(&failure(&other, SUM)), UNTOUCHED);
        assert_eq!(
            fate(&tallyguard_sqlite::database_exists(&launch.volume, NAME).unwrap_err()),
            UNTOUCHED
        );
        drop(silent);
        tx.execute("UPDATE t SET v = ?", [one::<i64>(&other, SUM) + 10])
    });
    assert_eq!(call.wait(), Ok(1));
    assert_eq!(one::<i64>(&launch.take_over(), SUM), 11);
}

#[test]
fn a_change_of_foreign_keys_is_refused_in_a_closure() {
    let launch = Launch::new();
    let db = &launch.db;
    db.execute_batch(
        "CREATE TABLE p (k PRIMARY KEY); CREATE TABLE c (k REFERENCES p ON DELETE CASCADE);
         INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)",
    )
    .unwrap();
    let run = |setting| {
        transact(db, |tx| tx.execute_batch(&format!("PRAGMA {setting}; DROP TABLE p"))).wait()
    };
    for off in ["foreign_keys = OFF", "main.FOREIGN_KEYS(0)", "[foreign_keys] = 'no'"] {
        assert!(run(off).unwrap_err().to_string().contains("before the closure"), "{off}");
    }
    let harmless = "PRAGMA foreign_keys = 1; SELECT 1; PRAGMA recursive_triggers = 1";
    transact(db, |tx| tx.execute_batch(harmless)).wait().unwrap();
    let is_refused = |sql| {
        let error = transact(db, |tx| tx.execute(sql, [])).wait().unwrap_err();
        error.to_string().contains("before the closure")
    };
    assert!(is_refused("PRAGMA foreign_keys = OFF"));
    db.execute_batch("PRAGMA foreign_keys = OFF").unwrap();
    assert!(is_refused("PRAGMA foreign_keys = ON"));
    run("foreign_keys = OFF").unwrap();
    assert_eq!(one::<i64>(db, "SELECT count(*) FROM c"), 1);
}
