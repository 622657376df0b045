//! A large result is computed as it is fetched, and is what the whole one would have been.

use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use tallyguard_sqlite::Rows;

const ROWS: i64 = 5000;
const QUERY: &str = "SELECT seen(k), v FROM big WHERE v != ?";

/// Five batches of rows, and the last key that the query has come to. It fails at `bad`.
fn launch(bad: i64) -> (Launch, Arc<AtomicI64>) {
    let schema = format!(
        "CREATE TABLE big AS WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT {ROWS})
         SELECT k, zeroblob(1000) AS v FROM n"
    );
    let (launch, reached) = (Launch::with_schema(PATIENT, &schema), Arc::new(AtomicI64::new(0)));
    let noted = reached.clone();
    let seen = move |arguments: &[tallyguard_sqlite::ValueRef]| {
        let key = i64::column_result(arguments[0])?;
        noted.store(key, SeqCst);
        if key == bad { Err(SqlErrorKind::Callback.because("a bad row")) } else { Ok(key) }
    };
    launch.db.create_scalar_function("seen", 1, false, seen).unwrap();
    (launch, reached)
}

/// Its parameter is gone by the time that the later rows are computed.
fn query(db: &Connection) -> Rows {
    db.prepare(QUERY).unwrap().query(["other".repeat(99)]).unwrap()
}

fn keys(rows: Rows) -> Vec<Result<i64, Error>> {
    rows.mapped(|row| row.get(0)).collect()
}

fn assert_whole(rows: Rows) {
    assert!(keys(rows).into_iter().eq((1..=ROWS).map(Ok)));
}

#[test]
fn rows_are_computed_as_they_are_fetched_from_one_snapshot() {
    let (launch, reached) = launch(0);
    let mut rows = query(&launch.db);
    launch.connect().execute_batch("DELETE FROM big").unwrap();
    for key in 1..=ROWS {
        assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(key));
        assert!(reached.load(SeqCst) < key + ROWS / 4);
    }
    assert!(rows.next().unwrap().is_none());
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM big"), 0);
}

#[test]
fn another_call_on_the_connection_sees_the_newest_state_and_changes_none_of_the_rows() {
    for (before, call) in
        [("", "DROP TABLE big"), ("BEGIN", "DELETE FROM big; ROLLBACK"), ("", "VACUUM")]
    {
        let (launch, _) = launch(0);
        launch.db.execute_batch(before).unwrap();
        let rows = query(&launch.db);
        if before.is_empty() {
            launch.connect().execute_batch("INSERT INTO t VALUES (2)").unwrap();
            assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
        }
        launch.db.execute_batch(call).unwrap();
        assert_whole(rows);
    }
}

#[test]
fn a_query_whose_rows_are_dropped_goes_no_further_and_keeps_no_snapshot() {
    let (launch, reached) = launch(0);
    drop(query(&launch.db));
    launch.connect().execute_batch("INSERT INTO t VALUES (2)").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
    assert!(reached.load(SeqCst) < ROWS / 4);
    assert_whole(query(&launch.db));
}

#[test]
fn a_late_error_reaches_the_reader_and_never_passes_for_the_last_row() {
    for ending in ["fetch", "call", "close", "fence"] {
        let (launch, _) = launch(if ending == "fence" { 0 } else { ROWS / 2 });
        let mut rows = query(&launch.db);
        match ending {
            "call" => assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1),
            "close" => launch.db.close().unwrap(),
            "fence" => drop(launch.take_over()),
            _ => {}
        }
        let error = loop {
            match rows.next() {
                Ok(row) => assert!(row.unwrap().get::<_, i64>(0).unwrap() < ROWS / 2),
                Err(error) => break error,
            }
        };
        let code = if ending == "fence" { Code::Fenced } else { Code::BadRequest };
        assert_eq!(error.code(), code, "{ending}: {error}");
        assert_eq!(rows.next().err(), Some(error));
    }
}

#[test]
fn no_row_comes_out_of_a_fenced_instance_and_a_closure_can_return_its_rows() {
    let (launch, _) = launch(0);
    let emptied = |tx: &Connection| {
        let rows = query(tx);
        tx.execute("INSERT INTO t VALUES (2)", []).map(|_| (rows, query(tx)))
    };
    let (earlier, later) = transact(&launch.db, emptied).wait().unwrap();
    [earlier, later].into_iter().for_each(assert_whole);
    launch.take_over();
    assert_eq!(launch.db.stream("SELECT * FROM big", &[]).unwrap_err().code(), Code::Fenced);
}

#[test]
fn rows_from_a_snapshot_that_is_taken_after_the_first_batch_are_confirmed_too() {
    for is_finished_by_another_call in [false, true] {
        let schema = "CREATE VIRTUAL TABLE texts USING fts5 (v); INSERT INTO texts VALUES ('old')";
        let launch = Launch::with_schema(PATIENT, schema);
        let words = "CREATE VIRTUAL TABLE temp.words USING fts5vocab (main, texts, row)";
        launch.db.execute_batch(words).unwrap();
        let sql = "WITH n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 1500)
            SELECT zeroblob(1000) FROM n UNION ALL SELECT term FROM words";
        let rest = launch.db.stream(sql, &[]).unwrap().1.unwrap();
        launch.take_over();
        if is_finished_by_another_call {
            launch.db.limit(0, -1).unwrap();
        }
        assert_eq!(rest.fetch().map(drop).map_err(|error| error.code()), Err(Code::Fenced));
    }
}

#[test]
fn an_interrupt_between_two_batches_stops_the_query_and_no_later_call() {
    for calls_first in [false, true] {
        let (launch, _) = launch(0);
        let rows = query(&launch.db);
        launch.db.interrupt();
        if calls_first {
            assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM big"), ROWS);
        }
        let stopped = keys(rows).pop().unwrap().unwrap_err();
        assert!(stopped.to_string().contains("interrupted"), "{stopped}");
        assert_whole(query(&launch.db));
    }
}
