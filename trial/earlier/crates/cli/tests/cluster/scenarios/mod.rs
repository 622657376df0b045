//! Hard cases, played by the adversarial host against real processes.

mod deposed;
mod genesis;
mod links;
mod owners;
mod swaps;
mod wiretap;

use crate::support::{BINARY, Mesh, TIMEOUT};
use serde_json::{Value, json};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::guest::{Guest, Heard, Instance, Program};
use tallyguard_adversary::mesh::{HostileMesh, Wiring};
use tallyguard_adversary::test_node;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{CellPlan, LocalOptions};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::status::NodeStatus;
use tallyguard_supervisor::node::NodeProcess;

/// How long to watch for something that must never happen. It is many elections long.
const VIGIL: Duration = Duration::from_secs(2);

/// Five nodes with cuttable links and traced syncs. None restarts unless a test restarts it.
struct Scene {
    mesh: HostileMesh,
    place: Mesh,
    kv: Program,
}

impl Scene {
    fn new() -> Self {
        Self::with_spares(0)
    }

    fn with_spares(spares: u8) -> Self {
        let cells = vec![CellPlan::new(5, spares)];
        let place = Mesh::empty();
        let options = LocalOptions {
            cells,
            restart: false,
            node: test_node::traced_image(BINARY),
            ..LocalOptions::new(&place.dir, BINARY)
        };
        let mesh = HostileMesh::found(options, Wiring::cuttable());
        Self { mesh: mesh.unwrap(), place, kv: Program::built_in(Path::new(BINARY), "kv").unwrap() }
    }

    /// `kv`, which waits as long as a test does.
    fn guest(&self, volume: &str) -> Guest {
        Guest::new(&self.mesh, &self.kv, volume).unwrap().waiting(TIMEOUT)
    }

    fn all_but(&self, node: usize) -> Vec<usize> {
        (0..self.mesh.nodes().len()).filter(|&other| other != node).collect()
    }

    /// Runs `faults` beside a writer, whose every write must be acked and then outlive it.
    fn under_load(&self, faults: impl FnOnce()) {
        let (guest, stop) = (self.guest("load"), AtomicBool::new(false));
        let writer = create(&guest);
        let (writer, counters) = std::thread::scope(|scope| {
            let writing = scope.spawn(|| write_until(writer, &stop));
            let _stop = OnDrop(|| stop.store(true, Ordering::Relaxed));
            faults();
            drop(_stop);
            writing.join().unwrap()
        });
        assert!(counters.is_sorted_by(|earlier, later| earlier < later));
        let successor = boot(&guest, &writer.kill().unwrap());
        assert_eq!(get(&successor, "written"), counters.len().to_string());
    }
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

fn write_until(writer: Instance, stop: &AtomicBool) -> (Instance, Vec<u64>) {
    let mut counters = vec![put(&writer, "written", 1)];
    while !stop.load(Ordering::Relaxed) {
        counters.push(put(&writer, "written", counters.len() + 1));
    }
    (writer, counters)
}

#[track_caller]
fn create(guest: &Guest) -> Instance {
    boot(guest, &Snapshot::default())
}

#[track_caller]
fn boot(guest: &Guest, disk: &Snapshot) -> Instance {
    guest.launch(disk).unwrap().booted().unwrap()
}

/// The `error` with which a boot on `disk` fails.
#[track_caller]
fn refusal(guest: &Guest, disk: &Snapshot) -> Value {
    guest.launch(disk).unwrap().answer().unwrap()["error"].take()
}

fn put_line(key: &str, value: impl ToString) -> Value {
    json!({"op": "put", "key": key, "value": value.to_string()})
}

fn get_line(key: &str) -> Value {
    json!({"op": "get", "key": key})
}

#[track_caller]
fn put(kv: &Instance, key: &str, value: impl ToString) -> u64 {
    kv.demand(&put_line(key, value)).unwrap()["counter"].as_u64().unwrap()
}

#[track_caller]
fn get(kv: &Instance, key: &str) -> Value {
    kv.demand(&get_line(key)).unwrap()["value"].take()
}

/// Watches instances that are waiting for an answer or a boot, none of which may succeed.
#[track_caller]
fn assert_unserved(instances: &[&Instance]) {
    std::thread::sleep(VIGIL);
    for instance in instances {
        while let Heard::Line(line) = instance.hear(Duration::ZERO) {
            assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["ok"], false, "{line}");
        }
    }
}

/// For a node on ports of its own, which the mesh's config does not list.
#[track_caller]
fn status_of(node: &NodeProcess) -> NodeStatus {
    match ask(&node.listening.client.to_string(), &AdminRequest::Status, TIMEOUT).unwrap() {
        AdminReply::Status(status) => *status,
        other => panic!("{other:?}"),
    }
}
