//! Spares, and changes of group.

use crate::world::*;
use tallyguard_copies::{FromStore, Shortfall, ToStore};
use tallyguard_protocol::planted::Size;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::store_link::{LinkPeer, StorePeer};
use tallyguard_protocol::store_settings::HostBriefing;
use tallyguard_protocol::wire::Format;
use tallyguard_store_core::{Shelf, ShelfOp, ShelfReply};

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
    let mut world = World::new(4, 0);
    world.group = (vec![0, 1, 2], 1);
    let owner = world.filled();
    world.end(owner);
    world.group = (vec![3, 1, 2], 2);
    world.kill(1);
    let mut owner = world.boot();
    world.write(&mut owner, 2);
    world.start(1);
    assert!(world.mends(3, SECOND) && world.mends(1, 2 * SECOND));

    // The dropped machine is served no more.
    world.beat(&mut owner);
    let (machine, launch) = (world.bed.machine(0).key.public(), owner.peer.launch);
    let dropped = StorePeer { meets: Default::default(), machine, launch };
    let (volume, head) = (world.volume, world.head());
    let answer = world.call(2, LinkPeer::Store(dropped), ToStore::Locate { volume, head });
    assert_eq!(answer, FromStore::Located { volume, head, log: None });

    // It learns of that, and gives up its copy.
    world.wait(PERIODS.look + SECOND);
    world.kill(0);
    world.start(0);
    world.wait(2 * PERIODS.look);
    assert!(
        !world.mends(0, 10 * PERIODS.look),
        "a store that knew only the old group has brought it back"
    );
    let census = world.fleet.core(0).unwrap().census();
    assert_eq!((world.fleet.shelf(0).bytes(), census.reserved, census.spare), (0, 0, 0));
}

#[test]
fn old_stores_keep_their_copies_until_a_head_names_the_new_group() {
    let mut world = World::new(4, 0);
    world.group = (vec![0, 1, 2], 1);
    let owner = world.filled();
    world.end(owner);
    world.group = (vec![3, 1, 2], 2);
    let _owner = world.boot();
    world.wait(10 * PERIODS.look);
    assert!(world.has_head(0) && world.has_head(3));
}

#[test]
fn spares_do_not_vouch_for_a_head_that_the_homes_know_to_be_behind() {
    for is_forgotten in [true, false] {
        let mut world = World::new(6, 0);
        let first = world.filled();
        let (old, (homes, spares)) = (world.record(), places(&world, &first));
        let mut second = world.boot();
        world.write(&mut second, 3);
        world.wait(SECOND);
        world.end(second);
        let (files, old) = (world.files(homes[1]), Record { owner: None, ..old });
        world.mesh = if is_forgotten { VolumeState::Unknown } else { VolumeState::Live(old) };
        world.generation = 1;
        for store in 0..6 {
            world.kill(store);
        }
        [homes[1], homes[2], spares[1], spares[2]].into_iter().for_each(|it| world.start(it));
        world.wait(3 * PERIODS.stand_in);
        assert_eq!(world.fleet.core(spares[1]).unwrap().census().reserved, SPACE);
        assert!(world.try_to_boot(5 * SECOND).is_err());
        assert_eq!(world.files(homes[1]), files);
    }
}

/// Stores 3 to 5 stand for one hostile zone's, which say whatever makes the others leave.
#[test]
fn a_store_does_not_leave_on_the_word_of_strangers_alone() {
    let mut world = World::new(6, 0);
    world.group = (vec![0, 1, 2], 1);
    let owner = world.filled();
    let (true_head, copy) = (world.head(), world.fleet.shelf(0).snapshot());
    world.end(owner);
    world.group = (vec![3, 4, 5], 2);
    (0..6).for_each(|store| _ = world.sabotage(store));
    (3..6).for_each(|store| world.fleet.shelf(store).restore(&copy));
    let mut owner = world.boot();
    world.write(&mut owner, 1);
    world.beat(&mut owner);
    // One of them passes the manifest on, as a peer may.
    let Ok(ShelfReply::Labels(labels)) = world.fleet.shelf(3).run(&ShelfOp::Labels) else {
        panic!()
    };
    let peer = StorePeer {
        meets: Default::default(),
        machine: world.bed.machine(3).key.public(),
        launch: owner.peer.launch,
    };
    let link = world.connect(0, LinkPeer::Store(peer)).unwrap();
    world.send(0, link, ToStore::Introduce { warrant: labels[0].clone(), is_needed: false });
    world.wait(10 * PERIODS.look);
    assert!(world.fleet.shelf(0).verify(world.volume, true_head).is_ok());
}

#[test]
fn a_key_older_than_the_stores_own_raises_no_quota_unless_the_mesh_accepts_its_launch() {
    let mut world = World::new(3, 0);
    let mut launch = world.filled();
    world.fleet.set_signer_serial(0, launch.peer.volume.group_id().signer_serial + 1);
    let reserved = |world: &World| [0, 1].map(|it| world.fleet.core(it).unwrap().census().reserved);
    launch.peer = world.manifest("volume", 0, 2 * SPACE);
    (launch.links, launch.epoch) = (vec![None; 3], None);
    world.redial(&mut launch, &[]);
    assert_eq!(reserved(&world), [SPACE, 2 * SPACE]);
    let Record { epoch, digest, .. } = world.record();
    world.command(&launch, Command::Claim { epoch, digest });
    world.tell_all(&launch, ToStore::Claimed { epoch: world.record().epoch });
    world.wait(SECOND);
    assert_eq!(reserved(&world), [2 * SPACE; 2]);
}

/// Store 0 starts on an empty disk, and a newer key has signed it than any manifest.
fn replace_the_disk_under_a_newer_key(world: &mut World, planned: &[u64]) {
    world.kill(0);
    world.sabotage(0).wipe();
    world.start(0);
    world.fleet.set_signer_serial(0, u32::MAX);
    let groups = vec![world.bed.group(1, planned).hash()];
    world.fleet.brief(0, &HostBriefing { groups, ..HostBriefing::default() });
}

/// Store 3 passes on manifests for these volumes, which name the world's present group.
fn introduce(world: &mut World, volumes: impl IntoIterator<Item = String>) {
    let machine = world.bed.machine(3).key.public();
    let peer = StorePeer { meets: Default::default(), machine, launch: world.launch().peer.launch };
    let link = world.connect(0, LinkPeer::Store(peer)).unwrap();
    for volume in volumes {
        let manifest = world.manifest(&volume, 0, 100 * SPACE).volume;
        let warrant = Format::new("store label", 1).encode(&vec![manifest.manifest()]).into();
        world.send(0, link, ToStore::Introduce { warrant, is_needed: true });
    }
}

#[test]
fn an_older_key_fills_no_empty_store_and_leads_none_astray_though_its_idle_volume_is_mended() {
    let mut world = World::new(6, 0);
    world.group = (vec![0, 1, 2], 1);
    let owner = world.filled();
    world.end(owner);
    [1, 2].into_iter().for_each(|store| world.kill(store));
    replace_the_disk_under_a_newer_key(&mut world, &[0, 1, 2]);
    let census = |world: &World| {
        let it = world.fleet.core(0).unwrap().census();
        (it.whole + it.mending + it.lacking + it.spare, it.reserved)
    };
    for number in 2..7 {
        world.group = (vec![0, 4, 5], number);
        introduce(&mut world, ["volume".into()]);
    }
    assert_eq!(census(&world), (0, 0), "a group that nobody planned was believed");

    world.group = (vec![0, 1, 2], 1);
    Size::shrink_all(|| introduce(&mut world, (0..5).map(|it| format!("invented-{it}"))));
    assert_eq!(census(&world), (2, 0));
    [1, 2].into_iter().for_each(|store| world.start(store));
    assert!(world.mends(0, 2 * PERIODS.look));
    world.wait(3 * PERIODS.look);
    assert_eq!((census(&world), world.has_head(0)), ((1, 0), true));
    let mut owner = world.boot();
    world.write(&mut owner, 1);
    world.wait(SECOND);
    assert_eq!(census(&world), (1, SPACE));
}

/// A spare that stands in for a home, which is dead.
fn standing_in() -> (World, TestLaunch, usize, usize) {
    let mut world = World::new(6, 0);
    let mut owner = world.filled();
    let ([home, ..], [spare, ..]) = places(&world, &owner);
    world.kill(home);
    world.send(spare, owner.links[spare].unwrap(), ToStore::Substitute);
    world.write(&mut owner, 3);
    assert!(world.mends(spare, 5 * SECOND));
    (world, owner, home, spare)
}

#[test]
fn a_spare_leaves_a_busy_volume_once_its_home_has_it_and_can_stand_in_again() {
    let (mut world, mut owner, home, spare) = standing_in();
    let mut keep_busy = |world: &mut World| {
        for _ in 0..12 * PERIODS.look.as_secs() {
            world.write(&mut owner, 1);
            world.beat(&mut owner);
            world.wait(SECOND / 4);
        }
    };
    world.fleet.shelf(home).set_full(true);
    world.start(home);
    keep_busy(&mut world);
    assert!(world.has_head(spare), "the spare has left a volume that its home lacks");
    world.fleet.shelf(home).set_full(false);
    keep_busy(&mut world);
    assert_eq!(
        (world.fleet.shelf(spare).bytes(), world.fleet.core(spare).unwrap().census().reserved),
        (0, 0)
    );
    world.kill(home);
    assert!(world.mends(spare, 2 * PERIODS.stand_in));
}

#[test]
fn a_spare_stays_while_an_advance_may_rest_on_its_receipt() {
    let (mut world, mut owner, home, spare) = standing_in();
    world.beat(&mut owner);
    let appends = Vec::from_iter(owner.pen().record(1).into_iter().map(ToStore::Append));
    let digest = owner.pen().digest;
    assert!(world.gather(&mut owner, &appends, digest, SECOND));
    world.wait(SECOND);
    world.end(owner);
    world.start(home);
    world.wait(10 * PERIODS.look);
    assert!(world.has_head(home));
    assert!(
        world.fleet.shelf(spare).verify(world.volume, digest).is_ok(),
        "the spare has left too soon"
    );

    // A claim ends that chance.
    let _successor = world.boot();
    world.wait(3 * PERIODS.look);
    assert_eq!(world.files(spare), []);
}

#[test]
fn the_proof_of_an_ack_keeps_no_spare() {
    let (mut world, mut owner, home, spare) = standing_in();
    let appends = Vec::from_iter(owner.pen().record(0).into_iter().map(ToStore::Append));
    let proof = owner.pen().digest;
    assert!(world.gather(&mut owner, &appends, proof, SECOND));
    world.wait(SECOND);
    assert!(world.fleet.shelf(spare).verify(world.volume, proof).is_ok());
    world.end(owner);
    world.start(home);
    world.wait(10 * PERIODS.look);
    assert_eq!(world.files(spare), []);
}

#[test]
fn a_spare_that_is_called_while_it_deletes_its_copy_keeps_what_it_is_sent_again() {
    let (mut world, mut owner, home, spare) = standing_in();
    let unlisted = Vec::from_iter(owner.pen().segment(900, false).into_iter().map(ToStore::Append));
    unlisted.iter().for_each(|piece| world.tell_all(&owner, piece.clone()));
    world.wait(SECOND);
    world.fleet.delay_removals(spare, 10 * SECOND);
    world.start(home);
    let has_left = |it: &World| it.fleet.core(spare).unwrap().census().reserved == 0;
    let leaves = (0..12 * PERIODS.look.as_secs()).any(|_| {
        world.redial(&mut owner, &unlisted);
        world.beat(&mut owner);
        world.run_until(SECOND / 4, has_left)
    });
    assert!(leaves && !world.files(spare).is_empty());

    world.fleet.delay_removals(spare, std::time::Duration::ZERO);
    world.hang_up(&mut owner, spare);
    world.redial(&mut owner, &[&[ToStore::Substitute], &unlisted[..]].concat());
    for _ in 0..48 {
        world.beat(&mut owner);
        world.wait(SECOND / 4);
    }
    world.write(&mut owner, 1);
    world.wait(SECOND);
    assert!(world.receipts(&owner, world.head()).contains(&spare) && world.has_head(spare));
}

#[cfg(debug_assertions)]
#[test]
fn leaving_too_soon_is_caught() {
    use tallyguard_protocol::planted::Bug::*;
    let test = a_spare_leaves_a_busy_volume_once_its_home_has_it_and_can_stand_in_again;
    assert!(caught(StoreLeavesWithoutTheHomes, test).contains("has spoiled the head"));
    let test = a_spare_stays_while_an_advance_may_rest_on_its_receipt;
    assert!(caught(StoreLeavesPastTheHead, test).contains("has left too soon"));
    let test = a_spare_that_is_called_while_it_deletes_its_copy_keeps_what_it_is_sent_again;
    assert!(caught(StoreWritesWhatItIsRemoving, test).contains("a false receipt"));
}
