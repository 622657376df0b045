//! What the host gets to see, and what it is left with.

use crate::*;

const SECRET: &str = "a-secret-in-plain-text";

fn secrets(count: usize) -> String {
    fill(count, 16).replace("randomblob(16)", &format!("'{SECRET}' || hex(randomblob(100))"))
}

#[test]
fn sql_cannot_copy_a_database_to_a_file_of_the_host() {
    let (launch, dir) = (Launch::new(), tempfile::tempdir().unwrap());
    let plain = format!("file:{}/plain?vfs=unix", dir.path().display());
    for sql in [
        format!("ATTACH '{plain}' AS plain"),
        format!("ATTACH '' || '{plain}' AS plain"),
        format!("VACUUM INTO '{plain}'"),
        "ATTACH 'other.db' AS other".into(),
        "ATTACH 'file:?vfs=unix' AS other".into(),
        "ATTACH 'file:/shared?vfs=memdb' AS other".into(),
    ] {
        assert_refused(failure(&launch.db, &sql), "no other file");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn what_is_deleted_leaves_the_volume() {
    let launch = Launch::new();
    launch.db.execute_batch(&secrets(2000)).unwrap();
    let full = launch.stored().len();
    launch.db.execute_batch("DELETE FROM t WHERE v <> 1").unwrap();
    assert!(!contains(&launch.stored(), SECRET) && launch.stored().len() < full / 10);
    assert_intact(&launch.take_over());
}

#[test]
fn a_plain_database_in_wal_mode_is_imported_by_a_backup() {
    let launch = Launch::new();
    let file = plain_file(|plain| {
        plain.execute_batch("PRAGMA page_size = 1024; PRAGMA journal_mode = WAL").unwrap();
        plain.execute_batch(&format!("CREATE TABLE t (v); {}", fill(10_000, 300))).unwrap();
    });
    for name in ["new.db", NAME] {
        let sealed = tallyguard_sqlite::open(&launch.volume, name).unwrap();
        sealed.restore(&file).unwrap();
        sealed.execute_batch("INSERT INTO t VALUES (1)").unwrap();
        for bad in [&b"not a database"[..], &file[..100], &file[..file.len() / 2]] {
            assert_eq!(sealed.restore(bad).unwrap_err().code(), Code::BadRequest);
        }
        let reopened = tallyguard_sqlite::open(&launch.volume, name).unwrap();
        assert_eq!(one::<i64>(&reopened, "SELECT count(*) FROM t"), 10_001);
        assert_intact(&reopened);
    }
}

#[test]
fn sql_can_neither_read_an_address_nor_give_one() {
    let launch = Launch::new();
    for sql in ["SELECT fts3_tokenizer(?)", "SELECT \"FTS3_tokenizer\"('chosen', ?)"] {
        assert_refused(launch.db.execute(sql, ["simple"]).expect_err(sql), "function");
    }
    assert_refused(failure(&launch.db, "SELECT load_extension('libm.so.6')"), "no such function");
    launch.db.execute_batch("CREATE VIRTUAL TABLE f USING fts4 (tokenize = porter)").unwrap();
}
