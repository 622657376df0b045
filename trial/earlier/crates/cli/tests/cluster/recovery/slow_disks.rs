//! A cell that could serve on its disks can be recovered on them.

use crate::support::{Local, delay_syncs};

fn with_a_signed_plan() -> Local {
    let mesh = Local::with_slowable_disks(3);
    mesh.cut_power();
    mesh.plan().ok();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh
}

#[test]
fn a_successor_opens_though_each_write_takes_over_a_second() {
    let mesh = with_a_signed_plan();
    mesh.nodes().iter().for_each(|node| delay_syncs(node, 1300));
    let opened = mesh.operator("recover apply --timeout 120");
    assert_eq!(opened.code, Some(6), "{}", opened.stderr);
}

#[test]
fn apply_waits_for_a_review_that_takes_over_four_seconds() {
    let mesh = with_a_signed_plan();
    let apply = || mesh.operator("recover apply --timeout 300");
    assert_eq!(apply().code, Some(6));
    mesh.nodes().iter().for_each(|node| delay_syncs(node, 4200));
    let opened = apply();
    assert_eq!(opened.code, Some(6), "{}", opened.stderr);
}

#[test]
fn a_plan_that_has_opened_on_slow_disks_is_kept_when_a_node_dies() {
    let mesh = with_a_signed_plan();
    assert_eq!(mesh.operator("recover apply --timeout 300").code, Some(6));
    let (gone, others) = mesh.nodes().split_last().unwrap();
    gone.kill();
    mesh.operator("recover apply --timeout 300");
    others.iter().for_each(|node| delay_syncs(node, 2200));
    let next = mesh.operator("recover --timeout 300");
    assert_eq!(next.code, Some(6), "{}", next.stderr);
    assert!(next.stdout.contains("confirmation.json"), "{next:#?}");
}
