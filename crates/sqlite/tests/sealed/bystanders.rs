//! Other work can run on a body's thread, as when a pool's worker steals a job while the body waits.

use crate::*;
use tallyguard_sqlite::{Pipelined, transact};

const PAY: &str = "INSERT INTO t VALUES (2)";
const COUNT: &str = "SELECT count(*) FROM t";

/// Runs `job` in the middle of each kind of body, on a database of its own.
fn inside_each_body(job: impl Fn(&Launch, &Connection)) {
    for is_closure in [true, false] {
        let launch = Launch::new();
        let other = tallyguard_sqlite::open(&launch.volume, "other.db").unwrap();
        other.execute_batch("CREATE TABLE t (v)").unwrap();
        let body = |_: &Connection| {
            job(&launch, &other);
            Ok::<_, Error>(())
        };
        let call = match is_closure {
            true => transact(&launch.db, body),
            false => Pipelined::open(&launch.volume, NAME).unwrap().run(body),
        };
        assert_eq!(call.wait().unwrap_err().code(), Code::Fenced);
    }
}

#[test]
fn another_connections_statement_waits_for_the_mesh_inside_a_body() {
    for sql in [COUNT, PAY] {
        inside_each_body(|launch, other| {
            launch.take_over();
            assert_fenced(other, sql);
        });
    }
}

#[test]
fn another_connections_commit_waits_for_its_ack_inside_a_body() {
    inside_each_body(|launch, other| {
        other.execute_batch(&format!("BEGIN; {PAY}")).unwrap();
        launch.take_over();
        assert_fenced(other, "COMMIT");
    });
}

#[test]
fn a_closure_inside_another_still_waits_for_nothing() {
    let launch = Launch::new();
    let other = tallyguard_sqlite::open(&launch.volume, "other.db").unwrap();
    let silent = launch.mesh.cell();
    let outer = transact(&launch.db, |db| {
        let inner = transact(&other, |other| other.execute_batch("CREATE TABLE t (v)"));
        db.execute(PAY, []).map(|_| inner)
    });
    drop(silent);
    outer.wait().unwrap().wait().unwrap();
    assert_eq!([&launch.db, &other].map(|db| one::<i64>(db, COUNT)), [2, 0]);
}

#[test]
fn a_closure_that_swallows_another_connections_outage_stores_no_guess() {
    let launch = Launch::waiting(Duration::from_secs(1));
    let other = launch.connect();
    let call = transact(&launch.db, |db| {
        let silent = launch.mesh.cell();
        let count = other.query_one(COUNT, [], |row| row.get(0)).unwrap_or(0);
        drop(silent);
        db.execute("UPDATE t SET v = ?", [count + 10])
    });
    let error = call.wait().unwrap_err();
    assert_eq!((error.code(), error.rolled_back()), (Code::Unavailable, true));
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 1);
}

#[test]
fn a_closure_that_takes_an_outage_for_a_missing_database_stores_no_guess() {
    let launch = Launch::waiting(Duration::from_secs(1));
    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_WRITE;
    let call = transact(&launch.db, |db| {
        let silent = launch.mesh.cell();
        let is_there = Connection::open_with_flags_and_vfs(NAME, flags, vfs.name()).is_ok();
        drop(silent);
        db.execute("UPDATE t SET v = ?", [i64::from(is_there)])
    });
    let error = call.wait().unwrap_err();
    assert_eq!((error.code(), error.rolled_back()), (Code::Unavailable, true));
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 1);
}
