//! A founder that dies between its offer and its first write.

use super::{assert_kept, load, three_nodes};
use std::fs;

#[test]
fn a_disk_can_be_lost_after_a_founder_has_died_before_its_first_write() {
    let mesh = three_nodes();
    mesh.define_anew();
    mesh.nodes()[1].kill();
    mesh.sign_and_apply();
    let written = mesh.cut_power_under(load(&mesh));
    fs::remove_dir_all(mesh.disk(2)).unwrap();

    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("vacant, so it has no log"), "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
