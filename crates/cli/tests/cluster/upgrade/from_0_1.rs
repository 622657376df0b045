//! The upgrade page, run command for command on a mesh of release 0.1's real binary.

use super::running::{assert_says, binary_of, old_kv, rehearse};
use crate::runbooks::BALANCE;
use crate::support::rehearsal::{LOADED, Rehearsal, assert_rehearsed};
use crate::support::{Load, Program};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use tallyguard_platform::tied_command;

const PAGE: &str = "upgrading-from-0.1.md";

static RELEASE: LazyLock<Option<PathBuf>> = LazyLock::new(|| binary_of("0.1"));

fn set_up(release: &Path) -> Rehearsal {
    rehearse(release, include_str!("release-0.1/set-up.sh"))
}

/// The host's `tallyguard` is still the release's.
fn assert_old_tools_run(operator: &mut Rehearsal, program: &str, manifests: &str) {
    let printed = operator.shell(&format!(
        r#"echo '{{"op": "get", "key": "balance"}}' | host-1/tallyguard run {program} --machine host-1 \
          --mesh host-1/mesh --manifest {manifests}/account-1.manifest --disk host-1/account-1"#
    ));
    assert_says(&printed, r#""value":"100""#, 1);
}

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(PAGE, include_str!("from_0_1.rs"));
}

#[test]
fn a_loaded_mesh_of_release_0_1_is_upgraded_with_nothing_lost() {
    let Some(release) = RELEASE.as_deref() else { return };
    let mut operator = set_up(release);
    let old_load =
        |operator: &Rehearsal| Load::start(LOADED.map(|it| old_kv(operator, release, it)));
    operator.shell(
        r#"cp -r host-1/account-1 snapshot
        echo '{"op": "put", "key": "later", "value": "1"}' | kv host-1 account-1"#,
    );
    let load = old_load(&operator);
    load.progress(50);

    operator.turn_to(PAGE, "Prepare").rest();
    assert_says(&operator.turn_to(PAGE, "Halt the cell").rest(), "says that it has halted", 3);
    let written = load.kill();
    operator.turn_to(PAGE, "Recover it with the new release").rest();
    operator.turn_to(PAGE, "Pin the new identity").rest();
    assert_old_tools_run(&mut operator, "kv", "manifests");

    // Programs, agents, gateways and the host's platform are all still release 0.1's.
    operator.shell("stop host-1 agent; start host-1 agent");
    for (volume, written) in LOADED.iter().zip(&written) {
        written.survives_in(Program::start(&mut old_kv(&operator, release, volume)));
    }
    let mut on_snapshot = old_kv(&operator, release, "account-1");
    operator.shell("mv host-1/account-1 latest; mv snapshot host-1/account-1");
    Program::start(&mut on_snapshot).refused("stale", 5);
    operator.shell("rm -r host-1/account-1; mv latest host-1/account-1");

    let load = old_load(&operator);
    operator.turn_to(PAGE, "Shut the old nodes out").rest();
    operator.turn_to("runbooks.md", "Stop a node").rest();
    operator.shell("rsync -p new/tallyguard host-1:/usr/local/bin");
    operator.turn_to("runbooks.md", "Upgrade the relays").rest();
    let written = load.stop_unharmed();

    // Now only the program's image is old.
    operator.shell("ssh host-1 systemctl restart tallyguard-platform");
    let old_image = r#"echo '{"op": "get", "key": "later"}' | tallyguard run ./tallyguard-0.1 \
        --machine host-1 --mesh host-1/mesh --manifest manifests/account-1.manifest \
        --disk host-1/account-1"#;
    assert_says(&operator.shell(old_image), r#""value":"1""#, 1);
    let by_a_limited_key = r#"tallyguard signer new limited.key --serial 1 --volume-prefix trial-
        roots_sign limited.key.delegation
        tallyguard manifest program --signing-key limited.key --name kv --image tallyguard-0.1 \
          --security-version 1 --volume trial-1 --out manifests -- enclave kv
        echo '{"op": "put", "key": "a", "value": "1"}' | tallyguard run ./tallyguard-0.1 \
          --machine host-1 --mesh host-1/mesh --manifest manifests/trial-1.manifest \
          --disk host-1/trial-1"#;
    assert_says(&operator.shell(by_a_limited_key), r#""ok":true"#, 2);
    assert_says(&operator.shell(&format!("sign_kv 1; {BALANCE}")), r#""value":"100""#, 1);
    operator.assert_kept(&written);
}

#[test]
fn a_program_that_was_rebuilt_first_comes_through_the_upgrade_with_no_new_manifest() {
    let Some(release) = RELEASE.as_deref() else { return };
    let mut operator = set_up(release);
    operator.turn_to(PAGE, "Rebuild programs first").rest();
    assert_old_tools_run(&mut operator, "new/tallyguard", "rebuilt");
    let mut rebuilt = tied_command(release);
    rebuilt.current_dir(operator.path("")).args(["run", "new/tallyguard", "--mesh=host-1/mesh"]);
    rebuilt.args(["--machine=host-1", "--manifest=rebuilt/account-1.manifest"]);
    let mut idle = Program::start(rebuilt.arg("--disk=host-1/account-1")).booted();
    idle.put("later", "1");

    // The agent, the gateways and the platform stay at release 0.1.
    for heading in ["Prepare", "Halt the cell", "Recover it with the new release"] {
        operator.turn_to(PAGE, heading).rest();
    }
    assert_eq!(idle.receive().unwrap()["error"], "unavailable");
    assert_eq!(idle.finish(), Some(3));
    assert_eq!(Program::start(&mut rebuilt).booted().get("later").unwrap(), "1");
}

#[test]
fn until_the_plan_is_applied_the_old_release_can_take_the_cell_back() {
    let Some(release) = RELEASE.as_deref() else { return };
    let mut operator = set_up(release);
    // The old tools can halt the cell too.
    operator.turn_to(PAGE, "Halt the cell").rest();
    operator.shell("cp node.manifest old.manifest; old_path=$PATH");
    operator.turn_to(PAGE, "Prepare").rest();
    operator.turn_to(PAGE, "Recover it with the new release").next_block();
    operator.skip_rest();

    let printed = operator.shell(
        r#"PATH=$old_path
        for machine in node-1 node-2 node-3; do
          stop $machine node
          install "$(command -v tallyguard)" $machine/tallyguard
          cp old.manifest $machine/node.manifest
          start $machine node --start recover
        done
        tallyguard recover plan; roots_sign mesh/cells/main/proposal.json; tallyguard recover apply
        publish; sign_kv 1
        echo '{"op": "get", "key": "balance"}' | kv host-1 account-1"#,
    );
    assert_says(&printed, r#""value":"100""#, 1);
}

#[test]
fn a_halt_of_release_0_1_counts_the_seats_that_the_config_lacks() {
    let Some(release) = RELEASE.as_deref() else { return };
    let mut operator = set_up(release);
    operator.turn_to(PAGE, "Prepare").rest();
    operator.shell("tallyguard recover draft-halt halt.json; roots_sign halt.json");
    let path = operator.path("mesh/tallyguard.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    let (second_seat, _) = config.match_indices("[[cell.seat]]").nth(1).unwrap();
    std::fs::write(&path, &config[..second_seat]).unwrap();
    let said =
        operator.shell("new/tallyguard recover halt halt.json --timeout 60 2>&1 || echo exit $?");
    assert!(said.ends_with("exit 3\n"), "two of three run, and the halt is called done:\n{said}");
    assert_says(&said, "seats [2, 3] did not answer", 1);
}

#[test]
fn no_cell_is_founded_without_the_floors_of_one_of_release_0_1() {
    let Some(release) = RELEASE.as_deref() else { return };
    let mut operator = set_up(release);
    operator.turn_to(PAGE, "Prepare").rest();
    // The pending floor is then all that the directory has on file for that cell.
    let said = operator.shell(
        r#"tallyguard order node-floor 1 --yes --timeout 0.1 || test $? = 3
        printf '\n[[cell]]\nname = "second"\n' >> mesh/tallyguard.toml
        for n in 1 2 3; do
          printf '[[cell.seat]]\nid = %s\nmachine = "node-%s"\nzone = "z%s"\n' $n $n $n
          grep -E '^(client|peer)' mesh/tallyguard.toml | sed -n "$((2*n-1)),$((2*n))s/:74/:75/p"
        done > seats; cat seats >> mesh/tallyguard.toml
        tallyguard cell define --cell second --voters 3
        tallyguard cell propose --cell second --timeout 1 2>&1 || true"#,
    );
    assert_says(&said, "upgrade cell main from release 0.1 first", 1);
}
