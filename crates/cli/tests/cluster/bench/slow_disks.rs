//! The fault `host-slow-disk`. The small workload's program `i` is on host `i % 6`.

use super::{ARRIVALS, Bench, Report, with_faults};
use crate::support::run;
use serde_json::Value;
use std::collections::BTreeSet;

fn host_of(call: &Value) -> usize {
    let number = call["volume"].as_str().unwrap().strip_prefix("volume-").unwrap();
    number.parse::<usize>().unwrap() % 6
}

fn delayed(report: &Report) -> [u32; 3] {
    ["hosts", "syncs", "reads"].map(|name| report.get(&format!("slow_disks.{name}")) as u32)
}

/// The stall outlasts the run, so the history shows whom it took, whatever this machine's speed.
fn a_stall_stops_one_zones_writes_and_no_others(flags: &[&str]) {
    let stall = r#"at_s = 0, kind = "host-slow-disk", zone = 1, for_s = 10, delay_ms = 3600000"#;
    let workload = with_faults(&[stall]).replace("timeout_s = 60", "timeout_s = 10");
    // A deletion of a key that is not there would need no disk.
    let bench = Bench::new(&workload.replace("deletes = 0.2", ""));
    let report = Report(run(bench.command(flags).args(["--history", "history"])).ok().json());
    bench.check(&["history"]);
    let writes = bench.history("history").into_iter().filter(|call| call["op"] == "write");
    let (acked, failed): (Vec<_>, Vec<_>) = writes.partition(|write| write["outcome"] == "ok");
    assert_eq!(BTreeSet::from_iter(acked.iter().map(host_of)), [0, 2, 3, 5].into());
    assert_eq!(BTreeSet::from_iter(failed.iter().map(host_of)), [1, 4].into());
    // Each of the eight programs never gets past its first sync.
    assert_eq!(delayed(&report), [2, 8, 0]);
}

#[test]
fn a_stall_of_modelled_disks_stops_one_zones_writes_and_no_others() {
    a_stall_stops_one_zones_writes_and_no_others(&[]);
}

#[test]
fn a_stall_of_real_disks_stops_one_zones_writes_and_no_others_that_share_their_thread() {
    a_stall_stops_one_zones_writes_and_no_others(&["--host-disk", "real", "--disk-threads", "1"]);
}

#[test]
fn slow_disks_delay_the_reads_of_boots_too_and_fail_no_call() {
    let slow = r#"at_s = 0, kind = "host-slow-disk", hosts = 2, pick = "hottest", for_s = 6, delay_ms = [5,20]"#;
    let crash = r#"at_s = 1, kind = "program-crash", programs = 24, for_s = 0.1"#;
    let workload = with_faults(&[slow, crash]).replace("[fleet]", "[fleet]\ncopies = 1");
    for disk in ["modelled", "real"] {
        let bench = Bench::new(&workload.replace("[traffic]", "[traffic]\nkey_zipf = 0.9"));
        let report = bench.passes(&["--host-disk", disk]);
        let [hosts, syncs, reads] = delayed(&report);
        assert_eq!((hosts, report.boots()), (2, [24, 0, 0]));
        assert!(syncs >= 8 && reads > 0, "{syncs} syncs and {reads} reads");
    }
}

#[test]
fn nothing_is_delayed_outside_the_fault() {
    let slow = r#"at_s = 1, kind = "host-slow-disk", hosts = 6, for_s = 0, delay_ms = 3600000"#;
    let report = Bench::new(&with_faults(&[slow])).passes(&[]);
    assert_eq!((delayed(&report), report.arrivals()), ([0; 3], ARRIVALS));
}
