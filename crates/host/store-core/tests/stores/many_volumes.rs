//! Stores that have more volumes than one step of a pass takes.

use crate::world::*;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_copies::{FromStore, Shortfall, ToStore};
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_store_core::{
    CoreSettings, LinkNumber, MemoryShelf, Shelf, ShelfJob, ShelfOp, StoreCore, StoreInput,
    StoreOutput, StorePeriods, VolumeOp,
};

#[test]
fn spares_are_called_for_every_one_of_many_volumes() {
    const VOLUMES: u64 = 700;
    // One round of calls lies between two offers, and not sixteen, so a sixteenth of the volumes shows it.
    let periods = StorePeriods { look: PERIODS.stand_in / 8, ..PERIODS };
    let mut world = World::with_settings(6, 0, u64::MAX, periods);
    [2, 5].into_iter().for_each(|store| world.kill(store));
    let survivors = [0, 1, 3, 4];
    for volume in 0..VOLUMES {
        let launch = world.manifest(&volume.to_string(), 0, SPACE);
        for store in survivors {
            let link = world.connect(store, LinkPeer::Program(launch.clone().into())).unwrap();
            world.fleet.disconnect(world.now, store, link);
        }
    }
    world.wait(4 * periods.stand_in);
    let kept = survivors.map(|store| world.fleet.core(store).unwrap().census().reserved / SPACE);
    assert_eq!(kept, [VOLUMES; 4], "the spares lack some volumes");
}

/// One core whose peers never answer, and whose disk ends one job in each tenth of a millisecond.
struct LoneStore {
    core: StoreCore,
    shelf: MemoryShelf,
    now: Duration,
    jobs: VecDeque<ShelfJob>,
    looks: usize,
    longest_queue: usize,
}

impl LoneStore {
    fn give(&mut self, input: StoreInput) {
        self.core.handle(self.now, input);
        while let Some(output) = self.core.next_output() {
            match output {
                StoreOutput::Disk(job) => self.jobs.push_back(job),
                StoreOutput::ReadHead { volume, ticket } => {
                    let reading =
                        HeadReading { volume: volume.id(), ticket, head: ReadHead::Unborn };
                    self.core.handle(self.now, StoreInput::Head(reading));
                }
                _ => {}
            }
        }
        self.longest_queue = self.longest_queue.max(self.jobs.len());
    }

    fn run_for(&mut self, time: Duration) {
        for _ in 0..time.as_micros() / 100 {
            self.now += Duration::from_micros(100);
            if let Some(ShelfJob { ticket, op }) = self.jobs.pop_front() {
                self.looks += usize::from(matches!(op, ShelfOp::On(_, VolumeOp::Look)));
                self.give(StoreInput::Disk { ticket, result: self.shelf.run(&op) });
            }
            if self.core.wake_at().is_some_and(|at| at <= self.now) {
                self.give(StoreInput::Tick);
            }
        }
    }
}

/// It has yet to read its labels.
fn restarted_store(volumes: usize) -> LoneStore {
    let world = World::new(3, 0);
    let (machine, authority) =
        (world.bed.machine(0).key.public(), world.cell.body.rules.origin().authority);
    let settings =
        CoreSettings { machine, authority, capacity: u64::MAX, seed: 0, periods: PERIODS };
    let (shelf, now, jobs, looks, longest_queue) = Default::default();
    let core = StoreCore::new(settings.clone(), now);
    let mut store = LoneStore { core, shelf, now, jobs, looks, longest_queue };
    for volume in 0..volumes {
        let (link, launch) =
            (LinkNumber(volume as u64), world.manifest(&volume.to_string(), 0, SPACE));
        store.give(StoreInput::Accepted { link, peer: LinkPeer::Program(launch.into()) });
        store.give(StoreInput::Closed { link });
        store.run_for(MILLISECOND);
    }
    store.core = StoreCore::new(settings, store.now);
    (store.jobs, store.longest_queue) = Default::default();
    store.give(StoreInput::Tick);
    store
}

#[test]
fn a_restarted_store_denies_no_volume_until_it_has_read_its_labels() {
    let (mut store, link) = (restarted_store(1), LinkNumber(9));
    store.give(StoreInput::Accepted { link, peer: LinkPeer::Visitor });
    for expected in [Shortfall::Mending, Shortfall::Nothing] {
        let message = ToStore::Count { volume: VolumeId([7; 16]), head: Digest::EMPTY };
        store.core.handle(store.now, StoreInput::Request { link, message });
        let lacks = std::iter::from_fn(|| store.core.next_output()).find_map(|it| match it {
            StoreOutput::Send { message: FromStore::Counted { lacks, .. }, .. } => lacks,
            _ => None,
        });
        assert_eq!(lacks, Some(expected));
        store.run_for(MILLISECOND);
    }
}

#[test]
fn a_restarted_store_counts_its_volumes_as_mending_until_a_census_has_reached_them() {
    const VOLUMES: usize = 600;
    let mut store = restarted_store(VOLUMES);
    assert!(!store.core.paced_census(store.now).has_read_labels);
    store.run_for(MILLISECOND);
    let census = store.core.paced_census(store.now);
    assert_eq!((census.has_read_labels, census.mending), (true, VOLUMES as u64));
    for _ in 0..2 {
        store.run_for(SECOND);
        store.core.paced_census(store.now);
    }
    let census = store.core.paced_census(store.now);
    assert_eq!((census.whole, census.mending), (VOLUMES as u64, 0));
}

#[test]
fn a_lost_disk_costs_each_volume_a_few_looks_and_keeps_the_disks_queue_short() {
    const VOLUMES: usize = 2000;
    let mut store = restarted_store(VOLUMES);
    store.run_for(SECOND);
    assert!(store.longest_queue < 32, "a start has queued {} jobs", store.longest_queue);

    store.shelf.wipe();
    store.looks = 0;
    store.run_for(4 * SECOND);
    assert_eq!(store.core.totals().disk_failures, VOLUMES as u64);
    assert!(store.looks < 4 * VOLUMES, "it has looked {} times", store.looks);
    assert!(store.longest_queue < 300, "the loss has queued {} jobs", store.longest_queue);

    store.core.paced_census(store.now);
    store.run_for(SECOND);
    assert_eq!(store.core.paced_census(store.now).whole, VOLUMES as u64);
}
