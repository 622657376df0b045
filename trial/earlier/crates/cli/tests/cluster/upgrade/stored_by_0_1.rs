//! Everything that release 0.1 stored opens whole. `release-0.1/make` tells the files' story.

use super::stored::{Stored, take_machines};
use crate::support::{BINARY, Program, run};
use serde_json::json;
use tallyguard_enclave::Dir;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::ForRoots;
use tallyguard_platform::MachineSecrets;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::order::{RootHalt, SignedOrder};
use tallyguard_protocol::record::VolumeState;

#[test]
fn a_mesh_that_lost_power_under_release_0_1_is_recovered_with_everything_in_it() {
    let (stored, _machines) = (Stored::unpack("0.1"), take_machines("0.1"));
    let _dev = stored.recover();

    let view = &stored.0.healthy()["cells"][0]["view"];
    let kept = ["generation", "volumes", "node_floor", "signer_floor", "program_floors"];
    assert_eq!(json!(kept.map(|field| &view[field])), json!([2, 8, 1, 1, [["outdated", 5]]]));

    assert_eq!(view["moving"], 1);
    stored.assert_key_value_volumes_are_whole("after the swap");
    stored.assert_limiter_and_vault_are_whole();

    let outdated = "manifest program --name outdated --security-version 4 --volume floored --out .";
    run(stored.operator(outdated).args(["--image", BINARY, "--", "enclave", "kv"])).ok();
    Program::start(&mut stored.operator("run kv --manifest floored.manifest --disk floored"))
        .refused("version_too_low", 5);
}

#[test]
fn so_is_one_whose_recovery_was_cut_off_before_its_charter_became_current() {
    let (stored, _machines) = (Stored::unpack("0.1"), take_machines("0.1"));
    let cell = stored.0.dir.join("cells/main");
    std::fs::copy(cell.join("charter-0.json"), cell.join("charter.json")).unwrap();
    let _dev = stored.recover();
    stored.assert_key_value_volumes_are_whole("after the swap");
}

/// One node joined last, so its checkpoint is release 0.1's own result for the others' entries.
#[test]
fn entries_replay_to_the_state_that_release_0_1_made_of_them() {
    let stored = Stored::unpack("0.1");
    let cell = MeshDir::open(&stored.0.dir).unwrap().cells().remove(0);
    let certificate = cell.charter().unwrap().certificate.unverified().clone();
    let secrets = MachineSecrets::load(&stored.0.dir.join("throwaway/main-0.machine")).unwrap();
    let manifest = SignedManifest::load(&cell.node_manifest_path()).unwrap();
    let key = secrets.into_machine().issue(manifest, Secret::random()).unwrap().sealing_key;

    let names = ["notes", "early", "pins", "keys", "retired", "moved", "returned", "moving"];
    let states = [0, 1, 2].map(|seat| {
        let dir = Dir::at(stored.0.dir.join(format!("nodes/main-{seat}/data"))).unwrap();
        let [log] = &tallyguard_node::read_logs(&dir, &key, &certificate).unwrap()[..] else {
            panic!()
        };
        let summary = log.summary();
        let volume_states =
            names.map(|name| log.volume_state(VolumeId::new(certificate.lineage, name)));
        (
            volume_states,
            summary.voter_sets.clone(),
            summary.node_floor,
            summary.signer_floor,
            summary.detail.clone(),
        )
    });
    assert_eq!([&states[1], &states[2]], [&states[0]; 2]);
    let [VolumeState::Live(notes), .., VolumeState::Destroyed, moved, _, moving] = states[0].0
    else {
        panic!("{states:?}")
    };
    assert_eq!(notes.counter, stored.last_counter("notes"));
    assert!([moved, moving].iter().all(|it| matches!(it, VolumeState::Moved { moves: 1, .. })));
}

#[test]
fn the_signed_files_of_release_0_1_still_verify() {
    let stored = Stored::unpack("0.1");
    let (mesh, path) = (MeshDir::open(&stored.0.dir).unwrap(), |name| stored.0.scratch(name));
    let (cell, authority) = (mesh.cells().remove(0), &mesh.authority);
    let [first, recovered] = [0, 1].map(|generation| {
        let charter = Charter::load(&cell.generation_path(generation)).unwrap();
        charter.verify(&cell.rules().unwrap().origin()).unwrap().id()
    });
    assert_eq!(cell.charter().unwrap().body.recovery.unwrap().from, first);

    let order = SignedOrder::load(&path("unsent.order")).unwrap();
    assert_eq!(order.verify(authority).unwrap().cell, recovered);
    let halt = ForRoots::<RootHalt>::load(&path("halt.json")).unwrap();
    assert_eq!(authority.verify(&halt.statement).unwrap().cell, recovered);
    let manifest = SignedManifest::load(&path("manifests/floored.manifest")).unwrap();
    assert_eq!(manifest.verify(authority).unwrap().program().unwrap().cell.id, recovered);
}

/// The tools know such a cell by its file.
#[test]
fn a_merge_leaves_the_charters_of_release_0_1_as_they_are() {
    let stored = Stored::unpack("0.1");
    let (cell, copy) = (stored.0.dir.join("cells/main"), stored.0.scratch("copy"));
    run(std::process::Command::new("cp").arg("-r").arg(&stored.0.dir).arg(&copy)).ok();
    std::fs::rename(cell.join("charter-0.json"), cell.join("charter.json")).unwrap();
    std::fs::remove_file(cell.join("charter-1.json")).unwrap();
    run(&mut stored.operator("config merge copy --trust --yes")).ok();
    let read = |dir: &std::path::Path| std::fs::read_to_string(dir.join("charter.json")).unwrap();
    assert_eq!(read(&cell), read(&copy.join("cells/main")));
}
