//! The disk lacks bytes that the host's cache still shows, as after a failed sync whose error nobody kept.

use crate::support::{Dev, SmallDisk, run};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tallyguard_layout::Listed;
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::{Directory, DiskOp, DiskReply, Ends, FileName, SegmentDepth, SegmentFault};

/// Damages `file` in the image of the disk that is mounted `at`, which its cache does not see.
fn damage_beneath_the_cache(at: &Path, file: &Path) {
    let (image, cached) = (at.with_extension("image"), fs::read(file).unwrap());
    let (stored, image) = (fs::read(&image).unwrap(), File::options().write(true).open(image));
    // The file system's journal may have a copy too.
    let places = (0..).zip(stored.chunks(512)).filter(|(_, it)| it[..128] == cached[..128]);
    let damage = |(at, _): (u64, _)| image.as_ref().unwrap().write_all_at(&[0; 16], at * 512 + 110);
    assert_ne!(places.map(damage).map(Result::unwrap).count(), 0);
    assert!(fs::read(file).unwrap() == cached);
}

fn only_log(dir: &Path) -> PathBuf {
    let mut paths = dir.read_dir().unwrap().map(|it| it.unwrap().path());
    paths.find(|it| it.extension().is_some_and(|it| it == "log")).unwrap()
}

#[test]
fn a_boot_a_write_after_a_touch_and_a_close_each_leave_a_disk_that_boots_after_a_power_cut() {
    let mesh = Dev::start(&["--nodes=3"]);
    for finder in ["boot", "write", "close"] {
        let at = mesh.scratch(finder);
        let Some(disk) = SmallDisk::with_a_cache(&at) else { return };
        let dir = disk.path.join("v");
        let mut kv = mesh.kv(finder, &dir).booted();
        // A launch takes over a short log, and would then need none of its bytes.
        kv.put("first", &"x".repeat(500_000));
        if finder == "boot" {
            assert_eq!(kv.finish(), Some(0));
        }
        let log = only_log(&dir);
        damage_beneath_the_cache(&at, &log);
        match finder {
            "boot" => kv = mesh.kv(finder, &dir).booted(),
            "write" => fs::hard_link(log, disk.path.join("backup")).unwrap(),
            _ => assert_eq!(kv.finish(), Some(0)),
        }
        if finder != "close" {
            kv.put("second", "acked");
        }
        drop(kv);
        let rebooted = SmallDisk::after_a_power_cut(&at, &mesh.scratch(&format!("{finder}-after")));
        let found = mesh.kv(finder, &rebooted.path.join("v")).booted().get("first");
        assert_eq!(found.map(|it| it.len()), Some(500_000), "{finder}");
    }
}

#[test]
fn a_close_reads_the_disk_even_where_a_direct_read_would_be_served_from_the_cache() {
    let mesh = Dev::start(&["--nodes=3"]);
    let at = mesh.scratch("disk");
    let Some(disk) = SmallDisk::with_journalled_data(&at) else { return };
    let mut kv = mesh.kv("v", &disk.path.join("v")).booted();
    kv.put("first", &"x".repeat(500_000));
    // A freeze empties the journal into the files, and must follow the proof of the last ack.
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(disk.hang());
    damage_beneath_the_cache(&at, &only_log(&disk.path.join("v")));
    assert_eq!(kv.finish(), Some(0));
    let rebooted = SmallDisk::after_a_power_cut(&at, &mesh.scratch("after"));
    let found = mesh.kv("v", &rebooted.path.join("v")).booted().get("first");
    assert_eq!(found.map(|it| it.len()), Some(500_000));
}

#[test]
fn an_append_that_fails_reads_the_disk_for_damage() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let Some(disk) = SmallDisk::with_a_cache(&at) else { return };
    let owner = Directory::new(Dir::at(&disk.path).unwrap());
    let [older, newer] = ["0000000000000010.log", "0000000000000020.log"];
    let append = |name: &str| {
        let (file, bytes) =
            (FileName::parse(name).unwrap(), Vec::from_iter((0..=250).cycle().take(8192)));
        owner.perform(DiskOp::Append { file, offset: 0, bytes, ends: Ends::Nothing })
    };
    append(older).unwrap();
    damage_beneath_the_cache(&at, &disk.path.join(older));
    fs::create_dir(disk.path.join(newer)).unwrap();
    assert_eq!(append(newer).unwrap(), DiskReply::Damaged);
}

#[test]
fn verify_judges_a_log_as_the_disk_has_it() {
    let mesh = Dev::start(&["--nodes=3"]);
    let at = mesh.scratch("disk");
    let Some(disk) = SmallDisk::with_a_cache(&at) else { return };
    let mut kv = mesh.kv("v", &disk.path.join("v")).booted();
    kv.put("first", &"x".repeat(5000));
    let verify =
        || run(mesh.command(&["volume", "verify", "v"]).arg("--disk").arg(disk.path.join("v")));
    verify().ok();
    damage_beneath_the_cache(&at, &only_log(&disk.path.join("v")));
    assert_eq!(verify().code, Some(5));
}

#[test]
fn a_segment_is_hashed_as_the_disk_has_it_and_repaired_from_the_cache() {
    let scratch = tempfile::tempdir().unwrap();
    let at = scratch.path().join("disk");
    let Some(disk) = SmallDisk::with_a_cache(&at) else { return };
    let name = "0000000000000001-00000000.segment";
    let (file, bytes) = (FileName::parse(name).unwrap(), "sealed".repeat(10_000));
    fs::write(disk.path.join(name), &bytes).unwrap();
    let listed =
        Listed { file, length: bytes.len() as u64, hash: Hash::of_image(bytes.as_bytes()) };
    let check = |dir: &Path, depth| {
        let op = DiskOp::CheckSegments { segments: vec![listed], depth };
        Directory::new(Dir::at(dir).unwrap()).perform(op).unwrap()
    };
    assert_eq!(check(&disk.path, SegmentDepth::Hash), DiskReply::Done);
    for (case, depth) in [SegmentDepth::Hash, SegmentDepth::Rehash].into_iter().enumerate() {
        let after_a_power_cut = |step: &str| {
            let place = scratch.path().join(format!("{case}-{step}"));
            check(&SmallDisk::after_a_power_cut(&at, &place).path, depth)
        };
        damage_beneath_the_cache(&at, &disk.path.join(name));
        let unsound = DiskReply::Unsound(vec![(file, SegmentFault::Damaged)]);
        assert_eq!(after_a_power_cut("damaged"), unsound);
        assert_eq!(check(&disk.path, depth), DiskReply::Done);
        assert_eq!(after_a_power_cut("repaired"), DiskReply::Done);
    }
}
