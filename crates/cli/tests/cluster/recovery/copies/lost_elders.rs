//! The first cell is lost while another is being founded, and a colleague revokes `host-2`.
//!
//! The operator does what each refusal says. Once a revocation has exited 0, no cell may serve the machine.

use super::births::false_claims::send;
use super::second_cell::{LAPTOP, add_a_cell, fails, set_up};
use crate::runbooks::assert_says;
use crate::support::eventually;
use crate::support::rehearsal::Rehearsal;
use tallyguard_ops::MeshDir;
use tallyguard_ops::volumes::moves;

const REVOKE: &str = "tallyguard order revoke-machine host-2 --yes";

/// Each works in the directory `mesh`, and `swap` exchanges that with `old`.
const STEPS: &str = r#"
swap() { mv mesh swapped; mv old mesh; mv swapped old; }
cut_off() { # THE SEATS' TENS
  cp mesh/tallyguard.toml true.toml
  sed -i -E "s/^(client = \"127.0.0.$1[123]):[0-9]+\"/\1:1\"/" mesh/tallyguard.toml
}
reconnect() { cp true.toml mesh/tallyguard.toml; }
list_third() {
  printf '\n[[cell]]\nname = "third"\n' >> mesh/tallyguard.toml
  list_seat 21 east; list_seat 22 west; list_seat 23 north
  tallyguard cell define --cell third --voters 3 "$@"
  tallyguard manifest node --cell third --image "$(command -v tallyguard-node)" \
    --security-version 1 --out third.manifest
  for machine in node-2{1,2,3}; do
    rsync -r mesh/ $machine:/etc/tallyguard
    rsync third.manifest $machine:/etc/tallyguard/node.manifest
    start $machine node --start found
  done
}
propose_third() {
  tallyguard cell propose --cell third
  roots_sign mesh/cells/third/proposal.json
}
lose_main() { for n in 1 2 3; do stop node-$n node; done; }
give_up_main() {
  awk '/^\[\[cell\]\]/ { cells++ } cells != 1' mesh/tallyguard.toml > rest.toml
  mv rest.toml mesh/tallyguard.toml
  find mesh/cells/main -mindepth 1 -maxdepth 1 ! -name rules.json ! -name floors -exec rm -r {} +
  touch "mesh/$({ tallyguard volume list 2>&1 || true; } | grep -o 'gone-[0-9a-f]\+')"
}
publish() {
  for machine in node-1 node-2 host-1 host-2; do
    rm -r $machine/mesh; rsync -r mesh/ $machine:/etc/tallyguard
  done
  for machine in node-1 node-2; do ssh $machine systemctl restart tallyguard-gateway@7403; done
  ssh host-1 systemctl restart tallyguard-agent
}
"#;

fn set_up_for_a_third_cell() -> Rehearsal {
    let mut operator = set_up();
    ["host-2", "node-21", "node-22", "node-23"].into_iter().for_each(|it| operator.enrol(it));
    operator.shell(STEPS);
    operator
}

/// What the command printed, if it failed.
fn refusal(operator: &mut Rehearsal, command: &str) -> Option<String> {
    let printed = operator.shell(&format!("{command} 2>&1 || echo it was refused"));
    printed.contains("it was refused").then_some(printed)
}

fn assert_only_the_revoked_machine_is_refused(operator: &mut Rehearsal) {
    operator.shell("publish");
    let put = r#"echo '{"op": "put", "key": "attempts", "value": "0"}' | kv"#;
    let refused = refusal(operator, &format!("{put} host-2 $logins"));
    assert_says(&refused.expect("the revoked machine is served"), &["revoked"]);
    operator.shell(&format!("{put} host-1 $logins"));
}

/// The third cell has no tag until its install is finished.
fn create_in_third(operator: &mut Rehearsal) {
    fails(operator, "create third", 2, "cell third has no tag");
    operator.shell("tallyguard cell install --cell third --yes; create third");
}

#[test]
fn a_volume_moves_to_a_new_cell_only_once_every_other_knows_of_that() {
    let mut operator = set_up_for_a_third_cell();
    add_a_cell(&mut operator);
    let load = operator.load();
    operator.shell(
        "create main; cp -r mesh old; list_third; propose_third
        cut_off 1; tallyguard cell install --cell third",
    );
    let order = "tallyguard order move --volume $logins --to third";
    if let Some(why) = refusal(&mut operator, &format!("{order} --timeout 5")) {
        assert_says(&why, &["cell second must show that it knows of cell third"]);
        operator.shell("reconnect");
        fails(&mut operator, order, 2, "cell second has no record of cell third");
        eventually("every cell is told", || {
            let said = operator.shell("tallyguard cell install --cell third 2>&1");
            (!said.contains("while all serve")).then_some(())
        });
        operator.shell(order);
    }
    operator.assert_kept(&load.stop_unharmed());
    operator.shell("reconnect; sign; lose_main; give_up_main; swap; give_up_main; swap");
    if let Some(why) = refusal(&mut operator, &format!("{REVOKE} {LAPTOP}")) {
        assert_says(&why, &["out of date"]);
        operator.shell(REVOKE);
    }
    assert_only_the_revoked_machine_is_refused(&mut operator);
}

/// The third cell is enrolled, and the first has no record of it when `old` revokes the machine.
fn revoke_during_the_founding(operator: &mut Rehearsal, flags: &str) {
    operator.shell(&format!(
        "cp -r mesh old; list_third; propose_third; mkdir -p mesh/cells/main/floors
        cut_off ''; tallyguard cell install --cell third; reconnect
        {REVOKE} {flags} {LAPTOP}"
    ));
}

#[test]
fn a_cell_gets_no_new_volume_while_it_lacks_a_revocation_that_was_for_every_cell() {
    let mut operator = set_up_for_a_third_cell();
    revoke_during_the_founding(&mut operator, "");
    operator.shell("lose_main; tallyguard config merge old --trust --yes; give_up_main");
    create_in_third(&mut operator);
    assert_only_the_revoked_machine_is_refused(&mut operator);
}

#[test]
fn nor_does_one_move_there_from_a_cell_that_lacks_it_too() {
    let mut operator = set_up_for_a_third_cell();
    operator.shell("cp -r mesh old");
    add_a_cell(&mut operator);
    operator.shell("create second; list_third; propose_third");
    operator.shell("tallyguard cell install --cell third");
    fails(&mut operator, &format!("{REVOKE} {LAPTOP}"), 2, "MAY STILL SERVE");
    operator.shell("tallyguard config merge old --trust --yes");
    let order = "tallyguard order move --volume $logins --to third --yes";
    fails(&mut operator, order, 2, "revoke-machine host-2 --cell third");
    operator.shell(&format!("{REVOKE} --cell third; {order}; sign"));
    assert_only_the_revoked_machine_is_refused(&mut operator);
}

/// `old` installs the third cell, for holders who are elsewhere, and `mesh` then adds the second.
fn found_two_at_once() -> Rehearsal {
    let mut operator = set_up_for_a_third_cell();
    operator.shell(
        "cp -r mesh old; list_third; propose_third; rm mesh/cells/third/signed-by-*
        mkdir -p mesh/cells/main/floors
        cut_off ''; tallyguard cell install --cell third; reconnect; swap",
    );
    add_a_cell(&mut operator);
    operator
}

#[test]
fn of_two_cells_that_were_founded_at_once_neither_is_spared_the_others_revocation() {
    let mut operator = found_two_at_once();
    operator.shell(&format!(
        "tallyguard config merge mesh --trust --yes --mesh old
        {REVOKE}; lose_main; swap; give_up_main
        for n in 1 2 3; do tallyguard root enrol --cell third --key offline/root-$n.key.pub; done"
    ));
    create_in_third(&mut operator);
    assert_only_the_revoked_machine_is_refused(&mut operator);
}

#[test]
fn a_revocation_does_not_succeed_on_the_word_of_a_cell_that_nobody_has_enrolled() {
    let mut operator = found_two_at_once();
    operator.shell("create second; lose_main; give_up_main; swap; give_up_main; swap");
    if let Some(why) = refusal(&mut operator, &format!("{REVOKE} {LAPTOP}")) {
        assert_says(&why, &["MAY STILL SERVE", "root enrol"]);
        operator.shell(REVOKE);
    }
    assert_only_the_revoked_machine_is_refused(&mut operator);
}

#[test]
fn an_install_refuses_a_founding_whose_signers_did_not_see_an_elders_revocation() {
    let mut operator = set_up_for_a_third_cell();
    operator.shell(&format!(
        "cp -r mesh old; list_third; propose_third; {REVOKE} --cell main {LAPTOP}"
    ));
    fails(
        &mut operator,
        "tallyguard cell install --cell third",
        2,
        "lacks a floor or a revocation",
    );
}

/// Release 0.4's tools give this move, which a revocation could then miss.
#[test]
fn a_cell_itself_sends_nothing_to_one_whose_install_has_not_finished() {
    let mut operator = set_up_for_a_third_cell();
    add_a_cell(&mut operator);
    operator.shell("list_third; propose_third; cut_off 1; tallyguard cell install --cell third");
    let mesh = MeshDir::open(&operator.path("mesh")).unwrap();
    let third = mesh.cell(Some("third")).unwrap();
    let (_, order) = moves::drafts(&mesh, &["account-1".into()], &third).unwrap().remove(0);
    let refusal = send(&mut operator, "laptop.key", "main", order.clone()).unwrap_err();
    assert_says(&refusal, &["is not fully installed"]);
    operator.shell("reconnect");
    eventually("every cell is told", || {
        let said = operator.shell("tallyguard cell install --cell third 2>&1");
        (!said.contains("while all serve")).then_some(())
    });
    send(&mut operator, "laptop.key", "main", order).unwrap();
}

#[test]
fn no_later_install_or_enrolment_carries_out_a_withdrawn_order() {
    let mut operator = set_up_for_a_third_cell();
    add_a_cell(&mut operator);
    operator.shell(
        "list_third; propose_third; mkdir -p mesh/cells/main/floors
        cut_off ''; tallyguard cell install --cell third; reconnect; cut_off '[12]?'",
    );
    for order in [REVOKE, "tallyguard order signer-floor 1 --all-cells --yes"] {
        fails(&mut operator, &format!("{order} --timeout 0.1"), 3, "only pending");
    }
    operator.shell("reconnect; tallyguard order withdraw --cell third");
    let enrol = "tallyguard machine enrol late --platform-root offline/platform-root.key --out late.secrets";
    for command in ["tallyguard cell install --cell third", enrol] {
        fails(&mut operator, command, 1, "withdrawn or void");
    }
    operator.shell("tallyguard order signer-floor 1 --cell main --yes");
    fails(&mut operator, enrol, 1, "withdrawn or void");
}

#[test]
fn no_plan_changes_a_volumes_rule_of_recovery_unless_the_cell_is_named() {
    let mut operator = set_up_for_a_third_cell();
    operator
        .shell("list_third --forbid-recovery; propose_third; tallyguard cell install --cell third; publish");
    let drain = "tallyguard cell drain --cell main --dry-run";
    fails(&mut operator, drain, 2, "another rule of recovery");
    let mut moves = |command: &str| operator.shell(command).contains("FROM");
    assert!(!moves("tallyguard cell rebalance --dry-run"));
    assert!(moves("tallyguard cell rebalance --among main,third --dry-run"));
    assert!(moves(&format!("{drain} --to third")));
    let mut goes_there = |flags: &str| {
        let command = format!("tallyguard volume name --stems <(seq 20) --json {flags}");
        operator.shell(&command).contains(r#""third""#)
    };
    assert!(!goes_there("") && goes_there("--cell third"));
}

#[test]
fn a_new_cell_waits_at_a_revocation_that_was_withdrawn_in_a_given_up_one() {
    let mut operator = set_up_for_a_third_cell();
    add_a_cell(&mut operator);
    operator.shell("cut_off 1");
    fails(&mut operator, &format!("{REVOKE} --cell second --timeout 0.1"), 3, "only pending");
    operator.shell(
        "reconnect; tallyguard order withdraw --cell second
        for verb in retire give-up; do tallyguard cell $verb --cell second --yes; done
        list_third",
    );
    fails(&mut operator, "tallyguard cell propose --cell third", 1, "withdrawn or void");
    operator.shell(&format!("{REVOKE} --cell main; propose_third"));
}
