//! A commit is one acked write, and nothing else reaches the volume.

use crate::*;

#[test]
fn only_commits_are_written_whatever_the_journal_and_sync_settings() {
    for journal in ["DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL"] {
        for sync in ["OFF", "NORMAL", "FULL", "EXTRA"] {
            let launch = Launch::new();
            // So small a cache makes SQLite write pages to the file long before it commits.
            let settings = format!(
                "PRAGMA journal_mode = {journal}; PRAGMA synchronous = {sync};
                 PRAGMA cache_size = 2; PRAGMA mmap_size = 1000000"
            );
            launch.db.execute_batch(&settings).unwrap();
            assert_ne!(one::<String>(&launch.db, "PRAGMA journal_mode"), "wal");
            let (before, rows) = (launch.counter(), fill(50, 500));
            launch.db.execute_batch(&format!("BEGIN; {rows}; ROLLBACK")).unwrap();
            assert_eq!(launch.counter(), before, "{settings}");
            launch.db.execute_batch(&format!("BEGIN; {rows}; {rows}; COMMIT")).unwrap();
            assert_eq!(launch.counter(), before + 1, "{settings}");
            launch.db.execute_batch(&format!("BEGIN; {rows}")).unwrap();

            let clone = launch.take_over();
            assert_eq!(one::<i64>(&clone, "SELECT count(*) FROM t"), 101, "{settings}");
            assert_intact(&clone);
        }
    }
}

#[test]
fn blocks_that_were_sent_ahead_of_a_commit_that_never_came_are_unseen_and_then_removed() {
    let launch = Launch::new();
    let (before, small) = (launch.counter(), launch.stored().len());
    launch.db.execute_batch(&format!("BEGIN; {}", fill(10_000, 500))).unwrap();
    assert!(launch.counter() > before && launch.stored().len() > 2 << 20);

    let clone = launch.mesh.open("v", &launch.disk.snapshot()).unwrap();
    let db = tallyguard_sqlite::open(clone.pipelined(), NAME).unwrap();
    assert_eq!(one::<i64>(&db, "SELECT count(*) FROM t"), 1);
    assert_intact(&db);
    // Pages of zeros are not stored, so an old block in their place would show through.
    db.execute_batch("INSERT INTO t VALUES (zeroblob(100000))").unwrap();
    assert!(one::<bool>(
        &tallyguard_sqlite::open(clone.pipelined(), NAME).unwrap(),
        "SELECT max(v) = zeroblob(100000) FROM t"
    ));
    let stored: usize = clone.scan("").unwrap().iter().map(|(_, value)| value.len()).sum();
    assert!(stored < small + 250_000, "{stored}");
}

#[test]
fn a_commit_in_doubt_ends_its_connection_and_the_next_one_sees_how_it_ended() {
    let launch = Launch::waiting(Duration::from_secs(1));
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    let error = failure(&launch.db, "COMMIT");
    assert_eq!((error.code(), error.in_doubt()), (Code::Unavailable, true));
    drop(silent);

    assert!(failure(&launch.db, "INSERT INTO t VALUES (3)").in_doubt());
    assert!(failure(&launch.db, "SELECT * FROM t").in_doubt());
    assert_eq!(one::<i64>(&launch.connect(), "SELECT sum(v) FROM t"), 3);
}

#[test]
fn without_the_mesh_nothing_is_read_and_the_connection_goes_on_afterwards() {
    let launch = Launch::waiting(Duration::from_secs(1));
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);
    let silent = launch.mesh.cell();
    for sql in ["SELECT v FROM t", "INSERT INTO t VALUES (2)"] {
        let error = failure(&launch.db, sql);
        assert_eq!((error.code(), error.in_doubt()), (Code::Unavailable, false), "{sql}");
    }
    drop(silent);
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1);
}

#[test]
fn no_row_of_a_write_comes_before_its_commit_unless_a_transaction_is_open() {
    let launch = Launch::new();
    assert_refused(failure(&launch.db, "UPDATE t SET v = v + 1 Returning v"), "BEGIN and COMMIT");
    assert_refused(failure(&launch.db, "PRAGMA count_changes = 1"), "before the ack");
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t WHERE 'returning' = 'returning'"), 1);

    launch.db.execute_batch("BEGIN").unwrap();
    assert_eq!(one::<i64>(&launch.db, "UPDATE t SET v = v + 1 RETURNING v"), 2);
    launch.db.execute_batch("COMMIT").unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 2);
}

#[test]
fn a_blob_is_written_only_inside_a_transaction() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE TABLE b (v); INSERT INTO b VALUES (x'00')").unwrap();
    let open = |read_only| launch.db.blob_open("main", "b", "v", 1, read_only);
    // Its commit would come when it is closed, and drivers drop the error of that.
    assert_refused(open(false).err().expect("it is refused").into(), "BEGIN and COMMIT");
    let reader = open(true).unwrap();
    launch.db.execute_batch("INSERT INTO t VALUES (2)").unwrap();
    drop(reader);

    launch.db.execute_batch("BEGIN").unwrap();
    open(false).unwrap().write_at(b"x", 0).unwrap();
    launch.db.execute_batch("COMMIT").unwrap();
    assert_eq!(one::<Vec<u8>>(&launch.take_over(), "SELECT v FROM b"), b"x");
}

#[test]
fn a_write_is_refused_while_an_unfinished_one_would_hold_back_its_commit() {
    let launch = Launch::new();
    launch.db.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM").unwrap();
    launch.db.execute_batch(&format!("{}; DELETE FROM t WHERE v > 1", fill(20, 4000))).unwrap();
    let mut unfinished = launch.db.prepare("PRAGMA incremental_vacuum").unwrap();
    let mut rows = unfinished.raw_query();
    assert!(rows.next().unwrap().is_some());
    assert_refused(failure(&launch.db, "INSERT INTO t VALUES (2)"), "has not finished");
    drop(rows);
    launch.db.execute_batch("INSERT INTO t VALUES (3)").unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT sum(v) FROM t"), 4);
}

#[test]
fn the_journal_cannot_be_turned_off() {
    let launch = Launch::new();
    for value in ["OFF", "'off'", "of", "O"] {
        let error = failure(&launch.db, &format!("PRAGMA journal_mode = {value}"));
        assert_refused(error, "needs its journal");
    }
    assert_eq!(one::<String>(&launch.db, "PRAGMA journal_mode"), "delete");
}

#[test]
fn threads_with_a_connection_each_lose_no_update() {
    let launch = Launch::new();
    std::thread::scope(|scope| {
        for db in [(); 4].map(|()| launch.connect()) {
            scope.spawn(move || {
                db.busy_timeout(Duration::from_secs(120)).unwrap();
                for _ in 0..50 {
                    db.execute_batch("BEGIN IMMEDIATE").unwrap();
                    let seen: i64 = one(&db, "SELECT v FROM t");
                    db.execute("UPDATE t SET v = ?", [seen + 1]).unwrap();
                    db.execute_batch("COMMIT").unwrap();
                    assert!(one::<i64>(&db, "SELECT v FROM t") > seen);
                }
            });
        }
    });
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT v FROM t"), 201);
}

#[test]
fn a_reader_keeps_its_snapshot_and_a_writer_waits_for_it() {
    let (launch, busy) = (Launch::new(), Some(rusqlite::ErrorCode::DatabaseBusy));
    let (reader, writer, late) = (&launch.db, launch.connect(), launch.connect());
    [&writer, &late].into_iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    reader.execute_batch("BEGIN; SELECT * FROM t").unwrap();
    writer.execute_batch("BEGIN; UPDATE t SET v = 2").unwrap();
    assert_eq!(late.execute_batch("BEGIN IMMEDIATE").unwrap_err().sqlite_error_code(), busy);
    assert_eq!(one::<i64>(&late, "SELECT v FROM t"), 1);
    assert_eq!(writer.execute_batch("COMMIT").unwrap_err().sqlite_error_code(), busy);
    assert_eq!(late.execute_batch("SELECT * FROM t").unwrap_err().sqlite_error_code(), busy);
    assert_eq!(one::<i64>(reader, "SELECT v FROM t"), 1);
    reader.execute_batch("COMMIT").unwrap();
    writer.execute_batch("COMMIT").unwrap();
    assert_eq!(one::<i64>(reader, "SELECT v FROM t"), 2);
}

#[test]
fn databases_and_plain_keys_share_a_volume_and_a_database_can_be_deleted() {
    let launch = Launch::new();
    launch.volume.put("plain", "kept").wait().unwrap();
    let before = launch.stored();
    let other = tallyguard_sqlite::open(&launch.volume, "test.db2").unwrap();
    other.execute_batch("CREATE TABLE t (v); INSERT INTO t VALUES (7)").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);

    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    assert_refused(vfs.delete(b"test.db2").unwrap_err().into(), "has the database open");
    drop(other);
    vfs.delete(b"test.db2").unwrap();
    assert_eq!(launch.stored(), before);
    let read_only = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
    let gone = Connection::open_with_flags_and_vfs("test.db2", read_only, vfs.name());
    assert_refused(gone.unwrap_err().into(), "no such database");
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
