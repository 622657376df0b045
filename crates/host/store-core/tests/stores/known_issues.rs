//! What stores still get wrong. Each test asserts the right outcome, and is expected to fail.

use crate::world::*;
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_protocol::record::WINDOW;
use tallyguard_protocol::store_link::LinkPeer;

const MIB: usize = 1 << 20;

/// An idle volume of 8 MiB, which store 2 has lost and is about to fetch.
fn lose_a_large_copy(world: &mut World) {
    let mut owner = world.filled();
    world.rewrite(&mut owner, 8 * MIB);
    world.end(owner);
    world.kill(2);
    world.sabotage(2).wipe();
    world.start(2);
    assert!(world.run_until(2 * PERIODS.look, |it| it.fleet.shelf(2).bytes() > 0));
}

#[test]
#[should_panic = "a dead program is said to run"]
fn known_issue_a_store_names_no_owner_whose_beats_have_long_stopped() {
    let mut world = World::new(3, 0);
    // Its host has lost power, so its links do not end.
    let _owner = world.filled();
    world.wait(90 * SECOND);
    let count = ToStore::Count { volume: world.volume, head: world.head() };
    let FromStore::Counted { status, .. } = world.call(1, LinkPeer::Visitor, count) else {
        panic!()
    };
    assert_eq!(status.unwrap().owner, None, "a dead program is said to run");
}

#[test]
#[should_panic = "it waits for each piece"]
fn known_issue_a_distant_store_fetches_many_pieces_in_a_round_trip() {
    let round_trip = SECOND / 5;
    let mut world = World::with_network(3, 0, u64::MAX, PERIODS, round_trip / 2);
    lose_a_large_copy(&mut world);
    assert!(world.mends(2, 12 * round_trip), "it waits for each piece");
}

#[test]
#[should_panic = "it stays with the slow peer"]
fn known_issue_a_store_mends_from_a_quick_peer_and_not_from_a_slow_one() {
    for slow in [0, 1] {
        let mut world = World::new(3, 0);
        lose_a_large_copy(&mut world);
        let has_mended = (0..10).any(|_| {
            world.fleet.stall_disk(slow, world.now + SECOND * 3 / 2);
            world.mends(2, SECOND * 3 / 2)
        });
        assert!(has_mended, "it stays with the slow peer");
    }
}

#[test]
#[should_panic = "the store indexes records without end"]
fn known_issue_a_store_takes_no_records_far_beyond_the_last_ack() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let link = owner.links[0].unwrap();
    // Checking each receipt against the shelf would take the square of the time.
    world.sabotage(0);
    for _ in 0..3 * WINDOW / 512 {
        let pieces = Vec::from_iter((0..512).flat_map(|_| owner.pen().record(1)));
        pieces.into_iter().for_each(|piece| world.send(0, link, ToStore::Append(piece)));
        world.wait(SECOND / 10);
    }
    let last = owner.pen().digest;
    assert!(!world.receipts(&owner, last).contains(&0), "the store indexes records without end");
}
