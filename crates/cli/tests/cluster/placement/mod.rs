//! Three cells: spreading volumes over them, retiring one, rolling a release over them, and working
//! beside one that is dead.

mod dead_cells;
mod draining;
mod giving_up;
mod late_changes;
mod pending_floors;
mod retiring;
mod rolling;

use crate::support::{BINARY, Load, Local, Outcome, Program, Written, eventually, run, tallyguard};
use serde_json::{Value, json};
use std::process::Command;
use tallyguard_dev::{CellPlan, LocalNode};

/// They are called `main`, `cell1` and `cell2`.
struct ThreeCells(Local);

impl ThreeCells {
    fn start() -> Self {
        let cells = Self(Local::start(|options| {
            options.cells = vec![CellPlan::new(3, 0); 3];
            options.gateways = 1;
        }));
        cells.await_live([0, 0, 0]);
        cells
    }

    /// It is for the mesh directory, unless the words name a copy.
    fn command(&self, words: &str) -> Command {
        let mut command = tallyguard();
        command.env("TALLYGUARD_MESH", &self.0.dir).current_dir(self.0.scratch("."));
        command.args(words.split_whitespace());
        command
    }

    fn run(&self, words: &str) -> Outcome {
        run(&mut self.command(words))
    }

    /// Signs `kv` for these volumes.
    fn sign(&self, volumes: &[impl AsRef<str>], flags: &str) -> Outcome {
        let list = String::from_iter(volumes.iter().map(|it| format!("{}\n", it.as_ref())));
        std::fs::write(self.0.scratch("volumes.txt"), list).unwrap();
        let words = "manifest program --name kv --volumes volumes.txt --out manifests";
        let version =
            if flags.contains("--security-version") { "" } else { "--security-version 1" };
        let mut sign = self.command(&format!("{words} {version} {flags}"));
        run(sign.args(["--image", BINARY, "--", "enclave", "kv"]))
    }

    /// Creates `count` volumes in `cell`, whose names are `stem` and a number.
    #[track_caller]
    fn create(&self, stem: &str, count: usize, cell: &str) -> Vec<String> {
        let names = Vec::from_iter((0..count).map(|number| format!("{stem}{number}")));
        self.sign(&names, &format!("--new --cell {cell}")).ok();
        // In a local mesh, they would get their records only at their first boots.
        self.run("order set-program kv --volumes volumes.txt --yes").ok();
        names
    }

    fn kv(&self, volume: &str) -> Command {
        self.command(&format!(
            "run kv --manifest manifests/{volume}.manifest --disk {volume} --timeout 100"
        ))
    }

    fn load(&self, volumes: &[String]) -> Load {
        Load::start(volumes.iter().map(|volume| self.kv(volume)))
    }

    #[track_caller]
    fn assert_kept(&self, volumes: &[String], written: &[Written]) {
        for (volume, written) in volumes.iter().zip(written) {
            written.survives_in(Program::start(&mut self.kv(volume)));
        }
    }

    fn nodes(&self, cell: usize) -> impl Iterator<Item = &LocalNode> {
        self.0.local.nodes().iter().filter(move |node| node.cell == cell)
    }

    fn of_cells(&self, field: &str) -> Value {
        self.0.status()["cells"].as_array().unwrap().iter().map(|it| it[field].clone()).collect()
    }

    /// Any member gives `status` its count, and one may lag.
    #[track_caller]
    fn await_live<const N: usize>(&self, counts: [u64; N]) {
        let shows = || (self.of_cells("live_volumes") == json!(counts[..])).then_some(());
        eventually(&format!("the cells have {counts:?} live volumes"), shows);
    }

    #[track_caller]
    fn cell_of(&self, volume: &str) -> Value {
        self.run(&format!("volume inspect {volume} --json")).ok().json()["cell"].take()
    }
}
