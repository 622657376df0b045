//! The dashboard's queries and the alert rules, in a real Prometheus that scrapes a running mesh.

use crate::support::rehearsal::Rehearsal;
use crate::support::{Process, eventually, run};
use serde_json::{Value, json};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use tallyguard_platform::tied_command;

const DASHBOARD: &str = include_str!("../../../../deploy/grafana-dashboard.json");
const ALERTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");

struct Prometheus {
    address: SocketAddr,
    _process: Process,
}

impl Prometheus {
    /// Scrapes the jobs that the monitoring page describes.
    fn start(operator: &mut Rehearsal) -> Self {
        let [nodes, relays] = ["127.0.0.{1,2,3}:7409", "127.0.0.1:7408"].map(|addresses| {
            json!(Vec::from_iter(operator.shell(&format!("echo {addresses}")).split_whitespace()))
        });
        // JSON is YAML too.
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [ALERTS],
            "scrape_configs": [
                {"job_name": "tallyguard-node",
                 "static_configs": [{"targets": nodes, "labels": {"cell": "main"}}]},
                {"job_name": "tallyguard-relay", "static_configs": [{"targets": relays}]},
            ],
        });
        std::fs::write(operator.path("prometheus.yml"), config.to_string()).unwrap();
        let script = "exec prometheus --config.file=prometheus.yml --storage.tsdb.path=prometheus \
                      --web.listen-address=127.0.0.1:0 --log.format=json 2>&1";
        let mut process =
            Process::spawn(tied_command("sh").args(["-c", script]).current_dir(operator.path("")));
        let address = loop {
            let line = process.read_line().expect("Prometheus takes the config and the rules");
            eprintln!("{line}");
            let line: Value = serde_json::from_str(&line).unwrap();
            if line["msg"] == "Listening on" {
                break line["address"].as_str().unwrap().parse().unwrap();
            }
        };
        let prometheus = Self { address, _process: process };
        eventually("Prometheus is ready", || prometheus.get("/-/ready").map(drop));
        prometheus
    }

    /// None while it starts up. HTTP 1.0 keeps the body in one piece.
    fn get(&self, path: &str) -> Option<String> {
        let mut stream = TcpStream::connect(self.address).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let response = io::read_to_string(stream).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1) != Some("503")).then(|| body.to_owned())
    }

    fn api(&self, path: &str) -> Value {
        let body = self.get(&format!("/api/v1/{path}")).unwrap();
        let mut answer: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(answer["status"], "success", "{answer}");
        answer["data"].take()
    }

    /// Each series's legend and value, with the variables filled in as Grafana would.
    fn series(&self, target: &Value, cell: &str) -> Vec<(String, f64)> {
        let query = target["expr"].as_str().unwrap();
        let query = query.replace("$cell", cell).replace("$__rate_interval", "10m");
        let escaped: String = query.bytes().map(|byte| format!("%{byte:02X}")).collect();
        let read = |series: &Value| {
            let mut legend = target["legendFormat"].as_str().unwrap().to_owned();
            for (label, value) in series["metric"].as_object().unwrap() {
                legend = legend.replace(&format!("{{{{{label}}}}}"), value.as_str().unwrap());
            }
            assert!(!legend.contains("{{"), "{query} lacks a label of its legend {legend}");
            (legend, series["value"][1].as_str().unwrap().parse().unwrap())
        };
        let found = self.api(&format!("query?query={escaped}"));
        found["result"].as_array().unwrap().iter().map(read).collect()
    }

    #[track_caller]
    fn await_panel(&self, title: &str, legend: &str, wanted: impl Fn(f64) -> bool) {
        let (_, target) = targets().into_iter().find(|(panel, _)| panel == title).unwrap();
        let shows = |(name, value): &(String, f64)| name == legend && wanted(*value);
        eventually(title, || self.series(&target, ".*").iter().any(shows).then_some(()));
    }

    /// Whether or not it has yet held for long enough to fire.
    #[track_caller]
    fn await_alert(&self, name: &str) {
        eventually(name, || self.alerts().iter().any(|it| it == name).then_some(()));
    }

    fn alerts(&self) -> Vec<Value> {
        let active = self.api("alerts");
        let name = |alert: &Value| alert["labels"]["alertname"].clone();
        active["alerts"].as_array().unwrap().iter().map(name).collect()
    }

    fn rules(&self) -> Vec<Value> {
        let loaded = self.api("rules");
        let rules = |group: &Value| group["rules"].as_array().unwrap().clone();
        loaded["groups"].as_array().unwrap().iter().flat_map(rules).collect()
    }
}

/// Every query, beside the title of its panel.
fn targets() -> Vec<(String, Value)> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|it| it["type"] != "row");
    let of_panel = |panel: &Value| {
        let title = panel["title"].as_str().unwrap().to_owned();
        let targets = panel["targets"].as_array().unwrap().clone();
        targets.into_iter().map(move |target| (title.clone(), target))
    };
    panels.flat_map(of_panel).collect()
}

#[test]
fn every_query_has_data_and_the_panels_and_alerts_show_an_attack_and_an_outage() {
    if !is_installed("prometheus") {
        return;
    }
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("stop host-1 agent; start host-1 agent --metrics 127.0.0.1:7408");
    let (prometheus, load) = (Prometheus::start(&mut operator), operator.load());

    prometheus.await_panel("Failures tolerated", "main", |voters| voters == 1.0);
    prometheus.await_panel("Condition", "main: open", |nodes| nodes == 3.0);
    prometheus.await_alert("TallyguardNoMarginAfterZone");
    prometheus.await_panel("Nodes that need attention", "main", |nodes| nodes == 0.0);
    prometheus.await_panel("Relays out of reach of a cell", "relays", |relays| relays == 0.0);
    prometheus.await_panel("Volumes", "main", |volumes| volumes == 4.0);
    let node = operator.shell("echo 127.0.0.1:7409");
    prometheus.await_panel("Memory in use", node.trim(), |share| 0.0 < share && share < 0.75);
    let rules = std::fs::read_to_string(ALERTS).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("tallyguard_relay_")) {
        assert_ne!(prometheus.api(&format!("query?query={name}"))["result"], json!([]), "{name}");
    }
    prometheus.await_panel("Requests served", "advance", |rate| rate > 0.0);
    assert_eq!(targets().len(), DASHBOARD.matches("\"expr\"").count());
    for (title, target) in targets() {
        let has_data = || prometheus.series(&target, "main").iter().any(|it| it.1.is_finite());
        eventually(&title, || has_data().then_some(()));
        let is_by_cell = target["expr"].as_str().unwrap().contains("$cell");
        assert_eq!(prometheus.series(&target, "another").is_empty(), is_by_cell, "{title}");
    }
    assert!(DASHBOARD.contains(r#"label_values(up{job=\"tallyguard-node\"}, cell)"#));
    let cells = prometheus.api("label/cell/values?match[]=up%7Bjob=%22tallyguard-node%22%7D");
    assert_eq!(cells, json!(["main"]));
    let is_sound = |rule: &Value| rule["health"] == "ok";
    eventually("every rule has been evaluated", || {
        prometheus.rules().iter().all(is_sound).then_some(())
    });

    // A counter's rise shows only after a sample from before it.
    let rate_of_each = |series: Vec<(String, f64)>| (series.len() == 3).then_some(());
    let (_, by_node) = targets().into_iter().find(|(title, _)| title == "Writes by node").unwrap();
    eventually("each node has been scraped", || rate_of_each(prometheus.series(&by_node, "main")));
    prometheus.await_panel("Refused boots", "stale", |boots| boots == 0.0);
    assert!(!prometheus.alerts().contains(&json!("TallyguardBootRefused")));
    operator.shell(
        r#"cp -r host-1/account-1 old
        echo '{"op": "put", "key": "balance", "value": "0"}' | kv host-1 account-1
        rm -r host-1/account-1; mv old host-1/account-1; kv host-1 account-1 || true"#,
    );
    prometheus.await_panel("Refused boots", "stale", |boots| boots >= 1.0);
    prometheus.await_alert("TallyguardBootRefused");

    operator.shell("stop node-1 node; stop node-2 platform");
    prometheus.await_panel("Nodes that need attention", "main", |nodes| nodes == 2.0);
    prometheus.await_panel("Failures tolerated", "main", |voters| voters == 0.0);
    for alert in ["NodeDown", "CannotRestart", "OneFailureFromClosing", "CellDegraded"] {
        prometheus.await_alert(&format!("Tallyguard{alert}"));
    }
    operator.assert_kept(&load.stop_unharmed());

    operator.shell(
        "start node-2 platform; stop node-2 node; stop node-1 keeper; stop node-2 keeper
        start node-1 node; start node-2 node",
    );
    prometheus.await_panel("Condition", "main: majority_restarted", |nodes| nodes >= 1.0);
    prometheus.await_panel("Relays out of reach of a cell", "relays", |relays| relays == 1.0);
    prometheus.await_alert("TallyguardCellClosed");
    prometheus.await_alert("TallyguardNoLeader");
    prometheus.await_alert("TallyguardRelayCutOff");
    operator.shell("stop host-1 agent");
    prometheus.await_alert("TallyguardRelayDown");
}

/// Few answers from before the outage are in the alert's window.
#[test]
fn a_relay_that_answers_busy_for_a_stopped_cell_raises_an_alert() {
    if !is_installed("prometheus") {
        return;
    }
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("stop host-1 agent; start host-1 agent --metrics 127.0.0.1:7408");
    let prometheus = Prometheus::start(&mut operator);
    prometheus.await_panel("Relays out of reach of a cell", "relays", |relays| relays == 0.0);
    assert!(!prometheus.alerts().contains(&json!("TallyguardCallsFailing")));
    operator.shell(
        r#"while sleep 1; do echo '{"op": "get", "key": "a"}'; done | kv host-1 account-1 > answers &
        until [ -s answers ]; do sleep 0.1; done
        for n in 1 2 3; do stop node-$n node; done"#,
    );
    prometheus.await_alert("TallyguardCallsFailing");
}

/// Seat 0 is cut off from all, the link between 1 and 2 flaps, and seat 5 of the six is dead.
#[test]
fn the_alerts_name_the_node_that_a_majority_blames_and_otherwise_the_link() {
    if !is_installed("promtool") {
        return;
    }
    let pairs = (0..5).flat_map(|seat| (0..6).map(move |peer| (seat, peer)));
    let series = pairs.filter(|(seat, peer)| seat != peer).map(|(seat, peer)| {
        let values = match (seat, peer) {
            (0, _) | (_, 0 | 5) => "1x10",
            (1, 2) => "1 0 1 0 1 0 1 0 1 0 1",
            _ => "0x10",
        };
        let labels = format!(r#"cell="main",seat="{seat}",peer="{peer}""#);
        json!({"series": format!("tallyguard_peer_unreached{{{labels}}}"), "values": values})
    });
    let firing = |alert: &str, labels: &str| {
        let name = format!(r#"alertname="Tallyguard{alert}""#);
        json!({"labels": format!("{{{name},{labels}}}"), "value": 1})
    };
    let test = json!({"rule_files": [ALERTS], "tests": [{
        "interval": "1m",
        "input_series": Vec::from_iter(series),
        "promql_expr_test": [{
            "expr": r#"sum by (alertname, seat, peer) (ALERTS{alertstate="firing"})"#,
            "eval_time": "9m",
            "exp_samples": [
                firing("NodeCutOff", r#"peer="0""#),
                firing("LinkFault", r#"seat="1",peer="2""#),
            ],
        }],
    }]});
    check_rules(&test);
}

/// Node 0 of each cell lies. The others' figures are those of a cell in the named state.
#[test]
fn one_host_neither_calls_for_a_recovery_nor_silences_an_alert() {
    if !is_installed("promtool") {
        return;
    }
    const RESTARTED: &str = r#"cell_condition{condition="majority_restarted","#;
    let all_is_well = ["up", "applied_index", "has_leader", "healthy", "failures_tolerated"];
    let leads = [&all_is_well[..], &["is_leader"]].concat();
    let (blank, degraded) = (["up", RESTARTED], ["up", "applied_index", "has_leader"]);
    let cells: [(&str, [&[&str]; 3]); 4] = [
        ("serving", [&blank, &leads, &all_is_well]),
        ("paused", [&blank, &[], &[]]),
        ("closed", [&leads, &blank, &blank]),
        ("degraded", [&leads, &degraded, &degraded]),
    ];
    let mut series = Vec::new();
    for (cell, nodes) in cells {
        for (node, ones) in nodes.into_iter().enumerate() {
            for &name in
                leads.iter().chain([&RESTARTED]).filter(|&&it| it == "up" || !ones.is_empty())
            {
                let start = match name {
                    "up" => "up{".to_owned(),
                    RESTARTED => format!("tallyguard_{name}"),
                    _ => format!("tallyguard_{name}{{"),
                };
                let name_and_labels = format!(
                    r#"{start}job="tallyguard-node",cell="{cell}",instance="{cell}-{node}"}}"#
                );
                let values = format!("{}x10", u8::from(ones.contains(&name)));
                series.push(json!({"series": name_and_labels, "values": values}));
            }
        }
    }
    let fires_in = |alert: &str, cells: &[&str]| {
        let sample = |cell| json!({"labels": format!(r#"{{cell="{cell}"}}"#), "value": 1});
        let alerts = format!(r#"ALERTS{{alertname="Tallyguard{alert}",alertstate="firing"}}"#);
        let samples = Vec::from_iter(cells.iter().map(sample));
        json!({"expr": format!("sum by (cell) ({alerts})"), "eval_time": "9m", "exp_samples": samples})
    };
    check_rules(&json!({"rule_files": [ALERTS], "tests": [{
        "interval": "1m",
        "input_series": series,
        "promql_expr_test": [
            fires_in("CellClosed", &["closed"]),
            fires_in("NoLeader", &["closed", "paused"]),
            fires_in("OneFailureFromClosing", &["degraded"]),
            fires_in("CellDegraded", &["degraded"]),
        ],
    }]}));
}

/// Each instance is named after its trouble. No node sheds anything, and the cell `gone` was taken away.
#[test]
fn the_alerts_show_what_only_relays_see_and_a_node_short_of_memory() {
    if !is_installed("promtool") {
        return;
    }
    let mut series = Vec::new();
    let mut add = |name: &str, instance: &str, labels: &str, values: &str| {
        let name = format!(r#"{name}{{instance="{instance}",{labels}}}"#);
        series.push(json!({"series": name, "values": values}));
    };
    let job = r#"job="tallyguard-relay""#;
    add("up", "down", job, "0x20");
    add("up", "never-linked", job, "1x20");
    for relay in ["sound", "overloaded", "hiccup", "astray", "full", "deceived", "stalled"] {
        let rises = |only_at| if relay == only_at { "0+60000x20" } else { "0x20" };
        let shed = if relay == "hiccup" { "0x15 9000x4" } else { rises("overloaded") };
        add("up", relay, job, "1x20");
        add("tallyguard_relay_answered_total", relay, job, "0+30000x20");
        add("tallyguard_relay_shed_total", relay, job, shed);
        add("tallyguard_relay_clients_refused_total", relay, job, rises("full"));
        add("tallyguard_relay_complaints_total", relay, job, rises("deceived"));
        let stalls = if relay == "hiccup" { "0x15 2x4" } else { rises("stalled") };
        add("tallyguard_relay_disk_stall_seconds_total", relay, job, stalls);
        for (cell, serves) in [("a", true), ("b", relay != "astray"), ("gone", false)] {
            let (labels, values) =
                (format!(r#"{job},cell="{cell}""#), format!("{}x20", u8::from(serves)));
            add("tallyguard_relay_has_leader", relay, &labels, &values);
        }
    }
    for (node, used) in [("roomy", "70x20"), ("cramped", "80x20")] {
        add("tallyguard_memory_used_bytes", node, r#"cell="main""#, used);
        add("tallyguard_memory_limit_bytes", node, r#"cell="main""#, "100x20");
    }
    let firing = [
        ("Overloaded", ""),
        ("CallsFailing", r#"instance="overloaded""#),
        ("RelayCutOff", r#"instance="astray""#),
        ("RelayCutOff", r#"instance="never-linked""#),
        ("RelayDown", r#"instance="down""#),
        ("RelayFull", r#"instance="full""#),
        ("ForgedAnswers", r#"instance="deceived""#),
        ("HostDiskStalls", r#"instance="stalled""#),
        ("MemoryNearlyFull", r#"instance="cramped""#),
    ];
    let sample = |(alert, labels)| json!({"labels": format!(r#"{{alertname="Tallyguard{alert}",{labels}}}"#), "value": 1});
    check_rules(&json!({"rule_files": [ALERTS], "tests": [{
        "interval": "1m",
        "input_series": series,
        "promql_expr_test": [{
            "expr": r#"sum by (alertname, instance) (ALERTS{alertstate="firing"})"#,
            "eval_time": "17m",
            "exp_samples": firing.map(sample),
        }],
    }]}));
}

#[test]
fn a_fencing_raises_the_alert_for_clones_and_a_lost_race_does_not() {
    if !is_installed("promtool") {
        return;
    }
    let series = ["fenced", "claim_lost"].map(|reason| {
        let name = format!(r#"tallyguard_refused_total{{cell="main",reason="{reason}"}}"#);
        json!({"series": name, "values": "0+1x10"})
    });
    check_rules(&json!({"rule_files": [ALERTS], "tests": [{
        "interval": "1m",
        "input_series": series,
        "promql_expr_test": [{
            "expr": r#"sum by (reason) (ALERTS{alertname="TallyguardInstanceFenced"})"#,
            "eval_time": "9m",
            "exp_samples": [{"labels": r#"{reason="fenced"}"#, "value": 1}],
        }],
    }]}));
}

fn check_rules(test: &Value) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, test.to_string()).unwrap();
    run(Command::new("promtool").args(["test", "rules"]).arg(file.path())).ok();
}

fn is_installed(program: &str) -> bool {
    let is_found = run(Command::new("sh").args(["-c", "command -v $0", program])).code == Some(0);
    if !is_found {
        // The test harness would hide `eprintln!`.
        let warning = format!("SKIPPED: a test that needs {program}. Install Prometheus.\n");
        io::stderr().write_all(warning.as_bytes()).unwrap();
    }
    is_found
}
