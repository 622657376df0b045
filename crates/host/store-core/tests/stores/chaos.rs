//! Seeded runs of writes, spills, takeovers and faults. Any store may crash, stall or be cut off. Those of one zone
//! at a time may also lose, put back or damage their disks, and lie to their peers. Odd seeds have spares.
//!
//! `TALLYGUARD_STORE_SEEDS=0..100000` runs more.

use crate::world::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tallyguard_copies::{FilePiece, ToStore};
use tallyguard_protocol::planted::Size;
use tallyguard_store_core::MemoryShelf;

struct ChaosRun {
    world: World,
    random: StdRng,
    owner: TestLaunch,
    /// Owners that may not know that they are fenced.
    fenced: Vec<TestLaunch>,
    /// The write that still lacks its receipts.
    waiting: Option<Vec<FilePiece>>,
    hostile: usize,
    /// So that even small files take long enough to be raced.
    has_slow_links: bool,
    snapshots: Vec<MemoryShelf>,
}

impl ChaosRun {
    fn write(&mut self) {
        let (pen, random) = (self.owner.pen(), &mut self.random);
        let pieces = self.waiting.take().unwrap_or_else(|| {
            let file = match random.random_range(0..10) {
                0 => pen.checkpoint(random.random_range(1..1500)),
                1 => pen.segment(random.random_range(1..1500), random.random_bool(0.4)),
                _ => Vec::new(),
            };
            let record = pen.record(random.random_range(0..600));
            if random.random_bool(0.5) { [file, record] } else { [record, file] }.concat()
        });
        // A hostile store's receipt may be false, so an honest one must hold what is acked.
        if !self.world.try_to_commit(&mut self.owner, pieces.clone(), SECOND / 5) {
            self.waiting = Some(pieces);
        }
        self.world.needs();
    }

    fn take_over(&mut self) {
        match self.world.try_to_boot(SECOND / 2) {
            Ok(owner) => {
                self.fenced.push(std::mem::replace(&mut self.owner, owner));
                self.waiting = None;
            }
            Err(launch) => self.world.end(*launch),
        }
    }

    fn harm(&mut self) {
        let (world, random) = (&mut self.world, &mut self.random);
        let store = self.hostile + 3 * random.random_range(0..world.stores / 3);
        let (volume, files) = (world.volume, world.files(store));
        match random.random_range(0..5) {
            0 => world.sabotage(store).wipe(),
            1 => world.sabotage(store).restore(&self.snapshots[store]),
            2 if !files.is_empty() => {
                world.sabotage(store).flip(
                    volume,
                    files[random.random_range(0..files.len())],
                    random.random(),
                );
            }
            3 => world.fleet.set_lying(store, random.random()),
            _ => world.fleet.shelf(store).set_full(random.random_bool(0.3)),
        }
    }

    fn step(&mut self) {
        let stores = self.world.stores;
        let (store, other) =
            (self.random.random_range(0..stores), self.random.random_range(1..stores));
        let (world, random) = (&mut self.world, &mut self.random);
        if self.has_slow_links && random.random_bool(0.1) {
            world.fleet.limit_sending(store, 100 << random.random_range(0..8));
        }
        match random.random_range(0..40) {
            0 => world.kill(store),
            1..=4 => world.start(store),
            5 => world
                .fleet
                .stall_disk(store, world.now + random.random_range(0..3000) * MILLISECOND),
            6 | 7 => world.fleet.set_cut(
                world.now,
                store,
                (store + other) % stores,
                random.random_bool(0.3),
            ),
            8 => world.hang_up(&mut self.owner, store),
            9 => {
                world.hang_up(&mut self.owner, store);
                self.owner.cut_from = [store].into();
            }
            10 => self.owner.cut_from.clear(),
            11 => world.is_mesh_silent = random.random_bool(0.3),
            12 => self.snapshots[store] = world.fleet.shelf(store).snapshot(),
            13 | 14 => self.harm(),
            15 => self.take_over(),
            16 => {
                if let Some(old) = self.fenced.last_mut() {
                    world.redial(old, &[]);
                    old.pen()
                        .record(50)
                        .into_iter()
                        .for_each(|it| world.tell_all(old, ToStore::Append(it)));
                }
            }
            17..=19 => world.beat(&mut self.owner),
            20..=22 => world.wait(random.random_range(0..12) * MILLISECOND),
            23 => world.wait(random.random_range(0..6000) * MILLISECOND),
            24 if stores > 3 => world.tell_all(&self.owner, ToStore::Substitute),
            25 if stores > 3 && random.random_bool(0.2) => world.wait(PERIODS.look),
            _ => self.write(),
        }
    }

    /// With the faults over, writes go on, and every store comes to hold the head.
    fn calm(&mut self) {
        let world = &mut self.world;
        world.is_mesh_silent = false;
        self.owner.cut_from.clear();
        for store in 0..world.stores {
            world.fleet.set_lying(store, false);
            if self.has_slow_links {
                world.fleet.limit_sending(store, u32::MAX);
            }
            world.fleet.shelf(store).set_full(false);
            (0..store).for_each(|other| world.fleet.set_cut(world.now, store, other, false));
            world.start(store);
        }
        if self.has_slow_links {
            world.wait(world.fleet.wires_are_free_at().saturating_sub(world.now));
        }
        if let Some(pieces) = self.waiting.take() {
            let is_kept = world.try_to_commit(&mut self.owner, pieces, 20 * SECOND);
            assert!(is_kept, "no receipts: {:?}", world.last_words(&self.owner));
        }
        world.wait(PERIODS.rehash + 2 * PERIODS.head);
        for store in 0..world.stores {
            assert!(
                world.has_head(store) || !world.homes.contains(&store),
                "store {store} has not mended"
            );
            let (needs, epoch) = (world.needs(), world.record().epoch);
            assert!(
                !world.files(store).iter().any(|it| needs.is_dead(*it, epoch)),
                "store {store} keeps junk"
            );
            assert!(!world.fleet.shelf(store).has_a_fetched_draft(), "store {store} keeps a draft");
        }
        (0..world.stores).for_each(|store| world.forgive(store));
    }
}

fn run(seed: u64, has_slow_links: bool) {
    let mut world = World::new(3 + 3 * (seed % 2) as usize, seed);
    let (owner, random) = (world.boot(), StdRng::seed_from_u64(seed));
    let snapshots = Vec::from_iter((0..world.stores).map(|_| MemoryShelf::default()));
    let mut run = ChaosRun {
        world,
        random,
        owner,
        fenced: Vec::new(),
        waiting: None,
        hostile: 0,
        has_slow_links,
        snapshots,
    };
    for _ in 0..3 {
        run.hostile = run.random.random_range(0..3);
        (0..120).for_each(|_| run.step());
        run.calm();
    }
    for store in run.world.homes.clone() {
        assert_eq!(run.world.count(store), None, "store {store}");
    }
}

#[test]
fn no_receipt_is_false_no_head_is_lost_and_every_store_mends() {
    sweep(false);
}

#[test]
fn the_same_holds_while_fetches_race_over_slow_links() {
    sweep(true);
}

fn sweep(has_slow_links: bool) {
    let seeds = std::env::var("TALLYGUARD_STORE_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| Size::shrink_all(|| run(seed, has_slow_links))).is_err()
    };
    let failed =
        Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails).take(5));
    assert_eq!(failed, [0; 0], "these seeds fail");
}
