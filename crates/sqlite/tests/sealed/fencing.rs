//! Every way found to make SQLite answer from its cache, tried on an instance that has been replaced.

use crate::*;
use rusqlite::OpenFlags;
use rusqlite::trace::{TraceEvent, TraceEventCodes};

#[track_caller]
fn assert_fenced(db: &Connection, sql: &str) {
    assert_eq!(failure(db, sql).code(), Code::Fenced, "{sql}");
}

fn open_with(launch: &Launch, path: &str, flags: OpenFlags) -> rusqlite::Result<Connection> {
    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    Connection::open_with_flags_and_vfs(path, flags, vfs.name())
}

#[test]
fn a_replaced_instance_answers_nothing_from_its_cache() {
    // A failed constraint, and an update that matches nothing, tell of the state too.
    for sql in ["SELECT v FROM t", "INSERT INTO t VALUES (1)", "DELETE FROM t WHERE v = 9"] {
        let launch = Launch::new();
        assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);
        launch.take_over().execute_batch("DELETE FROM t").unwrap();
        assert_fenced(&launch.db, sql);
    }
}

#[test]
fn a_transaction_that_was_open_at_the_takeover_cannot_commit() {
    let launch = Launch::new();
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let clone = launch.take_over();
    assert_fenced(&launch.db, "COMMIT");
    assert_eq!(one::<i64>(&clone, "SELECT sum(v) FROM t"), 1);
}

#[test]
fn a_transaction_that_was_open_at_the_takeover_answers_no_more_queries() {
    for begun in ["BEGIN; SELECT v FROM t", "BEGIN EXCLUSIVE", "SAVEPOINT s; UPDATE t SET v = 2"] {
        let launch = Launch::new();
        launch.db.execute_batch(begun).unwrap();
        launch.take_over();
        assert_fenced(&launch.db, "SELECT v FROM t");
    }
}

#[test]
fn a_write_that_changes_nothing_is_no_way_to_read_after_a_takeover() {
    let open_at_the_takeover = || {
        let launch = Launch::new();
        launch.db.execute_batch("CREATE TEMP TABLE copy (v); BEGIN; SELECT v FROM t").unwrap();
        launch.take_over().execute_batch("UPDATE t SET v = 9").unwrap();
        launch
    };
    for sql in ["UPDATE t SET v = v RETURNING v", "INSERT INTO copy SELECT v FROM t RETURNING v"] {
        assert_fenced(&open_at_the_takeover().db, sql);
    }
    // Their counts would tell the caller that the row 9 is gone, or that the row 1 is there.
    for sql in ["DELETE FROM t WHERE v = 9", "INSERT OR IGNORE INTO t VALUES (1)"] {
        let launch = open_at_the_takeover();
        assert_fenced(&launch.db, sql);
        let error = failure(&launch.db, "COMMIT");
        assert_eq!((error.code(), error.in_doubt()), (Code::Fenced, false), "{sql}");
    }
}

#[test]
fn a_connection_whose_hooks_are_replaced_is_refused() {
    let trace = |db: &mut Connection| {
        db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent| ())).unwrap()
    };
    let progress = |db: &mut Connection| db.progress_handler(1000, Some(|| false)).unwrap();
    let both = |db: &mut Connection| [trace, progress].into_iter().for_each(|set| set(db));
    for replace in [&trace as &dyn Fn(&mut Connection), &progress, &both] {
        for begun in ["", "BEGIN; SELECT v FROM t", "BEGIN; UPDATE t SET v = 2"] {
            let mut launch = Launch::new();
            launch.db.execute_batch(begun).unwrap();
            replace(&mut launch.db);
            assert_refused(failure(&launch.db, "SELECT v FROM t"), "was replaced");
            launch.db.execute_batch("UPDATE t SET v = 3; COMMIT").unwrap_err();
            assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 1);
        }
    }
}

#[test]
fn connections_share_no_cache() {
    let launch = Launch::new();
    let shared = OpenFlags::default() | OpenFlags::SQLITE_OPEN_SHARED_CACHE;
    let [first, second] = [(); 2].map(|()| open_with(&launch, NAME, shared).unwrap());
    // With a shared cache, this would find the table locked, or else read under the other's lock.
    first.execute_batch("BEGIN; DELETE FROM t").unwrap();
    assert_eq!(one::<i64>(&second, "SELECT v FROM t"), 1);
    launch.take_over();
    assert_fenced(&second, "SELECT v FROM t");
}

#[test]
fn a_backup_beside_an_unfinished_query_is_confirmed_whatever_the_mmap_size() {
    let launch = Launch::new();
    launch.db.execute_batch("DROP TABLE t; VACUUM; CREATE TABLE t AS SELECT 1 AS v").unwrap();
    launch.db.execute_batch("PRAGMA mmap_size = 0; PRAGMA temp.mmap_size = 0").unwrap();
    // This pins both pages of the database in SQLite's cache.
    let mut unfinished = launch.db.prepare("SELECT v FROM t").unwrap();
    let mut rows = unfinished.raw_query();
    rows.next().unwrap();
    launch.take_over();
    let mut copy = Connection::open_in_memory().unwrap();
    let backup = rusqlite::backup::Backup::new(&launch.db, &mut copy).unwrap();
    assert_eq!(Error::from(backup.step(-1).unwrap_err()).code(), Code::Fenced);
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
        let launch = Launch::new();
        let flags = rusqlite::functions::FunctionFlags::SQLITE_UTF8;
        launch.db.create_scalar_function(name, arguments, flags, |_| Ok(7)).unwrap();
        launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (abs(2))").unwrap();
        launch.db.execute_batch("INSERT INTO t VALUES (3)").unwrap();
        launch.take_over();
        assert_fenced(&launch.db, &format!("INSERT INTO t VALUES ({call})"));
    }
}

#[test]
fn exclusive_locking_is_refused_however_it_is_asked_for() {
    let launch = Launch::new();
    for sql in ["PRAGMA locking_mode = EXCLUSIVE", "PRAGMA main.\"Locking_Mode\"('exclusive')"] {
        assert_refused(failure(&launch.db, sql), "exclusive locking");
    }
    // These reach another file's VFS, so they must leave the sealed one alone.
    launch.db.execute_batch("ATTACH ':memory:' AS m; PRAGMA m.locking_mode = EXCLUSIVE").unwrap();
    launch.db.execute_batch("PRAGMA temp.locking_mode = EXCLUSIVE").unwrap();
    launch.db.execute_batch("UPDATE t SET v = 2; SELECT v FROM t").unwrap();
    launch.take_over();
    assert_fenced(&launch.db, "SELECT v FROM t");
}

#[test]
fn a_connection_to_another_file_cannot_attach_a_sealed_one() {
    let launch = Launch::new();
    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch("PRAGMA locking_mode = EXCLUSIVE").unwrap();
    let attach = format!("ATTACH 'file:{NAME}?vfs={}' AS sealed", vfs.name().to_str().unwrap());
    assert_refused(failure(&plain, &attach), "no other file");
}

#[test]
fn the_options_that_skip_locking_are_refused() {
    let launch = Launch::new();
    for option in ["nolock=1", "immutable=true", "mode=ro&immutable=YES"] {
        let opened = open_with(&launch, &format!("file:{NAME}?{option}"), OpenFlags::default());
        assert_refused(opened.unwrap_err().into(), "skip the mesh");
    }
}

#[test]
fn an_unfinished_query_does_not_spare_later_ones_their_confirmation() {
    let launch = Launch::new();
    launch.db.execute_batch("INSERT INTO t VALUES (2)").unwrap();
    let mut unfinished = launch.db.prepare("SELECT v FROM t").unwrap();
    let mut rows = unfinished.raw_query();
    assert!(rows.next().unwrap().is_some());
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
    launch.take_over();
    assert_fenced(&launch.db, "-- a comment\nSELECT sum(v) FROM t");
    // Once the instance knows, the query stops too.
    assert_eq!(Error::from(rows.next().unwrap_err()).code(), Code::Fenced);
}

#[test]
fn an_old_disk_is_refused() {
    let launch = Launch::new();
    let old = launch.disk.snapshot();
    launch.db.execute_batch("DELETE FROM t").unwrap();
    assert_eq!(launch.mesh.open("v", &old).unwrap_err().code(), Code::Stale);
}
