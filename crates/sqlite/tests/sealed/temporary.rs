//! `temp` and attached databases, which hold copies of sealed rows.

use crate::*;
use rusqlite::backup::Backup;
use rusqlite::hooks::{AuthContext, Authorization};

fn back_up(db: &Connection, name: &str) -> Result<i64, Code> {
    let mut copy = Connection::open_in_memory().unwrap();
    let stepped = Backup::new_with_names(db, name, &mut copy, "main").unwrap().step(-1);
    stepped.map(|_| one(&copy, "SELECT count(*) FROM copy")).map_err(|it| Error::from(it).code())
}

#[test]
fn a_backup_of_a_copy_is_confirmed_whatever_the_settings() {
    for (before, after) in [
        ("", ""),
        ("PRAGMA temp_store = MEMORY; PRAGMA temp.temp_store = 2", "PRAGMA temp_store = MEMORY"),
        ("PRAGMA NAME.journal_mode = MEMORY", "PRAGMA mmap_size = 0; PRAGMA NAME.mmap_size = 0"),
        ("PRAGMA NAME.cache_size = 9000; PRAGMA NAME.page_size = 512", "VACUUM NAME"),
        ("BEGIN", "COMMIT"),
    ] {
        for name in ["temp", "a\"b"] {
            let launch = Launch::new();
            launch.db.execute_batch(&fill(999, 3000)).unwrap();
            let copy = "CREATE TABLE NAME.copy AS SELECT * FROM t";
            let sql = format!("\u{feff}ATTACH '' AS [a\"b]; {before}; {copy}; {after}");
            launch.db.execute_batch(&sql.replace("NAME", &format!("[{name}]"))).unwrap();
            assert_eq!(back_up(&launch.db, name), Ok(1000), "{sql}");
            let mut unfinished = launch.db.prepare("SELECT * FROM copy").unwrap();
            let mut rows = unfinished.raw_query();
            rows.next().unwrap();
            launch.take_over();
            assert_eq!(back_up(&launch.db, name), Err(Code::Fenced), "{sql}");
        }
    }
}

#[test]
fn nothing_is_copied_to_a_temporary_database_that_has_no_file() {
    let mut launch = Launch::new();
    launch.db.authorizer(Some(|_: AuthContext| Authorization::Allow)).unwrap();
    launch.db.execute_batch("PRAGMA temp_store = MEMORY").unwrap();
    let copy = "CREATE TEMP TABLE copy AS SELECT * FROM t";
    assert_refused(failure(&launch.db, copy), "temp_store");
    launch.db.execute_batch(&format!("PRAGMA temp_store = FILE; {copy}")).unwrap();
}

/// Copies a table `copy` of that many rows from another sealed database into `name`.
fn restore(launch: &mut Launch, name: &str, page_size: u32, rows: usize) {
    let source = tallyguard_sqlite::open(&launch.volume, "source").unwrap();
    let table = format!("CREATE TABLE t (v); {}; ALTER TABLE t RENAME TO copy", fill(rows, 3000));
    source.execute_batch(&format!("PRAGMA page_size = {page_size}; {table}")).unwrap();
    launch.db.execute_batch("ATTACH '' AS side").unwrap();
    Backup::new_with_names(&source, "main", &mut launch.db, name).unwrap().step(-1).unwrap();
}

#[test]
fn what_a_backup_has_put_there_survives_later_transactions() {
    for after in [
        "DELETE FROM copy WHERE 0",
        "BEGIN IMMEDIATE; COMMIT",
        "BEGIN; DELETE FROM copy; ROLLBACK; DELETE FROM copy WHERE 0",
        "UPDATE copy SET v = 1 WHERE rowid = 1; DELETE FROM copy WHERE 0",
    ] {
        for name in ["temp", "side"] {
            for (page_size, rows) in [(512, 3), (4096, 3), (4096, 300), (4096, 999)] {
                let mut launch = Launch::new();
                restore(&mut launch, name, page_size, rows);
                launch.db.execute_batch(after).unwrap();
                assert_eq!(back_up(&launch.db, name), Ok(rows as i64), "{name}: {after}");
                assert_intact(&launch.db);
                launch.take_over();
                assert_eq!(back_up(&launch.db, name), Err(Code::Fenced), "{name}: {after}");
            }
        }
    }
}

#[test]
fn a_backup_of_what_a_backup_has_put_there_is_confirmed() {
    for (name, after) in [("side", ""), ("temp", "SELECT 1")] {
        let mut launch = Launch::new();
        restore(&mut launch, name, 4096, 3);
        launch.db.execute_batch(after).unwrap();
        launch.take_over();
        assert_eq!(back_up(&launch.db, name), Err(Code::Fenced), "{name}");
    }
}

/// Expected to fail: SQLite opens `temp` for the first backup, and makes no call at all for either.
#[test]
#[should_panic = "a known issue"]
fn so_is_one_of_temp_with_no_statement_in_between() {
    let mut launch = Launch::new();
    restore(&mut launch, "temp", 4096, 3);
    launch.take_over();
    back_up(&launch.db, "temp").expect_err("a known issue");
}
