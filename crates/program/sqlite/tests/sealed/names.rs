//! A name stands for one sealed database, and never for a plain file.

use crate::*;
use tallyguard_sqlite::{database_exists, delete_database};

#[test]
fn databases_and_plain_keys_share_a_volume_and_a_database_can_be_deleted() {
    let launch = Launch::new();
    launch.volume.put("plain", "kept").wait().unwrap();
    let before = launch.stored();
    let other = tallyguard_sqlite::open(&launch.volume, "test.db2").unwrap();
    other.execute_batch("CREATE TABLE t (v); INSERT INTO t VALUES (7)").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);

    let delete = || delete_database(&launch.volume, "test.db2");
    assert_refused(delete().unwrap_err(), "has the database open");
    assert_eq!(database_exists(&launch.volume, "test.db2"), Ok(true));
    other.close().unwrap();
    assert_eq!(failure(&other, "SELECT 1").sql_kind(), Some(SqlErrorKind::Closed));
    delete().unwrap();
    assert_eq!(launch.stored(), before);
    assert_eq!(database_exists(&launch.volume, "test.db2"), Ok(false));
}

#[test]
fn a_bad_name_or_a_newer_layout_is_refused() {
    let launch = Launch::new();
    for name in ["", ":memory:", "file:a?vfs=unix", "a-journal", "a-wal", &"n".repeat(256)] {
        assert_refused(tallyguard_sqlite::open(&launch.volume, name).unwrap_err(), "name");
    }
    launch.volume.put("sqlite/test.db\0", [2; 25]).wait().unwrap();
    assert_refused(failure(&launch.db, "SELECT * FROM t"), "a newer release");
}

#[test]
fn a_name_that_was_a_path_of_an_earlier_release_is_no_second_name_for_a_database() {
    let launch = Launch::new();
    for name in ["tallyguard:bob:test.db", "tallyguard:sealed/test.db", "tallyguard:1:test.db"] {
        assert_refused(tallyguard_sqlite::open(&launch.volume, name).unwrap_err(), "name");
        assert_refused(database_exists(&launch.volume, name).unwrap_err(), "name");
        assert_refused(delete_database(&launch.volume, name).unwrap_err(), "name");
    }
}

#[test]
fn a_name_opens_its_own_database_and_no_file_whatever_bytes_it_has() {
    let (launch, dir) = (Launch::new(), tempfile::tempdir().unwrap());
    let path = dir.path().join("plain").display().to_string();
    for name in ["a~41", "a%41", "aA", ".", "é ?#&", "sealed", &"/".repeat(255), &path] {
        let open = || tallyguard_sqlite::open(&launch.volume, name).unwrap();
        open().execute("CREATE TABLE t AS SELECT ? AS v", [name]).unwrap();
        assert_eq!(one::<String>(&open(), "SELECT v FROM t"), name);
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
