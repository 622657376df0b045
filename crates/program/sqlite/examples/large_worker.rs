//! Times a large volume from Rust, for `bindings/bench/large.py`, which describes the commands.

use anyhow::{Context, Result, bail, ensure};
use std::ops::Range;
use std::time::{Duration, Instant};
use tallyguard_sdk::{KeyRange, blocking};
use tallyguard_sqlite::{Connection, ValueRef, transact};

const STRIDE: u64 = 2_654_435_761;
const BATCH_BYTES: usize = 1 << 20;
const THREADS: u64 = 8;
const IN_FLIGHT: usize = 32;
const PUT: &str = "INSERT INTO t VALUES (?, ?, ?)";
const GET: &str = "SELECT v FROM t WHERE k = ?";
const SCAN: &str = "SELECT v FROM t WHERE k >= ? AND k < ?";

enum Session {
    Keys(blocking::Volume),
    Sealed(Connection),
    Plain(rusqlite::Connection),
}

struct Work<'a> {
    volume: &'a blocking::Volume,
    place: &'a str,
    count: u64,
    length: usize,
    until: Instant,
}

fn name(key: u64) -> String {
    format!("{key:010}")
}

fn filler(key: u64) -> u8 {
    b'a' + (key % 26) as u8
}

fn text(value: Option<ValueRef<'_>>) -> Result<&[u8]> {
    let Some(ValueRef::Text(bytes)) = value else { bail!("no text") };
    Ok(bytes)
}

impl Work<'_> {
    fn connect(&self, shares: u64) -> Result<Session> {
        Ok(match self.place {
            "keys" => Session::Keys(self.volume.clone()),
            "sealed" => {
                Session::Sealed(tallyguard_sqlite::open(self.volume.pipelined(), "main.db")?)
            }
            path => {
                let (db, kib) = (rusqlite::Connection::open(path)?, (128 << 10) / shares);
                db.execute_batch(&format!(
                    "PRAGMA synchronous = FULL; PRAGMA cache_size = -{kib}"
                ))?;
                Session::Plain(db)
            }
        })
    }

    fn value(&self, key: u64) -> String {
        name(key) + &char::from(filler(key)).to_string().repeat(self.length - 10)
    }

    fn check(&self, key: u64, value: &[u8]) -> Result<()> {
        let (digits, rest) = value.split_at_checked(10).context("a short value")?;
        let number = digits.iter().fold(0, |sum, it| 10 * sum + u64::from(it.wrapping_sub(b'0')));
        let is_filled = rest.first() == Some(&filler(key)) && rest[1..] == rest[..rest.len() - 1];
        ensure!(value.len() == self.length && number == key && is_filled, "a wrong value");
        Ok(())
    }

    fn insert(&self, session: &Session, mut keys: Range<u64>) -> Result<()> {
        let row = |key: u64| (key as i64, (key * STRIDE % self.count) as i64, self.value(key));
        match session {
            Session::Keys(volume) => {
                volume
                    .transact(|tx| keys.try_for_each(|key| tx.put(name(key), self.value(key))))?;
            }
            Session::Sealed(db) => {
                let put = |tx: &Connection, (k, n, v): (i64, i64, String)| {
                    let v = ValueRef::Text(v.as_bytes());
                    tx.run(PUT, &[ValueRef::Integer(k), ValueRef::Integer(n), v]).map(drop)
                };
                transact(db, |tx| keys.try_for_each(|key| put(tx, row(key)))).wait()?;
            }
            Session::Plain(db) => {
                let (tx, mut put) = (db.unchecked_transaction()?, db.prepare_cached(PUT)?);
                keys.try_for_each(|key| put.execute(row(key)).map(drop))?;
                tx.commit()?;
            }
        }
        Ok(())
    }

    fn load(&self, first: u64) -> Result<u64> {
        let (session, batch) = (self.connect(1)?, (BATCH_BYTES / self.length).max(1) as u64);
        let mut done = 0;
        while done < self.count && Instant::now() < self.until {
            let end = self.count.min(done + batch);
            self.insert(&session, first + done..first + end)?;
            done = end;
        }
        Ok(done)
    }

    fn get(&self, mut random: u64, at_once: usize, shares: u64) -> Result<u64> {
        let (session, mut done) = (self.connect(shares)?, 0);
        let mut uneven = || {
            random = random * 48271 % 0x7fff_ffff;
            (self.count as f64).powf(random as f64 / f64::from(i32::MAX)) as u64 * STRIDE
                % self.count
        };
        while Instant::now() < self.until {
            let keys = (0..at_once).map(|_| uneven());
            match &session {
                Session::Keys(volume) if at_once == 1 => {
                    for key in keys {
                        self.check(key, &volume.get(name(key))?.context("no value")?)?;
                    }
                }
                Session::Keys(volume) => {
                    let get = |key| (key, volume.pipelined().get(name(key)));
                    for (key, get) in Vec::from_iter(keys.map(get)) {
                        self.check(key, &get.wait()?.context("no value")?)?;
                    }
                }
                Session::Sealed(db) => {
                    let get = |key| (key, db.submit(GET, &[ValueRef::Integer(key as i64)]));
                    for (key, get) in Vec::from_iter(keys.map(get)) {
                        self.check(key, text(get.wait()?.values.get(0, 0))?)?;
                    }
                }
                Session::Plain(db) => {
                    let mut get = db.prepare_cached(GET)?;
                    for key in keys {
                        let mut rows = get.query([key as i64])?;
                        self.check(key, rows.next()?.context("no row")?.get_ref(0)?.as_bytes()?)?;
                    }
                }
            }
            done += at_once as u64;
        }
        Ok(done)
    }

    fn get_on_threads(&self, seed: u64) -> Result<u64> {
        let at_once = IN_FLIGHT.min(4 * BATCH_BYTES / self.length);
        std::thread::scope(|scope| {
            let start = |at| scope.spawn(move || self.get(seed + at * 7919, at_once, THREADS));
            let threads = Vec::from_iter((0..THREADS).map(start));
            threads.into_iter().map(|it| it.join().expect("a reader failed")).sum()
        })
    }

    fn scan(&self, first: u64) -> Result<u64> {
        let (mut next, bounds) = (first, [first as i64, self.count as i64]);
        let mut goes_on = |value: &[u8]| {
            next += 1;
            let looks = (next * self.length as u64) % (1 << 16) < self.length as u64;
            self.check(next - 1, value).map(|()| !looks || Instant::now() < self.until)
        };
        match self.connect(1)? {
            Session::Keys(volume) => volume.read(|view| {
                let range = KeyRange::default().starting_at(name(first)).before(name(self.count));
                let mut cursor = view.cursor(range);
                while cursor.next()?.map_or(Ok(false), |(_, value)| goes_on(value))? {}
                anyhow::Ok(())
            })??,
            Session::Sealed(db) => {
                let mut rows = db.prepare(SCAN)?.query(bounds)?;
                while rows.next()?.map_or(Ok(false), |row| goes_on(text(row.get_ref(0).ok())?))? {}
            }
            Session::Plain(db) => {
                let mut scan = db.prepare(SCAN)?;
                let mut rows = scan.query(bounds)?;
                while rows.next()?.map_or(Ok(false), |row| goes_on(row.get_ref(0)?.as_bytes()?))? {}
            }
        }
        ensure!(next == self.count || Instant::now() >= self.until, "the scan ended early");
        Ok(next - first)
    }

    fn run(&self, script: &str) -> Result<u64> {
        match self.connect(1)? {
            Session::Keys(_) => bail!("that needs a database"),
            Session::Sealed(db) => db.execute_batch(script)?,
            Session::Plain(db) => db.execute_batch(script)?,
        }
        Ok(self.count)
    }
}

fn main() -> Result<()> {
    let volume = &blocking::Volume::open_in_enclave()?;
    println!("{}", std::process::id());
    for line in std::io::stdin().lines() {
        let line = line?;
        let [command, place, count, length, ms, rest] = Vec::from_iter(line.splitn(6, ' '))[..]
        else {
            bail!("a command has six parts");
        };
        let start = Instant::now();
        let until = start + Duration::from_millis(ms.parse()?);
        let work = Work { volume, place, count: count.parse()?, length: length.parse()?, until };
        let records = match command {
            "load" => work.load(rest.parse()?),
            "get" => work.get(rest.parse()?, 1, 1),
            "gets" => work.get_on_threads(rest.parse()?),
            "scan" => work.scan(rest.parse()?),
            _ => work.run(rest),
        }?;
        println!("{records} {}", start.elapsed().as_nanos());
    }
    Ok(())
}
