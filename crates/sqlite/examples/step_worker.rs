//! Makes each call that it is sent, for `bindings/tests/sqlite/test_steps.py`, which describes them.

use rusqlite::backup::Backup;
use rusqlite::blob::Blob;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Value;
use rusqlite::{Connection, Rows};
use std::sync::atomic::{AtomicUsize, Ordering};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sqlite::{Error, transact};

static SPIED: AtomicUsize = AtomicUsize::new(0);

struct Worker {
    db: &'static Connection,
    other: Connection,
    cursor: Option<Rows<'static>>,
    blob: Option<Blob<'static>>,
}

fn next(rows: &mut Rows<'_>) -> rusqlite::Result<Option<Vec<Value>>> {
    let values =
        |row: &rusqlite::Row| (0..row.as_ref().column_count()).map(|at| row.get(at)).collect();
    rows.next()?.map(values).transpose()
}

/// Statements are kept, so that SQLite has to prepare them again when the schema changes.
fn run(db: &Connection, sql: &str) -> rusqlite::Result<String> {
    let mut statement = db.prepare_cached(sql)?;
    let mut rows = statement.raw_query();
    let rows: Vec<_> =
        std::iter::from_fn(|| next(&mut rows).transpose()).collect::<Result<_, _>>()?;
    Ok(format!("{rows:?} {:?}", sql.starts_with(['I', 'U', 'D']).then(|| db.changes())))
}

impl Worker {
    fn call(&mut self, name: &str, rest: &str) -> Result<String, Error> {
        let (db, mut memory, mut bytes) = (self.db, Connection::open_in_memory()?, *b"new");
        let row = rest.parse().unwrap_or(0);
        match (name, &mut self.cursor, &mut self.blob) {
            ("sql", ..) => return Ok(run(db, rest)?),
            ("other", ..) => return Ok(run(&self.other, rest)?),
            ("transact", ..) => return transact(db, |db| run(db, rest)).wait(),
            ("open", cursor, _) => {
                let rows = cursor.insert(Box::leak(Box::new(db.prepare(rest)?)).raw_query());
                return Ok(format!("{:?}", next(rows)?));
            }
            ("next", Some(rows), _) => return Ok(format!("{:?}", next(rows)?)),
            ("close", cursor, _) => *cursor = None,
            ("reopen", _, Some(blob)) => blob.reopen(row).inspect_err(|_| self.blob = None)?,
            ("blob" | "write-blob" | "reopen", _, blob) => {
                *blob = None;
                *blob = Some(db.blob_open("main", "keys", "seed", row, name != "write-blob")?);
            }
            ("read", _, Some(blob)) => blob.read_at_exact(&mut bytes, 0)?,
            ("write", _, Some(blob)) => blob.write_at(&bytes, 0)?,
            ("shut", _, blob) => *blob = None,
            ("backup", ..) => {
                let (database, table) = rest.split_once(' ').unwrap_or_default();
                Backup::new_with_names(db, database, &mut memory, "main")?.step(-1)?;
                return Ok(run(&memory, &format!("SELECT * FROM {table}"))?);
            }
            // For these, rusqlite wants a connection with nothing open.
            ("restore", ..) => {
                run(&memory, "CREATE TABLE restored AS SELECT 1")?;
                Backup::new(&memory, &mut self.other)?.step(-1)?;
            }
            ("serialize", ..) => {
                let image = self.other.serialize(rest)?;
                return Ok(image.windows(3).any(|it| it == b"two").to_string());
            }
            _ => return Err(rusqlite::Error::InvalidQuery.into()),
        }
        Ok(format!("{bytes:?}"))
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let volume = Volume::open_in_enclave()?;
    let (vfs, mut lines) =
        (tallyguard_sqlite::register(volume.pipelined())?, std::io::stdin().lines());
    let is_sealed = lines.next().transpose()?.is_some_and(|kind| kind == "sealed");
    let uri = if is_sealed { vfs.uri(b"db")? } else { "file:/db?vfs=memdb".into() };
    let (db, other) = (Box::leak(Box::new(Connection::open(&uri)?)), Connection::open(&uri)?);
    db.set_prepared_statement_cache_capacity(100);
    db.create_scalar_function("spy", 1, FunctionFlags::SQLITE_UTF8, |context| {
        SPIED.fetch_add(1, Ordering::Relaxed);
        context.get::<Value>(0)
    })?;
    let mut worker = Worker { db, other, cursor: None, blob: None };
    println!("ready");
    for line in lines {
        let line = line?;
        let (name, rest) = line.split_once(' ').unwrap_or((&line, ""));
        let answer = match worker.call(name, rest) {
            Ok(text) => format!("ok {text}"),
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
