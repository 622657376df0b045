//! Everything that each release since 0.2 stored opens whole. `release-0.2/make` tells the files'
//! story, and each later release's `make.patch` what it added to that. A release with a `make` of its own tells another.

use super::stored::{Stored, take_machines};
use crate::copies::{await_copies, kv_on};
use crate::examples::example;
use crate::support::{BINARY, Program, run};
use serde_json::{Value, json};
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::ForRoots;
use tallyguard_protocol::manifest::{Role, SignedManifest};
use tallyguard_protocol::order::{RootHalt, SignedOrder};

#[test]
fn a_mesh_that_lost_power_under_release_0_2_is_recovered_with_everything_in_it() {
    let (stored, _machines) = (Stored::unpack("0.2"), take_machines("0.2"));
    let _dev = stored.recover();
    assert_mesh_is_whole(&stored, 11, 1, 1, "last");
}

#[test]
fn a_mesh_that_lost_power_under_release_0_3_is_recovered_with_everything_in_it() {
    let (stored, _machines) = (Stored::unpack("0.3"), take_machines("0.3"));
    let _dev = stored.recover();
    // A limited key retired one more name, and one more revocation was pending.
    assert_mesh_is_whole(&stored, 12, 2, 1, "last");
}

#[test]
fn a_mesh_that_lost_power_under_release_0_4_is_recovered_with_everything_in_it() {
    let (stored, _machines) = (Stored::unpack("0.4"), take_machines("0.4"));
    let _dev = stored.recover();
    // A limited key's program created one more volume.
    assert_mesh_is_whole(&stored, 13, 2, 1, "last");
    assert_eq!(stored.launch("kv", "trial-2", "disks").booted().get("a").unwrap(), "limited");
}

#[test]
fn a_mesh_that_lost_power_under_release_0_5_is_recovered_with_everything_in_it() {
    assert_tagged_mesh_is_recovered("0.5", "last");
}

#[test]
fn a_mesh_that_lost_power_under_release_0_6_is_recovered_with_everything_in_it() {
    // That release's example wrote "last" over "first", and kept the rest of the block.
    assert_tagged_mesh_is_recovered("0.6", "lastt");
}

fn assert_tagged_mesh_is_recovered(release: &str, file: &str) {
    let (stored, _machines) = (Stored::unpack(release), take_machines(release));
    let _dev = stored.recover();
    // The cells were tagged, which left two floors as notes, and one more volume was created.
    assert_mesh_is_whole(&stored, 14, 2, 3, file);
    let tagged = std::fs::read_to_string(stored.0.scratch("tagged-name")).unwrap();
    assert_eq!(stored.boot("kv", tagged.trim_end()).get("a").unwrap(), "last");
}

#[test]
fn a_cell_that_resumed_and_ended_under_release_0_5_is_recovered_with_its_lockouts() {
    let (stored, _machines) = (Stored::unpack("0.5-ended"), take_machines("0.5-ended"));
    let _dev = stored.recover();
    assert_ended_cell_is_whole(&stored);
}

#[test]
fn a_cell_that_ended_under_release_0_6_is_recovered_with_its_checkpoints_and_gaps() {
    let (stored, _machines) = (Stored::unpack("0.6-ended"), take_machines("0.6-ended"));
    let _dev = stored.recover();
    assert_ended_cell_is_whole(&stored);
    // The second launch finds the files that the first has added to the release's.
    for _ in 0..2 {
        let mut large = stored.boot("kv", "large");
        for write in 1901..=2000 {
            let kept = (write != 1907).then(|| format!("{write:0100}"));
            assert_eq!(large.get(&(write % 100).to_string()), kept);
        }
        large.put("new", "1");
    }
    assert_bare_files_are_whole(&stored, "last");
}

#[test]
fn a_mesh_that_ended_under_release_0_7_is_recovered_with_its_stores_and_its_register() {
    let (stored, _machines) = (Stored::unpack("0.7"), take_machines("0.7"));
    // This store has to learn of the volume from the others' files.
    std::fs::remove_dir_all(stored.0.dir.join("hosts/host-2/store")).unwrap();
    let _dev = stored.recover();
    assert_ended_cell_is_whole(&stored);
    await_copies(&stored.0, "copied", 3);
    let mut copied = kv_on(&stored.0, "copied", 2);
    (1..=11).for_each(|key| assert_eq!(copied.get(&key.to_string()).unwrap(), "copied"));
    copied.put("new", "1");

    let authority = MeshDir::open(&stored.0.dir).unwrap().authority;
    let role = |name: &str| {
        let path = stored.0.scratch(name).join(format!("{name}.manifest"));
        SignedManifest::load(&path).unwrap().verify(&authority).unwrap().role.clone()
    };
    assert!(matches!(role("requested"), Role::ProgramThatChecksLater(..)));
    let sign = |flags: &str| {
        let fixed = format!("manifest program --name kv --image {BINARY} --security-version 1");
        run(stored.operator(&format!("{fixed} --out again {flags}")).args(["--", "enclave", "kv"]))
    };
    sign("--volume requested --new --request job-2").fails(2, "is not new");
    sign("--volume requested --new --request job-1").ok();
    // Each such command reads the note that the unfinished one has left.
    sign("--volume another --new").ok();
    sign("--volume grouped").ok();
    let signed = SignedManifest::load(&stored.0.scratch("again/grouped.manifest")).unwrap();
    let copies = |role: Role| match role {
        Role::ProgramWithCopies(.., copies) => copies,
        other => panic!("{other:?}"),
    };
    assert_eq!(copies(signed.unverified().role.clone()), copies(role("grouped")));
}

fn assert_ended_cell_is_whole(stored: &Stored) {
    for volume in ["early", "notes"] {
        assert_eq!(stored.boot("kv", volume).get("a").unwrap(), "last");
    }
    let time_key = std::fs::read_to_string(stored.0.dir.join("time/key")).unwrap();
    let mut limiter = stored.0.run_command("limiter", "pins", &stored.0.scratch("disks/pins"));
    limiter.args(["--timeout=60", "--", "--lockout=100years", "--time-key", time_key.trim_end()]);
    let guess = json!({"op": "guess", "account": "a", "pin": "1234"});
    let answer = Program::start(&mut limiter).booted().call(guess);
    assert!(answer["verdict"] == "locked" && answer["retry_after_s"].is_u64(), "{answer}");
}

#[test]
fn a_cell_that_release_0_4_halted_after_a_change_of_disks_is_recovered() {
    let (stored, _machines) = (Stored::unpack("0.4-halted"), take_machines("0.4-halted"));
    let _dev = stored.recover();
    for volume in ["early", "notes"] {
        assert_eq!(stored.boot("kv", volume).get("a").unwrap(), "last");
    }
}

#[test]
fn a_cell_of_release_0_3_is_recovered_from_its_files_of_records() {
    let (stored, _machines) = (Stored::unpack("0.3-large"), take_machines("0.3-large"));
    let _dev = stored.recover();
    for volume in 1..=70 {
        let value = match volume {
            ..=3 => "fourth",
            4..=12 => "third",
            _ => "second",
        };
        assert_eq!(stored.boot("kv", &volume.to_string()).get("a").unwrap(), value);
    }
}

fn assert_mesh_is_whole(stored: &Stored, volumes: u64, revoked: usize, floors: usize, file: &str) {
    let view = &stored.0.healthy()["cells"][0]["view"];
    let kept = ["generation", "volumes", "volume_limit", "node_floor", "signer_floor"];
    assert_eq!(json!(kept.map(|field| &view[field])), json!([2, volumes, 5000, 1, 1]));
    let program_floors = view["program_floors"].as_array().unwrap();
    assert_eq!(program_floors[floors - 1..], [json!(["outdated", 5])]);
    assert_eq!(view["revoked_machines"].as_array().unwrap().len(), revoked);
    assert_eq!(view["moving"], 1);

    assert_events_are_kept(stored);
    stored.assert_key_value_volumes_are_whole("only a tip");
    stored.assert_limiter_and_vault_are_whole();
    let given = run(&mut stored.operator("volume inspect given --json")).ok().json();
    assert_eq!(given["program"], "limiter");
    assert_database_is_whole(stored);
    assert_bare_files_are_whole(stored, file);
}

fn assert_events_are_kept(stored: &Stored) {
    let shown = |listing: Value| -> Vec<Value> {
        let fields = ["number", "kind", "reason", "volume", "program", "machine", "launch"];
        let events = listing["events"].as_array().unwrap().iter();
        events.map(|event| json!(fields.map(|field| &event[field]))).collect()
    };
    let released = std::fs::read(stored.0.scratch("events.json")).unwrap();
    let today = run(&mut stored.operator("events --cell main --json")).ok().json();
    assert_eq!(shown(today), shown(serde_json::from_slice(&released).unwrap()));
}

fn assert_database_is_whole(stored: &Stored) {
    let mut database = stored.boot("sql", "ledger");
    let mut rows = |sql: &str| database.call(json!({"op": "execute", "sql": sql}))["rows"].clone();
    let total: u64 = (1..=600).filter(|id| id % 3 != 0).map(|id| id * id).sum();
    let summary = "select count(*), sum(amount), max(length(note)) from entries";
    assert_eq!(rows(summary), json!([[401, total + 7, 20_000]]));
    assert_eq!(rows("select note from entries where amount = 358801"), json!([["entry 599"]]));
    assert_eq!(rows("delete from entries where id = 1000"), json!([]));
    assert_eq!(rows("pragma integrity_check"), json!([["ok"]]));
}

fn assert_bare_files_are_whole(stored: &Stored, content: &str) {
    let image = example("sealed_file");
    let read = |shelf: &str| {
        let disk = stored.0.scratch(shelf).join("file");
        run(stored.0.run_command(&image, "file", &disk).args(["--timeout", "60", "--", "read"]))
    };
    read("old").fails(5, "stale");
    assert_eq!(read("disks").ok().stdout, content);
}

#[test]
fn the_signed_files_of_each_release_still_verify() {
    for release in ["0.2", "0.3", "0.4", "0.5", "0.6"] {
        assert_signed_files_verify(&Stored::unpack(release));
    }
}

fn assert_signed_files_verify(stored: &Stored) {
    let (mesh, path) = (MeshDir::open(&stored.0.dir).unwrap(), |name| stored.0.scratch(name));
    let (cell, authority) = (mesh.cells().remove(0), &mesh.authority);
    let identity = cell.charter().unwrap().verify(&cell.rules().unwrap().origin()).unwrap().id();

    let order = SignedOrder::load(&path("unsent.order")).unwrap();
    assert_eq!(order.verify(authority).unwrap().cell, identity);
    let halt = ForRoots::<RootHalt>::load(&path("halt.json")).unwrap();
    assert_eq!(authority.verify(&halt.statement).unwrap().cell, identity);
    let by_a_limited_key = SignedManifest::load(&path("manifests/trial-1.manifest")).unwrap();
    assert_eq!(by_a_limited_key.verify(authority).unwrap().program().unwrap().cell.id, identity);

    let proof = "proof check answers/keys --program vault --volume keys --deleted-key deleted";
    run(stored.operator(proof).args(["--nonce", "n"])).ok();
}
