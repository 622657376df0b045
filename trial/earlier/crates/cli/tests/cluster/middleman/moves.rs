//! A move ends whatever one host of the new cell answers, and however late the answers are.

use super::{Middleman, command};
use crate::support::{Local, TIMEOUT};
use std::sync::OnceLock;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::signed::Statement;

/// The index of the new cell's first node.
const FIRST: usize = 3;

fn assert_moves(
    lie: impl Fn(usize, &str, &AdminRequest) -> Option<AdminReply> + Send + Sync + 'static,
) {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let disk = mesh.scratch("disk");
    mesh.kv("v", &disk).booted().put("key", "value");
    let to = mesh.local.dir().cells()[1].name.to_string();
    let _middleman = Middleman::intercepting(&mesh, lie);
    command(&mesh, &format!("order cancel-permit --cell {to} --timeout 60")).ok();
    command(&mesh, &format!("order move --volume v --to {to} --timeout 60")).ok();
    assert_eq!(mesh.kv("v", &disk).booted().get("key").as_deref(), Some("value"));
}

#[test]
fn a_host_that_answers_with_a_false_receipt_strands_no_move() {
    for names_the_batch in [false, true] {
        let old = OnceLock::new();
        assert_moves(move |seat, node, request| match request {
            AdminRequest::Import(batch) if seat == FIRST => {
                let mut json = serde_json::to_value(old.get().unwrap()).unwrap();
                if names_the_batch {
                    let subject = batch.statement.unverified().hash().to_string();
                    json["Receipt"]["statement"]["body"]["subject"] = subject.into();
                }
                Some(serde_json::from_value(json).unwrap())
            }
            _ => ask(node, request, TIMEOUT).ok().inspect(|reply| {
                if seat >= FIRST && matches!(reply, AdminReply::Receipt(_)) {
                    old.get_or_init(|| reply.clone());
                }
            }),
        });
    }
}

#[test]
fn a_move_ends_though_every_answer_of_the_new_cell_is_late() {
    assert_moves(|_, node, request| {
        let reply = ask(node, request, TIMEOUT).ok();
        if matches!(request, AdminRequest::Import(_)) {
            std::thread::sleep(Duration::from_millis(2500));
        }
        reply
    });
}
