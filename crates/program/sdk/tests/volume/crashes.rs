//! An honest crash never loses an acked write, and never leaves a volume unbootable.

use crate::rig::{Content, Event, Life, OPTIONS, Rig, content};
use rand::Rng;
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::WINDOW;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, Error, FileKind, Lane, Options, Stall, TICK};

/// Creates a volume and cuts the power after `first` steps, then after `second` more.
/// Returns whether the volume had a checkpoint by then.
fn cut_twice(seed: u64, first: usize, second: usize) -> bool {
    let mut rig = Rig::new(seed);
    let mut allowed = vec![Content::new()];
    for steps in [first, second] {
        let mut life = Life::begin(&mut rig, 0);
        life.run(&mut rig, &allowed, steps);
        allowed = life.legacy(&rig).unwrap_or(allowed);
        rig.cut_power(0);
    }
    Life::boot(&mut rig, 0, &allowed);
    rig.files(0).0.keys().any(|file| file.kind == FileKind::Checkpoint)
}

#[test]
fn power_is_cut_at_every_step_of_creating_writing_checkpointing_and_booting() {
    let mut with_checkpoints = 0;
    for seed in 0..4 {
        for first in 0..100 {
            with_checkpoints += (0..60).filter(|&second| cut_twice(seed, first, second)).count();
        }
    }
    assert!(with_checkpoints > 10_000, "only {with_checkpoints} runs reached a checkpoint");
}

#[test]
fn power_is_cut_at_every_step_of_a_checkpoint_of_many_pieces() {
    let large = "x".repeat(300_000);
    let keys = ["a", "b", "c", "d", "e"];
    for (seed, steps) in (0..4).flat_map(|seed| (0..30).map(move |steps| (seed, steps))) {
        let mut rig = Rig::new(seed);
        rig.options.checkpoint_after = keys.len() * large.len();
        let mut program = rig.boot(0).unwrap();
        keys.iter().for_each(|key| assert!(rig.put(program, key, &large).is_ok()));
        // The next instance's first write starts the checkpoint, and no other write follows.
        rig.options = OPTIONS;
        program = rig.boot(0).unwrap();
        let write = rig.start_put(program, "last", "");
        let finished = (0..steps).any(|_| !rig.step());
        assert!(finished || steps < 29);
        if finished {
            assert_eq!(rig.files(0).0.keys().next().unwrap().kind, FileKind::Checkpoint);
        }
        let acked = rig.instance(program).outcome(&write).is_some();
        rig.cut_power(0);
        program = rig.boot(0).unwrap();
        let mut found = rig.content(program).unwrap();
        assert!(found.remove(&b"last"[..]).is_some() || !acked);
        assert!(found == content(&keys.map(|key| (key, &large[..]))));
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn the_power_cuts_catch_an_advance_that_does_not_wait_for_the_sync() {
    let caught = |steps| catch_unwind(|| cut_twice(0, steps, 0)).is_err();
    assert!(Bug::AdvanceBeforeLocalSync.plant(|| (0..100).any(caught)));
}

#[test]
fn a_volume_outlives_kills_power_cuts_and_unsynced_copies_on_a_lossy_network() {
    for seed in 0..1300 {
        let mut rig = Rig::new(seed);
        rig.loss = 0.1;
        if seed >= 1000 {
            rig.value_bytes = 400..800;
        }
        let (mut disk, mut allowed) = (0, vec![Content::new()]);
        for _ in 0..12 {
            let mut life = Life::begin(&mut rig, disk);
            let steps = rig.rng.random_range(0..150);
            life.run(&mut rig, &allowed, steps);
            rig.kill(life.program);
            let booted = life.legacy(&rig).map(|legacy| allowed = legacy).is_some();
            // A copy is the volume's only home once it has claimed, synced by the host or not.
            match rig.rng.random_range(0..3) {
                0 if booted || disk == 0 => rig.cut_power(disk),
                1 => disk = rig.copy_disk(disk),
                _ => {}
            }
        }
        Life::boot(&mut rig, disk, &allowed);
    }
}

#[test]
fn a_write_in_doubt_is_settled_for_good_by_a_claim_that_never_writes() {
    let mut rig = Rig::new(0);
    let first = rig.boot(0).unwrap();
    rig.put(first, "a", "acked").unwrap();
    rig.start_put(first, "a", "synced, never advanced");
    while rig.step_where(Event::is_disk) {}
    rig.programs[first].paused = true;
    for _ in 0..3 {
        let next = rig.boot(0).unwrap();
        assert_eq!(rig.content(next).unwrap(), content(&[("a", "acked")]));
        rig.programs[first].paused = false;
        rig.settle();
    }
}

#[test]
fn files_stay_few_and_small_however_often_the_program_restarts() {
    let mut rig = Rig::new(0);
    for writes in [1; 60].into_iter().chain([2000]) {
        let program = rig.boot(0).unwrap();
        (0..writes).for_each(|_| assert!(rig.put(program, "k", "v").is_ok()));
        rig.settle();
        let files = rig.files(0).0;
        assert!(files.len() <= 10, "{files:?}");
        // Each log lists those before it, in 40 bytes each.
        let inventories = 40 * (0..files.len()).sum::<usize>();
        assert!(files.values().map(Vec::len).sum::<usize>() < 2000 + inventories);
    }
}

#[test]
fn a_busy_volume_checkpoints_seldom_and_its_files_stay_bounded() {
    for (value_bytes, most_bytes) in [(100, 3 << 20), (10_000, 10 << 20)] {
        let mut rig = Rig::new(0);
        rig.options = Options::default();
        let (program, value) = (rig.boot(0).unwrap(), "x".repeat(value_bytes));
        let mut seen = BTreeSet::new();
        for _ in 0..300 {
            (0..50).for_each(|_| _ = rig.start_put(program, "k", &value));
            rig.settle();
            let files = &rig.disks[0].visible.0;
            assert!(files.values().map(Vec::len).sum::<usize>() < most_bytes);
            seen.extend(files.keys().copied().filter(|file| file.kind == FileKind::Checkpoint));
        }
        assert!((1..20).contains(&seen.len()), "{} checkpoints", seen.len());
    }
}

#[test]
fn a_failed_sync_ends_the_instance_and_nothing_is_advanced() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let acked = rig.put(program, "a", "1").unwrap();
    let tickets = ["sealed", "queued"].map(|value| rig.start_put(program, "a", value));
    rig.instance(program).disk_done(Lane::Main, Err(std::io::ErrorKind::StorageFull.into()));
    let errors = tickets.map(|ticket| rig.wait(program, ticket).unwrap_err());
    assert_eq!(errors.map(|it| (it.code(), it.in_doubt())), [(Code::Io, true), (Code::Io, false)]);
    assert_eq!(rig.instance(program).read(|_| ()).unwrap_err().code(), Code::Io);
    rig.settle();
    assert_eq!(rig.head().counter, acked);
}

#[test]
fn a_write_that_timed_out_is_in_doubt_and_lands_when_the_mesh_returns() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    rig.loss = 1.0;
    let timeout = Error::Unavailable(Stall::Timeout);
    assert_eq!(rig.put(program, "a", "1"), Err(Error::InDoubt(Box::new(timeout.clone()))));
    assert_eq!(rig.content(program), Err(timeout));
    assert_eq!(rig.boot(0), Err(Code::Unavailable));
    rig.loss = 0.0;
    assert_eq!(rig.content(program).unwrap(), content(&[("a", "1")]));
}

#[test]
fn a_boot_times_out_on_a_stalled_disk_but_not_on_a_slow_one() {
    let mut rig = Rig::new(0);
    let first = rig.boot(0).unwrap();
    (0..4).for_each(|key| assert!(rig.put(first, &key.to_string(), &"x".repeat(1 << 20)).is_ok()));
    rig.settle();
    rig.options.timeout = 3 * TICK;
    let slow = rig.launch(0, Purpose::Serve);
    let mut ticks = 0;
    while rig.step() {
        if rig.programs[slow].events.is_empty()
            && rig.step_where(|it| matches!(it, Event::Write(..)))
        {
            rig.instance(slow).tick();
            ticks += 1;
        }
    }
    assert!(rig.finish_boot(slow).is_ok() && ticks > 6);

    let stalled = rig.launch(0, Purpose::Serve);
    while rig.step_where(|event| !event.is_disk()) {}
    (0..3).for_each(|_| rig.instance(stalled).tick());
    assert_eq!(rig.instance(stalled).booted(), Some(Err(Error::Unavailable(Stall::DiskStalled))));
}

#[test]
fn a_write_that_waits_for_a_stalled_disk_says_so_and_has_each_second_reported() {
    let mut rig = Rig::new(0);
    rig.options.timeout = 25 * TICK;
    let program = rig.boot(0).unwrap();
    let (ticket, mut reports) = (rig.start_put(program, "key", "value"), 0);
    while rig.instance(program).outcome(&ticket).is_none() {
        while rig.step_where(|event| !event.is_disk()) {}
        rig.instance(program).tick();
        reports += u32::from(rig.instance(program).take_stall_report());
    }
    let stalled = Error::InDoubt(Error::Unavailable(Stall::DiskStalled).into());
    assert_eq!((rig.instance(program).outcome(&ticket), reports), (Some(Err(stalled)), 2));
    rig.settle();
    assert_eq!(rig.content(program).unwrap(), content(&[("key", "value")]));
}

#[test]
fn a_disk_that_takes_several_ticks_for_each_answer_does_not_time_a_boot_out() {
    let mut rig = Rig::new(0);
    let first = rig.boot(0).unwrap();
    (0..4).for_each(|key| assert!(rig.put(first, &key.to_string(), &"x".repeat(1 << 20)).is_ok()));
    rig.settle();
    rig.options.timeout = 5 * TICK;
    let slow = rig.launch(0, Purpose::Serve);
    let mut ticks = 0;
    while rig.step() {
        if rig.programs[slow].events.is_empty()
            && rig.step_where(|it| matches!(it, Event::Write(..)))
        {
            (0..3).for_each(|_| rig.instance(slow).tick());
            ticks += 3;
        }
    }
    assert_eq!(rig.finish_boot(slow).map(drop), Ok(()));
    assert!(ticks > 15, "{ticks}");
}

#[test]
fn writes_past_the_window_wait_unsealed_and_each_gets_its_own_counter() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 30;
    let program = rig.boot(0).unwrap();
    let epoch = rig.head().epoch;
    let tickets: Vec<_> = (0..3 * WINDOW).map(|_| rig.start_put(program, "k", "v")).collect();
    while rig.step_where(Event::is_disk) {}
    let sealed = rig.files(0).0.values().map(Vec::len).sum::<usize>() as u64;
    assert!((WINDOW / 2 * 8..=WINDOW * 8 + 1000).contains(&sealed), "{sealed} bytes");
    for (ticket, counter) in tickets.into_iter().zip(epoch + 1..) {
        assert_eq!(rig.wait(program, ticket), Ok(counter));
    }
    assert!(
        rig.programs[program].requests.len() < 30,
        "writes that wait together share an advance"
    );
}

#[test]
fn a_stalled_checkpoint_holds_up_no_write_and_a_cut_one_loses_none() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let large = "x".repeat(400_000);
    let background = |it: &Event| {
        matches!(it, Event::Write(Lane::Background, _) | Event::Sync(Lane::Background, ..))
    };
    for key in ["a", "b", "c", "d"] {
        rig.put(program, key, &large).unwrap();
        rig.settle();
    }
    for _ in 0..8 {
        let ticket = rig.start_put(program, "a", &large);
        while rig.step_where(|event| !background(event)) {}
        assert!(matches!(rig.instance(program).outcome(&ticket), Some(Ok(_))));
    }
    let (expected, _) = rig.start_read(program);
    assert!(rig.programs[program].events.iter().any(background));
    loop {
        let mut disk = rig.disks[0].clone();
        disk.cut_power(&mut rig.rng);
        rig.programs[program].paused = true;
        let cells = rig.cells.clone();
        let copy = rig.boot_on(disk.visible).unwrap();
        assert!(rig.content(copy).unwrap() == expected);
        rig.cells = cells;
        rig.programs[program].paused = false;
        if !rig.step() {
            break;
        }
    }
}
