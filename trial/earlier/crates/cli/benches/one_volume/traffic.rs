//! Writes to random keys, and the record that a later boot is checked against.

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_bench::waits::Waits;
use tallyguard_sdk::Pending;
use tallyguard_sdk::blocking::Volume;

pub struct AckedWrites {
    /// The number of each key's last write, which its value repeats. Zero for none.
    last: Vec<u64>,
    value_bytes: usize,
    writes: u64,
    rng: StdRng,
}

impl AckedWrites {
    pub fn new(keys: usize, value_bytes: usize) -> Self {
        Self { last: vec![0; keys], value_bytes, writes: 0, rng: StdRng::seed_from_u64(1) }
    }

    fn value(&self, write: u64) -> Vec<u8> {
        write.to_le_bytes().repeat(self.value_bytes / size_of::<u64>())
    }

    fn put(&mut self, volume: &Volume, key: Option<usize>) -> Pending<u64> {
        let key = key.unwrap_or_else(|| self.rng.random_range(0..self.last.len()));
        self.writes += 1;
        self.last[key] = self.writes;
        volume.pipelined().put(Self::key(key), self.value(self.writes))
    }

    /// Scattered, so that keys are not written in their order.
    fn key(number: usize) -> [u8; 8] {
        (number as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes()
    }

    pub fn fill(&mut self, volume: &Volume) -> Result<()> {
        self.pour(volume, (0..self.last.len()).map(Some))
    }

    pub fn rush(&mut self, volume: &Volume, writes: usize) -> Result<()> {
        self.pour(volume, std::iter::repeat_n(None, writes))
    }

    /// Writes as fast as the volume goes, with 4 MiB in flight.
    fn pour(&mut self, volume: &Volume, keys: impl Iterator<Item = Option<usize>>) -> Result<()> {
        let mut in_flight = VecDeque::new();
        for key in keys {
            in_flight.push_back(self.put(volume, key));
            if in_flight.len() * self.value_bytes > 4 << 20 {
                in_flight.pop_front().map(Pending::wait).transpose()?;
            }
        }
        in_flight.into_iter().try_for_each(|put| Ok(put.wait().map(drop)?))
    }

    /// Open loop, with Poisson arrivals. A wait runs from the intended time of the write.
    pub fn offer(&mut self, volume: &Volume, per_second: usize, seconds: u64) -> Result<Waits> {
        std::thread::scope(|threads| {
            let (sent, in_flight) = std::sync::mpsc::channel::<(Instant, Pending<u64>)>();
            let collector = threads.spawn(|| {
                let (mut waits, mut last) = (Waits::default(), 0);
                for (due, put) in in_flight {
                    let counter = put.wait()?;
                    waits.record(due.elapsed());
                    ensure!(counter > std::mem::replace(&mut last, counter), "a counter fell");
                }
                Ok(waits)
            });
            let mut due = Instant::now();
            let end = due + Duration::from_secs(seconds);
            while due < end && sent.send((due, self.put(volume, None))).is_ok() {
                let gap = -(1.0 - self.rng.random::<f64>()).ln() / per_second as f64;
                due += Duration::from_secs_f64(gap);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
            }
            drop(sent);
            collector.join().expect("the collector does not panic")
        })
    }

    /// Checks that the volume holds exactly what was written.
    pub fn check(&self, volume: &Volume) -> Result<()> {
        let exact = volume.read(|view| {
            let written = self.last.iter().enumerate().filter(|(_, write)| **write > 0);
            let holds = |(key, write): (usize, &u64)| {
                view.get(Self::key(key)) == Some(&self.value(*write)[..])
            };
            view.scan("").count() == written.clone().count() && written.clone().all(holds)
        })?;
        ensure!(exact, "the volume does not hold what was written");
        Ok(())
    }
}
