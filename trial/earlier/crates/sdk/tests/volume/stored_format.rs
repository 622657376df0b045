//! Files that any version of the format wrote must open in every later release.
//!
//! A fixture is never made again. A new version of the format adds a directory beside it.

use crate::rig::{Rig, VOLUME, content};
use std::path::Path;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, FileName};

/// A checkpoint, a log that ends in a write that was never acked, and the next instance's log.
fn fixture(version: u8) -> (Rig, Files) {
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
fn versions_2_and_3_open_and_take_more_writes() {
    [2, 3].into_iter().for_each(opens_and_takes_more_writes);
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

#[test]
fn a_later_version_is_refused_by_name() {
    for at in 0..3 {
        let (mut rig, mut files) = fixture(2);
        files.0.values_mut().nth(at).unwrap()[7] = 4;
        let disk = rig.add_disk(files);
        let program = rig.launch(disk, Purpose::Serve);
        let error = rig.finish_boot(program).unwrap_err();
        assert_eq!(error.code(), Code::Corrupt);
        assert!(error.to_string().contains("format version 4"), "{error}");
    }
}
