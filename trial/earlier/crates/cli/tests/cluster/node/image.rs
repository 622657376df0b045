//! Which executable a node runs.

use crate::support::rehearsal::Rehearsal;
use crate::support::{BINARY, Local, Mesh, NODE_IMAGE, Process, Signal};
use crate::support::{eventually, run, signal};
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use tallyguard_adversary::test_node::delay_syncs;
use tallyguard_control::settings::StartMode;
use tallyguard_dev::CellPlan;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_platform::{measure, tied_command};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_supervisor::node::{NodeJob, Ports};

#[track_caller]
fn assert_nodes_run(mesh: &Path, image: &str) {
    let cell = MeshDir::open(mesh).unwrap().cell(None).unwrap();
    let manifest = SignedManifest::load(&cell.node_manifest_path()).unwrap();
    assert_eq!(manifest.unverified().image, measure(Path::new(image)).unwrap());
}

#[test]
fn a_local_mesh_runs_the_nodes_own_image_whose_disk_cannot_be_slowed() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    assert_nodes_run(&mesh.dir, NODE_IMAGE);
    let node = mesh.local.nodes()[0].process().unwrap();
    assert!(delay_syncs(&node, Duration::from_secs(1)).is_err());
}

#[test]
fn dev_uses_the_image_beside_it_and_keeps_that_through_a_rebuild() {
    for (installed, expected) in [(&[BINARY, NODE_IMAGE][..], NODE_IMAGE), (&[BINARY], BINARY)] {
        let bin = tempfile::tempdir().unwrap();
        run(Command::new("cp").args(installed).arg(bin.path())).ok();
        let mesh = Mesh::empty();
        let mut dev = tied_command(bin.path().join("tallyguard"));
        dev.args(["dev", "--nodes=3", "--dir"]).arg(&mesh.dir);
        let _dev = Process::spawn(&mut dev).expect_ready();
        assert_nodes_run(&mesh.dir, expected);

        fs::remove_dir_all(&bin).unwrap();
        let before = mesh.healthy()["nodes"][0]["member"].clone();
        signal(mesh.node_pid(0), Signal::KILL);
        mesh.status_when("the node restarts", |status| {
            status["healthy"] == true && status["nodes"][0]["member"] != before
        });
    }
}

#[test]
fn a_mesh_set_up_by_the_guide_of_release_0_1_runs_and_rolls_over_to_the_image() {
    let mut operator = Rehearsal::with_binary(Path::new(BINARY));
    operator.shell(include_str!("../upgrade/release-0.1/set-up.sh"));
    let load = operator.load();
    // With both installed, the manifest decides: first `tallyguard`, and then `tallyguard-node`.
    let restart_all = "for seat in 1 2 3; do
            tallyguard order permit $seat
            stop node-$seat node
            install \"$(command -v tallyguard-node)\" node-$seat
            cp node.manifest node-$seat
            start node-$seat node
            tallyguard status --wait
        done";
    operator.shell(restart_all);
    operator.shell(
        "tallyguard manifest node --image node-1/tallyguard-node --security-version 2 \
         --out node.manifest",
    );
    operator.shell(restart_all);
    let status = operator.status();
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["security_version"] == 2));
    operator.assert_kept(&load.stop_unharmed());
}

/// A static C library resolves names in its own way.
#[test]
fn the_image_dials_peers_by_name() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let config = mesh.dir.join("tallyguard.toml");
    let named =
        fs::read_to_string(&config).unwrap().replace("peer = \"127.0.0.1", "peer = \"localhost");
    assert!(named.contains("localhost"));
    fs::write(&config, named).unwrap();

    // No peer knows this launch's ports, so it has dialled any link that it has.
    let (log, data_dir) = (mesh.scratch("log"), mesh.scratch("data"));
    let job = mesh.local.nodes()[0].job();
    let job = NodeJob { ports: Ports::Free, log: Some(log.clone()), data_dir, ..job };
    let _node = job.launch(|cell| Ok(StartMode::Join(Box::new(cell.charter()?)))).unwrap();
    eventually("it links to a peer", || {
        fs::read_to_string(&log).unwrap().contains("linked to a peer").then_some(())
    });
}

#[test]
fn started_by_hand_the_image_says_how_to_run_it() {
    run(&mut Command::new(NODE_IMAGE)).fails(2, "tallyguard manifest node");
    run(Command::new(NODE_IMAGE).args(["enclave", "test-node"])).fails(2, "only a platform");
}
