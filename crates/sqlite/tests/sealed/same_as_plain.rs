//! Random work gives the same answers as on a plain file, through takeovers.

use crate::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value;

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

pub fn rows(db: &Connection) -> Vec<(Value, Value, Value)> {
    let mut all = db.prepare("SELECT * FROM r ORDER BY k").unwrap();
    all.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

#[test]
fn random_statements_give_the_same_results_as_on_a_plain_file() {
    for seed in 0..8 {
        let (mut rng, dir) = (SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (mesh, disk) = (MemoryMesh::new(seed), MemoryDisk::default());
        for launch in 0..6 {
            let sealed = tallyguard_sqlite::open(mesh.open("v", &disk).unwrap().pipelined(), NAME);
            let sealed = sealed.unwrap();
            let plain = Connection::open(dir.path().join("plain")).unwrap();
            plain.execute_batch("PRAGMA synchronous = OFF").unwrap();
            let schema = (launch == 0).then(|| SCHEMA.to_owned());
            for sql in schema.into_iter().chain((0..60).map(|_| random_statement(&mut rng))) {
                assert_eq!(sealed.execute_batch(&sql), plain.execute_batch(&sql), "{seed}: {sql}");
                assert!(rows(&sealed) == rows(&plain), "{seed}: {sql}");
            }
            assert_intact(&sealed);
        }
    }
}

#[test]
fn so_do_random_statements_on_temporary_and_attached_tables() {
    for (seed, name) in (0..4).zip(["temp", "side"].into_iter().cycle()) {
        let (mut rng, launch) = (SmallRng::seed_from_u64(seed), Launch::new());
        let (sealed, plain) = (&launch.db, &Connection::open_in_memory().unwrap());
        let schema = SCHEMA.replace("TABLE ", &format!("TABLE {name}."));
        let schema = schema.replace("INDEX ", &format!("INDEX {name}."));
        for db in [sealed, plain] {
            db.execute_batch(&format!("ATTACH '' AS side; {schema}")).unwrap();
        }
        for _ in 0..150 {
            let sql = random_statement(&mut rng);
            // This one keeps pages in the cache, which is emptied after each statement.
            let mut unfinished = [sealed, plain].map(|db| db.prepare("SELECT v FROM r").unwrap());
            let mut open = unfinished.each_mut().map(|it| it.raw_query());
            if rng.random_bool(0.3) && !sql.starts_with("PRAGMA") {
                open.iter_mut().for_each(|rows| drop(rows.next()));
            }
            assert_eq!(sealed.execute_batch(&sql), plain.execute_batch(&sql), "{seed}: {sql}");
            assert!(rows(sealed) == rows(plain), "{seed}: {sql}");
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
    // Seeding them must leave the default VFS as it was.
    let dir = tempfile::tempdir().unwrap();
    Connection::open(dir.path().join("plain")).unwrap().execute_batch(SCHEMA).unwrap();
    assert!(dir.path().join("plain").exists());
}
