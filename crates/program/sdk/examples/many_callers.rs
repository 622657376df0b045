//! Many callers that share one volume, as `bindings/callers/README.md` describes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_sdk::{Committed, Error, KeyRange, Pending, Transaction, Volume, blocking};

const ACCOUNTS: u64 = 4;

struct Work {
    volume: Volume,
    is_guess: bool,
    until: Instant,
    keys_or_budget: u64,
    size: usize,
}

struct Caller {
    random: u64,
    started: Instant,
    nanoseconds: Vec<u128>,
}

/// The attempt's number, and the accounts' total.
type Call = Pending<Committed<(i64, i64)>>;

fn number(value: &[u8]) -> i64 {
    value.first_chunk().map_or(0, |bytes| i64::from_le_bytes(*bytes))
}

impl Work {
    fn add(&self, tx: &mut Transaction, key: &str, amount: i64) -> Result<i64, Error> {
        let mut value = tx.get(key).map_or_else(|| vec![0; self.size], <[u8]>::to_vec);
        let sum = number(&value) + amount;
        value[..8].copy_from_slice(&sum.to_le_bytes());
        tx.put(key, value).map(|()| sum)
    }

    fn guess(&self, tx: &mut Transaction, random: u64) -> Result<(i64, i64), Error> {
        let may_guess = tx.get("spent").map_or(0, number) < self.keys_or_budget as i64;
        let attempt = if may_guess { self.add(tx, "spent", 1)? } else { 0 };
        self.add(tx, &(random % ACCOUNTS).to_string(), -7)?;
        self.add(tx, &(random / ACCOUNTS % ACCOUNTS).to_string(), 7)?;
        Ok((attempt, (0..ACCOUNTS).filter_map(|it| tx.get(it.to_string())).map(number).sum()))
    }

    fn start(&self, caller: &mut Caller) -> Option<Call> {
        caller.random = caller.random * 48271 % 0x7fff_ffff;
        caller.started = Instant::now();
        (caller.started < self.until).then(|| {
            self.volume.transact(|tx| match self.is_guess {
                true => self.guess(tx, caller.random),
                false => {
                    Ok((self.add(tx, &(caller.random % self.keys_or_budget).to_string(), 1)?, 0))
                }
            })
        })
    }

    fn finish(&self, caller: &mut Caller, call: Call) {
        match call.wait() {
            Ok(Committed { value: (attempt, total), .. }) if self.is_guess => {
                println!("{attempt} {total}");
            }
            Ok(_) => caller.nanoseconds.push(caller.started.elapsed().as_nanos()),
            Err(error) => {
                println!("{}", error.code());
                if error.is_fatal() {
                    // `exit` stops the buffering, and would then cut another thread's line short.
                    let _output = std::io::stdout().lock();
                    std::process::exit(error.code().exit_code().into());
                }
            }
        }
    }

    fn on_threads(&self, callers: &mut [Caller]) {
        std::thread::scope(|scope| {
            for caller in callers {
                scope.spawn(|| {
                    while let Some(call) = self.start(caller) {
                        self.finish(caller, call);
                    }
                });
            }
        });
    }

    fn in_one_loop(&self, callers: &mut [Caller]) {
        let mut in_flight: VecDeque<_> =
            callers.iter_mut().filter_map(|it| Some((self.start(it)?, it))).collect();
        while let Some((call, caller)) = in_flight.pop_front() {
            self.finish(caller, call);
            in_flight.extend(self.start(caller).map(|call| (call, caller)));
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let volume = blocking::Volume::open_in_enclave()?.pipelined().clone();
    println!("{}", std::process::id());
    for line in std::io::stdin().lines() {
        let line = line?;
        let [style, kind, callers, ms, keys, size] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("a line has six parts".into());
        };
        let started = Instant::now();
        let work = Work {
            volume: volume.clone(),
            is_guess: kind == "guess",
            until: started + Duration::from_millis(ms.parse()?),
            keys_or_budget: keys.parse()?,
            size: size.parse()?,
        };
        let caller = |seed: u64| Caller { random: seed * 7919, started, nanoseconds: Vec::new() };
        let mut callers: Vec<_> = (1..=callers.parse()?).map(caller).collect();
        match style {
            "threads" => work.on_threads(&mut callers),
            _ => work.in_one_loop(&mut callers),
        }
        let values = volume.scan_whole(KeyRange::default()).wait()?;
        print!("{}", values.iter().map(|(_, value)| number(value)).sum::<i64>());
        callers.iter().flat_map(|it| &it.nanoseconds).for_each(|time| print!(" {time}"));
        println!();
    }
    Ok(())
}
