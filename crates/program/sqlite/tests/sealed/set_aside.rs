//! An index of another SQLite's that cannot be rebuilt stays as it is, and no statement reaches it.

use crate::backups::through_plain;
use crate::other_versions::{FOUND, is_unchanged, with_wrong_index};
use crate::*;
use tallyguard_sqlite::{Outside, ValueRef, Values};

/// Ways to give `u (v, w, c)` a `UNIQUE` index on `upper(v)`.
const UNIQUE: [&str; 5] = [
    "AS (upper(v))); CREATE UNIQUE INDEX j ON u (c",
    "AS (upper(v))); CREATE UNIQUE INDEX j ON u (upper(v)",
    "AS (upper(v)) NOT NULL UNIQUE",
    "AS (upper(v)) UNIQUE ON CONFLICT IGNORE",
    "NOT NULL UNIQUE AS (upper(v))",
];
const ROWS: &str = "INSERT INTO u (v, w) VALUES ('a', 1), ('A', 2), ('b', 3)";
const CLASHING: &str = "SELECT count(*) FROM u WHERE c = 'A' AND upper(v) = 'A'";
const REFUSAL: &str = "could not be rebuilt";

/// A file in which two rows of `u` now share a key. Its index `i` can be rebuilt.
fn with_duplicates(unique: &str, more: &str) -> Vec<u8> {
    with_wrong_index(
        &format!("CREATE TABLE u (v, w, c {unique}); {ROWS}; {more}"),
        3,
        20,
        3_040_001,
    )
}

/// A file whose index `j` calls `mower`, which is the program's own `lower`.
fn with_own_function(terms: &str) -> Vec<u8> {
    let schema =
        format!("CREATE TABLE u (v, w, c AS (upper(v))); CREATE INDEX j ON u {terms}; {ROWS}");
    let mut file = with_wrong_index(&schema, 3, 20, 3_040_001);
    let name = file.windows(5).position(|it| it == b"lower").unwrap();
    file[name] = b'm';
    file
}

fn define_mower(db: &Connection) {
    let mower = |it: &[ValueRef]| Ok(String::column_result(it[0])?.to_lowercase());
    db.create_scalar_function("mower", 1, true, mower).unwrap();
}

fn restored(file: &[u8]) -> Launch {
    let launch = Launch::new();
    launch.db.restore(file).unwrap();
    launch
}

fn is_searched(db: &Connection, query: &str) -> bool {
    let plan = db.run(&format!("EXPLAIN QUERY PLAN {query}"), &[]).unwrap().values;
    matches!(plan.get(0, 3), Some(ValueRef::Text(step)) if step.starts_with(b"SEARCH"))
}

#[test]
fn no_statement_opens_it_or_outdates_it() {
    let more = "CREATE TABLE child (c REFERENCES u (c)); CREATE TABLE log (v);
        CREATE TRIGGER copy AFTER INSERT ON log BEGIN INSERT INTO u (v) VALUES (new.v); END";
    let answers = [
        (CLASHING, 2),
        ("SELECT count(*) FROM u", 3),
        ("SELECT count(*) FROM (SELECT DISTINCT c FROM u)", 2),
        ("SELECT count(*) FROM (SELECT DISTINCT upper(v) FROM u)", 2),
        ("SELECT count(*) FROM (SELECT 1 FROM u GROUP BY c)", 2),
        ("SELECT 'B' IN (SELECT c FROM u)", 1),
        ("SELECT max(c) = 'B' FROM u", 1),
        ("SELECT w FROM u ORDER BY upper(v) DESC LIMIT 1", 3),
        ("SELECT count(*) FROM u AS a LEFT JOIN u AS b ON a.c = b.c", 5),
        ("SELECT count(*) FROM u WHERE c = 'A' OR upper(v) = 'B'", 3),
    ];
    let refused = [
        "INSERT INTO u (v) VALUES ('z')",
        "INSERT OR IGNORE INTO u (v) VALUES ('z')",
        "REPLACE INTO u (v) VALUES ('b')",
        "INSERT INTO u (v) VALUES ('b') ON CONFLICT DO UPDATE SET w = 0",
        "INSERT INTO log VALUES ('z')",
        "UPDATE u SET v = 'z' WHERE w = 1",
        "UPDATE u SET rowid = 9 WHERE w = 1",
        "DELETE FROM u WHERE w = 1",
        "REINDEX",
    ];
    for unique in UNIQUE {
        let mut file = with_duplicates(unique, more);
        let root = "SELECT rootpage FROM sqlite_schema WHERE type = 'index' AND tbl_name = 'u'";
        let root: usize = one(&restored(&file).db, root);
        // Whatever opens it finds the file corrupt, as the check does.
        for is_destroyed in [false, true] {
            file[(root - 1) * 4096] *= u8::from(!is_destroyed);
            let launch = restored(&file);
            let db = &launch.db;
            db.execute_batch("PRAGMA optimize = 0x10002; ANALYZE").unwrap();
            let before = db.serialize("main").unwrap();
            assert_refused(failure(db, "VACUUM"), REFUSAL);
            for begin in ["SELECT 1", "BEGIN"] {
                db.execute_batch(begin).unwrap();
                for sql in refused {
                    let error = failure(db, sql);
                    assert!(!error.is_constraint_violation() && !error.rolled_back(), "{sql}");
                    assert_refused(error, REFUSAL);
                }
                for (sql, answer) in answers {
                    assert_eq!(one::<i64>(db, sql), answer, "{unique}: {sql}");
                }
            }
            db.execute_batch("COMMIT; PRAGMA foreign_keys = ON").unwrap();
            assert_refused(failure(db, "INSERT INTO child VALUES ('B')"), "foreign key mismatch");
            assert!(is_unchanged(db, &before), "{unique}");
            db.execute_batch("PRAGMA foreign_keys = OFF; UPDATE u SET w = w + 1").unwrap();
            assert_eq!(one::<i64>(&launch.take_over(), CLASHING), 2);
        }
    }
}

#[test]
fn its_table_can_be_replaced_by_a_copy_without_the_duplicates() {
    for (unique, begin) in UNIQUE.into_iter().flat_map(|it| [(it, "SELECT 1"), (it, "BEGIN")]) {
        for (conflict, rows) in [("IGNORE", "a b"), ("REPLACE", "A b")] {
            let launch = restored(&with_duplicates(unique, ""));
            let new = unique.replace("j ON u", "k ON new");
            let copy = format!(
                "{begin}; CREATE TABLE new (v, w, c {new});
                INSERT OR {conflict} INTO new SELECT v, w FROM u; DROP TABLE u;
                ALTER TABLE new RENAME TO u; INSERT INTO u (v, w) VALUES ('c', 9); DELETE FROM u WHERE w = 9"
            );
            launch.db.execute_batch(&copy).unwrap();
            launch.db.end(true).unwrap();
            let db = launch.take_over();
            assert_eq!(one::<String>(&db, "SELECT group_concat(v, ' ' ORDER BY w) FROM u"), rows);
            assert!(one::<i64>(&db, CLASHING) == 1 && is_searched(&db, CLASHING));
            assert_intact(&db);
        }
    }
}

#[test]
fn a_bulk_copy_of_its_table_does_not_inherit_it() {
    let table = |name| {
        format!("CREATE TABLE {name} (v); CREATE UNIQUE INDEX of_{name} ON {name} (upper(v))")
    };
    let clash = format!("{}; INSERT INTO u VALUES ('a'), ('A')", table("u"));
    let launch = restored(&with_wrong_index(&clash, 3, 20, 3_040_001));
    launch.db.execute_batch(&table("new")).unwrap();
    assert!(failure(&launch.db, "INSERT INTO new SELECT * FROM u").is_constraint_violation());
    launch.db.execute_batch("INSERT OR IGNORE INTO new SELECT * FROM u; DROP TABLE u").unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM new NOT INDEXED"), 1);
    assert_intact(&launch.db);
}

#[test]
fn it_can_be_dropped_and_made_again_in_one_transaction_and_comes_back_with_a_rollback() {
    let launch = restored(&with_duplicates(UNIQUE[0], "PRAGMA auto_vacuum = FULL; VACUUM"));
    let (db, other) = (&launch.db, launch.connect());
    let repair = "DROP INDEX j; DELETE FROM u WHERE w = 1; CREATE UNIQUE INDEX j ON u (c);
        INSERT INTO u (v) VALUES ('c')";
    assert_refused(failure(&other, "DELETE FROM u WHERE w = 3"), "index j");
    for undo in ["ROLLBACK TO s", "ROLLBACK; BEGIN"] {
        db.execute_batch(&format!("BEGIN; SAVEPOINT s; {repair}; {undo}")).unwrap();
        assert_eq!(one::<i64>(db, CLASHING), 2);
        assert_refused(failure(db, "DELETE FROM u WHERE w = 3"), "UNIQUE constraint failed");
        db.end(false).unwrap();
    }
    transact(db, |tx| tx.execute_batch(repair)).wait().unwrap();
    assert_eq!(transact(&other, |tx| tx.execute("DELETE FROM u WHERE w = 3", [])).wait(), Ok(1));
    assert!(is_searched(&other, CLASHING));
    assert_intact(&launch.take_over());
}

#[test]
fn every_connection_writes_again_once_another_has_repaired_the_only_such_index() {
    let drop_other = |plain: &rusqlite::Connection| plain.execute_batch("DROP TABLE t").unwrap();
    let launch = restored(&through_plain(&with_duplicates(UNIQUE[0], ""), drop_other));
    let other = launch.connect();
    assert_eq!(one::<i64>(&other, CLASHING), 2);
    let repair = "DROP INDEX j; DELETE FROM u WHERE w = 1; CREATE UNIQUE INDEX j ON u (c)";
    launch.db.execute_batch(repair).unwrap();
    assert_eq!(other.execute("DELETE FROM u WHERE w = 3", []), Ok(1));
    assert!(is_searched(&other, CLASHING));
}

#[test]
fn no_change_of_the_schema_brings_it_back() {
    let more = "CREATE TABLE sound (v, c AS (v + 1) UNIQUE); PRAGMA auto_vacuum = FULL; VACUUM";
    for unique in UNIQUE {
        let launch = restored(&with_duplicates(unique, more));
        let other = launch.connect();
        assert!(is_searched(&other, "SELECT v FROM sound WHERE c = 1"));
        let changes = "BEGIN; DROP TABLE t; ALTER TABLE sound RENAME TO s; CREATE INDEX k ON u (w)";
        launch.db.execute_batch(changes).unwrap();
        let name = match launch.db.execute_batch("ALTER TABLE u RENAME TO x") {
            Ok(()) => "x",
            Err(error) => {
                assert_refused(error, "index sqlite_autoindex_u_1");
                "u"
            }
        };
        let clashing = CLASHING.replace("FROM u", &format!("FROM {name}"));
        assert_eq!(one::<i64>(&launch.db, &clashing), 2);
        launch.db.execute_batch("COMMIT; PRAGMA writable_schema = RESET").unwrap();
        for db in [&launch.db, &other] {
            assert_eq!(one::<i64>(db, &clashing), 2);
            assert!(is_searched(db, "SELECT v FROM s WHERE c = 1"));
        }
        other.execute_batch(&format!("DROP TABLE {name}")).unwrap();
        assert_intact(&launch.db);
    }
}

#[test]
fn its_backup_has_every_row_and_is_checked_where_it_is_restored() {
    let launch = restored(&with_duplicates(UNIQUE[1], ""));
    assert_eq!(one::<i64>(&launch.db, FOUND), 3);
    assert!(one::<String>(&launch.db, "PRAGMA integrity_check").ends_with("missing from index j"));
    assert!(!one::<bool>(&launch.db, "SELECT partial FROM pragma_index_list('u')"));
    let copy = restored(&launch.db.serialize("main").unwrap());
    assert_eq!(one::<i64>(&copy.take_over(), CLASHING), 2);
}

#[test]
fn one_that_lacks_its_function_waits_for_a_connection_that_has_it() {
    for terms in ["(upper(v), lower(v))", "(upper(v)) WHERE lower(v) > ''"] {
        let launch = restored(&with_own_function(terms));
        let (begun, able) = (launch.connect(), launch.connect());
        begun.execute_batch("BEGIN; SELECT * FROM u").unwrap();
        assert_eq!(one::<i64>(&launch.db, CLASHING), 2);
        assert_refused(failure(&launch.db, "UPDATE u SET v = 'z'"), "mower");
        define_mower(&able);
        able.execute_batch("DELETE FROM u WHERE w = 3").unwrap();
        // Its snapshot has the old entries.
        assert_eq!(one::<i64>(&begun, CLASHING), 2);
        assert_eq!(is_searched(&launch.db, CLASHING), !terms.contains("WHERE"));
        assert_intact(&able);
    }
}

#[test]
fn one_whose_function_fails_on_a_row_can_be_dropped() {
    let launch = restored(&with_wrong_index("", 300, 1, 3_040_001));
    let db = &launch.db;
    let upper = |it: &[ValueRef]| match String::column_result(it[0])?.to_uppercase() {
        text if text == "0000007X" => Err(SqlErrorKind::Callback.because("one bad row")),
        text => Ok(text),
    };
    db.create_scalar_function("upper", 1, true, upper).unwrap();
    let find = "SELECT count(*) FROM t WHERE v <> '0000007x' AND upper(v) = '0000008X'";
    assert_eq!(one::<i64>(db, find), 1);
    assert_refused(failure(db, "INSERT INTO t VALUES ('a')"), "one bad row");
    db.execute_batch("DROP INDEX i; DELETE FROM t WHERE v = '0000007x'").unwrap();
    db.execute_batch("CREATE INDEX i ON t (upper(v))").unwrap();
    assert_eq!(one::<i64>(db, FOUND), 299);
}

#[test]
fn a_new_reader_waits_for_no_writer_beside_it() {
    for upper_fails in [false, true] {
        let launch = restored(&with_duplicates(UNIQUE[0], ""));
        let [writer, reader] = [(); 2].map(|()| launch.connect());
        for db in [&writer, &reader].into_iter().filter(|_| upper_fails) {
            let fail = |_: &[ValueRef]| Err::<i64, _>(SqlErrorKind::Callback.because("a bad row"));
            db.create_scalar_function("upper", 1, true, fail).unwrap();
        }
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        // It would wait for longer than any test runs.
        reader.busy_timeout(Duration::from_secs(86_400)).unwrap();
        assert_eq!(one::<i64>(&reader, "SELECT count(*) FROM u"), 3);
    }
}

#[test]
fn a_rebuild_that_gets_no_lock_is_made_by_the_next_write() {
    let launch = restored(&with_own_function("(upper(v), lower(v))"));
    launch.db.execute_batch("BEGIN IMMEDIATE").unwrap();
    let able = launch.connect();
    define_mower(&able);
    able.busy_timeout(Duration::ZERO).unwrap();
    assert_eq!(one::<i64>(&able, CLASHING), 2);
    assert!(failure(&able, "DELETE FROM u WHERE w = 3").is_busy());
    launch.db.end(true).unwrap();
    able.run_many("DELETE FROM u WHERE w = 3", &Values::default(), Outside::Begin).unwrap();
    assert!(is_searched(&able, CLASHING));
}

#[test]
fn on_a_full_volume_its_rows_are_read_and_backed_up_and_it_is_dropped_or_waits_for_room() {
    let longer = "CREATE TABLE u (v); INSERT INTO u VALUES ('a'), ('b');
        CREATE INDEX j ON u (upper(v), zeroblob((upper(v) <> v) << 20))";
    let drop_other = |plain: &rusqlite::Connection| plain.execute_batch("DROP TABLE t").unwrap();
    let file = through_plain(&with_wrong_index(longer, 1, 0, 3_040_001), drop_other);
    let find = "SELECT count(*) FROM u WHERE upper(v) = 'A'";
    for drops in [false, true] {
        let launch = restored(&file);
        let db = &launch.db;
        launch.fill_volume();
        assert_eq!(one::<i64>(db, find), 1);
        assert_eq!(
            fate(&failure(db, "DELETE FROM u WHERE v = 'b'")),
            (Code::TooLarge, false, false)
        );
        assert!(is_unchanged(db, &file));
        if drops {
            transact(db, |tx| tx.execute_batch("DROP INDEX j")).wait().unwrap();
        } else {
            (0..4).for_each(|key| _ = launch.volume.delete([key]).wait().unwrap());
        }
        assert_eq!(db.execute("DELETE FROM u WHERE v = 'b'", []), Ok(1));
        assert_eq!(is_searched(db, find), !drops);
        assert_intact(db);
    }
}

#[test]
fn what_release_0_6_left_of_its_repairs_opens_whole() {
    let stored: [&[u8]; 3] = [
        include_bytes!("../repaired-by-0.6/duplicates.db"),
        include_bytes!("../repaired-by-0.6/copied.db"),
        include_bytes!("../repaired-by-0.6/unfinished.db"),
    ];
    for file in stored {
        let launch = Launch::new();
        store(&launch.volume, "old", file);
        let db = tallyguard_sqlite::open(&launch.volume, "old").unwrap();
        assert_eq!(one::<i64>(&db, "SELECT count(*) FROM u WHERE upper(v) = 'A'"), 2);
        assert_eq!(one::<i64>(&db, FOUND), 3);
        assert_refused(failure(&db, "DELETE FROM u WHERE w = 1"), "index j");
        db.execute_batch("DROP INDEX j; DELETE FROM u WHERE w = 1").unwrap();
        assert_intact(&db);
    }
}
