//! Volumes that spill and merge, at a few KiB: crashes, fenced owners, long readers, and the pace of writes.

use crate::rig::{Content, Event, FailedSync, KeylessDisk, Life, Rig, verify};
use rand::Rng;
#[cfg(debug_assertions)]
use std::panic::catch_unwind;
#[cfg(debug_assertions)]
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{DiskOp, DiskReply, FileKind, FileName, Lane, SpillLimits};

pub const TABLE_BYTES: usize = 4 << 10;

pub fn spilling_rig(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.options.spills = SpillLimits::scaled_to(TABLE_BYTES);
    rig.options.spills.sizes.block = 256;
    (rig.keys, rig.value_bytes) = (200, 20..300);
    rig
}

/// An owner of `keys` values, which were put in no order, and what it holds.
pub fn filled(rig: &mut Rig, keys: usize) -> (usize, Content) {
    let (owner, mut content) = (rig.boot(0).unwrap(), Content::new());
    for number in 0..keys {
        let (key, value) = (format!("{:05}", number * 7919 % keys), format!("{number:100}"));
        rig.put(owner, &key, &value).unwrap();
        content.insert(key.into(), value.into());
    }
    rig.rest();
    (owner, content)
}

pub fn segments(rig: &Rig, disk: usize) -> Vec<FileName> {
    rig.disks[disk].visible.0.keys().copied().filter(|file| file.is_segment()).collect()
}

pub fn assert_no_file_is_left_over(rig: &Rig) {
    let files = rig.files(0);
    let mut needed = Vec::from_iter(verify(&files, rig.head().digest).unwrap().files());
    needed.sort_by_key(|it| it.file);
    assert_eq!(
        Vec::from_iter(needed.iter().map(|it| it.file)),
        Vec::from_iter(files.0.into_keys())
    );
}

pub fn is_of_a_merge(event: &Event) -> bool {
    match event {
        Event::Write(lane, _) | Event::Sync(lane, ..) => *lane == Lane::Merge,
        Event::Job(job) => job.lane() == Lane::Merge,
        _ => false,
    }
}

/// Launches are killed, lose power, fail a sync, heal, or are paused and wake beside their successors. Each boot
/// must show every acked write. Odd seeds have a disk with no key, which deletes whatever is dead.
fn play(seed: u64) {
    let mut rig = spilling_rig(seed);
    rig.options.spills = SpillLimits::scaled_to([500, 1500, 4000][seed as usize % 3]);
    rig.keyless = (seed % 2 == 1).then(KeylessDisk::default);
    let (mut allowed, mut earlier) = (vec![Content::new()], None::<usize>);
    for _ in 0..5 {
        let mut life = Life::boot(&mut rig, 0, &allowed);
        earlier.into_iter().for_each(|paused| rig.programs[paused].paused = false);
        if rig.keyless.is_none() && rig.rng.random_ratio(1, 4) {
            rig.failing_sync = Some((rig.rng.random_range(0..100), FailedSync::Data));
        }
        for _ in 0..rig.rng.random_range(1..40) {
            life.run(&mut rig, &[], 10);
            (0..rig.rng.random_range(0..60)).for_each(|_| _ = rig.step());
            life.check_reads(&mut rig);
            verify(&rig.disks[0].visible, rig.head().digest).unwrap();
        }
        (allowed, rig.failing_sync) = (life.legacy(&rig).unwrap(), None);
        earlier = rig.rng.random_bool(0.4).then_some(life.program);
        match earlier {
            Some(program) => rig.programs[program].paused = true,
            None if rig.keyless.is_none() && rig.rng.random() => rig.cut_power(0),
            None => rig.kill(life.program),
        }
    }
    let mut last = Life::boot(&mut rig, 0, &allowed);
    (0..20).for_each(|_| last.write(&mut rig));
    rig.rest();
    last.check_reads(&mut rig);
    if rig.keyless.is_some() {
        assert!(!segments(&rig, 0).is_empty());
    }
}

const SEEDS: std::ops::Range<u64> = 0..30;

#[test]
fn no_crash_or_waking_predecessor_loses_a_write_or_shows_a_wrong_value() {
    SEEDS.for_each(play);
}

#[test]
#[cfg(debug_assertions)]
fn each_early_removal_and_lost_deletion_is_caught() {
    use Bug::{MarkIgnoresSegments, RemovesSegmentsBeforeTheAck, ReplayDropsDeletions};
    for bug in [MarkIgnoresSegments, RemovesSegmentsBeforeTheAck, ReplayDropsDeletions] {
        let fails = |seed| bug.plant(|| catch_unwind(|| play(seed)).is_err());
        assert!(SEEDS.into_iter().any(fails), "{bug:?}");
    }
}

#[test]
fn a_volume_that_has_not_reached_its_first_spill_makes_no_segment() {
    let mut rig = spilling_rig(0);
    rig.options.spills.first_bytes = 100 * TABLE_BYTES;
    let (owner, mut content) = filled(&mut rig, 500);
    assert_eq!(segments(&rig, 0), []);

    // A stored volume that is past the limit opens in place, and spills at its first write.
    rig.kill(owner);
    rig.options.spills.first_bytes = TABLE_BYTES;
    let before = rig.files(0);
    let owner = rig.boot(0).unwrap();
    assert_eq!(rig.content(owner).as_ref(), Ok(&content));
    rig.rest();
    assert_eq!(rig.files(0), before);
    rig.put(owner, "new", "").unwrap();
    rig.rest();
    assert!(!segments(&rig, 0).is_empty());
    assert_no_file_is_left_over(&rig);
    content.insert("new".into(), "".into());
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content));
}

#[test]
fn a_write_is_one_append_and_waits_for_no_spill_or_merge() {
    let mut rig = spilling_rig(0);
    // Its merges stand still for long, and are not to be outrun.
    (rig.options.spills.easy_runs, rig.options.spills.easy_tables) = (100, 100);
    let (owner, _) = filled(&mut rig, 300);
    let is_of_the_log = |event: &Event| match event {
        Event::Write(lane, _) | Event::Sync(lane, ..) => *lane == Lane::Main,
        other => !matches!(other, Event::Job(_)),
    };
    let (mut beside_spills, mut beside_merges) = (0, 0);
    for number in 0..300 {
        while rig.step_where(is_of_the_log) {}
        let ticket = rig.start_put(owner, &format!("{:05}", number * 31 % 300), &"v".repeat(100));
        let appends = rig.appends;
        while rig.instance(owner).outcome(&ticket).is_none() && rig.step_where(is_of_the_log) {}
        assert!(matches!(rig.instance(owner).outcome(&ticket), Some(Ok(_))), "write {number}");
        assert_eq!(rig.appends, appends + 1);
        let waiting = &rig.programs[owner].events;
        beside_merges += usize::from(waiting.iter().any(is_of_a_merge));
        beside_spills += usize::from(!waiting.iter().all(is_of_a_merge));
        if number % 5 == 0 {
            while rig.step_where(|event| number % 100 == 0 || !is_of_a_merge(event)) {}
        }
    }
    assert!(beside_spills > 10 && beside_merges > 10, "{beside_spills} {beside_merges}");
}

#[test]
fn writes_that_outrun_merges_slow_to_their_pace() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 300);
    let (mut most_bytes, mut longest_wait) = (0, 0);
    for number in 0..3000 {
        let ticket = rig.start_put(owner, &format!("{:05}", number * 31 % 300), &"v".repeat(100));
        // Merges get a turn only while a write waits for them.
        let mut turns = 0;
        while rig.instance(owner).outcome(&ticket).is_none() {
            if !rig.step_where(|event| !is_of_a_merge(event)) {
                assert!(rig.step(), "write {number} waits for nothing");
                turns += 1;
            }
        }
        longest_wait = longest_wait.max(turns);
        let lengths = segments(&rig, 0).into_iter().map(|it| rig.disks[0].visible.0[&it].len());
        most_bytes = most_bytes.max(lengths.sum());
    }
    // It wrote ten times its data. No write waited for a whole merge, which takes about 200 turns.
    assert!(most_bytes < 5 * 300 * 110, "{most_bytes}");
    assert!((1..60).contains(&longest_wait), "{longest_wait}");
}

fn read_beside_merges() {
    let mut rig = spilling_rig(0);
    rig.keyless = Some(KeylessDisk::default());
    let (owner, content) = filled(&mut rig, 300);
    let (held, snapshot) = (segments(&rig, 0), rig.instance(owner).hold_state().unwrap());
    (0..450).for_each(|key| _ = rig.put(owner, &format!("{:05}", key % 300), &"n".repeat(100)));
    rig.settle();
    assert_eq!(rig.content_of(&snapshot, 0), content);

    drop(snapshot);
    rig.rest();
    rig.put(owner, "one more, for the mark", &"n".repeat(TABLE_BYTES)).unwrap();
    rig.rest();
    assert!(segments(&rig, 0).iter().all(|file| !held.contains(file)));
}

#[test]
fn a_replaced_segment_stays_listed_until_its_last_reader_ends() {
    read_beside_merges();
    #[cfg(debug_assertions)]
    assert!(Bug::UnlistsUnderAReader.plant(|| catch_unwind(read_beside_merges)).is_err());
}

#[test]
fn the_next_launch_removes_strays_and_the_segments_of_dead_readers() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 300);
    let (held, _snapshot) = (segments(&rig, 0), rig.instance(owner).hold_state().unwrap());
    (0..900).for_each(|key| _ = rig.put(owner, &format!("{:05}", key % 300), &"n".repeat(100)));
    rig.kill(owner);
    let torn =
        FileName { counter: rig.head().counter, kind: FileKind::Segment { serial: 1 << 20 } };
    let empty = FileName { kind: FileKind::Checkpoint, ..torn };
    rig.disks[0].visible.0.extend([(torn, vec![0; 50]), (empty, Vec::new())]);
    assert!(held.iter().all(|file| segments(&rig, 0).contains(file)));

    let next = rig.boot(0).unwrap();
    rig.put(next, "key", "value").unwrap();
    rig.rest();
    assert!(segments(&rig, 0).iter().all(|file| !held.contains(file)));
    assert_no_file_is_left_over(&rig);
}

#[test]
fn a_close_or_a_destruction_finishes_the_writes_that_wait_for_merges() {
    for destroys in [false, true] {
        let mut rig = spilling_rig(0);
        let (owner, _) = filled(&mut rig, 300);
        let waiting = (0..3000).find_map(|number| {
            let key = format!("{:05}", number * 31 % 300);
            let ticket = rig.start_put(owner, &key, &"v".repeat(1000));
            while rig.step_where(|event| !is_of_a_merge(event)) {}
            rig.instance(owner).outcome(&ticket).is_none().then_some(ticket)
        });
        let large = rig.start_put(owner, "large", &"v".repeat(20 * TABLE_BYTES));
        (0..2000).for_each(|_| _ = rig.start_put(owner, "large", ""));
        let instance = rig.instance(owner);
        let end = if destroys { instance.destroy() } else { instance.close() }.unwrap();
        for ticket in [waiting.unwrap(), large, end] {
            rig.wait(owner, ticket).unwrap();
        }
    }
}

#[test]
fn launches_that_each_write_once_and_close_still_get_their_merges_done() {
    let mut rig = spilling_rig(0);
    filled(&mut rig, 100);
    for number in 0..300 {
        let owner = rig.boot(0).unwrap();
        rig.put(owner, &format!("{:05}", number * 31 % 100), &"v".repeat(100)).unwrap();
        let close = rig.instance(owner).close().unwrap();
        rig.wait(owner, close).unwrap();
        assert_no_file_is_left_over(&rig);
        assert!(segments(&rig, 0).len() < 40);
    }
}

#[test]
fn an_owner_heals_its_logs_at_any_step_of_a_spill_or_a_merge() {
    for seed in 0..40 {
        let mut rig = spilling_rig(seed);
        let mut life = Life::boot(&mut rig, 0, &[Content::new()]);
        life.run(&mut rig, &[], 300 + 13 * seed as usize);
        rig.disks[0].visible.0.retain(|file, _| file.is_segment());
        life.write(&mut rig);
        let is_an_append =
            |event: &Event| matches!(event, Event::Sync(Lane::Main, DiskOp::Append { .. }, _));
        while rig.step_where(|event| !is_an_append(event)) {}
        let found = rig.programs[life.program].events.extract_if(.., |it| is_an_append(it)).count();
        assert_eq!(found, 1);
        rig.instance(life.program).disk_done(Lane::Main, Ok(DiskReply::Damaged));
        life.run(&mut rig, &[], 100);
        rig.rest();
        assert_eq!(life.acked(&rig), life.writes(), "seed {seed}");
        assert_no_file_is_left_over(&rig);
        let allowed = life.legacy(&rig).unwrap();
        rig.cut_power(0);
        Life::boot(&mut rig, 0, &allowed);
    }
}

#[test]
fn a_destruction_in_the_middle_of_a_merge_leaves_no_file() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 300);
    while !rig.programs[owner].events.iter().any(is_of_a_merge) {
        let key = format!("{:05}", rig.rng.random_range(0..300));
        rig.put(owner, &key, &"v".repeat(100)).unwrap();
    }
    let destroy = rig.instance(owner).destroy().unwrap();
    rig.wait(owner, destroy).unwrap();
    assert_eq!(Vec::from_iter(rig.files(0).0.into_keys()), []);
}

#[test]
fn a_standby_keeps_only_the_latest_table_and_takes_over_on_the_latest_state() {
    let mut rig = spilling_rig(0);
    let (owner, mut content) = filled(&mut rig, 300);
    let standby = rig.launch(0, Purpose::Standby);
    for number in 0..600 {
        let (key, value) = (format!("{:05}", number * 31 % 300), format!("{number:100}"));
        rig.put(owner, &key, &value).unwrap();
        content.insert(key.into(), value.into());
        rig.instance(standby).tick();
    }
    rig.settle();
    let epoch = rig.head().epoch;
    rig.instance(standby).promote(epoch);
    let booted = rig.finish_boot(standby).unwrap();
    assert_eq!(rig.content(standby), Ok(content));
    // A key counts once for each layer that has it, so a table that had kept every write would show.
    let cold = rig.launch(0, Purpose::Verify);
    assert_eq!(rig.finish_boot(cold).unwrap().keys, booted.keys);
}
