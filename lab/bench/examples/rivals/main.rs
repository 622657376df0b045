//! One large volume beside plain SQLite and redb, on the same work and with the same cache.
//!
//! `cargo run --release -p tallyguard-bench --features rivals --example rivals -- ENGINE MB VALUE_BYTES`
//!
//! The engine is `kv`, `sql`, `sqlite` or `redb`. Files go under `TMPDIR`, and every commit is synced. The mesh is
//! in memory, so that only the storage is timed. Every answer is checked. `read` is the first 2 s of reads, from a
//! cold cache, and `read-on` the next 2 s.

mod engines;

use anyhow::{Context, Result, bail, ensure};
use engines::{Engine, Plain, Redb, SealedKeys, SealedSql};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use std::io::Write;
use std::time::{Duration, Instant};

const BATCH_BYTES: usize = 116_000;
/// With a sync for each small batch, a B-tree would take many minutes to load 10 GB.
const LOAD_BATCH_BYTES: usize = 2_000_000;
const READERS: u64 = 8;
const READS_AT_ONCE: usize = 32;
const PHASE: Duration = Duration::from_secs(2);
/// A prime. Step `n` goes to the key `n` times this, so steps meet every key once, far from the last.
const STRIDE: u64 = 2_654_435_761;

/// A value starts with its key and its version, and is filled out with bytes that are not zeros.
fn value_of(key: u64, version: u8, length: usize) -> Vec<u8> {
    let mut value = vec![key as u8 | 1; length];
    value[..8].copy_from_slice(&key.to_le_bytes());
    value[8] = version;
    value
}

fn main() -> Result<()> {
    let [_, name, megabytes, length] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give an engine, the volume's MB, and the length of a value")
    };
    let (dir, length): (_, usize) = (tempfile::tempdir()?, length.parse()?);
    let count = (megabytes.parse::<usize>()? * 1_000_000 / (length + 8)) as u64;
    print!("{name} {megabytes} MB {length} B:");
    match name.as_str() {
        "kv" => run(&SealedKeys::open(dir.path())?, count, length),
        "sql" => run(&SealedSql::open(dir.path())?, count, length),
        "sqlite" => run(&Plain::open(dir.path())?, count, length),
        "redb" => run(&Redb::open(dir.path())?, count, length),
        _ => bail!("there is no engine called {name:?}"),
    }?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.split("VmHWM:").nth(1).and_then(|it| it.split_whitespace().next());
    println!(" {} MiB", peak.context("no peak of memory")?.parse::<u64>()? >> 10);
    Ok(())
}

/// Prints how many records a second `work` has gone through.
fn time(what: &str, work: impl FnOnce(Instant) -> Result<u64>) -> Result<u64> {
    let start = Instant::now();
    let records = work(start)?;
    print!(" {what} {:.0}", records as f64 / start.elapsed().as_secs_f64());
    std::io::stdout().flush()?;
    Ok(records)
}

fn run(engine: &impl Engine, count: u64, length: usize) -> Result<()> {
    let write = |bytes: usize, goes_on: &dyn Fn() -> bool, key: &dyn Fn(u64) -> u64, version| {
        let (batch, mut done) = ((bytes / length).max(1) as u64, 0);
        let mut batches =
            (0..count).step_by(batch as usize).take_while(|_| goes_on()).map(|first| {
                done = count.min(first + batch);
                Vec::from_iter(
                    (first..done).map(key).map(|key| (key, value_of(key, version, length))),
                )
            });
        engine.write(&mut batches).map(|()| done)
    };
    let spread = |step| step * STRIDE % count;
    time("load", |_| write(LOAD_BATCH_BYTES, &|| true, &|key| key, 0))?;
    let updated =
        time("update", |start| write(BATCH_BYTES, &|| start.elapsed() < 2 * PHASE, &spread, 1))?;
    let read_from = |start: Instant, first_seed: u64| {
        let read = |seed| {
            let (mut random, mut done) = (SmallRng::seed_from_u64(first_seed + seed), 0);
            let (mut reader, ranks) = (engine.reader()?, Zipf::new(count as f64, 0.99)?);
            // The hot keys are not those that were updated last.
            let step_of = |rank: f64| (rank as u64 - 1) * STRIDE % count;
            while start.elapsed() < PHASE {
                let steps = [(); READS_AT_ONCE].map(|()| step_of(random.sample(ranks)));
                let mut right =
                    steps.iter().map(|it| value_of(spread(*it), (*it < updated).into(), length));
                reader(&steps.map(spread), &mut |value| {
                    assert!(right.next().is_some_and(|right| right == value), "a wrong value");
                    done += 1;
                })?;
            }
            anyhow::Ok(done)
        };
        std::thread::scope(|scope| {
            let readers = Vec::from_iter((0..READERS).map(|seed| scope.spawn(move || read(seed))));
            readers.into_iter().map(|it| it.join().expect("a reader failed")).sum()
        })
    };
    time("read", |start| read_from(start, 0))?;
    time("read-on", |start| read_from(start, READERS))?;
    time("scan", |_| {
        let (mut keys, mut newer) = (0..count, 0);
        engine.scan(&mut |value| {
            assert!(
                value.len() == length
                    && keys.next().is_some_and(|key| value[..8] == key.to_le_bytes())
            );
            newer += u64::from(value[8]);
        })?;
        ensure!(keys.is_empty() && newer == updated, "the scan missed a write");
        Ok(count)
    })
    .map(drop)
}
