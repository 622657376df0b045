//! The long-running commands under stray signals, and beside a platform that is stopped or crowded.

use crate::support::rehearsal::Rehearsal;
use crate::support::{Signal, descendants, eventually, is_alive, signal};
use serde_json::Value;
use std::fs;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use tallyguard_ops::MeshDir;

fn pid_of(operator: &Rehearsal, service: &str) -> u32 {
    fs::read_to_string(operator.path(&format!("{service}.pid"))).unwrap().trim().parse().unwrap()
}

fn log_of(operator: &Rehearsal, service: &str) -> String {
    fs::read_to_string(operator.path(&format!("{service}.log"))).unwrap()
}

fn members(operator: &mut Rehearsal) -> Vec<Value> {
    let status = operator.status();
    status["nodes"].as_array().unwrap().iter().map(|node| node["member"].clone()).collect()
}

#[test]
fn stray_signals_end_no_process_and_a_stop_is_logged() {
    let (mut operator, _) = Rehearsal::set_up();
    let (load, before) = (operator.load(), members(&mut operator));
    let services = [
        "node-1/node",
        "node-1/keeper",
        "node-1/platform",
        "node-1/gateway",
        "host-1/platform",
        "host-1/agent",
    ];
    let mut pids = services.map(|service| pid_of(&operator, service)).to_vec();
    pids.extend(pids.clone().into_iter().flat_map(descendants));
    assert!(pids.len() >= services.len() + 8, "a node and three programs, each with its shim");

    let strays = [Signal::HUP, Signal::USR1, Signal::USR2, Signal::PIPE, Signal::ALARM];
    for stray in strays.into_iter().chain([Signal::XFSZ, Signal::POWER, Signal::IO]) {
        pids.iter().for_each(|&pid| signal(pid, stray));
    }
    for service in services {
        eventually(service, || log_of(&operator, service).contains("SIGUSR2").then_some(()));
    }
    load.progress(20);
    assert!(pids.iter().all(|&pid| is_alive(pid)));
    assert_eq!(members(&mut operator), before);
    operator.assert_kept(&load.stop_unharmed());

    for service in services {
        operator.shell(&format!("stop {}", service.replace('/', " ")));
        assert!(log_of(&operator, service).lines().last().unwrap().contains("stopping"));
    }
}

#[test]
fn killing_every_platform_costs_no_node_and_each_still_dies_with_its_supervisor() {
    let (mut operator, _) = Rehearsal::set_up();
    let (load, before) = (operator.load(), members(&mut operator));
    let launched = descendants(pid_of(&operator, "node-1/platform"));
    for machine in ["node-1", "node-2", "node-3", "host-1"] {
        signal(pid_of(&operator, &format!("{machine}/platform")), Signal::KILL);
        operator.shell(&format!("stop {machine} platform; start {machine} platform"));
    }
    load.progress(20);
    assert_eq!(members(&mut operator), before);

    assert!(!launched.is_empty() && launched.iter().all(|&pid| is_alive(pid)));
    signal(pid_of(&operator, "node-1/node"), Signal::KILL);
    let alive = || launched.iter().filter(|&&pid| is_alive(pid)).count();
    eventually("its node and shim are gone", || (alive() == launched.len() - 2).then_some(()));
    signal(pid_of(&operator, "node-1/keeper"), Signal::KILL);
    eventually("so is its keeper", || (alive() == 0).then_some(()));
    operator.shell("start node-1 node; tallyguard status --wait");
    operator.assert_kept(&load.stop_unharmed());
}

#[test]
fn the_platforms_own_binary_launches_nodes_and_programs() {
    let (mut operator, _) = Rehearsal::set_up();
    let printed = operator.shell(
        r#"for machine in node-1 host-1; do
          stop $machine platform
          mkfifo $machine/ready
          tallyguard-platform --secrets $machine/machine.secrets > $machine/ready &
          head -n 1 $machine/ready
        done
        tallyguard order permit 1; stop node-1 node; start node-1 node; tallyguard status --wait
        echo '{"op": "get", "key": "balance"}' | kv host-1 account-1"#,
    );
    assert_eq!(printed.matches("ready: machine").count(), 2, "{printed}");
    assert!(printed.contains(r#""value":"100""#), "{printed}");
}

#[test]
fn a_stopped_platform_hangs_no_command() {
    let (mut operator, _) = Rehearsal::set_up();
    let platforms = ["host-1/platform", "node-1/platform"].map(|it| pid_of(&operator, it));
    platforms.iter().for_each(|&pid| signal(pid, Signal::STOP));
    // The pipes end only if the platform holds none of the command's files.
    let printed = operator.shell(
        "TALLYGUARD_TIMEOUT=1 kv host-1 account-1 2>&1 | cat || echo \"run exits $?\"
        stop node-1 node
        tallyguard node --machine node-1 --mesh node-1/mesh 2>&1 | cat || echo \"node exits $?\"",
    );
    assert!(printed.contains("run exits 3") && printed.contains("node exits 3"), "{printed}");
    assert!(printed.contains("does not answer; it may be stopped"), "{printed}");

    platforms.iter().for_each(|&pid| signal(pid, Signal::CONT));
    operator.shell("start node-1 node; tallyguard status --wait; kv host-1 account-1");
}

#[test]
fn half_sent_requests_cost_a_platform_little_and_keep_no_launch_out() {
    let (mut operator, _) = Rehearsal::set_up();
    let machine = MeshDir::open(&operator.path("mesh")).unwrap().machine("host-1").unwrap();
    let address = SocketAddr::from_abstract_name(format!("tallyguard/platform/{machine}")).unwrap();
    let half = [&(1_u32 << 20).to_le_bytes()[..], &[1; 600 << 10]].concat();
    // The platform refuses a host until the request that it has cut to make room has ended.
    let half_send = || {
        let mut host = UnixStream::connect_addr(&address).unwrap();
        match host.write_all(&half) {
            Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => None,
            sent => Some(sent.map(|()| host).unwrap()),
        }
    };
    let _open = Vec::from_iter((0..500).map(|_| eventually("it takes a request", half_send)));
    operator.shell("kv host-1 account-1");

    let status = format!("/proc/{}/status", pid_of(&operator, "host-1/platform"));
    let status = fs::read_to_string(status).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
    assert!(peak_kib < 120 << 10, "of 300 MiB sent, it held {peak_kib} KiB");
}
