//! The set-up commands' refusals: nothing is founded, created or overwritten by accident.

use crate::support::rehearsal::Rehearsal;
use crate::support::{BINARY, Dev, Local, Process, run};
use std::fs;
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::manifest::SignedManifest;

#[test]
fn a_mistake_is_refused_with_its_cause_and_changes_no_file() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        "tallyguard root new stranger.key; tallyguard machine new-root foreign.key
        tallyguard signer new unsigned.key --serial 2",
    );
    let files = "find mesh offline manifests *.key* -type f | sort | xargs cksum | cksum; ls";
    let before = operator.shell(files);
    let init = "init --root stranger.key.pub --platform-root foreign.key.pub --threshold";
    let sign =
        "manifest program --name kv --image host-1/tallyguard --security-version 1 --out new";
    for (command, exit, words) in [
        ("root new offline/root-1.key", 2, "never overwritten"),
        ("signer new signing-1.key --serial 2", 2, "never overwritten"),
        (&format!("{init} 1"), 2, "never overwritten"),
        (&format!("{init} 2 --mesh new"), 2, "a threshold from 1 to their number"),
        ("init --root stranger.key --platform-root x --threshold 1", 2, "not the public key"),
        ("machine enrol node-1 --platform-root offline/platform-root.key --out new", 2, "exists"),
        ("machine enrol node-9 --platform-root foreign.key --out new", 2, "not the platform root"),
        ("machine enrol ../node --platform-root foreign.key --out new", 2, "is not a name"),
        ("root sign unsigned.key.delegation --key offline/root-1.key", 2, "add --yes"),
        ("root sign unsigned.key.delegation --key stranger.key --yes", 2, "not one of"),
        ("root sign node.manifest --key offline/root-1.key --yes", 2, "root keys do not sign"),
        (&format!("{sign} --volume v --signing-key unsigned.key"), 2, "0 of the 2 root signatures"),
        (&format!("{sign} --volume v --volume ''"), 2, "1 to 255 bytes"),
        (&format!("{sign} --volume v --cell mian"), 2, "no cell \"mian\""),
        (
            "manifest node --image host-1/tallyguard --security-version 1 --out signing-1.key",
            2,
            "exists",
        ),
        ("cell define", 2, "already defined"),
        ("cell propose", 2, "already founded"),
        ("node --machine node-1 --mesh node-1/mesh --start found", 2, "already founded"),
        ("node --machine host-1", 2, "no such seat"),
        ("order retire --volume account-1", 2, "add --yes"),
        ("order retire --volume acount-1 --yes", 2, "no manifest for a volume"),
        ("order remove-seat 1", 1, "3 voters need"),
        ("order node-floor 20", 2, "seats [1, 2, 3] run a version below 20"),
        ("order permit 9", 1, "no seat 9"),
        ("order signer-floor 2", 1, "cannot retire itself"),
    ] {
        let printed = operator.shell(&format!("tallyguard {command} 2>&1 || echo \"exit $?\""));
        let refused = printed.contains(words) && printed.ends_with(&format!("exit {exit}\n"));
        assert!(refused, "{command}:\n{printed}");
    }
    assert_eq!(operator.shell(files), before);
}

#[test]
fn a_node_without_a_charter_never_founds() {
    let (mut operator, _) = Rehearsal::set_up();
    let printed = operator.shell(
        "stop node-1 node; rm node-1/mesh/cells/main/charter.json
        tallyguard node --machine node-1 --mesh node-1/mesh 2>&1 || echo \"exit $?\"",
    );
    assert!(printed.contains("has no charter") && printed.ends_with("exit 2\n"), "{printed}");
}

#[test]
fn flags_beat_the_environment_which_beats_the_file() {
    let mut dev = Dev::start(&["--nodes", "3"]);
    dev.stop();
    let listens_on = |variable: Option<&str>, flags: &[&str]| {
        let mut agent = dev.command(&["agent"]);
        agent.args(flags).envs(variable.map(|value| ("TALLYGUARD_LISTEN", value)));
        Process::spawn(&mut agent).read_line().unwrap()
    };
    let config = dev.dir.join("tallyguard.toml");
    let mut table: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    table["agent"]["listen"] = format!("127.255.0.1:{}", 1024 + std::process::id() % 30_000).into();
    fs::write(&config, format!("\u{feff}{}", table.to_string().replace('\n', "\r\n"))).unwrap();

    assert!(listens_on(None, &[]).starts_with("ready 127.255.0.1:"));
    assert!(listens_on(Some("127.255.0.2:0"), &[]).starts_with("ready 127.255.0.2:"));
    let flagged = listens_on(Some("127.255.0.2:0"), &["--listen=127.255.0.3:0"]);
    assert!(flagged.starts_with("ready 127.255.0.3:"));

    fs::write(&config, "machine = \"host\"\n\n[agent]\nlisten_on = \"127.0.0.1:1\"\n").unwrap();
    run(&mut dev.command(&["config", "check"])).fails(2, "line 4").fails(2, "listen_on");
}

#[test]
fn a_fleet_of_manifests_is_spread_over_the_cells() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let names: Vec<String> = (0..2_000).map(|number| format!("tenant/{number}")).collect();
    fs::write(mesh.scratch("list"), names.join("\r\n")).unwrap();
    let mut sign = mesh.command(&["manifest", "program", "--name=kv", "--security-version=1"]);
    sign.args(["--image", BINARY, "--volumes=list", "--new", "--out=out", "--", "enclave", "kv"]);
    run(&mut sign).ok();

    let pin = |name: &String| {
        let path = tallyguard_ops::manifests::path_in(&mesh.scratch("out"), name);
        SignedManifest::load(&path).unwrap().unverified().program().unwrap().cell.id
    };
    let first = mesh.local.charters()[0].id();
    assert_eq!(names.iter().filter(|name| pin(name) == first).count(), 1_000);

    // One cell's loss leaves the other's volumes untouched.
    mesh.local.nodes()[..3].iter().for_each(|node| node.kill());
    let elsewhere = names.iter().find(|name| pin(name) != first).unwrap();
    mesh.kv(elsewhere, &mesh.scratch("disk")).booted().put("key", "value");
    let status = mesh.status();
    assert_eq!([&status["cells"][0]["open"], &status["cells"][1]["open"]], [false, true]);
}
