//! A disk that cannot show the head is refused, for the right reason, without a claim.

use crate::rig::{Event, Rig, VOLUME, content};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tallyguard_layout::LogScanner;
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::limits::MAX_FILES;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, FileKind, FileName};

/// A volume of a checkpoint and two logs, its owner, and the disk before each write.
fn written(mut rig: Rig, value: &str) -> (Rig, usize, Vec<Files>) {
    let (mut snapshots, mut owner) = (Vec::new(), 0);
    for writes in [vec![value.repeat(300), value.into()], vec![value.into(), value.into()]] {
        owner = rig.boot(0).unwrap();
        let inherited = rig.files(0).0;
        for value in writes {
            snapshots.push(rig.files(0));
            rig.put(owner, &snapshots.len().to_string(), &value).unwrap();
            rig.settle();
            // A launch replaces a small checkpoint. Undoing that leaves a large volume's kinds of file.
            if !inherited.is_empty() {
                rig.disks[0].visible.0.retain(|file, _| file.kind == FileKind::Log);
                rig.disks[0].visible.0.extend(inherited.clone());
            }
        }
    }
    let kinds: Vec<_> = rig.files(0).0.keys().map(|file| file.kind).collect();
    assert_eq!(kinds, [FileKind::Checkpoint, FileKind::Log, FileKind::Log]);
    (rig, owner, snapshots)
}

fn refusal(rig: &mut Rig, files: Files) -> Code {
    let head = rig.head();
    let disk = rig.add_disk(files.clone());
    let code = rig.boot(disk).unwrap_err();
    assert_eq!(rig.head(), head, "a refused boot claimed");
    assert_eq!(rig.files(disk), files, "a refused boot wrote");
    rig.programs.pop();
    code
}

#[test]
fn an_empty_disk_is_missing_and_every_old_one_is_stale() {
    let (mut rig, owner, snapshots) = written(Rig::new(0), "v");
    let codes: Vec<_> = snapshots.into_iter().map(|files| refusal(&mut rig, files)).collect();
    assert_eq!(codes, [Code::Missing, Code::Stale, Code::Stale, Code::Stale]);
    rig.put(owner, "still", "the owner").unwrap();
}

#[test]
fn an_old_copy_is_stale_even_while_the_owner_keeps_moving_the_head() {
    let (mut rig, owner, mut snapshots) = written(Rig::new(0), "v");
    let old = rig.add_disk(snapshots.pop().unwrap());
    let clone = rig.launch(old, Purpose::Serve);
    let refused = rig.run_until(|rig| {
        rig.programs[clone].paused = true;
        rig.put(owner, "busy", "owner").unwrap();
        rig.programs[clone].paused = false;
        rig.instance(clone).booted()
    });
    assert_eq!(refused.unwrap_err().code(), Code::Stale);
}

#[test]
fn every_flipped_byte_is_corrupt() {
    let (mut rig, ..) = written(Rig::new(0), "v");
    for (file, bytes) in rig.files(0).0 {
        for at in 0..bytes.len() {
            let mut files = rig.files(0);
            files.0.get_mut(&file).unwrap()[at] ^= 1 << (at % 8);
            assert_eq!(refusal(&mut rig, files), Code::Corrupt, "{file} at {at}");
        }
    }
}

#[test]
fn a_cut_in_the_last_log_is_stale_and_in_any_other_file_corrupt() {
    let (mut rig, ..) = written(Rig::new(0), "v");
    for (from_end, (file, bytes)) in rig.files(0).0.into_iter().rev().enumerate() {
        let expected = if from_end == 0 { Code::Stale } else { Code::Corrupt };
        for length in 0..bytes.len() {
            let mut files = rig.files(0);
            files.0.get_mut(&file).unwrap().truncate(length);
            assert_eq!(refusal(&mut rig, files), expected, "{file} cut to {length}");
        }
        let mut files = rig.files(0);
        files.0.remove(&file);
        assert_eq!(refusal(&mut rig, files), expected, "{file} removed");
    }
}

#[test]
fn another_volumes_files_are_corrupt() {
    let (mut rig, ..) = written(Rig::new(0), "v");
    let mut other = Rig::new(0);
    other.sealing_key = Secret::from_bytes([2; 32]);
    assert_eq!(refusal(&mut rig, written(other, "v").0.files(0)), Code::Corrupt);
}

#[test]
fn another_history_of_the_same_volume_is_forked_and_no_splice_of_the_two_boots() {
    let (mut rig, ..) = written(Rig::new(0), "v");
    let fork = written(Rig::new(1), "w").0.files(0);
    assert_eq!(refusal(&mut rig, fork.clone()), Code::Forked);
    for (file, bytes) in fork.0 {
        let mut spliced = rig.files(0);
        spliced.0.insert(file, bytes);
        assert_eq!(refusal(&mut rig, spliced), Code::Corrupt, "{file}");
    }
}

#[test]
fn the_disk_of_a_fenced_instance_that_wrote_on_is_stale() {
    let mut rig = Rig::new(0);
    let old = rig.boot(0).unwrap();
    rig.put(old, "a", "1").unwrap();
    let new = rig.boot_on(rig.files(0)).unwrap();
    rig.put(new, "a", "2").unwrap();
    rig.put(old, "a", "3").unwrap_err();
    let files = rig.files(0);
    assert_eq!(refusal(&mut rig, files), Code::Stale);
}

#[test]
fn a_mesh_that_does_not_know_the_volume_does_not_start_it_over_sealed_files() {
    let mut rig = Rig::new(0);
    let mut other = Rig::new(0);
    other.sealing_key = Secret::from_bytes([2; 32]);
    assert_eq!(rig.boot_on(written(other, "v").0.files(0)), Err(Code::WrongMesh));
    assert_eq!(rig.boot_on(written(Rig::new(0), "v").0.files(0)), Err(Code::MeshBehind));
    assert_eq!(rig.cells[0].volumes.values().next(), Some(&VolumeState::Unknown));
}

#[test]
fn a_volume_whose_only_write_was_never_acked_boots_empty() {
    let mut rig = Rig::new(0);
    let first = rig.boot(0).unwrap();
    rig.start_put(first, "a", "in doubt");
    while rig.step_where(Event::is_disk) {}
    rig.programs[first].paused = true;
    assert_eq!(rig.files(0).0.len(), 1);
    let program = rig.boot(0).unwrap();
    assert_eq!(rig.content(program).unwrap(), content(&[]));
}

#[test]
fn verifying_judges_a_disk_as_a_boot_would_and_claims_nothing() {
    let (mut rig, owner, mut snapshots) = written(Rig::new(0), "v");
    let (head, old) = (rig.head(), rig.add_disk(snapshots.pop().unwrap()));
    let [good, stale] = [0, old].map(|disk| rig.launch(disk, Purpose::Verify));
    let verified = rig.finish_boot(good).unwrap();
    assert_eq!((verified.counter, verified.keys, verified.bytes), (head.counter, 4, 307));
    assert_eq!(rig.finish_boot(stale).unwrap_err().code(), Code::Stale);
    assert_eq!(rig.instance(good).read(|_| ()).unwrap_err().code(), Code::BadRequest);
    assert_eq!(rig.head(), head);
    rig.put(owner, "still", "the owner").unwrap();
}

#[test]
fn a_directory_of_too_many_files_is_refused() {
    let (mut rig, ..) = written(Rig::new(0), "v");
    let mut files = rig.files(0);
    let junk =
        (0..MAX_FILES as u64).map(|counter| FileName { counter: !counter, kind: FileKind::Log });
    files.0.extend(junk.map(|file| (file, Vec::new())));
    assert_eq!(refusal(&mut rig, files), Code::Corrupt);
}

#[test]
fn no_key_or_value_is_on_the_disk_and_equal_writes_seal_differently() {
    let [first, second] = [0, 1].map(|seed| written(Rig::new(seed), "plain text").0.files(0));
    for ((&file, ours), theirs) in first.0.iter().zip(second.0.values()) {
        assert!(!ours.windows(10).any(|window| window == b"plain text"));
        let [ours, theirs] = [ours, theirs].map(|bytes| without_clear_parts(file, bytes));
        let same = ours.iter().zip(&theirs).filter(|(ours, theirs)| ours == theirs).count();
        assert!(same < 48 + ours.len() / 50, "two launches shared a key stream");
    }
}

/// Leaves out the header's digest, and each record's counters and inventory.
fn without_clear_parts(file: FileName, bytes: &[u8]) -> Vec<u8> {
    let mut kept = [&bytes[..48], &bytes[80..HEADER_LEN]].concat();
    let (mut scanner, mut rest, mut start) = (LogScanner::new(VOLUME, file), bytes, HEADER_LEN);
    while let Ok(Some(record)) = scanner.next_record(&mut rest) {
        let block = &bytes[start..record.log.length as usize];
        kept.extend([&block[..8], &block[8 + record.clear_len..]].concat());
        start += block.len();
    }
    [&kept, &bytes[start..]].concat()
}

#[derive(Debug, Clone)]
enum Edit {
    Overwrite(usize, Vec<u8>),
    Insert(usize, Vec<u8>),
    /// A block of this length is announced.
    Frame(usize, u32),
    CopyTo(i8, bool),
}

fn edits() -> impl Strategy<Value = Vec<(usize, Edit)>> {
    let bytes = || prop::collection::vec(any::<u8>(), 0..200);
    let edit = prop_oneof![
        (any::<usize>(), bytes()).prop_map(|(at, bytes)| Edit::Overwrite(at, bytes)),
        (any::<usize>(), bytes()).prop_map(|(at, bytes)| Edit::Insert(at, bytes)),
        (prop_oneof![Just(40), Just(96), any::<usize>()], any::<u32>())
            .prop_map(|(at, length)| Edit::Frame(at, length)),
        (-3..3_i8, any::<bool>()).prop_map(|(shift, log)| Edit::CopyTo(shift, log)),
    ];
    prop::collection::vec((any::<usize>(), edit), 1..4)
}

fn apply(files: &mut Files, file: usize, edit: Edit) {
    let count = files.0.len();
    let (name, held) = files.0.iter_mut().nth(file % count).unwrap();
    let mut splice = |at: usize, replaced: usize, bytes: Vec<u8>| {
        let at = at % (held.len() + 1);
        held.splice(at..held.len().min(at + replaced), bytes);
    };
    match edit {
        Edit::Overwrite(at, bytes) => splice(at, bytes.len(), bytes),
        Edit::Insert(at, bytes) => splice(at, 0, bytes),
        Edit::Frame(at, length) => splice(at, 8, [length, !length].map(u32::to_le_bytes).concat()),
        Edit::CopyTo(shift, log) => {
            let kind = if log { FileKind::Log } else { FileKind::Checkpoint };
            let copy = FileName { counter: name.counter.wrapping_add_signed(shift.into()), kind };
            let bytes = held.clone();
            files.0.insert(copy, bytes);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_edited_disk_boots_on_the_exact_state_or_raises_an_alarm(edits in edits()) {
        let (mut rig, owner, _) = written(Rig::new(0), "v");
        let (expected, mut files) = (rig.content(owner).unwrap(), rig.files(0));
        edits.into_iter().for_each(|(file, edit)| apply(&mut files, file, edit));
        match rig.boot_on(files) {
            Ok(program) => prop_assert_eq!(rig.content(program).unwrap(), expected),
            Err(code) => prop_assert_eq!(code.exit_code(), 5),
        }
    }

    #[test]
    fn no_altered_reply_acks_a_write(at: usize, flip in 1..=255_u8, junk: Vec<u8>) {
        let mut rig = Rig::new(0);
        let program = rig.boot(0).unwrap();
        let ticket = rig.start_put(program, "a", "1");
        while rig.step_where(|event| !matches!(event, Event::Reply(_))) {}
        let Some(Event::Reply(mut reply)) = rig.programs[program].events.pop() else {
            panic!("the advance was answered")
        };
        let at = at % reply.len();
        reply[at] ^= flip;
        [&reply[..], &reply[..at], &junk].iter().for_each(|it| rig.instance(program).receive(it));
        prop_assert_eq!(rig.instance(program).outcome(&ticket), None);
        prop_assert!(rig.wait(program, ticket).is_ok());
    }

    #[test]
    fn a_file_has_exactly_one_name(name in "[+0-9a-fA-F]{15,17}\\.(log|checkpoint|log\\.tmp)") {
        let (digits, extension) = name.split_once('.').unwrap();
        let canonical = digits.len() == 16 && !digits.contains(|it: char| it == '+' || it.is_uppercase());
        let expected = (canonical && extension != "log.tmp").then(|| name.clone());
        prop_assert_eq!(FileName::parse(&name).map(|file| file.to_string()), expected);
    }
}

#[test]
fn a_volume_that_is_given_foreign_files_never_boots_on_a_wrong_state() {
    let mut other = Rig::new(0);
    other.sealing_key = Secret::from_bytes([2; 32]);
    let strays = [other, Rig::new(1)].map(|rig| written(rig, "stray").0.files(0));
    for (files, writes) in strays.iter().flat_map(|files| (1..20).map(move |n| (files, n))) {
        let mut rig = Rig::new(writes);
        rig.boot(0).unwrap();
        let disk = rig.add_disk(files.clone());
        assert_eq!(rig.boot(disk).unwrap_err().exit_code(), 5);
        rig.disks[disk].visible.0.clear();
        let program = rig.boot(disk).unwrap();
        rig.disks[disk].visible = files.clone();
        let mut acked = content(&[]);
        for value in (0..writes).map(|number| number.to_string().repeat(40)) {
            // A stray file may hold the name that the write needs. Nothing is acked then.
            let is_alive = rig.instance(program).ended().is_none();
            if is_alive && rig.put(program, "key", &value).is_ok() {
                acked = content(&[("key", &value)]);
            }
        }
        match rig.boot(disk) {
            Ok(rebooted) => assert_eq!(rig.content(rebooted).unwrap(), acked),
            Err(code) => assert_eq!(code.exit_code(), 5),
        }
    }
}
