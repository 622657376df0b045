//! What the stores' cores spend on a write and on a copy: 498 stores and 10,000 volumes on one thread, at
//! 100,000 writes a second of the fleet's own clock. It leaves out sockets, encryption, real disks and the owners.

#[allow(dead_code)]
#[path = "../tests/stores/pen.rs"]
mod pen;

use pen::Pen;
use std::time::{Duration, Instant};
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_layout::Needs;
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_store_core::testbed::{FleetDelays, FleetOutput, StoreFleet};
use tallyguard_store_core::{CoreSettings, LinkNumber};

const GROUPS: usize = 83;
const VOLUMES: usize = 10_000;
const WRITES: usize = 1_200_000;
const WRITE_INTERVAL: Duration = Duration::from_micros(10);
const EPOCH: u64 = 100;

struct BenchOwner {
    pen: Pen,
    /// Each store of its group, and whether that is a home.
    links: Vec<(usize, LinkNumber, bool)>,
}

struct BenchFleet {
    fleet: StoreFleet,
    records: std::collections::HashMap<VolumeId, Record>,
    receipts: usize,
}

impl BenchFleet {
    fn run_until(&mut self, now: Duration) {
        self.fleet.run_until(now);
        while let Some(output) = self.fleet.next_output() {
            match output {
                FleetOutput::Answer { message, .. } => {
                    self.receipts += usize::from(matches!(message, FromStore::Receipt { .. }));
                }
                FleetOutput::ReadHead { store, volume, ticket } => {
                    let (volume, head) = (volume.id(), ReadHead::Live(self.records[&volume.id()]));
                    self.fleet.give_reading(now, store, HeadReading { volume, ticket, head });
                }
                FleetOutput::Closed { .. } => panic!("a store has refused an owner"),
            }
        }
    }
}

fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

fn main() {
    let (bed, mut now) = (Testbed::new(1), Duration::ZERO);
    let (cell, resident) = (bed.paper_cell().charter, resident_kib());
    let delays = FleetDelays { sync: Duration::from_micros(200), ..FleetDelays::default() };
    let mut stores =
        BenchFleet { fleet: StoreFleet::new(delays, 1), records: Default::default(), receipts: 0 };
    let machines = Vec::from_iter((0..6 * GROUPS as u64).map(|it| bed.launch_store(&cell, it)));
    for store in &machines {
        let (machine, authority) = (store.identity().machine, bed.authority.clone());
        stores.fleet.add(
            now,
            CoreSettings {
                machine,
                authority,
                capacity: u64::MAX,
                seed: 1,
                periods: Default::default(),
            },
        );
    }
    let launch = |number: usize| {
        let members = 6 * (number % GROUPS)..6 * (number % GROUPS + 1);
        let group = bed.group(1, &Vec::from_iter(members.clone().map(|it| it as u64)));
        let token =
            bed.launch_with_copies(&cell, members.start as u64, &number.to_string(), &group).token;
        let peer = LinkPeer::attest(&token, &machines[members.start]).unwrap();
        let LinkPeer::Program(program) = &peer else { unreachable!("it is a program") };
        let (volume, owner) = (&program.volume, Some(program.launch));
        stores
            .records
            .insert(volume.id(), Record { counter: EPOCH, epoch: EPOCH, owner, ..Record::UNBORN });
        let link = |store: usize| {
            let link = stores.fleet.connect(now, store, peer.clone()).unwrap();
            stores.fleet.request(now, store, link, ToStore::Claimed { epoch: EPOCH });
            (store, link, volume.homes().contains(&machines[store].identity().machine))
        };
        let mut pen =
            Pen::new(volume.id(), volume.group_id(), EPOCH, Digest::EMPTY, &Needs::default());
        pen.piece_length = usize::MAX / 2;
        BenchOwner { pen, links: members.map(link).collect() }
    };
    let mut owners = Vec::from_iter((0..VOLUMES).map(launch));
    now += Duration::from_millis(100);
    stores.run_until(now);

    let (mut writing, mut beating, mut beats) = (Duration::ZERO, Duration::ZERO, 0);
    for write in 0..WRITES {
        now += WRITE_INTERVAL;
        let owner = &mut owners[write * 7919 % VOLUMES];
        let piece = owner.pen.record(256).remove(0);
        let started = Instant::now();
        for &(store, link, _) in owner.links.iter().filter(|it| it.2) {
            stores.fleet.request(now, store, link, ToStore::Append(piece.clone()));
        }
        stores.run_until(now);
        writing += started.elapsed();

        // Each volume beats four times a second, and its previous write has long been acked.
        if write % 5 < 2 {
            let (beater, started) = (&owners[beats * 7907 % VOLUMES], Instant::now());
            for &(store, link, _) in &beater.links {
                stores.fleet.request(now, store, link, ToStore::Beat { acked: beater.pen.acked });
            }
            (beating, beats) = (beating + started.elapsed(), beats + 1);
        }
        let earlier = &mut owners[write.saturating_sub(300) * 7919 % VOLUMES].pen;
        earlier.acked = Some(earlier.digest).filter(|_| write >= 300);
    }
    stores.run_until(now + Duration::from_millis(10));
    assert_eq!(stores.receipts, 3 * WRITES);
    let shelved: u64 = (0..machines.len()).map(|it| stores.fleet.shelf(it).bytes()).sum();
    println!(
        "{} MiB resident, of which the files are {} MiB",
        (resident_kib() - resident) >> 10,
        shelved >> 20
    );
    println!("{:.2} µs for a beat to six stores", beating.as_secs_f64() * 1e6 / beats as f64);
    println!("{:.2} µs for a write to three stores", writing.as_secs_f64() * 1e6 / WRITES as f64);
}
