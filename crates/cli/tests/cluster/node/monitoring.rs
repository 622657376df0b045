//! Metrics, probes, logs, and the documents that name them.

use super::{http_get, metric, total};
use crate::support::{Local, Signal, copy_files, eventually, freeze, signal};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use tallyguard_dev::CellPlan;

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");
const GUIDE: &str = include_str!("../../../../../docs/operate/monitoring.md");

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let suffixes = ["_total", "_bucket", "_count", "_sum", "_info"];
    let stem =
        |name| suffixes.iter().find_map(|suffix| str::strip_suffix(name, suffix)).unwrap_or(name);
    words.filter_map(|word| word.strip_prefix("tallyguard_")).map(stem).collect()
}

#[test]
fn fencings_are_counted_and_the_alerts_and_guide_name_real_metrics() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let (nodes, disk) = (mesh.local.nodes(), mesh.scratch("disk"));
    let mut owner = mesh.kv("ledger", &disk).booted();
    owner.put("key", "value");
    let fenced = || total(nodes, "refused_total{reason=\"fenced\"}");
    assert_eq!(fenced(), 0);
    let _clone = mesh.kv("ledger", &disk).booted();
    assert_eq!(owner.call(json!({"op": "put", "key": "key", "value": "late"}))["error"], "fenced");
    assert!(fenced() > 0 && total(nodes, "served_total{kind=\"claim\"}") >= 2);
    eventually("one node leads", || (total(nodes, "is_leader") == 1).then_some(()));

    let (_, exposed) = http_get(nodes[0].addresses.metrics, "/metrics");
    let exposed = metric_names(&exposed);
    let of_nodes = |text| {
        metric_names(text)
            .into_iter()
            .filter(|name| !name.starts_with("relay_") && !name.starts_with("store_"))
    };
    assert_eq!(of_nodes(GUIDE).collect::<BTreeSet<_>>(), exposed);
    of_nodes(ALERTS).for_each(|name| assert!(exposed.contains(name), "no metric {name}"));
}

/// A frozen agent's sockets stay open and silent, as they do behind a firewall that drops packets.
#[test]
fn a_client_link_counts_only_while_it_is_heard() {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0)];
        options.gateways = 0;
    });
    let links = || total(mesh.local.nodes(), "links{kind=\"client\"}");
    eventually("the agent's links count", || (links() == 3).then_some(()));
    freeze(mesh.local.agent_pid());
    eventually("they no longer count", || (links() == 0).then_some(()));
    signal(mesh.local.agent_pid(), Signal::CONT);
    eventually("they count again", || (links() == 3).then_some(()));
}

#[test]
fn a_fencing_that_an_instance_learns_of_from_a_read_is_counted() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let mut owner = mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let _clone = mesh.kv("ledger", &mesh.scratch("disk")).booted();
    assert_eq!(owner.call(json!({"op": "get", "key": "key"}))["error"], "fenced");
    let fenced = || total(mesh.local.nodes(), "refused_total{reason=\"fenced\"}");
    eventually("the fencing is counted", || (fenced() == 1).then_some(()));
}

#[test]
fn boots_refused_for_their_disk_are_counted_by_reason() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let disk = mesh.scratch("disk");
    let mut owner = mesh.kv("ledger", &disk).booted();
    owner.put("key", "old");
    let old = copy_files(&disk, &mesh.scratch("old"));
    owner.put("key", "new");
    let count = |why| total(mesh.local.nodes(), &format!("refused_total{{reason=\"{why}\"}}"));
    for (disk, why) in [(old, "stale"), (mesh.scratch("empty"), "missing")] {
        assert_eq!(count(why), 0);
        mesh.kv("ledger", &disk).refused(why, 5);
        eventually("the refusal is counted", || (count(why) == 1).then_some(()));
    }
    assert_eq!((count("forked"), count("corrupt")), (0, 0));
}

#[test]
fn a_node_of_a_closed_cell_is_live_but_not_ready_and_says_why() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let [survivor, others @ ..] = mesh.local.nodes() else { unreachable!() };
    let probe = |path| http_get(survivor.addresses.metrics, path);
    let unready_because = |words| {
        eventually(words, || Some(probe("/readyz")).filter(|(_, why)| why.contains(words))).0
    };
    eventually("the node is ready", || (probe("/readyz").0 == 200).then_some(()));

    others.iter().for_each(|node| node.kill());
    assert_eq!((unready_because("no majority"), probe("/livez").0), (503, 200));
    others.iter().for_each(|node| node.start().unwrap());
    assert_eq!((unready_because("has restarted"), probe("/livez").0), (503, 200));
    let closed = "cell_condition{condition=\"majority_restarted\"}";
    assert_eq!(metric(survivor.addresses.metrics, closed), 1);

    let log = std::fs::read_to_string(&survivor.log).unwrap();
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let error = lines.iter().find(|line| line["level"] == "ERROR").unwrap();
    assert!(error["message"].as_str().unwrap().contains("it needs a recovery"), "{error}");
}
