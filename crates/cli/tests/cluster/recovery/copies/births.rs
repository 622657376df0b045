//! Creating a volume touches one cell, and no copy of the mesh directory gives a name a second birthplace, whatever it has missed.

pub(super) mod false_claims;
mod given_up;
mod requests;

use super::second_cell::{LAPTOP, PUT, add_a_cell, fails, set_up};
use crate::runbooks::{CELLS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};
use crate::support::{TIMEOUT, eventually};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use tallyguard_node_core::LEVEL;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::wire;

/// Makes `old` a directory from which no cell can be reached.
const CUT_OFF: &str = "sed -i 's/:7401/:7409/' old/tallyguard.toml";

fn with_two_cells() -> Rehearsal {
    let mut operator = set_up();
    add_a_cell(&mut operator);
    operator.shell(
        r#"cp -r mesh old
        name_users() { tallyguard volume name --stems <(seq -f 'user-%g' $1) "${@:2}" > names; }"#,
    );
    operator
}

fn records(operator: &mut Rehearsal) -> [u64; 2] {
    let mesh = MeshDir::open(&operator.path("mesh")).unwrap();
    let leader = |name| Leader::of(mesh.cell(Some(name)).unwrap(), TIMEOUT).unwrap();
    ["main", "second"].map(|name| leader(name).review().unwrap().view.volumes)
}

/// Has a `--new` of `$logins` fail at its last local step, when the cells and its register have the names.
/// If it drew a request id, `$retry` is then the flag that it printed.
fn cut_off(operator: &mut Rehearsal, flags: &str) {
    let command = format!(
        r#"tallyguard manifest program --name kv --image "$(command -v tallyguard)" \
          --security-version 1 --new --volume $logins {flags} --out /proc/manifests -- enclave kv"#
    );
    fails(
        operator,
        &format!("{{ {command} 2> said; code=$?; cat said; (exit $code); }}"),
        1,
        "cannot create",
    );
    operator.shell(READ_RETRY);
}

const READ_RETRY: &str = "retry=$(grep -o -e '--request [0-9a-f]\\{32\\}' said || true)";

#[track_caller]
fn assert_does_not_boot(operator: &mut Rehearsal) {
    fails(operator, "rm -rf host-1/$logins; kv host-1 $logins", 5, "may be in use in another");
}

#[test]
fn a_name_that_has_not_booted_is_not_taken_for_new_from_an_old_register() {
    let mut operator = with_two_cells();
    operator.shell("name_in second");
    cut_off(&mut operator, "--request 1");
    operator.shell("sign; cp manifests/$logins.manifest true");
    fails(&mut operator, &format!("sign {LAPTOP} --new --cell main"), 2, "tag of cell second");
    operator.shell(&format!(
        "sign {LAPTOP} --new --request 1 --cell second; cmp manifests/$logins.manifest true"
    ));
}

#[test]
fn a_name_with_data_is_not_new_while_it_waits_for_its_next_program() {
    let mut operator = with_two_cells();
    operator.shell(&format!("create second; {PUT}"));
    operator.shell("tallyguard order set-program kv-next --volume $logins --yes");
    fails(&mut operator, &format!("sign {LAPTOP} --new"), 2, "is not new");
}

#[test]
fn a_true_disk_raises_no_alarm_in_a_directory_that_lacks_its_birthplace() {
    let mut operator = set_up();
    operator.shell("cp -r mesh old; cp -r mesh apart; sign --mesh apart");
    add_a_cell(&mut operator);
    operator.shell(&format!("create second; {PUT}"));
    let verify = "tallyguard volume verify $logins --machine host-1 --disk host-1/$logins";
    for command in [verify, "tallyguard volume inspect $logins"] {
        for directory in ["old", "apart"] {
            let name = if directory == "apart" { "logins" } else { "$logins" };
            let command = command.replacen("$logins", name, 1);
            fails(&mut operator, &format!("{command} --mesh {directory}"), 2, "out of date");
        }
    }
    operator.shell("tallyguard order move --volume $logins --to main");
    operator.shell("for n in 11 12 13; do stop node-$n node; done");
    give_up(&mut operator, "tallyguard volume list --mesh old");
    fails(&mut operator, &format!("{verify} --mesh old"), 2, "no manifest for a volume");
    operator.shell(verify);
}

#[test]
fn a_command_that_is_run_again_takes_each_birthplace_that_it_had_entered() {
    let mut operator = with_two_cells();
    let before = records(&mut operator);
    operator.shell("name_in main; name_users 1200; rm -r manifests");
    cut_off(&mut operator, "--volumes names --request 1");
    let after = records(&mut operator);
    assert_eq!([after[0] - before[0], after[1]].iter().sum::<u64>(), 1201);
    operator.shell("sign --volumes names; mv manifests first");
    operator.shell(&format!("tac names > again; sign {LAPTOP} --new --request 1 --volumes again"));
    operator.shell("for file in manifests/*; do cmp $file first/${file#*/}; done");
    assert_eq!(records(&mut operator), after);
}

#[test]
fn a_cell_that_is_down_holds_up_only_the_names_that_bear_its_tag() {
    let mut operator = with_two_cells();
    // This copy must ask which cell has a tag.
    operator.shell(&format!("create second; {PUT}; rm old/cells/*/tag@*"));
    operator.shell("for n in 11 12 13; do stop node-$n node; done; sign");
    fails(&mut operator, &format!("sign {LAPTOP} --new --timeout 2"), 3, "cell second");
    fails(&mut operator, "name_in second --timeout 2", 3, "cell second");
    let seen = operator.shell(&format!(
        "logins=$(tallyguard volume name logins); rm -f old/cells/*/tag@*; sign --new {LAPTOP}; {PUT}
        tallyguard volume inspect $logins --mesh old; tallyguard order list --cell main"
    ));
    assert_says(&seen, &["is live in cell main", "has entered 1 volumes"]);
}

#[test]
fn a_lone_cell_takes_stems_for_names_and_none_that_ends_like_a_tag() {
    let mut operator = set_up();
    assert_eq!(operator.shell("tallyguard volume name logins"), "logins\n");
    operator.shell("logins=logins@0123456789abcdef");
    fails(&mut operator, "sign", 2, "does not list");
    fails(&mut operator, "sign --new", 2, "shows the tag");
    fails(&mut operator, "tallyguard volume name $logins", 2, "a full name already");
    fails(&mut operator, "tallyguard volume name --stems <(echo a; echo a)", 2, "twice");
}

#[test]
fn a_recovery_gives_its_cell_a_new_tag_though_the_other_is_down() {
    let mut operator = with_two_cells();
    operator.shell(&format!(
        "create main; {PUT}; kept=$logins; logins=$(tallyguard volume name late --cell main)"
    ));
    operator
        .shell("for n in 1 2 3 11 12 13; do stop node-$n node; done; export TALLYGUARD_CELL=main");
    operator.turn_to("recovery.md", "Read the logs").rest();
    assert_says(&operator.shell("tallyguard recover plan"), &["one of several cells"]);
    operator.sign_and_apply("mesh");
    // Nothing tells it from a name whose record the recovery has lost.
    fails(&mut operator, "sign --new", 2, "since cell main has been recovered");
    operator.shell(&format!("create main; {PUT}; logins=$kept; sign; {PUT}"));
}

#[test]
fn what_a_directory_of_one_cell_signs_with_no_network_boots_no_second_volume() {
    let mut operator = set_up();
    operator.shell(&format!("cp -r mesh old; sign_kv 1 {LAPTOP}"));
    add_a_cell(&mut operator);
    operator.shell(&format!("create second; {PUT}; {CUT_OFF}"));
    fails(&mut operator, &format!("sign {LAPTOP}"), 2, "does not list");
    fails(&mut operator, &format!("sign {LAPTOP} --new --timeout 1"), 3, "shows the tag");
    operator.shell(&format!("logins=logins; sign {LAPTOP}"));
    assert_does_not_boot(&mut operator);
    operator.shell(
        "tallyguard signer new limited.key --serial 1 --volume-prefix log
        roots_sign limited.key.delegation; cp -r laptop.key.identities limited.key.identities
        sign --mesh old --signing-key limited.key",
    );
    assert_does_not_boot(&mut operator);

    let retire = format!("tallyguard order retire --volume $logins --yes {LAPTOP}");
    operator.shell("sed -i 's/:7409/:7401/' old/tallyguard.toml");
    fails(&mut operator, &retire, 1, "is not in this cell");

    // Nor does any order from there give it a record, once that directory has learnt of the cell.
    operator.shell("cp -r mesh/{tallyguard.toml,cells,machines} old");
    for order in ["retire --yes", "set-program kv --yes", "move --to second"] {
        let order = format!("tallyguard order {order} --volume $logins {LAPTOP}");
        fails(&mut operator, &order, 1, "is not in this cell");
    }
    fails(&mut operator, &format!("sign {LAPTOP} --new"), 2, NEEDS_A_TAG);
    assert_does_not_boot(&mut operator);
}

#[test]
fn a_volume_that_was_signed_before_the_second_cell_still_has_its_first_boot() {
    let mut operator = set_up();
    operator.shell(&format!("cp -r mesh old; sign {LAPTOP}"));
    add_a_cell(&mut operator);
    operator.shell("kv host-1 account-700");
    // The directory that added the cell did not know of this one.
    assert_does_not_boot(&mut operator);
    operator.shell("tallyguard config merge old --trust");
    fails(&mut operator, "sign --new", 2, NEEDS_A_TAG);
}

#[test]
fn a_mesh_whose_second_cell_was_never_founded_still_creates_volumes() {
    let mut operator = set_up();
    operator.shell("cp mesh/tallyguard.toml alone.toml");
    operator.list_second_cell().shell(&format!(
        "tallyguard cell define --cell second --voters 3; sign --new --volume other
        rm -r mesh/cells/second; cp alone.toml mesh/tallyguard.toml
        logins=third; sign --new; {PUT}; kv host-1 other"
    ));
}

#[test]
fn a_seat_whose_node_never_starts_does_not_hold_back_a_new_cell() {
    let mut operator = set_up();
    operator.enrol("node-14");
    operator.list_second_cell().shell("list_seat 14 south");
    operator.turn_to(CELLS, "Add a cell").rest();
    eventually("the new cell raises its level", || {
        (operator.status()["cells"][1]["view"]["level"] == LEVEL).then_some(())
    });
    operator.shell(&format!("create second; {PUT}"));
}

#[test]
fn a_full_cell_enters_no_name_but_gives_away_those_that_it_had_no_room_for() {
    let mut operator = set_up();
    operator.shell("sign; tallyguard order volume-limit 1");
    add_a_cell(&mut operator);
    operator.shell(&format!("tallyguard order move --volume $logins --to second; {PUT}"));
    fails(&mut operator, "create main", 2, "have room for 0 of these");
    operator.shell("tallyguard order volume-limit 5000 --cell main; name_in main");
    operator.shell("tallyguard order volume-limit 1 --cell main");
    fails(&mut operator, "sign --new", 1, "at its limit on records");
    operator.shell(&format!("logins=$(tallyguard volume name other); sign --new; {PUT}"));
}

#[test]
fn a_limited_key_creates_volumes_if_it_may_give_them_a_program() {
    let mut operator = with_two_cells();
    operator.shell(
        "tallyguard signer new plain.key --serial 1 --volume-prefix log
        tallyguard signer new able.key --serial 1 --volume-prefix log --order set-program
        for key in plain able; do roots_sign $key.key.delegation; done; name_in main",
    );
    fails(&mut operator, "sign --new --signing-key plain.key", 2, "counts as a set-program order");
    operator
        .shell(&format!("sign --new --signing-key able.key; sign --signing-key plain.key; {PUT}"));
}

/// Leads `old` to the nodes by way of relays that hold back each entry of a name. Each says so, and
/// passes it on once the returned sender is dropped.
fn hold_entries(operator: &mut Rehearsal) -> (mpsc::Receiver<()>, mpsc::Sender<()>) {
    let ((is_held, held), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = std::sync::Arc::new(std::sync::Mutex::new(released));
    let cells = MeshDir::open(&operator.path("old")).unwrap().cells();
    for node in cells.iter().flat_map(|cell| cell.client_addresses()) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let path = operator.path("old/tallyguard.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        let relay = listener.local_addr().unwrap().to_string();
        std::fs::write(path, config.replace(&node, &relay)).unwrap();
        let (is_held, released) = (is_held.clone(), released.clone());
        let pass = move |mut near: TcpStream| {
            let (mut received, mut chunk) = (Vec::new(), [0; 4096]);
            while Envelope::read(&mut &received[..]).ok()?.is_none() {
                let length = near.read(&mut chunk).ok().filter(|&length| length > 0)?;
                received.extend_from_slice(&chunk[..length]);
            }
            let body = Envelope::read(&mut &received[..]).ok()??.body;
            if let AdminRequest::Create(_) = wire::ADMIN.decode(body).ok()? {
                is_held.send(()).ok();
                released.lock().unwrap().recv().ok();
            }
            let mut far = TcpStream::connect(&node).ok()?;
            far.write_all(&received).ok()?;
            far.set_read_timeout(Some(TIMEOUT)).ok()?;
            std::io::copy(&mut far, &mut near).ok()
        };
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let pass = pass.clone();
                std::thread::spawn(move || pass(near));
            }
        });
    }
    (held, release)
}

#[test]
fn an_entry_that_a_host_held_back_changes_nothing_once_the_name_is_in_use() {
    let mut operator = with_two_cells();
    let (held, release) = hold_entries(&mut operator);
    operator.shell(&format!(
        "name_in second; (sign {LAPTOP} --new --timeout 600 || true; echo ended) &> said &"
    ));
    held.recv_timeout(TIMEOUT).unwrap();
    operator.shell(&format!("sign --new; {PUT}"));
    drop(release);
    let said = eventually("the other command ends", || {
        Some(operator.shell("cat said")).filter(|said| said.contains("ended"))
    });
    assert_says(&said, &["is not new"]);
    operator.shell("tallyguard volume verify $logins --machine host-1 --disk host-1/$logins");
}

#[test]
fn jobs_with_their_own_keys_create_volumes_beside_a_bulk_creation_and_use_no_order_number() {
    let mut operator = with_two_cells();
    let next = "for cell in main second; do tallyguard order next --cell $cell; done";
    let (before, numbers) = (records(&mut operator), operator.shell(next));
    operator.shell(
        r#"for job in 1 2 3; do
          tallyguard signer new $job.key --serial 1 --volume-prefix job$job- --order set-program
          roots_sign $job.key.delegation; cp -r mesh job$job
        done
        running=
        for job in 1 2 3; do
          for n in 1 2 3 4 5; do
            logins=$(tallyguard volume name job$job-$n --mesh job$job)
            sign --new --mesh job$job --signing-key $job.key
          done & running+=" $!"
        done
        name_in main; name_users 1500; sign --new --volumes names
        for job in $running; do wait $job; done"#,
    );
    assert_eq!(records(&mut operator).iter().sum::<u64>(), before[0] + 15 + 1501);
    assert_eq!(operator.shell(next), numbers);
}

#[test]
fn a_cell_learns_of_a_birthplace_that_was_given_up_before_it_was_founded() {
    let mut operator = set_up();
    operator.shell("cp mesh/tallyguard.toml alone.toml; cp -r mesh unsigned");
    add_a_cell(&mut operator);
    operator.shell(&format!(
        "create second; {PUT}; tallyguard order move --volume $logins --to main
        for n in 11 12 13; do stop node-$n node; done; cp alone.toml mesh/tallyguard.toml
        find mesh/cells/second -mindepth 1 ! -name rules.json -delete; mv mesh/cells/{{second,was}}"
    ));
    give_up(&mut operator, "tallyguard volume list");
    // The next cell has the same name and machines, and other seats.
    operator.shell(
        r#"printf '\n[[cell]]\nname = "second"\n' >> mesh/tallyguard.toml
        list_seat 11 one; list_seat 12 two; list_seat 13 three
        for n in 11 12 13; do rm -rf node-$n/{data,mesh/cells/second}; done"#,
    );
    operator.turn_to(CELLS, "Add a cell").rest();
    // This copy has the new cell alone, and no trace of the name or of its birthplace.
    operator.shell(
        r#"tallyguard order move --volume $logins --to second
        for n in 1 2 3; do stop node-$n node; done
        mkdir -p old/cells; cp -r mesh/{authority.json,machines,gone-*} old; cp -r mesh/cells/second old/cells
        sed -n '/name = "second"/,$p' mesh/tallyguard.toml | sed '1i [[cell]]' > old/tallyguard.toml
        cp -r unsigned/volumes* old"#,
    );
    give_up(&mut operator, "tallyguard volume list --mesh old");
    fails(&mut operator, &format!("sign {LAPTOP} --new"), 2, NO_SUCH_TAG);
    operator.shell("(cd mesh; for file in gone-*; do rm ../old/$file; done)");
    fails(&mut operator, "tallyguard volume list --mesh old", 2, "second knows of a cell");
}

#[test]
fn a_cell_learns_of_a_given_up_birthplace_that_the_config_still_lists() {
    let mut operator = set_up();
    operator.shell("cp -r mesh old");
    operator.list_second_cell().shell("tallyguard cell define --cell second --voters 3");
    // A mere draft holds nothing up.
    operator.shell("sign --new");

    // This is all that release 0.3 leaves of a cell whose volume has moved away.
    let mesh = MeshDir::open(&operator.path("mesh")).unwrap();
    let lineage = |name| mesh.cell(Some(name)).unwrap().rules().unwrap().lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage("second"), kept_by: lineage("main") });
    Register::update(&mesh.path, |register| register.set("moved", entry)).unwrap();
    let warning = operator.shell("tallyguard cell install --cell main 2>&1");
    assert_says(&warning, &["a cell has no tag", "the empty file"]);
    operator.shell(&format!("touch mesh/gone-{:.16}", lineage("second")));
    operator.shell("tallyguard cell install --cell main");
    fails(&mut operator, &format!("sign {LAPTOP} --new --volume moved"), 2, "main knows of a cell");
}

#[test]
fn a_batch_that_was_partly_entered_is_finished_once_there_is_room_for_the_rest() {
    let mut operator = with_two_cells();
    operator.shell("name_in second; name_users 9 --cell second; head -4 names > some");
    cut_off(&mut operator, &format!("{LAPTOP} --volumes some --request 1"));
    assert_eq!(records(&mut operator)[1], 5);
    operator.shell("tallyguard order volume-limit 9 --cell second");
    let retry = "sign --new --volumes names --request 1";
    fails(&mut operator, retry, 1, "at its limit on records");
    operator.shell(&format!("tallyguard order volume-limit 10 --cell second; {retry}"));
    assert_eq!(records(&mut operator)[1], 10);
}

#[test]
fn a_batch_that_a_full_cell_has_no_room_for_goes_to_the_others() {
    let mut operator = with_two_cells();
    let before = records(&mut operator)[0];
    operator.shell(&format!(
        "tallyguard order volume-limit 3 --cell second
        tallyguard order volume-limit {} --cell main",
        before + 8
    ));
    fails(&mut operator, "name_users 12", 2, "room for 11 of these 12");
    operator.shell("name_users 11; logins=$(head -1 names); sign --new --volumes names");
    assert_eq!(records(&mut operator), [before + 8, 3]);
}

const NEEDS_A_TAG: &str = "a new name ends in its cell's tag";
const NO_SUCH_TAG: &str = "no cell of this mesh directory shows the tag";

/// Creates the `gone-` file that `command` asks for.
fn give_up(operator: &mut Rehearsal, command: &str) {
    let refusal = operator.shell(&format!("{command} 2>&1 || true"));
    operator.shell(&format!("touch {}", refusal.split_once("the empty file").unwrap().1));
}

/// `create_as NAME CELL` keeps a new volume's full name in `$NAME`.
const SIGN_ONLY: &str = r#"sign_only() {
  tallyguard manifest program --name kv --image "$(command -v tallyguard)" \
    --security-version 1 --out manifests --volume "$@" -- enclave kv
}
create_as() { declare -g "$1=$(tallyguard volume name $1 --cell $2)"; sign_only "${!1}" --new; }"#;

#[test]
fn a_name_that_was_lost_with_its_cell_is_not_new_to_an_old_register() {
    let mut operator = set_up();
    operator.shell(&format!("{SIGN_ONLY}; cp -r mesh old; cp -r mesh apart; sign --mesh apart"));
    add_a_cell(&mut operator);
    operator.shell(&format!("create second; {PUT}"));
    operator.shell("lost=$logins; name_in main; kept=$logins");
    cut_off(&mut operator, "--request 1");
    operator.shell("logins=$lost; for n in 11 12 13; do stop node-$n node; done");
    give_up(&mut operator, "tallyguard volume list --mesh old");
    fails(&mut operator, &format!("sign {LAPTOP} --new"), 2, NO_SUCH_TAG);

    // This register has a name under a birthplace where it was never entered.
    operator.shell("logins=logins; cp old/gone-* apart; sign --mesh apart");
    fails(&mut operator, "sign --new --mesh apart", 2, NEEDS_A_TAG);
    let give = "tallyguard order set-program kv --volume logins --yes --mesh apart";
    fails(&mut operator, give, 1, "is not in this cell");
    assert_does_not_boot(&mut operator);

    operator.shell(&format!(
        "for name in $kept $(tallyguard volume name fresh --mesh old); do
          sign_only $name {LAPTOP} --new --request 1; kv host-1 $name
        done"
    ));
}

#[test]
fn a_cell_that_is_defined_anew_under_its_old_name_creates_no_lost_name() {
    let mut operator = with_two_cells();
    operator.shell(&format!("{SIGN_ONLY}; create second; {PUT}"));
    operator.shell("fresh=$logins");
    for _each_loss in 0..2 {
        let second = MeshDir::open(&operator.path("mesh")).unwrap().cell(Some("second")).unwrap();
        operator.shell(&format!(
            "for n in 11 12 13; do stop node-$n node; rm -rf node-$n/{{data,mesh/cells/second}}; done
            rm -r mesh/cells/second; touch mesh/gone-{:.16}",
            second.rules().unwrap().lineage()
        ));
        operator.turn_to(CELLS, "Add a cell").rest();
        fails(&mut operator, "sign --new --cell second", 2, "was lost with a cell");
        operator.shell(
            "rm -r copy || true; cp -r mesh copy; rm -r copy/volumes*; cp -r old/volumes* copy",
        );
        for name in ["$fresh", "$logins"] {
            fails(&mut operator, &format!("sign_only {name} --mesh copy --new"), 2, NO_SUCH_TAG);
        }
        operator.shell("create_as fresh second; kv host-1 $fresh");
    }
}

#[test]
fn the_only_cell_is_remembered_by_the_one_that_is_defined_in_its_place() {
    let mut operator = set_up();
    let main = MeshDir::open(&operator.path("mesh")).unwrap().cell(None).unwrap();
    operator.shell(&format!(
        r#"cp -r mesh old; sign; {PUT}; for n in 1 2 3; do stop node-$n node; done
        rm -r mesh/{{cells/main,volumes*}}; cp -r old/volumes* mesh; touch mesh/gone-{:.16}"#,
        main.rules().unwrap().lineage()
    ));
    operator.shell("rm -r node-{1,2,3}/{data,mesh/cells/main}");
    let founding = blocks(CELLS, "Add a cell")[0].replace("second", "main");
    operator.shell(&founding.replace("node-11 node-12 node-13", "node-1 node-2 node-3"));
    fails(&mut operator, "sign --new", 2, NEEDS_A_TAG);
    operator.shell("rm mesh/gone-* mesh/cells/main/tag@*");
    give_up(&mut operator, "sign --new --signing-key laptop.key");
    fails(&mut operator, "sign --new", 2, NEEDS_A_TAG);
    operator.shell("create main");
}

#[test]
fn a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry() {
    let mut operator = with_two_cells();
    operator.shell("name_in second");
    cut_off(&mut operator, "");
    operator.shell(&format!("sign {LAPTOP} --cell second; {PUT}"));
    fails(&mut operator, "sign --new $retry", 2, "is not new");
}

#[test]
fn two_jobs_of_one_request_may_share_a_name() {
    let mut operator = with_two_cells();
    operator.shell(
        "for race in {1..6}; do
          tallyguard volume name --stems <(seq -f job-$race-%g 19) --cell second > names
          logins=$(sed -n 10p names); head -9 names > first; tail -9 names > last
          sign --new --request $race --volumes first & sign --new --request $race --volumes last; wait $!
        done",
    );
}

#[test]
fn a_retry_keeps_its_names_as_a_first_try_does() {
    let mut operator = with_two_cells();
    operator.shell("name_in second; name_users 2");
    cut_off(&mut operator, "--volumes names");
    operator.shell("sign --new --volumes names $retry");
    for list in ["", "--volumes names"] {
        fails(&mut operator, &format!("sign --new {list} {LAPTOP}"), 2, "is not new");
    }
}
