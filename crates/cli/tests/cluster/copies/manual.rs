//! The manual's page on copies, as a reader would paste it.

use crate::runbooks::assert_says;
use crate::support::rehearsal::{Rehearsal, assert_rehearsed};
use crate::support::{Load, tallyguard};

const PAGE: &str = "copies.md";

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(PAGE, include_str!("manual.rs"));
}

#[test]
fn the_trial_reads_on_one_host_what_another_wrote() {
    let page = include_str!("../../../../../docs/operate/copies.md");
    let mut commands = page.lines().filter_map(|line| line.strip_prefix("$ "));
    let mut reader = Rehearsal::with_binary(crate::support::BINARY.as_ref());
    // A store that lags may still be making files, which a reader's fingers are too slow to meet.
    let outlast_the_store = |line: &str| match line.starts_with("rm ") {
        true => format!("until {line}; do :; done"),
        false => line.into(),
    };
    let dev = commands.next().unwrap().replace(" &", " > dev.log &");
    reader.shell(&format!("{dev}\nuntil grep -qs ^ready dev.log; do kill -0 $!; sleep 0.1; done"));
    let printed = reader.shell(&format!(
        "export TALLYGUARD_TIMEOUT=60\n{}",
        Vec::from_iter(commands.map(outlast_the_store)).join("\n")
    ));
    assert_says(&printed, &[r#""value":"1""#, "copies in"]);
}

#[test]
fn a_volume_keeps_its_writes_through_every_runbook() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("export TALLYGUARD_TIMEOUT=60");
    let printed = operator.turn_to(PAGE, "Set up the stores").rest();
    assert_says(&printed, &["host-23 host-22", "3 of 3 stores are up"]);
    let printed = operator.shell(
        "check() { $1 config check --mesh host-21/mesh --machine host-21 2>&1; }
        check tallyguard; { cat host-21/tallyguard; echo 2; } > other; chmod +x other; check ./other || true",
    );
    assert_says(&printed, &["3 hosts have stores", "run as a store"]);
    let printed = operator.turn_to(PAGE, "Sign and launch a program").rest();
    assert_says(&printed, &[r#""value":"250""#]);
    operator.turn_to(PAGE, "Keep a program running").rest();

    let mut kv = tallyguard();
    kv.current_dir(operator.path("")).args(["run", "kv", "--timeout=60", "--machine=host-22"]);
    kv.args(["--mesh=host-22/mesh", "--manifest=manifests/ledger.manifest"]);
    let load = Load::start([kv]);
    let printed = operator.turn_to(PAGE, "Count the copies").rest();
    assert_says(&printed, &["its program runs here", "of 1 volumes have fewer than 3"]);
    let printed = operator.turn_to(PAGE, "Restart a host").rest();
    assert_eq!(printed.matches("it is safe").count(), 3, "{printed}");
    operator.turn_to(PAGE, "Replace a disk").rest();
    load.progress(10);
    let acked = load.stop_unharmed()[0].acked;

    operator.shell("cp manifests/ledger.manifest manifests/old.manifest");
    let printed = operator.turn_to(PAGE, "Replace or drain a host").rest();
    assert_says(&printed, &["group 2 replaces group 1", "signed 1 manifest"]);
    assert_says(&operator.shell("on host-22 old || true"), &["names another"]);
    // Of the stores that are left, only one was in the first group.
    let printed = operator.shell(
        r#"ssh host-22 systemctl stop tallyguard-store
        echo '{"op": "get", "key": "writes"}' | on host-24 ledger
        ssh host-22 systemctl start tallyguard-store"#,
    );
    assert_says(&printed, &[&format!(r#""value":"{acked}""#)]);

    operator.shell("cp manifests/account-1.manifest manifests/old.manifest");
    operator.turn_to(PAGE, "Give an existing volume copies").rest();
    let printed = operator.shell(
        r#"ssh host-22 systemctl stop tallyguard-store
        echo '{"op": "get", "key": "balance"}' | on host-23 account-1
        mv host-1/{account-1,old}; kv host-1 old || true"#,
    );
    assert_says(&printed, &[r#""value":"100""#, r#""error":"stale""#]);
}
