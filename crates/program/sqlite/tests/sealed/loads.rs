//! No insert of a transaction goes on without the mesh.

use crate::*;

/// Runs `before`, replaces the instance, and tells whether `insert` still succeeds.
fn goes_on(before: &str, insert: &str) -> bool {
    let launch = Launch::new();
    launch.db.execute_batch(before).unwrap();
    launch.take_over();
    let outcome = launch.db.execute(insert, []).map(drop).map_err(|error| error.code());
    assert!(matches!(outcome, Ok(()) | Err(Code::Fenced)), "{before}: {outcome:?}");
    outcome.is_ok()
}

fn load(schema: &str, target: &str) -> String {
    let inserts = [11, 12, 13].map(|value| format!("INSERT INTO {target} VALUES ({value})"));
    format!("{schema}; BEGIN; {}", inserts.join(";"))
}

#[test]
fn a_load_is_confirmed_though_its_table_was_empty_or_it_checks_no_key() {
    let stored = "INSERT INTO u (v) VALUES (1), (2)";
    for schema in [
        "CREATE TABLE u (v UNIQUE)",
        "CREATE TABLE u (v INTEGER PRIMARY KEY)",
        "CREATE TABLE u (v PRIMARY KEY) WITHOUT ROWID",
        "CREATE TABLE u (k INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE)",
        "CREATE TEMP TABLE u (v UNIQUE)",
        &format!("CREATE TABLE u (v NOT NULL); CREATE INDEX i ON u (v); {stored}"),
        &format!("CREATE TABLE u (k INTEGER PRIMARY KEY AUTOINCREMENT, v); {stored}"),
    ] {
        assert!(!goes_on(&load(schema, "u (v)"), "INSERT INTO u (v) VALUES (14)"), "{schema}");
    }
    let (schema, odd) = (r#"CREATE TABLE "a ""(" (v UNIQUE)"#, r#"main."a ""(" AS a"#);
    assert!(!goes_on(&load(schema, odd), &format!("INSERT INTO {odd} VALUES (14)")));
    let turns = "CREATE TABLE a (v UNIQUE); CREATE TABLE b (v UNIQUE); BEGIN;
        INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); INSERT INTO a VALUES (2)";
    assert!(!goes_on(turns, "INSERT INTO b VALUES (2)"));
}

#[test]
fn an_insert_that_checks_a_key_among_stored_rows_is_confirmed_even_if_it_would_succeed() {
    let stored = "INSERT INTO u (v) VALUES (1)";
    for schema in [
        &format!("CREATE TABLE u (v UNIQUE); {stored}"),
        &format!("CREATE TABLE u (v INTEGER PRIMARY KEY); {stored}"),
        &format!("CREATE TABLE u (v PRIMARY KEY ON CONFLICT IGNORE) WITHOUT ROWID; {stored}"),
        &format!("CREATE TABLE u (v); CREATE UNIQUE INDEX i ON u (-v) WHERE v; {stored}"),
        &format!("CREATE TABLE u (v INTEGER PRIMARY KEY AUTOINCREMENT); {stored}; DELETE FROM u"),
        "CREATE TEMP TABLE u (v UNIQUE); INSERT INTO u SELECT v FROM t",
        "PRAGMA foreign_keys = ON; CREATE TABLE u (v REFERENCES t (v));
         INSERT INTO t VALUES (11), (12), (13), (14)",
    ] {
        assert!(!goes_on(&load(schema, "u"), "INSERT INTO u VALUES (14)"), "{schema}");
    }
    // The two rows leave one, and the stored row makes up the count.
    let replaced = "BEGIN; REPLACE INTO t VALUES (2), (2); REPLACE INTO t VALUES (3)";
    assert!(!goes_on(replaced, "REPLACE INTO t VALUES (4)"));
    // An insert that failed has not told the last rowid.
    let ignored = "CREATE TABLE u (v NOT NULL); BEGIN; INSERT OR IGNORE INTO u VALUES (NULL)";
    assert!(!goes_on(ignored, "INSERT OR IGNORE INTO u VALUES (1)"));
}

#[test]
fn a_load_is_confirmed_once_stored_rows_may_have_reached_its_table() {
    let schema = "CREATE TABLE u (v UNIQUE); CREATE TABLE w (v);
        CREATE TRIGGER g AFTER INSERT ON w BEGIN INSERT INTO u SELECT v FROM t; END";
    for between in [
        "INSERT INTO u SELECT v FROM t",
        "UPDATE u SET v = (SELECT v FROM t) WHERE v = 11",
        "INSERT INTO w VALUES (0)",
        "DROP TABLE w; DROP TABLE u; ALTER TABLE t RENAME TO u",
    ] {
        let before = format!("{}; {between}", load(schema, "u"));
        assert!(!goes_on(&before, "INSERT INTO u VALUES (14)"), "{between}");
    }
    let undone = "BEGIN; SAVEPOINT s; DELETE FROM t;
        INSERT INTO t VALUES (2); INSERT INTO t VALUES (3); ROLLBACK TO s";
    assert!(!goes_on(undone, "INSERT INTO t VALUES (3)"));
}

#[test]
fn a_load_is_judged_by_the_schema_that_another_connection_has_just_changed() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE TABLE u (v); INSERT INTO u VALUES (1)").unwrap();
    launch.connect().execute_batch("CREATE UNIQUE INDEX i ON u (v)").unwrap();
    launch.db.execute_batch(&load("", "u")).unwrap();
    launch.take_over();
    assert_fenced(&launch.db, "INSERT INTO u VALUES (14)");
}

#[test]
fn a_function_that_is_defined_halfway_through_a_load_cannot_read_the_database() {
    let (launch, (tell, told)) = (Launch::new(), std::sync::mpsc::channel());
    let (db, insert) = (&launch.db, "INSERT INTO u VALUES (abs(1))");
    db.execute_batch(&format!("CREATE TABLE u (v); BEGIN; {insert}; {insert}")).unwrap();
    db.create_scalar_function("abs", 1, false, move |_| Ok(tell.send(()).is_ok())).unwrap();
    launch.take_over();
    assert_fenced(db, insert);
    assert_fenced(db, "COMMIT");
    assert_eq!(told.try_recv().ok(), None, "the function ran");
}

#[test]
fn a_load_is_confirmed_at_each_row_if_a_trigger_or_a_collation_could_tell_of_the_database() {
    for schema in [
        "CREATE TRIGGER g AFTER INSERT ON u BEGIN INSERT INTO t SELECT max(v) + 1 FROM t; END",
        "CREATE INDEX i ON u (v COLLATE own)",
    ] {
        let launch = Launch::new();
        if schema.contains("COLLATE") {
            launch.db.create_collation("own", str::cmp).unwrap();
        }
        launch.db.execute_batch(&format!("CREATE TABLE u (v); {schema}; BEGIN")).unwrap();
        launch.db.execute_batch("INSERT INTO u VALUES ('a'); INSERT INTO u VALUES ('b')").unwrap();
        launch.take_over();
        assert_fenced(&launch.db, "INSERT INTO u VALUES ('c')");
    }
}

#[test]
fn a_later_insert_of_a_load_is_confirmed_before_it_calls_a_function_of_the_programs() {
    for (name, arguments, call) in [
        ("own", 0, "own()"),
        ("own", 0, "abs(\"own\" /* quoted */ ())"),
        ("regexp", 2, "'a' REGEXP 'b'"),
        ("->>", 2, "'a' ->> 'b'"),
        ("current_date", 0, "CURRENT_DATE"),
    ] {
        let (launch, (tell, told)) = (Launch::new(), std::sync::mpsc::channel());
        launch
            .db
            .create_scalar_function(name, arguments, false, move |_| Ok(tell.send(()).is_ok()))
            .unwrap();
        let both_shapes = "INSERT INTO u VALUES (abs(2)); INSERT INTO u VALUES (3)";
        launch.db.execute_batch(&format!("CREATE TABLE u (v); BEGIN; {both_shapes}")).unwrap();
        launch.db.execute_batch(both_shapes).unwrap();
        launch.take_over();
        assert_fenced(&launch.db, &format!("INSERT INTO u VALUES ({call})"));
        assert_eq!(told.try_recv().ok(), None, "{call} ran");
    }
}

#[test]
fn many_rows_commit_together_or_one_by_one_as_they_are_asked_to() {
    use tallyguard_sqlite::{Outside, ValueRef, Values};
    let mut rows = Values::default();
    for value in [2, 4, 1, 8] {
        rows.push(ValueRef::Integer(value));
        rows.end_row();
    }
    for (outside, seen, saved) in
        [(Outside::CommitAll, 1, 1), (Outside::CommitEach, 7, 7), (Outside::Begin, 7, 1)]
    {
        let launch = Launch::new();
        let error = launch.db.run_many("INSERT INTO t VALUES (?)", &rows, outside).unwrap_err();
        assert!(error.is_constraint_violation() && !error.rolled_back(), "{error}");
        assert_eq!(launch.db.in_transaction(), outside == Outside::Begin);
        assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), seen);
        assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), saved);
    }
    let launch = Launch::new();
    let before = launch.counter();
    assert_eq!(launch.db.execute_many("INSERT INTO t VALUES (?)", (2..1000).map(|v| [v])), Ok(998));
    assert_eq!(launch.counter(), before + 1);
}

#[test]
fn a_load_waits_for_a_slow_disk_before_it_has_filled_the_backlog() {
    let launch = Launch::with_schema(Duration::from_secs(600), "DROP TABLE t; CREATE TABLE t (v)");
    let db = &launch.db;
    db.execute_batch(&format!("BEGIN; {}", fill(190, 1 << 20))).unwrap();
    let rewritten = std::thread::scope(|scope| {
        let stopped = launch.disk.files();
        let load = scope.spawn(|| db.execute_batch("UPDATE t SET v = randomblob(1 << 20); COMMIT"));
        // The load gets as far as it can. On a machine too slow for that, this only proves less.
        std::thread::sleep(Duration::from_secs(8));
        drop(stopped);
        load.join().unwrap()
    });
    assert_eq!(rewritten, Ok(()));
    assert_eq!(one::<i64>(db, "SELECT count(*) FROM t"), 190);
}
