//! A recovery under a benchmark that did not plan it.

use super::three_nodes;
use crate::support::{eventually, run};
use std::fs;

const WORKLOAD: &str = r#"name = "recovered"
seed = 1
warmup_s = 0
duration_s = 3
mesh = { nodes = 3, replicas = 3, zones = 3 }
fleet = { programs = 10, hosts = 2, keys_per_volume = 4, value_bytes = [8, 8], timeout_s = 60 }
traffic = { writes_per_s = 500, reads_per_s = 0, zipf = 0.0 }
"#;

#[test]
fn a_benchmarks_programs_carry_on_after_an_operators_recovery_with_no_violation() {
    let mesh = three_nodes();
    fs::write(mesh.scratch("workload.toml"), WORKLOAD).unwrap();
    let mut bench = mesh.command(&["bench", "workload.toml", "--json", "--run=once", "--dir=."]);
    bench.args(["--host-disk=real", "--journal=journal", "--platform-root"]);
    bench.arg(mesh.dir.join("throwaway/platform-root.key"));
    let bench = std::thread::spawn(move || run(&mut bench));
    let length = || fs::metadata(mesh.scratch("journal")).ok().map(|file| file.len());
    eventually("the programs write", || {
        (length() > Some(4_000) || bench.is_finished()).then_some(())
    });
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();

    let report = bench.join().unwrap().ok().json();
    assert_eq!([&report["violations"], &report["unbootable"]], [0, 0], "{report}");
    assert_eq!(report["writes"]["failed"], 0, "{report}");
    assert_eq!(report["boots"]["ok"], 0, "{report}");
}
