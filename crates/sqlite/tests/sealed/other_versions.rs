//! A database that another SQLite has written opens whole, and answers the same.

use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use tallyguard_sdk::{Completion, Disk, DiskOp};
use tallyguard_sqlite::ValueRef;

/// Where a file has the version of the SQLite that last wrote it.
const VERSION: std::ops::Range<usize> = 96..100;

/// Gives the volume what release 0.4 stored with SQLite 3.40, and returns the answers that it got.
fn store_release_0_4(volume: &Volume) -> Vec<(String, String)> {
    let mut rest = &include_bytes!("../release-0.4/volume.bin")[..];
    let mut next = || {
        let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().unwrap());
        rest.split_off(..length as usize)
    };
    let mut answers = Vec::new();
    while let Some((key, value)) = next().zip(next()) {
        volume.put(key, value).wait().unwrap();
        if key.starts_with(b"SELECT") {
            answers.push([key, value].map(|it| String::from_utf8(it.into()).unwrap()).into());
        }
    }
    assert_eq!(answers.len(), 17);
    answers
}

fn define_twice(db: &Connection) {
    let twice = |arguments: &[ValueRef]| Ok(String::column_result(arguments[0])?.repeat(2));
    db.create_scalar_function("twice", 1, true, twice).unwrap();
}

#[track_caller]
fn assert_answers<'a>(db: &Connection, answers: impl IntoIterator<Item = &'a (String, String)>) {
    for (sql, answer) in answers {
        assert_eq!(&one::<String>(db, &format!("SELECT ({sql}) || ''")), answer, "{sql}");
    }
}

fn new_volume(mesh: &MemoryMesh, disk: &MemoryDisk) -> Volume {
    mesh.open("v", disk).unwrap().pipelined().clone()
}

#[test]
fn what_release_0_4_stored_with_sqlite_3_40_answers_the_same_and_can_be_changed() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let answers = store_release_0_4(&new_volume(&mesh, &disk));
    let open =
        || tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).inspect(define_twice).unwrap();
    let db = open();
    assert_answers(&db, &answers);
    assert_intact(&db);
    assert_eq!((db.total_changes(), db.last_insert_rowid()), (0, 0));

    let copy = Launch::new().db;
    define_twice(&copy);
    copy.restore(&db.serialize("main").unwrap()).unwrap();
    for db in [open(), copy] {
        assert_answers(&db, &answers);
        let change = "UPDATE t SET name = name || '' WHERE k % 3; DELETE FROM t WHERE k % 2;
            INSERT INTO t (x, name) VALUES (0.1 + 0.2, 'new');
            INSERT INTO words (words, rank) VALUES ('integrity-check', 1)";
        db.execute_batch(change).unwrap();
        assert_intact(&db);
    }
}

#[test]
fn an_index_on_the_programs_function_is_checked_by_the_first_connection_that_has_it() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let answers = store_release_0_4(&new_volume(&mesh, &disk));
    let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
    // This commit, and its version, must not hide what is left to do.
    db.execute_batch("CREATE TABLE later (v)").unwrap();
    assert_answers(&db, answers.iter().filter(|(sql, _)| !sql.contains("twice")));

    let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
    db.execute_batch("BEGIN; SELECT * FROM later").unwrap();
    let defined = db.create_scalar_function("twice", 1, true, |_| Ok(0));
    assert_refused(defined.unwrap_err(), "outside a transaction");
    db.end(false).unwrap();
    define_twice(&db);
    assert_answers(&db, &answers);
    assert_intact(&db);
}

#[test]
fn a_function_that_fails_once_leaves_no_index_wrong_and_one_that_always_does_locks_nobody_out() {
    for failures in [1, i64::MAX] {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let answers = store_release_0_4(&new_volume(&mesh, &disk));
        let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
        let mut left = failures;
        // So a function in Python fails when a signal's handler raises in it.
        let twice = move |arguments: &[ValueRef]| {
            left -= 1;
            let text = String::column_result(arguments[0])?.repeat(2);
            if left < 0 { Ok(text) } else { Err(SqlErrorKind::Callback.because("a signal")) }
        };
        db.create_scalar_function("twice", 1, true, twice).unwrap();
        assert_refused(failure(&db, "SELECT count(*) FROM t"), "a signal");
        let is_computable = |(sql, _): &&(String, _)| failures == 1 || !sql.contains("twice");
        assert_answers(&db, answers.iter().filter(is_computable));
    }
}

/// A file whose index `i` on `upper(v)` was written by a SQLite whose `upper` does nothing.
fn with_wrong_index(settings: &str, rows: usize, bytes: usize, version: u32) -> Vec<u8> {
    let mut file = plain_file(|plain| {
        let flags = rusqlite::functions::FunctionFlags::SQLITE_DETERMINISTIC;
        plain.create_scalar_function("upper", 1, flags, |it| it.get::<String>(0)).unwrap();
        let text = format!("printf('%07d%.*c', i * 7919 % {rows}, {bytes}, 'x')");
        let filled = fill(rows, 9).replace("randomblob(9)", &text);
        let schema = format!("CREATE TABLE t (v); {filled}; CREATE UNIQUE INDEX i ON t (upper(v))");
        plain.execute_batch(&format!("PRAGMA synchronous = OFF; {settings}; {schema}")).unwrap();
    });
    file[VERSION].copy_from_slice(&version.to_be_bytes());
    file
}

const FOUND: &str =
    "SELECT count(*) FROM t INDEXED BY i WHERE upper(v) > '' AND upper(v) GLOB '*X'";

#[test]
fn a_commit_by_any_other_sqlite_has_the_indexes_checked_again() {
    // The second is ours, as when a program of release 0.4 on it has committed after one on the first.
    for version in [3_040_001, rusqlite::version_number() as u32] {
        for settings in
            ["PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL", "PRAGMA encoding = 'UTF-16'"]
        {
            let (launch, file) = (Launch::new(), with_wrong_index(settings, 300, 20, version));
            store(&launch.volume, "old", &file);
            let open = || tallyguard_sqlite::open(&launch.volume, "old").unwrap();
            // A setting needs no index, and its commit hides nothing.
            open().execute_batch("PRAGMA user_version = 1").unwrap();
            assert_eq!(transact(&open(), |tx| Ok::<_, Error>(one(tx, FOUND))).wait(), Ok(300));
            let counter = launch.counter();
            assert_intact(&open());
            assert_eq!(launch.counter(), counter, "it was checked a second time");
        }
    }
}

#[test]
fn a_connections_settings_neither_stop_the_mending_nor_are_changed_by_it() {
    for setting in ["query_only", "count_changes"] {
        let launch = Launch::new();
        store(&launch.volume, "old", &with_wrong_index("", 300, 20, 3_040_001));
        let db = tallyguard_sqlite::open(&launch.volume, "old").unwrap();
        db.execute_batch(&format!("PRAGMA {setting} = ON")).unwrap();
        assert_eq!(one::<i64>(&db, FOUND), 300);
        assert!(one::<bool>(&db, &format!("PRAGMA {setting}")));
    }
}

#[test]
fn an_index_whose_entries_are_megabytes_long_is_mended() {
    let launch = Launch::new();
    store(&launch.volume, "old", &with_wrong_index("", 34, 2 << 20, 3_040_001));
    assert_eq!(one::<i64>(&tallyguard_sqlite::open(&launch.volume, "old").unwrap(), FOUND), 34);
}

#[test]
fn so_is_one_of_a_table_whose_columns_have_taken_every_name_of_the_rowid() {
    let launch = Launch::new();
    let hidden = "CREATE TABLE u (rowid, oid, _rowid_, v); CREATE INDEX j ON u (upper(v));
        INSERT INTO u VALUES (1, 1, 1, 'a'), (1, 1, 1, 'b')";
    store(&launch.volume, "old", &with_wrong_index(hidden, 3, 20, 3_040_001));
    assert_intact(&tallyguard_sqlite::open(&launch.volume, "old").unwrap());
}

#[test]
fn restoring_such_a_file_has_it_checked_under_other_connections_too() {
    let launch = Launch::new();
    let [idle, begun] = [(); 2].map(|()| launch.connect());
    idle.execute_batch("SELECT * FROM t").unwrap();
    begun.execute_batch("BEGIN").unwrap();
    launch.db.restore(&with_wrong_index("", 300, 20, 3_040_001)).unwrap();
    assert!(failure(&begun, FOUND).is_busy());
    begun.end(false).unwrap();
    assert_eq!([&idle, &begun, &launch.db].map(|db| one::<i64>(db, FOUND)), [300; 3]);
    assert_eq!(one::<String>(&idle, "SELECT (0.1 + 0.2) || ''"), "0.3");
}

#[test]
fn an_index_on_the_programs_stand_in_for_a_built_in_function_ends_up_as_that_computes_it() {
    for has_plain_connection_first in [false, true] {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let volume = new_volume(&mesh, &disk);
        store(&volume, NAME, &with_wrong_index("", 300, 20, 3_040_001));
        if has_plain_connection_first {
            assert_eq!(one::<i64>(&tallyguard_sqlite::open(&volume, NAME).unwrap(), FOUND), 300);
        }
        let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
        db.execute_batch("PRAGMA foreign_keys = ON").unwrap();
        db.create_scalar_function("upper", 1, true, |it| String::column_result(it[0])).unwrap();
        assert_eq!(one::<i64>(&db, &FOUND.replace("*X", "*x")), 300);
        assert_intact(&db);
    }
}

#[test]
fn no_query_uses_an_index_that_could_not_be_checked() {
    let launch = Launch::new();
    store(&launch.volume, "old", &with_wrong_index("", 300, 1, 3_040_001));
    let db = tallyguard_sqlite::open(&launch.volume, "old").unwrap();
    let upper = |it: &[ValueRef]| match String::column_result(it[0])?.to_uppercase() {
        text if text == "0000007X" => Err(SqlErrorKind::Callback.because("one bad row")),
        text => Ok(text),
    };
    db.create_scalar_function("upper", 1, true, upper).unwrap();
    assert_refused(failure(&db, "SELECT 1 FROM t"), "one bad row");
    let find = "SELECT count(*) FROM t WHERE v <> '0000007x' AND upper(v) = '0000008X'";
    assert_eq!(one::<i64>(&db, find), 1);
    db.execute_batch("DROP INDEX i; DELETE FROM t WHERE v = '0000007x'").unwrap();
    db.execute_batch("CREATE INDEX i ON t (upper(v))").unwrap();
    assert_eq!(one::<i64>(&db, FOUND), 299);
}

#[test]
fn nor_a_unique_one_in_which_two_rows_now_have_the_same_key() {
    let launch = Launch::new();
    let clash = "CREATE TABLE u (v); CREATE UNIQUE INDEX j ON u (upper(v));
        INSERT INTO u VALUES ('a'), ('A')";
    store(&launch.volume, "old", &with_wrong_index(clash, 3, 20, 3_040_001));
    let open = || tallyguard_sqlite::open(&launch.volume, "old").unwrap();
    for db in &[open(), open()] {
        assert_eq!(one::<i64>(db, "SELECT count(*) FROM u WHERE upper(v) = 'A'"), 2);
        assert!(failure(db, "INSERT INTO u VALUES ('a')").is_constraint_violation());
    }
    open()
        .execute_batch("DELETE FROM u WHERE v = 'a'; INSERT INTO u VALUES (NULL), (NULL)")
        .unwrap();
    assert_eq!(one::<i64>(&open(), "SELECT count(*) FROM u INDEXED BY j WHERE upper(v) = 'A'"), 1);
    assert_intact(&open());
}

#[test]
fn a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it() {
    let launch = Launch::new();
    let clash = "CREATE TABLE u (v, c NOT NULL AS (upper(v))); CREATE UNIQUE INDEX j ON u (c);
        INSERT INTO u VALUES ('a'), ('A')";
    launch.db.restore(&with_wrong_index(clash, 3, 20, 3_040_001)).unwrap();
    launch.db.execute_batch("BEGIN IMMEDIATE").unwrap();
    let reader = launch.connect();
    reader.busy_timeout(Duration::ZERO).unwrap();
    assert_eq!(one::<i64>(&reader, "SELECT count(DISTINCT c) FROM u"), 1);
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT count(*) FROM u WHERE c = 'A'"), 2);
}

#[test]
fn a_connection_that_lacks_an_old_indexs_function_does_not_search_by_its_other_terms() {
    let launch = Launch::new();
    let mut file = with_wrong_index(
        "CREATE TABLE u (v); CREATE INDEX j ON u (upper(v), lower(v)); INSERT INTO u VALUES ('a')",
        3,
        20,
        3_040_001,
    );
    let name = file.windows(5).position(|it| it == b"lower").unwrap();
    file[name] = b'm';
    launch.db.restore(&file).unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM u WHERE upper(v) = 'A'"), 1);
}

#[test]
fn a_sound_unique_column_is_searched_beside_an_index_that_is_avoided() {
    let launch = Launch::new();
    let schema = "CREATE TABLE u (v, c AS (v + 1) UNIQUE); CREATE INDEX j ON u (lower(v))";
    let mut file = with_wrong_index(schema, 3, 20, 3_040_001);
    let name = file.windows(5).position(|it| it == b"lower").unwrap();
    file[name] = b'm';
    launch.db.restore(&file).unwrap();
    let plan = launch.db.run("EXPLAIN QUERY PLAN SELECT v FROM u WHERE c = 1", &[]).unwrap().values;
    assert!(matches!(plan.get(0, 3), Some(ValueRef::Text(step)) if step.starts_with(b"SEARCH")));
}

#[test]
fn so_is_one_beside_another_such_column_that_has_duplicates() {
    let launch = Launch::new();
    let schema = "CREATE TABLE u (v, c AS (v + 1) UNIQUE);
        CREATE TABLE w (v, c AS (upper(v)) UNIQUE); INSERT INTO w VALUES ('a'), ('A')";
    launch.db.restore(&with_wrong_index(schema, 3, 20, 3_040_001)).unwrap();
    let is_scanned = |table: &str| {
        let plan = format!("EXPLAIN QUERY PLAN SELECT v FROM {table} WHERE c = 1");
        let plan = launch.db.run(&plan, &[]).unwrap().values;
        matches!(plan.get(0, 3), Some(ValueRef::Text(step)) if step.starts_with(b"SCAN"))
    };
    assert_eq!(["u", "w"].map(is_scanned), [false, true]);
    launch.db.execute_batch("BEGIN; ALTER TABLE u RENAME TO x; ALTER TABLE w RENAME TO u").unwrap();
    assert!(is_scanned("u"));
    launch.db.execute_batch("COMMIT").unwrap();
    assert_eq!(["x", "u"].map(is_scanned), [false, true]);
    launch.connect().execute_batch("DROP TABLE x; ALTER TABLE u RENAME TO x").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM x WHERE c = 'A'"), 2);
}

#[test]
fn an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row() {
    let columns = [
        "AS (upper(v)) NOT NULL UNIQUE",
        "AS (upper(v)) UNIQUE NOT NULL",
        "NOT NULL UNIQUE AS (upper(v))",
    ];
    for (column, gone) in columns.into_iter().flat_map(|it| [(it, "a"), (it, "A")]) {
        let launch = Launch::new();
        let clash = format!("CREATE TABLE u (v, c {column}); INSERT INTO u VALUES ('a'), ('A')");
        launch.db.restore(&with_wrong_index(&clash, 3, 20, 3_040_001)).unwrap();
        launch.db.execute_batch("ALTER TABLE u RENAME TO w").unwrap();
        let found: i64 = one(&launch.db, "SELECT count(*) FROM w WHERE c = 'A'");
        launch.db.execute("DELETE FROM w WHERE v = ?", [gone]).unwrap();
        assert_eq!(
            (found, one(&launch.take_over(), "PRAGMA integrity_check")),
            (2, "ok".to_owned())
        );
    }
}

#[test]
fn a_reader_that_connects_during_the_mending_does_not_hide_its_duplicates() {
    let launch = Launch::new();
    let clash = "CREATE TABLE u (v); CREATE UNIQUE INDEX j ON u (upper(v) COLLATE rtrim, lower(v));
        INSERT INTO u VALUES ('a'), ('A')";
    let mut file = with_wrong_index(clash, 3, 20, 3_040_001);
    let name = file.windows(5).position(|it| it == b"lower").unwrap();
    file[name] = b'm';
    launch.db.restore(&file).unwrap();
    launch.db.execute_batch("SELECT * FROM t").unwrap();
    let volume = launch.volume.clone();
    let compare = move |left: &str, right: &str| {
        tallyguard_sqlite::open(&volume, NAME).unwrap().execute_batch("SELECT * FROM t").unwrap();
        left.cmp(right)
    };
    launch.db.create_collation("rtrim", compare).unwrap();
    launch.db.create_scalar_function("mower", 1, true, |_| Ok(0)).unwrap();
    let find = "SELECT count(*) FROM u WHERE upper(v) COLLATE rtrim = 'A' AND mower(v) = 0";
    assert_eq!(one::<i64>(&launch.db, find), 2);
}

#[test]
fn a_look_at_a_mended_database_leaves_foreign_keys_deferred() {
    let launch = Launch::new();
    launch.db.restore(&with_wrong_index("", 3, 20, 3_040_001)).unwrap();
    launch.db.execute_batch("SELECT * FROM t; PRAGMA defer_foreign_keys = ON; BEGIN").unwrap();
    assert!(one::<bool>(&launch.db, "PRAGMA defer_foreign_keys"));
}

#[test]
fn a_reader_waits_for_no_writer_beside_an_index_whose_function_keeps_failing() {
    let launch = Launch::new();
    launch.db.restore(&with_wrong_index("", 3, 20, 3_040_001)).unwrap();
    let [writer, reader] = [(); 2].map(|()| launch.connect());
    for db in [&writer, &reader] {
        let fail = |_: &[ValueRef]| Err::<i64, _>(SqlErrorKind::Callback.because("a bad row"));
        db.create_scalar_function("upper", 1, true, fail).unwrap();
        db.busy_timeout(Duration::ZERO).unwrap();
    }
    assert_refused(failure(&writer, "SELECT 1"), "a bad row");
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(one::<i64>(&reader, "SELECT count(*) FROM t"), 3);
}

#[test]
fn no_limit_or_removed_function_keeps_an_index_from_being_mended() {
    const EXPR_DEPTH: i32 = 3;
    let remove = |db: &Connection| {
        for (name, arity) in [("max", 1), ("min", 1), ("lower", 1), ("ifnull", 2), ("like", 2)] {
            db.define_function(name, arity, false, None).unwrap();
        }
    };
    for restrict in [|db: &Connection| _ = db.limit(EXPR_DEPTH, 10), remove] {
        let launch = Launch::new();
        launch.db.restore(&with_wrong_index("", 3, 20, 3_040_001)).unwrap();
        let db = launch.connect();
        restrict(&db);
        assert_eq!(db.execute("INSERT OR IGNORE INTO t SELECT v FROM t", []).unwrap(), 0);
        assert_eq!(one::<i64>(&db, FOUND), 3);
    }
}

#[test]
fn queries_do_without_computed_indexes_that_cannot_be_listed() {
    let launch = Launch::new();
    let in_the_way = "CREATE TABLE pragma_index_list (v)";
    launch.db.restore(&with_wrong_index(in_the_way, 3, 20, 3_040_001)).unwrap();
    let find = "SELECT count(*) FROM t WHERE upper(v) = printf('%07d%.*c', 1, 20, 'X')";
    assert_eq!(one::<i64>(&launch.db, find), 1);
}

/// Fails once this many bytes have been appended.
struct SmallDisk(MemoryDisk, Arc<AtomicI64>);

impl Disk for SmallDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        let bytes = if let DiskOp::Append { bytes, .. } = &op { bytes.len() as i64 } else { 0 };
        if self.1.fetch_sub(bytes, SeqCst) > bytes {
            return self.0.submit(op, done);
        }
        std::thread::spawn(|| done.finish(Err(std::io::Error::other("the power is off"))));
    }
}

#[test]
fn an_index_that_no_transaction_could_rebuild_is_mended_through_a_crash_and_never_seen_halfway() {
    const ROWS: i64 = 80_000;
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    store(&new_volume(&mesh, &disk), NAME, &with_wrong_index("", ROWS as usize, 900, 3_040_001));

    let room = Arc::new(AtomicI64::new(i64::MAX));
    let failing = SmallDisk(disk.clone(), room.clone());
    let volume =
        blocking::Volume::open(mesh.launch("v"), failing, mesh.link(), Options::default()).unwrap();
    room.store(40 << 20, SeqCst);
    let db = tallyguard_sqlite::open(volume.pipelined(), NAME).unwrap();
    assert_eq!(fate(&failure(&db, FOUND)), (Code::Io, false, false));
    drop((db, volume));

    let volume = new_volume(&mesh, &disk);
    let blocks = volume.scan(format!("sqlite/{NAME}\0\0")).wait().unwrap();
    let mended = blocks.iter().filter(|(_, block)| contains(block, "XXXXXXXX")).count();
    assert!((1000..15_000).contains(&mended), "the crash came after {mended} blocks");
    drop(blocks);
    each(0..4, |_| {
        let db = tallyguard_sqlite::open(&volume, NAME).unwrap();
        db.busy_timeout(TIMEOUT).unwrap();
        assert_eq!(one::<i64>(&db, FOUND), ROWS);
    });
    let db = tallyguard_sqlite::open(&volume, NAME).unwrap();
    assert_intact(&db);
    let size = one::<usize>(&db, "SELECT sum(payload) FROM dbstat WHERE name = 'i'");
    assert!(
        size > tallyguard_sdk::limits::MAX_TRANSACTION,
        "one transaction could change {size} bytes"
    );
}
