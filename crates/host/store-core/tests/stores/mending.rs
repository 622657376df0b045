//! Empty, old and damaged stores repair themselves.

use crate::world::*;
use tallyguard_copies::{FromStore, Shortfall, ToStore};
use tallyguard_layout::{Clear, FileKind, FileName, Inventory, block};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store_core::{FileSlot, Shelf, ShelfOp, VolumeOp};

#[test]
fn an_empty_store_learns_and_fetches_an_idle_volume() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    world.kill(0);
    world.sabotage(0).wipe();
    world.start(0);
    assert!(world.mends(0, 2 * SECOND));
    assert_eq!(world.files(0), world.files(1));
}

#[test]
fn a_disk_that_is_wiped_or_put_back_under_a_running_store_is_noticed() {
    for (is_wiped, is_asked) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::new(3, 0);
        let mut owner = world.filled();
        let old = world.fleet.shelf(0).snapshot();
        world.write(&mut owner, 3);
        world.wait(SECOND);
        world.end(owner);
        if is_wiped {
            world.sabotage(0).wipe()
        } else {
            world.sabotage(0).restore(&old)
        }
        if is_asked {
            assert!(world.count(0).is_some() || world.has_head(0));
        }
        assert!(world.mends(0, if is_asked { SECOND } else { PERIODS.look + SECOND }));
    }
}

#[test]
fn a_store_that_fell_behind_fetches_only_what_it_lacks() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let before = world.needs().log.unwrap().length;
    world.kill(0);
    world.write(&mut owner, 4);
    world.end(owner);
    world.start(0);
    assert!(world.mends(0, SECOND));
    assert_eq!(
        world.fleet.core(0).unwrap().totals().mended_bytes,
        world.needs().log.unwrap().length - before
    );
}

#[test]
fn an_empty_store_catches_an_owner_that_never_pauses() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    world.kill(0);
    world.sabotage(0).wipe();
    world.write(&mut owner, 50);
    world.start(0);
    world.forgive(0);
    world.write(&mut owner, 60);
    // Its receipts are needed now.
    let start = world.now;
    world.kill(1);
    world.write(&mut owner, 1);
    assert!(world.now < start + 20 * MILLISECOND);
}

#[test]
fn any_damaged_byte_is_found_and_mended() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    for (turn, listed) in world.needs().files().enumerate() {
        let step = if listed.file.kind == FileKind::Log { 3 } else { 450 };
        for offset in (0..listed.length).step_by(step) {
            let (volume, restarts) = (world.volume, (turn as u64 + offset).is_multiple_of(2));
            world.sabotage(0).flip(volume, listed.file, offset);
            if restarts {
                world.kill(0);
                world.start(0);
            }
            let patience = if restarts && !listed.file.is_segment() {
                SECOND
            } else {
                PERIODS.rehash + SECOND
            };
            assert!(world.mends(0, patience), "{} at {offset}", listed.file);
            assert_eq!(world.count(0), None, "{} at {offset}", listed.file);
        }
    }
}

#[test]
fn rot_in_a_record_past_the_head_is_not_taken_for_lost_writes() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let piece = owner.pen().record(1).remove(0);
    let (volume, file, start) = (world.volume, piece.file, piece.offset);
    world.tell_all(&owner, ToStore::Append(piece.clone()));
    world.wait(SECOND);
    for offset in start..start + piece.bytes.len() as u64 {
        world.kill(0);
        world.sabotage(0).flip(volume, file, offset);
        world.start(0);
        world.wait(SECOND);
        assert_eq!(world.count(0), None, "at {offset}");
        world.sabotage(0).flip(volume, file, offset);
    }
}

#[test]
fn a_stray_log_does_not_hide_the_head() {
    let mut world = World::new(3, 0);
    let _owner = world.filled();
    let log = world.needs().log.unwrap().file;
    let slot = FileSlot::Named(FileName { counter: log.counter + 1, ..log });
    let write = VolumeOp::Write { slot, offset: 0, pieces: vec!["junk".into()] };
    let volume = world.volume;
    world.sabotage(0).run(&ShelfOp::On(volume, write)).unwrap();
    world.count(0);
    world.wait(SECOND);
    assert_eq!(world.count(0), None);
}

#[test]
fn a_restart_rehashes_no_segment_but_a_suspicion_does() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let (volume, file) =
        (world.volume, world.files(0).into_iter().find(|it| it.is_segment()).unwrap());
    world.kill(0);
    world.sabotage(0).flip(volume, file, 5);
    world.start(0);
    world.wait(SECOND);
    assert!(world.fleet.core(0).unwrap().holds(volume, world.head()) && !world.has_head(0));
    world.redial(&mut owner, &[ToStore::Suspect { volume, file }]);
    assert!(world.mends(0, SECOND));
}

#[test]
fn rot_in_an_idle_copy_is_mended_within_a_look_and_is_never_counted() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    for listed in world.needs().files() {
        for is_counted in [false, true] {
            world.wait(SECOND);
            let volume = world.volume;
            world.sabotage(0).flip(volume, listed.file, listed.length / 2);
            if is_counted {
                assert!(world.count(0).is_some() || world.has_head(0), "{}", listed.file);
            }
            assert!(world.mends(0, PERIODS.look + SECOND), "{}", listed.file);
        }
    }
}

#[test]
fn another_volumes_log_proves_no_lost_writes() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    let (volume, log) = (world.volume, world.needs().log.unwrap().file);
    let stray = FileName { counter: log.counter + (1 << 20), ..log };
    for (maker, verdict) in [(VolumeId([7; 16]), None), (volume, Some(Shortfall::Frozen))] {
        let preamble = block::preamble(&block::salt_of(maker, [1; 32]));
        let header = [&preamble[..], &block::framing(32), &world.head().0, &[0; 16]].concat();
        let inventory = Some(Inventory::default());
        let (fixed, rest) = Clear { counter: stray.counter, acked: None, inventory }.encode();
        let record =
            [&block::framing(fixed.len() + rest.len())[..], &fixed, &rest, &[0; 16]].concat();
        let (slot, pieces) = (FileSlot::Named(stray), vec![header.into(), record.into()]);
        world.kill(0);
        let write = ShelfOp::On(volume, VolumeOp::Write { slot, offset: 0, pieces });
        world.sabotage(0).run(&write).unwrap();
        world.start(0);
        world.wait(SECOND);
        assert_eq!(world.count(0), verdict);
    }
}

#[test]
fn a_peer_that_lies_spoils_nothing() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    world.kill(0);
    let pieces = [owner.pen().segment(900, false), owner.pen().record(1)].concat();
    world.commit(&mut owner, pieces);
    world.end(owner);
    (1..3).for_each(|store| world.fleet.set_lying(store, true));
    let before = world.files(0);
    world.start(0);
    world.wait(30 * SECOND);
    assert_eq!(world.count(0), Some(Shortfall::Behind), "the store has taken wrong bytes");
    assert_eq!(world.files(0), before);
    assert!(world.fleet.core(0).unwrap().totals().bad_fetches > 0);
    world.fleet.set_lying(2, false);
    assert!(world.mends(0, PERIODS.look + SECOND));
}

#[test]
fn a_volume_boots_from_three_copies_that_each_lack_another_file() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    world.end(owner);
    let (volume, files) = (world.volume, world.files(0));
    let files = Vec::from_iter(files.into_iter().filter(|it| !it.is_segment()));
    (0..3).for_each(|store| world.kill(store));
    world.sabotage(0).flip(volume, files[0], 200);
    world.sabotage(1).flip(volume, files[1], 200);
    world.sabotage(2).wipe();
    (0..3).for_each(|store| world.start(store));
    let boot = world.boot();
    for link in boot.links.iter().flatten() {
        let is_final = |it: &FromStore| matches!(it, FromStore::Lacks { why, .. } if *why != Shortfall::Mending);
        assert!(!world.inbox(*link).iter().all(is_final) || world.inbox(*link).is_empty());
    }
}

#[test]
fn stores_say_why_none_of_them_has_the_head() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let old = world.fleet.shelf(1).snapshot();
    world.write(&mut owner, 2);
    world.wait(SECOND);
    let (volume, log) = (world.volume, world.needs().log.unwrap());
    (0..3).for_each(|store| world.kill(store));
    world.sabotage(0).wipe();
    world.sabotage(1).restore(&old);
    world.sabotage(2).flip(volume, log.file, log.length - 20);
    (0..3).for_each(|store| world.start(store));
    let refused = world.try_to_boot(2 * SECOND).err().unwrap();
    let lacks = |why| Some(FromStore::Lacks { digest: world.head(), why });
    assert_eq!(
        world.last_words(&refused),
        [Shortfall::Nothing, Shortfall::Behind, Shortfall::Damaged].map(lacks)
    );
    assert_eq!(world.fleet.core(0).unwrap().census().short_of_copies, 1);
}

#[test]
fn a_full_store_keeps_what_it_has_and_catches_up_once_it_has_room() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let head = world.head();
    world.fleet.shelf(0).set_full(true);
    for _ in 0..30 {
        world.write(&mut owner, 1);
        world.wait(SECOND);
    }
    assert!(world.count(0).is_some() && world.fleet.shelf(0).verify(world.volume, head).is_ok());
    world.end(owner);
    world.fleet.shelf(0).set_full(false);
    assert!(world.mends(0, 2 * PERIODS.look));
}

#[test]
fn a_silent_peer_delays_mending_only_once() {
    for silent in [1, 2] {
        let mut world = World::new(3, 0);
        let _owner = world.filled();
        world.fleet.stall_disk(silent, world.now + 1000 * SECOND);
        world.sabotage(0).wipe();
        world.count(0);
        assert!(world.mends(0, 2 * SECOND));
    }
}

#[cfg(debug_assertions)]
#[test]
fn mending_without_a_check_is_caught() {
    let bug = tallyguard_protocol::planted::Bug::StoreMendsUnchecked;
    assert!(caught(bug, a_peer_that_lies_spoils_nothing).contains("has taken wrong bytes"));
}

#[test]
fn a_store_that_lacks_the_last_write_does_not_wait_for_the_owners_silent_host() {
    for (host, lagging) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut world = World::new(3, 0);
        world.group.0.rotate_left(host);
        let mut owner = world.filled();
        let link = owner.links[lagging].take();
        owner.cut_from.extend([lagging]);
        world.write(&mut owner, 1);
        owner.links[lagging] = link;
        (1..3).for_each(|step| world.fleet.set_cut(world.now, host, (host + step) % 3, true));
        let mut successor = world.launch();
        successor.cut_from.extend([host]);
        let head = world.head();
        let asks = [ToStore::Ask { head }];
        assert!(world.gather(&mut successor, &asks, head, SECOND), "{host}, {lagging}");
    }
}
