//! Meshes to test against: the `dev` command, or its library for more control over the nodes.

use super::{BINARY, Process, Program, Signal, Slot, eventually, run, signal, tallyguard};
use serde_json::Value;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use tallyguard_adversary::test_node;
use tallyguard_dev::{CellPlan, LocalMesh, LocalNode, LocalOptions};
use tempfile::TempDir;

/// A scratch directory with a mesh directory inside, and the commands that users aim at it.
pub struct Mesh {
    pub dir: PathBuf,
    scratch: TempDir,
    _slot: Arc<Slot>,
}

/// The nodes' logs go with the directory, and a rare failure cannot be explained without them.
impl Drop for Mesh {
    fn drop(&mut self) {
        const LAST_LINES: usize = 40;
        if !std::thread::panicking() {
            return;
        }
        for seat in std::fs::read_dir(self.dir.join("nodes")).into_iter().flatten().flatten() {
            let log = std::fs::read_to_string(seat.path().join("node.log")).unwrap_or_default();
            eprintln!("== The end of the log of {}", seat.file_name().display());
            let skipped = log.lines().count().saturating_sub(LAST_LINES);
            log.lines().skip(skipped).for_each(|line| eprintln!("{line}"));
        }
    }
}

impl Mesh {
    /// A new directory with what the manual says to give to clients.
    pub fn copy_for_a_client(&self, name: &str) -> PathBuf {
        let dir = self.scratch(name);
        std::fs::create_dir(&dir).unwrap();
        run(Command::new("cp")
            .args(["-r", "authority.json", "floors"])
            .arg(&dir)
            .current_dir(&self.dir))
        .ok();
        dir
    }

    /// Nothing runs in it yet.
    pub fn empty() -> Self {
        let (_slot, scratch) = (Slot::take(), tempfile::tempdir().unwrap());
        Self { dir: scratch.path().join("mesh"), scratch, _slot }
    }

    /// A path beside the mesh directory, such as for a volume's disk.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Copies the mesh directory to the scratch path `name`. It leaves out the nodes' and stores' files,
    /// which come and go while they run.
    #[track_caller]
    pub fn copy_to(&self, name: &str) {
        let entries = std::fs::read_dir(&self.dir).unwrap().map(|entry| entry.unwrap().path());
        let entries = entries.filter(|path| !path.ends_with("nodes") && !path.ends_with("hosts"));
        std::fs::create_dir_all(self.scratch(name)).unwrap();
        run(Command::new("cp").arg("-r").args(entries).arg(self.scratch(name))).ok();
    }

    /// `tallyguard ARGS --mesh DIR`, run in the scratch directory.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = tallyguard();
        command.args(args).arg("--mesh").arg(&self.dir).current_dir(self.scratch.path());
        command
    }

    pub fn dev_command(&self, flags: &[&str]) -> Command {
        let mut command = tallyguard();
        command.args(["dev", "--dir"]).arg(&self.dir).args(flags);
        command
    }

    pub fn run_command(&self, program: &str, volume: &str, disk: &Path) -> Command {
        let mut command = self.command(&["run", program, "--volume", volume]);
        command.arg("--disk").arg(disk);
        command
    }

    /// Launches `kv`. Check its boot with [`Program::booted`] or [`Program::refused`].
    #[track_caller]
    pub fn kv(&self, volume: &str, disk: &Path) -> Program {
        Program::start(self.run_command("kv", volume, disk).args(["--timeout", "60"]))
    }

    pub fn status(&self) -> Value {
        run(&mut self.command(&["status", "--json"])).ok().json()
    }

    /// Waits until `status` shows what `wanted` looks for.
    #[track_caller]
    pub fn status_when(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || Some(self.status()).filter(&wanted))
    }

    #[track_caller]
    pub fn healthy(&self) -> Value {
        self.status_when("the mesh is healthy", |status| status["healthy"] == true)
    }

    /// The index of the first leader in `status`'s nodes.
    #[track_caller]
    pub fn leader(&self) -> usize {
        eventually("a node leads", || {
            self.status()["nodes"].as_array()?.iter().position(|node| node["leader"] == true)
        })
    }

    #[track_caller]
    pub fn node_pid(&self, index: usize) -> u32 {
        eventually("the node runs", || self.status()["nodes"][index]["pid"].as_u64()) as u32
    }
}

/// A running `tallyguard dev`.
pub struct Dev {
    pub process: Process,
    mesh: Mesh,
}

impl Dev {
    #[track_caller]
    pub fn start(flags: &[&str]) -> Self {
        let mesh = Mesh::empty();
        Self { process: Process::spawn(&mut mesh.dev_command(flags)).expect_ready(), mesh }
    }

    pub fn stop(&mut self) {
        signal(self.process.pid(), Signal::TERM);
        assert_eq!(self.process.finish(), Some(0));
    }

    /// Starts a stopped mesh again with `--recover`.
    #[track_caller]
    pub fn recover(&mut self) {
        self.process = Process::spawn(&mut self.dev_command(&["--recover"])).expect_ready();
    }
}

/// A [`LocalMesh`] in this process.
pub struct Local {
    pub local: LocalMesh,
    mesh: Mesh,
}

impl Local {
    #[track_caller]
    pub fn start(adjust: impl FnOnce(&mut LocalOptions)) -> Self {
        let mesh = Mesh::empty();
        let mut options = LocalOptions::new(&mesh.dir, BINARY);
        adjust(&mut options);
        Self { local: LocalMesh::found(options).unwrap(), mesh }
    }

    /// With test nodes, for [`delay_syncs`].
    #[track_caller]
    pub fn with_slowable_disks(voters: u8) -> Self {
        Self::start(|options| {
            options.cells = vec![CellPlan::new(voters, 0)];
            options.node = test_node::image(BINARY);
        })
    }

    /// Cuts the power, and keeps the directory.
    pub fn stop(self) -> Mesh {
        self.mesh
    }
}

/// Makes each sync of the node's current launch take that much longer.
#[track_caller]
pub fn delay_syncs(node: &LocalNode, milliseconds: u64) {
    let delay = std::time::Duration::from_millis(milliseconds);
    test_node::delay_syncs(&node.process().unwrap(), delay).unwrap();
}

impl Deref for Dev {
    type Target = Mesh;

    fn deref(&self) -> &Mesh {
        &self.mesh
    }
}

impl Deref for Local {
    type Target = Mesh;

    fn deref(&self) -> &Mesh {
        &self.mesh
    }
}
