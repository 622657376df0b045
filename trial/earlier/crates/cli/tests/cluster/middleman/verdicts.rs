//! What a command says of an order is true, and a floor is on disk before any host sees it.

use super::{Middleman, command, deliver, three_nodes, withhold};
use crate::support::{Local, TIMEOUT, eventually, run, tallyguard};
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order, OrderRefused, SignedOrder};

impl Local {
    fn add_signing_key(&self, file: &str, serial: u32) {
        command(self, &format!("signer new {file} --serial {serial}")).ok();
        for root in ["root-1.key", "root-2.key"] {
            let root = self.local.keys().dir.join(root);
            let mut sign = tallyguard();
            sign.args(["root", "sign", "--yes", "--key"]).arg(root);
            run(sign.arg(self.scratch(&format!("{file}.delegation")))).ok();
        }
    }

    fn floors_on_disk(&self) -> FloorLevels {
        highest_in_any_cell(&self.dir).unwrap()
    }

    fn unanswered_orders(&self) -> serde_json::Value {
        self.status()["cells"][0]["unanswered_orders"].clone()
    }

    /// The order in a file, as a host would send it.
    fn order_in(&self, file: &str) -> AdminRequest {
        AdminRequest::Order(Box::new(SignedOrder::load(&self.scratch(file)).unwrap()))
    }
}

#[test]
fn a_floor_is_pending_before_its_command_has_heard_from_any_node() {
    let mesh = three_nodes();
    command(&mesh, "order revoke-machine main-1 --yes --sequence 1 --out revoke").ok();
    for words in
        ["order submit revoke", "order revoke-machine host --yes", "order node-floor 1 --yes"]
    {
        let (asked, has_asked) = mpsc::channel();
        let _middleman =
            Middleman::intercepting(&mesh, move |_, _, _| asked.send(()).ok().and(None));
        let before = mesh.floors_on_disk();
        let mut running = mesh.command(&Vec::from_iter(words.split(' '))).spawn().unwrap();
        has_asked.recv().unwrap();
        running.kill().unwrap();
        running.wait().unwrap();
        assert_ne!(mesh.floors_on_disk(), before, "{words}");
    }
    command(&mesh, "order revoke-machine main-2 --yes --sequence 1 --out other").ok();
    mesh.local.nodes().iter().for_each(|node| node.kill());
    command(&mesh, "order submit other --timeout 0.1").fails(3, "only pending in this directory");
    assert_eq!(mesh.floors_on_disk().revoked.len(), 3);
}

/// Voters that have yet to apply a revocation ack its machine's writes, though the leader's view shows it.
#[test]
fn reconcile_calls_a_revocation_enforced_only_on_a_later_receipt() {
    let mesh = three_nodes();
    command(&mesh, "order node-floor 1 --yes").ok();
    let first = Arc::new(std::sync::OnceLock::new());
    let reconcile = |timeout: u32| {
        let first = first.clone();
        let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
            ask(node, request, TIMEOUT).ok().map(|reply| match reply {
                AdminReply::Receipt(_) => first.get_or_init(|| reply).clone(),
                other => other,
            })
        });
        command(&mesh, &format!("order reconcile --timeout {timeout}"))
    };
    reconcile(60).ok();
    command(&mesh, "order revoke-machine host --yes").ok();
    reconcile(3).fails(3, "MAY STILL LACK");
    command(&mesh, "order reconcile").ok();
    assert_eq!(command(&mesh, "order next").ok().stdout.trim(), "3");
}

#[test]
fn a_refusal_takes_back_only_what_its_own_command_left_pending() {
    let mesh = three_nodes();
    command(&mesh, "order node-floor 20 --yes").fails(2, "run a version below 20");
    command(&mesh, "order revoke-machine host --yes --sequence 9 --out early").ok();
    command(&mesh, "order submit early").fails(1, "next is number 1");
    assert_eq!(mesh.floors_on_disk(), FloorLevels::default());

    withhold(&mesh, "order revoke-machine host --yes");
    command(&mesh, "order submit early").fails(1, "another command has left it pending");
    assert_eq!(mesh.floors_on_disk().revoked.len(), 1);
}

#[test]
fn no_unsigned_refusal_makes_an_order_that_was_sent_count_as_refused() {
    let mesh = three_nodes();
    for (liars, sequence) in [(1, 1), (3, 2)] {
        let kept = Arc::<Mutex<Option<AdminRequest>>>::default();
        let keeper = kept.clone();
        let middleman = Middleman::intercepting(&mesh, move |seat, node, request| match request {
            AdminRequest::Order(_) => {
                *keeper.lock().unwrap() = Some(request.clone());
                (seat < liars).then(|| AdminReply::Refused("no".into()))
            }
            _ => ask(node, request, TIMEOUT).ok(),
        });
        command(&mesh, "order cancel-permit --timeout 3").fails(3, "may yet take effect");
        drop(middleman);
        let kept = kept.lock().unwrap().take().unwrap();
        assert_eq!(deliver(&mesh, &kept), Ok(()));
        assert!(mesh.unanswered_orders().as_array().unwrap().contains(&json!(sequence)));
    }
}

#[test]
fn a_repeated_submit_says_what_became_of_the_order_itself() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let orders = ["volume-limit 100", "voters 4", "volume-limit 200"];
    for (order, sequence) in orders.iter().zip(1..) {
        command(&mesh, &format!("order {order} --sequence {sequence} --out {sequence}")).ok();
    }
    for file in ["1", "2"] {
        let _ = deliver(&mesh, &withhold(&mesh, &format!("order submit {file}")));
    }
    command(&mesh, "order cancel-permit").ok();
    command(&mesh, "order submit 1").ok();
    command(&mesh, "order submit 2").fails(1, "3, 5 or 7 voters");
    command(&mesh, "order submit 3").fails(1, "out of sequence");

    // Another workstation has signed this one, so only `submit` can bring it into the register.
    let (dir, signer) = (mesh.local.dir(), &mesh.local.keys().signer);
    let orders = tallyguard_ops::volumes::reassignments(dir, &["ledger".into()], "heir").unwrap();
    let (cell, action) = (orders[0].0.charter().unwrap().id(), orders[0].1.clone());
    signer.sign(Order { cell, sequence: 4, action }).create(&mesh.scratch("4")).unwrap();
    deliver(&mesh, &withhold(&mesh, "order submit 4")).unwrap();
    let skip = signer.sign(Order { cell, sequence: 5, action: Action::Skip });
    deliver(&mesh, &AdminRequest::Order(Box::new(skip))).unwrap();
    command(&mesh, "order submit 4").ok();
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!((mesh.unanswered_orders(), entry.program.as_deref()), (json!([]), Some("heir")));

    command(&mesh, "order set-program kv --volume ledger --yes").ok();
    command(&mesh, "order submit 4").ok();
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!(entry.program.as_deref(), Some("kv"));
}

#[test]
fn an_order_that_the_cell_has_forgotten_is_not_called_refused() {
    let mesh = three_nodes();
    command(&mesh, "order volume-limit 100 --sequence 1 --out limit").ok();
    deliver(&mesh, &mesh.order_in("limit")).unwrap();
    let cell = mesh.local.dir().cell(None).unwrap().charter().unwrap().id();
    for sequence in (2..).take(tallyguard_protocol::order::LISTED_ORDERS) {
        let skip = mesh.local.keys().signer.sign(Order { cell, sequence, action: Action::Skip });
        deliver(&mesh, &AdminRequest::Order(Box::new(skip))).unwrap();
    }
    command(&mesh, "order submit limit").fails(3, "may have done so");
}

#[test]
fn what_a_retired_key_is_told_does_not_refuse_the_same_order_by_a_good_key() {
    let mesh = three_nodes();
    mesh.add_signing_key("old.key", 0);
    let by_old_key = "--yes --signing-key old.key";
    command(&mesh, &format!("order revoke-machine host {by_old_key} --sequence 2 --out old")).ok();
    command(&mesh, "order signer-floor 1 --yes").ok();
    command(&mesh, &format!("order revoke-machine host {by_old_key}")).fails(1, "been retired");
    command(&mesh, "order submit old").fails(1, "been retired");
    assert_eq!((mesh.unanswered_orders(), mesh.floors_on_disk().revoked.len()), (json!([]), 0));

    // The host that is asked first gives the retired key's order in place of the operator's.
    let (stolen, hostile) = (mesh.order_in("old"), Mutex::new(None));
    let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| {
        let is_swapped = matches!(request, AdminRequest::Order(_))
            && *hostile.lock().unwrap().get_or_insert(seat) == seat;
        ask(node, if is_swapped { &stolen } else { request }, TIMEOUT).ok()
    });
    command(&mesh, "order revoke-machine host --yes").ok();
}

#[test]
fn a_key_cannot_have_its_retirement_refused_by_signing_that_order_itself() {
    let mesh = three_nodes();
    mesh.add_signing_key("old.key", 0);
    let old = tallyguard_ops::files::keys::load_signer(
        &mesh.local.dir().authority,
        &mesh.scratch("old.key"),
    );
    let cell = mesh.local.dir().cell(None).unwrap().charter().unwrap().id();
    let order = old.unwrap().sign(Order { cell, sequence: 1, action: Action::SignerFloor(1) });
    let first = AdminRequest::Order(Box::new(order));
    let stolen = first.clone();
    let middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        if matches!(request, AdminRequest::Order(_)) {
            ask(node, &stolen, TIMEOUT).ok()?;
        }
        ask(node, request, TIMEOUT).ok()
    });
    let done = command(&mesh, "order signer-floor 1 --yes --json").ok().json();
    drop(middleman);
    assert_eq!(done["orders"][0]["sequence"], 2);
    assert_eq!(deliver(&mesh, &first), Err(OrderRefused::Sequence { next: 3 }));
}

#[test]
fn a_repeat_of_an_unanswered_order_does_not_undo_a_later_unanswered_one() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let middleman = Middleman::intercepting(&mesh, |_, node, request| {
        let is_lost = matches!(request, AdminRequest::Order(_) | AdminRequest::Orders { .. });
        ask(node, request, TIMEOUT).ok().filter(|_| !is_lost)
    });
    for (number, name) in [(1, "old"), (2, "new")] {
        let order = format!("order set-program {name} --volume ledger --yes");
        command(&mesh, &format!("{order} --sequence {number} --out {name}")).ok();
        assert_eq!(command(&mesh, &format!("order submit {name} --timeout 3")).code, Some(3));
    }
    drop(middleman);
    command(&mesh, "order submit old").ok();
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!(entry.program.as_deref(), Some("new"));
}

#[test]
fn a_note_that_is_settled_late_does_not_undo_a_later_order() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    for (name, code) in [("old", 3), ("new", 0)] {
        let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
            let is_lost = matches!(request, AdminRequest::Orders { .. })
                || (code == 3 && matches!(request, AdminRequest::Order(_)));
            ask(node, request, TIMEOUT).ok().filter(|_| !is_lost)
        });
        let order = format!("order set-program {name} --volume ledger --yes --timeout 5");
        assert_eq!(command(&mesh, &order).code, Some(code));
    }
    command(&mesh, "order cancel-permit").ok();
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!(entry.program.as_deref(), Some("new"));
}

#[test]
fn no_note_is_kept_behind_one_that_could_not_undo_its_order() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    for (order, code) in [("cancel-permit", 3), ("set-program new --volume ledger --yes", 0)] {
        let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
            let is_lost = matches!(request, AdminRequest::Orders { .. })
                || (code == 3 && matches!(request, AdminRequest::Order(_)));
            ask(node, request, TIMEOUT).ok().filter(|_| !is_lost)
        });
        assert_eq!(command(&mesh, &format!("order {order} --timeout 5")).code, Some(code));
    }
    assert_eq!(mesh.status()["cells"][0]["unanswered_orders"].as_array().unwrap().len(), 1);
}

#[test]
fn a_repeat_of_an_old_order_that_gets_no_answer_leaves_the_register_alone() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    command(&mesh, "order set-program old --volume ledger --yes --sequence 1 --out old").ok();
    command(&mesh, "order submit old").ok();
    command(&mesh, "order set-program new --volume ledger --yes").ok();
    let middleman = Middleman::intercepting(&mesh, |_, node, request| match request {
        AdminRequest::Order(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    let repeat = command(&mesh, "order submit old --timeout 2");
    drop(middleman);
    command(&mesh, "order cancel-permit").ok();
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!(entry.program.as_deref(), Some("new"));
    repeat.fails(3, "can no longer take effect");
}

/// As on slow disks, the challenge gets no answer until after the cell has shown its majority.
#[test]
fn recover_announces_no_activation_of_a_cell_that_is_only_slow_to_answer() {
    let mesh = three_nodes();
    let outcome = eventually("the cell shows its majority in time", || {
        let is_reviewed = AtomicBool::new(false);
        let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
            is_reviewed.fetch_or(matches!(request, AdminRequest::Review { .. }), SeqCst);
            let is_challenge = matches!(request, AdminRequest::Inspect { .. });
            (!is_challenge || is_reviewed.load(SeqCst)).then(|| ask(node, request, TIMEOUT).ok())?
        });
        Some(command(&mesh, "recover")).filter(|it| it.code == Some(0))
    });
    assert!(outcome.stdout.contains("needs no recovery"), "{}", outcome.stdout);
}
