//! The manual's own services, restarted with no permit.

use super::column;
use crate::support::eventually;
use crate::support::rehearsal::Rehearsal;

/// Stops every node, and starts them all on the new release without waiting for any.
fn roll_out(operator: &mut Rehearsal, version: u32) {
    operator.shell(&format!(
        r#"tallyguard manifest node --image new/tallyguard-node --security-version {version} \
          --out {version}.manifest
        kill $(cat node-?/node.pid); wait $(cat node-?/node.pid)
        for machine in node-1 node-2 node-3; do
          rsync new/tallyguard{{,-node}} $machine:/usr/local/bin
          rsync {version}.manifest $machine:/etc/tallyguard/node.manifest
          $machine/tallyguard node --machine $machine --mesh $machine/mesh &>> $machine/node.log &
          echo $! > $machine/node.pid
        done"#
    ));
}

fn await_keepers(operator: &mut Rehearsal) {
    eventually("every node can park", || {
        let status = operator.status();
        (status["healthy"] == true && column(&status, "has_keeper") == [true; 3]).then_some(())
    });
}

#[test]
fn an_upgrade_of_every_node_at_once_fails_no_call_and_a_downgrade_gets_no_baton() {
    let (mut operator, _) = Rehearsal::set_up();
    await_keepers(operator.fetch_new_release());
    let (id, load) = (operator.status()["mesh_id"].clone(), operator.load());
    roll_out(&mut operator, 2);
    await_keepers(&mut operator);
    let written = load.stop_unharmed();

    roll_out(&mut operator, 1);
    eventually("every keeper refuses", || {
        let notes = column(&operator.status(), "note");
        notes.iter().all(|note| note.to_string().contains("lower security version")).then_some(())
    });
    roll_out(&mut operator, 3);
    await_keepers(&mut operator);
    assert_eq!(operator.status()["mesh_id"], id);
    assert_eq!(column(&operator.status(), "security_version"), [3; 3]);
    operator.shell("tallyguard order node-floor 3 --yes && tallyguard status --wait");
    operator.assert_kept(&written);
}
