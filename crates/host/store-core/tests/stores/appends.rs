//! Receipts, who may append, quotas, deletion and freezing.

use crate::pen::Pen;
use crate::world::*;
use tallyguard_copies::{
    Completes, FromStore, LinkRefusal, MAX_PIECE, MAX_READS, Shortfall, ToStore,
};
use tallyguard_layout::Needs;
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::record::{CLAIM_JUMP, Command, Record, VolumeState};
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_store_core::{FileSlot, ShelfOp, VolumeOp};

fn refusals(why: LinkRefusal) -> Vec<Option<FromStore>> {
    vec![Some(FromStore::Refused(why)); 3]
}

#[test]
fn each_store_keeps_exactly_what_the_head_needs() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let pieces = [owner.pen().segment(700, true), owner.pen().record(1)].concat();
    world.commit(&mut owner, pieces);
    world.beat(&mut owner);
    world.wait(SECOND);
    let mut needed = Vec::from_iter(world.needs().files().map(|it| it.file));
    needed.sort();
    assert_eq!(needed.len(), 3);
    for store in 0..3 {
        assert_eq!((world.files(store), world.count(store)), (needed.clone(), None));
        assert_eq!(world.fleet.core(store).unwrap().totals().mended_bytes, 0);
    }
}

#[test]
fn a_receipt_waits_for_every_file_that_its_record_lists() {
    let mut world = World::new(3, 0);
    let mut owner = world.boot();
    let (checkpoint, record) = (owner.pen().checkpoint(1000), owner.pen().record(1));
    assert!(!world.try_to_commit(&mut owner, record, 3 * SECOND));
    let (digest, appends) =
        (owner.pen().digest, Vec::from_iter(checkpoint.into_iter().map(ToStore::Append)));
    assert!(world.gather(&mut owner, &appends, digest, SECOND));
}

#[test]
fn a_stalled_disk_delays_no_write_and_no_beat_and_the_mesh_is_not_asked() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    world.beat(&mut owner);
    let (start, readings) = (world.now, world.readings);
    world.fleet.stall_disk(0, start + 60 * SECOND);
    for _ in 0..40 {
        world.write(&mut owner, 2);
        world.beat(&mut owner);
        world.wait(SECOND / 4);
    }
    assert!(world.now < start + 11 * SECOND && !world.has_head(0));
    assert_eq!(world.readings, readings);
    assert!(world.mends(0, 60 * SECOND));
    assert_eq!(world.fleet.core(0).unwrap().totals().mended_bytes, 0);
}

#[test]
fn a_record_that_a_power_cut_has_torn_in_every_store_is_taken_again() {
    for length in [300, 301] {
        let mut world = World::new(3, 0);
        let mut owner = world.filled();
        let record = owner.pen().record(length);
        let (slot, offset) = (FileSlot::Named(record[0].file), record[0].offset);
        let write = VolumeOp::Write { slot, offset, pieces: vec![record[0].bytes.clone()] };
        for store in 0..3 {
            world.kill(store);
            world.fleet.shelf(store).tear(&ShelfOp::On(world.volume, write.clone()));
            world.start(store);
        }
        world.commit(&mut owner, record);
        world.write(&mut owner, 1);
    }
}

#[test]
fn other_bytes_from_an_owner_spoil_no_head_and_leave_no_false_belief() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let (mut piece, digest) = (owner.pen().record(10).remove(0), owner.pen().digest);
    assert!(world.gather(&mut owner, &[ToStore::Append(piece.clone())], digest, SECOND));
    (piece.offset, piece.completes) = (piece.offset - 20, Completes::Nothing);
    world.tell_all(&owner, ToStore::Append(piece));
    world.wait(SECOND);
    assert!(world.has_head(0) && !world.fleet.core(0).unwrap().holds(world.volume, digest));
}

#[test]
fn an_owner_that_gives_one_file_two_hashes_has_it_read_once_for_each() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let segment = world.needs().files().find(|it| it.file.is_segment()).unwrap();
    let mut pieces = owner.pen().segment(1, false);
    let (file, completes) = (segment.file, Completes::File(Hash([7; 32])));
    (pieces[0].file, pieces[0].offset, pieces[0].completes) = (file, 0, completes);
    world.tell_all(&owner, ToStore::Append(pieces.remove(0)));
    world.wait(10 * SECOND);
    for store in 0..3 {
        assert_eq!(world.fleet.core(store).unwrap().totals().damaged_files, 1);
    }
    world.end(owner);
    world.boot();
}

#[test]
fn of_many_counts_that_wait_for_a_stalled_disk_all_but_the_newest_are_answered_at_once() {
    let mut world = World::new(3, 0);
    world.filled();
    world.fleet.stall_disk(0, world.now + 60 * SECOND);
    let count = ToStore::Count { volume: world.volume, head: world.head() };
    let links = Vec::from_iter((0..40).map(|_| world.connect(0, LinkPeer::Visitor).unwrap()));
    links.iter().for_each(|link| world.send(0, *link, count.clone()));
    world.wait(SECOND / 2);
    let answered = Vec::from_iter(links.iter().map(|link| world.inbox(*link).len()));
    assert_eq!(answered, [vec![1; 24], vec![0; 16]].concat());
}

#[test]
fn a_launch_that_the_mesh_does_not_name_writes_nothing() {
    let mut world = World::new(3, 0);
    let owner = world.filled();
    let (files, mut clone) = (world.files(0), world.launch());
    let epoch = world.record().counter + CLAIM_JUMP;
    let group = owner.peer.volume.group_id();
    let record = Pen::new(world.volume, group, epoch, world.head(), &world.needs()).record(1);
    clone.epoch = Some(epoch);
    world.redial(&mut clone, &Vec::from_iter(record.into_iter().map(ToStore::Append)));
    world.wait(SECOND);
    assert_eq!(world.files(0), files, "a clone has written");
    assert_eq!(world.last_words(&clone), refusals(LinkRefusal::NotOwner));
}

#[test]
fn a_successor_ends_the_old_owners_links_and_may_not_append_to_its_files() {
    let mut world = World::new(3, 0);
    let mut old = world.filled();
    let new = world.boot();
    world.wait(SECOND);
    assert_eq!(world.last_words(&old), refusals(LinkRefusal::NotOwner));
    world.tell_all(&new, ToStore::Append(old.pen().record(1).remove(0)));
    assert_eq!(world.last_words(&new), refusals(LinkRefusal::BadRequest));
}

#[test]
fn files_that_an_unacked_record_replaces_are_kept() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let pieces = [owner.pen().checkpoint(500), owner.pen().record(1)].concat();
    let (digest, appends) =
        (owner.pen().digest, Vec::from_iter(pieces.into_iter().map(ToStore::Append)));
    assert!(world.gather(&mut owner, &appends, digest, SECOND));
    world.wait(200 * SECOND);
    let files = world.files(0).len();
    let mut next = world.boot();
    world.write(&mut next, 1);
    world.wait(SECOND);
    assert_eq!(world.files(0).len(), files - 2 + 1);
}

#[test]
fn a_boot_can_read_a_state_that_a_busy_owner_has_since_replaced() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let (head, log, mut boot) = (world.head(), world.needs().log.unwrap(), world.launch());
    world.write(&mut owner, 3);
    assert!(world.gather(&mut boot, &[ToStore::Ask { head }], head, SECOND));
    let pieces = [owner.pen().checkpoint(500), owner.pen().record(1)].concat();
    world.commit(&mut owner, pieces);
    world.beat(&mut owner);
    for id in 0..5 {
        world.wait(8 * SECOND);
        let (volume, file, length) = (world.volume, log.file, log.length as u32);
        world.tell_all(&boot, ToStore::Read { id, volume, file, offset: 0, length });
    }
    assert!(world.fleet.shelf(0).verify(world.volume, head).is_ok());
    world.wait(11 * SECOND);
    assert!(!world.files(0).contains(&log.file));
    world.tell_all(&boot, ToStore::Ask { head });
    world.wait(SECOND);
    assert_eq!(
        world.last_words(&boot)[0],
        Some(FromStore::Lacks { digest: head, why: Shortfall::Passed })
    );
}

fn stays_frozen(restarts: bool, lost_to: fn(Record) -> VolumeState) {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    let old = world.record();
    world.write(&mut owner, 5);
    world.wait(SECOND);
    world.end(owner);
    let (true_head, files) = (world.head(), world.files(0));
    (world.mesh, world.generation) = (lost_to(Record { owner: None, ..old }), 1);
    for store in (0..3).filter(|_| restarts) {
        world.kill(store);
        world.start(store);
    }
    let Err(refused) = world.try_to_boot(10 * SECOND) else {
        panic!("a lost write went unnoticed")
    };
    let frozen = FromStore::Lacks { digest: world.head(), why: Shortfall::Frozen };
    assert_eq!(world.last_words(&refused), vec![Some(frozen); 3]);

    // Even a claim, which makes every file of the lost writes look dead, deletes nothing.
    let Record { epoch, digest, .. } = world.record();
    world.command(&refused, Command::Claim { epoch, digest });
    world.wait(300 * SECOND);
    assert_eq!(world.files(0), files);
    assert!((0..3).all(|it| world.fleet.shelf(it).verify(world.volume, true_head).is_ok()));
    assert_eq!(world.fleet.core(0).unwrap().census().frozen, 1);
}

#[test]
fn stores_freeze_once_the_mesh_has_lost_writes() {
    for restarts in [false, true] {
        stays_frozen(restarts, VolumeState::Live);
        stays_frozen(restarts, |_| VolumeState::Unknown);
    }
}

#[test]
fn a_destroyed_volume_frees_its_files_and_its_room() {
    let mut world = World::with_capacity(3, 0, SPACE + SPACE / 2);
    let owner = world.filled();
    let other = LinkPeer::Program(world.manifest("other", 0, SPACE).into());
    let ask = ToStore::Ask { head: Digest::EMPTY };
    assert_eq!(world.call(0, other.clone(), ask), FromStore::Refused(LinkRefusal::NoRoom));
    world.command(&owner, Command::Destroy);
    (0..3).for_each(|store| _ = world.sabotage(store));
    world.end(owner);
    world.wait(100 * SECOND);
    let census = world.fleet.core(0).unwrap().census();
    let empty = tallyguard_store_core::StoreCensus {
        has_read_labels: true,
        capacity: census.capacity,
        ..Default::default()
    };
    assert_eq!((world.fleet.shelf(0).bytes(), census), (0, empty));
    let link = world.connect(0, other).unwrap();
    assert!(world.is_open(link));
    let late = LinkPeer::Program(world.launch().peer.into());
    let link = world.connect(1, late).unwrap();
    assert_eq!(world.inbox(link), [FromStore::Refused(LinkRefusal::Destroyed)]);
}

#[test]
fn a_volume_cannot_pass_its_quota_but_can_replace_its_files_for_ever() {
    let mut world = World::new(3, 0);
    let mut owner = world.boot();
    owner.pen().piece_length = MAX_PIECE;
    (0..3).for_each(|store| _ = world.sabotage(store));
    for _ in 0..4 {
        let pieces =
            [owner.pen().segment(SPACE as usize / 2, true), owner.pen().record(1)].concat();
        world.commit(&mut owner, pieces);
    }
    for piece in owner.pen().segment(SPACE as usize * 3 / 4, false) {
        world.tell_all(&owner, ToStore::Append(piece));
        world.wait(SECOND / 10);
    }
    assert_eq!(world.last_words(&owner), refusals(LinkRefusal::OverQuota));
    assert!(world.fleet.shelf(0).bytes() <= SPACE + SPACE / 8 + MAX_PIECE as u64);
    let mut next = world.boot();
    world.write(&mut next, 1);
}

#[test]
fn only_the_volumes_own_launches_and_stores_may_read_it() {
    let mut world = World::new(4, 0);
    world.group.0.pop();
    let owner = world.filled();
    let (volume, Needs { log, .. }) = (world.volume, world.needs());
    let read = ToStore::Read { id: 7, volume, file: log.unwrap().file, offset: 0, length: 4 };
    let answer = |bytes: &'static [u8]| FromStore::Bytes { id: 7, bytes: bytes.into() };
    let store = |world: &World, number| {
        let (machine, launch) = (world.bed.machine(number).key.public(), owner.peer.launch);
        LinkPeer::Store(tallyguard_protocol::store_link::StorePeer {
            meets: Default::default(),
            machine,
            launch,
        })
    };
    let program = |world: &World, name, machine| {
        LinkPeer::Program(world.manifest(name, machine, SPACE).into())
    };
    for (peer, expected) in [
        (program(&world, "volume", 1), answer(b"TGUA")),
        (store(&world, 1), answer(b"TGUA")),
        (store(&world, 3), answer(b"")),
        (program(&world, "other", 1), answer(b"")),
        (program(&world, "volume", 3), FromStore::Refused(LinkRefusal::NotInGroup)),
        (LinkPeer::Visitor, FromStore::Refused(LinkRefusal::BadRequest)),
    ] {
        world.is_mesh_silent = true;
        assert_eq!(world.call(0, peer, read.clone()), expected);
    }
    (0..=MAX_READS).for_each(|_| world.tell_all(&owner, read.clone()));
    assert_eq!(world.last_words(&owner)[..3], refusals(LinkRefusal::BadRequest));
}

#[cfg(debug_assertions)]
#[test]
fn planted_bugs_are_caught() {
    use tallyguard_protocol::planted::Bug::*;
    for (bug, test, expected) in [
        (
            ReceiptBeforeTheSync,
            each_store_keeps_exactly_what_the_head_needs as fn(),
            "a false receipt",
        ),
        (
            ReceiptIgnoresTheInventory,
            a_receipt_waits_for_every_file_that_its_record_lists,
            "a false receipt",
        ),
        (
            StoreTakesAnyLaunchsAppends,
            a_launch_that_the_mesh_does_not_name_writes_nothing,
            "a clone has written",
        ),
        (
            StoreDeletesUnderItsOwnTip,
            files_that_an_unacked_record_replaces_are_kept,
            "has spoiled the head",
        ),
        (
            StoreNeverFreezes,
            stores_freeze_once_the_mesh_has_lost_writes,
            "a lost write went unnoticed",
        ),
    ] {
        let message = caught(bug, test);
        assert!(message.contains(expected), "{bug:?}: {message}");
    }
}
