//! Of two signed foundings of a cell, only one ever gets a volume.

use super::second_cell::{LAPTOP, OLD, PUT, fails, set_up};
use crate::runbooks::{CELLS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};

const WAITS: &str = "cell second gets no volume until";
/// As if each holder had signed on a machine of its own.
const SIGN_ELSEWHERE: &str = r#"roots_sign() {
  cp "$1" carried.json
  for holder in 1 2; do tallyguard root sign carried.json --key offline/root-$holder.key --yes; done
  mv carried.json "$1"
}"#;

fn install(flags: &str) -> String {
    format!("tallyguard cell install --cell second {flags}")
}

/// For a cell whose holders have enrolled since it was installed.
const TAG_AND_CREATE: &str = "tallyguard cell install --cell second; create second";

fn enrol(holder: u8, flags: &str) -> String {
    format!("tallyguard root enrol --cell second --key offline/root-{holder}.key.pub {flags}")
}

/// The directory `old` has a signed founding of `second`, whose nodes the hosts keep alive on other
/// ports. The cell has since been founded again, and serves.
fn abandon_a_founding(functions: &str, is_defined_anew: bool) -> Rehearsal {
    let mut operator = set_up();
    operator.shell(functions);
    let page = blocks(CELLS, "Add a cell");
    let (start, finish) = page[0].split_at(page[0].find("tallyguard cell propose").unwrap());
    operator.list_second_cell().shell(start);
    operator.shell(&format!(
        r#"cp -r mesh old; sed -i -E 's/(\.1[123]):74/\1:75/' old/tallyguard.toml
        for n in 11 12 13; do
          mkdir hidden-$n; cp -r old hidden-$n/mesh; cp node-$n/node.manifest hidden-$n
          tallyguard node --start found --machine node-$n --mesh hidden-$n/mesh &> hidden-$n/node.log &
        done
        tallyguard cell propose --cell second {OLD}; roots_sign old/cells/second/proposal.json"#
    ));
    if is_defined_anew {
        operator.shell(
            "for n in 11 12 13; do stop node-$n node; rm -r node-$n/mesh/cells/second; done
            rm -r mesh/cells/second second.manifest",
        );
        operator.shell(&page[0]);
    } else {
        let said = operator.shell(&format!("exec 3>&2 2>&1; {finish}exec 2>&3"));
        assert_says(&said, &["WARNING: this"]);
    }
    operator
}

#[test]
fn an_abandoned_founding_is_not_finished_if_the_key_or_one_seat_knows_better() {
    let mut operator = abandon_a_founding("", false);
    operator.shell("rm old/cells/second/signed-by-*");
    fails(&mut operator, &install(OLD), 2, "this signing key knows the cell as");
    operator.shell("sed -i 's/.13:7501/.13:7401/' old/tallyguard.toml");
    fails(&mut operator, &install(LAPTOP), 2, "serves, so stop no node");
    assert!(!operator.path("old/cells/second/charter.json").exists());

    // Once it has been finished all the same, whoever knows the other founding still refuses it.
    operator.shell("sed -i 's/.13:7401/.13:7501/' old/tallyguard.toml");
    operator.shell(&format!("tallyguard root enrol --key offline/root-1.key; {}", install(LAPTOP)));
    fails(&mut operator, &format!("sign --new --cell second {OLD}"), 2, WAITS);
    let enrol = format!("tallyguard root enrol --key offline/root-1.key {OLD}");
    fails(&mut operator, &enrol, 2, "the cell has been founded");
    fails(&mut operator, "tallyguard config merge old", 2, "has been founded twice");
}

#[test]
fn a_key_that_knows_the_cell_signs_no_program_for_its_twin() {
    let mut operator = abandon_a_founding(SIGN_ELSEWHERE, false);
    operator.shell(&install(LAPTOP));
    operator.shell("rm offline/root-[12].key.record; roots_sign old/cells/second/founding.json");
    operator.shell(&[enrol(1, OLD), enrol(2, OLD), install(LAPTOP)].join("; "));
    operator.shell(&format!("logins=$(tallyguard volume name logins --cell second {OLD})"));
    let sign = format!("sign --new {OLD}");
    fails(&mut operator, &sign, 2, "this signing key knows the cell as");
}

#[test]
fn an_abandoned_founding_is_not_finished_by_another_key_though_every_host_hides_the_other() {
    let mut operator = abandon_a_founding("", false);
    fails(&mut operator, &install(LAPTOP), 2, "the cell has been founded");
    assert!(!operator.path("old/cells/second/charter.json").exists());
}

#[test]
fn an_abandoned_founding_gets_no_volume_though_no_record_is_at_hand() {
    let mut operator = abandon_a_founding(SIGN_ELSEWHERE, false);
    operator.shell("cp -r old blank; rm blank/cells/second/proposal.json");
    assert_says(&operator.shell(&format!("{} 2>&1", install(LAPTOP))), &[WAITS]);
    // As if 0.3 had signed the other founding, and so may have put it to use with nobody enrolled.
    // It leaves the last plan as it was: an earlier founding's, or none.
    for stale in
        [r#"s/("last_plan": ")[0-9a-f]{8}/\1abababab/"#, r#"s/("last_plan": )"[0-9a-f]+"/\1null/"#]
    {
        operator.shell(&format!("sed -i -E '{stale}' offline/root-1.key.record"));
        fails(&mut operator, &enrol(1, OLD), 2, "that this holder signed is another");
    }
    operator.shell(&format!("{}; {}; {}", enrol(3, OLD), enrol(1, ""), enrol(2, "")));
    operator.shell(&format!("{TAG_AND_CREATE}; {PUT}"));
    for holder in [1, 2] {
        fails(&mut operator, &enrol(holder, OLD), 2, "the cell has been founded");
    }

    // One holder's word is no quorum, however often it is given.
    operator.shell(&format!("{}; {}", enrol(3, OLD), install(LAPTOP)));
    let sign = |flags| format!("tallyguard volume name logins --cell second {flags}");
    fails(&mut operator, &sign(OLD), 2, WAITS);
    fails(&mut operator, &format!("logins=plain sign --new --cell second {LAPTOP}"), 2, WAITS);
    let order = format!("tallyguard order move --volume account-1 --to second {LAPTOP}");
    fails(&mut operator, &order, 2, WAITS);

    // Nor does it pass for a founding of 0.3, by way of a host or by its charter alone.
    operator.shell(
        "for copy in merged copied; do cp -r blank $copy; done; cp -r old host
        rm host/cells/second/enrol*; tallyguard config merge host --mesh merged
        cp old/cells/second/charter.json copied/cells/second",
    );
    operator.shell(&install("--mesh copied --signing-key laptop.key"));
    for flags in ["--mesh merged", "--mesh copied"] {
        fails(&mut operator, &sign(flags), 2, WAITS);
    }
}

#[test]
fn an_abandoned_founding_gets_no_volume_if_the_cell_was_defined_anew() {
    let mut operator = abandon_a_founding("", true);
    operator.shell(&format!("create second; {PUT}"));
    // The other cell would tell.
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
    fails(&mut operator, &install(LAPTOP), 2, "knows of a cell with the lineage");
    operator.shell(&format!("rm old/cells/second/signed-by-*; {}", install(LAPTOP)));
    fails(&mut operator, &enrol(1, OLD), 2, "knows of a cell with the lineage");
}

#[test]
fn public_keys_alone_enrol_no_twin_and_a_holder_without_a_record_signs_first() {
    let mut operator = abandon_a_founding(SIGN_ELSEWHERE, false);
    operator.shell(&format!("mkdir public; cp offline/root-?.key.pub public; {}", install(LAPTOP)));
    for holder in 1..=3 {
        let elsewhere = enrol(holder, OLD).replace("offline", "public");
        fails(&mut operator, &elsewhere, 2, "Use the holder's true record");
    }
    assert!(!operator.path("public/root-1.key.record").exists());

    operator.shell(&format!("rm offline/root-3.key.record; {}", enrol(1, "")));
    fails(&mut operator, &enrol(3, ""), 2, "founding.json");
    operator.shell(
        "tallyguard root sign mesh/cells/second/founding.json --key offline/root-3.key --yes",
    );
    operator.shell(&format!("{}; {TAG_AND_CREATE}", enrol(3, "")));
}

#[test]
fn holders_who_signed_only_an_abandoned_founding_enrol_with_the_retry() {
    let mut operator = set_up();
    let page = blocks(CELLS, "Add a cell");
    operator.shell(SIGN_ELSEWHERE);
    operator.list_second_cell().shell(page[0].split_once("tallyguard cell install").unwrap().0);
    operator.shell(&format!(
        "stop node-12 node; start node-12 node --start found; tallyguard cell propose --cell second
        {}; roots_sign mesh/cells/second/proposal.json; {}",
        SIGN_ELSEWHERE.replace("in 1 2", "in 2 3"),
        install("")
    ));
    operator.shell(&format!("{}; {}; {TAG_AND_CREATE}", enrol(1, ""), enrol(3, "")));
}

#[test]
fn holders_may_enrol_in_copies_of_their_own() {
    let mut operator = set_up();
    operator.shell(SIGN_ELSEWHERE);
    operator.list_second_cell().shell(&blocks(CELLS, "Add a cell")[0]);
    operator.shell("cp -r mesh first; cp -r mesh third; cp -r mesh old; sign_kv 1");
    let moved = "tallyguard order move --volume account-1 --to second";
    operator.shell(&format!("{}; {}", enrol(1, "--mesh first"), enrol(3, "--mesh third")));
    operator.shell("tallyguard config merge first --trust; tallyguard config merge third");
    fails(&mut operator, moved, 2, "until 1 more of the root holders");
    // A new volume would otherwise go to the emptier cell.
    let seen = operator.shell(&format!("sign --new; {PUT}; tallyguard volume inspect $logins"));
    assert_says(&seen, &["is live in cell main"]);

    operator.shell("tallyguard config merge third --trust");
    fails(&mut operator, moved, 1, "nothing was moved: the new cell is not fully installed");
    operator.shell(&format!("tallyguard cell install --cell second; {moved}"));
    operator.shell(&format!("tallyguard config merge mesh --trust {OLD}"));
    operator.shell(&format!("tallyguard order move --volume $logins --to second {OLD}"));
}

/// Only their records knew that these holders had enrolled with the other founding.
#[test]
fn holders_who_have_lost_their_records_are_told_what_they_vouch_for() {
    let mut operator = abandon_a_founding(SIGN_ELSEWHERE, false);
    operator.shell(&format!("{}; {}; {TAG_AND_CREATE}; {PUT}", enrol(1, ""), enrol(2, "")));
    operator.shell(&install(LAPTOP));
    for holder in [1, 2] {
        let key = format!("offline/root-{holder}.key");
        let sign = format!("tallyguard root sign old/cells/second/founding.json --key {key}");
        operator.shell(&format!("rm {key}.record"));
        // It comes before the question.
        fails(&mut operator, &sign, 2, "can SERVE BESIDE the true cell");
        operator.shell(&format!("{sign} --yes"));
        let enrolled = operator.shell(&format!("{} 2>&1", enrol(holder, OLD)));
        assert_says(&enrolled, &["can SERVE BESIDE the true cell"]);
    }
}

#[test]
fn limit_holders_who_have_lost_their_records_can_put_a_second_founding_to_use() {
    let mut operator = abandon_a_founding(SIGN_ELSEWHERE, false);
    operator.shell(&format!("{}; {}; {}", enrol(1, ""), enrol(2, ""), install(LAPTOP)));
    operator.shell("rm offline/root-[12].key.record; roots_sign old/cells/second/founding.json");
    operator.shell(&format!("{}; {}", enrol(1, OLD), enrol(2, OLD)));
    let [true_cell, twin] = ["mesh", "old"].map(|dir| {
        assert_eq!(operator.shell(&format!("ls {dir}/cells/second/enrolled-* | wc -l")), "2\n");
        operator.shell(&format!("cat {dir}/cells/second/charter.json"))
    });
    assert_ne!(true_cell, twin);
}
