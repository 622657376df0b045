//! Every node dies at once, at the worst moments.

use super::{assert_kept, load, starting_seat};
use crate::support::{
    BINARY, Dev, Local, Process, Program, Signal, copy_files, delay_syncs, descendants, eventually,
    is_alive, run, signal,
};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_dev::{LocalMesh, LocalOptions};
use tallyguard_enclave::Dir;
use tallyguard_node::read_logs;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::record::generation_of;
use tallyguard_protocol::status::SeatState;
use tallyguard_recovery_rules::Proposal;

/// SIGKILL, and the wait until every process that it started is gone too.
fn pull_the_plug(dev: &mut Process) {
    let family = descendants(dev.pid());
    signal(dev.pid(), Signal::KILL);
    dev.finish();
    eventually("all are gone", || (!family.iter().any(|&pid| is_alive(pid))).then_some(()));
}

#[test]
fn each_recovery_keeps_every_acked_write_and_serves_the_manifests_before_it() {
    let mut dev = Dev::start(&[]);
    let sign = ["manifest", "program", "--name=kv", "--security-version=1", "--image", BINARY];
    for generation in 1..=2 {
        let mut sign = dev.command(&sign);
        run(sign.args(["--volume=a", "--out=pinned", "--", "enclave", "kv"])).ok();
        let (load, before) = (load(&dev), dev.status());
        pull_the_plug(&mut dev.process);
        let written = load.stop();
        dev.recover();
        assert_ne!(dev.healthy()["mesh_id"], before["mesh_id"]);

        let mut old = dev.run_command("kv", "a", &dev.scratch("a"));
        written[0].survives_in(Program::start(old.arg("--manifest=pinned/a.manifest")));
        assert_kept(&dev, &written);
        let counter = dev.kv("a", &dev.scratch("a")).booted().put("probe", "1");
        assert_eq!(generation_of(counter), generation);
    }
}

#[test]
fn a_recovered_cell_still_refuses_an_old_disk() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    let (disk, old) = (dev.scratch("disk"), dev.scratch("old"));
    dev.kv("v", &disk).booted().put("key", "old");
    copy_files(&disk, &old);
    dev.kv("v", &disk).booted().put("key", "new");
    dev.stop();
    dev.recover();
    dev.kv("v", &old).refused("stale", 5);
    assert_eq!(dev.kv("v", &disk).booted().get("key").as_deref(), Some("new"));
}

/// A plan does not list those that are only coming in.
fn voters_in_the_best_log(mesh: &Local) -> usize {
    let ((secrets, _), charter) = (mesh.first_nodes_secrets(), mesh.cell().charter().unwrap());
    let logs = mesh.nodes().iter().flat_map(|node| {
        let dir = Dir::at(&node.data_dir).unwrap();
        read_logs(&dir, &secrets.sealing_key, charter.certificate.unverified()).unwrap()
    });
    let best =
        logs.max_by_key(|it| (it.summary().position.rank(), it.summary().position.committed));
    BTreeSet::from_iter(best.unwrap().summary().voter_sets.concat()).len()
}

#[test]
fn a_cut_at_each_step_of_a_swap_loses_nothing() {
    let mesh = Local::with_slowable_disks(5);
    let nodes = mesh.local.nodes();
    let mut most_voters = 0;
    // A cut can come too late for the open swap, so that step is played until one falls in it.
    for step in
        ["launched", "has the state", "votes", "is settled"].into_iter().chain(["votes again"; 6])
    {
        if step == "votes again" && most_voters == 6 {
            break;
        }
        let load = load(&mesh);
        let leader = mesh.leader();
        let joiner = &nodes[(leader + 1) % nodes.len()];
        // Slow disks hold each step open for long enough to cut the power in it.
        nodes.iter().for_each(|node| delay_syncs(node, 120));
        joiner.start().unwrap();
        eventually(step, || {
            let status = joiner.status(Duration::from_secs(5)).ok()?;
            let votes = status.state == SeatState::Voter;
            match step {
                "launched" => true,
                "has the state" => status.view.is_some(),
                "votes" | "votes again" => votes || status.view?.swap_is_open,
                _ => votes && status.view?.healthy,
            }
            .then_some(())
        });
        let written = mesh.cut_power_under(load);
        most_voters = most_voters.max(voters_in_the_best_log(&mesh));
        mesh.plan().ok();
        mesh.sign_and_apply();
        mesh.healthy();
        assert_kept(&mesh, &written);
    }
    assert_eq!(most_voters, 6, "no cut fell between the swap's two halves");
}

#[test]
fn dev_can_be_killed_at_any_moment_of_its_own_recovery() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    let load = load(&dev);
    pull_the_plug(&mut dev.process);
    let written = load.stop();

    let cell = MeshDir::open(&dev.dir).unwrap().cell(None).unwrap();
    let newest = || cell.generations().unwrap()[0];
    let mut cut_in_time = false;
    for micros in [0, 0, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000] {
        let before = newest();
        let mut recovery = Process::spawn(&mut dev.dev_command(&["--recover"]));
        // Until a generation is saved, nothing on the nodes' disks has changed.
        while newest() == before {
            assert!(is_alive(recovery.pid()), "the recovery gave up");
            std::thread::sleep(Duration::from_micros(200));
        }
        std::thread::sleep(Duration::from_micros(micros));
        signal(recovery.pid(), Signal::STOP);
        pull_the_plug(&mut recovery);
        cut_in_time |= cell.charter().unwrap().certificate.unverified().generation < newest();
    }
    assert!(cut_in_time, "every recovery finished before it was killed");
    dev.recover();
    assert_kept(&dev, &written);
}

/// A holder's record is synced before its signature is saved, and the power can go in between.
#[test]
fn dev_recovers_a_successor_whose_confirmation_only_a_holder_remembers() {
    let mesh = Local::start(|_| {});
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    assert_eq!(run(&mut mesh.command(&["recover", "apply"])).code, Some(6));
    let unsaved = mesh.scratch("confirmation.json");
    std::fs::copy(mesh.cell().confirmation_path(), &unsaved).unwrap();
    mesh.sign(1, &unsaved).ok();
    let mesh = mesh.stop();

    let recovered = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).unwrap();
    assert_eq!(recovered.charters()[0].generation(), 2);
    assert_kept(&mesh, &written);
}

/// Applies a plan while the one node that holds its state is dead.
fn apply_without_the_bootstrap_node(mesh: &Local) {
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    let charter = Proposal::load(&mesh.cell().proposal_path()).unwrap().charter;
    mesh.local.nodes()[starting_seat(&charter)].kill();
    run(&mut mesh.command(&["recover", "apply", "--timeout=0.1"])).fails(3, "has not opened");
}

#[test]
fn a_successor_that_never_opens_leaves_its_parent_to_recover_at_a_higher_generation() {
    let mesh = Local::start(|_| {});
    let written = mesh.cut_power_under(load(&mesh));
    apply_without_the_bootstrap_node(&mesh);
    assert_eq!(mesh.plan().ok().json()["generation"], 2);
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn dev_passes_over_a_signed_plan_that_was_never_sent() {
    let mesh = Local::start(|_| {});
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    let mesh = mesh.stop();
    let _recovered = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).unwrap();
    assert_kept(&mesh, &written);
}

#[test]
fn dev_abandons_a_successor_that_was_not_made_current_whether_or_not_it_opened() {
    for opened in [false, true] {
        let mesh = Local::start(|_| {});
        let written = mesh.cut_power_under(load(&mesh));
        if opened {
            mesh.plan().ok();
            mesh.open_inactive();
        } else {
            apply_without_the_bootstrap_node(&mesh);
        }
        let mesh = mesh.stop();
        let recovered = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).unwrap();
        assert_eq!(recovered.charters()[0].certificate.unverified().generation, 2);
        assert_kept(&mesh, &written);
    }
}

#[test]
fn dev_never_goes_back_on_a_successor_that_was_activated() {
    let mesh = Local::start(|_| {});
    mesh.cut_power_under(load(&mesh));
    let (cell, parent) = (mesh.cell(), mesh.cell().charter().unwrap());
    mesh.plan().ok();
    mesh.sign_and_apply();
    let written = mesh.cut_power_under(load(&mesh));
    let mesh = mesh.stop();

    parent.replace(&cell.charter_path()).unwrap();
    let recovered = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).unwrap();
    assert_eq!(recovered.charters()[0].certificate.unverified().generation, 2);
    assert_kept(&mesh, &written);
}
