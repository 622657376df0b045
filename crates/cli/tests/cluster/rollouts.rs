//! Rollouts with no permits, each of which goes on the moment that one signal allows it.

use crate::node::{http_get, metric};
use crate::support::rehearsal::Rehearsal;
use crate::support::{
    Load, Local, Signal, TIMEOUT, delay_syncs, descendants, eventually, freeze, signal,
};
use std::os::unix::net::UnixDatagram;
use std::time::Instant;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_ops::asking::status;
use tallyguard_protocol::status::SeatState;

const ROUNDS: usize = 10;

/// Restarts as many voters at a time as the cell can spare, under load.
/// `may_go_on` is given the nodes that were restarted last.
fn roll_out(may_go_on: impl Fn(&Local, &[&LocalNode]) -> bool) {
    for voters in [3, 5] {
        let mesh = Local::with_slowable_disks(voters);
        let disk = mesh.scratch("disk");
        let mut kv = mesh.run_command("kv", "ledger", &disk);
        kv.args(["--timeout", "60"]);
        let load = Load::start([kv]);
        let mut turns = mesh.local.nodes().iter().cycle();
        // Slow disks hold each step of a swap open for long enough to be caught in it.
        let slow_down = |node: &LocalNode| delay_syncs(node, 15);
        mesh.local.nodes().iter().for_each(slow_down);
        for round in 0..ROUNDS {
            let batch: Vec<&LocalNode> = turns.by_ref().take(usize::from(voters / 2)).collect();
            batch.iter().for_each(|node| node.kill());
            batch.iter().for_each(|node| node.start().unwrap());
            batch.iter().copied().for_each(slow_down);
            let restarted = Instant::now();
            while !may_go_on(&mesh, &batch) {
                assert!(restarted.elapsed() < TIMEOUT, "round {round}: {}", mesh.status());
            }
        }
        mesh.healthy();
        load.stop_unharmed()[0].survives_in(mesh.kv("ledger", &disk));
    }
}

fn is_ready(node: &LocalNode) -> bool {
    http_get(node.addresses.metrics, "/readyz").0 == 200
}

fn gauges<'a>(mesh: &'a Local, name: &'a str) -> impl Iterator<Item = u64> {
    mesh.local.nodes().iter().map(move |node| metric(node.addresses.metrics, name))
}

#[test]
fn by_readyz() {
    roll_out(|_, batch| batch.iter().all(|node| is_ready(node)));
}

#[test]
fn by_the_restarted_nodes_own_state() {
    let votes = |node: &&LocalNode| metric(node.addresses.metrics, "node_state{state=\"voter\"}");
    roll_out(|_, batch| batch.iter().map(votes).all(|votes| votes == 1));
}

#[test]
fn by_any_nodes_failures_tolerated() {
    roll_out(|mesh, batch| gauges(mesh, "failures_tolerated").any(|it| it >= batch.len() as u64));
}

#[test]
fn by_any_nodes_healthy() {
    roll_out(|mesh, _| gauges(mesh, "healthy").any(|healthy| healthy == 1));
}

#[test]
fn by_any_field_of_status() {
    roll_out(|mesh, batch| {
        let status = status::of_mesh(mesh.local.dir(), None, None).unwrap();
        status.healthy
            || usize::from(status.failures_tolerated) >= batch.len()
            || status.nodes.iter().all(|node| node.state == SeatState::Voter)
    });
}

#[test]
fn by_the_ready_line() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    operator.shell(
        "for seat in 1 2 3 1 2 3 1 2 3 1 2 3; do
          stop node-$seat node
          mkfifo lines
          node-$seat/tallyguard node --machine node-$seat --mesh node-$seat/mesh > lines &
          echo $! > node-$seat/node.pid
          grep --max-count 1 ^ready lines
          rm lines
        done
        tallyguard status --wait",
    );
    operator.assert_kept(&load.stop_unharmed());
}

#[test]
fn systemd_hears_that_a_node_is_ready_only_once_it_has_joined() {
    let (mut operator, _) = Rehearsal::set_up();
    let systemd = UnixDatagram::bind(operator.path("notify")).unwrap();
    systemd.set_nonblocking(true).unwrap();
    operator.shell("stop node-2 keeper; stop node-3 keeper");
    // With its peers paused, it cannot join.
    let peers = ["node-2", "node-3"].map(|machine| {
        let platform = std::fs::read_to_string(operator.path(machine).join("platform.pid"));
        descendants(platform.unwrap().trim().parse().unwrap())[0]
    });
    peers.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let printed = operator.shell(
        "stop node-1 node
        NOTIFY_SOCKET=$PWD/notify tallyguard node --machine node-1 --mesh node-1/mesh > lines &
        until [ -s lines ]; do sleep 0.05; done; cat lines",
    );
    assert!(printed.starts_with("waiting: seat 1 of cell main: no majority"), "{printed}");
    let mut message = [0; 64];
    assert!(systemd.recv(&mut message).is_err());

    peers.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let length = eventually("systemd is told", || systemd.recv(&mut message).ok());
    assert_eq!(&message[..length], b"READY=1\n");
}

#[test]
fn a_voter_that_has_just_frozen_is_in_no_later_answer() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let nodes = mesh.local.nodes();
    let questions: [&dyn Fn(&LocalNode) -> bool; 4] = [
        &is_ready,
        &|node| metric(node.addresses.metrics, "failures_tolerated") > 0,
        &|node| metric(node.addresses.metrics, "healthy") > 0,
        &|node| node.status(TIMEOUT).unwrap().readiness().is_ok(),
    ];
    for can_spare_one in questions {
        let leader = mesh.leader();
        let (asked, frozen) = (&nodes[leader], nodes[(leader + 1) % 3].pid().unwrap());
        eventually("the cell can spare a voter", || can_spare_one(asked).then_some(()));
        freeze(frozen);
        assert!(!can_spare_one(asked));
        signal(frozen, Signal::CONT);
    }
}
