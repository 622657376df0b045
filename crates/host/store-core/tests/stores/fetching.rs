//! How quickly a store mends, over slow and distant links and beside slow peers.

use crate::world::*;
use std::time::Duration;
use tallyguard_copies::{Completes, ToStore};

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
fn a_distant_store_fetches_many_pieces_in_a_round_trip() {
    let round_trip = SECOND / 5;
    let mut world = World::with_network(3, 0, u64::MAX, PERIODS, round_trip / 2);
    lose_a_large_copy(&mut world);
    assert!(world.mends(2, 12 * round_trip), "it waits for each piece");
}

#[test]
fn a_store_mends_from_a_quick_peer_and_not_from_a_slow_one() {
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

/// An idle volume with segments of these sizes. Store 2 is stopped, and has lost its disk.
fn without_a_copy(network: Duration, segments: &[usize]) -> World {
    let mut world = World::with_network(3, 0, u64::MAX, PERIODS, network);
    world.kill(2);
    // Checking the shelves at each change would take far longer than the fetch.
    (0..3).for_each(|store| _ = world.sabotage(store));
    let mut launch = world.launch();
    launch.peer = world.manifest("volume", 0, 256 << 20);
    let mut owner = world.try_to_boot_as(launch, 10 * SECOND).ok().unwrap();
    owner.pen().piece_length = MIB;
    for &bytes in segments {
        let pieces = [owner.pen().segment(bytes, false), owner.pen().record(10)].concat();
        let (first, last) = pieces.split_at(pieces.len() - 1);
        for piece in first {
            world.tell_all(&owner, ToStore::Append(piece.clone()));
            world.wait(10 * MILLISECOND);
        }
        world.commit(&mut owner, last.to_vec());
    }
    world.beat(&mut owner);
    world.end(owner);
    world
}

fn begin_to_mend(world: &mut World) {
    world.start(2);
    assert!(world.run_until(PERIODS.look, |it| it.fleet.shelf(2).bytes() > 0));
}

/// It must end with no draft left.
fn mends_at(world: &mut World, bytes_a_second: u32) -> bool {
    let bytes = world.fleet.shelf(0).bytes();
    let has_mended = world.mends(2, Duration::from_secs(bytes) / bytes_a_second);
    world.wait(SECOND);
    has_mended && world.fleet.shelf(2).bytes() == bytes
}

#[test]
fn a_store_20_ms_away_mends_large_and_small_files_at_its_links_speed() {
    for segments in [&[64 * MIB][..], &[2 * MIB; 32]] {
        for (link, least) in [(125_000_000, 100_000_000), (1_250_000_000, 200_000_000)] {
            let mut world = without_a_copy(10 * MILLISECOND, segments);
            world.fleet.limit_receiving(2, link);
            begin_to_mend(&mut world);
            assert!(mends_at(&mut world, least), "{} files over {link}", segments.len());
        }
    }
}

#[test]
fn a_slow_link_that_both_peers_share_carries_little_twice() {
    for segments in [&[6 * MIB][..], &[MIB / 2; 12]] {
        for link in [125_000, 2_000_000] {
            let mut world = without_a_copy(MILLISECOND, segments);
            world.fleet.limit_receiving(2, link);
            begin_to_mend(&mut world);
            assert!(mends_at(&mut world, link / 5 * 4), "{} files over {link}", segments.len());
        }
    }
}

#[test]
fn a_peer_that_slows_after_it_has_won_is_left() {
    for slow in [0, 1] {
        let mut world = without_a_copy(MILLISECOND, &[32 * MIB]);
        world.fleet.limit_sending(slow, 12_000_000);
        world.fleet.limit_sending(1 - slow, 6_000_000);
        begin_to_mend(&mut world);
        world.wait(3 * SECOND / 2);
        world.fleet.limit_sending(slow, 1_000_000);
        assert!(mends_at(&mut world, 5_000_000));
    }
}

#[test]
fn a_quick_liar_wins_only_once() {
    for liar in [0, 1] {
        let mut world = without_a_copy(MILLISECOND, &[16 * MIB]);
        world.fleet.limit_sending(liar, 8_000_000);
        world.fleet.limit_sending(1 - liar, 4_000_000);
        begin_to_mend(&mut world);
        world.fleet.set_lying(liar, true);
        assert!(mends_at(&mut world, 2_500_000));
        assert_eq!(world.fleet.core(2).unwrap().totals().bad_fetches, 1);
    }
}

#[test]
fn a_spare_that_is_called_waits_for_neither_a_dead_home_nor_a_slow_one() {
    for (dead, slow) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut world = World::new(6, 0);
        let mut owner = world.filled();
        let (dead, slow) = (world.homes[dead], world.homes[slow]);
        let spare = (dead + 3) % 6;
        world.fleet.set_cut(world.now, spare, dead, true);
        world.fleet.stall_disk(slow, world.now + 10 * SECOND);
        world.send(spare, owner.links[spare].unwrap(), ToStore::Substitute);
        let piece = owner.pen().record(10).remove(0);
        let Completes::State(digest) = piece.completes else { panic!() };
        world.tell_all(&owner, ToStore::Append(piece));
        assert!(world.run_until(SECOND / 12, |it| it.receipts(&owner, digest).contains(&spare)));
    }
}

#[test]
fn a_large_file_passes_a_link_that_keeps_breaking() {
    let mut world = without_a_copy(MILLISECOND, &[8 * MIB]);
    world.kill(1);
    world.fleet.limit_receiving(2, 2_000_000);
    begin_to_mend(&mut world);
    let has_mended = (0..12).any(|_| {
        [true, false].into_iter().for_each(|is_cut| world.fleet.set_cut(world.now, 0, 2, is_cut));
        world.mends(2, SECOND)
    });
    assert!(has_mended);
}
