//! Every way found to make SQLite answer from its cache, tried on an instance that has been replaced.

use crate::*;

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
    let [first, second] = [(); 2].map(|()| launch.connect());
    second.execute_batch("PRAGMA read_uncommitted = ON").unwrap();
    // With a shared cache, this would find the table locked, or else read under the other's lock.
    first.execute_batch("BEGIN; DELETE FROM t").unwrap();
    assert_eq!(one::<i64>(&second, "SELECT v FROM t"), 1);
    launch.take_over();
    assert_fenced(&second, "SELECT v FROM t");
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
            let other = open();
            for (db, sql) in [
                (&other, "PRAGMA user_version = 1"),
                (&other, "PRAGMA user_version = 2"),
                (&other, "CREATE TABLE u AS SELECT zeroblob(100000)"),
                (&db, "DROP TABLE u"),
                (&db, "VACUUM"),
                (&db, "CREATE TABLE u (v)"),
                (&db, "DROP TABLE u; PRAGMA incremental_vacuum"),
                (&db, "VACUUM"),
            ] {
                db.execute_batch(sql).unwrap();
                [db, &open()].into_iter().for_each(assert_intact);
            }
            db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
            launch.take_over();
            assert_eq!(db.serialize("main").expect_err(&settings).code(), Code::Fenced);
        }
    }
}

#[test]
fn so_is_one_of_a_database_that_an_older_release_left_with_one_page() {
    for page_size in [512, 4096, 65536] {
        for auto_vacuum in ["NONE", "FULL"] {
            let launch = Launch::new();
            let settings =
                format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}");
            let sql = format!("{settings}; PRAGMA user_version = 3");
            let one_page = plain_file(|db| db.execute_batch(&sql).unwrap());
            let open = |name| tallyguard_sqlite::open(&launch.volume, name).unwrap();
            for (name, write) in [
                ("a", "PRAGMA application_id = 1"),
                ("b", "CREATE TABLE u AS SELECT zeroblob(100000)"),
                ("c", "VACUUM"),
                ("d", "BEGIN; CREATE TABLE u (v); ROLLBACK; CREATE TABLE w (v)"),
                ("e", "BEGIN; CREATE TABLE u (v); ROLLBACK"),
            ] {
                store(&launch.volume, name, &one_page);
                let db = open(name);
                db.execute_batch(write).unwrap();
                for db in [&db, &open(name)] {
                    assert_intact(db);
                    assert_eq!(one::<i64>(db, "PRAGMA user_version"), 3);
                }
            }
            store(&launch.volume, "read", &one_page);
            let (db, counter) = (open("read"), launch.counter());
            db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
            assert_eq!(launch.counter(), counter);
            launch.take_over();
            assert_eq!(db.serialize("main").expect_err(&settings).code(), Code::Fenced);
        }
    }
}

#[test]
fn exclusive_locking_is_refused_however_it_is_asked_for() {
    let launch = Launch::new();
    for sql in ["PRAGMA locking_mode = EXCLUSIVE", "PRAGMA main.\"Locking_Mode\"('exclusive')"] {
        assert_refused(failure(&launch.db, sql), "exclusive locking");
    }
    launch.db.execute_batch("ATTACH '' AS m").unwrap();
    for schema in ["m", "temp"] {
        let sql = format!("PRAGMA {schema}.locking_mode = EXCLUSIVE");
        assert_refused(failure(&launch.db, &sql), "exclusive locking");
    }
    launch.db.execute_batch("UPDATE t SET v = 2; SELECT v FROM t").unwrap();
    launch.take_over();
    assert_fenced(&launch.db, "SELECT v FROM t");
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
        let take_over = move |_: &[tallyguard_sqlite::ValueRef]| {
            mesh.open("v", &disk.snapshot()).unwrap();
            volume.get("key").wait().unwrap_err();
            Ok(1)
        };
        launch.db.create_scalar_function("take_over", 0, false, take_over).unwrap();
        assert_fenced(
            &launch.db,
            &format!("SELECT * FROM pragma_integrity_check(take_over()) {rest}"),
        );
    }
}

#[test]
fn a_replaced_instance_answers_no_call_in_any_state() {
    let schema = "CREATE TABLE b AS SELECT x'00' AS v; CREATE TABLE u (v);
        CREATE VIRTUAL TABLE r USING rtree (id, a, b); INSERT INTO r VALUES (1, 1, 2)";
    let states = [
        "",
        "BEGIN; PRAGMA user_version",
        "BEGIN; DELETE FROM t; UPDATE b SET v = x'01' RETURNING v; INSERT INTO r VALUES (2, 1, 2)",
        "PRAGMA mmap_size = 0; BEGIN; INSERT INTO u VALUES (2); INSERT INTO u VALUES (3)",
    ];
    let statements = [
        "SELECT 1",
        "-- a comment\nSELECT v FROM t",
        "PRAGMA user_version",
        "SELECT sql FROM sqlite_schema",
        "SELECT v FROM copy",
        "SELECT v FROM side.copy",
        "DELETE FROM copy WHERE v = 1",
        "DELETE FROM b WHERE v = 'none'",
        "UPDATE u SET v = 4 RETURNING v",
        "DELETE FROM r_node WHERE nodeno = 9",
        "DELETE FROM r WHERE a > 9",
        "EXPLAIN SELECT v FROM t",
        // These fail as they are prepared, from the connection's copy of the schema.
        "SELECT * FROM absent",
        "SELECT absent FROM t",
        "CREATE TABLE t (v)",
        "ALTER TABLE t ADD COLUMN v",
        "INSERT INTO t VALUES (1, 2)",
        "SELECT v FROM t WHERE v = ?",
    ];
    type Call = Box<dyn Fn(&Connection) -> Result<(), Error>>;
    let mut calls: Vec<Call> = vec![
        Box::new(|db| db.read_blob(BLOB, 0, 1).map(drop)),
        Box::new(|db| db.blob_length(BlobPlace { table: "absent", ..BLOB }).map(drop)),
        Box::new(|db| db.write_blob(BLOB, 0, b"x")),
        Box::new(|db| db.serialize("main").map(drop)),
        Box::new(|db| db.restore(&[])),
        Box::new(|db| db.execute_many("DELETE FROM t WHERE v = ?", [[8], [9]]).map(drop)),
        Box::new(|db| db.execute_many("DELETE FROM absent", [(); 0]).map(drop)),
    ];
    for sql in statements {
        calls.push(Box::new(move |db| db.execute(sql, []).map(drop)));
        calls.push(Box::new(move |db| db.execute_batch(sql)));
    }
    for state in states {
        for (at, call) in calls.iter().enumerate() {
            let launch = Launch::with_schema(Duration::from_secs(60), schema);
            let copies = "CREATE TEMP TABLE copy AS SELECT v FROM t;
                ATTACH '' AS side; CREATE TABLE side.copy AS SELECT v FROM t";
            launch.db.execute_batch(&format!("{copies}; {state}")).unwrap();
            let _unread = launch.db.run("SELECT * FROM b, r", &[]).unwrap();
            if !state.is_empty() {
                // It is prepared then, and its pages are in the cache.
                let _ = call(&launch.db);
            }
            launch.take_over();
            assert_eq!(
                call(&launch.db).map_err(|it| it.code()),
                Err(Code::Fenced),
                "{state}: {at}"
            );
        }
    }
}

#[test]
fn a_backup_of_a_database_without_pages_is_confirmed() {
    let launch = Launch::new();
    let db = tallyguard_sqlite::open(&launch.volume, "new.db").unwrap();
    db.execute_batch("BEGIN; PRAGMA user_version").unwrap();
    launch.take_over();
    assert_eq!(db.serialize("main").unwrap_err().code(), Code::Fenced);
}

#[test]
fn the_programs_own_sqlite_cannot_reach_a_sealed_database() {
    let _launch = Launch::new();
    for vfs in ["tallyguard", "none", "sealed-0"] {
        let error = rusqlite::Connection::open(format!("file:{NAME}?vfs={vfs}")).unwrap_err();
        assert!(error.to_string().contains("no such vfs"), "{error}");
    }
}
