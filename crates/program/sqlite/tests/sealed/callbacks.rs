//! The program's functions, aggregates and collations.

use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tallyguard_sqlite::{Aggregate, CallbackResult, Function, Value, ValueRef};

/// Adds integers, and counts its own calls and its live states.
struct Total(i64, Arc<AtomicUsize>);

impl Aggregate for Total {
    fn step(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        self.0 += i64::column_result(arguments[0]).map_err(|error| error.to_string())?;
        Ok(())
    }

    fn inverse(&mut self, arguments: &[ValueRef<'_>]) -> CallbackResult<()> {
        self.0 -= i64::column_result(arguments[0]).unwrap();
        Ok(())
    }

    fn value(&mut self) -> CallbackResult<Value> {
        self.1.fetch_add(1, SeqCst);
        Ok(Value::Integer(self.0))
    }

    fn finish(mut self: Box<Self>) -> CallbackResult<Value> {
        self.value()
    }
}

/// Defines one of each kind. Gives the count of their calls, whose clones are their states.
fn define_all(db: &Connection) -> Arc<AtomicUsize> {
    let calls = Arc::<AtomicUsize>::default();
    let [scalar, aggregate, collation] = [(); 3].map(|()| calls.clone());
    db.create_scalar_function("own", -1, true, move |_| Ok(scalar.fetch_add(1, SeqCst))).unwrap();
    let new =
        move || Ok(Box::new(Total(0, (aggregate.fetch_add(1, SeqCst), aggregate.clone()).1)) as _);
    db.define_function("total_of", 1, false, Some(Function::Window(Box::new(new)))).unwrap();
    db.create_collation("backward", move |a, b| (collation.fetch_add(1, SeqCst), b.cmp(a)).1)
        .unwrap();
    calls
}

#[test]
fn they_give_their_results_and_leave_no_state_behind() {
    let launch = Launch::with_schema(Duration::from_secs(60), "INSERT INTO t VALUES (2), (4)");
    let (db, calls) = (&launch.db, define_all(&launch.db));
    let window = "SELECT total_of(v) OVER (ORDER BY v ROWS 1 PRECEDING) AS n FROM t";
    assert_eq!(one::<String>(db, &format!("SELECT group_concat(n) FROM ({window})")), "1,3,6");
    assert_eq!(one::<i64>(db, &format!("{window} LIMIT 1")), 1);
    assert_eq!(one::<i64>(db, "SELECT total_of(v) FROM t"), 7);
    assert_eq!(one::<i64>(db, "SELECT total_of(v) FROM t WHERE 0"), 0);
    assert_eq!(one::<String>(db, "SELECT v || '' FROM t ORDER BY 1 COLLATE backward"), "4");
    let error = failure(db, "SELECT total_of(iif(v < 4, v, 'text')) FROM t");
    assert_eq!(error.sql_kind(), Some(SqlErrorKind::Callback));
    assert_eq!(Arc::strong_count(&calls), 4);
    db.define_collation("backward", None).unwrap();
    db.define_function("own", -1, true, None).unwrap();
    assert_refused(failure(db, "SELECT own()"), "function");
    db.close().unwrap();
    assert_eq!(Arc::strong_count(&calls), 1);
}

#[test]
fn none_is_called_before_the_mesh_has_confirmed_its_statement() {
    for begin in ["", "BEGIN; SELECT own(v) FROM t"] {
        for sql in [
            "SELECT own(v) FROM t",
            "SELECT own()",
            "SELECT total_of(v) FROM t",
            "SELECT total_of(v) FROM t WHERE v = 9",
            "SELECT v || '' FROM t ORDER BY 1 COLLATE backward",
            "UPDATE t SET v = own(v)",
        ] {
            let launch = Launch::with_schema(Duration::from_secs(60), "INSERT INTO t VALUES (2)");
            let calls = define_all(&launch.db);
            launch.db.execute_batch(begin).unwrap();
            let before = calls.load(SeqCst);
            launch.take_over();
            if !begin.is_empty() && sql.starts_with("UPDATE") {
                launch.db.stage(sql, []).unwrap();
            }
            assert_fenced(&launch.db, sql);
            assert_eq!(calls.load(SeqCst), before, "{begin}: {sql}");
        }
    }
}

#[test]
fn nor_before_an_earlier_commit_of_its_own_script_is_acked() {
    let launch = Launch::waiting(TIMEOUT);
    let calls = define_all(&launch.db);
    let _stopped = launch.disk.files();
    let script = "SELECT own(v) FROM t; UPDATE t SET v = 2; SELECT own(v) FROM t";
    assert_eq!(fate(&launch.db.execute_batch(script).unwrap_err()), IN_DOUBT);
    assert_eq!(calls.load(SeqCst), 1);
}

#[test]
fn inside_a_closure_they_wait_for_nothing() {
    let launch = Launch::new();
    define_all(&launch.db);
    let silent = launch.mesh.cell();
    let call = transact(&launch.db, |tx| {
        tx.query_one("SELECT total_of(v + own()) FROM t", [], |row| row.get(0))
    });
    drop(silent);
    assert_eq!(call.wait(), Ok(1));
}

#[test]
fn one_cannot_call_its_own_connection_and_so_leaves_nothing_unfinished() {
    let launch =
        Launch::with_schema(Duration::from_secs(60), "CREATE TABLE b AS SELECT x'00' AS v");
    let db = launch.db.clone();
    let note = move |_: &[ValueRef]| {
        let errors = [
            db.execute("PRAGMA incremental_vacuum", []).err(),
            db.write_blob(BLOB, 0, b"x").err(),
            db.start_closure().err(),
            db.close().err(),
        ];
        Ok(errors
            .iter()
            .all(|it| it.as_ref().and_then(Error::sql_kind) == Some(SqlErrorKind::Reentered)))
    };
    launch.db.create_scalar_function("note", 0, false, note).unwrap();
    assert_eq!(launch.db.execute("DELETE FROM t WHERE note()", []), Ok(1));
    launch.db.close().unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT count(*) FROM t"), 0);
}

#[test]
fn a_function_that_fails_or_panics_undoes_only_its_statement() {
    let launch = Launch::new();
    let db = &launch.db;
    let check = |arguments: &[ValueRef]| match i64::column_result(arguments[0])? {
        9 => panic!("in a function"),
        v => Ok(v),
    };
    db.create_scalar_function("checked", 1, false, check).unwrap();
    db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    for bad in ["9", "'text'"] {
        let error = failure(db, &format!("INSERT INTO t VALUES (checked(4)), (checked({bad}))"));
        assert_eq!((error.sql_kind(), error.rolled_back()), (Some(SqlErrorKind::Callback), false));
    }
    db.end(true).unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 3);
}

#[test]
fn a_collation_that_fails_commits_nothing_though_sqlite_cannot_be_told() {
    for begin in ["", "BEGIN; INSERT INTO u VALUES ('b')"] {
        let launch = Launch::new();
        let db = &launch.db;
        let compare = |a: &[u8], b: &[u8]| {
            if [a, b].contains(&&b"bad"[..]) { Err("no".into()) } else { Ok(a.cmp(b)) }
        };
        db.define_collation("picky", Some(Box::new(compare))).unwrap();
        db.execute_batch(
            "CREATE TABLE u (v COLLATE picky); CREATE INDEX i ON u (v); INSERT INTO u VALUES ('a')",
        )
        .unwrap();
        db.execute_batch(begin).unwrap();
        let error = failure(db, "INSERT INTO u VALUES ('bad')");
        assert_eq!(
            (error.sql_kind(), error.rolled_back()),
            (Some(SqlErrorKind::Callback), !begin.is_empty())
        );
        assert_eq!(db.end(true).is_ok(), begin.is_empty());
        assert_eq!(one::<i64>(db, "SELECT count(*) FROM u"), 1);
        assert_intact(db);
    }
}
