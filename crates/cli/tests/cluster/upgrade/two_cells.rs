//! A mesh of two cells of release 0.4's real binaries.

use super::running::{
    PAGE, SET_UP, assert_old_programs_kept, assert_says, await_level, binary_of, level, old_load,
    recover, rehearse, upgrade_the_hosts_platform,
};
use crate::runbooks::{BALANCE, RUNBOOKS};
use crate::support::eventually;
use crate::support::rehearsal::{Rehearsal, blocks};
use std::path::Path;
use tallyguard_node_core::LEVEL;

/// `hide` may change the config that `cell install` sees.
fn set_up(release: &Path, hide: &str) -> Rehearsal {
    let mut operator = rehearse(release, SET_UP);
    operator.list_second_cell().shell(&format!(
        r#"old=$(command -v tallyguard)
        tallyguard cell define --cell second --voters 3
        tallyguard manifest node --cell second --image "$old-node" --security-version 1 --out second.manifest
        publish
        for n in 11 12 13; do
          cp second.manifest node-$n/node.manifest; ssh node-$n systemctl restart tallyguard-platform
          start node-$n node --start found
        done
        tallyguard cell propose --cell second; roots_sign mesh/cells/second/proposal.json
        cp mesh/tallyguard.toml whole; {hide}
        tallyguard cell install --cell second; cp whole mesh/tallyguard.toml; publish
        for n in 1 2; do ssh node-$n systemctl restart tallyguard-gateway@7403; done"#
    ));
    await_level(&mut operator, 1, 4);
    operator
}

/// Follows the upgrade page for one cell, whose seats are `seats`, and raises no floor yet.
fn upgrade(operator: &mut Rehearsal, cell: &str, seats: &str) {
    let (tools, runbook) =
        (blocks(PAGE, "Upgrade the nodes"), blocks(RUNBOOKS, "Upgrade the nodes"));
    let commands = format!("{}{}{}", tools[0], runbook[0], runbook[1]);
    let commands = commands.replace("in {1..6}", &format!("in {seats}"));
    operator.shell(&format!("export TALLYGUARD_CELL={cell}\n{commands}unset TALLYGUARD_CELL"));
}

/// The old `cell install` may have come before the new cell had reached level 4.
fn finish_the_old_install(operator: &mut Rehearsal) {
    eventually("every cell is told", || {
        let said = operator.shell("$old cell install --cell second 2>&1");
        (!said.contains("run `tallyguard cell install")).then_some(())
    });
}

const INSTALL: &str = "new/tallyguard cell install --cell main";

fn revoke(operator: &mut Rehearsal, machine: &str) {
    operator
        .shell(&format!("enrol {machine}; new/tallyguard order revoke-machine {machine} --yes"));
}

fn create(tool: &str, volume: &str) -> String {
    format!(
        "{tool} manifest program --name kv --image $old --security-version 1 --out manifests --new \
         --volume {volume} -- enclave kv"
    )
}

#[test]
fn two_loaded_cells_of_0_4_are_upgraded_with_no_failed_call_and_then_recovered() {
    let Some(release) = binary_of("0.4") else { return };
    let mut operator = set_up(&release, "");
    finish_the_old_install(&mut operator);
    operator.shell("new/tallyguard order move --to second --volume account-300");
    let load = old_load(&operator, &release);

    revoke(&mut operator, "host-7");
    upgrade(&mut operator, "main", "1 2 3");
    await_level(&mut operator, 0, LEVEL);
    assert_eq!(level(&mut operator, 1), Some(4));
    // Volumes move both ways between the two levels, under their running programs.
    operator.shell(
        "tallyguard order move --to second --volume account-1 --volume account-2
        tallyguard order move --to main --volume account-1 --volume account-300",
    );
    revoke(&mut operator, "host-8");
    // This restricts no cell yet, so the old tools go on creating plain names.
    assert_says(&operator.shell(&format!("{INSTALL} 2>&1")), "nodes of an older release", 1);
    operator.shell(&create("$old", "plain"));
    load.progress(50);
    upgrade(&mut operator, "second", "11 12 13");
    await_level(&mut operator, 1, LEVEL);
    operator.shell(
        "for cell in main second; do tallyguard order node-floor 2 --cell $cell --yes; done",
    );
    revoke(&mut operator, "host-9");
    operator.shell("tallyguard order move --to second --volume plain --volume account-1");
    // The old tools cannot read the register once a tagged mesh has moved a volume.
    operator.shell("cp -r mesh untagged");
    operator.turn_to(PAGE, "Tag the cells").rest();
    operator
        .shell(&format!("name=$(tallyguard volume name late); {}", create("tallyguard", "$name")));
    operator.shell("tallyguard order move --to main --volume plain --volume $name");
    assert_old_programs_kept(&operator, &release, &load.stop_unharmed());
    // The old tools take the cell's refusal for no answer. A mistyped command would exit 2.
    let said =
        operator.shell(&format!("{} 2>&1 || echo exit $?", create("$old", "late --mesh untagged")));
    assert!(said.ends_with("exit 3\n"), "{said}");
    assert!(!operator.path("manifests/late.manifest").exists(), "{said}");

    let load = old_load(&operator, &release);
    load.progress(50);
    operator.shell("for n in 1 2 3 11 12 13; do stop node-$n node; done");
    let written = load.kill();
    recover(&mut operator, "second", &[11, 12, 13]);
    recover(&mut operator, "main", &[1, 2, 3]);
    assert_old_programs_kept(&operator, &release, &written);
    upgrade_the_hosts_platform(&mut operator);
    assert_says(&operator.shell(&format!("sign_kv 1; {BALANCE}")), r#""value":"100""#, 1);
}

/// The cells and their directory are as release 0.3 left them: no cell has been told to await entries,
/// since the first was silent, and the files that 0.4 added are missing.
#[test]
fn no_manifest_is_signed_for_cells_from_before_0_4_until_that_releases_cell_install_has_run() {
    let Some(release) = binary_of("0.4") else { return };
    let hide_main = r"sed -Ei 's/(\.[123]):740([12])/\1:741\2/' mesh/tallyguard.toml";
    let mut operator = set_up(&release, hide_main);
    operator.shell("rm -f mesh/cells/*/{elders,enrolment}.json");
    let program = "new/tallyguard manifest program --name kv --image new/tallyguard \
        --security-version 1 --out signed";
    let signings = [
        format!("{program} --volume account-5 -- enclave kv"),
        format!("{program} --volume logins --new -- enclave kv"),
        "new/tallyguard manifest node --cell main --image new/tallyguard-node --security-version 2 \
            --out signed/node"
            .into(),
    ];
    let assert_refused = |operator: &mut Rehearsal, command: &str, why: &str, code: u8| {
        let said = operator.shell(&format!("{command} 2>&1 || echo exit $?; ls signed"));
        assert!(said.contains(why) && said.ends_with(&format!("exit {code}\n")), "{said}");
    };
    let why = "run release 0.4's `tallyguard cell install --cell main` first";
    operator.shell("mkdir signed");
    signings.iter().for_each(|command| assert_refused(&mut operator, command, why, 2));
    assert_says(&operator.shell("new/tallyguard cell install --cell second 2>&1"), why, 1);
    assert_refused(&mut operator, &signings[0], why, 2);

    // An operator who has signed the nodes with the old tools can still take the step.
    operator.shell("tallyguard manifest node --cell main --image new/tallyguard-node --security-version 2 --out node.manifest");
    let runbook = blocks(RUNBOOKS, "Upgrade the nodes");
    operator.shell(&format!("export TALLYGUARD_CELL=main\n{}unset TALLYGUARD_CELL", runbook[1]));
    await_level(&mut operator, 0, LEVEL);
    finish_the_old_install(&mut operator);
    operator.shell("cp -r mesh unaware");
    assert_refused(&mut operator, &signings[1], "ends in its cell's tag", 2);
    [&signings[0], &signings[2]].into_iter().for_each(|command| _ = operator.shell(command));

    // A directory that has seen this once needs no cell to sign a registered name.
    operator.shell("rm signed/*; for n in 11 12 13; do stop node-$n node; done");
    let in_directory = |mesh| signings[0].replace(" -- ", &format!(" --mesh {mesh} -- "));
    assert_refused(&mut operator, &in_directory("unaware"), "cell second does not answer", 3);
    operator.shell(&in_directory("mesh"));
}
