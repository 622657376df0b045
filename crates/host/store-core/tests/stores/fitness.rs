//! A store counts only if it has hashed its files, and could give the next receipt.

use crate::world::*;
use std::time::Duration;
use tallyguard_copies::{FromStore, Shortfall, ToStore};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::head_reader::StoreRefusal;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_store_core::{StoreCensus, StorePeriods, Unfitness};

fn census(world: &World, store: usize) -> StoreCensus {
    world.fleet.core(store).unwrap().census()
}

const STALL: Duration = Duration::from_secs(200);

type Fault = fn(&mut World, bool);

const FAULTS: [(Unfitness, Fault); 4] = [
    (Unfitness::DiskIsFull, |world, is_on| world.fleet.shelf(0).set_full(is_on)),
    (Unfitness::DiskStalls, |world, is_on| {
        world.fleet.stall_disk(0, world.now + if is_on { STALL } else { MILLISECOND });
    }),
    (Unfitness::Refused(StoreRefusal::SignerRetired), |world, is_on| {
        world.refusal = is_on.then_some(StoreRefusal::SignerRetired);
    }),
    (Unfitness::MeshIsSilent, |world, is_on| world.is_mesh_silent = is_on),
];

#[test]
fn a_store_that_could_give_no_receipt_is_not_counted_though_it_has_the_head() {
    for (why, fault) in FAULTS {
        let mut world = World::new(3, 0);
        let owner = world.filled();
        assert_eq!(world.count(0), None);
        world.wait(2 * SECOND);
        fault(&mut world, true);
        // Its present owner needs no reading, but a successor would.
        assert_eq!(world.count(0), Some(Shortfall::Unusable), "{why}");
        world.end(owner);
        assert_eq!(world.count(0), Some(Shortfall::Unusable), "{why}");
        assert!(world.has_head(0));
        fault(&mut world, false);
        world.wait(STALL);
        assert_eq!(world.count(0), None, "{why}");
    }
}

#[test]
fn the_metrics_show_an_unfit_store_though_nobody_asks_and_its_owner_beats() {
    for (why, fault) in FAULTS {
        let periods = StorePeriods::default();
        let mut world = World::with_settings(3, 0, u64::MAX, periods);
        let mut owner = world.filled();
        fault(&mut world, true);
        for _ in 0..3 * periods.look.as_secs() {
            world.beat(&mut owner);
            world.wait(SECOND);
        }
        let StoreCensus { fault, whole, unfit, short_of_copies, .. } = census(&world, 0);
        assert_eq!((fault, whole, unfit, short_of_copies), (Some(why), 0, 1, 1));
    }
}

#[test]
fn a_volume_whose_cell_is_gone_spoils_no_other_volumes_count() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let stray = world.manifest("stray", 0, SPACE);
    let volume = stray.volume.id();
    world.lost = Some(volume);
    world.connect(0, LinkPeer::Program(stray.into()));
    for _ in 0..5 {
        world.beat(&mut owner);
        world.wait(SECOND);
    }
    let visit = world.connect(0, LinkPeer::Visitor).unwrap();
    world.send(0, visit, ToStore::Count { volume, head: world.head() });
    assert_eq!(world.count(0), None);
}

#[test]
fn a_full_spare_is_no_stand_in_and_a_full_home_still_serves_a_boot() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    world.end(owner);
    (0..6).for_each(|store| world.fleet.shelf(store).set_full(true));
    world.wait(SECOND);
    assert!((0..6).all(|store| world.count(store) == Some(Shortfall::Unusable)));
    world.boot();
}

#[test]
fn no_number_of_counts_costs_more_than_a_reading_a_second() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let before = world.readings;
    for _ in 0..500 {
        world.beat(&mut owner);
        world.count(0);
        world.wait(10 * MILLISECOND);
    }
    assert!(world.readings - before <= world.now.as_secs() as usize);
}

#[test]
fn a_fenced_owners_beats_keep_no_store_from_the_head() {
    for is_counted in [true, false] {
        let mut world = World::new(3, 0);
        let mut fenced = world.filled();
        let mut successor = world.launch();
        successor.cut_from.insert(2);
        let mut successor = world.try_to_boot_as(successor, SECOND).ok().unwrap();
        world.write(&mut successor, 1);
        let patience = if is_counted { 3 * SECOND } else { PERIODS.head + SECOND };
        for _ in 0..4 * patience.as_secs() {
            world.beat(&mut fenced);
            _ = is_counted.then(|| world.count(2));
            // Other volumes' readings show the store that the mesh answers.
            world.answer_for_another_volume(2, world.cell.reference());
            world.wait(SECOND / 4);
        }
        assert!(world.has_head(2), "{is_counted}");
    }
}

/// Store 0 is given another's files, as by `volume seed` or from a backup, with one segment damaged.
#[test]
fn a_segment_that_the_store_has_not_hashed_gets_no_receipt() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    let (volume, mut files) = (world.volume, world.fleet.shelf(1).read_files(world.volume));
    files.iter_mut().find(|it| it.0.is_segment()).unwrap().1[5] ^= 1;
    (0..3).for_each(|store| world.kill(store));
    world.sabotage(0).replace_files(volume, std::iter::empty());
    world.start(0);
    world.wait(SECOND);
    world.fleet.shelf(0).replace_files(volume, files.into_iter());
    world.forgive(0);
    assert!(world.try_to_boot(SECOND).is_err());
    assert_eq!(world.count(0), Some(Shortfall::Damaged));
    world.start(1);
    world.boot();
}

#[test]
fn a_restart_does_not_make_a_store_forget_that_a_segment_is_damaged() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let (volume, file) = (world.volume, world.files(0).into_iter().find(|it| it.is_segment()));
    (1..3).for_each(|store| world.kill(store));
    world.sabotage(0).flip(volume, file.unwrap(), 5);
    world.tell_all(&owner, ToStore::Suspect { volume, file: file.unwrap() });
    world.wait(SECOND);
    world.kill(0);
    world.start(0);
    world.forgive(0);
    world.redial(&mut owner, &[]);
    world.wait(SECOND);
    assert!(!world.fleet.core(0).unwrap().holds(volume, world.head()));
}

#[test]
fn files_that_no_store_may_read_are_not_called_missing_and_count_again_once_they_can_be_read() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    let set_unreadable = |world: &World, is_unreadable| {
        (0..3).for_each(|it| world.fleet.shelf(it).set_unreadable(world.volume, is_unreadable));
    };
    set_unreadable(&world, true);
    let refused = world.try_to_boot(5 * SECOND).err().unwrap();
    let lacks = FromStore::Lacks { digest: world.head(), why: Shortfall::Unusable };
    assert_eq!(world.last_words(&refused), vec![Some(lacks); 3]);
    set_unreadable(&world, false);
    world.boot();
}

#[cfg(debug_assertions)]
#[test]
fn believing_a_name_is_caught() {
    let bug = tallyguard_protocol::planted::Bug::StoreBelievesNames;
    let test = a_segment_that_the_store_has_not_hashed_gets_no_receipt;
    assert!(caught(bug, test).contains("a false receipt"));
}

#[test]
fn a_spare_stands_in_for_a_home_whose_disk_is_dead() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    world.end(owner);
    let (home, spare) = (world.homes[0], (world.homes[0] + 3) % 6);
    world.sabotage(home).wipe();
    world.fleet.shelf(home).set_full(true);
    assert!(world.mends(spare, PERIODS.look + 2 * PERIODS.stand_in), "no spare has stood in");
    world.wait(5 * PERIODS.look);
    assert_eq!((0..6).filter(|it| world.has_head(*it)).count(), 3);

    world.fleet.shelf(home).set_full(false);
    assert!(
        world.run_until(5 * PERIODS.look, |it| it.has_head(home) && it.files(spare).is_empty())
    );
}

#[test]
fn no_spare_stands_in_for_a_disk_that_fails_briefly() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    world.end(owner);
    let home = world.homes[0];
    world.fleet.shelf(home).set_full(true);
    assert_eq!(world.count(home), Some(Shortfall::Unusable));
    world.wait(PERIODS.stand_in / 2);
    world.fleet.shelf(home).set_full(false);
    assert!(!world.mends((home + 3) % 6, 3 * PERIODS.stand_in));
}

#[test]
fn a_spare_whose_disk_has_a_fault_declines_one_call_and_obeys_the_next() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    let spare = (world.homes[0] + 3) % 6;
    let link = owner.links[spare].unwrap();
    world.fleet.shelf(spare).set_full(true);
    assert_eq!(world.count(spare), Some(Shortfall::Unusable));
    let warning =
        FromStore::Counted { volume: world.volume, lacks: Some(Shortfall::Unusable), status: None };
    for answer in [warning, FromStore::Keeps { is_holder: true }] {
        world.send(spare, link, ToStore::Substitute);
        world.wait(SECOND / 10);
        assert_eq!(world.inbox(link).last(), Some(&answer));
    }
}

#[test]
fn a_store_with_no_room_for_the_next_checkpoint_is_not_counted() {
    const MIB: u64 = 1 << 20;
    // A volume needs a whole log or twice its files, beside 8 MiB for the store.
    for (has_owner, size, needed) in [(true, 3, 16), (false, 3, 16), (true, 5, 18)] {
        let mut world = World::new(3, 0);
        let mut owner = world.filled();
        world.rewrite(&mut owner, size << 20);
        if !has_owner {
            world.end(owner);
        }
        for (free, lacks) in [(needed - 1, Some(Shortfall::Unusable)), (needed + 1, None)] {
            world.fleet.shelf(0).set_free(free * MIB);
            world.wait(SECOND);
            assert_eq!(world.count(0), lacks, "{has_owner}");
            let StoreCensus { fault, unfit, .. } = census(&world, 0);
            assert_eq!(unfit, u64::from(lacks.is_some()));
            assert_eq!(fault, lacks.filter(|_| has_owner).and(Some(Unfitness::DiskIsFull)));
        }
    }
}

#[test]
fn the_answers_of_another_cell_get_no_store_counted() {
    let mut world = World::new(3, 0);
    let _owner = world.filled();
    world.is_mesh_silent = true;
    world.wait(2 * SECOND);
    world.answer_for_another_volume(0, CellRef { id: CellId([9; 32]), ..world.cell.reference() });
    assert_eq!(world.count(0), Some(Shortfall::Unusable));
    world.is_mesh_silent = false;
    assert_eq!(world.count(0), None);
}
