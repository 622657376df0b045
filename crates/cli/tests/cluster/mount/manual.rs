//! The page on unmodified programs, run as a reader would paste it.

use super::can_mount_with;
use crate::support::{BINARY, Mesh, Process, Signal, run, signal};
use std::fs;
use std::path::Path;
use std::process::Command;

const PAGE: &str = include_str!("../../../../../docs/write/unmodified.md");
const UNITS: [&str; 2] = [
    include_str!("../../../../../deploy/systemd/tallyguard-program@.service"),
    include_str!("../../../../../deploy/systemd/tallyguard-standby@.service"),
];

fn blocks(heading: &str, language: &str) -> String {
    let section = PAGE.split("\n## ").find(|it| it.lines().next() == Some(heading)).unwrap();
    let opening = format!("\n```{language}\n");
    let block = |rest: &str| format!("{}\n", rest.split_once("\n```").unwrap().0);
    section.split(&opening).skip(1).map(block).collect()
}

/// The commands that write `start-redis`.
pub fn writing_of_start_redis() -> String {
    let commands = blocks("Redis", "sh");
    commands[..commands.find("redis() {").unwrap()].into()
}

/// In namespaces of its own, the page's ports are free, and nothing outlives it.
fn rehearse(heading: &str, programs: &[&str]) {
    if !can_mount_with(&[programs, &["ip"]].concat()) {
        return;
    }
    let (scratch, mut shell) = (Mesh::empty(), tallyguard_platform::tied_command("timeout"));
    let mesh = blocks("Start a mesh", "sh");
    let script = ["ip link set lo up\n", &mesh, &writing_of_start_redis(), &blocks(heading, "sh")];
    // A crowded machine may take long to stop a program.
    let script = script.concat().replace("tallyguard run ", "tallyguard run --stop-timeout 120 ");
    let path = format!(
        "{}:{}",
        Path::new(BINARY).with_file_name("").display(),
        std::env::var("PATH").unwrap()
    );
    shell.args([
        "--signal=KILL",
        "500",
        "unshare",
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
    ]);
    shell.args(["bash", "-ec", &script]).current_dir(scratch.scratch(""));
    shell
        .env("PATH", path)
        .env("TALLYGUARD_TIMEOUT", "120")
        .env("GOCACHE", scratch.scratch("cache"));
    let outcome = run(&mut shell).ok();
    assert_eq!(outcome.stdout, blocks(heading, "text"), "{}", outcome.stderr);
}

#[test]
fn redis() {
    rehearse("Redis", &["redis-server", "redis-cli"]);
}

#[test]
fn postgresql() {
    rehearse("PostgreSQL", &["psql", "$(pg_config --bindir)/initdb"]);
}

#[test]
fn go() {
    rehearse("A service in Go", &["go", "curl"]);
}

#[test]
fn node() {
    rehearse("A service in Node", &["node", "curl"]);
}

#[test]
fn production() {
    rehearse("In production", &["redis-server", "redis-cli", "openssl"]);
}

#[test]
fn every_heading_with_commands_is_rehearsed() {
    for section in PAGE.split("\n## ").filter(|it| it.contains("\n```sh\n")) {
        let heading = format!("{:?}", section.lines().next().unwrap());
        assert!(include_str!("manual.rs").contains(&heading), "{heading}");
    }
}

/// The page's `start-postgres` in `dir`, on an existing database. The script `server` plays PostgreSQL.
fn start_postgres(dir: &Path, server: &str) -> Command {
    let commands = blocks("PostgreSQL", "sh");
    let writing = &commands[..commands.find("bin=").unwrap()];
    let setup = format!("{writing} mkdir pg; echo \"$0\" > postgres; chmod +x postgres");
    run(Command::new("sh").args(["-ec", &setup, &format!("#!/bin/sh\n{server}")]).current_dir(dir))
        .ok();
    let mut start = tallyguard_platform::tied_command(dir.join("start-postgres"));
    start.current_dir(dir).env("PATH", format!("{}:/usr/bin:/bin", dir.display()));
    start
}

/// PostgreSQL refuses to start beside an empty one.
#[test]
#[should_panic = "the empty lock file is still there"]
fn known_issue_the_script_for_postgresql_removes_the_lock_file_of_a_crashed_launch() {
    let dir = tempfile::tempdir().unwrap();
    let mut start = start_postgres(dir.path(), "ls pg");
    fs::write(dir.path().join("pg/postmaster.pid"), "").unwrap();
    assert_eq!(run(&mut start).ok().stdout, "", "the empty lock file is still there");
}

/// On SIGTERM it refuses new clients, and waits for the old ones to leave.
#[test]
#[should_panic = "PostgreSQL waits for its clients"]
fn known_issue_the_units_stop_gives_postgresql_a_fast_shutdown() {
    const SERVER: &str = "trap 'echo smart; exit' TERM; trap 'echo fast; exit' INT
        echo up; while sleep 0.1; do :; done";
    let dir = tempfile::tempdir().unwrap();
    let mut server = Process::spawn(&mut start_postgres(dir.path(), SERVER));
    assert_eq!(server.read_line().unwrap(), "up");
    let sends_int = UNITS.iter().all(|unit| unit.contains("\nKillSignal=SIGINT\n"));
    signal(server.pid(), if sends_int { Signal::INT } else { Signal::TERM });
    assert_eq!(server.read_line().unwrap(), "fast", "PostgreSQL waits for its clients");
}
