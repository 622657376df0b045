//! This test has a process of its own, because SQLite's limit on memory is the whole process's.

use rusqlite::Connection;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sqlite::transact;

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
        call.wait().unwrap_err();
        assert_eq!(db.query_one("SELECT v FROM t", [], |row| row.get(0)), Ok(before));
        transact(&db, add).wait().unwrap();
    }
}
