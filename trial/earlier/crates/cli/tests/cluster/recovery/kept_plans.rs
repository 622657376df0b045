//! `recover` keeps the holders' signatures for as long as their plan will do.

use super::three_nodes;
use crate::middleman::Middleman;
use crate::support::rehearsal::Rehearsal;
use crate::support::{Local, TIMEOUT};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_protocol::admin::AdminRequest;

fn with_a_plan_that_one_root_has_signed() -> Local {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh
}

/// How many signatures the file that waits for the holders has after a run, and what the run said.
#[track_caller]
fn guide(mesh: &Local, flags: &str) -> (u64, String) {
    let step = mesh.operator(format!("recover --json {flags}").trim());
    assert_eq!(step.code, Some(6), "{}", step.stderr);
    (step.json()["signatures"].as_u64().unwrap(), step.stderr)
}

#[test]
fn a_plan_is_kept_if_its_nodes_give_no_status_and_still_make_offers() {
    let mesh = with_a_plan_that_one_root_has_signed();
    let middleman = Middleman::intercepting(&mesh, |_, node, request| match request {
        AdminRequest::Status => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    assert_eq!(guide(&mesh, "").0, 1);
    drop(middleman);
    mesh.sign_plan(2).ok();
    mesh.finish([1, 2]);
}

#[test]
fn a_slow_status_does_not_send_the_operator_back_once_the_successor_has_opened() {
    let mesh = with_a_plan_that_one_root_has_signed();
    mesh.sign_plan(2).ok();
    mesh.apply().fails(6, "");
    let was_asked = [const { AtomicBool::new(false) }; 3];
    let _middleman = Middleman::new(&mesh, move |seat, request, reply| {
        if *request == AdminRequest::Status && !was_asked[seat].swap(true, Ordering::SeqCst) {
            std::thread::sleep(Duration::from_secs(3));
        }
        reply
    });
    mesh.operator("recover --timeout 5").fails(6, "");
    mesh.confirm(1).ok();
}

#[test]
fn the_operator_is_told_when_a_new_plan_voids_signatures() {
    let mesh = with_a_plan_that_one_root_has_signed();
    mesh.operator("recover --without 9").fails(1, "no safe plan");
    assert_eq!(guide(&mesh, "").0, 1);
    let (signatures, said) = guide(&mesh, "--without 2");
    assert!(signatures == 0 && said.contains("signatures are void"), "{said}");
}

#[test]
fn naming_a_seat_that_was_removed_earlier_discards_no_plan() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        r#"enrol node-4; list_seat 4 east; publish; cp node.manifest node-4
        tallyguard order add-seat 4
        start node-4 platform; start node-4 node
        tallyguard status --wait
        tallyguard order remove-seat 1
        stop node-1 node
        awk -v RS= -v ORS='\n\n' '!/\nid = 1\n/' mesh/tallyguard.toml > shorter.toml
        mv shorter.toml mesh/tallyguard.toml
        publish; tallyguard status --wait
        for n in 2 3 4; do stop node-$n node; done
        for n in 2 3 4; do start node-$n node --start recover; done
        tallyguard recover plan --without 1"#,
    );
    let run = "tallyguard recover --without 1 2>&1 || echo \"exit $?\"";
    for file in ["proposal.json", "confirmation.json"] {
        let said = operator.shell(run);
        assert!(said.contains(file) && said.ends_with("exit 6\n"), "{said}");
        operator.shell(&format!("roots_sign mesh/cells/main/{file}"));
    }
    operator.shell("tallyguard recover --without 1");
}
