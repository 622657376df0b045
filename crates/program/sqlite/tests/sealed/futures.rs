//! Calls that are left in flight release nothing that the mesh has not vouched for.

use crate::*;

const SUM: &str = "SELECT sum(v) FROM t";

#[test]
fn a_replaced_instance_releases_no_row_and_no_error() {
    let launch = Launch::new();
    assert_eq!(one::<i64>(&launch.db, SUM), 1);
    launch.take_over();
    let silent = launch.mesh.cell();
    let texts =
        [SUM, "INSERT INTO t VALUES (1)", "SELECT * FROM absent", "UPDATE t SET v = 2 RETURNING v"];
    let calls = texts.map(|sql| launch.db.submit(sql, &[]));
    drop(silent);
    assert!(calls.into_iter().all(|call| call.wait().unwrap_err().code() == Code::Fenced));
}

#[test]
fn calls_do_not_wait_for_the_mesh_but_their_results_do() {
    let launch = Launch::waiting(TIMEOUT);
    let silent = launch.mesh.cell();
    let [write, read] =
        ["UPDATE t SET v = v + 1 RETURNING v", SUM].map(|sql| launch.db.submit(sql, &[]));
    assert_eq!([write, read].map(|call| fate(&call.wait().unwrap_err())), [IN_DOUBT, UNTOUCHED]);
    // Another connection must not read the commit before its ack, either.
    assert_eq!(fate(&failure(&launch.connect(), SUM)), UNTOUCHED);
    drop(silent);
    assert_eq!(one::<i64>(&launch.db, SUM), 2);
}

#[test]
fn nothing_of_a_transaction_can_be_left_in_flight_since_its_commit_could_overtake_an_error() {
    let launch = Launch::new();
    let refused = |sql| launch.db.submit(sql, &[]).wait().unwrap_err().sql_kind();
    assert_eq!(["BEGIN", "SAVEPOINT s"].map(refused), [Some(SqlErrorKind::Transaction); 2]);
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    assert_eq!([SUM, "DELETE FROM t", "COMMIT"].map(refused), [Some(SqlErrorKind::Transaction); 3]);
    launch.db.end(true).unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), SUM), 3);
}

#[test]
fn unread_rows_do_not_show_a_later_commit_that_is_in_doubt() {
    for change in ["UPDATE t SET v = v * 100", "DELETE FROM t WHERE v > 1"] {
        let launch = Launch::with_schema(TIMEOUT, "INSERT INTO t VALUES (2), (3)");
        let rows = launch
            .db
            .prepare("SELECT v FROM t NOT INDEXED")
            .unwrap()
            .query_map([], |row| row.get(0));
        let _silent = launch.mesh.cell();
        assert!(transact(&launch.db, |tx| tx.execute(change, [])).wait().unwrap_err().in_doubt());
        assert_eq!(rows.unwrap().collect::<Result<Vec<i64>, _>>(), Ok(vec![1, 2, 3]));
    }
}

#[test]
fn no_call_succeeds_after_a_refused_write_was_dropped_unseen() {
    type Call = fn(&Connection, &str, bool) -> bool;
    let calls: [Call; 2] = [
        |db, sql, is_seen| {
            Some(transact(db, |tx| tx.execute_batch(sql)))
                .filter(|_| is_seen)
                .is_some_and(|it| it.wait().is_err())
        },
        |db, sql, is_seen| {
            Some(db.submit(sql, &[])).filter(|_| is_seen).is_some_and(|it| it.wait().is_err())
        },
    ];
    for (is_busy, fails) in [false, true].into_iter().flat_map(|it| calls.map(|call| (it, call))) {
        let launch = Launch::new();
        let (db, other, too_large) = (&launch.db, launch.connect(), fill(300, 1 << 20));
        db.busy_timeout(Duration::ZERO).unwrap();
        // Neither the write's own error, nor a refusal that was seen, nor a success ends the instance.
        fails(db, "INSERT INTO t VALUES (1)", false);
        fails(db, "DELETE FROM t", false);
        other.execute_batch(if is_busy { "BEGIN IMMEDIATE" } else { "" }).unwrap();
        assert!(fails(db, &too_large, true));
        launch.volume.get("key").wait().unwrap();
        fails(db, &too_large, false);
        assert_eq!(launch.volume.get("key").wait(), Err(tallyguard_sdk::Error::DroppedWrite));
    }
}

fn together(db: &Connection, script: &str) -> Vec<Result<usize, Fate>> {
    let outcomes = db.run_together(script.split("; ").map(|sql| (sql, Vec::new()))).unwrap();
    outcomes.iter().map(|it| it.as_ref().map(|output| output.values.len()).map_err(fate)).collect()
}

#[test]
fn statements_that_run_together_end_as_they_would_one_by_one() {
    let launch = Launch::new();
    let script = "BEGIN; INSERT INTO t VALUES (2); INSERT INTO t VALUES (1); SELECT v FROM t; COMMIT; \
        SAVEPOINT s; INSERT OR ROLLBACK INTO t VALUES (1); DELETE FROM t; RELEASE s; DELETE FROM t; BEGIN";
    let [failed, undone] = [false, true].map(|it| Err((Code::BadRequest, false, it)));
    let expected = [Ok(0), Ok(0), failed, Ok(2), Ok(0), Ok(0), undone, undone, undone];
    assert_eq!(together(&launch.db, script), expected);
    assert_eq!(one::<i64>(&launch.take_over(), SUM), 3);
}

#[test]
fn without_the_mesh_they_tell_nothing_but_what_their_texts_do() {
    let cases = [
        ("SELECT v FROM t", ROLLED_BACK, true),
        ("ROLLBACK", ROLLED_BACK, false),
        ("COMMIT", IN_DOUBT, false),
        ("COMMIT; BEGIN", IN_DOUBT, true),
    ];
    each(
        cases.into_iter().flat_map(|it| [(it, 1), (it, 2)]),
        |((rest, expected, stays_open), value)| {
            let launch = Launch::waiting(TIMEOUT);
            let silent = launch.mesh.cell();
            let outcomes = together(
                &launch.db,
                &format!("BEGIN; INSERT OR ROLLBACK INTO t VALUES ({value}); {rest}"),
            );
            assert_eq!(outcomes, vec![Err(expected); 3 + rest.matches(';').count()], "{rest}");
            assert_eq!(
                [launch.db.in_transaction(), launch.db.is_transaction_failed()],
                [stays_open; 2]
            );
            drop(silent);
            let is_saved = expected == IN_DOUBT && value == 2;
            assert_eq!(one::<i64>(&launch.connect(), SUM), if is_saved { 3 } else { 1 });
        },
    );
}

#[test]
fn a_begin_that_the_volume_fails_lets_none_of_its_statements_commit_alone() {
    each(["BEGIN", "SAVEPOINT s"], |begin| {
        let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE debits (v)");
        // The statement after so large a commit waits for its ack.
        launch.db.execute_batch(&format!("BEGIN; {}", fill(12, 1 << 20))).unwrap();
        let silent = launch.mesh.cell();
        let script = format!("COMMIT; {begin}; INSERT INTO debits VALUES (1)");
        assert_eq!(together(&launch.db, &script), [Err(IN_DOUBT); 3]);
        drop(silent);
        assert!(failure(&launch.db, "COMMIT").rolled_back());
        assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM t"), 13);
        assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM debits"), 0, "{begin}");
    });
}
