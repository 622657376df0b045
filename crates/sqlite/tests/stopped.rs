//! These tests have a process of their own, because withholding stops for the whole process.

use rusqlite::Connection;
use std::time::Duration;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Error, Options, blocking};
use tallyguard_vfs::{CLOSURE_MARK, error_of_batch, start_batch, stop_withholding, withhold};

fn connect(timeout: Duration) -> (MemoryMesh, Connection) {
    stop_withholding();
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let first = tallyguard_sqlite::open(mesh.open("v", &disk).unwrap().pipelined(), "db");
    first.unwrap().execute_batch("CREATE TABLE t (v)").unwrap();
    let volume = loop {
        let options = Options { timeout, ..Options::default() };
        match blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options) {
            Err(error) if error.code() == Code::Unavailable => {}
            opened => break opened.unwrap(),
        }
    };
    (mesh, tallyguard_sqlite::open(volume.pipelined(), "db").unwrap())
}

#[test]
fn a_body_that_ignores_an_outage_fails_and_says_what_is_left() {
    for (sql, in_doubt, is_rolled_back) in [
        ("SELECT * FROM t", false, false),
        ("INSERT INTO t VALUES (1)", false, true),
        ("PRAGMA busy_timeout = 7", true, false),
    ] {
        let (mesh, db) = connect(Duration::from_secs(1));
        // Otherwise the outage would fail the reading of the schema. A slow machine needs many tries.
        assert!((0..60).any(|_| db.prepare(sql).is_ok()));
        db.execute_batch("BEGIN").unwrap();
        let (_, confirmation) = withhold(|| {
            let _silent = mesh.cell();
            db.execute_batch(sql).unwrap_err();
        });
        let error = confirmation.wait().unwrap_err();
        assert_eq!(error.code(), Code::Unavailable, "{sql}");
        assert_eq!((error.in_doubt(), error.rolled_back()), (in_doubt, is_rolled_back), "{sql}");
        assert_eq!(db.execute_batch("COMMIT").is_err(), is_rolled_back, "{sql}");
    }
}

#[test]
fn a_closure_that_was_left_open_can_be_rolled_back() {
    let (_mesh, db) = connect(Duration::from_secs(60));
    let begin = || db.execute_batch(&format!("BEGIN IMMEDIATE {CLOSURE_MARK}")).unwrap();
    withhold(begin).1.wait().unwrap();
    db.execute_batch("ROLLBACK; INSERT INTO t VALUES (1)").unwrap();
    assert!(db.is_autocommit());
}

#[test]
fn a_batch_knows_of_each_transaction_that_it_has_lost() {
    let (_mesh, db) = connect(Duration::from_secs(60));
    let says_rolled_back = |batch| error_of_batch(batch, Error::Fenced).rolled_back();
    db.execute_batch("BEGIN").unwrap();
    let outer = start_batch();
    db.execute_batch("ROLLBACK; BEGIN").unwrap();
    start_batch();
    db.execute_batch("ROLLBACK").unwrap();
    assert!(says_rolled_back(outer));

    let failing = start_batch();
    db.execute_batch("BEGIN").unwrap();
    assert!(says_rolled_back(failing));
    let committing = start_batch();
    db.execute_batch("COMMIT").unwrap_err();
    assert!(says_rolled_back(committing));
}
