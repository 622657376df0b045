//! When a store calls an epoch vacant.

use crate::world::*;
use tallyguard_copies::{BEAT_INTERVAL, FromStore, ToStore, Vacancy};
use tallyguard_protocol::store_link::LinkPeer;

fn watched() -> (World, TestLaunch, TestLaunch) {
    let mut world = World::new(3, 0);
    let (mut owner, mut standby) = (world.filled(), world.launch());
    world.beat(&mut owner);
    world.redial(&mut standby, &[ToStore::Watch { volume: world.volume, epoch: 0 }]);
    beat_for(&mut world, &mut owner, 10);
    (world, owner, standby)
}

fn beat_for(world: &mut World, owner: &mut TestLaunch, seconds: u32) {
    for _ in 0..4 * seconds {
        world.wait(BEAT_INTERVAL);
        world.beat(owner);
    }
}

fn vacancies(world: &World, standby: &TestLaunch) -> Vec<bool> {
    let is_vacant =
        |it: &FromStore| matches!(it, FromStore::Vacancy(Vacancy { is_vacant: true, .. }));
    world.inbox(standby.links[0].unwrap()).iter().map(is_vacant).collect()
}

#[test]
fn an_epoch_is_vacant_a_second_after_its_last_beat_and_until_the_next() {
    let (mut world, mut owner, standby) = watched();
    world.fleet.stall_disk(0, world.now + 100 * SECOND);
    world.wait(SECOND);
    assert_eq!(vacancies(&world, &standby), [false]);
    assert_eq!(world.last_words(&owner), vec![Some(FromStore::Missed); 3]);
    world.wait(SECOND / 50);
    assert_eq!(vacancies(&world, &standby), [false, true]);
    world.beat(&mut owner);
    assert_eq!(vacancies(&world, &standby), [false, true, false]);
    world.tell_all(&owner, ToStore::Leaving { acked: None });
    assert_eq!(vacancies(&world, &standby), [false, true, false, true]);
}

#[test]
fn a_cells_outage_makes_no_epoch_vacant() {
    let (mut world, mut owner, standby) = watched();
    world.is_mesh_silent = true;
    world.wait(60 * SECOND);
    world.is_mesh_silent = false;
    beat_for(&mut world, &mut owner, 5);
    assert_eq!(vacancies(&world, &standby), [false], "an outage has begun a takeover");
}

/// The owner says at each beat that the mesh has yet to answer it.
fn wait_for(world: &mut World, owner: &TestLaunch, beats: u32) {
    for _ in 0..beats {
        world.wait(BEAT_INTERVAL);
        world.tell_all(owner, ToStore::Waiting);
    }
}

/// The owner has begun to wait, and the store's own reading has just come after two seconds.
fn on_a_slow_cell() -> (World, TestLaunch, TestLaunch) {
    let (mut world, owner, standby) = watched();
    world.is_mesh_silent = true;
    wait_for(&mut world, &owner, 10);
    world.is_mesh_silent = false;
    (world, owner, standby)
}

#[test]
fn a_slow_cell_makes_no_epoch_vacant() {
    let (mut world, mut owner, standby) = on_a_slow_cell();
    wait_for(&mut world, &owner, 20);
    beat_for(&mut world, &mut owner, 5);
    assert_eq!(vacancies(&world, &standby), [false], "a live owner was deposed");
}

#[test]
fn an_owner_that_waits_far_longer_than_the_store_did_is_replaced() {
    let (mut world, owner, standby) = watched();
    wait_for(&mut world, &owner, 5);
    assert_eq!(vacancies(&world, &standby), [false, true]);

    let (mut world, owner, standby) = on_a_slow_cell();
    wait_for(&mut world, &owner, 40);
    assert_eq!(vacancies(&world, &standby), [false, true]);
}

#[test]
fn a_slow_cell_gives_a_dead_owner_no_more_time() {
    let (mut world, owner, standby) = on_a_slow_cell();
    wait_for(&mut world, &owner, 4);
    world.wait(SECOND * 6 / 10);
    assert_eq!(vacancies(&world, &standby), [false, true]);
}

#[test]
fn a_new_epoch_has_its_own_second_and_the_old_owners_beats_do_not_count() {
    let (mut world, mut old, standby) = watched();
    let new = world.boot();
    world.wait(SECOND / 10);
    let word =
        |is_vacant| Some(FromStore::Vacancy(Vacancy { epoch: new.epoch.unwrap(), is_vacant }));
    assert_eq!(world.last_words(&standby)[0], word(false));
    world.redial(&mut old, &[]);
    beat_for(&mut world, &mut old, 1);
    assert_eq!(world.last_words(&standby)[0], word(true));
}

#[test]
fn a_volume_that_was_never_claimed_is_vacant() {
    let mut world = World::new(3, 0);
    let mut standby = world.launch();
    world.redial(&mut standby, &[ToStore::Watch { volume: world.volume, epoch: 0 }]);
    world.wait(SECOND / 10);
    assert_eq!(vacancies(&world, &standby), [true]);
}

#[test]
fn an_idle_volume_costs_the_mesh_few_readings() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    let before = world.readings;
    world.wait(10 * PERIODS.head);
    assert!((3 * 10..=3 * 14).contains(&(world.readings - before)), "{}", world.readings - before);
}

#[cfg(debug_assertions)]
#[test]
fn vacancy_without_the_mesh_is_caught() {
    let bug = tallyguard_protocol::planted::Bug::VacantWithoutTheMesh;
    assert!(caught(bug, a_cells_outage_makes_no_epoch_vacant).contains("has begun a takeover"));
}

#[test]
fn a_store_names_no_owner_whose_beats_have_long_stopped() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let named = |world: &mut World| {
        let count = ToStore::Count { volume: world.volume, head: world.head() };
        let FromStore::Counted { status, .. } = world.call(1, LinkPeer::Visitor, count) else {
            panic!()
        };
        status.unwrap().owner
    };
    beat_for(&mut world, &mut owner, 120);
    assert_eq!(named(&mut world), Some(owner.peer.machine));
    // Its host has lost power, so its links do not end.
    world.wait(20 * SECOND);
    assert_eq!(named(&mut world), None, "a dead program is said to run");
}

#[test]
fn a_spare_with_no_copy_reads_the_head_for_no_boot_claim_or_silence() {
    let readings = [3, 6].map(|stores| {
        let mut world = World::new(stores, 0);
        let _first = world.filled();
        world.wait(SECOND);
        let before = world.readings;
        let mut owner = world.boot();
        for _ in 0..40 {
            for home in world.homes.clone() {
                world.send(home, owner.links[home].unwrap(), ToStore::Beat { acked: None });
            }
            world.wait(BEAT_INTERVAL);
        }
        let readings = world.readings - before;
        world.write(&mut owner, 1);
        readings
    });
    assert_eq!(readings, [6, 6]);
}
