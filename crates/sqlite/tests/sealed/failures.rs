//! A failure says truly what is left, and the connection goes on as the manual says.

use crate::unfinished::leave_unfinished;
use crate::*;
use rusqlite::functions::{Context, FunctionFlags};
use tallyguard_sqlite::{Pipelined, transact};

const TIMEOUT: Duration = Duration::from_secs(1);

#[test]
fn a_write_that_the_program_interrupts_is_never_said_to_have_left_its_transaction() {
    let launch = Launch::waiting(TIMEOUT);
    let interrupt = launch.db.get_interrupt_handle();
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let mut delete = launch.db.prepare("DELETE FROM t").unwrap();
    let _silent = launch.mesh.cell();
    let deadline = std::thread::spawn(move || {
        std::thread::sleep(TIMEOUT / 4);
        interrupt.interrupt();
    });
    assert!(Error::from(delete.raw_execute().unwrap_err()).rolled_back());
    deadline.join().unwrap();
}

#[test]
fn an_earlier_cause_is_not_given_for_a_write_that_the_program_interrupts() {
    let launch = Launch::waiting(TIMEOUT);
    let interrupt = launch.db.get_interrupt_handle();
    let stop = move |_: &mut Context| Ok((interrupt.interrupt(), true).1);
    launch.db.create_scalar_function("stop", 0, FunctionFlags::SQLITE_UTF8, stop).unwrap();
    launch.db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let silent = launch.mesh.cell();
    launch.db.execute_batch("SELECT v FROM t").unwrap_err();
    drop(silent);
    let error = failure(&launch.db, "UPDATE t SET v = v + 10 WHERE stop()");
    assert!(launch.db.is_autocommit() && matches!(error, Error::Sql(_)), "{error}");
}

#[test]
fn every_call_in_a_failed_transaction_says_so_while_the_mesh_is_away() {
    let launch = Launch::waiting(TIMEOUT);
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let mut run = |sql: &str| db.run(|db| db.execute_batch(sql)).wait();
    run("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    let _silent = launch.mesh.cell();
    for sql in ["INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)", "COMMIT"] {
        assert!(run(sql).unwrap_err().rolled_back(), "{sql}");
    }
}

#[test]
fn a_withheld_call_is_in_doubt_if_a_closure_inside_it_has_committed() {
    let launch = Launch::waiting(TIMEOUT);
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let mut silent = None;
    let call = db.run(|db| {
        transact(db, |db| db.execute_batch("DELETE FROM t")).wait()?;
        silent = Some(launch.mesh.cell());
        Ok::<_, Error>(())
    });
    assert!(call.wait().unwrap_err().in_doubt());
}

#[test]
fn a_withheld_commit_of_temporary_tables_is_in_doubt() {
    let launch = Launch::waiting(TIMEOUT);
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let create = |db: &Connection| db.execute_batch("CREATE TEMP TABLE staged (v)");
    let insert = |db: &Connection| db.execute_batch("INSERT INTO staged VALUES (1)");
    db.run(create).wait().unwrap();
    create(&launch.db).unwrap();
    let _silent = launch.mesh.cell();
    let read = db.run(|db| db.execute_batch("SELECT * FROM staged ORDER BY v"));
    let writes = [db.run(insert), transact(&launch.db, insert)];
    assert!(!read.wait().unwrap_err().in_doubt());
    assert!(writes.into_iter().all(|call| call.wait().unwrap_err().in_doubt()));
}

#[test]
fn a_withheld_write_to_a_blob_rolls_back_if_it_is_not_confirmed() {
    let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE b AS SELECT x'00' AS v");
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    db.run(|db| db.execute_batch("BEGIN")).wait().unwrap();
    let silent = launch.mesh.cell();
    let write = db.run(|db| db.blob_open("main", "b", "v", 1, false)?.write_at(b"x", 0));
    assert!(write.wait().unwrap_err().rolled_back());
    drop(silent);
    assert!(db.run(|db| db.execute_batch("COMMIT")).wait().unwrap_err().rolled_back());
    assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), [0]);
}

#[test]
fn a_querys_later_rows_are_withheld_while_they_show_a_commit_in_doubt() {
    let launch = Launch::with_schema(TIMEOUT, "INSERT INTO t VALUES (2), (3)");
    let mut query = launch.db.prepare("SELECT v FROM t NOT INDEXED").unwrap();
    let mut rows = query.raw_query();
    rows.next().unwrap();
    let _silent = launch.mesh.cell();
    let update = |db: &Connection| db.execute_batch("UPDATE t SET v = v * 100");
    assert!(transact(&launch.db, update).wait().unwrap_err().in_doubt());
    let (_, confirmation) = tallyguard_vfs::withhold(|| rows.next().map(drop));
    assert_eq!(confirmation.wait().unwrap_err().code(), Code::Unavailable);
}

#[test]
fn a_connection_goes_on_after_a_commit_in_doubt() {
    for (begin, end) in [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")] {
        for has_open_query in [false, true] {
            let launch = Launch::with_schema(TIMEOUT, "INSERT INTO t VALUES (2)");
            let mut query = launch.db.prepare("SELECT v FROM t").unwrap();
            let mut rows = query.raw_query();
            if has_open_query {
                leave_unfinished(&launch.db, "SELECT v FROM t").unwrap();
                rows.next().unwrap();
            }
            launch.db.execute_batch(&format!("{begin}; INSERT INTO t VALUES (4)")).unwrap();
            let silent = launch.mesh.cell();
            assert!(failure(&launch.db, end).in_doubt() && launch.db.is_autocommit(), "{end}");
            assert_eq!(Error::from(rows.next().unwrap_err()).code(), Code::Unavailable);
            drop(silent);
            assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 7, "{end}");
        }
    }
}

#[test]
fn a_pipelined_transaction_that_a_savepoint_rolls_back_refuses_its_rest() {
    let words: String = (0..700).map(|n| format!("w{n} ")).collect();
    for (begin, flush) in [
        ("BEGIN", "SAVEPOINT s"),
        ("BEGIN; SAVEPOINT s", "RELEASE s"),
        ("SAVEPOINT outermost; SAVEPOINT s", "RELEASE s"),
        ("SAVEPOINT s; SAVEPOINT 'S'", "RELEASE SAVEPOINT s"),
    ] {
        let launch = Launch::new();
        launch.db.execute_batch("CREATE VIRTUAL TABLE f USING fts5 (line)").unwrap();
        let pages: i64 = one(&launch.db, "PRAGMA page_count");
        let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
        let mut run = |sql: &str| db.run(|db| db.execute_batch(sql)).wait();
        run(&format!("PRAGMA max_page_count = {pages}; {begin}; SAVEPOINT deeper; DELETE FROM t"))
            .unwrap();
        run(&format!("INSERT INTO f VALUES ('{words}')")).unwrap();
        assert_eq!(run(flush).unwrap_err().code(), Code::TooLarge);
        assert!(run("INSERT INTO t VALUES (2)").unwrap_err().rolled_back(), "{begin}");
        run("ROLLBACK").unwrap();
        for end in ["SAVEPOINT b; SAVEPOINT a; ROLLBACK TO b", "SAVEPOINT a; RELEASE a"] {
            run(&format!("SAVEPOINT [A]; {end}; RELEASE a; SELECT v FROM t")).unwrap();
        }
        assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 1);
    }
}

#[test]
fn a_failed_batch_rolls_back_each_transaction_that_it_has_changed() {
    let launch = Launch::waiting(TIMEOUT);
    let other = tallyguard_sqlite::open(&launch.volume, "other.db").unwrap();
    let batch = tallyguard_vfs::start_batch();
    launch.db.execute_batch("BEGIN; DELETE FROM t").unwrap();
    other.execute_batch("BEGIN; CREATE TABLE u (v)").unwrap();
    let silent = launch.mesh.cell();
    let cause = launch.volume.get("key").wait().unwrap_err();
    assert!(tallyguard_vfs::error_of_batch(batch, cause).rolled_back());
    drop(silent);
    assert!([&launch.db, &other].iter().all(|db| failure(db, "COMMIT").rolled_back()));
}

#[test]
fn a_read_settles_a_call_in_doubt_that_has_left_a_transaction_open() {
    for rest in ["", "INSERT INTO t VALUES (4)", "CREATE TABLE u (v); INSERT INTO t VALUES (4)"] {
        let launch = Launch::waiting(TIMEOUT);
        let silent = launch.mesh.cell();
        let script = format!("INSERT INTO t VALUES (2); BEGIN; {rest}");
        let (_, confirmation) = tallyguard_vfs::withhold(|| launch.db.execute_batch(&script));
        assert!(confirmation.wait().unwrap_err().in_doubt());
        drop(silent);
        for _ in 0..2 {
            if !rest.is_empty() {
                let batch = tallyguard_vfs::start_batch();
                let Error::Volume(cause) = failure(&launch.db, "DELETE FROM t") else { panic!() };
                assert!(tallyguard_vfs::error_of_batch(batch, cause).rolled_back());
            }
            assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3, "{rest}");
        }
        for sql in ["INSERT INTO t VALUES (8)", "COMMIT"] {
            let outcome = launch.db.execute_batch(sql).map_err(|it| Error::from(it).rolled_back());
            assert_eq!(outcome, if rest.is_empty() { Ok(()) } else { Err(true) }, "{rest}");
        }
    }
}

#[test]
fn a_withheld_attach_or_detach_is_in_doubt() {
    let launch = Launch::waiting(TIMEOUT);
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    db.run(|db| db.execute_batch("SELECT v FROM t")).wait().unwrap();
    let _silent = launch.mesh.cell();
    for sql in ["ATTACH '' AS side", "DETACH side"] {
        assert!(db.run(|db| db.execute_batch(sql)).wait().unwrap_err().in_doubt(), "{sql}");
    }
}

#[test]
fn a_withheld_write_to_a_blob_that_was_already_open_rolls_back() {
    let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE b AS SELECT x'00' AS v");
    let other = launch.connect();
    launch.db.execute_batch("BEGIN").unwrap();
    let mut blob = launch.db.blob_open("main", "b", "v", 1, false).unwrap();
    let silent = launch.mesh.cell();
    let (_, confirmation) = tallyguard_vfs::withhold(|| {
        blob.write_at(b"x", 0).unwrap();
        one::<i64>(&other, "SELECT v FROM t")
    });
    assert!(confirmation.wait().unwrap_err().rolled_back());
    drop((silent, blob));
    assert!(failure(&launch.db, "COMMIT").rolled_back());
    assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), [0]);
}

#[test]
fn a_pipelined_calls_own_error_tells_of_its_earlier_statements() {
    let launch = Launch::new();
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    let mut run = |sql: &str| db.run(|db| db.execute_batch(sql)).wait().unwrap_err();
    let error = run(&format!("INSERT INTO t VALUES (2); {}", fill(300, 1 << 20)));
    assert!(error.code() == Code::TooLarge && error.in_doubt(), "{error}");
    assert!(run("BEGIN; DELETE FROM t; ATTACH 'file' AS side").rolled_back());
    assert!(run("COMMIT").rolled_back());
    assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 3);
}

#[test]
fn a_failed_call_that_has_begun_or_partly_undone_a_transaction_says_so() {
    let open = "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (2)";
    for (before, body, is_rolled_back, stays_open) in [
        ("", "SAVEPOINT a", true, true),
        ("", "BEGIN", true, true),
        (open, "SAVEPOINT a", true, true),
        (open, "RELEASE s", true, true),
        (open, "ROLLBACK TO s", true, true),
        (open, "ROLLBACK", true, false),
        (open, "ROLLBACK; BEGIN; ROLLBACK", true, false),
        (open, "SELECT v FROM t", false, true),
        ("", "BEGIN; DELETE FROM t; ROLLBACK", false, false),
    ] {
        let launch = Launch::new();
        let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
        let mut run = |sql: &str| db.run(|db| db.execute_batch(sql)).wait();
        run(before).unwrap();
        let error = run(&format!("{body}; ATTACH 'file' AS side")).unwrap_err();
        assert_eq!((error.in_doubt(), error.rolled_back()), (false, is_rolled_back), "{body}");
        assert_eq!(run("SELECT v FROM t").is_err(), is_rolled_back && stays_open, "{body}");
        assert_eq!(run("ROLLBACK").is_ok(), stays_open, "{body}");
        run("SAVEPOINT a; INSERT INTO t VALUES (4); RELEASE a").unwrap();
        assert_eq!(one::<i64>(&launch.db, "SELECT sum(v) FROM t"), 5, "{body}");
    }
}

#[test]
fn a_write_to_a_blob_does_not_outlive_its_calls_own_error() {
    let launch = Launch::with_schema(TIMEOUT, "CREATE TABLE b AS SELECT x'00' AS v");
    let refusal = || tallyguard_sdk::Error::BadRequest("the body's own".into());
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    db.run(|db| db.execute_batch("BEGIN")).wait().unwrap();
    let write = db.run(|db| {
        db.blob_open("main", "b", "v", 1, false)?.write_at(b"x", 0)?;
        Err::<(), Error>(refusal().into())
    });
    assert!(write.wait().unwrap_err().rolled_back());
    assert!(db.run(|db| db.execute_batch("COMMIT")).wait().unwrap_err().rolled_back());

    launch.db.execute_batch("BEGIN").unwrap();
    let mut older = launch.db.blob_open("main", "b", "v", 1, false).unwrap();
    let batch = tallyguard_vfs::start_batch();
    older.write_at(b"x", 0).unwrap();
    drop(older);
    one::<i64>(&launch.db, "SELECT v FROM t");
    assert!(tallyguard_vfs::error_of_batch(batch, refusal()).rolled_back());
    assert!(failure(&launch.db, "COMMIT").rolled_back());
    assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), [0]);
}

#[test]
fn a_blob_of_a_temporary_table_is_not_opened_for_writing_outside_a_transaction() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE TEMP TABLE b AS SELECT x'00' AS v").unwrap();
    let opened = launch.db.blob_open("temp", "b", "v", 1, false).map(drop);
    assert_refused(opened.unwrap_err().into(), "between BEGIN and COMMIT");
    launch.db.execute_batch("BEGIN").unwrap();
    launch.db.blob_open("temp", "b", "v", 1, false).unwrap().write_at(b"x", 0).unwrap();
    launch.db.execute_batch("COMMIT").unwrap();
    assert_eq!(one::<Vec<u8>>(&launch.db, "SELECT v FROM b"), b"x");
}

#[test]
fn a_calls_error_is_in_doubt_once_it_has_written_a_key_or_deleted_a_database() {
    let changes: [fn(&Volume); 2] = [
        |volume| drop(volume.put("key", "value")),
        |volume| drop(tallyguard_sqlite::register(volume).unwrap().delete(b"other")),
    ];
    for change in changes {
        let launch = Launch::with_schema(TIMEOUT, "");
        let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
        let refusal = || Err::<(), _>(tallyguard_sdk::Error::BadRequest("the body's own".into()));
        assert!(db.run(|_| (change(&launch.volume), refusal()).1).wait().unwrap_err().in_doubt());
        assert!(!db.run(|_| refusal()).wait().unwrap_err().in_doubt());

        let _silent = launch.mesh.cell();
        let query = |db: &Connection| db.execute_batch("SELECT v FROM t");
        let call = db.run(|db| (change(&launch.volume), query(db)).1);
        assert!(call.wait().unwrap_err().in_doubt());
        assert!(!db.run(query).wait().unwrap_err().in_doubt());
    }
}

#[test]
fn a_setting_that_fails_is_in_doubt_since_it_has_taken_effect() {
    let launch = Launch::with_schema(TIMEOUT, "");
    let mut db = Pipelined::open(&launch.volume, NAME).unwrap();
    one::<i64>(&launch.db, "SELECT v FROM t");
    let silent = launch.mesh.cell();
    for sql in [
        "PRAGMA foreign_keys = OFF",
        "pragma main.busy_timeout(7)",
        "PRAGMA default_cache_size = 77",
    ] {
        assert!(failure(&launch.db, sql).in_doubt(), "{sql}");
        assert!(db.run(|db| db.execute_batch(sql)).wait().unwrap_err().in_doubt(), "{sql}");
    }
    for sql in ["PRAGMA foreign_keys", "PRAGMA main.table_info(t)", "PRAGMA user_version = 1"] {
        assert!(!failure(&launch.db, sql).in_doubt(), "{sql}");
    }
    drop(silent);
    assert_eq!(one::<i64>(&launch.db, "PRAGMA busy_timeout"), 7);
}

#[test]
fn a_setting_that_also_writes_is_in_doubt_when_it_fails() {
    let launch = Launch::with_schema(TIMEOUT, "");
    launch.db.execute_batch("PRAGMA auto_vacuum = FULL; VACUUM").unwrap();
    // Otherwise the pragma fails sooner, as it reads the schema, and sets nothing.
    one::<i64>(&launch.db, "SELECT v FROM t");
    let _silent = launch.mesh.cell();
    assert!(failure(&launch.db, "PRAGMA auto_vacuum = INCREMENTAL").in_doubt());
}

#[test]
fn an_interrupted_closure_is_rolled_back_beside_an_open_query() {
    let launch = Launch::new();
    let db = &launch.db;
    let mut query = db.prepare("SELECT v FROM t").unwrap();
    let mut rows = query.raw_query();
    rows.next().unwrap();
    // The open query keeps the interrupt in force.
    let call = transact(db, |db| {
        db.execute_batch("INSERT INTO t VALUES (2)")?;
        db.get_interrupt_handle().interrupt();
        db.execute_batch("SELECT 1")
    });
    call.wait().unwrap_err();
    assert!(db.is_autocommit());
    launch.connect().execute_batch("BEGIN IMMEDIATE; ROLLBACK").unwrap();
    drop(rows);
    assert_eq!(one::<i64>(db, "SELECT sum(v) FROM t"), 1);
    db.execute_batch("INSERT INTO t VALUES (4)").unwrap();
    assert_eq!(one::<i64>(&launch.connect(), "SELECT sum(v) FROM t"), 5);
}

#[test]
fn no_call_succeeds_after_a_refused_closure_was_dropped_unseen() {
    let too_large = |db: &Connection| db.execute_batch(&fill(300, 1 << 20));
    let write = |db: &Connection| db.execute_batch("DELETE FROM t");
    for is_busy in [false, true] {
        let launch = Launch::new();
        let (db, other) = (&launch.db, launch.connect());
        db.busy_timeout(Duration::ZERO).unwrap();
        // Neither the body's own error, nor a refusal that was seen, nor a success ends the instance.
        drop(transact(db, |db| db.execute_batch("INSERT INTO t VALUES (1)")));
        drop(transact(db, write));
        other.execute_batch(if is_busy { "BEGIN IMMEDIATE" } else { "" }).unwrap();
        transact(db, too_large).wait().unwrap_err();
        launch.volume.get("key").wait().unwrap();
        drop(transact(db, too_large));
        assert_eq!(launch.volume.get("key").wait(), Err(tallyguard_sdk::Error::DroppedWrite));
    }
}

#[test]
fn a_closure_that_cannot_roll_back_leaves_a_failed_transaction() {
    use rusqlite::limits::Limit::SQLITE_LIMIT_SQL_LENGTH;
    let launch = Launch::new();
    let db = &launch.db;
    let call = tallyguard_sqlite::transact(db, |db| {
        db.execute_batch("INSERT INTO t VALUES (2)")?;
        // Both of the closure's ways to roll back are longer, as if no memory were left for them.
        db.set_limit(SQLITE_LIMIT_SQL_LENGTH, 10)?;
        db.execute_batch("nonsense")
    });
    call.wait().unwrap_err();
    assert!(!db.is_autocommit());
    db.set_limit(SQLITE_LIMIT_SQL_LENGTH, 1000).unwrap();
    for sql in ["SELECT sum(v) FROM t", "INSERT INTO t VALUES (3)"] {
        let error = failure(db, sql);
        assert!(error.rolled_back(), "{sql}: {error}");
        assert_refused(error, "could not end its transaction");
    }
    db.execute_batch("ROLLBACK; INSERT INTO t VALUES (4)").unwrap();
    assert_eq!(one::<i64>(&launch.connect(), "SELECT sum(v) FROM t"), 5);
}
