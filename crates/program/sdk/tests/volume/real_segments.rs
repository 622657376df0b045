//! A volume that spills, with its own threads and on a real directory.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_layout::Listed;
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{Code, DirDisk, DiskThreads, Error, Options, SpillLimits};
use tallyguard_sdk::{Directory, DiskOp, DiskReply, FileName, SegmentDepth, Standby, StandbyState};

const KEYS: u32 = 2000;

fn options() -> Options {
    let (timeout, spills) = (Duration::from_secs(300), SpillLimits::scaled_to(128 << 10));
    Options { timeout, spills, cache_bytes: 0, ..Options::default() }
}

fn disk(dir: &Path) -> DirDisk {
    DiskThreads::spawn(2).unwrap().disk(Dir::at(dir).unwrap())
}

fn open(mesh: &MemoryMesh, dir: &Path) -> Result<Volume, Error> {
    Volume::open(mesh.launch("v"), disk(dir), mesh.link(), options())
}

fn value(key: u32, round: u32) -> Vec<u8> {
    (key + round).to_le_bytes().repeat(60)
}

fn write_all(volume: &Volume, round: u32) {
    for first in (0..KEYS).step_by(100) {
        let mut keys = (first..first + 100).map(|it| it * 7919 % KEYS);
        volume
            .transact(|tx| keys.try_for_each(|it| tx.put(it.to_be_bytes(), value(it, round))))
            .unwrap();
    }
}

fn check_all(volume: &tallyguard_sdk::Volume, round: u32) -> Result<(), Error> {
    let expected = (0..KEYS).map(|key| (key.to_be_bytes().to_vec(), value(key, round)));
    volume.scan("").wait().map(|found| assert!(found.into_iter().eq(expected)))
}

fn segments(dir: &Path) -> Vec<PathBuf> {
    let paths = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "segment")).collect()
}

/// Returns what the file held.
fn damage(path: &Path) -> Vec<u8> {
    let sound = fs::read(path).unwrap();
    let flipped = Vec::from_iter(sound[100..].iter().map(|byte| !byte));
    File::options().write(true).open(path).unwrap().write_all_at(&flipped, 100).unwrap();
    sound
}

fn filled() -> (MemoryMesh, tempfile::TempDir) {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let volume = open(&mesh, dir.path()).unwrap();
    (0..2).for_each(|round| write_all(&volume, round));
    volume.close().unwrap();
    (mesh, dir)
}

#[test]
fn it_boots_again_keeps_a_reserve_and_leaves_nothing_when_it_is_destroyed() {
    let (mesh, dir) = filled();
    fs::remove_file(dir.path().join("reserve")).unwrap();
    let volume = open(&mesh, dir.path()).unwrap();
    check_all(volume.pipelined(), 1).unwrap();
    write_all(&volume, 2);
    assert!(dir.path().join("reserve").metadata().unwrap().len() > 256 << 10);
    volume.destroy().unwrap();
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_sound_file_that_takes_a_damaged_segments_name_repairs_a_running_volume_and_a_boot() {
    let (mesh, dir) = filled();
    let (volume, path) = (open(&mesh, dir.path()).unwrap(), segments(dir.path()).remove(0));
    check_all(volume.pipelined(), 1).unwrap();
    let (sound, name) = (damage(&path), path.file_name().unwrap().to_str().unwrap());
    for error in [check_all(volume.pipelined(), 1), open(&mesh, dir.path()).map(drop)] {
        let error = error.unwrap_err();
        assert!(error.code() == Code::Corrupt && error.to_string().contains(name), "{error}");
    }
    fs::write(dir.path().join("sound"), sound).unwrap();
    fs::rename(dir.path().join("sound"), &path).unwrap();
    check_all(volume.pipelined(), 1).unwrap();
    check_all(open(&mesh, dir.path()).unwrap().pipelined(), 1).unwrap();
}

#[test]
fn no_read_fails_on_a_segment_that_was_replaced_before_any_met_its_damage() {
    let (mesh, dir) = filled();
    let (volume, path) = (open(&mesh, dir.path()).unwrap(), segments(dir.path()).remove(0));
    check_all(volume.pipelined(), 1).unwrap();
    fs::write(dir.path().join("sound"), damage(&path)).unwrap();
    fs::rename(dir.path().join("sound"), &path).unwrap();
    check_all(volume.pipelined(), 1).unwrap();
}

#[test]
fn an_owner_notes_a_lost_segment_so_that_its_directory_boots_with_checks_later_and_no_other_does() {
    let losses: [fn(&Path); 2] =
        [|it| fs::remove_file(it).unwrap(), |it| fs::write(it, "").unwrap()];
    for lose in losses {
        let (mesh, dir) = filled();
        let (volume, path) = (open(&mesh, dir.path()).unwrap(), segments(dir.path()).remove(0));
        let file = FileName::parse(path.file_name().unwrap().to_str().unwrap()).unwrap();
        let sound = fs::read(&path).unwrap();
        let listed =
            Listed { file, length: sound.len() as u64, hash: Hash(blake3::hash(&sound).into()) };
        let passes = |depth| {
            let check = DiskOp::CheckSegments { segments: vec![listed], depth };
            Directory::new(Dir::at(dir.path()).unwrap()).perform(check).unwrap() == DiskReply::Done
        };
        lose(&path);
        assert!(!passes(SegmentDepth::Length));
        volume.close().unwrap();
        assert!(passes(SegmentDepth::Length) && !passes(SegmentDepth::Hash));
        assert_eq!(open(&mesh, dir.path()).unwrap_err().code(), Code::Corrupt);
        fs::write(&path, sound).unwrap();
        open(&mesh, dir.path()).unwrap().destroy().unwrap();
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn a_standby_hashes_again_a_segment_that_has_changed_since_it_did() {
    for is_damaged in [false, true] {
        let (mesh, dir) = filled();
        let owner = open(&mesh, dir.path()).unwrap();
        let standby = Standby::start(mesh.launch("v"), disk(dir.path()), mesh.link(), options());
        let standby = standby.unwrap();
        while standby.control().state() == StandbyState::Loading {
            std::thread::sleep(Duration::from_millis(5));
        }
        if is_damaged {
            damage(&segments(dir.path())[0]);
        } else {
            write_all(&owner, 2);
        }
        standby.control().promote(owner.epoch());
        match pollster::block_on(standby.open()) {
            Ok(successor) if !is_damaged => check_all(&successor, 2).unwrap(),
            Err(error) if is_damaged => {
                assert_eq!(error.code(), Code::Corrupt);
                owner.put("it", "was not fenced").unwrap();
            }
            other => panic!("{other:?}"),
        }
    }
}
