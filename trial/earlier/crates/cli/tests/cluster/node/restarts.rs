//! Nodes die, freeze and lose their disks.

use crate::support::{Local, Program, Signal, eventually, signal};
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_dev::LocalNode;
use tallyguard_enclave::Dir;
use tallyguard_node::log::LogFileName;

fn log_files(node: &LocalNode) -> Vec<LogFileName> {
    LogFileName::list(&Dir::at(&node.data_dir).unwrap()).unwrap()
}

/// Kills a node, starts it on `disk`, and waits until it votes and has cleared the old logs away.
pub(super) fn replace(mesh: &Local, node: &LocalNode, disk: &Snapshot) {
    node.kill();
    disk.restore(&node.data_dir).unwrap();
    node.start().unwrap();
    let member = node.status(Duration::from_secs(60)).unwrap().member;
    mesh.status_when("the new member votes", |status| {
        let seat = &status["nodes"][usize::from(node.seat)];
        status["healthy"] == true
            && seat["member"] == member.to_string()
            && seat["state"] == "voter"
    });
    eventually("only its own log is left", || {
        log_files(node).iter().all(|file| file.member == member).then_some(())
    });
}

/// Stops a writer even when the test panics.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn each_node_in_turn_comes_back_on_an_old_or_empty_disk_and_no_write_fails_or_is_lost() {
    let mesh = Local::start(|_| {});
    let nodes = mesh.local.nodes();
    let old: Vec<_> = nodes.iter().map(|node| Snapshot::of_dir(&node.data_dir).unwrap()).collect();
    let (disk, stop) = (mesh.scratch("disk"), AtomicBool::new(false));
    let mut kv = mesh.kv("ledger", &disk).booted();
    let mut counters = vec![kv.put("0", "written")];
    let early_copy = Snapshot::of_dir(&disk).unwrap();

    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                counters.push(kv.put(&counters.len().to_string(), "written"));
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        for (node, old) in nodes.iter().zip(&old) {
            replace(&mesh, node, old);
            replace(&mesh, &nodes[mesh.leader()], &Snapshot::default());
        }
    });

    assert!(counters.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(kv.finish(), Some(0));
    early_copy.restore(&mesh.scratch("early")).unwrap();
    mesh.kv("ledger", &mesh.scratch("early")).refused("stale", 5);
    let mut kv = mesh.kv("ledger", &disk).booted();
    for key in 0..counters.len() {
        assert_eq!(kv.get(&key.to_string()).as_deref(), Some("written"), "key {key}");
    }
    assert!(nodes.iter().all(|node| node.crashes() == 0));
}

#[test]
fn with_a_majority_frozen_nothing_is_served_whether_or_not_the_leader_is_among_them() {
    let mesh = Local::start(|_| {});
    let impatient = |volume: &str| {
        Program::start(
            mesh.run_command("kv", volume, &mesh.scratch(volume)).args(["--timeout", "3"]),
        )
    };
    for leader_too in [false, true] {
        mesh.healthy();
        let [mut reader, mut writer] = ["read", "write"].map(|volume| impatient(volume).booted());
        reader.put("key", "before");
        let first = mesh.leader() + usize::from(!leader_too);
        let frozen = [0, 1, 2].map(|next| mesh.local.nodes()[(first + next) % 5].pid().unwrap());
        frozen.iter().for_each(|&pid| signal(pid, Signal::STOP));

        reader.send(&json!({"op": "get", "key": "key"}));
        writer.send(&json!({"op": "put", "key": "key", "value": "during"}));
        impatient("boot").refused("unavailable", 3);
        let (read, write) = (reader.receive().unwrap(), writer.receive().unwrap());
        assert_eq!(read["error"], "unavailable", "{read}");
        assert_eq!((&write["error"], &write["in_doubt"]), (&json!("unavailable"), &json!(true)));

        frozen.iter().for_each(|&pid| signal(pid, Signal::CONT));
        mesh.healthy();
        assert_eq!(reader.get("key").as_deref(), Some("before"));
        writer.put("key", "after");
    }
}
