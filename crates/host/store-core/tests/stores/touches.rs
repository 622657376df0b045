//! Logs whose change time has moved.

use crate::world::*;
use tallyguard_copies::ToStore;
use tallyguard_layout::{FileKind, FileName};

fn log_of(world: &World) -> FileName {
    world.files(0).into_iter().rfind(|it| it.kind == FileKind::Log).unwrap()
}

fn disk_failures(world: &World) -> [u64; 3] {
    [0, 1, 2].map(|store| world.fleet.core(store).unwrap().totals().disk_failures)
}

#[test]
fn a_log_that_every_host_touches_before_every_piece_costs_no_link_and_no_disk_failure() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let log = log_of(&world);
    let mut pieces = Vec::from_iter((0..5).flat_map(|_| owner.pen().record(1000)));
    // Some of the writes end one record and begin the next.
    for pair in pieces.chunks_mut(2) {
        (0..3).for_each(|store| world.fleet.shelf(store).touch(world.volume, log));
        pair.iter().for_each(|piece| world.tell_all(&owner, ToStore::Append(piece.clone())));
        world.wait(MILLISECOND);
    }
    world.wait(SECOND);
    let last = owner.pen().digest;
    assert_eq!((world.receipts(&owner, last).len(), disk_failures(&world)), (3, [0; 3]));
}

#[test]
fn a_log_that_was_restored_in_place_gives_no_false_receipt() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let log = log_of(&world);
    world.fleet.shelf(0).flip(world.volume, log, 300);
    world.fleet.shelf(0).touch(world.volume, log);
    world.forgive(0);
    world.write(&mut owner, 2);
    world.beat(&mut owner);
    assert!(world.mends(0, 5 * SECOND));
    assert_eq!(disk_failures(&world), [1, 0, 0]);
}

#[cfg(debug_assertions)]
#[test]
fn believing_a_touched_log_is_caught() {
    let bug = tallyguard_protocol::planted::Bug::StoreBelievesATouchedLog;
    let test = a_log_that_was_restored_in_place_gives_no_false_receipt;
    assert!(caught(bug, test).contains("a false receipt"));
}
