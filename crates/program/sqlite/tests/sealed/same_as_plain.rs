//! Random work gives the same answers as on a plain file, through takeovers.

use crate::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value as PlainValue;
use tallyguard_sqlite::Value;

pub const SCHEMA: &str =
    "CREATE TABLE r (k INTEGER PRIMARY KEY, u UNIQUE, v); CREATE INDEX i ON r (v)";

pub fn random_change(rng: &mut SmallRng) -> String {
    let (key, count) = (rng.random_range(0..400), rng.random_range(1..40));
    let text = format!("printf('%.*c', {}, 'x') || {key}", 1 << rng.random_range(0..14));
    let keys = format!(
        "WITH RECURSIVE n (i) AS (SELECT {key} UNION ALL SELECT i + 1 FROM n WHERE i < {key} + {count})"
    );
    match rng.random_range(0..5) {
        0 => format!("DELETE FROM r WHERE k BETWEEN {key} AND {key} + 2 * {count}"),
        1 => format!("UPDATE r SET v = {text} WHERE k % 37 = {count}"),
        // This often fails halfway, which undoes the statement and not the transaction.
        2 => format!("{keys} INSERT INTO r SELECT i, -i, {text} FROM n"),
        _ => format!("{keys} REPLACE INTO r SELECT i, i, {text} FROM n"),
    }
}

fn random_statement(rng: &mut SmallRng) -> String {
    let control = ["BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"];
    match rng.random_range(0..20) {
        0 => format!("PRAGMA page_size = {}; VACUUM", 512 << rng.random_range(0..8)),
        1 => format!("PRAGMA auto_vacuum = {}; VACUUM", rng.random_range(0..3)),
        2 => format!("PRAGMA incremental_vacuum; PRAGMA cache_size = {}", rng.random_range(1..50)),
        3 => format!("PRAGMA secure_delete = {}", rng.random_range(0..2)),
        // This is enough for blocks to be sent ahead of the commit.
        4 => format!(
            "REPLACE INTO r VALUES (-1, 0.5, printf('%.*c', {}, 'y'))",
            rng.random_range(1..2_000_000)
        ),
        5..11 => control.choose(rng).unwrap().to_string(),
        _ => random_change(rng),
    }
}

const ALL: &str = "SELECT * FROM r ORDER BY k";

pub fn rows(db: &Connection) -> Vec<[Value; 3]> {
    let rows =
        db.prepare(ALL).unwrap().query_map([], |row| Ok([0, 1, 2].map(|at| row.get(at).unwrap())));
    rows.unwrap().map(Result::unwrap).collect()
}

pub fn plain_rows(db: &rusqlite::Connection) -> Vec<[Value; 3]> {
    let ours = |value| match value {
        PlainValue::Null => Value::Null,
        PlainValue::Integer(it) => Value::Integer(it),
        PlainValue::Real(it) => Value::Real(it),
        PlainValue::Text(it) => Value::Text(it),
        PlainValue::Blob(it) => Value::Blob(it),
    };
    let mut all = db.prepare(ALL).unwrap();
    let rows = all.query_map([], |row| Ok([0, 1, 2].map(|at| ours(row.get(at).unwrap()))));
    rows.unwrap().map(Result::unwrap).collect()
}

#[track_caller]
fn assert_same(sealed: &Connection, plain: &rusqlite::Connection, sql: &str) {
    let ours = sealed.execute_batch(sql).map_err(|error| match error {
        Error::Sql(error) => (error.result_code(), error.message),
        error => panic!("{sql}: {error}"),
    });
    let theirs = plain.execute_batch(sql).map_err(|error| match error {
        rusqlite::Error::SqliteFailure(error, Some(text))
        | rusqlite::Error::SqlInputError { error, msg: text, .. } => {
            (error.extended_code.get(), text)
        }
        error => panic!("{sql}: {error}"),
    });
    assert_eq!(ours, theirs, "{sql}");
    assert_eq!(sealed.is_autocommit(), plain.is_autocommit(), "{sql}");
    let (ours, theirs) = (rows(sealed), plain_rows(plain));
    assert!(ours == theirs, "{sql}: {:?}", ours.iter().zip(&theirs).find(|(a, b)| a != b));
}

#[test]
fn random_statements_give_the_same_results_as_on_a_plain_file() {
    for seed in 0..8 {
        let (mut rng, dir) = (SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (mesh, disk) = (MemoryMesh::new(seed), MemoryDisk::default());
        for launch in 0..6 {
            let sealed = tallyguard_sqlite::open(mesh.open("v", &disk).unwrap().pipelined(), NAME);
            let sealed = sealed.unwrap();
            let plain = rusqlite::Connection::open(dir.path().join("plain")).unwrap();
            plain.execute_batch("PRAGMA synchronous = OFF").unwrap();
            let schema = (launch == 0).then(|| SCHEMA.to_owned());
            for sql in schema.into_iter().chain((0..60).map(|_| random_statement(&mut rng))) {
                assert_same(&sealed, &plain, &sql);
            }
            assert_intact(&sealed);
        }
    }
}

#[test]
fn so_do_random_statements_on_temporary_and_attached_tables() {
    for (seed, name) in (0..4).zip(["temp", "side"].into_iter().cycle()) {
        let (mut rng, launch) = (SmallRng::seed_from_u64(seed), Launch::new());
        let (sealed, plain) = (&launch.db, &rusqlite::Connection::open_in_memory().unwrap());
        let schema = SCHEMA.replace("TABLE ", &format!("TABLE {name}."));
        let schema = schema.replace("INDEX ", &format!("INDEX {name}."));
        assert_same(sealed, plain, &format!("ATTACH '' AS side; {schema}"));
        for _ in 0..150 {
            assert_same(sealed, plain, &random_statement(&mut rng));
        }
        assert_intact(sealed);
    }
}

/// Each may fail, as for a table that is not there. What it does shows in `r`.
fn random_schema_work(rng: &mut SmallRng) -> String {
    let key = rng.random_range(0..12).to_string();
    let statements = [
        "CREATE TABLE c (up REFERENCES r ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, n DEFAULT 0)",
        "CREATE TABLE c (up PRIMARY KEY REFERENCES r, n, g AS (up * 2) UNIQUE) WITHOUT ROWID",
        "CREATE TRIGGER t AFTER INSERT ON c BEGIN SELECT raise(FAIL, 'no') WHERE new.up = #;
             UPDATE r SET v = v || 'c' WHERE k = new.up; END",
        "CREATE TRIGGER d AFTER DELETE ON c BEGIN UPDATE r SET v = old.up WHERE k = #; END",
        "CREATE UNIQUE INDEX p ON c (up % 7) WHERE up > #",
        "CREATE VIRTUAL TABLE f USING fts5 (a)",
        "INSERT INTO f SELECT v FROM r WHERE k > #",
        "DELETE FROM f WHERE rowid % 12 = #",
        "REPLACE INTO r SELECT 20, NULL, count(*) FROM f ('w*')",
        "REPLACE INTO r SELECT 21, NULL, total(up) FROM c",
        "REPLACE INTO r VALUES (22, NULL, changes() || ' ' || last_insert_rowid())",
        "INSERT INTO c (up) VALUES (#)",
        "INSERT OR FAIL INTO c (up) SELECT k FROM r WHERE k < #",
        "INSERT INTO r VALUES (#, #, 'w#') ON CONFLICT DO UPDATE SET v = v || 'u'",
        "INSERT OR IGNORE INTO r VALUES (#, NULL, 'w'), (# + 1, NULL, # / 7.0)",
        "UPDATE r SET k = k + 1 FROM c WHERE k = c.up AND k > #",
        "DELETE FROM r WHERE k = #",
        "ALTER TABLE c RENAME TO old",
        "ALTER TABLE c DROP COLUMN n",
        "DROP TABLE old",
        "DROP TABLE f",
        "PRAGMA foreign_keys = ON",
        "PRAGMA foreign_keys = OFF",
        "PRAGMA defer_foreign_keys = ON",
        "ANALYZE; REINDEX",
        "VACUUM",
        "BEGIN",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT s",
        "RELEASE s",
        "ROLLBACK TO s",
    ];
    statements.choose(rng).unwrap().replace('#', &key)
}

#[test]
fn so_do_random_changes_of_a_schema_with_triggers_foreign_keys_and_fts() {
    for seed in 0..8 {
        let (mut rng, launch) = (SmallRng::seed_from_u64(seed), Launch::new());
        let (sealed, plain) = (&launch.db, &rusqlite::Connection::open_in_memory().unwrap());
        // `VACUUM` leaves the number of the schema's rows in `last_insert_rowid`.
        plain.execute_batch("CREATE TABLE t (v UNIQUE)").unwrap();
        assert_same(sealed, plain, &format!("PRAGMA foreign_keys = ON; {SCHEMA}"));
        for _ in 0..400 {
            let sql = random_schema_work(&mut rng);
            println!("seed {seed}: {sql}");
            assert_same(sealed, plain, &sql);
        }
        assert_intact(sealed);
    }
}

#[test]
fn the_clock_and_the_random_numbers_work() {
    let launch = Launch::new();
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let (before, told) = (now(), one::<i64>(&launch.db, "SELECT unixepoch()"));
    assert!((before..=now()).contains(&told));
    assert!(one::<bool>(&launch.db, "SELECT randomblob(16) <> randomblob(16)"));
    // The program's own SQLite still has its files.
    let dir = tempfile::tempdir().unwrap();
    rusqlite::Connection::open(dir.path().join("plain")).unwrap().execute_batch(SCHEMA).unwrap();
    assert!(dir.path().join("plain").exists());
}

#[test]
fn a_script_is_cut_into_statements_and_its_savepoints_are_named_as_sqlite_does() {
    let (launch, plain) = (Launch::new(), rusqlite::Connection::open_in_memory().unwrap());
    for script in [
        SCHEMA,
        ";;\u{feff} -- COMMIT;\n/* ; */ INSERT INTO r VALUES (1, ';', 'it''s; \"so\"') /* open",
        "CREATE TEMP TRIGGER \"end;\" AFTER DELETE ON r BEGIN
             SELECT CASE WHEN 1 THEN 2 END; INSERT INTO r (v) VALUES ('; END;'); /**/ end ; DELETE FROM r",
        "EXPLAIN QUERY PLAN CREATE TRIGGER g AFTER INSERT ON r BEGIN SELECT 1; END; DELETE FROM r",
        "SAVEPOINT [a;b]; SAVEPOINT 'A;B'; DELETE FROM r; RELEASE SAVEPOINT `a;b`",
        "ROLLBACK TRANSACTION TO SAVEPOINT \"A;b\"",
        "BEGIN",
        "RELEASE \"a;B\"",
        "SAVEPOINT 'it''s'; SAVEPOINT savepoint; ROLLBACK TO \"it's\"; RELEASE SAVEPOINT savepoint",
        "\x0cEND TRANSACTION",
        "SAVEPOINT é; RELEASE É",
        "ROLLBACK TRANSACTION named",
        "INSERT INTO r VALUES (?, :unbound, 3)",
        "WITH replace (n) AS (SELECT 7) REPLACE INTO r (k) SELECT n FROM replace",
    ] {
        assert_same(&launch.db, &plain, script);
    }
}
