//! A database that another SQLite has written opens whole, and answers the same.

use crate::backups::{assert_holds, through_plain};
use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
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

pub fn new_volume(mesh: &MemoryMesh, disk: &MemoryDisk) -> Volume {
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
    define_twice(&db);
    assert_refused(failure(&db, "DELETE FROM t WHERE k = 1"), "outside a transaction");
    assert_answers(&db, answers.iter().filter(|(sql, _)| !sql.contains("twice")));
    db.end(false).unwrap();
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
        let sql =
            if failures == 1 { "SELECT count(*) FROM t" } else { "DELETE FROM t WHERE k = 1" };
        assert_refused(failure(&db, sql), "a signal");
        let is_computable = |(sql, _): &&(String, _)| failures == 1 || !sql.contains("twice");
        assert_answers(&db, answers.iter().filter(is_computable));
    }
}

/// A file whose index `i` on `upper(v)` was written by a SQLite whose `upper` does nothing.
pub fn with_wrong_index(settings: &str, rows: usize, bytes: usize, version: u32) -> Vec<u8> {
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

pub const FOUND: &str =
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
fn a_connections_settings_neither_stop_the_rebuild_nor_are_changed_by_it() {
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
fn an_index_whose_entries_are_megabytes_long_is_rebuilt() {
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
fn a_stand_in_on_one_connection_makes_no_connection_miss_a_row() {
    let schema = "CREATE TABLE t (v); CREATE INDEX i ON t (upper(v)); INSERT INTO t VALUES ('é')";
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let connect = |volume: &Volume| {
        let [own, plain] = [(); 2].map(|()| tallyguard_sqlite::open(volume, NAME).unwrap());
        let upper = |it: &[ValueRef]| Ok(String::column_result(it[0])?.to_uppercase());
        own.create_scalar_function("upper", 1, true, upper).unwrap();
        [own, plain]
    };
    let found = |both: &[Connection; 2]| {
        both.each_ref()
            .map(|db| one::<i64>(db, "SELECT count(*) FROM t WHERE upper(v) = upper('é')"))
    };
    let volume = new_volume(&mesh, &disk);
    store(&volume, NAME, &plain_file(|plain| plain.execute_batch(schema).unwrap()));
    let (both, stored) = (connect(&volume), volume.scan("").wait().unwrap());
    assert_eq!([found(&both), found(&both)], [[1, 1]; 2]);
    assert!(volume.scan("").wait().unwrap() == stored, "a read has changed the index");

    // Each write has the index rebuilt for its own connection, in this launch and for the next.
    for (rows, writer) in (2..).zip([1, 0, 0, 1, 0]) {
        both[writer].execute_batch("INSERT INTO t VALUES ('é')").unwrap();
        assert_eq!(found(&both), [rows; 2]);
        assert_intact(&both[writer]);
    }
    let mut next = connect(&new_volume(&mesh, &disk));
    next.reverse();
    assert_eq!(found(&next), [6; 2]);
}

fn with_stand_in(volume: &Volume, name: &str) -> Connection {
    let db = tallyguard_sqlite::open(volume, NAME).unwrap();
    let change = if name == "upper" { str::to_uppercase } else { str::to_lowercase };
    let own = move |it: &[ValueRef]| Ok(change(&String::column_result(it[0])?));
    db.create_scalar_function(name, 1, true, own).unwrap();
    db
}

#[test]
fn a_program_that_replaces_a_function_everywhere_writes_in_its_first_transaction() {
    let schema = "CREATE TABLE t (v); CREATE INDEX i ON t (upper(v)); INSERT INTO t VALUES ('é')";
    for reads_first in [false, true] {
        let volume = new_volume(&MemoryMesh::new(1), &MemoryDisk::default());
        store(&volume, NAME, &plain_file(|plain| plain.execute_batch(schema).unwrap()));
        let db = with_stand_in(&volume, "upper");
        if reads_first {
            assert_eq!(one::<i64>(&db, "SELECT count(*) FROM t WHERE upper(v) = 'É'"), 1);
        }
        transact(&db, |tx| tx.execute_batch("INSERT INTO t VALUES ('a')")).wait().unwrap();
        assert_intact(&db);
    }
}

#[test]
fn connections_that_replace_different_functions_share_no_verdict() {
    let schema = "CREATE TABLE t (a, b); CREATE INDEX i ON t (upper(a), lower(b));
        INSERT INTO t VALUES ('é', 'b')";
    let volume = new_volume(&MemoryMesh::new(1), &MemoryDisk::default());
    store(&volume, NAME, &plain_file(|plain| plain.execute_batch(schema).unwrap()));
    with_stand_in(&volume, "upper").execute_batch("INSERT INTO t VALUES ('a', 'b')").unwrap();
    let find = "SELECT count(*) FROM t WHERE upper(a) = upper('é')";
    assert_eq!(one::<i64>(&with_stand_in(&volume, "lower"), find), 1);
}

#[test]
fn a_sound_index_of_any_shape_is_not_written_and_a_wrong_one_is_rebuilt() {
    let shapes = [
        "(k, x REAL, v); CREATE INDEX j ON u (x, upper(v) DESC, k)",
        "(k, x REAL, v, c REAL AS (x * 2), d AS (upper(v))); CREATE INDEX j ON u (c, d)",
        "(k, x, v, c NOT NULL UNIQUE AS (upper(v) || k))",
        "(k, x, v); CREATE INDEX j ON u (upper(v) COLLATE NOCASE)",
        "(k, x, v); CREATE INDEX j ON u (k) WHERE upper(v) = v",
        "(k, x, v); CREATE INDEX j ON u (k) WHERE upper(v) <> v",
        "(k, x, v); CREATE UNIQUE INDEX j ON u (nullif(upper(v), v))",
        "(k, x, v); CREATE INDEX j ON u (iif(upper(v) = v, 1, 1.0) || '', CAST(x AS REAL))",
        "(k, x REAL, v, PRIMARY KEY (x DESC, k)) WITHOUT ROWID; CREATE INDEX j ON u (upper(v) > 'Z')",
    ];
    let rows =
        "INSERT INTO u (k, x, v) VALUES (1, 1, 'b'), (2, 0.5, 'a'), (3, 1e15, 'c'), (4, 0, 'D');
        ALTER TABLE u ADD COLUMN later REAL DEFAULT 1; CREATE INDEX l ON u (later, k + 1)";
    for shape in shapes {
        let schema = format!("CREATE TABLE u {shape}; {rows}");
        let sound = plain_file(|plain| plain.execute_batch(&schema).unwrap());
        let wrong = with_wrong_index(&schema, 1, 0, 3_040_001);
        let wrong = through_plain(&wrong, |plain| plain.execute_batch("DROP TABLE t").unwrap());
        for (file, is_written) in [(sound, false), (wrong, true)] {
            let launch = Launch::new();
            launch.db.restore(&file).unwrap();
            let counter = launch.counter();
            assert_intact(&launch.db);
            assert_eq!(launch.counter() != counter, is_written, "{shape}");
        }
    }
}

#[test]
fn a_look_at_a_rebuilt_database_leaves_foreign_keys_deferred() {
    let launch = Launch::new();
    launch.db.restore(&with_wrong_index("", 3, 20, 3_040_001)).unwrap();
    launch.db.execute_batch("SELECT * FROM t; PRAGMA defer_foreign_keys = ON; BEGIN").unwrap();
    assert!(one::<bool>(&launch.db, "PRAGMA defer_foreign_keys"));
}

#[test]
fn no_limit_or_removed_function_keeps_an_index_from_being_rebuilt() {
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
fn nor_does_a_table_with_the_name_of_a_pragma() {
    let launch = Launch::new();
    let in_the_way = "CREATE TABLE pragma_index_list (v)";
    launch.db.restore(&with_wrong_index(in_the_way, 3, 20, 3_040_001)).unwrap();
    assert_eq!(one::<i64>(&launch.db, FOUND), 3);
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

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.0.read_block(file, offset, length, hash)
    }
}

/// Boots on a disk that fails after `room` bytes, and gives the outcome of the first statement.
fn count_until_the_power_fails(
    mesh: &MemoryMesh,
    disk: &MemoryDisk,
    room: i64,
) -> Result<i64, Fate> {
    let left = Arc::new(AtomicI64::new(i64::MAX));
    let failing = SmallDisk(disk.clone(), left.clone());
    let options = Options { timeout: PATIENT, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("v"), failing, mesh.link(), options).unwrap();
    left.store(room, SeqCst);
    let db = tallyguard_sqlite::open(volume.pipelined(), NAME).unwrap();
    db.query_row(FOUND, [], |row| row.get(0)).map_err(|error| fate(&error))
}

/// Whether the database is still `file`, byte for byte but for its header's marks.
pub fn is_unchanged(db: &Connection, file: &[u8]) -> bool {
    db.serialize("main").unwrap()[100..] == file[100..]
}

#[test]
fn an_index_that_no_transaction_could_overwrite_is_rebuilt_through_a_crash_and_never_seen_halfway()
{
    const ROWS: i64 = 80_000;
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let file = with_wrong_index("", ROWS as usize, 900, 3_040_001);
    store(&new_volume(&mesh, &disk), NAME, &file);
    // Both are less than the new index, so its commit cannot have been reached.
    for room in [4 << 20, 56 << 20] {
        assert_eq!(count_until_the_power_fails(&mesh, &disk, room), Err((Code::Io, false, false)));
        let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
        assert!(is_unchanged(&db, &file), "a crash after {room} bytes");
    }

    let volume = new_volume(&mesh, &disk);
    each(0..4, |_| {
        let db = tallyguard_sqlite::open(&volume, NAME).unwrap();
        db.busy_timeout(TIMEOUT).unwrap();
        assert_eq!(one::<i64>(&db, FOUND), ROWS);
    });
    let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
    assert_intact(&db);
    let size = one::<usize>(&db, "SELECT sum(payload) FROM dbstat WHERE name = 'i'");
    assert!(
        size > tallyguard_sdk::limits::MAX_TRANSACTION,
        "one transaction could change {size} bytes"
    );
}

#[test]
fn a_crash_anywhere_in_a_rebuild_in_place_leaves_the_old_index_or_the_new() {
    let file = with_wrong_index("PRAGMA auto_vacuum = FULL", 2000, 100, 3_040_001);
    let mut outcomes = Vec::new();
    for room in (0..10).map(|step| 1 << (3 * step)) {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        store(&new_volume(&mesh, &disk), NAME, &file);
        outcomes.push(count_until_the_power_fails(&mesh, &disk, room));
        let db = tallyguard_sqlite::open(&new_volume(&mesh, &disk), NAME).unwrap();
        if !is_unchanged(&db, &file) {
            assert_holds(&db.serialize("main").unwrap(), FOUND, 2000);
        }
        assert_eq!(one::<i64>(&db, FOUND), 2000);
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Err((Code::Io, false, false)), Ok(2000)]);
}
