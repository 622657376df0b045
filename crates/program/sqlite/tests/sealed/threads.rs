//! Many connections follow the manual's table of errors, while the mesh and the disk stall and a clone takes over.

use crate::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

#[derive(Default)]
struct Record {
    /// Transfers that were acked or that a query has shown, and those that were said to have failed.
    present: Mutex<BTreeSet<i64>>,
    absent: Mutex<BTreeSet<i64>>,
    last_acked: AtomicI64,
    next: AtomicI64,
    is_cut_off: AtomicBool,
    is_over: AtomicBool,
    counts: Mutex<BTreeMap<String, usize>>,
    wrong: Mutex<Vec<String>>,
}

struct Random(u64);

impl Random {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % limit
    }
}

const SCHEMA: &str =
    "CREATE TABLE accounts (k PRIMARY KEY, n); INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0);
    CREATE TABLE log (id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE words USING fts5(w);
    CREATE VIRTUAL TABLE boxes USING rtree(id, a, b);
    CREATE VIEW whole AS SELECT 0 AS id; CREATE TRIGGER g INSTEAD OF INSERT ON whole BEGIN
        UPDATE accounts SET n = n - 1 WHERE k = 0; INSERT INTO log VALUES (new.id);
        INSERT INTO words VALUES (new.id); INSERT INTO boxes VALUES (new.id, 0, 1);
        UPDATE accounts SET n = n + 1 WHERE k = 1; END";
const SKEW: &str =
    "SELECT (SELECT abs(sum(n)) + abs(max(n) - (SELECT count(*) FROM log)) FROM accounts)
    + abs((SELECT count(*) FROM words) - (SELECT count(*) FROM log))
    + abs((SELECT count(*) FROM boxes) - (SELECT count(*) FROM log))";

fn run(db: &Connection, sql: &str) -> Result<(), Error> {
    db.run(sql, &[]).map(drop)
}

fn transfer(db: &Connection, id: i64, random: &mut Random) -> Result<(), Error> {
    let steps = [
        "UPDATE accounts SET n = n - 1 WHERE k = 0 RETURNING n".into(),
        format!("INSERT INTO log VALUES ({id})"),
        "SELECT count(*) FROM log".into(),
        format!("INSERT INTO words VALUES ({id})"),
        format!("INSERT INTO boxes VALUES ({id}, 0, 1)"),
        "UPDATE accounts SET n = n + 1 WHERE k = 1".to_string(),
    ];
    let (begin, end) = match random.below(7) {
        0 | 1 => return run(db, &format!("INSERT INTO whole VALUES ({id})")),
        2 => {
            return transact(db, |db| steps.iter().try_for_each(|it| run(db, it))).wait();
        }
        6 => {
            db.begin()?;
            let mut writes = steps.iter().filter(|it| !it.starts_with("SELECT"));
            return writes.try_for_each(|it| db.stage(it, [])).and_then(|()| db.end(true));
        }
        3 => ("BEGIN", "COMMIT"),
        4 => ("BEGIN IMMEDIATE", "COMMIT"),
        _ => ("SAVEPOINT s", "RELEASE s"),
    };
    for sql in [begin].into_iter().chain(steps.iter().map(String::as_str)).chain([end]) {
        for tries in 0.. {
            match run(db, sql) {
                Ok(()) => break,
                Err(it)
                    if it.code() == Code::Unavailable
                        && !it.in_doubt()
                        && !it.rolled_back()
                        && tries < 9 => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

fn work(db: Connection, record: &Record, mut random: Random) {
    db.busy_timeout(Duration::from_millis(50 + random.below(600))).unwrap();
    if random.below(3) == 0 {
        let _ = db.execute_batch("CREATE TEMP TABLE side (v)");
    }
    while !record.is_over.load(SeqCst) {
        let unread = (random.below(5) == 0).then(|| db.run("SELECT k FROM accounts", &[]));
        let (was_cut_off, acked) = (record.is_cut_off.load(SeqCst), record.last_acked.load(SeqCst));
        let wrong = |what: String| record.wrong.lock().unwrap().push(what);
        let outcome = match random.below(40) {
            0 => run(&db, &format!("CREATE TABLE x{} (v)", record.next.fetch_add(1, SeqCst))),
            1..14 => {
                let sql = format!(
                    "SELECT ({SKEW}), (SELECT ifnull(max(id), 0) FROM log), {acked} IN log"
                );
                let row = db.query_row(&sql, [], |row| {
                    Ok((row.get::<_, i64>(0)?, row.get(1)?, row.get::<_, bool>(2)?))
                });
                row.map(|(skew, seen, has_acked)| {
                    record.present.lock().unwrap().insert(seen);
                    if skew != 0 || acked != 0 && !has_acked {
                        wrong(format!(
                            "a query gave a skew of {skew}, and has {acked}: {has_acked}"
                        ));
                    }
                })
            }
            _ => {
                let id = record.next.fetch_add(1, SeqCst) + 1;
                let outcome = transfer(&db, id, &mut random);
                match &outcome {
                    Ok(()) => {
                        record.present.lock().unwrap().insert(id);
                        record.last_acked.store(id, SeqCst);
                    }
                    Err(error) if error.in_doubt() => {}
                    Err(_) => drop(record.absent.lock().unwrap().insert(id)),
                }
                outcome
            }
        };
        if was_cut_off && outcome.is_ok() {
            wrong("a call succeeded after the takeover".into());
        }
        drop(unread);
        if !db.is_autocommit()
            && let Err(error) = run(&db, "ROLLBACK")
        {
            wrong(format!("ROLLBACK failed: {error}"));
        }
        let text = outcome.map_or_else(
            |it| format!("{} {} {:.40}", it.in_doubt(), it.rolled_back(), it.to_string()),
            |()| "ok".into(),
        );
        *record.counts.lock().unwrap().entry(text).or_default() += 1;
        std::thread::sleep(Duration::from_millis(random.below(4)));
    }
}

#[test]
fn stalls_and_a_takeover_break_no_promise() {
    let mut counts = BTreeMap::<String, usize>::new();
    for seed in 0..4 {
        let launch = Launch::with_schema(Duration::from_millis(250), SCHEMA);
        let (record, mut random) = (Record::default(), Random(seed));
        let pause = |ms| std::thread::sleep(Duration::from_millis(ms));
        let successor = std::thread::scope(|scope| {
            for index in 0..10 {
                let (db, record) = (launch.connect(), &record);
                scope.spawn(move || work(db, record, Random(seed * 977 + index)));
            }
            for _ in 0..4 {
                pause(100 + random.below(300));
                let _stalled = if random.below(2) == 0 {
                    Ok(launch.disk.files())
                } else {
                    Err(launch.mesh.cell())
                };
                pause(150 + random.below(600));
            }
            pause(200);
            // What was sent since the disk stopped is lost.
            let (stopped, disk) = (launch.disk.files(), MemoryDisk::default());
            pause(random.below(400));
            *disk.files() = stopped.clone();
            let successor = launch.mesh.open("v", &disk);
            record.is_cut_off.store(true, SeqCst);
            drop(stopped);
            pause(300);
            record.is_over.store(true, SeqCst);
            successor.unwrap()
        });
        let db = tallyguard_sqlite::open(successor.pipelined(), NAME).unwrap();
        assert_intact(&db);
        assert_eq!(one::<i64>(&db, SKEW), 0, "seed {seed}: half of a transfer is saved");
        let has = |id: &&i64| **id == 0 || one::<bool>(&db, &format!("SELECT {id} IN log"));
        assert_eq!(
            record.present.lock().unwrap().iter().find(|id| !has(id)),
            None,
            "seed {seed}: lost"
        );
        assert_eq!(record.absent.lock().unwrap().iter().find(has), None, "seed {seed}: landed");
        assert_eq!(*record.wrong.lock().unwrap(), [""; 0], "seed {seed}");
        for (text, count) in record.counts.into_inner().unwrap() {
            *counts.entry(text).or_default() += count;
        }
    }
    assert!(counts.contains_key("ok") && counts.len() > 1, "{counts:#?}");
}
