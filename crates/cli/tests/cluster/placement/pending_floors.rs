//! A floor or a revocation is neither lost nor revived as cells and mesh directories come and go.

use super::ThreeCells;
use crate::middleman::Middleman;
use std::fs;
use tallyguard_channel::Trust;
use tallyguard_dev::LocalNode;

#[test]
fn no_merge_takes_a_revocation_that_was_withdrawn_in_a_given_up_cell() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    let deaf = Middleman::intercepting(&cells.0, |_, _, _| None);
    cells
        .run("order revoke-machine host --cell cell2 --yes --timeout 0.1")
        .fails(3, "only pending");
    drop(deaf);
    cells.run("order withdraw --cell cell2").ok();
    cells.nodes(2).for_each(LocalNode::kill);
    let give_up = "cell give-up --cell cell2 --lost --yes";
    cells.run(give_up).ok();
    cells.run(&format!("{give_up} --mesh copy")).ok();
    let merge = "config merge mesh --trust --yes --mesh copy";
    cells.run(merge).fails(1, "withdrawn or void");

    fs::remove_dir_all(cells.0.dir.join("cells/cell2/floors")).unwrap();
    cells.run(merge).ok();
}

#[test]
fn clients_get_a_revocation_that_every_cell_has_and_the_directory_lacks() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    let revoke = |cell| {
        cells.run(&format!("order revoke-machine host --cell {cell} --yes --mesh copy")).ok()
    };
    let revoked = || {
        let mut trust = Trust::in_any_program(cells.0.local.dir().authority.clone());
        trust.add_floors_beside(&cells.0.dir.join("authority.json")).unwrap();
        trust.floors.revoked.len()
    };
    revoke("main");
    let warning = "revoke-machine host --cell main";
    assert!(cells.run("order node-floor 1 --cell main --yes").ok().stderr.contains(warning));
    assert!(cells.run("status").ok().stderr.contains(warning));
    assert_eq!(revoked(), 0, "one cell may have made it up");

    ["cell1", "cell2"].into_iter().for_each(|cell| _ = revoke(cell));
    crate::support::eventually("clients have it", || {
        let said = cells.run("status").ok().stderr;
        (revoked() == 1 && !said.contains(warning)).then_some(())
    });
    // Clients of release 0.5 do not look there.
    fs::remove_dir_all(cells.0.dir.join("floors/cells")).unwrap();
    assert_eq!(revoked(), 1);
}

#[test]
fn a_refused_retirement_leaves_nothing_pending() {
    let cells = ThreeCells::start();
    cells.run("signer new old.key --serial 0").ok();
    for root in ["root-1.key", "root-2.key"].map(|it| cells.0.local.keys().dir.join(it)) {
        cells.run(&format!("root sign --yes --key {} old.key.delegation", root.display())).ok();
    }
    cells.run("order signer-floor 1 --all-cells --yes").ok();
    cells.run("cell retire --cell cell2 --yes --signing-key old.key").fails(1, "has been retired");
    assert!(!cells.run("status").ok().stdout.contains("pending"));
}
