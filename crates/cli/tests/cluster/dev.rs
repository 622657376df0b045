//! `dev` and `status`, from outside.

use crate::support::{
    Dev, Mesh, Process, Signal, descendants, eventually, is_alive, run, signal, tallyguard,
};
use std::path::Path;

#[test]
fn status_describes_each_node_and_a_killed_one_comes_back_as_a_new_member() {
    let dev = Dev::start(&[]);
    let before = dev.healthy();
    let nodes = before["nodes"].as_array().unwrap();
    assert_eq!((nodes.len(), &before["failures_tolerated"]), (5, &2.into()));
    assert_eq!(nodes.iter().filter(|node| node["leader"] == true).count(), 1);
    for node in nodes {
        assert_eq!(node["state"], "voter");
        assert!(Path::new(node["data_dir"].as_str().unwrap()).is_dir());
        assert!(node["metrics_url"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    }
    let table = run(&mut dev.command(&["status"])).ok().stdout;
    assert!(table.contains("can take 2 more failures") && table.contains("leader"), "{table}");

    signal(dev.node_pid(2), Signal::KILL);
    let after = dev.status_when("a new member votes in the seat", |status| {
        status["healthy"] == true && status["nodes"][2]["member"] != nodes[2]["member"]
    });
    assert_eq!(after["mesh_id"], before["mesh_id"]);
    assert_eq!(after["nodes"][2]["address"], nodes[2]["address"]);
}

#[test]
fn the_command_that_dev_suggests_works_after_the_readmes() {
    let mesh = Mesh::empty();
    let mut dev = Process::spawn(&mut mesh.dev_command(&[])).expect_ready();
    for text in [include_str!("../../../../README.md").into(), dev.await_error_line("run kv")] {
        let (_, arguments) = text.split_once("tallyguard run kv").unwrap();
        let arguments = arguments.lines().next().unwrap().split_whitespace();
        run(tallyguard().args(["run", "kv"]).args(arguments).current_dir(mesh.scratch(""))).ok();
    }
}

#[test]
fn without_restarts_status_counts_down_to_a_closed_cell() {
    let dev = Dev::start(&["--nodes", "3", "--no-restart"]);
    signal(dev.node_pid(0), Signal::KILL);
    let degraded = dev.status_when("the others serve without it", |status| {
        status["nodes"][0]["pid"].is_null() && status["cells"][0]["open"] == true
    });
    assert_eq!(degraded["nodes"][0]["state"], "down");
    assert_eq!((&degraded["healthy"], &degraded["failures_tolerated"]), (&false.into(), &0.into()));

    signal(dev.node_pid(1), Signal::KILL);
    dev.status_when("the cell closes", |status| status["cells"][0]["open"] == false);
    let said = run(&mut dev.command(&["status"])).ok().stdout;
    assert!(said.contains("NO PROOF") && said.contains("[0, 1] connection refused"), "{said}");
    run(&mut dev.command(&["status", "--wait", "--timeout", "0.2"])).fails(3, "no majority");
}

#[test]
fn nothing_outlives_dev_however_it_ends() {
    for how in [Signal::INT, Signal::KILL] {
        let mut dev = Dev::start(&["--nodes", "3"]);
        let family = descendants(dev.process.pid());
        assert_eq!(family.len(), 4 * 3 + 4 + 1, "nodes, keepers, shims, platforms and the agent");
        signal(dev.node_pid(0), Signal::STOP);
        signal(dev.process.pid(), how);
        dev.process.finish();
        eventually("they are gone", || (!family.iter().any(|&pid| is_alive(pid))).then_some(()));
        assert!(dev.status()["nodes"][1]["pid"].is_null());
    }
}

#[test]
fn a_used_directory_is_never_founded_again_or_recovered_while_it_runs() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    let id = dev.status()["mesh_id"].clone();
    run(&mut dev.dev_command(&["--recover"])).fails(3, "already running");
    dev.stop();
    let refusal = run(&mut dev.dev_command(&["--json"])).fails(3, "--recover");
    assert_eq!(refusal.json()["error"], "unavailable");
    assert_eq!(dev.status()["mesh_id"], id);
}

#[test]
fn a_mesh_is_recovered_without_a_node_whose_machine_was_revoked() {
    let mut dev = Dev::start(&[]);
    let boot = |dev: &Dev| dev.kv("a", &dev.scratch("a")).booted();
    boot(&dev).put("key", "value");
    run(&mut dev.command(&["order", "revoke-machine", "main-0", "--yes"])).ok();
    for is_in_the_directory in [false, true] {
        dev.stop();
        if !is_in_the_directory {
            std::fs::remove_dir_all(dev.dir.join("cells/main/floors")).unwrap();
        }
        dev.recover();
        assert_eq!(boot(&dev).get("key").as_deref(), Some("value"));
        assert!(dev.status()["nodes"][0]["pid"].is_null());
    }
}

#[test]
fn one_cell_is_recovered_and_another_founded_in_one_start() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    dev.stop();
    let path = dev.dir.join("tallyguard.toml");
    let mut config = std::fs::read_to_string(&path).unwrap() + "[[cell]]\nname = 'second'\n";
    for id in 10..13 {
        let (name, keys) = (format!("second-{id}"), dev.dir.join("throwaway"));
        let mut enrol = dev.command(&["machine", "enrol", &name]);
        enrol.arg("--platform-root").arg(keys.join("platform-root.key")).arg("--out");
        run(enrol.arg(keys.join(format!("{name}.machine")))).ok();
        config += &format!(
            "[[cell.seat]]\nid = {id}\nmachine = '{name}'\nzone = 'zone-{id}'\n\
             client = '127.0.0.1:1{id}1'\npeer = '127.0.0.1:1{id}2'\n"
        );
    }
    std::fs::write(path, config).unwrap();
    run(&mut dev.command(&["cell", "define", "--cell", "second", "--voters", "3"])).ok();
    dev.recover();
    let cells = dev.healthy()["cells"].take();
    assert_eq!([&cells[0]["view"]["generation"], &cells[1]["view"]["generation"]], [1, 0]);
}

#[test]
fn a_mistaken_directory_is_left_alone() {
    let mesh = Mesh::empty();
    run(&mut mesh.dev_command(&["--recover"])).fails(2, "no development mesh");
    run(&mut mesh.command(&["status"])).fails(2, "not a mesh directory");
    assert!(!mesh.dir.exists());

    std::fs::create_dir(&mesh.dir).unwrap();
    std::fs::write(mesh.dir.join("tallyguard.toml"), "").unwrap();
    run(&mut mesh.dev_command(&[])).fails(2, "real keys");
    assert_eq!(mesh.dir.read_dir().unwrap().count(), 1);
}

#[test]
fn a_mesh_serves_where_its_routes_forbid_another_congestion_control() {
    let lock = "ip link set lo up
        ip route change local 127.0.0.1 dev lo table local congctl lock cubic && exec \"$@\"";
    let in_own_network = || {
        let mut command = tallyguard_platform::tied_command("unshare");
        command.args(["-Urn", "sh", "-c", lock, "sh"]);
        command
    };
    if run(in_own_network().arg("true")).code != Some(0) {
        // The test harness would hide `eprintln!`.
        let warning = b"SKIPPED: a test that needs `ip`, and a network namespace\n";
        return std::io::Write::write_all(&mut std::io::stderr(), warning).unwrap();
    }
    let mesh = Mesh::empty();
    let dev = mesh.dev_command(&["--nodes", "3"]);
    Process::spawn(in_own_network().arg(dev.get_program()).args(dev.get_args())).expect_ready();
}
