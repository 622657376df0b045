//! A whole mesh that a release stored, with its programs' disks and their answers.

use crate::support::{Mesh, Process, Program, eventually, run};
use serde_json::{Value, json};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::process::Command;
use tallyguard_node_core::LEVEL;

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

    /// Recovers every cell, and waits until each has risen to today's level.
    pub fn recover(&self) -> Process {
        let dev = Process::spawn(&mut self.0.dev_command(&["--recover"])).expect_ready();
        eventually("the cells raise their level", || {
            let cells = self.0.healthy()["cells"].take();
            cells.as_array().unwrap().iter().all(|it| it["view"]["level"] == LEVEL).then_some(())
        });
        dev
    }

    /// Each release's mesh has these volumes, with the same story.
    pub fn assert_key_value_volumes_are_whole(&self, last_note: &str) {
        for (volume, value, cell) in [
            ("notes", last_note, "main"),
            ("early", "last", "main"),
            ("moved", "last", "second"),
            ("returned", "last", "main"),
        ] {
            let mut kv = self.boot("kv", volume);
            assert_eq!(kv.get("a").as_deref(), Some(value), "{volume}");
            kv.put("a", "upgraded");
            let found = run(&mut self.operator(&format!("volume inspect {volume}"))).ok().stdout;
            assert!(found.contains(&format!("is live in cell {cell}")), "{found}");
        }
        self.launch("kv", "retired", "disks").refused("destroyed", 5);
    }

    pub fn assert_limiter_and_vault_are_whole(&self) {
        let mut limiter = self.boot("limiter", "pins");
        let mut guess =
            |account, pin| limiter.call(json!({"op": "guess", "account": account, "pin": pin}));
        assert_eq!(guess("a", "1234")["verdict"], "locked");
        assert_eq!(guess("b", "0")["remaining"], 1);
        assert_eq!(guess("b", "5678")["secret"], "t");

        let mut vault = self.boot("vault", "keys");
        assert_eq!(vault.call(json!({"op": "describe", "key": "kept"})), self.answers("keys")[1]);
        let mut sign =
            |key| vault.call(json!({"op": "sign", "key": key, "message": "m"}))["ok"].clone();
        assert_eq!([sign("kept"), sign("deleted")], [true, false]);
    }
}

/// The stored machines' keys name their platforms' sockets, so only one copy can run at a time.
pub fn take_machines(release: &str) -> UnixListener {
    let name =
        SocketAddr::from_abstract_name(format!("tallyguard/test/release-{release}")).unwrap();
    eventually("no other test runs these machines", || UnixListener::bind_addr(&name).ok())
}
