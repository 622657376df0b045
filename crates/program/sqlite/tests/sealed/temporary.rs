//! `temp` and attached databases, which hold copies of sealed rows.

use crate::*;

fn back_up(db: &Connection, name: &str) -> Result<i64, Code> {
    let image = db.serialize(name).map_err(|error| error.code())?;
    let copy = Launch::new().db;
    copy.restore(&image).unwrap();
    Ok(one(&copy, "SELECT count(*) FROM copy"))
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
            launch.take_over();
            assert_eq!(back_up(&launch.db, name), Err(Code::Fenced), "{sql}");
        }
    }
}

#[test]
fn a_copy_survives_later_transactions_and_a_backup_of_it_is_confirmed() {
    for after in [
        "",
        "DELETE FROM copy WHERE 0",
        "BEGIN IMMEDIATE; COMMIT",
        "BEGIN; DELETE FROM copy; ROLLBACK; DELETE FROM copy WHERE 0",
        "UPDATE copy SET v = 1 WHERE rowid = 1; DELETE FROM copy WHERE 0",
    ] {
        for name in ["temp", "side", "memory"] {
            for (page_size, rows) in [(512, 3), (4096, 3), (4096, 300), (4096, 999)] {
                let launch = Launch::new();
                let filled = fill(rows, 3000).replace("INTO t", "INTO copy");
                let script = format!(
                    "ATTACH '' AS side; ATTACH ':memory:' AS memory; PRAGMA {name}.page_size = {page_size};
                     CREATE TABLE {name}.copy (v); {filled}; {after}"
                );
                launch.db.execute_batch(&script).unwrap();
                assert_eq!(back_up(&launch.db, name), Ok(rows as i64), "{name}: {after}");
                assert_intact(&launch.db);
                launch.take_over();
                assert_eq!(back_up(&launch.db, name), Err(Code::Fenced), "{name}: {after}");
            }
        }
    }
}
