//! A command obeys each flag that it takes, or refuses it.
//!
//! A flag of one command is a field that the compiler reports if nothing reads it. A flag that a
//! group hands to all of its verbs has no such check, so these tests walk the tree of commands.

use crate::support::{BINARY, Dev, Local, Outcome, Program, run, tallyguard};
use serde_json::Value;
use std::collections::BTreeSet;
use std::process::Command;
use tallyguard_dev::CellPlan;

/// These say what to do if the command prints, logs, asks, waits or signs. One that does not obeys them too.
const IF_NEEDED: [&str; 6] = ["--help", "--json", "--log", "--yes", "--timeout", "--signing-key"];

/// Each other flag that a group may have, with a value that no verb can pass over.
const PROBES: [(&str, &str); 14] = [
    ("--mesh", "--mesh nonesuch"),
    ("--cell", "--cell nonesuch"),
    ("--out", "--sequence 1 --out nonesuch/order"),
    ("--sequence", "--sequence 1 --out nonesuch/order"),
    ("--without", "--without 99"),
    ("--revocation-withdrawn", "--revocation-withdrawn 99"),
    ("--abandon", "--abandon 0000000000000000000000000000000000000000000000000000000000000000"),
    (
        "--go-on-from",
        "--go-on-from 0000000000000000000000000000000000000000000000000000000000000000",
    ),
    ("--all", "--all"),
    ("--cells", "--cells main"),
    ("--waiver", "--waiver"),
    ("--accept-damage", "--accept-damage"),
    ("--other-cells-differ", "--other-cells-differ"),
    ("--cannot-resume", "--cannot-resume"),
];

/// What each verb needs besides.
fn arguments(verb: &str) -> String {
    let image = format!("--image {BINARY} --security-version 1");
    match verb {
        "order permit" | "order add-seat" | "order remove-seat" => "1".into(),
        "order voters" => "3".into(),
        "order volume-limit" | "order node-floor" | "order signer-floor" => "1 --yes".into(),
        "order program-floor" => "kv 1 --yes".into(),
        "order revoke-machine" => "host --yes".into(),
        "order retire" => "--volume here --yes".into(),
        "order set-program" => "other --volume here --yes".into(),
        "order move" | "order resend" => "--volume here --to cell1".into(),
        "order submit" => "skip.order".into(),
        "manifest node" => image,
        "manifest store" => image,
        "manifest program" => format!("{image} --name kv --volume here --out manifests"),
        "volume seed" => "--manifest manifests/here.manifest --disk .".into(),
        "stores safe-to-stop" => "host".into(),
        "volume inspect" | "volume name" | "volume homes" | "volume copies" => "here".into(),
        "volume verify" | "volume promote" => "here --disk .".into(),
        "config export" | "config merge" | "recover draft-halt" => "other".into(),
        "signer new" => "new.key --serial 1".into(),
        _ => String::new(),
    }
}

/// The first word of each entry under a heading of `--help`.
fn listed(command: &str, heading: &str) -> BTreeSet<String> {
    let help = run(tallyguard().args(command.split_whitespace()).arg("-h")).ok().stdout;
    let section = help.split("\n\n").find(|section| section.starts_with(heading));
    let entries = section.into_iter().flat_map(|section| section.lines().skip(1));
    let name = |line: &str| line.split_whitespace().find(|it| !it.ends_with(',')).map(String::from);
    entries.filter_map(name).filter(|name| name != "help").collect()
}

/// Two cells, with the volume `here` in `main` and `there` in `cell1`.
fn two_cells() -> Local {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    for (volume, cell) in [("here", "main"), ("there", "cell1")] {
        run(&mut sign(&mesh, &format!("--new --cell {cell} --volume {volume}"))).ok();
    }
    mesh
}

fn command(mesh: &Local, words: &str) -> Command {
    let mut command = tallyguard();
    command.args(words.split_whitespace()).env("TALLYGUARD_MESH", &mesh.dir);
    command.current_dir(mesh.scratch(""));
    command
}

fn sign(mesh: &Local, flags: &str) -> Command {
    let fixed = format!("--name kv --image {BINARY} --security-version 1 --out manifests");
    command(mesh, &format!("manifest program {fixed} {flags} -- enclave kv"))
}

fn next_orders(mesh: &Local) -> [Value; 2] {
    ["main", "cell1"].map(|it| run(&mut command(mesh, &format!("order next --cell {it}"))).json())
}

#[test]
fn no_verb_passes_over_a_flag_of_its_group() {
    let mesh = two_cells();
    run(&mut command(&mesh, "order withdraw --cell main --sequence 1 --out skip.order")).ok();
    let (before, mut probed) = (next_orders(&mesh), 0);
    // `bench` takes its own flags only without a verb.
    for group in listed("", "Commands:").into_iter().filter(|group| group != "bench") {
        let mut flags = listed(&group, "Options:");
        flags.retain(|flag| !IF_NEEDED.contains(&flag.as_str()));
        for (verb, flag) in listed(&group, "Commands:")
            .iter()
            .flat_map(|verb| flags.iter().map(move |flag| (verb, flag)))
        {
            let probe = PROBES.iter().find(|(name, _)| name == flag);
            let (_, probe) = probe.unwrap_or_else(|| panic!("`{group} {flag}` needs a probe"));
            let (name, is_for_plans) =
                (format!("{group} {verb}"), group == "recover" && !probe.contains("nonesuch"));
            let picks_cells = ["--cell", "--cells", "--all"].contains(&flag.as_str());
            let taker = if flag == "--cannot-resume" { "halt" } else { "plan" };
            if is_for_plans && !picks_cells && verb == taker {
                continue;
            }
            let cell = if flags.contains("--cell") && !picks_cells { "--cell main" } else { "" };
            let words = format!("{group} {cell} {probe} {verb} {}", arguments(&name));
            let Outcome { code, stderr, .. } = run(&mut command(&mesh, &words));
            // It has used the value, or has refused the flag by name.
            let refusals = [
                "nonesuch",
                "no --out",
                "--out writes",
                "shape a plan",
                "no subcommand",
                "allows a halt",
            ];
            assert!(
                code != Some(0) && refusals.iter().any(|it| stderr.contains(it)),
                "{words}: {stderr}"
            );
            if flag == "--cell"
                && !["order revoke-machine", "order reconcile", "cell rebalance", "manifest store"]
                    .contains(&&*name)
            {
                let mut exported = command(&mesh, &format!("{name} {}", arguments(&name)));
                run(exported.env("TALLYGUARD_CELL", "nonesuch")).fails(2, "nonesuch");
            }
            probed += 1;
        }
    }
    assert!(probed > 90, "only {probed} were found");
    assert_eq!(next_orders(&mesh), before);
}

#[test]
fn no_order_touches_a_volume_of_another_cell_than_the_one_named() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    run(&mut sign(&mesh, "--new --cell main --volume here")).ok();
    run(&mut sign(&mesh, "--new --cell cell1 --volume there")).ok();
    let offline = "order retire --volume there --yes --sequence 1 --out there.order";
    run(&mut command(&mesh, offline)).ok();
    let before = next_orders(&mesh);
    for order in [
        "retire --volume here --volume there --yes",
        "retire --volume there --yes --sequence 1 --out other.order",
        "set-program other --volume here --volume there --yes",
        "move --to cell2 --volume here --volume there",
        "submit there.order",
    ] {
        run(&mut command(&mesh, &format!("order {order} --cell main")))
            .fails(2, "\"there\" would go to cell cell1, and --cell names main");
        run(command(&mesh, &format!("order {order}")).env("TALLYGUARD_CELL", "main"))
            .fails(2, "TALLYGUARD_CELL names main");
    }
    run(&mut sign(&mesh, "--cell main --volume here --volume there"))
        .fails(2, "\"there\" in cell cell1");
    run(sign(&mesh, "--volume here --volume there").env("TALLYGUARD_CELL", "main")).ok();
    assert_eq!(next_orders(&mesh), before);
    Program::start(&mut command(&mesh, "run kv --manifest manifests/there.manifest --disk there"))
        .booted();

    run(&mut command(&mesh, "order move --cell main --volume there --to main")).ok();
    run(&mut command(&mesh, "order retire --cell main --volume there --yes")).ok();
}

#[test]
fn a_flag_that_would_have_no_effect_is_refused() {
    let mut mesh = Dev::start(&["--nodes", "3"]);
    mesh.stop();
    run(&mut mesh.dev_command(&["--recover", "--nodes", "5"])).fails(2, "has 3 nodes");
    run(&mut mesh.command(&["config", "check"])).ok();
    run(&mut mesh.command(&["config", "check", "--manifest", "absent"])).fails(2, "NOT checked");
    let bench = "bench workload --mesh mesh --platform-root key --run name --keep --trace-syncs";
    run(tallyguard().args(bench.split(' '))).fails(2, "cannot be used with");
}
