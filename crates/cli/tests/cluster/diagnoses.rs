//! What `config check`, `status` and the errors say of a machine that is set up wrongly.

use crate::node::metric;
use crate::support::rehearsal::{Rehearsal, set_up_sections};
use crate::support::{Dev, Local, eventually, run};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use tallyguard_dev::CellPlan;

/// Waits until seat 1 reports this obstacle to its restart, and returns its gauge.
fn can_restart_given(operator: &mut Rehearsal, obstacle: Value) -> u64 {
    let node = eventually("the obstacle is reported", || {
        Some(operator.status()["nodes"][0].take()).filter(|it| it["restart_obstacle"] == obstacle)
    });
    let url = node["metrics_url"].as_str().unwrap();
    let address = url.trim_start_matches("http://").trim_end_matches("/metrics");
    metric(address.parse().unwrap(), "can_restart")
}

#[test]
fn a_node_that_could_not_restart_is_named_before_it_crashes() {
    let (mut operator, _) = Rehearsal::set_up();
    let check = "node-1/tallyguard config check --mesh node-1/mesh --machine node-1 2>&1";
    operator.shell(check);
    assert_eq!(can_restart_given(&mut operator, Value::Null), 1);

    operator.shell(
        "{ cat node-1/tallyguard; echo 2; } > release-2
        tallyguard manifest node --image release-2 --security-version 1 --out node-1/node.manifest",
    );
    let printed = operator.shell(&format!("{check} || echo \"exit $?\""));
    assert!(
        printed.contains("does not match the binary") && printed.ends_with("exit 2\n"),
        "{printed}"
    );
    operator.shell(&format!("{check} --image release-2"));
    operator.shell("cp mesh/machines/host-1.pub node-1/mesh/machines");
    operator.shell("tallyguard config check --mesh node-1/mesh --machine host-1");
    assert_eq!(can_restart_given(&mut operator, json!("manifest")), 0);
    let printed = operator.shell("tallyguard status");
    assert!(printed.contains("seats [1] would not come back after a crash"), "{printed}");
    let log = || fs::read_to_string(operator.path("node-1/node.log")).unwrap();
    eventually("the log has the details", || log().contains("signed for the image").then_some(()));

    for (mishap, obstacle) in [
        ("cp node.manifest node-1; rm node-1/mesh/cells/main/charter.json", "mesh_directory"),
        ("publish; stop node-1 platform", "platform"),
    ] {
        operator.shell(mishap);
        assert_eq!(can_restart_given(&mut operator, json!(obstacle)), 0);
    }
    operator.shell("start node-1 platform");
    assert_eq!(can_restart_given(&mut operator, Value::Null), 1);
}

#[test]
fn a_node_that_binds_resolves_no_name_of_its_own_and_a_wildcard_is_no_address() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        "tallyguard order permit 1; stop node-1 node
        sed -i 's/127.0.0.1:7401/only-clients-know-it.invalid:7401/' node-1/mesh/tallyguard.toml
        start node-1 node --bind 127.0.0.1
        tallyguard status --wait",
    );
    // A rehearsal would rewrite the wildcard with its port.
    let printed = operator.shell(
        "any=0.0.0.0; sed -i \"s/127.0.0.2:7402/$any:7402/\" mesh/tallyguard.toml
        tallyguard config check 2>&1 || echo \"exit $?\"",
    );
    assert!(
        printed.contains("0.0.0.0:7402 cannot be dialled") && printed.ends_with("exit 2\n"),
        "{printed}"
    );
}

/// A link to itself stands for a denied permission, which would not stop root.
#[test]
fn what_cannot_be_read_is_never_called_absent() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    dev.stop();
    run(&mut dev.command(&["config", "check"])).ok();
    let (check, status, aside) = (&["config", "check"][..], &["status"][..], dev.scratch("aside"));
    let inspect = &["volume", "inspect", "ledger"][..];
    for (file, commands) in [
        ("tallyguard.toml", &[check, status][..]),
        ("machines", &[check]),
        ("cells", &[check, status, inspect, &["cell", "propose"], &["cell", "define"]]),
        ("cells/main/rules.json", &[check, status, inspect]),
        ("cells/main/charter.json", &[check, status, inspect]),
        ("cells/main/node.manifest", &[check]),
        ("volumes.json", &[check, inspect]),
    ] {
        let path = dev.dir.join(file);
        fs::rename(&path, &aside).unwrap();
        symlink(&path, &path).unwrap();
        for command in commands {
            let said =
                run(&mut dev.command(command)).fails(2, "Too many levels of symbolic").stderr;
            let denials = ["has no", "not known", "not yet", "already"];
            assert!(!denials.iter().any(|words| said.contains(words)), "{file}: {said}");
        }
        fs::remove_file(&path).unwrap();
        fs::rename(&aside, &path).unwrap();
    }
}

/// Takes longer over each name than any node is given to answer, and counts the lookups.
const SLOW_RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
    fputs("slow lookup\n", stderr);
    sleep(3);
    return next("127.0.0.1", service, hints, found);
}
"#;

#[test]
fn orders_and_status_work_when_every_name_is_slow_to_look_up() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let [source, library] = ["resolver.c", "resolver.so"].map(|name| mesh.scratch(name));
    fs::write(&source, SLOW_RESOLVER).unwrap();
    run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source])).ok();
    let config = mesh.dir.join("tallyguard.toml");
    let numeric = fs::read_to_string(&config).unwrap();
    fs::write(&config, numeric.replace("client = \"127.0.0.1:", "client = \"localhost:")).unwrap();

    let slowly = |args: &[&str]| run(mesh.command(args).env("LD_PRELOAD", &library)).ok();
    let status = slowly(&["status", "--json"]);
    assert!(status.stderr.contains("slow lookup"), "{}", status.stderr);
    assert_eq!(status.json()["cells"][0]["open"], true);
    slowly(&["order", "cancel-permit", "--timeout", "60"]);
}

#[test]
fn a_manifest_below_the_node_floor_is_an_obstacle_to_a_restart() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        "cp node-1/node.manifest first.manifest
        tallyguard manifest node --image node-1/tallyguard --security-version 2 --out 2.manifest
        for node in node-1 node-2 node-3; do
            tallyguard status --wait
            cp 2.manifest $node/node.manifest; stop $node node; start $node node
        done
        tallyguard status --wait
        cp first.manifest node-1/node.manifest",
    );
    assert_eq!(can_restart_given(&mut operator, Value::Null), 1);
    operator.shell("tallyguard order node-floor 2 --yes");
    assert_eq!(can_restart_given(&mut operator, json!("manifest")), 0);
}

#[test]
fn a_voter_that_a_floor_has_risen_over_is_named() {
    let (mut operator, _) = Rehearsal::set_up();
    let said = operator.shell(
        "tallyguard manifest node --image node-1/tallyguard --security-version 2 --out 2.manifest
        for node in node-2 node-3; do
            tallyguard status --wait
            cp 2.manifest $node/node.manifest; stop $node node; start $node node
        done
        tallyguard status --wait; tallyguard order node-floor 2 --yes; tallyguard status",
    );
    assert!(said.contains("WARNING: seats [1] run below the cell's floors"), "{said}");
    assert_eq!(can_restart_given(&mut operator, json!("manifest")), 0);
}

#[test]
fn a_platform_whose_signer_floor_is_above_the_manifest_is_an_obstacle_to_a_restart() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("stop node-1 platform; start node-1 platform --signer-floor 2");
    assert_eq!(can_restart_given(&mut operator, json!("manifest")), 0);
}

#[test]
fn stopping_a_service_that_has_exited_kills_nothing_else() {
    let (mut operator, _) = Rehearsal::set_up();
    let mut stranger = crate::support::Process::spawn(&mut Command::new("cat"));
    let pid = stranger.pid();
    operator.shell(&format!("stop node-1 node; echo {pid} > node-1/node.pid; stop node-1 node"));
    stranger.write_line("alive");
    assert_eq!(stranger.read_line().as_deref(), Some("alive"));

    let signalled = operator.shell(
        "sleep 0 & echo $! > node-1/node.pid
        while [ -e /proc/$! ]; do sleep 0.01; done
        kill() { echo \"signalled $*\"; }; stop node-1 node; unset -f kill",
    );
    assert_eq!(signalled, "");
}

#[test]
fn a_new_machine_in_an_old_seat_is_told_why_it_cannot_join() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        r#"tallyguard order permit 3; stop node-3 node; stop node-3 keeper
        enrol node-new; sed -i 's/"node-3"/"node-new"/' mesh/tallyguard.toml; publish
        cp node.manifest node-new; start node-new platform
        TALLYGUARD_MACHINE=node-new TALLYGUARD_MESH=node-new/mesh tallyguard node &> node-new/node.log &"#,
    );
    eventually("status names the machine", || {
        operator
            .shell("tallyguard status || true")
            .contains("another machine in this seat")
            .then_some(())
    });
}

#[test]
fn a_founder_that_starts_after_the_proposal_joins_once_it_has_the_charter() {
    let mut operator = Rehearsal::with_binary(crate::support::BINARY.as_ref());
    for block in set_up_sections().into_iter().take(3).flat_map(|(_, blocks)| blocks) {
        let block = block.replace("tallyguard config check", "enrol node-4; list_seat 4 east");
        operator.shell(&block.replace(
            "tallyguard cell install\n",
            "cp node.manifest node-4; start node-4 platform; start node-4 keeper
            start node-4 node --start found; tallyguard cell install\n",
        ));
    }
    eventually("the late node has joined", || {
        let state = operator.status()["nodes"][3]["state"].take();
        (state == "spare" || state == "voter").then_some(())
    });
}
