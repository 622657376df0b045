//! Keeping the cells' floors level, and the copies of the mesh directory in step.

use super::second_cell::{LAPTOP, OLD, add_a_cell, fails, set_up};
use crate::runbooks::assert_says;
use crate::support::TIMEOUT;
use crate::support::rehearsal::Rehearsal;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_protocol::floors::FloorLevels;

const HIDE_SECOND: &str = r"cp mesh/tallyguard.toml true.toml; sed -i -E 's/(\.1[123]):7401/\1:7409/' mesh/tallyguard.toml";
const RECONNECT: &str = "cp true.toml mesh/tallyguard.toml";

fn with_two_cells() -> Rehearsal {
    let mut operator = set_up();
    ["host-2", "host-3"].into_iter().for_each(|machine| operator.enrol(machine));
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old");
    operator
}

/// How many floors and revocations each cell signs for.
fn floors(operator: &Rehearsal) -> [usize; 2] {
    let mesh = MeshDir::open(&operator.path("old")).unwrap();
    ["main", "second"].map(|name| {
        let view =
            Leader::of(mesh.cell(Some(name)).unwrap(), TIMEOUT).unwrap().review().unwrap().view;
        FloorLevels::default().orders_to_reach(&FloorLevels::from(&view)).len()
    })
}

#[test]
fn reconcile_orders_what_a_cell_missed_and_only_shows_what_another_alone_reports() {
    let mut operator = with_two_cells();
    operator.shell(&format!(
        "name_in second; tallyguard order revoke-machine host-3 --cell main --yes {LAPTOP}; {HIDE_SECOND}"
    ));
    for order in ["revoke-machine host-2", "program-floor kv 1 --all-cells"] {
        let order = format!("tallyguard order {order} --yes --timeout 3");
        fails(&mut operator, &order, 3, "cell second MAY STILL");
    }
    fails(&mut operator, "tallyguard order reconcile --yes", 3, "cell second does not answer");
    operator.shell(RECONNECT);
    fails(&mut operator, "tallyguard order reconcile", 2, "revoke-machine host-2 --cell second");
    assert_eq!(floors(&operator), [3, 0]);
    fails(&mut operator, "sign --new", 2, "cell second LACKS revocations");
    assert_says(&operator.shell("tallyguard volume name other --json"), &["main"]);

    let said = operator.shell("TALLYGUARD_CELL=main tallyguard order reconcile --yes 2>&1");
    assert_says(&said, &[r#"only the cells ["main"]"#, "host-3 --cell second", "after 2 orders"]);
    assert_eq!(floors(&operator), [3, 2]);
    assert_says(&operator.shell("tallyguard order reconcile"), &["after 0 orders"]);
}

#[test]
fn a_floor_for_all_cells_reaches_each_or_says_so_and_a_refusal_by_all_leaves_no_file() {
    let mut operator = set_up();
    operator.shell("cp -r mesh lone");
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old");
    fails(
        &mut operator,
        "tallyguard order node-floor 2 --all-cells --yes",
        1,
        "could never rejoin",
    );
    assert_eq!(operator.shell("find mesh -name 'node-floor*'"), "");
    fails(&mut operator, "tallyguard order node-floor 1 --all-cells --cell main", 2, "neither");
    operator.shell("TALLYGUARD_CELL=main tallyguard order node-floor 1 --all-cells --yes");
    assert_eq!(floors(&operator), [1, 1]);

    let from_lone = "tallyguard order signer-floor 1 --all-cells --yes --mesh lone";
    fails(&mut operator, from_lone, 2, "another MAY STILL LACK the floor");
    operator.shell("tallyguard config merge lone --trust --yes; tallyguard order reconcile --yes");
    assert_eq!(floors(&operator), [2, 2]);
}

#[test]
fn a_machine_gets_no_volumes_name_no_floor_and_no_other_hosts_key() {
    let mut operator = with_two_cells();
    operator.shell("create second; tallyguard order revoke-machine host-3 --yes; publish");
    assert_eq!(operator.shell("grep -rlE 'account-|logins' host-2/mesh || true"), "");
    let files = operator.shell("find host-2/mesh -type f");
    assert!(!["floors", "host-1", "host-3"].iter().any(|it| files.contains(it)), "{files}");
    operator.shell("tallyguard config check --mesh host-2/mesh --machine host-2");
    operator.shell("tallyguard status --wait --mesh host-2/mesh; kv host-2 $logins");

    for command in [
        "sign_kv 1 --cell main --mesh",
        "tallyguard order reconcile --mesh",
        "tallyguard recover plan --cell main --mesh",
        "tallyguard config merge --trust",
    ] {
        fails(&mut operator, &format!("{command} host-2/mesh"), 2, "a machine's copy");
    }
    fails(&mut operator, "tallyguard config export old", 2, "no earlier export");
}

#[test]
fn a_trusted_merge_takes_the_later_move_and_names_each_volume() {
    let mut operator = with_two_cells();
    let merge = "tallyguard config merge old --trust";
    let said = operator.shell(&format!(
        "tallyguard order move --volume account-7 --to second {OLD}
        tallyguard order set-program kv-next --volume account-8 --yes {OLD}; {merge}"
    ));
    assert_says(
        &said,
        &[r#"1 moved volumes: ["account-7"]"#, r#"volume "account-8", which differs"#],
    );
    // The copy's move is now the earlier one.
    let said =
        operator.shell(&format!("tallyguard order move --volume account-7 --to main; {merge}"));
    assert!(said.contains("has carried out order") && !said.contains("moved volumes"), "{said}");
    let said = operator.shell(&format!("tallyguard config merge mesh --trust {OLD}"));
    assert_says(&said, &[r#"1 moved volumes: ["account-7"]"#]);

    operator.shell(&format!(
        "touch old/gone-0123456789abcdef; {merge}; test -e mesh/gone-0123456789abcdef"
    ));
}
