//! Writes that are cut short, and Redis on a log that ends in the middle of a transaction.

use super::manual::writing_of_start_redis;
use super::{HeldPort, can_mount_with, compiled, launch_of, shell_on};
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

const BARE_REDIS: [&str; 6] = ["--appendonly", "yes", "--appendfsync", "always", "--save", ""];

/// A mesh whose volume has the first piece of Redis's last write, though Redis was killed before it could send
/// another. None if the pauses were too short for that.
fn after_a_cut(is_rewritten: bool, length: usize, pause: Duration) -> Option<Dev> {
    let mesh = Dev::start(&["--nodes=3"]);
    let (mut launch, port) = launch(&mesh, "redis-server", &BARE_REDIS);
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
    sleep(pause);
    freeze(launch.pid());
    nodes.into_iter().for_each(|node| signal(node, Signal::CONT));
    sleep(2 * pause);
    signal(launch.pid(), Signal::KILL);
    launch.finish();

    let end = "tail --quiet --bytes=40 appendonlydir/*.incr.aof";
    let end = run(&mut shell_on(&mesh, &mesh.scratch("disk"), &["tail"], end)).ok().stderr;
    end.contains("xxxxxxxxxx").then_some(mesh)
}

/// The log that a rewrite begins is not opened to append.
#[test]
fn redis_by_itself_keeps_its_writes_though_it_is_killed_after_a_piece_of_one() {
    if !can_mount_with(&TOOLS) {
        return;
    }
    let last =
        [(false, 3_000_000), (true, 6000), (true, 15_000_000)].map(|(is_rewritten, length)| {
            let pauses = [250, 500, 1000, 2000, 4000].map(Duration::from_millis);
            let mesh =
                pauses.into_iter().find_map(|pause| after_a_cut(is_rewritten, length, pause));
            let mesh = mesh.expect("no piece was saved");
            assert_eq!(answers(&mesh, "redis-server", &BARE_REDIS, "incr attempts"), "2\n");
            answers(&mesh, "redis-server", &BARE_REDIS, "get attempts\nexists half long")
        });
    assert_eq!(last, ["2\n2\n"; 3], "Redis has lost a write");
}

#[test]
fn the_part_that_a_killed_writer_has_left_is_still_there_at_the_next_launch() {
    if !can_mount_with(&["perl"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let size_after = |script: &str| {
        let script = format!("{script}; stat -c 'size=%s=' spool");
        let mut shell = shell_on(&mesh, &mesh.scratch("disk"), &["perl", "stat"], &script);
        let said = run(&mut shell).ok().stderr;
        let size = said.rsplit_once("size=").and_then(|it| it.1.split_once('='));
        size.expect(&said).0.parse::<u64>().unwrap()
    };
    let shown = size_after(
        r#"perl -e 'open F, ">>spool"; open R, "spool"; $child = fork or exit !syswrite F, "x" x 3e8;
            select undef, undef, undef, 0.001 until -s F > 2e6; kill 9, $child; wait'"#,
    );
    assert!((2_000_000..300_000_000).contains(&shown), "the write was not cut: {shown}");
    assert_eq!(size_after(":"), shown);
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

/// The file server fetches such a write from the program's memory, and must not make it longer than the kernel does.
#[test]
fn the_programs_own_long_writes_leave_just_what_they_report() {
    if !can_mount_with(&["perl"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let shell = |script: &str| {
        run(&mut shell_on(&mesh, &mesh.scratch("disk"), &["perl", "stat"], script)).ok().stderr
    };
    let (map, protect, write) = (libc::SYS_mmap, libc::SYS_mprotect, libc::SYS_write);
    let (access, kind) = (libc::PROT_READ, libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_POPULATE);
    let said = shell(&format!(
        r#"ulimit -f 20480; exec perl -e '$SIG{{XFSZ}} = "IGNORE"; $| = 1;
            open F, ">faulted"; $at = syscall {map}, 0, 3 << 20, {access}, {kind}, -1, 0;
            syscall {protect}, $at + (2 << 20), 1 << 20, 0;
            print syscall({write}, fileno F, $at, 3 << 20), ",";
            open F, ">limited"; print syswrite(F, "x" x 9e6), "," for 1..3;
            open F, ">over"; syswrite F, "a" x 17e6; sysseek F, 5, 0; syswrite F, "b" x 5e6'"#
    ));
    assert!(said.contains("-1,9000000,9000000,2971520,"), "{said}");
    let found = shell(
        r#"stat -c '%n %s' faulted limited
        perl -e 'open F, "over"; print "same" if <F> eq "a" x 5 . "b" x 5e6 . "a" x (12e6 - 5)'"#,
    );
    assert!(found.contains("faulted 0\nlimited 20971520\nsame"), "{found}");
}

#[test]
fn limit_redis_by_itself_loses_the_writes_after_a_torn_transaction() {
    let redis_7_0 = "$(redis-server --version | grep -q v=7.0 && echo redis-server)";
    if !can_mount_with(&[&TOOLS[..], &[&format!("\"{redis_7_0}\"")]].concat()) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    assert_eq!(after_a_torn_transaction(&mesh, "redis-server", &BARE_REDIS), "1\n0\n");
}

/// The program keeps a byte of a mapped page changing, so the kernel writes that page back around each write.
#[test]
fn a_mapped_page_does_not_undo_a_write_through_another_descriptor() {
    if !can_mount_with(&["cc"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let said = run(&mut launch_of(&mesh, &compiled(&mesh, MAP_AND_WRITE, &[]), "-")).ok().stderr;
    assert!(said.contains("undone: 0 of 3000"), "{said}");
}

const MAP_AND_WRITE: &str = r#"
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile int *page;
static void *count(void *unused) { for (;;) page[0]++; }
int main(void) {
    int both = open("file", O_RDWR | O_CREAT, 0600), only = open("file", O_WRONLY), undone = 0;
    if (ftruncate(both, 4096)) return 1;
    page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, both, 0);
    pthread_t other;
    pthread_create(&other, 0, count, 0);
    for (int turn = 1; turn <= 3000; turn++) {
        if (pwrite(only, &turn, sizeof turn, 400) != sizeof turn) return 1;
        undone += page[100] != turn;
    }
    printf("undone: %d of 3000\n", undone);
}
"#;
