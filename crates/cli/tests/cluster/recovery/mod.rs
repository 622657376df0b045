//! Recovery from a lost majority, through the operator's commands.

mod abandoned;
mod benchmark;
mod bundles;
mod copies;
mod cut_off;
mod damage;
mod disks;
mod ends;
mod floors;
mod following;
mod halts;
mod holders;
mod kept_plans;
mod late_disks;
mod late_logs;
mod links;
mod logs;
mod lost_orders;
mod marks;
mod moves;
mod one_host;
mod orders;
mod power_cuts;
mod seats;
mod signatures;
mod slow_disks;
mod spares;
mod spent_orders;
mod stores;
mod unconfirmed;
mod unwritten_founders;
mod witness;

use crate::support::{Load, Local, Mesh, Outcome, Signal, Written, freeze, run, signal};
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use std::path::{Path, PathBuf};
use tallyguard_adversary::disk::Snapshot;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_ops::cell::Cell;
use tallyguard_protocol::founding::Charter;
use tallyguard_supervisor::supervisor::FirstLaunch;

const VOLUMES: [&str; 4] = ["a", "b", "c", "d"];

fn three_nodes() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

fn load(mesh: &Mesh) -> Load {
    let load = Load::start(VOLUMES.map(|name| mesh.run_command("kv", name, &mesh.scratch(name))));
    load.progress(20);
    load
}

#[track_caller]
fn assert_kept(mesh: &Mesh, written: &[Written]) {
    for (name, written) in VOLUMES.iter().zip(written) {
        written.survives_in(mesh.kv(name, &mesh.scratch(name)));
    }
}

/// The steps of a recovery, one at a time.
impl Local {
    fn cell(&self) -> Cell {
        self.local.dir().cells().remove(0)
    }

    /// Freezes every node before it kills any, so that none reacts to another's death.
    fn cut_power(&self) {
        let nodes = self.nodes();
        for pid in nodes.iter().filter_map(|node| Pid::from_raw(node.pid()? as i32)) {
            // Its supervisor ends a recovery node once the charter has changed.
            kill_process(pid, Signal::STOP).ok();
        }
        nodes.iter().for_each(|node| node.kill());
    }

    /// The first cell's.
    fn nodes(&self) -> &[LocalNode] {
        &self.local.nodes()[..self.cell().seats.len()]
    }

    fn operator(&self, words: &str) -> Outcome {
        run(&mut self.command(&words.split(' ').collect::<Vec<_>>()))
    }

    /// What each node's host could put back later.
    fn copy_disks(&self) -> Vec<Snapshot> {
        self.nodes().iter().map(|node| Snapshot::of_dir(&node.data_dir).unwrap()).collect()
    }

    fn restore_disks(&self, copies: &[Snapshot], seats: impl IntoIterator<Item = usize>) {
        seats.into_iter().for_each(|seat| copies[seat].restore(&self.disk(seat)).unwrap());
    }

    fn cut_power_under(&self, load: Load) -> Vec<Written> {
        self.cut_power();
        load.kill()
    }

    /// Loses all that `later` writes.
    fn recover_from_old_logs<T>(&self, later: impl FnOnce() -> T) -> T {
        let pids = Vec::from_iter(self.nodes().iter().map(|node| node.pid().unwrap()));
        pids.iter().for_each(|&pid| freeze(pid));
        let old_logs = self.copy_disks();
        pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
        let outcome = later();
        self.cut_power();
        self.restore_disks(&old_logs, 0..pids.len());
        self.plan().ok();
        self.sign_and_apply();
        outcome
    }

    fn disk(&self, seat: usize) -> PathBuf {
        self.local.nodes()[seat].data_dir.clone()
    }

    fn read_logs_on(&self, seats: impl IntoIterator<Item = usize>) {
        let charter = Box::new(self.cell().charter().unwrap());
        for seat in seats {
            self.nodes()[seat].start_to(FirstLaunch::Recover(charter.clone())).unwrap();
        }
    }

    /// Starts every node to recover, and plans.
    fn plan(&self) -> Outcome {
        self.read_logs_on(0..self.nodes().len());
        run(&mut self.command(&["recover", "--cell=main", "plan", "--json"]))
    }

    /// Plans with the nodes that are running.
    fn plan_without(&self, seats: &[u16]) -> Outcome {
        self.plan_with_flags(&[], seats)
    }

    /// The same, where the other logs' marks may show that most are old.
    fn plan_despite_damage(&self, without: &[u16]) -> Outcome {
        self.plan_with_flags(&["--accept-damage"], without)
    }

    fn plan_with_flags(&self, flags: &[&str], seats: &[u16]) -> Outcome {
        let mut command =
            self.command(&["recover", "--cell=main", "plan", "--json", "--timeout=0.2"]);
        run(command.args(flags).args(seats.iter().map(|seat| format!("--without={seat}"))))
    }

    fn sign(&self, root: u8, document: &Path) -> Outcome {
        let key = self.local.keys().dir.join(format!("root-{root}.key"));
        let mut command = crate::support::tallyguard();
        run(command.args(["root", "sign", "--yes", "--key"]).arg(key).arg(document))
    }

    fn sign_plan(&self, root: u8) -> Outcome {
        self.sign(root, &self.cell().proposal_path())
    }

    fn confirm(&self, root: u8) -> Outcome {
        self.sign(root, &self.cell().confirmation_path())
    }

    /// Signs the plan and starts its identity, which nobody has confirmed.
    #[track_caller]
    fn open_inactive(&self) -> Charter {
        self.install_until(cut_off::Step::Opened)
    }

    fn apply(&self) -> Outcome {
        run(&mut self.command(&["recover", "--cell=main", "apply"]))
    }

    /// Applies a plan that these holders have signed, and has them confirm it if it needs that.
    #[track_caller]
    fn finish(&self, roots: [u8; 2]) {
        let first = self.apply();
        if first.code == Some(6) {
            roots.into_iter().for_each(|root| drop(self.confirm(root).ok()));
            self.apply().ok();
        } else {
            first.ok();
        }
    }

    #[track_caller]
    fn sign_and_apply(&self) {
        self.sign_plan(1).ok();
        self.sign_plan(3).ok();
        self.finish([1, 3]);
    }
}

/// The seat that starts a successor. It has the best log, so chance decides which one it is.
fn starting_seat(Charter { body, .. }: &Charter) -> usize {
    body.founders.iter().find(|it| it.member == body.bootstrap_node).unwrap().seat.into()
}

fn missing_seats(planned: &Outcome) -> Vec<Value> {
    let plan = planned.json();
    plan["plan"]["missing"].as_array().unwrap().iter().map(|voter| voter["seat"].clone()).collect()
}
