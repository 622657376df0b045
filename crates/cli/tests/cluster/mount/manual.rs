//! The page on unmodified programs, run as a reader would paste it.

use super::can_mount_with;
use crate::support::{BINARY, Mesh, Process, Signal, eventually, run, signal};
use std::fs;
use std::path::Path;
use std::process::Command;

const PAGE: &str = include_str!("../../../../../docs/write/unmodified.md");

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
fn the_script_for_postgresql_removes_the_lock_file_of_a_crashed_launch() {
    let dir = tempfile::tempdir().unwrap();
    let mut start = start_postgres(dir.path(), "ls pg");
    fs::write(dir.path().join("pg/postmaster.pid"), "").unwrap();
    assert_eq!(run(&mut start).ok().stdout, "", "the empty lock file is still there");
}

/// On SIGTERM it refuses new clients, and waits for the old ones to leave.
#[test]
fn the_units_stop_gives_postgresql_a_fast_shutdown() {
    // Unlike PostgreSQL, a shell cannot catch a signal that was ignored at its start.
    const SERVER: &str = r#"exec env --default-signal=INT sh -c "
        trap 'echo smart; exit' TERM; trap 'sleep 0.2; echo fast; exit' INT
        echo up; while sleep 0.1; do :; done""#;
    let dir = tempfile::tempdir().unwrap();
    let mut server = Process::spawn(&mut start_postgres(dir.path(), SERVER));
    assert_eq!(server.read_line().unwrap(), "up");
    // The script sets its trap just after it has started the server.
    let status = format!("/proc/{}/status", server.pid());
    eventually("the script catches SIGTERM", || {
        let status = fs::read_to_string(&status).unwrap();
        let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
        (u64::from_str_radix(caught, 16).unwrap() >> (Signal::TERM.as_raw() - 1) & 1 == 1)
            .then_some(())
    });
    signal(server.pid(), Signal::TERM);
    assert_eq!(server.read_line().unwrap(), "fast", "PostgreSQL waits for its clients");
}
