//! A copy of the mesh directory that has missed a second cell.

use crate::runbooks::{CELLS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};

/// Flags for the directory `old`, with the workstation's key and with a copy that remembers nothing.
pub(super) const OLD: &str = "--mesh old";
pub(super) const LAPTOP: &str = "--mesh old --signing-key laptop.key";
pub(super) const PUT: &str =
    r#"echo '{"op": "put", "key": "attempts", "value": "0"}' | kv host-1 $logins"#;

/// `sign` signs the volume `$logins`, and `create CELL` first gives that a new name in the cell.
pub(super) fn set_up() -> Rehearsal {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        r#"cp signing-1.key laptop.key; cp signing-1.key.delegation laptop.key.delegation
        logins=logins
        name_in() { logins=$(tallyguard volume name logins --cell "$@"); }
        create() { name_in "$@" && sign --new --cell "$@"; }
        sign() {
          tallyguard manifest program --name kv --image "$(command -v tallyguard)" \
            --security-version 1 --volume $logins --out manifests "$@" -- enclave kv
        }"#,
    );
    operator
}

#[track_caller]
pub(super) fn fails(operator: &mut Rehearsal, command: &str, code: u8, why: &str) {
    let printed = operator.shell(&format!("{command} 2>&1 || echo exit $?"));
    assert_says(&printed, &[why, &format!("exit {code}")]);
}

pub(super) fn add_a_cell(operator: &mut Rehearsal) {
    operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
}

#[test]
fn a_directory_from_before_a_cell_calls_the_mesh_neither_healthy_nor_balanced() {
    let mut operator = set_up();
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell(&format!("tallyguard status --wait --cell main {OLD}"));
    operator
        .shell("cp -r mesh one; cp old/tallyguard.toml one; tallyguard status --wait --mesh one");
    assert_says(&operator.shell(&format!("tallyguard status {OLD}")), &["out of date"]);
    let status = operator.shell(&format!("tallyguard status --json {OLD} 2> /dev/null"));
    assert_eq!(serde_json::from_str::<serde_json::Value>(&status).unwrap()["healthy"], false);
    fails(&mut operator, &format!("tallyguard status --wait {OLD}"), 3, "out of date");
    for flags in ["", "--dry-run"] {
        fails(&mut operator, &format!("tallyguard cell rebalance {flags} {OLD}"), 2, "out of date");
    }
}

#[test]
fn a_directory_from_before_a_cell_signs_no_used_name_and_spares_no_machine() {
    let mut operator = set_up();
    operator.shell(&format!("cp -r mesh old; sign_kv 1 {LAPTOP}"));
    add_a_cell(&mut operator);
    operator.shell(&format!("create second; {PUT}; cp manifests/$logins.manifest true"));
    operator.enrol("host-2");
    operator.shell("cp mesh/machines/host-2.pub old/machines");
    for (flags, why) in [("", "does not list"), ("--new", "shows the tag")] {
        fails(
            &mut operator,
            &format!("logins=plain sign {LAPTOP} {flags}"),
            2,
            "cell main knows of a cell",
        );
        operator.shell("rm -rf older; cp -r old older");
        fails(&mut operator, &format!("sign --mesh older {flags}"), 2, why);
    }
    let revoke = format!("tallyguard order revoke-machine host-2 --yes {LAPTOP}");
    fails(&mut operator, &revoke, 2, "MAY STILL SERVE");
    fails(&mut operator, &format!("tallyguard events {OLD}"), 2, "out of date");

    // With the cell closed the key remembers, and the cell's record outlives a recovery.
    operator.shell("for n in 1 2 3; do stop node-$n node; done; export TALLYGUARD_CELL=main");
    fails(
        &mut operator,
        &format!("logins=plain sign {OLD}"),
        2,
        "this signing key knows of a cell",
    );
    operator.turn_to("recovery.md", "Read the logs").rest();
    operator.shell(&format!("tallyguard recover plan {OLD}"));
    let sign_plan =
        "tallyguard root sign old/cells/main/proposal.json --key offline/root-1.key --yes";
    fails(&mut operator, sign_plan, 2, "takes its cell for the only one");
    operator.shell(&format!(
        "tallyguard config merge node-1/mesh {OLD}; tallyguard recover plan {OLD}"
    ));
    operator.sign_and_apply("old");
    operator.shell("mv old/cells/second aside");
    fails(&mut operator, &format!("tallyguard events {OLD}"), 2, "cell main knows of a cell");

    operator.shell("mv aside old/cells/second");
    fails(
        &mut operator,
        &format!("tallyguard events {OLD}"),
        2,
        "holds the charter of a cell that",
    );
    operator.shell(&format!("tallyguard config merge mesh --trust {OLD}"));
    operator.shell(&format!("sign {LAPTOP}; cmp manifests/$logins.manifest true; {revoke}"));
    let status = operator.shell(&format!("tallyguard status --json {OLD}"));
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["cells"][1]["view"]["revoked_machines"].as_array().unwrap().len(), 1);
}

#[test]
fn nor_does_one_that_has_merged_a_recovery_as_the_manual_says() {
    let mut operator = set_up();
    operator.shell("cp -r mesh older");
    add_a_cell(&mut operator);
    operator.shell(&format!("cp -r mesh old; create second; {PUT}"));
    operator.shell("for n in 1 2 3; do stop node-$n node; done; export TALLYGUARD_CELL=main");
    operator.turn_to("recovery.md", "Read the logs").rest();
    operator.shell("tallyguard recover plan");
    operator.sign_and_apply("mesh");
    operator.shell("unset TALLYGUARD_CELL");
    for (copy, why) in [("old", "is not new"), ("older", "shows the tag")] {
        let there = format!("--mesh {copy} --signing-key laptop.key");
        operator.shell(&format!("tallyguard config merge mesh --mesh {copy}"));
        fails(&mut operator, &format!("sign {there}"), 2, "");
        fails(&mut operator, &format!("sign --new {there}"), 2, why);
    }
    let revoke = "tallyguard order revoke-machine host-1 --yes --signing-key laptop.key";
    fails(&mut operator, &format!("{revoke} --mesh older"), 2, "MAY STILL SERVE");
}

#[test]
fn a_name_that_a_cell_holds_is_not_new_whatever_the_register_says() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell(&format!("cp -r mesh old; create second; {PUT}"));
    operator.shell("cp manifests/$logins.manifest true");
    for _before_and_after_it_moves in 0..2 {
        for sign in ["sign", "sign --cell second", "TALLYGUARD_CELL=main sign"] {
            fails(
                &mut operator,
                &format!("{sign} --new {LAPTOP}"),
                2,
                "was created in cell second",
            );
        }
        fails(&mut operator, &format!("sign --cell main --new {LAPTOP}"), 2, "tag of cell second");
        operator.shell("tallyguard order move --volume $logins --to main");
    }
    // Without --new, either cell shows where it is and whose it is.
    operator.shell("sign; mv manifests/$logins.manifest true; cp -r old older");
    let vault = r#"tallyguard manifest program --name vault --image "$(command -v tallyguard)" \
        --security-version 1 --volume $logins --out manifests --cell second --mesh old"#;
    fails(&mut operator, vault, 5, "belongs to the program");
    fails(&mut operator, &format!("TALLYGUARD_CELL=second sign {OLD}"), 2, "does not list");
    for flags in ["--cell second --mesh old", "--cell main --mesh older"] {
        operator.shell(&format!(
            "sign {flags}; cmp manifests/$logins.manifest true; rm manifests/$logins.*"
        ));
    }
}

#[test]
fn nor_is_a_name_of_another_program_that_has_yet_to_boot() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old; create second");
    let vault = r#"tallyguard manifest program --name vault --image "$(command -v tallyguard)" \
        --security-version 1 --volume $logins --out theirs --new --mesh old"#;
    for flags in ["", "--cell second"] {
        fails(&mut operator, &format!("{vault} {flags}"), 2, "is not new");
    }
    operator.shell("tallyguard order set-program kv-next --volume $logins --yes");
    fails(&mut operator, &format!("sign --new --cell second {OLD}"), 2, "is not new");
}

#[test]
fn nor_is_one_that_the_only_cell_holds() {
    let mut operator = set_up();
    operator.shell(&format!("cp -r mesh old; sign --new; {PUT}"));
    for flags in ["--new", "--new --cell main"] {
        fails(&mut operator, &format!("sign {OLD} {flags}"), 2, "is not new");
    }
    operator.shell(&format!("sign {OLD}; {PUT}"));
}

#[test]
fn a_volume_that_the_register_lacks_is_inspected_by_its_id() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell(&format!("cp -r mesh old; create second; {PUT}"));
    let seen = operator.shell("tallyguard volume inspect $logins --json");
    let id = serde_json::from_str::<serde_json::Value>(&seen).unwrap()["id"].clone();
    let seen = operator.shell(&format!("tallyguard volume inspect {id} {OLD}"));
    assert_says(&seen, &["is live in cell second"]);
}

#[test]
fn a_volume_outlives_the_cell_that_it_was_created_in() {
    let mut operator = set_up();
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell(&format!(
        "create second; {PUT}; tallyguard order move --volume $logins --to main
        for n in 11 12 13; do stop node-$n node; done; cp old/tallyguard.toml mesh"
    ));
    fails(&mut operator, "tallyguard volume list", 2, "but its rules.json");
    operator.shell("find mesh/cells/second -mindepth 1 ! -name rules.json -delete");
    let refusal = operator.shell("tallyguard volume list 2>&1 || true");
    operator.shell(&format!("touch {}", refusal.split_once("the empty file").unwrap().1));
    operator.shell(&format!(
        "sign; {PUT}; tallyguard volume verify $logins --machine host-1 --disk host-1/$logins
        cp -r mesh/gone-* mesh/cells old"
    ));
    assert_says(&operator.shell("tallyguard events --volume $logins"), &["claimed"]);
    fails(&mut operator, &format!("sign {OLD}"), 2, "does not list the volume");
    fails(&mut operator, &format!("sign {OLD} --new"), 2, "shows the tag");
}

#[test]
fn a_revocation_passes_over_no_cell() {
    let mut operator = set_up();
    ["host-2", "host-3", "host-4"].into_iter().for_each(|machine| operator.enrol(machine));
    let revoke = |host: u8| format!("tallyguard order revoke-machine host-{host} --yes");
    operator.list_second_cell();
    fails(&mut operator, &revoke(2), 3, "have no charter here");
    let page = blocks(CELLS, "Add a cell");
    let (start, finish) = page[0].split_at(page[0].find("tallyguard cell propose").unwrap());
    operator.shell(&format!("{start}{}; cp -r mesh old\n{finish}", revoke(2)));

    fails(&mut operator, &format!("{} {OLD}", revoke(3)), 2, "MAY STILL SERVE");
    fails(&mut operator, &format!("tallyguard volume list {OLD}"), 2, "out of date");
    let enrolled = operator.shell(&format!(
        "export TALLYGUARD_CELL=main; {}; tallyguard root enrol --key offline/root-3.key.pub",
        revoke(4)
    ));
    assert_says(&enrolled, &["record of cell main", "record of cell second"]);
    let status = operator.status();
    let revoked = [0, 1].map(|cell| &status["cells"][cell]["view"]["revoked_machines"]);
    assert_eq!(revoked.map(|machines| machines.as_array().unwrap().len()), [3, 2]);
}

#[test]
fn a_new_name_waits_half_a_minute_for_a_cell_that_may_be_slow() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell("name_in second; sign_kv 1; for n in 11 12 13; do stop node-$n node; done");
    let start = std::time::Instant::now();
    fails(&mut operator, "sign --new", 3, "with the same names");
    assert!(start.elapsed().as_secs() >= 25, "it gave up after {:?}", start.elapsed());
}

#[test]
fn a_cell_that_a_colleague_has_recovered_is_not_given_up_as_lost() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old; for n in 1 2 3; do stop node-$n node; done");
    operator.shell("export TALLYGUARD_CELL=main");
    operator.turn_to("recovery.md", "Read the logs").rest();
    operator.shell("tallyguard recover plan");
    operator.sign_and_apply("mesh");
    let give_up = format!("tallyguard cell give-up --lost --yes --timeout 5 {OLD}");
    fails(&mut operator, &give_up, 2, "not the cell's latest identity");
}

#[test]
fn a_name_that_another_directory_entered_is_not_new_before_its_first_boot() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old; create second");
    for _once_and_again in 0..2 {
        fails(&mut operator, &format!("sign --new {OLD}"), 2, "is not new");
    }
    operator.shell(&format!("sign --cell second {OLD}; {PUT}"));
}

#[test]
fn of_two_directories_that_both_sent_an_entry_only_one_succeeds() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell("cp -r mesh old; name_in second; tallyguard cell cordon --cell second");
    fails(&mut operator, &format!("sign --new {OLD}"), 1, "at its limit on records");
    operator.shell("tallyguard cell uncordon --cell second; sign --new");
    fails(&mut operator, &format!("sign --new {OLD}"), 2, "is not new");
    for race in 0..5 {
        let said = operator.shell(&format!(
            "logins=$(tallyguard volume name race-{race} --cell second)
            sign --new & sign --new {OLD} || true; wait $! || true"
        ));
        assert_eq!(said.matches("signed 1 manifest").count(), 1, "{said}");
    }
}

#[test]
fn a_recovery_has_a_revocation_that_was_submitted_to_another_cell() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell(
        "tallyguard order revoke-machine host-1 --cell second --yes --out revocation \
          --sequence $(tallyguard order next --cell second)
        for n in 1 2 3 11 12 13; do stop node-$n node; done",
    );
    fails(&mut operator, "tallyguard order submit revocation --timeout 1", 3, "only pending");
    operator.shell("export TALLYGUARD_CELL=main");
    operator.turn_to("recovery.md", "Read the logs").rest();
    operator.shell("tallyguard recover plan");
    operator.sign_and_apply("mesh");
    fails(&mut operator, "kv host-1 account-1", 5, "revoked");
}

#[test]
fn a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell() {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator
        .shell("cp mesh/tallyguard.toml true.toml; sed -i 's/:7401/:7499/' mesh/tallyguard.toml");
    let revoke = "tallyguard order revoke-machine host-1 --yes --timeout 1";
    fails(&mut operator, revoke, 3, "only pending");
    operator.shell(
        "mv true.toml mesh/tallyguard.toml; tallyguard order withdraw --cell second
        for n in 1 2 3; do stop node-$n node; done; export TALLYGUARD_CELL=main",
    );
    operator.shell("for n in 1 2 3; do start node-$n node --start recover; done");
    fails(&mut operator, "tallyguard recover plan", 1, "to cell second is withdrawn");
    fails(&mut operator, &format!("env -u TALLYGUARD_CELL {revoke}"), 3, "only pending");
    operator.shell("tallyguard recover plan");
}
