//! This test has a process of its own, because it counts the process's open files.

use rusqlite::Connection;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

const SECRET: &str = "a-secret-in-plain-text";

/// Work that spills to a journal and to temporary files, and leaves them open.
fn spill() -> String {
    format!(
        "PRAGMA temp_store = FILE; PRAGMA cache_size = 2; PRAGMA temp.cache_size = 2;
         CREATE TABLE t AS
             WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
             SELECT '{SECRET}' || hex(randomblob(100)) AS v FROM n;
         VACUUM; BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM t;
         UPDATE t SET v = v || '!'; SAVEPOINT s; UPDATE t SET v = v || '?'"
    )
}

/// Its function runs while the sorter has its file.
const SORT: &str = "SELECT max(open_files()) FROM (SELECT v FROM t ORDER BY v || '' LIMIT 9999)";

/// How many files the process has open, removed ones too.
fn open_files() -> i64 {
    std::fs::read_dir("/proc/self/fd").unwrap().count() as i64
}

fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
}

#[test]
fn no_page_journal_or_temporary_file_reaches_the_host_in_the_clear() {
    let (dir, before) = (tempfile::tempdir().unwrap(), open_files());
    let plain = Connection::open(dir.path().join("plain")).unwrap();
    plain.execute_batch(&spill()).unwrap();
    // On a plain file the work does spill, so the checks below can fail.
    assert!(open_files() >= before + 4);
    drop(plain);
    assert!(has_secret(&std::fs::read(dir.path().join("plain")).unwrap()));

    let disk = MemoryDisk::default();
    let volume = MemoryMesh::new(1).open("v", &disk).unwrap();
    let sealed = tallyguard_sqlite::open(volume.pipelined(), "test.db").unwrap();
    sealed.create_scalar_function("open_files", 0, false, |_| Ok(open_files())).unwrap();
    sealed.execute_batch(&spill()).unwrap();
    assert_eq!(sealed.query_one(SORT, [], |row| row.get(0)), Ok(before));
    let files = disk.files();
    assert!(files.0.values().map(Vec::len).sum::<usize>() > 2_000_000);
    assert!(!files.0.values().any(|file| has_secret(file)));
}
