//! Files that any version of the format wrote must open in every later release.
//!
//! A fixture is never made again. A new version of the format adds a directory beside it.

use crate::forgery::{entry, keyed_digest, seal_version_2};
use crate::keyless::assert_every_tampering_is_rejected;
use crate::rig::{Content, Rig, VOLUME, content, verify};
use std::path::Path;
use tallyguard_layout::{Damage, Listed, Unverified};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, FileKind, FileName, View};

/// A checkpoint, a log that ends in a write that was never acked, and the next instance's log.
fn fixture(version: impl std::fmt::Display) -> (Rig, Files) {
    let dir =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version-{version}"));
    let head: Record =
        serde_json::from_slice(&std::fs::read(dir.join("head.json")).unwrap()).unwrap();
    let files = dir.read_dir().unwrap().map(Result::unwrap).filter_map(|entry| {
        Some((FileName::parse(entry.file_name().to_str()?)?, std::fs::read(entry.path()).unwrap()))
    });
    let mut rig = Rig::new(0);
    rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
    (rig, Files(files.collect()))
}

#[test]
fn versions_2_to_4_open_and_take_more_writes() {
    [2, 3, 4].into_iter().for_each(opens_and_takes_more_writes);
}

fn opens_and_takes_more_writes(version: u8) {
    let (mut rig, files) = fixture(version);
    let disk = rig.add_disk(files);
    let program = rig.boot(disk).unwrap();
    rig.put(program, "new", "4").unwrap();
    let (rebooted, long) = (rig.boot(disk).unwrap(), "1".repeat(300));
    let expected = content(&[("", "empty key"), ("kept", &long), ("logged", ""), ("new", "4")]);
    assert_eq!(rig.content(rebooted).unwrap(), expected);
}

/// None is a deletion.
pub fn write_of_the_large_fixture(number: usize) -> (String, Option<String>) {
    (format!("{:03}", number * 7919 % 400), (number % 7 != 3).then(|| format!("{number:40}")))
}

#[test]
fn segments_of_version_4_open_in_the_middle_of_a_merge_and_take_more_writes() {
    let (mut rig, files) = fixture("4-large");
    verify(&files, rig.head().digest).unwrap();
    let mut expected = Content::new();
    for (key, value) in (0..598).map(write_of_the_large_fixture) {
        expected.remove(key.as_bytes());
        expected.extend(value.map(|value| (key.into(), value.into())));
    }
    // A rig's first launch has the id of the one that wrote the files.
    let first = rig.launch(0, Purpose::Serve);
    rig.kill(first);
    let disk = rig.add_disk(files);
    for _ in 0..2 {
        let program = rig.boot(disk).unwrap();
        assert_eq!(rig.content(program).unwrap(), expected);
        // Only these reads go through the filters.
        for (key, _) in (0..400).map(write_of_the_large_fixture) {
            let (files, get) = (rig.files(disk), |it: &View| it.get(&key).map(<[u8]>::to_vec));
            let (found, _) = rig.instance(program).read_through(&files, get).unwrap();
            assert_eq!(found.unwrap().as_ref(), expected.get(key.as_bytes()));
        }
        rig.put(program, "new", "1").unwrap();
        rig.rest();
        expected.insert("new".into(), "1".into());
    }
}

#[test]
fn version_4_is_verified_with_no_key_and_earlier_ones_are_not() {
    let (rig, files) = fixture(4);
    assert_eq!(verify(&files, rig.head().digest).unwrap().files().count(), 3);
    for version in [2, 3] {
        let (rig, files) = fixture(version);
        let refusal = verify(&files, rig.head().digest).unwrap_err();
        assert!(matches!(refusal, Unverified::Damaged(_, Damage::Keyed(it)) if it == version));
    }
}

#[test]
fn one_write_lists_the_files_of_any_version_as_they_are() {
    for version in [2, 3, 4] {
        let (mut rig, files) = fixture(version);
        let disk = rig.add_disk(files.clone());
        // This launch keeps the small checkpoint, as every launch keeps a large one.
        Bug::UnsyncedCheckpointTrusted.plant(|| {
            let program = rig.boot(disk).unwrap();
            rig.put(program, "new", "4").unwrap();
        });
        let (now, head) = (rig.files(disk), rig.head().digest);
        let listed = verify(&now, head).unwrap().inventory.files.clone();
        assert!(listed.iter().map(|it| &it.file).eq(files.0.keys()));
        for Listed { file, length, .. } in listed {
            assert_eq!(now.0[&file], files.0[&file][..length as usize]);
        }
        assert_every_tampering_is_rejected(&now, head, 1);
        let rebooted = rig.boot(disk).unwrap();
        assert_eq!(rig.content(rebooted).unwrap().len(), 4);
    }
}

#[test]
fn a_standby_follows_an_owner_of_an_earlier_version_and_lists_its_log() {
    let mut rig = Rig::new(0);
    rig.boot(0).unwrap();
    let (mut head, mut records) = (rig.head(), Vec::new());
    let log = FileName { counter: head.counter + 1, kind: FileKind::Log };
    let standby = rig.launch(0, Purpose::Standby);
    for key in ["a", "b", "c"] {
        head.counter += 1;
        records.push([entry(key, "old"), vec![0], head.counter.to_le_bytes().into()].concat());
        head.digest = keyed_digest(&rig, head.digest, head.counter, records.last().unwrap());
        let blocks = Vec::from_iter(records.iter().map(Vec::as_slice));
        let bytes = seal_version_2(&rig, log, Digest::EMPTY, &blocks);
        rig.disks[0].visible.0.insert(log, bytes);
        rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
        (0..200).for_each(|_| _ = rig.step_or_tick());
    }
    // Only a standby that has kept its place can pass over this.
    rig.disks[0].visible.0.get_mut(&log).unwrap()[110] ^= 1;
    rig.instance(standby).promote(head.epoch);
    assert_eq!(rig.finish_boot(standby).unwrap().keys, 3);
    rig.disks[0].visible.0.get_mut(&log).unwrap()[110] ^= 1;
    rig.put(standby, "d", "new").unwrap();
    assert_eq!(verify(&rig.files(0), rig.head().digest).unwrap().files().count(), 2);
}

#[test]
fn a_later_version_is_refused_by_name() {
    for at in 0..3 {
        let (mut rig, mut files) = fixture(2);
        files.0.values_mut().nth(at).unwrap()[7] = 5;
        let disk = rig.add_disk(files);
        let program = rig.launch(disk, Purpose::Serve);
        let error = rig.finish_boot(program).unwrap_err();
        assert_eq!(error.code(), Code::Corrupt);
        assert!(error.to_string().contains("format version 5"), "{error}");
    }
}
