//! This test has a process of its own, because SQLite's temporary directory is the whole process's.

use rusqlite::Connection;
use std::path::Path;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

const SECRET: &str = "a-secret-in-plain-text";

/// Runs work that spills to a journal and to temporary files. Returns how many files the process
/// had open in `dir` meanwhile, removed ones too.
fn files_opened_by(db: &Connection, dir: &Path) -> usize {
    db.execute_batch(&format!(
        "PRAGMA temp_store = FILE; PRAGMA cache_size = 2; PRAGMA temp.cache_size = 2;
         CREATE TABLE t AS
             WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
             SELECT '{SECRET}' || hex(randomblob(100)) AS v FROM n;
         VACUUM; BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM t;
         UPDATE t SET v = v || '!'; SAVEPOINT s; UPDATE t SET v = v || '?'"
    ))
    .unwrap();
    let mut sort = db.prepare("SELECT v FROM t ORDER BY v || ''").unwrap();
    let mut sorted = sort.raw_query();
    sorted.next().unwrap();
    let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    open.flat_map(|file| file.path().read_link()).filter(|path| path.starts_with(dir)).count()
}

fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
}

#[test]
fn no_page_journal_or_temporary_file_reaches_the_host_in_the_clear() {
    let dir = tempfile::tempdir().unwrap();
    let plain = Connection::open(dir.path().join("plain")).unwrap();
    plain.pragma_update(None, "temp_store_directory", dir.path().to_str()).unwrap();
    // On a plain file the work does spill, so the checks below can fail.
    assert!(files_opened_by(&plain, dir.path()) >= 4);
    drop(plain);
    assert!(has_secret(&std::fs::read(dir.path().join("plain")).unwrap()));

    let disk = MemoryDisk::default();
    let volume = MemoryMesh::new(1).open("v", &disk).unwrap();
    let sealed = tallyguard_sqlite::open(volume.pipelined(), "test.db").unwrap();
    assert_eq!(files_opened_by(&sealed, dir.path()), 0);
    let files = disk.files();
    assert!(files.0.values().map(Vec::len).sum::<usize>() > 2_000_000);
    assert!(!files.0.values().any(|file| has_secret(file)));
}
