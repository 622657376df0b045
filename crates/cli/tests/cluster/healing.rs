//! Other processes damage the files of running `kv` and `sql` samples, which heal them from memory.

use crate::support::{Dev, Load, Process, Program, Signal, SmallDisk, eventually, freeze, signal};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const DAMAGED: &str = "warning: the volume is damaged";
const HEALED: &str = "the volume has healed";

fn sealed_files(dir: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "log" || it == "checkpoint")).collect()
}

/// A running volume may remove the file first.
fn overwrite(file: &Path, at: u64) {
    // Before Linux 6.13, writes within one tick leave the same time.
    std::thread::sleep(std::time::Duration::from_millis(30));
    drop(File::options().write(true).open(file).and_then(|it| it.write_all_at(b"damage", at)));
}

/// They hit the header, the first record, the whole content, and the name.
const DAMAGES: [fn(&Path); 4] = [
    |file| overwrite(file, 60),
    |file| overwrite(file, 110),
    |file| drop(File::options().write(true).truncate(true).open(file)),
    |file| drop(fs::remove_file(file)),
];

fn damage_all(dir: &Path, damage: fn(&Path)) {
    sealed_files(dir).iter().for_each(|file| damage(file));
}

fn kill(mut program: Program) {
    signal(program.pid(), Signal::KILL);
    program.finish();
}

#[test]
fn kv_heals_before_it_acks_a_write_and_before_it_exits_at_the_end_of_its_input() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let (disk, value) = (mesh.scratch("disk"), "x".repeat(300 << 10));
    let mut kv = mesh.kv("v", &disk).booted();
    (0..8).for_each(|key| _ = kv.put(&key.to_string(), &value));
    for (round, damage) in DAMAGES.into_iter().enumerate() {
        damage_all(&disk, damage);
        kv.put("round", &round.to_string());
        signal(kv.pid(), Signal::KILL);
        kv.process.await_error_line(DAMAGED);
        kv.process.await_error_line(HEALED);

        kv = mesh.kv("v", &disk).booted();
        damage_all(&disk, damage);
        assert_eq!(kv.finish(), Some(0));
        kv.process.await_error_line(HEALED);

        kv = mesh.kv("v", &disk).booted();
        assert_eq!(kv.get("round").unwrap(), round.to_string());
        (0..8).for_each(|key| assert!(kv.get(&key.to_string()).unwrap() == value));
    }
}

#[test]
fn sql_heals_in_the_middle_of_a_transaction_and_at_the_end_of_its_input() {
    fn rows(program: &mut Program, sql: &str) -> Value {
        let answer = program.call(json!({"op": "execute", "sql": sql}));
        assert_eq!(answer["ok"], true, "{sql}: {answer}");
        answer["rows"].clone()
    }
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let launch = || Program::start(&mut mesh.run_command("sql", "db", &disk)).booted();
    let mut sql = launch();
    rows(&mut sql, "create table t (round integer primary key, filler)");
    for (round, damage) in DAMAGES.into_iter().enumerate() {
        rows(&mut sql, "begin");
        rows(&mut sql, &format!("insert into t values ({round}, randomblob(400000))"));
        damage_all(&disk, damage);
        rows(&mut sql, "commit");
        sql.process.await_error_line(HEALED);
        kill(sql);

        sql = launch();
        damage_all(&disk, damage);
        assert_eq!(sql.finish(), Some(0));
        sql = launch();
        assert_eq!(rows(&mut sql, "select count(*) from t"), json!([[round + 1]]));
        assert_eq!(rows(&mut sql, "pragma integrity_check"), json!([["ok"]]));
    }
}

#[test]
fn a_busy_owner_loses_no_write_to_damage_that_keeps_coming() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let load = Load::start([mesh.run_command("kv", "v", &disk)]);
    for damage in DAMAGES.repeat(5) {
        load.progress(20);
        damage_all(&disk, damage);
    }
    load.stop_unharmed().remove(0).survives_in(mesh.kv("v", &disk));
}

#[test]
fn an_idle_owner_heals_by_itself_and_its_standby_then_takes_over() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let launch = || Process::spawn(mesh.run_command("kv", "v", &disk).arg("--standby"));
    let mut owner = Program::of(launch()).booted();
    owner.put("key", "acked");
    let mut standby = launch();
    standby.await_error_line("standby: ready");
    damage_all(&disk, DAMAGES[3]);
    owner.process.await_error_line(HEALED);
    kill(owner);
    assert_eq!(Program::of(standby).booted().get("key").unwrap(), "acked");
}

#[test]
fn an_owner_with_no_room_to_heal_does_not_exit_until_it_has_some() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 32) else { return };
    let (disk, value) = (small.path.join("disk"), "x".repeat(300 << 10));
    let mut kv = Program::start(mesh.run_command("kv", "v", &disk).arg("--timeout=2")).booted();
    let mut put = |key: &str| kv.call(json!({"op": "put", "key": key, "value": value}));
    eventually("a write is acked", || (put("first")["ok"] == true).then_some(()));
    small.fill();
    damage_all(&disk, DAMAGES[1]);
    assert_eq!(put("waits")["in_doubt"], true);
    kv.process.await_error_line("no room to heal");
    let refusal = eventually("writes are refused", || {
        let answer = kv.call(json!({"op": "put", "key": "small", "value": ""}));
        (answer["in_doubt"] != true).then_some(answer)
    });
    assert_eq!(refusal["error"], "unavailable");
    assert!(refusal["message"].as_str().unwrap().contains("no room to heal"), "{refusal}");
    std::thread::scope(|threads| {
        let exit = threads.spawn(move || kv.finish());
        std::thread::sleep(std::time::Duration::from_secs(4));
        assert!(!exit.is_finished());
        small.make_room();
        assert_eq!(exit.join().unwrap(), Some(0));
    });
    let mut kv = mesh.kv("v", &disk).booted();
    assert!(kv.get("first").unwrap() == value && kv.get("waits").unwrap() == value);
}

#[test]
fn a_sample_answers_before_it_waits_for_its_close() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let at = mesh.scratch("small");
    let Some(small) = SmallDisk::with_a_cache(&at) else { return };
    let disk = small.path.join("disk");
    let mut kv = mesh.kv("v", &disk).booted();
    kv.put("key", "acked");
    damage_all(&disk, DAMAGES[1]);
    // So the healing never ends, and nor does the close.
    small.fail(&at);
    assert_eq!(kv.call(json!({"op": "put", "key": "fails", "value": ""}))["error"], "io");
}

#[test]
fn a_sample_that_finds_damage_as_it_closes_in_an_outage_says_so_and_heals_afterwards() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let mut kv = Program::start(mesh.run_command("kv", "v", &disk).arg("--timeout=10")).booted();
    kv.put("key", "acked");
    let nodes = [0, 1, 2].map(|index| mesh.node_pid(index));
    nodes.into_iter().for_each(freeze);
    damage_all(&disk, DAMAGES[3]);
    kv.process.end_input();
    kv.process.await_error_line("Keep this program running until the mesh");
    // Past its timeout.
    std::thread::sleep(std::time::Duration::from_secs(12));
    nodes.into_iter().for_each(|node| signal(node, Signal::CONT));
    assert_eq!(kv.finish(), Some(0));
    assert_eq!(mesh.kv("v", &disk).booted().get("key").unwrap(), "acked");
}

#[test]
fn a_healing_destroys_no_file_of_a_volume_that_has_taken_its_emptied_directory() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let (disk, new_disk) = (mesh.scratch("disk"), mesh.scratch("new"));
    let mut old = mesh.kv("old", &disk).booted();
    old.put("key", "old");
    let log = sealed_files(&disk).remove(0);
    freeze(old.pid());
    fs::remove_file(&log).unwrap();
    let mut new = mesh.kv("new", &disk).booted();
    new.put("key", "new");
    assert_eq!(new.finish(), Some(0));
    signal(old.pid(), Signal::CONT);
    assert_eq!(old.finish(), Some(0));
    old.process.await_error_line("another file had taken the name");

    fs::create_dir_all(&new_disk).unwrap();
    fs::rename(log.with_extension("log.aside"), new_disk.join(log.file_name().unwrap())).unwrap();
    assert_eq!(mesh.kv("new", &new_disk).booted().get("key").unwrap(), "new");
    assert_eq!(mesh.kv("old", &disk).booted().get("key").unwrap(), "old");
}

#[test]
fn a_program_whose_directory_has_gone_fails_at_the_end_of_its_input() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let mut kv = mesh.kv("v", &disk).booted();
    kv.put("key", "acked");
    fs::remove_dir_all(&disk).unwrap();
    assert_eq!(kv.finish(), Some(1));
    kv.process.await_error_line("has been deleted");
}

#[test]
fn damage_that_is_not_healed_before_a_crash_is_a_detected_loss() {
    let mesh = Dev::start(&["--nodes", "3"]);
    for (case, alarm) in ["corrupt", "corrupt", "corrupt", "missing"].into_iter().enumerate() {
        let (volume, disk) = (case.to_string(), mesh.scratch(&case.to_string()));
        let mut kv = mesh.kv(&volume, &disk).booted();
        kv.put("key", "acked");
        freeze(kv.pid());
        damage_all(&disk, DAMAGES[case]);
        kill(kv);
        mesh.kv(&volume, &disk).refused(alarm, 5);
    }
}
