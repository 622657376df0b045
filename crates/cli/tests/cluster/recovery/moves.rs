//! A move cannot be called back, so none begins unless its new cell serves.

use super::abandoned::{OTHER, two_cells};
use crate::support::Local;

const MOVE: &str = "order move --volume v --to main --timeout 3";

/// The volume is in the other cell, so that `main` is the one to close.
fn with_a_volume_elsewhere() -> Local {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", OTHER]);
    mesh.volume().put("key", "value");
    mesh
}

#[test]
fn nothing_moves_to_a_cell_that_is_closed_or_not_yet_activated() {
    let mesh = with_a_volume_elsewhere();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.cut_power();
    mesh.operator(MOVE).fails(3, "nothing was moved");
    mesh.plan().ok();
    mesh.open_inactive();
    mesh.operator(MOVE).fails(3, "nothing was moved");
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}

#[test]
fn a_move_that_was_signed_for_a_replaced_identity_is_not_sent() {
    let mesh = with_a_volume_elsewhere();
    mesh.operator(&format!("{MOVE} --sequence 1 --out move.json")).ok();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.operator("order submit move.json").fails(2, "sign the move again");
    assert_eq!(mesh.status()["cells"][1]["view"]["next_order"], 1);
}

#[test]
fn a_move_that_has_arrived_is_not_called_refused_while_its_new_cell_awaits_activation() {
    let mesh = with_a_volume_elsewhere();
    mesh.operator(&format!("{MOVE} --sequence 1 --out move.json")).ok();
    mesh.operator("order submit move.json").ok();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.open_inactive();
    for command in ["order submit move.json --timeout 3", "volume inspect v --timeout 3"] {
        mesh.operator(command).fails(3, "until it is activated");
    }
    for node in mesh.nodes() {
        assert_eq!(crate::node::metric(node.addresses.metrics, "healthy"), 0);
    }
}

#[test]
fn a_repeated_submit_says_what_became_of_an_order_to_a_replaced_identity() {
    let mesh = super::three_nodes();
    mesh.operator("order volume-limit 50 --sequence 1 --out sent").ok();
    mesh.operator("order volume-limit 60 --sequence 2 --out unsent").ok();
    mesh.operator("order submit sent").ok();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.operator("order submit sent").ok();
    mesh.operator("order submit unsent").fails(2, "never took effect");
    assert_eq!(mesh.status()["cells"][0]["view"]["volume_limit"], 50);
}

#[test]
fn a_revocation_that_a_recovery_carried_out_is_not_called_void() {
    let mesh = super::three_nodes();
    mesh.operator("order revoke-machine host --yes --sequence 1 --out revocation").ok();
    mesh.cut_power();
    mesh.operator("order submit revocation --timeout 0.1").fails(3, "only pending");
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_eq!(mesh.status()["cells"][0]["view"]["revoked_machines"].as_array().unwrap().len(), 1);
    mesh.operator("order submit revocation").ok();
}
