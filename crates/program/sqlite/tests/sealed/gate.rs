//! When the gate fails, nothing that the program can see depends on data.

use crate::*;

const SCHEMA: &str = "CREATE TABLE child (v REFERENCES t (v) DEFERRABLE INITIALLY DEFERRED)";

/// All that a program can learn from `call` and its getters, while the mesh is silent.
fn observe(
    launch: &Launch,
    call: impl FnOnce(&Connection) -> Result<(), Error>,
) -> (Error, [bool; 2], [u64; 3]) {
    let (db, _silent) = (&launch.db, launch.mesh.cell());
    let counts = || [db.changes(), db.total_changes(), db.last_insert_rowid() as u64];
    let before = counts();
    let error = call(db).unwrap_err();
    assert_eq!(counts(), before);
    (error, [db.in_transaction(), db.is_transaction_failed()], before)
}

/// Each of `texts` meets other data, so that it succeeds, changes nothing or fails.
fn assert_alike(begin: &str, texts: &[&str], is_script: bool, expected: Fate, stays_open: bool) {
    let seen = std::sync::Mutex::new(Vec::new());
    each(texts, |sql| {
        let launch = Launch::with_schema(TIMEOUT, SCHEMA);
        launch.db.execute_batch(begin).unwrap();
        let run = |db: &Connection| {
            if is_script { db.execute_batch(sql) } else { db.execute(sql, []).map(drop) }
        };
        let (error, flags, _) = observe(&launch, run);
        assert_eq!((fate(&error), flags), (expected, [stays_open; 2]), "{begin}: {sql}");
        seen.lock().unwrap().push(error);
    });
    assert!(seen.into_inner().unwrap().windows(2).all(|pair| pair[0] == pair[1]));
}

const WRITES: [&str; 7] = [
    "INSERT INTO t VALUES (2)",
    "INSERT INTO t VALUES (1)",
    "INSERT OR ROLLBACK INTO t VALUES (1)",
    "DELETE FROM t WHERE v = 9",
    "WITH gone AS (SELECT 9) DELETE FROM absent",
    "CREATE TABLE IF NOT EXISTS t (v)",
    "ATTACH 'file' AS refused",
];
const QUERIES: [&str; 3] =
    ["SELECT v FROM t", "SELECT v FROM absent", "WITH a AS (SELECT 1) SELECT json('{') FROM t"];

#[test]
fn a_lone_write_is_in_doubt_whatever_it_has_done() {
    assert_alike("", &WRITES, false, IN_DOUBT, false);
}

#[test]
fn a_lone_query_has_done_nothing_whatever_it_has_found() {
    assert_alike("", &QUERIES, false, UNTOUCHED, false);
}

#[test]
fn but_one_that_has_written_is_in_doubt() {
    let segments = "CREATE VIRTUAL TABLE f USING fts4 (v);
        INSERT INTO f VALUES ('one'); INSERT INTO f VALUES ('two')";
    let launch = Launch::with_schema(TIMEOUT, segments);
    let _silent = launch.mesh.cell();
    assert_eq!(fate(&failure(&launch.db, "SELECT optimize(f) FROM f LIMIT 1")), IN_DOUBT);
}

#[test]
fn any_statement_of_a_transaction_rolls_it_back() {
    each(["BEGIN", "SAVEPOINT s; DELETE FROM child"], |begin| {
        assert_alike(begin, &[&WRITES[..], &QUERIES].concat(), false, ROLLED_BACK, true)
    });
}

#[test]
fn a_commit_is_in_doubt_and_ends_its_transaction_whatever_that_has_done() {
    let work = [
        "SELECT v FROM t",
        "DELETE FROM t WHERE 0",
        "INSERT INTO child VALUES (1)",
        "INSERT INTO child VALUES (9)",
    ];
    each(work, |sql| {
        assert_alike(&format!("BEGIN; {sql}"), &["COMMIT", "END"], false, IN_DOUBT, false);
        assert_alike(
            &format!("SAVEPOINT a; SAVEPOINT b; {sql}"),
            &["RELEASE A"],
            false,
            IN_DOUBT,
            false,
        );
    });
}

#[test]
fn a_script_is_in_doubt_and_leaves_open_what_its_text_does() {
    each(
        [("BEGIN; WRITE; COMMIT", false), ("WRITE; SAVEPOINT s", true), ("BEGIN; WRITE", true)],
        |(script, stays_open)| {
            let scripts = WRITES.map(|write| script.replace("WRITE", write));
            assert_alike("", &scripts.each_ref().map(String::as_str), true, IN_DOUBT, stays_open);
        },
    );
}

#[test]
fn so_it_is_with_many_rows() {
    each([[[2], [3]], [[2], [1]], [[1], [2]]], |rows| {
        for (begin, expected) in [("", IN_DOUBT), ("BEGIN", ROLLED_BACK)] {
            let launch = Launch::waiting(TIMEOUT);
            launch.db.execute_batch(begin).unwrap();
            let (error, flags, _) =
                observe(&launch, |db| db.execute_many("INSERT INTO t VALUES (?)", rows).map(drop));
            assert_eq!((fate(&error), flags), (expected, [!begin.is_empty(); 2]));
        }
    });
}

#[test]
fn a_refusal_of_the_volume_waits_for_the_gate_since_only_a_write_that_matched_meets_it() {
    let write = |v| format!("UPDATE t SET v = randomblob(1500000) WHERE v = {v}");
    for is_backlog in [true, false] {
        let launch = Launch::waiting(TIMEOUT);
        if !is_backlog {
            launch.fill_volume();
        }
        let _stopped = launch.disk.files();
        let puts = (0..if is_backlog { 64 } else { 1 }).map(|key| {
            launch.volume.put([255, key], vec![1; if is_backlog { 1 << 20 } else { 1 }])
        });
        let _unacked: Vec<_> = puts.collect();
        let [missed, matched] = [9, 1].map(|v| failure(&launch.db, &write(v)));
        assert_eq!((fate(&missed), &missed), (IN_DOUBT, &matched));
    }
}

#[test]
fn a_commits_ack_is_no_gate_for_the_statements_after_it() {
    let launch = Launch::waiting(TIMEOUT);
    let other = launch.connect();
    let endless = "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n";
    std::thread::scope(|scope| {
        let script = format!("INSERT INTO t VALUES (2); {endless}");
        let db = &launch.db;
        let call = scope.spawn(move || db.execute_batch(&script).unwrap_err());
        while other.query_one("SELECT sum(v) FROM t", [], |row| row.get(0)) != Ok(3) {}
        // The script's commit is acked, and this one, which it could have seen, is not.
        let _stopped = launch.disk.files();
        let _unacked = other.submit("INSERT INTO t VALUES (4)", &[]);
        db.interrupt();
        assert_eq!(fate(&call.join().unwrap()), IN_DOUBT);
    });
}

#[test]
fn calls_that_tell_nothing_wait_for_nothing() {
    let launch = Launch::waiting(TIMEOUT);
    let (db, _silent) = (&launch.db, launch.mesh.cell());
    for sql in ["BEGIN", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "ROLLBACK", "BEGIN IMMEDIATE"]
    {
        db.execute(sql, []).unwrap();
    }
    assert_refused(failure(db, "BEGIN"), "within a transaction");
    db.end(false).unwrap();
    for sql in ["ROLLBACK", "COMMIT"] {
        assert_refused(failure(db, sql), "no transaction is active");
    }
}

#[test]
fn an_instance_that_knows_of_its_end_is_in_no_doubt() {
    let launch = Launch::new();
    let other = launch.connect();
    launch.db.execute_batch("BEGIN; DELETE FROM t").unwrap();
    launch.volume.clone().close().wait().unwrap();
    assert_eq!(fate(&failure(&launch.db, "COMMIT")), (Code::BadRequest, false, true));
    assert_eq!(fate(&failure(&other, "DELETE FROM t")), (Code::BadRequest, false, false));
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 1);
}
