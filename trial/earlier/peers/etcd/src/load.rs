//! Open-loop Poisson writes over skewed keys, each a compare-and-set of a volume's record.
//!
//! A key has one compare-and-set in flight. Writes that arrive meanwhile share the next one, just
//! as a Tallyguard program's share an advance, so a hot key does not hold etcd back.

use crate::cluster::Cluster;
use crate::rpc::{Client, Swap};
use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_distr::{Exp, Zipf};
use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const KEYS: usize = 40_000;
const ZIPF: f64 = 0.8;
/// A counter, a digest and an owner.
const RECORD_BYTES: usize = 8 + 32 + 16;
const WARM_UP: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(10);

/// How writes become transactions. A transaction takes what is waiting, with no timer.
#[derive(Debug, Clone, Copy)]
pub struct Packing {
    pub keys_a_transaction: usize,
    pub transactions_in_flight: usize,
}

pub struct Measured {
    /// In microseconds, from each write's intended start. A write that timed out counts as that.
    pub waits: Histogram<u64>,
    pub timed_out: u64,
    /// Compare-and-sets that were completed in the measured time, and the CPU that it took.
    pub swaps: u64,
    pub cpu: Duration,
}

#[derive(Default)]
struct Key {
    revision: i64,
    value: Vec<u8>,
    /// When each write that no transaction has taken yet was meant to start.
    waiting: Vec<Instant>,
    in_flight: bool,
}

struct Finished {
    keys: Vec<(usize, Vec<Instant>)>,
    revision: Result<Option<i64>>,
    at: Instant,
}

pub struct Load {
    runtime: Handle,
    clients: Vec<Client>,
    packing: Packing,
    rng: SmallRng,
    keys: Vec<Key>,
    by_rank: Vec<usize>,
    ready: VecDeque<usize>,
    in_flight: usize,
    finished: (Sender<Finished>, Receiver<Finished>),
}

fn name(key: usize) -> Vec<u8> {
    (key as u128).to_be_bytes().to_vec()
}

impl Load {
    /// Creates every key, as a fleet's boots would.
    pub fn new(runtime: Handle, clients: Vec<Client>, packing: Packing, seed: u64) -> Result<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut by_rank = Vec::from_iter(0..KEYS);
        by_rank.shuffle(&mut rng);
        let mut load = Self {
            runtime,
            clients,
            packing: Packing { keys_a_transaction: 128, transactions_in_flight: 8 },
            rng,
            keys: (0..KEYS).map(|_| Key::default()).collect(),
            by_rank,
            ready: (0..KEYS).collect(),
            in_flight: 0,
            finished: channel(),
        };
        load.drain(|_| {})?;
        Ok(Self { packing, ..load })
    }

    pub fn run(&mut self, cluster: &Cluster, rate: f64, duration: Duration) -> Result<Measured> {
        let (gaps, ranks) = (Exp::new(rate)?, Zipf::new(KEYS as f64, ZIPF)?);
        let mut next = Instant::now();
        let window = next + WARM_UP..next + WARM_UP + duration;
        let (mut waits, mut timed_out, mut swaps) = (Histogram::<u64>::new(3)?, 0, 0);
        let mut record = |finished: &Finished| {
            swaps += if window.contains(&finished.at) { finished.keys.len() as u64 } else { 0 };
            let starts = finished.keys.iter().flat_map(|(_, starts)| starts);
            for wait in starts.filter(|at| window.contains(at)).map(|&at| finished.at - at) {
                timed_out += u64::from(wait > TIMEOUT);
                waits += wait.min(TIMEOUT).as_micros() as u64;
            }
        };
        let mut cpu = Vec::new();
        for end in [window.start, window.end] {
            while next < end {
                while next <= Instant::now() {
                    let rank = self.rng.sample(ranks) as usize - 1;
                    self.arrive(self.by_rank[rank], next);
                    next += Duration::from_secs_f64(self.rng.sample(gaps));
                }
                self.dispatch();
                self.collect(next.saturating_duration_since(Instant::now()), &mut record)?;
            }
            cpu.push(cluster.cpu()?);
        }
        self.drain(record)?;
        self.verify()?;
        Ok(Measured { waits, timed_out, swaps, cpu: cpu[1] - cpu[0] })
    }

    fn arrive(&mut self, id: usize, at: Instant) {
        let key = &mut self.keys[id];
        if key.waiting.is_empty() && !key.in_flight {
            self.ready.push_back(id);
        }
        key.waiting.push(at);
    }

    fn dispatch(&mut self) {
        while !self.ready.is_empty() && self.in_flight < self.packing.transactions_in_flight {
            let count = self.ready.len().min(self.packing.keys_a_transaction);
            let taken = self.ready.drain(..count).map(|id| {
                let key = &mut self.keys[id];
                key.in_flight = true;
                key.value = self.rng.random::<[u8; RECORD_BYTES]>().to_vec();
                let swap = Swap { key: name(id), revision: key.revision, value: key.value.clone() };
                (swap, (id, std::mem::take(&mut key.waiting)))
            });
            let (swaps, keys) = taken.unzip();
            self.clients.rotate_left(1);
            let (client, finished) = (self.clients[0].clone(), self.finished.0.clone());
            self.in_flight += 1;
            self.runtime.spawn(async move {
                let revision = client.swap(swaps).await;
                let _ = finished.send(Finished { keys, revision, at: Instant::now() });
            });
        }
    }

    /// Takes the transactions that have finished, or waits a while for one. Returns if any had.
    fn collect(&mut self, wait: Duration, mut record: impl FnMut(&Finished)) -> Result<bool> {
        let first = self.finished.1.recv_timeout(wait).ok();
        let any = first.is_some();
        for finished in first.into_iter().chain(self.finished.1.try_iter()) {
            record(&finished);
            self.in_flight -= 1;
            let revision = finished.revision?.context("etcd refused a correct compare-and-set")?;
            for (id, _) in finished.keys {
                let key = &mut self.keys[id];
                ensure!(revision > key.revision, "the revision of key {id} did not rise");
                key.revision = revision;
                key.in_flight = false;
                if !key.waiting.is_empty() {
                    self.ready.push_back(id);
                }
            }
        }
        Ok(any)
    }

    fn drain(&mut self, mut record: impl FnMut(&Finished)) -> Result<()> {
        self.dispatch();
        while self.in_flight > 0 {
            ensure!(self.collect(TIMEOUT, &mut record)?, "etcd has stopped answering");
            self.dispatch();
        }
        Ok(())
    }

    /// Checks that etcd holds exactly what it acked, and that a stale comparison does fail.
    fn verify(&self) -> Result<()> {
        let client = || self.clients[0].clone();
        let stale = Swap { key: name(0), revision: self.keys[0].revision - 1, value: Vec::new() };
        let outcome = self.runtime.block_on(client().swap(vec![stale]))?;
        ensure!(outcome.is_none(), "etcd accepted a stale compare-and-set");
        let stored = self.runtime.block_on(client().read_all())?;
        ensure!(stored.len() == KEYS, "etcd holds {} keys, not {KEYS}", stored.len());
        for (id, (found, key)) in stored.iter().zip(&self.keys).enumerate() {
            let same = (&found.value, found.mod_revision) == (&key.value, key.revision);
            ensure!(same && found.key == name(id), "key {id} is not as it was last acked");
        }
        Ok(())
    }
}
