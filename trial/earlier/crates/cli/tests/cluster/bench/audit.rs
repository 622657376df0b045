//! The nodes' own traces of their syncs, held against the times at which programs saw their acks.

use super::{Bench, with_faults};
use std::collections::HashMap;
use std::path::Path;
use tallyguard_adversary::test_node::trace;
use tallyguard_ops::MeshDir;
use tallyguard_protocol::ids::VolumeId;

const MAJORITY: usize = 3;
const DELAY_NS: u64 = 40_000_000;

/// For one node and each volume, every counter that it synced, and when.
type Syncs = HashMap<VolumeId, Vec<(u64, u64)>>;

fn syncs_in(data_dir: &Path) -> Syncs {
    let files = data_dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let traces = files.filter(|path| path.extension().is_some_and(|it| it == "syncs"));
    let mut syncs = Syncs::new();
    for sync in traces.flat_map(|path| trace::read(path).unwrap()) {
        for (volume, counter) in sync.advances {
            syncs.entry(volume).or_default().push((counter, sync.finished_ns));
        }
    }
    syncs
}

/// When each node first had the write on its disk, earliest first. A later advance covers it too.
fn durable_at(nodes: &[Syncs], volume: VolumeId, counter: u64) -> Vec<u64> {
    let first = |syncs: &Syncs| {
        syncs.get(&volume)?.iter().filter(|sync| sync.0 >= counter).map(|sync| sync.1).min()
    };
    let mut times: Vec<u64> = nodes.iter().filter_map(first).collect();
    times.sort_unstable();
    times
}

#[test]
fn no_ack_comes_before_a_majority_has_synced_though_its_disks_are_slow() {
    let slow = |at_s, target| {
        let delay_ms = DELAY_NS / 1_000_000;
        let fault = r#"kind = "node-slow-disk", count = 3, for_s = 0.8"#;
        format!(r#"at_s = {at_s}, {fault}, target = "{target}", delay_ms = {delay_ms}"#)
    };
    let bench = Bench::new(&with_faults(&[&slow(0.1, "follower"), &slow(1.1, "leader")]));
    bench.passes(&["--trace-syncs", "--keep"]);

    let mut kept = bench.path(".").read_dir().unwrap().map(|it| it.unwrap().path().join("mesh"));
    let mesh = kept.find(|path| path.exists()).unwrap();
    let homes = mesh.join("nodes").read_dir().unwrap();
    let nodes: Vec<Syncs> =
        homes.map(|home| syncs_in(&home.unwrap().path().join("data"))).collect();
    let lineage = MeshDir::open(&mesh).unwrap().cells()[0].rules().unwrap().lineage();

    let mut tempting = 0;
    let history = bench.history("history");
    for write in history.iter().filter(|call| call["op"] == "write" && call["outcome"] == "ok") {
        let volume = VolumeId::new(lineage, write["volume"].as_str().unwrap());
        let times = durable_at(&nodes, volume, write["counter"].as_u64().unwrap());
        let before_the_ack = times.partition_point(|&at| at <= write["end_ns"].as_u64().unwrap());
        assert!(before_the_ack >= MAJORITY, "{write} was synced at {times:?}");
        tempting += usize::from(times[MAJORITY - 1] - times[MAJORITY - 2] > DELAY_NS / 2);
    }
    assert!(tempting > 0, "no write waited on the slow majority, so an early ack would not show");
}
