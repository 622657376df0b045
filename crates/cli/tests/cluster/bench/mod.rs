//! `tallyguard bench`, on small fleets. Each run's history also goes through `tallyguard check`.

mod audit;
mod breakdown;
mod cells;
mod copies;
mod link_faults;
mod node_faults;
mod program_faults;
mod running;
mod shapes;
mod slow_disks;

use crate::support::{Mesh, run, tallyguard};
use serde_json::Value;
use std::path::PathBuf;
use std::process::Command;

/// The timeout is no claim about speed. The warm-up is 0, so `at_s` counts from the first call.
const SMALL: &str = r#"name = "small"
seed = 7
warmup_s = 0
duration_s = 2

[mesh]
nodes = 5
replicas = 5
zones = 3

[fleet]
programs = 24
hosts = 6
keys_per_volume = 8
value_bytes = [16, 200]
timeout_s = 60

[traffic]
writes_per_s = 400
reads_per_s = 100
zipf = 0.8
deletes = 0.2
"#;

/// The small workload with one fault for each line of keys.
fn with_faults(faults: &[&str]) -> String {
    let table = |keys: &&str| format!("\n[[fault]]\n{}\n", keys.replace(", ", "\n"));
    faults.iter().map(table).fold(SMALL.to_owned(), |text, table| text + &table)
}

/// Runs the small workload with these faults, none of which may fail a call.
#[track_caller]
fn play(faults: &[&str]) -> Report {
    let report = Bench::new(&with_faults(faults)).passes(&[]);
    assert_eq!(report.arrivals(), ARRIVALS);
    report
}

/// A workload file, and a folder for what comes of it.
struct Bench {
    place: Mesh,
}

struct Report(Value);

impl Bench {
    fn new(workload: &str) -> Self {
        let bench = Self { place: Mesh::empty() };
        std::fs::write(bench.path("workload.toml"), workload).unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.place.scratch(name)
    }

    fn tallyguard(&self, args: &[&str]) -> Command {
        let mut command = tallyguard();
        command.args(args).current_dir(self.path("."));
        command
    }

    fn command(&self, flags: &[&str]) -> Command {
        let mut command = self.tallyguard(&["bench", "workload.toml", "--json", "--dir", "."]);
        command.args(flags);
        command
    }

    /// Runs it, and asserts that no call failed and that both checkers are content.
    #[track_caller]
    fn passes(&self, flags: &[&str]) -> Report {
        let outcome = run(self.command(flags).args(["--history", "history"])).ok();
        let report = Report(outcome.json());
        for zero in ["writes.failed", "reads.failed", "violations", "unbootable", "mesh.crashes"] {
            assert_eq!(report.get(zero), 0.0, "{zero}: {outcome:#?}");
        }
        assert!(report.get("writes.acked") > 0.0);
        self.check(&["history"]);
        report
    }

    #[track_caller]
    fn check(&self, histories: &[&str]) {
        run(self.tallyguard(&["check", "--healed"]).args(histories)).ok();
    }

    fn history(&self, name: &str) -> Vec<Value> {
        let text = std::fs::read_to_string(self.path(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The error of each boot that failed, sorted.
    fn refusals(&self) -> Vec<String> {
        let boots = self.history("history").into_iter().filter(|call| call["op"] == "boot");
        let mut errors: Vec<_> =
            boots.filter_map(|boot| Some(boot["error"].as_str()?.to_owned())).collect();
        errors.sort();
        errors
    }
}

impl Report {
    #[track_caller]
    fn get(&self, name: &str) -> f64 {
        let found = self.0.pointer(&format!("/{}", name.replace('.', "/")));
        found.and_then(Value::as_f64).unwrap_or_else(|| panic!("no {name} in {}", self.0))
    }

    /// The mean milliseconds that some `writes` spent in one stage of the breakdown.
    fn spent(&self, writes: &str, stage: &str) -> f64 {
        let rows = self.0["breakdown"].as_array().unwrap();
        let row = rows.iter().find(|row| row["writes"] == writes).unwrap();
        row["stages_ms"][stage].as_f64().unwrap()
    }

    /// Boots that succeeded, boots that were refused, and instances that were fenced.
    fn boots(&self) -> [u32; 3] {
        ["boots.ok", "boots.refused", "fenced"].map(|name| self.get(name) as u32)
    }

    /// However they ended. The seed fixes this.
    fn arrivals(&self) -> u32 {
        let counts = ["writes.offered", "writes.skipped", "reads.offered", "reads.skipped"];
        counts.map(|name| self.get(name) as u32).iter().sum()
    }
}

/// How many calls the small workload's seed draws.
const ARRIVALS: u32 = 961;
