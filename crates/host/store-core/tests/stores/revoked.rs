//! Machine 1 is revoked. Its own store is a thief's, so it is not told.

use crate::world::*;
use tallyguard_copies::{FromStore, LinkRefusal, ToStore};
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::store_link::{LinkPeer, StorePeer};

const THIEF: usize = 1;

fn tell(world: &mut World, stores: impl Iterator<Item = usize>) {
    let revoked = MachineTag::new(world.bed.machine(THIEF as u64).key.public());
    stores.for_each(|store| world.fleet.set_revoked(world.now, store, [revoked].into()));
    world.wait(MILLISECOND);
}

fn revoke(world: &mut World) {
    tell(world, (0..world.stores).filter(|it| *it != THIEF));
}

#[test]
fn no_write_or_boot_rests_on_a_revoked_stores_receipt() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    revoke(&mut world);
    let start = world.now;
    world.write(&mut owner, 10);
    assert!(world.now < start + 200 * MILLISECOND, "a second costs one round trip");

    world.kill(2);
    let pieces = [owner.pen().segment(900, false), owner.pen().record(1)].concat();
    assert!(!world.try_to_commit(&mut owner, pieces.clone(), 5 * SECOND), "the thief has counted");
    assert!(world.try_to_boot(5 * SECOND).is_err());
    world.start(2);
    world.commit(&mut owner, pieces);
    assert!(world.has_head(0) && world.has_head(2));
    world.boot();
}

#[cfg(debug_assertions)]
#[test]
fn counting_a_revoked_store_is_caught() {
    let bug = tallyguard_protocol::planted::Bug::RevokedStoreCounts;
    let test = no_write_or_boot_rests_on_a_revoked_stores_receipt;
    assert!(caught(bug, test).contains("the thief has counted"));
}

#[test]
fn a_new_volume_is_written_beside_a_revoked_store() {
    let mut world = World::new(3, 0);
    revoke(&mut world);
    world.filled();
}

#[test]
fn a_peer_with_only_the_log_of_a_first_write_does_not_second_it() {
    let mut world = World::new(3, 0);
    revoke(&mut world);
    let mut owner = world.boot();
    let (segment, record) = (owner.pen().segment(900, false), owner.pen().record(1));
    let [first, _, last] = [0, 1, 2].map(|store| owner.links[store].unwrap());
    record.iter().for_each(|piece| world.send(2, last, ToStore::Append(piece.clone())));
    world.wait(SECOND);
    world.sabotage(2).set_full(true);
    for piece in [segment, record].concat() {
        world.send(0, first, ToStore::Append(piece));
    }
    world.wait(5 * SECOND);
    let digest = owner.pen().digest;
    assert!(world.receipts(&owner, digest).is_empty());

    world.sabotage(2).set_full(false);
    assert!(world.run_until(60 * SECOND, |it| it.receipts(&owner, digest).contains(&0)));
}

#[test]
fn a_store_that_learns_of_its_own_revocation_gives_no_receipt() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    tell(&mut world, [THIEF].into_iter());
    world.kill(2);
    let pieces = owner.pen().record(1);
    assert!(!world.try_to_commit(&mut owner, pieces, 5 * SECOND));
}

#[test]
fn a_revoked_machine_reads_nothing_as_a_launch_or_as_a_store() {
    let mut world = World::new(3, 0);
    let _owner = world.filled();
    let (volume, file) = (world.volume, world.files(0)[0]);
    let read = ToStore::Read { id: 1, volume, file, offset: 0, length: 10 };
    let program = world.manifest("volume", THIEF as u64, SPACE);
    let (machine, launch) = (program.machine, program.launch);
    let store = LinkPeer::Store(StorePeer { meets: Default::default(), machine, launch });
    let callers = [LinkPeer::Program(program.into()), store];
    let has_bytes =
        |it: &FromStore| matches!(it, FromStore::Bytes { bytes, .. } if !bytes.is_empty());
    let mut links = Vec::new();
    for caller in &callers {
        assert!(has_bytes(&world.call(0, caller.clone(), read.clone())));
        links.extend(world.connect(0, caller.clone()));
    }

    revoke(&mut world);
    assert_eq!(world.inbox(links[0]), [FromStore::Refused(LinkRefusal::NotOwner)]);
    links.extend(callers.into_iter().filter_map(|caller| world.connect(0, caller)));
    links.iter().for_each(|link| world.send(0, *link, read.clone()));
    world.wait(SECOND);
    assert!(!links.iter().flat_map(|link| world.inbox(*link)).any(has_bytes));
}

#[test]
fn a_revoked_store_is_no_copy_but_may_still_be_fetched_from() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    world.kill(2);
    world.sabotage(0).wipe();
    revoke(&mut world);
    assert!(world.mends(0, PERIODS.look + SECOND));
    world.start(2);
    world.wait(5 * SECOND);
    assert_eq!(world.fleet.core(0).unwrap().census().short_of_copies, 1);
}

#[test]
fn a_spare_stands_in_for_a_revoked_home_and_stays() {
    let mut world = World::new(6, 0);
    let owner = world.filled();
    world.end(owner);
    let home = *world.homes.iter().find(|it| *it % 3 == 1).unwrap();
    let (spare, revoked) = ((home + 3) % 6, world.bed.machine(home as u64).key.public());
    for store in (0..6).filter(|it| *it != home) {
        world.fleet.set_revoked(world.now, store, [MachineTag::new(revoked)].into());
    }
    assert!(world.mends(spare, PERIODS.stand_in));
    assert!(!world.run_until(5 * PERIODS.look, |world| !world.has_head(spare)));
}
