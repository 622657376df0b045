//! A volume's stores, when the cell that its manifest named is gone.

use super::mending::shelf;
use super::{await_copies, destroy_host, kv_on};
use crate::support::{Local, eventually, run};
use tallyguard_dev::{CellPlan, LocalNode};

#[test]
fn stores_find_a_stopped_volume_whose_cell_has_been_given_up() {
    let mesh = Local::start(|options| {
        (options.cells, options.hosts) = (vec![CellPlan::new(3, 0); 2], 3);
    });
    let operator = |words: &str| run(&mut mesh.command(&Vec::from_iter(words.split(' '))));
    kv_on(&mesh, "ledger", 0).put("key", "value");
    let is_in_main = operator("volume inspect ledger --json").ok().json()["cell"] == "main";
    let (cell, name) = if is_in_main { (0, "main") } else { (1, "cell1") };
    operator(&format!("cell retire --cell {name} --yes")).ok();
    operator(&format!("cell give-up --cell {name} --idle-are-stopped --yes")).ok();
    mesh.local.nodes().iter().filter(|node| node.cell == cell).for_each(LocalNode::kill);

    destroy_host(&mesh, 0);
    mesh.local.hosts()[..2].iter().for_each(|host| host.start().unwrap());
    await_copies(&mesh, "ledger", 3);
}

#[test]
fn stores_delete_a_retired_volume_whose_cell_has_been_given_up() {
    let mesh = Local::start(|options| {
        (options.cells, options.hosts) = (vec![CellPlan::new(3, 0); 2], 3);
    });
    let operator = |words: &str| run(&mut mesh.command(&Vec::from_iter(words.split(' '))));
    kv_on(&mesh, "ledger", 0).put("key", "value");
    await_copies(&mesh, "ledger", 3);
    let is_in_main = operator("volume inspect ledger --json").ok().json()["cell"] == "main";
    let (cell, name) = if is_in_main { (0, "main") } else { (1, "cell1") };
    // One that runs reads an idle volume's head only every few minutes, and so can miss it too.
    let (host, files) = (&mesh.local.hosts()[0], shelf(&mesh, 0));
    host.kill();
    operator("order retire --volume=ledger --yes").ok();
    operator(&format!("cell retire --cell {name} --yes")).ok();
    let charter_path = mesh.dir.join(format!("cells/{name}/charter.json"));
    let charter = std::fs::read(&charter_path).unwrap();
    operator(&format!("cell give-up --cell {name} --idle-are-stopped --yes")).ok();
    mesh.local.nodes().iter().filter(|node| node.cell == cell).for_each(LocalNode::kill);
    operator("config export published").ok();
    assert!(mesh.scratch(&format!("published/cells/{name}/redirects")).exists());

    // Copying an export to a host deletes nothing there.
    std::fs::write(charter_path, charter).unwrap();
    host.start().unwrap();
    eventually("the store deletes the retired volume", || (!files.exists()).then_some(()));
}
