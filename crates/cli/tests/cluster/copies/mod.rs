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
mod spares;
mod spills;
mod surveys;
mod takeovers;

use crate::support::{Local, Mesh, Program, eventually, run};
use serde_json::Value;
use std::process::Command;
use tallyguard_dev::CellPlan;
use tallyguard_ops::MeshDir;
use tallyguard_ops::stores::counting::registered_with_copies;
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::plan::StorePlan;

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
        let fits = report["zones"] == copies
            && (report["copies"] == copies || copies == 3 && all_homes_hold(mesh, &report));
        fits.then_some(report)
    })
}

/// The homes are those of the group that was counted, which may not be the one that was last signed.
fn all_homes_hold(mesh: &Mesh, report: &Value) -> bool {
    let (dir, plan) = (MeshDir::open(&mesh.dir).unwrap(), StorePlan::read(&mesh.dir).unwrap());
    let volume = registered_with_copies(&dir, report["volume"].as_str().unwrap()).unwrap();
    let group = plan.group(serde_json::from_value(report["group"].clone()).unwrap()).unwrap();
    let hosts = StoreHosts::of(&dir).unwrap();
    group.homes(volume.id()).into_iter().all(|home| holds(report, &hosts.name_of(home)))
}

/// Takes a report of `volume copies`, which must list that host.
#[track_caller]
fn store_in<'a>(report: &'a Value, host: &str) -> &'a Value {
    report["stores"].as_array().unwrap().iter().find(|it| it["machine"] == host).unwrap()
}

#[track_caller]
fn holds(report: &Value, host: &str) -> bool {
    store_in(report, host)["holds"] == true
}

/// Kills the host's store for good, and deletes its disk.
pub fn destroy_host(mesh: &Local, host: usize) {
    let host = &mesh.local.hosts()[host];
    host.kill();
    std::fs::remove_dir_all(&host.data_dir).unwrap();
}
