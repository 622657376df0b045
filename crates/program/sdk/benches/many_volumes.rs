//! What a volume costs in memory, and a write in CPU, with 20,000 volumes on one thread.
//!
//! `cargo bench -p tallyguard-sdk`. The disks keep nothing, and the mesh's time is not counted.

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::MemoryCell;
use tallyguard_sdk::{Completion, Disk, DiskOp, DiskReply, Inbox, Link, Options, Pending, Volume};

const VOLUMES: usize = 20_000;
const KEYS: u64 = 64;
const CALLS: usize = 1_000_000;
/// How many calls are made before the first of them is answered.
const IN_FLIGHT: usize = 200;

#[derive(Default)]
struct Queues {
    disk: Vec<(bool, Completion)>,
    envelopes: Vec<(Inbox, Kind, Vec<u8>)>,
}

#[derive(Clone, Default)]
struct Host {
    queues: Arc<Mutex<Queues>>,
    inbox: Option<Inbox>,
}

impl Disk for Host {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.queues.lock().unwrap().disk.push((matches!(op, DiskOp::List { .. }), done));
    }

    fn read_block(&self, _: FileName, _: u32, _: u32, _: Hash) -> std::io::Result<Vec<u8>> {
        unreachable!("the volume is too small to spill")
    }
}

impl Link for Host {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox = Some(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let sent = (self.inbox.clone().unwrap(), envelope.kind, envelope.body.to_vec());
        self.queues.lock().unwrap().envelopes.push(sent);
    }

    fn request_tick(&self) {}
}

struct Bench {
    host: Host,
    cell: MemoryCell,
    mesh_time: Duration,
}

impl Bench {
    /// Answers all that the volumes ask, until they ask no more.
    fn settle(&mut self) {
        loop {
            let Queues { disk, envelopes } = std::mem::take(&mut *self.host.queues.lock().unwrap());
            if disk.is_empty() && envelopes.is_empty() {
                return;
            }
            for (list, done) in disk {
                done.finish(Ok(if list { DiskReply::Files(Vec::new()) } else { DiskReply::Done }));
            }
            let start = Instant::now();
            let answer = |(_, kind, body): &(_, Kind, Vec<u8>)| {
                self.cell.answer(envelope(*kind, body)).unwrap()
            };
            let answers: Vec<_> = envelopes.iter().map(answer).collect();
            self.mesh_time += start.elapsed();
            for ((inbox, ..), (kind, body)) in envelopes.iter().zip(&answers) {
                inbox.receive(envelope(*kind, body));
            }
        }
    }

    fn open(&mut self, testbed: &Testbed, name: usize) -> Volume {
        let credentials = testbed.launch_program(&self.cell.charter, &name.to_string());
        let (disk, link) = (self.host.clone(), self.host.clone());
        let mut opening = pin!(Volume::open(credentials, disk, link, Options::default()));
        assert!(poll(opening.as_mut()).is_pending());
        self.settle();
        let Poll::Ready(opened) = poll(opening) else { panic!("the boot is stuck") };
        opened.unwrap()
    }

    /// The SDK's microseconds for each of `count` calls.
    fn time<T>(&mut self, count: usize, mut call: impl FnMut(usize) -> Pending<T>) -> f64 {
        self.mesh_time = Duration::ZERO;
        let start = Instant::now();
        for first in (0..count).step_by(IN_FLIGHT) {
            let started = |number| {
                let mut call = call(number);
                assert!(poll(Pin::new(&mut call)).is_pending());
                call
            };
            let calls: Vec<_> = (first..first + IN_FLIGHT).map(started).collect();
            self.settle();
            for mut call in calls {
                assert!(matches!(poll(Pin::new(&mut call)), Poll::Ready(Ok(_))));
            }
        }
        (start.elapsed() - self.mesh_time).as_secs_f64() * 1e6 / count as f64
    }
}

fn envelope(kind: Kind, body: &[u8]) -> Envelope<'_> {
    Envelope { kind, route: Route([0; 8]), tag: 0, body }
}

fn poll<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

fn main() {
    let (testbed, mut rng) = (Testbed::new(1), StdRng::seed_from_u64(1));
    let cell = MemoryCell::new(&testbed);
    let mut bench = Bench { host: Host::default(), cell, mesh_time: Duration::ZERO };
    let before = resident_kib();
    let each = || (resident_kib() - before) / VOLUMES as f64;

    let volumes: Vec<Volume> = (0..VOLUMES).map(|name| bench.open(&testbed, name)).collect();
    println!("an open, empty volume: {:.1} KiB", each());
    bench.time(VOLUMES, |at| volumes[at].put("k", "v"));
    println!("idle after one write: {:.1} KiB", each());

    let value = |rng: &mut StdRng| &[7; 256][..rng.random_range(32..=256)];
    bench.time(VOLUMES, |at| {
        volumes[at]
            .transact(|tx| (0..KEYS).try_for_each(|key| tx.put(key.to_be_bytes(), value(&mut rng))))
    });
    // Few volumes stay in the processor's cache, and all of them do not.
    for among in [IN_FLIGHT, VOLUMES] {
        let draw = |rng: &mut StdRng| {
            (&volumes[rng.random_range(0..among)], rng.random_range(0..KEYS).to_be_bytes())
        };
        let write = bench.time(CALLS, |_| {
            let (volume, key) = draw(&mut rng);
            volume.put(key, value(&mut rng))
        });
        let read = bench.time(CALLS, |_| {
            let (volume, key) = draw(&mut rng);
            volume.get(key)
        });
        println!("spread evenly over {among} volumes: a write {write:.2} µs, a read {read:.2} µs");
    }
    println!("idle with {KEYS} values of 32 to 256 bytes (9.5 KiB): {:.1} KiB", each());
}
