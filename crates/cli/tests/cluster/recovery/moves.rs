//! A move cannot be called back, so none begins unless its new cell serves.

use super::abandoned::{OTHER, two_cells};
use crate::middleman::Middleman;
use crate::support::{Local, copy_files, freeze};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::record::generation_of;
use tallyguard_supervisor::supervisor::FirstLaunch;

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
fn a_volume_that_leaves_after_a_recovery_uses_no_lost_counter_again() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", "main"]);
    mesh.volume().put("key", "old");
    let backup = copy_files(&mesh.scratch("v"), &mesh.scratch("backup"));
    let lost = mesh.recover_from_old_logs(|| mesh.volume().put("key", "lost"));
    mesh.operator(&format!("order move --volume v --to {OTHER} --yes")).ok();

    std::fs::remove_dir_all(mesh.scratch("v")).unwrap();
    copy_files(&backup, &mesh.scratch("v"));
    assert_eq!([lost, mesh.volume().put("key", "new")].map(generation_of), [0, 1]);
}

#[test]
fn limit_a_restored_move_lacks_the_writes_since_it() {
    let mesh = with_a_volume_elsewhere();
    let backup = copy_files(&mesh.scratch("v"), &mesh.scratch("backup"));
    mesh.recover_from_old_logs(|| {
        mesh.operator("order move --volume v --to main").ok();
        mesh.volume().put("key", "lost")
    });
    mesh.operator(&format!("order resend --delivered --volume v --cell {OTHER} --to main --yes"))
        .ok();

    std::fs::remove_dir_all(mesh.scratch("v")).unwrap();
    copy_files(&backup, &mesh.scratch("v"));
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}

/// Recovers the first cell, and after `meanwhile` plans the other's recovery.
fn generation_after_another_cells_recovery(mesh: &Local, meanwhile: impl FnOnce()) -> u64 {
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();

    let charter = Box::new(mesh.local.dir().cells()[1].charter().unwrap());
    meanwhile();
    let others = &mesh.local.nodes()[3..];
    others.iter().for_each(|node| freeze(node.pid().unwrap()));
    others.iter().for_each(|node| node.kill());
    others.iter().for_each(|node| node.start_to(FirstLaunch::Recover(charter.clone())).unwrap());
    let plan = mesh.operator(&format!("recover --cell {OTHER} plan --json")).ok();
    plan.json()["generation"].as_u64().unwrap()
}

/// Its logs may be older than the arrival of a volume, which had raised it to the other cell's generation.
#[test]
fn a_successor_has_a_generation_that_no_other_cell_can_have_passed_on() {
    assert_eq!(generation_after_another_cells_recovery(&two_cells(), || {}), 2);
}

#[test]
fn a_given_up_cells_generation_is_not_used_again() {
    let mesh = two_cells();
    let give_up = || {
        mesh.cut_power();
        mesh.operator("cell give-up --cell main --lost --yes").ok();
    };
    assert_eq!(generation_after_another_cells_recovery(&mesh, give_up), 2);
}

#[test]
fn the_generation_of_a_damaged_charter_is_not_used_again() {
    let mesh = two_cells();
    let damage = || std::fs::write(mesh.cell().charter_path(), "damaged").unwrap();
    assert_eq!(generation_after_another_cells_recovery(&mesh, damage), 2);
}

#[test]
#[should_panic = "the generation is used again"]
fn known_issue_an_unmerged_directory_uses_no_generation_again() {
    let mesh = two_cells();
    let dir = mesh.cell().dir;
    mesh.copy_to("before");
    let put_back = || {
        std::fs::remove_dir_all(&dir).unwrap();
        std::fs::rename(mesh.scratch("before/cells/main"), &dir).unwrap();
    };
    let generation = generation_after_another_cells_recovery(&mesh, put_back);
    assert_eq!(generation, 2, "the generation is used again");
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

#[test]
fn a_higher_floor_does_not_make_a_refused_or_withdrawn_order_carried_out() {
    let mesh = super::three_nodes();
    let release = "manifest program --name kv --security-version 5 --volume v --out next";
    mesh.operator(&format!("{release} --image {}", crate::support::BINARY)).ok();
    mesh.operator("order program-floor kv 3 --yes").ok();
    mesh.operator("order program-floor kv 2 --yes --sequence 2 --out refused").ok();
    mesh.operator("order submit refused --yes").fails(1, "floor");
    mesh.operator("order program-floor kv 4 --yes --sequence 3 --out withdrawn").ok();
    mesh.operator("order withdraw").ok();
    mesh.operator("order program-floor kv 5 --yes").ok();
    mesh.operator("order program-floor kv 5 --yes --sequence 5 --out unsent").ok();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.operator("order submit refused").fails(1, "floor");
    mesh.operator("order submit withdrawn").fails(2, "was withdrawn");
    assert_eq!(mesh.operator("order submit unsent").ok().stdout.trim(), "there was nothing to do");
}

/// With the plan gone, a `recover` that had been killed would find nothing left to do.
#[test]
fn a_successor_is_asked_about_its_tag_before_its_plan_is_removed() {
    let mesh = two_cells();
    // A `dev` mesh needs no tags until it has one.
    std::fs::write(mesh.dir.join("cells").join(OTHER).join("tag@0"), "").unwrap();
    // A cell is not asked below the level that has tags.
    mesh.status_when("both cells are at the last level", |it| {
        (0..2).all(|cell| it["cells"][cell]["view"]["level"] == tallyguard_node_core::LEVEL)
    });
    mesh.cut_power();
    mesh.plan().ok();
    let (plan, (sender, seen)) = (mesh.cell().proposal_path(), std::sync::mpsc::channel());
    let _middleman = Middleman::new(&mesh, move |_, request, reply| {
        if matches!(request, AdminRequest::Naming { .. }) {
            sender.send(plan.exists()).ok();
        }
        reply
    });
    [1, 2].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(6, "");
    [1, 2].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.apply().ok();
    assert!(mesh.cell().charter().unwrap().floors().awaits_entries());
    assert_eq!(seen.try_recv(), Ok(true));
}
