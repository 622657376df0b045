//! An image holds the whole database, and means the same when it comes back.

use crate::*;
use tallyguard_sqlite::ValueRef;

/// The image after the program's own SQLite has had it as a file.
pub fn through_plain(image: &[u8], work: impl FnOnce(&rusqlite::Connection)) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, image).unwrap();
    let plain = rusqlite::Connection::open(&file).unwrap();
    plain.execute_batch("PRAGMA synchronous = OFF").unwrap();
    work(&plain);
    std::fs::read(&file).unwrap()
}

pub fn as_written_by(version: u32, mut image: Vec<u8>) -> Vec<u8> {
    image[96..100].copy_from_slice(&version.to_be_bytes());
    image
}

#[track_caller]
pub fn assert_holds(image: &[u8], count: &str, expected: i64) {
    through_plain(image, |plain| {
        let check = plain.query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()));
        assert_eq!(plain.query_row(count, [], |row| row.get(0)), Ok(expected));
    });
}

#[test]
fn an_image_is_whole_whatever_page_size_its_connection_has_last_seen() {
    for size in [512, 1024, 8192, 65536] {
        let (launch, restored) = (Launch::new(), Launch::new());
        let earlier = launch.connect();
        earlier.execute_batch(&fill(300, 100)).unwrap();
        launch.db.execute_batch(&format!("PRAGMA page_size = {size}; VACUUM")).unwrap();
        restored.db.restore(&launch.db.serialize("main").unwrap()).unwrap();
        for db in [launch.connect(), earlier, restored.db] {
            assert_holds(&db.serialize("main").unwrap(), "SELECT count(*) FROM t", 301);
        }
        assert_eq!(one::<i64>(&launch.take_over(), "PRAGMA page_size"), size);
    }
}

#[test]
fn an_image_from_inside_a_transaction_has_the_words_that_fts_has_yet_to_write() {
    for module in ["fts4", "fts5"] {
        let launch = Launch::new();
        let db = &launch.db;
        db.execute_batch(&format!("CREATE VIRTUAL TABLE f USING {module} (line); BEGIN")).unwrap();
        db.execute("INSERT INTO f (rowid, line) VALUES (7, 'word')", []).unwrap();
        let count = "SELECT count(*) FROM f WHERE f MATCH 'word'";
        assert_holds(&db.serialize("main").unwrap(), count, 1);
        assert_eq!((db.changes(), db.last_insert_rowid()), (1, 7));
        db.end(false).unwrap();
        assert_eq!(one::<i64>(db, count), 0);
    }
}

#[test]
fn a_check_of_an_fts5_table_sees_another_connections_write() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE VIRTUAL TABLE f USING fts5 (line)").unwrap();
    for word in ["one", "two", "three"] {
        launch.connect().execute("INSERT INTO f VALUES (?)", [word]).unwrap();
        assert_intact(&launch.db);
    }
}

#[test]
fn a_database_keeps_its_digits_whichever_sqlite_has_had_its_image() {
    for (first, later, text) in
        [(3_055_000, 3_040_001, "0.30000000000000004"), (3_040_001, 3_055_000, "0.3")]
    {
        for (edit, cache) in [("INSERT INTO t VALUES (1)", 0), ("VACUUM", 0), ("VACUUM", 77)] {
            let launch = Launch::new();
            let schema = format!("CREATE TABLE t (v); PRAGMA default_cache_size = {cache}");
            let file = plain_file(|plain| plain.execute_batch(&schema).unwrap());
            launch.db.restore(&as_written_by(first, file)).unwrap();
            let cache: i64 = one(&launch.db, "PRAGMA default_cache_size");
            let image = launch.db.serialize("main").unwrap();
            let edited = through_plain(&image, |plain| plain.execute_batch(edit).unwrap());
            launch.db.restore(&as_written_by(later, edited)).unwrap();
            let db = launch.take_over();
            assert_eq!(one::<String>(&db, "SELECT (0.1 + 0.2) || ''"), text, "{edit}");
            assert_eq!(one::<i64>(&db, "PRAGMA default_cache_size"), cache);
        }
    }
}

#[test]
fn an_image_that_was_edited_under_its_stamp_has_its_indexes_checked() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE TABLE u (v); CREATE INDEX i ON u (upper(v))").unwrap();
    let image = launch.db.serialize("main").unwrap();
    let mut edited = through_plain(&image, |plain| {
        let flags = rusqlite::functions::FunctionFlags::SQLITE_DETERMINISTIC;
        plain.create_scalar_function("upper", 1, flags, |it| it.get::<String>(0)).unwrap();
        plain.execute_batch("INSERT INTO u VALUES ('a')").unwrap();
    });
    // A database in memory leaves the header as it is.
    edited[..100].copy_from_slice(&image[..100]);
    launch.db.restore(&edited).unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT count(*) FROM u WHERE upper(v) = 'A'"), 1);
}

#[test]
fn one_that_nobody_has_edited_is_restored_without_failing_other_connections() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE INDEX i ON t (upper(v))").unwrap();
    let (image, other) = (launch.db.serialize("main").unwrap(), launch.connect());
    other.begin().unwrap();
    launch.db.restore(&image).unwrap();
    assert_eq!(other.execute("DELETE FROM t", []), Ok(1));
}

#[test]
fn rows_that_were_rolled_back_to_a_savepoint_are_not_left_on_free_pages() {
    let launch = Launch::new();
    launch.db.execute_batch(&format!("{}; DELETE FROM t", fill(20, 9000))).unwrap();
    let undone = "INSERT INTO t VALUES (replace(hex(zeroblob(9000)), '00', 'undone'))";
    launch.db.execute_batch(&format!("SAVEPOINT s; {undone}; ROLLBACK TO s; RELEASE s")).unwrap();
    assert!(!contains(&launch.stored(), "undone"));
    launch.db.execute_batch(&format!("BEGIN; {undone}; ROLLBACK")).unwrap();
    assert!(!contains(&launch.db.serialize("main").unwrap(), "undone"));
}

#[test]
fn reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted() {
    let tables = [
        "fts4 (a)",
        "FTS5 (a)",
        "fts5 (a, content, prefix = 2)",
        "fts4 (a, content='u')",
        "fts5 (a, content='u')",
    ];
    for table in tables {
        let launch = Launch::new();
        let file = plain_file(|plain| plain.execute_batch("CREATE TABLE u (a)").unwrap());
        launch.db.restore(&as_written_by(3_040_001, file)).unwrap();
        launch.db.execute_batch(&format!("CREATE VIRTUAL TABLE f USING {table}")).unwrap();
        if !table.contains("content=") {
            launch.db.execute_batch("INSERT INTO f (rowid, a) VALUES (9, 0.1 + 0.7)").unwrap();
        }
        let edited = through_plain(&launch.db.serialize("main").unwrap(), |plain| {
            let add =
                "INSERT INTO u VALUES (0.1 + 0.2); INSERT INTO f (rowid, a) SELECT 1, a FROM u";
            plain.execute_batch(add).unwrap()
        });
        launch.db.restore(&edited).unwrap();
        let db = launch.take_over();
        db.execute_batch("PRAGMA case_sensitive_like = ON").unwrap();
        assert_eq!(one::<i64>(&db, "SELECT count(*) FROM f WHERE f MATCH '3'"), 1, "{table}");
        db.execute_batch("DELETE FROM f WHERE rowid = 1").unwrap();
        assert_eq!(one::<i64>(&db, "SELECT count(*) FROM f WHERE f MATCH '3*'"), 0, "{table}");
    }
}

#[test]
fn so_can_those_that_a_view_or_a_generated_column_has_made_into_text() {
    let contents = [
        "CREATE TABLE t (n); CREATE VIEW u AS SELECT rowid AS rowid, n || ' kg' AS a FROM t",
        "CREATE TABLE u (n, a AS (n || ' kg'))",
    ];
    for ((content, table), module) in
        contents.into_iter().zip(["t", "u"]).flat_map(|it| [(it, "fts4"), (it, "fts5")])
    {
        let launch = Launch::new();
        let schema = format!(
            "{content}; CREATE VIRTUAL TABLE f USING {module} (a, content='u');
            INSERT INTO {table} (n) VALUES (0.1 + 0.2); INSERT INTO f (rowid, a) SELECT 1, a FROM u"
        );
        let file = plain_file(|plain| plain.execute_batch(&schema).unwrap());
        launch.db.restore(&as_written_by(3_040_001, file)).unwrap();
        let db = launch.take_over();
        assert_eq!(one::<String>(&db, "SELECT a FROM f"), "0.3 kg");
        assert_eq!(one::<i64>(&db, "SELECT count(*) FROM f WHERE f MATCH '3'"), 1, "{schema}");
        db.execute_batch("DELETE FROM f WHERE rowid = 1").unwrap();
        assert_eq!(one::<i64>(&db, "SELECT count(*) FROM f WHERE f MATCH '3*'"), 0, "{schema}");
    }
}

#[test]
fn so_they_can_whichever_functions_the_program_has_removed_or_replaced() {
    let schema = "CREATE VIRTUAL TABLE f USING fts5 (a); INSERT INTO f VALUES (0.1 + 0.2)";
    let file = as_written_by(3_040_001, plain_file(|plain| plain.execute_batch(schema).unwrap()));
    for is_replaced in [false, true] {
        let launch = Launch::new();
        let names = "SELECT group_concat(DISTINCT name) FROM pragma_function_list WHERE builtin";
        let names: String = one(&launch.db, names);
        launch.db.restore(&file).unwrap();
        for name in names.split(',') {
            let fail = |_: &[ValueRef]| Err::<i64, _>(SqlErrorKind::Callback.because("replaced"));
            match is_replaced {
                true => launch.db.create_scalar_function(name, -1, true, fail).unwrap(),
                false => launch.db.define_function(name, -1, true, None).unwrap(),
            }
        }
        assert_eq!(one::<i64>(&launch.db, "SELECT rowid FROM f ('3')"), 1);
    }
}

#[test]
fn an_fts_table_of_some_rows_of_another_table_gains_none() {
    let launch = Launch::new();
    let schema = "CREATE TABLE u (a); INSERT INTO u VALUES ('hidden'), (0.1 + 0.2);
        CREATE VIRTUAL TABLE f USING fts5 (a, content='u')";
    launch.db.restore(&plain_file(|plain| plain.execute_batch(schema).unwrap())).unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM f ('hidden')"), 0);
}

/// A documented limit: nothing in a file says that a text was made from a number.
#[test]
fn a_text_that_an_older_sqlite_made_of_a_real_keeps_its_digits_and_is_found_only_by_those() {
    let launch = Launch::new();
    launch.db.execute_batch("CREATE TABLE used (key TEXT PRIMARY KEY)").unwrap();
    let edited = through_plain(&launch.db.serialize("main").unwrap(), |plain| {
        plain.execute_batch("INSERT INTO used VALUES (printf('%!.15g', 0.1 + 0.2))").unwrap()
    });
    launch.db.restore(&as_written_by(3_040_001, edited)).unwrap();
    let count =
        |key| one::<i64>(&launch.db, &format!("SELECT count(*) FROM used WHERE key = {key}"));
    assert_eq!(["'0.3'", "0.3", "0.1 + 0.2"].map(count), [1, 1, 0]);
    assert_intact(&launch.db);
}

#[test]
fn an_image_that_lacks_a_few_bytes_is_refused() {
    let launch = Launch::new();
    for size in [512, 65536] {
        launch.db.execute_batch(&format!("PRAGMA page_size = {size}; VACUUM")).unwrap();
        let image = launch.db.serialize("main").unwrap();
        for lost in [1, 256] {
            launch.db.restore(&image[..image.len() - lost]).unwrap_err();
        }
        launch.db.restore(&image).unwrap();
    }
}

#[test]
fn query_only_refuses_a_restore() {
    let launch = Launch::new();
    launch.db.execute_batch("PRAGMA query_only = ON").unwrap();
    launch.db.restore(&[]).unwrap_err();
    failure(&launch.db, "DELETE FROM t");
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM t"), 1);
}
