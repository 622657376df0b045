//! Faults that name a cell, and each cell's own figures.

use super::{ARRIVALS, Bench, Report, with_faults};
use crate::support::run;

fn two_cells(faults: &[&str]) -> String {
    with_faults(faults).replace("nodes = 5\nreplicas = 5", "nodes = 6\nreplicas = 3")
}

#[test]
fn a_cell_that_loses_its_majority_fails_only_its_own_calls_and_boots() {
    let kill = r#"at_s = 0.5, kind = "node-kill", cell = 1, target = 0, count = 2, for_s = 0.1"#;
    let crash = r#"at_s = 1, kind = "program-crash", programs = 24, for_s = 0.1"#;
    let bench = Bench::new(&two_cells(&[kill, crash]).replace("timeout_s = 60", "timeout_s = 4"));
    let report = Report(run(&mut bench.command(&[])).json());
    assert_eq!((report.get("unbootable"), report.get("violations")), (12.0, 0.0));
    assert_eq!(report.get("boots.ok"), 12.0);
    assert!(report.get("boots.failed") >= 12.0);
    assert!(report.get("cells.0.writes.acked") > report.get("cells.1.writes.acked"));
}

#[test]
fn the_second_cell_is_recovered_while_the_first_serves() {
    let recovery = r#"at_s = 0.3, kind = "cell-recovery", cell = 1, for_s = 0.2"#;
    let bench = Bench::new(&two_cells(&[recovery]));
    let report = Report(run(&mut bench.command(&["--history", "history"])).ok().json());
    assert_eq!((report.boots(), report.get("boots.failed")), ([0, 0, 0], 0.0));
    assert_eq!(report.get("cells.0.writes.failed"), 0.0);
    assert!(report.get("cells.1.writes.max_ms") >= 200.0, "its writes wait out the outage");
    for figure in ["writes.offered", "writes.failed", "reads.acked"] {
        let of = |cell| report.get(&format!("cells.{cell}.{figure}"));
        assert_eq!(of(0) + of(1), report.get(figure));
    }
    bench.check(&["history"]);
}

#[test]
fn sessions_with_no_volumes_come_back_from_their_cells_recovery() {
    let recovery = r#"at_s = 0.3, kind = "cell-recovery", cell = 1, for_s = 0.2"#;
    let bench = Bench::new(&two_cells(&[recovery]));
    let report = Report(run(&mut bench.command(&["--host-disk", "none"])).ok().json());
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [12, 0, 0]));
    assert_eq!(report.get("cells.0.writes.failed"), 0.0);
}

#[test]
fn the_second_cells_leader_is_stopped_and_rejoins() {
    let stop = r#"at_s = 0.3, kind = "node-stop", cell = 1, target = "leader", for_s = 0.5"#;
    let report = Bench::new(&two_cells(&[stop])).passes(&[]);
    assert!(report.get("mesh.elections") >= 1.0 && report.get("mesh.rejoin_s") > 0.0);
    assert_eq!(report.get("slowest.0.wait_ms"), report.get("writes.max_ms"));
}
