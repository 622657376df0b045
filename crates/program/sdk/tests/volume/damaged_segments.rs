//! What boots, reads, merges and the scrub do about a segment that is damaged or gone.

use crate::rig::{Event, Rig};
use crate::spills::{assert_no_file_is_left_over, filled, segments, spilling_rig};
#[cfg(debug_assertions)]
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, DiskOp, FileName, News};

fn flip(rig: &mut Rig, disk: usize, file: FileName) {
    rig.disks[disk].visible.0.get_mut(&file).unwrap()[150] ^= 1;
}

fn news_of_segments(rig: &mut Rig, program: usize) -> Vec<News> {
    rig.rest();
    let is_wanted = |it: &News| {
        matches!(it, News::SegmentIsDamaged(_) | News::SegmentIsSound(_) | News::Scrubbed { .. })
    };
    std::iter::from_fn(|| rig.instance(program).next_news()).filter(is_wanted).collect()
}

#[test]
fn a_boot_names_a_damaged_segment_and_claims_nothing_until_a_sound_file_has_replaced_it() {
    let mut rig = spilling_rig(0);
    let (owner, content) = filled(&mut rig, 200);
    let (sound, copy) = (rig.files(0), rig.copy_disk(0));
    for file in segments(&rig, 0) {
        let (bytes, mut flipped, mut headless) = (&sound.0[&file], vec![], vec![]);
        [&mut flipped, &mut headless].into_iter().for_each(|it| it.clone_from(bytes));
        (*flipped.last_mut().unwrap(), headless[20]) = (!bytes[bytes.len() - 1], !bytes[20]);
        let cut = bytes[..bytes.len() - 1].to_vec();
        for (bytes, fault) in [
            (None, "is missing"),
            (Some(cut), "is cut short"),
            (Some(flipped), "is damaged"),
            (Some(headless), "is damaged"),
        ] {
            rig.disks[copy].visible.clone_from(&sound);
            rig.disks[copy].visible.0.remove(&file);
            rig.disks[copy].visible.0.extend(bytes.map(|bytes| (file, bytes)));
            for purpose in [Purpose::Serve, Purpose::Verify] {
                let launch = rig.launch(copy, purpose);
                let refusal = rig.finish_boot(launch).unwrap_err();
                assert_eq!(refusal.code(), Code::Corrupt);
                assert!(refusal.to_string().contains(&format!("{file} {fault}")), "{refusal}");
            }
        }
    }
    assert_eq!(rig.content(owner).as_ref(), Ok(&content));
    rig.disks[copy].visible = sound;
    let next = rig.boot(copy).unwrap();
    assert_eq!(rig.content(next), Ok(content));
}

#[test]
fn a_launch_that_checks_later_boots_on_damage_which_its_scrub_then_reports() {
    let mut rig = spilling_rig(0);
    let (_, content) = filled(&mut rig, 200);
    let (file, sound) = (segments(&rig, 0)[0], rig.files(0));
    rig.checks_later = true;
    rig.disks[0].visible.0.remove(&file);
    assert_eq!(rig.boot(0), Err(Code::Corrupt));

    rig.disks[0].visible.clone_from(&sound);
    flip(&mut rig, 0, file);
    let verifier = rig.launch(0, Purpose::Verify);
    assert_eq!(rig.finish_boot(verifier).map_err(|it| it.code()), Err(Code::Corrupt));
    let owner = rig.boot(0).unwrap();
    let news = news_of_segments(&mut rig, owner);
    assert!(
        news.contains(&News::SegmentIsDamaged(file))
            && news.contains(&News::Scrubbed { are_sound: false })
    );
    assert_eq!(news.len(), 2);
    assert_eq!(rig.content(owner).map_err(|it| it.code()), Err(Code::Corrupt));

    rig.disks[0].visible = sound;
    assert_eq!(rig.content(owner), Ok(content));
    rig.instance(owner).check_files();
    assert_eq!(news_of_segments(&mut rig, owner), [News::SegmentIsSound(file)]);
}

/// Refuses the program's next `count` operations that are `wanted`, for lack of a permission.
fn refuse(rig: &mut Rig, program: usize, count: usize, wanted: impl Fn(&DiskOp) -> bool) {
    let is_wanted = |event: &Event| matches!(event, Event::Write(_, op) if wanted(op));
    for _ in 0..count {
        let lane = (0..1000).find_map(|_| {
            while rig.step_where(|event| !is_wanted(event)) {}
            rig.instance(program).tick();
            match rig.programs[program].events.extract_if(.., |it| is_wanted(it)).next() {
                Some(Event::Write(lane, _)) => Some(lane),
                _ => None,
            }
        });
        let lane = lane.expect("it asks again");
        rig.instance(program).disk_done(lane, Err(std::io::ErrorKind::PermissionDenied.into()));
    }
}

fn is_a_check(op: &DiskOp) -> bool {
    matches!(op, DiskOp::CheckSegments { .. })
}

#[test]
fn the_scrub_gives_its_verdict_only_once_it_has_read_each_segment_that_it_could_not_open() {
    let mut rig = spilling_rig(0);
    filled(&mut rig, 200);
    let all = segments(&rig, 0);
    rig.checks_later = true;
    flip(&mut rig, 0, all[0]);
    let owner = rig.boot(0).unwrap();
    refuse(&mut rig, owner, all.len(), is_a_check);
    let news = news_of_segments(&mut rig, owner);
    assert!(news.contains(&News::Scrubbed { are_sound: false }), "{news:?}");
}

#[test]
fn a_check_of_lengths_and_a_removal_that_meet_a_shortage_are_asked_for_again() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 200);
    let last = segments(&rig, 0).pop().unwrap();
    rig.disks[0].visible.0.remove(&last);
    rig.instance(owner).check_files();
    refuse(&mut rig, owner, 4, is_a_check);
    assert!(news_of_segments(&mut rig, owner).contains(&News::SegmentIsDamaged(last)));

    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 200);
    (0..600)
        .for_each(|key| _ = rig.start_put(owner, &format!("{:05}", key % 200), &"n".repeat(100)));
    refuse(
        &mut rig,
        owner,
        1,
        |op| matches!(op, DiskOp::Remove(it) if it.iter().any(|it| it.is_segment())),
    );
    rig.rest();
    assert_no_file_is_left_over(&rig);
}

#[test]
fn the_slow_scrub_finds_a_missing_segment_at_once_and_damage_within_one_pass() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 200);
    let all = segments(&rig, 0);
    let [.., missing, damaged] = all[..] else { panic!("{all:?}") };
    rig.disks[0].visible.0.remove(&missing);
    flip(&mut rig, 0, damaged);
    let mut check = || {
        rig.instance(owner).check_files();
        news_of_segments(&mut rig, owner)
    };
    assert_eq!(check(), [News::SegmentIsDamaged(missing)]);
    assert_eq!(
        Vec::from_iter((1..all.len()).flat_map(|_| check())),
        [News::SegmentIsDamaged(damaged)]
    );
}

#[test]
fn writes_and_merges_go_on_above_a_damaged_segment_and_lose_nothing() {
    let mut rig = spilling_rig(0);
    let (owner, mut content) = filled(&mut rig, 200);
    let file = segments(&rig, 0)[0];
    flip(&mut rig, 0, file);
    let mut overwrite = |rig: &mut Rig, count| {
        for number in 0..count {
            let (key, value) = (format!("{:05}", number * 2 % 200), format!("{number:100}"));
            rig.put(owner, &key, &value).unwrap();
            content.insert(key.into(), value.into());
        }
    };
    overwrite(&mut rig, 2000);
    assert_eq!(news_of_segments(&mut rig, owner), [News::SegmentIsDamaged(file)]);
    assert!(segments(&rig, 0).contains(&file) && segments(&rig, 0).len() < 100);

    flip(&mut rig, 0, file);
    rig.instance(owner).check_files();
    assert_eq!(news_of_segments(&mut rig, owner), [News::SegmentIsSound(file)]);
    overwrite(&mut rig, 1000);
    rig.rest();
    assert!(!segments(&rig, 0).contains(&file));
    assert_eq!(rig.content(owner), Ok(content));
}

#[test]
fn an_owner_whose_successor_has_removed_its_segments_is_fenced_and_reports_no_damage() {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 200);
    let next = rig.boot(0).unwrap();
    (0..600).for_each(|key| _ = rig.put(next, &format!("{:05}", key % 200), &"n".repeat(100)));
    rig.instance(owner).check_files();
    assert_eq!(news_of_segments(&mut rig, owner), []);
    assert_eq!(rig.instance(owner).ended().map(|it| it.code()), Some(Code::Fenced));
}

/// The owner has `writes` acked between any two steps of the claimant, and so keeps replacing segments.
/// Returns how the boot ended, and whether the owner was fenced.
fn race(seed: u64, writes: usize, lacks_a_segment: bool) -> (Result<(), Code>, bool) {
    let mut rig = spilling_rig(seed);
    let (owner, _) = filled(&mut rig, 600);
    let (disk, oldest) = (rig.copy_disk(0), segments(&rig, 0));
    rig.shows_the_writer = !lacks_a_segment;
    let claimant = rig.launch(disk, Purpose::Serve);
    for step in 0.. {
        if rig.instance(claimant).booted().is_some() {
            break;
        }
        // A directory holds the logs that it has listed, so for the boot no time passes while it reads them.
        let is_quick = |event: &Event| match event {
            Event::Write(_, op) | Event::Sync(_, op, _) => {
                matches!(op, DiskOp::List { .. } | DiskOp::Read { .. })
            }
            _ => false,
        };
        rig.programs[claimant].paused = true;
        for write in 0..writes {
            if rig.instance(owner).ended().is_none() {
                let key = format!("{:05}", (step * writes + write) * 7 % 600);
                _ = rig.put(owner, &key, &"v".repeat(100));
            }
        }
        rig.settle();
        rig.disks[disk].visible = rig.files(0);
        if lacks_a_segment {
            let first = segments(&rig, 0)[0];
            flip(&mut rig, disk, first);
        }
        rig.programs[claimant].paused = false;
        if step > 300 {
            rig.instance(claimant).tick();
        }
        rig.step_or_tick();
        while rig.step_where(is_quick) {}
    }
    assert!(lacks_a_segment || segments(&rig, 0) != oldest);
    let booted = rig.finish_boot(claimant).map(drop).map_err(|error| error.code());
    (booted, rig.instance(owner).ended().is_some() || rig.content(owner).is_err())
}

#[test]
fn a_boot_takes_over_from_an_owner_that_merges_all_the_time() {
    for seed in 0..6 {
        assert_eq!(race(seed, 3 + 3 * seed as usize, false), (Ok(()), true), "seed {seed}");
    }
}

#[test]
fn a_copy_that_keeps_up_but_has_a_damaged_segment_fences_nobody() {
    for seed in 0..4 {
        let (booted, is_fenced) = race(seed, 1 + seed as usize, true);
        assert!(booted.is_err() && !is_fenced, "seed {seed}: {booted:?}");
    }
}

/// The owner writes before each step of a boot in its directory, and a segment is deleted just before that
/// boot's check number `lost_at`. Returns whether the boot saw that, and fenced the owner all the same.
fn fences_beside_a_lost_segment(lost_at: usize) -> bool {
    let mut rig = spilling_rig(0);
    let (owner, _) = filled(&mut rig, 600);
    rig.shows_the_writer = true;
    let (boot, oldest, mut checks) = (rig.launch(0, Purpose::Serve), segments(&rig, 0)[0], 0);
    let is_a_check = |it: &Event| matches!(it, Event::Write(_, DiskOp::CheckSegments { .. }));
    while rig.instance(boot).booted().is_none() {
        rig.programs[boot].paused = true;
        if rig.put(owner, "busy", "").is_err() {
            return checks >= lost_at;
        }
        (rig.programs[owner].paused, rig.programs[boot].paused) = (true, false);
        rig.step_where(|_| false);
        checks += usize::from(rig.programs[boot].events.iter().any(is_a_check));
        if checks == lost_at {
            rig.disks[0].visible.0.remove(&oldest);
        }
        rig.step_or_tick();
        while rig.step_where(|it| it.is_disk() && !is_a_check(it)) {}
        rig.programs[owner].paused = false;
    }
    false
}

#[test]
fn a_boot_that_has_found_a_segment_gone_fences_nobody_unless_a_merge_has_replaced_it() {
    let fences = || (1..6).any(fences_beside_a_lost_segment);
    assert!(!fences());
    #[cfg(debug_assertions)]
    assert!(Bug::VanishedSegmentEarnsAFence.plant(fences));
}

#[test]
fn limit_a_write_on_a_damaged_copy_leaves_the_sound_one_stale_but_able_to_mend_it() {
    let mut rig = spilling_rig(0);
    let (_, mut content) = filled(&mut rig, 200);
    let (file, copy) = (segments(&rig, 0)[0], rig.copy_disk(0));
    flip(&mut rig, copy, file);
    rig.checks_later = true;
    let owner = rig.boot(copy).unwrap();
    rig.put(owner, "later", "write").unwrap();
    content.insert("later".into(), "write".into());
    assert_eq!(rig.content(owner).map_err(|it| it.code()), Err(Code::Corrupt));
    assert_eq!(rig.boot(0), Err(Code::Stale));

    let sound = rig.files(0).0[&file].clone();
    rig.disks[copy].visible.0.insert(file, sound);
    assert_eq!(rig.content(owner), Ok(content));
}
