//! Workloads with three copies. The small workload's six hosts are one group, with four programs on each.

use super::{ARRIVALS, Bench, Report, with_faults};
use crate::support::{Process, run};
use std::ffi::OsString;

fn with_copies(faults: &[&str]) -> Bench {
    Bench::new(&with_faults(faults).replace("[fleet]", "[fleet]\ncopies = 3"))
}

#[track_caller]
fn play(faults: &[&str]) -> Report {
    let report = with_copies(faults).passes(&[]);
    assert_eq!((report.arrivals(), report.get("copies.unmended")), (ARRIVALS, 0.0));
    report
}

#[test]
fn a_lost_hosts_programs_move_with_no_call_skipped_and_its_empty_disk_is_mended() {
    let loss = [r#"at_s = 0.5, kind = "host-loss", hosts = 1, for_s = 3"#];
    // With no spare, the third copy can only be the returning host's.
    let no_spares = with_faults(&loss).replace("hosts = 6", "hosts = 3\ncopies = 3");
    let no_spares = Bench::new(&no_spares).passes(&[]);
    assert!(no_spares.get("copies.mend_s") >= 3.0 && no_spares.get("copies.unmended") == 0.0);
    for report in [play(&loss), no_spares] {
        assert_eq!(report.get("writes.skipped") + report.get("reads.skipped"), 0.0);
        // On a crowded machine, other programs may have moved to that host.
        assert!(report.get("takeovers.count") > 0.0 && report.get("copies.mend_s") > 0.0);
        assert!((1.0..report.get("writes.acked")).contains(&report.get("unharmed.acked")));
    }
}

#[test]
fn a_lost_zone_takes_its_nodes_too_and_loses_no_write() {
    let report = play(&[r#"at_s = 0.5, kind = "host-loss", zone = 1, for_s = 3, disk = "old""#]);
    assert!(report.get("takeovers.count") > 0.0 && report.get("mesh.rejoin_s") > 0.0);
}

#[test]
fn spares_in_the_other_zones_do_not_mend_a_lost_zone() {
    stays_unmended_while_a_zone_is_lost(&[]);
}

#[test]
fn nor_do_they_with_real_stores() {
    stays_unmended_while_a_zone_is_lost(&["--host-disk", "real"]);
}

/// The loss outlasts the takeovers and the spares' copying. A shard may begin it late, but cannot end it early.
fn stays_unmended_while_a_zone_is_lost(flags: &[&str]) {
    let loss = r#"at_s = 0.5, kind = "host-loss", zone = 1, for_s = 9"#;
    let report = with_copies(&[loss]).passes(flags);
    assert_eq!(report.get("copies.unmended"), 0.0);
    assert!(report.get("copies.mend_s") >= 7.0, "{}", report.0["copies"]);
}

#[test]
fn a_zones_stalled_disks_stop_no_write() {
    // With one copy, this stall fails every write of that zone.
    let stall = r#"at_s = 0, kind = "host-slow-disk", zone = 1, for_s = 2, delay_ms = 3600000"#;
    assert_eq!(play(&[stall]).get("slow_disks.hosts"), 2.0);
}

#[test]
fn a_copy_that_is_erased_under_its_store_is_fetched_again() {
    let report = play(&[r#"at_s = 0.5, kind = "store-tamper", hosts = 1, how = "erase""#]);
    assert!(report.get("copies.mend_s") > 0.0);
}

#[test]
fn crashed_and_paused_programs_are_replaced() {
    play(&[
        r#"at_s = 0.2, kind = "program-crash", programs = 6, for_s = 0.1"#,
        r#"at_s = 0.3, kind = "program-crash", programs = 6, for_s = 3"#,
        r#"at_s = 0.4, kind = "program-pause", programs = 6, for_s = 2"#,
    ]);
}

#[test]
fn a_program_whose_host_forges_its_copy_boots_on_the_latest_state() {
    let report = play(&[
        r#"at_s = 0.2, kind = "program-rollback", programs = 5, for_s = 0.1"#,
        r#"at_s = 0.2, kind = "program-tamper", programs = 5, for_s = 0.1, how = "erase""#,
        r#"at_s = 0.2, kind = "program-tamper", programs = 5, for_s = 0.1, how = "truncate""#,
        r#"at_s = 0.2, kind = "program-clone", programs = 5, clones = 2, stale = true"#,
    ]);
    assert_eq!(report.get("boots.failed") + report.get("passed_over.programs"), 0.0);
    assert!(report.get("boots.ok") >= 20.0 && report.get("copies.mend_s") > 0.0);
}

#[test]
fn a_fault_that_finds_no_mended_group_says_so() {
    let report = play(&[
        r#"at_s = 0.2, kind = "host-loss", hosts = 1, for_s = 1"#,
        r#"at_s = 0.5, kind = "store-tamper", hosts = 2, how = "erase""#,
    ]);
    assert_eq!(report.get("passed_over.hosts"), 2.0);
}

#[test]
fn what_needs_another_number_of_copies_is_refused() {
    let loss = with_faults(&[r#"at_s = 1, kind = "host-loss", hosts = 1, for_s = 1"#]);
    run(&mut Bench::new(&loss).command(&[])).fails(2, "needs `copies = 3`");
    run(&mut with_copies(&[]).command(&["--host-disk", "none"])).fails(2, "the hosts need disks");
}

#[test]
fn real_stores_outlast_a_slow_disk_and_a_lost_host() {
    let faults = [
        r#"at_s = 0, kind = "host-slow-disk", zone = 1, for_s = 1, delay_ms = 20"#,
        r#"at_s = 1.1, kind = "host-loss", hosts = 1, for_s = 2"#,
    ];
    let report = with_copies(&faults).passes(&["--host-disk", "real"]);
    assert_eq!((report.arrivals(), report.get("copies.unmended")), (ARRIVALS, 0.0));
    assert!(report.get("takeovers.count") > 0.0 && report.get("copies.mend_s") >= 2.0);
    assert!(report.get("slow_disks.syncs") > 0.0 && report.0["host_disk"] == "real");
}

#[test]
fn each_zones_real_stores_can_run_elsewhere_and_that_zone_can_be_lost() {
    lose_a_zone_of_stores_on([&[0, 3], &[1, 4], &[2, 5]]);
}

#[test]
fn so_can_each_host_of_a_group() {
    lose_a_zone_of_stores_on([&[0], &[1], &[2], &[3], &[4], &[5]]);
}

/// Takes the hosts that each machine should get.
fn lose_a_zone_of_stores_on<const MACHINES: usize>(hosts: [&[usize]; MACHINES]) {
    let bench = with_copies(&[
        r#"at_s = 0, kind = "host-slow-disk", zone = 0, for_s = 1, delay_ms = 20"#,
        r#"at_s = 1.1, kind = "host-loss", zone = 1, for_s = 2"#,
    ]);
    let mut machines = hosts.map(|hosts| {
        let (dir, listen) =
            (format!("machine-{}", hosts[0]), format!("127.0.0.{}:0", hosts[0] + 2));
        std::fs::create_dir(bench.path(&dir)).unwrap();
        let flags = ["bench", "stores", "--json", "--keep", "--dir", &dir, "--listen", &listen];
        Process::spawn(&mut bench.tallyguard(&flags))
    });
    let addresses = machines.each_mut().map(|machine| {
        let ready: serde_json::Value = machine.read_line().unwrap().parse().unwrap();
        ready["listen"].as_str().unwrap().to_owned()
    });
    let report = bench.passes(&["--host-disk", "real", "--stores", &addresses.join(",")]);
    assert_eq!((report.arrivals(), report.get("copies.unmended")), (ARRIVALS, 0.0));
    assert!(report.get("takeovers.count") > 0.0 && report.get("copies.mend_s") >= 2.0);
    assert!(report.get("slow_disks.syncs") > 0.0 && report.get("beats_per_s") > 0.0);
    for hosts in hosts {
        let within = |dir| std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        let homes = within(bench.path(&format!("machine-{}", hosts[0]))).flat_map(within);
        let mut homes = Vec::from_iter(homes.map(|it| it.file_name().unwrap().to_owned()));
        homes.sort();
        assert_eq!(
            homes,
            Vec::from_iter(hosts.iter().map(|it| OsString::from(format!("host-{it}"))))
        );
    }
}

#[test]
fn a_run_that_cannot_have_its_stores_elsewhere_says_why() {
    let elsewhere = |bench: Bench, flags: &[&str], addresses| {
        run(bench.command(flags).args(["--stores", addresses]))
    };
    let (real, closed) = (&["--host-disk", "real"], "127.0.0.1:1,127.0.0.1:1,127.0.0.1:1");
    elsewhere(with_copies(&[]), &[], closed).fails(2, "needs --host-disk real");
    elsewhere(with_copies(&[]), real, "127.0.0.1:1").fails(2, "one address for each zone");
    let rollback = r#"at_s = 1, kind = "program-rollback", programs = 1, for_s = 1"#;
    elsewhere(with_copies(&[rollback]), real, closed).fails(2, "cannot be forged");
    elsewhere(with_copies(&[]), real, closed).fails(1, "cannot run the stores on 127.0.0.1:1");
}
