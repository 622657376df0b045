//! Redis on a log that a crash has cut in the middle of a transaction.

use super::manual::writing_of_start_redis;
use super::{HeldPort, can_mount_with, shell_on};
use crate::support::{Dev, Program, Signal, eventually, run, signal};
use std::process::Command;

const TOOLS: [&str; 3] = ["redis-server", "redis-check-aof", "redis-cli"];

/// Launches `program`, has it answer each line of `requests`, and kills it.
fn answers(mesh: &Dev, program: &str, args: &[&str], requests: &str) -> String {
    let port = HeldPort::new();
    let mut command = mesh.run_command(program, "files", &mesh.scratch("disk"));
    command.args(["--mount", "/data", "--timeout", "120", "--publish", &port.number()]);
    command.args(TOOLS.map(|tool| format!("--file=/usr/bin/{tool}")));
    command.args(["--", "--port", &port.number()]).args(args);
    let mut launch = Program::start(&mut command).booted();
    let ask = |requests: &str| {
        let script = format!("echo '{requests}' | redis-cli -p {}", port.number());
        run(Command::new("sh").args(["-c", &script])).stdout
    };
    eventually("Redis has loaded its files", || ask("ping").contains("PONG").then_some(()));
    let answers = ask(requests);
    signal(launch.pid(), Signal::KILL);
    launch.finish();
    answers
}

/// The attempts, and whether any of the transaction shows, at the second launch after the cut.
fn after_a_torn_transaction(mesh: &Dev, program: &str, args: &[&str]) -> String {
    answers(mesh, program, args, "set attempts 1\nmulti\nincr half\nincr other-half\nexec");
    let cut = "truncate --size=-20 appendonlydir/*.incr.aof";
    run(&mut shell_on(mesh, &mesh.scratch("disk"), &["truncate"], cut)).ok();
    assert_eq!(answers(mesh, program, args, "incr attempts\nexists half"), "2\n0\n");
    answers(mesh, program, args, "get attempts\nexists half")
}

#[test]
fn the_guides_redis_keeps_the_writes_after_a_torn_transaction() {
    if !can_mount_with(&TOOLS) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    run(Command::new("bash")
        .args(["-ec", &writing_of_start_redis()])
        .current_dir(mesh.scratch("")))
    .ok();
    let script = mesh.scratch("start-redis");
    assert_eq!(after_a_torn_transaction(&mesh, script.to_str().unwrap(), &[]), "2\n0\n");
}

#[test]
fn limit_redis_by_itself_loses_the_writes_after_a_torn_transaction() {
    let redis_7_0 = "$(redis-server --version | grep -q v=7.0 && echo redis-server)";
    if !can_mount_with(&[&TOOLS[..], &[&format!("\"{redis_7_0}\"")]].concat()) {
        return;
    }
    let args = ["--appendonly", "yes", "--appendfsync", "always", "--save", ""];
    let mesh = Dev::start(&["--nodes=3"]);
    assert_eq!(after_a_torn_transaction(&mesh, "redis-server", &args), "1\n0\n");
}
