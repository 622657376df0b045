//! What an owner's small pieces cost a store.

use crate::world::*;
use tallyguard_copies::{FromStore, MAX_PIECE, MAX_UNTAKEN, SMALL_PIECE, ToStore};

/// Each piece comes by itself, so a store that did not wait would write some 400 times.
#[test]
fn small_pieces_share_their_syncs() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    owner.pen().piece_length = SMALL_PIECE.get();
    let mut pieces = [owner.pen().checkpoint(3 << 20), owner.pen().record(3 << 20)].concat();
    let (last, before) = (pieces.pop().unwrap(), world.fleet.shelf(0).changes());
    for piece in pieces {
        world.tell_all(&owner, ToStore::Append(piece));
        world.wait(SECOND / 100);
    }
    world.commit(&mut owner, vec![last]);
    assert!(world.mends(0, SECOND));
    assert!(world.fleet.shelf(0).changes() - before <= 12);
    assert_eq!(world.fleet.core(0).unwrap().totals().mended_bytes, 0);
}

#[test]
fn a_small_piece_is_taken_though_the_next_is_slow_to_come() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    owner.pen().piece_length = SMALL_PIECE.get();
    let first = owner.pen().record(1 << 20).remove(0);
    let (file, end) = (first.file, first.offset + first.bytes.len() as u64);
    world.tell_all(&owner, ToStore::Append(first));
    world.wait(2 * SECOND);
    assert_eq!(world.last_words(&owner), vec![Some(FromStore::Taken { file, end }); 3]);
}

#[test]
fn a_record_that_a_new_link_begins_again_gets_its_receipts() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    owner.pen().piece_length = SMALL_PIECE.get();
    let pieces = Vec::from_iter(owner.pen().record(3 << 20).into_iter().map(ToStore::Append));
    for sent in [&pieces[..100], &pieces] {
        (0..3).for_each(|store| world.hang_up(&mut owner, store));
        world.redial(&mut owner, &[]);
        for piece in sent {
            world.tell_all(&owner, piece.clone());
            world.wait(SECOND / 100);
        }
        world.wait(2 * SECOND);
    }
    let digest = owner.pen().digest;
    assert_eq!(world.receipts(&owner, digest).len(), 3);
}

#[test]
fn a_hung_disk_is_given_a_bounded_number_of_bytes_however_often_the_owner_dials() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let given = |world: &World| world.fleet.core(0).unwrap().totals().appended_bytes as usize;
    let before = given(&world);
    world.fleet.stall_disk(0, world.now + 10 * SECOND);
    for _ in 0..16 {
        world.hang_up(&mut owner, 0);
        world.redial(&mut owner, &[]);
        world.rewrite(&mut owner, 900 << 10);
    }
    let held = given(&world) - before;
    assert!((MAX_PIECE..MAX_UNTAKEN + MAX_PIECE).contains(&held), "{held}");
    assert!(world.mends(0, 20 * SECOND));
    world.kill(1);
    world.write(&mut owner, 1);
}
