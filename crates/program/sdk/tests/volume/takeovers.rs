//! A takeover in the owner's directory, or at the operator's word, ends however fast the owner writes.
//! No other launch disturbs a busy owner.

use crate::rig::{Event, OPTIONS, Rig, VOLUME, content};
use LaunchedAs::{BesideTheOwner, PlainBoot, PromotedStandby};
use rand::Rng;
use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::protocol::Digest;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, Directory, DiskOp, DiskReply, Ends, FileKind, FileName};

/// How a claimant is launched.
#[derive(Clone, Copy, PartialEq)]
enum LaunchedAs {
    BesideTheOwner,
    PlainBoot,
    PromotedStandby,
}

fn launch_as(how: LaunchedAs, rig: &mut Rig, disk: usize) -> usize {
    let purpose = if how == PromotedStandby { Purpose::Standby } else { Purpose::Serve };
    let (claimant, epoch) = (rig.launch(disk, purpose), rig.head().epoch);
    rig.instance(claimant).promote(epoch);
    claimant
}

/// The owner has a write acked between any two steps of the claimant, so every plain claim loses.
/// `copy` sees the owner's files after each, and keeps the claimant's directory up to date.
/// Returns how the claimant's boot ended, and whether the owner was fenced.
fn race(
    how: LaunchedAs,
    seed: u64,
    copy: impl FnMut(Files, &mut Files),
) -> (Result<(), Code>, bool) {
    let mut rig = Rig::new(seed);
    rig.options.checkpoint_after = rig.rng.random_range(2000..20_000);
    race_in(how, rig, 0, copy)
}

/// `copy` also sees `head_start` writes before the claimant is launched.
fn race_in(
    how: LaunchedAs,
    mut rig: Rig,
    head_start: usize,
    mut copy: impl FnMut(Files, &mut Files),
) -> (Result<(), Code>, bool) {
    rig.shows_the_writer = how == BesideTheOwner;
    let owner = rig.boot(0).unwrap();
    let mut acked = String::new();
    (0..300).for_each(|_| assert!(rig.put(owner, "key", &"0".repeat(100)).is_ok()));
    rig.put(owner, "key", &acked).unwrap();
    rig.settle();
    let disk = rig.copy_disk(0);
    for _ in 0..head_start {
        rig.put(owner, "key", &acked).unwrap();
        rig.settle();
        copy(rig.files(0), &mut rig.disks[disk].visible);
    }
    let claimant = launch_as(how, &mut rig, disk);
    for value in (0..).map(|number: u32| number.to_string()) {
        if rig.instance(claimant).booted().is_some() {
            break;
        }
        rig.programs[claimant].paused = true;
        if rig.instance(owner).ended().is_none() && rig.put(owner, "key", &value).is_ok() {
            acked = value;
        }
        rig.settle();
        copy(rig.files(0), &mut rig.disks[disk].visible);
        rig.programs[claimant].paused = false;
        rig.step_or_tick();
    }
    let booted = rig.finish_boot(claimant).map(drop).map_err(|error| error.code());
    if booted.is_ok() {
        assert_eq!(rig.content(claimant).unwrap(), content(&[("key", &acked)]));
    }
    (booted, rig.instance(owner).ended().is_some() || rig.content(owner).is_err())
}

#[test]
fn a_claimant_in_the_owners_directory_wins() {
    for seed in 0..100 {
        assert_eq!(
            race(BesideTheOwner, seed, |owners, own| *own = owners),
            (Ok(()), true),
            "seed {seed}"
        );
    }
}

#[test]
fn a_mirror_that_has_every_write_deposes_a_busy_owner_only_if_it_is_promoted() {
    for seed in 0..30 {
        let on_a_mirror = |how| race(how, seed, |owners, own| *own = owners);
        assert_eq!(on_a_mirror(PlainBoot), (Err(Code::Unavailable), false), "seed {seed}");
        assert_eq!(on_a_mirror(PromotedStandby), (Ok(()), true), "seed {seed}");
    }
}

fn is_a_reply(event: &Event) -> bool {
    matches!(event, Event::Reply(_))
}

/// The owner replaces its files while each message that `is_late` is on its way. `spoil` may change
/// them after each write. Returns what [`race`] does.
fn from_afar(
    rig: &mut Rig,
    owner: usize,
    is_late: fn(&Event) -> bool,
    mut spoil: impl FnMut(&mut Files),
) -> (Result<(), Code>, bool) {
    let mut acked = 0;
    rig.shows_the_writer = true;
    rig.put(owner, "key", "0").unwrap();
    let claimant = rig.launch(0, Purpose::Serve);
    while rig.instance(claimant).booted().is_none() {
        rig.step_where(|_| false);
        if rig.programs[claimant].events.iter().any(is_late) {
            rig.programs[claimant].paused = true;
            let newest = *rig.files(0).0.keys().max().unwrap();
            while rig.files(0).0.contains_key(&newest)
                && rig.instance(owner).ended().is_none()
                && rig.put(owner, "key", &(acked + 1).to_string()).is_ok()
            {
                acked += 1;
                rig.settle();
                spoil(&mut rig.disks[0].visible);
            }
            rig.programs[claimant].paused = false;
        }
        rig.step_or_tick();
    }
    let booted = rig.finish_boot(claimant).map(drop).map_err(|error| error.code());
    if booted.is_ok() {
        assert_eq!(rig.content(claimant).unwrap(), content(&[("key", &acked.to_string())]));
    }
    (booted, rig.instance(owner).ended().is_some() || rig.content(owner).is_err())
}

#[test]
fn a_claimant_wins_though_each_heads_files_have_gone_before_it_hears_of_that_head() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        let owner = rig.boot(0).unwrap();
        assert_eq!(from_afar(&mut rig, owner, is_a_reply, |_| ()), (Ok(()), true), "seed {seed}");
    }
}

#[test]
fn a_log_that_a_fenced_instance_has_left_keeps_no_claimant_out() {
    let is_a_request = |event: &Event| matches!(event, Event::Request(..));
    for (seed, is_late) in (0..20).flat_map(|it| [is_a_request, is_a_reply].map(|late| (it, late)))
    {
        let mut rig = Rig::new(seed);
        let old = rig.boot(0).unwrap();
        rig.programs[old].paused = true;
        let owner = rig.boot(0).unwrap();
        rig.programs[old].paused = false;
        rig.put(old, "key", "late").unwrap_err();
        let left = rig.files(0);
        assert!(left.0.keys().any(|file| file.kind == FileKind::Log));
        let outcome = from_afar(&mut rig, owner, is_late, |files| files.0.extend(left.0.clone()));
        assert_eq!(outcome, (Ok(()), true), "seed {seed}");
    }
}

#[test]
fn damaged_files_that_are_past_every_head_fence_nobody() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        let owner = rig.boot(0).unwrap();
        let (booted, fenced) = from_afar(&mut rig, owner, is_a_reply, spoil_each_checkpoint());
        assert!(booted.is_err() && !fenced, "seed {seed}: {booted:?}");
    }
}

fn spoil_each_checkpoint() -> impl FnMut(&mut Files) {
    let mut spoiled = BTreeSet::new();
    move |files| {
        for (file, bytes) in &mut files.0 {
            if file.kind == FileKind::Checkpoint && spoiled.insert(*file) {
                *bytes.last_mut().unwrap() ^= 1;
            }
        }
    }
}

/// Makes `dir` hold just these files.
fn store(files: &Files, dir: &Path) {
    for entry in dir.read_dir().unwrap().map(Result::unwrap) {
        if !files.0.contains_key(&FileName::parse(entry.file_name().to_str().unwrap()).unwrap()) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    for (file, bytes) in &files.0 {
        let mut options = File::options();
        let stored =
            options.write(true).create(true).truncate(false).open(dir.join(file.to_string()));
        stored.unwrap().write_all(bytes).unwrap();
    }
}

/// The owner writes until each file of `kind` that the claimant starts to load has gone. `spoil` may
/// change their directory after each write. The claimant lists and reads it through the real
/// [`Directory`]. Returns what [`race`] does.
fn outrun(
    seed: u64,
    kind: FileKind,
    mut spoil: impl FnMut(&mut Files),
) -> (Result<(), Code>, bool) {
    let mut rig = Rig::new(seed);
    let owner = rig.boot(0).unwrap();
    let (mut acked, mut removals) = (0, 0);
    let mut write = |rig: &mut Rig| {
        let is_acked = rig.instance(owner).ended().is_none()
            && rig.put(owner, "key", &(acked + 1).to_string()).is_ok();
        acked += u32::from(is_acked);
        rig.settle();
        spoil(&mut rig.disks[0].visible);
        is_acked
    };
    (0..50).for_each(|_| assert!(write(&mut rig)));
    let claimant = rig.launch(0, Purpose::Serve);
    let scratch = tempfile::tempdir().unwrap();
    let real = Directory::new(Dir::at(scratch.path()).unwrap());
    while rig.instance(claimant).booted().is_none() {
        rig.step_where(|_| false);
        let being_loaded = rig.programs[claimant].events.iter().find_map(|event| match event {
            Event::Write(_, DiskOp::Read { file, offset: 1.., .. }) => Some(*file),
            _ => None,
        });
        if let Some(file) = being_loaded.filter(|file| file.kind == kind) {
            rig.programs[claimant].paused = true;
            while rig.files(0).0.contains_key(&file) && write(&mut rig) {}
            removals += 1;
            rig.programs[claimant].paused = false;
        }
        let looks = |event: &mut Event| {
            matches!(event, Event::Write(_, DiskOp::List { .. } | DiskOp::Read { .. }))
        };
        let look = rig.programs[claimant].events.extract_if(.., looks).next();
        if let Some(Event::Write(lane, op)) = look {
            store(&rig.files(0), scratch.path());
            // No owner really runs there.
            let reply = real.perform(op).map(|reply| match reply {
                DiskReply::Files(files) => DiskReply::WritersFiles(files),
                other => other,
            });
            rig.instance(claimant).disk_done(lane, reply);
        } else {
            rig.step_or_tick();
        }
    }
    let booted = rig.finish_boot(claimant).map(drop).map_err(|error| error.code());
    assert!(removals > 2, "seed {seed}");
    if booted.is_ok() {
        assert_eq!(rig.content(claimant).unwrap(), content(&[("key", &acked.to_string())]));
    }
    (booted, rig.instance(owner).ended().is_some() || rig.content(owner).is_err())
}

#[test]
fn a_claimant_wins_though_the_owner_removes_a_file_under_every_load() {
    for (seed, kind) in (0..10).flat_map(|it| [(it, FileKind::Checkpoint), (it, FileKind::Log)]) {
        assert_eq!(outrun(seed, kind, |_| ()), (Ok(()), true), "seed {seed}");
    }
}

#[test]
fn a_claimant_that_is_outrun_before_it_reaches_the_damage_fences_nobody() {
    for seed in 0..10 {
        let (booted, fenced) = outrun(seed, FileKind::Checkpoint, spoil_each_checkpoint());
        assert!(booted.is_err() && !fenced, "seed {seed}: {booted:?}");
    }
}

/// The claimant's copy is `lag` writes behind from before its launch.
fn lagging(how: LaunchedAs, seed: u64, lag: usize) -> (Result<(), Code>, bool) {
    let (mut in_transit, mut rig) = (VecDeque::new(), Rig::new(seed));
    rig.options.checkpoint_after = 20_000;
    race_in(how, rig, lag, |owners, own| {
        in_transit.push_back(owners);
        if in_transit.len() > lag {
            *own = in_transit.pop_front().unwrap();
        }
    })
}

#[test]
fn a_promoted_standby_wins_on_a_copy_that_has_each_head_by_its_first_look() {
    for seed in 0..100 {
        assert_eq!(
            lagging(PromotedStandby, seed, 1 + seed as usize % 2),
            (Ok(()), true),
            "seed {seed}"
        );
    }
}

#[test]
fn a_copy_that_always_lags_is_refused_and_fences_nobody() {
    let lags = (25..400).step_by(5).chain((425..1200).step_by(50));
    for (lag, how) in lags.flat_map(|it| [(it, PlainBoot), (it, PromotedStandby)]) {
        let (booted, fenced) = lagging(how, lag as u64, lag);
        assert!(
            matches!(booted, Err(Code::Stale | Code::Unavailable)) && !fenced,
            "lag {lag}: {booted:?}"
        );
    }
}

#[test]
fn a_boot_waits_no_tick_for_a_copy_that_is_behind() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "copied").unwrap();
    let disk = rig.copy_disk(0);
    rig.put(owner, "key", "on its way").unwrap();
    let claimant = rig.launch(disk, Purpose::Serve);
    rig.settle();
    assert_eq!(rig.instance(claimant).booted().unwrap().unwrap_err().code(), Code::Stale);
}

#[test]
fn a_copy_that_gets_new_checkpoints_and_no_new_logs_fences_nobody() {
    for seed in 0..30 {
        let (mut first, mut in_transit) = (None, VecDeque::new());
        let (booted, fenced) = race_in(PromotedStandby, Rig::new(seed), 0, |mut owners, own| {
            owners.0.retain(|file, _| file.kind == FileKind::Checkpoint);
            in_transit.push_back(owners);
            let first = first.get_or_insert_with(|| own.clone());
            if in_transit.len() > seed as usize {
                *own = in_transit.pop_front().unwrap();
                own.0.extend(first.0.clone());
            }
        });
        assert!(booted.is_err() && !fenced, "seed {seed}: {booted:?}");
    }
}

#[test]
fn a_copy_that_was_current_once_is_stale_and_fences_nobody() {
    for (seed, copies) in (0..20).flat_map(|seed| (0..8).map(move |copies| (seed, copies))) {
        let mut copied = 0;
        let stopping = |owners, own: &mut Files| {
            copied += 1;
            if copied <= copies {
                *own = owners;
            }
        };
        assert_eq!(race(PromotedStandby, seed, stopping), (Err(Code::Stale), false), "seed {seed}");
    }
}

#[test]
fn a_copy_that_keeps_up_but_lacks_a_file_fences_nobody() {
    for seed in 0..100 {
        let (booted, fenced) = race(PromotedStandby, seed, |mut owners, own| {
            owners.0.retain(|file, _| file.kind == FileKind::Log);
            *own = owners;
        });
        assert!(booted.is_err() && !fenced, "seed {seed}: {booted:?}");
    }
}

/// A node answers a fence that fails from its log, which need not have the owner's acked writes.
#[test]
fn a_fence_that_a_rival_has_overtaken_raises_no_alarm() {
    [BesideTheOwner, PromotedStandby].into_iter().for_each(overtake_fences);
}

fn overtake_fences(how: LaunchedAs) {
    let mut overtaken = 0;
    for (seed, rival_claims_at) in (0..5).flat_map(|seed| (0..60).map(move |step| (seed, step))) {
        let mut rig = Rig::new(seed);
        (rig.options.checkpoint_after, rig.shows_the_writer) = (1 << 20, how == BesideTheOwner);
        let mut owner = rig.boot(0).unwrap();
        let claimant = launch_as(how, &mut rig, 0);
        let mut logged = rig.head();
        // A standby whose rival has won goes back to waiting.
        for step in (0..).take_while(|&step| how != PromotedStandby || step < 300) {
            if rig.instance(claimant).booted().is_some() {
                break;
            }
            rig.programs[claimant].paused = true;
            if step == rival_claims_at {
                owner = rig.boot(0).unwrap();
                logged = rig.head();
            }
            if rig.instance(owner).ended().is_none() {
                rig.put(owner, "key", "value").ok();
            }
            rig.programs[claimant].paused = false;
            rig.step_where(|_| false);
            let fails = |event: &Event| {
                let Event::Request(_, frame) = event else { return false };
                let command = rig.cells[0].sessions.open_request(frame).unwrap().0.command;
                matches!(command, Command::Fence { epoch } if epoch != logged.epoch)
            };
            if rig.programs[claimant].events.iter().any(fails) {
                let acked = rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(logged)).unwrap();
                rig.step_where(|event| matches!(event, Event::Request(..)));
                rig.cells[0].volumes.insert(VOLUME, acked);
                overtaken += 1;
            } else {
                rig.step_or_tick();
            }
        }
        let booted = match how {
            PromotedStandby => rig.instance(claimant).booted(),
            _ => Some(rig.finish_boot(claimant)),
        };
        let error = booted.and_then(Result::err).map(|error| error.code());
        assert!(matches!(error, None | Some(Code::Unavailable)), "seed {seed}: {error:?}");
    }
    assert!(overtaken > 0);
}

/// A plain boot is refused and fences nobody. A promoted standby may win.
#[track_caller]
fn assert_boots_or_fences_nobody(
    how: LaunchedAs,
    seed: u64,
    (booted, fenced): (Result<(), Code>, bool),
) {
    assert!(booted.is_ok() || !fenced, "no instance is left at seed {seed}: {booted:?}");
    assert!(booted.is_err() || how != PlainBoot, "seed {seed}");
}

/// On a mirror that is `seed` steps behind. Every `interval` steps, `pass` updates it.
#[track_caller]
fn race_on_a_mirror(
    how: LaunchedAs,
    seed: u64,
    interval: usize,
    checkpoint_after: usize,
    pass: fn(Files, &mut Files),
) {
    let (mut in_transit, mut steps, mut rig) = (VecDeque::new(), 0, Rig::new(seed));
    rig.options.checkpoint_after = checkpoint_after;
    let outcome = race_in(how, rig, 0, |owners, own| {
        in_transit.push_back(owners);
        steps += 1;
        let due = (in_transit.len() > seed as usize).then(|| in_transit.pop_front().unwrap());
        due.into_iter().filter(|_| steps % interval == 0).for_each(|files| pass(files, own));
    });
    assert_boots_or_fences_nobody(how, seed, outcome);
}

fn add_new_files(owners: Files, own: &mut Files) {
    for (file, bytes) in owners.0 {
        own.0.entry(file).or_insert(bytes);
    }
}

#[test]
fn a_copy_that_takes_each_file_once_boots_or_fences_nobody() {
    for (seed, log) in (0..30).flat_map(|it| [(it, OPTIONS.checkpoint_after), (it, 2000)]) {
        for how in [PlainBoot, PromotedStandby] {
            race_on_a_mirror(how, seed, 1, log, add_new_files);
        }
    }
}

#[test]
fn a_copy_that_takes_each_file_once_and_deletes_the_old_boots_or_fences_nobody() {
    for (seed, log) in (0..30).flat_map(|it| [(it, 200), (it, 600), (it, 1200)]) {
        race_on_a_mirror(PlainBoot, seed, 3, log, |owners, own| {
            own.0.retain(|file, _| owners.0.contains_key(file));
            add_new_files(owners, own);
        });
    }
}

#[test]
fn a_copy_that_lags_slightly_boots_or_fences_nobody() {
    for (seed, how) in (0..100).flat_map(|it| [(it, PlainBoot), (it, PromotedStandby)]) {
        assert_boots_or_fences_nobody(how, seed, lagging(how, seed, 1 + seed as usize % 25));
    }
}

fn race_on_passes(how: LaunchedAs) {
    for (interval, seed) in (2..42).flat_map(|it| (0..30).map(move |seed| (it, seed))) {
        race_on_a_mirror(how, seed, interval, 4000, |owners, own| own.0.extend(owners.0));
    }
}

#[test]
fn a_copy_that_is_updated_in_passes_of_any_pace_boots_or_fences_nobody() {
    race_on_passes(PlainBoot);
}

#[test]
fn a_promoted_standby_on_a_mirror_boots_or_fences_nobody() {
    race_on_passes(PromotedStandby);
}

/// Gives the standby and its disk, which has lacked the owner's last write for 500 ticks since the fence.
fn fence_from_a_copy_that_stalls() -> (Rig, usize, usize) {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 20_000;
    let owner = rig.boot(0).unwrap();
    let disk = rig.copy_disk(0);
    let claimant = launch_as(PromotedStandby, &mut rig, disk);
    // The copy stays one write behind until the fence.
    while rig.head().owner.is_some() && rig.instance(claimant).booted().is_none() {
        rig.programs[claimant].paused = true;
        rig.disks[disk].visible = rig.files(0);
        rig.put(owner, "key", "value").unwrap();
        rig.settle();
        rig.programs[claimant].paused = false;
        rig.step_or_tick();
    }
    for _ in 0..500 {
        rig.settle();
        rig.instance(claimant).tick();
    }
    assert_eq!((rig.instance(claimant).booted(), rig.head().owner), (None, None));
    (rig, claimant, disk)
}

#[test]
fn a_promoted_standby_that_has_fenced_waits_for_a_copy_that_stalls() {
    let (mut rig, claimant, disk) = fence_from_a_copy_that_stalls();
    rig.disks[disk].visible = rig.files(0);
    rig.finish_boot(claimant).unwrap();
}

#[test]
fn a_promoted_standby_whose_copy_never_gets_the_last_write_is_stale_in_the_end() {
    let (mut rig, claimant, _) = fence_from_a_copy_that_stalls();
    assert_eq!(rig.finish_boot(claimant).unwrap_err().code(), Code::Stale);
    rig.boot(0).unwrap();
}

#[test]
fn nothing_is_appended_after_a_load_from_held_files_that_have_gone() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "value").unwrap();
    let claimant = rig.launch(0, Purpose::Serve);
    while rig.step_where(|event| !matches!(event, Event::Write(_, DiskOp::Sync(_)))) {}
    let Some(Event::Write(_, sync)) = rig.programs[claimant].events.pop() else { panic!() };
    let scratch = tempfile::tempdir().unwrap();
    let real = Directory::new(Dir::at(scratch.path()).unwrap());
    store(&rig.files(0), scratch.path());
    (0..2).for_each(|_| {
        drop(real.perform(DiskOp::List { head: Digest::EMPTY, is_recovered: false }).unwrap())
    });
    store(&Files::default(), scratch.path());
    real.perform(sync).unwrap();
    let file = FileName { counter: 1 << 20, kind: FileKind::Log };
    let appended =
        real.perform(DiskOp::Append { file, offset: 0, bytes: vec![1; 64], ends: Ends::Nothing });
    assert_eq!(appended.unwrap(), DiskReply::Damaged);
}

#[test]
fn a_boot_looks_again_if_its_copy_starts_a_log_afresh_before_the_sync() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "value").unwrap();
    let claimant = rig.launch(0, Purpose::Serve);
    while rig.step_where(|event| !matches!(event, Event::Write(_, DiskOp::Sync(_)))) {}
    let Some(Event::Write(lane, sync)) = rig.programs[claimant].events.pop() else { panic!() };
    let (mut cut, scratch) = (rig.files(0), tempfile::tempdir().unwrap());
    cut.0.values_mut().for_each(Vec::clear);
    store(&cut, scratch.path());
    let synced = Directory::new(Dir::at(scratch.path()).unwrap()).perform(sync);
    rig.instance(claimant).disk_done(lane, synced);
    rig.finish_boot(claimant).map_err(|error| error.to_string()).unwrap();
}
