//! What a program makes of the disks and clones that a host can give it.

use crate::support::{
    Dev, Local, Process, Program, Signal, SmallDisk, comes_soon, copy_files, eventually, is_alive,
    signal, tallyguard,
};
use serde_json::json;
use std::fs;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::{
    BootFiles, Directory, DiskOp, DiskResult, Ends, FileKind, FileName, Fingerprint, News,
};

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// Asserts that `request` is answered "fenced", and that the program then exits.
#[track_caller]
pub fn fenced(mut old: Program, request: serde_json::Value) {
    let answer = old.call(request);
    assert_eq!((&answer["ok"], &answer["error"]), (&json!(false), &json!("fenced")), "{answer}");
    assert_eq!(old.receive(), None);
    assert_eq!(old.finish(), Some(4));
}

#[test]
fn a_restart_reads_back_every_acked_write_however_the_last_launch_ended() {
    let mesh = Dev::start(&[]);
    let disk = mesh.scratch("private").join("a long, odd name; ".repeat(10));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&disk).unwrap();
    let mut highest = 0;
    for (launch, ending) in ["end of input", "enclave killed", "host killed"].iter().enumerate() {
        let mut kv = mesh.kv("notes", &disk).booted();
        let epoch = kv.boot["counter"].as_u64().unwrap();
        assert!(epoch > highest);
        highest = kv.put(&launch.to_string(), ending);
        assert_eq!(highest, epoch + 1);
        match launch {
            0 => assert_eq!(kv.finish(), Some(0)),
            1 => {
                signal(kv.pid(), Signal::KILL);
                assert_eq!(kv.finish(), Some(1));
            }
            _ => drop(kv),
        }
    }
    let mut kv = mesh.kv("notes", &copy_files(&disk, &mesh.scratch("moved"))).booted();
    let found = ["0", "1", "2"].map(|key| kv.get(key).unwrap());
    assert_eq!(found, ["end of input", "enclave killed", "host killed"]);
    for file in files(&disk) {
        assert!(!String::from_utf8_lossy(&fs::read(file).unwrap()).contains("killed"));
    }
}

#[test]
fn a_wrong_disk_is_refused_with_its_reason_and_the_owner_goes_on() {
    let mesh = Dev::start(&[]);
    let disk = mesh.scratch("disk");
    let mut other = mesh.kv("other", &mesh.scratch("foreign")).booted();
    other.put("a", "theirs");
    let mut owner = mesh.kv("notes", &disk).booted();
    owner.put("a", "old");
    let old = copy_files(&disk, &mesh.scratch("old"));
    owner.put("a", "new");
    let damaged = |name: &str, damage: &dyn Fn(&Path)| {
        let copy = copy_files(&disk, &mesh.scratch(name));
        damage(files(&copy).last().unwrap());
        copy
    };
    let flipped = damaged("flipped", &|file| {
        let mut bytes = fs::read(file).unwrap();
        bytes[70] ^= 1;
        fs::write(file, bytes).unwrap();
    });
    let noise = damaged("noise", &|file| fs::write(file, [0xa5; 4096]).unwrap());
    let linked = damaged("linked", &|file| {
        fs::remove_file(file).unwrap();
        std::os::unix::fs::symlink(disk.join(file.file_name().unwrap()), file).unwrap();
    });

    for (wrong, reason) in [
        (old, "stale"),
        (mesh.scratch("empty"), "missing"),
        (flipped, "corrupt"),
        (noise, "corrupt"),
        (linked, "corrupt"),
        (mesh.scratch("foreign"), "corrupt"),
    ] {
        fs::create_dir_all(&wrong).unwrap();
        let before = files(&wrong);
        mesh.kv("notes", &wrong).refused(reason, 5);
        assert_eq!(files(&wrong), before, "a refused boot writes nothing");
        assert_eq!(owner.get("a").unwrap(), "new");
    }
    owner.put("a", "newer");
}

/// A second founding with the same rules has the same sealing keys, so its disks are sound.
#[test]
fn a_history_from_a_second_founding_is_a_fork() {
    let mesh = Local::start(|_| {});
    let disk = mesh.scratch("disk");
    let _twin = mesh.local.found_twin(&mesh.scratch("twin")).unwrap();
    let written_on_twin = |volume: &str| {
        let mut run = tallyguard();
        run.args(["run", "kv", "--timeout", "60", "--volume", volume]);
        run.arg("--disk").arg(mesh.scratch(volume)).arg("--mesh").arg(mesh.scratch("twin"));
        let mut kv = Program::start(&mut run).booted();
        kv.put("a", "forged");
        kv.put("b", "forged");
        mesh.scratch(volume)
    };
    let mut owner = mesh.kv("notes", &disk).booted();
    owner.put("a", "true");

    mesh.kv("notes", &written_on_twin("notes")).refused("forked", 5);
    // These files are what a recovery that had lost the whole volume would meet, too.
    mesh.kv("unknown", &written_on_twin("unknown")).refused("mesh_behind", 5);
    mesh.kv("never-seen", &mesh.scratch("unknown")).refused("wrong_mesh", 5);
    assert_eq!(owner.get("a").unwrap(), "true");
}

#[test]
fn a_clone_takes_over_and_the_old_instance_is_fenced() {
    let mesh = Dev::start(&[]);
    let requests = [
        json!({"op": "put", "key": "a", "value": "late"}),
        json!({"op": "delete", "key": "a"}),
        json!({"op": "get", "key": "a"}),
    ];
    for (case, request) in requests.iter().enumerate() {
        for shared in [false, true] {
            let volume = format!("{case}-{shared}");
            let first = mesh.scratch(&volume);
            let mut old = mesh.kv(&volume, &first).booted();
            old.put("a", "first");
            let disk =
                if shared { first } else { copy_files(&first, &first.with_extension("clone")) };
            let mut clone = mesh.kv(&volume, &disk).booted();
            assert_eq!(clone.get("a").unwrap(), "first");
            clone.put("b", "second");

            fenced(old, request.clone());
            clone.put("c", "third");
            drop(clone);
            let mut last = mesh.kv(&volume, &disk).booted();
            let found = ["a", "b", "c"].map(|key| last.get(key).unwrap());
            assert_eq!(found, ["first", "second", "third"]);
        }
    }
}

#[test]
fn the_disk_of_a_fenced_instance_never_boots_once_its_successor_has_written() {
    let mesh = Dev::start(&[]);
    let disk = mesh.scratch("disk");
    let mut old = mesh.kv("notes", &disk).booted();
    old.put("a", "shared");
    let mut clone = mesh.kv("notes", &copy_files(&disk, &mesh.scratch("clone"))).booted();
    clone.put("a", "true");
    fenced(old, json!({"op": "put", "key": "a", "value": "branch"}));

    mesh.kv("notes", &disk).refused("stale", 5);
    assert_eq!(clone.get("a").unwrap(), "true");
}

/// The disk has room for one file. `test` gets that file's path, and a call that replaces it.
fn with_a_file_to_replace(test: impl FnOnce(&Path, &(dyn Fn() -> DiskResult + Sync))) {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::mount(&scratch.path().join("small"), 3) else { return };
    let owner = Directory::new(Dir::at(&small.path).unwrap());
    let [old, new] = [1, 2].map(|counter| FileName { counter, kind: FileKind::Checkpoint });
    let append = |file| {
        owner.perform(DiskOp::Append {
            file,
            offset: 0,
            bytes: vec![1; 2 << 20],
            ends: Ends::Nothing,
        })
    };
    append(old).unwrap();
    let replace = || owner.perform(DiskOp::Remove(vec![old])).and_then(|_| append(new));
    test(&small.path.join(old.to_string()), &replace);
}

#[test]
fn a_write_waits_for_the_room_of_a_removed_file_that_a_standby_is_reading() {
    with_a_file_to_replace(|old, replace| {
        let reader = fs::File::open(old).unwrap();
        std::thread::scope(|scope| {
            let appending = scope.spawn(replace);
            let is_full = || rustix::fs::fstatvfs(&reader).unwrap().f_bavail == 0;
            eventually("the disk fills", || (appending.is_finished() || is_full()).then_some(()));
            drop(reader);
            appending.join().unwrap().unwrap();
        });
    });
}

#[test]
fn a_write_gets_the_room_of_a_file_in_whose_read_a_standby_is_paused() {
    with_a_file_to_replace(|old, replace| {
        let standby = Directory::new(Dir::at(old.parent().unwrap()).unwrap());
        let name = old.file_name().unwrap().to_str().unwrap();
        standby.with_open_file(name, |_| replace().map(drop)).unwrap();
    });
}

#[test]
fn a_paused_backup_keeps_all_of_its_file_and_so_its_room() {
    with_a_file_to_replace(|old, replace| {
        let backup = fs::File::open(old).unwrap();
        assert_eq!(replace().unwrap_err().kind(), std::io::ErrorKind::StorageFull);
        assert_eq!(backup.metadata().unwrap().len(), 2 << 20);
    });
}

#[test]
fn a_healing_that_has_filled_its_disk_writes_nothing_more_until_that_has_more_room() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::mount(&scratch.path().join("small"), 8) else { return };
    fs::write(small.path.join("filler"), vec![0; 11 << 19]).unwrap();
    let owner = Directory::new(Dir::at(&small.path).unwrap());
    let file = FileName { counter: 1, kind: FileKind::Checkpoint };
    let pieces_that_fit = || {
        owner.perform(DiskOp::StartAfresh).unwrap();
        owner.perform(DiskOp::Remove(vec![file])).unwrap();
        let append = |piece: &u64| {
            let (offset, bytes) = (piece << 20, vec![1; 1 << 20]);
            owner.perform(DiskOp::Append { file, offset, bytes, ends: Ends::Nothing }).is_ok()
        };
        (0..4).take_while(append).count()
    };
    assert_eq!([pieces_that_fit(), pieces_that_fit()], [2, 0]);
    small.make_room();
    assert_eq!(pieces_that_fit(), 4);
}

#[test]
fn the_room_under_a_quota_is_the_same_whether_or_not_the_reserve_fits() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::with_a_quota(&scratch.path().join("small"), 50) else { return };
    let owner = Directory::new(Dir::at(&small.path).unwrap());
    for mebibytes in [80, 20, 80, 20] {
        owner.note(News::Reserve(mebibytes << 20));
        let room = owner.room() >> 20;
        assert!((40..=50).contains(&room), "{room} MiB beside a reserve of {mebibytes}");
    }
    let mut raise = std::process::Command::new("btrfs");
    assert!(raise.args(["qgroup", "limit", "100M"]).arg(&small.path).status().unwrap().success());
    eventually("the room grows", || (80..=100).contains(&(owner.room() >> 20)).then_some(()));
}

#[test]
fn files_that_a_killed_boot_left_in_doubt_need_no_room_for_a_copy() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 12) else { return };
    let (disk, value) = (small.path.join("disk"), "x".repeat(900_000));
    let mut first = mesh.kv("notes", &disk).booted();
    ["a", "b", "c"].iter().for_each(|key| _ = first.put(key, &value));
    first.finish();
    fs::write(disk.join("0-store.syncing"), "").unwrap();
    small.fill();
    let answer = mesh.kv("notes", &disk).booted().call(json!({"op": "delete", "key": "d"}));
    assert_eq!(answer["ok"], true, "{answer}");
    assert!(!disk.join("0-store.syncing").exists());
    assert!(mesh.kv("notes", &disk).booted().get("c").unwrap() == value);
}

#[test]
fn a_file_in_doubt_needs_no_room_for_its_holes() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::mount(&scratch.path().join("small"), 1) else { return };
    let file = FileName { counter: 1, kind: FileKind::Log };
    let path = small.path.join(file.to_string());
    fs::File::create(&path).unwrap().write_all_at(&[1; 100], 2 << 20).unwrap();
    fs::write(small.path.join("0-store.syncing"), "").unwrap();
    let verified = vec![(file, Fingerprint::of(fs::File::open(path).unwrap()).unwrap())];
    let boot = Directory::new(Dir::at(&small.path).unwrap());
    boot.perform(DiskOp::Sync(BootFiles { verified, unfinished: Vec::new() })).unwrap();
    boot.perform(DiskOp::Repair).unwrap();
}

#[test]
fn a_launch_on_a_frozen_disk_ends_at_its_timeout() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(disk) = SmallDisk::with_a_cache(&mesh.scratch("frozen")) else { return };
    let hung = disk.hang();
    let mut launch =
        Process::spawn(mesh.run_command("kv", "v", &disk.path.join("v")).arg("--timeout=1"));
    let has_ended = comes_soon(|| !is_alive(launch.pid()));
    // Nothing can kill it before this.
    drop(hung);
    assert!(has_ended, "no end of the launch was seen");
    let answer = launch.read_line().unwrap();
    assert!(answer.contains("unavailable") && answer.contains("disk has stalled"), "{answer}");
}
