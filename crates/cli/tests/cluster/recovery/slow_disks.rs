//! A cell that could serve on its disks can be recovered on them.

use crate::support::{Local, delay_syncs};

#[test]
fn a_successor_opens_though_each_write_takes_over_a_second() {
    let mesh = Local::with_slowable_disks(3);
    mesh.cut_power();
    mesh.plan().ok();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.nodes().iter().for_each(|node| delay_syncs(node, 1300));
    let opened = mesh.operator("recover apply --timeout 120");
    assert_eq!(opened.code, Some(6), "{}", opened.stderr);
}
