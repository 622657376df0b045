//! A statement, a script, a pipe and a closure all leave a transaction in the same state.

use crate::*;
use tallyguard_sqlite::{Outside, Values};

const SUM: &str = "SELECT sum(v) FROM t";

type Path = fn(&Connection, &str) -> Result<(), Error>;
const PATHS: [Path; 3] = [
    |db, sql| db.run(sql, &[]).map(drop),
    |db, sql| db.execute_batch(sql),
    |db, sql| db.run_together([(sql, Vec::new())])?.remove(0).map(drop),
];

fn run_begun(db: &Connection, sql: &str, outside: Outside) -> Result<(), Error> {
    let mut row = Values::default();
    row.end_row();
    db.run_many(sql, &row, outside).map(drop)
}

#[test]
fn the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction() {
    let behind_a_write: Path = |db, sql| db.execute_batch(&format!("DELETE FROM t; {sql}"));
    let ways = PATHS.into_iter().zip(PATHS).chain([(behind_a_write, PATHS[0])]);
    for (mark, run) in ways {
        for is_staged in [false, true] {
            let launch = Launch::new();
            let db = &launch.db;
            db.execute_batch("SAVEPOINT s; INSERT INTO t VALUES (2)").unwrap();
            match is_staged {
                true => db.stage("INSERT INTO t VALUES (1)", []).unwrap(),
                false => drop(failure(db, "INSERT OR ROLLBACK INTO t VALUES (1)")),
            }
            assert!(mark(db, "SAVEPOINT s").unwrap_err().rolled_back());
            for sql in ["ROLLBACK TO s", "RELEASE s", "INSERT INTO t VALUES (4)", "RELEASE s"] {
                assert!(db.is_transaction_failed(), "it has ended before {sql}");
                assert!(run(db, sql).unwrap_err().rolled_back(), "{sql}");
            }
            assert!(db.is_transaction_failed());
            assert_eq!(one::<i64>(&launch.take_over(), SUM), 1);
        }
    }
}

#[test]
fn nor_does_that_of_the_savepoint_which_has_failed_it() {
    let words: String = (0..700).map(|n| format!("w{n} ")).collect();
    for run in PATHS {
        let launch = Launch::new();
        let db = &launch.db;
        let full = "CREATE VIRTUAL TABLE f USING fts5 (line); PRAGMA max_page_count = 1";
        db.execute_batch(&format!("{full}; SAVEPOINT s; INSERT INTO f VALUES ('{words}')"))
            .unwrap();
        for sql in ["SAVEPOINT s", "RELEASE s", "DELETE FROM t"] {
            assert!(run(db, sql).unwrap_err().rolled_back() && db.is_transaction_failed(), "{sql}");
        }
    }
}

#[test]
fn a_commit_after_a_failed_one_gives_its_error_by_whichever_way_either_comes() {
    each(PATHS.into_iter().flat_map(|run| [0, 1, 2].map(|fault| (run, fault))), |(run, fault)| {
        let launch = if fault == 0 { Launch::waiting(TIMEOUT) } else { Launch::new() };
        let db = &launch.db;
        db.begin().unwrap();
        db.stage("INSERT INTO t VALUES (?)", [if fault == 2 { 1 } else { 2 }]).unwrap();
        let _successor = (fault == 1).then(|| launch.take_over());
        let silent = (fault == 0).then(|| launch.mesh.cell());
        let first = Err(run(db, "COMMIT").unwrap_err());
        drop(silent);
        assert_eq!(db.end(true), first);
        db.busy_timeout(TIMEOUT).unwrap();
        assert_eq!(PATHS[0](db, "COMMIT"), first);
        if fault != 1 {
            db.keep_transaction_open().unwrap();
        }
        assert_eq!(PATHS[1](db, "END"), first);
        assert_eq!(db.end(true), first);
        db.end(false).and_then(|()| db.end(true)).unwrap();
    });
}

#[test]
fn a_script_that_fails_after_its_commit_has_not_failed_that() {
    let launch = Launch::new();
    for last in ["SELECT * FROM absent", "ATTACH 'file' AS side"] {
        launch.db.execute_batch(&format!("BEGIN; DELETE FROM t; COMMIT; {last}")).unwrap_err();
        assert_eq!(launch.db.end(true), Ok(()), "{last}");
    }
}

#[test]
fn a_write_that_cannot_be_prepared_begins_no_transaction() {
    let launch = Launch::new();
    for sql in ["DELETE FROM absent", "INSERT INTO t VALUES (", "DELETE FROM t; SELECT 1"] {
        let error = run_begun(&launch.db, sql, Outside::Begin).unwrap_err();
        assert!(!error.rolled_back() && launch.db.is_autocommit(), "{sql}");
    }
}

#[test]
fn a_closure_that_tries_to_close_its_tx_writes_nothing() {
    let launch = Launch::new();
    let body = |tx: &Connection| tx.execute("DELETE FROM t", []).map(|_| tx.close().unwrap_err());
    assert!(transact(&launch.db, body).wait().unwrap_err().rolled_back());
    assert_eq!(one::<i64>(&launch.db, SUM), 1);
}

#[test]
fn a_busy_write_leaves_open_only_a_deferred_transaction_whose_queries_take_no_lock() {
    for (outside, stays_open) in [(Outside::Begin, true), (Outside::BeginImmediate, false)] {
        let launch = Launch::new();
        let (db, other) = (&launch.db, launch.connect());
        db.busy_timeout(Duration::ZERO).unwrap();
        other.execute_batch("BEGIN IMMEDIATE").unwrap();
        assert!(run_begun(db, "DELETE FROM t", outside).unwrap_err().is_busy());
        assert_eq!((db.in_transaction(), one::<i64>(db, SUM)), (stays_open, 1));
    }
}

#[test]
fn an_interrupt_between_the_writes_of_one_call_rolls_back_the_earlier_ones() {
    let calls: [Path; 2] = [
        |db, sql| db.execute_many(sql, [[2], [4]]).map(drop),
        |db, sql| db.execute_batch(&format!("{sql}; {sql}")),
    ];
    for call in calls {
        let launch = Launch::new();
        let (db, handle) = (&launch.db, launch.db.clone());
        db.create_scalar_function("stop", 0, false, move |_| Ok((handle.interrupt(), 0).1))
            .unwrap();
        db.begin().unwrap();
        // With no loop in it, the first run ends before SQLite looks for the interrupt.
        assert!(call(db, "INSERT INTO t VALUES (stop() + ?)").unwrap_err().rolled_back());
        assert_eq!(db.total_changes(), 1);
        assert!(db.end(true).is_err());
        assert_eq!(one::<i64>(db, "SELECT count(*) FROM t"), 1);
        db.close().unwrap();
    }
}

#[test]
fn only_a_write_to_the_sealed_database_takes_its_lock() {
    let launch = Launch::new();
    let (db, other) = (&launch.db, launch.connect());
    [db, &other].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    db.execute_batch("CREATE TEMP TABLE own (v); CREATE TABLE IF NOT EXISTS t (v)").unwrap();
    db.execute_batch("ATTACH '' AS side; CREATE TABLE side.s (v); VACUUM side").unwrap();
    db.execute_many("INSERT INTO own VALUES (?)", [[1], [2]]).unwrap();
    run_begun(db, "INSERT INTO own SELECT v FROM t", Outside::Begin).unwrap();
    other.execute_batch("COMMIT; DELETE FROM t").unwrap();
    db.end(true).unwrap();
    db.run_many("DELETE FROM t", &Values::default(), Outside::Begin).unwrap();
    other.execute_batch("DELETE FROM t").unwrap();
}

#[test]
fn a_release_that_the_program_has_seen_fail_leaves_its_savepoint() {
    let handler = ["SELECT 1", "ROLLBACK TO s", "RELEASE s"];
    for (run, rest) in PATHS
        .map(|run| (run, &handler[..]))
        .into_iter()
        .chain(PATHS.map(|run| (run, &handler[2..])))
    {
        let launch = Launch::new();
        let db = &launch.db;
        db.execute_batch("SAVEPOINT s; SAVEPOINT s").unwrap();
        db.stage("INSERT INTO t VALUES (1)", []).unwrap();
        for sql in [&["RELEASE s"], rest, &["DELETE FROM t"]].concat() {
            assert!(run(db, sql).unwrap_err().rolled_back() && db.is_transaction_failed(), "{sql}");
        }
    }
}

#[test]
fn a_commit_of_newly_staged_writes_is_no_retry() {
    let launch = Launch::new();
    for value in [1, 2] {
        launch.db.keep_transaction_open().unwrap();
        launch.db.stage("INSERT INTO t VALUES (?)", [value]).unwrap();
        assert_eq!(launch.db.end(true).is_ok(), value == 2);
    }
    assert_eq!(one::<i64>(&launch.take_over(), SUM), 3);
}

#[test]
fn no_release_ends_a_failed_transaction_that_has_nested_its_name() {
    each([true, false], |is_outage| {
        let launch = Launch::waiting(if is_outage { TIMEOUT } else { PATIENT });
        let db = &launch.db;
        db.execute_batch("SAVEPOINT s").unwrap();
        db.stage("INSERT INTO t VALUES (1)", []).unwrap();
        let _silent = is_outage.then(|| launch.mesh.cell());
        db.execute_batch("SAVEPOINT s; RELEASE s").unwrap_err();
        for sql in ["RELEASE s", "RELEASE s", "DELETE FROM t"] {
            assert!(failure(db, sql).rolled_back() && db.is_transaction_failed(), "{sql}");
        }
    });
}

/// The inner savepoint may be from before the failure, or refused itself.
#[test]
fn a_repeated_inner_step_lets_no_later_write_commit() {
    let step = ["INSERT OR ROLLBACK INTO t VALUES (1)", "RELEASE s"];
    let rest = ["SAVEPOINT s", "DELETE FROM t", "RELEASE s", "DELETE FROM t", "RELEASE s"];
    for (run, before) in PATHS.into_iter().flat_map(|run| [(run, 0), (run, 1)]) {
        let launch = Launch::new();
        for sql in [&["SAVEPOINT s"], &step[..before], &["SAVEPOINT s"]].concat() {
            run(&launch.db, sql).ok();
        }
        for sql in [&step[..], &step, &rest].concat() {
            assert!(run(&launch.db, sql).unwrap_err().rolled_back(), "{sql}");
        }
        run(&launch.db, "ROLLBACK").unwrap();
        assert_eq!(one::<i64>(&launch.db, SUM), 1);
    }
}

#[test]
fn a_pipe_that_has_released_every_savepoint_of_a_failed_transaction_may_read_but_not_write() {
    let (launch, run) = (Launch::new(), PATHS[2]);
    let db = &launch.db;
    db.execute_batch("SAVEPOINT s; SAVEPOINT s; INSERT OR ROLLBACK INTO t VALUES (1)").unwrap_err();
    for sql in ["RELEASE s", SUM, "RELEASE s"] {
        assert!(run(db, sql).unwrap_err().rolled_back(), "{sql}");
    }
    run(db, SUM).unwrap();
    assert!(!run(db, "SELECT * FROM absent").unwrap_err().rolled_back());
    assert!(run(db, "DELETE FROM t").unwrap_err().rolled_back());
}

#[test]
fn an_inner_savepoint_that_was_released_in_time_lets_the_outermost_end_a_failed_transaction() {
    for run in PATHS {
        let launch = Launch::new();
        let db = &launch.db;
        ["SAVEPOINT s", "SAVEPOINT s", "RELEASE s"].iter().for_each(|sql| run(db, sql).unwrap());
        db.stage("INSERT INTO t VALUES (1)", []).unwrap();
        assert!(run(db, "RELEASE s").unwrap_err().rolled_back() && db.is_autocommit());
    }
}

#[test]
#[should_panic(expected = "it needs a ROLLBACK")]
fn known_issue_balanced_releases_of_one_name_end_a_failed_transaction() {
    let launch = Launch::new();
    let clash = "INSERT OR ROLLBACK INTO t VALUES (1)";
    for sql in ["SAVEPOINT s", "SAVEPOINT s", clash, "RELEASE s", "RELEASE s"] {
        PATHS[2](&launch.db, sql).ok();
    }
    assert!(launch.db.is_autocommit(), "it needs a ROLLBACK");
}

#[test]
fn an_inner_release_in_a_pipe_counts_unless_the_gate_fails_it() {
    let pipe = |db: &Connection, script: &str| {
        db.run_together(script.split("; ").map(|sql| (sql, Vec::new()))).unwrap()
    };
    let (launch, start) = (Launch::new(), "SAVEPOINT s; SAVEPOINT s; RELEASE s");
    pipe(&launch.db, &format!("{start}; INSERT OR ROLLBACK INTO t VALUES (1); RELEASE s"));
    assert!(launch.db.is_autocommit());

    let launch = Launch::waiting(TIMEOUT);
    let _silent = launch.mesh.cell();
    assert!(pipe(&launch.db, start).iter().all(Result::is_err));
    assert!(failure(&launch.db, "RELEASE s").rolled_back() && launch.db.is_transaction_failed());
}
