//! Many connections to one sealed database, as `bindings/callers/README.md` describes.

use std::time::{Duration, Instant};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sqlite::{Connection, Error, Params, Result, transact};

const SPEND: &str = "INSERT INTO attempts SELECT NULL WHERE (SELECT last FROM spent) < ?1";
const MOVE: &str = "UPDATE accounts SET balance = balance + ?2 WHERE rowid = 1 + ?1 % 4";

struct Work<'a> {
    style: &'a str,
    is_guess: bool,
    until: Instant,
    keys_or_budget: i64,
}

fn number(db: &Connection, sql: &str, params: impl Params) -> Result<i64> {
    db.query_one(sql, params, |row| row.get(0))
}

impl Work<'_> {
    /// A write whose result is not needed.
    fn change(&self, db: &Connection, sql: &str, params: impl Params) -> Result<()> {
        if self.style == "stage" {
            db.stage(sql, params)
        } else {
            db.execute(sql, params).map(drop)
        }
    }

    /// Gives the attempt's number, and the accounts' total.
    fn body(&self, db: &Connection, random: i64) -> Result<(i64, i64)> {
        let key = random % self.keys_or_budget;
        if self.is_guess {
            let is_spent = db.execute(SPEND, [self.keys_or_budget])? > 0;
            let attempt = if is_spent { db.last_insert_rowid() } else { 0 };
            if !db.is_autocommit() {
                self.change(db, MOVE, [random, -7])?;
                self.change(db, MOVE, [random / 4, 7])?;
            }
            return Ok((attempt, number(db, "SELECT sum(balance) FROM accounts", [])?));
        }
        if self.style == "closure" {
            let seen = number(db, "SELECT n FROM items WHERE k = ?1", [key])?;
            self.change(db, "UPDATE items SET n = ?2 WHERE k = ?1", [key, seen + 1])?;
        } else {
            self.change(db, "UPDATE items SET n = n + 1 WHERE k = ?1", [key])?;
        }
        Ok((0, 0))
    }

    fn call(&self, db: &Connection, random: i64) -> Result<(i64, i64)> {
        match self.style {
            "closure" => transact(db, |db| self.body(db, random)).wait(),
            "statement" => self.body(db, random),
            _ => {
                let transaction = db.unchecked_transaction()?;
                let result = self.body(&transaction, random)?;
                transaction.commit().map(|()| result)
            }
        }
    }

    /// Gives the nanoseconds of each transaction.
    fn repeat(&self, db: &Connection, mut random: i64) -> Vec<u128> {
        let mut times = Vec::new();
        while let Some(started) = Some(Instant::now()).filter(|now| *now < self.until) {
            random = random * 48271 % 0x7fff_ffff;
            match self.call(db, random) {
                Ok((attempt, total)) if self.is_guess => println!("{attempt} {total}"),
                Ok(_) => times.push(started.elapsed().as_nanos()),
                Err(error) if error.is_busy() => {}
                Err(error) => {
                    println!("{}", error.code());
                    if !matches!(&error, Error::Volume(error) if !error.is_fatal()) {
                        // `exit` stops the buffering, and would then cut another thread's line short.
                        let _output = std::io::stdout().lock();
                        std::process::exit(error.code().exit_code().into());
                    }
                }
            }
        }
        times
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let volume = Volume::open_in_enclave()?;
    let open = |_| tallyguard_sqlite::open(volume.pipelined(), "db");
    let connections: Vec<_> = (0..64).map(open).collect::<Result<_, _>>()?;
    connections[0].execute_batch(&std::env::args().nth(1).unwrap_or_default())?;
    println!("{}", std::process::id());
    for line in std::io::stdin().lines() {
        let line = line?;
        let [style, kind, callers, ms, keys, _] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("a line has six parts".into());
        };
        let (is_guess, keys_or_budget, callers) =
            (kind == "guess", keys.parse()?, callers.parse()?);
        let until = Instant::now() + Duration::from_millis(ms.parse()?);
        let work = &Work { style, is_guess, until, keys_or_budget };
        let times: Vec<_> = std::thread::scope(|scope| {
            let callers = connections.iter().take(callers).zip(1..);
            let threads: Vec<_> = callers
                .map(|(db, seed)| scope.spawn(move || work.repeat(db, seed * 7919)))
                .collect();
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("no caller panics"))
                .collect()
        });
        print!("{}", number(&connections[0], "SELECT sum(n) FROM items", [])?);
        times.iter().for_each(|time| print!(" {time}"));
        println!();
    }
    Ok(())
}
