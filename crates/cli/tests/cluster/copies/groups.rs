//! Which group a volume has: its head says so, whatever has been signed.

use super::signing::{edit_config, json_of, sign};
use super::{await_copies, with_hosts};
use crate::support::{BINARY, Mesh, Process, Program, run, tallyguard};
use serde_json::{Value, json};
use std::process::Command;

/// Signs the ledger for its latest group, and keeps that manifest under `name`.
pub fn sign_as(mesh: &Mesh, name: &str, flags: &str) {
    sign(mesh, format!("--volume ledger --copies 3 {flags}").trim()).ok();
    std::fs::copy(mesh.scratch("manifests/ledger.manifest"), mesh.scratch(name)).unwrap();
}

pub fn launch(mesh: &Mesh, manifest: &str, host: &str) -> Command {
    mesh.command(&["run", "kv", "--timeout", "60", "--manifest", manifest, "--machine", host])
}

pub fn homes(mesh: &Mesh) -> [String; 3] {
    serde_json::from_value(json_of(mesh, "volume homes ledger")["homes"].take()).unwrap()
}

fn mark_as_draining(mesh: &Mesh, host: &str) {
    let line = format!("machine = \"{host}\"");
    edit_config(mesh, |text| text.replace(&line, &format!("{line}\ndraining = true")));
}

pub fn drain(mesh: &Mesh, host: &str) -> Value {
    mark_as_draining(mesh, host);
    json_of(mesh, "stores plan")
}

pub fn outdated(mesh: &Mesh) -> Value {
    json_of(mesh, "stores outdated")["volumes"].take()
}

#[test]
fn a_second_zone_is_not_drained_until_a_volume_that_was_never_written_has_left_the_first_group() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    let [east, west, north] = homes(&mesh);
    assert_eq!(drain(&mesh, &east)["replaced"], json!([[1, 2]]));
    sign_as(&mesh, "second", "");
    sign(&mesh, "--volume newcomer --copies 3 --space 1GiB").ok();
    assert_eq!(outdated(&mesh), json!(["ledger"]));
    let plan = drain(&mesh, &west);
    assert!(plan["groups"][0]["stuck"].as_str().unwrap().starts_with("1 of its volumes"), "{plan}");

    let mut reader = Program::start(&mut launch(&mesh, "second", &north)).booted();
    assert_eq!(reader.get("key"), None);
    assert_eq!(reader.finish(), Some(0));
    assert_eq!(outdated(&mesh), json!([]));
    assert_eq!(json_of(&mesh, "stores plan")["replaced"], json!([[2, 3]]));
    Program::start(&mut launch(&mesh, "first", &east)).refused("version_too_low", 5);
}

#[test]
fn a_plan_fails_if_silent_stores_keep_it_from_replacing_a_group() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    let [east, west, north] = homes(&mesh);
    drain(&mesh, &east);
    sign_as(&mesh, "second", "");
    let mut owner = Program::start(&mut launch(&mesh, "second", &north)).booted();
    owner.put("key", "value");
    await_copies(&mesh, "ledger", 3);
    assert_eq!(owner.finish(), Some(0));

    let hosts = mesh.local.hosts().iter().enumerate();
    let silent = Vec::from_iter(hosts.filter(|(at, _)| format!("host-{at}") != north));
    silent.iter().for_each(|(_, host)| host.kill());
    mark_as_draining(&mesh, &west);
    run(&mut mesh.command(&["stores", "plan", "--timeout=2"]))
        .fails(3, "plan again once they answer");
    silent.iter().for_each(|(_, host)| host.start().unwrap());
    await_copies(&mesh, "ledger", 3);
    assert_eq!(json_of(&mesh, "stores plan")["replaced"], json!([[2, 3]]));
}

#[test]
fn copies_are_counted_in_the_owners_group_and_a_standby_ends_once_its_own_is_replaced() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    let [east, west, north] = homes(&mesh);
    let mut owner = Program::start(&mut launch(&mesh, "first", &west)).booted();
    owner.put("key", "value");
    let old_standby = Process::spawn(launch(&mesh, "first", &north).arg("--standby"));
    drain(&mesh, &east);
    sign_as(&mesh, "second", "");
    let count = await_copies(&mesh, "ledger", 3);
    assert_eq!([&count["group"], &count["signed_group"]], [1, 2]);
    assert_eq!(outdated(&mesh), json!(["ledger"]));

    let mut new_standby = launch(&mesh, "second", &homes(&mesh)[0]);
    let mut successor = Program::start(new_standby.arg("--standby")).booted();
    assert_eq!(successor.get("key").unwrap(), "value");
    Program::of(old_standby).refused("version_too_low", 5);
    assert_eq!(await_copies(&mesh, "ledger", 3)["group"], 2);
    assert_eq!(outdated(&mesh), json!([]));
}

#[test]
fn draining_a_revoked_host_deposes_the_idle_owner_that_still_runs_there() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    let [east, west, _] = homes(&mesh);
    let mut idle = Program::start(&mut launch(&mesh, "first", &east)).booted();
    idle.put("key", "value");
    json_of(&mesh, &format!("order revoke-machine {east} --yes"));
    json_of(&mesh, "stores plan");
    sign_as(&mesh, "second", "");
    let mut successor = Program::start(launch(&mesh, "second", &west).arg("--standby")).booted();
    assert_eq!(successor.get("key").unwrap(), "value");
}

#[test]
fn a_merge_takes_the_group_that_the_head_names_and_the_greater_space() {
    let mesh = with_hosts(9);
    sign(&mesh, "--volume ledger").ok();
    mesh.copy_to("other");
    let in_dir = |dir: &str, words: &str| {
        run(tallyguard()
            .current_dir(mesh.scratch(""))
            .env("TALLYGUARD_MESH", dir)
            .args(words.split(' ')))
    };
    sign_as(&mesh, "here", "--space 1GiB");
    for volume in ["filler", "ledger"] {
        let fixed =
            format!("manifest program --name kv --image {BINARY} --out there --security-version 1");
        in_dir(
            "other",
            &format!("{fixed} --volume {volume} --copies 3 --space 2GiB -- enclave kv"),
        )
        .ok();
    }
    let placements = || {
        let count = |dir| in_dir(dir, "volume copies ledger --json").ok().json();
        ["mesh", "other"]
            .map(count)
            .map(|it| json!([it["signed_group"], it["space"].as_u64().unwrap() >> 30]))
    };
    assert_eq!(placements(), [json!([1, 1]), json!([2, 2])]);
    in_dir("mesh", "config merge --trust other").fails(2, "Launch it once");

    Program::start(&mut launch(&mesh, "here", &homes(&mesh)[0])).booted().put("key", "value");
    in_dir("mesh", "config merge --trust other").ok();
    in_dir("other", "config merge --trust mesh").ok();
    assert_eq!(placements(), [json!([1, 2]), json!([1, 2])]);
}

#[test]
fn a_volume_gets_a_manifest_with_one_copy_until_its_head_names_a_group() {
    let (mesh, manifest) = (with_hosts(3), "manifests/ledger.manifest");
    mesh.kv("ledger", &mesh.scratch("disk")).booted().put("key", "value");
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    sign(&mesh, "--volume ledger --copies 1").ok();
    let mut alone = launch(&mesh, manifest, "host-0");
    Program::start(alone.args(["--disk", "disk"])).booted().put("key", "later");

    sign(&mesh, "--volume ledger").ok();
    json_of(&mesh, &format!("volume seed --machine host-1 --manifest {manifest} --disk disk"));
    let mut kv = Program::start(&mut launch(&mesh, manifest, "host-1")).booted();
    assert_eq!((kv.get("key").unwrap().as_str(), kv.finish()), ("later", Some(0)));
    sign(&mesh, "--volume ledger --copies 1").fails(2, "cannot go back");
}
