//! A colleague revokes a machine while the first cell has yet to learn of a second.

use super::second_cell::{LAPTOP, OLD, PUT, add_a_cell, fails, set_up};
use crate::runbooks::{CELLS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};
use crate::support::{TIMEOUT, eventually};
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::leader::Leader;

/// Leaves the second cell active and unknown to the first.
fn introduce_too_late() -> Rehearsal {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("cp -r mesh old");
    operator.list_second_cell();
    let page = blocks(CELLS, "Add a cell");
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

fn finish_the_install(operator: &mut Rehearsal, flags: &str) {
    let said = operator.shell(&format!("tallyguard cell install --cell second {flags} 2>&1"));
    assert!(!said.contains("while all serve"), "{said}");
}

/// How many machines the second cell has revoked, and its node floor.
fn floors_of_second(operator: &mut Rehearsal) -> (usize, u32) {
    let cell = MeshDir::open(&operator.path("mesh")).unwrap().cell(Some("second")).unwrap();
    let view = Leader::of(cell, TIMEOUT).unwrap().review().unwrap().view;
    (view.revoked_machines.len(), view.node_floor)
}

#[test]
fn a_repeated_install_gives_the_new_cell_what_it_has_missed_and_nothing_later() {
    let mut operator = revoke_before_the_introduction();
    finish_the_install(&mut operator, "--yes");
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
fn what_one_cell_alone_reports_is_asked_about_and_the_new_cell_gets_no_name_until_then() {
    let mut operator = revoke_before_the_introduction();
    let install = "tallyguard cell install --cell second";
    // An install of the cell that reports them does not make them the directory's own.
    for command in [install, "tallyguard cell install --cell main", install] {
        fails(&mut operator, command, 2, "revoke-machine host-2 --cell second");
    }
    fails(&mut operator, "create second", 2, "cell second has no tag");
    assert_eq!(floors_of_second(&mut operator), (0, 0));
    finish_the_install(&mut operator, "--yes");
    operator.shell(&format!("create second; {PUT}"));
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn a_directory_that_has_them_on_file_passes_them_on_unasked() {
    let mut operator = revoke_before_the_introduction();
    operator.shell(&format!("tallyguard config merge mesh --trust --yes {OLD}"));
    finish_the_install(&mut operator, LAPTOP);
    operator.shell(&format!("create second {OLD}; {PUT}"));
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn a_withdrawn_revocation_that_a_merge_brings_is_shown_until_its_file_is_deleted() {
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
    let page = blocks(CELLS, "Add a cell");
    operator.shell(page[0].split_once("tallyguard cell propose").unwrap().0);
    let shown = "tallyguard status; tallyguard cell propose --cell second";
    let before = operator.shell(shown);
    let after = operator.shell(&format!("rm mesh/cells/main/floors/revoke*; {shown}"));
    for words in ["the cell lacks a revocation", "  the revoked machine"] {
        assert!(before.contains(words) && !after.contains(words), "{before}{after}");
    }
}

#[test]
fn no_volume_moves_to_a_cell_that_its_own_has_no_record_of() {
    let mut operator = introduce_too_late();
    let order = "tallyguard order move --to second --volume account-1";
    fails(&mut operator, order, 2, "has no record of cell second");
    finish_the_install(&mut operator, "");
    operator.shell(order);
}

/// How many floors and revocations `status` says that each cell lacks.
fn warnings(operator: &mut Rehearsal, mesh: &str) -> [usize; 2] {
    eventually("both cells show their state", || {
        let text = operator.shell(&format!("tallyguard status --mesh {mesh}"));
        let status = operator.shell(&format!("tallyguard status --json --mesh {mesh}"));
        let cells = serde_json::from_str::<serde_json::Value>(&status).unwrap()["cells"].take();
        let counts = [0, 1].map(|cell| cells[cell]["lacks"].as_array().unwrap().len());
        let is_shown =
            text.matches("WARNING: the cell lacks").count() == counts.iter().sum::<usize>();
        (is_shown && [0, 1].iter().all(|&cell| cells[cell]["view"].is_object())).then_some(counts)
    })
}

#[test]
fn status_warns_while_a_cell_lacks_what_it_must_enforce() {
    let mut operator = set_up();
    ["host-2", "host-3", "host-4"].into_iter().for_each(|machine| operator.enrol(machine));
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell("tallyguard order revoke-machine host-4 --yes --cell main");
    assert_eq!(warnings(&mut operator, "mesh"), [0, 0]);

    operator.shell(r"cp mesh/tallyguard.toml true.toml; sed -i -E 's/(\.1[123]):7401/\1:7409/' mesh/tallyguard.toml");
    for order in ["revoke-machine host-2", "node-floor 1 --cell second"] {
        fails(
            &mut operator,
            &format!("tallyguard order {order} --yes --timeout 3"),
            3,
            "only pending",
        );
    }
    operator.shell("cp true.toml mesh/tallyguard.toml; tallyguard order withdraw --cell second");
    assert_eq!(warnings(&mut operator, "mesh"), [0, 2]);
    let advice = operator.shell("tallyguard status");
    for command in advice.split("; run `").skip(1) {
        operator.shell(&format!("{} --yes", command.split_once('`').unwrap().0));
    }
    assert_eq!(warnings(&mut operator, "mesh"), [0, 0]);

    // This directory learns of the cell only after it has revoked a machine in every cell.
    fails(
        &mut operator,
        &format!("tallyguard order revoke-machine host-3 --yes {OLD}"),
        2,
        "MAY STILL SERVE",
    );
    operator.shell(&format!("tallyguard config merge mesh --trust --yes {OLD}"));
    assert_eq!(warnings(&mut operator, "old"), [0, 1]);
    operator.shell("tallyguard config merge old --trust --yes");
    assert_eq!(warnings(&mut operator, "mesh"), [0, 1]);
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
    assert_eq!(warnings(&mut operator, "mesh"), [0, 1]);
    operator.shell("tallyguard order submit first --cell main; tallyguard order submit other");
    assert_eq!(warnings(&mut operator, "mesh"), [0, 0]);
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
    let page = blocks(CELLS, "Add a cell");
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
fn a_cell_founded_while_another_is_down_takes_a_pending_revocation_unless_its_file_is_deleted() {
    for (choice, revoked) in [("rm mesh/cells/main/floors/revoke*", 0), ("true", 1)] {
        let mut operator = set_up();
        let founding = submit_a_withdrawn_order_in_an_outage(&mut operator);
        let shown = operator.shell("tallyguard cell propose --cell second");
        assert!(shown.contains("  the revoked machine"), "{shown}");
        operator.shell(&format!("{choice}; {founding}"));
        assert_eq!(revoked_in_second(&mut operator), revoked);
    }
}

#[test]
fn a_new_cell_waits_for_the_operators_choice_after_a_withdrawal() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell(
        r#"cp mesh/tallyguard.toml true.toml
        sed -i -E 's/^(client = "127.0.0.[123]):[0-9]+"/\1:1"/' mesh/tallyguard.toml"#,
    );
    let revoke = "tallyguard order revoke-machine host-2 --yes";
    fails(&mut operator, &format!("{revoke} --timeout 0.1"), 3, "only pending");
    operator.shell("cp true.toml mesh/tallyguard.toml; tallyguard order withdraw");
    let founding = start_to_found_a_second_cell(&mut operator);
    fails(&mut operator, "tallyguard cell propose --cell second", 1, "withdrawn or void");
    operator.shell(&format!("{revoke} --cell main; {founding}"));
    assert_eq!(revoked_in_second(&mut operator), 1);
}

#[test]
fn a_submitted_revocation_reaches_a_new_cell_while_its_cell_is_down() {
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

#[test]
fn a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell(
        r#"cp old/tallyguard.toml true.toml
        sed -i -E 's/^(client = "127.0.0.[123]):[0-9]+"/\1:1"/' old/tallyguard.toml"#,
    );
    for order in ["revoke-machine host-2", "node-floor 1 --all-cells"] {
        let give = format!("tallyguard order {order} --yes --timeout 0.1 {LAPTOP}");
        fails(&mut operator, &give, 3, "only pending");
    }
    let status = operator.shell(
        "cp true.toml old/tallyguard.toml; cp -r mesh colleague
        tallyguard config merge old --trust --yes --mesh colleague
        tallyguard status --mesh colleague",
    );
    assert_says(&status, &["revoke-machine host-2 --cell second"]);
    operator.shell(&format!(
        "tallyguard config merge mesh --trust --yes {OLD}
        tallyguard order reconcile --yes {LAPTOP}"
    ));
    assert_eq!(floors_of_second(&mut operator), (1, 1));
}

#[test]
fn no_old_note_or_mark_of_a_lone_cell_changes_a_later_order() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell(
        r#"cp mesh/tallyguard.toml true.toml
        sed -i -E 's/^(client = "127.0.0.[123]):[0-9]+"/\1:1"/' mesh/tallyguard.toml"#,
    );
    for order in ["revoke-machine host-2", "signer-floor 1"] {
        fails(
            &mut operator,
            &format!("tallyguard order {order} --yes --timeout 0.1"),
            3,
            "only pending",
        );
    }
    // The merge brings the note of the withdrawal back.
    operator.shell(
        "cp true.toml mesh/tallyguard.toml; tallyguard order withdraw
        rm mesh/cells/main/floors/revoke*; cp -r mesh old
        tallyguard order signer-floor 1 --yes; tallyguard config merge old --trust --yes",
    );
    operator.enrol("host-3");
    add_a_cell(&mut operator);
    operator.shell("tallyguard order revoke-machine host-2 --cell main --yes; tallyguard order reconcile --yes");
    assert_eq!(floors_of_second(&mut operator).0, 0);
}

const CUT_OFF: &str = r#"cp mesh/tallyguard.toml true.toml
sed -i -E 's/^(client = "[0-9.]+):[0-9]+"/\1:1"/' mesh/tallyguard.toml"#;

fn leave_pending(operator: &mut Rehearsal, order: &str) {
    operator.shell(CUT_OFF);
    fails(operator, &format!("tallyguard order {order} --yes --timeout 0.1"), 3, "only pending");
    operator.shell("cp true.toml mesh/tallyguard.toml");
}

#[test]
fn no_merge_widens_an_order_or_calls_an_enforced_one_withdrawn() {
    let mut operator = set_up();
    operator.enrol("host-2");
    leave_pending(&mut operator, "revoke-machine host-2");
    operator.shell("tallyguard order withdraw; rm mesh/cells/main/floors/revoke*");
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old");
    leave_pending(&mut operator, "signer-floor 1 --all-cells");
    operator.shell(&format!(
        "tallyguard order withdraw --cell second
        tallyguard order signer-floor 1 --all-cells --yes {OLD}
        tallyguard order revoke-machine host-2 --cell main --yes {OLD}
        tallyguard config merge old --trust --yes; tallyguard order reconcile --yes"
    ));
    assert_eq!(floors_of_second(&mut operator).0, 0);
    operator.enrol("host-3");
}

#[test]
fn a_revocation_that_release_0_5_left_pending_reaches_a_cell_that_is_merged_in() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell("cp -r mesh before");
    leave_pending(&mut operator, "revoke-machine host-2 --cell main");
    // That release wrote just this file, with or without --cell.
    operator.shell("rm -r mesh/floor-notes; mv mesh old; mv before mesh");
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh colleague");
    for (copy, into) in [("old", "colleague"), ("mesh", "old")] {
        let status = operator.shell(&format!(
            "tallyguard config merge {copy} --trust --yes --mesh {into} 2>&1; tallyguard status --mesh {into}"
        ));
        assert_says(&status, &["for every cell", "revoke-machine host-2 --cell second"]);
    }
}

#[test]
fn nothing_rests_on_an_empty_folder_which_version_control_would_drop() {
    let mut operator = set_up();
    leave_pending(&mut operator, "revoke-machine host-1");
    let copy = operator.shell(
        "rm mesh/cells/main/floors/revoke*; find mesh -type d -empty -delete
        tallyguard status; cat mesh/floors/cells/main.json",
    );
    assert_says(&copy, &[r#""revoked": []"#]);
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
    operator.list_second_cell();
    let page = crate::support::rehearsal::blocks(crate::runbooks::CELLS, "Add a cell");
    let start = &page[0][..page[0].find("tallyguard cell propose").unwrap()];
    operator.shell(&format!("{start}tallyguard cell propose --cell second"));
}

fn with_a_revocation_submitted_to_second() -> Rehearsal {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell(
        "tallyguard order revoke-machine host-1 --cell second --yes --out revocation \
          --sequence $(tallyguard order next --cell second)",
    );
    leave_pending(&mut operator, "submit revocation");
    operator
}

#[test]
fn a_withdrawn_revocation_that_is_given_to_one_cell_stays_in_question_for_the_others() {
    let mut operator = with_a_revocation_submitted_to_second();
    operator.shell(
        "tallyguard order withdraw --cell second; tallyguard order revoke-machine host-1 --cell second --yes
        for n in 1 2 3; do stop node-$n node; done
        for n in 1 2 3; do start node-$n node --start recover; done",
    );
    fails(&mut operator, "tallyguard recover plan --cell main", 1, "withdrawn or void");
}

#[test]
fn a_revocation_for_every_cell_outlives_the_folder_of_a_given_up_one() {
    let mut operator = with_a_revocation_submitted_to_second();
    let status = operator.shell(
        "for verb in retire give-up; do tallyguard cell $verb --cell second --yes; done
        rm -r mesh/cells/second; tallyguard status",
    );
    assert_says(&status, &["revoke-machine host-1 --cell main"]);
}

#[test]
fn a_machine_gets_a_withdrawn_floor_that_release_0_5_has_given_again() {
    let mut operator = set_up();
    leave_pending(&mut operator, "signer-floor 1");
    // That release writes no notes.
    operator.shell(
        "tallyguard order withdraw; mv mesh/floor-notes notes; tallyguard order signer-floor 1 --yes
        rm -r mesh/floor-notes; mv notes mesh/floor-notes",
    );
    operator.enrol("host-2");
}

const READ_MAINS_LOGS: &str = "for n in 1 2 3; do stop node-$n node; done
for n in 1 2 3; do start node-$n node --start recover; done";

#[test]
fn a_withdrawal_outlives_the_folder_of_a_given_up_cell() {
    let mut operator = with_a_revocation_submitted_to_second();
    operator.shell(&format!(
        "tallyguard order withdraw --cell second
        for verb in retire give-up; do tallyguard cell $verb --cell second --yes; done
        rm -r mesh/cells/second; {READ_MAINS_LOGS}"
    ));
    fails(&mut operator, "tallyguard recover plan --cell main", 1, "withdrawn or void");
}

#[test]
fn a_revocation_that_is_submitted_anew_is_wanted_in_every_cell() {
    let mut operator = with_a_revocation_submitted_to_second();
    operator.shell(
        "tallyguard order withdraw --cell second
        tallyguard order revoke-machine host-1 --cell second --yes --out anew \
          --sequence $(tallyguard order next --cell second)",
    );
    fails(&mut operator, "tallyguard order submit anew", 2, "STILL SERVE");
    operator.shell(&format!("{READ_MAINS_LOGS}; tallyguard recover plan --cell main"));
}

#[test]
fn a_merge_asks_about_no_revocation_that_the_charter_proves() {
    let mut operator = set_up();
    operator.enrol("host-2");
    operator.shell(&format!(
        "cp -r mesh old; tallyguard order revoke-machine host-2 --yes
        {READ_MAINS_LOGS}; tallyguard recover plan"
    ));
    operator.sign_and_apply("mesh");
    operator.shell(&format!("tallyguard config merge mesh --trust {OLD}"));
}

/// Both cells took an order that the logs of `main` and the directory `old` lack.
fn with_old_logs_and_an_old_directory(order: &str) -> Rehearsal {
    let mut operator = set_up();
    operator.enrol("host-2");
    add_a_cell(&mut operator);
    operator.shell(&format!(
        "cp -r mesh old
        for n in 1 2 3; do stop node-$n node; done
        for n in 1 2 3; do cp -a node-$n/data snapshot-$n; start node-$n node; done
        tallyguard status --wait; tallyguard order {order} --yes
        for n in 1 2 3; do stop node-$n node; stop node-$n keeper; done
        for n in 1 2 3; do
          rm node-$n/data/*; cp -a snapshot-$n/* node-$n/data; start node-$n node --start recover
        done"
    ));
    operator
}

#[test]
fn a_plan_stops_for_a_revocation_that_only_another_cell_still_has() {
    let mut operator = with_old_logs_and_an_old_directory("revoke-machine host-2");
    let (plan, advice) = (
        format!("tallyguard recover plan --cell main {LAPTOP}"),
        "revoke-machine host-2 --cell main",
    );
    fails(&mut operator, &plan, 2, advice);
    fails(&mut operator, &format!("tallyguard recover --cell main --yes {LAPTOP}"), 2, advice);
    let give = format!("tallyguard order {advice} --yes --timeout 0.1 {LAPTOP}");
    fails(&mut operator, &give, 3, "only pending");
    assert_says(&operator.shell(&plan), &["the revoked machine"]);
}

#[test]
fn so_it_does_for_a_floor_until_the_operator_says_that_the_cells_differ() {
    let mut operator = with_old_logs_and_an_old_directory("node-floor 1 --cell second");
    let plan = "tallyguard recover plan --cell main";
    fails(&mut operator, &format!("{plan} {OLD}"), 2, "node-floor 1 --cell main");
    // The directory that gave the order knows whom it was for.
    operator.shell(&format!("{plan} {OLD} --other-cells-differ; {plan}"));
}

fn recover_second(operator: &mut Rehearsal, mesh: &str) {
    operator.shell(&format!(
        "for n in 11 12 13; do stop node-$n node; stop node-$n keeper; done
        for n in 11 12 13; do start node-$n node --start recover; done
        tallyguard recover plan --cell second --mesh {mesh}
        roots_sign {mesh}/cells/second/proposal.json
        tallyguard recover apply --cell second --mesh {mesh} || test $? = 6
        roots_sign {mesh}/cells/second/confirmation.json
        tallyguard recover apply --cell second --mesh {mesh}"
    ));
}

fn plan_after_second_is_recovered_from(mesh: &str) {
    let mut operator = with_old_logs_and_an_old_directory("revoke-machine host-2");
    recover_second(&mut operator, mesh);
    let plan = format!("tallyguard recover plan --cell main {LAPTOP}");
    fails(&mut operator, &plan, 2, "revoke-machine host-2 --cell main");
}

#[test]
fn so_it_does_if_the_directory_learned_of_it_only_by_recovering_that_cell() {
    plan_after_second_is_recovered_from("old");
}

#[test]
fn so_it_does_if_that_cell_has_since_been_recovered_from_another_directory() {
    plan_after_second_is_recovered_from("mesh");
}
