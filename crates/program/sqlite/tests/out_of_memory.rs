//! These tests have a process of its own, because SQLite's limit on memory is the whole process's.

use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sqlite::{Connection, transact};

#[test]
fn a_closure_that_runs_out_of_memory_writes_nothing_and_its_connection_goes_on() {
    let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
    let db = tallyguard_sqlite::open(volume.pipelined(), "db").unwrap();
    db.execute_batch("CREATE TABLE t AS SELECT 0 AS v; PRAGMA hard_heap_limit = 3000000").unwrap();
    let add = |db: &Connection| db.execute_batch("UPDATE t SET v = v + 1");
    for (before, goes_on) in [(0, true), (1, false)] {
        let call = transact(&db, |db| {
            add(db)?;
            let large = db.execute_batch("INSERT INTO t VALUES (randomblob(9000000))");
            if goes_on { add(db) } else { large }
        });
        assert!(call.wait().unwrap_err().rolled_back());
        assert_eq!(db.query_one("SELECT v FROM t", [], |row| row.get(0)), Ok(before));
        transact(&db, add).wait().unwrap();
    }
}

#[test]
fn nor_does_a_transaction_that_runs_out_of_memory_save_its_later_writes() {
    let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
    let db = tallyguard_sqlite::open(volume.pipelined(), "db").unwrap();
    db.execute_batch("CREATE TABLE t AS SELECT 0 AS v; PRAGMA hard_heap_limit = 3000000").unwrap();
    for large in ["INSERT INTO t VALUES (randomblob(9000000))", "SELECT randomblob(9000000) FROM t"]
    {
        db.execute_batch("BEGIN; UPDATE t SET v = v - 90").unwrap();
        for sql in [large, "UPDATE t SET v = v + 90", "COMMIT"] {
            assert!(db.execute(sql, []).unwrap_err().rolled_back(), "{sql}");
        }
        assert_eq!(db.query_one("SELECT v FROM t", [], |row| row.get(0)), Ok(0));
    }
}

#[test]
fn a_connection_for_each_request_leaves_no_memory_behind() {
    let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
    // Each takes far more than a thousandth of this, and so does what it prepares.
    let work =
        "PRAGMA hard_heap_limit = 3000000; CREATE TABLE IF NOT EXISTS t (v); SELECT * FROM t";
    for _ in 0..1000 {
        tallyguard_sqlite::open(volume.pipelined(), "db").unwrap().execute_batch(work).unwrap();
    }
}
