//! A staged write tells nothing until a later call has passed the gate.

use crate::*;

const INSERT: &str = "INSERT INTO t VALUES (?)";

#[test]
fn staged_writes_wait_for_nothing_and_are_saved_by_the_commit() {
    let launch = Launch::waiting(TIMEOUT);
    assert_eq!(
        launch.db.stage(INSERT, [2]).unwrap_err().sql_kind(),
        Some(SqlErrorKind::Transaction)
    );
    let silent = launch.mesh.cell();
    launch.db.begin().unwrap();
    (2..=100).for_each(|v| launch.db.stage(INSERT, [v]).unwrap());
    for sql in ["SELECT 1", "COMMIT", "DROP TABLE t"] {
        assert_eq!(
            launch.db.stage(sql, []).unwrap_err().sql_kind(),
            Some(SqlErrorKind::Transaction)
        );
    }
    assert_eq!((launch.db.total_changes(), launch.db.last_insert_rowid()), (0, 0));
    drop(silent);
    launch.db.end(true).unwrap();
    assert_eq!(launch.db.total_changes(), 99);
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 5050);
}

const FAILING: [&str; 4] = [
    "INSERT INTO t VALUES (1)",
    "INSERT OR ROLLBACK INTO t VALUES (1)",
    "INSERT INTO absent VALUES (1)",
    "INSERT INTO t VALUES (?)",
];
const NEXT: [&str; 7] =
    ["SELECT 1", "DELETE FROM t", "SAVEPOINT b", "RELEASE a", "ROLLBACK TO a", "BEGIN", "COMMIT"];

fn staged(sql: &str) -> Launch {
    let launch = Launch::waiting(TIMEOUT);
    launch.db.execute_batch("BEGIN; SAVEPOINT a").unwrap();
    for sql in ["INSERT INTO t VALUES (2)", sql, "INSERT INTO t VALUES (4)"] {
        launch.db.stage(sql, []).unwrap();
    }
    launch
}

#[test]
fn an_error_keeps_the_lock_and_the_next_call_reports_it_as_rolled_back() {
    for (failing, next) in FAILING.into_iter().flat_map(|it| NEXT.map(|next| (it, next))) {
        let launch = staged(failing);
        let (db, other) = (&launch.db, launch.connect());
        other.busy_timeout(Duration::ZERO).unwrap();
        assert!(db.in_transaction() && !db.is_transaction_failed());
        assert!(failure(&other, "BEGIN IMMEDIATE").is_busy(), "{failing}");

        let error = failure(db, next);
        assert_eq!(fate(&error), (Code::BadRequest, false, true), "{failing}; {next}");
        assert_ne!(error.sql_kind(), Some(SqlErrorKind::FailedTransaction));
        assert_eq!(db.in_transaction(), next != "COMMIT");
        if next != "COMMIT" {
            assert!(
                db.stage(INSERT, [8]).unwrap_err().rolled_back()
                    && failure(db, "COMMIT").rolled_back()
            );
        }
        assert_eq!(other.execute("DELETE FROM t", []), Ok(1), "{failing}; {next}");
    }
}

#[test]
fn without_the_mesh_no_call_shows_whether_a_staged_write_has_worked() {
    for next in NEXT {
        each([FAILING[0], FAILING[1], "INSERT INTO t VALUES (3)"], |sql| {
            let launch = staged(sql);
            let _silent = launch.mesh.cell();
            let expected = if next == "COMMIT" { IN_DOUBT } else { ROLLED_BACK };
            assert_eq!(fate(&failure(&launch.db, next)), expected, "{sql}; {next}");
        });
    }
}

#[test]
fn nor_does_a_rollback() {
    for sql in FAILING {
        let launch = staged(sql);
        let silent = launch.mesh.cell();
        launch.db.execute("ROLLBACK", []).unwrap();
        drop(silent);
        assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1);
    }
}

#[test]
fn a_closure_whose_staged_write_has_failed_commits_nothing() {
    let launch = Launch::new();
    let error =
        transact(&launch.db, |tx| [2, 1, 4].into_iter().try_for_each(|v| tx.stage(INSERT, [v])));
    assert!(error.wait().is_err_and(|it| it.is_constraint_violation() && it.rolled_back()));
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1);
}
