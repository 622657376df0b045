//! `--new` exits 0 for one command and its retries, and signs nothing for any other.

use super::super::second_cell::{LAPTOP, PUT, fails, set_up};
use super::{CUT_OFF, READ_RETRY, cut_off, hold_entries, records, with_two_cells};
use crate::runbooks::assert_says;
use crate::support::rehearsal::Rehearsal;
use crate::support::{TIMEOUT, eventually};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::MeshDir;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::VolumeEntry;

/// `tenant OUT [FLAGS]` creates `$logins`, and `rename STEM` chooses another name for that.
const TENANT: &str = r#"tenant() {
  tallyguard manifest program --name kv --image "$(command -v tallyguard)" --security-version 1 \
    --new --volume $logins --out "$@" -- enclave kv
}
rename() { logins=$(tallyguard volume name $1); }
rename logins"#;

fn lone_cell() -> Rehearsal {
    let mut operator = set_up();
    operator.shell(&format!("cp -r mesh old; {TENANT}"));
    operator
}

fn two_cells() -> Rehearsal {
    let mut operator = with_two_cells();
    operator.shell(TENANT);
    operator
}

#[track_caller]
fn assert_is_refused(operator: &mut Rehearsal, flags: &str) {
    fails(operator, &format!("tenant refused {flags}"), 2, "is not new");
    assert!(!operator.path("refused").exists(), "the loser has a manifest");
}

fn a_finished_name_is_new_only_to_its_request(operator: &mut Rehearsal) {
    operator.shell("sign --new");
    for _before_and_after_its_boot in 0..2 {
        for flags in ["", "--request 1", "--verifier"] {
            assert_is_refused(operator, flags);
        }
        operator.shell(PUT);
    }
    // It skips no name, and signs none of a list that has a used one.
    assert_is_refused(operator, "--volume $(tallyguard volume name other)");

    operator.shell("rename ordered; sign --new --request 1; tenant again --request 1");
    operator.shell("cmp {manifests,again}/$logins.manifest; sign");
    operator.shell("tallyguard config merge mesh --trust --yes --mesh old");
    for place in ["", LAPTOP] {
        for flags in ["", "--request 2"] {
            assert_is_refused(operator, &format!("{flags} {place}"));
        }
        operator.shell(&format!("tenant again --request 1 {place}"));
    }
    operator.shell(PUT);
    fails(operator, "tenant refused --request 1", 2, "sign it without --new");
    fails(operator, "sign --request 1", 2, "--new");
    fails(operator, "sign --new --request ''", 2, "--request");
}

#[test]
fn a_finished_name_is_new_only_to_its_request_in_a_lone_cell() {
    a_finished_name_is_new_only_to_its_request(&mut lone_cell());
}

#[test]
fn a_finished_name_is_new_only_to_its_request_among_several_cells() {
    a_finished_name_is_new_only_to_its_request(&mut two_cells());
}

#[test]
fn a_command_that_was_cut_off_is_finished_only_with_the_id_that_it_printed() {
    for set_up in [lone_cell, two_cells] {
        let operator = &mut set_up();
        operator.shell("cp -r mesh apart");
        cut_off(operator, "");
        operator.shell("cp -r mesh copy; tallyguard config merge mesh --trust --yes --mesh old");
        for _before_and_after_its_retry in 0..2 {
            for flags in ["", "--request 1", "--mesh copy", "--mesh apart", LAPTOP] {
                assert_is_refused(operator, flags);
            }
            operator.shell("tenant first $retry");
        }
        operator
            .shell("tenant elsewhere $retry --mesh apart; cmp {first,elsewhere}/$logins.manifest");
    }
}

#[test]
fn a_command_that_has_left_a_manifest_shares_its_name_with_no_other() {
    for set_up in [lone_cell, two_cells] {
        let operator = &mut set_up();
        // The last manifest cannot be written.
        operator.shell("last=$(tallyguard volume name other); mkdir -p first/$last.manifest");
        operator.shell("tenant first --volume $last 2> said || test $? = 1");
        operator.shell(&format!("{READ_RETRY}; test -f first/$logins.manifest"));
        assert_is_refused(operator, "");
        operator.shell("rmdir first/$last.manifest");
        fails(operator, "tenant first --volume $last", 2, "is not new");
        operator.shell("tenant first --volume $last $retry");
    }
}

#[test]
fn a_volume_that_a_verifier_created_admits_no_new_program_beyond_ascii() {
    let mut operator = two_cells();
    operator.shell("name_in second; sign --new --verifier");
    let name = "\u{43a}v";
    for flags in ["", "--verifier", &format!("--cell second {LAPTOP}")] {
        let sign = format!(
            r#"tallyguard manifest program --name {name} --image "$(command -v tallyguard)" {flags} \
              --security-version 1 --volume $logins --out refused -- enclave kv"#
        );
        fails(&mut operator, &sign, 2, "ASCII");
    }
}

#[test]
fn of_commands_that_race_for_a_name_one_gets_a_manifest() {
    for (set_up, others) in
        [(lone_cell as fn() -> _, "mesh"), (lone_cell, "old"), (two_cells, "old")]
    {
        let mut operator = set_up();
        for race in 0..6 {
            let said = operator.shell(&format!(
                r#"rename race-{race}; rm -rf racer-*; racers=
                for racer in 1 2 '3 --request 3' '4 --request 4 --mesh {others}' '5 --mesh {others}'; do
                  (tenant racer-$racer &> /dev/null && echo won || echo exit $?) & racers+=" $!"
                done
                wait $racers; ls racer-*/*"#
            ));
            let counts = ["won", "exit 2", ".manifest"].map(|it| said.matches(it).count());
            assert_eq!(counts, [1, 4, 1], "{said}");
        }
    }
}

#[test]
fn a_command_whose_creation_is_held_back_loses_its_name_to_a_later_one() {
    let mut operator = two_cells();
    let (held, release) = hold_entries(&mut operator);
    operator.shell(&format!("tenant first {LAPTOP} --timeout 600 & first=$!"));
    held.recv_timeout(TIMEOUT).unwrap();
    operator.shell("tenant second");
    drop(release);
    fails(&mut operator, "wait $first", 2, "");
    assert!(!operator.path("first").exists(), "the loser has a manifest");
}

#[test]
fn a_killed_command_is_finished_elsewhere_only_with_its_request() {
    let mut operator = two_cells();
    let before = records(&mut operator).iter().sum::<u64>();
    for (entered, request, place) in [(1, "", ""), (2, "--request 7", LAPTOP)] {
        operator.shell(&format!("rename user-{entered}"));
        let register = std::fs::File::open(operator.path("mesh")).unwrap();
        register.lock().unwrap();
        operator.shell(&format!(
            r#"tallyguard manifest program --name kv --image "$(command -v tallyguard)" {request} \
              --security-version 1 --new --volume $logins --out killed -- enclave kv 2> said &"#,
        ));
        let is_entered = |it: [u64; 2]| (it[0] + it[1] == before + entered).then_some(());
        eventually("it is entered", || is_entered(records(&mut operator)));
        operator.shell("kill -KILL $!; wait $! || true");
        register.unlock().unwrap();
        assert_is_refused(&mut operator, LAPTOP);
        assert_is_refused(&mut operator, "--request 8");
        assert_is_refused(&mut operator, "");
        operator.shell(&format!("{READ_RETRY}; sign --new {request} $retry {place}; {PUT}"));
    }
}

#[test]
fn a_cell_knows_the_request_of_a_name_that_a_directory_has_only_taken_up() {
    let mut operator = two_cells();
    operator.shell(&format!("name_in second; sign --new --request 1; sign --cell second {LAPTOP}"));
    assert_is_refused(&mut operator, &format!("{LAPTOP} --request 2"));
    operator.shell(&format!("sign --new {LAPTOP} --request 1"));
}

/// Release 0.5 sends just this entry, whether its command succeeds or is cut off.
#[test]
fn a_name_that_was_entered_with_no_ticket_is_not_new() {
    let mut operator = two_cells();
    let names = vec![operator.shell("name_in second; echo $logins").trim().to_owned()];
    let mesh = MeshDir::open(&operator.path("old")).unwrap();
    let signer = mesh.signer(Some(operator.path("laptop.key"))).unwrap();
    let second = mesh.cell(Some("second")).unwrap();
    let (cell, program) = (second.charter().unwrap().id(), Some("kv".into()));
    let entry = signer.sign(VolumeEntry { cell, names, program, nonce: Hash::random() });
    let (node, request) = (&second.client_addresses()[0], AdminRequest::Enter(Box::new(entry)));
    eventually("the cell has it", || {
        matches!(ask(node, &request, TIMEOUT).ok()?, AdminReply::Receipt(_)).then_some(())
    });
    for flags in ["", "--request 1"] {
        assert_is_refused(&mut operator, flags);
    }
    operator.shell(&format!("sign --cell second; {PUT}"));
}

#[test]
fn a_lone_cell_that_is_silent_lets_no_name_pass_for_new() {
    let mut operator = lone_cell();
    operator.shell(&format!("sign_kv 1 {LAPTOP}; sign --new; {PUT}; {CUT_OFF}"));
    fails(&mut operator, &format!("tenant refused {LAPTOP}"), 3, "nothing was signed");
    assert!(!operator.path("refused").exists());
}

#[test]
fn a_lone_cell_keeps_a_name_from_every_other_directory_before_it_boots() {
    let mut operator = lone_cell();
    operator.shell("sign --new --request 1");
    for flags in ["", "--request 2", "--verifier"] {
        assert_is_refused(&mut operator, &format!("{LAPTOP} {flags}"));
    }
    operator.shell(&format!("tenant again {LAPTOP} --request 1; {PUT}"));
}

#[test]
fn a_key_that_may_give_no_order_creates_its_own_plain_names() {
    let mut operator = lone_cell();
    operator.shell(
        "tallyguard signer new team.key --serial 1 --volume-prefix log; roots_sign team.key.delegation",
    );
    operator.shell(&format!("sign --new --signing-key team.key; {PUT}"));
    fails(&mut operator, "logins=other; sign --new --signing-key team.key", 2, "cannot sign");
}

/// Signing with no network leaves no record in the cell.
#[test]
fn limit_a_name_that_was_signed_without_new_passes_for_new_elsewhere_until_it_boots() {
    let mut operator = lone_cell();
    operator.shell("sign");
    assert_is_refused(&mut operator, "");
    assert_says(&operator.shell(&format!("tenant second {LAPTOP}")), &["signed 1 manifest"]);
    operator.shell("cmp {manifests,second}/$logins.manifest");
}
