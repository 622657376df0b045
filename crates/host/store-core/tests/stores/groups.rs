//! Spares, and changes of group.

use crate::world::*;
use tallyguard_copies::{FromStore, Shortfall, ToStore};

/// The home of each zone, and its spare.
fn places(world: &World, launch: &TestLaunch) -> ([usize; 3], [usize; 3]) {
    let is_home = |store: usize| {
        launch.peer.volume.homes().contains(&world.bed.machine(store as u64).key.public())
    };
    let homes = [0, 1, 2].map(|zone| if is_home(zone) { zone } else { zone + 3 });
    (homes, homes.map(|home| (home + 3) % 6))
}

#[test]
fn a_spare_keeps_nothing_until_the_owner_asks_it_to() {
    let mut world = World::new(6, 0);
    let mut owner = world.filled();
    let (homes, spares) = places(&world, &owner);
    world.wait(100 * SECOND);
    assert!(spares.iter().all(|it| world.files(*it).is_empty()));
    assert_eq!(world.count(spares[0]), Some(Shortfall::Spare));
    let link = owner.links[spares[0]].unwrap();
    world.send(spares[0], link, ToStore::Substitute);
    assert_eq!(world.inbox(link).last(), Some(&FromStore::Keeps { is_holder: true }));
    world.kill(homes[0]);
    world.kill(homes[1]);
    world.write(&mut owner, 3);
    world.kill(spares[0]);
    world.start(spares[0]);
    world.write(&mut owner, 3);
}

#[test]
fn a_spare_stands_in_for_an_idle_volumes_silent_home() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    let (homes, spares) = places(&world, &owner);
    world.end(owner);
    world.kill(homes[0]);
    assert!(!world.mends(spares[0], PERIODS.stand_in - 6 * SECOND));
    assert!(world.mends(spares[0], 12 * SECOND));
    assert!(world.files(spares[1]).is_empty() && world.files(spares[2]).is_empty());

    world.kill(spares[0]);
    assert!(world.mends(spares[1], 2 * PERIODS.stand_in) && world.mends(spares[2], SECOND));
    assert_eq!(world.fleet.core(homes[1]).unwrap().census().short_of_copies, 1);
}

#[test]
fn a_new_groups_stores_copy_the_volume_before_the_claim() {
    let mut world = World::new(5, 0);
    world.group = (vec![0, 1, 2], 1);
    let owner = world.filled();
    world.end(owner);
    world.group = (vec![3, 4, 2], 2);
    let mut owner = world.boot();
    world.write(&mut owner, 2);
    assert!(world.mends(3, SECOND) && world.mends(4, SECOND));

    // The dropped machines are served no more.
    world.beat(&mut owner);
    let (machine, launch) = (world.bed.machine(0).key.public(), owner.peer.launch);
    let dropped = tallyguard_protocol::store_link::StorePeer { machine, launch };
    let (volume, head) = (world.volume, world.head());
    let answer = world.call(
        2,
        tallyguard_protocol::store_link::LinkPeer::Store(dropped),
        ToStore::Locate { volume, head },
    );
    assert_eq!(answer, FromStore::Located { volume, head, log: None });
}
