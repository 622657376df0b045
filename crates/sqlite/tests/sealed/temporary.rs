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
