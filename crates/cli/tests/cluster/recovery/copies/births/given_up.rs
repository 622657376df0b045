//! What is left when a cell is given up, by a directory that has missed some of its last days.

use super::super::second_cell::{LAPTOP, PUT, fails, set_up};
use super::{SIGN_ONLY, give_up, with_two_cells};
use crate::runbooks::{CELLS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};
use tallyguard_ops::MeshDir;

const GET: &str = r#"echo '{"op": "get", "key": "attempts"}' | kv host-1 $logins"#;
const LOST: &str = "was lost with a cell";

/// Gives up the cell `second` in the directory `mesh`, and keeps any that was added after it.
pub(super) fn give_up_second(operator: &mut Rehearsal) {
    operator.shell(
        r#"for n in 11 12 13; do stop node-$n node; done
        sed -zi -E 's/\[\[cell\]\]\nname = "second"([^[]|\[\[cell\.)*//' mesh/tallyguard.toml
        find mesh/cells/second -mindepth 1 ! -name rules.json -delete"#,
    );
    give_up(operator, "tallyguard volume list");
}

/// Gives these orders from another copy of the directory.
fn elsewhere(operator: &mut Rehearsal, orders: &[&str]) {
    operator.shell("cp -r mesh other");
    for order in orders {
        operator.shell(&format!("tallyguard order {order} --mesh other"));
    }
}

#[test]
fn a_volume_whose_move_the_register_missed_outlives_the_cell_that_it_left() {
    let mut operator = with_two_cells();
    operator.shell(&format!(
        "{SIGN_ONLY}; create second; {PUT}
        for name in stayed retired given ordered; do create_as $name second; done
        create_as left main; tallyguard order move --volume $left --to second"
    ));
    let moved =
        "move --to main --volume $logins --volume $retired --volume $given --volume $ordered";
    elsewhere(&mut operator, &[moved, "retire --yes --volume $retired"]);
    give_up_second(&mut operator);
    operator.shell(
        "for name in $logins $retired $given $ordered; do sign_only $name --cell main; done",
    );

    assert_says(&operator.shell("tallyguard volume inspect $logins"), &["is live in cell main"]);
    assert_says(&operator.shell("tallyguard volume inspect $retired"), &["is destroyed"]);
    operator.shell("tallyguard volume verify $logins --machine host-1 --disk host-1/$logins; sign");
    assert_says(&operator.shell(GET), &[r#""value":"0""#]);
    operator.shell(
        "tallyguard order set-program kv-next --volume $given --yes
        tallyguard order move --volume $ordered --to main",
    );
    // The cell that `left` came from still has its last record, which must not serve again.
    for name in ["$stayed", "$left"] {
        for command in [
            "sign_only NAME",
            "sign_only NAME --new --cell main",
            "tallyguard volume inspect NAME",
            "tallyguard order move --volume NAME --to main",
        ] {
            fails(&mut operator, &command.replace("NAME", name), 2, LOST);
        }
    }
}

pub(super) fn with_three_cells() -> Rehearsal {
    let mut operator = with_two_cells();
    ["node-21", "node-22", "node-23"].into_iter().for_each(|machine| operator.enrol(machine));
    operator.shell(
        r#"printf '\n[[cell]]\nname = "third"\n' >> mesh/tallyguard.toml
        list_seat 21 east; list_seat 22 west; list_seat 23 north"#,
    );
    let founding = blocks(CELLS, "Add a cell")[0].replace("second", "third");
    operator.shell(&founding.replace("node-11 node-12 node-13", "node-21 node-22 node-23"));
    operator
}

/// Moves `logins` from `main` by way of these cells, unseen by the register, and gives up `second`.
fn move_unseen_through(cells: &[&str]) -> Rehearsal {
    let mut operator = with_three_cells();
    operator.shell(&format!("create main; {PUT}"));
    let moves = Vec::from_iter(cells.iter().map(|to| format!("move --volume $logins --to {to}")));
    elsewhere(&mut operator, &Vec::from_iter(moves.iter().map(String::as_str)));
    give_up_second(&mut operator);
    operator
}

#[test]
fn signing_again_is_enough_however_many_moves_the_register_missed() {
    for cells in [&["second", "third"][..], &["third", "second", "third"]] {
        let mut operator = move_unseen_through(cells);
        operator.shell("sign --cell third; for n in 1 2 3; do stop node-$n node; done");
        assert_says(&operator.shell(GET), &[r#""value":"0""#]);
        // A registered name is still signed while its cell is down.
        operator.shell("for n in 21 22 23; do stop node-$n node; done; sign");
    }
}

#[test]
fn a_volume_is_found_beyond_a_given_up_cell_that_the_register_never_saw_it_in() {
    let mut operator = move_unseen_through(&["second", "third"]);
    fails(&mut operator, "tallyguard volume inspect $logins", 2, "only cell third says");
    operator.shell("tallyguard config merge other --trust --yes");
    assert_says(&operator.shell("tallyguard volume inspect $logins"), &["is live in cell third"]);
    operator.shell("tallyguard order move --volume $logins --to third; sign");
    assert_says(&operator.shell(GET), &[r#""value":"0""#]);
}

#[test]
fn a_merge_takes_the_names_and_rules_of_a_given_up_cell_and_does_not_bring_it_back() {
    let mut operator = with_two_cells();
    operator.shell(&format!(
        "create second --mesh old; {PUT}
        tallyguard order move --volume $logins --to main --mesh old"
    ));
    give_up_second(&mut operator);
    operator.shell("rm -r mesh/cells/second; cp mesh/tallyguard.toml alone.toml");
    for copy in ["node-1/mesh", "old --trust"] {
        let said = operator.shell(&format!("tallyguard config merge --yes {copy} 2>&1"));
        assert_eq!(operator.shell("ls mesh/cells/second").trim(), "rules.json");
        assert_says(&said, &["cell second, which has been given up"]);
        operator.shell("cmp mesh/tallyguard.toml alone.toml; tallyguard volume list");
    }
    assert_says(&operator.shell(&format!("sign; {GET}")), &[r#""value":"0""#]);
}

#[test]
fn a_name_with_data_is_not_new_when_one_cell_is_left() {
    let mut operator = with_two_cells();
    operator.shell(&format!("{SIGN_ONLY}; create main; {PUT}"));
    give_up_second(&mut operator);
    operator.shell("mv old before; cp -r mesh old; rm -r old/volumes*; cp -r before/volumes* old");
    fails(&mut operator, &format!("sign {LAPTOP} --new"), 2, "is not new");
    operator.shell(&format!("sign {LAPTOP} --cell main"));

    // A command can still be run again.
    operator.shell("logins=$(tallyguard volume name fresh)");
    super::cut_off(&mut operator, "--request 1");
    operator.shell(&format!("sign {LAPTOP} --new --request 1; sign --new --request 1"));
}

#[test]
fn a_volume_that_has_left_a_given_up_cell_still_needs_its_rules() {
    let mut operator = with_two_cells();
    operator
        .shell(&format!("create second; {PUT}; tallyguard order move --volume $logins --to main"));
    give_up_second(&mut operator);
    operator.shell("mv mesh/cells/second aside");
    fails(&mut operator, "sign", 2, "put that file back");
    assert_says(&operator.shell(&format!("mv aside mesh/cells/second; sign; {GET}")), &[r#""0""#]);
}

const SHUT_OUT: &str = "tallyguard order revoke-machine host-2 --yes
    tallyguard order node-floor 1 --yes; tallyguard order signer-floor 1 --yes
    tallyguard order program-floor kv 1 --yes";
const LOSE_MAIN: &str = "for n in 1 2 3; do stop node-$n node; done";

/// Runs `steps`, which lose the only cell. Asserts that one in its place has all of [`SHUT_OUT`].
fn assert_next_cell_inherits(steps: &str) {
    let view = &replace_the_only_cell(steps).0.status()["cells"][0]["view"];
    let revoked = view["revoked_machines"].as_array().unwrap();
    assert_eq!(revoked.len(), 1, "the next cell lacks the revocation");
    assert_eq!([&view["node_floor"], &view["signer_floor"]], [1, 1]);
    assert!(view["program_floors"].as_array().unwrap().contains(&serde_json::json!(["kv", 1])));
}

/// Also returns what its founding printed.
fn replace_the_only_cell(steps: &str) -> (Rehearsal, String) {
    let mut operator = set_up();
    operator.enrol("host-2");
    let main = MeshDir::open(&operator.path("mesh")).unwrap().cell(None).unwrap();
    let gone = format!("touch mesh/gone-{:.16}", main.rules().unwrap().lineage());
    operator.shell(&steps.replace("GONE", &gone));
    operator.shell("rm -r node-{1,2,3}/{data,mesh/cells/main}");
    let founding = blocks(CELLS, "Add a cell")[0].replace("second", "main");
    let founding = founding.replace("node-11 node-12 node-13", "node-1 node-2 node-3");
    let printed = operator.shell(&format!("{{ {founding}\n}} 2>&1"));
    (operator, printed)
}

#[test]
fn what_the_only_cell_enforced_outlives_its_directory() {
    assert_next_cell_inherits(&format!("{SHUT_OUT}; {LOSE_MAIN}; GONE; rm -r mesh/cells/main"));
}

#[test]
fn what_was_pending_for_a_given_up_cell_reaches_the_next() {
    let pending = SHUT_OUT.replace("--yes", "--yes --timeout 0.1 || test $? = 3");
    assert_next_cell_inherits(&format!(
        "{LOSE_MAIN}; {pending}; GONE; mv mesh/cells/{{main,lost}}
        find mesh/cells/lost -mindepth 1 ! -name rules.json ! -path '*/floors*' -delete"
    ));
}

#[test]
fn a_merge_brings_the_floors_of_a_given_up_cell_to_the_next() {
    let elsewhere = SHUT_OUT.replace("--yes", "--yes --mesh other");
    // Release 0.3 kept them only in the cell's directory.
    assert_next_cell_inherits(&format!(
        "cp -r mesh other; {elsewhere}; rm -rf other/floors; {LOSE_MAIN}; GONE
        rm -r mesh/cells/main
        tallyguard config merge other --trust && false || test $? = 2
        tallyguard config merge other --trust --yes; tallyguard config merge other --trust"
    ));
}

#[test]
fn merged_floors_outlive_the_directory_of_the_cell_that_enforced_them() {
    let elsewhere = SHUT_OUT.replace("--yes", "--yes --mesh other");
    assert_next_cell_inherits(&format!(
        "cp -r mesh other; {elsewhere}; tallyguard config merge other --yes --trust
        {LOSE_MAIN}; GONE; rm -r mesh/cells/main"
    ));
}

/// The directory and the lost cell look the same whether or not `other` gave these orders.
#[test]
fn the_signers_are_told_that_the_next_cell_lacks_what_only_an_unmerged_copy_knows() {
    let elsewhere = SHUT_OUT.replace("--yes", "--yes --mesh other");
    let (mut operator, printed) = replace_the_only_cell(&format!(
        "cp -r mesh other; {elsewhere}; {LOSE_MAIN}; GONE; rm -r mesh/cells/main"
    ));
    // To whoever drafts it, and to each of the two holders.
    assert_eq!(printed.matches("SERVES whatever was revoked").count(), 3, "{printed}");
    assert_says(&printed, &["It starts with no floor and no revoked machine"]);
    assert_eq!(operator.status()["cells"][0]["view"]["revoked_machines"], serde_json::json!([]));

    // A late merge leaves a warning, until the order has been given.
    operator.shell("mv other/cells/{main,lost}; tallyguard config merge other --trust --yes");
    assert_says(&operator.shell("tallyguard status"), &["revoke-machine host-2 --cell main"]);
    operator.shell("tallyguard order revoke-machine host-2 --yes");
    let status = operator.shell("tallyguard status");
    assert!(!status.contains("the cell lacks") && !status.contains("may lack"), "{status}");
    crate::support::eventually("the supervisors have seen the charter", || {
        (!operator.shell("tallyguard status").contains("lacks")).then_some(())
    });
}

#[test]
fn a_given_up_cells_name_is_refused_for_a_later_one() {
    let mut operator = with_two_cells();
    operator.shell("create second");
    give_up_second(&mut operator);
    operator.shell("cp old/tallyguard.toml mesh");
    fails(&mut operator, "tallyguard cell define --cell second --voters 3", 2, "another name");
}
