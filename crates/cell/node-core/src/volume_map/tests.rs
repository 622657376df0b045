use super::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::wire;

fn volume(number: usize) -> VolumeId {
    VolumeId::new(Lineage([0; 32]), &number.to_string())
}

#[derive(Debug, Clone)]
enum Step {
    Write { first: usize, count: usize },
    WriteInPlace(usize),
    RemoveOdd { shard: usize },
    Settle,
    Snapshot,
    DropSnapshot(usize),
}

fn step() -> impl Strategy<Value = Step> {
    let write = |(first, count)| Step::Write { first, count };
    prop_oneof![
        2 => (0..3000usize, 1..600usize).prop_map(write),
        4 => (0..3000usize, 1..10usize).prop_map(write),
        3 => (0..3000usize).prop_map(Step::WriteInPlace),
        1 => any::<usize>().prop_map(|shard| Step::RemoveOdd { shard }),
        2 => Just(Step::Settle),
        3 => Just(Step::Snapshot),
        2 => any::<usize>().prop_map(Step::DropSnapshot),
    ]
}

fn assert_same(map: &VolumeMap<usize>, model: &BTreeMap<VolumeId, usize>) {
    let decoded: VolumeMap<usize> = wire::NODE_LOG.decode(&wire::NODE_LOG.encode(map)).unwrap();
    for map in [map, &decoded] {
        assert_eq!((map.len(), map.iter().count()), (model.len(), model.len()));
        assert!(map.iter().all(|(volume, value)| model.get(&volume) == Some(value)));
        assert!(model.iter().all(|(&volume, value)| map.get(volume) == Some(value)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn it_and_each_snapshot_agree_with_a_plain_map(steps in prop::collection::vec(step(), 1..60)) {
        let (mut map, mut model, mut snapshots) = (VolumeMap::default(), BTreeMap::new(), vec![]);
        for (value, step) in steps.into_iter().enumerate() {
            match step {
                Step::Write { first, count } => (first..first + count).for_each(|number| {
                    map.insert(volume(number), value);
                    model.insert(volume(number), value);
                }),
                Step::WriteInPlace(number) => {
                    map.insert_in_place_if(volume(number), value, |held| held % 2 == 0);
                    if model.get(&volume(number)).is_none_or(|held| held % 2 == 0) {
                        model.insert(volume(number), value);
                    }
                }
                Step::RemoveOdd { shard } => {
                    let shard = shard % map.shard_count();
                    model.retain(|&volume, value| map.shard_of(volume) != shard || *value % 2 == 0);
                    map.remove_from_shard(shard, |_, value| value % 2 == 1);
                }
                Step::Settle => map.settle_some(),
                Step::Snapshot => snapshots.push((map.clone(), model.clone())),
                Step::DropSnapshot(_) if snapshots.is_empty() => {}
                Step::DropSnapshot(at) => {
                    let (map, model) = snapshots.remove(at % snapshots.len());
                    assert_same(&map, &model);
                }
            }
        }
        assert_same(&map, &model);
        snapshots.iter().for_each(|(map, model)| assert_same(map, model));
    }
}

/// Counts its copies.
#[derive(Default)]
struct Counted(Rc<Cell<usize>>);

impl Clone for Counted {
    fn clone(&self) -> Self {
        self.0.set(self.0.get() + 1);
        Self(self.0.clone())
    }
}

#[test]
fn shards_stay_small_and_writes_beside_two_snapshots_copy_no_row_and_leave_none_behind() {
    const VOLUMES: usize = 50_000;
    let (mut map, Counted(copies)) = (VolumeMap::default(), Counted::default());
    let write_all = |map: &mut VolumeMap<_>| {
        (0..VOLUMES).for_each(|number| map.insert(volume(number), Counted(copies.clone())));
    };
    let rows_in_memory = || Rc::strong_count(&copies) - 1;
    write_all(&mut map);
    assert!(map.shards.iter().all(|shard| shard.len() < 3 * SHARD_ROWS.usual));

    let snapshots = [(); 2].map(|()| {
        let snapshot = map.clone();
        write_all(&mut map);
        snapshot
    });
    assert_eq!((copies.get(), rows_in_memory()), (0, 3 * VOLUMES));
    drop(snapshots);
    (0..2).for_each(|_| write_all(&mut map));
    assert_eq!((copies.get(), rows_in_memory()), (0, VOLUMES));
}

#[test]
fn the_layers_of_a_snapshot_that_is_gone_are_merged_with_no_further_write() {
    const VOLUMES: usize = 5_000;
    let mut map = VolumeMap::default();
    (0..VOLUMES).for_each(|number| map.insert(volume(number), 0));
    let snapshot = map.clone();
    (0..VOLUMES).for_each(|number| map.insert(volume(number), 1));
    let mut rows_left_in_layers = || {
        (0..VOLUMES.div_ceil(SETTLE_ROWS.usual)).for_each(|_| map.settle_some());
        map.shards.iter().map(Shard::rows_in_layers).sum::<usize>()
    };
    assert_eq!(rows_left_in_layers(), VOLUMES);
    drop(snapshot);
    assert_eq!(rows_left_in_layers(), 0);
}

#[test]
fn many_changes_at_once_give_the_map_that_they_give_one_by_one() {
    for (before, changes) in [(0, 3_000), (700, 100), (40_000, 30_000), (60_000, 150_000)] {
        let (mut map, mut model) = (VolumeMap::default(), BTreeMap::new());
        (0..before).for_each(|number| map.insert(volume(number), 0));
        model.extend((0..before).map(|number| (volume(number), 0)));
        // A third of them change a volume for the second time.
        let changed = |at: usize| (volume(before / 2 + at % (changes * 2 / 3)), at);
        let changes: Vec<_> = (0..changes).map(changed).collect();
        map.insert_all(changes.iter().map(|(volume, value)| (*volume, value)));
        model.extend(changes);
        assert_same(&map, &model);
        assert_eq!(map.shard_count(), model.len().div_ceil(SHARD_ROWS.usual));
    }
}

#[test]
fn pages_give_each_volume_once_while_the_map_grows_between_them() {
    let id = |number: usize| VolumeId::new(Lineage([1; 32]), &number.to_string());
    for (before, limit) in [(0, 5), (1, 1), (500, 7), (3_000, 100), (20_000, 2_048)] {
        let (mut map, mut listed, mut cursor) = (VolumeMap::default(), Vec::new(), None);
        (0..before).for_each(|number| map.insert(id(number), number));
        loop {
            let page = map.after(cursor, limit);
            listed.extend(page.iter().map(|&(_, &number)| number));
            if page.len() < limit {
                break;
            }
            cursor = page.last().map(|&(volume, _)| volume);
            (map.len()..map.len() + limit / 2).for_each(|number| map.insert(id(number), number));
        }
        listed.sort_unstable();
        assert!(listed.is_sorted_by(|a, b| a < b), "a volume was listed twice");
        assert!(listed.into_iter().take(before).eq(0..before));
    }
}
