//! What is left of a cell's margin after a zone's loss, as the tools say and as it turns out.

use crate::support::{Load, Local, Signal, run, signal};
use tallyguard_dev::CellPlan;

fn cell_of_five(zones: &str) -> Local {
    let zones = zones.chars().map(String::from).collect();
    Local::start(|options| options.cells = vec![CellPlan { voters: 5, zones }])
}

#[test]
fn a_spare_in_the_small_zone_lets_a_cell_outlive_a_dark_zone_and_a_crash() {
    let mesh = cell_of_five("aabbcc");
    mesh.status_when("the spare counts", |it| it["failures_tolerated_after_zone"] == 1);
    for command in [&["status", "--wait"][..], &["config", "check"]] {
        let said = run(&mut mesh.command(command)).ok().stdout;
        assert!(said.contains("0 more voters may fail at once, and 1 once spares"), "{said}");
        assert!(!said.contains("WARNING"), "{said}");
    }
    let load = Load::start([mesh.run_command("kv", "a", &mesh.scratch("a"))]);
    load.progress(20);

    [0, 1].map(|node| mesh.node_pid(node)).into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let status = mesh.status_when("the spare votes", |it| it["failures_tolerated"] == 1);
    assert_eq!(status["failures_tolerated_after_zone"], 0);
    mesh.local.nodes()[2].kill();
    load.progress(20);
    load.stop_unharmed()[0].survives_in(mesh.kv("a", &mesh.scratch("a")));
}

#[test]
fn a_spare_in_a_full_zone_gives_no_margin_and_the_tools_say_where_one_must_go() {
    let mesh = cell_of_five("aabbca");
    let is_settled =
        |it: &serde_json::Value| it["healthy"] == true && it["nodes"][5]["state"] == "spare";
    assert_eq!(mesh.status_when("all have joined", is_settled)["failures_tolerated_after_zone"], 0);
    for command in [&["status", "--wait"][..], &["config", "check"]] {
        let said = run(&mut mesh.command(command)).ok().stdout;
        let advice = "run a spare in zone \"c\" or a new zone; seats [5] can only replace a voter";
        assert!(said.contains(advice), "{said}");
    }
}
