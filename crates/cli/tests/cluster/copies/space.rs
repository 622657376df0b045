use super::signing::{json_of, sign};
use super::{on_host, with_hosts};
use crate::support::{Mesh, Program, eventually};
use serde_json::{Value, json};
use std::path::PathBuf;
use tallyguard_ops::stores::signing::LEAST_SPACE;

/// Repeats the request while merges make room.
fn settled(kv: &mut Program, request: &Value) -> Value {
    eventually("merges have made what room they can", || {
        Some(kv.call(request.clone())).filter(|answer| answer["error"] != "unavailable")
    })
}

#[test]
fn a_volume_with_the_least_space_serves_on_when_full_and_can_be_emptied() {
    let mesh = with_hosts(3);
    let mut command = on_host(&mesh, "kv", "ledger", 0);
    let mut kv = Program::start(command.args(["--space", &LEAST_SPACE.0.to_string()])).booted();
    let value = "x".repeat(500_000);
    let put = |key: usize| json!({"op": "put", "key": key.to_string(), "value": value});

    let mut answers = (0..).map(|key| (key, settled(&mut kv, &put(key))));
    let (keys, refusal) = answers.find(|(_, answer)| answer["ok"] == false).unwrap();
    assert_eq!(refusal["error"], "too_large", "{refusal}");

    for key in 0..keys {
        let answer = settled(&mut kv, &json!({"op": "delete", "key": key.to_string()}));
        assert_eq!(answer["ok"], true, "{answer}");
    }
    assert_eq!(settled(&mut kv, &put(0))["ok"], true);
}

/// The owner has a later manifest, and writes so many `megabytes`.
fn launch_with_an_earlier_space(megabytes: u32, check: impl FnOnce(Program, Program)) {
    with_an_earlier_space(megabytes, |owner, launch| check(owner, launch()));
}

fn with_an_earlier_space(megabytes: u32, check: impl FnOnce(Program, &dyn Fn() -> Program)) {
    let mesh = with_hosts(3);
    sign(&mesh, &format!("--volume ledger --copies 3 --space {}", LEAST_SPACE.0)).ok();
    std::fs::rename(mesh.scratch("manifests"), mesh.scratch("earlier")).unwrap();
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let launch = |folder: &str| {
        let manifest = format!("--manifest={folder}/ledger.manifest");
        Program::start(&mut mesh.command(&[
            "run",
            "kv",
            &manifest,
            "--machine=host-0",
            "--timeout=120",
        ]))
    };
    let (mut owner, value) = (launch("manifests").booted(), "x".repeat(1_000_000));
    (0..megabytes).for_each(|key| _ = owner.put(&key.to_string(), &value));
    check(owner, &|| launch("earlier"));
}

#[test]
fn a_launch_with_an_earlier_space_is_refused_and_leaves_the_owner_alone() {
    launch_with_an_earlier_space(125, |mut owner, late| {
        late.refused("bad_request", 1);
        assert_eq!(owner.call(json!({"op": "delete", "key": "0"}))["ok"], true);
    });
}

#[test]
fn a_launch_with_an_earlier_space_takes_over_if_a_spill_would_make_room() {
    with_an_earlier_space(78, |mut owner, launch| {
        // A close waits for the owner's own spills.
        owner.finish();
        let put = json!({"op": "put", "key": "new", "value": "x"});
        let answer = settled(&mut launch().booted(), &put);
        assert_eq!(answer["ok"], true, "{answer}");
    });
}

#[test]
fn a_launch_with_a_nearly_outgrown_space_leaves_a_writer() {
    launch_with_an_earlier_space(95, |mut owner, mut late| {
        let writer = if late.boot["ok"] == true { &mut late } else { &mut owner };
        let answer = settled(writer, &json!({"op": "put", "key": "new", "value": "x"}));
        assert_eq!(answer["ok"], true, "nobody can write: {answer}");
    });
}

/// Files that take so many `megabytes`, in the directory `disk`.
fn write_with_one_copy(mesh: &Mesh, megabytes: u32) -> PathBuf {
    let disk = mesh.scratch("disk");
    let mut kv = mesh.kv("ledger", &disk).booted();
    (0..megabytes).for_each(|key| _ = kv.put(&key.to_string(), &"x".repeat(1_000_000)));
    kv.finish();
    disk
}

#[test]
fn a_first_launch_with_copies_and_no_room_leaves_the_old_manifest_working() {
    let mesh = with_hosts(3);
    let disk = write_with_one_copy(&mesh, 60);
    sign(&mesh, &format!("--volume ledger --copies 3 --space {}", LEAST_SPACE.0)).ok();
    std::fs::rename(mesh.scratch("manifests"), mesh.scratch("small")).unwrap();
    // The seed's guess passes with a space that no store ever hears of.
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let seed = "volume seed --machine host-1 --manifest manifests/ledger.manifest --disk disk";
    json_of(&mesh, seed);
    let launch =
        ["run", "kv", "--manifest=small/ledger.manifest", "--machine=host-0", "--timeout=120"];
    let refused = Program::start(&mut mesh.command(&launch));
    assert!(refused.boot.to_string().contains("one copy still works"), "{}", refused.boot);
    mesh.kv("ledger", &disk).booted().put("key", "acked");
}
