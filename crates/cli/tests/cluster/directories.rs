//! Everyday mishaps in a volume's directory: it is shared, lost, or crashed in again and again.

use crate::support::{Dev, Program, Signal, SmallDisk, copy_files, eventually, signal};
use serde_json::json;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Each file's length. A running volume may remove a file while this looks.
fn lengths(dir: &Path) -> BTreeMap<PathBuf, u64> {
    let files = fs::read_dir(dir).unwrap().map(Result::unwrap);
    files.filter_map(|file| Some((file.path(), file.metadata().ok()?.len()))).collect()
}

/// Asserts that a write fails with a message that has `words`, and that the program then exits.
#[track_caller]
fn write_fails(mut kv: Program, words: &str) {
    let answer = kv.call(json!({"op": "put", "key": "key", "value": "lost"}));
    assert!(answer["message"].as_str().is_some_and(|it| it.contains(words)), "{answer}");
    assert_ne!(kv.finish(), Some(0));
}

#[test]
fn a_volume_in_anothers_directory_is_never_acked_and_removes_nothing() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let shared = mesh.scratch("shared");
    mesh.kv("unwritten", &mesh.scratch("own")).booted();
    let [mut owner, same_name, other_name] =
        ["owner", "early", "unwritten"].map(|volume| mesh.kv(volume, &shared).booted());
    owner.put("key", "precious");
    let files = lengths(&shared);

    write_fails(same_name, "a directory of its own");
    write_fails(other_name, "a directory of its own");
    mesh.kv("unwritten", &shared).refused("corrupt", 5);
    mesh.kv("never-seen", &shared).refused("wrong_mesh", 5);
    assert_eq!(lengths(&shared), files);
    assert_eq!(mesh.kv("owner", &shared).booted().get("key").unwrap(), "precious");
}

#[test]
fn a_program_whose_directory_is_deleted_moved_or_replaced_stops_and_says_why() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let mishaps: [fn(&Path, &Path); 3] = [
        |disk, _| fs::remove_dir_all(disk).unwrap(),
        |disk, _| fs::rename(disk, disk.with_extension("moved")).unwrap(),
        |disk, backup| fs::remove_dir_all(disk).map(|()| _ = copy_files(backup, disk)).unwrap(),
    ];
    for (case, mishap) in mishaps.into_iter().enumerate() {
        let volume = case.to_string();
        let disk = mesh.scratch(&volume).join("made/by/run");
        let mut kv = mesh.kv(&volume, &disk).booted();
        kv.put("key", "acked");
        let backup = copy_files(&disk, &mesh.scratch(&volume).join("backup"));
        mishap(&disk, &backup);
        write_fails(kv, "has been deleted");
        assert_eq!(mesh.kv(&volume, &backup).booted().get("key").unwrap(), "acked");
    }
}

#[test]
fn a_program_that_keeps_dying_in_its_checkpoints_stays_within_three_times_its_data() {
    const KEYS: u64 = 48;
    const VALUE_BYTES: u64 = 512 << 10;
    let mesh = Dev::start(&["--nodes", "3"]);
    let (disk, value) = (mesh.scratch("disk"), "x".repeat(VALUE_BYTES as usize));
    let mut kv = mesh.kv("large", &disk).booted();
    (0..KEYS).for_each(|key| _ = kv.put(&key.to_string(), &value));
    assert_eq!(kv.finish(), Some(0));

    for launch in 0..12 {
        let mut kv = mesh.kv("large", &disk).booted();
        let earlier = lengths(&disk);
        let is_new_checkpoint = |file: &PathBuf| {
            file.extension().is_some_and(|it| it == "checkpoint") && !earlier.contains_key(file)
        };
        eventually("a checkpoint starts", || {
            kv.put(&launch.to_string(), &value);
            let files = lengths(&disk);
            assert!(files.values().sum::<u64>() <= 3 * KEYS * VALUE_BYTES, "{files:#?}");
            files.keys().any(is_new_checkpoint).then_some(())
        });
        signal(kv.pid(), Signal::KILL);
        kv.finish();
    }
    let mut kv = mesh.kv("large", &disk).booted();
    (0..KEYS).for_each(|key| assert!(kv.get(&key.to_string()).unwrap() == value));
}

#[test]
fn launches_on_a_full_disk_boot_leave_nothing_behind_and_go_on_once_there_is_room() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 72) else { return };
    let (disk, value) = (small.path.join("disk"), "x".repeat(512 << 10));
    let mut kv = mesh.kv("large", &disk).booted();
    (0..48).for_each(|key| _ = kv.put(&key.to_string(), &value));
    drop(kv);
    fs::write(small.path.join("filler"), vec![0; 30 << 20]).unwrap();

    for _ in 0..12 {
        let mut kv = mesh.kv("large", &disk).booted();
        assert!(kv.get("47").unwrap() == value);
        let mut answers =
            (0..100).map(|_| kv.call(json!({"op": "put", "key": "0", "value": value})));
        let failure = answers.find(|answer| answer["ok"] == false).unwrap();
        assert!(failure["message"].as_str().unwrap().contains("disk is too full"), "{failure}");
        assert_eq!(kv.finish(), Some(0));
        let files = lengths(&disk);
        let checkpoints = files.keys().filter(|it| it.extension() == Some("checkpoint".as_ref()));
        assert!(checkpoints.count() <= 1 && files.len() <= 17, "{files:#?}");
    }
    small.make_room();
    let mut kv = mesh.kv("large", &disk).booted();
    for _ in 0..100 {
        let before = lengths(&disk);
        let answer = kv.call(json!({"op": "put", "key": "0", "value": value}));
        assert_eq!(answer["ok"], true, "{answer}, from {before:?} to {:?}", lengths(&disk));
    }
    (0..48).for_each(|key| assert!(kv.get(&key.to_string()).unwrap() == value));
}

#[test]
fn a_small_vault_deletes_a_key_and_says_so_again_though_no_checkpoint_fits() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 32) else { return };
    let disk = small.path.join("disk");
    let launch = || Program::start(&mut mesh.run_command("vault", "keys", &disk)).booted();
    let on_key = |op: &str, key: usize| json!({"op": op, "key": format!("{key:0200}")});
    // Many launches bring a checkpoint, which each later launch must replace.
    for first in (0..1600).step_by(80) {
        let mut vault = launch();
        (first..first + 80)
            .for_each(|key| assert_eq!(vault.call(on_key("create", key))["ok"], true));
        vault.finish();
    }
    assert!(lengths(&disk).keys().any(|it| it.extension().unwrap() == "checkpoint"));
    fs::write(small.path.join("spared"), vec![0; 300 << 10]).unwrap();
    small.fill();
    fs::remove_file(small.path.join("spared")).unwrap();
    for _ in 0..2 {
        let mut vault = launch();
        let answer = vault.call(on_key("delete", 0));
        assert_eq!(answer["ok"], true, "{answer}");
        vault.finish();
    }
}
