//! Volumes with three copies, on real stores.

mod attacks;
mod cells;
mod clients;
mod crowds;
pub mod groups;
mod healing;
mod losses;
mod manual;
pub mod mending;
mod revoked;
pub mod signing;
mod space;
mod spills;
mod surveys;
mod takeovers;

use crate::support::{Local, Mesh, Program, eventually, run};
use serde_json::Value;
use std::process::Command;
use tallyguard_dev::CellPlan;

/// Three nodes, and hosts whose stores a test can kill for good.
pub fn with_hosts(hosts: usize) -> Local {
    Local::start(|options| (options.cells, options.hosts) = (vec![CellPlan::new(3, 0)], hosts))
}

/// `run PROGRAM --copies 3` on `host-HOST`.
pub fn on_host(mesh: &Mesh, program: &str, volume: &str, host: usize) -> Command {
    let machine = format!("host-{host}");
    let mut command = mesh.command(&["run", program, "--volume", volume, "--copies", "3"]);
    command.args(["--machine", &machine]).env("TALLYGUARD_TIMEOUT", "60");
    command
}

#[track_caller]
pub fn kv_on(mesh: &Mesh, volume: &str, host: usize) -> Program {
    Program::start(&mut on_host(mesh, "kv", volume, host)).booted()
}

/// Waits for copies in so many zones, and returns what `volume copies` then said.
#[track_caller]
pub fn await_copies(mesh: &Mesh, volume: &str, copies: u64) -> Value {
    eventually(&format!("{volume} has {copies} copies"), || {
        let report = run(&mut mesh.command(&["volume", "copies", volume, "--json"])).ok().json();
        // On a crowded machine a home can be late, and its spare then keeps a further copy.
        Some(report).filter(|it| it["zones"] == copies && (copies == 3 || it["copies"] == copies))
    })
}

/// Kills the host's store for good, and deletes its disk.
pub fn destroy_host(mesh: &Local, host: usize) {
    let host = &mesh.local.hosts()[host];
    host.kill();
    std::fs::remove_dir_all(&host.data_dir).unwrap();
}
