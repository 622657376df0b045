//! A volume that is larger than memory: its load, updates, reads, scan, boots and takeovers.
//!
//! Every answer is checked by arithmetic, so that the process's memory is the volume's.

use crate::show;
use crate::site::Site;
use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tallyguard_bench::waits::Waits;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::{Error, KeyRange, StandbyState, Volume as Pipelined};

const KEY_BYTES: usize = 16;
const BATCH_BYTES: usize = 116_000;
const BATCHES_IN_FLIGHT: usize = 4;
const READERS: u64 = 32;
const READ_TIME: Duration = Duration::from_secs(5);
/// A prime. Update `n` goes to the key `n` times this, so each round of updates meets every key once.
const STRIDE: u64 = 2_654_435_761;

struct Records {
    count: u64,
    value_bytes: usize,
    updates: AtomicU64,
}

impl Records {
    fn key(number: u64) -> [u8; KEY_BYTES] {
        u128::from(number).to_be_bytes()
    }

    fn number_of(&self, update: u64) -> u64 {
        (u128::from(update) * u128::from(STRIDE) % u128::from(self.count)) as u64
    }

    /// It repeats the key's number, and one more than the number of the update that wrote it.
    fn value(&self, number: u64, update: Option<u64>) -> Vec<u8> {
        let facts = [number, update.map_or(0, |it| it + 1)].map(u64::to_le_bytes);
        let mut value = facts.as_flattened().repeat(self.value_bytes.div_ceil(16));
        value.truncate(self.value_bytes);
        value
    }

    /// The value of the key that update `first` of the first round goes to.
    fn latest(&self, first: u64) -> Vec<u8> {
        let later = self.updates.load(Relaxed).checked_sub(first + 1);
        self.value(self.number_of(first), later.map(|it| first + it / self.count * self.count))
    }

    fn bytes(&self, records: u64) -> f64 {
        (records * (KEY_BYTES + self.value_bytes) as u64) as f64
    }

    /// Returns each batch's wait.
    fn write(
        &self,
        volume: &Pipelined,
        writes: impl Iterator<Item = (u64, Option<u64>)>,
    ) -> Result<Waits> {
        let (mut writes, mut waits, mut in_flight) =
            (writes.peekable(), Waits::default(), VecDeque::new());
        let batch = BATCH_BYTES.div_ceil(KEY_BYTES + self.value_bytes);
        while writes.peek().is_some() || !in_flight.is_empty() {
            if writes.peek().is_some() && in_flight.len() < BATCHES_IN_FLIGHT {
                let start = Instant::now();
                let pending = volume.transact(|tx| -> Result<(), Error> {
                    let mut batch = writes.by_ref().take(batch);
                    batch.try_for_each(|(at, update)| tx.put(Self::key(at), self.value(at, update)))
                });
                in_flight.push_back((start, pending));
            } else if let Some((start, pending)) = in_flight.pop_front() {
                pending.wait()?;
                waits.record(start.elapsed());
            }
        }
        Ok(waits)
    }

    fn update(&self, volume: &Pipelined, count: u64) -> Result<Waits> {
        let first = self.updates.fetch_add(count, Relaxed);
        self.write(volume, (first..first + count).map(|it| (self.number_of(it), Some(it))))
    }

    /// Each tenfold range of keys, from the hottest ten up, gets the same share of the reads.
    fn read(&self, volume: &Volume, seed: u64) -> Result<Waits> {
        let (mut rng, mut waits) = (StdRng::seed_from_u64(seed), Waits::default());
        let end = Instant::now() + READ_TIME;
        while let start = Instant::now()
            && start < end
        {
            let rank = (self.count as f64).powf(rng.random()) as u64 - 1;
            let first = (rank * 7919) % self.count;
            let found = volume.get(Self::key(self.number_of(first)))?;
            waits.record(start.elapsed());
            ensure!(found == Some(self.latest(first)), "a read is wrong");
        }
        Ok(waits)
    }

    fn scan(&self, volume: &Volume) -> Result<()> {
        let updates = self.updates.load(Relaxed);
        volume.read(|view| {
            let (mut cursor, mut updated) = (view.cursor(KeyRange::prefix("")), 0);
            for number in 0..self.count {
                let (key, value) = cursor.next()?.expect("a key is missing");
                let update = u64::from_le_bytes(value[8..16].try_into()?).checked_sub(1);
                let is_last = |it| self.number_of(it) == number && it + self.count >= updates;
                ensure!(key == Self::key(number) && value == self.value(number, update));
                ensure!(update.is_none_or(is_last), "key {number} is stale");
                updated += u64::from(update.is_some());
            }
            ensure!(cursor.next()?.is_none() && updated == updates.min(self.count));
            Ok(())
        })?
    }
}

fn number_in(file: &str, name: &str) -> Result<f64> {
    let text = std::fs::read_to_string(file)?;
    let line = text.lines().find_map(|line| line.strip_prefix(name));
    Ok(line.and_then(|it| it.split_whitespace().next()).unwrap_or_default().parse()?)
}

/// Prints what `work` took, which handles so many `records`.
fn measure(
    (site, name, all): (&Site, &str, &Records),
    what: &str,
    records: u64,
    work: impl FnOnce() -> Result<Waits>,
) -> Result<()> {
    std::fs::write("/proc/self/clear_refs", "5")?;
    let written = || number_in("/proc/self/io", "wchar:");
    let (before, start, is_done) = (written()?, Instant::now(), AtomicBool::new(false));
    let (waits, seconds, most_disk) = std::thread::scope(|scope| {
        let sample = || {
            std::thread::sleep(Duration::from_millis(50));
            (!is_done.load(Relaxed)).then(|| site.bytes(name).unwrap_or(0))
        };
        let sampler = scope.spawn(move || std::iter::from_fn(sample).max().unwrap_or(0));
        let (waits, seconds) = (work(), start.elapsed().as_secs_f64());
        is_done.store(true, Relaxed);
        (waits, seconds, sampler.join().expect("it only lists files"))
    });
    let waits = waits?;
    let records = if records == 0 { waits.count() } else { records };
    println!(
        "{what}: {:.0}/s for {seconds:.1} s, memory {:.0} MiB, disk x{:.2}, written x{:.1}",
        records as f64 / seconds,
        number_in("/proc/self/status", "VmHWM:")? / 1024.0,
        most_disk as f64 / all.bytes(all.count),
        (written()? - before) / all.bytes(records),
    );
    if waits.count() > 0 {
        show("  waits", &waits);
    }
    Ok(())
}

/// `size` is the volume's MB, and perhaps a dash and the length of its values.
pub fn run(site: &Site, name: &str, size: &str) -> Result<()> {
    let (megabytes, value_bytes) = size.split_once('-').unwrap_or((size, "100"));
    let value_bytes: usize = value_bytes.parse()?;
    let count = megabytes.parse::<u64>()? * 1_000_000 / (KEY_BYTES + value_bytes) as u64;
    let records = Records { count, value_bytes, updates: AtomicU64::new(0) };
    let (volume, place) = (site.open(name)?, (site, name, &records));
    println!("{name}");
    measure(place, "load", count, || {
        records.write(volume.pipelined(), (0..count).map(|it| (it, None)))
    })?;
    // The other runs merge into the oldest at two fifths of its size, so this is over one whole round of merges.
    let updates = count * 4 / 5;
    measure(place, "updates", updates, || records.update(volume.pipelined(), updates))?;
    measure(place, "uneven reads", 0, || {
        std::thread::scope(|scope| {
            let (records, volume, mut all) = (&records, &volume, Waits::default());
            let start = |seed| scope.spawn(move || records.read(volume, seed));
            for reader in Vec::from_iter((0..READERS).map(start)) {
                all.merge(&reader.join().expect("no reader panics")?);
            }
            Ok(all)
        })
    })?;
    measure(place, "scan", count, || records.scan(&volume).map(|()| Waits::default()))?;
    volume.close()?;
    let owner = boot(site, name)?.pipelined().clone();
    take_over(site, name, &records, owner)?;
    let volume = site.open(name)?;
    records.read(&volume, READERS)?;
    Ok(volume.destroy()?)
}

fn boot(site: &Site, name: &str) -> Result<Volume> {
    println!("{} files", site.files(name)?.len());
    let reading = site.read_cold(name)?.as_secs_f64();
    let timed = |checks_later| -> Result<(Volume, f64)> {
        let enclave = site.enclave_that(name, checks_later)?;
        site.evict(name)?;
        let start = Instant::now();
        Ok((site.open_in(enclave)?, start.elapsed().as_secs_f64()))
    };
    let (_, unchecked) = timed(true)?;
    let (volume, checked) = timed(false)?;
    println!(
        "cold boot: {checked:.2} s, or {unchecked:.2} s checking later; reading takes {reading:.2} s"
    );
    Ok(volume)
}

/// Each owner writes until just before its standby is promoted.
fn take_over(site: &Site, name: &str, records: &Records, mut owner: Pipelined) -> Result<()> {
    let mut times = Vec::new();
    for round in 1..=5 {
        let standby = site.standby(name)?;
        let (control, is_done) = (standby.control(), AtomicBool::new(false));
        while control.state() == StandbyState::Loading {
            std::thread::sleep(Duration::from_millis(10));
        }
        owner = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    control.keep_up();
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
            let updated = records.update(&owner, round * 37_000_000 / records.bytes(1) as u64);
            let start = Instant::now();
            control.promote(owner.epoch());
            let successor = pollster::block_on(standby.open());
            times.push(start.elapsed().as_millis());
            is_done.store(true, Relaxed);
            updated.and(successor.map_err(anyhow::Error::from))
        })?;
    }
    println!("takeovers from an owner that has just written flat out: {times:?} ms");
    Ok(())
}
