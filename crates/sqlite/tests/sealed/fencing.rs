//! Every way found to make SQLite answer from its cache, tried on an instance that has been replaced.

use crate::*;
use rusqlite::OpenFlags;

fn open_with(launch: &Launch, path: &str, flags: OpenFlags) -> rusqlite::Result<Connection> {
    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    Connection::open_with_flags_and_vfs(path, flags, vfs.name())
}

#[test]
fn a_replaced_instance_answers_nothing_from_its_cache() {
    // A failed constraint, and an update that matches nothing, tell of the state too.
    for sql in ["SELECT v FROM t", "INSERT INTO t VALUES (1)", "DELETE FROM t WHERE v = 9"] {
        let launch = Launch::new();
        assert_eq!(one::<i64>(&launch.db, "SELECT v FROM t"), 1);
        launch.take_over().execute_batch("DELETE FROM t").unwrap();
        assert_fenced(&launch.db, sql);
    }
}

#[test]
fn a_transaction_that_was_open_at_the_takeover_cannot_commit() {
    let launch = Launch::new();
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let clone = launch.take_over();
    assert_fenced(&launch.db, "COMMIT");
    assert_eq!(one::<i64>(&clone, "SELECT sum(v) FROM t"), 1);
}

#[test]
fn a_transaction_that_was_open_at_the_takeover_answers_no_more_queries() {
    for begun in ["BEGIN; SELECT v FROM t", "BEGIN EXCLUSIVE", "SAVEPOINT s; UPDATE t SET v = 2"] {
        let launch = Launch::new();
        launch.db.execute_batch(begun).unwrap();
        launch.take_over();
        assert_fenced(&launch.db, "SELECT v FROM t");
    }
}

#[test]
fn a_write_that_changes_nothing_is_no_way_to_read_after_a_takeover() {
    let open_at_the_takeover = || {
        let launch = Launch::new();
        launch.db.execute_batch("CREATE TEMP TABLE copy (v); BEGIN; SELECT v FROM t").unwrap();
        launch.take_over().execute_batch("UPDATE t SET v = 9").unwrap();
        launch
    };
    for sql in ["UPDATE t SET v = v RETURNING v", "INSERT INTO copy SELECT v FROM t RETURNING v"] {
        assert_fenced(&open_at_the_takeover().db, sql);
    }
    // Their counts would tell the caller that the row 9 is gone, or that the row 1 is there.
    for sql in ["DELETE FROM t WHERE v = 9", "INSERT OR IGNORE INTO t VALUES (1)"] {
        let launch = open_at_the_takeover();
        assert_fenced(&launch.db, sql);
        let error = failure(&launch.db, "COMMIT");
        assert_eq!((error.code(), error.in_doubt()), (Code::Fenced, false), "{sql}");
    }
}

#[test]
fn connections_share_no_cache() {
    let launch = Launch::new();
    let shared = OpenFlags::default() | OpenFlags::SQLITE_OPEN_SHARED_CACHE;
    let [first, second] = [(); 2].map(|()| open_with(&launch, NAME, shared).unwrap());
    // With a shared cache, this would find the table locked, or else read under the other's lock.
    first.execute_batch("BEGIN; DELETE FROM t").unwrap();
    assert_eq!(one::<i64>(&second, "SELECT v FROM t"), 1);
    launch.take_over();
    assert_fenced(&second, "SELECT v FROM t");
}

#[test]
fn a_backup_beside_an_unfinished_query_is_confirmed_whatever_the_mmap_size() {
    let launch = Launch::new();
    launch.db.execute_batch("DROP TABLE t; VACUUM; CREATE TABLE t AS SELECT 1 AS v").unwrap();
    launch.db.execute_batch("PRAGMA mmap_size = 0; PRAGMA temp.mmap_size = 0").unwrap();
    // This pins both pages of the database in SQLite's cache.
    let mut unfinished = launch.db.prepare("SELECT v FROM t").unwrap();
    let mut rows = unfinished.raw_query();
    rows.next().unwrap();
    launch.take_over();
    let mut copy = Connection::open_in_memory().unwrap();
    let backup = rusqlite::backup::Backup::new(&launch.db, &mut copy).unwrap();
    assert_eq!(Error::from(backup.step(-1).unwrap_err()).code(), Code::Fenced);
}

fn back_up(db: &Connection) -> Result<(), Error> {
    let mut copy = Connection::open_in_memory().unwrap();
    Ok(rusqlite::backup::Backup::new(db, &mut copy)?.step(-1).map(drop)?)
}

#[test]
fn a_backup_of_a_database_without_tables_is_confirmed() {
    for page_size in [512, 4096, 65536] {
        for auto_vacuum in ["NONE", "FULL", "INCREMENTAL"] {
            let launch = Launch::new();
            let open = || tallyguard_sqlite::open(&launch.volume, "small.db").unwrap();
            let db = open();
            let settings =
                format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}");
            db.execute_batch(&format!("{settings}; CREATE VIEW v AS VALUES (1), (2)")).unwrap();
            // This connection keeps its lock, and so its own idea of the first page.
            let pinned = open();
            unfinished::leave_unfinished(&pinned, "SELECT * FROM v").unwrap();
            for (db, sql) in [
                (&pinned, "PRAGMA user_version = 1"),
                (&pinned, "PRAGMA user_version = 2"),
                (&pinned, "CREATE TABLE u AS SELECT zeroblob(100000)"),
                (&db, "DROP TABLE u"),
                (&db, "VACUUM"),
                (&db, "CREATE TABLE u (v)"),
                (&db, "DROP TABLE u; PRAGMA incremental_vacuum"),
                (&db, "VACUUM"),
            ] {
                db.execute_batch(sql).unwrap();
                [db, &open()].into_iter().for_each(assert_intact);
                assert!(one::<i64>(&open(), "PRAGMA page_count") > 1, "{settings}; {sql}");
            }
            db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
            launch.take_over();
            assert_eq!(back_up(&db).expect_err(&settings).code(), Code::Fenced);
        }
    }
}

/// Stores a database of one page, as release 0.3 could leave it.
fn store_one_page(launch: &Launch, name: &str, settings: &str) {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("plain.db");
    let sql = format!("{settings}; PRAGMA user_version = 3");
    Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
    let mut file = std::fs::read(path).unwrap();
    let (length, blocks) = (file.len(), file.len().div_ceil(4096));
    file.resize(blocks * 4096, 0);
    let key = format!("sqlite/{name}\0").into_bytes();
    let numbers = [length as u64, blocks as u64, 1].map(u64::to_be_bytes).concat();
    launch.volume.put(&key, [&[1], &numbers[..]].concat()).wait().unwrap();
    launch.volume.put([&key[..], &[0; 4]].concat(), &file[..4096]).wait().unwrap();
}

#[test]
fn so_is_one_of_a_database_that_an_older_release_left_with_one_page() {
    for page_size in [512, 4096, 65536] {
        for auto_vacuum in ["NONE", "FULL"] {
            let launch = Launch::new();
            let settings =
                format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}");
            let open = |name| tallyguard_sqlite::open(&launch.volume, name).unwrap();
            for (name, write) in [
                ("a", "PRAGMA application_id = 1"),
                ("b", "CREATE TABLE u AS SELECT zeroblob(100000)"),
                ("c", "VACUUM"),
                ("d", "BEGIN; CREATE TABLE u (v); ROLLBACK; CREATE TABLE w (v)"),
                ("e", "BEGIN; CREATE TABLE u (v); ROLLBACK"),
            ] {
                store_one_page(&launch, name, &settings);
                let db = open(name);
                db.execute_batch(write).unwrap();
                for db in [&db, &open(name)] {
                    assert_intact(db);
                    assert_eq!(one::<i64>(db, "PRAGMA user_version"), 3);
                }
            }
            store_one_page(&launch, "read", &settings);
            let (db, counter) = (open("read"), launch.counter());
            db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
            assert_eq!(launch.counter(), counter);
            launch.take_over();
            assert_eq!(back_up(&db).expect_err(&settings).code(), Code::Fenced);
        }
    }
}

/// Expected to fail: SQLite makes no call at all for it.
#[test]
#[should_panic = "a known issue"]
fn a_backup_of_a_database_without_pages_is_confirmed() {
    let launch = Launch::new();
    let db = tallyguard_sqlite::open(&launch.volume, "new.db").unwrap();
    db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
    launch.take_over();
    back_up(&db).expect_err("a known issue");
}

#[test]
fn exclusive_locking_is_refused_however_it_is_asked_for() {
    let launch = Launch::new();
    for sql in ["PRAGMA locking_mode = EXCLUSIVE", "PRAGMA main.\"Locking_Mode\"('exclusive')"] {
        assert_refused(failure(&launch.db, sql), "exclusive locking");
    }
    // These reach another file's VFS, so they must leave the sealed one alone.
    launch.db.execute_batch("ATTACH '' AS m; PRAGMA m.locking_mode = EXCLUSIVE").unwrap();
    launch.db.execute_batch("PRAGMA temp.locking_mode = EXCLUSIVE").unwrap();
    launch.db.execute_batch("UPDATE t SET v = 2; SELECT v FROM t").unwrap();
    launch.take_over();
    assert_fenced(&launch.db, "SELECT v FROM t");
}

#[test]
fn a_connection_to_another_file_cannot_attach_a_sealed_one() {
    let launch = Launch::new();
    let vfs = tallyguard_sqlite::register(&launch.volume).unwrap();
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch("PRAGMA locking_mode = EXCLUSIVE").unwrap();
    let attach = format!("ATTACH 'file:{NAME}?vfs={}' AS sealed", vfs.name().to_str().unwrap());
    assert_refused(failure(&plain, &attach), "no other file");
}

#[test]
fn the_options_that_skip_locking_are_refused() {
    let launch = Launch::new();
    for option in ["nolock=1", "immutable=true", "mode=ro&immutable=YES"] {
        let opened = open_with(&launch, &format!("file:{NAME}?{option}"), OpenFlags::default());
        assert_refused(opened.unwrap_err().into(), "skip the mesh");
    }
}

#[test]
fn an_unfinished_query_does_not_spare_later_ones_their_confirmation() {
    let launch = Launch::new();
    launch.db.execute_batch("INSERT INTO t VALUES (2)").unwrap();
    let mut unfinished = launch.db.prepare("SELECT v FROM t").unwrap();
    let mut rows = unfinished.raw_query();
    assert!(rows.next().unwrap().is_some());
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
    launch.take_over();
    assert_fenced(&launch.db, "-- a comment\nSELECT sum(v) FROM t");
    // Once the instance knows, the query stops too.
    assert_eq!(Error::from(rows.next().unwrap_err()).code(), Code::Fenced);
}

#[test]
fn an_old_disk_is_refused() {
    let launch = Launch::new();
    let old = launch.disk.snapshot();
    launch.db.execute_batch("DELETE FROM t").unwrap();
    assert_eq!(launch.mesh.open("v", &old).unwrap_err().code(), Code::Stale);
}

#[test]
fn an_instance_that_ends_during_an_integrity_check_reports_no_damage() {
    for rest in ["", "WHERE integrity_check = 'ok'"] {
        let launch = Launch::new();
        let (mesh, disk, volume) =
            (launch.mesh.clone(), launch.disk.clone(), launch.volume.clone());
        let take_over = move |_: &mut rusqlite::functions::Context| {
            mesh.open("v", &disk.snapshot()).unwrap();
            volume.get("key").wait().unwrap_err();
            Ok(1)
        };
        launch.db.create_scalar_function("take_over", 0, Default::default(), take_over).unwrap();
        assert_fenced(
            &launch.db,
            &format!("SELECT * FROM pragma_integrity_check(take_over()) {rest}"),
        );
    }
}
