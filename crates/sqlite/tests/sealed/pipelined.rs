//! A pipelined connection releases no result that the mesh has not vouched for.

use crate::*;
use tallyguard_sqlite::Pipelined;

fn sum(db: &Connection) -> rusqlite::Result<i64> {
    db.query_row("SELECT sum(v) FROM t", [], |row| row.get(0))
}

#[test]
fn a_replaced_instance_releases_no_row_and_no_error_even_inside_a_transaction() {
    let launch = Launch::new();
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    db.run(|db| db.execute_batch("BEGIN")).wait().unwrap();
    assert_eq!(db.run(sum).wait(), Ok(1));
    launch.take_over();
    let silent = launch.mesh.cell();
    let (read, clash) = (db.run(sum), db.run(|db| db.execute("INSERT INTO t VALUES (1)", [])));
    drop(silent);
    assert_eq!(read.wait().unwrap_err().code(), Code::Fenced);
    assert_eq!(clash.wait().unwrap_err().code(), Code::Fenced);
    let absent = db.run(|db| db.prepare("SELECT * FROM absent").map(drop));
    assert_eq!(absent.wait().unwrap_err().code(), Code::Fenced);
}

#[test]
fn calls_do_not_wait_for_the_mesh_but_their_results_do() {
    let launch = Launch::waiting(Duration::from_secs(1));
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let silent = launch.mesh.cell();
    // This drops any error from the commit.
    let write = db.run(|db| Ok::<_, Error>(db.execute("UPDATE t SET v = v + 1", []).is_ok()));
    let read = db.run(sum);
    assert!(write.wait().unwrap_err().in_doubt());
    let error = read.wait().unwrap_err();
    assert_eq!((error.code(), error.in_doubt()), (Code::Unavailable, false));
    // Another connection must not read the commit before its ack, either.
    assert_eq!(failure(&launch.db, "SELECT v FROM t").code(), Code::Unavailable);
    drop(silent);
    assert_eq!(db.run(sum).wait(), Ok(2));
}

#[test]
fn an_open_query_does_not_show_a_closures_commit_that_is_in_doubt() {
    for change in ["UPDATE u SET v = 0", "DELETE FROM u WHERE v > 1"] {
        let launch = Launch::waiting(Duration::from_secs(1));
        launch.db.execute_batch("CREATE TABLE u AS SELECT 1 AS v UNION SELECT 2").unwrap();
        let mut query = launch.db.prepare("SELECT v FROM u").unwrap();
        let mut rows = query.raw_query();
        rows.next().unwrap();
        let _silent = launch.mesh.cell();
        let written = tallyguard_sqlite::transact(&launch.db, |db| db.execute(change, []));
        assert!(written.wait().unwrap_err().in_doubt());
        assert_eq!(Error::from(rows.next().expect_err(change)).code(), Code::Unavailable);
    }
}

#[test]
fn a_body_that_commits_faster_than_the_mesh_acks_waits_for_it() {
    let launch = Launch::waiting(Duration::from_secs(1));
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let insert = |db: &Connection| db.execute_batch(&fill(1, 1 << 20)).is_ok();
    let _silent = launch.mesh.cell();
    let mut sent = 0;
    let body = db.run(|db| {
        sent = (0..20).take_while(|_| insert(db)).count();
        Ok::<_, Error>(())
    });
    assert!(body.wait().unwrap_err().in_doubt());
    assert!(sent < 10, "{sent} commits did not wait");
}

#[test]
fn no_row_is_released_from_a_write_whose_commit_could_fail_unseen() {
    let launch = Launch::new();
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    // `query_row` would drop the error of the commit.
    let charge = "UPDATE t SET v = v + 1 RETURNING v";
    let charged = db.run(|db| db.query_row(charge, [], |row| row.get::<_, i64>(0))).wait();
    assert_refused(charged.unwrap_err(), "BEGIN and COMMIT");
}

#[test]
fn an_unconfirmed_write_rolls_back_its_transaction_unless_the_commit_is_already_sent() {
    let launch = Launch::waiting(Duration::from_secs(1));
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let mut run = |sql: &str| db.run(|db| db.execute_batch(sql));
    run("BEGIN; INSERT INTO t VALUES (2)").wait().unwrap();
    let silent = launch.mesh.cell();
    let read = run("SELECT v FROM t").wait().unwrap_err();
    assert!(!read.in_doubt() && !read.rolled_back());
    assert!(run("INSERT INTO t VALUES (4)").wait().unwrap_err().rolled_back());
    drop(silent);
    for sql in ["INSERT INTO t VALUES (4)", "COMMIT"] {
        assert!(run(sql).wait().unwrap_err().rolled_back(), "{sql}");
    }

    let silent = launch.mesh.cell();
    let calls = ["BEGIN", "INSERT INTO t VALUES (8)", "COMMIT"].map(run);
    assert!(calls.into_iter().all(|call| call.wait().unwrap_err().in_doubt()));
    drop(silent);
    assert_eq!(db.run(sum).wait(), Ok(9));
}

#[test]
fn a_commit_that_the_volume_refuses_fails_at_once() {
    let launch = Launch::new();
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    db.run(|db| db.execute_batch("BEGIN; DELETE FROM t")).wait().unwrap();
    launch.volume.clone().close().wait().unwrap();
    let mut seen = None;
    let commit = db.run(|db| db.execute_batch("COMMIT").inspect_err(|_| seen = Some(())));
    assert!(!commit.wait().unwrap_err().in_doubt() && seen.is_some());
    assert_eq!(sum(&launch.take_over()), Ok(1));
}
