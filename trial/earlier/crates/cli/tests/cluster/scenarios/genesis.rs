//! Ways to get a cell that has forgotten: restart its majority, or found it again.

use super::wiretap::Wiretap;
use super::{Scene, VIGIL, assert_unserved, create, get, get_line, put, status_of};
use crate::support::{Program, run};
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::mesh::NodeDisk;
use tallyguard_control::settings::StartMode;
use tallyguard_dev::LocalMesh;
use tallyguard_supervisor::node::{NodeJob, NodeProcess, Ports};

#[test]
fn a_majority_that_restarts_on_its_true_disks_stays_closed_and_says_why() {
    let scene = Scene::new();
    let (guest, mesh) = (scene.guest("keys"), &scene.mesh);
    let owner = create(&guest);
    put(&owner, "key", "value");
    let wiretap = Wiretap::record(&scene);
    let followers = scene.all_but(mesh.leader().unwrap());

    // First the leader and one follower survive, and then nobody does.
    for victims in [followers[1..].to_vec(), (0..5).collect()] {
        victims.iter().for_each(|&node| mesh.kill(node));
        victims.iter().for_each(|&node| mesh.restart(node, NodeDisk::Kept).unwrap());
        let says_why =
            |status: &serde_json::Value| status["cells"][0]["condition"] == "majority_restarted";
        let status = scene.place.status_when("the cell says why it is closed", says_why);
        assert_eq!((&status["healthy"], &status["failures_tolerated"]), (&false.into(), &0.into()));
        let table = run(&mut scene.place.command(&["status"])).stdout;
        assert!(table.contains("a majority of the voters has restarted"), "{table}");

        assert!(!wiretap.is_answered(&scene));
        owner.send(get_line("key"));
        assert_unserved(&[&owner, &guest.launch(&owner.snapshot().unwrap()).unwrap()]);
    }
    let mut command = scene.place.run_command("kv", "new", &scene.place.scratch("disk"));
    Program::start(command.args(["--timeout", "1"])).refused("unavailable", 3);
}

#[test]
fn a_second_genesis_is_rejected_by_programs_and_peers() {
    let scene = Scene::new();
    let (guest, first) = (scene.guest("keys"), &scene.mesh);
    let owner = create(&guest);
    put(&owner, "key", "value");
    let twin = first.found_twin(&scene.place.scratch("twin")).unwrap();
    assert_eq!(twin.charters()[0].body.rules, first.charters()[0].body.rules);

    // The twin has never heard of the volume, so it would let an empty disk boot.
    for disk in [Snapshot::default(), owner.snapshot().unwrap()] {
        let misled = guest.via(twin.agent()).waiting(std::time::Duration::from_secs(5));
        let boot = misled.launch(&disk).unwrap().answer().unwrap();
        assert_eq!(boot["error"], "unavailable");
        assert!(boot["message"].as_str().unwrap().contains("wrong mesh"), "{boot}");
    }

    first.kill(0);
    twin.nodes()[0].kill();
    let strangers = [stray(&scene, &twin, first), stray(&scene, first, &twin)];
    std::thread::sleep(VIGIL);
    for stranger in strangers.iter().map(status_of) {
        assert_eq!((stranger.leader, stranger.view), (None, None));
    }
    assert_eq!(get(&owner, "key"), "value");

    let insider = stray(&scene, first, first);
    crate::support::eventually("the same launch joins its own cell", || status_of(&insider).view);
}

/// A node for seat 0 with `home`'s charter, which dials the nodes of `target`.
fn stray(scene: &Scene, home: &LocalMesh, target: &LocalMesh) -> NodeProcess {
    let name = format!("{}-{}", home.charters()[0].id(), target.charters()[0].id());
    let job = NodeJob {
        data_dir: scene.place.scratch(&name),
        ports: Ports::Free,
        detours: target.nodes().iter().map(|node| (node.seat, node.addresses.peer)).collect(),
        ..home.nodes()[0].job()
    };
    job.launch(|cell| Ok(StartMode::Join(Box::new(cell.charter()?)))).unwrap()
}
