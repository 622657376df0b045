//! An owner writes damaged files afresh from its memory, whatever else happens meanwhile.

use crate::rig::{CachedDisk, Content, Event, FailedSync, Life, OPTIONS, Rig, content};
use rand::Rng;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::record::WINDOW;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::{Files, MemoryDisk, MemoryMesh};
use tallyguard_sdk::{
    Code, Completion, Disk, DiskOp, DiskReply, DiskResult, Error, FileName, Stall, StandbyState,
};

/// Answers the program's next disk operation that `is_wanted`, without carrying it out.
fn answer(rig: &mut Rig, program: usize, is_wanted: fn(&DiskOp) -> bool, result: DiskResult) {
    let matches = |event: &Event| matches!(event, Event::Write(_, op) if is_wanted(op));
    while !rig.programs[program].events.iter().any(matches) {
        if !rig.step_where(|event| !matches(event)) {
            assert!(rig.programs[program].events.iter().any(matches), "it asks for no such thing");
        }
    }
    let Some(Event::Write(lane, _)) =
        rig.programs[program].events.extract_if(.., |it| matches(it)).next()
    else {
        unreachable!()
    };
    rig.instance(program).disk_done(lane, result);
}

fn is_a_check(op: &DiskOp) -> bool {
    matches!(op, DiskOp::Check { .. })
}

fn is_an_append(op: &DiskOp) -> bool {
    matches!(op, DiskOp::Append { .. })
}

fn find_damage(rig: &mut Rig, owner: usize) {
    rig.instance(owner).check_files();
    answer(rig, owner, is_a_check, Ok(DiskReply::Damaged));
}

/// An idle owner with one key, whose files are gone.
fn bereft() -> (Rig, usize) {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    rig.settle();
    rig.disks[0].visible.0.clear();
    (rig, owner)
}

fn finish_healing(rig: &mut Rig, owner: usize) {
    rig.run_until(|rig| (!rig.instance(owner).is_healing()).then_some(()));
}

#[test]
fn a_backup_that_ends_in_a_proof_is_stale_after_a_healing_and_not_forked() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let owner = rig.boot(0).unwrap();
    let acked = rig.put(owner, "a", "1").unwrap();
    rig.rest();
    let backup = rig.files(0);
    rig.disks[0].visible.0.clear();
    find_damage(&mut rig, owner);
    finish_healing(&mut rig, owner);
    assert_eq!(rig.head().counter, acked + 1, "the healing has the counter of the proof");
    assert_eq!(rig.boot_on(backup), Err(Code::Stale));
}

fn after_a_power_cut(rig: &mut Rig) -> Result<Content, Code> {
    rig.cut_power(0);
    rig.boot(0).map(|next| rig.content(next).unwrap())
}

/// Runs until nothing more can happen without a tick, while every append finds the disk full.
fn settle_on_a_full_disk(rig: &mut Rig, owner: usize) -> Vec<(FileName, Vec<u8>)> {
    let mut refused = Vec::new();
    loop {
        while rig.step_where(|event| !matches!(event, Event::Write(_, DiskOp::Append { .. }))) {}
        match rig.programs[owner].events.pop() {
            Some(Event::Write(lane, DiskOp::Append { file, bytes, .. })) => {
                rig.disks[0].visible.0.insert(file, bytes[..50].to_vec());
                refused.push((file, bytes));
                rig.instance(owner).disk_done(lane, Err(ErrorKind::StorageFull.into()));
            }
            _ => return refused,
        }
    }
}

#[test]
fn an_idle_owner_heals_with_no_call() {
    let (mut rig, owner) = bereft();
    find_damage(&mut rig, owner);
    rig.settle();
    assert!(!rig.instance(owner).is_healing());
    rig.rest();
    assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1")])));
}

/// The damage is only reported, so the files must boot however the healings end.
#[test]
fn no_crash_during_healings_and_checkpoints_loses_an_acked_write() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        // Some checkpoints have several pieces.
        rig.value_bytes = if seed % 30 == 0 { 100_000..300_000 } else { 8..40 };
        let mut allowed = vec![Content::new()];
        for _ in 0..3 {
            let mut life = Life::boot(&mut rig, 0, &allowed);
            for _ in 0..rig.rng.random_range(1..8) {
                let steps = rig.rng.random_range(0..30);
                life.run(&mut rig, &allowed, steps);
                let finds = |op: &DiskOp| matches!(op, DiskOp::Append { .. } | DiskOp::Remove(_));
                let events = &mut rig.programs[life.program].events;
                let found = events.extract_if(
                    ..,
                    |it| matches!(it, Event::Write(_, op) | Event::Sync(_, op, _) if finds(op)),
                );
                let found = { found }.next();
                if let Some(Event::Write(lane, _) | Event::Sync(lane, ..)) = found {
                    rig.instance(life.program).disk_done(lane, Ok(DiskReply::Damaged));
                }
            }
            let steps = rig.rng.random_range(0..30);
            life.run(&mut rig, &allowed, steps);
            if rig.rng.random_ratio(1, 4) {
                rig.run_until(|rig| (life.acked(rig) == life.writes()).then_some(()));
            }
            allowed = life.legacy(&rig).unwrap();
            rig.cut_power(0);
        }
        Life::boot(&mut rig, 0, &allowed);
    }
}

#[test]
fn a_crash_at_any_step_of_a_healing_is_refused_or_loses_nothing() {
    let mut outcomes = BTreeSet::new();
    for steps in 0..30 {
        let (mut rig, owner) = bereft();
        rig.disks[0] = CachedDisk::default();
        let write = rig.start_put(owner, "b", "2");
        answer(&mut rig, owner, is_an_append, Ok(DiskReply::Damaged));
        (0..steps).for_each(|_| _ = rig.step());
        let is_acked = rig.instance(owner).outcome(&write).is_some();
        let found = after_a_power_cut(&mut rig);
        match &found {
            Ok(found) => assert_eq!(*found, content(&[("a", "1"), ("b", "2")])),
            Err(code) => assert!(!is_acked && code.exit_code() == 5, "{code:?}"),
        }
        outcomes.insert((is_acked, found.is_ok()));
    }
    assert_eq!(outcomes, [(false, false), (false, true), (true, true)].into());
}

#[test]
fn with_no_room_an_owner_serves_reads_refuses_writes_and_uses_up_no_counter_or_key() {
    let (mut rig, owner) = bereft();
    find_damage(&mut rig, owner);
    let (mut tried, head) = (Vec::new(), rig.head());
    for _ in 0..200 {
        tried.extend(settle_on_a_full_disk(&mut rig, owner));
        assert!(rig.files(0).0.is_empty());
        let refused = rig.instance(owner).transact(|tx| tx.put("b", "2")).map(drop);
        assert_eq!(refused, Err(Error::Unavailable(Stall::NoRoomToHeal)));
        rig.instance(owner).tick();
        let (seen, read) = rig.start_read(owner);
        tried.extend(settle_on_a_full_disk(&mut rig, owner));
        assert_eq!(rig.instance(owner).outcome(&read), Some(Ok(head.counter)));
        assert_eq!(seen, content(&[("a", "1")]));
    }
    let (names, salts): (BTreeSet<_>, BTreeSet<_>) =
        tried.iter().map(|(file, bytes)| (*file, &bytes[8..40])).unzip();
    assert!(tried.len() > 10);
    assert_eq!((names.len(), salts.len()), (2, tried.len()));
    finish_healing(&mut rig, owner);
    assert_eq!(rig.put(owner, "b", "2"), Ok(head.counter + 2));
    assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1"), ("b", "2")])));
}

#[test]
fn a_close_outwaits_its_timeout_for_room_to_heal() {
    let (mut rig, owner) = bereft();
    let close = rig.instance(owner).close().unwrap();
    answer(&mut rig, owner, is_a_check, Ok(DiskReply::Damaged));
    for _ in 0..1000 {
        settle_on_a_full_disk(&mut rig, owner);
        rig.instance(owner).tick();
        assert_eq!(rig.instance(owner).outcome(&close), None);
    }
    rig.wait(owner, close).unwrap();
    assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1")])));
}

#[test]
fn a_close_waits_for_as_long_as_its_reading_of_the_files_gets_further() {
    for gets_further in [true, false] {
        let (mut rig, owner) = bereft();
        let close = rig.instance(owner).close().unwrap();
        while rig.step_where(|event| !matches!(event, Event::Write(_, op) if is_a_check(op))) {}
        for _ in 0..1000 {
            gets_further.then(|| rig.instance(owner).note_disks_progress());
            rig.instance(owner).tick();
        }
        let stalled = Some(Err(Error::Unavailable(Stall::DiskStalled)));
        assert_eq!(rig.instance(owner).outcome(&close), stalled.filter(|_| !gets_further));
        if gets_further {
            answer(&mut rig, owner, is_a_check, Ok(DiskReply::Damaged));
            rig.wait(owner, close).unwrap();
            assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1")])));
        }
    }
}

#[test]
fn a_close_that_heals_outwaits_a_silent_mesh_and_a_slow_disk() {
    for answers in 0..2 {
        let (mut rig, owner) = bereft();
        let close = rig.instance(owner).close().unwrap();
        answer(&mut rig, owner, is_a_check, Ok(DiskReply::Damaged));
        let wait = |rig: &mut Rig, for_the_disk: bool| {
            for _ in 0..1000 {
                while rig.step_where(|event| event.is_disk() != for_the_disk) {}
                rig.instance(owner).tick();
            }
            rig.instance(owner).outcome(&close)
        };
        // The mesh is asked who the owner is, and later for the advance.
        (0..answers).for_each(|_| assert_eq!(wait(&mut rig, true), None));
        assert_eq!(wait(&mut rig, false), None);
        rig.wait(owner, close).unwrap();
        assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1")])));
    }
}

#[test]
fn a_volume_with_no_room_to_heal_can_be_destroyed() {
    for ticks in 0..8 {
        let (mut rig, owner) = bereft();
        find_damage(&mut rig, owner);
        settle_on_a_full_disk(&mut rig, owner);
        let destroy = rig.instance(owner).destroy().unwrap();
        (0..ticks).for_each(|_| rig.instance(owner).tick());
        settle_on_a_full_disk(&mut rig, owner);
        assert!(matches!(rig.instance(owner).outcome(&destroy), Some(Ok(_))));
        assert!(rig.files(0).0.is_empty());
    }
}

#[test]
fn a_write_before_a_destroy_is_acked_only_once_the_damaged_files_are_gone() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    let damaged = *rig.files(0).0.keys().next().unwrap();
    find_damage(&mut rig, owner);
    let write = rig.start_put(owner, "b", "2");
    let destroy = rig.instance(owner).destroy().unwrap();
    rig.wait(owner, write).unwrap();
    assert!(!rig.files(0).0.contains_key(&damaged));
    rig.wait(owner, destroy).unwrap();
}

#[test]
fn a_healing_waits_for_the_right_to_make_files() {
    let (mut rig, owner) = bereft();
    find_damage(&mut rig, owner);
    answer(&mut rig, owner, is_an_append, Err(ErrorKind::PermissionDenied.into()));
    finish_healing(&mut rig, owner);
    assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1")])));
}

#[test]
fn a_failed_sync_ends_an_owner_that_heals() {
    let (mut rig, owner) = bereft();
    find_damage(&mut rig, owner);
    rig.failing_sync = Some((0, FailedSync::Data));
    let head = rig.head();
    assert_eq!(rig.put(owner, "b", "2").unwrap_err().code(), Code::Io);
    assert_eq!(rig.head(), head);
}

#[test]
fn a_disk_that_fails_during_a_healing_fails_the_calls_and_the_close_still_heals() {
    for syncs in 0..2 {
        let (mut rig, owner) = bereft();
        find_damage(&mut rig, owner);
        rig.failing_sync = Some((syncs, FailedSync::Data));
        let write = rig.start_put(owner, "b", "2");
        assert!(rig.wait(owner, write).is_err_and(|it| it.code() == Code::Io && it.in_doubt()));
        assert_eq!(rig.instance(owner).read(|_| ()).unwrap_err().code(), Code::Io);
        let close = rig.instance(owner).close().unwrap();
        assert_eq!(rig.wait(owner, close).unwrap_err().code(), Code::Io);
        assert!(rig.instance(owner).outcome(&write).unwrap().is_err());
        assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1"), ("b", "2")])));
    }
}

/// It finds damage in the first append after `fails` is set, and takes no file until that is cleared.
#[derive(Clone, Default)]
struct FailingDisk {
    disk: MemoryDisk,
    fails: Arc<AtomicBool>,
    has_lost_its_files: Arc<AtomicBool>,
}

impl Disk for FailingDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        if !is_an_append(&op) || !self.fails.load(SeqCst) {
            return self.disk.submit(op, done);
        }
        self.disk.files().0.clear();
        let result = match self.has_lost_its_files.swap(true, SeqCst) {
            false => Ok(DiskReply::Damaged),
            true => Err(ErrorKind::StorageFull.into()),
        };
        std::thread::spawn(move || done.finish(result));
    }

    fn read_block(&self, _: FileName, _: u32, _: u32, _: Hash) -> std::io::Result<Vec<u8>> {
        unreachable!("the volume has no segments")
    }
}

#[test]
fn an_ignored_write_fails_the_calls_and_the_close_still_heals() {
    let (mesh, disk) = (MemoryMesh::new(0), FailingDisk::default());
    let volume = Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), OPTIONS).unwrap();
    volume.put("acked", "kept").unwrap();
    disk.fails.store(true, SeqCst);
    // The first few are taken. One is then refused, since the healing has found no room.
    let mut taken = Vec::new();
    loop {
        let mut put = Box::pin(volume.pipelined().put("later", ""));
        match put.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(refusal) => break assert!(refusal.is_err_and(|it| !it.in_doubt())),
            Poll::Pending => taken.push(put),
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(volume.pipelined().put("ignored", ""));
    assert_eq!(volume.get("acked"), Err(Error::DroppedWrite));
    let close = volume.pipelined().clone().close();
    disk.fails.store(false, SeqCst);
    assert_eq!(close.wait().unwrap_err().code(), Code::BadRequest);
    assert!(taken.into_iter().all(|put| pollster::block_on(put).is_err()));
    assert_eq!(mesh.open("v", &disk.disk).unwrap().get("acked").unwrap().unwrap(), b"kept");
}

#[test]
fn an_owner_heals_with_more_writes_waiting_than_one_advance_can_cover() {
    for ends_early in [false, true] {
        let (mut rig, owner) = bereft();
        let (head, writes) = (rig.head().counter, 2 * WINDOW + 100);
        let tickets: Vec<_> =
            (0..writes).map(|key| rig.start_put(owner, &key.to_string(), "")).collect();
        answer(&mut rig, owner, is_an_append, Ok(DiskReply::Damaged));
        let awaited = if ends_early { 0 } else { writes - 1 };
        assert_eq!(rig.wait(owner, tickets[awaited as usize]), Ok(head + awaited + 1));
        assert_eq!(after_a_power_cut(&mut rig).unwrap().len() as u64, 1 + writes);
    }
}

#[test]
fn healings_that_are_each_damaged_in_turn_pile_up_no_files() {
    let (mut rig, owner) = bereft();
    find_damage(&mut rig, owner);
    let write = rig.start_put(owner, "b", "2");
    for _ in 0..20 {
        let head = rig.head();
        rig.run_until(|rig| (rig.head() != head).then_some(()));
        answer(&mut rig, owner, |op| matches!(op, DiskOp::Remove(_)), Ok(DiskReply::Damaged));
        assert!(rig.files(0).0.len() <= 4 && rig.instance(owner).outcome(&write).is_none());
    }
    rig.wait(owner, write).unwrap();
    assert_eq!(rig.files(0).0.len(), 2);
    assert_eq!(after_a_power_cut(&mut rig), Ok(content(&[("a", "1"), ("b", "2")])));
}

#[test]
fn a_standby_outlasts_damage_until_its_owner_has_healed() {
    let damages: [fn(&mut Files); 4] = [
        |files| files.0.clear(),
        |files| files.0.values_mut().for_each(|bytes| _ = bytes.pop()),
        |files| files.0.values_mut().for_each(|bytes| bytes[60] ^= 1),
        |files| files.0.values_mut().for_each(|bytes| bytes[110] ^= 1),
    ];
    for seed in 0..40 {
        let mut rig = Rig::new(seed);
        let owner = rig.boot(0).unwrap();
        rig.put(owner, "a", "1").unwrap();
        let (epoch, standby) = (rig.head().epoch, rig.launch(0, Purpose::Standby));
        rig.settle();
        assert!(matches!(rig.instance(standby).standby_state(), StandbyState::Following { .. }));
        damages[seed as usize % 4](&mut rig.disks[0].visible);
        (0..1000).for_each(|_| _ = rig.step_or_tick());
        find_damage(&mut rig, owner);
        let write = rig.start_put(owner, "b", "2");
        while rig.instance(owner).outcome(&write).is_none() {
            rig.instance(standby).tick();
            rig.step();
        }
        rig.instance(standby).promote(epoch);
        rig.finish_boot(standby).unwrap();
        assert_eq!(rig.content(standby), Ok(content(&[("a", "1"), ("b", "2")])));
    }
}
