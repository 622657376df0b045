//! Makes each call that it is sent, as `bindings/tests/sqlite/test_steps.py` describes.

use std::sync::atomic::{AtomicUsize, Ordering};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sqlite::{BlobPlace, Connection, Error, FromSql, Result, Value, ValueRef, transact};

static SPIED: AtomicUsize = AtomicUsize::new(0);

fn run(db: &Connection, sql: &str) -> Result<String> {
    let output = db.run(sql, &[])?;
    let show = |value| match value {
        ValueRef::Null => " None".into(),
        ValueRef::Integer(integer) => format!(" {integer}"),
        ValueRef::Real(real) => format!(" {real}"),
        ValueRef::Text(it) | ValueRef::Blob(it) => format!(" {}", String::from_utf8_lossy(it)),
    };
    let values = (0..output.values.len()).flat_map(|row| output.values.row(row)).map(show);
    let changes = sql.starts_with(['I', 'U', 'D']).then(|| format!(" {}", output.changes));
    Ok(values.chain(changes).collect())
}

struct Worker {
    db: Connection,
    other: Connection,
    image: Vec<u8>,
}

impl Worker {
    fn call(&mut self, name: &str, rest: &str) -> Result<String> {
        let rowid = rest.parse().unwrap_or(0);
        let (db, seed) =
            (&self.db, BlobPlace { schema: "main", table: "keys", column: "seed", rowid });
        match name {
            "sql" => return run(db, rest),
            "other" => return run(&self.other, rest),
            "transact" => return transact(db, |tx| run(tx, rest)).wait(),
            "read-blob" => return Ok(format!(" {}", db.read_blob(seed, 0, 3)?.escape_ascii())),
            "serialize" => {
                self.image = db.serialize(rest)?;
                return Ok(format!(" {}", u8::from(self.image.windows(3).any(|it| it == b"two"))));
            }
            "script" => db.execute_batch(rest)?,
            "stage" => db.stage(rest, [])?,
            "many" => drop(db.execute_many(rest, [[1], [2], [3]])?),
            "write-blob" => db.write_blob(seed, 0, b"new")?,
            "restore" => db.restore(&self.image)?,
            _ => panic!("there is no call {name}"),
        }
        Ok(String::new())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let volume = Volume::open_in_enclave()?;
    let open = || tallyguard_sqlite::open(volume.pipelined(), "db");
    let mut worker = Worker { db: open()?, other: open()?, image: Vec::new() };
    worker.db.create_scalar_function("spy", 1, false, |arguments| {
        SPIED.fetch_add(1, Ordering::Relaxed);
        Value::column_result(arguments[0])
    })?;
    println!("ready");
    for line in std::io::stdin().lines() {
        let line = line?;
        let (name, rest) = line.split_once(' ').unwrap_or((&line, ""));
        let answer = match worker.call(name, rest) {
            Ok(text) => format!("ok{text}"),
            Err(Error::Volume(error)) if error.in_doubt() => format!("{} in_doubt", error.code()),
            Err(Error::Volume(error)) if error.rolled_back() => {
                format!("{} rolled_back", error.code())
            }
            Err(Error::Volume(error)) => format!("{} untouched", error.code()),
            Err(error) => format!("error {error}"),
        };
        println!("{} {answer}", SPIED.swap(0, Ordering::Relaxed));
    }
    Ok(())
}
