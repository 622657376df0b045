//! An identity that is abandoned has taken no part in a move, on either side.

use crate::support::{BINARY, Local, Program, Signal, TIMEOUT, eventually, run, signal};
use serde_json::json;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::order::SignedOrder;

pub(super) const OTHER: &str = "cell1";

pub(super) fn two_cells() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2])
}

impl Local {
    pub(super) fn sign_volume(&self, flags: &[&str]) {
        self.try_sign_volume(flags).ok();
    }

    pub(super) fn try_sign_volume(&self, flags: &[&str]) -> crate::support::Outcome {
        let words = "manifest program --name kv --security-version 1 --volume v --out manifests";
        let mut sign = self.command(&words.split(' ').collect::<Vec<_>>());
        run(sign.args(flags).args(["--image", BINARY, "--", "enclave", "kv"]))
    }

    pub(super) fn volume(&self) -> Program {
        let words = ["run", "kv", "--manifest=manifests/v.manifest", "--disk=v", "--timeout=60"];
        Program::start(&mut self.command(&words)).booted()
    }

    /// Gives the cell `from` a move with none of the tools' checks, as if the new cell had stopped
    /// just after them. Returns what the operator is told.
    pub fn force_move(&self, from: usize, flags: &str) -> crate::support::Outcome {
        let operator = |words: &str| run(&mut self.command(&Vec::from_iter(words.split(' '))));
        let cell = &self.local.dir().cells()[from];
        let next = operator(&format!("order next --cell {}", cell.name)).ok().stdout;
        operator(&format!("order move {flags} --out move.json --sequence {}", next.trim())).ok();
        let order = SignedOrder::load(&self.scratch("move.json")).unwrap();
        let request = AdminRequest::Order(Box::new(order));
        eventually("the cell takes the order", || {
            let replies = cell.client_addresses().into_iter().map(|it| ask(&it, &request, TIMEOUT));
            replies.flatten().find(|reply| matches!(reply, AdminReply::Receipt(_)))
        });
        operator("order submit move.json --timeout 3")
    }

    fn move_volume(&self, flags: &str) -> crate::support::Outcome {
        self.operator(&format!("order move --volume v {flags}"))
    }
}

#[test]
fn a_move_that_only_an_abandoned_successor_knew_of_never_happened() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell=main"]);
    mesh.volume().put("attempts left", "2");

    // The order reaches the leader's log, and no other.
    let sequence = mesh.status()["cells"][0]["view"]["next_order"].clone();
    mesh.move_volume(&format!("--to {OTHER} --out move.json --sequence {sequence}")).ok();
    let order = Box::new(SignedOrder::load(&mesh.scratch("move.json")).unwrap());
    let leader = mesh.leader();
    let followers: Vec<usize> = (0..3).filter(|&seat| seat != leader).collect();
    followers.iter().for_each(|&seat| signal(mesh.nodes()[seat].pid().unwrap(), Signal::STOP));
    let address = &mesh.cell().client_addresses()[leader];
    ask(address, &AdminRequest::Order(order), Duration::from_secs(1)).ok();
    mesh.cut_power();
    let disks = mesh.copy_disks();

    let last_order =
        |plan: serde_json::Value| plan["plan"]["detail"]["last_order"]["sequence"].clone();
    assert_eq!(last_order(mesh.plan().ok().json()), sequence);
    mesh.open_inactive();
    // Time in which a leader would send a shipment four times.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(mesh.status()["cells"][1]["view"]["volumes"], 0);
    mesh.cut_power();

    mesh.restore_disks(&disks, followers.clone());
    mesh.read_logs_on(followers);
    assert_ne!(last_order(mesh.plan_without(&[leader as u16]).ok().json()), sequence);
    mesh.sign_and_apply();
    mesh.sign_volume(&[]);
    mesh.volume().put("attempts left", "0");

    mesh.move_volume(&format!("--to {OTHER}")).ok();
    assert_eq!(mesh.volume().get("attempts left").as_deref(), Some("0"));
}

#[test]
fn an_abandoned_successor_signs_for_no_import() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", OTHER]);
    mesh.volume().put("key", "value");
    mesh.nodes().iter().for_each(|node| signal(node.pid().unwrap(), Signal::STOP));
    mesh.force_move(1, "--volume v --to main").fails(3, "not yet confirmed");
    mesh.cut_power();

    mesh.plan().ok();
    mesh.open_inactive();
    // Time in which the other cell sends its shipment four times.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(mesh.status()["cells"][1]["view"]["moving"], 1);
    mesh.cut_power();

    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.move_volume("--to main").ok();
    mesh.sign_volume(&[]);
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}

#[test]
fn a_founding_that_was_never_activated_signs_for_no_import() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", OTHER]);
    mesh.volume().put("key", "value");

    // `cell install` is cut off before the activation, and the operator orders a move all the same.
    mesh.define_anew();
    let charter = mesh.open_inactive();
    charter.replace(&mesh.cell().charter_path()).unwrap();
    mesh.move_volume("--to main").fails(2, "gets no volume until");
    // Tools of 0.3 make no such check.
    let done = json!({"format": "enrolment", "version": 1, "body": {"done": charter.id()}});
    std::fs::write(mesh.cell().dir.join("enrolment.json"), done.to_string()).unwrap();
    mesh.force_move(1, "--volume v --to main").fails(3, "not yet confirmed");
    assert_eq!(mesh.status()["cells"][0]["view"]["volumes"], 0);
    mesh.cut_power();

    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    mesh.finish([1, 2]);
    mesh.move_volume("--to main").ok();
    mesh.sign_volume(&[]);
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}
