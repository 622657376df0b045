//! Writes that are cut short, and Redis on a log that ends in the middle of a transaction.

use super::manual::writing_of_start_redis;
use super::{HeldPort, can_mount_with, shell_on};
use crate::support::{Dev, Program, Signal, eventually, freeze, run, signal};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

const TOOLS: [&str; 3] = ["redis-server", "redis-check-aof", "redis-cli"];

fn launch(mesh: &Dev, program: &str, args: &[&str]) -> (Program, HeldPort) {
    let port = HeldPort::new();
    let mut command = mesh.run_command(program, "files", &mesh.scratch("disk"));
    command.args(["--mount", "/data", "--timeout", "120", "--publish", &port.number()]);
    command.args(TOOLS.map(|tool| format!("--file=/usr/bin/{tool}")));
    command.args(["--", "--port", &port.number()]).args(args);
    let launch = Program::start(&mut command).booted();
    eventually("Redis has loaded its files", || ask(&port, "ping").contains("PONG").then_some(()));
    (launch, port)
}

fn ask(port: &HeldPort, requests: &str) -> String {
    let script = format!("echo '{requests}' | redis-cli -p {}", port.number());
    run(Command::new("sh").args(["-c", &script])).stdout
}

/// Launches `program`, has it answer each line of `requests`, and kills it.
fn answers(mesh: &Dev, program: &str, args: &[&str], requests: &str) -> String {
    let (mut launch, port) = launch(mesh, program, args);
    let answers = ask(&port, requests);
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

/// The log that a rewrite begins is not opened to append, so the kernel splits even a short write to it.
#[test]
fn redis_by_itself_keeps_its_writes_though_the_host_saves_only_the_first_piece_of_one() {
    if !can_mount_with(&TOOLS) {
        return;
    }
    let args = ["--appendonly", "yes", "--appendfsync", "always", "--save", ""];
    for (is_rewritten, length) in [(false, 3_000_000), (true, 6000)] {
        let mesh = Dev::start(&["--nodes=3"]);
        let (mut launch, port) = launch(&mesh, "redis-server", &args);
        if is_rewritten {
            ask(&port, "bgrewriteaof");
            let is_done = || ask(&port, "info persistence").contains("aof_rewrite_in_progress:0");
            eventually("the rewrite has ended", || is_done().then_some(()));
        }
        // The file server then holds the next piece until its ack.
        ask(&port, &"set attempts 1\n".repeat(4));
        let mut client = TcpStream::connect(port.address).unwrap();
        let value = format!("*3\r\n$3\r\nset\r\n$4\r\nlong\r\n${length}\r\n{}", "x".repeat(length));
        client.write_all(format!("multi\r\nincr half\r\n{value}\r\n").as_bytes()).unwrap();
        client.read_exact(&mut [0; "+OK\r\n+QUEUED\r\n+QUEUED\r\n".len()]).unwrap();

        let nodes = [0, 1, 2].map(|node| mesh.node_pid(node));
        nodes.into_iter().for_each(freeze);
        client.write_all(b"exec\r\n").unwrap();
        sleep(Duration::from_millis(200));
        freeze(launch.pid());
        nodes.into_iter().for_each(|node| signal(node, Signal::CONT));
        sleep(Duration::from_millis(500));
        signal(launch.pid(), Signal::KILL);
        launch.finish();

        assert_eq!(answers(&mesh, "redis-server", &args, "incr attempts"), "2\n");
        let last = answers(&mesh, "redis-server", &args, "get attempts\nexists half long");
        assert!(["2\n0\n", "2\n2\n"].contains(&&*last), "{last}");
    }
}

#[test]
fn a_write_that_has_returned_short_keeps_its_part() {
    if !can_mount_with(&["perl"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let shell = |script: &str| {
        run(&mut shell_on(&mesh, &mesh.scratch("disk"), &["perl", "stat"], script)).ok().stderr
    };
    // One meets the limit on a file's size. The other meets a page that cannot be read, and is synced.
    let (map, protect, write, sync) =
        (libc::SYS_mmap, libc::SYS_mprotect, libc::SYS_write, libc::SYS_fsync);
    let (access, kind) = (libc::PROT_READ, libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_POPULATE);
    shell(&format!(
        r#"perl -e 'open F, ">faulted"; $at = syscall {map}, 0, 3 << 20, {access}, {kind}, -1, 0;
            syscall {protect}, $at + (2 << 20), 1 << 20, 0;
            syscall {write}, fileno F, $at, 3 << 20; syscall {sync}, fileno F'
        ulimit -f 2048; perl -e 'open F, ">limited"; syswrite F, "x" x 3e6'"#
    ));
    let sizes = shell("stat -c '%n %s' faulted limited");
    assert!(sizes.contains("faulted 2097152\nlimited 2097152\n"), "{sizes}");
}
