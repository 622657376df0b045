//! Each engine, used as its documentation advises.

use anyhow::{Context, Result};
use redb::{ReadableDatabase, ReadableTable};
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{DiskThreads, Error, KeyRange, Options, Volume, blocking};
use tallyguard_sqlite::{ValueRef, Withheld};

const COMMITS_IN_FLIGHT: usize = 4;
const SCHEMA: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, v BLOB)";
const PUT: &str = "INSERT INTO t VALUES (?, ?) ON CONFLICT DO UPDATE SET v = excluded.v";
const GET: &str = "SELECT v FROM t WHERE k = ?";
const SCAN: &str = "SELECT v FROM t";
const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("t");

type Batches<'a> = &'a mut dyn Iterator<Item = Vec<(u64, Vec<u8>)>>;
type Visit<'a> = &'a mut dyn FnMut(&[u8]);

pub trait Engine: Sync {
    /// Commits each batch by itself.
    fn write(&self, batches: Batches) -> Result<()>;
    /// For one thread. It reads each key by itself.
    fn reader(&self) -> Result<impl FnMut(&[u64], Visit) -> Result<()>>;
    fn scan(&self, visit: Visit) -> Result<()>;
}

fn open_volume(dir: &Path) -> Result<Volume> {
    let (mesh, disk) = (MemoryMesh::new(1), DiskThreads::spawn(3)?.disk(Dir::at(dir)?));
    Ok(blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), Options::default())?
        .pipelined()
        .clone())
}

fn a_few_at_a_time<C>(
    calls: impl Iterator<Item = C>,
    wait: impl Fn(C) -> Result<()>,
) -> Result<()> {
    let mut in_flight = VecDeque::new();
    for call in calls {
        in_flight.push_back(call);
        in_flight.drain(..in_flight.len() / COMMITS_IN_FLIGHT).try_for_each(&wait)?;
    }
    in_flight.into_iter().try_for_each(wait)
}

pub struct SealedKeys(Volume);

impl SealedKeys {
    pub fn open(dir: &Path) -> Result<Self> {
        open_volume(dir).map(Self)
    }
}

impl Engine for SealedKeys {
    fn write(&self, batches: Batches) -> Result<()> {
        let commits = batches.map(|batch| {
            self.0.transact(|tx| {
                batch.iter().try_for_each(|(key, value)| tx.put(key.to_be_bytes(), value))
            })
        });
        a_few_at_a_time(commits, |commit| Ok(commit.wait().map(drop)?))
    }

    fn reader(&self) -> Result<impl FnMut(&[u64], Visit) -> Result<()>> {
        Ok(|keys: &[u64], visit: Visit| {
            for get in Vec::from_iter(keys.iter().map(|key| self.0.get(key.to_be_bytes()))) {
                visit(&get.wait()?.context("no value")?);
            }
            Ok(())
        })
    }

    fn scan(&self, visit: Visit) -> Result<()> {
        let scan = self.0.read(|view| {
            let mut cursor = view.cursor(KeyRange::default());
            while let Some((_, value)) = cursor.next()? {
                visit(value);
            }
            Ok::<_, Error>(())
        });
        Ok(scan.wait()??)
    }
}

fn blob(value: Option<ValueRef<'_>>) -> Result<&[u8]> {
    let Some(ValueRef::Blob(bytes)) = value else { anyhow::bail!("no blob") };
    Ok(bytes)
}

pub struct SealedSql(Volume);

impl SealedSql {
    pub fn open(dir: &Path) -> Result<Self> {
        let engine = Self(open_volume(dir)?);
        engine.connect()?.execute_batch(SCHEMA)?;
        Ok(engine)
    }

    fn connect(&self) -> Result<tallyguard_sqlite::Connection> {
        Ok(tallyguard_sqlite::open(&self.0, "db")?)
    }
}

impl Engine for SealedSql {
    fn write(&self, batches: Batches) -> Result<()> {
        let db = self.connect()?;
        let commits = batches.map(|batch| {
            tallyguard_sqlite::transact(&db, |tx| {
                let put = |(key, value): &(u64, Vec<u8>)| {
                    tx.run(PUT, &[ValueRef::Integer(*key as i64), ValueRef::Blob(value)]).map(drop)
                };
                batch.iter().try_for_each(put)
            })
        });
        a_few_at_a_time(commits, |commit: Withheld<()>| Ok(commit.wait()?))
    }

    fn reader(&self) -> Result<impl FnMut(&[u64], Visit) -> Result<()>> {
        let db = self.connect()?;
        Ok(move |keys: &[u64], visit: Visit| {
            for get in Vec::from_iter(
                keys.iter().map(|key| db.submit(GET, &[ValueRef::Integer(*key as i64)])),
            ) {
                visit(blob(get.wait()?.values.get(0, 0))?);
            }
            Ok(())
        })
    }

    fn scan(&self, visit: Visit) -> Result<()> {
        let mut rows = self.connect()?.prepare(SCAN)?.query([])?;
        while let Some(row) = rows.next()? {
            visit(blob(row.get_ref(0).ok())?);
        }
        Ok(())
    }
}

pub struct Plain(PathBuf);

impl Plain {
    pub fn open(dir: &Path) -> Result<Self> {
        let engine = Self(dir.join("plain"));
        engine.connect(1)?.execute_batch(&format!("PRAGMA journal_mode = WAL; {SCHEMA}"))?;
        Ok(engine)
    }

    /// It has one of so many `shares` of the cache.
    fn connect(&self, shares: u64) -> Result<rusqlite::Connection> {
        let (db, kib) = (
            rusqlite::Connection::open(&self.0)?,
            Options::default().cache_bytes as u64 / shares / 1024,
        );
        db.execute_batch(&format!("PRAGMA synchronous = FULL; PRAGMA cache_size = -{kib}"))?;
        Ok(db)
    }
}

impl Engine for Plain {
    fn write(&self, batches: Batches) -> Result<()> {
        let db = self.connect(1)?;
        let mut put = db.prepare(PUT)?;
        for batch in batches {
            db.execute_batch("BEGIN")?;
            batch
                .iter()
                .try_for_each(|(key, value)| put.execute((*key as i64, value)).map(drop))?;
            db.execute_batch("COMMIT")?;
        }
        Ok(())
    }

    fn reader(&self) -> Result<impl FnMut(&[u64], Visit) -> Result<()>> {
        let db = self.connect(crate::READERS)?;
        Ok(move |keys: &[u64], visit: Visit| {
            let mut get = db.prepare_cached(GET)?;
            for key in keys {
                visit(get.query([*key as i64])?.next()?.context("no row")?.get_ref(0)?.as_blob()?);
            }
            Ok(())
        })
    }

    fn scan(&self, visit: Visit) -> Result<()> {
        let db = self.connect(1)?;
        let mut scan = db.prepare(SCAN)?;
        let mut rows = scan.query([])?;
        while let Some(row) = rows.next()? {
            visit(row.get_ref(0)?.as_blob()?);
        }
        Ok(())
    }
}

pub struct Redb(redb::Database);

impl Redb {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self(
            redb::Builder::new()
                .set_cache_size(Options::default().cache_bytes)
                .create(dir.join("redb"))?,
        ))
    }
}

impl Engine for Redb {
    fn write(&self, batches: Batches) -> Result<()> {
        for batch in batches {
            let tx = self.0.begin_write()?;
            let mut table = tx.open_table(TABLE)?;
            batch.iter().try_for_each(|(key, value)| table.insert(key, &value[..]).map(drop))?;
            drop(table);
            tx.commit()?;
        }
        Ok(())
    }

    fn reader(&self) -> Result<impl FnMut(&[u64], Visit) -> Result<()>> {
        Ok(|keys: &[u64], visit: Visit| {
            for key in keys {
                visit(
                    self.0.begin_read()?.open_table(TABLE)?.get(key)?.context("no value")?.value(),
                );
            }
            Ok(())
        })
    }

    fn scan(&self, visit: Visit) -> Result<()> {
        for pair in self.0.begin_read()?.open_table(TABLE)?.iter()? {
            visit(pair?.1.value());
        }
        Ok(())
    }
}
