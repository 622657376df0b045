//! A volume's stores, when the cell that its manifest named is gone.

use super::{await_copies, destroy_host, kv_on};
use crate::support::{Local, run};
use tallyguard_dev::{CellPlan, LocalNode};

#[test]
fn a_cell_is_not_given_up_while_the_stores_of_a_stopped_volume_need_it() {
    let mesh = Local::start(|options| {
        (options.cells, options.hosts) = (vec![CellPlan::new(3, 0); 2], 3);
    });
    let operator = |words: &str| run(&mut mesh.command(&Vec::from_iter(words.split(' '))));
    kv_on(&mesh, "ledger", 0).put("key", "value");
    let is_in_main = operator("volume inspect ledger --json").ok().json()["cell"] == "main";
    let (cell, name) = if is_in_main { (0, "main") } else { (1, "cell1") };
    operator(&format!("cell retire --cell {name} --yes")).ok();
    let give_up = format!("cell give-up --cell {name} --idle-are-stopped --yes");
    operator(&give_up).fails(3, "A volume with copies must be booted");

    destroy_host(&mesh, 0);
    kv_on(&mesh, "ledger", 1).put("key", "moved");
    operator(&give_up).ok();
    mesh.local.nodes().iter().filter(|node| node.cell == cell).for_each(LocalNode::kill);
    mesh.local.hosts()[0].start().unwrap();
    await_copies(&mesh, "ledger", 3);
}
