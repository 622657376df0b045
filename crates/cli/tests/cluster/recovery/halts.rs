//! A halt exits 0 only once the cell cannot run, and says to stop no node that could resume.

use super::{load, three_nodes};
use crate::middleman::Middleman;
use crate::support::{Local, TIMEOUT, eventually};
use std::fs;
use tallyguard_control::admin_client::ask;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::status::Condition;

impl Local {
    fn sign_a_halt(&self) {
        self.healthy();
        self.operator("recover draft-halt halt.json").ok();
        self.local.keys().sign_file(&self.scratch("halt.json")).unwrap();
    }
}

#[test]
fn a_cell_whose_disks_are_gone_is_left_running_and_resumes() {
    let mesh = three_nodes();
    let mut program = mesh.kv("a", &mesh.scratch("a")).booted();
    program.put("key", "value");
    let away = |seat| mesh.scratch(&format!("away-{seat}"));
    (0..3).for_each(|seat| fs::rename(mesh.disk(seat), away(seat)).unwrap());
    for node in mesh.nodes() {
        let is_stalled =
            || node.status(TIMEOUT).is_ok_and(|it| it.condition == Condition::DisksStalled);
        eventually("the cell waits for its disks", || is_stalled().then_some(()));
    }
    for command in ["recover halt", "recover --yes"] {
        let said = mesh.operator(command).fails(1, "Stop no node").stderr;
        assert!(!said.contains("dead"), "{said}");
    }
    (0..3).for_each(|seat| fs::rename(away(seat), mesh.disk(seat)).unwrap());
    mesh.healthy();
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").unwrap(), "value");
}

#[test]
fn a_halt_that_reaches_too_few_nodes_fails() {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.sign_a_halt();
    let follower = (mesh.leader() + 1) % 3;
    for (reached, words) in [(None, "no node answered"), (Some(follower), "could be a majority")] {
        let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| {
            reached.filter(|&it| it == seat).and_then(|_| ask(node, request, TIMEOUT).ok())
        });
        mesh.operator("recover halt halt.json").fails(3, words);
        load.progress(20);
    }
    load.kill();
}

#[test]
fn a_halt_that_most_nodes_refuse_fails_for_good() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    for node in &mesh.nodes()[..2] {
        node.kill();
        node.start().unwrap();
        let has_joined = || node.status(TIMEOUT).is_ok_and(|it| it.readiness().is_ok());
        eventually("it is back", || has_joined().then_some(()));
        mesh.healthy();
    }
    mesh.operator("recover halt halt.json").fails(1, "was not halted");
}

#[test]
fn the_refusal_of_one_host_is_not_final() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let _middleman = Middleman::intercepting(&mesh, |seat, node, request| match request {
        AdminRequest::RootHalt(_) if seat == 0 => Some(AdminReply::Refused("no".into())),
        AdminRequest::RootHalt(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    mesh.operator("recover halt halt.json").fails(3, "seats [0] still run");
}
