//! A mesh of two cells, between the first one's upgrade and the second's.

use super::running::{assert_says, binary_of, rehearse};
use crate::runbooks::{BALANCE, RUNBOOKS};
use crate::support::eventually;
use crate::support::rehearsal::{Rehearsal, blocks};
use tallyguard_mesh::LEVEL;

/// With the release's tools. Its nodes' image is `image`.
fn set_up(release: &str, commands: &str, image: &str) -> Option<Rehearsal> {
    let mut operator = sign_a_second_cell(release, commands, image)?;
    operator.shell(
        "tallyguard cell install --cell second; publish
        for n in 1 2; do ssh node-$n systemctl restart tallyguard-gateway@7403; done
        tallyguard status --wait; export TALLYGUARD_CELL=main",
    );
    Some(operator)
}

fn sign_a_second_cell(release: &str, commands: &str, image: &str) -> Option<Rehearsal> {
    let mut operator = rehearse(&binary_of(release)?, commands);
    operator.shell(&format!(
        r#"for n in 11 12 13; do enrol node-$n; done
        printf '\n[[cell]]\nname = "second"\n' >> mesh/tallyguard.toml
        for n in 11 12 13; do list_seat $n zone-$n; done
        tallyguard cell define --cell second --voters 3
        tallyguard manifest node --cell second --image "$(command -v {image})" --security-version 1 \
          --out second.manifest
        publish
        for n in 11 12 13; do
          cp second.manifest node-$n/node.manifest; start node-$n platform; start node-$n node --start found
        done
        tallyguard cell propose --cell second; roots_sign mesh/cells/second/proposal.json"#
    ));
    Some(operator)
}

#[test]
fn a_founding_that_0_3_only_signed_needs_the_holders_and_one_that_it_finished_does_not() {
    let commands = include_str!("release-0.3/set-up.sh");
    let Some(mut operator) = sign_a_second_cell("0.3", commands, "tallyguard-node") else { return };
    let move_to = |cell| format!("new/tallyguard order move --volume account-1 --to {cell}");
    operator.shell("for cell in second main; do new/tallyguard cell install --cell $cell; done");
    let refusal = operator.shell(&format!("{} 2>&1 || true", move_to("second")));
    assert_says(&refusal, "gets no volume until 2 more", 1);
    operator.shell(
        "for n in 1 3; do new/tallyguard root enrol --cell second --key offline/root-$n.key.pub; done",
    );
    operator.shell(&format!("{}; {}", move_to("second"), move_to("main")));
}

/// These cells look as two do whose `cell install` was cut off, after a merge without `--trust`.
#[test]
fn cells_that_know_nothing_of_each_other_move_volumes_once_told_even_in_their_upgrade() {
    let commands = include_str!("release-0.3/set-up.sh");
    let Some(mut operator) = set_up("0.3", commands, "tallyguard-node") else { return };
    let upgrade = blocks("upgrading.md", "Upgrade the nodes");
    operator.shell(&format!("{}{}", upgrade[0], upgrade[1]));
    let move_to = |cell| format!("tallyguard order move --volume account-1 --to {cell}");
    be_refused_and_introduce(&mut operator, &move_to("second"));
    operator.shell(&format!("{}; {}", move_to("second"), move_to("main")));
}

fn be_refused_and_introduce(operator: &mut Rehearsal, order: &str) {
    let install = "tallyguard cell install --cell second";
    let refusal = operator.shell(&format!("{order} 2>&1 || true"));
    assert_says(&refusal, &format!("nothing was moved; run `{install}`"), 1);
    // It gives each cell five seconds, and then says to run it again.
    eventually("every cell is told", || {
        let said = operator.shell(&format!("{install} 2>&1"));
        (!said.contains("may have no record")).then_some(())
    });
}

#[test]
fn a_cell_of_0_2_says_that_it_lists_no_orders_and_is_sent_no_move_that_it_cannot_check() {
    let commands = include_str!("release-0.2/set-up.sh");
    let Some(mut operator) = set_up("0.2", commands, "tallyguard-node") else { return };
    operator.shell("tallyguard order retire --volume account-9 --yes");
    assert_says(&operator.shell("new/tallyguard order list"), "NO RECORD of orders 1 to 1", 1);

    let upgrade = blocks("upgrading.md", "Upgrade the nodes");
    operator.shell(&format!("{}{}", upgrade[0], upgrade[1]));
    be_refused_and_introduce(&mut operator, "tallyguard order move --to second --volume account-1");
    let refusal = operator.shell(
        "tallyguard signer new mover.key --serial 1; roots_sign mover.key.delegation
        tallyguard order move --to second --volume account-1 --signing-key mover.key --timeout 10 2>&1 || true",
    );
    assert_says(&refusal, "cannot check this signing key, so nothing was moved", 1);
    assert_says(&operator.shell(&format!("sign_kv 1; {BALANCE}")), r#""value":"100""#, 1);
    let moved = operator.shell(&blocks(RUNBOOKS, "Move volumes between cells")[0]);
    assert_says(&moved, "is live in cell second", 1);
}

#[test]
fn volumes_of_both_cells_boot_once_the_first_has_been_upgraded_from_0_1() {
    let commands = include_str!("release-0.1/set-up.sh");
    let Some(mut operator) = set_up("0.1", commands, "tallyguard") else { return };
    let status = operator.shell("tallyguard order move --to second --volume account-1 > /dev/null; tallyguard status --json");
    let second =
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["cells"][1]["id"].clone();
    for heading in
        ["Prepare", "Halt the cell", "Recover it with the new release", "Pin the new identity"]
    {
        let commands = Vec::from(blocks("upgrading-from-0.1.md", heading)).join("\n");
        operator.shell(
            &commands
                .replace("tallyguard status --wait", "")
                .replace("root enrol", "root enrol --cell main")
                .replace("manifest program", &format!("manifest program --identity {second}")),
        );
    }
    operator.shell("stop host-1 agent; start host-1 agent");
    for volume in ["account-1", "account-2"] {
        let put = format!(
            r#"echo '{{"op": "put", "key": "a", "value": "1"}}' | host-1/tallyguard run kv --machine host-1 \
              --mesh host-1/mesh --manifest manifests/{volume}.manifest --disk host-1/{volume}"#
        );
        assert_says(&operator.shell(&put), r#""ok":true"#, 2);
    }
}

#[test]
fn a_name_that_0_3_created_in_the_second_cell_is_safe_once_both_are_upgraded() {
    let Some(said) = boot_a_used_name_on_an_empty_disk("tallyguard cell install") else { return };
    assert_says(&said, "may be in use in another", 1);
}

/// Expected to fail: the cells take any signed name until they are told which names exist.
#[test]
#[should_panic = "a second life"]
fn known_issue_it_is_safe_before_the_upgrades_cell_install_too() {
    let said = boot_a_used_name_on_an_empty_disk("").expect("skipped: a second life");
    assert!(!said.contains(r#""ok":true"#), "a second life");
}

/// Release 0.3 creates a volume in the second cell. Both cells are upgraded, `last_step` is run, and
/// an old directory signs that name for the first cell. Returns what its launch says.
fn boot_a_used_name_on_an_empty_disk(last_step: &str) -> Option<String> {
    let commands = include_str!("release-0.3/set-up.sh");
    let mut operator = set_up("0.3", commands, "tallyguard-node")?;
    let sign =
        "manifest program --name kv --image new/tallyguard --security-version 1 --out manifests";
    let put = r#"echo '{"op": "put", "key": "a", "value": "1"}' | new/tallyguard run kv \
        --machine host-1 --mesh host-1/mesh --manifest manifests/logins.manifest --disk host-1/logins"#;
    operator.shell(&format!(
        "unset TALLYGUARD_CELL; cp -r mesh old; old=$(command -v tallyguard)
        $old {sign} --volume logins --new --cell second -- enclave kv; {put}"
    ));
    let early = format!("new/tallyguard {sign} --volume other --new -- enclave kv 2>&1 || true");
    assert_says(&operator.shell(&early), "creates volumes only at level 4", 1);

    let upgrade = blocks("upgrading.md", "Upgrade the nodes");
    let upgrade = format!("{}{}", upgrade[0], upgrade[1]);
    operator.shell(&format!("export TALLYGUARD_CELL=main; {upgrade}"));
    let upgrade = upgrade.replace("in 1 2 3", "in 11 12 13");
    operator.shell(&format!("export TALLYGUARD_CELL=second; {upgrade}"));
    eventually("both cells raise their level", || {
        let cells = operator.status()["cells"].clone();
        (cells[0]["view"]["level"] == LEVEL && cells[1]["view"]["level"] == LEVEL).then_some(())
    });
    Some(operator.shell(&format!(
        "{last_step}
        $old {sign} --mesh old --volume logins --new --cell main -- enclave kv
        rm -r host-1/logins; {put} || true"
    )))
}
