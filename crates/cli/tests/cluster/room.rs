//! Random writes, short launches and crashes on real disks that fill. Then all is deleted, and written again.
//!
//! `ROOM_MIB=400 ROOM_STEPS=2000 ROOM_SEED=7` makes a longer run, in which volumes with one copy spill too.

use crate::copies::{on_host, with_hosts};
use crate::support::{Dev, Program, Signal, SmallDisk, eventually, signal};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::process::Command;
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::{Directory, DiskOp, Ends, FileKind, FileName, News};

fn setting(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// A sample that keeps values under numbers. In `sql`, a change of many is one transaction.
struct Keeper {
    command: Command,
    is_sql: bool,
    launch: Program,
}

impl Keeper {
    fn relaunch(&mut self) {
        self.launch = Program::start(&mut self.command).booted();
    }

    /// `length` None deletes.
    fn requests(&self, keys: std::ops::Range<u32>, length: Option<u32>) -> Vec<Value> {
        let (first, last) = (keys.start, keys.end - 1);
        let sql = match length {
            None => format!("delete from t where k between {first} and {last}"),
            Some(length) => format!(
                "with n (k) as (select {first} union all select k + 1 from n where k < {last})
                insert or replace into t select k, randomblob({length}) from n"
            ),
        };
        let of_key = |key: u32| match length {
            None => json!({"op": "delete", "key": key.to_string()}),
            Some(it) => {
                json!({"op": "put", "key": key.to_string(), "value": "x".repeat(it as usize)})
            }
        };
        if self.is_sql {
            vec![json!({"op": "execute", "sql": sql})]
        } else {
            keys.map(of_key).collect()
        }
    }

    /// Returns whether the request was taken. It is repeated while room is being made.
    fn settle(&mut self, request: &Value) -> bool {
        let answer = eventually("rewrites have made what room they can", || {
            let answer = self.launch.call(request.clone());
            assert_ne!(answer["in_doubt"], true, "{answer}");
            Some(answer).filter(|it| it["error"] != "unavailable")
        });
        assert!(answer["ok"] == true || answer["error"] == "too_large", "{answer}");
        answer["ok"] == true
    }

    /// Returns those of the keys that it changed.
    fn change(&mut self, keys: std::ops::Range<u32>, length: Option<u32>) -> Vec<u32> {
        let requests = self.requests(keys.clone(), length);
        let taken = requests.iter().take_while(|request| self.settle(request)).count();
        keys.take(if self.is_sql && taken > 0 { usize::MAX } else { taken }).collect()
    }

    fn length_of(&mut self, key: u32) -> Option<u32> {
        if !self.is_sql {
            return self.launch.get(&key.to_string()).map(|value| value.len() as u32);
        }
        let sql = format!("select length(v) from t where k = {key}");
        let answer = self.launch.call(json!({"op": "execute", "sql": sql}));
        assert_eq!(answer["ok"], true, "{answer}");
        answer["rows"][0][0].as_u64().map(|length| length as u32)
    }
}

fn live_and_start_again(program: &str, mut command: Command, mebibytes: u32) {
    let launch = Program::start(&mut command).booted();
    let mut keeper = Keeper { command, is_sql: program == "sql", launch };
    let create = json!({"op": "execute", "sql": "create table t (k integer primary key, v)"});
    assert!(!keeper.is_sql || keeper.settle(&create));
    let mut rng = StdRng::seed_from_u64(setting("ROOM_SEED", 0).into());
    let (keys, mut lengths) = (30 * mebibytes, BTreeMap::new());
    for _ in 0..setting("ROOM_STEPS", 60) {
        let (first, count) =
            (rng.random_range(0..keys), [1, 3, mebibytes, 4 * mebibytes][rng.random_range(0..4)]);
        let (range, length) =
            (first..first + count, [100, 20_000, 100_000][rng.random_range(0..3)]);
        match rng.random_range(0..10) {
            0..6 => lengths
                .extend(keeper.change(range, Some(length)).into_iter().map(|key| (key, length))),
            6 => keeper.change(range, None).iter().for_each(|key| _ = lengths.remove(key)),
            7 => {
                assert_eq!(keeper.launch.finish(), Some(0));
                keeper.relaunch();
            }
            _ => {
                // It is killed in the middle of these, which may or may not land.
                let requests = keeper.requests(range.clone(), Some(length));
                requests.iter().take(40).for_each(|request| _ = keeper.launch.send(request));
                std::thread::sleep(std::time::Duration::from_millis(rng.random_range(0..30)));
                signal(keeper.launch.pid(), Signal::KILL);
                keeper.relaunch();
                let landed = range.filter(|key| keeper.length_of(*key) == Some(length));
                lengths.extend(Vec::from_iter(landed).into_iter().map(|key| (key, length)));
            }
        }
    }
    let mut next = 2 * keys;
    for count in [mebibytes, 1] {
        while let added @ [_, ..] = &keeper.change(next..next + count, Some(50_000))[..] {
            lengths.extend(added.iter().map(|key| (*key, 50_000)));
            next += count;
        }
    }
    let held = lengths.values().sum::<u32>() >> 20;
    println!("{program} holds {held} of {mebibytes} MiB");
    assert!(held >= mebibytes / 4, "it is full with {held} MiB");
    signal(keeper.launch.pid(), Signal::KILL);
    keeper.relaunch();
    for (key, length) in lengths {
        assert_eq!(keeper.length_of(key), Some(length));
        assert_eq!(keeper.change(key..key + 1, None), [key]);
    }
    assert_eq!(keeper.change(0..mebibytes, Some(100_000)).len() as u32, mebibytes);
}

fn on_a_disk(mount: impl Fn(&std::path::Path, u32) -> Option<SmallDisk>) {
    let (mesh, mebibytes) = (Dev::start(&["--nodes=3"]), setting("ROOM_MIB", 24));
    for program in ["kv", "sql"] {
        let Some(small) = mount(&mesh.scratch(program), mebibytes) else { return };
        let mut command = mesh.run_command(program, program, &small.path.join("disk"));
        command.args(["--timeout", "60"]);
        live_and_start_again(program, command, mebibytes);
    }
}

#[test]
fn a_volume_gets_out_of_a_full_tmpfs() {
    on_a_disk(SmallDisk::mount);
}

#[test]
fn and_out_of_a_full_ext4() {
    on_a_disk(|at, mebibytes| SmallDisk::formatted(at, "ext4", mebibytes));
}

#[test]
fn and_out_of_a_full_xfs() {
    on_a_disk(|at, mebibytes| SmallDisk::formatted(at, "xfs", mebibytes));
}

#[test]
fn and_out_of_a_full_btrfs() {
    on_a_disk(|at, mebibytes| SmallDisk::formatted(at, "btrfs", mebibytes));
}

#[test]
fn and_out_of_a_full_quota() {
    on_a_disk(SmallDisk::with_a_quota);
}

#[test]
fn a_look_for_a_quota_that_fails_is_made_again_and_forgets_none() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::with_a_quota(&scratch.path().join("small"), 20) else { return };
    let (owner, reserve) =
        (Directory::new(Dir::at(&small.path).unwrap()), small.path.join("reserve"));
    owner.note(News::Reserve(2 << 20));
    std::fs::create_dir(&reserve).unwrap();
    owner.room();
    std::fs::remove_dir(&reserve).unwrap();
    assert!(owner.room() <= 20 << 20);
    std::fs::remove_file(&reserve).unwrap();
    std::fs::create_dir(&reserve).unwrap();
    assert!(owner.room() <= 20 << 20);
}

#[test]
fn a_look_for_a_quota_takes_its_room_in_no_file_that_could_keep_it() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::with_a_quota(&scratch.path().join("small"), 20) else { return };
    let owner = Directory::new(Dir::at(&small.path).unwrap());
    owner.note(News::Reserve(2 << 20));
    let length = || small.path.join("reserve").metadata().map_or(0, |it| it.len());
    std::thread::scope(|threads| {
        let look = threads.spawn(|| owner.room());
        while !look.is_finished() {
            assert!(length() <= 2 << 20);
        }
        assert!(look.join().unwrap() <= 20 << 20);
    });
    assert_eq!(std::fs::read_dir(&small.path).unwrap().count(), 1);
}

#[test]
fn no_write_is_too_large_on_an_old_answer_about_a_quota() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::with_a_quota(&mesh.scratch("small"), 60) else { return };
    let launch = || mesh.kv("v", &small.path.join("disk")).booted();
    let mut kv = launch();
    (0..50).for_each(|key| _ = kv.put(&key.to_string(), &"x".repeat(100_000)));
    kv.finish();
    let commit = || rustix::fs::syncfs(std::fs::File::open(&small.path).unwrap()).unwrap();
    commit();
    small.fill();
    let mut kv = launch();
    small.make_room();
    commit();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let answer = eventually("the look has ended", || {
        Some(kv.call(put("new", 100_000))).filter(|it| it["error"] != "unavailable")
    });
    assert_eq!(answer["ok"], true, "{answer}");
}

#[test]
fn and_out_of_its_signed_space() {
    let (mesh, mebibytes) = (with_hosts(3), setting("ROOM_MIB", 100).max(100));
    for program in ["kv", "sql"] {
        let mut command = on_host(&mesh, program, program, 0);
        command.args(["--space", &format!("{mebibytes}MiB")]);
        live_and_start_again(program, command, mebibytes);
    }
}

/// A volume of 10 MB is launched again and again, and `fill` takes every free block in between.
fn deletes_though_others_fill(file_system: &str) {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::formatted(&mesh.scratch("small"), file_system, 40) else { return };
    let launch = || mesh.kv("v", &small.path.join("disk")).booted();
    let (mut kv, value) = (launch(), "x".repeat(100_000));
    (0..100).for_each(|key| _ = kv.put(&key.to_string(), &value));
    for key in 0..20 {
        assert_eq!(kv.finish(), Some(0));
        small.fill();
        kv = launch();
        let refusal = kv.call(json!({"op": "put", "key": "new", "value": value}));
        assert!(
            ["too_large", "unavailable"].contains(&refusal["error"].as_str().unwrap()),
            "{refusal}"
        );
        let answer = kv.call(json!({"op": "delete", "key": key.to_string()}));
        assert_eq!(answer["ok"], true, "{answer}");
    }
    assert!(small.path.join("disk/reserve").metadata().unwrap().len() > 1 << 20);
    small.make_room();
    let put = json!({"op": "put", "key": "new", "value": value});
    eventually("writes go on", || (kv.call(put.clone())["ok"] == true).then_some(()));
}

#[test]
fn a_small_volume_deletes_though_others_fill_its_disk_between_its_launches() {
    deletes_though_others_fill("ext4");
}

#[test]
fn so_it_does_where_even_an_empty_file_needs_room() {
    deletes_though_others_fill("xfs");
}

#[test]
fn so_it_does_on_a_disk_without_fallocate() {
    deletes_though_others_fill("ext3");
}

#[test]
fn a_write_takes_from_the_reserve_only_what_it_needs() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(small) = SmallDisk::mount(&scratch.path().join("small"), 60) else { return };
    let owner = Directory::new(Dir::at(&small.path).unwrap());
    owner.note(News::Reserve(50 << 20));
    owner.room();
    let file = FileName { counter: 1, kind: FileKind::Log };
    for offset in (0..100).map(|it| it << 12) {
        small.fill();
        owner
            .perform(DiskOp::Append { file, offset, bytes: vec![1; 1 << 12], ends: Ends::Nothing })
            .unwrap();
    }
    assert!(small.path.join("reserve").metadata().unwrap().len() > 49 << 20);
}

#[test]
#[should_panic = "it could not delete"]
fn known_issue_a_tiny_volume_deletes_though_others_have_taken_every_block() {
    let mesh = Dev::start(&["--nodes=3"]);
    let small =
        SmallDisk::mount(&mesh.scratch("small"), 4).expect("it could not delete, with no disk");
    let launch = || mesh.kv("v", &small.path.join("disk")).booted();
    let mut kv = launch();
    kv.put("key", "value");
    kv.finish();
    small.fill();
    assert_eq!(
        launch().call(json!({"op": "delete", "key": "key"}))["ok"],
        true,
        "it could not delete"
    );
}

fn put(key: impl ToString, length: usize) -> Value {
    json!({"op": "put", "key": key.to_string(), "value": "x".repeat(length)})
}

#[test]
fn a_full_volume_overwrites_its_keys_with_many_writes_in_flight() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 40) else { return };
    let mut kv = mesh.kv("v", &small.path.join("disk")).booted();
    let keys = (0..).take_while(|key| kv.call(put(key, 100_000))["error"] != "too_large").count();
    for round in 0..10 {
        (0..60).for_each(|key| _ = kv.send(&put((60 * round + key) % (keys - 10), 100_000)));
        for answer in Vec::from_iter((0..60).map(|_| kv.receive().unwrap())) {
            assert!(answer["ok"] == true || answer["error"] == "unavailable", "{answer}");
        }
    }
}

#[test]
fn the_first_write_after_room_has_come_back_is_taken() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 40) else { return };
    let launch = || mesh.kv("v", &small.path.join("disk")).booted();
    let mut kv = launch();
    (0..50).for_each(|key| assert_eq!(kv.call(put(key, 100_000))["ok"], true));
    kv.finish();
    small.fill();
    let mut kv = launch();
    small.make_room();
    kv.put("new", "value");
}

#[test]
fn the_last_deletion_lands_with_the_last_of_the_reserve() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::mount(&mesh.scratch("small"), 20) else { return };
    let launch =
        || Program::start(&mut mesh.run_command("sql", "v", &small.path.join("disk"))).booted();
    let execute = |sql: &mut Program, text: &str| sql.call(json!({"op": "execute", "sql": text}));
    let mut sql = launch();
    assert_eq!(execute(&mut sql, "create table t as select randomblob(3000000)")["ok"], true);
    sql.finish();
    let reserve = std::fs::File::options().write(true).open(small.path.join("disk/reserve"));
    reserve.unwrap().set_len(200 << 10).unwrap();
    small.fill();
    let mut sql = launch();
    for text in ["drop table t", "create table u (v)"] {
        let answer = eventually("it has an answer", || {
            Some(execute(&mut sql, text)).filter(|it| it["error"] != "unavailable")
        });
        assert_eq!(answer["ok"], true, "{text}: {answer}");
    }
}

#[test]
fn small_volumes_under_one_quota_leave_each_other_its_room() {
    let mesh = Dev::start(&["--nodes=3"]);
    let Some(small) = SmallDisk::with_a_quota(&mesh.scratch("small"), 200) else { return };
    let live = |mut command: Command| {
        for keys in [15, 3, 3, 3, 3, 3, 3, 3] {
            let mut kv = Program::start(command.env("TALLYGUARD_TIMEOUT", "60")).booted();
            (0..keys).for_each(|key| _ = kv.put(&key.to_string(), &"x".repeat(100_000)));
            assert_eq!(kv.finish(), Some(0));
        }
    };
    let commands = ["a", "b", "c", "d"].map(|it| mesh.run_command("kv", it, &small.path.join(it)));
    std::thread::scope(|threads| _ = commands.map(|command| threads.spawn(move || live(command))));
}
