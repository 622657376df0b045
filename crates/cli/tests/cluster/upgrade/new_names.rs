//! Today's tools create volumes in real cells of earlier releases, before and after their upgrade.

use super::running::{PAGE, SET_UP, assert_says, await_level, binary_of, level, rehearse};
use crate::runbooks::{CELLS, RUNBOOKS};
use crate::support::rehearsal::{Rehearsal, blocks};
use tallyguard_node_core::LEVEL;

/// `create TOOL OUT [FLAGS]` creates `$name`.
const COMMANDS: &str = r#"old=$(command -v tallyguard); today=$PWD/new/tallyguard
create() {
  $1 manifest program --name kv --image $old --security-version 1 --new --volume $name --out "${@:2}" \
    -- enclave kv
}
put() { echo '{"op": "put", "key": "k", "value": "v"}' | $old run kv --machine host-1 \
  --mesh host-1/mesh --manifest manifests/$name.manifest --disk host-1/$name; }
cp -r mesh other; cp -r mesh third"#;

#[track_caller]
fn assert_is_refused(operator: &mut Rehearsal, flags: &str, why: &str) {
    let said = operator.shell(&format!("create $today refused {flags} 2>&1 || echo exit $?"));
    assert!(said.contains(why) && said.ends_with("exit 2\n"), "{said}");
    assert!(!operator.path("refused").exists(), "the loser has a manifest");
}

const USED: &str = "is not new";

#[test]
fn a_lone_cell_of_0_7_gives_each_name_to_one_command_before_and_after_its_upgrade() {
    let Some(release) = binary_of("0.7") else { return };
    let mut operator = rehearse(&release, SET_UP);
    await_level(&mut operator, 0, 7);
    operator.shell(COMMANDS);
    operator.shell("name=early; create $today manifests --request 1");
    operator.shell("create $today again --request 1; cmp {manifests,again}/early.manifest");
    for flags in ["", "--request 2", "--mesh other", "--mesh other --request 2"] {
        assert_is_refused(&mut operator, flags, USED);
    }
    operator.shell("name=booted; create $today manifests --request 1; put");
    assert_is_refused(&mut operator, "--request 1", USED);
    for race in 0..6 {
        let said = operator.shell(&format!(
            r#"name=race-{race}; rm -rf racer-*; racers=
            for mesh in mesh other third; do
              (create $today racer-$mesh --mesh $mesh &> /dev/null && echo won || echo exit $?) &
              racers+=" $!"
            done
            wait $racers; ls racer-*/*"#
        ));
        let counts = ["won", "exit 2", ".manifest"].map(|it| said.matches(it).count());
        assert_eq!(counts, [1, 2, 1], "{said}");
    }
    assert_eq!(level(&mut operator, 0), Some(7));

    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.turn_to(RUNBOOKS, "Upgrade the nodes").rest();
    await_level(&mut operator, 0, LEVEL);
    operator.shell("name=early");
    assert_is_refused(&mut operator, "--mesh third", USED);
    operator.shell("create $today later --request 1; cmp {manifests,later}/early.manifest");
    assert_is_refused(&mut operator, "--mesh third --request 2", USED);
    // The tools of 0.7 still create names there, and cannot have one of today's.
    operator.shell("put; name=later; create $old manifests; put");
    operator.shell("name=last; create $today manifests");
    assert_says(&operator.shell("create $old theirs --mesh third 2>&1 || true"), USED, 1);
}

#[test]
fn a_cell_that_cannot_prove_a_tagged_name_new_creates_none_until_its_upgrade() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, include_str!("release-0.5/set-up.sh"));
    operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
    await_level(&mut operator, 1, 6);
    operator.shell(COMMANDS);
    operator.shell("rename() { name=$($today volume name $1 --cell second); }");
    // It fails before it has taken the name, which is then as release 0.5 leaves every name.
    operator.shell(
        "rename kept; create $old /proc/manifests 2>&1 || test $? = 1
        $today manifest program --name kv --image $old --security-version 1 --volume $name \
          --out manifests -- enclave kv",
    );
    let all = ["", "--request 1", "--mesh other", "--mesh other --request 1"];
    for flags in all {
        assert_is_refused(&mut operator, flags, "until every node of cell second is upgraded");
    }

    let runbook = blocks(RUNBOOKS, "Upgrade the nodes");
    let upgrade = format!("{}{}", runbook[0], runbook[1]).replace("in {1..6}", "in 11 12 13");
    operator.shell(&format!(
        "PATH=$PWD/new:$PATH; export TALLYGUARD_CELL=second\n{upgrade}unset TALLYGUARD_CELL"
    ));
    await_level(&mut operator, 1, LEVEL);
    for flags in all {
        assert_is_refused(&mut operator, flags, USED);
    }
    // The tools of 0.6 still create names there, and cannot have one of today's.
    operator.shell("put; cp -r other older; rename later; create $old manifests --mesh older; put");
    operator.shell("rename last; create $today manifests");
    assert_says(&operator.shell("create $old theirs --mesh older 2>&1 || true"), USED, 1);
}

#[test]
fn the_tools_of_0_4_refuse_a_new_signing_key() {
    let Some(release) = binary_of("0.4") else { return };
    let mut operator = rehearse(&release, SET_UP);
    operator.shell("new/tallyguard signer new next.key --serial 2; roots_sign next.key.delegation");
    let said = operator.shell("TALLYGUARD_SIGNING_KEY=next.key sign_kv 2 2>&1 || echo exit $?");
    assert!(said.contains("has version 2") && said.ends_with("exit 2\n"), "{said}");
}
