//! A colleague revokes a machine while the first cell has yet to learn of a second.

use super::second_cell::{LAPTOP, OLD, PUT, add_a_cell, fails, set_up};
use crate::runbooks::{RUNBOOKS, assert_says};
use crate::support::eventually;
use crate::support::rehearsal::{Rehearsal, blocks};

/// Leaves the second cell active and unknown to the first.
fn introduce_too_late() -> Rehearsal {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("cp -r mesh old");
    operator.list_second_cell();
    let page = blocks(RUNBOOKS, "Add a cell");
    let (start, finish) = page[0].split_at(page[0].find("tallyguard cell install").unwrap());
    let said = operator.shell(&format!(
        r#"{start}
        cp mesh/tallyguard.toml true.toml
        sed -i -E 's/^(client = "127.0.0.[123]):[0-9]+"/\1:1"/' mesh/tallyguard.toml
        mkdir -p mesh/cells/main/floors
        tallyguard cell install --cell second 2>&1
        cp true.toml mesh/tallyguard.toml
        {}"#,
        finish.split_once('\n').unwrap().1
    ));
    assert_says(&said, &["cell main may have no record of another"]);
    operator
}

/// The same, and the first has revoked `host-2` since.
fn revoke_before_the_introduction() -> Rehearsal {
    let mut operator = introduce_too_late();
    operator.shell(&format!(
        "tallyguard order revoke-machine host-2 --yes {LAPTOP}
        tallyguard order node-floor 1 --yes {LAPTOP}"
    ));
    operator
}

fn finish_the_install(operator: &mut Rehearsal) {
    // It gives each cell five seconds, and then says to run it again.
    eventually("every cell is told", || {
        let said = operator.shell("tallyguard cell install --cell second 2>&1");
        (!said.contains("while all serve")).then_some(())
    });
}

/// How many machines the second cell has revoked, and its node floor.
fn floors_of_second(operator: &mut Rehearsal) -> (usize, u64) {
    let view = &operator.status()["cells"][1]["view"];
    (view["revoked_machines"].as_array().unwrap().len(), view["node_floor"].as_u64().unwrap())
}

#[test]
fn a_repeated_install_gives_the_new_cell_what_it_has_missed_and_nothing_later() {
    let mut operator = revoke_before_the_introduction();
    finish_the_install(&mut operator);
    assert_eq!(floors_of_second(&mut operator), (1, 1));

    operator.enrol("host-3");
    fails(&mut operator, &format!("tallyguard events {OLD}"), 2, "out of date");
    operator.shell(
        "tallyguard order revoke-machine host-3 --yes --cell main
        tallyguard cell install --cell second",
    );
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn so_does_the_first_new_name() {
    let mut operator = revoke_before_the_introduction();
    operator.shell(&format!("sign --new --cell second; {PUT}"));
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn and_so_it_does_from_a_merged_directory() {
    let mut operator = revoke_before_the_introduction();
    operator.shell(&format!(
        "tallyguard config merge mesh --trust --yes {OLD}; sign --new --cell second {LAPTOP}; {PUT}"
    ));
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn a_new_cell_does_not_take_a_withdrawn_revocation_unasked_even_from_a_merged_directory() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell(
        r#"cp -r mesh old
        tallyguard order revoke-machine host-2 --yes --sequence "$(tallyguard order next)" --out void
        tallyguard order withdraw
        sed -i -E 's/^(client = "127.0.0.[123]):[0-9]+"/\1:1"/' old/tallyguard.toml"#,
    );
    let submit = format!("tallyguard order submit void --timeout 0.1 {LAPTOP}");
    fails(&mut operator, &submit, 3, "only pending");
    operator.shell("cp mesh/tallyguard.toml old; tallyguard config merge old --trust --yes");
    operator.list_second_cell();
    let page = blocks(RUNBOOKS, "Add a cell");
    operator.shell(page[0].split_once("tallyguard cell propose").unwrap().0);
    fails(&mut operator, "tallyguard cell propose --cell second", 2, "has used its number");
    operator.shell("rm mesh/cells/main/floors/revoke*; tallyguard cell propose --cell second");
}

#[test]
fn no_volume_moves_to_a_cell_that_its_own_has_no_record_of() {
    let mut operator = introduce_too_late();
    let order = "tallyguard order move --to second --volume account-1";
    fails(&mut operator, order, 2, "has no record of cell second");
    operator.shell("rm mesh/cells/second/elders.json");
    fails(&mut operator, order, 2, "has no record of cell second");
    finish_the_install(&mut operator);
    operator.shell(order);
}

#[test]
fn a_directory_that_does_not_know_the_elder_introduces_no_empty_cell_that_lacks_a_revocation() {
    let mut operator = revoke_before_the_introduction();
    // A merge without --trust leaves it out.
    operator.shell("rm mesh/cells/second/elders.json");
    fails(&mut operator, "sign --new --cell second", 2, "revoke-machine host-2 --cell second");
    assert_eq!(floors_of_second(&mut operator).0, 0);
    operator.shell(&format!(
        "tallyguard order revoke-machine host-2 --cell second --yes; sign --new --cell second; {PUT}"
    ));
}

#[test]
fn a_submitted_revocation_succeeds_only_once_every_cell_has_it() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell(&format!(
        r#"revoke="tallyguard order revoke-machine host-2 --yes --sequence"
        $revoke "$(tallyguard order next --cell main)" --out first {LAPTOP}
        $revoke "$(tallyguard order next --cell second)" --out other --cell second"#
    ));
    fails(&mut operator, &format!("tallyguard order submit first {OLD}"), 2, "MAY STILL SERVE");
    fails(&mut operator, "tallyguard order submit first", 2, r#"["second"] STILL SERVE"#);
    operator.shell("tallyguard order submit first --cell main; tallyguard order submit other");
    assert_eq!(floors_of_second(&mut operator).0, 1);
}

/// Leaves pending in `mesh` a revocation that was withdrawn. The first cell is down, and the nodes
/// of a second wait to found it. Returns the rest of the founding.
fn submit_a_withdrawn_order_in_an_outage(operator: &mut Rehearsal) -> String {
    operator.enrol("host-2");
    operator.shell(
        r#"cp -r mesh old
        tallyguard order revoke-machine host-2 --yes --sequence "$(tallyguard order next)" --out void
        tallyguard order withdraw
        for n in 1 2 3; do stop node-$n node; done"#,
    );
    let submit = format!("tallyguard order submit void --timeout 0.1 {LAPTOP}");
    fails(operator, &submit, 3, "only pending");
    operator.shell("tallyguard config merge old --trust --yes");
    start_to_found_a_second_cell(operator)
}

fn start_to_found_a_second_cell(operator: &mut Rehearsal) -> String {
    operator.list_second_cell();
    let page = blocks(RUNBOOKS, "Add a cell");
    let founding = page[0].split_once("for machine in $(basename").unwrap().0;
    let (start, rest) = founding.split_at(founding.find("tallyguard cell propose").unwrap());
    operator.shell(start);
    rest.into()
}

fn revoked_in_second(operator: &mut Rehearsal) -> usize {
    eventually("the new cell shows its state", || {
        operator.status()["cells"][1]["view"]["revoked_machines"].as_array().map(Vec::len)
    })
}

#[test]
fn a_cell_founded_while_another_is_down_takes_no_withdrawn_revocation_unasked() {
    for (choice, revoked) in [("floors/revoke*", 0), ("submitted/revoke*", 1)] {
        let mut operator = set_up();
        let founding = submit_a_withdrawn_order_in_an_outage(&mut operator);
        fails(&mut operator, "tallyguard cell propose --cell second", 2, "cannot be asked");
        operator.shell(&format!("rm mesh/cells/main/{choice}; {founding}"));
        assert_eq!(revoked_in_second(&mut operator), revoked);
    }
}

#[test]
fn nor_does_one_that_is_founded_after_the_other_was_given_up() {
    let mut operator = set_up();
    submit_a_withdrawn_order_in_an_outage(&mut operator);
    operator.shell(
        r#"sed -zi -E 's/\[\[cell\]\]\nname = "main"([^[]|\[\[cell\.)*//' mesh/tallyguard.toml
        find mesh/cells/main -mindepth 1 -maxdepth 1 ! -name rules.json ! -name floors \
          ! -name submitted -exec rm -r {} +"#,
    );
    fails(&mut operator, "tallyguard cell propose --cell second", 2, "cannot be asked");
}

#[test]
fn a_submitted_revocation_with_a_receipt_raises_no_question_while_its_cell_is_down() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell(
        r#"tallyguard order revoke-machine host-2 --yes --sequence "$(tallyguard order next)" --out it
        tallyguard order submit it
        for n in 1 2 3; do stop node-$n node; done"#,
    );
    let founding = start_to_found_a_second_cell(&mut operator);
    operator.shell(&founding);
    assert_eq!(revoked_in_second(&mut operator), 1);
}

#[test]
fn a_host_cannot_make_a_pending_revocation_outlast_its_file() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
    let revoke = "tallyguard order revoke-machine host-2 --yes --timeout 0.1";
    fails(&mut operator, revoke, 3, "only pending");
    operator.shell(
        "cp -r mesh hosts; mkdir -p hosts/floors; cp mesh/cells/main/floors/revoke* hosts/floors
        tallyguard config merge hosts; rm mesh/cells/main/floors/revoke*",
    );
    assert_eq!(operator.shell("find mesh -name 'revoke*'").trim(), "");
}
