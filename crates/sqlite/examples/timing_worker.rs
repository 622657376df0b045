//! Times calls from Rust, for `bindings/bench/run.py`, which describes the commands.

use rusqlite::{Connection, ToSql};
use std::time::Instant;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sqlite::Pipelined;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

static BLOB: [u8; 1 << 16] = [b'v'; _];

enum Database {
    Direct(Connection),
    Pipelined(Pipelined),
}

impl Database {
    fn run(&mut self, body: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        match self {
            Self::Direct(db) => Ok(body(db)?),
            Self::Pipelined(db) => Ok(db.run(body).wait()?),
        }
    }
}

fn step(db: &Connection, sql: &str, numbers: impl Iterator<Item = i64>) -> rusqlite::Result<()> {
    let mut statement = db.prepare_cached(sql)?;
    for number in numbers {
        let params: [&dyn ToSql; 2] = [&number, &&BLOB[..]];
        let count = statement.parameter_count();
        let mut rows = statement.query(&params[..count])?;
        while rows.next()?.is_some() {}
    }
    Ok(())
}

fn time(count: usize, mut call: impl FnMut() -> Result<()>) -> Result<()> {
    for _ in 0..count {
        let start = Instant::now();
        call()?;
        print!("{} ", start.elapsed().as_nanos());
    }
    Ok(())
}

fn main() -> Result<()> {
    let volume = Volume::open_in_enclave()?;
    let (mut db, mut numbers) = (Database::Direct(Connection::open_in_memory()?), 1..);
    for line in std::io::stdin().lines() {
        let line = line?;
        let [command, count, rest] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            return Err("a command has three parts".into());
        };
        let (count, value) = (count.parse()?, vec![b'v'; rest.parse().unwrap_or(0)]);
        match command {
            "sealed" => db = Database::Direct(tallyguard_sqlite::open(volume.pipelined(), rest)?),
            "pipelined" => db = Database::Pipelined(Pipelined::open(volume.pipelined(), rest)?),
            "plain" => db = Database::Direct(Connection::open(rest)?),
            "load" => time(1, || {
                db.run(|db| {
                    db.execute_batch("BEGIN")?;
                    step(db, rest, numbers.by_ref().take(count))?;
                    db.execute_batch("COMMIT")
                })
            })?,
            "sql" => time(count, || db.run(|db| step(db, rest, numbers.by_ref().take(1))))?,
            "put" => time(count, || Ok(volume.put("key", &value).map(drop)?))?,
            _ => time(count, || {
                assert_eq!(volume.get("key")?.map(|found| found.len()), Some(value.len()));
                Ok(())
            })?,
        }
        println!();
    }
    Ok(())
}
