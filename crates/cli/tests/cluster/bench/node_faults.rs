//! Faults of nodes, gateways and zones.

use super::{ARRIVALS, Bench, Report, play, with_faults};
use crate::support::{Process, Signal, descendants, eventually, run, signal};

#[test]
fn a_killed_leader_and_a_killed_follower_rejoin_on_old_and_empty_disks() {
    let report = play(&[
        r#"at_s = 0.3, kind = "node-kill", target = "leader", for_s = 0.5, disk = "old""#,
        r#"at_s = 0.5, kind = "node-kill", target = "follower", for_s = 0.5, disk = "empty""#,
    ]);
    assert!(report.get("mesh.elections") >= 1.0 && report.get("mesh.rejoin_s") > 0.0);
    assert_eq!(report.get("writes.skipped"), 0.0);
}

#[test]
fn a_panic_that_a_fault_has_asked_for_is_no_crash() {
    let report = play(&[r#"at_s = 0.3, kind = "node-panic", target = "follower""#]);
    assert!(report.get("mesh.rejoin_s") > 0.0);
}

#[test]
fn a_leader_rejoins_a_growing_cell_whose_snapshot_has_many_parts() {
    let workload = with_faults(&[
        r#"at_s = 0, kind = "cell-growth", volumes = 10000"#,
        r#"at_s = 0.3, kind = "node-kill", target = "leader", for_s = 0"#,
    ]);
    let workload = workload.replace("zones = 3", "zones = 3\ndormant_volumes = 100000");
    let report = Bench::new(&workload).passes(&[]);
    assert_eq!(report.arrivals(), ARRIVALS);
    assert_eq!(report.get("mesh.volumes"), 110_024.0);
}

#[test]
fn a_large_cell_resumes_when_every_node_stops_though_two_lose_their_disks() {
    let workload = with_faults(&[
        r#"at_s = 0.5, kind = "node-stop", target = 0, count = 3, for_s = 0.3"#,
        r#"at_s = 0.5, kind = "node-stop", target = 3, for_s = 0.3, disk = "old""#,
        r#"at_s = 0.5, kind = "node-stop", target = 4, for_s = 0.3, disk = "empty""#,
    ]);
    let workload = workload.replace("zones = 3", "zones = 3\ndormant_volumes = 100000");
    let report = Bench::new(&workload).passes(&[]);
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [0, 0, 0]));
    assert_eq!(report.get("mesh.volumes"), 100_024.0);
}

#[test]
fn a_paused_leader_is_replaced() {
    let report = play(&[r#"at_s = 0.2, kind = "node-pause", target = "leader", for_s = 3"#]);
    assert!(report.get("mesh.elections") >= 1.0);
}

#[test]
fn a_paused_majority_stalls_every_call_and_fails_none() {
    let pause = r#"at_s = 0.2, kind = "node-pause", target = 1, count = 3, for_s = 1.5"#;
    assert!(play(&[pause]).get("writes.max_ms") > 500.0);
}

#[test]
fn a_leader_that_is_cut_off_is_replaced_whether_or_not_it_still_hears() {
    for keys in ["count = 2", "one_way = true"] {
        let cut =
            format!(r#"at_s = 0.2, kind = "node-isolate", target = "leader", for_s = 3, {keys}"#);
        assert!(play(&[&cut]).get("mesh.elections") >= 1.0);
    }
}

#[test]
fn clones_of_the_leader_and_a_slow_majority_cost_only_time() {
    let report = play(&[
        r#"at_s = 0.2, kind = "node-clone", target = "leader", count = 2, for_s = 1.5"#,
        r#"at_s = 0.4, kind = "node-slow-disk", target = "any", count = 3, for_s = 1, delay_ms = 40"#,
    ]);
    assert!(report.get("writes.max_ms") >= 40.0);
}

#[test]
fn gateways_that_freeze_or_die_are_hedged_round_and_come_back() {
    // There are four, so for a while none works. Then only those that were killed do.
    let report = play(&[
        r#"at_s = 0.2, kind = "gateway-kill", count = 2, for_s = 1"#,
        r#"at_s = 0.7, kind = "gateway-pause", count = 2, for_s = 3"#,
    ]);
    assert!(report.get("hedges.by_agents") > 0.0 && report.get("writes.max_ms") > 100.0);
    assert_eq!(report.get("writes.skipped"), 0.0);
}

#[test]
fn a_gateway_that_stutters_is_hedged_round_while_programs_boot() {
    let report = play(&[
        r#"at_s = 0.1, kind = "gateway-pause", count = 2, for_s = 1.8, flap_s = 0.3"#,
        r#"at_s = 0.5, kind = "program-crash", programs = 10, for_s = 0.2"#,
    ]);
    assert_eq!(report.boots(), [10, 0, 0]);
    assert!(report.get("hedges.by_agents") > 0.0);
}

#[test]
fn a_zone_takes_its_gateway_with_it() {
    let outage = r#"at_s = 0.3, kind = "zone-outage", zone = 0, for_s = 1.5, programs = 0"#;
    let report = Bench::new(&with_faults(&[outage])).passes(&["--gateways", "1"]);
    assert!(report.get("writes.max_ms") > 500.0);
}

#[test]
fn a_zone_goes_dark_and_its_programs_boot_in_a_storm() {
    let outage = r#"at_s = 0.3, kind = "zone-outage", zone = 0, for_s = 0.5, programs = 10, reboot_over_s = 0.5"#;
    let report = play(&[outage]);
    assert_eq!(report.boots(), [10, 0, 0]);
    assert!(
        report.get("boots.storm_s") >= 0.45,
        "the last boot is due nine tenths of the way through"
    );
    assert!(report.get("mesh.rejoin_s") > 0.0 && report.get("writes.skipped") > 0.0);
}

#[test]
fn every_program_comes_back_from_a_recovery_on_its_old_manifest() {
    let bench = Bench::new(&with_faults(&[r#"at_s = 0.3, kind = "cell-recovery", for_s = 0.2"#]));
    let report = Report(run(&mut bench.command(&["--history", "history"])).ok().json());
    assert_eq!(report.boots(), [0, 0, 0], "none has to boot again");
    assert!(report.get("boots.storm_s") > 0.0);
    assert_eq!([report.get("violations"), report.get("unbootable")], [0.0; 2]);
    bench.check(&["history"]);
}

#[test]
fn a_recovery_finds_every_record_of_a_cell_whose_checkpoints_rest_on_files() {
    // Filling it takes more log than lies between two checkpoints.
    let workload = with_faults(&[r#"at_s = 1, kind = "cell-recovery", for_s = 0.2"#]);
    let workload = workload.replace("zones = 3", "zones = 3\ndormant_volumes = 700000");
    let report = Report(run(&mut Bench::new(&workload).command(&[])).ok().json());
    assert_eq!((report.get("mesh.volumes"), report.boots()), (700_024.0, [0, 0, 0]));
    assert_eq!([report.get("violations"), report.get("unbootable")], [0.0; 2]);
}

#[test]
fn a_restarted_majority_fails_the_run_with_every_volume_unbootable() {
    let kill = r#"at_s = 1, kind = "node-kill", target = "any", count = 3, for_s = 0.1"#;
    let bench = Bench::new(&with_faults(&[kill]).replace("timeout_s = 60", "timeout_s = 1"));
    let outcome = run(&mut bench.command(&["--history", "history"]));
    let report = Report(outcome.json());
    assert_eq!((outcome.code, report.arrivals()), (Some(1), ARRIVALS));
    assert_eq!((report.get("violations"), report.get("unbootable")), (0.0, 24.0));
    assert!(report.get("writes.failed") > 0.0);
    assert_eq!(report.get("writes.max_ms"), 1000.0);
    run(&mut bench.tallyguard(&["check", "history"])).ok();
    assert_eq!(run(&mut bench.tallyguard(&["check", "history", "--healed"])).code, Some(1));
}

impl Bench {
    fn node_pid(&self, seat: usize) -> u32 {
        let file = format!("mesh/nodes/main-{seat}/pid");
        let mut runs = self.path(".").read_dir().unwrap().flatten();
        let pid = runs.find_map(|run| std::fs::read_to_string(run.path().join(&file)).ok());
        pid.unwrap().trim().parse().unwrap()
    }
}

#[test]
fn a_clone_a_gateway_or_an_agent_that_crashes_by_itself_fails_the_run() {
    let fault = r#"at_s = 0, kind = "node-clone", target = "follower", for_s = 15"#;
    let bench = Bench::new(&with_faults(&[fault]).replace("duration_s = 2", "duration_s = 16"));
    let mut running = Process::spawn(&mut bench.command(&["--gateways", "2"]));
    running.await_error_line("node-clone takes");
    let read = |pid: u32, file| std::fs::read_to_string(format!("/proc/{pid}/{file}"));
    let find = |what, is_it: &dyn Fn(u32) -> bool| {
        eventually(what, || descendants(running.pid()).into_iter().find(|&pid| is_it(pid)))
    };
    let seated = Vec::from_iter((0..5).map(|seat| bench.node_pid(seat)));
    let clone = find("a clone dials its peers", &|pid| {
        let mut threads =
            std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let dials = |name: String| name.contains("peer dialler");
        !seated.contains(&pid)
            && threads.any(|it| std::fs::read_to_string(it.path().join("comm")).is_ok_and(dials))
    });
    let relays = ["\0gateway\0", "\0agent\0"]
        .map(|role| find(role, &|pid| read(pid, "cmdline").is_ok_and(|it| it.contains(role))));
    [clone, relays[0], relays[1]].into_iter().for_each(|pid| signal(pid, Signal::KILL));
    let report = String::from_iter(std::iter::from_fn(|| running.read_line()));
    assert_eq!(Report(serde_json::from_str(&report).unwrap()).get("mesh.crashes"), 3.0);
    assert_eq!(running.finish(), Some(1));
}

#[test]
fn a_panic_that_a_kill_overtakes_excuses_no_crash() {
    let workload = with_faults(&[
        r#"at_s = 0, kind = "node-pause", target = 1, for_s = 2"#,
        r#"at_s = 0.5, kind = "node-panic", target = 1"#,
        r#"at_s = 1, kind = "node-kill", target = 1, for_s = 0.5"#,
    ]);
    let bench = Bench::new(&workload.replace("duration_s = 2", "duration_s = 8"));
    let mut running = Process::spawn(&mut bench.command(&[]));
    running.await_error_line("node-kill takes");
    signal(bench.node_pid(0), Signal::KILL);
    let report = String::from_iter(std::iter::from_fn(|| running.read_line()));
    assert_eq!(Report(serde_json::from_str(&report).unwrap()).get("mesh.crashes"), 1.0);
}
