//! A spill's or a merge's segment is damaged while it waits for its ack, beside the sound files that it replaces.

use crate::rig::{Content, Event, Rig};
use crate::spills::{segments, spilling_rig};
use rand::Rng;
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::{Code, DiskOp, DiskReply, Ends, Lane};

/// Before each of the mesh's answers, the segments that `lane` has finished since the last one may be damaged.
/// Returns whether the volume then boots with all its writes, and how many segments were written again.
fn play(seed: u64, lane: Lane) -> (Result<(), Code>, usize) {
    let mut rig = spilling_rig(seed);
    let (owner, mut content, mut mended) = (rig.boot(0).unwrap(), Content::new(), 0);
    for number in 0..300 {
        let (key, value) = (format!("{:05}", number * 7919 % 150), format!("{number:100}"));
        if number % 7 == 0 {
            rig.instance(owner).transact(|tx| tx.delete(&key)).unwrap().0.unwrap();
            content.remove(key.as_bytes());
        } else {
            rig.start_put(owner, &key, &value);
            content.insert(key.into(), value.into());
        }
        loop {
            let mut made = Vec::new();
            while rig.step_where(|it| it.is_disk() || matches!(it, Event::Job(_))) {
                for event in &rig.programs[owner].events {
                    match event {
                        Event::Sync(at, DiskOp::Append { file, ends: Ends::File(_), .. }, _)
                            if *at == lane && file.is_segment() && !made.contains(file) =>
                        {
                            made.push(*file);
                        }
                        Event::Sync(_, DiskOp::Mend { .. }, _) => mended += 1,
                        _ => {}
                    }
                }
            }
            // A merge's step may free nothing. Its segment then waits for a later step, which need not come.
            for file in made.into_iter().filter(|_| number < 200) {
                let files = &mut rig.disks[0].visible.0;
                match rig.rng.random_range(0..4) {
                    0 => _ = files.remove(&file),
                    1 => files.entry(file).or_default()[150] ^= 1,
                    _ => {}
                }
            }
            if !rig.step_or_tick() {
                break;
            }
            while rig.step_where(|it| !it.is_disk() && !matches!(it, Event::Job(_))) {}
        }
    }
    rig.cut_power(0);
    (rig.boot(0).map(|next| assert_eq!(rig.content(next), Ok(content))), mended)
}

#[test]
fn it_is_made_again_before_they_are_removed() {
    for (seed, lane) in (0..10).flat_map(|it| [(it, Lane::Background), (it, Lane::Merge)]) {
        let (booted, mended) = play(seed, lane);
        assert!(booted.is_ok() && mended > 0, "seed {seed}, {lane:?}: {booted:?}, {mended}");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn a_removal_that_waits_for_no_verdict_is_caught() {
    for lane in [Lane::Background, Lane::Merge] {
        assert_eq!(Bug::NewSegmentsNeedNoProof.plant(|| play(0, lane)).0, Err(Code::Corrupt));
    }
}

fn run_until_a_spill_has_made(rig: &mut Rig, owner: usize, count: usize) -> Content {
    let mut content = Content::new();
    while segments(rig, 0).len() < count {
        if !rig.step() {
            let (key, value) = (format!("{:05}", content.len()), "v".repeat(100));
            rig.start_put(owner, &key, &value);
            content.insert(key.into(), value.into());
        }
    }
    content
}

#[test]
fn a_healing_in_the_middle_of_a_first_spill_writes_its_finished_segments_again() {
    let mut rig = spilling_rig(0);
    rig.options.spills.first_bytes = 16 << 10;
    let owner = rig.boot(0).unwrap();
    let content = run_until_a_spill_has_made(&mut rig, owner, 3);
    rig.disks[0].visible.0.clear();
    let Some(Event::Sync(lane, ..)) = rig.programs[owner]
        .events
        .extract_if(.., |it| matches!(it, Event::Sync(Lane::Background, ..)))
        .next()
    else {
        panic!("the spill has an append under way")
    };
    rig.instance(owner).disk_done(lane, Ok(DiskReply::Damaged));
    rig.rest();
    rig.cut_power(0);
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content));
}
