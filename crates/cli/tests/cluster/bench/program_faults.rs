//! Faults of programs and hosts.

use super::{ARRIVALS, Bench, Report, with_faults};
use crate::support::run;

#[track_caller]
fn play(faults: &[&str], flags: &[&str]) -> (Report, Bench) {
    let bench = Bench::new(&with_faults(faults));
    let report = bench.passes(flags);
    assert_eq!(report.arrivals(), ARRIVALS);
    (report, bench)
}

#[test]
fn crashed_programs_boot_again_and_their_arrivals_are_skipped() {
    let crash = r#"at_s = 0.5, kind = "program-crash", programs = 20, for_s = 0.5"#;
    let (report, _) = play(&[crash], &[]);
    assert_eq!(report.boots(), [20, 0, 0]);
    assert!(report.get("writes.skipped") > 50.0 && report.get("reads.skipped") > 0.0);
}

#[test]
fn old_snapshots_are_refused_as_stale_beside_a_dead_or_a_live_owner() {
    let rollback = r#"at_s = 0.5, kind = "program-rollback", programs = 5, for_s = 0.3"#;
    let clones = r#"at_s = 0.5, kind = "program-clone", programs = 3, clones = 2, stale = true"#;
    let (report, bench) = play(&[rollback, clones], &[]);
    assert_eq!(report.boots(), [5, 11, 0]);
    assert_eq!(bench.refusals(), ["stale"; 11]);
}

#[test]
fn every_kind_of_tampering_is_refused_on_modelled_and_real_disks() {
    let tamper = |how| {
        format!(r#"at_s = 1, kind = "program-tamper", programs = 4, for_s = 0.2, how = "{how}""#)
    };
    let faults = ["erase", "flip", "truncate", "swap", "splice"].map(tamper);
    for disk in ["modelled", "real"] {
        let (report, bench) = play(&faults.each_ref().map(String::as_str), &["--host-disk", disk]);
        assert_eq!(report.boots(), [20, 20, 0]);
        let mut refusals = bench.refusals();
        refusals.dedup();
        assert_eq!(refusals, ["corrupt", "missing", "stale"]);
    }
}

#[test]
fn of_racing_clones_and_their_owner_one_is_left() {
    let clones =
        r#"at_s = 0.5, kind = "program-clone", programs = 6, clones = 5, pick = "hottest""#;
    for disk in ["modelled", "real"] {
        let [booted, refused, fenced] = play(&[clones], &["--host-disk", disk]).0.boots();
        assert_eq!((booted + refused, fenced), (30, booted));
        assert!(booted >= 6);
    }
}

#[test]
fn large_volumes_which_boot_on_threads_of_their_own_meet_each_fault_as_small_ones_do() {
    let faults = with_faults(&[
        r#"at_s = 0.5, kind = "program-clone", programs = 2, clones = 1"#,
        r#"at_s = 0.5, kind = "program-pause", programs = 2, for_s = 0.5"#,
        r#"at_s = 0.5, kind = "program-rollback", programs = 1, for_s = 0.2"#,
        r#"at_s = 0.5, kind = "program-tamper", programs = 1, for_s = 0.2, how = "flip""#,
        r#"at_s = 0.5, kind = "program-crash", programs = 2, for_s = 0.2"#,
        r#"at_s = 0, kind = "host-slow-disk", zone = 0, for_s = 2, delay_ms = 1"#,
    ]);
    let workload = (faults.replace("programs = 24", "programs = 8"))
        .replace("keys_per_volume = 8", "keys_per_volume = 1000\nprefill = true")
        .replace("[16, 200]", "[1000, 3000]");
    for disk in ["modelled", "real"] {
        let bench = Bench::new(&workload);
        assert_eq!(bench.passes(&["--host-disk", disk]).boots(), [8, 2, 4]);
        assert_eq!(bench.refusals(), ["corrupt", "stale"]);
    }
}

#[test]
fn paused_owners_wake_to_be_fenced_with_their_writes_in_doubt() {
    let pause = r#"at_s = 0.5, kind = "program-pause", programs = 8, for_s = 2"#;
    let (report, bench) = play(&[pause], &[]);
    assert_eq!(report.boots(), [8, 0, 8]);
    let history = bench.history("history");
    let fenced = history.iter().filter(|call| call["op"] == "write" && call["error"] == "fenced");
    assert!(fenced.filter(|write| write["outcome"] == "unknown").count() >= 8);
}

#[test]
fn hosts_that_tamper_with_messages_only_delay_their_programs() {
    let network = r#"at_s = 0.2, kind = "host-network", hosts = 3, for_s = 1.5, drop = 0.2, duplicate = 0.3, replay = 0.3, corrupt = 0.2, delay_ms = 30"#;
    let (report, _) = play(&[network], &[]);
    assert_eq!((report.boots(), report.get("writes.skipped")), ([0, 0, 0], 0.0));
    assert!(report.get("writes.worst_host_p99_ms") >= 60.0, "each way was delayed");
}

#[test]
fn a_flood_fails_no_other_hosts_call() {
    let flood = r#"at_s = 0.5, kind = "host-flood", hosts = 2, for_s = 1"#;
    let (report, _) = play(&[flood], &["--gateways", "1"]);
    assert!(report.get("writes.skipped") > 0.0);
}

#[test]
fn a_flood_of_valid_boots_or_alarms_fails_no_other_hosts_call_or_boot() {
    let (report, _) = play(
        &[
            r#"at_s = 0.1, kind = "host-flood", hosts = 1, for_s = 1.8, with = "boots""#,
            r#"at_s = 0.1, kind = "host-flood", hosts = 1, for_s = 1.8, with = "alarms""#,
            r#"at_s = 0.5, kind = "program-crash", programs = 10, for_s = 0.1, reboot_over_s = 0.5"#,
        ],
        &["--gateways", "1"],
    );
    assert_eq!(report.boots(), [10, 0, 0]);
    assert!(report.get("boots.storm_s") >= 0.45);
    assert!(report.get("mesh.volumes") > 24.0, "the flood's boots claimed volumes");
}

#[test]
fn a_clone_that_boots_while_its_owner_learns_of_a_recovery_raises_no_alarm() {
    // The news takes 300 ms to fetch, and every 100 ms an owner is gagged and cloned.
    let mut faults = vec![
        r#"at_s = 0, kind = "host-network", hosts = 6, for_s = 6, delay_ms = 150"#.to_owned(),
        r#"at_s = 0.3, kind = "cell-recovery", for_s = 0.2"#.to_owned(),
    ];
    faults.extend((5..55).map(|tenths| {
        let at = f64::from(tenths) / 10.0;
        format!(r#"at_s = {at}, kind = "program-clone", programs = 1, clones = 1"#)
    }));
    let workload = with_faults(&Vec::from_iter(faults.iter().map(String::as_str)))
        .replace("duration_s = 2", "duration_s = 6")
        .replace("programs = 24", "programs = 60");
    let bench = Bench::new(&workload);
    let report = Report(run(&mut bench.command(&["--history", "history"])).ok().json());
    assert_eq!([report.get("violations"), report.get("unbootable")], [0.0; 2]);
    bench.check(&["history"]);
}

/// Cores are what the boots take from the writes, so no made-up clock shows this.
#[test]
#[ignore = "needs a release build and 16 quiet cores"]
#[should_panic = "the boots slowed the writes"]
fn known_issue_many_boots_at_once_at_most_double_the_slowest_writes() {
    let rush = include_str!("../../../../../workloads/boot-rush.toml");
    let (calm, _) = rush.split_once("[expect]").unwrap();
    let storm = format!("{calm}{}", &rush[rush.find("[[fault]]").unwrap()..]);
    let [calm, storm] = [calm, &storm].map(|workload| {
        Bench::new(workload).passes(&["--threads", "8"]).get("writes.worst_second_p99_ms")
    });
    assert!(storm <= 2.0 * calm, "the boots slowed the writes from {calm} to {storm} ms");
}
