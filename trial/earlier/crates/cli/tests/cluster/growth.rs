//! A cell at its limit on records.

use crate::support::{Load, Local, run};
use tallyguard_dev::CellPlan;

#[test]
fn a_full_cell_refuses_new_volumes_and_old_ones_go_on_even_on_a_restarted_node() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let limit = |records| run(&mut mesh.command(&["order", "volume-limit", records]));
    limit("16000001").fails(1, "at most 16000000 records");
    limit("1").ok();
    let load = Load::start([mesh.run_command("kv", "old", &mesh.scratch("old"))]);
    load.progress(10);
    mesh.kv("new", &mesh.scratch("new")).refused("cell_full", 5);

    for node in mesh.local.nodes() {
        node.kill();
        node.start().unwrap();
        let member = node.status(crate::support::TIMEOUT).unwrap().member.to_string();
        mesh.status_when("the new member votes", |status| {
            status["healthy"] == true && status["nodes"][usize::from(node.seat)]["member"] == member
        });
    }
    mesh.kv("new", &mesh.scratch("new")).refused("cell_full", 5);
    let view = &mesh.status()["cells"][0]["view"];
    assert!(view["volumes"] == 1 && view["volume_limit"] == 1, "{view}");
    load.stop_unharmed()[0].survives_in(mesh.kv("old", &mesh.scratch("old")));

    limit("2").ok();
    mesh.kv("new", &mesh.scratch("new")).booted().put("key", "value");
}
