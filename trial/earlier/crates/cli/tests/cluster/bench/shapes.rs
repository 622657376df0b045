//! Workloads without faults, and the command's outputs.

use super::{ARRIVALS, Bench, Report, SMALL, with_faults};
use crate::support::run;
use std::collections::BTreeSet;

#[test]
fn a_plain_run_reports_every_call_and_leaves_nothing_behind() {
    let bench = Bench::new(SMALL);
    let report = bench.passes(&["--picture", "latency.svg"]);
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [0, 0, 0]));
    let calls = bench.history("history");
    let count = |op: &str| calls.iter().filter(|call| call["op"] == op).count() as f64;
    assert_eq!(count("write"), report.get("writes.acked"));
    assert_eq!(count("read"), report.get("reads.acked"));
    assert_eq!(count("boot"), 2.0 * 24.0);
    for measured in [
        "writes.p50_ms",
        "reads.max_ms",
        "floor.p99_ms",
        "mesh.cpu_us_per_write",
        "mesh.max_rss_mib",
    ] {
        assert!(report.get(measured) > 0.0, "{measured}");
    }
    assert_eq!(report.0["host_disk"], "modelled");
    let left = std::fs::read_dir(bench.path(".")).unwrap().map(|entry| entry.unwrap().file_name());
    let expected = ["history", "latency.svg", "workload.toml"];
    assert_eq!(left.collect::<BTreeSet<_>>(), expected.map(Into::into).into());
}

#[test]
fn two_cells_and_a_spare_in_two_distant_zones_take_a_burst_through_gateways() {
    let shape = SMALL.replace(
        "nodes = 5\nreplicas = 5\nzones = 3",
        "nodes = 7\nreplicas = 3\nzones = 2\nzone_rtt_ms = 20",
    );
    let burst =
        "[[burst]]\nat_s = 1\nfor_s = 0.5\nwrites_per_s = 2000\nprograms = 2\npick = \"hottest\"";
    let report = Bench::new(&(shape + burst)).passes(&["--gateways", "2", "--threads", "2"]);
    assert!((850..1150).contains(&(report.arrivals() - ARRIVALS)));
    // Some hosts are in another zone than most of their cell, so no machine can be quicker.
    assert!(report.get("writes.worst_host_p99_ms") >= 20.0);
}

#[test]
fn programs_that_are_only_sessions_write_and_read_through_a_restart() {
    let kill = "at_s = 1, kind = \"node-kill\", target = \"leader\", for_s = 0.2";
    let bench = Bench::new(&with_faults(&[kill]));
    let report = Report(run(&mut bench.command(&["--host-disk", "none"])).ok().json());
    for zero in ["writes.failed", "reads.failed", "violations"] {
        assert_eq!(report.get(zero), 0.0, "{zero}");
    }
    assert_eq!(report.0["host_disk"], "none");
    assert_eq!(report.arrivals(), ARRIVALS);
    assert!(report.get("writes.acked") > 0.0 && report.get("reads.acked") > 0.0);
}

#[test]
fn seven_replicas_in_one_zone_take_large_values_on_real_prefilled_disks() {
    let shape =
        SMALL.replace("nodes = 5\nreplicas = 5\nzones = 3", "nodes = 7\nreplicas = 7\nzones = 1");
    let bench = Bench::new(&shape.replace("[16, 200]", "[0, 1048576]\nprefill = true"));
    let report = bench.passes(&["--host-disk", "real", "--scale", "0.1", "--history-every", "2"]);
    assert_eq!(report.0["host_disk"], "real");
    let calls = bench.history("history");
    let volumes: BTreeSet<_> = calls.iter().map(|call| call["volume"].as_str().unwrap()).collect();
    assert_eq!(volumes, ["volume-0", "volume-2"].into());
    let prefill = calls.iter().filter(|call| call["volume"] == "volume-0" && call["op"] == "write");
    let keys: String = prefill.take(8).map(|write| write["key"].as_str().unwrap()).collect();
    assert_eq!(keys, "01234567");
}

#[test]
fn a_missed_expectation_exits_1_and_still_reports() {
    let bench = Bench::new(&format!("{SMALL}[expect]\n\"writes.acked\" = 1\n\"fenced\" = 0"));
    let outcome = run(&mut bench.command(&[]));
    let report = Report(outcome.json());
    assert_eq!((outcome.code, report.arrivals()), (Some(1), ARRIVALS));
    let missed =
        format!("writes.acked is {}, and at most 1 was expected", report.get("writes.acked"));
    assert_eq!(report.0["failures"], serde_json::json!([missed]));
}

#[test]
fn a_bad_workload_exits_2_with_its_key_and_line() {
    let bench = Bench::new(&SMALL.replace("zones", "zonez"));
    let outcome = run(&mut bench.command(&[])).fails(2, "workload.toml: line 9: `zonez`");
    assert_eq!(outcome.json()["error"], "bad_request");
}

#[test]
fn a_sweep_gives_points_that_can_be_plotted() {
    let bench = Bench::new(&SMALL.replace("duration_s = 2", "duration_s = 0.5"));
    let sweep = ["bench", "sweep", "workload.toml", "--json", "--dir", ".", "--rates", "100,900"];
    std::fs::write(bench.path("points"), run(&mut bench.tallyguard(&sweep)).ok().stdout).unwrap();
    let points: Vec<_> = bench.history("points").into_iter().map(Report).collect();
    assert_eq!(points.iter().map(|point| point.get("rate")).collect::<Vec<_>>(), [100.0, 900.0]);
    assert!(points[1].get("writes.acked") > 4.0 * points[0].get("writes.acked"));
    run(&mut bench.tallyguard(&["bench", "plot", "points", "--picture", "load.svg"])).ok();
    assert!(std::fs::read_to_string(bench.path("load.svg")).unwrap().contains("Tallyguard"));
}
