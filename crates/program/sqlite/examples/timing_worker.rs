//! Times calls from Rust, for `bindings/bench/workers.py`, which describes the commands.

use std::time::Instant;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sqlite::{Connection, ValueRef, params_from_iter, transact};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

static BLOB: [u8; 1 << 16] = [b'v'; _];

enum Database {
    Plain(rusqlite::Connection),
    Sealed(Connection),
}

impl Database {
    /// Runs `sql` with each of `numbers`, in the way that `command` names.
    fn run(&self, command: &str, sql: &str, numbers: impl Iterator<Item = i64>) -> Result<()> {
        match self {
            Self::Plain(db) if command == "sql" => run_plain(db, sql, numbers),
            Self::Plain(db) => {
                db.execute_batch("BEGIN")?;
                run_plain(db, sql, numbers)?;
                Ok(db.execute_batch("COMMIT")?)
            }
            Self::Sealed(db) => Ok(run_sealed(db, command, sql, numbers)?),
        }
    }
}

fn run_plain(
    db: &rusqlite::Connection,
    sql: &str,
    numbers: impl Iterator<Item = i64>,
) -> Result<()> {
    let mut statement = db.prepare_cached(sql)?;
    for number in numbers {
        let params: [&dyn rusqlite::ToSql; 2] = [&number, &&BLOB[..]];
        let count = statement.parameter_count();
        let mut rows = statement.query(&params[..count])?;
        while rows.next()?.is_some() {}
    }
    Ok(())
}

fn run_sealed(
    db: &Connection,
    command: &str,
    sql: &str,
    numbers: impl Iterator<Item = i64>,
) -> tallyguard_sqlite::Result<()> {
    let count = usize::from(sql.contains("?1")) + usize::from(sql.contains("?2"));
    let mut rows = numbers.map(|number| [ValueRef::Integer(number), ValueRef::Blob(&BLOB)]);
    let mut each = |db: &Connection| rows.try_for_each(|it| db.run(sql, &it[..count]).map(drop));
    match command {
        "sql" => each(db),
        "closure" => transact(db, each).wait(),
        "each" => db.begin().and_then(|()| each(db)).and_then(|()| db.end(true)),
        "stage" => {
            db.begin()?;
            rows.try_for_each(|row| db.stage_values(sql, &row[..count]))?;
            db.end(true)
        }
        _ => {
            let rows = rows.map(|row| params_from_iter(row.into_iter().take(count)));
            db.execute_many(sql, rows).map(drop)
        }
    }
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
    let (mut db, mut numbers) = (Database::Plain(rusqlite::Connection::open_in_memory()?), 1..);
    for line in std::io::stdin().lines() {
        let line = line?;
        let [command, count, rest] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            return Err("a command has three parts".into());
        };
        let (count, value) = (count.parse()?, vec![b'v'; rest.parse().unwrap_or(0)]);
        match command {
            "sealed" => db = Database::Sealed(tallyguard_sqlite::open(volume.pipelined(), rest)?),
            "plain" => db = Database::Plain(rusqlite::Connection::open(rest)?),
            "sql" => time(count, || db.run(command, rest, numbers.by_ref().take(1)))?,
            "put" => time(count, || Ok(volume.put("key", &value).map(drop)?))?,
            "get" => time(count, || {
                assert_eq!(volume.get("key")?.map(|found| found.len()), Some(value.len()));
                Ok(())
            })?,
            _ => time(1, || db.run(command, rest, numbers.by_ref().take(count)))?,
        }
        println!();
    }
    Ok(())
}
