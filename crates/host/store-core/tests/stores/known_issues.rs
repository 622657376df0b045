//! What stores still get wrong. Each test asserts the right outcome, and is expected to fail.

use crate::world::*;
use tallyguard_copies::ToStore;
use tallyguard_protocol::record::WINDOW;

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
