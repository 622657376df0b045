//! Copies, in a mesh that still has nodes of release 0.6 or stores of 0.7.

use super::running::{assert_says, await_level, binary_of, rehearse};
use crate::runbooks::{BALANCE, CELLS, RUNBOOKS};
use crate::support::rehearsal::blocks;
use crate::support::{Mesh, Process, Program, eventually, run};
use std::process::Command;
use tallyguard_node_core::LEVEL;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::stores::plan::StorePlan;
use tallyguard_protocol::group::Copies;
use tallyguard_protocol::manifest::SignedManifest;

const HOSTS: &str = r#"cp -r mesh whole; export TALLYGUARD_MESH=whole
for n in 1 2 3; do
  [ $n = 1 ] || tallyguard machine enrol host-$n --platform-root offline/platform-root.key --out host-$n.secrets
  printf '[[host]]\nmachine = "host-%s"\nzone = "%s"\nstore = "127.0.0.2%s:7404"\ncapacity = "1 TiB"\n' \
    $n $n $n >> whole/tallyguard.toml
done
tallyguard stores plan
give_copies() {
  tallyguard manifest program --name kv --image new/tallyguard --security-version 1 --out copied \
    --copies 3 --space 1GiB "$@" -- enclave kv 2>&1
}"#;

#[test]
fn stores_of_release_0_7_are_counted_and_named_as_unable_to_tell_of_a_lost_disk() {
    let Some(release) = binary_of("0.7") else { return };
    let mesh = Mesh::empty();
    let old = |words: &str| {
        let mut command = Command::new(&release);
        command.args(words.split(' ')).arg(&mesh.dir);
        command
    };
    let _dev = Process::spawn(&mut old("dev --nodes 3 --hosts 3 --dir")).expect_ready();
    let mut kv = old("run kv --volume ledger --copies 3 --machine host-0 --timeout 60 --mesh");
    Program::start(&mut kv).booted().put("key", "value");
    let count = eventually("the volume has three copies", || {
        let count = run(&mut mesh.command(&["volume", "copies", "--fewer-than", "3"])).ok();
        count.stdout.starts_with("0 of 1").then_some(count)
    });
    assert_says(&count.stderr, "of release 0.7", 1);
    run(&mut mesh.command(&["stores", "safe-to-stop", "host-0", "--wait", "--timeout=60"])).ok();
}

#[test]
fn no_volume_with_copies_is_signed_for_a_cell_with_older_nodes_or_moved_to_one() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, include_str!("release-0.5/set-up.sh"));
    operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
    let runbook = blocks(RUNBOOKS, "Upgrade the nodes");
    let upgrade = format!("{}{}", runbook[0], runbook[1]).replace("in {1..6}", "in 11 12 13");
    operator.shell(&format!(
        "old_path=$PATH; PATH=$PWD/new:$PATH; export TALLYGUARD_CELL=second\n{upgrade}unset TALLYGUARD_CELL"
    ));
    await_level(&mut operator, 1, LEVEL);
    operator.shell(HOSTS);
    let said = operator.shell(
        "give_copies --volume account-1 || echo exit $?
        give_copies --new --volume $(tallyguard volume name early --cell main) || echo exit $?
        name=$(tallyguard volume name late --cell second); give_copies --new --volume $name
        tallyguard order move --to main --volume $name 2>&1 || echo exit $?
        tallyguard volume inspect $name",
    );
    assert_says(&said, "may have nodes of release 0.6", 3);
    assert_says(&said, "exit 2", 3);
    assert_says(&said, "in cell second", 1);

    // The tools never sign this one. Old nodes cannot read it, and must only ignore it.
    let mesh = MeshDir::open(&operator.path("whole")).unwrap();
    let group = StorePlan::read(&mesh.path).unwrap().latest(1).unwrap().clone();
    let copies = Copies { group, space: 1 << 30, store_floors: Default::default() };
    let plain = SignedManifest::load(&operator.path("manifests/account-1.manifest")).unwrap();
    let image = tallyguard_ops::manifests::measure(&operator.path("new/tallyguard")).unwrap();
    let mut manifest = plain.unverified().clone().with_copies(Some(copies));
    manifest.image = image;
    let signer = mesh.signer(Some(operator.path("signing-1.key"))).unwrap();
    signer.sign(manifest).create(&operator.path("forced.manifest")).unwrap();
    let said = operator.shell(&format!(
        "install new/tallyguard-platform host-1; stop host-1 platform; start host-1 platform
        tallyguard run kv --machine host-1 --manifest forced.manifest --timeout 1 || echo exit $?
        PATH=$old_path; {BALANCE}"
    ));
    assert_says(&said, "exit 3", 1);
    assert_says(&said, r#""value":"100""#, 1);
}
