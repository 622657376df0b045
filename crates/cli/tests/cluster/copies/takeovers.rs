//! A volume with copies passes from one host to another. The simulator has the times, and the takeovers that must not start.

use super::signing::{edit_config, sign};
use super::{await_copies, kv_on, on_host, with_hosts};
use crate::support::{Load, Mesh, Process, Program, Signal, freeze, run, signal};
use serde_json::json;
use std::collections::BTreeSet;

fn standby_on(mesh: &Mesh, host: usize) -> Process {
    let mut standby = Process::spawn(on_host(mesh, "kv", "ledger", host).arg("--standby"));
    standby.await_error_line("standby: ready");
    standby
}

#[test]
fn a_standby_takes_over_from_a_frozen_owner_which_wakes_fenced() {
    let mesh = with_hosts(3);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "acked");
    let standby = standby_on(&mesh, 1);
    freeze(owner.pid());
    let mut successor = Program::of(standby).booted();
    assert_eq!(successor.get("key").unwrap(), "acked");
    successor.put("key", "the successor's");

    signal(owner.pid(), Signal::CONT);
    let late = owner.call(json!({"op": "put", "key": "key", "value": "late"}));
    assert_eq!((&late["error"], owner.finish()), (&json!("fenced"), Some(4)));
    assert_eq!(successor.get("key").unwrap(), "the successor's");
}

#[test]
fn a_volume_is_handed_from_home_to_home_as_each_owner_closes_it() {
    let mesh = with_hosts(3);
    let mut owner = Program::start(on_host(&mesh, "kv", "ledger", 0).arg("--standby")).booted();
    for round in 1..4 {
        owner.put("round", &round.to_string());
        let standby = standby_on(&mesh, round % 3);
        assert_eq!(owner.finish(), Some(0));
        owner = Program::of(standby).booted();
        assert_eq!(owner.get("round").unwrap(), round.to_string());
    }
}

#[test]
fn a_boot_on_another_host_takes_over_from_a_busy_owner_with_every_acked_write() {
    let mesh = with_hosts(3);
    for host in 0..3 {
        let owner = Load::start([on_host(&mesh, "kv", "ledger", host)]);
        owner.progress(100);
        let successor = kv_on(&mesh, "ledger", (host + 1) % 3);
        owner.progress(1000);
        let written = owner.stop().remove(0);
        assert_eq!(written.failure.as_ref().unwrap()["error"], "fenced");
        written.survives_in(successor);
    }
}

#[test]
fn a_standby_ends_once_its_volume_is_retired() {
    let mesh = with_hosts(3);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "value");
    let standby = standby_on(&mesh, 1);
    run(&mut mesh.command(&["order", "retire", "--volume=ledger", "--yes"])).ok();
    signal(owner.pid(), Signal::KILL);
    Program::of(standby).refused("destroyed", 5);
}

/// Over 32 MiB, so the volume spills. Each round overwrites every key, so that it also merges.
#[test]
fn a_large_volume_outlives_the_host_that_was_merging_it() {
    const KEYS: usize = 40;
    let mesh = with_hosts(3);
    let value = |write: usize| format!("{write:08}").repeat(125_000);
    let store = mesh.local.hosts()[1].data_dir.clone();
    let segments = || {
        let volumes = store.read_dir().unwrap().filter_map(|it| it.unwrap().path().read_dir().ok());
        let names = volumes.flatten().map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|name| name.ends_with(".segment")))
    };
    let (mut owner, mut seen, mut writes) = (kv_on(&mesh, "ledger", 0), BTreeSet::new(), 0);
    // Only a merge removes a segment, and its first steps do so long before its last.
    let mut has_lost_one = || {
        let present = segments();
        seen.extend(present.iter().cloned());
        seen.len() > present.len()
    };
    while !has_lost_one() {
        owner.put(&(writes % KEYS).to_string(), &value(writes));
        writes += 1;
    }
    signal(owner.pid(), Signal::KILL);
    super::destroy_host(&mesh, 0);

    let mut successor = kv_on(&mesh, "ledger", 2);
    mesh.local.hosts()[0].start().unwrap();
    for write in writes.saturating_sub(KEYS)..writes {
        assert!(successor.get(&(write % KEYS).to_string()) == Some(value(write)), "write {write}");
    }
    successor.put("key", "the successor's");
    await_copies(&mesh, "ledger", 3);
}

/// Its checkpoints are too large for the records' link, and the third store's link is dropped for its backlog.
#[test]
fn large_files_pass_a_frozen_store_by_and_reach_it_later() {
    let mesh = with_hosts(3);
    let value = |round: u8| char::from(b'a' + round).to_string().repeat(500_000);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "linked");
    await_copies(&mesh, "ledger", 3);
    let frozen = mesh.status()["stores"][2]["pid"].as_u64().unwrap() as u32;
    freeze(frozen);
    for (round, key) in (0..5).flat_map(|round| (0..6).map(move |key| (round, key))) {
        owner.put(&key.to_string(), &value(round));
    }
    signal(frozen, Signal::CONT);
    await_copies(&mesh, "ledger", 3);

    signal(owner.pid(), Signal::KILL);
    super::destroy_host(&mesh, 0);
    let mut successor = kv_on(&mesh, "ledger", 2);
    assert!((0..6).all(|key| successor.get(&key.to_string()) == Some(value(4))));
}

#[test]
fn a_running_program_follows_a_store_to_its_new_address() {
    let mesh = with_hosts(3);
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let old = format!("\"{}\"", silent.local_addr().unwrap());
    let new = format!("\"{}\"", mesh.local.hosts()[1].host.store);
    edit_config(&mesh, |text| text.replace(&new, &old));
    let launch =
        ["run", "kv", "--manifest=manifests/ledger.manifest", "--machine=host-0", "--timeout=60"];
    let mut owner = Program::start(&mut mesh.command(&launch)).booted();

    edit_config(&mesh, |text| text.replace(&old, &new));
    mesh.local.hosts()[2].kill();
    // This waits out the dial of the old address, and must not fail.
    owner.put("key", "1");
}
