//! Today's tools create volumes in a real cell of release 0.6, before and after its upgrade.

use super::running::{assert_says, await_level, binary_of, level, rehearse};
use crate::runbooks::{CELLS, RUNBOOKS};
use crate::support::rehearsal::{Rehearsal, blocks};
use tallyguard_node_core::LEVEL;

/// `create TOOL OUT [FLAGS]` creates `$name`, and `rename STEM` chooses another name for that.
const COMMANDS: &str = r#"old=$(command -v tallyguard); today=$PWD/new/tallyguard
create() {
  $1 manifest program --name kv --image $old --security-version 1 --new --volume $name --out "${@:2}" \
    -- enclave kv
}
rename() { name=$($today volume name $1 --cell second); }
put() { echo '{"op": "put", "key": "k", "value": "v"}' | $old run kv --machine host-1 \
  --mesh host-1/mesh --manifest manifests/$name.manifest --disk host-1/$name; }
cp -r mesh other; cp -r mesh third"#;

fn two_cells_of_0_6() -> Option<Rehearsal> {
    let mut operator = rehearse(&binary_of("0.6")?, include_str!("release-0.5/set-up.sh"));
    operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
    await_level(&mut operator, 1, 6);
    operator.shell(COMMANDS);
    Some(operator)
}

#[track_caller]
fn assert_is_refused(operator: &mut Rehearsal, flags: &str) {
    let said = operator.shell(&format!("create $today refused {flags} 2>&1 || echo exit $?"));
    assert!(said.contains("is not new") && said.ends_with("exit 2\n"), "{said}");
    assert!(!operator.path("refused").exists(), "the loser has a manifest");
}

/// Release 0.6 fails after its register and its note, and before it has taken the name.
const CUT_OFF: &str = "create $old /proc/manifests 2>&1 || test $? = 1";

#[test]
fn a_cell_of_0_6_gives_each_name_to_one_request() {
    let Some(mut operator) = two_cells_of_0_6() else { return };
    operator.shell("rename earlier; create $old manifests");
    for flags in ["", "--request 1", "--mesh other", "--mesh other --request 1"] {
        assert_is_refused(&mut operator, flags);
    }
    operator.shell(&format!("rename unfinished; {CUT_OFF}; create $today manifests"));
    for flags in ["", "--mesh other"] {
        assert_is_refused(&mut operator, flags);
    }
    assert_says(&operator.shell("create $old theirs --mesh third 2>&1 || true"), "is not new", 1);

    operator.shell("rename ordered; create $today manifests --request 1");
    for flags in ["", "--request 2", "--mesh other"] {
        assert_is_refused(&mut operator, flags);
    }
    operator.shell("create $today manifests --request 1 --mesh other; put");
    // Only the second of its two entries refuses a name that has booted.
    for flags in ["--mesh third", "--mesh third --request 1"] {
        assert_is_refused(&mut operator, flags);
    }
    for race in 0..6 {
        let said = operator.shell(&format!(
            r#"rename race-{race}; rm -rf racer-*; racers=
            for mesh in mesh other third; do
              (create $today racer-$mesh --mesh $mesh &> /dev/null && echo won || echo exit $?) &
              racers+=" $!"
            done
            wait $racers; ls racer-*/*"#
        ));
        let counts = ["won", "exit 2", ".manifest"].map(|it| said.matches(it).count());
        assert_eq!(counts, [1, 2, 1], "{said}");
    }
    assert_eq!(level(&mut operator, 1), Some(6));
}

#[test]
fn a_note_of_0_6_gives_away_no_name_that_another_directory_has_finished() {
    let Some(mut operator) = two_cells_of_0_6() else { return };
    // Every directory works out one ticket for all but the last name of a list.
    let list = "--volume $last";
    operator.shell(&format!(
        "rename b; last=$name; rename a; create $old /proc/manifests {list} 2>&1 || test $? = 1
        create $old manifests {list} --mesh other"
    ));
    assert_is_refused(&mut operator, "");
    operator.shell(&format!("rename copied; {CUT_OFF}; cp -r mesh copy; create $today manifests"));
    assert_is_refused(&mut operator, "--mesh copy");
}

#[test]
fn limit_below_level_7_a_name_with_no_ticket_is_new_to_another_directory() {
    let Some(mut operator) = two_cells_of_0_6() else { return };
    // Signing them in the plain way leaves them as release 0.5 leaves every name.
    for stem in ["kept", "shared"] {
        operator.shell(&format!(
            "rename {stem}; {stem}=$name; {CUT_OFF}
            $today manifest program --name kv --image $old --security-version 1 --volume $name \
              --out manifests -- enclave kv"
        ));
        for flags in ["", "--request 1"] {
            assert_is_refused(&mut operator, flags);
        }
    }
    operator.shell("create $today second --mesh other; cmp {manifests,second}/$name.manifest");
    operator.shell("rename ordered; create $today manifests --request 1");

    let runbook = blocks(RUNBOOKS, "Upgrade the nodes");
    let upgrade = format!("{}{}", runbook[0], runbook[1]).replace("in {1..6}", "in 11 12 13");
    operator.shell(&format!(
        "PATH=$PWD/new:$PATH; export TALLYGUARD_CELL=second\n{upgrade}unset TALLYGUARD_CELL"
    ));
    await_level(&mut operator, 1, LEVEL);
    assert_is_refused(&mut operator, "--mesh third --request 2");
    operator.shell("create $today manifests --mesh third --request 1; put; name=$kept");
    for flags in ["--mesh other", "--mesh other --request 1"] {
        assert_is_refused(&mut operator, flags);
    }
    // The tools of 0.6 still create names there, and cannot have one of today's.
    operator.shell("cp -r other older; rename later; create $old manifests --mesh older; put");
    operator.shell("rename last; create $today manifests");
    assert_says(&operator.shell("create $old theirs --mesh older 2>&1 || true"), "is not new", 1);
}
