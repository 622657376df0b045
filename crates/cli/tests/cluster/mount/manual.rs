//! The page on unmodified programs, run as a reader would paste it.

use super::can_mount_with;
use crate::support::{BINARY, Mesh, run};
use std::path::Path;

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
