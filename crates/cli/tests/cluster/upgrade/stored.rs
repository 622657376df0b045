//! A whole mesh that a release stored, with its programs' disks and their answers.

use crate::support::{Mesh, Program, eventually, run};
use serde_json::Value;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::process::Command;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/upgrade");

pub struct Stored(pub Mesh);

impl Stored {
    pub fn unpack(release: &str) -> Self {
        let mesh = Mesh::empty();
        let archive = format!("{FIXTURES}/release-{release}/stored.tar.gz");
        run(Command::new("tar").args(["-xzf", &archive]).current_dir(mesh.scratch(""))).ok();
        Self(mesh)
    }

    pub fn operator(&self, words: &str) -> Command {
        self.0.command(&words.split(' ').collect::<Vec<_>>())
    }

    /// `shelf` is `disks` for the volume's latest files, or `old` for a snapshot.
    pub fn launch(&self, program: &str, volume: &str, shelf: &str) -> Program {
        let mut command = self.0.run_command(program, volume, &self.0.scratch(shelf).join(volume));
        Program::start(command.args(["--timeout", "60"]))
    }

    /// What the release answered on this volume.
    pub fn answers(&self, volume: &str) -> Vec<Value> {
        let lines = std::fs::read_to_string(self.0.scratch("answers").join(volume)).unwrap();
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn last_counter(&self, volume: &str) -> u64 {
        self.answers(volume).iter().filter_map(|answer| answer["counter"].as_u64()).max().unwrap()
    }

    /// Asserts that the snapshot is refused, and that the latest files boot on a new counter.
    #[track_caller]
    pub fn boot(&self, program: &str, volume: &str) -> Program {
        self.launch(program, volume, "old").refused("stale", 5);
        let booted = self.launch(program, volume, "disks").booted();
        assert!(booted.boot["counter"].as_u64().unwrap() > self.last_counter(volume));
        booted
    }
}

/// The stored machines' keys name their platforms' sockets, so only one copy can run at a time.
pub fn take_machines(release: &str) -> UnixListener {
    let name =
        SocketAddr::from_abstract_name(format!("tallyguard/test/release-{release}")).unwrap();
    eventually("no other test runs these machines", || UnixListener::bind_addr(&name).ok())
}
