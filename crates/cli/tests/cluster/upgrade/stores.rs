//! A running mesh of release 0.7, with its stores and a volume that has copies.

use super::running::{PAGE, SET_UP, await_level, binary_of, rehearse};
use crate::runbooks::RUNBOOKS;
use crate::support::rehearsal::Rehearsal;
use crate::support::{BINARY, Load, Program};
use std::path::Path;
use std::process::Command;
use tallyguard_node_core::LEVEL;
use tallyguard_platform::tied_command;

const STORES: &str = r#"export TALLYGUARD_TIMEOUT=60
printf '\n[store]\ndir = "../store"\n' >> mesh/tallyguard.toml
for n in 21 22 23; do
  enrol host-$n
  printf '[[host]]\nmachine = "host-%s"\nzone = "%s"\nstore = "127.0.0.%s:7404"\ncapacity = "1 TiB"\n' \
    $n $n $n >> mesh/tallyguard.toml
done
tallyguard stores plan
sign_store() { tallyguard manifest store --image "$(command -v tallyguard)" --security-version 1; }
sign_busy() {
  tallyguard manifest program --name kv --image "$(command -v tallyguard)" --security-version 1 \
    --volume busy --copies 3 --space 1GiB --out "$1" -- enclave kv
}
sign_store; sign_busy earlier; publish
for host in host-2{1,2,3}; do start $host platform; start $host store; done"#;

fn busy(operator: &Rehearsal, (binary, manifests): (&Path, &str), host: &str) -> Command {
    let mut kv = tied_command(binary);
    kv.current_dir(operator.path("")).args(["run", "kv", "--timeout=60", "--machine", host]);
    kv.args([format!("--mesh={host}/mesh"), format!("--manifest={manifests}/busy.manifest")]);
    kv
}

#[test]
fn programs_of_both_releases_keep_their_writes_while_nodes_and_stores_of_0_7_are_upgraded() {
    let Some(release) = binary_of("0.7") else { return };
    let mut operator = rehearse(&release, SET_UP);
    operator.shell(STORES);
    let (earlier, today) = ((&*release, "earlier"), (Path::new(BINARY), "today"));

    let load = Load::start([busy(&operator, earlier, "host-21")]);
    load.progress(20);
    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.turn_to(RUNBOOKS, "Upgrade the nodes").rest();
    await_level(&mut operator, 0, LEVEL);
    operator.shell("sign_store; sign_busy today");
    load.progress(20);
    let mut written = load.stop_unharmed().remove(0);

    // Each mix of stores serves a program of each release.
    for (host, program) in [("host-21", today), ("host-22", earlier), ("host-23", earlier)] {
        written.survives_in(Program::start(&mut busy(&operator, program, "host-23")));
        let load = Load::start([busy(&operator, program, "host-22")]);
        load.progress(20);
        operator.shell(&format!(
            "tallyguard stores safe-to-stop {host} --wait
            stop {host} store; install new/tallyguard {host}; cp -r mesh {host}; start {host} store"
        ));
        load.progress(20);
        written = load.stop_unharmed().remove(0);
    }
    written.survives_in(Program::start(&mut busy(&operator, today, "host-21")));
}

/// Leaves a new store on host-21, a revoked host-22, and a store of 0.7 on host-23.
fn mix_the_stores_and_revoke_one(operator: &mut Rehearsal, signing: &str) {
    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.shell(signing);
    operator.shell(
        "sign_store
        stop host-21 store; install new/tallyguard host-21; cp -r mesh host-21; start host-21 store
        tallyguard order revoke-machine host-22 --yes
        stop host-21 store; stop host-22 store; cp -r mesh host-21; start host-21 store",
    );
}

#[test]
fn a_volumes_first_write_is_acked_beside_a_revoked_host_and_a_store_of_0_7() {
    let Some(release) = binary_of("0.7") else { return };
    let mut operator = rehearse(&release, SET_UP);
    operator.shell(STORES);
    mix_the_stores_and_revoke_one(&mut operator, "sign_busy today");
    let today = (Path::new(BINARY), "today");
    Program::start(&mut busy(&operator, today, "host-21")).booted().put("key", "value");
}

#[test]
fn so_is_that_of_a_seeded_volume_with_a_checkpoint() {
    let Some(release) = binary_of("0.7") else { return };
    let mut operator = rehearse(&release, SET_UP);
    operator.shell(STORES);
    operator.shell(
        r#"sign_large() {
          tallyguard manifest program --name kv --image "$(command -v tallyguard)" --security-version 1 \
            --volume large --out large "$@" -- enclave kv
        }
        on_21() { tallyguard "$@" --mesh host-21/mesh --machine host-21 --manifest large/large.manifest; }
        sign_large
        for n in {1..400}; do printf '{"op": "put", "key": "key", "value": "%050000d"}\n' $n; done |
          on_21 run kv --disk large.disk > /dev/null
        ls large.disk/*.checkpoint"#,
    );
    mix_the_stores_and_revoke_one(&mut operator, "sign_large --copies 3 --space 1GiB");
    let put = r#"echo '{"op": "put", "key": "key", "value": "new"}' | on_21 run kv --timeout"#;
    let printed =
        operator.shell(&format!("on_21 volume seed --disk large.disk; {put} 10 2>&1 || true"));
    let upgraded = operator.shell(&format!(
        "stop host-23 store; install new/tallyguard host-23; cp -r mesh host-23; start host-23 store; {put} 60"
    ));
    assert!(!upgraded.contains("unavailable"), "the upgrade is no way out: {upgraded}");
    assert!(!printed.contains("unavailable"), "the seeded volume takes no write: {printed}");
}
